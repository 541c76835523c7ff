//! Sorted records in a scratch file. Only the last record of each page stays in memory.

use std::io;
use std::ops::RangeInclusive;
use std::path::Path;

use crate::{Extent, Record, Scratch};

/// Records in order, which may repeat.
pub struct SortedList<T> {
    pub(crate) file: Scratch,
    pub(crate) pages: Vec<(T, Extent)>,
    records: u64,
}

impl<T: Record> SortedList<T> {
    /// How many it has.
    pub fn records(&self) -> u64 {
        self.records
    }

    /// Those in a range. It reads only the pages that may have any.
    pub fn within(&self, range: RangeInclusive<T>) -> io::Result<Vec<T>> {
        let first = self.pages.partition_point(|(last, _)| last < range.start());
        let last = self.pages.partition_point(|(last, _)| last <= range.end());
        let mut found = Vec::new();
        for (_, page) in self.pages.iter().take(last + 1).skip(first) {
            self.file.read_onto(*page, &mut found)?;
        }
        found.retain(|record| range.contains(record));
        Ok(found)
    }
}

/// Makes a [`SortedList`].
pub struct ListWriter<T> {
    list: SortedList<T>,
    page: Vec<T>,
    page_records: usize,
}

impl<T: Record> ListWriter<T> {
    /// For a list in `folder`, which will be read in pages of about so many bytes.
    pub fn new(folder: &Path, page_bytes: usize) -> Self {
        let list = SortedList { file: Scratch::new(folder), pages: Vec::new(), records: 0 };
        Self { list, page: Vec::new(), page_records: (page_bytes / size_of::<T>()).max(1) }
    }

    /// Adds sorted records, none of which is less than an earlier one.
    pub fn extend(&mut self, mut records: &[T]) -> io::Result<()> {
        let last = self.page.last().or(self.list.pages.last().map(|(last, _)| last));
        assert!(last.zip(records.first()).is_none_or(|(last, next)| last <= next), "records out of order");
        debug_assert!(records.is_sorted());
        while let Some(fitting) = records.split_off(..self.page_records - self.page.len()) {
            self.page.extend(fitting);
            self.write_page()?;
        }
        self.page.extend(records);
        Ok(())
    }

    /// The list.
    pub fn finish(mut self) -> io::Result<SortedList<T>> {
        self.write_page().map(|()| self.list)
    }

    fn write_page(&mut self) -> io::Result<()> {
        let Some(&last) = self.page.last() else { return Ok(()) };
        self.list.pages.push((last, self.list.file.append(&self.page)?));
        self.list.records += self.page.len() as u64;
        self.page.clear();
        Ok(())
    }
}
