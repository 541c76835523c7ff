//! The kinds of record, and how a night's triples are shared among them.
//!
//! Records of one kind are numbered from the base on through the nights, so "an old protein" is
//! just a lower number. All records of a kind have the same number of triples, which makes sizes
//! exact and lets answers be known without generating anything.

use crate::term::Namespace::{self, Accession, Serial};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Compound,
    OntologyTerm,
    Department,
    Professor,
    Gene,
    Drug,
    Trial,
    Annotation,
    CrossReference,
    Doi,
    Student,
    Publication,
    Protein,
    Variant,
    Specimen,
    PanelEntry,
}

pub struct Shape {
    pub kind: Kind,
    pub namespace: Namespace,
    /// Records for every 10,000 triples of a large graph.
    pub frequency: u64,
    /// Triples in one record.
    pub triples: u64,
}

const fn shape(kind: Kind, frequency: u64, triples: u64, namespace: Namespace) -> Shape {
    Shape { kind, namespace, frequency, triples }
}

/// In the order of [`Kind`]: the rare first, so that the common absorb their rounding, and last a
/// kind of one triple, which takes up the remainder.
#[rustfmt::skip]
pub const SHAPES: [Shape; 16] = [
    shape(Kind::Compound,         0, 2, Accession("https://chemistry.example/registry/compound/")),
    shape(Kind::OntologyTerm,    20, 3, Serial("http://purl.bio-ontologies.example/obo/VBO_")),
    shape(Kind::Department,       5, 4, Accession("https://www.universities.example/organisation/department/")),
    shape(Kind::Professor,       20, 7, Accession("https://www.universities.example/people/faculty/")),
    shape(Kind::Gene,            50, 4, Serial("https://genomes.example/resource/gene/VBG000")),
    shape(Kind::Drug,             8, 6, Serial("https://pharmacopoeia.example/drugs/DB")),
    shape(Kind::Trial,            8, 9, Serial("https://clinical-trials.example/study/VCT")),
    shape(Kind::Annotation,     120, 1, Serial("")),
    shape(Kind::CrossReference,  70, 3, Accession("http://identifiers.example/refseq.protein/XP_")),
    shape(Kind::Doi,             50, 1, Accession("https://doi.example/10.5555/journal.vbio.")),
    shape(Kind::Student,        345, 5, Accession("https://www.universities.example/people/student/")),
    shape(Kind::Publication,    345, 4, Serial("https://literature.example/citations/article/")),
    shape(Kind::Protein,        345, 5, Accession("http://purl.proteins.example/knowledgebase/")),
    shape(Kind::Variant,        345, 4, Serial("https://genomes.example/resource/variation/rs")),
    shape(Kind::Specimen,       345, 3, Accession("https://data.verdant.example/biobank/specimen/")),
    shape(Kind::PanelEntry,     440, 1, Serial("https://data.verdant.example/genotyping/panel/")),
];

impl Kind {
    pub fn shape(self) -> &'static Shape {
        &SHAPES[self as usize]
    }
}

/// How many records of each kind make up `triples`, given the least number of each.
pub fn share_out(mut triples: u64, least: impl Fn(Kind) -> u64) -> [u64; SHAPES.len()] {
    let mut weight: u64 = SHAPES.iter().map(|shape| shape.frequency * shape.triples).sum();
    SHAPES.each_ref().map(|shape| {
        let records = (triples * shape.frequency / weight).max(least(shape.kind));
        triples = triples.saturating_sub(records * shape.triples);
        weight -= shape.frequency * shape.triples;
        records
    })
}
