//! Sets of batches, by their sequence numbers. A closure holds nearly all batches, so it lists ranges of them.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

/// The first and last number of each range. No two ranges touch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sequences(BTreeMap<u64, u64>);

impl Sequences {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether it has this one.
    pub fn contains(&self, number: u64) -> bool {
        self.range_with(number).is_some()
    }

    /// The highest number, or 0.
    pub(crate) fn last(&self) -> u64 {
        self.0.values().next_back().copied().unwrap_or(0)
    }

    pub(crate) fn insert(&mut self, number: u64) {
        if !self.contains(number) {
            self.insert_new(number, number);
        }
    }

    pub(crate) fn remove(&mut self, number: u64) {
        if let Some((first, last)) = self.range_with(number) {
            self.0.remove(&first);
            self.0.extend((first < number).then(|| (first, number - 1)));
            self.0.extend((number < last).then(|| (number + 1, last)));
        }
    }

    /// Whether it has any number of `range`.
    pub fn overlaps(&self, range: &RangeInclusive<u64>) -> bool {
        let last_before_end = self.0.range(..=*range.end()).next_back();
        !range.is_empty() && last_before_end.is_some_and(|(_, last)| last >= range.start())
    }

    /// Those of its numbers from `first` on.
    pub(crate) fn from(&self, first: u64) -> Self {
        Self(
            self.0
                .iter()
                .filter(|(_, last)| **last >= first)
                .map(|(it, last)| (first.max(*it), *last))
                .collect(),
        )
    }

    /// Those of its numbers that `other` lacks.
    pub(crate) fn without(&self, other: &Self) -> Self {
        let mut left = BTreeMap::new();
        for (&first, &last) in &self.0 {
            let mut next = other.range_with(first).map_or(first, |(_, end)| end + 1);
            for (&start, &end) in other.0.range(next..).take_while(|(start, _)| **start <= last) {
                left.insert(next, start - 1);
                next = end + 1;
            }
            left.extend((next <= last).then_some((next, last)));
        }
        Self(left)
    }

    pub(crate) fn insert_all(&mut self, other: &Self) {
        other.without(self).0.into_iter().for_each(|(first, last)| self.insert_new(first, last));
    }

    fn insert_new(&mut self, first: u64, last: u64) {
        let before = first.checked_sub(1).and_then(|before| self.range_with(before));
        let last = self.0.remove(&(last + 1)).unwrap_or(last);
        self.0.insert(before.map_or(first, |(first, _)| first), last);
    }

    fn range_with(&self, number: u64) -> Option<(u64, u64)> {
        let (&first, &last) = self.0.range(..=number).next_back()?;
        (number <= last).then_some((first, last))
    }
}

#[test]
fn it_agrees_with_a_plain_set_and_has_the_fewest_ranges() {
    let (mut ranges, mut plain, mut random) =
        (Sequences::default(), [false; 12], fastrand::Rng::with_seed(1));
    for _ in 0..2_000 {
        let (number, is_in) = (random.u64(..11), random.bool());
        plain[number as usize] = is_in;
        if is_in {
            ranges.insert(number)
        } else {
            ranges.remove(number)
        }
        assert!((0..12).map(|number| ranges.contains(number)).eq(plain));
        assert_eq!(ranges.0.len(), plain.windows(2).filter(|pair| pair == &[true, false]).count());
    }
}

#[test]
fn whole_sets_combine_as_their_numbers_do() {
    let of = |bits: u64| {
        let mut set = Sequences::default();
        (0..7).filter(|number| bits >> number & 1 == 1).for_each(|number| set.insert(number));
        set
    };
    for (one, other) in (0..128).flat_map(|one| (0..128).map(move |other| (one, other))) {
        let mut both = of(one);
        both.insert_all(&of(other));
        assert_eq!((both, of(one).without(&of(other))), (of(one | other), of(one & !other)));
        let (first, last) = (other % 8, other / 16);
        assert_eq!(of(one).from(first), of(one >> first << first));
        assert_eq!(of(one).overlaps(&(first..=last)), (first..=last).any(|it| of(one).contains(it)));
    }
}
