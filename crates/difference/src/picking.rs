//! Takes the rows that differ out of their chunks. What is to be taken from a chunk is an [`Order`], which any node that has that chunk can carry out.

use std::io;

use serde::{Deserialize, Serialize};
use tessera_rdf::{Chunk, PackedChunk};

use crate::bits::Bits;
use crate::outbox::Outbox;
use crate::select::Opened;
use crate::shapes::NO_NODE;
use crate::share::as_deletions;
use crate::{Message, Post, Read, Share, Wanted};

/// What a term means for the rows that have it. The first two are said of a subject, and count only in a row without blank nodes.
const SUSPECT_IF_PLAIN: u8 = 1;
const PICKED_IF_PLAIN: u8 = 2;
const BLANK: u8 = 4;
const PICKED: u8 = 8;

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
        self.take_from(&Opened::new(chunk)?)
    }

    /// Most rows are ruled out by two look-ups, and the terms are gone through once for both kinds of rows.
    fn take_from(&self, chunk: &Opened) -> io::Result<Picked> {
        let mut roles = vec![if self.has_all { PICKED_IF_PLAIN } else { 0 }; self.term_count];
        self.suspects.iter().for_each(|at| roles[*at as usize] = SUSPECT_IF_PLAIN);
        self.nodes.iter().for_each(|at| roles[at] = BLANK);
        self.picked.iter().for_each(|at| roles[*at as usize] = BLANK | PICKED);
        let (mut are_suspects, role) = (Vec::new(), |at: u32| roles.get(at as usize).copied().unwrap_or(0));
        let all = chunk.select(|[subject, _, object]| {
            let both = role(subject) | role(object) & (BLANK | PICKED);
            let is_taken = (both & PICKED != 0) | (both.wrapping_sub(1) < PICKED_IF_PLAIN);
            if is_taken {
                are_suspects.push(both == SUSPECT_IF_PLAIN);
            }
            is_taken
        })?;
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

/// Step 3 for one part. Each of its [orders](Self::next_order) is to be carried out and [accepted](Self::accept), in any order.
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
        let (share, Read { part, chunks, first_root, gone }) = (self.share, self.read);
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
                if differs != keeps_equal && !gone.has(root as usize) {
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
        order.take_from(&self.read.part.open(order.number)?)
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
