//! What the search of an erasure and the filter of later writes must agree on.

use crate::IdentityHash;

const TYPE: &[u8] = b"<http://www.w3.org/1999/02/22-rdf-syntax-ns#type>";

/// The predicates and objects by which a subject is a class or a concept of a vocabulary, and so nobody's record. `None` is any object.
pub const CLASS_SIGNS: [(&[u8], Option<&[u8]>); 5] = [
    (b"<http://www.w3.org/2000/01/rdf-schema#subClassOf>", None),
    (TYPE, Some(b"<http://www.w3.org/2000/01/rdf-schema#Class>")),
    (TYPE, Some(b"<http://www.w3.org/2002/07/owl#Class>")),
    (TYPE, Some(b"<http://www.w3.org/2004/02/skos/core#Concept>")),
    (b"<http://www.w3.org/2004/02/skos/core#inScheme>", None),
];

/// Whether an object of this predicate is a class.
pub fn leads_to_class(predicate: &[u8]) -> bool {
    predicate == TYPE
}

/// The IRI under which the filter has a *key*: a triple that only one node can have, with `None` in that node's place.
/// With only its predicate, it says that there is such a key.
pub fn key_iri(triple: [Option<&[u8]>; 3]) -> String {
    let [subject, predicate, object] = triple.map(Option::unwrap_or_default);
    format!("<urn:tessera:key:{:032x}>", IdentityHash::of(&[subject, b" ", predicate, b" ", object]))
}
