//! Changes of rules and purges, which later ones overwrite. Each leaves an [`Event`] on record for good, so that a
//! catalog that has gone past one can be told from a catalog that never had it.
//!
//! Invariant: the change of rules with the highest number is the one to the current rules.

use std::sync::Arc;

use crate::fork::Place;
use crate::refusal::require;
use crate::{Catalog, Command, Event, History, Refusal, Rules, RulesId};

impl Catalog {
    /// The changes of rules and the purges that this catalog has made, taken back or given up.
    pub fn changes(&self) -> impl Iterator<Item = &Event> {
        self.lost.settled.iter().filter(|it| matches!(it, Event::RulesChanged { .. } | Event::Purged { .. }))
    }

    pub(crate) fn settle(&mut self, event: Event) {
        Arc::make_mut(&mut self.lost).settled.insert(event);
    }

    pub(crate) fn change_rules(&mut self, rules: &Rules) {
        if self.rules != *rules {
            self.rules = rules.clone();
            self.note_rules();
        }
    }

    fn note_rules(&mut self) {
        let number = self.last_change_of_rules().map_or(0, |(number, _)| number).saturating_add(1);
        self.settle(Event::RulesChanged { number, rules: RulesId::of(&self.rules) });
    }

    fn last_change_of_rules(&self) -> Option<(u64, RulesId)> {
        self.changes().filter_map(Event::change_of_rules).max()
    }

    /// A [restore](Self::begin_restore) of a backup that tells of these `changes`, perhaps under other `rules` than its own.
    pub(crate) fn restore_with_changes(&mut self, command: &Command) -> Result<(), Refusal> {
        let Command::RestoreWithChanges {
            ref backup,
            last_seen,
            ref history,
            parts,
            accept_loss,
            keep_lost,
            ref changes,
            ref rules,
        } = *command
        else {
            unreachable!("it is called for no other command")
        };
        let old = self.whole_history(history, parts)?;
        let place = if keep_lost { Place::ForkDespitePurges } else { Place::Fork };
        let of_rules = changes.iter().filter(|event| event.change_of_rules().is_some());
        let mut numbers = changes.iter().filter_map(Event::change_of_rules).map(|(number, _)| number);
        require(numbers.all(|number| number < 1 << 53), "a number that JSON can carry")?;
        if self.has_lost_history() {
            self.take_back_rules(&old, changes);
            // The batches of these are taken from the backup, since they count as versions that were lost.
            let purges = changes.iter().filter(|event| matches!(event, Event::Purged { .. }));
            let reported = Vec::from_iter(purges.filter(|event| self.lost.events.contains(event)).cloned());
            reported.into_iter().for_each(|event| self.settle(event));
        } else if self.restore.is_none() {
            of_rules.for_each(|event| self.settle(event.clone()));
        }
        self.begin_restore(backup, last_seen, old, accept_loss, place)?;
        if self.last_change_of_rules().is_some_and(|(_, last)| last != RulesId::of(&self.rules)) {
            self.note_rules();
        }
        let Some(rules) = rules else { return Ok(()) };
        match self.version(last_seen + 1) {
            Some(first) if first.rules == RulesId::of(rules) => Ok(()),
            Some(first) => Err(Refusal::RestoredUnderOtherRules(first.version)),
            None => self.set_rules(rules).map(drop),
        }
    }

    /// The last of the lost changes takes effect, unless this catalog's rules have been changed since the fork, and so later.
    fn take_back_rules(&mut self, old: &History, changes: &[Event]) {
        let lacking = changes.iter().filter(|event| self.lacks(event));
        let lost = Vec::from_iter(lacking.filter_map(Event::change_of_rules));
        let (Some(first), Some(last)) = (lost.iter().min(), lost.iter().max()) else { return };
        let ours_are_later = self.last_change_of_rules().is_some_and(|(ours, _)| ours >= first.0);
        if !ours_are_later {
            let mut known = old.rule_sets.iter().chain([&old.rules]);
            let Some(rules) = known.find(|rules| RulesId::of(rules) == last.1) else { return };
            self.rules = rules.clone();
        }
        lost.into_iter().for_each(|(number, rules)| self.settle(Event::RulesChanged { number, rules }));
        // Another node may yet tell of the next lost change, whose number must not be above ours.
        if ours_are_later {
            self.note_rules();
        }
    }
}
