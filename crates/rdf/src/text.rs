//! Between canonical text and the terms of the Oxigraph libraries, whose way of writing defines "canonical".

use std::io::Write;

use oxrdf::{BlankNode, NamedNode, Term, TermRef};

use crate::Error;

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
    write!(text, "{term}").expect("writing to memory cannot fail");
}
