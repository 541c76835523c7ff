//! When each live triple entered the closure: its *birth*, which is the generation of the segment that brought it.
//!
//! A deletion spares a triple that still follows from older ones. So merging segments must not lose the births, and
//! the blocks of a merged run end with them. An asserted triple needs none, since it holds whatever else does.

use super::{SortedRun, block::Block};
use crate::{Entry, Flags, Id, blocks::ReadAhead};

/// The birth of an entry that needs none: it is asserted or retired, or amends a triple that was born earlier.
pub(crate) const NONE: u32 = 0;
/// How many blocks of each run are merged at a time.
const BLOCKS_PER_MERGE: usize = 4;

#[inline]
pub(crate) fn needs_birth(entry: Entry) -> bool {
    entry.is_live() && !entry.flags().has(Flags::ASSERTED)
}

#[inline]
pub(crate) fn unmerged_birth(entry: Entry, generation: u64) -> u32 {
    let is_new = needs_birth(entry) && !entry.flags().has(Flags::AMENDS);
    if is_new { generation.try_into().unwrap_or(u32::MAX) } else { NONE }
}

impl SortedRun {
    /// Hands over the entries a block at a time, with the births that they were written with.
    pub fn for_each_block_with_births(&self, mut take: impl FnMut(&[Entry], &[u64])) {
        let (mut block, mut ahead) = (Block::default(), ReadAhead::default());
        let (mut entries, mut births) = (Vec::new(), Vec::new());
        for index in 0..self.firsts.len() {
            block.open(self, index, &mut ahead);
            entries.clear();
            block.unpack_into(0, &mut entries);
            block.unpack_births(&mut births);
            take(&entries, &births);
        }
    }
}

/// An entry with its birth in place of its predicate, as one number that sorts by key and value.
#[derive(Clone, Copy)]
struct Born(u128);

impl Born {
    #[inline]
    fn new(entry: Entry, birth: u32) -> Self {
        Self(entry.bits() << Id::BITS | u128::from(birth))
    }

    #[inline]
    fn triple(self) -> u128 {
        self.0 >> (Id::BITS + Flags::BITS)
    }

    #[inline]
    fn split(self, predicate: Id) -> (Entry, u32) {
        (Entry::from_bits(Entry::new(predicate, Id::MIN, Id::MIN).bits() | self.0 >> Id::BITS), self.0 as u32)
    }
}

/// One of the runs that are being merged.
struct MergeInput<'a> {
    run: &'a SortedRun,
    generation: u64,
    next_block: usize,
    ahead: ReadAhead,
    /// What has been unpacked, all of one predicate, and how much of that has been merged.
    predicate: Id,
    unpacked: Vec<Born>,
    merged: usize,
}

impl MergeInput<'_> {
    /// Returns false at the end of the run.
    fn refill(&mut self, (entries, births): &mut (Vec<Entry>, Vec<u64>)) -> bool {
        if self.merged < self.unpacked.len() {
            return true;
        }
        let mut firsts = self.run.firsts.iter_from(self.next_block).peekable();
        let Some(&first) = firsts.peek() else { return false };
        (self.predicate, self.merged) = (first.predicate(), 0);
        self.unpacked.clear();
        let mut block = Block::default();
        for _ in firsts.take(BLOCKS_PER_MERGE).take_while(|it| it.predicate() == first.predicate()) {
            block.open(self.run, self.next_block, &mut self.ahead);
            self.next_block += 1;
            entries.clear();
            block.unpack_into(0, entries);
            if self.run.has_births {
                block.unpack_births(births);
                self.unpacked
                    .extend(entries.iter().zip(&*births).map(|(&it, &birth)| Born::new(it, birth as u32)));
            } else {
                self.unpacked
                    .extend(entries.iter().map(|&it| Born::new(it, unmerged_birth(it, self.generation))));
            }
        }
        true
    }
}

/// Hands over what a [`Reader`](crate::Reader) of `runs` would yield, and the births. Each run comes with its generation.
pub(crate) fn merge<'a>(runs: impl Iterator<Item = (&'a SortedRun, u64)>, mut take: impl FnMut(Entry, u32)) {
    let source = |(run, generation)| MergeInput {
        run,
        generation,
        next_block: 0,
        ahead: ReadAhead::default(),
        predicate: Id::MIN,
        unpacked: Vec::new(),
        merged: 0,
    };
    let (mut sources, mut room, mut all) = (Vec::from_iter(runs.map(source)), Default::default(), Vec::new());
    loop {
        sources.retain_mut(|source| source.refill(&mut room));
        let ends = sources.iter().filter_map(|it| Some((it.predicate, it.unpacked.last()?.triple())));
        let Some((predicate, last)) = ends.min() else { return };
        all.clear();
        for source in sources.iter_mut().filter(|source| source.predicate == predicate) {
            let left = &source.unpacked[source.merged..];
            let due = left.partition_point(|born| born.triple() <= last);
            all.extend_from_slice(&left[..due]);
            source.merged += due;
        }
        all.sort_by_key(|born| born.triple());
        for same in all.chunk_by(|a, b| a.triple() == b.triple()) {
            let (mut entry, mut birth) = same[0].split(predicate);
            for (newer, own) in same[1..].iter().map(|born| born.split(predicate)) {
                birth = if own == NONE && needs_birth(newer) { birth } else { own };
                entry = entry.overridden_by(newer);
            }
            take(entry, birth);
        }
    }
}
