//! An import can be *held*: its chunks are written, but it is saved only by the command that saves its release. So no version has one without the other.
//!
//! A held batch is not acknowledged, and is kept in its upload's job alone. Whatever closes that job drops it, and its sender is asked for it again.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Batch, Catalog, JobId, Outcome, Purpose, Refusal, ToDraft, Upload};

/// The records of all held batches take at most so much memory. Beyond that, the oldest are dropped.
const RECORDS_BYTES_MAX: usize = 8 << 20;
/// Its release must have been sent by then.
const TIME_MAX_MS: u64 = 12 * 3_600_000;

/// A batch that is held.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldBatch {
    /// Its id.
    pub id: String,
    /// The draft that it is for.
    pub draft: Option<String>,
    /// Its `if_after` is the sequence up to which its conditions were tested.
    pub upload: Upload,
    /// The number of the guards that it has passed.
    access_changes: u64,
}

impl HeldBatch {
    /// Whether its sender may still come back for it.
    pub fn is_awaited(&self, now_ms: u64) -> bool {
        now_ms < self.upload.source.saved_ms + TIME_MAX_MS
    }

    fn bytes(&self) -> usize {
        let record = Batch { source: self.upload.source.clone(), ..Batch::default() };
        record.record_bytes(&self.id) + size_of_val(&self.upload.chunks[..])
    }
}

impl Catalog {
    fn held_batches(&self) -> impl DoubleEndedIterator<Item = (JobId, &Arc<HeldBatch>)> {
        self.files.jobs().iter().filter_map(|(id, job)| match &job.purpose {
            Purpose::Holding(held) => Some((*id, held)),
            _ => None,
        })
    }

    /// The ids of the batches that are held under a number that their sender has drawn.
    pub fn held_under(&self, ticket: u64) -> BTreeSet<String> {
        self.held_batches()
            .filter(|(_, it)| it.upload.hold == Some(ticket))
            .map(|(_, it)| it.id.clone())
            .collect()
    }

    /// The batch `id` that is held for a `release`, with its job.
    pub fn held(
        &self,
        draft: Option<&str>,
        release: &str,
        id: &str,
    ) -> Result<(JobId, Arc<HeldBatch>), Refusal> {
        let is_it = |it: &HeldBatch| {
            (&*it.id, it.draft.as_deref(), it.upload.source.release()) == (id, draft, Some(release))
        };
        let found = self
            .held_batches()
            .rfind(|(_, it)| is_it(it) && it.access_changes == self.settings.access_changes());
        found.map(|(job, held)| (job, held.clone())).ok_or(Refusal::NotHeld)
    }

    pub(crate) fn hold(
        &mut self,
        draft: Option<&str>,
        (job, id): (JobId, &str),
        upload: &Upload,
    ) -> Result<Outcome, Refusal> {
        let (id, draft, upload) = (id.to_owned(), draft.map(str::to_owned), upload.clone());
        let outcome = Outcome::Saved {
            created: true,
            triples: upload
                .source
                .delivery
                .as_ref()
                .and_then(|it| it.rows)
                .unwrap_or_else(|| upload.chunks.iter().map(|it| it.triples).sum()),
            version: 0,
            sequence: 0,
        };
        let held = HeldBatch { id, draft, upload, access_changes: self.settings.access_changes() };
        *self.files.purpose_mut(job)? = Purpose::Holding(held.into());
        let mut bytes = 0;
        let beyond = self.held_batches().rev().filter(|(_, held)| {
            bytes += held.bytes();
            bytes > RECORDS_BYTES_MAX
        });
        Vec::from_iter(beyond.map(|(job, _)| job)).into_iter().for_each(|job| self.close(job));
        Ok(outcome)
    }

    /// Saves the batches that go with the `upload` of the batch `last`. Its sender has tested them, and found their ids unused, up to its `if_after`.
    pub(crate) fn save_held(
        &mut self,
        to: Option<&ToDraft>,
        last: &str,
        upload: &Upload,
    ) -> Result<(), Refusal> {
        for id in &upload.with {
            let (job, held) =
                self.held(to.map(|it| &*it.name), upload.source.release().unwrap_or(last), id)?;
            let upload = Upload {
                hold: None,
                if_after: None,
                new_through: upload.if_after.unwrap_or(0),
                ..held.upload.clone()
            };
            let saved = match to {
                Some(to) => self.save_in_draft(to, (job, id), &upload, None),
                None => self.save_batch(job, id, &upload),
            };
            match saved {
                Ok(Outcome::Saved { created: true, .. }) => {}
                // Another release has brought it meanwhile, or may have. It must be judged anew.
                Ok(_) | Err(Refusal::Superseded | Refusal::ShortOfCopies(_)) => {
                    return Err(Refusal::NotHeld);
                }
                Err(refusal) => return Err(refusal),
            }
        }
        Ok(())
    }
}
