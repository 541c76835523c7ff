//! A source that comes in releases: a database of assays, with links into the base.
//!
//! Each release withdraws one entry in a hundred and has a new one in its place. As in a real dump, all blank nodes get
//! new labels, whether their entries changed or not.

use crate::plan::Graph;
use crate::plan::change::Release;
use crate::plan::kind::Kind;
use crate::rng::{Rng, scatter};
use crate::term::Namespace::{self, Accession};
use crate::term::{Lines, Name, SAME_AS, SUB_CLASS_OF, TYPE, Term};
use crate::text::Phrase;

const ASSAY: Namespace = Accession("https://bioactivities.example/assay/");
const ALIAS: Namespace = Accession("http://identifiers.example/bioassay/AID_");
const METHODS: [&str; 3] = [iri!(v:BindingAssay), iri!(v:FunctionalAssay), iri!(v:ToxicityAssay)];
const ENTRY_TRIPLES: u64 = 10;
/// An entry is replaced once in so many releases.
const LIFETIME: u64 = 100;
const RNG_PURPOSE: u64 = 1 << 42;

pub fn entries(release: Release) -> u64 {
    (release.triples / ENTRY_TRIPLES).max(1)
}

/// Whether an entry's assay has a second name.
pub fn has_alias(entry: u64) -> bool {
    entry.is_multiple_of(7)
}

/// How often `entry` has been replaced by `release`, and the release that did it last, or 0.
pub fn history(release: Release, entry: u64) -> (u64, u64) {
    let first = entry % LIFETIME + 1;
    match u64::from(release.number).checked_sub(first) {
        Some(since) => (since / LIFETIME + 1, first + since / LIFETIME * LIFETIME),
        None => (0, 0),
    }
}

/// Every assay that any release has had gets its own number.
fn assay_number(release: Release, entry: u64) -> u64 {
    history(release, entry).0 * entries(release) + entry
}

pub fn assay(graph: &Graph, release: Release, entry: u64) -> Name {
    ASSAY.name(graph.seed, assay_number(release, entry))
}

pub fn release_literal(number: u64) -> impl Term {
    ("\"release ", number, "\"")
}

pub fn write_schema(out: &mut Lines) {
    METHODS.into_iter().for_each(|method| out.add(method, SUB_CLASS_OF, iri!(v:Assay)));
    out.add(iri!(v:Assay), SUB_CLASS_OF, iri!(v:Process));
}

pub fn write(graph: &Graph, release: Release, entry: u64, out: &mut Lines) {
    let (assay, number) = (assay(graph, release, entry), assay_number(release, entry));
    let result = (("_:release", u64::from(release.number), "result"), entry, "");
    let mut rng = Rng::new(graph.seed, RNG_PURPOSE, number);
    let [term, protein, department, professor] =
        [Kind::OntologyTerm, Kind::Protein, Kind::Department, Kind::Professor].map(|kind| {
            let records = graph.records(kind, 0).end;
            graph.name(kind, scatter(rng.zipf(records, 4), records))
        });
    out.add(assay, TYPE, rng.choose(&METHODS));
    out.add(assay, TYPE, term);
    out.add(assay, iri!(v:targets), protein);
    out.add(assay, iri!(v:sponsor), department);
    if has_alias(entry) {
        out.add(ALIAS.name(graph.seed, number), SAME_AS, assay);
    } else {
        out.add(assay, iri!(v:author), professor);
    }
    out.add(assay, iri!(v:addedIn), release_literal(history(release, entry).1));
    out.add(assay, iri!(v:result), result);
    out.add(result, TYPE, iri!(v:Measurement));
    out.add(result, iri!(v:nanomolar), ("\"", rng.below(1_000_000), ("\"", "^^", iri!(xsd:integer))));
    out.add(assay, iri!(v:title), Phrase { rng, words: 8 });
}
