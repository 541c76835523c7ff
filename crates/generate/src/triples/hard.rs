//! Hard nights: a triple or two whose consequences reach far into the old closure.
//!
//! A change depends only on its night's number, so any series of nights is valid and each can be
//! generated without knowing which others were hard.

use super::clique::giant_member;
use crate::plan::change::Hard;
use crate::plan::kind::Kind;
use crate::plan::{GIANTS, Graph};
use crate::term::{Lines, SAME_AS, SUB_CLASS_OF, Term};

/// A shallow class with over 100 million asserted instances in 3 billion triples.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct GiantClass {
    pub kind: Kind,
    pub name: &'static str,
    pub superclass: &'static str,
}

pub const GIANT_CLASSES: [GiantClass; 5] = [
    GiantClass { kind: Kind::Student, name: iri!(v:Student), superclass: iri!(v:Person) },
    GiantClass { kind: Kind::Publication, name: iri!(v:Publication), superclass: iri!(v:Document) },
    GiantClass { kind: Kind::Protein, name: iri!(v:Protein), superclass: iri!(v:Macromolecule) },
    GiantClass { kind: Kind::Variant, name: iri!(v:Variant), superclass: iri!(v:SequenceFeature) },
    GiantClass { kind: Kind::Specimen, name: iri!(v:Specimen), superclass: iri!(v:MaterialEntity) },
];

/// The member of each giant clique that a merge links.
pub const MERGED_POSITION: u64 = 2;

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
                out.add(reclassified(night).name, SUB_CLASS_OF, new_class(night));
                out.add(new_class(night), SUB_CLASS_OF, iri!(v:Entity));
            }
            Self::Merge => {
                let [left, right] = merged(night).map(|giant| giant_member(graph, giant, MERGED_POSITION));
                out.add(left, SAME_AS, right);
            }
        }
    }
}

/// The giant class that a change in `night` puts under [`new_class`], or takes from its superclass.
pub fn reclassified(night: u32) -> GiantClass {
    GIANT_CLASSES[night as usize % GIANT_CLASSES.len()]
}

pub fn new_class(night: u32) -> impl Term {
    (("<", iri!(v:), "GovernedByPolicy"), u64::from(night), ">")
}

/// The giant cliques that a merge in `night` joins.
pub fn merged(night: u32) -> [u64; 2] {
    [0, 1].map(|offset| (u64::from(night) + offset) % GIANTS)
}
