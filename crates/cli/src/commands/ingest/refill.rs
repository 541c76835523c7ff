//! Sends the files whose batches the cluster has lost, before anything else: choosing an id reads the chunks of other batches.

use tessera_client::Saved;

use super::{Ingest, Upload};

impl Ingest {
    /// Says whether that was all to do. So it is for a file with an `--id`, and if all files are saved while other batches are
    /// still lost: judging whether to apply them anew could wait for those.
    pub(super) fn refill_lost(&self) -> anyhow::Result<bool> {
        if self.client.status()?.lost_batches.is_none() {
            return Ok(false);
        }
        let (mut has_refilled, mut on_record) = (false, Vec::new());
        for upload in &self.uploads {
            let saved = self.saved_batches(upload)?;
            for lost in saved.iter().filter(|it| it.lost) {
                has_refilled = true;
                self.refill(upload, &lost.batch.batch)?;
            }
            on_record.extend(saved.into_iter().next_back());
        }
        if !has_refilled || on_record.len() < self.uploads.len() {
            return Ok(false);
        }
        if self.args.id.is_none() || self.uploads.len() > 1 {
            if self.client.status()?.lost_batches.is_none() {
                return Ok(false);
            }
            self.progress
                .line("other batches are still lost, so no file is applied anew; see `tessera status`");
        }
        for (upload, last) in self.uploads.iter().zip(on_record) {
            let batch = self.client.batch(&last.batch.batch)?.unwrap_or(last.batch);
            self.report(upload, &Saved { batch, already: true })?;
        }
        Ok(true)
    }

    /// The acknowledgement of a file's batch `id`, which is sent again if it turns out to be lost.
    pub(super) fn confirm(&self, upload: &Upload, id: &str) -> anyhow::Result<Saved> {
        match self.client.confirmed_batch(id) {
            Err(error) if error.status() == Some(410) => self.refill(upload, id),
            batch => Ok(Saved { batch: batch?, already: true }),
        }
    }

    fn refill(&self, upload: &Upload, id: &str) -> anyhow::Result<Saved> {
        let saved = self.send_either_way(upload, self.target(upload, id))?.0;
        self.progress.line(format!("{}: refilled the lost batch {id}", upload.title()));
        Ok(saved)
    }
}
