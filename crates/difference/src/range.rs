//! Finds the entries of one node's range of hashes that differ between the two sides.
//!
//! Entries that concern one thing lie together once they are sorted: the new first, and then the old in their order.

use std::io;
use std::path::Path;

use tessera_spill::{Extent, HashSorter, Scratch};

use crate::Entry;

const PAGE_ENTRIES: usize = 4096;

pub(crate) struct Range {
    pub sorter: HashSorter<Entry>,
    group: Group,
}

/// The entries so far of one structure, subject or suspect.
struct Group {
    /// Whether the entries that are no structures are suspects.
    has_suspects: bool,
    first: Option<Entry>,
    sum: u128,
    /// Those that differ, unless a later one makes up for them.
    waiting: Stack,
}

impl Range {
    /// Beyond `memory_bytes` it spills to `folder`.
    pub fn new(has_suspects: bool, folder: &Path, memory_bytes: usize) -> Self {
        let waiting = Stack { top: Vec::new(), pages: Vec::new(), file: Scratch::new(folder) };
        let group = Group { has_suspects, first: None, sum: 0, waiting };
        Self { sorter: HashSorter::new(folder, memory_bytes), group }
    }

    /// Shows all entries to `note`, and gives `answer` those that differ.
    pub fn finish(
        self,
        mut note: impl FnMut(&[Entry]) -> io::Result<()>,
        mut answer: impl FnMut(Entry) -> io::Result<()>,
    ) -> io::Result<()> {
        let Self { sorter, mut group } = self;
        sorter.for_each_sorted(|entries| {
            note(entries)?;
            entries.iter().try_for_each(|entry| group.take(*entry, &mut answer))
        })?;
        group.end(&mut answer)
    }
}

impl Group {
    #[inline]
    fn take(&mut self, entry: Entry, answer: &mut impl FnMut(Entry) -> io::Result<()>) -> io::Result<()> {
        let is_subject = !self.has_suspects && !entry.is_structure();
        let is_in = |first: Entry| first.key == entry.key && (is_subject || first.value == entry.value);
        if !self.first.is_some_and(is_in) {
            self.end(answer)?;
            self.first = Some(entry);
        }
        if is_subject {
            self.sum = self.sum.wrapping_add(entry.sum());
            return self.waiting.push(entry);
        }
        match (entry.is_structure(), entry.is_old()) {
            // Each structure counts.
            (true, false) => self.waiting.push(entry),
            (true, true) => self.waiting.pop()?.map_or_else(|| answer(entry), |_| Ok(())),
            // The repeats of a new row do not. Those of a stored one all go if it goes.
            (false, false) => Ok(()),
            (false, true) if entry.deletes() => {
                self.waiting.clear();
                Ok(())
            }
            (false, true) => self.waiting.push(entry),
        }
    }

    #[inline]
    fn end(&mut self, answer: &mut impl FnMut(Entry) -> io::Result<()>) -> io::Result<()> {
        let Some(first) = self.first.filter(|it| !it.is_structure()) else {
            return self.waiting.drain(answer);
        };
        let sum = std::mem::take(&mut self.sum);
        if if self.has_suspects { first.is_old() } else { sum != 0 } {
            return self.waiting.drain(answer);
        }
        let has_come = self.has_suspects && self.waiting.top.is_empty();
        self.waiting.clear();
        if has_come { answer(first) } else { Ok(()) }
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
    fn clear(&mut self) {
        self.top.clear();
        self.pages.clear();
    }

    fn drain(&mut self, take: &mut impl FnMut(Entry) -> io::Result<()>) -> io::Result<()> {
        while let Some(entry) = self.pop()? {
            take(entry)?;
        }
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
