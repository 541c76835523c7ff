//! Merges sorted lists that lie end to end, oldest first. They are merged in pairs, the shortest first.

use std::hint::select_unpredictable;

use crate::{Entry, gallop};

/// If one list is so many times longer than the other, it is searched and copied, and not compared entry by entry.
const UNEVEN_RATIO_MIN: usize = 12;

/// An entry in some form.
pub(crate) trait Triple: Copy + Default {
    /// Whether its triple is less than the other's.
    fn is_before(self, other: Self) -> bool;
}

impl Triple for Entry {
    #[inline(always)]
    fn is_before(self, other: Self) -> bool {
        self < other.bare()
    }
}

/// Where the lists end, and room to merge them in.
#[derive(Default)]
pub(crate) struct SortedLists<T> {
    ends: Vec<usize>,
    spare: Vec<T>,
}

impl<T: Triple> SortedLists<T> {
    /// Notes where the next list ends.
    #[inline]
    pub fn end_at(&mut self, end: usize) {
        self.ends.extend((end > self.ends.last().copied().unwrap_or(0)).then_some(end));
    }

    /// `all` the lists as one, in which the older entries of a triple come first. It uses them as room, and then forgets them.
    pub fn merged<'a>(&'a mut self, all: &'a mut [T]) -> &'a [T] {
        let Self { ends, spare } = self;
        let pair = |ends: &[usize], newer: usize| newer.checked_sub(2).map_or(0, |it| ends[it])..ends[newer];
        while let Some(newer) = (1..ends.len()).min_by_key(|&newer| pair(ends, newer).len()) {
            let (both, middle) = (pair(ends, newer), ends.remove(newer - 1));
            spare.resize(spare.len().max(all.len()), T::default());
            merge_two(&all[both.start..middle], &all[middle..both.end], &mut spare[..both.len()]);
            if ends.len() == 1 {
                ends.clear();
                return &spare[both];
            }
            all[both.clone()].copy_from_slice(&spare[..both.len()]);
        }
        ends.clear();
        all
    }

    /// The same for one use, after which `all` is the merged list.
    pub fn merge(mut self, all: &mut Vec<T>) {
        if self.ends.len() > 1 {
            self.merged(all);
            self.spare.truncate(all.len());
            *all = self.spare;
        }
    }
}

/// It works from both ends, since each step must wait for the one before it, and has no branch that could not be predicted.
#[inline(never)]
fn merge_two<T: Triple>(mut older: &[T], mut newer: &[T], mut out: &mut [T]) {
    while let steps = older.len().min(newer.len())
        && steps * UNEVEN_RATIO_MIN > out.len()
    {
        // How many of the older have been taken from each end.
        let (mut front, mut back) = (0, 0);
        let (start, rest) = out.split_at_mut(steps);
        let (middle, end) = rest.split_at_mut(rest.len() - steps);
        for (step, (first, last)) in start.iter_mut().zip(end.iter_mut().rev()).enumerate() {
            let (old, new) = (&older[front], &newer[step - front]);
            let takes_old = !new.is_before(*old);
            (*first, front) = (*select_unpredictable(takes_old, old, new), front + usize::from(takes_old));
            let (old, new) = (&older[older.len() - 1 - back], &newer[newer.len() - 1 + back - step]);
            let takes_old = new.is_before(*old);
            (*last, back) = (*select_unpredictable(takes_old, old, new), back + usize::from(takes_old));
        }
        (older, newer) =
            (&older[front..older.len() - back], &newer[steps - front..newer.len() + back - steps]);
        out = middle;
    }
    while !out.is_empty() {
        let olds =
            newer.first().map_or(older.len(), |new| gallop(0, older.len(), |it| !new.is_before(older[it])));
        move_start(olds, &mut older, &mut out);
        let news =
            older.first().map_or(newer.len(), |old| gallop(0, newer.len(), |it| newer[it].is_before(*old)));
        move_start(news, &mut newer, &mut out);
    }
}

#[inline(always)]
fn move_start<T: Copy>(count: usize, from: &mut &[T], to: &mut &mut [T]) {
    let (from, to) = from.split_off(..count).zip(to.split_off_mut(..count)).expect("both have so many");
    to.copy_from_slice(from);
}

#[test]
fn lists_are_merged_as_by_a_stable_sort() {
    use crate::{Flags, Id};
    let (mut rng, mut lists) = (fastrand::Rng::with_seed(1), SortedLists::default());
    for _ in 0..2000 {
        let (mut all, keys) = (Vec::new(), 1 << rng.u32(..14));
        for list in 0..rng.u8(..12) {
            let (start, length) = (all.len(), rng.usize(..600) >> rng.u32(..10));
            all.extend((0..length).map(|_| {
                Entry::new(Id::MIN, Id::from_bits(rng.u64(..keys)), Id::MIN).with(Flags(31 - list))
            }));
            all[start..].sort_unstable();
            lists.end_at(all.len());
        }
        let mut expected = all.clone();
        expected.sort_by_key(|entry| entry.bare());
        assert!(lists.merged(&mut all) == expected);
    }
}
