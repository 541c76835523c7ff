//! Sorts any number of records in a given memory.
//!
//! Records gather until the memory is full, and are then sorted and written as a list. Whenever there are as many lists of one *level* as can be
//! merged at once, they become one of the next level. So a record is written once for each level, and few files are open.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use crate::{ListWriter, Merge, Record, SortedList};

/// Each list is an open file.
const MERGED_AT_ONCE_MAX: usize = 128;
/// What a merge holds for each list: what it has read, its slice, and the room to sort that.
const PAGES_FOR_EACH_LIST: usize = 4;
const PAGE_BYTES_MIN: usize = 4 << 10;

/// Beside its memory it takes 24 bytes and a record for each page on disk, and a page is at least 1/512 of that memory.
pub struct Sorter<T> {
    folder: PathBuf,
    memory_bytes: usize,
    unsorted: Vec<T>,
    /// With their levels, which never rise along this.
    lists: Vec<(u32, Arc<SortedList<T>>)>,
}

impl<T: Record> Sorter<T> {
    /// It spills to `folder` once it has `memory_bytes` of records.
    pub fn new(folder: &Path, memory_bytes: usize) -> Self {
        Self { folder: folder.to_owned(), memory_bytes, unsorted: Vec::new(), lists: Vec::new() }
    }

    /// Adds records. After an error the sorter is of no use.
    pub fn extend(&mut self, mut records: &[T]) -> io::Result<()> {
        let records_max = (self.memory_bytes / size_of::<T>()).max(1);
        while !records.is_empty() {
            if self.unsorted.len() == records_max {
                self.spill()?;
            }
            let (some, rest) = records.split_at(records.len().min(records_max - self.unsorted.len()));
            let wanted = (self.unsorted.len() + some.len()).next_power_of_two().min(records_max);
            self.unsorted.reserve_exact(wanted - self.unsorted.len());
            self.unsorted.extend(some);
            records = rest;
        }
        Ok(())
    }

    /// All that it was given, in order and with any repeats. It is then empty.
    pub fn take_sorted(&mut self) -> io::Result<Merge<T>> {
        if !self.lists.is_empty() {
            self.spill()?;
            self.unsorted = Vec::new();
        }
        while self.lists.len() > self.merged_at_once() {
            self.merge_last(self.merged_at_once().min(self.lists.len() - self.merged_at_once() + 1))?;
        }
        self.unsorted.sort_unstable();
        Ok(Merge::new(std::mem::take(&mut self.unsorted), self.lists.drain(..).map(|(_, list)| list)))
    }

    fn merged_at_once(&self) -> usize {
        (self.memory_bytes / PAGES_FOR_EACH_LIST / PAGE_BYTES_MIN).clamp(2, MERGED_AT_ONCE_MAX)
    }

    fn writer(&self) -> ListWriter<T> {
        ListWriter::new(&self.folder, self.memory_bytes / PAGES_FOR_EACH_LIST / self.merged_at_once())
    }

    fn spill(&mut self) -> io::Result<()> {
        self.unsorted.sort_unstable();
        let mut writer = self.writer();
        writer.extend(&self.unsorted)?;
        self.lists.push((0, Arc::new(writer.finish()?)));
        self.unsorted.clear();
        while let Some(first) = self.lists.len().checked_sub(self.merged_at_once())
            && self.lists[first].0 == self.lists[self.lists.len() - 1].0
        {
            // The merge needs the memory.
            self.unsorted = Vec::new();
            self.merge_last(self.merged_at_once())?;
        }
        Ok(())
    }

    fn merge_last(&mut self, count: usize) -> io::Result<()> {
        let lists = self.lists.split_off(self.lists.len() - count);
        let level = lists[0].0 + 1;
        let merged =
            Merge::new(Vec::new(), lists.into_iter().map(|(_, list)| list)).into_list(self.writer())?;
        self.lists.push((level, Arc::new(merged)));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn all<T: Record>(mut merge: Merge<T>) -> io::Result<Vec<T>> {
        let mut records = Vec::new();
        while let Some(slice) = merge.next_slice()? {
            records.extend(slice);
        }
        Ok(records)
    }

    #[test]
    fn it_agrees_with_a_sort_in_memory_whatever_its_own_memory() {
        let (folder, mut random) = (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(1));
        for case in 0..200 {
            let memory_bytes = [0, 100, 5_000, 70_000, 1 << 20][case % 5];
            let (count, keys) = (random.usize(..100 + 2 * memory_bytes.min(20_000)), 1 << random.u32(..40));
            let mut records = Vec::from_iter((0..count).map(|_| [random.u64(..keys), random.u64(..2)]));
            match case % 7 {
                0 => records.sort(),
                1 => records.sort_by(|a, b| b.cmp(a)),
                _ => {}
            }
            let mut sorter = Sorter::new(folder.path(), memory_bytes);
            for some in records.chunks(random.usize(1..3_000)) {
                sorter.extend(some).unwrap();
                assert!(16 * sorter.unsorted.capacity() <= memory_bytes.max(16) && sorter.lists.len() < 20);
            }
            records.sort();
            assert!(all(sorter.take_sorted().unwrap()).unwrap() == records, "case {case}");
            assert!(all(sorter.take_sorted().unwrap()).unwrap().is_empty());
        }
        assert_eq!(folder.path().read_dir().unwrap().count(), 0);
    }

    #[test]
    fn what_fits_in_memory_needs_no_disk() {
        let mut sorter = Sorter::new(Path::new("/no/such/folder"), 24);
        sorter.extend(&[3u64, 1, 2]).unwrap();
        assert_eq!(all(sorter.take_sorted().unwrap()).unwrap(), [1, 2, 3]);
        assert!(sorter.extend(&[1, 2, 3, 4]).is_err());
    }

    #[test]
    fn a_range_is_found_across_pages_and_damage_is_noticed() {
        let (folder, records) =
            (tempfile::tempdir().unwrap(), Vec::from_iter((0..200u64).map(|it| it / 9 * 2)));
        let mut writer = ListWriter::new(folder.path(), 32);
        writer.extend(&records).unwrap();
        let list = Arc::new(writer.finish().unwrap());
        for range in (0..50).flat_map(|first| (first..first + 4).map(move |last| first..=last)) {
            let expected = Vec::from_iter(records.iter().copied().filter(|it| range.contains(it)));
            assert_eq!(list.within(range).unwrap(), expected);
        }
        tessera_disk::write(list.file.file.as_ref().unwrap(), 801, &[1]).unwrap();
        assert!(list.within(0..=99).is_err() && all(Merge::new(Vec::new(), [list])).is_err());
    }
}
