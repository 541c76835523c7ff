//! What the filter needs, beside a person's names, to keep that person's records and blank nodes out of later writes.

use std::collections::BTreeSet;

use tessera_api::{Lead, LeadKind};
use tessera_node::Error;
use tessera_query::{Closure, Error as QueryError, Whose, entries_of};
use tessera_rdf::erasure::Key;

/// By these, another version or a later write is found to have one of the `terms` under another IRI.
pub(super) fn key_leads(closure: &Closure, terms: &[String]) -> Result<BTreeSet<Lead>, QueryError> {
    let iris = Vec::from_iter(terms.iter().filter(|it| it.starts_with('<')).map(String::as_bytes));
    let lead = |[owner, predicate, term]: [String; 3]| Lead { term, kind: LeadKind::Key(predicate), owner };
    Ok(closure.keyed_rows(&iris)?.into_iter().map(lead).collect())
}

/// The records, waypoints, aliases and keys of what was `found` about some `terms`, each after its owner, and the blank nodes that have no key.
/// `find_keys` asks one of the `closures`, which are named by their datasets.
pub(super) fn entries(
    closure: &Closure,
    (terms, found): (&[String], &Whose),
    (closures, find_keys): (
        &[Option<String>],
        impl Fn(Option<String>, Vec<(String, bool)>) -> Result<Vec<BTreeSet<Key>>, Error>,
    ),
) -> Result<(Vec<[String; 2]>, Vec<String>), Error> {
    let (leads, mut all) = (&found.leads | &found.below, BTreeSet::new());
    // The label of a record is blocked too, so that no edit can add to what has been found.
    for lead in leads.iter().filter(|it| it.kind == LeadKind::Record || !it.term.starts_with("_:")) {
        all.extend(entries_of(lead).into_iter().map(|it| [lead.owner.clone(), it]));
    }
    let blank = closure.blank_aliases(&leads)?.into_iter();
    let mut blank = Vec::from_iter(blank.map(|it| ([it.owner.clone(), it.term.clone()], false)));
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
