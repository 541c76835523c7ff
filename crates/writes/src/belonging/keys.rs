//! Recognises the nodes that have the [key](Key) of an erased one.
//!
//! A row that points *to* a node identifies it only within one version: a bed has one occupant, and tomorrow another. So such a row
//! counts only beside one by which the same subject points to a known node in the same way.

use std::collections::{BTreeMap, BTreeSet};

use hashbrown::{HashMap, HashSet};
use tessera_rdf::erasure::Key;
use tessera_rdf::{Chunk, Terms};

use super::{Entry, Known, Owner, is_blank, is_literal};

/// The beginnings of keys that some nodes have, by their positions.
pub(super) type Begun = BTreeMap<u32, BTreeSet<Key>>;

/// Those that some `rows` make. `counts` says whether a row may be a part of its object's key.
pub(super) fn begun_keys(
    terms: &Terms,
    rows: impl Iterator<Item = [u32; 3]>,
    known: &impl Known,
    counts: impl Fn([u32; 3]) -> bool,
) -> Begun {
    let (text, has) =
        (|at: u32| terms.get(at as usize), |key: Key| !known.entries(key.iri().as_bytes()).is_empty());
    let (mut is_in_keys, mut sides, mut begun) = (vec![None; terms.len()], Vec::new(), Begun::new());
    for row in rows {
        if *is_in_keys[row[1] as usize].get_or_insert_with(|| has(Key::sign_of(text(row[1])))) {
            sides.push((row, 0));
            sides.extend((!is_literal(text(row[2])) && counts(row)).then_some((row, 2)));
        }
    }
    // Many rows have the same value, such as a class.
    let (mut tried, mut has_grown) = (HashMap::new(), true);
    while std::mem::take(&mut has_grown) {
        for &(row, place) in &sides {
            let (node, predicate, other) = (row[place], text(row[1]), row[2 - place]);
            let keys_of = |at| begun.get(&at).into_iter().flatten().copied().chain([Key::EMPTY]);
            let values = match is_blank(text(other)) {
                true => Vec::from_iter(keys_of(other).map(Ok)),
                false => vec![Err(other)],
            };
            let mut longer = Vec::new();
            for (key, &value) in keys_of(node).flat_map(|key| values.iter().map(move |it| (key, it))) {
                longer.extend(*tried.entry((key, place, row[1], value)).or_insert_with(|| {
                    let longer = match value {
                        Ok(below) => key.with_blank(place, predicate, below),
                        Err(other) => key.with(place, predicate, text(other)),
                    };
                    Some(longer).filter(|it| has(*it))
                }));
            }
            longer.into_iter().for_each(|key| has_grown |= begun.entry(node).or_default().insert(key));
        }
    }
    begun
}

/// The same for the keys that hold, given which terms are `theirs`.
pub(super) fn held_keys(
    terms: &Terms,
    rows: impl Iterator<Item = [u32; 3]> + Clone,
    known: &impl Known,
    theirs: impl Fn(u32) -> bool,
) -> Begun {
    let pointing: HashSet<_> = rows.clone().filter(|it| theirs(it[2])).map(|it| [it[0], it[1]]).collect();
    begun_keys(terms, rows, known, |row| pointing.contains(&[row[0], row[1]]))
}

/// The nodes whose keys are whole, each with what that says of it, and the IRI of the key.
pub(super) fn ended(begun: &Begun, known: &impl Known) -> Vec<(u32, Entry, String)> {
    let keys = begun.iter().flat_map(|(&at, keys)| keys.iter().map(move |key| (at, key)));
    let ends = keys.flat_map(|(at, key)| [true, false].map(|it| (at, it, key.end(it).iri())));
    ends.flat_map(|(at, is_person, iri)| {
        known.entries(iri.as_bytes()).into_iter().map(move |it| (at, Entry { is_person, ..it }, iri.clone()))
    })
    .collect()
}

/// Whether a `value` of an [identifying](Known::is_identifying) `predicate` is a key that is not known yet as this `owner`'s.
pub(super) fn is_new_key(known: &dyn Known, owner: Owner, predicate: &[u8], value: &[u8]) -> bool {
    let has = |key: &Key| known.entries(key.iri().as_bytes());
    let [.., begun, whole] = Key::of_person(predicate, value);
    !is_blank(value) && (has(&begun).is_empty() || has(&whole).iter().all(|it| it.owner != owner))
}

/// Whether an operator has seen the whole key with this `iri`.
pub(super) fn is_seen(known: &dyn Known, iri: &str) -> bool {
    known.entries(iri.as_bytes()).iter().any(|it| !it.is_presumed)
}

/// The blank nodes that have a whole key in a `chunk`, each with what that says of it.
pub fn whole_keys(chunk: &Chunk, known: &impl Known) -> Vec<(u32, Entry)> {
    let text = |at: u32| chunk.terms.get(at as usize);
    let rows = chunk.triples.iter().copied().filter(|it| is_blank(text(it[0])));
    let whole = ended(&begun_keys(&chunk.terms, rows, known, |_| false), known);
    whole.into_iter().map(|(at, entry, _)| (at, entry)).collect()
}
