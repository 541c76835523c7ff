//! Looks for many triples at once.
//!
//! Where they lie close together this is a hash join. The wanted triples are put in a small table, and each record of a
//! block is looked up there in its packed form.

use super::block::{BLOCK_ENTRIES, Block};
use crate::Entry;

/// The table for this many triples still fits a core's own cache.
pub(crate) const WANTED_MAX: usize = 1 << 10;
/// So few slots are taken that most records are ruled out by theirs.
const SLOTS_PER_TRIPLE: usize = 32;

/// What predicate, key and value are multiplied by. The hash is the sum, so a block can work it out from its packed fields.
pub(super) const HASH_FACTORS: [u64; 3] =
    [0xa076_1d64_78bd_642f, 0xd6e8_feb8_6659_fd93, 0x2c59_e377_9b97_f4a7];

#[derive(Debug, Default)]
pub(crate) struct WantedTriples<'e> {
    /// Sorted, and no more than [`WANTED_MAX`].
    pub entries: &'e [Entry],
    /// For each hash, one more than the position of the last entry that has it, or 0. Empty until it is needed.
    slots: Vec<u16>,
    /// For each entry, what its slot held before.
    earlier: Vec<u16>,
}

impl<'e> WantedTriples<'e> {
    pub fn replace(&mut self, entries: &'e [Entry]) {
        self.entries = entries;
        self.slots.clear();
    }

    /// Calls `found` with the position and the stored entry of each wanted triple that `block` has from its entry `from` on.
    pub(super) fn find_in(&mut self, block: &Block, from: usize, mut found: impl FnMut(usize, Entry)) {
        if self.slots.is_empty() {
            self.fill_slots();
        }
        let (slots, shift) = (&self.slots[..], self.shift());
        // Free of branches, which could not be predicted.
        let (mut hits, mut count) = ([(0, 0); BLOCK_ENTRIES], 0);
        for (index, hash) in block.hashes(from) {
            let slot = slots[(hash >> shift) as usize];
            hits[count % BLOCK_ENTRIES] = (index as u16, slot);
            count += usize::from(slot != 0);
        }
        for &(index, mut slot) in &hits[..count] {
            let stored = block.entry(index.into());
            while let Some(position) = usize::from(slot).checked_sub(1) {
                if self.entries[position].bare() == stored.bare() {
                    found(position, stored);
                }
                slot = self.earlier[position];
            }
        }
    }

    fn fill_slots(&mut self) {
        self.slots.resize((SLOTS_PER_TRIPLE * self.entries.len()).next_power_of_two(), 0);
        self.earlier.clear();
        let shift = self.shift();
        for (entry, number) in self.entries.iter().zip(1..) {
            let hash = hash([entry.predicate().bits(), entry.key().bits(), entry.value().bits()]);
            self.earlier.push(std::mem::replace(&mut self.slots[(hash >> shift) as usize], number));
        }
    }

    fn shift(&self) -> u32 {
        u64::BITS - self.slots.len().ilog2()
    }
}

#[inline(always)]
pub(super) fn hash(terms: [u64; 3]) -> u64 {
    terms.iter().zip(HASH_FACTORS).map(|(term, factor)| term.wrapping_mul(factor)).fold(0, u64::wrapping_add)
}
