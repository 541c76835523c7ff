use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::fourth::fork::Place;
use crate::fourth::refusal::require;
use crate::fourth::{Catalog, Command, Event, History, Refusal, Rules, RulesId};

const EXACT_IN_JSON: u64 = 1 << 53;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ChangeOfRules {
    pub number: u64,
    pub id: u64,
    pub after: u64,
    pub rules: RulesId,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RulesInForce {
    own: u64,
    current: u64,
}

impl Catalog {
    pub fn changes(&self) -> impl Iterator<Item = &Event> {
        self.lost.settled.iter().filter(|it| matches!(it, Event::RulesChanged { .. } | Event::Purged { .. }))
    }

    pub fn settle(&mut self, event: Event) {
        Arc::make_mut(&mut self.lost).settled.insert(event);
    }

    pub fn change_rules(&mut self, rules: &Rules, at_ms: u64) {
        self.main.rules = rules.clone();
        let id = self.note_rules(at_ms);
        self.main.rules_in_force = RulesInForce { own: id, current: id };
    }

    fn note_rules(&mut self, at_ms: u64) -> u64 {
        let next = self.last_change_of_rules().map_or(0, |last| last.number).saturating_add(1);
        let (number, after) = (next.max(at_ms.min(EXACT_IN_JSON / 2)), self.main.rules_in_force.current);
        let id = 1 + xxh3_64_with_seed(&number.to_le_bytes(), self.next_job) % (EXACT_IN_JSON - 1);
        self.settle(Event::RulesChanged(ChangeOfRules {
            number,
            id,
            after,
            rules: RulesId::of(&self.main.rules),
        }));
        id
    }

    fn note_restored_rules(&mut self) {
        if self.last_change_of_rules().is_some_and(|last| last.rules != RulesId::of(&self.main.rules)) {
            self.note_rules(0);
        }
    }

    fn last_change_of_rules(&self) -> Option<ChangeOfRules> {
        self.changes().filter_map(Event::change_of_rules).max()
    }

    pub fn restore_backup(&mut self, command: &Command) -> Result<(), Refusal> {
        let Command::Restore {
            ref backup,
            last_seen,
            ref history,
            parts,
            accept_loss,
            keep_lost,
            part,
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
        require(numbers.all(|number| number < EXACT_IN_JSON), "a number that JSON can carry")?;
        if self.has_lost_history() {
            self.take_back_rules(&old, changes);
            self.settle_lost_shapes(changes);
            let purges =
                changes.iter().filter(|event| matches!(event, Event::Purged { .. } | Event::Drafted { .. }));
            let reported = Vec::from_iter(purges.filter(|event| self.lost.events.contains(event)).cloned());
            reported.into_iter().for_each(|event| self.settle(event));
        } else if self.restore.is_none() {
            of_rules.for_each(|event| self.settle(event.clone()));
        }
        let kinds = self.restore_settings(changes)?;
        self.begin_restore(backup, last_seen, (old, part), accept_loss, place)?;
        kinds.into_iter().try_for_each(|kind| self.take_effect(kind))?;
        self.follow_protected();
        self.note_restored_rules();
        let Some(rules) = rules.as_ref().filter(|_| !self.awaits_parts()) else { return Ok(()) };
        match self.version(last_seen + 1) {
            Some(first) if first.rules == RulesId::of(rules) => Ok(()),
            Some(first) => Err(Refusal::RestoredUnderOtherRules(first.version)),
            None => self.set_rules(rules, at_ms).map(drop),
        }
    }

    fn take_back_rules(&mut self, old: &History, changes: &[Event]) {
        let lost =
            Vec::from_iter(changes.iter().filter(|it| self.lacks(it)).filter_map(Event::change_of_rules));
        let known = self.changes().filter_map(Event::change_of_rules);
        let all = BTreeSet::from_iter(known.chain(lost.iter().copied()));
        let RulesInForce { own, current } = self.main.rules_in_force;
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
            self.main.rules = rules.clone();
            self.main.rules_in_force.current = last.id;
        }
        lost.into_iter().for_each(|change| self.settle(Event::RulesChanged(change)));
    }
}
