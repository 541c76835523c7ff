//! Sends a large file of lines as chunks. To parse it here costs less than to compress it, or to copy it to the node.

use tessera_client::{Saved, Target};
use tessera_rdf::{Compression, Format};

use super::{Ingest, Metered, Upload, file_bytes};

/// A node parses a smaller file sooner than it would check the chunk.
const FILE_BYTES_MIN: u64 = 8 << 20;
/// A thread's memory costs as much as parsing some megabytes, so each should make several chunks.
const BYTES_PER_THREAD: u64 = 96 << 20;
const THREADS_MAX: usize = 16;

impl Ingest {
    /// `None` if the file is to go as text. `meter` is that of the file.
    pub(super) fn send_parsed<R>(
        &self,
        target: Target<'_>,
        upload: &Upload,
        coding: (Format, Compression),
        meter: &mut Metered<'_, R>,
    ) -> Result<Option<Saved>, tessera_client::Error> {
        let (Some(bytes @ FILE_BYTES_MIN..), (Format::NTriples | Format::NQuads, Compression::None)) =
            (file_bytes(&upload.path), coding)
        else {
            return Ok(None);
        };
        let files = self.args.jobs.clamp(1, self.uploads.len());
        let cores = std::thread::available_parallelism()?.get().div_ceil(files);
        let threads = (bytes.div_ceil(BYTES_PER_THREAD) as usize).min(cores).min(THREADS_MAX);
        self.client.upload_parsed(target, (&upload.path, threads), |share| {
            let Some(share) = share else { return upload.stamp.check_path(&upload.path) };
            meter.reach((share * bytes as f64) as u64);
            Ok(())
        })
    }
}
