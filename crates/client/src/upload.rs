//! Streams a batch to the cluster, from the start again if a node fails on the way.

use std::io::{self, BufWriter, Write};
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use reqwest::header::{CONTENT_ENCODING, CONTENT_TYPE};
use reqwest::{Body, Method, StatusCode};
use tessera_api::{Awaited, Batch, FILES_MEDIA_TYPE, SenderNumber};
use tessera_rdf::{Chunk, Compression, Format, LineEncoder, Scope, Source};
use tokio::sync::mpsc;

use crate::retry::{Failure, Leaving};
use crate::{Client, Error, Flight};

/// How hard text is compressed on its way: fast enough to keep ahead of a network.
pub const ZSTD_LEVEL: i32 = 1;
const BYTES: (&str, Compression) = ("application/octet-stream", Compression::None);
const BLOCK_BYTES: usize = 256 << 10;
const BLOCKS_IN_FLIGHT: usize = 16;
/// So much is not sent again and again without a rest.
const DEAR_BYTES: u64 = 1 << 20;

/// A batch that the cluster has acknowledged.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Saved {
    /// The acknowledgement.
    pub batch: Batch,
    /// Whether the cluster had it already, perhaps from a try whose answer was lost.
    pub already: bool,
}

/// The batch that an upload is to be. An id alone adds to the unnamed graph.
#[derive(Clone, Copy, Debug)]
pub struct Target<'a> {
    /// Its id.
    pub id: &'a str,
    /// The IRI of the graph for the triples that name none.
    pub graph: Option<&'a str>,
    /// Whether the graph is to hold nothing else afterwards.
    pub replace: bool,
    /// Whether it is the patch by which the source of the graph makes its next release.
    pub is_of_source: bool,
    /// Whether it is the patch of an erasure.
    pub is_erasure: bool,
    /// The IRIs of the graphs that were replaced along with it, for its record.
    pub imports: &'a [String],
    /// Whether it is an edit, and so may add to a source's graph.
    pub is_edit: bool,
    /// Whether a release ends the edits of its graph.
    pub again: bool,
    /// The id under which the same file was first sent. It then gets no new blank nodes.
    pub first: Option<&'a str>,
    /// It is a release, and a 412 if it would change another head than the one with this id.
    pub parent: Option<&'a str>,
    /// It has been saved, and it is a 412 if its rows are not in force, but for those that these batches have changed.
    pub in_force_but_for: Option<&'a [String]>,
    /// Declarations of the prefixes of the files that it was made of, as in Turtle.
    pub prefixes: Option<&'a str>,
    /// What the cluster is to judge a replacement by.
    pub delivery: Option<&'a tessera_api::Delivery>,
    /// It is an import that is to wait for its release, under this random number.
    pub hold: Option<u64>,
    /// That number of the imports that are saved with it, and how many they are.
    pub with: Option<(u64, usize)>,
    /// It is only to be staged, as the file of a release with this name.
    pub file: Option<&'a str>,
    /// Whether it is worth asking the nodes which of them is free.
    pub is_large: bool,
    /// By which another thread watches it.
    pub flight: Option<&'a Flight>,
}

impl<'a, T: AsRef<str> + ?Sized> From<&'a T> for Target<'a> {
    fn from(id: &'a T) -> Self {
        Self {
            id: id.as_ref(),
            graph: None,
            replace: false,
            is_of_source: false,
            is_erasure: false,
            imports: &[],
            is_edit: false,
            again: false,
            first: None,
            parent: None,
            in_force_but_for: None,
            prefixes: None,
            delivery: None,
            hold: None,
            with: None,
            file: None,
            is_large: false,
            flight: None,
        }
    }
}

impl Target<'_> {
    /// What its blank node labels and its default graph stand for.
    pub fn scope(&self) -> io::Result<Scope> {
        Ok(Scope::of_batch(self.first.unwrap_or(self.id)).in_graph(self.graph)?)
    }
}

impl Client {
    /// As [`Client::upload`], for plain text. It is compressed on the way if the settings say so.
    pub fn upload_text<'a>(
        &self,
        target: impl Into<Target<'a>>,
        format: Format,
        mut text: impl FnMut(&mut dyn Write) -> io::Result<()>,
    ) -> Result<Saved, Error> {
        if !self.compresses() {
            return self.upload(target, (format, Compression::None), text);
        }
        self.upload(target, (format, Compression::Zstd), |body| {
            let mut encoder = zstd::Encoder::new(body, ZSTD_LEVEL)?;
            encoder.include_checksum(true)?;
            text(&mut encoder)?;
            encoder.finish().map(drop)
        })
    }

    /// Saves what `content` writes as a batch. It is called once for each try, and must write the
    /// same each time. If it fails, the request is broken off, so that nothing is saved.
    pub fn upload<'a>(
        &self,
        target: impl Into<Target<'a>>,
        (format, compression): (Format, Compression),
        content: impl FnMut(&mut dyn Write) -> io::Result<()>,
    ) -> Result<Saved, Error> {
        self.put_batch(target.into(), (format.media_type(), compression), content)
    }

    /// Saves the source that `open` gives by parsing it here, on so many `threads`, and sending its chunks. `on_progress` is told
    /// which share of it has been read, and last of all `None`. If that fails, nothing is saved.
    ///
    /// The result has the source's notices too. It is `None` if the file must go as text: the settings forbid compression, or the node has refused the chunks,
    /// as one with very little memory may.
    pub fn upload_parsed(
        &self,
        target: Target<'_>,
        (open, threads): (impl Fn(Scope) -> Result<Source, tessera_rdf::Error>, usize),
        mut on_progress: impl FnMut(Option<f64>) -> io::Result<()>,
    ) -> Result<Option<(Saved, Vec<String>)>, Error> {
        if self.settings.compress == Some(false) {
            return Ok(None);
        }
        let mut notices = Vec::new();
        let saved = self.upload_chunks(target, |body| {
            let source = open(target.scope()?)?;
            let send = |bytes: Vec<u8>| {
                body.write_all(&bytes)?;
                body.flush()?;
                on_progress(source.fraction_read().or(Some(0.0)))
            };
            let sent = source.for_each_to_send(threads, send);
            notices = source.notices();
            on_progress(None).and(sent)
        });
        match saved {
            Err(error) if error.status() == Some(400) => Ok(None),
            saved => saved.map(|saved| Some((saved, notices))),
        }
    }

    /// What turns a stream in this `format` into the body for [`Client::upload_chunks`], unless it has to go as text.
    pub fn line_encoder(&self, target: Target<'_>, format: Format) -> Option<LineEncoder> {
        let may_encode =
            matches!(format, Format::NTriples | Format::NQuads) && self.settings.compress != Some(false);
        Some(LineEncoder::new(format, target.scope().ok().filter(|_| may_encode)?))
    }

    /// As [`Client::upload`], for chunks that were made for this `target`.
    pub fn upload_chunks(
        &self,
        target: Target<'_>,
        chunks: impl FnMut(&mut dyn Write) -> io::Result<()>,
    ) -> Result<Saved, Error> {
        self.put_batch(target, (Chunk::MEDIA_TYPE, Compression::None), chunks)
    }

    /// As [`Client::upload_text`], for much N-Triples. It is parsed here, as it is written.
    pub fn upload_lines(
        &self,
        target: Target<'_>,
        mut text: impl FnMut(&mut dyn Write) -> io::Result<()>,
    ) -> Result<Saved, Error> {
        let encoder = || self.line_encoder(target, Format::NTriples);
        if encoder().is_none() {
            return self.upload_text(target, Format::NTriples, text);
        }
        self.upload_chunks(target, |body| {
            let mut lines = LineWriter { encoder: encoder().expect("there was one"), body };
            text(&mut lines)?;
            let mut last = Vec::new();
            lines.encoder.finish(&mut last)?;
            body.write_all(&last)
        })
    }

    /// Saves the [staged](Target::file) `files` as a release, perhaps with those of other senders, or says what that still needs.
    pub fn save_staged(
        &self,
        target: Target<'_>,
        files: &[String],
        sender: Option<SenderNumber>,
    ) -> Result<Result<Saved, Awaited>, Error> {
        let list = |body: &mut dyn Write| files.iter().try_for_each(|name| writeln!(body, "{name}"));
        Ok(match self.put_to(target, sender, (FILES_MEDIA_TYPE, Compression::None), list)? {
            (StatusCode::ACCEPTED, body) => Err(serde_json::from_slice(&body)?),
            answer => Ok(saved(answer)?),
        })
    }

    /// How many nodes it has the addresses of.
    pub fn node_count(&self) -> usize {
        self.nodes.len()
    }

    fn put_batch(
        &self,
        target: Target<'_>,
        coding: (&str, Compression),
        content: impl FnMut(&mut dyn Write) -> io::Result<()>,
    ) -> Result<Saved, Error> {
        saved(self.put_to(target, None, coding, content)?)
    }

    fn put_to(
        &self,
        target: Target<'_>,
        sender: Option<SenderNumber>,
        coding: (&str, Compression),
        content: impl FnMut(&mut dyn Write) -> io::Result<()>,
    ) -> Result<(StatusCode, Bytes), Error> {
        let (sender, unwatched) = (sender.map(|it| it.to_string()), Flight::default());
        let flight = target.flight.unwrap_or(&unwatched);
        let helper = flight.helper.map(|it| it.to_string());
        let Target { id, graph, delivery, imports, hold, with, .. } = target;
        let [hold, with, held, files] = [
            hold,
            with.map(|it| it.0),
            with.map(|it| it.1 as u64),
            delivery.and_then(|it| it.files).map(u64::from),
        ]
        .map(|it| it.map(|it| it.to_string()));
        let followers = target.in_force_but_for.map(|ids| ids.join(" "));
        let part = delivery.map(|it| serde_json::to_value(it.part)).transpose()?;
        let imports = (!imports.is_empty()).then(|| imports.join(" "));
        let parameters = [
            (if target.is_of_source { "source" } else { "graph" }, graph),
            ("replace", target.replace.then_some("true")),
            ("erasure", target.is_erasure.then_some("true")),
            ("edit", target.is_edit.then_some("true")),
            ("again", target.again.then_some("true")),
            ("first", target.first),
            ("parent", target.parent),
            ("in-force", followers.as_ref().map(|_| "true")),
            ("followers", followers.as_deref()),
            ("files", files.as_deref()),
            ("file", target.file),
            ("helper", helper.as_deref()),
            ("sender", sender.as_deref()),
            ("prefixes", target.prefixes),
            ("imports", imports.as_deref()),
            ("part", part.as_ref().and_then(|it| it.as_str())),
            ("release", delivery.and_then(|it| it.release.as_deref())),
            ("hold", hold.as_deref()),
            ("held", held.as_deref()),
            ("with", with.as_deref()),
            ("tenth", delivery.filter(|it| !it.tenth).map(|_| "false")),
        ];
        let first = if flight.is_helped() {
            flight.node.load(Relaxed)
        } else {
            self.node_for_upload(target.is_large)
        };
        self.put_streamed((first, flight), &["batches", id], &parameters, coding, content)
    }

    /// Sends a batch that a restore awaits. `chunks` is called once for each try.
    pub fn restore_batch<C>(&self, id: &str, chunks: impl Fn() -> C) -> Result<Saved, Error>
    where
        C: Iterator<Item = io::Result<Bytes>>,
    {
        let (first, path) = (self.node_for_upload(false), ["admin", "restore", "batches", id]);
        saved(self.put_streamed((first, &Flight::default()), &path, &[], BYTES, |body| {
            write_framed(chunks(), body)
        })?)
    }

    fn put_streamed(
        &self,
        (first, flight): (usize, &Flight),
        path: &[&str],
        parameters: &[(&str, Option<&str>)],
        (media_type, compression): (&str, Compression),
        mut content: impl FnMut(&mut dyn Write) -> io::Result<()>,
    ) -> Result<(StatusCode, Bytes), Error> {
        let mut attempt = |node| {
            flight.begin_try(node);
            let (blocks, body) = channel();
            let request = self.request(node, Method::PUT, path).query(parameters).body(body);
            let mut request = request.header(CONTENT_TYPE, media_type);
            if compression != Compression::None {
                request = request.header(CONTENT_ENCODING, compression.encoding());
            }
            let exchange = async {
                let response = self.send(node, request).await?;
                Ok::<_, Failure>((response.status(), response.bytes().await?))
            };
            let (answered, is_answered) = tokio::sync::watch::channel(());
            std::thread::scope(|scope| {
                let answer = scope.spawn(move || {
                    let _closes_when_answered = answered;
                    self.runtime.block_on(async {
                        let mut is_cancelled = flight.is_cancelled.subscribe();
                        tokio::select! {
                            biased;
                            _ = is_cancelled.wait_for(|it| *it) => Err(Failure::Final(broken_off().into())),
                            answer = self.while_alive(node, Leaving::Early, exchange) => answer?,
                        }
                    })
                });
                let mut writer = BodyWriter { client: self, blocks, is_answered, refused: false, flight };
                let written = writer.write_whole(&mut content);
                let failed_here = written.err().filter(|_| !writer.refused);
                let was_much = flight.sent_bytes.load(Relaxed) >= DEAR_BYTES;
                drop(writer);
                let mut answer = answer.join().expect("no panic while sending");
                if let Err(Failure::Deferred { is_dear, .. }) = &mut answer {
                    *is_dear = was_much;
                }
                failed_here.map_or(answer, |error| Err(Failure::Final(error.into())))
            })
        };
        match flight.helper {
            Some(_) => attempt(first).map_err(|failure| io::Error::other(failure).into()),
            None => self.retrying(first, attempt),
        }
    }
}

fn broken_off() -> io::Error {
    io::Error::other("the upload was broken off")
}

fn saved((status, body): (StatusCode, Bytes)) -> Result<Saved, Error> {
    Ok(Saved { batch: serde_json::from_slice(&body)?, already: status == StatusCode::OK })
}

fn write_framed(mut chunks: impl Iterator<Item = io::Result<Bytes>>, body: &mut dyn Write) -> io::Result<()> {
    chunks.try_for_each(|chunk| {
        let chunk = chunk?;
        body.write_all(&(chunk.len() as u32).to_be_bytes())?;
        body.write_all(&chunk)
    })
}

/// A body that ends cleanly only after an explicit `None`, never because its writer went away.
fn channel() -> (mpsc::Sender<Option<Bytes>>, Body) {
    let (blocks, mut received) = mpsc::channel::<Option<Bytes>>(BLOCKS_IN_FLIGHT);
    let body = futures::stream::poll_fn(move |context| {
        received.poll_recv(context).map(|block| match block {
            Some(block_or_end) => block_or_end.map(Ok),
            None => Some(Err(broken_off())),
        })
    });
    (blocks, Body::wrap_stream(body))
}

struct LineWriter<'a> {
    encoder: LineEncoder,
    body: &'a mut dyn Write,
}

impl Write for LineWriter<'_> {
    fn write(&mut self, text: &[u8]) -> io::Result<usize> {
        let mut chunks = Vec::new();
        self.encoder.feed(text, &mut chunks)?;
        self.body.write_all(&chunks).map(|()| text.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

struct BodyWriter<'a> {
    client: &'a Client,
    blocks: mpsc::Sender<Option<Bytes>>,
    is_answered: tokio::sync::watch::Receiver<()>,
    /// Whether the other side stopped taking the body. Then its answer, not the writer's error, says why.
    refused: bool,
    flight: &'a Flight,
}

impl BodyWriter<'_> {
    fn write_whole(&mut self, content: impl FnOnce(&mut dyn Write) -> io::Result<()>) -> io::Result<()> {
        let mut buffered = BufWriter::with_capacity(BLOCK_BYTES, self);
        content(&mut buffered)?;
        let this = buffered.into_inner().map_err(io::IntoInnerError::into_error)?;
        this.send(None).map(|()| this.flight.is_sent.store(true, Relaxed))
    }

    fn send(&mut self, block: Option<Bytes>) -> io::Result<()> {
        self.refused |= self.client.runtime.block_on(async {
            tokio::select! {
                biased;
                _ = self.is_answered.changed() => true,
                sent = self.blocks.send(block) => sent.is_err(),
            }
        });
        if self.refused { Err(io::ErrorKind::ConnectionAborted.into()) } else { Ok(()) }
    }
}

impl Write for BodyWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let block = &bytes[..bytes.len().min(BLOCK_BYTES)];
        self.flight.sent_bytes.fetch_add(block.len() as u64, Relaxed);
        self.send(Some(Bytes::copy_from_slice(block)))?;
        Ok(block.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
