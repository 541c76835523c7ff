//! Takes over the history of a cluster that was backed up.
//!
//! Invariants: no run starts while a batch of the backup is still awaited, live or in a draft, so a restore that was cut short
//! publishes nothing; no client's batch is saved until it has published; and the next version is above every one that the old cluster's clients may have seen.

use std::collections::BTreeMap;
use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use tessera_api::{DraftIds, PastPlace, Purged, RestorePart};

use crate::drafts::RestoredDrafts;
use crate::inputs::doubts::Questions;
use crate::inputs::fork::Place;
use crate::refusal::require;
use crate::{BackedUpChange, Batch, Catalog, Chunk, Event, JobId, Purpose, Refusal, Rules, ToDraft, Version};

/// What a backup knows, apart from the triples.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// The rules of the next version.
    pub rules: Rules,
    /// The rules that its versions refer to.
    pub rule_sets: Vec<Rules>,
    /// The records of its versions. An empty list of batches there follows from `batches`.
    pub versions: Vec<Version>,
    /// Its batches, without their chunks.
    pub batches: Vec<(String, Batch)>,
    /// Its standing shapes.
    #[serde(default)]
    pub shapes: crate::StandingShapes,
    /// The changes of its drafts.
    #[serde(default)]
    pub drafts: Vec<BackedUpChange>,
    /// Those of its drafts that have no changes, with their ids.
    #[serde(default)]
    pub empty_drafts: Vec<(ToDraft, u64)>,
    /// The ids of those that are [partial](tessera_api::PastDraft::is_partial).
    #[serde(default)]
    pub partial_drafts: Vec<u64>,
    /// As in a [backup](tessera_api::History::draft_ids). Some of them know each of those changes.
    #[serde(default)]
    pub draft_ids: Vec<DraftIds>,
    /// As in a [salvage](tessera_api::History::other_places).
    #[serde(default)]
    pub other_places: Vec<PastPlace>,
    /// As in a [salvage](tessera_api::History::withdrawn_and_purged).
    #[serde(default)]
    pub withdrawn_and_purged: Vec<String>,
    /// As in a [salvage](tessera_api::History::overruled).
    #[serde(default)]
    pub overruled: Vec<tessera_api::Overruled>,
}

/// A restore. It stays on record, so that repeating it changes nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restore {
    /// The name of the backup.
    pub backup: String,
    /// The last version that the old cluster may have published.
    pub last_seen: u64,
    /// The batches that have yet to be saved here.
    #[serde(deserialize_with = "crate::read_map")]
    pub awaited: OrdMap<String, Batch>,
    /// Of those that this cluster has purged too, the chunks that it had left. Only what is in both may be saved.
    #[serde(deserialize_with = "crate::read_map")]
    pub left_here: OrdMap<String, Vec<Chunk>>,
    /// The last that has come, if the history comes in parts. Its records are then sealed while the restore goes on.
    pub part: Option<RestorePart>,
    /// The last version that lists any of the batches that have come.
    #[serde(default)]
    pub last_listing: u64,
    /// What the drafts are to be, until they are that.
    #[serde(default)]
    pub(crate) drafts: Option<RestoredDrafts>,
    /// The records of lost versions that it is to bring back.
    #[serde(default)]
    pub(crate) lost_versions: Arc<Vec<Version>>,
    /// Whether it has been told of the backup's drafts. One that release 0.4 began has not.
    #[serde(default)]
    pub(crate) knows_drafts: bool,
}

impl Restore {
    /// One that awaits nothing yet.
    pub fn new(backup: &str, last_seen: u64) -> Self {
        Self { backup: backup.to_owned(), last_seen, knows_drafts: true, ..Self::default() }
    }

    /// The names that the backup has for the batches that have yet to be sent, live or in drafts.
    pub fn awaited_keys(&self) -> impl Iterator<Item = &String> {
        self.awaited.keys().chain(self.drafts.iter().flat_map(|it| it.awaited.keys()))
    }

    /// The chunks that it needs, and that no batch may have.
    pub(crate) fn chunks(&self) -> impl Iterator<Item = &Chunk> {
        self.left_here.values().flatten().chain(self.drafts.iter().flat_map(RestoredDrafts::chunks))
    }
}

impl Catalog {
    /// Whether a restore has begun and not yet published a version. Until then none is the latest.
    pub fn is_restoring(&self) -> bool {
        self.inputs.restore.as_ref().is_some_and(|restore| self.latest().version <= restore.last_seen)
            || self.awaits_drafts()
    }

    /// The first version after the last restore, or 0. No batch that a client has sent since is in that.
    pub fn restored_version(&self) -> u64 {
        self.inputs.restore.as_ref().map_or(0, |it| it.last_seen + 1)
    }

    /// Whether a restore may still need this batch.
    pub fn awaits(&self, batch: &str) -> bool {
        self.inputs.restore.as_ref().is_some_and(|restore| restore.awaited.contains_key(batch))
            || self.awaits_parts()
    }

    /// Refuses while a restore has yet to send batches, since the saved ones then show no state that has ever stood.
    pub fn check_none_awaited(&self) -> Result<(), Refusal> {
        if self.awaits_any() { Err(Refusal::Restoring) } else { Ok(()) }
    }

    pub(crate) fn awaits_any(&self) -> bool {
        self.inputs.restore.as_ref().is_some_and(|restore| restore.awaited_keys().next().is_some())
            || self.awaits_parts()
    }

    pub(crate) fn awaits_parts(&self) -> bool {
        self.inputs.restore.as_ref().and_then(|restore| restore.part).is_some_and(|part| !part.is_last)
    }

    /// While a history is being restored in parts: how far its records are complete.
    pub(crate) fn restored_so_far(&self) -> Option<crate::Bounds> {
        let restore = self.restore_in_parts()?;
        // A record that a draft withdraws has to stay open.
        let of_drafts = self.awaits_drafts().then_some(0);
        let sequence =
            restore.awaited.values().map(|it| it.sequence - 1).chain(of_drafts).min().unwrap_or(u64::MAX);
        Some(crate::Bounds { sequence, version: restore.part?.complete_through })
    }

    pub(crate) fn restore_in_parts(&self) -> Option<&Restore> {
        self.inputs
            .restore
            .as_ref()
            .filter(|it| it.part.is_some() && self.is_restoring() && !self.has_lost_history())
    }

    pub(crate) fn add_part(&mut self, job: JobId, part: &Arc<History>) -> Result<(), Refusal> {
        match self.files.purpose_mut(job)? {
            Purpose::Restore(parts) => parts.push(part.clone()),
            _ => return Err(Refusal::Closed(job)),
        }
        Ok(())
    }

    pub(crate) fn whole_history(&mut self, last: &History, parts: Option<JobId>) -> Result<History, Refusal> {
        let mut whole = last.clone();
        if let Some(job) = parts
            && let Purpose::Restore(parts) = &self.finish(job)?.purpose
        {
            for part in parts {
                let History {
                    versions,
                    batches,
                    drafts,
                    other_places,
                    // Only the last part has these.
                    rules: _,
                    rule_sets: _,
                    shapes: _,
                    empty_drafts: _,
                    partial_drafts: _,
                    draft_ids: _,
                    withdrawn_and_purged: _,
                    overruled: _,
                } = &**part;
                whole.versions.extend_from_slice(versions);
                whole.batches.extend_from_slice(batches);
                whole.drafts.extend_from_slice(drafts);
                whole.other_places.extend_from_slice(other_places);
            }
        }
        Ok(whole)
    }

    pub(crate) fn begin_restore(
        &mut self,
        backup: &str,
        last_seen: u64,
        (mut old, part): (History, Option<RestorePart>),
        (accept_loss, place): (bool, Place),
        questions: &mut Questions,
    ) -> Result<(), Refusal> {
        require(last_seen < 1 << 53, "a version number that JSON can carry")?;
        if self.has_lost_history() {
            if part.is_some() {
                return Err(Refusal::NeedsWholeHistory);
            }
            return self.restore_lost(backup, last_seen, &old, (accept_loss, place), questions);
        }
        if let Some(begun) = &self.inputs.restore {
            let other = Refusal::OtherRestore { backup: begun.backup.clone(), last_seen: begun.last_seen };
            let brings_more =
                |(id, batch): &(String, Batch)| Event::of_batch(id, batch).iter().any(|it| self.lacks(it));
            let is_own = |theirs: &Version| {
                let ours = self.version(theirs.version).filter(|it| it.version > last_seen);
                ours.is_some_and(|it| (it.published_ms, it.triples) == (theirs.published_ms, theirs.triples))
            };
            return if begun.last_seen != last_seen {
                Err(other)
            } else if begun.backup == backup && !begun.knows_drafts {
                self.inputs.restore.as_mut().expect("it has begun").knows_drafts = true;
                self.take_over_drafts(&old);
                Ok(())
            } else if old.versions.iter().any(is_own) {
                // The restore has finished, and the cluster has since written this backup to the same place.
                Ok(())
            } else if begun.backup == backup {
                match begun
                    .part
                    .filter(|last| !last.is_last)
                    .map(|last| (last.number + 1, part.map(|it| it.number)))
                {
                    Some((next, Some(number))) if number == next && begun.awaited_keys().next().is_none() => {
                        self.take_over(&mut old, part)
                    }
                    Some((next, number)) => require(
                        number.is_some_and(|it| it < next),
                        &format!("the awaited batches, and then part {next}"),
                    ),
                    None => Ok(()),
                }
            } else if begun.part.or(part).is_none()
                && self.is_restoring()
                && !old.batches.iter().any(brings_more)
                && old.drafts.iter().all(|it| self.has_heard_of_change(&it.record))
            {
                self.go_on_from(backup, &old, accept_loss)
            } else {
                Err(other)
            };
        }
        if !self.inputs.batches.is_empty() || self.latest().version > 0 || self.runs.main().run.is_some() {
            return Err(Refusal::NotEmpty);
        }
        old.drafts.retain(|it| !old.partial_drafts.contains(&it.record.id));
        old.join_sides(place == Place::ForkDespitePurges)?;
        require(part.is_none_or(|part| part.number == 0), "part 0")?;
        self.inputs.restore = Some(Restore::new(backup, last_seen));
        self.runs.begin_history(old.rules.clone());
        self.take_over(&mut old, part)?;
        self.take_over_drafts(&old);
        Ok(())
    }

    /// Records the versions of a history, or of the next `part` of one, and awaits its batches.
    fn take_over(&mut self, old: &mut History, part: Option<RestorePart>) -> Result<(), Refusal> {
        let restore = self.inputs.restore.take().expect("a restore has begun");
        let Restore { last_seen, mut last_listing, .. } = restore;
        for record in &old.versions {
            if !self.runs.main().versions.contains_key(&record.version) {
                self.runs.put_version(Arc::new(record.clone()));
            }
            if !record.batches.is_empty() {
                Arc::make_mut(&mut self.inputs.lost).reordered.insert(record.version);
            }
        }
        require(self.runs.main().versions.contains_key(&0), "the record of version 0")?;
        old.rule_sets.iter().for_each(|rules| _ = self.add_rule_set(rules.clone()));
        require(
            old.versions.iter().all(|it| self.runs.rule_sets().contains_key(&it.rules)),
            "the rules of each version",
        )?;
        let backed_up = self.latest().version;
        require(backed_up <= last_seen, &format!("the last version seen to be at least {backed_up}"))?;

        let mut awaited = OrdMap::new();
        old.batches.sort_by_key(|(_, batch)| (batch.sequence, batch.version));
        for (id, mut batch) in std::mem::take(&mut old.batches) {
            require(batch.sequence < 1 << 53, "a sequence number that JSON can carry")?;
            let first = batch.version.min(batch.changed_in());
            require(
                restore.part.is_none_or(|it| first > it.complete_through),
                "no batch of a complete version",
            )?;
            // A backup made by 0.1 has no sequence numbers.
            self.inputs.last_sequence = batch.sequence.max(self.inputs.last_sequence + 1);
            batch.sequence = self.inputs.last_sequence;
            self.inputs.last_link = batch.link.map_or(0, |link| link.id);
            // What no version of the backup lists yet takes effect in the first one of this cluster.
            match self.runs.version_mut(batch.version) {
                Some(_) if self.inputs.lost.reordered.contains(&batch.version) => {}
                Some(record) => record.batches.push(id.clone()),
                None => batch.version = last_seen + 1,
            }
            // Release 0.4 once put lost batches back before it.
            for version in Vec::from_iter(
                self.runs
                    .main()
                    .versions
                    .range(batch.version..)
                    .map(|(it, _)| *it)
                    .take_while(|it| *it <= last_listing && batch.link.is_none())
                    .filter(|it| !self.inputs.lost.reordered.contains(it)),
            ) {
                if batch.is_carried_into(version) && !self.runs.main().versions[&version].batches.is_empty() {
                    self.runs.version_mut(version).expect("it was listed").batches.push(id.clone());
                }
            }
            last_listing = last_listing.max(batch.version);
            if let Some(version) = &mut batch.withdrawn {
                match self.runs.version_mut(*version) {
                    Some(record) => record.withdrawn.push(id.clone()),
                    None => *version = last_seen + 1,
                }
            }
            awaited.insert(id, batch);
        }
        self.inputs.restore = Some(Restore { awaited, part, last_listing, ..restore });
        Ok(())
    }

    /// Lets another backup supply the batches that are awaited. Of those that it lacks, only lost ones can be given up.
    fn go_on_from(&mut self, backup: &str, old: &History, accept_loss: bool) -> Result<(), Refusal> {
        let theirs = BTreeMap::from_iter(old.batches.iter().map(|(id, batch)| (id, batch)));
        let left = |batch: &Batch| batch.purged.filter(|it| it.version.is_some()).map(|it| it.triples_left);
        let mut restore = self.inputs.restore.clone().expect("a restore has begun");
        let (first, mut given_up) = (restore.last_seen + 1, Vec::new());
        for (id, ours) in restore.awaited.clone() {
            // A purge keeps the hash, so that alone would let erased triples in.
            let same = theirs.get(&id).filter(|it| it.content_hash == ours.content_hash);
            let same = same.filter(|it| it.folding_of_rows() == ours.folding_of_rows());
            match same.map(|it| (left(it), left(&ours))) {
                Some((there, here)) if there == here => {}
                // A salvage from both sides has already left out what this cluster had purged.
                Some((Some(triples_left), Some(here)))
                    if triples_left < here && restore.left_here.contains_key(&id) =>
                {
                    restore.awaited[&id].purged = ours.purged.map(|it| Purged { triples_left, ..it });
                }
                _ if ours.version < first || ours.purged_in() == Some(first) => {
                    return Err(Refusal::OtherRestore {
                        backup: restore.backup,
                        last_seen: restore.last_seen,
                    });
                }
                _ if accept_loss => {
                    given_up.extend(Event::of_batch(&id, &ours));
                    restore.awaited.remove(&id);
                }
                _ => return Err(Refusal::StillLost(format!("batch {id}"))),
            }
        }
        Arc::make_mut(&mut self.inputs.lost).settled.extend(given_up);
        self.inputs.restore = Some(Restore { backup: backup.to_owned(), ..restore });
        self.go_on_with_drafts(old, accept_loss)
    }
}

#[test]
fn a_restore_that_release_0_4_began_gets_its_drafts_even_during_its_run() {
    let mut catalog = Catalog::default();
    catalog.runs.put_version(Arc::default());
    catalog.inputs.restore = Some(Restore { knows_drafts: false, ..Restore::new("backup", 9) });
    catalog.start_run(false, 0);
    let empty_drafts = vec![(ToDraft { name: "night".into(), ..ToDraft::default() }, 7)];
    let old = History { empty_drafts, ..History::default() };
    catalog.begin_restore("backup", 9, (old, None), (false, Place::Fork), &mut Questions::default()).unwrap();
    assert!(catalog.runs.main().run.is_some() && catalog.drafts.open().contains_key("night"));
}
