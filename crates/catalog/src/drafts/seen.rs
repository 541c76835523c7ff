//! Which live changes a draft's batch has seen. It is recorded with the batch, so it stays when the base moves, and goes into backups.

use tessera_api::Seen;

use crate::{Batch, Catalog, Draft};

/// Further withdrawals that wait for a run count as unseen.
const WITHDRAWALS_MAX: usize = 64;

impl Catalog {
    pub(super) fn seen_now(&self) -> Seen {
        let withdrawn = self.pending_batches().filter(|(_, it)| it.withdrawn.is_some());
        Seen {
            version: self.latest().version,
            through: self.inputs.last_sequence(),
            withdrawn: withdrawn.map(|(_, it)| it.sequence).take(WITHDRAWALS_MAX).collect(),
            ..Seen::default()
        }
    }

    /// Changes what some batches of a draft have seen, as far as it still has them.
    pub(super) fn note_seen(&mut self, name: &str, id: u64, seen: &[(String, Seen)]) {
        for (batch, seen) in seen {
            self.change_seen(name, id, batch, |old| {
                *old = Seen { has_conflict: old.has_conflict || seen.has_conflict, ..seen.clone() };
            });
        }
    }

    pub(super) fn change_seen(&mut self, name: &str, id: u64, batch: &str, change: impl FnOnce(&mut Seen)) {
        if self.draft(name).is_ok_and(|it| it.id == id && it.batch(batch).is_some()) {
            change(self.draft_mut(name).batch_mut(batch).0.source.traces.seen.get_or_insert_default());
        }
    }
}

impl Draft {
    /// For its next batch. One that `has_read` the draft's closure has seen only the base.
    pub(super) fn seen_by(&self, has_read: bool) -> Seen {
        match has_read || self.base > self.seen.version {
            true => Seen { version: self.base, ..Seen::default() },
            false => Seen { version: self.base, ..self.seen.clone() },
        }
    }
}

impl Batch {
    /// Whether this live batch was in force, as far as a draft has `seen`.
    pub fn was_in_force(&self, seen: &Seen) -> bool {
        let is_saved = self.version <= seen.version || self.sequence <= seen.through;
        let is_withdrawn =
            self.withdrawn.is_some_and(|it| it <= seen.version || seen.withdrawn.contains(&self.sequence));
        is_saved && !is_withdrawn
    }
}
