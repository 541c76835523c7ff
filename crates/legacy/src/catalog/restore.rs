use super::*;

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    pub rules: Rules,
    pub rule_sets: Vec<Rules>,
    pub versions: Vec<Version>,
    pub batches: Vec<(String, Batch)>,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restore {
    pub backup: String,
    pub last_seen: u64,
    pub awaited: OrdMap<String, Batch>,
    pub left_here: OrdMap<String, Vec<Chunk>>,
}

impl Catalog {
    pub fn is_restoring(&self) -> bool {
        self.restore.as_ref().is_some_and(|restore| self.latest().version <= restore.last_seen)
    }

    pub fn awaits_any(&self) -> bool {
        self.restore.as_ref().is_some_and(|restore| !restore.awaited.is_empty())
    }

    pub fn add_part(&mut self, job: JobId, part: &Arc<History>) -> Result<(), Refused> {
        match self.jobs.get_mut(&job).map(|job| &mut Arc::make_mut(job).purpose) {
            Some(Purpose::Restore(parts)) => parts.push(part.clone()),
            _ => return Err(Refused),
        }
        Ok(())
    }

    pub fn whole_history(&mut self, last: &History, parts: Option<JobId>) -> Result<History, Refused> {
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
        mut old: History,
        accept_loss: bool,
        place: Place,
    ) -> Result<(), Refused> {
        require(last_seen < 1 << 53)?;
        if self.has_lost_history() {
            return self.restore_lost(backup, last_seen, &old, accept_loss, place);
        }
        if let Some(begun) = &self.restore {
            let other = Refused;
            let brings_more =
                |(id, batch): &(String, Batch)| Event::of_batch(id, batch).iter().any(|it| self.lacks(it));
            return if begun.last_seen != last_seen {
                Err(other)
            } else if begun.backup == backup {
                Ok(())
            } else if place != Place::Last && self.awaits_any() && !old.batches.iter().any(brings_more) {
                self.go_on_from(backup, &old, accept_loss)
            } else {
                Err(other)
            };
        }
        if !self.batches.is_empty() || self.latest().version > 0 || self.run.is_some() {
            return Err(Refused);
        }
        if place == Place::Fork {
            check_unforked(&old)?;
        }
        self.versions = old.versions.iter().map(|it| (it.version, Arc::new(it.clone()))).collect();
        require(self.versions.contains_key(&0))?;
        old.rule_sets.iter().for_each(|rules| _ = self.add_rule_set(rules.clone()));
        require(old.versions.iter().all(|it| self.rule_sets.contains_key(&it.rules)))?;
        let backed_up = self.latest().version;
        require(backed_up <= last_seen)?;

        let (mut awaited, mut last_listing) = (OrdMap::new(), 0);
        old.batches.sort_by_key(|(_, batch)| (batch.sequence, batch.version));
        for (id, mut batch) in old.batches {
            require(batch.sequence < 1 << 53)?;
            self.last_sequence = batch.sequence.max(self.last_sequence + 1);
            batch.sequence = self.last_sequence;
            match self.versions.get_mut(&batch.version) {
                Some(record) => Arc::make_mut(record).batches.push(id.clone()),
                None => batch.version = last_seen + 1,
            }
            for version in Vec::from_iter(
                self.versions.range(batch.version..).map(|(it, _)| *it).take_while(|it| *it <= last_listing),
            ) {
                if batch.is_carried_into(version) && !self.versions[&version].batches.is_empty() {
                    Arc::make_mut(&mut self.versions[&version]).batches.push(id.clone());
                }
            }
            last_listing = last_listing.max(batch.version);
            if let Some(version) = &mut batch.withdrawn {
                match self.versions.get_mut(version) {
                    Some(record) => Arc::make_mut(record).withdrawn.push(id.clone()),
                    None => *version = last_seen + 1,
                }
            }
            awaited.insert(id, batch);
        }
        self.rules = old.rules;
        self.restore =
            Some(Restore { backup: backup.to_owned(), last_seen, awaited, left_here: OrdMap::new() });
        Ok(())
    }

    fn go_on_from(&mut self, backup: &str, old: &History, accept_loss: bool) -> Result<(), Refused> {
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
                    return Err(Refused);
                }
                _ if accept_loss => {
                    given_up.extend(Event::of_batch(&id, &ours));
                    restore.awaited.remove(&id);
                }
                _ => return Err(Refused),
            }
        }
        Arc::make_mut(&mut self.lost).settled.extend(given_up);
        self.restore = Some(Restore { backup: backup.to_owned(), ..restore });
        Ok(())
    }
}
