//! Sources of several graphs. Such a source has a plain name, and records have an IRI for that in the place of their one graph.

use std::sync::{Arc, Mutex, PoisonError, Weak};

use serde::{Deserialize, Deserializer, Serialize};

use crate::Source;

const PREFIX: &str = "urn:tessera:source:";
/// So many lists of graphs are looked through for an equal one.
const SHARED_LISTS_MAX: usize = 64;

/// The graphs of a release of quads, by their IRIs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReleasedGraphs {
    /// Those that it has rows for. Its source owns them.
    #[serde(deserialize_with = "shared")]
    pub named: Arc<[String]>,
    /// Those that its source owned until then, and that it empties.
    pub emptied: Vec<String>,
}

/// A list that is in memory already, if one is equal. Nearly every release of a source has the same, and a node reads each record several times.
fn shared<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Arc<[String]>, D::Error> {
    static RECENT: Mutex<Vec<Weak<[String]>>> = Mutex::new(Vec::new());
    let list = Vec::<String>::deserialize(deserializer)?;
    let mut recent = RECENT.lock().unwrap_or_else(PoisonError::into_inner);
    recent.retain(|it| it.strong_count() > 0);
    if let Some(known) = recent.iter().rev().filter_map(Weak::upgrade).find(|it| **it == *list) {
        return Ok(known);
    }
    if recent.len() == SHARED_LISTS_MAX {
        recent.remove(0);
    }
    let list = Arc::from(list);
    recent.push(Arc::downgrade(&list));
    Ok(list)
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

#[test]
fn records_that_are_read_share_an_equal_list_of_graphs() {
    use serde::de::{IntoDeserializer, value::Error};
    let read = |iri| shared(IntoDeserializer::<Error>::into_deserializer(vec![iri])).unwrap();
    let [first, other, again] = ["x:a", "x:b", "x:a"].map(read);
    assert!(Arc::ptr_eq(&first, &again) && *other == ["x:b"]);
}
