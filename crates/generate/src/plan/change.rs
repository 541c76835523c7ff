//! What can happen in a night beside its ordinary additions.

use std::str::FromStr;

/// A change that makes a night hard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Hard {
    /// A new class above a giant one: every old instance gets a new type.
    Ontology,
    /// A link between two giant cliques. Nights whose numbers differ by a multiple of six link the
    /// same two, and five different links join them all.
    Merge,
}

impl FromStr for Hard {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "ontology" => Ok(Self::Ontology),
            "merge" => Ok(Self::Merge),
            _ => Err("expected `ontology` or `merge`"),
        }
    }
}

/// Triples of the base that a night takes away. Which ones depends only on the night's number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Deletion {
    /// One in 200 at random: types, links of cliques, edges of the hierarchy and of the flood, and all else that has
    /// no blank node. No two of 200 successive nights choose the same triple.
    Random,
    /// The one triple that makes something a protein.
    Triple,
    /// One link of a giant clique that is a chain, which falls into two large parts.
    Link,
    /// The `rdfs:subClassOf` edge above a giant class.
    Schema,
    /// The classes of the sources of one cascade in 25. Its neighbours bring most of them back, some rounds later.
    Sources,
    /// The classes of all sources, and so the whole flood.
    Flood,
}

impl FromStr for Deletion {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "random" => Ok(Self::Random),
            "triple" => Ok(Self::Triple),
            "link" => Ok(Self::Link),
            "schema" => Ok(Self::Schema),
            "sources" => Ok(Self::Sources),
            "flood" => Ok(Self::Flood),
            _ => Err("expected `random`, `triple`, `link`, `schema`, `sources` or `flood`"),
        }
    }
}

/// One release of a source that is published as a whole, again and again.
#[derive(Clone, Copy, Debug)]
pub struct Release {
    /// The size of every release, to within ten triples.
    pub triples: u64,
    /// Counted from 0. Each differs from the one before in 1% of its triples.
    pub number: u32,
}
