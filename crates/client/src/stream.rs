//! An answer that is read as it arrives.

use std::io::{self, BufRead, Read, Write};

use bytes::{Buf, Bytes};
use reqwest::header::{CONTENT_LENGTH, TRANSFER_ENCODING};
use reqwest::{Response, StatusCode, Version};
use zstd::stream::raw::Decoder;
use zstd::stream::zio::Writer;

use crate::Client;
use crate::retry::{Failure, Leaving};

/// Whether HTTP marks the end of its body. Otherwise that is the end of the connection, which a cut looks like too.
pub fn marks_its_end(response: &Response) -> bool {
    let headers = response.headers();
    response.version() >= Version::HTTP_2
        || response.status() == StatusCode::NO_CONTENT
        || headers.contains_key(CONTENT_LENGTH)
        || headers.get(TRANSFER_ENCODING).is_some_and(|it| it.as_bytes().eq_ignore_ascii_case(b"chunked"))
}

/// The body of an answer. It ends only if it is whole; otherwise reading fails, and goes on failing,
/// with [`io::ErrorKind::ConnectionAborted`].
pub struct Stream<'a> {
    client: &'a Client,
    node: usize,
    response: Response,
    /// If it comes compressed.
    unpacker: Option<Writer<Vec<u8>, Decoder<'static>>>,
    unread: Result<Bytes, String>,
}

impl<'a> Stream<'a> {
    pub(crate) fn start(client: &'a Client, node: usize, response: Response) -> Result<Self, Failure> {
        let mut stream = Self { client, node, response, unpacker: None, unread: Ok(Bytes::new()) };
        if stream.header("content-encoding") == Some("zstd") {
            let decoder = Decoder::new().map_err(|error| Failure::Final(error.into()))?;
            stream.unpacker = Some(Writer::new(Vec::new(), decoder));
        } else if !marks_its_end(&stream.response) {
            let advice = "a proxy has taken away the mark of the answer's end, so a part would look like the whole. \
                          Have it speak HTTP/1.1 to the nodes, and pass on chunks or compression";
            return Err(Failure::Final(io::Error::other(advice).into()));
        }
        stream.unread = Ok(stream.receive()?);
        Ok(stream)
    }

    /// The format of the answer, without parameters.
    pub fn media_type(&self) -> &str {
        self.header("content-type").and_then(|value| value.split(';').next()).unwrap_or_default()
    }

    /// The version that answered.
    pub fn version(&self) -> Option<u64> {
        self.header(tessera_api::VERSION_HEADER)?.parse().ok()
    }

    /// Whether that is a tagged version which has lost what was erased.
    pub fn is_redacted(&self) -> bool {
        self.header(tessera_api::REDACTED_HEADER).is_some()
    }

    /// For what is read from a closure, which is then printed or judged without being parsed. A node always names the version.
    pub fn of_a_version(self) -> Result<Self, crate::Error> {
        self.version().ok_or_else(|| crate::Error::Foreign("it names no version".into())).map(|_| self)
    }

    fn header(&self, name: &str) -> Option<&str> {
        self.response.headers().get(name)?.to_str().ok()
    }

    fn unpacked(&mut self, bytes: Bytes) -> io::Result<Bytes> {
        let Some(unpacker) = &mut self.unpacker else { return Ok(bytes) };
        unpacker.write_all(&bytes).and_then(|()| unpacker.flush())?;
        Ok(std::mem::take(unpacker.writer_mut()).into())
    }

    /// More bytes, or none at the end.
    fn receive(&mut self) -> Result<Bytes, Failure> {
        loop {
            match self.client.runtime.block_on(self.client.while_alive(
                self.node,
                Leaving::Late,
                self.response.chunk(),
            ))?? {
                // A proxy may mark the end of what it has got of a broken answer.
                None => {
                    let ended = self.unpacker.as_mut().map_or(Ok(()), Writer::finish);
                    return ended.map(|()| Bytes::new()).map_err(|error| Failure::Broken(error.to_string()));
                }
                Some(bytes) => match self.unpacked(bytes).map_err(|error| Failure::Final(error.into()))? {
                    bytes if bytes.is_empty() => {}
                    bytes => return Ok(bytes),
                },
            }
        }
    }
}

impl BufRead for Stream<'_> {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.unread.as_ref().is_ok_and(Bytes::is_empty) {
            self.unread = self.receive().map_err(|failure| {
                self.client.avoid(self.node);
                format!(
                    "the answer from {} broke off, and is not whole: {failure}",
                    self.client.name(self.node)
                )
            });
        }
        self.unread
            .as_deref()
            .map_err(|cause| io::Error::new(io::ErrorKind::ConnectionAborted, cause.clone()))
    }

    fn consume(&mut self, bytes: usize) {
        if let Ok(unread) = &mut self.unread {
            unread.advance(bytes);
        }
    }
}

impl Read for Stream<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let read = self.fill_buf()?.read(buffer)?;
        self.consume(read);
        Ok(read)
    }
}
