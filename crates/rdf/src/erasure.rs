//! What the search of an erasure and the filter of later writes must agree on.

use crate::IdentityHash;

/// `rdf:type`
pub const TYPE: &[u8] = b"<http://www.w3.org/1999/02/22-rdf-syntax-ns#type>";
/// The class of the properties of which one value is a key.
pub const INVERSE_FUNCTIONAL: &[u8] = b"<http://www.w3.org/2002/07/owl#InverseFunctionalProperty>";

/// The predicates and objects by which a subject is a class or a concept of a vocabulary, and so nobody's record. `None` is any object.
pub const CLASS_SIGNS: [(&[u8], Option<&[u8]>); 5] = [
    (b"<http://www.w3.org/2000/01/rdf-schema#subClassOf>", None),
    (TYPE, Some(b"<http://www.w3.org/2000/01/rdf-schema#Class>")),
    (TYPE, Some(b"<http://www.w3.org/2002/07/owl#Class>")),
    (TYPE, Some(b"<http://www.w3.org/2004/02/skos/core#Concept>")),
    (b"<http://www.w3.org/2004/02/skos/core#inScheme>", None),
];

/// An erasure notes a person's aliases as [waypoints](waypoint_iri) of this step. No path has it, so it filters nothing.
pub const ALIAS_STEP: &str = "=";

/// The terms that a row must have, and how many such rows are enough.
pub type RowPattern = ([Option<Vec<u8>>; 3], Option<usize>);

/// Whether an object of this predicate is a class.
pub fn leads_to_class(predicate: &[u8]) -> bool {
    predicate == TYPE
}

/// Some rows that only one node can have together, by which the filter knows it under any name.
///
/// The filter has each beginning of a key, so it can follow one row by row, and nobody can list the rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize)]
pub struct Key(u128);

impl Key {
    /// That of no rows, which every node has.
    pub const EMPTY: Self = Self(0);

    fn then(self, parts: [&[u8]; 3]) -> Self {
        Self(IdentityHash::of(&[&self.0.to_le_bytes(), parts[0], parts[1], b" ", parts[2]]))
    }

    /// With a further row, which has the node at this `place`, and a `value` at its other end.
    #[must_use]
    pub fn with(self, place: usize, predicate: &[u8], value: &[u8]) -> Self {
        self.then([&[place as u8], predicate, value])
    }

    /// The same for a row whose other end is a blank node with a `key` of its own.
    #[must_use]
    pub fn with_blank(self, place: usize, predicate: &[u8], key: Self) -> Self {
        self.then([&[place as u8 + 1], predicate, &key.0.to_le_bytes()])
    }

    /// What says that this key is whole, and is that of a person, or else of a record.
    #[must_use]
    pub fn end(self, is_person: bool) -> Self {
        self.then([b"end", if is_person { b"person" } else { b"record" }, b""])
    }

    /// What says that some key has a row with this predicate. It spares all other rows a hash.
    pub fn sign_of(predicate: &[u8]) -> Self {
        Self::EMPTY.then([b"sign", predicate, b""])
    }

    /// What says that any one row with this predicate is a key of its subject.
    pub fn sign_of_identifying(predicate: &[u8]) -> Self {
        Self::EMPTY.then([b"identifying", predicate, b""])
    }

    /// All that the filter needs to know a person by one `value` of an inverse functional property. The whole key comes last.
    pub fn of_person(predicate: &[u8], value: &[u8]) -> [Self; 4] {
        let key = Self::EMPTY.with(0, predicate, value);
        [Self::sign_of(predicate), Self::sign_of_identifying(predicate), key, key.end(true)]
    }

    /// The IRI under which the filter has it.
    pub fn iri(self) -> String {
        String::from_utf8_lossy(&self.iri_bytes()).into_owned()
    }

    /// The same, for each term of a chunk.
    pub fn iri_bytes(self) -> [u8; 50] {
        let mut iri = *b"<urn:tessera:key:00000000000000000000000000000000>";
        for (place, digit) in iri.iter_mut().rev().skip(1).take(32).enumerate() {
            *digit = b"0123456789abcdef"[(self.0 >> (4 * place)) as usize & 15];
        }
        iri
    }

    /// See [`waypoint_iri`].
    pub fn of_waypoint(steps: &str, node: &[u8]) -> Self {
        Self::EMPTY.then([b"path", steps.as_bytes(), node])
    }
}

/// The IRI under which the filter has a *waypoint*: a `node` to which some first `steps` of a path have led from an erased person,
/// and from which that path goes on. Without a node, it says that those steps have a waypoint.
pub fn waypoint_iri(steps: &str, node: &[u8]) -> String {
    Key::of_waypoint(steps, node).iri()
}

#[test]
fn the_iri_of_a_key_is_that_of_earlier_releases() {
    let key = Key::sign_of(b"<x:number>");
    assert_eq!([key.iri(), Key(10).iri()], [key.0, 10].map(|it| format!("<urn:tessera:key:{it:032x}>")));
}
