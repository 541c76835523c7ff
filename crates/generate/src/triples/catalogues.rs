//! Dependent equalities: catalogues that list the same 50 editions of a dataset, each under names of its own.
//!
//! An edition supersedes one other, by a functional property, and only the newest editions of two catalogues are said to
//! be the same. So the next two become equal, and only then the two after them: 50 merges, of which none can be made early.
//! Catalogues come in pairs. The first of a pair is new, and the second repeats it, or in half of a night's pairs an old one.

use crate::plan::{Graph, Series};
use crate::rng::Rng;
use crate::term::Namespace::{self, Accession};
use crate::term::{Lines, Name, SAME_AS, TYPE};

const EDITION: Namespace = Accession("https://catalogues.example/dataset/edition/");
/// The editions in a catalogue. Edition 0 is the newest.
pub const EDITIONS: u64 = 50;
const RNG_PURPOSE: u64 = 1 << 40;

pub fn triples(pairs: Series, night: u32) -> u64 {
    u64::from(night == 0) + pairs.count(night) * 2 * EDITIONS
}

/// An edition as the first or the second catalogue of `pair` names it.
pub fn edition(graph: &Graph, pair: u64, second: bool, number: u64) -> Name {
    EDITION.name(graph.seed, (2 * pair + u64::from(second)) * EDITIONS + number)
}

/// The pair whose first catalogue is repeated by the second of `pair`, which arrives in `night`.
pub fn repeated(graph: &Graph, pairs: Series, night: u32, pair: u64) -> u64 {
    if night > 0 && pair.is_multiple_of(2) {
        Rng::new(graph.seed, RNG_PURPOSE, pair).below(pairs.of(night).start)
    } else {
        pair
    }
}

pub fn write_schema(out: &mut Lines) {
    out.add(iri!(v:supersedes), TYPE, iri!(owl:FunctionalProperty));
}

pub fn write(graph: &Graph, pairs: Series, night: u32, pair: u64, out: &mut Lines) {
    for second in [false, true] {
        for number in 1..EDITIONS {
            let [newer, older] = [number - 1, number].map(|number| edition(graph, pair, second, number));
            out.add(newer, iri!(v:supersedes), older);
        }
    }
    out.add(edition(graph, pair, false, EDITIONS - 1), TYPE, iri!(v:FirstEdition));
    let original = repeated(graph, pairs, night, pair);
    out.add(edition(graph, pair, true, 0), SAME_AS, edition(graph, original, false, 0));
}
