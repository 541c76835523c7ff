//! What differs between the rules that a closure follows and those that it is to follow, in the lower layer. Does no I/O.
//!
//! Rules are compared as they are stored: by their atoms, with the numbers of their helper relations, and not by their names or
//! positions. So a rule whose relations have got other numbers counts as removed and added.

use std::collections::{BTreeMap, BTreeSet};

use hashbrown::HashMap;
use tessera_rules::{LoweredRule, RuleSet, Slot};
use tessera_store::Id;

pub(crate) struct RuleChange {
    /// The earlier rules. One that is kept has its new position, and the others have positions beyond all those.
    pub earlier: Vec<LoweredRule>,
    pub removed: BTreeSet<usize>,
    pub added: BTreeSet<usize>,
    /// The relations that no longer hold the same column of the same tuples. No rule derives their triples, so they count as lost.
    pub lost_columns: Vec<Id>,
}

impl RuleChange {
    /// `None` if the closure has to be rebuilt.
    pub fn between(earlier: &RuleSet, later: &RuleSet, partitions: usize) -> Option<Self> {
        earlier.stores_like(later).then_some(())?;
        let lowered = [earlier, later].map(|rules| rules.lowered(Id::packed_relations_max(partitions)));
        let [old, new] = [(earlier, &lowered[0]), (later, &lowered[1])].map(|(rules, lowered)| {
            let mut parts = vec![Vec::new(); rules.rules.len()];
            for LoweredRule { position, rule, tuple } in lowered {
                parts[*position].push((&rule.body, &rule.tests, &rule.head, tuple));
            }
            parts
        });
        let (mut unmatched, beyond) =
            (HashMap::<_, _>::from_iter(new.iter().zip(0..)), later.position_of_data() + 1);
        let positions = Vec::from_iter(
            old.iter().zip(beyond..).map(|(parts, own)| unmatched.remove(parts).unwrap_or(own)),
        );
        let (kept, removed) = positions.iter().partition(|&&it| it < beyond);
        let added = &BTreeSet::from_iter(0..new.len()) - &kept;

        let [mut lost, staying] = lowered.each_ref().map(|it| columns(it));
        lost.retain(|relation, all| staying.get(relation) != Some(all));
        let renumbered =
            lowered[0].iter().map(|it| LoweredRule { position: positions[it.position], ..it.clone() });
        Some(Self {
            earlier: renumbered.collect(),
            removed,
            added,
            lost_columns: lost.into_keys().map(Id::helper).collect(),
        })
    }
}

/// The relation of each column of the tuples that the `rules` make, with those of all the tuple's columns.
fn columns(rules: &[LoweredRule]) -> BTreeMap<u32, Vec<u32>> {
    let mut columns = BTreeMap::new();
    for LoweredRule { rule, tuple, .. } in rules {
        let all = Vec::from_iter(rule.body.iter().filter_map(|atom| match atom {
            [Slot::Variable(subject), Slot::Helper { relation, .. }, _] if Some(*subject) == *tuple => {
                Some(*relation)
            }
            _ => None,
        }));
        columns.extend(all.iter().map(|&relation| (relation, all.clone())));
    }
    columns
}
