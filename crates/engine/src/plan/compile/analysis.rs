//! Passes over a plan's finished steps. They mark what each step must keep, and where work can be shared or skipped.

use std::collections::BTreeSet;

use crate::{
    plan::{
        instance::{Instance, Source},
        steps::{Grouping, Operator, Probe, Step},
        template::Register,
    },
    store::Age,
};

pub(super) type Registers = BTreeSet<Register>;

/// The registers that a step reads, the ones to sort its rows by first, and those that it writes.
pub(super) fn reads_and_writes(operator: &Operator) -> (Vec<Register>, Vec<Register>) {
    let of_probe = |probe: &Probe, given| {
        let columns = (0..3).filter(|&it| probe.given[it] == given).map(|it| probe.registers[it]);
        Vec::from_iter(columns.chain(probe.born_before.filter(|_| given)))
    };
    match operator {
        Operator::Table(index) => (index.inputs.clone(), index.outputs.clone()),
        Operator::Filter(condition) => (condition.registers().into(), Vec::new()),
        Operator::Lookup(probe) | Operator::LookupSet(probe, _) | Operator::DoublePaths(probe, _) => {
            (of_probe(probe, true), of_probe(probe, false))
        }
        Operator::LookupAllowed(probe, table) => {
            ([of_probe(probe, true), table.inputs.clone()].concat(), of_probe(probe, false))
        }
        Operator::Collect(register, _) => (vec![*register], Vec::new()),
        Operator::Intersect { probes, .. } => {
            (probes.iter().flat_map(|probe| of_probe(probe, true)).collect(), of_probe(&probes[0], false))
        }
        Operator::Count { probe, branch, fewest } => (
            of_probe(probe, true).into_iter().chain((*branch > 0).then_some(*fewest)).collect(),
            vec![*fewest],
        ),
        Operator::Branch { fewest, .. } => (vec![*fewest], Vec::new()),
        Operator::AddToIndex { key, outputs } => ([&key.equal[..], outputs].concat(), Vec::new()),
        Operator::SearchIndex { key, outputs } => {
            let given = key.bounds.iter().flatten().map(|bound| bound.given);
            (key.equal.iter().copied().chain(given).collect(), outputs.clone())
        }
        Operator::MakeTuple { columns, rule } => {
            (columns.iter().map(|column| column.object).chain([*rule]).collect(), vec![columns[0].subject])
        }
        Operator::Compare { comparison, rule } => {
            (comparison.sides.iter().rev().flatten().chain([rule]).copied().collect(), Vec::new())
        }
    }
}

fn is_fixed(instance: &Instance, register: Register) -> bool {
    instance.sources.get(register) == Some(&Source::Fixed)
}

/// Works out, from the head backwards, which registers each step needs. Returns those, and last the head's.
pub(super) fn mark_needs(steps: &mut [Step], concluded: Registers, instance: &Instance) -> Vec<Registers> {
    let mut needed = vec![Registers::new(); steps.len()];
    needed.push(concluded);
    for (position, step) in steps.iter_mut().enumerate().rev() {
        let (reads, writes) = reads_and_writes(&step.operator);
        let mut later = needed[step.next].clone();
        if let Operator::Branch { steps, .. } = &step.operator {
            steps.iter().for_each(|&branch| later.extend(&needed[branch]));
        }
        if let Operator::Lookup(probe) = &mut step.operator {
            probe.ignores_value = !probe.checked[2] && !later.contains(&probe.registers[2]);
        }
        if let Operator::SearchIndex { outputs, .. } = &mut step.operator {
            outputs.retain(|register| later.contains(register));
        }
        later.retain(|register| !writes.contains(register));
        for register in reads.into_iter().chain(later) {
            if !is_fixed(instance, register) && needed[position].insert(register) {
                step.row.registers.push(register);
            }
        }
    }
    for position in 0..steps.len() {
        let step = &steps[position];
        steps[position].enough = enough(reads_and_writes(&step.operator).1, after(step), steps, &needed);
    }
    needed
}

/// The position at which a match goes on from `step`, or from the whole intersection that it begins.
fn after(step: &Step) -> usize {
    if let Operator::Intersect { after, .. } = step.operator { after } else { step.next }
}

/// The first position from `from` on that needs neither the `bound` registers nor any that the steps on the way bind.
pub(super) fn enough(
    mut bound: Vec<Register>,
    mut from: usize,
    steps: &[Step],
    needed: &[Registers],
) -> usize {
    while bound.iter().any(|register| needed[from].contains(register)) {
        // Beyond a branch, a position does not tell which steps a match has come through.
        let Some(step) = steps.get(from).filter(|step| !matches!(step.operator, Operator::Branch { .. }))
        else {
            return usize::MAX;
        };
        bound.extend(reads_and_writes(&step.operator).1);
        from = after(step);
    }
    from
}

/// For a trigger whose values are no set.
pub(super) fn grouping(trigger: &Probe, steps: &[Step], needed: &Registers, instance: &Instance) -> Grouping {
    let [_, key, value] = trigger.registers;
    let has_lookup = steps.iter().any(|step| step.operator.lookup().is_some());
    let is_column = |register| instance.sources.get(register) == Some(&Source::Column);
    match () {
        () if trigger.checked[2] || is_column(value) || needed.contains(&value) => Grouping::Each,
        () if !needed.contains(&key) && !is_column(key) => Grouping::Once,
        () if trigger.age == Age::Delta && has_lookup => Grouping::OncePerNewKey,
        () => Grouping::OncePerKey,
    }
}

/// Returns the trigger's [`leapfrog_step`](crate::plan::Trigger::leapfrog_step).
pub(super) fn mark_per_key(steps: &mut [Step], trigger: &Probe, instance: &Instance) -> Option<usize> {
    let is_of_key =
        |register: &Register| is_fixed(instance, *register) || trigger.registers[..2].contains(register);
    for step in steps.iter_mut().take_while(|step| !matches!(step.operator, Operator::Branch { .. })) {
        step.is_per_key = reads_and_writes(&step.operator).0.iter().all(is_of_key);
    }
    let leads =
        |probe: &Probe| is_fixed(instance, probe.registers[0]) && probe.registers[1] == trigger.registers[1];
    steps.iter().position(|step| step.is_per_key && step.operator.lookup().is_some_and(leads))
}
