//! Turns entries into those of the other order.

use std::mem;

use hashbrown::HashMap;

use super::{KEY_SHIFT, Strip, Tuples, VALUE_MASK, sort};
use crate::{
    Entry, Flags, Id, PARTITIONS_MAX,
    columns::{FLAG_BITS, id_of, number_of},
};

/// Where a value's sequence number starts in a word, and the bits of it that stay in the word once it is a key.
const SEQUENCE_SHIFT: u32 = Flags::BITS + PARTITIONS_MAX.ilog2();
const IN_WORD: u64 = (u16::MAX as u64) << SEQUENCE_SHIFT;
const IN_BASE: u64 = VALUE_MASK & !IN_WORD & !FLAG_BITS;
const RECENT_BITS: u32 = 10;

/// Counts the entries of one predicate by the strips that they will be in, each of which is named by the bits [`IN_BASE`].
struct Targets {
    /// Each name, with its count and later with the place of its next word.
    all: Vec<(u64, usize)>,
    places: HashMap<u64, u32>,
    /// By a hash of a name: the place of the last one with that hash.
    recent: [u32; 1 << RECENT_BITS],
}

impl Targets {
    #[inline(always)]
    fn of(&mut self, word: u64) -> &mut usize {
        let name = word & IN_BASE;
        let slot =
            (name.wrapping_mul(0x9e37_79b9_7f4a_7c15 >> Flags::BITS) >> (u64::BITS - RECENT_BITS)) as usize;
        if self.all.get(self.recent[slot] as usize).is_none_or(|known| known.0 != name) {
            self.recent[slot] = self.look_up(name);
        }
        &mut self.all[self.recent[slot] as usize].1
    }

    #[cold]
    fn look_up(&mut self, name: u64) -> u32 {
        *self.places.entry(name).or_insert_with(|| {
            self.all.push((name, 0));
            self.all.len() as u32 - 1
        })
    }
}

impl Tuples {
    /// The entries of all `parts` in the other order, [sorted](Self::sort).
    pub fn flipped(parts: &[Self]) -> Self {
        let mut strips = Vec::from_iter(parts.iter().flat_map(Self::strips));
        strips.sort_by_key(|strip| strip.base.predicate());
        let (mut all, mut spare) = (Self::with_capacity(parts.iter().map(Self::len).sum()), Vec::new());
        let mut targets = Targets { all: Vec::new(), places: HashMap::new(), recent: [0; _] };
        for strips in strips.chunk_by(|a, b| a.base.predicate() == b.base.predicate()) {
            all.append_flipped(strips, &mut targets, &mut spare);
            targets.all.drain(..).for_each(|(name, _)| _ = targets.places.remove(&name));
        }
        all
    }

    /// For `strips` of one predicate.
    #[inline(never)]
    fn append_flipped(&mut self, strips: &[Strip], targets: &mut Targets, spare: &mut Vec<u64>) {
        for strip in strips {
            strip.words.iter().for_each(|&word| *targets.of(word) += 1);
        }
        let (mut counted, mut start) = (targets.all.clone(), self.len());
        counted.sort_unstable();
        let end = counted.iter().fold(start, |end, &(name, _)| end + mem::replace(targets.of(name), end));
        self.words.resize(end, 0);
        let words = &mut self.words[..];
        for strip in strips {
            let common = number_of(strip.base.key());
            for &word in strip.words {
                let (place, value) = (targets.of(word), common | word >> KEY_SHIFT << SEQUENCE_SHIFT);
                words[*place] = (word & IN_WORD) << (KEY_SHIFT - SEQUENCE_SHIFT) | value | word & FLAG_BITS;
                *place += 1;
            }
        }
        let mut kept = start;
        for (name, count) in counted {
            self.starts.push((Entry::new(strips[0].base.predicate(), id_of(name), Id::MIN), kept));
            let distinct = sort::consolidate(&mut words[start..][..count], spare);
            if kept < start {
                words.copy_within(start..start + distinct, kept);
            }
            (start, kept) = (start + count, kept + distinct);
        }
        self.words.truncate(kept);
    }
}
