//! Keeps the stored releases of a source to what is in force. A *fold* makes a whole release the *base* of its source, which *covers* the earlier ones.
//! No later closure loads their rows, and those are *collected* once no version needs them. Their records stay.
//!
//! Invariants:
//! - Neither command changes what any version asserts. A base clears its graph, and can no longer be withdrawn.
//! - A version that can be read, and the base of a draft, keep the rows of every release that is not covered in them.
//! - No list of chunks changes while a run, a purge, a restore or a [`Purpose::Replay`] goes by it.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tessera_api::Folded;

use crate::refusal::require;
use crate::{Batch, Catalog, Chunk, JobId, Purpose, Refusal, Remaining, Slot, planted};

/// What a fold changes. Each release comes with its sequence number, which a restore may have changed since.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fold {
    /// The release that becomes the base.
    pub base: (String, u64),
    /// Earlier releases of its graph.
    pub covered: Vec<(String, u64)>,
    /// Later ones, which must still be in force, so that the head can be withdrawn.
    pub later: Vec<(String, u64)>,
    /// What the base gets in the place of its chunks, if it is a difference.
    pub rewritten: Option<Rewritten>,
    /// What the base keeps as its [ages](tessera_api::Traces::ages).
    pub ages: Arc<[u64]>,
}

/// All the rows of a release that was stored as a difference.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rewritten {
    /// That of the new files, which is closed.
    pub job: JobId,
    /// The releases that they were read from, each with the [digest](Catalog::digest_of_chunks) that it must still have.
    pub from: Vec<(String, u64)>,
    /// The first clears the graph, and the others only add.
    pub chunks: Vec<Remaining>,
}

impl Fold {
    /// The ids of all records that it needs to be open.
    pub fn releases(&self) -> Vec<String> {
        let read = self.rewritten.iter().flat_map(|it| &it.from);
        read.chain(&self.covered).chain(&self.later).chain([&self.base]).map(|it| it.0.clone()).collect()
    }
}

impl Remaining {
    /// How many triples it has.
    pub fn triples(&self) -> u64 {
        match self {
            Self::Kept(chunk) | Self::Packed(chunk) => chunk.triples,
            Self::New(new) => new.triples,
        }
    }
}

impl Batch {
    /// The first version in which a later release covers it.
    pub fn covered_in(&self) -> Option<u64> {
        self.folded?.covered_in
    }

    /// Whether it is covered, and has lost its rows.
    pub fn is_collected(&self) -> bool {
        self.folded.is_some_and(|it| it.covered_in.is_some() && it.triples_left == 0)
    }

    /// Differs between two records of a release if a fold has given one of them other rows.
    pub fn folding_of_rows(&self) -> (bool, bool) {
        (self.folded.is_some_and(|it| it.is_rewritten), self.is_collected())
    }

    /// Whether it can no longer be withdrawn.
    pub fn is_final(&self) -> bool {
        self.purged.is_some() || self.folded.is_some()
    }

    /// Why that is.
    pub(crate) fn refusal_to_withdraw(&self, id: &str) -> Refusal {
        if self.purged.is_some() { Refusal::Purged(id.to_owned()) } else { Refusal::Folded(id.to_owned()) }
    }

    /// The chunks that a closure needs of it, if that has all batches of `version`. A covered release may still end the edits before it.
    pub fn chunks_in(&self, version: u64) -> &[Chunk] {
        if self.covered_in().is_some_and(|it| it <= version) { self.opening() } else { &self.chunks }
    }

    /// The chunk with which a whole release clears its graph.
    fn opening(&self) -> &[Chunk] {
        &self.chunks[..usize::from(self.chunks.first().is_some_and(|it| it.triples == 0))]
    }

    fn folded_mut(&mut self) -> &mut Folded {
        let (triples_sent, triples_left) = (self.triples(), self.chunks.iter().map(|it| it.triples).sum());
        self.folded.get_or_insert(Folded { triples_sent, triples_left, ..Folded::default() })
    }
}

impl Catalog {
    /// The versions that need their releases whole.
    pub fn versions_in_use(&self) -> BTreeSet<u64> {
        let readable = self.runs.main().closures.keys().copied().filter(|it| self.is_readable(*it));
        let previews = self.drafts.previews().values().filter(|it| it.is_of_draft()).map(|it| it.base);
        let drafts = self.drafts.open().values().map(|it| it.base).chain(previews);
        let tagged = self.settings.tags().values().copied().filter(|it| self.outlived(*it).is_none());
        readable.chain(tagged).chain(drafts).collect()
    }

    /// Refuses while something goes by the present chunks of published batches.
    pub fn check_may_fold(&self) -> Result<(), Refusal> {
        let is_replayed = self.files.jobs().values().any(|job| job.purpose == Purpose::Replay);
        let is_loaded = self.loads_old_batches() && !planted("fold-during-load");
        let is_rewritten = self.inputs.purge.is_some() || self.is_restoring() || self.is_incomplete();
        if is_replayed || is_loaded || is_rewritten { Err(Refusal::Busy) } else { Ok(()) }
    }

    pub(crate) fn fold(
        &mut self,
        Fold { base, covered, later, rewritten, ages }: &Fold,
    ) -> Result<(), Refusal> {
        self.check_may_fold()?;
        let record = self.settled_release(base)?.clone();
        for release in later.iter().chain([base]) {
            let is_drafted = |it: &Arc<crate::Draft>| it.contents().withdrawn.contains(&release.0);
            if self.settled_release(release)?.withdrawn.is_some()
                || self.drafts.open().values().any(is_drafted)
            {
                return Err(Refusal::Superseded);
            }
        }
        require(!later.is_empty() && later.iter().all(|it| it.1 > base.1), "a release after the base")?;
        require(covered.iter().all(|it| it.1 < base.1), "releases before the base")?;
        for release in covered.iter().chain(later) {
            require(
                self.settled_release(release)?.source.graph == record.source.graph,
                "releases of one graph",
            )?;
        }
        for (id, _) in covered {
            // The first versions of the base had that release too, and it is not among the rows that were read.
            if rewritten.is_some() && self.batch(id)?.withdrawn > Some(record.version) {
                return Err(Refusal::Superseded);
            }
            self.record_to_fold(id).folded_mut().covered_in.get_or_insert(record.version);
            self.record_to_fold(id).source.traces.ages = Arc::default();
        }
        self.record_to_fold(&base.0).source.traces.ages.clone_from(ages);
        self.record_to_fold(&base.0).folded_mut();
        match rewritten {
            Some(rewritten) if record.is_difference() && record.purged.is_none() => {
                self.make_whole(&base.0, rewritten)
            }
            None if !record.is_difference() => Ok(()),
            _ => Err(Refusal::Superseded),
        }
    }

    /// Stays the same when the chunks of a batch move into a pack.
    pub fn digest_of_chunks(&self, batch: &Batch) -> u64 {
        let checksums = batch.chunks.iter().map(|it| it.checksum(self.files.recorded()[&it.file].checksums));
        xxhash_rust::xxh3::xxh3_64(&Vec::from_iter(checksums.flat_map(u64::to_le_bytes)))
    }

    fn make_whole(&mut self, id: &str, Rewritten { job, from, chunks }: &Rewritten) -> Result<(), Refusal> {
        self.finish(*job)?;
        for (id, digest) in from {
            let batch = self.batch(id)?;
            if batch.withdrawn.is_some() || self.digest_of_chunks(batch) != *digest {
                return Err(Refusal::Superseded);
            }
        }
        let record = |chunk: &Remaining| match chunk {
            Remaining::New(new) => self.add_chunk(*job, new),
            Remaining::Kept(kept) if self.files.recorded().contains_key(&kept.file) => Ok(*kept),
            Remaining::Kept(_) | Remaining::Packed(_) => Err(Refusal::Superseded),
        };
        let chunks = &chunks[..chunks.len() - usize::from(planted("fold-loses-chunk"))];
        let chunks = chunks.iter().map(record).collect::<Result<Vec<_>, _>>()?;
        let (triples_left, batch) = (chunks.iter().map(|it| it.triples).sum(), self.record_to_fold(id));
        *batch.folded_mut() = Folded { triples_left, is_rewritten: true, ..*batch.folded_mut() };
        (batch.chunks, batch.replaces, batch.refilled) = (chunks, None, None);
        require(!batch.opening().is_empty(), "a chunk that clears the graph")?;
        batch.source.delivery.iter_mut().for_each(|it| it.difference = None);
        batch.source.traces.reach.iter_mut().for_each(|it| it.deleted_rows = 0);
        self.drop_folded_chunks();
        Ok(())
    }

    /// For a base that is lost, and has been withdrawn. Closures may still have the releases beneath it, whose rows are gone.
    pub(crate) fn give_up_base(&mut self, id: &str) {
        let reason = format!("release {id} was given up");
        if self.runs.main().run.is_some() {
            self.end_attempt(Slot::Live, &reason);
            self.start_over(&reason);
        }
        self.drafts.open().clone().keys().for_each(|draft| self.forget_closure_of(draft, &reason));
        self.runs.note_old_labels(self.latest().version + 1);
    }

    /// The record of a release, unless it has moved, or a version has yet to take it in or leave it out.
    fn settled_release(&self, (id, sequence): &(String, u64)) -> Result<&Batch, Refusal> {
        let batch = self.batch(id)?;
        if batch.sequence != *sequence || batch.changed_in() > self.latest().version {
            return Err(Refusal::Superseded);
        }
        require(batch.source.is_replacing_file(id), "a release").map(|()| batch)
    }

    pub(crate) fn collect_releases(&mut self, releases: &[String]) -> Result<(), Refusal> {
        self.check_may_fold()?;
        let in_use = self.versions_in_use();
        for id in releases {
            let batch = self.batch(id)?;
            let needed_in = batch.version..batch.covered_in().ok_or(Refusal::Superseded)?;
            if in_use.iter().any(|it| needed_in.contains(it)) && !planted("collect-kept-release") {
                return Err(Refusal::Superseded);
            }
            let batch = self.record_to_fold(id);
            batch.chunks = batch.opening().to_vec();
            batch.folded_mut().triples_left = 0;
        }
        self.drop_folded_chunks();
        Ok(())
    }

    fn drop_folded_chunks(&mut self) {
        // Readers of chunks know by this that it is worth trying again.
        let ledger = Arc::make_mut(&mut self.inputs.ledger);
        (ledger.revision, ledger.collections) = (ledger.revision + 1, ledger.collections + 1);
        self.drop_unused_chunks();
    }

    fn record_to_fold(&mut self, id: &str) -> &mut Batch {
        Arc::make_mut(&mut self.inputs.batches[id])
    }
}
