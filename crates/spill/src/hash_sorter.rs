//! Sorts records that begin with a hash, by distribution in the place of comparisons.
//!
//! Records go to buckets by their first bits, and a bucket's full pages to disk. Each bucket is then read back and counted out by its
//! next bits, which leaves a few records at most out of order. Uneven hashes cost only time: a bucket too large goes to a [`Sorter`].

use std::io;
use std::path::{Path, PathBuf};

use crate::{Extent, Record, Scratch, Sorter};

const BUCKETS_MAX: usize = 512;
const PAGE_BYTES_MIN: usize = 16 << 10;
/// More records than this with the same bits are not left to the sort by insertion.
const CELL_RECORDS_MAX: u32 = 16;

/// A record whose order begins with some evenly spread bits.
pub trait HashedRecord: Record {
    /// Those bits. A greater record never has lesser ones.
    fn leading_bits(&self) -> u64;
}

impl HashedRecord for u128 {
    #[inline]
    fn leading_bits(&self) -> u64 {
        (self >> 64) as u64
    }
}

/// Beside its memory it takes 24 bytes for each page on disk. It has one file.
pub struct HashSorter<T> {
    folder: PathBuf,
    memory_bytes: usize,
    page_records: usize,
    file: Scratch,
    /// A power of two.
    buckets: Vec<Bucket<T>>,
}

#[derive(Clone)]
struct Bucket<T> {
    pages: Vec<Extent>,
    last: Vec<T>,
}

/// The first `count` of some `bits`.
#[inline]
fn first_bits(bits: u64, count: u32) -> usize {
    (bits >> 1 >> (63 - count)) as usize
}

impl<T: HashedRecord> HashSorter<T> {
    /// Half of `memory_bytes` is for the buckets' last pages, and half for sorting a bucket. The rest is spilled to `folder`.
    pub fn new(folder: &Path, memory_bytes: usize) -> Self {
        let count = 1 << (memory_bytes / 2 / PAGE_BYTES_MIN).clamp(1, BUCKETS_MAX).ilog2();
        Self {
            folder: folder.to_owned(),
            memory_bytes,
            page_records: (memory_bytes / 2 / count / size_of::<T>()).max(1),
            file: Scratch::new(folder),
            buckets: vec![Bucket { pages: Vec::new(), last: Vec::new() }; count],
        }
    }

    /// Adds records. After an error the sorter is of no use.
    pub fn extend(&mut self, records: &[T]) -> io::Result<()> {
        let bits = self.buckets.len().ilog2();
        for record in records {
            let Bucket { pages, last } = &mut self.buckets[first_bits(record.leading_bits(), bits)];
            if last.len() == self.page_records {
                pages.push(self.file.append(last)?);
                last.clear();
            } else if last.len() == last.capacity() {
                last.reserve_exact((3 * last.len()).max(16).min(self.page_records - last.len()));
            }
            last.push(*record);
        }
        Ok(())
    }

    /// Gives `take` all records in order, with any repeats, a slice at a time. Equal records may be spread over several slices.
    pub fn for_each_sorted(self, mut take: impl FnMut(&[T]) -> io::Result<()>) -> io::Result<()> {
        let (bits, mut sorted, mut cells) = (self.buckets.len().ilog2(), Vec::new(), Vec::new());
        for Bucket { pages, last: mut records } in self.buckets {
            let count = pages.len() * self.page_records + records.len();
            if count * (2 * size_of::<T>() + size_of::<u32>()) <= self.memory_bytes / 2 {
                records.reserve_exact(count - records.len());
                pages.into_iter().try_for_each(|page| self.file.read_onto(page, &mut records))?;
                count_out(&records, bits, &mut cells, &mut sorted);
                take(&sorted)?;
                continue;
            }
            (sorted, cells) = (Vec::new(), Vec::new());
            let mut sorter = Sorter::new(&self.folder, self.memory_bytes / 2);
            sorter.extend(&records)?;
            for page in pages {
                records.clear();
                self.file.read_onto(page, &mut records)?;
                sorter.extend(&records)?;
            }
            let mut merge = sorter.take_sorted()?;
            while let Some(slice) = merge.next_slice()? {
                take(slice)?;
            }
        }
        Ok(())
    }
}

/// Sorts `records`, whose first `shared_bits` are the same, into `sorted`.
fn count_out<T: HashedRecord>(records: &[T], shared_bits: u32, cells: &mut Vec<u32>, sorted: &mut Vec<T>) {
    assert!(u32::try_from(records.len()).is_ok(), "a bucket in memory has under 2^32 records");
    let bits = records.len().max(1).ilog2();
    let cell_of = |record: &T| first_bits(record.leading_bits() << shared_bits, bits);
    cells.clear();
    cells.resize(1 << bits, 0);
    records.iter().for_each(|record| cells[cell_of(record)] += 1);
    let (mut start, mut crowded) = (0, Vec::new());
    for cell in cells.iter_mut() {
        let end = start + std::mem::replace(cell, start);
        if end - start > CELL_RECORDS_MAX {
            crowded.push(start as usize..end as usize);
        }
        start = end;
    }
    sorted.reserve_exact(records.len().saturating_sub(sorted.len()));
    sorted.resize(records.len(), T::zeroed());
    for record in records {
        let cell = &mut cells[cell_of(record)];
        sorted[*cell as usize] = *record;
        *cell += 1;
    }
    crowded.into_iter().for_each(|cell| sorted[cell].sort_unstable());
    for next in 1..sorted.len() {
        let (record, mut at) = (sorted[next], next);
        while at > 0 && sorted[at - 1] > record {
            sorted[at] = sorted[at - 1];
            at -= 1;
        }
        sorted[at] = record;
    }
}

#[test]
fn it_agrees_with_a_sort_in_memory_however_uneven_the_hashes() {
    let (folder, mut random) = (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(1));
    for case in 0..100 {
        let memory_bytes = [0, 5_000, 70_000, 300_000, 1 << 20][case % 5];
        let (count, kept_bits) =
            (random.usize(..100 + memory_bytes / 10), random.u128(..) >> [0, 3, 20, 120][case % 4]);
        let hot = random.u128(..);
        let mut records = Vec::from_iter(
            (0..count).map(|at| if at % 9 < case % 3 { hot } else { random.u128(..) & kept_bits }),
        );
        let (mut sorter, mut sorted) = (HashSorter::new(folder.path(), memory_bytes), Vec::<u128>::new());
        records.chunks(random.usize(1..3_000)).for_each(|some| sorter.extend(some).unwrap());
        assert!(
            sorter.buckets.iter().map(|it| 32 * it.last.capacity()).sum::<usize>() <= memory_bytes.max(32)
        );
        sorter.for_each_sorted(|slice| Ok(slice).map(|slice| sorted.extend(slice))).unwrap();
        records.sort();
        assert!(sorted == records, "case {case}");
    }
}
