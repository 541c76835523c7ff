//! Sends a large file or stream of lines as chunks. To parse it here costs less than to compress it, or to copy it to the node.

use std::io::{self, BufRead, BufReader, Read};
use std::time::{Duration, Instant};

use tessera_client::{Saved, Target};
use tessera_rdf::{BadLines, LineEncoder, Source};

use super::send::Metered;
use super::spool::BUFFER_BYTES;
use super::{Ingest, Upload};

/// A node parses a smaller file sooner than it would check the chunk.
pub(super) const FILE_BYTES_MIN: u64 = 8 << 20;
/// A thread's memory costs as much as parsing some megabytes, so each should make several chunks.
const BYTES_PER_THREAD: u64 = 128 << 20;
const THREADS_MAX: usize = 16;
/// A stream that is still short after so long is sent as text, which the node has time to parse.
const START_TIME_MAX: Duration = Duration::from_secs(2);

/// Reads the `start` of a `stream`, and says whether much has come quickly.
pub(super) fn is_large(stream: &mut impl Read, start: &mut Vec<u8>) -> io::Result<bool> {
    let (mut buffer, mut first_at) = (vec![0; BUFFER_BYTES], None);
    while let read @ 1.. = stream.read(&mut buffer)? {
        start.extend_from_slice(&buffer[..read]);
        if start.len() as u64 >= FILE_BYTES_MIN
            || first_at.get_or_insert_with(Instant::now).elapsed() >= START_TIME_MAX
        {
            break;
        }
    }
    Ok(start.len() as u64 >= FILE_BYTES_MIN)
}

/// The chunks of a stream of lines.
pub(super) struct Parsed<R> {
    text: BufReader<R>,
    /// Until the text has ended.
    encoder: Option<LineEncoder>,
    unread: io::Cursor<Vec<u8>>,
}

impl<R: Read> Parsed<R> {
    pub fn new(text: R, encoder: LineEncoder) -> Self {
        Self {
            text: BufReader::with_capacity(BUFFER_BYTES, text),
            encoder: Some(encoder),
            unread: io::Cursor::default(),
        }
    }
}

impl<R: Read> Read for Parsed<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.unread.fill_buf()?.is_empty()
            && let Some(encoder) = &mut self.encoder
        {
            let (text, mut chunks) = (self.text.fill_buf()?, Vec::new());
            let read = text.len();
            encoder.feed(text, &mut chunks)?;
            self.text.consume(read);
            self.encoder.take_if(|_| read == 0).map(|encoder| encoder.finish(&mut chunks)).transpose()?;
            self.unread = io::Cursor::new(chunks);
        }
        self.unread.read(buffer)
    }
}

impl Ingest {
    /// For files of so many `bytes`. `None` if they are to go as text.
    pub(super) fn send_parsed<R>(
        &self,
        target: Target<'_>,
        upload: &Upload,
        bytes: u64,
        meter: &mut Metered<'_, R>,
    ) -> Result<Option<Saved>, tessera_client::Error> {
        let files = self.args.jobs.clamp(1, self.uploads.len());
        let cores = std::thread::available_parallelism()?.get().div_ceil(files);
        let threads =
            (bytes.div_ceil(BYTES_PER_THREAD) as usize).max(upload.files.len()).min(cores).min(THREADS_MAX);
        let open = |scope| match &upload.files[..] {
            [only] => Source::of_batch(&only.path, scope),
            _ => Ok(upload.source(&self.args, BadLines::Refuse)?.as_one_batch(&scope)),
        };
        let sent = self.client.upload_parsed(target, (open, threads), |share| {
            let Some(share) = share else { return upload.check_unchanged() };
            meter.reach((share * bytes as f64) as u64);
            Ok(())
        })?;
        sent.iter().flat_map(|it| &it.1).for_each(|notice| self.progress.line(notice));
        Ok(sent.map(|it| it.0))
    }
}
