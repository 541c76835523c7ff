//! Rewrites of a plain plan, each for rules of some shape.

use super::analysis::reads_and_writes;
use crate::plan::{
    steps::{Grouping, Head, Merge, Operator, Plan, Probe, Side, Step},
    template::Register,
};

/// Lets a variable that only one end of the head uses hold all its values at once, so that the steps run once for all.
///
/// There may be two such sets. One is the list that the last look-up finds, which no row has to carry. The other is the first
/// that the trigger or a look-up binds to a list, or that is `collected` at a position from which only the head uses it. Returns
/// that one's register, and the position from which it is a set.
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
        let Operator::Lookup(probe @ Probe { given: [true, true, false], checked: [.., false], .. }) =
            &steps[position].operator
        else {
            return None;
        };
        let (probe, side) = (probe.clone(), side_of(probe.registers[2], steps)?);
        let value = probe.registers[2];
        steps[position].operator = Operator::LookupSet(probe, side);
        Some((value, side))
    };

    let steps = &mut plan.steps;
    let last =
        steps.iter().rposition(|step| !matches!(step.operator, Operator::Table(_) | Operator::Filter(_)));
    let of_last = last.and_then(|last| take_list(steps, last)).map(|(_, side)| side);

    let mut carried = None;
    // Without a look-up to share, a key's entries would gain nothing by going together.
    if let Some(trigger) = plan.trigger.as_mut().filter(|it| may_carry && !it.probe.checked[2])
        && steps.iter().any(|step| step.operator.lookup().is_some())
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
            insert(steps, position, Operator::Collect(variable, side));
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

/// What jumped to the step at `position` now comes to the new one.
fn insert(steps: &mut Vec<Step>, position: usize, operator: Operator) {
    for step in &mut *steps {
        let jumps = match &mut step.operator {
            Operator::Intersect { after, .. } => std::slice::from_mut(after),
            Operator::Branch { steps, .. } => steps,
            _ => &mut [],
        };
        jumps.iter_mut().chain([&mut step.next]).filter(|to| **to > position).for_each(|to| *to += 1);
    }
    steps.insert(position, Step::new(operator, position + 1));
}

/// Has the rows for `step` that differ only in `register` merged, if they have it.
pub(super) fn merge_rows(step: &mut Step, register: Register, merge: Merge) {
    if let Some(place) = step.row.registers.iter().position(|&it| it == register) {
        step.row.registers[place..].rotate_left(1);
        step.row.merge = merge;
    }
}

/// For each shared key, only one `first` term needs to be joined with all the second ones, which the steps after the `leading` do.
pub(super) fn link_one_term_per_key(plan: &mut Plan, first: Register, leading: usize) {
    let trigger = plan.trigger.as_mut().expect("it has a body");
    // Nothing but the trigger is known of it, and the trigger brings the terms of each key together.
    let is_grouped = leading == 0 && trigger.probe.registers[2] == first && !trigger.probe.checked[2];
    if is_grouped {
        trigger.grouping = Grouping::OncePerKey;
    }
    for step in &mut plan.steps[leading..] {
        match &mut step.operator {
            Operator::Lookup(probe)
            | Operator::LookupAllowed(probe, _)
            | Operator::LookupSet(probe, _)
            | Operator::Count { probe, .. } => probe.gathers = !is_grouped,
            Operator::SearchIndex { .. } => {}
            _ => continue,
        }
        return merge_rows(step, first, Merge::KeepLeast);
    }
}

/// Makes a transitive rule's one look-up pay for the paths that it doubles.
pub(super) fn double_paths(plan: &mut Plan) {
    for step in &mut plan.steps {
        if let Operator::LookupSet(probe, side) = &step.operator {
            step.operator = Operator::DoublePaths(probe.clone(), *side);
        }
    }
}

impl Plan {
    /// The same plan, but each look-up before the last goes on only with its first match. `None` if that makes no difference,
    /// or if it is an intersection that finds the matches, most of whose proposals fail.
    pub fn with_first_matches(&self) -> Option<Self> {
        let mut plan = self.clone();
        let intersects = plan.steps.iter().any(|step| matches!(step.operator, Operator::Branch { .. }));
        let lookups = plan.steps.iter_mut().filter(|step| step.operator.lookup().is_some());
        let changed = lookups.rev().skip(1).map(|step| step.enough = step.next).count();
        (changed > 0 && !intersects).then_some(plan)
    }
}
