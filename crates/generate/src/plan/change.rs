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
