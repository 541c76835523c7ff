//! Equal terms: small cliques around proteins, genes and publications, and six giant ones.
//!
//! Every link here brings in a new name, so cliques grow but never join by accident, and their
//! sizes are known. Only a hard night joins two giants.

use crate::plan::kind::Kind;
use crate::plan::{GIANTS, Graph};
use crate::rng::scatter;
use crate::term::Namespace::{self, Serial};
use crate::term::{Accession, LABEL, Lines, Name, SAME_AS, TYPE};
use crate::triples::record::Record;

const FOREIGN_GENE: Namespace = Serial("http://identifiers.example/foreign.gene/");

/// What holds a giant clique together.
#[derive(Clone, Copy)]
pub enum CliqueShape {
    /// Each member is linked to the one before by this predicate.
    Chain(&'static str),
    /// Each member is linked to the first by this predicate.
    Star(&'static str),
    /// All members have the same value of this inverse-functional property.
    Key(&'static str),
}

pub const SHAPES: [CliqueShape; GIANTS as usize] = [
    CliqueShape::Chain(SAME_AS),
    CliqueShape::Star(SAME_AS),
    CliqueShape::Key(iri!(v:structureKey)),
    CliqueShape::Chain(iri!(skos:exactMatch)),
    CliqueShape::Star(iri!(skos:exactMatch)),
    CliqueShape::Key(iri!(v:registryNumber)),
];

/// A member of the base's giant clique number `giant`.
pub fn giant_member(graph: &Graph, giant: u64, position: u64) -> Name {
    graph.name(Kind::Compound, position * GIANTS + giant)
}

/// The compound that a record describes: out of order, so that numbering terms as they arrive does not sort the chains.
pub fn compound_of(record: &Record) -> u64 {
    let (place, count) = record.place();
    record.index - place + scatter(place, count)
}

/// The first triple is the compound's bond with its clique.
pub fn compound(record: &mut Record, out: &mut Lines) {
    let index = compound_of(record);
    let (graph, giant, position) = (record.graph, index % GIANTS, index / GIANTS);
    let member = |position| giant_member(graph, giant, position);
    let compound = member(position);
    match SHAPES[giant as usize] {
        CliqueShape::Key(key) => {
            let value = Accession { index: giant, key: graph.seed };
            out.add(compound, key, ("\"", value, "-UNRESOLVED-N\""));
        }
        _ if position == 0 => out.add(compound, iri!(rdfs:comment), record.phrase(20)),
        CliqueShape::Chain(link) => out.add(compound, link, member(position - 1)),
        CliqueShape::Star(link) => out.add(compound, link, member(0)),
    }
    if position % 16 == 1 {
        out.add(compound, LABEL, record.phrase(3));
    } else {
        out.add(compound, TYPE, iri!(v:Compound));
    }
}

/// Another database's entry for a protein. It names the gene in its own way too, and a protein has
/// one gene: a second equality that follows only from the first.
pub fn cross_reference(record: &mut Record, out: &mut Lines) {
    let (entry, graph) = (record.name(), record.graph);
    let protein = graph.name(Kind::Protein, cross_referenced_protein(record));
    out.add(entry, record.rng.choose(&[SAME_AS, iri!(skos:exactMatch)]), protein);
    out.add(entry, iri!(v:encodedBy), foreign_gene(graph, record.index));
    out.add(entry, LABEL, record.phrase(4));
}

pub fn foreign_gene(graph: &Graph, cross_reference: u64) -> Name {
    FOREIGN_GENE.name(graph.seed, cross_reference)
}

/// The first thing a cross-reference draws. One protein in eight is known elsewhere, under one or
/// two more names on average.
pub fn cross_referenced_protein(record: &mut Record) -> u64 {
    record.any_index(Kind::Protein) / 8 * 8
}

pub fn doi(record: &mut Record, out: &mut Lines) {
    out.add(record.name(), SAME_AS, record.graph.name(Kind::Publication, publication_of_doi(record)));
}

pub fn publication_of_doi(record: &mut Record) -> u64 {
    record.any_index(Kind::Publication)
}
