//! The deep class hierarchy, and the proteins annotated with its terms.
//!
//! The base's terms lie on levels 0 to 30, most of them about halfway down, and a term's parents
//! are on the level above it. Nights hang new leaves under the base's terms.

use crate::plan::kind::Kind;
use crate::plan::levels::DEPTH;
use crate::rng::scatter;
use crate::term::{LABEL, Lines, SUB_CLASS_OF, TYPE};
use crate::triples::record::Record;

/// The first thing a term draws: none for the root, and two for about one term in sixteen.
pub fn parents(record: &mut Record) -> [Option<u64>; 2] {
    let levels = &record.graph.levels;
    if record.night > 0 {
        return [Some(record.rng.below(levels.terms(DEPTH).start)), None];
    }
    let Some(level) = levels.level_of(record.index).checked_sub(1) else { return [None, None] };
    let above = levels.terms(level);
    let first = above.start + record.rng.zipf(above.end - above.start, 16);
    let second = above.start + record.rng.below(above.end - above.start);
    [Some(first), (second != first && record.rng.one_in(16)).then_some(second)]
}

pub fn term(record: &mut Record, out: &mut Lines) {
    let term = record.name();
    let [first, second] = parents(record).map(|parent| Some(record.graph.name(Kind::OntologyTerm, parent?)));
    out.add(term, TYPE, iri!(owl:Class));
    match first {
        Some(parent) => out.add(term, SUB_CLASS_OF, parent),
        None => out.add(term, SUB_CLASS_OF, iri!(v:BiologicalEntity)),
    }
    match second {
        Some(parent) => out.add(term, SUB_CLASS_OF, parent),
        None => out.add(term, LABEL, record.phrase(5)),
    }
}

/// The protein and the term of an annotation. Popular terms are found on every level.
pub fn annotated(record: &mut Record) -> (u64, u64) {
    let (place, annotations) = record.place();
    let proteins = record.tonight(Kind::Protein);
    let protein = proteins.start + place * (proteins.end - proteins.start) / annotations;
    let terms = record.tonight(Kind::OntologyTerm).end;
    (protein, scatter(record.rng.zipf(terms, 4), terms))
}

pub fn annotation(record: &mut Record, out: &mut Lines) {
    let (protein, term) = annotated(record);
    let graph = record.graph;
    out.add(graph.name(Kind::Protein, protein), TYPE, graph.name(Kind::OntologyTerm, term));
}
