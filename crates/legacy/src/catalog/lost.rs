use super::*;

const LOST_JOBS_MAX: u64 = 1 << 44;
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Event {
    Saved { batch: String, content_hash: [u8; 32] },
    Withdrawn { batch: String },
    Published { version: u64, batches: Vec<String>, withdrawn: Vec<String>, triples: u64 },
    Rewritten { batch: String, version: u64 },
    Uploaded { job: JobId },
    RulesChanged(ChangeOfRules),
    Purged { version: u64, next_job: JobId },
    PublishedUnder { version: u64, rules: RulesId },
    Closed { from: JobId, until: JobId },
    Unheard { address: String, disk: u64 },
    Spared { holder: Holder },
    HoldsUpPurges { node: NodeId },
    RulesInForce { own: u64, current: u64 },
    BeforePurge { job: JobId },
    Claimed { job: JobId },
}

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostHistory {
    pub events: BTreeSet<Event>,
    pub known_to: BTreeSet<String>,
    pub settled: BTreeSet<Event>,
    #[serde(skip_deserializing)]
    pub closed_jobs: Vec<Range<u64>>,
    #[serde(skip_deserializing)]
    pub jobs_before_purge: BTreeSet<JobId>,
    #[serde(skip_deserializing)]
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

    pub fn change_of_rules(&self) -> Option<ChangeOfRules> {
        if let Self::RulesChanged(change) = self { Some(*change) } else { None }
    }
}

impl Catalog {
    pub fn check_serving(&self) -> Result<(), Refused> {
        require(self.is_created() && !self.has_lost_history())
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
            Event::RulesChanged { .. } | Event::Purged { .. } | Event::Closed { .. } => false,
            Event::Unheard { .. }
            | Event::Spared { .. }
            | Event::HoldsUpPurges { .. }
            | Event::RulesInForce { .. }
            | Event::BeforePurge { .. } => false,
        };
        !is_known && !self.lost.settled.contains(event)
    }

    pub fn is_of_other_history(&self, job: JobId) -> bool {
        let first = Event::Closed { from: JobId(0), until: JobId(0) };
        let mut closed = self.lost.settled.range(first..).take_while(|it| matches!(it, Event::Closed { .. }));
        self.never_opened(job)
            || closed.any(|it| matches!(*it, Event::Closed { from, until } if (from..until).contains(&job)))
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
        if self.run.is_some() {
            let reason = format!("{address} has history that the cluster lacks");
            self.end_waiting_purge(RunState::Failed(reason.clone()), at_ms);
            self.end_run(&reason, RunState::Failed(reason.clone()), at_ms);
        }
    }

    pub fn restore_lost(
        &mut self,
        backup: &str,
        last_seen: u64,
        old: &History,
        accept_loss: bool,
        place: Place,
    ) -> Result<(), Refused> {
        let pending = self.next_version();
        let reported = self.lost.events.iter().filter_map(Event::version);
        let (forked_at, seen) = (reported.clone().min(), reported.fold(pending - 1, u64::max));
        require(seen <= last_seen)?;

        let next = last_seen + 1;
        let mut fork = (place != Place::Last).then(|| self.find_fork(old, accept_loss, place)).transpose()?;
        let mut rewritten = self.rewritten_there(old, forked_at);
        fork.iter_mut().for_each(|fork| fork.keep_consistent(self, &mut rewritten, next));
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
        let mut restore = Restore { backup: backup.to_owned(), last_seen, awaited, left_here };
        self.await_purged(&rewritten, &mut restore);
        let mut batches = Vec::from_iter(&old.batches);
        batches.sort_by_key(|(_, batch)| batch.sequence);
        for (id, theirs) in batches {
            let is_withdrawn =
                |ours: &Batch| ours.content_hash == theirs.content_hash && theirs.withdrawn.is_some();
            let ours = match self.batches.get_mut(id) {
                Some(saved) if is_withdrawn(saved) && saved.withdrawn.is_none() => {
                    self.pending.insert(id.clone());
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
        if let Some(fork) = &fork {
            self.put_back(fork, next);
            self.skip_jobs(LOST_JOBS_MAX)?;
        }
        if !rewritten.is_empty() {
            self.drop_all_before(next);
        }

        let lacking = self.lost.events.iter().filter(|event| self.lacks(event)).cloned();
        let left = Vec::from_iter(lacking.chain(fork.into_iter().flat_map(|fork| fork.missing)));
        if !left.is_empty() && !accept_loss {
            return Err(Refused);
        }
        let settled = self.lost.settled.iter().cloned().chain(left).collect();
        self.lost = Arc::new(LostHistory { settled, ..LostHistory::default() });
        for skipped in std::mem::take(&mut self.skipped_jobs).into_iter().filter(|_| place != Place::Last) {
            self.settle(Event::Closed { from: JobId(skipped.start), until: JobId(skipped.end) });
        }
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
        old.batches.iter().map(|(id, batch)| (id, batch)).filter(is_rewritten).collect()
    }

    fn await_purged(&mut self, rewritten: &BTreeMap<&String, &Batch>, restore: &mut Restore) {
        let version = Some(restore.last_seen + 1);
        for (&id, theirs) in rewritten {
            let saved = self.batches.remove(id).map(Arc::unwrap_or_clone);
            self.pending.remove(id);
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
