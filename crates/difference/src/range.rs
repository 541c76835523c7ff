//! Finds the entries of one range of hashes that the other side lacks.
//!
//! Equal units lie together once they are sorted, the new before the old. So new entries wait, and each old one takes a partner from them.

use std::io;
use std::path::Path;

use tessera_spill::{Extent, HashSorter, Scratch};

use crate::tally::Sum;
use crate::{Entry, Plan, Side, Tally};

const PAGE_ENTRIES: usize = 4096;

/// The entries of both sides whose hashes lie in one range.
pub struct Range {
    plan: Plan,
    number: u32,
    sorter: HashSorter<Entry>,
    waiting: Stack,
}

impl Range {
    /// Beyond `memory_bytes` it spills to `folder`.
    pub fn new(plan: Plan, number: u32, folder: &Path, memory_bytes: usize) -> Self {
        let waiting = Stack { top: Vec::new(), pages: Vec::new(), file: Scratch::new(folder) };
        Self { plan, number, sorter: HashSorter::new(folder, memory_bytes), waiting }
    }

    /// Takes what a reader has sent to this range.
    pub fn extend(&mut self, entries: &[Entry]) -> io::Result<()> {
        self.sorter.extend(entries)
    }

    /// Calls `send` with the number of a reader, and entries for its [`Marks`](crate::Marks).
    pub fn finish(self, send: impl FnMut(u32, &[Entry]) -> io::Result<()>) -> io::Result<Tally> {
        let Self { plan, number, sorter, mut waiting } = self;
        let mut changed = Answers { plan, range: number, entries: Vec::new(), sum: Sum::default(), send };
        let mut sum = Sum::default();
        let (mut content, mut has_new) = (u128::MAX, false);
        sorter.for_each_sorted(|entries| {
            sum.add(number, entries);
            for &entry in entries {
                if entry.content() != content {
                    while let Some(came) = waiting.pop()? {
                        changed.push(came)?;
                    }
                    (content, has_new) = (entry.content(), false);
                }
                // Each structure counts, but the repeats of a row do not. They all go if it goes, since each is stored.
                let counts = entry.is_structure() || !has_new;
                match entry.side() {
                    Side::New if counts => waiting.push(entry)?,
                    Side::Old if waiting.pop()?.is_none() && counts => changed.push(entry)?,
                    _ => {}
                }
                has_new |= entry.side() == Side::New;
            }
            Ok(())
        })?;
        while let Some(came) = waiting.pop()? {
            changed.push(came)?;
        }
        changed.flush()?;
        Ok(Tally { sorted: sum, marked: changed.sum, ..Tally::default() })
    }
}

struct Answers<F> {
    plan: Plan,
    range: u32,
    entries: Vec<Entry>,
    sum: Sum,
    send: F,
}

impl<F: FnMut(u32, &[Entry]) -> io::Result<()>> Answers<F> {
    fn push(&mut self, entry: Entry) -> io::Result<()> {
        self.sum.add_changed(self.range, entry);
        self.entries.push(entry);
        if self.entries.len() == 16 * PAGE_ENTRIES { self.flush() } else { Ok(()) }
    }

    fn flush(&mut self) -> io::Result<()> {
        let places = self.plan.places_for_each_reader();
        let reader = |entry: &Entry| (entry.place() / places) as u32;
        self.entries.sort_unstable_by_key(|entry| entry.place());
        for entries in self.entries.chunk_by(|one, other| reader(one) == reader(other)) {
            (self.send)(reader(&entries[0]), entries)?;
        }
        self.entries.clear();
        Ok(())
    }
}

/// A release may have any number of equal structures.
struct Stack {
    top: Vec<Entry>,
    pages: Vec<Extent>,
    file: Scratch,
}

impl Stack {
    #[inline]
    fn push(&mut self, entry: Entry) -> io::Result<()> {
        if self.top.len() == PAGE_ENTRIES {
            self.pages.push(self.file.append(&self.top)?);
            self.top.clear();
        }
        self.top.push(entry);
        Ok(())
    }

    #[inline]
    fn pop(&mut self) -> io::Result<Option<Entry>> {
        if let Some(page) = self.pages.pop_if(|_| self.top.is_empty()) {
            self.file.read_onto(page, &mut self.top)?;
        }
        Ok(self.top.pop())
    }
}
