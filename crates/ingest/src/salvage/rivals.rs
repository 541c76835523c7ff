//! A backup has one value for each setting, the shapes and the rules. If the disks are from two sides of a fork, that is the last by the
//! clocks, and the restore is told what has given way.

use std::collections::{BTreeMap, BTreeSet};

use tessera_api::Overruled;
use tessera_catalog::{ChangeOfRules, Event, StandingShapes, overruled_settings};
use tessera_consensus::history::Item;
use tessera_consensus::recovery::Epoch;

use super::Disks;

/// What each group of voters has had.
#[derive(Default)]
pub(super) struct Rivals {
    shapes: BTreeMap<Epoch, StandingShapes>,
    rules: BTreeMap<Epoch, BTreeSet<ChangeOfRules>>,
}

impl Rivals {
    pub fn note(&mut self, group: Epoch, item: &Item) {
        match item {
            Item::Change(Event::RulesChanged(change)) => {
                _ = self.rules.entry(group).or_default().insert(*change)
            }
            Item::Shapes(shapes) if self.shapes.get(&group).is_none_or(|it| it.number < shapes.number) => {
                self.shapes.insert(group, shapes.clone());
            }
            _ => {}
        }
    }

    fn overruled_rules(&self) -> impl Iterator<Item = Overruled> {
        let all = || self.rules.values().flatten();
        let winner = all().max();
        let is_replaced = move |change: &ChangeOfRules| {
            all().any(|it| it.after == change.id)
                || self.rules.values().any(|had| had.contains(change) && had.last() != Some(change))
        };
        let ends = self.rules.values().filter_map(BTreeSet::last);
        let rivals =
            ends.filter(move |it| winner.is_some_and(|last| last.rules != it.rules) && !is_replaced(it));
        rivals.map(|it| Overruled::Rules { id: it.id })
    }
}

impl Disks {
    pub(super) fn overruled(&self) -> Vec<Overruled> {
        let shapes = self.rivals.shapes.values().filter(|it| self.shapes.overrule(it));
        let mut all = overruled_settings(self.changes.iter().filter_map(Event::setting));
        all.extend(shapes.map(|it| Overruled::Shapes { number: it.number }));
        all.extend(self.rivals.overruled_rules());
        all.dedup();
        all
    }
}
