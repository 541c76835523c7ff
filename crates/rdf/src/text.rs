//! Between canonical text and the terms of the Oxigraph libraries, whose way of writing defines "canonical".

use std::io::Write;

use oxrdf::{BlankNode, NamedNode, Term, TermRef};

use crate::{Error, TERM_BYTES_MAX};

/// How a literal ends whose datatype is only for those that have a language.
pub(crate) const LANG_STRING: &str = "^^<http://www.w3.org/1999/02/22-rdf-syntax-ns#langString>";

/// Fails unless `terms`, the canonical text of a triple or a quad, can be read again from an export or a patch. Parsers let
/// through more than that, so whatever one gives must pass here before it is added.
pub fn check_terms(terms: &[&[u8]]) -> Result<(), String> {
    if terms.iter().any(|term| term.len() > TERM_BYTES_MAX) {
        return Err(format!("a term is longer than {} MiB", TERM_BYTES_MAX >> 20));
    }
    match terms.iter().find(|term| term.ends_with(LANG_STRING.as_bytes())) {
        Some(term) => {
            let text = String::from_utf8_lossy(&term[..term.len() - LANG_STRING.len()]);
            Err(format!("{text:.100} is typed rdf:langString, and so needs a language"))
        }
        None => Ok(()),
    }
}

/// The canonical text of `term`.
pub fn to_text<'a>(term: impl Into<TermRef<'a>>) -> Vec<u8> {
    let mut text = Vec::new();
    write_text(term.into(), &mut text);
    text
}

/// The term whose canonical text is `text`. IRIs and labels are trusted to be valid, as stored ones are:
/// a user's text goes through `str::parse::<Term>` instead.
pub fn from_text(text: &[u8]) -> Result<Term, Error> {
    let text = str::from_utf8(text).map_err(|error| Error::syntax(1, 1, error))?;
    if let Some(iri) = text.strip_prefix('<').and_then(|rest| rest.strip_suffix('>')) {
        Ok(NamedNode::new_unchecked(iri).into())
    } else if let Some(label) = text.strip_prefix("_:") {
        Ok(BlankNode::new_unchecked(label).into())
    } else {
        text.parse().map_err(|error| Error::syntax(1, 1, error))
    }
}

pub(crate) fn write_text(term: TermRef<'_>, text: &mut Vec<u8>) {
    // The library's formatter takes a call for each character.
    let mut append = |parts: &[&str]| parts.iter().for_each(|part| text.extend_from_slice(part.as_bytes()));
    let is_plain = |byte: u8| (b' '..=b'~').contains(&byte) & (byte != b'"') & (byte != b'\\');
    match term {
        TermRef::NamedNode(iri) => append(&["<", iri.as_str(), ">"]),
        TermRef::Literal(literal) if literal.value().bytes().fold(true, |all, it| all & is_plain(it)) => {
            append(&["\"", literal.value(), "\""]);
            match literal.language() {
                Some(language) => append(&["@", language]),
                None if literal.datatype() == oxrdf::vocab::xsd::STRING => {}
                None => append(&["^^<", literal.datatype().as_str(), ">"]),
            }
        }
        _ => write!(text, "{term}").expect("writing to memory cannot fail"),
    }
}
