//! Writes the triples that the plan of a graph asks for.

pub mod biology;
pub mod cascade;
pub mod catalogues;
pub mod clique;
pub mod hard;
pub mod ontology;
pub mod record;
pub mod samples;
mod university;

use std::io::{self, Write};

use self::cascade::Step;
use self::record::Record;
use crate::part::Part;
use crate::plan::Graph;
use crate::plan::change::Hard;
use crate::plan::kind::{Kind, SHAPES};
use crate::schema;
use crate::term::Lines;

impl Graph {
    /// The number of triples in all parts of `night` together.
    pub fn triples(&self, night: u32) -> u64 {
        self.ordinary_triples(night)
            + self.hard_changes(night).map(Hard::triples).sum::<u64>()
            + self.samples.map_or(0, |samples| samples::triples(samples, night))
            + self.catalogue_pairs.map_or(0, |pairs| catalogues::triples(pairs, night))
    }

    /// Writes one part of one night as N-Triples, in large pieces that end with a line.
    pub fn write(&self, night: u32, part: Part, mut out: impl Write) -> io::Result<()> {
        let mut lines = Lines::default();
        let has_schema = part.is_first() && night == 0;
        if has_schema {
            schema::write(&mut lines);
            cascade::write_schema(&mut lines);
        }
        if part.is_first() {
            self.hard_changes(night).for_each(|hard| hard.write(self, night, &mut lines));
        }
        for shape in &SHAPES {
            for index in part.of(self.records(shape.kind, night)) {
                write_record(self, shape.kind, night, index, &mut lines);
                lines.drain_if_full(&mut out)?;
            }
        }
        for index in part.of(0..self.cascades(night).steps()) {
            Step::new(self, night, index).write(&mut lines);
            lines.drain_if_full(&mut out)?;
        }
        if let Some(samples) = self.samples {
            if has_schema {
                samples::write_schema(self, &mut lines);
            }
            for index in part.of(samples.of(night)) {
                samples::write(self, samples, night, index, &mut lines);
                lines.drain_if_full(&mut out)?;
            }
        }
        if let Some(pairs) = self.catalogue_pairs {
            if has_schema {
                catalogues::write_schema(&mut lines);
            }
            for pair in part.of(pairs.of(night)) {
                catalogues::write(self, pairs, night, pair, &mut lines);
                lines.drain_if_full(&mut out)?;
            }
        }
        lines.finish(out)
    }
}

pub fn write_record(graph: &Graph, kind: Kind, night: u32, index: u64, out: &mut Lines) {
    let write = match kind {
        Kind::Compound => clique::compound,
        Kind::OntologyTerm => ontology::term,
        Kind::Department => university::department,
        Kind::Professor => university::professor,
        Kind::Gene => biology::gene,
        Kind::Drug => biology::drug,
        Kind::Trial => biology::trial,
        Kind::Annotation => ontology::annotation,
        Kind::CrossReference => clique::cross_reference,
        Kind::Doi => clique::doi,
        Kind::Student => university::student,
        Kind::Publication => university::publication,
        Kind::Protein => biology::protein,
        Kind::Variant => biology::variant,
        Kind::Specimen => biology::specimen,
        Kind::PanelEntry => biology::panel_entry,
    };
    write(&mut Record::new(graph, kind, night, index), out);
}
