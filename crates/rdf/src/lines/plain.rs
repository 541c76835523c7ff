//! Recognises terms that are valid and already canonical, so that their bytes can be used as they are.
//!
//! Every check here may say no to a good term, which only sends its line to the full parser.
//! None may say yes to a term that the full parser would refuse or write differently.

use oxrdf::NamedNodeRef;

const XSD_STRING: &[u8] = b"<http://www.w3.org/2001/XMLSchema#string>";
const RDF_LANG_STRING: &[u8] = b"<http://www.w3.org/1999/02/22-rdf-syntax-ns#langString>";

/// Whether `term` is an IRI or a literal in canonical text.
pub fn is_iri_or_literal(term: &[u8]) -> bool {
    is_iri(term) || is_literal(term)
}

/// Whether `term` is an IRI in canonical text.
pub fn is_iri(term: &[u8]) -> bool {
    let [b'<', iri @ .., b'>'] = term else { return false };
    // A valid IRI holds no backslash, so it has no escape to decode.
    is_web_address(iri) || str::from_utf8(iri).is_ok_and(|iri| NamedNodeRef::new(iri).is_ok())
}

/// Whether `label` is a blank node's label.
pub fn is_label(label: &[u8]) -> bool {
    label.first().is_some_and(|&first| first != b'-')
        && label.iter().all(|&byte| byte.is_ascii_alphanumeric() || matches!(byte, b'_' | b'-'))
}

/// `term` without the datatype that a literal has anyway.
pub fn without_xsd_string(term: &[u8]) -> &[u8] {
    let short = term.strip_suffix(XSD_STRING).and_then(|rest| rest.strip_suffix(b"^^"));
    short.filter(|short| short.ends_with(b"\"")).unwrap_or(term)
}

/// The commonest shape of IRI, checked several times faster than by the general parser.
fn is_web_address(iri: &[u8]) -> bool {
    let Some(rest) = iri.strip_prefix(b"http://").or_else(|| iri.strip_prefix(b"https://")) else {
        return false;
    };
    // Without `:` and `@` there is no port or user, and host, path, query and fragment allow the same bytes.
    let is_safe = |byte: u8| {
        byte.is_ascii_alphabetic()
            | matches!(byte, b'&'..=b'9')
            | (byte == b'_')
            | (byte == b'=')
            | (byte == b'?')
            | (byte == b'#')
    };
    all(rest, is_safe) && memchr::memchr_iter(b'#', rest).nth(1).is_none()
}

fn is_literal(term: &[u8]) -> bool {
    let [b'"', rest @ ..] = term else { return false };
    let Some(end) = memchr::memrchr(b'"', rest) else { return false };
    is_lexical_form(&rest[..end])
        && match &rest[end + 1..] {
            [] => true,
            [b'@', language @ ..] => is_language(language),
            [b'^', b'^', datatype @ ..] => {
                is_iri(datatype) && datatype != XSD_STRING && datatype != RDF_LANG_STRING
            }
            _ => false,
        }
}

fn is_lexical_form(text: &[u8]) -> bool {
    if all(text, |byte| matches!(byte, b' '..=b'~') & (byte != b'"') & (byte != b'\\')) {
        return true;
    }
    let Ok(text) = str::from_utf8(text) else { return false };
    let mut characters = text.chars();
    while let Some(character) = characters.next() {
        match character {
            '\\' if matches!(characters.next(), Some('"' | '\\' | 'n' | 'r' | 't')) => {}
            '\\' | '"' | '\0'..='\x1f' | '\x7f' | '\u{fffe}' | '\u{ffff}' => return false,
            _ => {}
        }
    }
    true
}

/// Only tags such as `en` and `en-gb`.
fn is_language(tag: &[u8]) -> bool {
    let is_code = |code: &[u8]| code.iter().all(u8::is_ascii_lowercase);
    match tag.len() {
        2 | 3 => is_code(tag),
        5 => is_code(&tag[..2]) && tag[2] == b'-' && is_code(&tag[3..]),
        _ => false,
    }
}

/// As `Iterator::all`, but in blocks without a branch, which the compiler turns into vector instructions.
#[inline]
fn all(bytes: &[u8], holds: impl Fn(u8) -> bool) -> bool {
    let block_holds = |block: &[u8; 16]| block.iter().fold(true, |so_far, &byte| so_far & holds(byte));
    match bytes.last_chunk() {
        Some(last) => block_holds(last) && bytes.as_chunks().0.iter().all(block_holds),
        None => bytes.iter().all(|&byte| holds(byte)),
    }
}
