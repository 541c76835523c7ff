//! Purges. One makes the batches before it final, has them rewritten to hold only what they still assert, makes a version
//! that has [only that](super::cleaning), and then has every node erase the rest.
//!
//! Invariants: until its version is published a purge has taken nothing away. That one command swaps the chunks and drops the
//! earlier versions, and needs every chunk that remains to have its copies. From then on a node cannot become ready without
//! having erased, and what it said about that counts only while its process lasts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tessera_api::{HashedMasks, KeyedHash, Purged};

use crate::refusal::require;
use crate::{
    Batch, Catalog, Chunk, Content, Event, FileId, Health, Holder, JobId, NewChunk, NewFile, NodeId, Purpose,
    Refusal, Report, Run, RunState, Slot, Volume, planted,
};

/// A purge that has been extended so often has additions wait, since it might otherwise never end.
const EXTENSIONS_MAX: u32 = 3;
/// A smaller closure is rebuilt with the waiting deletions sooner than it gets a version for them and is cleaned.
const CLEANED_TRIPLES_MIN: u64 = 1_000_000;

/// A purge that has been accepted, and has not published yet.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Purge {
    /// Its run, which begins when no other is in progress.
    pub run: u64,
    /// The sequence number of the last batch before it.
    pub through: u64,
    /// The new chunks of the batches that change, once they have been saved.
    pub rewritten: Option<Arc<BTreeMap<String, Vec<Chunk>>>>,
    /// From then on, what is to take the place of the volumes.
    #[serde(default)]
    pub volumes: Arc<Vec<Arc<Volume>>>,
    /// And the [graphs that they name](RewrittenVolumes::graphs).
    #[serde(default)]
    pub sealed_graphs: Arc<BTreeSet<String>>,
    /// The version that was the latest when it first let the waiting changes go ahead, for the sake of followers.
    #[serde(default)]
    pub found: Option<u64>,
    /// Whether anybody was following the changes when it was accepted.
    #[serde(default)]
    pub is_followed: bool,
    /// Whether its run is publishing an ordinary version first.
    #[serde(default)]
    pub(crate) gives_way: bool,
    /// Whether a later batch has taken a conclusion from one of its closures, whose segments still have that.
    #[serde(default)]
    pub(crate) has_retired: bool,
    /// How often it has been extended to later batches.
    #[serde(default)]
    pub(crate) extensions: u32,
    /// Whether it has begun again because of such a conclusion, or has too often been extended, so that additions wait too.
    #[serde(default)]
    pub holds_additions: bool,
    /// Whether tagged versions are to outlive it.
    #[serde(default)]
    pub(crate) keeps_tags: bool,
}

/// What a purge has made of the sealed records.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RewrittenVolumes {
    /// That of the ledger from which they were made.
    pub revision: u64,
    /// One for each of its volumes.
    pub volumes: Arc<Vec<Arc<Volume>>>,
    /// Their new files, and the new packs of open records.
    pub files: Vec<NewFile>,
    /// Of the graphs and imports in open records, those that a sealed record still names as its graph.
    pub graphs: Arc<BTreeSet<String>>,
}

/// The latest purge that has published.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastPurge {
    /// Its version, or 0 if there has been none.
    pub version: u64,
    /// The first job that was opened after it.
    pub next_job: JobId,
}

/// A chunk of a rewritten batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Remaining {
    /// One that the batch had, and that loses nothing.
    Kept(Chunk),
    /// One that takes the place of a larger one.
    New(NewChunk),
    /// One in a new pack. No old pack is kept, since it may also hold what is to be erased.
    Packed(Chunk),
}

impl Catalog {
    /// The purge whose run is in progress.
    pub fn running_purge(&self) -> Option<&Purge> {
        let run = self.runs.main().run.as_ref()?.id;
        self.inputs.purge.as_ref().filter(|purge| purge.run == run && !purge.gives_way)
    }

    /// The same, while it waits for its batches to be rewritten.
    pub fn purge_to_rewrite(&self) -> Option<&Purge> {
        self.running_purge().filter(|purge| purge.rewritten.is_none())
    }

    /// Whether a purge has failed or was cancelled, and none has been accepted since. Only another purge erases what it was to.
    pub fn is_purge_unfinished(&self) -> bool {
        let is_left = |purged: &Purged| purged.version.is_none();
        let is_any_left =
            || self.inputs.batches.values().any(|batch| batch.purged.as_ref().is_some_and(is_left));
        self.inputs.purge.is_none() && (self.inputs.ledger.awaits_a_purge() || is_any_left())
    }

    /// The chunks of a batch as the run in progress is to load them.
    pub fn chunks_to_load(&self, id: &str) -> &[Chunk] {
        let rewritten = self.inputs.purge.as_ref().and_then(|purge| purge.rewritten.as_ref()?.get(id));
        rewritten.map_or_else(|| self.inputs.batches[id].chunks_in(u64::MAX), Vec::as_slice)
    }

    /// The same for the volumes.
    pub fn volumes_to_load(&self, slot: Slot) -> &[Arc<Volume>] {
        self.inputs
            .purge
            .as_ref()
            .filter(|it| it.rewritten.is_some() && slot == Slot::Live)
            .map_or(&self.inputs.ledger.volumes, |it| &it.volumes)
    }

    /// Whether a file is from before the last purge and of no more use, so that no disk may keep it or take it.
    pub fn is_purged(&self, id: FileId) -> bool {
        self.is_before_purge(id.job)
            && !self.files.recorded().contains_key(&id)
            && self.is_closed(id.job)
            && !self.is_incomplete()
    }

    /// The jobs from before the last purge that are still open, and whose chunks it therefore spares. Each with its owner.
    pub fn spared_jobs(&self) -> impl Iterator<Item = (JobId, Holder)> {
        let earlier = self.files.jobs().range(..self.inputs.last_purge.next_job);
        let writing = earlier.filter(|(_, job)| matches!(job.purpose, Purpose::Write | Purpose::Upload));
        writing.map(|(id, job)| (*id, job.owner))
    }

    /// Whether the process of a member has yet to erase after the last purge. That waits while the catalog is incomplete,
    /// since the disk may then hold the last copy of a batch.
    pub fn must_erase(&self, node: NodeId) -> bool {
        self.members.nodes().get(&node).is_some_and(|node| node.erased < self.inputs.last_purge.version)
            && !self.is_incomplete()
    }

    /// A second purge joins one that has not published, which starts again if there are new batches.
    pub(crate) fn accept_purge(&mut self, at_ms: u64) -> Result<u64, Refusal> {
        if self.is_restoring() {
            return Err(Refusal::Restoring);
        }
        self.give_up_publication(at_ms);
        let through = self.inputs.last_sequence;
        let mut found = self.inputs.purge.as_ref().and_then(|purge| purge.found);
        let is_followed = self.inputs.followers.are_there(at_ms);
        let gives_way = self.inputs.purge.as_ref().is_some_and(|purge| purge.gives_way);
        let extensions = self.inputs.purge.as_ref().map_or(0, |purge| purge.extensions.saturating_add(1));
        let holds_additions = extensions >= EXTENSIONS_MAX;
        let may_cut_off =
            self.may_purge_cut_off(is_followed) || (is_followed && self.runs.main().run.is_some());
        if may_cut_off
            && self.settings.changes_kept_ms() > 0
            && self.inputs.purge.is_none()
            && self.has_news()
        {
            found = Some(self.latest().version);
            self.start_run(false, at_ms);
        } else if self.inputs.purge.is_none()
            && self.latest().triples >= CLEANED_TRIPLES_MIN
            && self.cleans()
            && !(self.may_clean_latest() || self.is_rebuild_due() || self.needs_recomputing())
        {
            self.start_run(false, at_ms);
        }
        let run = match self.inputs.purge.clone() {
            Some(purge) if purge.through == through && !self.have_drafts_outgrown_purge() => {
                return Ok(purge.run);
            }
            Some(purge) => {
                if self.running_purge().is_some() {
                    self.start_over("the purge was extended to later batches");
                }
                self.drop_purge();
                purge.run
            }
            None => {
                let version = self.next_version() + u64::from(self.runs.main().run.is_some());
                self.add_report(Report {
                    version,
                    rebuild: true,
                    from_batches: true,
                    started_ms: at_ms,
                    ..Report::default()
                })
            }
        };
        for (id, batch) in self.inputs.batches.clone().into_iter().filter(|(_, batch)| batch.purged.is_none())
        {
            let purged =
                Purged { triples_sent: batch.triples(), triples_left: batch.triples(), version: None };
            self.inputs.batches.insert(id, Arc::new(Batch { purged: Some(purged), ..Batch::clone(&batch) }));
        }
        self.make_sealed_final();
        self.inputs.purge = Some(Purge {
            run,
            through,
            found,
            is_followed,
            gives_way,
            extensions,
            holds_additions,
            ..Purge::default()
        });
        self.accept_purge_of_drafts();
        self.give_way_to_earlier_batches(is_followed);
        Ok(run)
    }

    pub(crate) fn note_keyed_hashes(
        &mut self,
        run: u64,
        hashes: &[(String, KeyedHash)],
    ) -> Result<(), Refusal> {
        self.purge_to_rewrite().filter(|purge| purge.run == run).ok_or(Refusal::Superseded)?;
        for (id, hash) in hashes {
            let mut batch = Batch::clone(self.batch(id)?);
            batch.source.traces.keyed_hash.get_or_insert(*hash);
            self.inputs.batches.insert(id.clone(), Arc::new(batch));
        }
        Ok(())
    }

    pub(crate) fn note_masks(
        &mut self,
        run: u64,
        masks: &[(Option<String>, String, Vec<HashedMasks>)],
    ) -> Result<(), Refusal> {
        self.purge_to_rewrite().filter(|purge| purge.run == run).ok_or(Refusal::Superseded)?;
        for (draft, id, masks) in masks {
            let batch = match draft {
                Some(name) => self.batch_in_draft_mut(name, id),
                None => self.inputs.batches.get_mut(id).map(Arc::make_mut),
            };
            batch.ok_or(Refusal::Superseded)?.source.traces.masks.clone_from(masks);
        }
        Ok(())
    }

    pub(crate) fn rewrite_batches(
        &mut self,
        job: JobId,
        run: u64,
        through: u64,
        batches: &BTreeMap<String, Vec<Remaining>>,
        RewrittenVolumes { revision, volumes, files, graphs }: &RewrittenVolumes,
    ) -> Result<(), Refusal> {
        if self.purge_to_rewrite().is_none_or(|purge| (purge.run, purge.through) != (run, through))
            || *revision != self.inputs.ledger.revision
            || self.drafts_to_rewrite().is_some()
            || self.tagged_closure_to_clean().is_some()
        {
            return Err(Refusal::Superseded);
        }
        self.finish(job)?;
        files.iter().try_for_each(|file| self.add_new_file(job, file, Content::Chunk))?;
        let ranges = |volume: &Arc<Volume>| (volume.after, volume.through, volume.labels.is_empty());
        require(
            volumes.iter().map(ranges).eq(self.inputs.ledger.volumes.iter().map(ranges)),
            "every volume",
        )?;
        require(volumes.iter().all(|volume| self.has_files_of(volume)), "the files of the volumes")?;
        let mut rewritten = BTreeMap::new();
        for (id, remaining) in batches {
            let batch = self.batch(id)?.clone();
            require(batch.sequence <= through && batch.withdrawn.is_none(), "a live batch before the purge")?;
            let record = |chunk: &Remaining| match chunk {
                Remaining::Kept(kept) => {
                    require(batch.chunks.contains(kept) && kept.part.is_none(), "its own chunk")
                        .map(|()| *kept)
                }
                Remaining::New(new) => self.add_chunk(job, new),
                Remaining::Packed(new) => require(
                    new.file.job == job && self.files.recorded().contains_key(&new.file),
                    "a new pack",
                )
                .map(|()| *new),
            };
            rewritten.insert(id.clone(), remaining.iter().map(record).collect::<Result<_, _>>()?);
        }
        let is_packed =
            |batch: &Batch| batch.sequence <= through && batch.chunks.iter().any(|it| it.part.is_some());
        let mut packed = self.live_batches().filter(|id| is_packed(&self.inputs.batches[*id]));
        require(packed.all(|id| rewritten.contains_key(id)), "no old pack to be kept")?;
        drop(packed);
        let (rewritten, volumes, sealed_graphs) =
            (Some(Arc::new(rewritten)), volumes.clone(), graphs.clone());
        self.inputs.purge =
            self.inputs.purge.take().map(|purge| Purge { rewritten, volumes, sealed_graphs, ..purge });
        Ok(())
    }

    /// Has the running purge start over.
    pub(crate) fn rewrite_again(&mut self, reason: &str) {
        self.start_over(reason);
        self.inputs.purge.as_mut().expect("a purge is running").rewritten = None;
        self.keep_only_stand_ins_of(self.inputs.last_purge.version);
        self.drop_unused_chunks();
    }

    /// Refuses while the run in progress is a purge, and what is to remain is not saved as safely as a batch.
    pub(crate) fn check_remains(&self) -> Result<(), Refusal> {
        let Some(purge) = self.running_purge() else { return Ok(()) };
        purge.rewritten.as_ref().ok_or(Refusal::Unfinished)?;
        let open = self
            .live_batches()
            .flat_map(|id| self.chunks_to_load(id))
            .chain(self.rewritten_in_drafts())
            .map(|chunk| chunk.file);
        let mut files = open.chain(purge.volumes.iter().flat_map(|volume| volume.files()));
        let short =
            files.find(|id| !self.has_copies(&self.files.recorded()[id]) && !planted("purge-without-copies"));
        short.map_or(Ok(()), |id| Err(Refusal::ShortOfCopies(id)))
    }

    /// For the purge whose run has just recorded `version`.
    pub(crate) fn publish_purge(&mut self, version: u64, changes_nothing: bool) {
        let Some(Purge { through, volumes, sealed_graphs, found, keeps_tags, .. }) =
            self.running_purge().cloned()
        else {
            return;
        };
        for (id, batch) in
            self.inputs.batches.clone().into_iter().filter(|(_, batch)| batch.sequence <= through)
        {
            let chunks =
                if batch.withdrawn.is_some() { Vec::new() } else { self.chunks_to_load(&id).to_vec() };
            let triples_left = chunks.iter().map(|chunk| chunk.triples).sum();
            let purged = Purged { triples_sent: batch.triples(), triples_left, version: Some(version) };
            self.inputs
                .batches
                .insert(id, Arc::new(Batch { chunks, purged: Some(purged), ..Batch::clone(&batch) }));
        }
        self.erase_sources(through, &sealed_graphs);
        self.replace_volumes(volumes, version);
        self.publish_purge_of_drafts(through);
        self.inputs.purge = None;
        self.settings.tags().clone().keys().filter(|_| !keeps_tags).for_each(|tag| self.forget_tag(tag, 0));
        let before = (found.unwrap_or(version)..version - 1).rev();
        let before = Vec::from_iter(before.map_while(|since| self.step_from(since)));
        self.drop_all_before(version);
        self.record_step_to_purge(changes_nothing);
        self.keep_additions_of(&before, changes_nothing);
        self.drop_old_previews();
    }

    /// Forgets the versions before that of a purge, and the chunks that no batch has, and sets the nodes to erase them.
    pub(crate) fn drop_all_before(&mut self, version: u64) {
        self.drop_closures_before(version);
        self.files.close_all(|purpose| *purpose == Purpose::Backup);
        self.drop_unused_chunks();
        self.erase_reports();
        let next_job = JobId(self.files.next_job());
        self.inputs.last_purge = LastPurge { version, next_job };
        self.settle(Event::Purged { version, next_job });
        self.forget_spared();
    }

    /// Begins a purge whose turn has come, and ends those after which every node that is up has erased.
    pub(crate) fn advance_purges(&mut self) {
        if let Some(run) =
            self.inputs.purge.as_ref().filter(|_| self.runs.main().run.is_none()).map(|purge| purge.run)
        {
            self.renew_rules();
            self.runs.begin(Run::new(run));
            self.report_mut(Slot::Live).version = self.next_version();
        }
        self.give_way_to_due_rebuild();
        let erasing = self.runs.reports().iter().filter(|(_, report)| report.state == RunState::Erasing);
        let is_done = |report: &Report| {
            let mut unerased = self.members.nodes().iter().filter(|(_, node)| node.erased < report.version);
            !unerased.any(|(_, node)| node.health == Health::Up || node.holds_up_purges)
                && self.unerased_archive(report.version).is_none()
        };
        for run in Vec::from_iter(erasing.filter(|(_, report)| is_done(report)).map(|(run, _)| *run)) {
            self.runs.report_mut(run).state = RunState::Published;
        }
    }

    /// Ends a purge that still waits for another run.
    pub(crate) fn end_waiting_purge(&mut self, state: RunState, at_ms: u64) {
        if let Some(run) =
            self.inputs.purge.as_ref().filter(|_| self.running_purge().is_none()).map(|purge| purge.run)
        {
            let report = self.runs.report_mut(run);
            // It has built nothing, so a run that is tried again in its place need not be a rebuild.
            (report.state, report.ended_ms, report.from_batches) = (state, Some(at_ms), false);
            self.drop_purge();
        }
    }

    /// The batches stay final, and keep the chunks that they had.
    pub(crate) fn drop_purge(&mut self) {
        self.inputs.purge = None;
        self.drafts.end_purge();
        self.keep_only_stand_ins_of(self.inputs.last_purge.version);
        self.drop_unused_chunks();
    }

    pub(crate) fn drop_unused_chunks(&mut self) {
        let left_here = self.inputs.restore.iter().flat_map(|restore| restore.chunks());
        let of_drafts =
            self.draft_batches().flat_map(|(_, batch)| &batch.chunks).chain(self.rewritten_in_drafts());
        let chunks =
            self.inputs.batches.values().flat_map(|batch| &batch.chunks).chain(left_here).chain(of_drafts);
        let sealed = self.inputs.ledger.volumes.iter().flat_map(|volume| volume.files());
        let used = BTreeSet::from_iter(chunks.map(|chunk| chunk.file).chain(sealed));
        let unused = self
            .files
            .recorded()
            .iter()
            .filter(|(id, file)| file.content == Content::Chunk && !used.contains(id));
        self.forget_chunks(Vec::from_iter(unused.map(|(id, _)| *id)));
    }
}
