//! Sets of batches, by their sequence numbers. A closure holds nearly all batches, so it lists ranges of them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// The first and last number of each range. No two ranges touch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sequences(BTreeMap<u64, u64>);

impl Sequences {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn contains(&self, number: u64) -> bool {
        self.range_with(number).is_some()
    }

    pub(crate) fn insert(&mut self, number: u64) {
        if !self.contains(number) {
            let before = number.checked_sub(1).and_then(|before| self.range_with(before));
            let last = self.0.remove(&(number + 1)).unwrap_or(number);
            self.0.insert(before.map_or(number, |(first, _)| first), last);
        }
    }

    pub(crate) fn remove(&mut self, number: u64) {
        if let Some((first, last)) = self.range_with(number) {
            self.0.remove(&first);
            self.0.extend((first < number).then(|| (first, number - 1)));
            self.0.extend((number < last).then(|| (number + 1, last)));
        }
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
