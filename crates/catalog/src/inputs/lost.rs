//! History that a node has on its disk and the catalog lacks, as when the cluster went on from several old disks.
//!
//! Invariant: from the first report of such history until an operator's restore has dealt with it, no client is
//! answered, nothing is published, and no file is collected.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tessera_api::{DraftIds, Link, Setting};

use crate::inputs::doubts::Questions;
use crate::inputs::fork::Place;
use crate::refusal::require;
use crate::{
    Batch, Catalog, ChangeOfRules, History, JobId, Refusal, Restore, RulesId, RunState, Slot, Version,
};

const EXAMPLES_MAX: usize = 5;
/// More ids of jobs than thousands of recoveries pass over. So a restore closes those of a lost history even if no node has named them.
const LOST_JOBS_MAX: u64 = 1 << 44;

/// Something that a client may have been told.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are those of `Batch` and `Version`")]
pub enum Event {
    /// A batch was saved.
    Saved { batch: String, content_hash: [u8; 32] },
    /// A batch was withdrawn.
    Withdrawn { batch: String },
    /// A version was published.
    Published { version: u64, batches: Vec<String>, withdrawn: Vec<String>, triples: u64 },
    /// The purge of a version took triples out of a batch.
    Rewritten { batch: String, version: u64 },
    /// An upload wrote chunks, and no record is left to say whether it became a batch.
    Uploaded { job: JobId },
    /// The rules were changed.
    RulesChanged(ChangeOfRules),
    /// A purge was made. The id of the next job tells it from one of the same version on another side of a fork.
    Purged { version: u64, next_job: JobId },
    /// A version was published under these rules. It is reported only if the rest of its record is known.
    PublishedUnder { version: u64, rules: RulesId },
    /// A node has the record of the batch that a job of a lost history wrote. It says so along with what the catalog lacks.
    Claimed { job: JobId },
    /// A draft got the change whose link has this id. One without a link goes by its position and, if it was a batch, by its time.
    Drafted {
        draft: String,
        id: u64,
        position: usize,
        saved_ms: u64,
        #[serde(default)]
        link: Option<u64>,
    },
    /// The standing shapes were set or cleared. A change with a higher number overrules it.
    ShapesSet { number: u64 },
    /// A standing setting was changed.
    Set(Arc<Setting>),
    /// A draft was published or discarded.
    DraftEnded { draft: String, id: u64 },
}

/// What nodes have reported.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostHistory {
    /// What the catalog lacks.
    pub events: BTreeSet<Event>,
    /// The addresses of the nodes that know of it, and the place of the archive if that does.
    pub known_to: BTreeSet<String>,
    /// What raises no alarm, though no other record tells of it: the [changes](Catalog::changes), and what an operator
    /// has chosen to go on without.
    pub(crate) settled: BTreeSet<Event>,
    /// The jobs that the catalog never opened, and that a restore has closed.
    pub(crate) closed_jobs: Vec<Range<u64>>,
    /// The jobs that were [passed over](crate::InputCommand::PassOver) after a purge that their node missed. They count as older, whatever their ids.
    pub(crate) jobs_before_purge: BTreeSet<JobId>,
    /// The jobs that were writing chunks at a recovery, and have recorded none since. A lost history may have saved those.
    #[serde(default)]
    pub(crate) interrupted_jobs: BTreeSet<JobId>,
    /// The addresses and disks of members that were removed while they were not up, and so may know of lost history.
    pub(crate) unheard: BTreeSet<(String, u64)>,
    /// What the histories that were taken back had had of drafts.
    #[serde(default)]
    pub(crate) drafts_taken_back: Vec<DraftIds>,
    /// The same for the clusters that this one was restored from.
    #[serde(default)]
    pub(crate) drafts_inherited: Vec<DraftIds>,
    /// The ids that their drafts have got here.
    #[serde(default)]
    pub(crate) ids_of_inherited: BTreeMap<u64, u64>,
    /// The versions whose lists of batches no longer follow from the order of those, since lost ones were put back.
    #[serde(default)]
    pub reordered: BTreeSet<u64>,
}

impl Event {
    /// What the record of a batch tells of.
    pub fn of_batch(id: &str, batch: &Batch) -> Vec<Self> {
        let saved = Self::Saved { batch: id.to_owned(), content_hash: batch.content_hash };
        [saved].into_iter().chain(batch.withdrawn.map(|_| Self::Withdrawn { batch: id.to_owned() })).collect()
    }

    /// What the record of a draft's change tells of.
    pub fn of_drafted(draft: &str, id: u64, (position, link): (usize, Option<Link>), saved_ms: u64) -> Self {
        Self::Drafted { draft: draft.to_owned(), id, position, saved_ms, link: link.map(|it| it.id) }
    }

    /// The same for all records of a draft's change. A salvage from both sides of a fork gives it another position.
    pub(crate) fn without_position(&self) -> Self {
        match *self {
            Self::Drafted { link: link @ Some(_), .. } => {
                Self::Drafted { draft: String::new(), id: 0, position: 0, saved_ms: 0, link }
            }
            _ => self.clone(),
        }
    }

    /// What the record of a version tells of.
    pub fn of_version(record: &Version) -> Self {
        let Version { version, batches, withdrawn, triples, .. } = record.clone();
        Self::Published { version, batches, withdrawn, triples }
    }

    /// The version that was published, if one was.
    pub fn version(&self) -> Option<u64> {
        match self {
            Self::Published { version, .. }
            | Self::PublishedUnder { version, .. }
            | Self::Purged { version, .. } => Some(*version),
            _ => None,
        }
    }

    /// Whether it is [`Claimed`](Self::Claimed), which raises no alarm.
    pub fn is_claim(&self) -> bool {
        matches!(self, Self::Claimed { .. })
    }

    /// The change, if a setting was changed.
    pub fn setting(&self) -> Option<&Setting> {
        if let Self::Set(change) = self { Some(change) } else { None }
    }

    /// The change, if the rules were changed.
    pub fn change_of_rules(&self) -> Option<ChangeOfRules> {
        if let Self::RulesChanged(change) = self { Some(*change) } else { None }
    }
}

impl fmt::Display for Event {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Saved { batch, .. } => write!(formatter, "batch {batch}"),
            Self::Withdrawn { batch } => write!(formatter, "the withdrawal of {batch}"),
            Self::Published { version, .. } | Self::PublishedUnder { version, .. } => {
                write!(formatter, "version {version}")
            }
            Self::Drafted { draft, position, .. } => {
                write!(formatter, "change {} of draft {draft}", position + 1)
            }
            Self::DraftEnded { draft, .. } => write!(formatter, "the end of draft {draft}"),
            Self::Set(change) if change.value.is_none() => {
                write!(formatter, "the removal of a {}", change.kind)
            }
            Self::Set(change) => write!(formatter, "the {} {}", change.kind, change.name),
            Self::ShapesSet { .. } => write!(formatter, "a change of shapes"),
            Self::RulesChanged { .. } => write!(formatter, "a change of rules"),
            Self::Purged { version, .. } => write!(formatter, "the purge of version {version}"),
            Self::Rewritten { batch, .. } => write!(formatter, "what a purge left of {batch}"),
            Self::Uploaded { job } => write!(formatter, "the upload in the files {job}-*"),
            Self::Claimed { job } => write!(formatter, "the record of the files {job}-*"),
        }
    }
}

impl Catalog {
    /// Whether clients may be answered from this catalog.
    pub fn check_serving(&self) -> Result<(), Refusal> {
        if !self.is_created() {
            Err(Refusal::NotCreated)
        } else if let Some(archive) = self.awaited_archive() {
            Err(Refusal::ComparingArchive(archive.place_and_trouble()))
        } else if self.has_lost_history() {
            let nodes = summary(self.inputs.lost.known_to.iter());
            let lost = summary(self.inputs.lost.events.iter());
            Err(match self.settings.archive().as_ref().filter(|archive| archive.place == nodes) {
                Some(_) => Refusal::ArchiveAhead { lost, place: nodes },
                None => Refusal::LostHistory { lost, nodes },
            })
        } else {
            Ok(())
        }
    }

    /// Whether the catalog neither knows of the event, nor has been told by an operator to go on without it.
    /// It knows of a sealed record only once that has been [put in view](Self::put_in_view).
    pub fn lacks(&self, event: &Event) -> bool {
        let is_known = match event {
            Event::Saved { batch, content_hash } => {
                self.saved_or_awaited(batch).is_some_and(|it| it.content_hash == *content_hash)
            }
            Event::Withdrawn { batch } => {
                self.saved_or_awaited(batch).is_some_and(|it| it.withdrawn.is_some())
            }
            Event::Published { version, .. } => {
                self.inputs.restore.as_ref().is_some_and(|restore| *version <= restore.last_seen)
                    || self.version(*version).is_some_and(|record| Event::of_version(record) == *event)
            }
            Event::Rewritten { batch, version } => self.inputs.restore.as_ref().is_some_and(|restore| {
                *version <= restore.last_seen
                    && self.saved_or_awaited(batch).and_then(Batch::purged_in) > Some(restore.last_seen)
            }),
            Event::Uploaded { job } => !self.is_of_other_history(*job) && !self.was_interrupted(*job),
            Event::Claimed { job } => !self.is_of_other_history(*job),
            Event::PublishedUnder { version, rules } => {
                self.inputs.restore.as_ref().is_some_and(|restore| *version <= restore.last_seen)
                    || self.version(*version).is_some_and(|record| record.rules == *rules)
            }
            Event::DraftEnded { id, .. } => !self.stays_a_draft(*id),
            Event::Drafted { link: Some(link), .. } => self.has_had_in_drafts(*link),
            Event::Drafted { draft, id, position, saved_ms, link: None } => {
                self.knows_drafted(draft, *id, *position, *saved_ms)
            }
            Event::Set(change) => crate::has_setting(self.settings.standing(), change),
            Event::ShapesSet { number } => *number <= self.settings.shapes().number,
            Event::RulesChanged { .. } | Event::Purged { .. } => false,
        };
        !is_known && !self.inputs.lost.settled.contains(event)
    }

    /// Whether this catalog never opened the job, though a restore may have closed it. A node that was away then, and has lost
    /// its records, cannot tell whether its chunks were taken back.
    pub fn is_of_other_history(&self, job: JobId) -> bool {
        self.never_opened(job) || self.inputs.lost.closed_jobs.iter().any(|closed| closed.contains(&job.0))
    }

    /// Whether a disk may hold the last copy of a batch that the catalog has no files for.
    pub fn is_incomplete(&self) -> bool {
        self.has_lost_history() || self.awaits_any()
    }

    /// Whether the alarm has been raised.
    pub fn has_lost_history(&self) -> bool {
        !self.inputs.lost.events.is_empty()
    }

    /// The version of a purge that has been reported as lost, if one has.
    pub(crate) fn lost_purge(&self) -> Option<u64> {
        let first =
            self.inputs.lost.events.range(Event::Purged { version: 0, next_job: JobId(0) }..).next()?;
        if let Event::Purged { version, .. } = first { Some(*version) } else { None }
    }

    /// The reporter's copy of the catalog may have been behind, so each event is checked again here.
    pub(crate) fn report_lost(&mut self, address: &str, events: &[Event], at_ms: u64) {
        let (claims, lacking): (Vec<_>, Vec<_>) =
            events.iter().filter(|event| self.lacks(event)).cloned().partition(Event::is_claim);
        claims.into_iter().for_each(|claim| self.settle(claim));
        if lacking.is_empty() {
            return;
        }
        self.note_report(address);
        let lost = Arc::make_mut(&mut self.inputs.lost);
        lost.events.extend(lacking);
        lost.known_to.insert(address.to_owned());
        let reason = format!("{address} has history that the cluster lacks");
        self.end_waiting_purge(RunState::Failed(reason.clone()), at_ms);
        for slot in Slot::ALL {
            if self.run(slot).is_some() {
                self.end_run(slot, &reason, RunState::Failed(reason.clone()), at_ms);
            }
        }
    }

    /// Restores into a cluster that has lost history. What only the backup has takes effect in the first version
    /// above `last_seen`, in its own order, at that `place`. The cluster keeps its records.
    pub(crate) fn restore_lost(
        &mut self,
        backup: &str,
        last_seen: u64,
        old: &History,
        (accept_loss, place): (bool, Place),
        questions: &mut Questions,
    ) -> Result<(), Refusal> {
        self.forget_volumes()?;
        let pending = self.next_version();
        let reported = self.inputs.lost.events.iter().filter_map(Event::version);
        let (forked_at, seen) = (reported.clone().min(), reported.fold(pending - 1, u64::max));
        require(seen <= last_seen, &format!("the last version seen to be at least {seen}"))?;

        let next = last_seen + 1;
        let lost_versions = Arc::new(self.lost_versions(old));
        let named = |rules: &&crate::Rules| {
            let id = RulesId::of(rules);
            lost_versions.iter().any(|it| it.rules == id)
        };
        old.rule_sets.iter().filter(named).for_each(|rules| _ = self.add_rule_set(rules.clone()));
        let mut with_other_rows = self.take_resent(old);
        let before = self.clone();
        let mut fork = self.find_fork(old, (accept_loss, place), questions);
        let mut rewritten = self.rewritten_there(old, forked_at);
        fork.keep_consistent((self, old), &mut rewritten, next);
        rewritten.retain(|id, _| !fork.not_withdrawn.contains(id));
        rewritten.extend(before.cut_in_lost_drafts(old));
        let postponed = |batch: &Batch| {
            let postpone = |version| if version == pending { next } else { version };
            Batch {
                version: postpone(batch.version),
                withdrawn: batch.withdrawn.map(postpone),
                ..batch.clone()
            }
        };
        self.inputs.batches =
            self.inputs.batches.iter().map(|(id, it)| (id.clone(), Arc::new(postponed(it)))).collect();
        let awaited = self.inputs.restore.iter().flat_map(|restore| &restore.awaited);
        let awaited = awaited.map(|(id, batch)| (id.clone(), postponed(batch))).collect();
        let Restore { left_here, drafts, .. } = self.inputs.restore.clone().unwrap_or_default();
        let mut restore =
            Restore { awaited, left_here, drafts, lost_versions, ..Restore::new(backup, last_seen) };
        self.await_purged(&rewritten, &mut restore);
        if rewritten.is_empty() {
            with_other_rows.extend(self.take_folds(old, &restore));
        }
        self.await_anew(&with_other_rows, &mut restore);
        let mut batches = Vec::from_iter(&old.batches);
        batches.sort_by_key(|(_, batch)| batch.sequence);
        for (id, theirs) in batches {
            let is_withdrawn = |ours: &Batch| {
                ours.content_hash == theirs.content_hash
                    && theirs.withdrawn.is_some()
                    && !fork.not_withdrawn.contains(id)
            };
            let ours = match self.inputs.batches.get_mut(id) {
                Some(saved) if is_withdrawn(saved) && saved.withdrawn.is_none() => {
                    self.runs.set_pending(id, true);
                    Arc::make_mut(saved)
                }
                Some(_) => continue,
                None => restore.awaited.entry(id.clone()).or_insert_with(|| {
                    self.inputs.last_sequence += 1;
                    Batch {
                        sequence: self.inputs.last_sequence,
                        link: None,
                        version: next,
                        withdrawn: None,
                        ..theirs.clone()
                    }
                }),
            };
            if is_withdrawn(ours) {
                ours.withdrawn.get_or_insert(next);
            }
        }
        self.inputs.restore = Some(restore);
        self.put_back(&fork, next);
        self.skip_jobs(LOST_JOBS_MAX)?;
        let is_purged =
            !rewritten.is_empty() || self.lost_purge().is_some() && !self.drafts.open().is_empty();
        fork.missing.extend(self.take_back_drafts(old, &fork.given_up_in_drafts));
        if !with_other_rows.is_empty() {
            self.drop_unused_chunks();
        }
        if is_purged {
            let tags = self.tags_in_force();
            questions
                .extend((!tags.is_empty() && !accept_loss).then(|| Refusal::DropsTags(summary(tags.iter()))));
            self.settings.drop_tags();
            self.drop_all_before(next);
        }

        fork.missing.retain(|event| !(self.inputs.lost.events.contains(event) && self.lacks(event)));
        let lacking = self.inputs.lost.events.iter().filter(|event| self.lacks(event)).cloned();
        let left = Vec::from_iter(lacking.chain(fork.missing));
        if !left.is_empty() && !accept_loss {
            questions.extend([Refusal::StillLost(summary(left.iter()))]);
        }
        let lost = Arc::make_mut(&mut self.inputs.lost);
        lost.settled.extend(left);
        (lost.events, lost.known_to) = Default::default();
        // Their chunks have been taken back or given up, and may be collected.
        lost.closed_jobs.extend(self.files.take_skipped_jobs());
        self.finish_drafts();
        Ok(())
    }

    pub(crate) fn saved_or_awaited(&self, id: &str) -> Option<&Batch> {
        self.inputs.batches.get(id).map(Arc::as_ref).or_else(|| self.inputs.restore.as_ref()?.awaited.get(id))
    }
}

pub(crate) fn summary(items: impl ExactSizeIterator<Item = impl ToString>) -> String {
    let more = items.len().saturating_sub(EXAMPLES_MAX);
    let examples = Vec::from_iter(items.take(EXAMPLES_MAX).map(|item| item.to_string())).join(", ");
    if more == 0 { examples } else { format!("{examples} and {more} more") }
}
