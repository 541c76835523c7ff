use std::collections::BTreeSet;

use crate::fourth::api::{BatchKind, Source};
use serde::{Deserialize, Serialize};

use crate::fourth::{Batch, Catalog, ClosureFiles, Sequences, Slot};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changeset {
    pub batches: Vec<String>,
    pub forgotten: Vec<String>,
    #[serde(default)]
    pub sealed: SealedChanges,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedChanges {
    pub missing: Sequences,
    pub later: Sequences,
    pub withdrawn: Sequences,
}

impl SealedChanges {
    pub fn of<'a>(
        live: &Sequences,
        closure: &ClosureFiles,
        withdrawn: impl Iterator<Item = &'a Batch>,
    ) -> Self {
        let (missing, withdrawn) =
            (live.without(&closure.batches), BTreeSet::from_iter(withdrawn.map(|it| it.sequence)));
        let later = withdrawn.first().map(|first| live.from(*first).without(&missing)).unwrap_or_default();
        let mut changes = Self { missing, later, withdrawn: Sequences::default() };
        if !changes.later.is_empty() {
            withdrawn.into_iter().for_each(|sequence| changes.withdrawn.insert(sequence));
        }
        changes
    }

    pub fn is_empty(&self) -> bool {
        self.missing.is_empty() && self.later.is_empty()
    }
}

#[derive(Default)]
pub struct Reloading {
    replaced: BTreeSet<Option<String>>,
}

impl Reloading {
    pub fn pass_withdrawn(&mut self) {
        self.replaced.clear();
    }

    pub fn takes(&mut self, source: &Source) -> bool {
        match source.kind {
            BatchKind::Add => false,
            BatchKind::Replace => self.replaced.insert(source.graph.clone()),
            BatchKind::Patch => true,
        }
    }
}

impl Changeset {
    pub fn is_empty(&self) -> bool {
        self.batches.is_empty() && self.forgotten.is_empty() && self.sealed.is_empty()
    }

    pub fn may_load(&self, id: &str, sequence: u64) -> bool {
        self.batches.iter().any(|loaded| loaded == id)
            || self.sealed.missing.contains(sequence)
            || self.sealed.later.contains(sequence)
    }
}

impl Catalog {
    pub fn apply_changeset(&self, slot: Slot, changeset: &Changeset, closure: &mut ClosureFiles) {
        changeset.forgotten.iter().for_each(|id| closure.batches.remove(self.input(slot, id).0));
        changeset.batches.iter().for_each(|id| closure.batches.insert(self.input(slot, id).0));
        closure.batches.insert_all(&changeset.sealed.missing);
    }

    pub fn withdrawn_in(&self, closure: &ClosureFiles) -> impl Iterator<Item = &Batch> {
        let pending = self.pending_batches().map(|(_, batch)| batch);
        pending.filter(|batch| batch.withdrawn.is_some() && closure.batches.contains(batch.sequence))
    }

    pub fn missing_from(&self, closure: &ClosureFiles) -> Vec<&String> {
        if closure.batches.is_empty() {
            return self.live_batches().collect();
        }
        let is_missing =
            |batch: &Batch| batch.withdrawn.is_none() && !closure.batches.contains(batch.sequence);
        self.pending_batches().filter(|(_, batch)| is_missing(batch)).map(|(id, _)| id).collect()
    }

    pub fn changeset_for(&self, closure: &ClosureFiles) -> Changeset {
        let first = self.withdrawn_in(closure).map(|batch| batch.sequence).min();
        let from_first = first.into_iter().flat_map(|first| {
            self.batches
                .iter()
                .filter(move |(_, it)| it.sequence >= first && closure.batches.contains(it.sequence))
        });
        let held = self.in_sequence(from_first.map(|(id, _)| id));
        let held = held.iter().map(|id| (id, &*self.batches[id], self.batches[id].withdrawn.is_some()));
        let (forgotten, again) = to_forget(held);
        let sealed = SealedChanges::of(&self.ledger.live, closure, self.withdrawn_in(closure));
        Changeset {
            batches: self.in_sequence(again.iter().chain(self.missing_from(closure))),
            forgotten,
            sealed,
        }
    }
}

pub fn to_forget<'a>(
    held: impl Iterator<Item = (&'a String, &'a Batch, bool)>,
) -> (Vec<String>, Vec<String>) {
    let (mut forgotten, mut again, mut reloading) = (Vec::new(), Vec::new(), Reloading::default());
    for (id, batch, is_withdrawn) in held.skip_while(|(.., is_withdrawn)| !is_withdrawn) {
        if is_withdrawn {
            reloading.pass_withdrawn();
        }
        let is_forgotten = is_withdrawn || reloading.takes(&batch.source);
        forgotten.extend(is_forgotten.then(|| id.clone()));
        again.extend((is_forgotten && !is_withdrawn).then(|| id.clone()));
    }
    (forgotten, again)
}
