//! Tests on values. Only a literal's owner has its text, so a row goes there. To compare two variables it visits the owner
//! of the first, and takes that text along to the owner of the second.

use hashbrown::HashMap;
use tessera_rules::Slot;
use tessera_store::Id;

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
        Action::Compare(Comparison { sides: [Some(left), Some(_)], .. }) => {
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
    let Action::Compare(Comparison { test, sides }) = &step.action else { return };
    let last = sides[1].or(sides[0]).expect("a comparison has a variable");
    let texts: HashMap<Id, Vec<u8>> =
        brought.into_iter().chain(texts(plan, position, last, cells, store)).collect();
    let (mut registers, mut latest) = (plan.registers.clone(), None);
    let holds = |row: &&[u128]| {
        rows::unpack(step, row, &mut registers);
        let terms = sides.map(|side| side.map(|register| registers[register]));
        let [left, right] = [(&test.left, terms[0]), (&test.right, terms[1])].map(|side| match side {
            (Slot::Constant(text), _) => text.as_bytes(),
            (_, term) => &texts[&term.expect("a variable has a register")],
        });
        // Rows are sorted by these terms.
        latest.take_if(|(before, _)| *before != terms);
        latest.get_or_insert_with(|| (terms, test.holds(left, right))).1
    };
    *cells = cells.chunks_exact(rows::width(step)).filter(holds).flatten().copied().collect();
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
