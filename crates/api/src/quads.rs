//! Sources of several graphs. Such a source has a plain name, and records have an IRI for that in the place of their one graph.

use serde::{Deserialize, Serialize};

use crate::Source;

const PREFIX: &str = "urn:tessera:source:";

/// The graphs of a release of quads, by their IRIs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReleasedGraphs {
    /// Those that it has rows for. Its source owns them.
    pub named: Vec<String>,
    /// Those that its source owned until then, and that it empties.
    pub emptied: Vec<String>,
}

/// The IRI that stands for the source with this `name`. That of a graph names the source of that one graph.
pub fn source_iri(name: &str) -> Result<String, String> {
    match name.contains(':') || name == "default" {
        true => Ok(name.to_owned()),
        false if !name.is_empty() && name.bytes().all(|it| it.is_ascii_alphanumeric() || b"._-".contains(&it)) => {
            Ok(format!("{PREFIX}{name}"))
        }
        false => Err("a source's name has only ASCII letters, digits, `.`, `_` and `-`, or is the IRI of its one graph".into()),
    }
}

/// The name of the source of quads that an `iri` stands for, if it does.
pub fn source_of_quads(iri: &str) -> Option<&str> {
    iri.strip_prefix(PREFIX)
}

impl Source {
    /// Its graphs, if it is a release of quads.
    pub fn released_graphs(&self) -> Option<&ReleasedGraphs> {
        self.delivery.as_ref()?.graphs.as_ref()
    }

    /// The IRIs of all that such a release may change.
    pub fn graphs_of_quads(&self) -> impl Iterator<Item = &String> + Clone {
        self.released_graphs().into_iter().flat_map(|it| it.named.iter().chain(&it.emptied))
    }
}
