//! Hard nights: a triple or two whose consequences reach far into the old closure.
//!
//! A change depends only on its night's number, so any series of nights is valid and each can be
//! generated without knowing which others were hard.

use super::clique::giant_member;
use crate::plan::change::Hard;
use crate::plan::kind::Kind;
use crate::plan::{GIANTS, Graph};
use crate::term::{Lines, SAME_AS, SUB_CLASS_OF, Term};

/// The shallow classes with over 100 million asserted instances in 3 billion triples.
pub const GIANT_CLASSES: [(Kind, &str); 5] = [
    (Kind::Student, iri!(v:Student)),
    (Kind::Publication, iri!(v:Publication)),
    (Kind::Protein, iri!(v:Protein)),
    (Kind::Variant, iri!(v:Variant)),
    (Kind::Specimen, iri!(v:Specimen)),
];

impl Hard {
    pub(crate) fn triples(self) -> u64 {
        match self {
            Self::Ontology => 2,
            Self::Merge => 1,
        }
    }

    pub(crate) fn write(self, graph: &Graph, night: u32, out: &mut Lines) {
        match self {
            Self::Ontology => {
                out.add(reclassified(night).1, SUB_CLASS_OF, new_class(night));
                out.add(new_class(night), SUB_CLASS_OF, iri!(v:Entity));
            }
            Self::Merge => {
                let [left, right] = merged(night).map(|giant| giant_member(graph, giant, 2));
                out.add(left, SAME_AS, right);
            }
        }
    }
}

/// The giant class that an ontology change in `night` puts under [`new_class`].
pub fn reclassified(night: u32) -> (Kind, &'static str) {
    GIANT_CLASSES[night as usize % GIANT_CLASSES.len()]
}

pub fn new_class(night: u32) -> impl Term {
    (("<", iri!(v:), "GovernedByPolicy"), u64::from(night), ">")
}

/// The giant cliques that a merge in `night` joins.
pub fn merged(night: u32) -> [u64; 2] {
    [0, 1].map(|offset| (u64::from(night) + offset) % GIANTS)
}
