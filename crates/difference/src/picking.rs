//! Takes the rows that differ out of their chunks. What is to be taken from a chunk is an [`Order`], which any node that has that chunk can carry out.

use std::io;

use serde::{Deserialize, Serialize};
use tessera_rdf::{Chunk, Operation, PackedChunk, PackedTriples, Terms};

use crate::bits::Bits;
use crate::outbox::Outbox;
use crate::select::{Opened, chunk_with, unpack_some};
use crate::shapes::NO_NODE;
use crate::share::as_deletions;
use crate::{Message, Post, Read, Share, Wanted, spool};

/// Which rows of one chunk are wanted, by the positions of their terms.
#[derive(Clone, Serialize, Deserialize)]
pub struct Order {
    /// Of the chunk in its part.
    pub number: usize,
    term_count: usize,
    nodes: Bits,
    picked: Vec<u32>,
    suspects: Vec<u32>,
    /// Whether all rows without blank nodes are.
    has_all: bool,
}

/// What an [`Order`] has found.
#[derive(Serialize, Deserialize)]
pub struct Picked {
    number: usize,
    suspects: Chunk,
    rows: Chunk,
}

impl Order {
    /// For a chunk of the head.
    pub fn carry_out(&self, chunk: PackedChunk) -> io::Result<Picked> {
        self.take_from(&chunk.triples, &chunk.operations, |used| unpack_some(&chunk.terms, used))
    }

    /// The `terms` are gone through once for both kinds of rows.
    fn take_from(
        &self,
        triples: &PackedTriples,
        operations: &[Operation],
        terms: impl FnOnce(&Bits) -> Option<Terms>,
    ) -> io::Result<Picked> {
        let mut picked = Bits(vec![0; self.term_count.div_ceil(64)]);
        self.picked.iter().for_each(|at| _ = picked.insert(*at as usize));
        let mut subjects = if self.has_all { Bits(vec![u64::MAX; picked.0.len()]) } else { picked.clone() };
        self.suspects.iter().for_each(|at| _ = subjects.insert(*at as usize));
        let mut rows = triples.naming(self.term_count, [&subjects.0, &picked.0]).map_err(io::Error::other)?;
        let mut are_suspects = Vec::with_capacity(rows.len());
        rows.retain(|(_, [subject, _, object])| {
            let has_end = |set: &Bits| set.has(*subject as usize) | set.has(*object as usize);
            let is_plain = !has_end(&self.nodes);
            let is_taken = is_plain | has_end(&picked);
            are_suspects.extend(is_taken.then_some(is_plain && !self.has_all));
            is_taken
        });
        let all = chunk_with(&rows, operations, terms)?;
        let (suspects, rows) = match [true, false].map(|it| are_suspects.contains(&it)) {
            [false, _] => (Chunk::default(), all),
            [true, false] => (all, Chunk::default()),
            [true, true] => {
                let both = Opened::of(all);
                let only = |kind: bool| {
                    let mut kinds = are_suspects.iter();
                    both.select(|_| kinds.next() == Some(&kind))
                };
                (only(true)?, only(false)?)
            }
        };
        Ok(Picked { number: self.number, suspects, rows })
    }
}

/// Step 5 for one part. Each of its [orders](Self::next_order) is to be carried out and [accepted](Self::accept), in any order.
pub struct Picking<'a, P> {
    share: &'a Share,
    read: &'a Read,
    outbox: Outbox<'a, P>,
    /// The roots that have been found to differ.
    seen: Bits,
    next: usize,
}

impl Share {
    /// For a part that has been `read`.
    pub fn picking<'a, P: Post>(&'a self, read: &'a Read, post: &'a P) -> Picking<'a, P> {
        let outbox = Outbox::new(self, Message::Question, post);
        Picking { share: self, read, outbox, seen: Bits::default(), next: 0 }
    }
}

impl<P: Post> Picking<'_, P> {
    /// For the next chunk that has any rows to give.
    pub fn next_order(&mut self) -> io::Result<Option<Order>> {
        let (share, Read { part, chunks, first_root, since, .. }) = (self.share, self.read);
        let (marks, is_whole, first_place) =
            (share.marks.read(), share.plan.wanted == Wanted::Whole, share.first_place());
        while let Some(&(first, age)) = chunks.get(self.next) {
            let (number, keeps_equal) = (self.next, is_whole && age.is_old());
            self.next += 1;
            let (nodes, mut picked, tally) = (part.nodes(number)?, Vec::new(), &mut self.outbox.tally);
            for (position, root) in nodes.iter().filter(|it| it.1 != NO_NODE) {
                let place = first_root + u64::from(root);
                let differs = marks.has((place - first_place) as usize);
                if differs && self.seen.insert(root as usize) {
                    tally.unpicked = tally.unpicked.wrapping_sub(place + 1);
                }
                if differs != keeps_equal && !since.gone.has(root as usize) {
                    picked.push(position as u32);
                }
            }
            let (term_count, has_all) = (part.chunks[number].term_count, is_whole && !age.is_old());
            let suspects = marks.within((first - first_place) as usize, term_count).map(|at| at as u32);
            let suspects = Vec::from_iter(suspects);
            if has_all || picked.len() + suspects.len() > 0 {
                return Ok(Some(Order {
                    number,
                    term_count,
                    nodes: nodes.positions,
                    picked,
                    suspects,
                    has_all,
                }));
            }
        }
        Ok(None)
    }

    /// For a part of the release, which has its text.
    pub fn carry_out(&self, order: &Order) -> io::Result<Picked> {
        let (terms, triples, operations) = spool::read_packed(&self.read.part.text(order.number)?)?;
        order.take_from(&triples, &operations, |used| Some(terms.some(&used.0)))
    }

    /// Gives what a chunk has for the result, which may be nothing.
    pub fn accept(&mut self, Picked { number, suspects, rows }: Picked) -> io::Result<Chunk> {
        let age = self.read.chunks[number].1;
        if !suspects.triples.is_empty() {
            self.share.suspect(suspects, age, &mut self.outbox)?;
        }
        Ok(if age.is_old() && self.share.plan.wanted != Wanted::Whole { as_deletions(rows) } else { rows })
    }

    /// Comes once all have been accepted.
    pub fn finish(self) -> io::Result<()> {
        self.outbox.finish()
    }
}
