//! One node's share in a comparison. Each step may be spread over any number of threads.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use tessera_rdf::{Action, Chunk, PackedChunk};
use tessera_spill::{Extent, Scratch};

use crate::bits::Bits;
use crate::entry::PLACE_BITS;
use crate::range::Range;
use crate::select::Opened;
use crate::shapes::NO_NODE;
use crate::tally::sum_of;
use crate::{Age, Entry, Hasher, Labels, Part, SealedPart, Tally, spool};

/// One thread gathers this part of the memory for all nodes together, before it sends.
const UNSENT_DIVISOR: usize = 16;
const MESSAGE_ENTRIES: std::ops::RangeInclusive<usize> = 2048..=16384;

/// What a term means for the rows that have it. The first two are said of a subject, and count only in a row without blank nodes.
const SUSPECT_IF_PLAIN: u8 = 1;
const PICKED_IF_PLAIN: u8 = 2;
const BLANK: u8 = 4;
const PICKED: u8 = 8;

/// What all who take part in one comparison agree on.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Plan {
    /// That of the release's parts.
    pub key: [u8; 16],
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

/// A part whose entries have been sent.
pub struct Read {
    part: Arc<SealedPart>,
    /// For each chunk, the place of its first term.
    chunks: Vec<(u64, Age)>,
    first_root: u64,
}

/// All that one node has of a comparison.
pub struct Share {
    plan: Plan,
    number: u32,
    hasher: Hasher,
    folder: PathBuf,
    memory_bytes: usize,
    places_taken: AtomicU64,
    range: Mutex<Range>,
    /// Those of its places that differ.
    marks: RwLock<Bits>,
    suspects: RwLock<(Scratch, Vec<Suspects>)>,
    tally: Mutex<Tally>,
}

/// A chunk of them, with the place of its first row.
type Suspects = (Extent, u64, Age);

/// Entries on their way, by node.
struct Outbox<'a, P> {
    share: &'a Share,
    post: &'a P,
    message: Message,
    unsent: Vec<Vec<Entry>>,
    unsent_max: usize,
    tally: Tally,
}

impl<P: Post> Outbox<'_, P> {
    #[inline]
    fn push(&mut self, node: u32, entry: Entry) -> io::Result<()> {
        let unsent = &mut self.unsent[node as usize];
        unsent.push(entry);
        if unsent.len() >= self.unsent_max { self.send(node) } else { Ok(()) }
    }

    /// For `entries` of the first round, whose places count from the `first`.
    fn ask(&mut self, entries: &[Entry], first: u64) -> io::Result<()> {
        let Plan { nodes, wanted, .. } = self.share.plan;
        let mut needed = entries.iter().filter(|it| wanted == Wanted::Difference || it.is_structure());
        needed.try_for_each(|entry| self.push(entry.node(nodes), entry.shortened().moved_by(first)))
    }

    fn send(&mut self, node: u32) -> io::Result<()> {
        let entries = &mut self.unsent[node as usize];
        if self.message == Message::Question {
            self.tally.unsorted = self.tally.unsorted.wrapping_add(sum_of(node, entries));
        }
        self.tally.entries += entries.len() as u64;
        (self.post)(node, self.message, entries).map(|()| entries.clear())
    }

    fn finish(mut self) -> io::Result<()> {
        for node in 0..self.share.plan.nodes {
            if !self.unsent[node as usize].is_empty() {
                self.send(node)?;
            }
        }
        self.share.tally.lock().merge(self.tally);
        Ok(())
    }
}

impl Share {
    /// That of the node with this `number`, from 0. It pairs in half of `memory_bytes`, and spills to `folder`.
    /// A part of the head has the same memory as a [`Part`].
    pub fn new(plan: Plan, number: u32, folder: &Path, memory_bytes: usize) -> Self {
        assert!(number < plan.nodes, "a node of the plan");
        Self {
            plan,
            number,
            hasher: Hasher::new(plan.key),
            folder: folder.to_owned(),
            memory_bytes,
            places_taken: AtomicU64::new(0),
            range: Range::new(false, folder, memory_bytes / 2).into(),
            marks: RwLock::default(),
            suspects: (Scratch::new(folder), Vec::new()).into(),
            tally: Mutex::default(),
        }
    }

    fn places_for_each_node(&self) -> u64 {
        (1 << PLACE_BITS) / u64::from(self.plan.nodes)
    }

    fn first_place(&self) -> u64 {
        u64::from(self.number) * self.places_for_each_node()
    }

    /// The first of so many new places.
    fn take_places(&self, count: usize) -> io::Result<u64> {
        let taken = self.places_taken.fetch_add(count as u64, Relaxed);
        if taken + count as u64 > self.places_for_each_node() {
            return Err(io::Error::other("one node has too large a share of the two releases"));
        }
        Ok(self.first_place() + taken)
    }

    fn outbox<'a, P>(&'a self, message: Message, post: &'a P) -> Outbox<'a, P> {
        let nodes = self.plan.nodes as usize;
        let fitting = self.memory_bytes / UNSENT_DIVISOR / size_of::<Entry>() / nodes;
        let (unsent, unsent_max) =
            (vec![Vec::new(); nodes], fitting.clamp(*MESSAGE_ENTRIES.start(), *MESSAGE_ENTRIES.end()));
        Outbox { share: self, post, message, unsent, unsent_max, tally: Tally::default() }
    }

    /// Takes what a node has [posted](Post).
    pub fn receive(&self, message: Message, entries: &[Entry]) -> io::Result<()> {
        if message == Message::Question {
            return self.range.lock().sorter.extend(entries);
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

    /// Step 1, for a part of the release.
    pub fn read_new(&self, part: Arc<SealedPart>, post: &impl Post) -> io::Result<Read> {
        let (mut outbox, mut chunks) = (self.outbox(Message::Question, post), Vec::new());
        for kept in &part.chunks {
            let first = self.take_places(kept.term_count)?;
            outbox.ask(&part.read(kept.subjects)?, first)?;
            chunks.push((first, Age::NEW));
        }
        outbox.tally.rows[0] = part.rows();
        self.send_shapes(part, chunks, outbox)
    }

    /// Step 1, for the chunks of a [part](crate::parts) of the head. What they clear is ignored.
    /// A structure with one of the `held` labels goes, whatever the release has. A few chunks may be asked for `again`, by their numbers.
    pub fn read_old(
        &self,
        stored: impl Iterator<Item = io::Result<(PackedChunk, Age)>>,
        again: impl Fn(usize) -> io::Result<PackedChunk>,
        held: &Labels,
        post: &impl Post,
    ) -> io::Result<Read> {
        let (mut outbox, mut chunks) = (self.outbox(Message::Question, post), Vec::new());
        let mut part = Part::new(&self.folder, self.memory_bytes);
        for chunk in stored {
            let (chunk, age) = chunk?;
            let mut hashed = self.hasher.hash_stored(&Opened::new(chunk)?, age, held)?;
            let first = self.take_places(hashed.term_count)?;
            outbox.ask(&std::mem::take(&mut hashed.subjects), first)?;
            hashed.blank.settle(&self.hasher);
            part.push(&hashed)?;
            chunks.push((first, age));
        }
        let part = Arc::new(part.seal_side(&self.hasher, true, |_, number| Opened::new(again(number)?))?);
        outbox.tally.rows[1] = part.rows();
        self.send_shapes(part, chunks, outbox)
    }

    fn send_shapes(
        &self,
        part: Arc<SealedPart>,
        chunks: Vec<(u64, Age)>,
        mut outbox: Outbox<impl Post>,
    ) -> io::Result<Read> {
        let first_root = self.take_places(part.node_count)?;
        part.shapes.iter().try_for_each(|shapes| outbox.ask(&part.read(*shapes)?, first_root))?;
        outbox.tally.oversized = part.oversized;
        outbox.finish().map(|()| Read { part, chunks, first_root })
    }

    /// Steps 2 and 4. It ends early if `may_go_on` fails.
    pub fn pair(&self, post: &impl Post, may_go_on: impl Fn() -> io::Result<()>) -> io::Result<()> {
        let next = Range::new(true, &self.folder, self.memory_bytes / 2);
        let range = std::mem::replace(&mut *self.range.lock(), next);
        let (mut outbox, mut sorted, places) =
            (self.outbox(Message::Answer, post), 0_u64, self.places_for_each_node());
        let note = |entries: &[Entry]| {
            sorted = sorted.wrapping_add(sum_of(self.number, entries));
            may_go_on()
        };
        range.finish(note, |entry| {
            outbox.tally.unpicked = outbox.tally.unpicked.wrapping_add(entry.witness());
            outbox.push((entry.place() / places) as u32, entry)
        })?;
        outbox.tally.unsorted = sorted.wrapping_neg();
        outbox.finish()
    }

    /// Step 3, for a part that has been `read`. If it is of the head, `stored` gives its chunk of that number again.
    /// `take` gets what each chunk has for the result, which may be nothing.
    pub fn pick(
        &self,
        Read { part, chunks, first_root }: &Read,
        stored: impl Fn(usize) -> io::Result<PackedChunk>,
        post: &impl Post,
        mut take: impl FnMut(Chunk) -> io::Result<()>,
    ) -> io::Result<()> {
        let (marks, mut outbox, mut seen) =
            (self.marks.read(), self.outbox(Message::Question, post), Bits::default());
        let (is_whole, first_place) = (self.plan.wanted == Wanted::Whole, self.first_place());
        let is_marked = |place: u64| marks.has((place - first_place) as usize);
        for (number, (kept, &(first, age))) in part.chunks.iter().zip(chunks).enumerate() {
            let (nodes, mut picked) = (Bits(part.read(kept.nodes)?), Bits::default());
            for (position, root) in nodes.iter().zip(part.read::<u32>(part.roots[number])?) {
                let place = first_root + u64::from(root);
                let differs = root != NO_NODE && is_marked(place);
                if differs && seen.insert(root as usize) {
                    outbox.tally.unpicked = outbox.tally.unpicked.wrapping_sub(place + 1);
                }
                _ = root != NO_NODE && differs != (is_whole && age.is_old()) && picked.insert(position);
            }
            let (has_all, has_suspects) = (
                is_whole && !age.is_old(),
                marks.within((first - first_place) as usize, kept.term_count).next().is_some(),
            );
            if picked.0.is_empty() && !has_all && !has_suspects {
                continue;
            }
            let chunk = if age.is_old() { Opened::new(stored(number)?)? } else { part.open(number)? };
            // Most rows are ruled out by two look-ups, and the terms are gone through once for both kinds of rows.
            let mut roles = vec![if has_all { PICKED_IF_PLAIN } else { 0 }; kept.term_count];
            marks
                .within((first - first_place) as usize, kept.term_count)
                .for_each(|at| roles[at] = SUSPECT_IF_PLAIN);
            nodes.iter().for_each(|at| roles[at] = BLANK);
            picked.iter().for_each(|at| roles[at] = BLANK | PICKED);
            let (mut are_suspects, role) =
                (Vec::new(), |at: u32| roles.get(at as usize).copied().unwrap_or(0));
            let mut rows = chunk.select(|[subject, _, object]| {
                let both = role(subject) | role(object) & (BLANK | PICKED);
                let is_taken = (both & PICKED != 0) | (both.wrapping_sub(1) < PICKED_IF_PLAIN);
                if is_taken {
                    are_suspects.push(both == SUSPECT_IF_PLAIN);
                }
                is_taken
            })?;
            if are_suspects.contains(&true) {
                let mut suspects = std::mem::take(&mut rows);
                if are_suspects.contains(&false) {
                    let both = Opened::new(suspects.pack(false))?;
                    let only = |kind: bool| {
                        let mut kinds = are_suspects.iter();
                        both.select(|_| kinds.next() == Some(&kind))
                    };
                    (suspects, rows) = (only(true)?, only(false)?);
                }
                self.suspect(suspects, age, &mut outbox)?;
            }
            take(if age.is_old() && !is_whole { as_deletions(rows) } else { rows })?;
        }
        outbox.finish()
    }

    /// The text that is given out is hashed again, here and in the last step, so that the check covers all that lies between.
    fn suspect(&self, chunk: Chunk, age: Age, outbox: &mut Outbox<impl Post>) -> io::Result<()> {
        let (first, mut entries) =
            (self.take_places(chunk.triples.len())?, Vec::with_capacity(chunk.triples.len()));
        self.for_each_row(&chunk, |hash, deletes| {
            let weight = self.hasher.weight(hash, age, deletes);
            outbox.tally.unpicked = outbox.tally.unpicked.wrapping_sub(weight as u64);
            entries.push(Entry::of_suspect(hash, age, deletes, entries.len() as u64));
        });
        outbox.tally.suspects += entries.len() as u64;
        entries.iter().try_for_each(|it| outbox.push(it.node(self.plan.nodes), it.moved_by(first)))?;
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

    /// Step 5. `take` gets the rest of the result.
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

fn as_deletions(chunk: Chunk) -> Chunk {
    with_action(chunk, Action::Delete)
}

pub(crate) fn with_action(mut chunk: Chunk, action: Action) -> Chunk {
    chunk.operations.iter_mut().for_each(|it| it.action = action);
    chunk
}
