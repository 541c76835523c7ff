//! Hashes chunks, on any number of threads. Rows without blank nodes are sent at once, and the others wait for the end of their part.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tessera_rdf::{Action, Chunk, Kind};

use crate::hash::Hasher;
use crate::shapes::{NO_NODE, Row};
use crate::tally::Sum;
use crate::{Entry, Marks, Plan, Side};

/// Takes entries to the [`Range`](crate::Range) of that number, each exactly once and in any order.
pub trait Outbox: FnMut(u32, &[Entry]) -> io::Result<()> {}

impl<F: FnMut(u32, &[Entry]) -> io::Result<()>> Outbox for F {}

/// One node's share in reading both sides.
pub struct Reader {
    pub(crate) plan: Plan,
    pub(crate) hasher: Hasher,
    first_place: u64,
    places_taken: AtomicU64,
}

/// What is left to do with a chunk, for its [`Part`](crate::Part).
pub struct Hashed {
    pub(crate) side: Side,
    pub(crate) first_place: u64,
    /// With those that are gone.
    pub(crate) row_count: u32,
    pub(crate) rows_read: u64,
    pub(crate) sent: Sum,
    pub(crate) blank: BlankRows,
}

/// A chunk's rows with blank nodes. The nodes are numbered as its terms are ordered.
#[derive(Default)]
pub(crate) struct BlankRows {
    pub labels: Vec<u128>,
    pub rows: Vec<Row>,
    /// For each row of the chunk one of its nodes, or [`NO_NODE`]. Empty if the chunk has no node.
    pub node_of_row: Vec<u32>,
}

impl Reader {
    /// The one with that `number`, from 0.
    pub fn new(plan: Plan, number: u32) -> Self {
        assert!(number < plan.readers && plan.ranges > 0, "a reader of the plan");
        let first_place = u64::from(number) * plan.places_for_each_reader();
        Self { plan, hasher: Hasher::new(plan.key), first_place, places_taken: AtomicU64::new(0) }
    }

    /// Reads a chunk, but for the rows that are `gone`, whose numbers rise. It must delete nothing, and what it clears is ignored.
    pub fn hash(
        &self,
        side: Side,
        chunk: &Chunk,
        gone: &[u32],
        send: &mut impl Outbox,
    ) -> io::Result<Hashed> {
        let (mut terms, mut blank) = (self.hasher.terms(&chunk.terms), BlankRows::default());
        let nodes = Vec::from_iter(chunk.terms.iter().zip(&mut terms).map(|(term, hash)| {
            if Kind::of(term) != Kind::Blank {
                return NO_NODE;
            }
            blank.labels.push(std::mem::take(hash));
            blank.labels.len() as u32 - 1
        }));
        let row_count = chunk.triples.len();
        if !blank.labels.is_empty() {
            (blank.node_of_row, blank.rows) = (vec![NO_NODE; row_count], Vec::with_capacity(row_count));
        }
        let (first_place, mut entries) = (self.take_places(row_count)?, Entries::new(self.plan, row_count));
        let (mut row, mut skipped) = (0, 0);
        for (action, graph, triples) in chunk.changes() {
            if action != Action::Add && !triples.is_empty() {
                return Err(io::Error::new(io::ErrorKind::InvalidInput, "a release cannot delete rows"));
            }
            let graph = graph.map_or(0, |position| terms[position as usize]);
            self.hasher.rows(&terms, graph, triples, |[subject, _, object], hash| {
                let ends = [nodes[subject as usize], nodes[object as usize]];
                if gone.get(skipped) == Some(&row) {
                    skipped += 1;
                } else if ends == [NO_NODE; 2] {
                    entries.push(hash, Entry::of_row(hash, side, first_place + u64::from(row)));
                } else {
                    blank.rows.push(Row::new(ends, hash));
                    blank.node_of_row[row as usize] = ends[0].min(ends[1]);
                }
                row += 1;
            });
        }
        if skipped < gone.len() {
            return Err(io::Error::other("the rows that are gone from a chunk are not rows of it, in order"));
        }
        let rows_read = (row_count - skipped) as u64;
        Ok(Hashed { side, first_place, row_count: row, rows_read, sent: entries.send(send)?, blank })
    }

    /// Room for the ranges' answers, once all its parts are sealed.
    pub fn marks(&self) -> Marks {
        Marks::new(self.first_place..self.first_place + self.places_taken.load(Relaxed))
    }

    /// The first of so many new places.
    pub(crate) fn take_places(&self, count: usize) -> io::Result<u64> {
        let taken = self.places_taken.fetch_add(count as u64, Relaxed);
        if taken + count as u64 > self.plan.places_for_each_reader() {
            return Err(io::Error::other("one node has too large a share of the two releases"));
        }
        Ok(self.first_place + taken)
    }
}

/// Entries on their way, by range.
pub(crate) struct Entries {
    plan: Plan,
    ranges: Vec<Vec<Entry>>,
}

impl Entries {
    /// For about so many.
    pub fn new(plan: Plan, count: usize) -> Self {
        let each = count / plan.ranges as usize;
        Self { plan, ranges: (0..plan.ranges).map(|_| Vec::with_capacity(each + each / 8)).collect() }
    }

    #[inline]
    pub fn push(&mut self, hash: u128, entry: Entry) {
        self.ranges[self.plan.range_of(hash) as usize].push(entry);
    }

    pub fn send(self, send: &mut impl Outbox) -> io::Result<Sum> {
        let mut sum = Sum::default();
        for (range, entries) in (0..).zip(self.ranges).filter(|(_, entries)| !entries.is_empty()) {
            sum.add(range, &entries);
            send(range, &entries)?;
        }
        Ok(sum)
    }
}
