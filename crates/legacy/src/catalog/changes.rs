use super::*;

const EXACT_IN_JSON: u64 = 1 << 53;
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ChangeOfRules {
    pub number: u64,
    pub id: u64,
    pub after: u64,
    pub rules: RulesId,
}

impl Catalog {
    pub fn changes(&self) -> impl Iterator<Item = &Event> {
        self.lost.settled.iter().filter(|it| matches!(it, Event::RulesChanged { .. } | Event::Purged { .. }))
    }

    pub fn settle(&mut self, event: Event) {
        Arc::make_mut(&mut self.lost).settled.insert(event);
    }

    pub fn change_rules(&mut self, rules: &Rules, at_ms: u64) {
        self.rules = rules.clone();
        let id = self.note_rules(at_ms);
        self.put_in_force(id, id);
    }

    fn note_rules(&mut self, at_ms: u64) -> u64 {
        let next = self.last_change_of_rules().map_or(0, |last| last.number).saturating_add(1);
        let (number, after) = (next.max(at_ms.min(EXACT_IN_JSON / 2)), self.in_force().1);
        let id = 1 + xxh3_64_with_seed(&number.to_le_bytes(), self.next_job) % (EXACT_IN_JSON - 1);
        self.settle(Event::RulesChanged(ChangeOfRules {
            number,
            id,
            after,
            rules: RulesId::of(&self.rules),
        }));
        id
    }

    pub fn note_restored_rules(&mut self) {
        if self.last_change_of_rules().is_some_and(|last| last.rules != RulesId::of(&self.rules)) {
            self.note_rules(0);
        }
    }

    fn last_change_of_rules(&self) -> Option<ChangeOfRules> {
        self.changes().filter_map(Event::change_of_rules).max()
    }

    fn in_force(&self) -> (u64, u64) {
        let ids = self.lost.settled.iter().find_map(|event| match *event {
            Event::RulesInForce { own, current } => Some((own, current)),
            _ => None,
        });
        ids.unwrap_or_default()
    }

    fn put_in_force(&mut self, own: u64, current: u64) {
        self.unsettle(|event| matches!(event, Event::RulesInForce { .. }));
        self.settle(Event::RulesInForce { own, current });
    }

    pub fn restore_with_changes(&mut self, command: &Command) -> Result<(), Refused> {
        let Command::RestoreWithChanges {
            ref backup,
            last_seen,
            ref history,
            parts,
            accept_loss,
            keep_lost,
            ref changes,
            ref rules,
            at_ms,
        } = *command
        else {
            unreachable!("it is called for no other command")
        };
        let old = self.whole_history(history, parts)?;
        let place = if keep_lost { Place::ForkDespitePurges } else { Place::Fork };
        let of_rules = changes.iter().filter(|event| event.change_of_rules().is_some());
        let mut numbers = changes.iter().filter_map(Event::change_of_rules).map(|change| change.number);
        require(numbers.all(|number| number < EXACT_IN_JSON))?;
        if self.has_lost_history() {
            self.take_back_rules(&old, changes);
            let purges = changes.iter().filter(|event| matches!(event, Event::Purged { .. }));
            let reported = Vec::from_iter(purges.filter(|event| self.lost.events.contains(event)).cloned());
            reported.into_iter().for_each(|event| self.settle(event));
        } else if self.restore.is_none() {
            of_rules.for_each(|event| self.settle(event.clone()));
        }
        self.begin_restore(backup, last_seen, old, accept_loss, place)?;
        self.note_restored_rules();
        let Some(rules) = rules else { return Ok(()) };
        match self.version(last_seen + 1) {
            Some(first) if first.rules == RulesId::of(rules) => Ok(()),
            Some(_) => Err(Refused),
            None => self.set_rules(rules, at_ms).map(drop),
        }
    }

    fn take_back_rules(&mut self, old: &History, changes: &[Event]) {
        let lost =
            Vec::from_iter(changes.iter().filter(|it| self.lacks(it)).filter_map(Event::change_of_rules));
        let known = self.changes().filter_map(Event::change_of_rules);
        let all = BTreeSet::from_iter(known.chain(lost.iter().copied()));
        let (own, current) = self.in_force();
        let number_of = |id| all.iter().find(|it| it.id == id).map_or(0, |it| it.number);
        let (own_number, current_number) = (number_of(own), number_of(current));
        let mut follows_own = HashMap::from([(0, own == 0)]);
        for change in &all {
            let follows = follows_own.get(&change.after).copied().unwrap_or(change.number > own_number);
            follows_own.insert(change.id, follows || change.id == own);
        }
        if let Some(last) = lost.iter().filter(|it| follows_own[&it.id] && it.number > current_number).max() {
            let mut known = old.rule_sets.iter().chain([&old.rules]);
            let Some(rules) = known.find(|rules| RulesId::of(rules) == last.rules) else { return };
            self.rules = rules.clone();
            self.put_in_force(own, last.id);
        }
        lost.into_iter().for_each(|change| self.settle(Event::RulesChanged(change)));
    }
}
