//! Merges sorted lists a slice at a time, so that neither this nor its user pays a call or a heap's step for each record.
//!
//! Each step takes from every input all that is no greater than the *bound*: the least of the last records read from the inputs that have
//! more. Nothing unread is less than that. The standard library's stable sort then merges those pieces, since it finds sorted stretches.

use std::io;
use std::sync::Arc;

use crate::{ListWriter, Record, SortedList};

/// All records of its inputs, in order. It holds about three pages for each list.
pub struct Merge<T> {
    inputs: Vec<Input<T>>,
    slice: Vec<T>,
}

struct Input<T> {
    list: Option<Arc<SortedList<T>>>,
    next_page: usize,
    read: Vec<T>,
    /// Those of `read` before this have been given out.
    taken: usize,
    /// The size of the last page.
    page_records: usize,
}

impl<T: Record> Input<T> {
    /// Reads on once half a page is left, so that a step takes much from every input. Says what has been read last, unless that was the end.
    fn fill(&mut self) -> io::Result<Option<T>> {
        let Some(list) = &self.list else { return Ok(None) };
        if let Some((_, page)) = list.pages.get(self.next_page)
            && self.read.len() - self.taken <= self.page_records / 2
        {
            self.read.drain(..std::mem::take(&mut self.taken));
            let left = self.read.len();
            list.file.read_onto(*page, &mut self.read)?;
            (self.next_page, self.page_records) = (self.next_page + 1, self.read.len() - left);
        }
        Ok(self.read.last().copied().filter(|_| self.next_page < list.pages.len()))
    }

    fn take_through(&mut self, bound: Option<T>) -> &[T] {
        let rest = &self.read[self.taken..];
        let count = bound.map_or(rest.len(), |bound| rest.partition_point(|record| *record <= bound));
        self.taken += count;
        &rest[..count]
    }
}

impl<T: Record> Merge<T> {
    /// Of some `sorted` records in memory, and of `lists`.
    pub fn new(sorted: Vec<T>, lists: impl IntoIterator<Item = Arc<SortedList<T>>>) -> Self {
        let input = |list, read| Input { list, next_page: 0, read, taken: 0, page_records: 0 };
        let on_disk = lists.into_iter().map(|list| input(Some(list), Vec::new()));
        Self { inputs: [input(None, sorted)].into_iter().chain(on_disk).collect(), slice: Vec::new() }
    }

    /// The next records, of which there is at least one. Equal records may be spread over several slices.
    pub fn next_slice(&mut self) -> io::Result<Option<&[T]>> {
        if self.inputs.len() == 1 {
            return Ok(Some(self.inputs[0].take_through(None)).filter(|all| !all.is_empty()));
        }
        let mut bound = None;
        for input in &mut self.inputs {
            bound = bound.into_iter().chain(input.fill()?).min();
        }
        self.slice.clear();
        self.inputs.iter_mut().for_each(|input| self.slice.extend(input.take_through(bound)));
        self.slice.sort();
        Ok(Some(&self.slice[..]).filter(|slice| !slice.is_empty()))
    }

    /// Writes all that is left to a list.
    pub fn into_list(mut self, mut writer: ListWriter<T>) -> io::Result<SortedList<T>> {
        while let Some(slice) = self.next_slice()? {
            writer.extend(slice)?;
        }
        writer.finish()
    }
}
