//! The deep class hierarchy, and the proteins annotated with its terms.
//!
//! The base's terms lie on levels 0 to 30, most of them about halfway down, and a term's parents
//! are on the level above it. Nights hang new leaves under the base's terms.

use std::ops::Range;

use crate::dice::scatter;
use crate::kind::Kind;
use crate::record::Record;
use crate::term::{LABEL, Lines, SUB_CLASS_OF, TYPE};

/// Subclass links from the deepest terms to the root.
pub const DEPTH: u64 = 30;
const WIDEST_LEVEL: u64 = 12;

/// Where each level starts among the base's terms, and where the last one ends.
#[derive(Clone, Debug)]
pub struct Levels(Vec<u64>);

impl Levels {
    pub fn new(terms: u64) -> Self {
        // Levels double down to the widest, and then shrink by a fifth each.
        let mut weight = 1;
        let mut total = 0;
        let running_weights: Vec<u64> = (1..=DEPTH)
            .map(|level| {
                weight = if level <= WIDEST_LEVEL { weight * 2 } else { weight * 4 / 5 };
                total += weight;
                total
            })
            .collect();
        let spare = terms - (DEPTH + 1);
        let ends = running_weights.iter().zip(2..).map(|(sum, least)| least + spare * sum / total);
        Self([0, 1].into_iter().chain(ends).collect())
    }

    pub fn terms(&self, level: u64) -> Range<u64> {
        self.0[level as usize]..self.0[level as usize + 1]
    }

    fn level_of(&self, term: u64) -> u64 {
        self.0.partition_point(|&start| start <= term) as u64 - 1
    }
}

/// The first thing a term draws: none for the root, and two for about one term in sixteen.
pub fn parents(record: &mut Record) -> [Option<u64>; 2] {
    let levels = &record.graph.levels;
    if record.night > 0 {
        return [Some(record.dice.below(levels.terms(DEPTH).start)), None];
    }
    let Some(level) = levels.level_of(record.index).checked_sub(1) else { return [None, None] };
    let above = levels.terms(level);
    let first = above.start + record.dice.zipf(above.end - above.start, 16);
    let second = above.start + record.dice.below(above.end - above.start);
    [Some(first), (second != first && record.dice.one_in(16)).then_some(second)]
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
    (protein, scatter(record.dice.zipf(terms, 4), terms))
}

pub fn annotation(record: &mut Record, out: &mut Lines) {
    let (protein, term) = annotated(record);
    let graph = record.graph;
    out.add(graph.name(Kind::Protein, protein), TYPE, graph.name(Kind::OntologyTerm, term));
}
