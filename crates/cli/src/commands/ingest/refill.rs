//! Sends the files whose batches the cluster has lost, before anything else: choosing an id reads the chunks of other batches.

use tessera_client::Saved;

use super::{Ingest, Upload};

impl Ingest {
    /// Says whether that was all to do, as it is for a file with an `--id`.
    pub(super) fn refill_lost(&self) -> anyhow::Result<bool> {
        let mut is_done = false;
        if self.client.status()?.lost_batches.is_some() {
            for upload in &self.uploads {
                for id in self.possible_ids(upload)? {
                    match self.client.batch(&id) {
                        Ok(None) => break,
                        Err(error) if error.status() == Some(410) => {
                            let saved = self.refill(upload, &id)?;
                            if upload.id.is_some() && self.uploads.len() == 1 {
                                is_done = true;
                                self.report(upload, &saved)?;
                            }
                        }
                        found => drop(found?),
                    }
                }
            }
        }
        Ok(is_done)
    }

    /// The acknowledgement of a file's batch `id`, which is sent again if it turns out to be lost.
    pub(super) fn confirm(&self, upload: &Upload, id: &str) -> anyhow::Result<Saved> {
        match self.client.confirmed_batch(id) {
            Err(error) if error.status() == Some(410) => self.refill(upload, id),
            batch => Ok(Saved { batch: batch?, already: true }),
        }
    }

    fn refill(&self, upload: &Upload, id: &str) -> anyhow::Result<Saved> {
        let saved = self.send(upload, id, None)?;
        self.progress.line(format!("{}: refilled the lost batch {id}", upload.path.display()));
        Ok(saved)
    }
}
