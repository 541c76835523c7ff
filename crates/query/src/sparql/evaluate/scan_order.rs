//! Chooses which of its two copies a whole predicate is read from.
//!
//! A term's text and its triples lie in its own partition, in the order of the ids. So reading by the end that is needed next
//! makes those look-ups local and sequential, and brings their repeats together.

use tessera_store::Order;

use crate::sparql::plan::{Match, Place, Step};
use crate::sparql::row::Var;

/// For the first pattern of `step`, should neither of its ends be bound. `rest` follows the step.
pub(super) fn scan_order(step: &Match, rest: &[Step]) -> Order {
    let ([subject, _, object], _) = &step.patterns[0];
    let ends = [subject, object].map(Place::variable);
    let in_pattern = |([subject, _, object], _): &([Place; 3], f64)| {
        [subject, object].into_iter().find_map(|place| order_of(ends, &[place.variable()?]))
    };
    let later_patterns = step.patterns[1..].iter().find_map(in_pattern);
    let in_step = |step: &Step| match step {
        Step::Decode(variables) => order_of(ends, variables),
        Step::Match(next) => next.patterns.iter().find_map(in_pattern),
        _ => step.plans().first()?.first().and_then(|first| match first {
            Step::Match(inner) => inner.patterns.iter().find_map(in_pattern),
            _ => None,
        }),
    };
    // Matches that differ only in a counted end are added up if they come together.
    let is_counted = ends.map(|end| end.is_some_and(|end| step.aggregated.contains(&end)));
    let by_kept_end = (is_counted == [true, false] && step.then.is_empty()).then_some(Order::ByObject);
    later_patterns
        .or(by_kept_end)
        .or_else(|| step.then.iter().chain(rest).find_map(in_step))
        .unwrap_or(Order::BySubject)
}

fn order_of(ends: [Option<Var>; 2], needed: &[Var]) -> Option<Order> {
    let is_needed = |(end, _): &(Option<Var>, Order)| end.is_some_and(|end| needed.contains(&end));
    ends.into_iter().zip([Order::BySubject, Order::ByObject]).find(is_needed).map(|(_, order)| order)
}
