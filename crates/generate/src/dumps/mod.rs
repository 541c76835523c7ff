//! A database of proteins whose publisher sends all of it every night, and does not say what has changed.
//!
//! A dump is a list of *entries*: the schema, the terms of an ontology, and proteins. An entry has *pieces*, each of
//! which is a few triples or a structure of nested nodes. `history` says which pieces a night has, and `pieces` what is
//! in them. Both take constant time, so any file of any night can be written alone. An entry is never split between
//! files, and no triple is written twice in a night.

mod answers;
mod history;
mod nodes;
mod pieces;
mod probe;

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::str::FromStr;

use self::history::{Entry, Piece};
use self::nodes::{Labels, Triples};
use crate::part::Part;
use crate::rng::{Rng, permute};
use crate::schema;
use crate::term::{Lines, Term};
use crate::triples::write_shuffled;

const ORDER_PURPOSE: u64 = 1 << 52;
/// The triples of a hundred proteins of night 0, with their share of the ontology.
const HUNDRED_PROTEINS_TRIPLES: u64 = 4_075;
const TERM_TRIPLES: u64 = 2_000;

/// What the nested nodes of a dump are. Both shapes are the same graph otherwise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shape {
    /// IRIs, which stay from night to night.
    Named,
    /// Blank nodes, with new labels every night.
    Blank,
}

impl FromStr for Shape {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "named" => Ok(Self::Named),
            "blank" => Ok(Self::Blank),
            _ => Err("expected `named` or `blank`"),
        }
    }
}

/// The size of a night, and how it differs from the night before. The figures of all parts add up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct Difference {
    /// The triples of the whole night.
    pub triples: u64,
    /// The triples that come, if every nested node that stays is recognised.
    pub added: u64,
    /// The triples that go, on the same condition.
    pub deleted: u64,
    /// The triples that stay in structures that change. Each goes and comes too, if only whole structures are recognised.
    pub kept_in_changed_structures: u64,
}

/// All nights of one source. Night 0 is its first dump.
#[derive(Clone, Copy, Debug)]
pub struct Dumps {
    seed: u64,
    /// Of night 0.
    proteins: u64,
    /// Of night 0.
    terms: u64,
}

impl Dumps {
    /// A source whose first dump has about this many triples, and a few thousand at least.
    pub fn new(triples: u64, seed: u64) -> Self {
        let proteins = (triples * 100 / HUNDRED_PROTEINS_TRIPLES).max(50);
        Self { seed, proteins, terms: (triples / TERM_TRIPLES).max(64) }
    }

    /// Writes one file of a night as N-Triples. No blank node label is in two files or nights.
    pub fn write(&self, shape: Shape, night: u32, part: Part, out: &mut dyn Write) -> io::Result<()> {
        let (mut lines, mut triples, mut pieces) = (Lines::default(), Triples::default(), Vec::new());
        if part.is_first() {
            schema::write_with(&mut lines, |label| match shape {
                Shape::Named => (("<", iri!(v:), label), ">", "").text(),
                Shape::Blank => ("_:n", u64::from(night), label).text(),
            });
        }
        for (place, entry) in self.entries(night, part) {
            let mut order = Rng::new(self.order_key(night), 0, place);
            let mut first = 0;
            pieces.extend(self.pieces(entry, night).flatten());
            while !pieces.is_empty() {
                let piece = pieces.swap_remove(order.below(pieces.len() as u64) as usize);
                self.fill(piece, &mut triples);
                triples.reorder(&mut order);
                let turn = order.below(triples.nested);
                let labels = match shape {
                    Shape::Named => Labels::Stable(piece),
                    Shape::Blank => Labels::Fresh { night, place, first, turn },
                };
                triples.spell(self.seed, labels, &mut lines);
                first += triples.nested;
            }
            lines.drain_if_full(&mut *out)?;
        }
        lines.finish(out)
    }

    /// Like [`Self::write`], but the triples of a structure lie tens of megabytes apart.
    pub fn write_shuffled(
        &self,
        shape: Shape,
        night: u32,
        part: Part,
        out: &mut dyn Write,
    ) -> io::Result<()> {
        let (triples, rng) =
            (self.entry_count(night) * HUNDRED_PROTEINS_TRIPLES / 100, self.order_key(night));
        write_shuffled(part, triples, Rng::new(rng, 1, 0), out, |slice, text| {
            self.write(shape, night, slice, text)
        })
    }

    /// Writes one part of the RDF Patch that makes `night` of the night before, in the shape [`Shape::Named`].
    ///
    /// # Panics
    /// For night 0.
    pub fn write_patch(&self, night: u32, part: Part, out: &mut dyn Write) -> io::Result<()> {
        assert!(night > 0, "the first dump has no night before it");
        let mut patch = Lines::default();
        for (_, old, new) in self.changes(night, part) {
            for (row, lines, others) in [("D ", &old, &new), ("A ", &new, &old)] {
                lines.difference(others).for_each(|line| (row, &**line, "\n").spell(&mut patch.0));
            }
            patch.drain_if_full(&mut *out)?;
        }
        patch.finish(out)
    }

    /// The true difference of one part of a night. It is the same in both shapes, and all of night 0 is added.
    pub fn difference(&self, night: u32, part: Part) -> Difference {
        let mut triples = if part.is_first() { schema::triples() } else { 0 };
        self.for_each_piece(night, part, |_, piece| triples += piece.all.len() as u64);
        if night == 0 {
            return Difference { triples, added: triples, ..Difference::default() };
        }
        let mut difference = Difference { triples, ..Difference::default() };
        for (is_structure, old, new) in self.changes(night, part) {
            let kept = old.intersection(&new).count() as u64;
            difference.added += new.len() as u64 - kept;
            difference.deleted += old.len() as u64 - kept;
            difference.kept_in_changed_structures += if is_structure && old != new { kept } else { 0 };
        }
        difference
    }

    fn order_key(&self, night: u32) -> u64 {
        Rng::new(self.seed, ORDER_PURPOSE, night.into()).next_u64()
    }

    /// The entries of a part with their places in the night's order, also those that have gone.
    fn entries(&self, night: u32, part: Part) -> impl Iterator<Item = (u64, Entry)> {
        let (count, key) = (self.entry_count(night), self.order_key(night));
        part.of(0..count).map(move |place| (place, self.entry(permute(place, count, key), night)))
    }

    fn for_each_piece(&self, night: u32, part: Part, mut visit: impl FnMut(Piece, &Triples)) {
        let mut triples = Triples::default();
        for piece in self.entries(night, part).flat_map(|(_, entry)| self.pieces(entry, night).flatten()) {
            self.fill(piece, &mut triples);
            visit(piece, &triples);
        }
    }

    /// For each piece that `night` touches: whether it has nested nodes, and its lines before and after.
    fn changes(
        &self,
        night: u32,
        part: Part,
    ) -> impl Iterator<Item = (bool, BTreeSet<String>, BTreeSet<String>)> {
        let pairs = move |(_, entry)| self.pieces(entry, night - 1).zip(self.pieces(entry, night));
        self.entries(night, part).flat_map(pairs).filter(|(old, new)| old != new).map(|(old, new)| {
            let mut triples = Triples::default();
            let [old, new] = [old, new].map(|piece| {
                let mut lines = Lines::default();
                if let Some(piece) = piece {
                    self.fill(piece, &mut triples);
                    triples.spell(self.seed, Labels::Stable(piece), &mut lines);
                }
                lines.text().lines().map(String::from).collect()
            });
            (triples.nested > 0, old, new)
        })
    }
}
