//! Sends the entries of a part, in two rounds. The first has one for each subject, and the second only what may differ.
//!
//! A structure that hangs from a subject of its own chunk has that as its *anchor*, and its hash counts in that subject's sum. If the sums of a
//! subject cancel, both sides have the same rows and the same structures there, and all those are left out. Any choice of anchors is right: a
//! structure with another anchor on each side only has both subjects asked about again, and then pairs with itself.

use std::io;
use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_128_with_seed;

use crate::entry::{KeptSum, sum_in};
use crate::outbox::Outbox;
use crate::part::KeptShape;
use crate::{Age, Entry, Message, Post, SealedPart, Share, Since, Sums, Wanted};

/// A part whose entries have been sent.
pub struct Read {
    pub(crate) part: Arc<SealedPart>,
    /// For each chunk, the place of its first term.
    pub(crate) chunks: Vec<(u64, Age)>,
    pub(crate) first_root: u64,
    pub(crate) since: Since,
    is_old: bool,
    /// Whether it is of the head, and its sums were made for a release.
    negates: bool,
    /// For the hashes of the structures that are held.
    seed: u64,
}

/// The subjects of one chunk.
struct Subjects {
    places: Vec<u64>,
    kept: Vec<KeptSum>,
    /// For each, what the structures add whose anchor it is.
    of_structures: Vec<u128>,
}

impl Read {
    /// Unless any part has some, the first round of a [difference](Wanted::Difference) leaves nothing to [narrow](Share::narrow).
    pub fn has_blank_nodes(&self) -> bool {
        self.part.node_count > 0
    }

    #[inline]
    fn hash(&self, shape: KeptShape, root: u32) -> Option<u128> {
        let unique = || xxh3_128_with_seed(&root.to_le_bytes(), self.seed);
        (!self.since.gone.has(root as usize))
            .then(|| if self.since.held.has(root as usize) { unique() } else { shape.hash() })
    }

    /// Gives each of the `structures` of the chunk with this `number`: its hash, its root and the position of its anchor among the subjects.
    #[inline]
    fn subjects(&self, number: usize, mut structure: impl FnMut(u128, u32, usize)) -> io::Result<Subjects> {
        let (positions, kept) = self.part.subjects(number)?;
        let mut of_structures = vec![0_u128; kept.len()];
        for (shape, root, anchor) in self.part.shapes(number)?.iter() {
            let Some(hash) = self.hash(shape, root) else { continue };
            if let Some(sum) = of_structures.get_mut(anchor as usize) {
                *sum = if self.is_old { sum.wrapping_sub(hash) } else { sum.wrapping_add(hash) };
            }
            structure(hash, root, anchor as usize);
        }
        let places = positions.iter().map(|it| self.chunks[number].0 + it as u64).collect();
        Ok(Subjects { places, kept, of_structures })
    }

    /// That of the rows without blank nodes of a `kept` subject.
    #[inline]
    fn plain_sum(&self, kept: KeptSum) -> u128 {
        if self.negates { sum_in(kept).wrapping_neg() } else { sum_in(kept) }
    }
}

impl Share {
    /// Step 1, for a part of the release.
    pub fn read_new(&self, part: Arc<SealedPart>, post: &impl Post) -> io::Result<Read> {
        let ages = vec![Age::NEW; part.chunks.len()];
        self.ask(self.placed(part, &ages)?, post)
    }

    /// Step 1, for the `sums` of some chunks of the head that now have these `ages`.
    pub fn read_old(&self, sums: &Sums, ages: &[Age], since: Since, post: &impl Post) -> io::Result<Read> {
        assert_eq!(ages.len(), sums.part.chunks.len(), "an age for each chunk");
        let read = self.placed(sums.part.clone(), ages)?;
        self.ask(Read { since, is_old: true, negates: sums.is_of_release, ..read }, post)
    }

    fn placed(&self, part: Arc<SealedPart>, ages: &[Age]) -> io::Result<Read> {
        let chunks =
            part.chunks.iter().zip(ages).map(|(kept, age)| Ok((self.take_places(kept.term_count)?, *age)));
        let (chunks, first_root) = (chunks.collect::<io::Result<_>>()?, self.take_places(part.node_count)?);
        Ok(Read {
            part,
            chunks,
            first_root,
            since: Since::default(),
            is_old: false,
            negates: false,
            seed: fastrand::u64(..),
        })
    }

    fn ask(&self, read: Read, post: &impl Post) -> io::Result<Read> {
        let mut outbox = Outbox::new(self, Message::Question, post);
        for number in (0..read.chunks.len()).filter(|_| self.plan.wanted == Wanted::Difference) {
            let subjects = read.subjects(number, |_, _, _| {})?;
            for ((kept, more), place) in
                subjects.kept.into_iter().zip(subjects.of_structures).zip(subjects.places)
            {
                let sum = read.plain_sum(kept).wrapping_add(more);
                outbox.tally.uncancelled = outbox.tally.uncancelled.wrapping_add(sum);
                outbox.ask(Entry::brief_of_subject(kept, sum, self.plan.salt, place))?;
            }
        }
        outbox.tally.rows[usize::from(read.is_old)] = read.part.rows() + read.since.rows;
        outbox.tally.oversized = read.part.oversized;
        outbox.finish().map(|()| read)
    }

    /// Step 3, for a part that has been `read`. It sends the subjects that differ without their structures, those structures, and all that have no anchor.
    pub fn narrow(&self, read: &Read, post: &impl Post) -> io::Result<()> {
        let (mut outbox, marks) = (Outbox::new(self, Message::Question, post), self.marks.read());
        let (is_whole, first_place) = (self.plan.wanted == Wanted::Whole, self.first_place());
        let entry = |hash, root: u32| {
            Entry::of_structure(hash, read.is_old, read.first_root + u64::from(root)).shortened()
        };
        let mut structures = Vec::new();
        for number in 0..read.chunks.len() {
            let subjects =
                read.subjects(number, |hash, root, anchor| structures.push((hash, root, anchor)))?;
            let differ =
                Vec::from_iter(subjects.places.iter().map(|it| marks.has((it - first_place) as usize)));
            for at in (0..differ.len()).filter(|at| differ[*at]) {
                let kept = subjects.kept[at];
                outbox.tally.uncancelled = outbox.tally.uncancelled.wrapping_sub(subjects.of_structures[at]);
                outbox.ask(Entry::of_subject(kept, read.plain_sum(kept), subjects.places[at]))?;
            }
            let mut open = structures.drain(..).filter(|it| is_whole || differ.get(it.2) != Some(&false));
            open.try_for_each(|(hash, root, _)| outbox.ask(entry(hash, root)))?;
        }
        for number in read.chunks.len()..read.part.shapes.len() {
            for (shape, root, _) in read.part.shapes(number)?.iter() {
                read.hash(shape, root).map_or(Ok(()), |hash| outbox.ask(entry(hash, root)))?;
            }
        }
        outbox.finish()
    }

    /// Comes once all its parts have been [narrowed](Self::narrow).
    pub fn end_narrowing(&self) {
        self.marks.write().0.fill(0);
    }
}
