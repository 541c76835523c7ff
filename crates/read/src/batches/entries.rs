//! What the filter needs, beside a person's names, to keep that person's records and blank nodes out of later writes.

use std::collections::{BTreeMap, BTreeSet};

use tessera_node::Error;
use tessera_query::{Closure, Mentioned};
use tessera_rdf::erasure::{Key, waypoint_iri};

use super::mentions::texts_of;

/// The records, waypoints and keys of what was `found` about some `terms`, each after its owner, and the blank nodes that have no key.
/// A path that began at a waypoint belongs to that one's entry in `owners`. `find_keys` asks one of the `closures`, which are named by their datasets.
pub(super) fn entries(
    closure: &Closure,
    (terms, found): (&[String], &Mentioned),
    owners: &BTreeMap<String, String>,
    (closures, find_keys): (
        &[Option<String>],
        impl Fn(Option<String>, Vec<(String, bool)>) -> Result<Vec<BTreeSet<Key>>, Error>,
    ),
) -> Result<(Vec<[String; 2]>, Vec<String>), Error> {
    let pairs = |found: &Mentioned| {
        let pair = |it: Vec<String>| [owners.get(&it[0]).unwrap_or(&it[0]).clone(), it[2].clone()];
        Ok::<_, Error>(Vec::from_iter(texts_of(closure, found)?.into_iter().map(pair)))
    };
    let mut all = BTreeSet::from_iter(pairs(&found.records())?);
    for (steps, waypoints) in found.waypoints() {
        for [owner, node] in pairs(&waypoints)? {
            all.extend([node.as_bytes(), b""].map(|it| [owner.clone(), waypoint_iri(steps, it)]));
        }
    }
    // By these a later write is found to have the person under another IRI.
    let iris = Vec::from_iter(terms.iter().filter(|it| it.starts_with('<')).map(String::as_bytes));
    for [person, predicate, value] in closure.keyed_rows(&iris)? {
        let key = Key::EMPTY.with(0, predicate.as_bytes(), value.as_bytes());
        all.extend(
            [Key::sign_of(predicate.as_bytes()), key, key.end(true)].map(|it| [person.clone(), it.iri()]),
        );
    }
    let mut blank = Vec::from_iter(pairs(&closure.blank_aliases(found)?)?.into_iter().map(|it| (it, false)));
    for label in terms.iter().filter(|it| it.starts_with("_:")) {
        let aliases = closure.with_aliases(&[label.as_bytes()])?;
        let owner = aliases.iter().chain(terms).find(|it| it.starts_with('<')).unwrap_or(label);
        blank.push(([owner.clone(), label.clone()], true));
    }
    let mut without_key = BTreeSet::from_iter(blank.iter().map(|([_, node], _)| node.clone()));
    for dataset in closures.iter().filter(|_| !blank.is_empty()) {
        let nodes = blank.iter().map(|([_, node], is_person)| (node.clone(), *is_person)).collect();
        for (([owner, node], _), keys) in blank.iter().zip(find_keys(dataset.clone(), nodes)?) {
            if !keys.is_empty() {
                without_key.remove(node);
            }
            all.extend(keys.into_iter().map(|key| [owner.clone(), key.iri()]));
        }
    }
    Ok((all.into_iter().collect(), without_key.into_iter().collect()))
}
