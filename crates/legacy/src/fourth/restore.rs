use std::collections::BTreeMap;
use std::sync::Arc;

use crate::fourth::api::{Purged, RestorePart};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::fourth::fork::{Place, check_unforked};
use crate::fourth::refusal::require;
use crate::fourth::{Batch, Catalog, Chunk, Event, JobId, Purpose, Refusal, Rules, Version};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    pub rules: Rules,
    pub rule_sets: Vec<Rules>,
    pub versions: Vec<Version>,
    pub batches: Vec<(String, Batch)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restore {
    pub backup: String,
    pub last_seen: u64,
    #[serde(deserialize_with = "crate::fourth::read_map")]
    pub awaited: OrdMap<String, Batch>,
    #[serde(deserialize_with = "crate::fourth::read_map")]
    pub left_here: OrdMap<String, Vec<Chunk>>,
    pub part: Option<RestorePart>,
    #[serde(default)]
    pub last_listing: u64,
}

impl Catalog {
    pub fn is_restoring(&self) -> bool {
        self.restore.as_ref().is_some_and(|restore| self.latest().version <= restore.last_seen)
    }

    pub fn awaits(&self, batch: &str) -> bool {
        self.restore.as_ref().is_some_and(|restore| restore.awaited.contains_key(batch))
            || self.awaits_parts()
    }

    pub fn awaits_any(&self) -> bool {
        self.restore.as_ref().is_some_and(|restore| !restore.awaited.is_empty()) || self.awaits_parts()
    }

    pub fn awaits_parts(&self) -> bool {
        self.restore.as_ref().and_then(|restore| restore.part).is_some_and(|part| !part.is_last)
    }

    pub fn restore_in_parts(&self) -> Option<&Restore> {
        self.restore
            .as_ref()
            .filter(|it| it.part.is_some() && self.is_restoring() && !self.has_lost_history())
    }

    pub fn add_part(&mut self, job: JobId, part: &Arc<History>) -> Result<(), Refusal> {
        match self.jobs.get_mut(&job).map(|job| &mut Arc::make_mut(job).purpose) {
            Some(Purpose::Restore(parts)) => parts.push(part.clone()),
            _ => return Err(Refusal::Closed(job)),
        }
        Ok(())
    }

    pub fn whole_history(&mut self, last: &History, parts: Option<JobId>) -> Result<History, Refusal> {
        let mut whole = last.clone();
        if let Some(job) = parts
            && let Purpose::Restore(parts) = &self.finish(job)?.purpose
        {
            whole.versions.extend(parts.iter().flat_map(|part| part.versions.iter().cloned()));
            whole.batches.extend(parts.iter().flat_map(|part| part.batches.iter().cloned()));
        }
        Ok(whole)
    }

    pub fn begin_restore(
        &mut self,
        backup: &str,
        last_seen: u64,
        (old, part): (History, Option<RestorePart>),
        accept_loss: bool,
        place: Place,
    ) -> Result<(), Refusal> {
        require(last_seen < 1 << 53, "a version number that JSON can carry")?;
        if self.has_lost_history() {
            if part.is_some() {
                return Err(Refusal::NeedsWholeHistory);
            }
            return self.restore_lost(backup, last_seen, &old, accept_loss, place);
        }
        if let Some(begun) = &self.restore {
            let other = Refusal::OtherRestore { backup: begun.backup.clone(), last_seen: begun.last_seen };
            let brings_more =
                |(id, batch): &(String, Batch)| Event::of_batch(id, batch).iter().any(|it| self.lacks(it));
            return if begun.last_seen != last_seen {
                Err(other)
            } else if begun.backup == backup {
                match begun
                    .part
                    .filter(|last| !last.is_last)
                    .map(|last| (last.number + 1, part.map(|it| it.number)))
                {
                    Some((next, Some(number))) if number == next && begun.awaited.is_empty() => {
                        self.take_over(old, part)
                    }
                    Some((next, number)) => require(
                        number.is_some_and(|it| it < next),
                        &format!("the awaited batches, and then part {next}"),
                    ),
                    None => Ok(()),
                }
            } else if begun.part.or(part).is_none()
                && self.awaits_any()
                && !old.batches.iter().any(brings_more)
            {
                self.go_on_from(backup, &old, accept_loss)
            } else {
                Err(other)
            };
        }
        if !self.batches.is_empty() || self.latest().version > 0 || self.main.run.is_some() {
            return Err(Refusal::NotEmpty);
        }
        if place == Place::Fork {
            check_unforked(&old)?;
        }
        require(part.is_none_or(|part| part.number == 0), "part 0")?;
        self.restore = Some(Restore { backup: backup.to_owned(), last_seen, ..Restore::default() });
        (self.main.rules, self.main.versions) = (old.rules.clone(), OrdMap::new());
        self.take_over(old, part)
    }

    fn take_over(&mut self, mut old: History, part: Option<RestorePart>) -> Result<(), Refusal> {
        let restore = self.restore.take().expect("a restore has begun");
        let Restore { last_seen, mut last_listing, .. } = restore;
        for record in &old.versions {
            self.main.versions.entry(record.version).or_insert_with(|| Arc::new(record.clone()));
        }
        require(self.main.versions.contains_key(&0), "the record of version 0")?;
        old.rule_sets.iter().for_each(|rules| _ = self.add_rule_set(rules.clone()));
        require(
            old.versions.iter().all(|it| self.rule_sets.contains_key(&it.rules)),
            "the rules of each version",
        )?;
        let backed_up = self.latest().version;
        require(backed_up <= last_seen, &format!("the last version seen to be at least {backed_up}"))?;

        let mut awaited = OrdMap::new();
        old.batches.sort_by_key(|(_, batch)| (batch.sequence, batch.version));
        for (id, mut batch) in old.batches {
            require(batch.sequence < 1 << 53, "a sequence number that JSON can carry")?;
            let first = batch.version.min(batch.changed_in());
            require(
                restore.part.is_none_or(|it| first > it.complete_through),
                "no batch of a complete version",
            )?;
            self.last_sequence = batch.sequence.max(self.last_sequence + 1);
            batch.sequence = self.last_sequence;
            match self.main.versions.get_mut(&batch.version) {
                Some(record) => Arc::make_mut(record).batches.push(id.clone()),
                None => batch.version = last_seen + 1,
            }
            for version in Vec::from_iter(
                self.main
                    .versions
                    .range(batch.version..)
                    .map(|(it, _)| *it)
                    .take_while(|it| *it <= last_listing),
            ) {
                if batch.is_carried_into(version) && !self.main.versions[&version].batches.is_empty() {
                    Arc::make_mut(&mut self.main.versions[&version]).batches.push(id.clone());
                }
            }
            last_listing = last_listing.max(batch.version);
            if let Some(version) = &mut batch.withdrawn {
                match self.main.versions.get_mut(version) {
                    Some(record) => Arc::make_mut(record).withdrawn.push(id.clone()),
                    None => *version = last_seen + 1,
                }
            }
            awaited.insert(id, batch);
        }
        self.restore = Some(Restore { awaited, part, last_listing, ..restore });
        Ok(())
    }

    fn go_on_from(&mut self, backup: &str, old: &History, accept_loss: bool) -> Result<(), Refusal> {
        let theirs = BTreeMap::from_iter(old.batches.iter().map(|(id, batch)| (id, batch)));
        let left = |batch: &Batch| batch.purged.filter(|it| it.version.is_some()).map(|it| it.triples_left);
        let mut restore = self.restore.clone().expect("a restore has begun");
        let (first, mut given_up) = (restore.last_seen + 1, Vec::new());
        for (id, ours) in restore.awaited.clone() {
            let same = theirs.get(&id).filter(|it| it.content_hash == ours.content_hash);
            match same.map(|it| (left(it), left(&ours))) {
                Some((there, here)) if there == here => {}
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
        Arc::make_mut(&mut self.lost).settled.extend(given_up);
        self.restore = Some(Restore { backup: backup.to_owned(), ..restore });
        Ok(())
    }
}
