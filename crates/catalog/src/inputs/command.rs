//! What can happen to the inputs.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tessera_api::TagsInPurge;

use crate::{
    Catalog, Chunk, Event, FileId, History, Holder, JobId, NewChunk, NewFile, Outcome, Refusal, Remaining,
    Rules, Upload,
};

/// A request to change the [`Inputs`](crate::Inputs). [`Command`](crate::Command) says what holds for all.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "fields are explained with their command")]
pub enum InputCommand {
    /// Records a batch and closes its upload. Yields [`Outcome::Saved`]. Waits for a seal and, unless the batch only
    /// adds, for a guard.
    SaveBatch { job: JobId, batch: String, upload: Box<Upload> },
    /// Records small batches whose chunks share a `pack`, and closes the job. Waits for a seal. A batch that would be refused for any
    /// other reason is passed over.
    SaveBatches { job: JobId, pack: NewFile, batches: Vec<(String, Upload)> },
    /// Takes records out of the catalog, which a new volume holds. Closes the job.
    Seal { job: JobId, seal: crate::Seal },
    /// Moves chunks of lost packs, which have been found elsewhere, to their places in new `packs`.
    Repack { job: JobId, packs: Vec<NewFile>, moves: Vec<(crate::Chunk, crate::Chunk)> },
    /// Brings back these `records` of a volume, so that they can be changed. If they are `all` that it has, its files are freed.
    Reopen { volume: FileId, records: Arc<crate::Records>, all: bool },
    /// Gives a batch `new` chunks in the place of its `old` ones, some of which cannot be read. Closes the job.
    RefillBatch {
        job: JobId,
        batch: String,
        old: Vec<Chunk>,
        new: Vec<NewChunk>,
        rows_hash: [u8; 32],
        is_relabelled: bool,
    },
    /// Leaves a batch out from the [`Outcome::Version`] on. Waits for a seal or guard.
    /// It is refused if a batch or withdrawal is on record that version `if_match` lacks, or a batch after the sequence `if_after`.
    /// The batches `along` go with it, or none does.
    Withdraw { batch: String, along: Vec<String>, if_match: Option<u64>, if_after: Option<u64> },
    /// Makes a release the base of its source. Yields the next [`Outcome::Version`], as does the following.
    Fold(crate::Fold),
    /// Takes the rows out of covered releases, unless a version needs any of them.
    Collect { releases: Vec<String> },
    /// Records a `change` among the senders of a `release`.
    Parts { release: String, change: crate::PartsChange },
    /// Records what an update did, so that a retry is told the same.
    NoteEffect { batch: String, effect: tessera_api::Effect },
    /// Accepts a purge of the batches saved so far, as a run after any that is in progress. Yields [`Outcome::Run`].
    /// While there are `tags`, it must say whether their versions [outlive](crate::ForTag) it, or go when it publishes.
    /// If there are followers, waiting changes that may delete get a version of their own before it.
    /// A `request` that has been accepted before only learns its run.
    Purge { at_ms: u64, tags: Option<TagsInPurge>, request: Option<u64> },
    /// Somebody has asked for the latest changes, which count as followed until then.
    NoteFollowers { until_ms: u64 },
    /// So much of the followers' grace for this version has passed.
    NoteGrace { version: u64, waited_ms: u64 },
    /// The purge of `run` is about to take rows from these batches, whose records lack a keyed hash.
    NoteKeyedHashes { run: u64, hashes: Vec<(String, tessera_api::KeyedHash)> },
    /// The purge of `run` is about to take the rows that mask from these batches, which are live or in the drafts with these names.
    NoteMasks { run: u64, masks: Vec<(Option<String>, String, Vec<tessera_api::HashedMasks>)> },
    /// Records what the holders have made of a closure for a purge, or else that they have failed. Closes the job.
    NoteCleaned { what: crate::ToClean, cleaned: Option<crate::Cleaned> },
    /// Records what is to remain of those batches up to `through` that change. Closes the job.
    RewriteBatches {
        job: JobId,
        run: u64,
        through: u64,
        batches: BTreeMap<String, Vec<Remaining>>,
        volumes: crate::RewrittenVolumes,
    },
    /// A node's disk has nothing that the purge of this version took away.
    Erased { holder: Holder, version: u64 },
    /// As [`Erased`](Self::Erased), but for chunks that may be the last of a lost batch.
    Spared { holder: Holder, version: u64 },
    /// A node has failed to erase, and tries again.
    CannotErase { holder: Holder, error: String },
    /// The node at `address` knows of these events. If the catalog lacks any, it waits for a `Restore`.
    ReportLost { address: String, events: Vec<Event>, at_ms: u64 },
    /// A node has chunks of these jobs, from a lost history. Their ids are passed over, so that a restore closes them, and a later purge
    /// covers them. So does the last purge, unless it is among those `known` to that node's history file.
    PassOver { jobs: Vec<JobId>, known: Vec<Event> },
    /// Makes an empty cluster go on from a backup, above version `last_seen`. Its batches are then awaited.
    /// A cluster that has lost history takes from the backup what it lacks, which must be all unless `accept_loss`.
    /// The versions and batches in the job `parts`, which it closes, belong to the history too.
    /// `changes` are the backup's [changes](crate::Catalog::changes), and any `rules` take the place of its own.
    Restore {
        backup: String,
        last_seen: u64,
        history: Box<History>,
        parts: Option<JobId>,
        accept_loss: bool,
        keep_lost: bool,
        part: Option<tessera_api::RestorePart>,
        changes: Vec<Event>,
        rules: Option<Rules>,
        at_ms: u64,
    },
    /// Adds to the job of a [`Purpose::Restore`](crate::Purpose::Restore) some of a history that is too long for one command.
    RestorePart { job: JobId, part: Arc<History> },
}

impl InputCommand {
    pub(crate) fn needs_whole_history(&self) -> bool {
        matches!(
            self,
            Self::SaveBatch { .. }
                | Self::SaveBatches { .. }
                | Self::RefillBatch { .. }
                | Self::Withdraw { .. }
                | Self::Purge { .. }
                | Self::Fold(_)
                | Self::Collect { .. }
        )
    }

    pub(crate) fn needs_zones(&self) -> bool {
        matches!(self, Self::SaveBatch { .. } | Self::SaveBatches { .. })
    }
}

impl Catalog {
    pub(crate) fn apply_to_inputs(&mut self, command: &InputCommand) -> Result<Outcome, Refusal> {
        use InputCommand as C;
        match command {
            C::SaveBatch { job, batch, upload } => return self.save_batch(*job, batch, upload),
            C::SaveBatches { job, pack, batches } => self.save_batches(*job, pack, batches)?,
            C::Seal { job, seal } => self.seal(*job, seal)?,
            C::Repack { job, packs, moves } => self.repack(*job, packs, moves)?,
            C::Reopen { volume, records, all } => self.reopen(*volume, records, *all)?,
            C::RefillBatch { job, batch, old, new, rows_hash, is_relabelled } => {
                self.refill_batch(*job, batch, (old, new), (*rows_hash, *is_relabelled))?
            }
            C::Withdraw { batch, along, if_match, if_after } => {
                self.check_none_after(*if_after)?;
                let version = self.withdraw(batch, *if_match)?;
                let last =
                    along.iter().try_fold(version, |last, id| self.withdraw(id, None).map(|it| last.max(it)));
                return last.map(Outcome::Version);
            }
            C::Fold(fold) => return self.fold(fold).map(|()| Outcome::Version(self.next_version())),
            C::Collect { releases } => {
                return self.collect_releases(releases).map(|()| Outcome::Version(self.next_version()));
            }
            C::Parts { release, change } => self.change_parts(release, change)?,
            C::NoteEffect { batch, effect } => self.note_effect(batch, *effect)?,
            C::Purge { request: Some(request), .. } if let Some(run) = self.purge_asked_by(*request) => {
                return Ok(Outcome::Run(run));
            }
            C::Purge { at_ms, request, tags } => {
                if tags.is_none() {
                    self.check_untagged()?;
                }
                let keeps_tags = *tags == Some(TagsInPurge::Keep)
                    && self.inputs.purge.as_ref().is_none_or(|it| it.keeps_tags);
                if keeps_tags {
                    self.check_tags_can_be_kept()?;
                }
                let run = self.accept_purge(*at_ms)?;
                self.inputs.purge.iter_mut().for_each(|purge| purge.keeps_tags = keeps_tags);
                self.note_purge_request(run, *request);
                return Ok(Outcome::Run(run));
            }
            C::NoteFollowers { until_ms } => self.inputs.followers.note(*until_ms),
            C::NoteGrace { version, waited_ms } => self.note_grace(*version, *waited_ms),
            C::NoteKeyedHashes { run, hashes } => self.note_keyed_hashes(*run, hashes)?,
            C::NoteMasks { run, masks } => self.note_masks(*run, masks)?,
            C::NoteCleaned { what, cleaned } => self.note_cleaned(*what, cleaned.as_ref())?,
            C::RewriteBatches { job, run, through, batches, volumes } => {
                self.rewrite_batches(*job, *run, *through, batches, volumes)?
            }
            C::Erased { holder, version } => self.erased(*holder, *version)?,
            C::Spared { holder, version } => self.spared(*holder, *version)?,
            C::CannotErase { holder, error } => self.cannot_erase(*holder, error)?,
            C::ReportLost { address, events, at_ms } => self.report_lost(address, events, *at_ms),
            C::PassOver { jobs, known } => {
                jobs.iter().for_each(|job| self.skip_past(*job));
                self.count_before_purge(jobs, known)
            }
            C::Restore { .. } if self.awaited_archive().is_some() => self.check_serving()?,
            C::Restore { .. } => self.restore_backup(command)?,
            C::RestorePart { job, part } => self.add_part(*job, part)?,
        }
        Ok(Outcome::Done)
    }
}
