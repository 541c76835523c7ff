//! Passes over a plan's finished steps. They mark what each step must keep, and where work can be shared or skipped.

use std::collections::BTreeSet;

use crate::{
    plan::{
        form::Register,
        instance::{Instance, Source},
        steps::{Action, Grouping, Probe, Side, Step, Trigger},
    },
    store::Age,
};

pub(super) type Registers = BTreeSet<Register>;

/// The registers that a step reads, the ones to sort its rows by first, and those that it writes.
fn reads_and_writes(action: &Action) -> (Vec<Register>, Vec<Register>) {
    let of_probe = |probe: &Probe, given| {
        let columns = (0..3).filter(|&it| probe.given[it] == given).map(|it| probe.registers[it]);
        Vec::from_iter(columns.chain(probe.born_before.filter(|_| given)))
    };
    match action {
        Action::Table(index) => (index.inputs.clone(), index.outputs.clone()),
        Action::Test(condition) => (condition.registers().into(), Vec::new()),
        Action::Lookup(probe) => {
            let table = probe.allowed.iter().flat_map(|index| index.inputs.clone());
            (of_probe(probe, true).into_iter().chain(table).collect(), of_probe(probe, false))
        }
        Action::Intersect { probes, .. } => {
            (probes.iter().flat_map(|probe| of_probe(probe, true)).collect(), of_probe(&probes[0], false))
        }
        Action::Count { probe, branch, fewest } => (
            of_probe(probe, true).into_iter().chain((*branch > 0).then_some(*fewest)).collect(),
            vec![*fewest],
        ),
        Action::Branch { fewest, .. } => (vec![*fewest], Vec::new()),
        Action::AddToIndex { key, outputs } => ([&key.equal[..], outputs].concat(), Vec::new()),
        Action::SearchIndex { key, outputs } => {
            let given = key.bounds.iter().flatten().map(|bound| bound.given);
            (key.equal.iter().copied().chain(given).collect(), outputs.clone())
        }
        Action::MakeTuple { columns, rule } => {
            (columns.iter().map(|column| column.object).chain([*rule]).collect(), vec![columns[0].subject])
        }
        Action::Compare { comparison, rule } => {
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
        let (reads, writes) = reads_and_writes(&step.action);
        let mut later = needed[step.next].clone();
        if let Action::Branch { steps, .. } = &step.action {
            steps.iter().for_each(|&branch| later.extend(&needed[branch]));
        }
        if let Action::Lookup(probe) = &mut step.action {
            probe.ignores_value = !probe.checked[2] && !later.contains(&probe.registers[2]);
        }
        if let Action::SearchIndex { outputs, .. } = &mut step.action {
            outputs.retain(|register| later.contains(register));
        }
        later.retain(|register| !writes.contains(register));
        for register in reads.into_iter().chain(later) {
            if !is_fixed(instance, register) && needed[position].insert(register) {
                step.row.push(register);
            }
        }
    }
    for position in 0..steps.len() {
        let step = &steps[position];
        steps[position].enough = enough(reads_and_writes(&step.action).1, after(step), steps, &needed);
    }
    needed
}

/// The position at which a match goes on from `step`, or from the whole intersection that it begins.
fn after(step: &Step) -> usize {
    if let Action::Intersect { after, .. } = step.action { after } else { step.next }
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
        let Some(step) = steps.get(from).filter(|step| !matches!(step.action, Action::Branch { .. })) else {
            return usize::MAX;
        };
        bound.extend(reads_and_writes(&step.action).1);
        from = after(step);
    }
    from
}

/// The side of the head that `value` goes to, if none of `steps` and nothing else in the head uses it.
fn only_side(value: Register, steps: &[Step], instance: &Instance) -> Option<Side> {
    let is_read = steps.iter().any(|step| reads_and_writes(&step.action).0.contains(&value));
    let &[head] = &instance.form.head[..] else { return None };
    match head.registers().map(|register| register == value) {
        _ if is_read => None,
        [true, false, false] => Some(Side::Subject),
        [false, false, true] => Some(Side::Object),
        _ => None,
    }
}

fn is_list(probe: &Probe) -> bool {
    probe.given == [true, true, false] && !probe.checked[2] && probe.allowed.is_none()
}

/// The last look-up is a factor if only the table and tests come after it, so that no row has to carry its values.
pub(super) fn mark_factor(steps: &mut [Step], instance: &Instance) -> Option<Side> {
    let last = steps.iter().rposition(|step| !matches!(step.action, Action::Table(_) | Action::Test(_)))?;
    let (Step { action: Action::Lookup(probe), .. }, later) = steps[last..].split_first_mut()? else {
        return None;
    };
    let side = only_side(probe.registers[2], later, instance).filter(|_| is_list(probe))?;
    probe.is_factor = true;
    Some(side)
}

pub(super) fn grouping(trigger: &Probe, steps: &[Step], needed: &Registers, instance: &Instance) -> Grouping {
    let [_, key, value] = trigger.registers;
    let has_lookup = steps.iter().any(|step| matches!(step.action, Action::Lookup(_)));
    let is_column = |register| instance.sources.get(register) == Some(&Source::Column);
    match () {
        () if trigger.checked[2] || is_column(value) => Grouping::Each,
        // Without a look-up to share, a key's entries would gain nothing by going together.
        () if has_lookup && only_side(value, steps, instance).is_some() => Grouping::SetPerKey,
        () if needed.contains(&value) => Grouping::Each,
        () if !needed.contains(&key) && !is_column(key) => Grouping::Once,
        () if trigger.age == Age::Delta && has_lookup => Grouping::OncePerNewKey,
        () => Grouping::OncePerKey,
    }
}

/// The set variable is the first that the trigger or a look-up binds to a list of values that only the head uses, or
/// that is `collected` at a position from which only the head does.
pub(super) fn mark_set(
    trigger: &Trigger,
    collected: Option<(usize, Register)>,
    steps: &mut [Step],
    instance: &Instance,
) -> Option<(Register, Side)> {
    let set_of = |probe: &Probe, steps: &[Step]| {
        Some((probe.registers[2], only_side(probe.registers[2], steps, instance)?))
    };
    let mut set = set_of(&trigger.probe, steps).filter(|_| trigger.grouping == Grouping::SetPerKey);
    let mut from = 0;
    for position in 0..steps.len() {
        if let Some((_, variable)) = collected.filter(|&(at, _)| at == position && set.is_none())
            && let Some(side) = only_side(variable, &steps[position..], instance)
        {
            (set, from, steps[position].collects) = (Some((variable, side)), position, true);
        }
        // What an intersection binds is checked by its other atoms, so it is never only for the head.
        let Action::Lookup(probe) = &steps[position].action else { continue };
        let found = set_of(probe, steps).filter(|_| set.is_none() && is_list(probe) && !probe.is_factor);
        if let Action::Lookup(probe) = &mut steps[position].action {
            (probe.is_set, set) = (found.is_some(), set.or(found));
        }
    }
    for step in &mut steps[from..] {
        if let Some(place) = step.row.iter().position(|&register| Some(register) == set.map(|set| set.0)) {
            step.row[place..].rotate_left(1);
            step.has_set = true;
        }
    }
    set
}

/// For each key, only one `first` term needs to be joined with all the second ones, which the steps after the `leading` do.
pub(super) fn mark_shared_key(first: Register, trigger: &mut Trigger, steps: &mut [Step], leading: usize) {
    // Nothing but the trigger is known of it, and the trigger brings the terms of each key together.
    let is_grouped = leading == 0 && trigger.probe.registers[2] == first && !trigger.probe.checked[2];
    if is_grouped {
        trigger.grouping = Grouping::OncePerKey;
    } else if trigger.grouping == Grouping::SetPerKey {
        trigger.grouping = Grouping::Each;
    }
    for step in &mut steps[leading..] {
        match &mut step.action {
            Action::Lookup(probe) | Action::Count { probe, .. } => probe.gathers = !is_grouped,
            Action::SearchIndex { .. } => {}
            _ => continue,
        }
        let place = step.row.iter().position(|&register| register == first).expect("the head needs it");
        step.row[place..].rotate_left(1);
        step.needs_one_row = true;
        return;
    }
}

/// Returns the plan's [leapfrog_step](Plan::leapfrog_step).
pub(super) fn mark_per_key(steps: &mut [Step], trigger: &Probe, instance: &Instance) -> Option<usize> {
    let is_of_key =
        |register: &Register| is_fixed(instance, *register) || trigger.registers[..2].contains(register);
    for step in steps.iter_mut().take_while(|step| !matches!(step.action, Action::Branch { .. })) {
        step.is_per_key = reads_and_writes(&step.action).0.iter().all(is_of_key);
    }
    let leads =
        |probe: &Probe| is_fixed(instance, probe.registers[0]) && probe.registers[1] == trigger.registers[1];
    steps
        .iter()
        .position(|step| step.is_per_key && matches!(&step.action, Action::Lookup(probe) if leads(probe)))
}
