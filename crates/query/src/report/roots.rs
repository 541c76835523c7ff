//! Finds the unsatisfiable classes to mend first.
//!
//! A class *depends on* the unsatisfiable classes that it is below, or must be related to. It is a *root* if all that it
//! depends on, directly or not, depend on it too. Every unsatisfiable class is a root or depends on one.

use std::collections::{BTreeMap, BTreeSet};

use tessera_api::Contradictions;
use tessera_rules::{RuleSet, Slot};
use tessera_store::Id;

use crate::error::Result;
use crate::{Closure, View};

/// The rule whose contradictions have roots, and those that conclude what depends on what.
const UNSATISFIABLE: &str = "el-unsatisfiable";
const DEPENDS: &str = "el-depends";
/// With more, no roots are named.
const DEPENDENCIES_MAX: usize = 200_000;

type Edges = BTreeMap<Id, Vec<Id>>;

impl Closure {
    /// Names up to `roots_max` roots, if there are unsatisfiable classes among the `contradictions`.
    pub fn name_roots(
        &self,
        contradictions: &mut [Contradictions],
        rules: &RuleSet,
        roots_max: usize,
    ) -> Result<()> {
        let unsatisfiable = contradictions.iter_mut().find(|it| it.rule == UNSATISFIABLE);
        let head = rules.rules.iter().find(|rule| rule.name == DEPENDS).map(|rule| &rule.head[0][1]);
        let (Some(unsatisfiable), Some(&Slot::Helper { relation, .. })) = (unsatisfiable, head) else {
            return Ok(());
        };
        let pattern = [None, Some(Id::helper(relation)), None];
        let dependencies = self.triples(View::Stored, &[pattern], Some(DEPENDENCIES_MAX))?.remove(0);
        if dependencies.len() < DEPENDENCIES_MAX {
            let roots = Vec::from_iter(roots(&dependencies).into_iter().take(roots_max));
            unsatisfiable.roots = self.shortened_names(View::Canonical, &roots)?;
            unsatisfiable.roots.sort();
        }
        Ok(())
    }
}

fn roots(dependencies: &[[Id; 3]]) -> BTreeSet<Id> {
    let (mut causes, mut dependants) = (Edges::new(), Edges::new());
    for &[class, _, cause] in dependencies {
        causes.entry(class).or_default().push(cause);
        dependants.entry(cause).or_default().push(class);
    }
    // No start depends on an earlier one. So the last is a root, and so is each before it that depends on no later root.
    let mut seen = BTreeSet::new();
    let starts = Vec::from_iter(dependants.keys().filter(|&&class| visit(class, &dependants, &mut seen)));
    let (mut explained, mut roots) = (BTreeSet::new(), BTreeSet::new());
    for &start in starts.into_iter().rev() {
        if visit(start, &dependants, &mut explained) {
            visit(start, &causes, &mut roots);
        }
    }
    roots
}

/// Adds to `seen` all that `start` leads to. Returns whether that one was new.
fn visit(start: Id, graph: &Edges, seen: &mut BTreeSet<Id>) -> bool {
    let (is_new, mut waiting) = (!seen.contains(&start), vec![start]);
    while let Some(class) = waiting.pop() {
        if seen.insert(class) {
            waiting.extend(graph.get(&class).into_iter().flatten());
        }
    }
    is_new
}
