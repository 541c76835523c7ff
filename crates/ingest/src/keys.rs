//! Recognises the blank nodes that have the [key](Key) of an erased one. The rows of a key may be in any chunks, in any order.

use std::collections::{BTreeSet, HashMap};

use tessera_rdf::erasure::Key;
use tessera_rdf::{Chunk, Kind};

use crate::filter::{Filter, Marks};

/// The beginnings of keys that some blank nodes have, by the positions of those in a chunk.
pub(crate) type Begun = HashMap<u32, BTreeSet<Key>>;

impl Filter {
    fn has_key(&self, key: Key) -> bool {
        !self.marks(key.iri().as_bytes()).is_empty()
    }

    /// Adds to the keys that have `begun` whatever the rows of a `chunk` make of them, and of none.
    pub(crate) fn continue_keys(&self, chunk: &Chunk, begun: &mut Begun) {
        let text = |at: u32| chunk.terms.get(at as usize);
        let is_blank = |at| Kind::of(text(at)) == Kind::Blank;
        if self.is_empty() || !(0..chunk.terms.len() as u32).any(is_blank) {
            return;
        }
        let (mut is_in_keys, mut sides) = (HashMap::new(), Vec::new());
        for (triple, place) in chunk.triples.iter().flat_map(|it| [(it, 0), (it, 2)]) {
            let look_up = || self.has_key(Key::sign_of(text(triple[1])));
            if is_blank(triple[place]) && *is_in_keys.entry(triple[1]).or_insert_with(look_up) {
                sides.push((triple, place));
            }
        }
        let mut has_grown = true;
        while std::mem::take(&mut has_grown) {
            for &(triple, place) in &sides {
                let (node, predicate, other) = (triple[place], text(triple[1]), triple[2 - place]);
                let keys_of = |at| begun.get(&at).into_iter().flatten().copied().chain([Key::EMPTY]);
                let mut longer = Vec::new();
                for key in keys_of(node) {
                    match is_blank(other) {
                        true => longer.extend(keys_of(other).map(|it| key.with_blank(place, predicate, it))),
                        false => longer.push(key.with(place, predicate, text(other))),
                    }
                }
                for key in longer.into_iter().filter(|it| self.has_key(*it)) {
                    has_grown |= begun.entry(node).or_default().insert(key);
                }
            }
        }
    }

    /// The blank nodes whose keys are whole, each with its marks, and the IRI under which the filter has that key.
    pub(crate) fn whole_keys(&self, begun: &Begun) -> impl Iterator<Item = (u32, Marks, String)> {
        let keys = begun.iter().flat_map(|(&at, keys)| keys.iter().map(move |key| (at, key)));
        keys.flat_map(|(at, key)| [true, false].map(|it| (at, it, key.end(it).iri()))).filter_map(
            |(at, is_person, iri)| {
                let marks = Some(self.marks(iri.as_bytes())).filter(|it| !it.is_empty())?;
                Some((at, if is_person { (marks - Marks::RECORD) | Marks::BLOCKED } else { marks }, iri))
            },
        )
    }
}
