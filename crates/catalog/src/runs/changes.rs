//! Changes of rules and purges, which later ones overwrite. Each leaves an [`Event`] on record for good, so that a
//! catalog that has gone past one can be told from a catalog that never had it.
//!
//! Invariant: the change of rules with the highest number is the one to the current rules.

use std::collections::{BTreeSet, HashMap};

use serde::{Deserialize, Serialize};
use tessera_api::Overruled;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::inputs::fork::Place;
use crate::inputs::rivals::Winner;
use crate::refusal::require;
use crate::{Catalog, Event, History, InputCommand, Refusal, Rules, RulesId};

pub(crate) const EXACT_IN_JSON: u64 = 1 << 53;

/// The record of one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ChangeOfRules {
    /// Above those of all earlier changes, and no less than its time. So it also orders changes that knew nothing of each other.
    pub number: u64,
    /// Tells it from the same change on another side of a fork.
    pub id: u64,
    /// The id of the change that had set the rules before, or 0.
    pub after: u64,
    /// The new rules.
    pub rules: RulesId,
}

/// The ids of two changes of rules. 0 stands for none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RulesInForce {
    /// The last change that this catalog has made itself.
    own: u64,
    /// The change that has set the current rules.
    current: u64,
}

impl Catalog {
    /// The changes of rules and the purges that this catalog has made, taken back or given up.
    pub fn changes(&self) -> impl Iterator<Item = &Event> {
        self.inputs
            .lost()
            .settled
            .iter()
            .filter(|it| matches!(it, Event::RulesChanged { .. } | Event::Purged { .. }))
    }

    /// An operator's change. It counts even if the rules are the same, since it overrules what may have been lost.
    pub(crate) fn change_rules(&mut self, rules: &Rules, at_ms: u64) {
        self.runs.main.rules = rules.clone();
        let id = self.note_rules(at_ms);
        self.runs.main.rules_in_force = RulesInForce { own: id, current: id };
    }

    /// Returns the id of the event. Two sides of a fork never have the same next job.
    fn note_rules(&mut self, at_ms: u64) -> u64 {
        let next = self.last_change_of_rules().map_or(0, |last| last.number).saturating_add(1);
        let (number, after) = (next.max(at_ms.min(EXACT_IN_JSON / 2)), self.runs.main.rules_in_force.current);
        let id = 1 + xxh3_64_with_seed(&number.to_le_bytes(), self.files.next_job()) % (EXACT_IN_JSON - 1);
        self.settle(Event::RulesChanged(ChangeOfRules {
            number,
            id,
            after,
            rules: RulesId::of(&self.runs.main.rules),
        }));
        id
    }

    /// Keeps the invariant after a restore.
    pub(crate) fn note_restored_rules(&mut self) {
        if self.last_change_of_rules().is_some_and(|last| last.rules != RulesId::of(&self.runs.main.rules)) {
            self.note_rules(0);
        }
    }

    fn last_change_of_rules(&self) -> Option<ChangeOfRules> {
        self.changes().filter_map(Event::change_of_rules).max()
    }

    /// A [restore](Self::begin_restore) of a backup that tells of these `changes`, perhaps under other `rules` than its own.
    pub(crate) fn restore_backup(&mut self, command: &InputCommand) -> Result<(), Refusal> {
        let InputCommand::Restore {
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
        let is_decided =
            |it: &&Overruled| keep_lost || rules.is_some() && matches!(it, Overruled::Rules { .. });
        let mut questions = crate::inputs::doubts::Questions::default();
        let open = old.overruled.iter().filter(|it| !is_decided(it));
        questions.extend(open.filter_map(|it| self.check_overruled(it, changes).err()));
        let winner = match (self.has_lost_history(), keep_lost, accept_loss) {
            // What an operator has set for a new cluster stays, whenever that was.
            (false, ..) | (true, false, true) => Winner::Cluster,
            (true, true, _) => Winner::Backup,
            (true, false, false) => Winner::Undecided,
        };
        if self.has_lost_history() {
            let winner = if rules.is_some() { Winner::Cluster } else { winner };
            questions.extend(self.take_back_rules(&old, changes, winner).err());
            // The batches of these are taken from the backup, since they count as versions that were lost.
            let purges = changes.iter().filter(|event| matches!(event, Event::Purged { .. }));
            let reported =
                Vec::from_iter(purges.filter(|event| self.inputs.lost().events.contains(event)).cloned());
            reported.into_iter().for_each(|event| self.settle(event));
        } else if self.inputs.restore().is_none() {
            of_rules.for_each(|event| self.settle(event.clone()));
        }
        questions.extend(self.restore_shapes(&old.shapes, winner).err());
        let kinds = self.restore_settings(changes, winner, &mut questions)?;
        let begun = self.begin_restore(backup, last_seen, (old, part), (accept_loss, place), &mut questions);
        match begun {
            Err(question @ (Refusal::TwoHistories(_) | Refusal::TwoOrders(_) | Refusal::StillLost(_))) => {
                questions.extend([question])
            }
            begun => begun?,
        }
        questions.ask()?;
        kinds.into_iter().try_for_each(|kind| self.take_effect(kind))?;
        // The batches that have come may have been saved under any patterns.
        self.follow_protected();
        self.note_restored_rules();
        let Some(rules) = rules.as_ref().filter(|_| !self.awaits_parts()) else { return Ok(()) };
        match self.version(last_seen + 1) {
            Some(first) if first.rules == RulesId::of(rules) => Ok(()),
            Some(first) => Err(Refusal::RestoredUnderOtherRules(first.version)),
            None => self.set_rules(rules, at_ms).map(drop),
        }
    }

    /// A lost change is the earlier if its side never had the last change that was made here. Of the others the last takes effect.
    /// But the current rules may have come back from another fork, of which it never knew either.
    fn take_back_rules(&mut self, old: &History, changes: &[Event], winner: Winner) -> Result<(), Refusal> {
        let lost =
            Vec::from_iter(changes.iter().filter(|it| self.lacks(it)).filter_map(Event::change_of_rules));
        let known = self.changes().filter_map(Event::change_of_rules);
        let all = BTreeSet::from_iter(known.chain(lost.iter().copied()));
        let RulesInForce { own, current } = self.runs.main.rules_in_force;
        let number_of = |id| all.iter().find(|it| it.id == id).map_or(0, |it| it.number);
        let followers_of = |id: u64| {
            let (mut follows, number) = (HashMap::from([(0, id == 0)]), number_of(id));
            for change in &all {
                // The record of the change before may be damaged.
                let does = follows.get(&change.after).copied().unwrap_or(change.number > number);
                follows.insert(change.id, does || change.id == id);
            }
            follows
        };
        let (follows_own, current_number) = (followers_of(own), number_of(current));
        let mut answer = Ok(());
        if let Some(last) = lost.iter().filter(|it| follows_own[&it.id] && it.number > current_number).max() {
            let knew_current = followers_of(current)[&last.id];
            if !knew_current
                && winner == Winner::Undecided
                && last.rules != RulesId::of(&self.runs.main.rules)
            {
                // Either answer settles the lost changes, so they are no further question.
                answer = Err(Refusal::ChangedOnBothSides("the rules".to_owned()));
            } else if knew_current || winner != Winner::Cluster {
                let mut known = old.rule_sets.iter().chain([&old.rules]);
                let Some(rules) = known.find(|rules| RulesId::of(rules) == last.rules) else { return Ok(()) };
                self.runs.main.rules = rules.clone();
                self.runs.main.rules_in_force.current = last.id;
            }
        }
        lost.into_iter().for_each(|change| self.settle(Event::RulesChanged(change)));
        answer
    }
}
