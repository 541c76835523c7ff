//! One node's share in a comparison. Each step may be spread over any number of threads.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use tessera_rdf::{Action, Chunk};
use tessera_spill::{Extent, Scratch};

use crate::bits::Bits;
use crate::entry::PLACE_BITS;
use crate::outbox::Outbox;
use crate::range::{Range, Round};
use crate::tally::sum_of;
use crate::{Age, Entry, Hasher, Tally, spool};

/// What all who take part in one comparison agree on.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Plan {
    /// That of the release's parts.
    pub key: [u8; 16],
    /// Odd, and new for each comparison.
    pub salt: u128,
    /// How many take part.
    pub nodes: u32,
    /// Which rows are picked.
    pub wanted: Wanted,
}

/// The result of a comparison.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Wanted {
    /// Additions of the rows that came, and deletions of those that went.
    Difference,
    /// Additions of all rows of the release, where the structures that the head has too have the head's labels.
    Whole,
}

/// What some entries are sent for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// To be paired.
    Question,
    /// They differ.
    Answer,
}

/// Takes entries to [`Share::receive`] on the node of that number, exactly once, and before the step has ended.
pub trait Post: Fn(u32, Message, &[Entry]) -> io::Result<()> {}

impl<F: Fn(u32, Message, &[Entry]) -> io::Result<()>> Post for F {}

/// All that one node has of a comparison.
pub struct Share {
    pub(crate) plan: Plan,
    number: u32,
    /// For each of some equal shares of the hashes, the node that pairs it.
    pub(crate) owners: Mutex<Arc<[u32]>>,
    pub(crate) hasher: Hasher,
    pub(crate) folder: PathBuf,
    pub(crate) memory_bytes: usize,
    places_taken: AtomicU64,
    range: Mutex<Range>,
    /// Those of its places that differ.
    pub(crate) marks: RwLock<Bits>,
    suspects: RwLock<(Scratch, Vec<Suspects>)>,
    pub(crate) tally: Mutex<Tally>,
}

/// A chunk of them, with the place of its first row.
type Suspects = (Extent, u64, Age);

impl Share {
    /// That of the node with this `number`, from 0. It pairs in half of `memory_bytes`, and spills to `folder`.
    /// A part of the head has the same memory as a [`Part`](crate::Part).
    pub fn new(plan: Plan, number: u32, folder: &Path, memory_bytes: usize) -> Self {
        assert!(number < plan.nodes, "a node of the plan");
        Self {
            plan,
            number,
            owners: Mutex::new((0..plan.nodes).collect()),
            hasher: Hasher::new(plan.key),
            folder: folder.to_owned(),
            memory_bytes,
            places_taken: AtomicU64::new(0),
            range: Range::new(Round::BriefSums, folder, memory_bytes / 2).into(),
            marks: RwLock::default(),
            suspects: (Scratch::new(folder), Vec::new()).into(),
            tally: Mutex::default(),
        }
    }

    /// Has each node pair so many `shares` of the hashes. All must be told the same, before they send anything.
    pub fn divide(&self, shares: &[u8]) {
        assert_eq!(shares.len(), self.plan.nodes as usize, "shares for each node");
        let owners = (0..).zip(shares).flat_map(|(node, count)| std::iter::repeat_n(node, (*count).into()));
        *self.owners.lock() = owners.collect();
    }

    fn places_for_each_node(&self) -> u64 {
        (1 << PLACE_BITS) / u64::from(self.plan.nodes)
    }

    pub(crate) fn first_place(&self) -> u64 {
        u64::from(self.number) * self.places_for_each_node()
    }

    /// The first of so many new places.
    pub(crate) fn take_places(&self, count: usize) -> io::Result<u64> {
        let taken = self.places_taken.fetch_add(count as u64, Relaxed);
        if taken + count as u64 > self.places_for_each_node() {
            return Err(io::Error::other("one node has too large a share of the two releases"));
        }
        Ok(self.first_place() + taken)
    }

    /// Takes what a node has [posted](Post).
    pub fn receive(&self, message: Message, entries: &[Entry]) -> io::Result<()> {
        if message == Message::Question {
            return self.range.lock().extend(entries);
        }
        let (mut marks, first, taken) =
            (self.marks.write(), self.first_place(), self.places_taken.load(Relaxed));
        for entry in entries {
            let place = entry.place().checked_sub(first).filter(|it| *it < taken);
            marks.insert(
                place.ok_or_else(|| io::Error::other("an answer has come to a node that has not asked"))?
                    as usize,
            );
        }
        Ok(())
    }

    /// Steps 2, 4 and 6, given whether it `will_narrow` next. It ends early if `may_go_on` fails.
    pub fn pair(
        &self,
        will_narrow: bool,
        post: &impl Post,
        may_go_on: impl Fn() -> io::Result<()>,
    ) -> io::Result<()> {
        let next = Range::new(
            if will_narrow { Round::Sums } else { Round::Suspects },
            &self.folder,
            self.memory_bytes / 2,
        );
        let range = std::mem::replace(&mut *self.range.lock(), next);
        let (mut outbox, mut sorted, places) =
            (Outbox::new(self, Message::Answer, post), 0_u64, self.places_for_each_node());
        let has_suspects = range.round() == Round::Suspects;
        let note = |entries: &[Entry]| {
            sorted = sorted.wrapping_add(sum_of(self.number, entries));
            may_go_on()
        };
        range.finish(note, |entry| {
            outbox.tally.unpicked = outbox.tally.unpicked.wrapping_add(entry.witness(has_suspects));
            outbox.push((entry.place() / places) as u32, entry)
        })?;
        outbox.tally.unsorted = sorted.wrapping_neg();
        outbox.finish()
    }

    /// The text that is given out is hashed again, here and in the last step, so that the check covers all that lies between.
    pub(crate) fn suspect(&self, chunk: Chunk, age: Age, outbox: &mut Outbox<impl Post>) -> io::Result<()> {
        let (first, mut entries) =
            (self.take_places(chunk.triples.len())?, Vec::with_capacity(chunk.triples.len()));
        self.for_each_row(&chunk, |hash, deletes| {
            let weight = self.hasher.weight(hash, age, deletes);
            outbox.tally.uncancelled = outbox.tally.uncancelled.wrapping_sub(weight);
            entries.push(Entry::of_suspect(hash, age, deletes, entries.len() as u64));
        });
        outbox.tally.suspects += entries.len() as u64;
        entries.iter().try_for_each(|it| outbox.ask(it.moved_by(first)))?;
        let (text, (file, kept)) = (spool::write(chunk)?, &mut *self.suspects.write());
        file.append(&text).map(|extent| kept.push((extent, first, age)))
    }

    fn for_each_row(&self, chunk: &Chunk, mut take: impl FnMut(u128, bool)) {
        let terms = self.hasher.terms(&chunk.terms);
        for (action, graph, triples) in chunk.changes() {
            let graph = graph.map_or(0, |position| terms[position as usize]);
            self.hasher.rows(&terms, graph, triples, |_, hash| take(hash, action != Action::Add));
        }
    }

    /// Step 7. `take` gets the rest of the result.
    pub fn finish(&self, mut take: impl FnMut(Chunk) -> io::Result<()>) -> io::Result<Tally> {
        let (marks, (file, kept), mut tally) =
            (self.marks.read(), &*self.suspects.read(), *self.tally.lock());
        for &(extent, first, age) in kept {
            let (mut text, mut places) = (Vec::new(), (first - self.first_place()) as usize..);
            file.read_onto(extent, &mut text)?;
            let rows = spool::read(&text)?.select(|_| places.next().is_some_and(|it| marks.has(it)))?;
            self.for_each_row(&rows, |hash, _| {
                tally.unpicked = tally.unpicked.wrapping_sub((hash >> 64) as u64)
            });
            take(if age.is_old() { as_deletions(rows) } else { rows })?;
        }
        Ok(tally)
    }
}

pub(crate) fn as_deletions(chunk: Chunk) -> Chunk {
    with_action(chunk, Action::Delete)
}

pub(crate) fn with_action(mut chunk: Chunk, action: Action) -> Chunk {
    chunk.operations.iter_mut().for_each(|it| it.action = action);
    chunk
}
