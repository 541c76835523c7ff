//! Tests on values. Only a literal's owner has its text, so a row goes there. To compare two variables it visits the owner
//! of the first, and takes that text along to the owner of the second.

use hashbrown::HashMap;
use tessera_rules::Slot;
use tessera_store::{Id, Partition};

use super::rows;
use crate::{
    plan::{Action, Comparison, Plan},
    store::Store,
};

/// The texts that the rows in `cells` must take along to the step at `position`.
pub(super) fn texts_to_send(
    plan: &Plan,
    position: usize,
    cells: &[u128],
    store: &Store,
) -> Vec<(Id, Vec<u8>)> {
    match &plan.steps[position].action {
        Action::Compare { comparison: Comparison { sides: [Some(left), Some(_)], .. }, .. } => {
            texts(plan, position, *left, cells, store)
        }
        _ => Vec::new(),
    }
}

/// If the step at `position` is a comparison, keeps only the rows for which it holds, given the texts that they `brought`.
pub(super) fn filter(
    plan: &Plan,
    position: usize,
    cells: &mut Vec<u128>,
    brought: Vec<(Id, Vec<u8>)>,
    store: &Store,
) {
    let step = &plan.steps[position];
    let Action::Compare { comparison, rule } = &step.action else { return };
    let last = comparison.sides[1].or(comparison.sides[0]).expect("a comparison has a variable");
    let texts: HashMap<Id, Vec<u8>> =
        brought.into_iter().chain(texts(plan, position, last, cells, store)).collect();
    let (mut registers, mut latest) = (plan.registers.clone(), None);
    let passes = |row: &&[u128]| {
        rows::unpack(step, row, &mut registers);
        // Rows are sorted by these terms.
        let terms = (comparison.sides.map(|side| side.map(|register| registers[register])), registers[*rule]);
        latest.take_if(|(before, _)| *before != terms);
        latest.get_or_insert_with(|| (terms, holds(comparison, *rule, &registers, &texts))).1
    };
    *cells = cells.chunks_exact(rows::width(step)).filter(passes).flatten().copied().collect();
}

/// Makes a comparison for one match, given the partitions that are at hand. False if a text is in none of them.
pub(super) fn holds_at_hand<'p>(
    comparison: &Comparison,
    rule: usize,
    registers: &[Id],
    partition: impl Fn(usize) -> Option<&'p Partition>,
) -> bool {
    let mut texts = HashMap::new();
    for term in comparison.sides.into_iter().flatten().map(|register| registers[register]) {
        let Some(owner) = partition(term.partition()) else { return false };
        owner.texts(&[term], |_, text| drop(texts.insert(term, text.to_vec())));
    }
    holds(comparison, rule, registers, &texts)
}

/// Makes the test of the rule whose number is in the register `rule`.
fn holds(comparison: &Comparison, rule: usize, registers: &[Id], texts: &HashMap<Id, Vec<u8>>) -> bool {
    let (test, sides) = (&comparison.tests[&(registers[rule].bits() as usize)], comparison.sides);
    let [left, right] = [(&test.left, sides[0]), (&test.right, sides[1])].map(|side| match side {
        (Slot::Constant(text), _) => text.as_bytes(),
        (_, register) => &texts[&registers[register.expect("a variable has a register")]],
    });
    test.holds(left, right)
}

/// The text of each value that `register` has in the rows. This worker must own them all.
fn texts(plan: &Plan, position: usize, register: usize, cells: &[u128], store: &Store) -> Vec<(Id, Vec<u8>)> {
    let (step, mut registers) = (&plan.steps[position], plan.registers.clone());
    let value = |row| {
        rows::unpack(step, row, &mut registers);
        registers[register]
    };
    let mut terms: Vec<Id> = cells.chunks_exact(rows::width(step)).map(value).collect();
    terms.sort_unstable_by_key(|&term| (term.partition(), term));
    terms.dedup();
    let mut texts = Vec::with_capacity(terms.len());
    for terms in terms.chunk_by(|a, b| a.partition() == b.partition()) {
        let owner = store.partition(terms[0].partition()).expect("rows come to their literal's owner");
        owner.texts(terms, |place, text| texts.push((terms[place], text.to_vec())));
    }
    texts
}
