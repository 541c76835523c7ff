//! Finds on which side of its axiom a class expression stands. Rules read most kinds of expression on one side only.
//!
//! Only asserted triples count, since rules derive `rdfs:subClassOf` for the parts of an expression. The search goes from each
//! expression up to its axiom, and never through the members of a class. So its cost does not grow with the data.

use std::collections::BTreeSet;

use tessera_rdf::Kind;
use tessera_store::Id;

use super::iri;
use crate::error::Result;
use crate::{Closure, View};

/// An expression may be shared, but seldom is.
const PARENTS_MAX: usize = 8;
/// The other members of a list are each a step on the way up.
const STEPS_MAX: usize = 200;

/// Of `rdfs:subClassOf`, or of what an axiom means.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Side {
    Subclass,
    Superclass,
}

/// What a triple says of the expression, or the cell of a list, that is its subject or object.
#[derive(Clone, Copy, PartialEq)]
enum Role {
    On(Side),
    OnBothSides,
    /// It is in the list from the subject on.
    Listed,
    /// It stands where the subject does.
    Part,
    /// It stands opposite the subject.
    NegatedPart,
    /// An annotation repeats it.
    Quoted,
}

const SUBJECT: usize = 0;
const OBJECT: usize = 2;

const ROLES: [(usize, &str, Role); 20] = [
    (OBJECT, "rdfs:subClassOf", Role::On(Side::Superclass)),
    (OBJECT, "owl:equivalentClass", Role::OnBothSides),
    (OBJECT, "rdf:first", Role::Listed),
    (OBJECT, "rdf:rest", Role::Listed),
    (OBJECT, "owl:intersectionOf", Role::Part),
    (OBJECT, "owl:unionOf", Role::Part),
    (OBJECT, "owl:someValuesFrom", Role::Part),
    (OBJECT, "owl:allValuesFrom", Role::Part),
    (OBJECT, "owl:onClass", Role::NegatedPart),
    (OBJECT, "owl:complementOf", Role::NegatedPart),
    (OBJECT, "rdfs:domain", Role::On(Side::Superclass)),
    (OBJECT, "rdfs:range", Role::On(Side::Superclass)),
    (OBJECT, "owl:disjointWith", Role::On(Side::Subclass)),
    (OBJECT, "owl:members", Role::On(Side::Subclass)),
    (OBJECT, "owl:disjointUnionOf", Role::OnBothSides),
    (OBJECT, "owl:annotatedTarget", Role::Quoted),
    (SUBJECT, "rdfs:subClassOf", Role::On(Side::Subclass)),
    (SUBJECT, "owl:equivalentClass", Role::OnBothSides),
    (SUBJECT, "owl:disjointWith", Role::On(Side::Subclass)),
    (SUBJECT, "owl:hasKey", Role::On(Side::Subclass)),
];

/// Those of all the triples that decide where an expression stands.
pub(super) fn predicates() -> [&'static str; ROLES.len()] {
    ROLES.map(|(_, name, _)| name)
}

impl Side {
    fn opposite(self) -> Self {
        if self == Self::Subclass { Self::Superclass } else { Self::Subclass }
    }
}

impl Closure {
    /// Whether each of `expressions`, a key of the asserted view, stands on its side in some axiom.
    ///
    /// One with an IRI defines that class, and so stands on both. One that is in no other axiom is the class of an individual.
    pub(super) fn stand_on(&self, expressions: &[(Id, Side)]) -> Result<Vec<bool>> {
        if expressions.is_empty() {
            return Ok(Vec::new());
        }
        let predicates = predicates().map(iri);
        let keys = self.keys(View::Asserted, &predicates.each_ref().map(String::as_bytes))?;
        let roles =
            Vec::from_iter(ROLES.iter().zip(keys).filter_map(|(&(at, _, role), key)| Some((at, key?, role))));
        let mut stands = Vec::from_iter(expressions.iter().map(|(it, _)| it.kind() == Kind::Iri));
        // For each expression by its position, a term around it and the side that would be needed of that.
        let mut waiting = Vec::from_iter(expressions.iter().copied().enumerate());
        let mut seen = BTreeSet::from_iter(waiting.clone());
        for _ in 0..STEPS_MAX {
            waiting.retain(|&(position, _)| !stands[position]);
            if waiting.is_empty() {
                break;
            }
            let patterns = waiting.iter().flat_map(|&(_, (term, _))| {
                roles.iter().map(move |&(at, predicate, _)| {
                    [(at == SUBJECT).then_some(term), Some(predicate), (at == OBJECT).then_some(term)]
                })
            });
            let found = self.triples(View::Asserted, &Vec::from_iter(patterns), Some(PARENTS_MAX))?;
            let mut found = found.into_iter();
            for (position, (_, side)) in std::mem::take(&mut waiting) {
                let mut is_used = false;
                for (&(.., role), triples) in roles.iter().zip(&mut found) {
                    is_used |= !triples.is_empty();
                    let parent_side = match role {
                        Role::Listed | Role::Part => side,
                        Role::NegatedPart => side.opposite(),
                        _ => {
                            stands[position] |=
                                !triples.is_empty() && [Role::On(side), Role::OnBothSides].contains(&role);
                            continue;
                        }
                    };
                    for [parent, ..] in triples {
                        stands[position] |= role != Role::Listed && parent.kind() == Kind::Iri;
                        waiting.extend(Some((position, (parent, parent_side))).filter(|it| seen.insert(*it)));
                    }
                }
                stands[position] |= !is_used && side == Side::Superclass;
            }
        }
        // What is still open is rather listed than left out.
        waiting.into_iter().for_each(|(position, _)| stands[position] = true);
        Ok(stands)
    }
}
