//! Adds up values by their keys, however many there are.

use std::io;
use std::path::Path;

use tessera_spill::Sorter;

const MEMORY_BYTES: usize = 512 << 10;

pub(crate) struct Sums(Sorter<[u64; 2]>);

impl Sums {
    pub fn new(folder: &Path) -> Self {
        Self(Sorter::new(folder, MEMORY_BYTES))
    }

    /// Each entry is a key and a value. Blocks. After an error the sums are of no use.
    pub fn add(&mut self, entries: Vec<[u64; 2]>) -> io::Result<()> {
        self.0.extend(&entries)
    }

    /// Folds the wrapping sum of each key into 0, and forgets them all. Blocks.
    pub fn fold(&mut self, add: impl Fn(u64, u64) -> u64) -> io::Result<u64> {
        let (mut sorted, mut total, mut last) = (self.0.take_sorted()?, 0, None);
        while let Some(entries) = sorted.next_slice()? {
            for &[key, value] in entries {
                if let Some((_, sum)) = last.take_if(|(earlier, _)| *earlier != key) {
                    total = add(total, sum);
                }
                let (_, sum) = last.get_or_insert((key, 0u64));
                *sum = sum.wrapping_add(value);
            }
        }
        Ok(last.map_or(total, |(_, sum)| add(total, sum)))
    }
}
