//! What real nights say about things of the base. Each triple of a remark is about another old thing.

use crate::plan::Graph;
use crate::plan::kind::Kind;
use crate::rng::{Rng, scatter};
use crate::term::{Lines, Name, TYPE, Term};
use crate::text::{Hex, Phrase};

/// The triples of one remark.
pub const TRIPLES: u64 = 8;
const RNG_PURPOSE: u64 = 1 << 50;

pub fn write(graph: &Graph, remark: u64, out: &mut Lines) {
    let stream = |line| Rng::new(graph.seed, RNG_PURPOSE + line, remark);
    let any = |line, kind| graph.name(kind, stream(line).below(graph.records(kind, 0).end));
    let ((publication, author), note) = (authorship(graph, remark), note(graph, remark));
    out.add(publication, iri!(v:author), author);
    out.add(in_turn(graph, Kind::Variant, remark), iri!(v:locatedIn), any(2, Kind::Gene));
    out.add(in_turn(graph, Kind::Protein, remark), TYPE, iri!(v:Reviewed));
    out.add(any(3, Kind::Specimen), iri!(v:checksum), ("\"", Hex { rng: stream(4), groups: &[64] }, "\""));
    out.add(any(5, Kind::Student), iri!(rdfs:comment), Phrase { rng: stream(6), words: 20 });
    out.add(any(7, Kind::Specimen), iri!(v:recordedIn), note);
    out.add(note, TYPE, iri!(v:Document));
    out.add(note, iri!(v:targets), any(8, Kind::Protein));
}

/// An old publication, and the old professor who becomes one of its authors.
pub fn authorship(graph: &Graph, remark: u64) -> (Name, Name) {
    let professor = Rng::new(graph.seed, RNG_PURPOSE, remark).below(graph.records(Kind::Professor, 0).end);
    (in_turn(graph, Kind::Publication, remark), graph.name(Kind::Professor, professor))
}

/// A new document, which a UUID names.
pub fn note(graph: &Graph, remark: u64) -> impl Term {
    ("<urn:uuid:", Hex { rng: Rng::new(graph.seed, RNG_PURPOSE + 1, remark), groups: &[8, 4, 4, 4, 12] }, ">")
}

/// An old thing that no other remark of the same night gets, so that no triple is written twice.
fn in_turn(graph: &Graph, kind: Kind, remark: u64) -> Name {
    let old = graph.records(kind, 0).end;
    graph.name(kind, scatter(remark % old, old))
}
