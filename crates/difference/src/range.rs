//! Finds the entries of one node's range of hashes that differ between the two sides.
//!
//! Entries that concern one thing lie together once they are sorted: the new first, and then the old in their order.

use std::io;
use std::path::Path;

use tessera_spill::{Extent, HashSorter, Scratch};

use crate::Entry;
use crate::entry::CUT_SUM;

const PAGE_ENTRIES: usize = 4096;

/// What the entries are that are no structures.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Round {
    BriefSums,
    Sums,
    Suspects,
}

pub(crate) struct Range {
    sorter: Sorter,
    group: Group,
}

/// The first round has by far the most entries, and those take a third less room.
enum Sorter {
    Brief(HashSorter<u128>),
    Full(HashSorter<Entry>),
}

/// The entries so far of one structure, subject or suspect.
struct Group {
    round: Round,
    /// The sum of a subject counts as 0 if it lacks no more than this.
    slack: u128,
    first: Option<Entry>,
    sum: u128,
    /// Those that differ, unless a later one makes up for them.
    waiting: Stack,
}

impl Range {
    /// Beyond `memory_bytes` it spills to `folder`.
    pub fn new(round: Round, folder: &Path, memory_bytes: usize) -> Self {
        let waiting = Stack { top: Vec::new(), pages: Vec::new(), file: Scratch::new(folder) };
        let sorter = match round {
            Round::BriefSums => Sorter::Brief(HashSorter::new(folder, memory_bytes)),
            _ => Sorter::Full(HashSorter::new(folder, memory_bytes)),
        };
        Self { sorter, group: Group { round, slack: 0, first: None, sum: 0, waiting } }
    }

    pub fn round(&self) -> Round {
        self.group.round
    }

    pub fn extend(&mut self, entries: &[Entry]) -> io::Result<()> {
        match &mut self.sorter {
            Sorter::Brief(sorter) => sorter.extend(&Vec::from_iter(entries.iter().map(|it| it.to_brief()))),
            Sorter::Full(sorter) => sorter.extend(entries),
        }
    }

    /// Shows all entries to `note`, and gives `answer` those that differ.
    pub fn finish(
        self,
        mut note: impl FnMut(&[Entry]) -> io::Result<()>,
        mut answer: impl FnMut(Entry) -> io::Result<()>,
    ) -> io::Result<()> {
        let Self { sorter, mut group } = self;
        let mut take = |entries: &[Entry]| {
            note(entries)?;
            entries.iter().try_for_each(|entry| group.take(*entry, &mut answer))
        };
        match sorter {
            Sorter::Brief(sorter) => sorter.for_each_sorted(|all| {
                let mut pages = all.chunks(PAGE_ENTRIES);
                pages.try_for_each(|page| take(&Vec::from_iter(page.iter().map(|it| Entry::from_brief(*it)))))
            })?,
            Sorter::Full(sorter) => sorter.for_each_sorted(take)?,
        }
        group.end(&mut answer)
    }
}

impl Group {
    #[inline]
    fn take(&mut self, entry: Entry, answer: &mut impl FnMut(Entry) -> io::Result<()>) -> io::Result<()> {
        let is_subject = self.round != Round::Suspects && !entry.is_structure();
        let is_in = |first: Entry| first.key == entry.key && (is_subject || first.value == entry.value);
        if !self.first.is_some_and(is_in) {
            self.end(answer)?;
            self.first = Some(entry);
        }
        if is_subject {
            self.sum = self.sum.wrapping_add(entry.sum());
            self.slack += if self.round == Round::BriefSums { CUT_SUM } else { 0 };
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
        let (sum, slack) = (std::mem::take(&mut self.sum), std::mem::take(&mut self.slack));
        let has_suspects = self.round == Round::Suspects;
        if if has_suspects { first.is_old() } else { sum.wrapping_neg() > slack } {
            return self.waiting.drain(answer);
        }
        let has_come = has_suspects && self.waiting.top.is_empty();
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
