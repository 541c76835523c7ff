use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sequences(BTreeMap<u64, u64>);

impl Sequences {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, number: u64) -> bool {
        self.range_with(number).is_some()
    }

    pub fn insert(&mut self, number: u64) {
        if !self.contains(number) {
            self.insert_new(number, number);
        }
    }

    pub fn remove(&mut self, number: u64) {
        if let Some((first, last)) = self.range_with(number) {
            self.0.remove(&first);
            self.0.extend((first < number).then(|| (first, number - 1)));
            self.0.extend((number < last).then(|| (number + 1, last)));
        }
    }

    pub fn overlaps(&self, range: &RangeInclusive<u64>) -> bool {
        let last_before_end = self.0.range(..=*range.end()).next_back();
        !range.is_empty() && last_before_end.is_some_and(|(_, last)| last >= range.start())
    }

    pub fn from(&self, first: u64) -> Self {
        Self(
            self.0
                .iter()
                .filter(|(_, last)| **last >= first)
                .map(|(it, last)| (first.max(*it), *last))
                .collect(),
        )
    }

    pub fn without(&self, other: &Self) -> Self {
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

    pub fn insert_all(&mut self, other: &Self) {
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
