//! Remembers some of the triples that a worker has sent, so that they need not be sent again.
//!
//! Asking costs a cache miss, which pays only where rules derive the same triples again and again. So while it finds few repeats,
//! the filter *rests*: it drops nothing, and looks only at the triples that hash to its first slots. Those are a fair sample, as all
//! the repeats of a triple are in it or none is. See journal/first-run-cpu.md.

use std::mem;

use tessera_store::{Entry, Id};

use crate::state::DIRECT;

/// With this many bits for a slot's number, the filter is as large as a core's own cache.
const SLOT_BITS: u32 = 16;
const SAMPLED_SLOTS: usize = 1 << (SLOT_BITS - 5);
/// It decides whether to rest each time that it has looked at so many triples.
const JUDGED_AFTER: usize = 512;
/// It rests unless one in so many of the latest was a repeat.
const TRIPLES_PER_REPEAT_MAX: usize = 8;
/// It makes its slots only after so many triples, since most joins of thin rounds derive fewer.
const UNFILTERED_MAX: usize = 4096;
/// So many triples wait for their slots together.
const TRIPLES_AT_ONCE: usize = 128;

/// It holds whole triples, so it has no false positives. A deletion starts a new one, since a triple that was retired may have to
/// be sent again.
#[derive(Debug, Default)]
pub(crate) struct SentFilter {
    slots: Vec<Entry>,
    rests: bool,
    /// Since it last decided on that.
    seen: usize,
    repeats: usize,
}

#[inline(always)]
fn slot_of(candidate: Entry) -> usize {
    (candidate.triple_hash() >> (u64::BITS - SLOT_BITS)) as usize
}

impl SentFilter {
    /// Drops some of the `candidates` that have been sent before.
    pub fn drop_repeats(&mut self, candidates: &mut Vec<Entry>) {
        if self.slots.is_empty() {
            self.seen += candidates.len();
            if self.seen <= UNFILTERED_MAX {
                return;
            }
            (self.slots, self.seen) = (vec![Entry::new(Id::MAX, Id::MAX, Id::MAX); 1 << SLOT_BITS], 0);
        }
        if self.rests {
            for &candidate in candidates.iter().filter(|&&it| slot_of(it) < SAMPLED_SLOTS) {
                self.seen += 1;
                self.repeats += usize::from(!self.admit(slot_of(candidate) as u16, candidate));
            }
        } else {
            let admitted = self.move_admitted_to_start(candidates);
            self.seen += candidates.len();
            self.repeats += candidates.len() - admitted;
            candidates.truncate(admitted);
        }
        if self.seen >= JUDGED_AFTER * if self.rests { 1 } else { self.slots.len() / SAMPLED_SLOTS } {
            self.rests = mem::take(&mut self.repeats) * TRIPLES_PER_REPEAT_MAX < mem::take(&mut self.seen);
        }
    }

    /// Whether the `candidate` may not have been sent before.
    #[inline(always)]
    fn admit(&mut self, slot: u16, candidate: Entry) -> bool {
        let triple = candidate.without(DIRECT);
        mem::replace(&mut self.slots[usize::from(slot)], triple) != triple
    }

    /// The loop that misses the cache does nothing else, so that many of its turns overlap.
    fn move_admitted_to_start(&mut self, candidates: &mut [Entry]) -> usize {
        let (mut slots, mut are_new, mut admitted) = ([0; TRIPLES_AT_ONCE], [false; TRIPLES_AT_ONCE], 0);
        for start in (0..candidates.len()).step_by(TRIPLES_AT_ONCE) {
            let rest = &candidates[start..];
            slots.iter_mut().zip(rest).for_each(|(slot, &candidate)| *slot = slot_of(candidate) as u16);
            for ((is_new, &slot), &candidate) in are_new.iter_mut().zip(&slots).zip(rest) {
                *is_new = self.admit(slot, candidate);
            }
            for (position, &is_new) in (start..candidates.len()).zip(&are_new) {
                candidates[admitted] = candidates[position];
                admitted += usize::from(is_new);
            }
        }
        admitted
    }
}

#[test]
fn it_drops_only_repeats_and_wakes_when_they_come() {
    let mut filter = SentFilter::default();
    let mut pass = |numbers: std::ops::Range<u64>| {
        let mut candidates =
            Vec::from_iter(numbers.map(|it| Entry::new(Id::MIN, Id::from_bits(it), Id::MIN)));
        filter.drop_repeats(&mut candidates);
        (candidates.len(), filter.rests)
    };
    assert!((1..200).all(|it| pass(it * 500..(it + 1) * 500).0 == 500));
    assert_eq!(pass(0..500), (500, true));
    let (left, rests) = (0..200).fold((0, true), |_, _| pass(0..500));
    assert!(left < 25 && !rests, "{left} are left");
}
