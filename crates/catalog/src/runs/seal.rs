//! Ends the stream of batches that join a live attempt, so that it can publish.
//!
//! The first two changesets leave the log open. Each later one that is small seals it. One that is large leaves *room* for small batches, up to a
//! tenth of its own size. So the changesets shrink until one is small, and an update waits only for a small part of a night. See journal/sealing.md.

use super::changesets::SMALL_TRIPLES_MAX;
use crate::{Catalog, Changeset, Refusal, Slot};

const OPEN_CHANGESETS: usize = 2;
/// A changeset has this many times the triples that it leaves room for.
const SHRINKING: u64 = 10;

impl Catalog {
    /// Whether changes to the next version are being refused, except perhaps small batches.
    pub fn is_sealed(&self) -> bool {
        let is_closing = |attempt: &crate::Attempt| attempt.sealed || attempt.room_triples.is_some();
        self.attempt(Slot::Live).is_some_and(is_closing) || self.waits_for_datasets()
    }

    pub(crate) fn check_unsealed(&self) -> Result<(), Refusal> {
        if self.is_sealed() { Err(Refusal::Sealed) } else { self.check_no_publication() }
    }

    /// As [`check_unsealed`](Self::check_unsealed), for a batch of so many triples.
    pub(crate) fn check_room_for(&self, triples: u64) -> Result<(), Refusal> {
        let room = self.attempt(Slot::Live).and_then(|attempt| attempt.room_triples).unwrap_or(0);
        let fits = triples.max(1) <= room.min(SMALL_TRIPLES_MAX) && !self.waits_for_datasets();
        if fits { self.check_no_publication() } else { self.check_unsealed() }
    }

    /// For a batch that has passed [`check_room_for`](Self::check_room_for).
    pub(crate) fn take_room(&mut self, triples: u64) {
        if let Some(room) = self.attempt(Slot::Live).and_then(|attempt| attempt.room_triples) {
            self.attempt_mut(Slot::Live).room_triples = Some(room - triples.max(1));
        }
    }

    /// Gives the open attempt its `next` changeset, unless that is empty.
    pub(super) fn add_changeset(&mut self, slot: Slot, next: Changeset) {
        let chunks = next.batches.iter().chain(&next.forgotten).flat_map(|id| self.input(slot, id).1);
        let triples: u64 = chunks.map(|chunk| chunk.triples).sum();
        let attempt = self.attempt_mut(slot);
        let is_closing = next.is_empty() || attempt.changesets.len() >= OPEN_CHANGESETS;
        attempt.room_triples = (is_closing && triples > SMALL_TRIPLES_MAX).then_some(triples / SHRINKING);
        attempt.sealed = is_closing && attempt.room_triples.is_none();
        attempt.changesets.extend((!next.is_empty()).then_some(next));
    }

    fn waits_for_datasets(&self) -> bool {
        let main = &self.runs.main;
        main.run.as_ref().is_some_and(|run| run.finished.is_some() || main.next_draft.is_some())
    }
}
