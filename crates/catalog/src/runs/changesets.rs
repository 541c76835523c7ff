//! What an attempt has to load, and to take back, to bring a closure up to date.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tessera_api::BatchKind;
use tessera_rdf::Band;

use crate::{Batch, Catalog, ClosureFiles, Sequences, Slot, Volume};

/// A round over so many triples takes about as long as a checkpoint.
pub(super) const SMALL_TRIPLES_MAX: u64 = 1_000;

/// The changes that an attempt takes in at one time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changeset {
    /// The batches to load, in order.
    pub batches: Vec<String>,
    /// The batches whose changes the closure is to forget first, in order: the withdrawn, and any that are loaded again.
    pub forgotten: Vec<String>,
    /// The same for the batches whose records are sealed.
    #[serde(default)]
    pub sealed: SealedChanges,
}

/// The part of a changeset that only the volumes can spell out. Each member of the attempt [does so](crate::coordinator::SealedShare).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedChanges {
    /// The batches that the closure lacks.
    pub(crate) missing: Sequences,
    /// Those that it holds, and that come after one that it is to forget. Some of them are loaded again.
    pub(crate) later: Sequences,
    /// The withdrawn batches that it is to forget, if there are any such later ones.
    pub(crate) withdrawn: Sequences,
    /// The closure is to have all batches of this version.
    #[serde(default)]
    pub(crate) version: u64,
}

impl SealedChanges {
    /// For a `closure` that is to hold these `live` sealed batches, and to forget the `withdrawn`.
    pub(crate) fn of<'a>(
        live: &Sequences,
        closure: &ClosureFiles,
        withdrawn: impl Iterator<Item = &'a Batch>,
        version: u64,
    ) -> Self {
        let (missing, withdrawn) =
            (live.without(&closure.batches), BTreeSet::from_iter(withdrawn.map(|it| it.sequence)));
        let later = withdrawn.first().map(|first| live.from(*first).without(&missing)).unwrap_or_default();
        let mut changes = Self { missing, later, ..Self::default() };
        changes.version = if changes.is_empty() { 0 } else { version };
        if !changes.later.is_empty() {
            withdrawn.into_iter().for_each(|sequence| changes.withdrawn.insert(sequence));
        }
        changes
    }

    /// Whether no volume has to be read.
    pub fn is_empty(&self) -> bool {
        self.missing.is_empty() && self.later.is_empty()
    }

    /// Whether this one has to be.
    pub fn needs(&self, volume: &Volume) -> bool {
        self.missing.overlaps(&volume.sequences()) || self.later.overlaps(&volume.sequences())
    }
}

/// Goes through the batches of a closure from a withdrawn one on, and says which to load again.
///
/// Of a batch that clears a graph, a closure keeps only how it differs from what came before. So after a withdrawn batch, the next one
/// in each band to replace each graph is loaded again, and for edits the next one after each release. So are all patches, since any of them
/// may clear, or delete from every graph. To load more again does no harm, so the open and the sealed batches are gone through apart.
#[derive(Default)]
pub(crate) struct Reloading {
    replaced: BTreeSet<(Band, Option<String>)>,
    last_sequence: u64,
}

impl Reloading {
    pub fn pass_withdrawn(&mut self) {
        self.replaced.clear();
    }

    pub fn takes(&mut self, id: &str, batch: &Batch) -> bool {
        let band = batch.band(id);
        // A batch that it has not been shown may be a release.
        if std::mem::replace(&mut self.last_sequence, batch.sequence) + 1 != batch.sequence
            || band == Band::Release
        {
            self.replaced.retain(|it| it.0 != Band::Edit);
        }
        match batch.source.kind {
            // A covered release comes back without its rows, so its base must follow.
            _ if batch.folded.is_some() => true,
            BatchKind::Add => false,
            BatchKind::Replace if batch.is_difference() => false,
            BatchKind::Replace if batch.source.released_graphs().is_some() => true,
            BatchKind::Replace => self.replaced.insert((band, batch.source.graph.clone())),
            BatchKind::Patch => true,
        }
    }
}

impl Changeset {
    pub(crate) fn is_empty(&self) -> bool {
        self.batches.is_empty() && self.forgotten.is_empty() && self.sealed.is_empty()
    }

    /// Whether it may load the batch with this id and sequence number.
    pub(crate) fn may_load(&self, id: &str, sequence: u64) -> bool {
        self.batches.iter().any(|loaded| loaded == id)
            || self.sealed.missing.contains(sequence)
            || self.sealed.later.contains(sequence)
    }
}

impl Catalog {
    /// Whether the open attempt begins a run that extends a version by a few triples. This holds from its start until its first checkpoint.
    pub fn is_small_change(&self, slot: Slot) -> bool {
        let Some(Changeset { batches, forgotten, sealed }) = self.attempt(slot).map(|it| &it.changesets[0])
        else {
            return false;
        };
        let triples =
            || batches.iter().flat_map(|id| self.input(slot, id).1).map(|it| it.triples).sum::<u64>();
        let is_first = self.next_round(slot) == 0 && self.checkpointed(slot).fixpoint;
        is_first && forgotten.is_empty() && sealed.is_empty() && triples() <= SMALL_TRIPLES_MAX
    }

    pub(crate) fn apply_changeset(&self, slot: Slot, changeset: &Changeset, closure: &mut ClosureFiles) {
        changeset.forgotten.iter().for_each(|id| closure.batches.remove(self.input(slot, id).0));
        changeset.batches.iter().for_each(|id| closure.batches.insert(self.input(slot, id).0));
        closure.batches.insert_all(&changeset.sealed.missing);
    }

    /// The withdrawn batches that the closure of the latest version, or of a run, still holds.
    pub(crate) fn withdrawn_in(&self, closure: &ClosureFiles) -> impl Iterator<Item = &Batch> {
        let pending = self.pending_batches().map(|(_, batch)| batch);
        pending.filter(|batch| batch.withdrawn.is_some() && closure.batches.contains(batch.sequence))
    }

    /// The live batches with open records that such a closure lacks. Once it holds any, it holds all that the latest version does.
    pub(crate) fn missing_from(&self, closure: &ClosureFiles) -> Vec<&String> {
        if closure.batches.is_empty() {
            return self.live_batches().collect();
        }
        let is_missing =
            |batch: &Batch| batch.withdrawn.is_none() && !closure.batches.contains(batch.sequence);
        self.pending_batches().filter(|(_, batch)| is_missing(batch)).map(|(id, _)| id).collect()
    }

    /// The changeset that makes `closure` that of the live batches.
    pub(crate) fn changeset_for(&self, closure: &ClosureFiles) -> Changeset {
        let first = self.withdrawn_in(closure).map(|batch| batch.sequence).min();
        let from_first = first.into_iter().flat_map(|first| {
            self.inputs
                .batches()
                .iter()
                .filter(move |(_, it)| it.sequence >= first && closure.batches.contains(it.sequence))
        });
        let held = self.in_sequence(from_first.map(|(id, _)| id));
        let held = held
            .iter()
            .map(|id| (id, &*self.inputs.batches()[id], self.inputs.batches()[id].withdrawn.is_some()));
        let (forgotten, again) = to_forget(held);
        let sealed =
            SealedChanges::of(&self.inputs.ledger().live, closure, self.withdrawn_in(closure), u64::MAX);
        Changeset {
            batches: self.in_sequence(again.iter().chain(self.missing_from(closure))),
            forgotten,
            sealed,
        }
    }
}

/// Given the batches that a closure holds, in order and each with whether it is withdrawn: those to forget, and those of them to load again.
pub(crate) fn to_forget<'a>(
    held: impl Iterator<Item = (&'a String, &'a Batch, bool)>,
) -> (Vec<String>, Vec<String>) {
    let (mut forgotten, mut again, mut reloading) = (Vec::new(), Vec::new(), Reloading::default());
    for (id, batch, is_withdrawn) in held.skip_while(|(.., is_withdrawn)| !is_withdrawn) {
        if is_withdrawn {
            reloading.pass_withdrawn();
        }
        let is_forgotten = is_withdrawn || reloading.takes(id, batch);
        forgotten.extend(is_forgotten.then(|| id.clone()));
        again.extend((is_forgotten && !is_withdrawn).then(|| id.clone()));
    }
    (forgotten, again)
}
