//! A set of facts, sorted three ways so that the matches of any pattern lie side by side.

use crate::{Term, Triple};

/// The terms that a fact must have; `None` matches any.
pub(crate) type Pattern = [Option<Term>; 3];

#[derive(Default)]
pub(crate) struct TripleSet {
    /// Order `n` holds each fact rotated to start at position `n`: spo, pos and osp.
    orders: [Vec<Triple>; 3],
}

impl TripleSet {
    /// The set of `facts`, which must not repeat.
    pub fn new(facts: &[Triple]) -> Self {
        let order = |start| {
            let mut order: Vec<Triple> = facts.iter().map(|&fact| rotate(fact, start)).collect();
            order.sort_unstable_by_key(sort_key);
            order
        };
        Self { orders: [0, 1, 2].map(order) }
    }

    /// Adds `other`, which must have no fact in common with these.
    pub fn extend(&mut self, other: &Self) {
        for (order, more) in self.orders.iter_mut().zip(&other.orders) {
            order.extend(more);
            // This sort notices the two sorted runs, and only merges them.
            order.sort_by_key(sort_key);
        }
    }

    /// Removes and returns the facts that are `unwanted`, which must not depend on the order of their terms.
    pub fn extract(&mut self, unwanted: impl Fn(Triple) -> bool) -> Vec<Triple> {
        let [spo, pos, osp] = &mut self.orders;
        pos.retain(|&fact| !unwanted(fact));
        osp.retain(|&fact| !unwanted(fact));
        spo.extract_if(.., |fact| unwanted(*fact)).collect()
    }

    /// The facts that match. Their number is known without reading them.
    pub fn matching(&self, pattern: Pattern) -> impl ExactSizeIterator<Item = Triple> + use<'_> {
        // The order in which the given terms come first.
        let start = match pattern {
            [None, Some(_), _] => 1,
            [_, None, Some(_)] => 2,
            _ => 0,
        };
        let bound = |any| sort_key(&rotate(pattern.map(|term| term.unwrap_or(any)), start));
        let (least, greatest) = (bound(Term::MIN), bound(Term::MAX));
        let order = &self.orders[start];
        let from = order.partition_point(|fact| sort_key(fact) < least);
        let to = order.partition_point(|fact| sort_key(fact) <= greatest);
        order[from..to].iter().map(move |&fact| rotate(fact, 3 - start))
    }

    pub fn into_vec(self) -> Vec<Triple> {
        let [spo, ..] = self.orders;
        spo
    }
}

fn rotate(fact: Triple, start: usize) -> Triple {
    [0, 1, 2].map(|position| fact[(start + position) % 3])
}

/// Orders facts as arrays are ordered, only faster.
fn sort_key(&[a, b, c]: &Triple) -> u128 {
    u128::from(a) << 64 | u128::from(b) << 32 | u128::from(c)
}
