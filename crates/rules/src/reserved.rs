//! Finds IRIs that are meant as built-ins but are none. As ordinary terms they would match nothing, and their rule would never fire.

use std::sync::LazyLock;

use crate::BuiltIn;
use crate::helpers::{ASSERTED_NAME, NAMESPACE as HELPERS};

pub(crate) const NOT_EQUAL_TO: &str = "http://www.w3.org/2000/10/swap/log#notEqualTo";
pub(crate) const NOT_SAME_TERM: &str = "urn:tessera:notSameTerm";
/// The classes that `?x a` tests for.
pub(crate) const KINDS: [&str; 3] = ["urn:tessera:Resource", "urn:tessera:IRI", "urn:tessera:BlankNode"];
/// An ordinary predicate, which the rules about contradictions conclude.
pub(crate) const VIOLATES: &str = "urn:tessera:violates";

/// Where tessera and other reasoners keep their built-ins, in the form that [`loosely`] gives.
const NAMESPACES: [&str; 5] = [
    "urn:tessera:",
    "w3.org/2000/10/swap/",
    "eulersharp.sourceforge.net/2003/03swap/",
    "w3.org/2007/rif-builtin-",
    "w3.org/2003/11/swrlb#",
];
/// Vocabularies for data, such as that of contacts.
const NO_BUILT_INS: &str = "w3.org/2000/10/swap/pim/";
/// A misspelling differs in at most so many letters.
const SLIPS_MAX: usize = 2;

fn built_ins() -> impl Iterator<Item = &'static str> {
    let on_values = BuiltIn::STANDARD.into_iter().chain(BuiltIn::ON_DATATYPES).map(BuiltIn::iri);
    on_values.chain([NOT_EQUAL_TO, NOT_SAME_TERM, ASSERTED_NAME]).chain(KINDS)
}

/// Without what people get wrong in a namespace.
fn loosely(iri: &str) -> String {
    let iri = iri.to_ascii_lowercase();
    iri.split_once("://").map_or(&*iri, |(_, rest)| rest.trim_start_matches("www.")).to_owned()
}

fn local_name(iri: &str) -> &str {
    iri.rsplit(['#', '/', ':']).next().unwrap_or(iri)
}

/// Whether a predicate or a class with this IRI is a built-in, or is meant as one.
pub(crate) fn is_reserved(iri: &str) -> bool {
    let loose = loosely(iri);
    if iri == VIOLATES || iri.starts_with(HELPERS) || loose.starts_with(NO_BUILT_INS) {
        return false;
    }
    static KNOWN: LazyLock<Vec<(String, u64)>> =
        LazyLock::new(|| built_ins().map(|it| (loosely(it), letters_of(&loosely(it)))).collect());
    let letters = letters_of(&loose);
    // A slip brings at most one new letter, and takes one away.
    let is_misspelt = |(known, known_letters): &(String, u64)| {
        known.len().abs_diff(loose.len()) <= SLIPS_MAX
            && (letters ^ known_letters).count_ones() as usize <= 2 * SLIPS_MAX
            && strsim::osa_distance(known, &loose) <= SLIPS_MAX
    };
    NAMESPACES.iter().any(|it| loose.starts_with(it)) || KNOWN.iter().any(is_misspelt)
}

/// A bit for each letter that `text` has. Some letters share one.
fn letters_of(text: &str) -> u64 {
    text.chars().fold(0, |bits, letter| bits | 1 << (u32::from(letter) % u64::BITS))
}

/// The other IRI of which a [reserved](is_reserved) one is a misspelling.
pub(crate) fn meant(iri: &str) -> Option<&'static str> {
    let loose = loosely(iri);
    let slips = |known: &str| strsim::osa_distance(&loosely(known), &loose);
    let is_near = |known: &&str| slips(known) <= SLIPS_MAX || local_name(known) == local_name(iri);
    built_ins().chain([VIOLATES]).filter(is_near).min_by_key(|it| slips(it)).filter(|&it| it != iri)
}
