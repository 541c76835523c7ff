//! Passes over a plan's finished steps. They mark what each step must keep, and where work can be shared or skipped.

use std::collections::BTreeSet;

use tessera_store::Flags;

use crate::{
    plan::{
        instance::{Instance, Source},
        steps::{Grouping, IndexKey, Intersection, Operator, Probe, Step, Take},
        template::Register,
    },
    state::Age,
};

pub(super) type Registers = BTreeSet<Register>;

/// The registers of an atom that are `given`, or else the others.
fn columns(probe: &Probe, given: bool) -> impl Iterator<Item = Register> {
    (0..3).filter(move |&it| probe.given[it] == given).map(|it| probe.registers[it])
}

fn read_by(take: &Take) -> Vec<Register> {
    match take {
        Take::Older(birth) => vec![*birth],
        Take::Paired { table, birth, .. } => table.inputs.iter().chain(birth).copied().collect(),
        _ => Vec::new(),
    }
}

/// The registers that a step reads, and those that it writes. Its rows are sorted by the former, in that order.
pub(in crate::plan) fn reads_and_writes(operator: &Operator) -> (Vec<Register>, Vec<Register>) {
    match operator {
        Operator::Table(index) => (index.inputs.clone(), index.outputs.clone()),
        Operator::Filter(condition) => (condition.registers().into(), Vec::new()),
        Operator::Lookup(probe, take) => {
            let member = if let Take::Paired { member, .. } = take { Some(*member) } else { None };
            (
                columns(probe, true).chain(read_by(take)).collect(),
                columns(probe, false).chain(member).collect(),
            )
        }
        Operator::Intersect(Intersection { visits, take, .. }) => {
            let given = operator.probes().into_iter().flat_map(|probe| columns(probe, true));
            (given.chain(read_by(take)).collect(), columns(&visits[0].probe, false).collect())
        }
        Operator::Gather(probe) => (columns(probe, true).collect(), Vec::new()),
        Operator::Collect(register, _) | Operator::Bundle(register) => (vec![*register], Vec::new()),
        Operator::AddToIndex { key, outputs } => ([&key.equal[..], outputs].concat(), Vec::new()),
        Operator::SearchIndex { key, outputs } => {
            let given = key.bounds.iter().flatten().map(|bound| bound.given);
            (key.equal.iter().copied().chain(given).collect(), outputs.clone())
        }
        Operator::Seek(probe, seek) => (
            seek.bounds.iter().map(|bound| bound.given).chain(seek.group).collect(),
            vec![probe.registers[1]],
        ),
        Operator::MakeTuple { columns, rule } => {
            (columns.iter().map(|column| column.object).chain([*rule]).collect(), vec![columns[0].subject])
        }
        Operator::Compare { comparison, rule } => {
            (comparison.sides.iter().rev().flatten().chain([rule]).copied().collect(), Vec::new())
        }
        Operator::Absent(atom) | Operator::AbsentIfLoop(atom) => {
            (vec![atom.predicate, atom.subject, atom.object], Vec::new())
        }
        Operator::Replace(atom) => (vec![atom.subject], vec![atom.object]),
        Operator::Evaluate(evaluation) => (evaluation.inputs.clone(), Vec::from_iter(evaluation.output)),
        Operator::Reduce(reduction) => (reduction.terms.clone(), Vec::new()),
    }
}

/// The registers that some consecutive `operators` read, and do not write themselves.
pub(in crate::plan) fn inputs(operators: &[Operator]) -> Vec<Register> {
    let (reads, writes): (Vec<_>, Vec<_>) = operators.iter().map(reads_and_writes).unzip();
    Vec::from_iter(&Registers::from_iter(reads.concat()) - &Registers::from_iter(writes.concat()))
}

fn is_fixed(instance: &Instance, register: Register) -> bool {
    instance.sources.get(register) == Some(&Source::Fixed)
}

/// Works out which registers each step needs, from the head backwards. Returns a set for each step, and then one for the
/// head.
pub(super) fn mark_needs(steps: &mut [Step], concluded: Registers, instance: &Instance) -> Vec<Registers> {
    let mut needed = vec![Registers::new(); steps.len()];
    needed.push(concluded);
    for (position, step) in steps.iter_mut().enumerate().rev() {
        let (reads, writes) = reads_and_writes(&step.operator);
        let later = &needed[position + 1];
        match &mut step.operator {
            Operator::Lookup(probe, take) if !probe.checked[2] && !later.contains(&probe.registers[2]) => {
                probe.one_is_enough =
                    Some(if let Take::Older(..) = take { Flags::ASSERTED } else { Flags::NONE });
            }
            Operator::Intersect(intersection) => mark_visits(intersection, later, instance),
            Operator::SearchIndex { outputs, .. } => outputs.retain(|register| later.contains(register)),
            _ => {}
        }
        let kept = later.iter().copied().filter(|register| !writes.contains(register));
        step.row.registers = to_ship(reads.into_iter().chain(kept), instance);
        needed[position] = step.row.registers.iter().copied().collect();
    }
    for position in 0..steps.len() {
        let bound = reads_and_writes(&steps[position].operator).1;
        steps[position].enough = enough(bound.clone(), position + 1, steps, &needed);
        if let Operator::SearchIndex { key: key @ IndexKey { paired: Some((term, _)), .. }, .. } =
            &steps[position].operator
        {
            let others = bound.iter().copied().filter(|it| it != term).collect();
            let key = IndexKey {
                paired: Some((*term, enough(others, position + 1, steps, &needed))),
                ..key.clone()
            };
            steps[position].operator = Operator::SearchIndex { key, outputs: bound };
        }
    }
    needed
}

/// Lays out the rows within an intersection, given what the `later` steps need.
fn mark_visits(intersection: &mut Intersection, later: &Registers, instance: &Instance) {
    let &mut Intersection { atoms, ref mut visits, fewest, ref take } = intersection;
    for visit in 0..visits.len() {
        let (own, is_count) = (&visits[visit].probe, visit < atoms);
        let ahead =
            if is_count { &visits[..atoms] } else { &visits[visit..(visit + 1).next_multiple_of(atoms)] };
        let reads =
            [own].into_iter().chain(ahead.iter().map(|it| &it.probe)).flat_map(|it| columns(it, true));
        let all = reads.chain((is_count && visit > 0).then_some(fewest)).chain(read_by(take));
        let is_bound = |register: &Register| own.given[2] || *register != own.registers[2];
        visits[visit].row.registers = to_ship(all.chain(later.iter().copied()).filter(is_bound), instance);
    }
}

/// Each of the `registers` once, but for those that are the same in all rows.
fn to_ship(registers: impl Iterator<Item = Register>, instance: &Instance) -> Vec<Register> {
    let mut seen = Registers::new();
    registers.filter(|&register| !is_fixed(instance, register) && seen.insert(register)).collect()
}

/// The first step from `from` on that does not depend on the `bound` registers, directly or through the steps before it.
pub(super) fn enough(
    mut bound: Vec<Register>,
    mut from: usize,
    steps: &[Step],
    needed: &[Registers],
) -> usize {
    while bound.iter().any(|register| needed[from].contains(register)) {
        let Some(step) = steps.get(from) else { return usize::MAX };
        bound.extend(reads_and_writes(&step.operator).1);
        from += 1;
    }
    from
}

pub(super) fn reads_triples(steps: &[Step]) -> bool {
    steps.iter().any(|step| !step.operator.probes().is_empty())
}

/// How often the steps must run for a trigger whose values have not been made a set.
pub(super) fn grouping(trigger: &Probe, steps: &[Step], needed: &Registers, instance: &Instance) -> Grouping {
    let [_, key, value] = trigger.registers;
    let is_column = |register| instance.sources.get(register) == Some(&Source::Column);
    match () {
        () if trigger.checked[2] || is_column(value) || needed.contains(&value) => Grouping::Each,
        () if !needed.contains(&key) && !is_column(key) => Grouping::Once,
        () if trigger.age == Age::Delta && reads_triples(steps) => Grouping::OncePerNewKey,
        () => Grouping::OncePerKey,
    }
}

pub(super) fn mark_per_key(steps: &mut [Step], trigger: &Probe, instance: &Instance) {
    let is_of_key =
        |register: &Register| is_fixed(instance, *register) || trigger.registers[..2].contains(register);
    for step in steps {
        step.is_per_key = reads_and_writes(&step.operator).0.iter().all(is_of_key);
    }
}
