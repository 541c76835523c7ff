//! The union of many sorted lists of terms, most of which are in several.
//!
//! If the terms lie close together, each is marked in a table that has a byte for every id in their range, and reading that
//! table gives them in order. Otherwise they are sorted.

use tessera_store::{Id, PARTITIONS_MAX};

/// The largest table that still fits a core's own cache.
const MARKS_MAX: u64 = 1 << 20;
/// Reading this many unmarked bytes costs less than sorting does for one term.
const MARKS_PER_TERM_MAX: u64 = 32;
const PARTITION_BITS: u32 = PARTITIONS_MAX.ilog2();

#[derive(Debug)]
pub(crate) struct Union {
    /// How many bits the partitions of this closure need.
    partition_bits: u32,
    /// All 0 between two unions.
    marks: Vec<u8>,
    terms: Vec<Id>,
}

impl Union {
    pub fn new(partitions: usize) -> Self {
        Self { partition_bits: partitions.next_power_of_two().ilog2(), marks: Vec::new(), terms: Vec::new() }
    }

    /// The terms of all `lists`, sorted and each once.
    pub fn of<'l>(&mut self, lists: impl Iterator<Item = &'l [Id]> + Clone) -> &[Id] {
        let (mut least, mut most, mut total) = (Id::MAX, Id::MIN, 0);
        for list in lists.clone().filter(|list| !list.is_empty()) {
            (least, most, total) = (least.min(list[0]), most.max(list[list.len() - 1]), total + list.len());
        }
        let first = place(least, self.partition_bits);
        let range = place(most, self.partition_bits).saturating_sub(first) + 1;
        if range <= MARKS_MAX.min(MARKS_PER_TERM_MAX * total as u64) {
            return self.by_marking(lists, first, range as usize);
        }
        self.terms.clear();
        lists.for_each(|list| self.terms.extend_from_slice(list));
        // The stable sort merges the sorted lists.
        self.terms.sort();
        self.terms.dedup();
        &self.terms
    }

    fn by_marking<'l>(&mut self, lists: impl Iterator<Item = &'l [Id]>, first: u64, range: usize) -> &[Id] {
        let (range, bits) = (range.next_multiple_of(64), self.partition_bits);
        self.marks.resize(self.marks.len().max(range), 0);
        let marks = &mut self.marks[..range];
        for list in lists {
            list.iter().for_each(|&term| marks[(place(term, bits) - first) as usize] = 1);
        }
        self.terms.clear();
        for (marks, start) in marks.as_chunks_mut::<64>().0.iter_mut().zip((first..).step_by(64)) {
            // The product gathers the lowest bits of eight bytes in the highest byte.
            let gathered =
                |bytes: &[u8; 8]| u64::from_le_bytes(*bytes).wrapping_mul(0x0102_0408_1020_4080) >> 56;
            let mut marked = marks.as_chunks().0.iter().rfold(0, |all, bytes| all << 8 | gathered(bytes));
            marks.fill(0);
            self.terms.extend((0..marked.count_ones()).map(|_| {
                let place = start + u64::from(marked.trailing_zeros());
                marked &= marked - 1;
                Id::from_bits(place >> bits << PARTITION_BITS | place & ((1 << bits) - 1))
            }));
        }
        &self.terms
    }
}

/// The id without the bits that no partition uses. Places are in the order of their ids.
#[inline(always)]
fn place(term: Id, partition_bits: u32) -> u64 {
    term.bits() >> PARTITION_BITS << partition_bits | term.partition() as u64
}

#[test]
fn both_ways_give_what_a_set_would() {
    use std::collections::BTreeSet;

    use tessera_rdf::Kind;
    for partitions in [1, 3, 64, PARTITIONS_MAX] {
        let mut union = Union::new(partitions);
        for (spread, last_kind) in [(1, Kind::Iri), (9999, Kind::Iri), (2, Kind::Iri), (1, Kind::Literal)] {
            let term = |n: usize| {
                let (kind, n) = (if n < 290 { Kind::Iri } else { last_kind }, 77 + n * spread);
                Id::new(kind, n % partitions, (n / partitions) as u32)
            };
            let lists = [2, 3, 7].map(|step| Vec::from_iter((step..300).step_by(step).map(term)));
            let expected = BTreeSet::from_iter(lists.concat());
            assert!(union.of(lists.iter().map(Vec::as_slice).chain([&[][..]])).iter().eq(&expected));
        }
        assert!(union.of(std::iter::empty()).is_empty());
    }
}
