//! Rewrites of a plain plan, each for rules of some shape.

use std::ops::Range;

use super::analysis::{reads_and_writes, reads_triples};
use crate::plan::{
    instance::Instance,
    steps::{Grouping, Head, Intersection, Merge, Operator, Plan, Probe, RowLayout, Side, Step, Take},
    template::Register,
};

/// A bundle pays only if the table pairs each of its members with at most so many values, on average.
const PAIRED_VALUES_MAX: f64 = 4.0;

/// Lets a variable that only one end of the head uses hold all its values at once, so that the steps run once for all.
///
/// A plan has up to two such sets. One is the matches of its last look-up, which never have to be shipped. The other is
/// *carried* by the rows: the first suitable variable that the trigger or a look-up binds, or else the `collected` one from its
/// position on. Returns the register of the carried set, and the position from which it is a set.
pub(super) fn take_sets(
    plan: &mut Plan,
    collected: Option<(usize, Register)>,
    may_carry: bool,
) -> Option<(Register, usize)> {
    let Head::Triples(head) = &plan.head else { return None };
    let &[atom] = &head[..] else { return None };
    let side_of = |value: Register, steps: &[Step]| match atom.registers().map(|register| register == value) {
        _ if steps.iter().any(|step| reads_and_writes(&step.operator).0.contains(&value)) => None,
        [true, false, false] => Some(Side::Subject),
        [false, false, true] => Some(Side::Object),
        _ => None,
    };
    let take_list = |steps: &mut [Step], position: usize| {
        let Operator::Lookup(
            Probe { given: [true, true, false], checked: [.., false], registers, .. },
            Take::Each,
        ) = steps[position].operator
        else {
            return None;
        };
        let side = side_of(registers[2], steps)?;
        if let Operator::Lookup(_, take) = &mut steps[position].operator {
            *take = Take::AsSet(side);
        }
        Some((registers[2], side))
    };

    let steps = &mut plan.steps;
    let last =
        steps.iter().rposition(|step| !matches!(step.operator, Operator::Table(_) | Operator::Filter(_)));
    let of_last = last.and_then(|last| take_list(steps, last)).map(|(_, side)| side);

    let mut carried = None;
    // A set only pays if there is a look-up that it can share.
    if let Some(trigger) = plan.trigger.as_mut().filter(|it| may_carry && !it.probe.checked[2])
        && reads_triples(steps)
        && let Some(side) = side_of(trigger.probe.registers[2], steps)
    {
        trigger.grouping = Grouping::SetPerKey(side);
        carried = Some((trigger.probe.registers[2], side, 0));
    }
    for position in (0..steps.len()).filter(|_| may_carry) {
        if carried.is_some() {
            break;
        } else if let Some((_, variable)) = collected.filter(|&(at, _)| at == position)
            && let Some(side) = side_of(variable, &steps[position..])
        {
            steps.insert(position, Step::new(Operator::Collect(variable, side)));
            carried = Some((variable, side, position + 1));
        } else {
            carried = take_list(steps, position).map(|(value, side)| (value, side, position + 1));
        }
    }
    plan.carried_set = carried.map(|(_, side, _)| side);
    let shared = of_last.or(plan.carried_set)?;
    plan.head = Head::Product { atom, shared, other_is_set: of_last.is_some() && carried.is_some() };
    carried.map(|(register, _, from)| (register, from))
}

/// Has the rows for each of `steps` that differ only in the `set` variable united, if they have it.
pub(super) fn unite_rows(steps: &mut [Step], set: Register) {
    for step in steps {
        merge_rows(&mut step.row, set, Merge::Unite);
        if let Operator::Intersect(intersection) = &mut step.operator {
            intersection.visits.iter_mut().for_each(|visit| merge_rows(&mut visit.row, set, Merge::Unite));
        }
    }
}

/// Has the rows that differ only in `register` merged, if they have it.
pub(super) fn merge_rows(row: &mut RowLayout, register: Register, merge: Merge) {
    if let Some(place) = row.registers.iter().position(|&it| it == register) {
        row.registers[place..].rotate_left(1);
        row.merge = merge;
    }
}

/// Makes sure that rows are shipped to `position`, so that duplicates meet there. A look-up that lacks its predicate or
/// its key ships them anyway.
pub(super) fn gather(steps: &mut Vec<Step>, position: usize) {
    if let Some(&probe @ Probe { given: [true, true, _], .. }) = steps[position].operator.probes().first() {
        steps.insert(position, Step::new(Operator::Gather(probe.clone())));
    }
}

/// For each shared key, it is enough to join one `first` term with all the second ones. So the rows for a key must meet
/// after the `leading` steps, which bind that term. Returns the position at which they do.
pub(super) fn meet_by_shared_key(plan: &mut Plan, first: Register, leading: usize) -> Option<usize> {
    let is_about_second = |step: &Step| {
        use Operator::{Gather, Intersect, Lookup, SearchIndex};
        matches!(step.operator, Gather(_) | Intersect(_) | Lookup(..) | SearchIndex { .. })
    };
    let position = leading + plan.steps[leading..].iter().position(is_about_second)?;
    let trigger = plan.trigger.as_mut().expect("it has a body");
    // If only the trigger binds the first term, then it reads the terms of each key together, and can take just one.
    if leading == 0 && trigger.probe.registers[2] == first && !trigger.probe.checked[2] {
        trigger.grouping = Grouping::OncePerKey;
    } else {
        gather(&mut plan.steps, position);
    }
    Some(position)
}

/// Has the rows meet before each look-up, up to the one that binds `second`. Returns how many steps that makes.
pub(super) fn gather_until(steps: &mut Vec<Step>, second: Register) -> usize {
    let until = |steps: &[Step]| {
        let binds = |step: &Step| reads_and_writes(&step.operator).1.contains(&second);
        1 + steps.iter().position(binds).expect("no leading atom binds it")
    };
    (0..until(steps)).rev().for_each(|position| gather(steps, position));
    until(steps)
}

/// Of the rows that come to the first of a star's `steps`, and for which those would look up the same, keeps the one with the least `first` term.
/// A step that costs little for each row keeps them all.
pub(super) fn keep_one_row_per_key(steps: &mut [Step], first: Register, instance: &Instance) {
    match &steps[0].operator {
        Operator::Compare { comparison, .. } if comparison.is_loose() => return,
        Operator::SearchIndex { key, .. } if key.found_max < usize::MAX => return,
        _ => {}
    }
    let searches = steps.iter().filter(|step| match &step.operator {
        Operator::Filter(_) | Operator::MakeTuple { .. } | Operator::AbsentIfLoop(_) => false,
        Operator::Compare { comparison, .. } => !comparison.is_loose(),
        _ => true,
    });
    let key = Vec::from_iter(searches.flat_map(|step| reads_and_writes(&step.operator).0));
    let is_carried = |register: &Register| !key.contains(register) && !instance.is_column(*register);
    let row = &mut steps[0].row;
    row.registers.sort_by_key(|register| is_carried(register).then_some(*register != first));
    row.merge = Merge::KeepLeast(row.registers.iter().copied().filter(is_carried).count());
}

/// Has the one look-up of a transitive rule read all paths, for as long as there is credit for doubling them.
pub(super) fn double_paths(plan: &mut Plan) {
    for step in &mut plan.steps {
        if let Operator::Lookup(_, take) = &mut step.operator
            && let Take::AsSet(side) = *take
        {
            *take = Take::DoubledPaths(side);
        }
    }
}

/// Has the steps take only triples that are asserted, or older than the trigger's. Its birth goes in the register `birth`.
pub(super) fn take_older(plan: &mut Plan, birth: Register) {
    plan.trigger.as_mut().expect("it starts from the given triples").birth = Some(birth);
    for step in &mut plan.steps {
        if let Operator::Lookup(_, take) | Operator::Intersect(Intersection { take, .. }) = &mut step.operator
        {
            *take = Take::Older(birth);
        }
    }
}

/// Lets a trigger's values travel as one set, if only the table reads them, and does so after a second look-up. A thing that
/// loses a neighbour has many classes in doubt, and asks each other neighbour about them all at once.
///
/// Returns the register of the set, and the steps for which it is one.
pub(super) fn bundle(plan: &mut Plan, instance: &Instance) -> Option<(Register, Range<usize>)> {
    let member = plan.trigger.as_ref()?.probe.registers[2];
    let is_lookup = |step: &Step| matches!(step.operator, Operator::Gather(_) | Operator::Lookup(..));
    let is_at_hand = |step: &Step| matches!(step.operator, Operator::Table(_) | Operator::Filter(_));
    let reads_member = |step: &Step| reads_and_writes(&step.operator).0.contains(&member);
    let first = plan.steps.iter().position(|step| !is_at_hand(step))?;
    let last = (first + plan.steps[first..].iter().position(reads_member)?).checked_sub(1)?;
    (first < last && plan.steps[first..last].iter().all(|it| is_lookup(it) || is_at_hand(it)))
        .then_some(())?;

    let [lookup, check] = plan.steps.get_disjoint_mut([last, last + 1]).ok()?.map(|step| &mut step.operator);
    let (
        Operator::Lookup(probe @ Probe { given: [true, true, false], checked: [.., false], .. }, take),
        Operator::Table(check),
    ) = (lookup, check)
    else {
        return None;
    };
    let (outputs, inputs): (Vec<_>, Vec<_>) = check.inputs.iter().partition(|&&it| it == probe.registers[2]);
    let pairs_max = PAIRED_VALUES_MAX * instance.distinct(inputs.clone());
    let table = (!outputs.is_empty())
        .then(|| instance.index(inputs, outputs))
        .filter(|it| it.rows as f64 <= pairs_max)?;
    let birth = if let Take::Older(birth) = take { Some(*birth) } else { None };
    *take = Take::Paired { table, member, birth };
    plan.steps.insert(first, Step::new(Operator::Bundle(member)));
    plan.carried_set = Some(Side::Object);
    Some((member, first..last + 2))
}

impl Plan {
    /// A quicker plan that may miss matches, and then [says so](crate::plan::CUT_SHORT): each look-up but the last goes on with only a few
    /// of many. `None` if there is no such look-up. Also `None` if the plan has an intersection, since most of what that proposes fails.
    pub fn with_first_matches(&self) -> Option<Self> {
        let mut plan = matches!(self.head, Head::Triples(_)).then(|| self.clone())?;
        let intersects = plan.steps.iter().any(|step| matches!(step.operator, Operator::Intersect(_)));
        let probes = plan.steps.iter_mut().filter_map(|step| match &mut step.operator {
            Operator::Lookup(probe, _) => Some(probe),
            _ => None,
        });
        let changed = probes.rev().skip(1).map(|probe| probe.tries_few = true).count();
        (changed > 0 && !intersects).then_some(plan)
    }
}
