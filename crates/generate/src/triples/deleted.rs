//! Which triples of the base some nights delete. Patches and expected answers both ask here.
//!
//! A triple is named by its record, or step of a cascade, and by its line there, counted from 0.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};

use super::cascade::Step;
use super::clique::compound_of;
use super::hard::{GiantClass, reclassified};
use super::record::Record;
use crate::plan::change::Deletion;
use crate::plan::kind::{Kind, SHAPES};
use crate::plan::{GIANTS, Graph};
use crate::rng::Rng;

/// Each triple draws one of so many lots. A real night takes one lot, counted from the last.
const LOTS: usize = 800;
/// A random deletion takes so many, counted from the first.
const RANDOM_LOTS: usize = 4;
/// [`Deletion::Sources`] takes one cascade in so many.
const CASCADES_PER_DELETION: u64 = 25;
const RNG_PURPOSE: u64 = 1 << 41;

pub struct Deleted<'a> {
    graph: &'a Graph,
    /// The lots that are taken, if any are.
    lots: Option<[bool; LOTS]>,
    /// Records that have lost their first triple.
    records: BTreeSet<(Kind, u64)>,
    /// Cascades whose sources have lost all their classes.
    cascades: BTreeSet<u64>,
    classes: BTreeSet<GiantClass>,
}

impl<'a> Deleted<'a> {
    pub fn in_nights(graph: &'a Graph, nights: RangeInclusive<u32>) -> Self {
        let mut deleted = Self::by_real_nights(graph, nights.clone().filter(|&night| graph.is_real(night)));
        for &(night, deletion) in graph.deletions.iter().filter(|(night, _)| nights.contains(night)) {
            deleted.add(night, deletion);
        }
        deleted
    }

    /// What `nights` would delete if they were real.
    pub fn by_real_nights(graph: &'a Graph, nights: impl Iterator<Item = u32>) -> Self {
        let (mut lots, records, cascades, classes): (Option<_>, _, _, _) = Default::default();
        for night in nights {
            lots.get_or_insert([false; LOTS])[LOTS - 1 - night as usize % LOTS] = true;
        }
        Self { graph, lots, records, cascades, classes }
    }

    fn add(&mut self, night: u32, deletion: Deletion) {
        let cascades = self.graph.cascades(0).count;
        match deletion {
            Deletion::Random => {
                self.lots.get_or_insert([false; LOTS])[night as usize * RANDOM_LOTS % LOTS..][..RANDOM_LOTS]
                    .fill(true);
            }
            Deletion::Triple => {
                // Every eighth protein may have aliases, which lose the class too.
                let protein = 8 * u64::from(night) % self.graph.records(Kind::Protein, 0).end;
                self.records.insert((Kind::Protein, protein));
            }
            Deletion::Link => self.records.extend([(Kind::Compound, cut_link(self.graph, night))]),
            Deletion::Schema => self.classes.extend([reclassified(night)]),
            Deletion::Sources => {
                let step = CASCADES_PER_DELETION.min(cascades);
                self.cascades.extend((u64::from(night) % step..cascades).step_by(step as usize));
            }
            Deletion::Flood => self.cascades.extend(0..cascades),
        }
    }

    pub fn is_empty(&self) -> bool {
        !self.touches_cascades() && self.records.is_empty() && self.classes.is_empty()
    }

    pub fn is_random(&self) -> bool {
        self.lots.is_some()
    }

    pub fn touches_cascades(&self) -> bool {
        self.is_random() || !self.cascades.is_empty()
    }

    /// The giant classes that have lost their superclass.
    pub fn superclass_edges(&self) -> impl Iterator<Item = GiantClass> {
        self.classes.iter().copied()
    }

    /// Whether a triple of a record, of any night, is deleted.
    pub fn has(&self, kind: Kind, index: u64, line: u64) -> bool {
        (line == 0 && self.records.contains(&(kind, index)))
            || (self.drew_a_taken_lot(kind as usize, index, line) && index < self.graph.records(kind, 0).end)
    }

    /// Whether a triple of a step, of any night, is deleted.
    pub fn has_of_step(&self, step: Step, line: u64) -> bool {
        step.cascade.night == 0
            && ((step.layer == 0 && self.cascades.contains(&step.cascade.number))
                || self.drew_a_taken_lot(SHAPES.len(), step.index(), line))
    }

    /// Those of the base's `records` that have lost a triple.
    pub fn records_among(&self, kind: Kind, records: Range<u64>) -> Box<dyn Iterator<Item = u64> + '_> {
        if !self.is_random() {
            return Box::new(
                self.records.range((kind, records.start)..(kind, records.end)).map(|record| record.1),
            );
        }
        Box::new(
            records.filter(move |&index| (0..kind.shape().triples).any(|line| self.has(kind, index, line))),
        )
    }

    /// Those of the base's `steps` that have lost a triple.
    pub fn steps_among(&self, steps: Range<u64>) -> impl Iterator<Item = Step<'a>> {
        let steps = if self.touches_cascades() { steps } else { 0..0 };
        let steps = steps.map(|index| Step::new(self.graph, 0, index));
        steps.filter(|&step| (0..step.triples()).any(|line| self.has_of_step(step, line)))
    }

    fn drew_a_taken_lot(&self, kind: usize, index: u64, line: u64) -> bool {
        let purpose = RNG_PURPOSE + ((kind as u64) << 8) + line;
        let lot = || Rng::new(self.graph.seed, purpose, index).below(LOTS as u64) as usize;
        self.lots.as_ref().is_some_and(|taken| taken[lot()])
    }
}

/// The record whose link `night` cuts. Odd nights cut one chain and even nights the other: first in the middle, then
/// after a quarter, three quarters, an eighth, and so on.
fn cut_link(graph: &Graph, night: u32) -> u64 {
    let members = graph.records(Kind::Compound, 0).end / GIANTS;
    let position = ((members * u64::from(night.div_ceil(2).reverse_bits())) >> 32).max(1);
    let chain = if night % 2 == 1 { 0 } else { 3 };
    let mut records = Record::all(graph, Kind::Compound, 0);
    records
        .find(|record| compound_of(record) == position * GIANTS + chain)
        .expect("a member of the base")
        .index
}
