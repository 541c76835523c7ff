//! What a record may know while it is written: its number, its random numbers, and whom it can link to.
//!
//! Links only ever lead to the same night or to earlier ones.

use std::ops::Range;

use crate::plan::Graph;
use crate::plan::kind::Kind;
use crate::rng::Rng;
use crate::term::Name;
use crate::text::{Phrase, ProperName};

pub struct Record<'a> {
    pub graph: &'a Graph,
    pub night: u32,
    /// Counted through all nights.
    pub index: u64,
    pub rng: Rng,
    kind: Kind,
}

impl<'a> Record<'a> {
    pub fn new(graph: &'a Graph, kind: Kind, night: u32, index: u64) -> Self {
        Self { graph, night, index, rng: Rng::new(graph.seed, 1 + kind as u64, index), kind }
    }

    /// All records of `kind` in the base and the nights up to `last_night`.
    pub fn all(graph: &'a Graph, kind: Kind, last_night: u32) -> impl Iterator<Item = Self> {
        (0..=last_night).flat_map(move |night| {
            graph.records(kind, night).map(move |index| Self::new(graph, kind, night, index))
        })
    }

    pub fn name(&self) -> Name {
        self.graph.name(self.kind, self.index)
    }

    /// The records of `kind` that arrive in the same night as this one.
    pub fn tonight(&self, kind: Kind) -> Range<u64> {
        self.graph.records(kind, self.night)
    }

    /// This record's place among tonight's of its kind, and their number.
    pub fn place(&self) -> (u64, u64) {
        let tonight = self.tonight(self.kind);
        (self.index - tonight.start, tonight.end - tonight.start)
    }

    /// The number of a record of `kind`, all being equally likely.
    pub fn any_index(&mut self, kind: Kind) -> u64 {
        let targets = self.targets(kind);
        targets.start + self.rng.below(targets.end - targets.start)
    }

    pub fn any(&mut self, kind: Kind) -> Name {
        self.graph.name(kind, self.any_index(kind))
    }

    /// A record of `kind` by Zipf's law. The larger `head`, the smaller the largest hub.
    pub fn popular(&mut self, kind: Kind, head: u64) -> Name {
        let targets = self.targets(kind);
        self.graph.name(kind, targets.start + self.rng.zipf(targets.end - targets.start, head))
    }

    pub fn phrase(&mut self, words: u64) -> Phrase {
        Phrase { rng: self.fork(), words }
    }

    pub fn proper_name(&mut self) -> ProperName {
        ProperName(self.fork())
    }

    fn fork(&mut self) -> Rng {
        Rng::new(self.rng.next_u64(), 0, 0)
    }

    /// Half of a night's links lead into older data.
    fn targets(&mut self, kind: Kind) -> Range<u64> {
        let tonight = self.tonight(kind);
        if self.night > 0 && self.rng.one_in(2) { 0..tonight.start } else { tonight }
    }
}
