//! Writes the triples that the plan of a graph asks for.

pub mod biology;
pub mod cascade;
pub mod catalogues;
pub mod clique;
pub mod deleted;
pub mod hard;
pub mod ontology;
pub mod record;
pub mod release;
pub mod remarks;
pub mod samples;
mod university;

use std::io::{self, Write};

use self::cascade::Step;
use self::deleted::Deleted;
use self::record::Record;
use crate::part::Part;
use crate::plan::Graph;
use crate::plan::change::Hard;
use crate::plan::kind::{Kind, SHAPES};
use crate::rng::Rng;
use crate::schema;
use crate::term::{Lines, SUB_CLASS_OF};

/// So many lines are shuffled together.
const SHUFFLED_TRIPLES: u64 = 1 << 18;
const SHUFFLE_PURPOSE: u64 = 1 << 51;

impl Graph {
    /// The number of triples in all parts of `night` together.
    pub fn triples(&self, night: u32) -> u64 {
        self.ordinary_triples(night)
            + self.remarks(night).count() as u64 * remarks::TRIPLES
            + self.hard_changes(night).map(Hard::triples).sum::<u64>()
            + self.samples.map_or(0, |samples| samples::triples(samples, night))
            + self.catalogue_pairs.map_or(0, |pairs| catalogues::triples(pairs, night))
    }

    /// Writes one part of one night as N-Triples, in large pieces that end with a line.
    pub fn write(&self, night: u32, part: Part, out: impl Write) -> io::Result<()> {
        if !self.is_real(night) {
            return self.write_in_order(night, part, out);
        }
        let rng = Rng::new(self.seed, SHUFFLE_PURPOSE, night.into());
        write_shuffled(part, self.triples(night), rng, out, |slice, text| {
            self.write_in_order(night, slice, text)
        })
    }

    fn write_in_order(&self, night: u32, part: Part, mut out: impl Write) -> io::Result<()> {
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
        for remark in part.of(self.remarks(night)) {
            remarks::write(self, remark, &mut lines);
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

    /// Writes one part of what `night` deletes, as an RDF Patch for the graph that holds the base.
    pub fn write_deletions(&self, night: u32, part: Part, mut out: impl Write) -> io::Result<()> {
        let deleted = Deleted::in_nights(self, night..=night);
        let (mut triples, mut patch) = (Lines::default(), Lines::default());
        let mut delete = |triples: &mut Lines, is_deleted: &dyn Fn(u64) -> bool| {
            patch.delete(triples, is_deleted);
            patch.drain_if_full(&mut out)
        };
        for class in deleted.superclass_edges().filter(|_| part.is_first()) {
            triples.add(class.name, SUB_CLASS_OF, class.superclass);
            delete(&mut triples, &|_| true)?;
        }
        for shape in &SHAPES {
            for index in deleted.records_among(shape.kind, part.of(self.records(shape.kind, 0))) {
                write_record(self, shape.kind, 0, index, &mut triples);
                delete(&mut triples, &|line| deleted.has(shape.kind, index, line))?;
            }
        }
        for step in deleted.steps_among(part.of(0..self.cascades(0).steps())) {
            step.write(&mut triples);
            delete(&mut triples, &|line| deleted.has_of_step(step, line))?;
        }
        patch.finish(out)
    }

    /// Writes one part of the source as N-Triples, or nothing if there is none. A part holds the same share of
    /// every release, so each can be a named graph of its own.
    pub fn write_release(&self, part: Part, mut out: impl Write) -> io::Result<()> {
        let Some(release) = self.release else { return Ok(()) };
        let mut lines = Lines::default();
        if part.is_first() {
            release::write_schema(&mut lines);
        }
        for entry in part.of(0..release::entries(release)) {
            release::write(self, release, entry, &mut lines);
            lines.drain_if_full(&mut out)?;
        }
        lines.finish(out)
    }
}

/// Shuffles the lines that `write` gives for each slice of a part. All parts together have about so many `triples`.
pub fn write_shuffled(
    part: Part,
    triples: u64,
    mut rng: Rng,
    mut out: impl Write,
    write: impl Fn(Part, &mut Vec<u8>) -> io::Result<()>,
) -> io::Result<()> {
    let (mut shuffled, mut ordered) = (Lines::default(), Lines::default());
    for slice in part.slices(triples, SHUFFLED_TRIPLES) {
        ordered.0.clear();
        write(slice, &mut ordered.0)?;
        let mut lines = Vec::from_iter(ordered.text().split_inclusive('\n'));
        while !lines.is_empty() {
            shuffled.0.extend(lines.swap_remove(rng.below(lines.len() as u64) as usize).as_bytes());
            shuffled.drain_if_full(&mut out)?;
        }
    }
    shuffled.finish(out)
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
