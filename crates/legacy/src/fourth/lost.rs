use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use crate::fourth::api::{Purged, Setting};
use serde::{Deserialize, Serialize};

use crate::fourth::fork::Place;
use crate::fourth::refusal::require;
use crate::fourth::{
    Batch, Catalog, ChangeOfRules, History, JobId, Refusal, Restore, RulesId, RunState, Slot, Version,
};

const EXAMPLES_MAX: usize = 5;
const LOST_JOBS_MAX: u64 = 1 << 44;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Event {
    Saved { batch: String, content_hash: [u8; 32] },
    Withdrawn { batch: String },
    Published { version: u64, batches: Vec<String>, withdrawn: Vec<String>, triples: u64 },
    Rewritten { batch: String, version: u64 },
    Uploaded { job: JobId },
    RulesChanged(ChangeOfRules),
    Purged { version: u64, next_job: JobId },
    PublishedUnder { version: u64, rules: RulesId },
    Claimed { job: JobId },
    Drafted { draft: String, id: u64, position: usize, saved_ms: u64 },
    ShapesSet { number: u64 },
    Set(Arc<Setting>),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostHistory {
    pub events: BTreeSet<Event>,
    pub known_to: BTreeSet<String>,
    pub settled: BTreeSet<Event>,
    pub closed_jobs: Vec<Range<u64>>,
    pub jobs_before_purge: BTreeSet<JobId>,
    pub unheard: BTreeSet<(String, u64)>,
}

impl Event {
    pub fn of_batch(id: &str, batch: &Batch) -> Vec<Self> {
        let saved = Self::Saved { batch: id.to_owned(), content_hash: batch.content_hash };
        [saved].into_iter().chain(batch.withdrawn.map(|_| Self::Withdrawn { batch: id.to_owned() })).collect()
    }

    pub fn of_version(record: &Version) -> Self {
        let Version { version, batches, withdrawn, triples, .. } = record.clone();
        Self::Published { version, batches, withdrawn, triples }
    }

    pub fn version(&self) -> Option<u64> {
        match self {
            Self::Published { version, .. }
            | Self::PublishedUnder { version, .. }
            | Self::Purged { version, .. } => Some(*version),
            _ => None,
        }
    }

    pub fn is_claim(&self) -> bool {
        matches!(self, Self::Claimed { .. })
    }

    pub fn setting(&self) -> Option<&Setting> {
        if let Self::Set(change) = self { Some(change) } else { None }
    }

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
    pub fn check_serving(&self) -> Result<(), Refusal> {
        if !self.is_created() {
            Err(Refusal::NotCreated)
        } else if let Some(archive) = self.awaited_archive() {
            Err(Refusal::ComparingArchive(archive.place.clone()))
        } else if self.has_lost_history() {
            let nodes = summary(self.lost.known_to.iter());
            let lost = summary(self.lost.events.iter());
            Err(match self.archive.as_ref().filter(|archive| archive.place == nodes) {
                Some(_) => Refusal::ArchiveAhead { lost, place: nodes },
                None => Refusal::LostHistory { lost, nodes },
            })
        } else {
            Ok(())
        }
    }

    pub fn lacks(&self, event: &Event) -> bool {
        let is_known = match event {
            Event::Saved { batch, content_hash } => {
                self.saved_or_awaited(batch).is_some_and(|it| it.content_hash == *content_hash)
            }
            Event::Withdrawn { batch } => {
                self.saved_or_awaited(batch).is_some_and(|it| it.withdrawn.is_some())
            }
            Event::Published { version, .. } => {
                self.restore.as_ref().is_some_and(|restore| *version <= restore.last_seen)
                    || self.version(*version).is_some_and(|record| Event::of_version(record) == *event)
            }
            Event::Rewritten { batch, version } => self.restore.as_ref().is_some_and(|restore| {
                *version <= restore.last_seen
                    && self.saved_or_awaited(batch).and_then(Batch::purged_in) > Some(restore.last_seen)
            }),
            Event::Uploaded { job } | Event::Claimed { job } => !self.is_of_other_history(*job),
            Event::PublishedUnder { version, rules } => {
                self.restore.as_ref().is_some_and(|restore| *version <= restore.last_seen)
                    || self.version(*version).is_some_and(|record| record.rules == *rules)
            }
            Event::Drafted { draft, id, position, saved_ms } => {
                self.knows_drafted(draft, *id, *position, *saved_ms)
            }
            Event::Set(change) => crate::fourth::has_setting(&self.settings, change),
            Event::ShapesSet { number } => *number <= self.shapes.number,
            Event::RulesChanged { .. } | Event::Purged { .. } => false,
        };
        !is_known && !self.lost.settled.contains(event)
    }

    pub fn is_of_other_history(&self, job: JobId) -> bool {
        self.never_opened(job) || self.lost.closed_jobs.iter().any(|closed| closed.contains(&job.0))
    }

    pub fn is_incomplete(&self) -> bool {
        self.has_lost_history() || self.awaits_any()
    }

    pub fn has_lost_history(&self) -> bool {
        !self.lost.events.is_empty()
    }

    pub fn report_lost(&mut self, address: &str, events: &[Event], at_ms: u64) {
        let (claims, lacking): (Vec<_>, Vec<_>) =
            events.iter().filter(|event| self.lacks(event)).cloned().partition(Event::is_claim);
        claims.into_iter().for_each(|claim| self.settle(claim));
        if lacking.is_empty() {
            return;
        }
        self.note_report(address);
        let lost = Arc::make_mut(&mut self.lost);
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

    pub fn restore_lost(
        &mut self,
        backup: &str,
        last_seen: u64,
        old: &History,
        accept_loss: bool,
        place: Place,
    ) -> Result<(), Refusal> {
        self.forget_volumes()?;
        let pending = self.next_version();
        let reported = self.lost.events.iter().filter_map(Event::version);
        let (forked_at, seen) = (reported.clone().min(), reported.fold(pending - 1, u64::max));
        require(seen <= last_seen, &format!("the last version seen to be at least {seen}"))?;

        let next = last_seen + 1;
        let mut fork = self.find_fork(old, accept_loss, place)?;
        let mut rewritten = self.rewritten_there(old, forked_at);
        fork.keep_consistent(self, &mut rewritten, next);
        let postponed = |batch: &Batch| {
            let postpone = |version| if version == pending { next } else { version };
            Batch {
                version: postpone(batch.version),
                withdrawn: batch.withdrawn.map(postpone),
                ..batch.clone()
            }
        };
        self.batches = self.batches.iter().map(|(id, it)| (id.clone(), Arc::new(postponed(it)))).collect();
        let awaited = self.restore.iter().flat_map(|restore| &restore.awaited);
        let awaited = awaited.map(|(id, batch)| (id.clone(), postponed(batch))).collect();
        let left_here = self.restore.as_ref().map(|restore| restore.left_here.clone()).unwrap_or_default();
        let mut restore =
            Restore { backup: backup.to_owned(), last_seen, awaited, left_here, ..Restore::default() };
        self.await_purged(&rewritten, &mut restore);
        let mut batches = Vec::from_iter(&old.batches);
        batches.sort_by_key(|(_, batch)| batch.sequence);
        for (id, theirs) in batches {
            let is_withdrawn =
                |ours: &Batch| ours.content_hash == theirs.content_hash && theirs.withdrawn.is_some();
            let ours = match self.batches.get_mut(id) {
                Some(saved) if is_withdrawn(saved) && saved.withdrawn.is_none() => {
                    self.main.pending.insert(id.clone());
                    Arc::make_mut(saved)
                }
                Some(_) => continue,
                None => restore.awaited.entry(id.clone()).or_insert_with(|| {
                    self.last_sequence += 1;
                    Batch { sequence: self.last_sequence, version: next, withdrawn: None, ..theirs.clone() }
                }),
            };
            if is_withdrawn(ours) {
                ours.withdrawn.get_or_insert(next);
            }
        }
        self.restore = Some(restore);
        self.put_back(&fork, next);
        self.skip_jobs(LOST_JOBS_MAX)?;
        if !rewritten.is_empty() {
            self.drop_all_before(next);
        }

        let lacking = self.lost.events.iter().filter(|event| self.lacks(event)).cloned();
        let left = Vec::from_iter(lacking.chain(fork.missing));
        if !left.is_empty() && !accept_loss {
            return Err(Refusal::StillLost(summary(left.iter())));
        }
        let lost = Arc::make_mut(&mut self.lost);
        lost.settled.extend(left);
        (lost.events, lost.known_to) = Default::default();
        lost.closed_jobs.append(&mut self.skipped_jobs);
        Ok(())
    }

    fn rewritten_there<'a>(
        &self,
        old: &'a History,
        forked_at: Option<u64>,
    ) -> BTreeMap<&'a String, &'a Batch> {
        let is_rewritten = |(id, theirs): &(&String, &Batch)| {
            self.saved_or_awaited(id).is_some_and(|ours| {
                ours.content_hash == theirs.content_hash
                    && (theirs.purged_in() > ours.purged_in()
                        || forked_at.is_some() && theirs.purged_in() >= forked_at)
            })
        };
        let found =
            BTreeMap::from_iter(old.batches.iter().map(|(id, batch)| (id, batch)).filter(is_rewritten));
        let is_as_ours = |(id, theirs): (&&String, &&Batch)| {
            self.batches.get(*id).is_some_and(|ours| ours.purged == theirs.purged)
        };
        let is_any_purge_lost = self.lost.events.iter().any(|event| matches!(event, Event::Purged { .. }));
        if is_any_purge_lost || self.restore.is_some() || !found.iter().all(is_as_ours) {
            found
        } else {
            BTreeMap::new()
        }
    }

    fn await_purged(&mut self, rewritten: &BTreeMap<&String, &Batch>, restore: &mut Restore) {
        let version = Some(restore.last_seen + 1);
        for (&id, theirs) in rewritten {
            let saved = self.batches.remove(id).map(Arc::unwrap_or_clone);
            self.main.pending.remove(id);
            let purged_here = saved.as_ref().filter(|saved| saved.purged_in().is_some());
            restore.left_here.extend(purged_here.map(|saved| (id.clone(), saved.chunks.clone())));
            let ours = saved.or(restore.awaited.remove(id)).expect("it is saved or awaited");
            let purged = theirs.purged.map(|purged| Purged { version, ..purged });
            let batch = Batch { chunks: Vec::new(), source: theirs.source.clone(), purged, ..ours };
            restore.awaited.insert(id.clone(), batch);
        }
    }

    pub fn saved_or_awaited(&self, id: &str) -> Option<&Batch> {
        self.batches.get(id).map(Arc::as_ref).or_else(|| self.restore.as_ref()?.awaited.get(id))
    }
}

pub fn summary(items: impl ExactSizeIterator<Item = impl ToString>) -> String {
    let more = items.len().saturating_sub(EXAMPLES_MAX);
    let examples = Vec::from_iter(items.take(EXAMPLES_MAX).map(|item| item.to_string())).join(", ");
    if more == 0 { examples } else { format!("{examples} and {more} more") }
}
