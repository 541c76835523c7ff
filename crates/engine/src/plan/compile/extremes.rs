//! Finds the values of which a plan needs only the [extremes](tessera_rules::Extremes): those that nothing reads any more but one comparison.
//!
//! A merged clique has the values and the keys of all its members. Without this, a rule would try all their combinations. For the same reason
//! it needs only the [keys that are shared](Needed::SharedKeys).

use std::rc::Rc;

use tessera_rdf::Kind;
use tessera_rules::Deciding;
use tessera_store::Order;

use super::analysis::reads_and_writes;
use crate::plan::{
    instance::Instance,
    steps::{Merge, Needed, Operator, Probe, RowLayout, Step, Take, Thinning},
    template::{Atom, Condition, Register, Template},
};

/// Has `steps` drop the other values wherever those may be many. They are followed by the steps `after`, and then by the head.
pub(super) fn keep_extremes(steps: &mut [Step], after: &[Step], instance: &Instance) {
    let template = &instance.template;
    let compares = |step: &Step| matches!(step.operator, Operator::Compare { .. });
    if !steps.iter().chain(after).any(compares) {
        return;
    }
    for at in 0..steps.len() {
        let deciding =
            |register| Some((register, deciding(register, steps[at..].iter().chain(after), template)?));
        let mut row = RowLayout { may_repeat: true, ..steps[at].row.clone() };
        row.extremes = row.registers.iter().copied().filter_map(deciding).collect();
        row.texts.extend(row.extremes.iter().map(|it| it.0).filter(|it| !steps[at].row.texts.contains(it)));
        let list = steps[at].operator.probes().first().and_then(|probe| {
            deciding(probe.registers[2])
                .map(|it| Needed::Extremes(it.1))
                .or_else(|| shared_keys(probe, instance))
        });

        let step = &mut steps[at];
        let is_index = matches!(
            step.operator,
            Operator::AddToIndex { .. } | Operator::SearchIndex { .. } | Operator::Seek(..)
        );
        if is_index || matches!(row.merge, Merge::KeepLeast(_)) {
            (step.row.extremes, step.row.texts) = (row.extremes.clone(), row.texts.clone());
        }
        // Rows without such values may be alike, since each value that has passed a comparison leaves one.
        if let Operator::Lookup(
            Probe { given: [true, true, false], checked: [.., false], .. },
            take @ Take::Each,
        ) = &mut step.operator
        {
            *take = Take::Thinned(Rc::new(Thinning { row, list }));
        }
    }
}

/// If `probe` lists the keys of a term that the rule pairs, and the rule need not link a term to itself twice.
fn shared_keys(probe: &Probe, instance: &Instance) -> Option<Needed> {
    let (template, [_, term, key]) = (&instance.template, probe.registers);
    let link = template.tail.iter().flatten().find_map(|operator| match *operator {
        Operator::AbsentIfLoop(link) if probe.order == Order::BySubject => Some(link),
        _ => None,
    })?;
    let [_, other] =
        [[link.subject, link.object], [link.object, link.subject]].into_iter().find(|it| it[0] == term)?;
    let stored = |atom: &Atom| {
        atom.kind.stored(instance.rows[0][atom.predicate]).filter(|_| instance.is_fixed(atom.predicate))
    };
    let mut of_other = template.data.iter().filter(|atom| [atom.subject, atom.object] == [other, key]);
    Some(Needed::SharedKeys { predicate: of_other.find_map(stored)?, link: stored(&link)? })
}

fn deciding<'s>(
    register: Register,
    steps: impl Iterator<Item = &'s Step>,
    template: &Template,
) -> Option<Deciding> {
    let mut readers = steps.map(|step| &step.operator).filter(|operator| match operator {
        // Its bounds admit all that passes the comparisons.
        Operator::AddToIndex { key, .. } | Operator::SearchIndex { key, .. } => key.equal.contains(&register),
        Operator::Seek(_, seek) => seek.group == Some(register),
        Operator::Filter(Condition::Kind(_, Kind::Literal)) => false,
        _ => reads_and_writes(operator).0.contains(&register),
    });
    match (readers.next()?, readers.next()) {
        (Operator::Compare { comparison, .. }, None) if template.concluded().all(|it| it != register) => {
            comparison.deciding(register)
        }
        _ => None,
    }
}
