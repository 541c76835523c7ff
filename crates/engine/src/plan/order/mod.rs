//! Chooses the order in which a delta rule joins its atoms, by estimated cost.
//!
//! From each possible start it goes on greedily with the atom that leaves the fewest rows, and the cheapest outcome
//! wins. Four things shape the cost:
//! - A look-up by the term whose partition the row is in needs no message. Any other is several times dearer.
//! - A variable that nothing later uses is projected away, and rows that then look alike become one.
//! - Rows that differ only in a variable of the head travel as one, with a set of values.
//! - If several atoms constrain the next variable, the body has a cycle. Then each row takes its values from the atom that
//!   has the fewest for it, and the others check them, which keeps the work within the worst-case size of the result.
//!
//! The arithmetic is exactly rounded, so all workers come to the same order.

mod index;
mod pairing;
mod rows;
mod search;
mod stages;

use tessera_store::Order;

use self::search::Search;
pub(super) use self::stages::{Access, IndexedStar, JoinOrder, Operation, Stage};
use super::{
    estimate::Estimate,
    instance::Instance,
    joins::Task,
    planner::Planner,
    template::{Atom, Shape},
};
use crate::state::Age;

/// The cost of starting from the delta is the best known. So another start must seem this many times cheaper: the first if
/// degrees have been measured, and else the second.
const MARGINS: [f64; 2] = [1.5, 16.0];
/// A rule that [pairs terms](pairing) would read a merged term's values for each of its keys. So it starts from the values, unless those
/// are this many times more.
const KEY_START_MARGIN: f64 = 16.0;
/// The atoms that are tried as a start: the delta, and this many of the smallest.
const STARTS_MAX: usize = 8;
/// A long body gets fewer, so that their number times its atoms stays within this.
const START_ATOMS_MAX: usize = 96;

/// `None` if there is no data atom.
pub(super) fn choose(
    task @ Task { instance, delta_rule }: &Task,
    estimates: &[Estimate],
    planner: Planner,
) -> Option<JoinOrder> {
    let (template, mut starts) = (&instance.template, Vec::from_iter(0..instance.template.leading_atoms()));
    if let (Shape::Star { first, .. }, false) = (template.shape, delta_rule.starts_with_delta) {
        starts.retain(|&atom| template.data[atom].registers().contains(&first));
    }
    let matches =
        |atom: &usize| estimates[*atom].ends.iter().fold(estimates[*atom].triples, |n, end| n * end.share);
    if let (Some(pairing), false) = (&template.pairing, delta_rule.starts_with_delta) {
        let is_for_values = |atom: &usize| pairing.value_atoms.contains(atom);
        let fewest = starts.iter().filter(|it| is_for_values(it)).map(matches).fold(f64::INFINITY, f64::min);
        starts.retain(|atom| is_for_values(atom) || matches(atom) * KEY_START_MARGIN < fewest);
    }
    starts.sort_by(|a, b| {
        (Some(*a) != delta_rule.delta)
            .cmp(&(Some(*b) != delta_rule.delta))
            .then(matches(a).total_cmp(&matches(b)))
    });
    starts.truncate(1 + (START_ATOMS_MAX / template.data.len().max(1)).clamp(1, STARTS_MAX));
    if delta_rule.starts_with_delta || matches!(template.shape, Shape::Chain { .. }) {
        starts.retain(|&atom| atom == delta_rule.delta.unwrap_or(0));
    }
    let is_all_new = delta_rule.delta.is_none_or(|delta| delta_rule.ages[delta] == Age::All);
    let mut best: Option<JoinOrder> = None;
    for atom in starts {
        let margin = if is_all_new || Some(atom) == delta_rule.delta {
            1.0
        } else {
            MARGINS[usize::from(estimates.len() <= 2)]
        };
        let orders = if delta_rule.seeks_reasons || delta_rule.is_early {
            vec![Order::BySubject]
        } else {
            start_orders(instance, template.data[atom])
        };
        for order in orders {
            let mut found = Search::start(task, estimates, planner, (atom, order)).finish();
            found.cost *= margin;
            best = best.filter(|best| best.cost <= found.cost).or(Some(found));
        }
    }
    best
}

/// The orders in which a first atom may be read. If it has a constant, it is read by that, and so costs only its matches.
///
/// The exception is a join whose objects a schema lists. Such rules are few, so they can afford a scan by subject, which
/// saves shipping.
fn start_orders(instance: &Instance, atom: Atom) -> Vec<Order> {
    let template = &instance.template;
    let is_listed =
        |register| instance.is_column(register) && (template.schema.is_empty() || template.data.len() == 1);
    match () {
        () if instance.is_fixed(atom.subject) => vec![Order::BySubject],
        () if instance.is_fixed(atom.object) => vec![Order::ByObject],
        () if is_listed(atom.subject) => vec![Order::BySubject],
        () if is_listed(atom.object) => vec![Order::ByObject],
        () => vec![Order::BySubject, Order::ByObject],
    }
}
