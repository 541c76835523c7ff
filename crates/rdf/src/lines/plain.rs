//! Recognises terms that are valid and already canonical, so that their bytes can be used as they are.
//!
//! Every check here may say no to a good term, which only sends its line to the full parser.
//! None may say yes to a term that the full parser would refuse or write differently.

use fearless_simd::{Level, Simd, dispatch};
use oxrdf::NamedNodeRef;

use crate::padded::{BLOCK_BYTES, Padded, between, bits_below, equal};

const XSD_STRING: &[u8] = b"<http://www.w3.org/2001/XMLSchema#string>";
const RDF_LANG_STRING: &[u8] = b"<http://www.w3.org/1999/02/22-rdf-syntax-ns#langString>";

/// Whether `term` is an IRI or a literal in canonical text.
#[inline(always)]
pub fn is_iri_or_literal<S: Simd>(simd: S, term: Padded) -> bool {
    if term.window()[0] == b'"' { is_literal(simd, term) } else { is_iri(simd, term) }
}

/// Whether `term` is an IRI in canonical text.
#[inline(always)]
pub fn is_iri<S: Simd>(simd: S, term: Padded) -> bool {
    let [b'<', iri @ .., b'>'] = term.text() else { return false };
    // A valid IRI holds no backslash, so it has no escape to decode.
    is_ordinary_iri(simd, term.after(1).until(iri.len())) || is_any_iri(iri)
}

#[cold]
fn is_any_iri(iri: &[u8]) -> bool {
    str::from_utf8(iri).is_ok_and(|iri| NamedNodeRef::new(iri).is_ok())
}

/// Whether `label` is a blank node's label.
#[inline]
pub fn is_label(label: &[u8]) -> bool {
    label.first().is_some_and(|&first| first != b'-')
        && label.iter().all(|&byte| byte.is_ascii_alphanumeric() || matches!(byte, b'_' | b'-'))
}

/// Whether `term` is `_:` and such a label.
#[inline(always)]
pub fn is_blank_node<S: Simd>(simd: S, term: Padded) -> bool {
    let label = term.after(2);
    let (block, inside) = label.block(simd);
    let allowed = between(block | 0x20, b'a', b'z') | between(block, b'0', b'9') | equal(block, b'_');
    let is_short =
        (1..=BLOCK_BYTES).contains(&label.len()) & (inside & !(allowed | (equal(block, b'-') & !1)) == 0);
    term.text().starts_with(b"_:") && (is_short || is_label(label.text()))
}

/// `term` without the datatype that a literal has anyway.
#[inline(always)]
pub fn without_xsd_string(term: Padded) -> Padded {
    // Without a branch on the length, which varies.
    if term.onwards()[term.len().saturating_sub(8)..][..8] != *b"#string>" {
        return term;
    }
    let short = term.text().strip_suffix(XSD_STRING).and_then(|rest| rest.strip_suffix(b"^^"));
    short.filter(|short| short.ends_with(b"\"")).map_or(term, |short| term.until(short.len()))
}

/// An IRI in ASCII, without a user or a port, which is checked many times faster than by the general parser.
#[inline(always)]
fn is_ordinary_iri<S: Simd>(simd: S, iri: Padded) -> bool {
    let (block, inside) = iri.block(simd);
    let colons = equal(block, b':') & inside;
    let scheme = (!between(block, b'a', b'z')).trailing_zeros();
    let slashes = (equal(block, b'/') & inside).unbounded_shr(scheme + 1);
    // Without `:` and `@` in the authority, all parts allow the same bytes.
    let authority_bytes = (slashes >> 2).trailing_zeros() as usize;
    let marks =
        (colons | (equal(block, b'@') & inside)).unbounded_shr(scheme + 3) & bits_below(authority_bytes);
    let is_seen = (authority_bytes < BLOCK_BYTES) | (iri.len() <= BLOCK_BYTES);
    let has_good_start = (1..32).contains(&scheme)
        & (colons.unbounded_shr(scheme) & 1 == 1)
        & ((slashes & 3 != 3) | (is_seen & (marks == 0)));

    let (mut rest, mut others, mut hashes, mut percents) = (iri, 0, 0, 0);
    loop {
        let (block, inside) = rest.block(simd);
        let allowed = between(block, b'#', b';')
            | between(block, b'?', b'Z')
            | between(block, b'a', b'z')
            | equal(block, b'!')
            | equal(block, b'=')
            | equal(block, b'_')
            | equal(block, b'~');
        others |= !allowed & inside;
        hashes += (equal(block, b'#') & inside).count_ones();
        percents |= equal(block, b'%') & inside;
        if rest.len() <= BLOCK_BYTES {
            break;
        }
        rest = rest.after(BLOCK_BYTES);
    }
    has_good_start & (others == 0) & (hashes <= 1) && (percents == 0 || has_whole_percents(iri.text()))
}

fn has_whole_percents(iri: &[u8]) -> bool {
    let is_whole = |at: usize| iri.get(at + 1..at + 3).is_some_and(|it| it.iter().all(u8::is_ascii_hexdigit));
    memchr::memchr_iter(b'%', iri).all(is_whole)
}

/// For a `term` that begins with a quote.
#[inline(always)]
pub fn is_literal<S: Simd>(simd: S, term: Padded) -> bool {
    let mut rest = term.after(1);
    loop {
        let (block, inside) = rest.block(simd);
        let plain = between(block, b' ', b'~') & !equal(block, b'"') & !equal(block, b'\\') & inside;
        rest = rest.after(plain.trailing_ones() as usize);
        if plain != u64::MAX {
            break;
        }
    }
    if !rest.text().starts_with(b"\"") {
        match memchr::memrchr(b'"', rest.text()) {
            Some(end) if is_lexical_form(&rest.text()[..end]) => rest = rest.after(end),
            _ => return false,
        }
    }
    match &rest.text()[1..] {
        [] => true,
        [b'@', language @ ..] => is_language(language),
        [b'^', b'^', datatype @ ..] => {
            is_iri(simd, rest.after(3)) && datatype != XSD_STRING && datatype != RDF_LANG_STRING
        }
        _ => false,
    }
}

fn is_lexical_form(text: &[u8]) -> bool {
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

/// Only tags such as `en`, `en-gb` and `zh-hant-tw`.
fn is_language(tag: &[u8]) -> bool {
    let is_code = |at: usize, length: usize| tag[at..at + length].iter().all(u8::is_ascii_lowercase);
    match tag {
        [_, _] | [_, _, _] => is_code(0, tag.len()),
        [_, _, b'-', _, _] | [_, _, b'-', _, _, _, _] => is_code(0, 2) && is_code(3, tag.len() - 3),
        [_, _, b'-', _, _, _, _, b'-', _, _] => is_code(0, 2) && is_code(3, 4) && is_code(8, 2),
        _ => false,
    }
}

/// How many hexadecimal digits follow a backslash and this `letter`.
pub fn escape_digits(letter: u8) -> usize {
    match letter {
        b'u' => 4,
        b'U' => 8,
        _ => 0,
    }
}

/// The canonical text of an IRI or a literal that lacks it only for the commonest reasons: characters beyond ASCII that
/// are escaped, and capitals in its language.
#[inline(never)]
pub fn respelled<'a>(term: &[u8], text: &'a mut Vec<u8>) -> Option<&'a [u8]> {
    let mut rest = term;
    text.clear();
    while let Some(at) = memchr::memchr(b'\\', rest) {
        let (before, escape) = rest.split_at(at);
        text.extend_from_slice(before);
        let digits = escape_digits(*escape.get(1)?);
        let code = escape
            .get(2..2 + digits)?
            .iter()
            .try_fold(0, |code, &it| Some(code << 4 | char::from(it).to_digit(16)?));
        match char::from_u32(code?).filter(|it| !it.is_ascii()) {
            Some(character) => text.extend_from_slice(character.encode_utf8(&mut [0; 4]).as_bytes()),
            None => text.extend_from_slice(&escape[..2 + digits]),
        }
        rest = &escape[2 + digits..];
    }
    text.extend_from_slice(rest);
    if let Some(quote) = memchr::memrchr(b'"', text).filter(|at| text.get(at + 1) == Some(&b'@')) {
        text[quote..].make_ascii_lowercase();
    }
    let term = Padded::by_extending(text);
    dispatch!(Level::new(), simd => is_iri_or_literal(simd, term)).then_some(term.text())
}
