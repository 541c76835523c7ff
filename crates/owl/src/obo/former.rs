//! The IRIs that releases up to 0.5 gave to the ids of OBO, which data in a cluster may still use. This must never change.

use percent_encoding::{AsciiSet, CONTROLS, utf8_percent_encode};

use super::lines::Stanza;
use super::names::{OBO, OBO_IN_OWL};
use crate::axioms::Prefixes;

/// What the `id` of a `[Typedef]` stood for.
pub fn full_id(id: &str, stanza: &Stanza<'_>) -> Option<String> {
    let xrefs = stanza.values("xref").filter_map(|mut it| it.word()).filter(|it| it.contains(':'));
    let best = xrefs.min_by_key(|xref| !xref.starts_with("BFO:") && !xref.starts_with("RO:"));
    best.filter(|_| !id.contains(':'))
}

/// It may be malformed, and then the file was refused.
pub fn iri(id: &str, ontology: &str, id_spaces: &Prefixes) -> String {
    match id.split_once(':') {
        None if ontology.contains(':') => format!("{ontology}#{}", escape(id)),
        None => format!("{OBO}{ontology}#{}", escape(id)),
        Some(("http" | "https" | "ftp" | "urn", _)) => id.to_owned(),
        Some((space, local)) => match id_spaces.get(space) {
            Some(namespace) => [namespace, local].concat(),
            None if space == "oboInOwl" => [OBO_IN_OWL, &escape(local)].concat(),
            None if local.contains('_') => format!("{OBO}{}_#{}", escape(space), escape(local)),
            None => format!("{OBO}{}_{}", escape(space), escape(local)),
        },
    }
}

/// Percent-encodes only what would not stand for itself in an IRI.
pub fn escape(text: &str) -> String {
    #[rustfmt::skip]
    const REFUSED: &AsciiSet = &CONTROLS
        .add(b' ').add(b'"').add(b'#').add(b'%').add(b'@').add(b'<').add(b'>').add(b'[').add(b']')
        .add(b'\\').add(b'^').add(b'`').add(b'{').add(b'|').add(b'}');
    utf8_percent_encode(text, REFUSED).to_string()
}
