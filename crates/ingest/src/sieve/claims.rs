//! Finds the IRIs of a release that only erased terms link to by their predicates, and that have rows and are no classes.
//!
//! They are only counted. Another graph may link to one too, and a release cannot show that.

use std::collections::{HashMap, HashSet};

use serde::{Deserialize, Serialize};
use tessera_rdf::Chunk;
use tessera_rdf::erasure::{CLASS_SIGNS, leads_to_class};

use super::SAME_AS;

/// What is known of the IRIs that erased terms link to.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Claims(HashMap<u128, Claim>);

#[derive(Clone, Default, Serialize, Deserialize)]
struct Claim {
    predicates: HashSet<u128>,
    has_rows: bool,
    is_shared: bool,
}

impl Claims {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn nodes(&self) -> impl Iterator<Item = &u128> {
        self.0.keys()
    }

    pub fn merge(&mut self, other: Self) {
        for (node, Claim { predicates, has_rows, is_shared }) in other.0 {
            let claim = self.0.entry(node).or_default();
            claim.predicates.extend(predicates);
            claim.has_rows |= has_rows;
            claim.is_shared |= is_shared;
        }
    }

    /// Notes a link from an erased term.
    pub fn add(&mut self, [predicate, node]: [u128; 2]) {
        self.0.entry(node).or_default().predicates.insert(predicate);
    }

    /// Looks at the rows that are left of a `chunk`, whose terms are these `nodes`.
    pub fn weigh(&mut self, chunk: &Chunk, nodes: &[u128]) {
        let is_claimed = Vec::from_iter(nodes.iter().map(|it| self.0.contains_key(it)));
        for triple in &chunk.triples {
            let [subject, predicate, object] = triple.map(|at| at as usize);
            for place in [subject, object].into_iter().filter(|it| is_claimed[*it]) {
                let (claim, verb) =
                    (self.0.get_mut(&nodes[place]).expect("it is claimed"), chunk.terms.get(predicate));
                let is_sign = |(sign, class): (_, Option<_>)| {
                    sign == verb && class.is_none_or(|it| it == chunk.terms.get(object))
                };
                claim.has_rows |= place == subject || verb == SAME_AS;
                claim.is_shared |= match place == subject {
                    true => CLASS_SIGNS.into_iter().any(is_sign),
                    false => leads_to_class(verb) || claim.predicates.contains(&nodes[predicate]),
                };
            }
        }
    }

    /// Once all rows are weighed: those IRIs.
    pub fn unshared(&self) -> impl Iterator<Item = u128> {
        let unshared = self.0.iter().filter(|(_, it)| it.has_rows && !it.is_shared);
        unshared.map(|(node, _)| *node)
    }
}
