//! Deals entries that come in any order into lists, and each list into its strips.

use std::mem;

use hashbrown::HashMap;

use super::{KEY_SHIFT, Tuples};
use crate::Entry;

const RECENT_BITS: u32 = 12;
/// Marks a base that stands for one in the partition of whichever list it is used in. So all lists share their bases.
const OF_LIST: u128 = 1;

/// Lists of entries. Each entry waits as its word and the number of its base.
#[derive(Debug)]
pub struct TupleLists {
    lists: Vec<Vec<Numbered>>,
    bases: Vec<Entry>,
    numbers: HashMap<Entry, u32>,
    /// By a hash of a base: the number of the last one with that hash.
    recent: Box<[u32; 1 << RECENT_BITS]>,
    /// One for each base. They are all 0 except while a list is taken.
    counts: Vec<u32>,
}

#[derive(Clone, Copy, Debug)]
#[repr(Rust, packed(4))]
struct Numbered {
    word: u64,
    base: u32,
}

impl TupleLists {
    /// So many empty `lists`.
    pub fn new(lists: usize) -> Self {
        let (bases, numbers, counts) = Default::default();
        Self { lists: vec![Vec::new(); lists], bases, numbers, recent: Box::new([0; _]), counts }
    }

    /// How many bases it has numbered. It never forgets one.
    #[inline]
    pub fn bases(&self) -> usize {
        self.bases.len()
    }

    /// Makes room for so many more `entries` in a `list`.
    fn reserve(&mut self, list: usize, entries: usize) {
        self.lists[list].reserve_exact(entries);
    }

    #[inline]
    fn number(&mut self, base: Entry) -> u32 {
        let folded = (base.bits() >> 64) as u64 ^ (base.bits() as u64 >> KEY_SHIFT);
        let slot = (folded.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - RECENT_BITS)) as usize;
        if self.bases.get(self.recent[slot] as usize) != Some(&base) {
            self.recent[slot] = self.number_slowly(base);
        }
        self.recent[slot]
    }

    #[inline(never)]
    fn number_slowly(&mut self, base: Entry) -> u32 {
        *self.numbers.entry(base).or_insert_with(|| {
            self.bases.push(base);
            self.bases.len() as u32 - 1
        })
    }

    /// Adds an entry to a `list`, and returns its length. It is quickest if the list's number is the partition of the entry's key.
    #[inline(always)]
    pub fn push(&mut self, list: usize, entry: Entry) -> usize {
        let relative =
            if entry.key().partition() == list { (list as u128) << KEY_SHIFT | OF_LIST } else { 0 };
        let base = self.number(Entry::from_bits(entry.base().bits() ^ relative));
        let list = &mut self.lists[list];
        list.push(Numbered { word: entry.word(), base });
        list.len()
    }

    /// Empties a `list`. The entries of each base keep their order.
    pub fn take(&mut self, list: usize) -> Tuples {
        let tuples = self.take_keeping_room(list);
        self.lists[list] = Vec::new();
        tuples
    }

    /// The same for a list that will be filled again.
    pub fn take_keeping_room(&mut self, list: usize) -> Tuples {
        let entries = &self.lists[list][..];
        assert!(u32::try_from(entries.len()).is_ok(), "a list of entries is too long");
        let base_of = |number: u32| match self.bases[number as usize].bits() {
            bits if bits & OF_LIST == 0 => Entry::from_bits(bits),
            bits => Entry::from_bits(bits ^ OF_LIST | (list as u128) << KEY_SHIFT),
        };
        self.counts.resize(self.bases.len(), 0);
        let (counts, mut used) = (&mut self.counts[..], Vec::new());
        for entry in entries {
            let count = &mut counts[entry.base as usize];
            if *count == 0 {
                used.push((base_of(entry.base), entry.base as usize));
            }
            *count += 1;
        }
        used.sort_unstable();
        let mut end = 0;
        let starts = Vec::from_iter(used.iter().map(|&(base, number)| {
            end += mem::replace(&mut counts[number], end);
            (base, counts[number] as usize)
        }));
        let mut words = vec![0; entries.len()];
        for entry in entries {
            let place = &mut counts[entry.base as usize];
            words[*place as usize] = entry.word;
            *place += 1;
        }
        used.iter().for_each(|&(_, number)| counts[number] = 0);
        self.lists[list].clear();
        Tuples { starts, words }
    }
}

impl FromIterator<Entry> for Tuples {
    fn from_iter<I: IntoIterator<Item = Entry>>(entries: I) -> Self {
        let (mut lists, entries) = (TupleLists::new(1), entries.into_iter());
        lists.reserve(0, entries.size_hint().0);
        entries.for_each(|entry| _ = lists.push(0, entry));
        lists.take(0)
    }
}

/// Lists of entries that come a strip at a time. Those need no numbers, and no dealing when a list is taken.
#[derive(Debug)]
pub struct StripLists {
    /// Each with the last turn in which it began a strip.
    lists: Vec<(Tuples, usize)>,
    /// The base of the latest entries, and how often that has changed.
    base: Entry,
    turn: usize,
}

impl StripLists {
    /// So many empty `lists`.
    pub fn new(lists: usize) -> Self {
        Self { lists: vec![Default::default(); lists], base: Entry::END, turn: 0 }
    }

    /// Adds `entries` that have one `base`, each given as its list and its word, until it returns a list that has `words_max`.
    #[inline(always)]
    pub fn extend(
        &mut self,
        base: Entry,
        entries: &mut impl Iterator<Item = (usize, u64)>,
        words_max: usize,
    ) -> Option<usize> {
        self.turn += usize::from(mem::replace(&mut self.base, base) != base);
        let (lists, turn) = (&mut self.lists[..], self.turn);
        for (list, word) in entries {
            let (tuples, last_turn) = &mut lists[list];
            tuples.words.push(word);
            if *last_turn != turn {
                *last_turn = turn;
                tuples.starts.push((base, tuples.words.len() - 1));
                if tuples.memory_bytes() >= words_max * size_of::<u64>() {
                    return Some(list);
                }
            } else if tuples.words.len() >= words_max {
                return Some(list);
            }
        }
        None
    }

    /// Empties a `list`, and leaves it with room for so many `entries`.
    pub fn take(&mut self, list: usize, entries: usize) -> Tuples {
        mem::replace(&mut self.lists[list], (Tuples::with_capacity(entries), 0)).0
    }
}
