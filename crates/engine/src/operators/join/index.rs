//! An index that lasts for one join. Its rows are sorted by the terms that must be equal, and then by where their ranges
//! start.
//!
//! The sorted list is also an interval tree. Its middle row is the root, and each half is a subtree. Each node knows
//! which range in its subtree ends last. So a search takes logarithmic time for each row that it finds.

use std::{mem, ops::Range};

use tessera_rules::{Operand, SortKey};
use tessera_store::{Id, gallop};

use super::texts::{self, Fetched, Texts};
use crate::{
    algorithms::hash_words,
    dataflow::Address,
    operators::rows,
    plan::{Bound, IndexKey, Plan, RowLayout},
    state::Store,
};

/// The rows that have come for an index, and the texts of their literals.
#[derive(Default)]
pub(super) struct IndexRows {
    pub cells: Vec<u128>,
    pub texts: Fetched,
}

impl IndexRows {
    /// About how many cells would fill as much memory as its index.
    pub fn size(&self) -> usize {
        2 * self.cells.len() + 20 * self.texts.len()
    }

    /// Into how many parts the rows must be dealt, so that the texts of each fit.
    pub fn parts_needed(&self, layout: &RowLayout, store: &Store) -> u64 {
        self.texts.bytes().div_ceil(store.portion_bytes).min(self.cells.len() / rows::width(layout)) as u64
    }

    /// The rows of one `part` of so many, and their texts.
    pub fn take_part(
        &mut self,
        (part, parts): (u64, u64),
        plan: &Plan,
        layout: &RowLayout,
        store: &Store,
    ) -> (Vec<u128>, Texts) {
        if parts == 1 && self.texts.fit() {
            return (mem::take(&mut self.cells), mem::take(&mut self.texts.held));
        }
        let hash = |row: &[u128]| hash_words(4, row.iter().flat_map(|&it| [it as u64, (it >> 64) as u64, 4]));
        let rows = self.cells.chunks_exact(rows::width(layout)).filter(|row| hash(row) % parts == part);
        let cells = Vec::from_iter(rows.flatten().copied());
        let literals = texts::needed(plan, layout, &cells);
        let mut texts =
            Texts::from_iter(literals.iter().filter_map(|it| Some((*it, self.texts.held.get(it)?.clone()))));
        self.texts.load(literals, store, &mut texts);
        (cells, texts)
    }
}

/// Where a row of the index lies, or where a match goes to search it, unless every worker has all rows.
pub(super) fn owner(key: &IndexKey, registers: &[Id], partitions: usize) -> Address {
    let hash = hash_words(0, key.equal.iter().map(|&register| registers[register].bits()));
    Address::Partition((hash >> 32) as usize % partitions)
}

#[derive(Default)]
pub(super) struct JoinIndex {
    /// The rows, end to end.
    ids: Vec<Id>,
    width: usize,
    /// For each row, if the key has that bound.
    starts: Vec<SortKey>,
    ends: Vec<SortKey>,
    /// For each node, the row below it that ends last.
    last_ends: Vec<usize>,
    pub texts: Texts,
}

impl JoinIndex {
    pub fn new(mut cells: Vec<u128>, texts: Texts, layout: &RowLayout, key: &IndexKey) -> Self {
        rows::sort(&mut cells, rows::width(layout));
        let width = layout.registers.len();
        let mut rows =
            Vec::from_iter(cells.chunks_exact(rows::width(layout)).map(|row| (SortKey::new(), row)));
        let limit = |bound: Bound, end: usize, row| {
            let column =
                layout.registers.iter().position(|&it| it == bound.indexed).expect("it is compared later");
            mem::take(&mut bound.operator.range(bound.side, &texts[&rows::column(row, column)])[end])
        };
        if let Some(bound) = key.bounds[0] {
            rows.iter_mut().for_each(|(start, row)| *start = limit(bound, 0, row));
            let agree = |a, b| (0..key.equal.len()).all(|it| rows::column(a, it) == rows::column(b, it));
            rows.chunk_by_mut(|a, b| agree(a.1, b.1)).for_each(<[_]>::sort_unstable);
        }
        let ends = Vec::from_iter(rows.iter().filter_map(|(_, row)| Some(limit(key.bounds[1]?, 1, row))));
        let ids =
            rows.iter().flat_map(|(_, row)| (0..width).map(|column| rows::column(row, column))).collect();
        let starts = rows.into_iter().filter_map(|(start, _)| key.bounds[0].and(Some(start))).collect();
        let mut index = Self { ids, width, starts, last_ends: vec![0; ends.len()], ends, texts };
        index.note_last_ends(0..index.ends.len());
        index
    }

    fn note_last_ends(&mut self, stretch: Range<usize>) -> Option<usize> {
        let node = stretch.clone().nth(stretch.len() / 2)?;
        let below = [stretch.start..node, node + 1..stretch.end].map(|half| self.note_last_ends(half));
        self.last_ends[node] =
            below.into_iter().flatten().chain([node]).max_by_key(|&row| &self.ends[row])?;
        Some(self.last_ends[node])
    }

    /// Makes `found` the rows that the `key` admits, given the `registers` and the `text` of their literals.
    pub fn search<'t>(
        &self,
        key: &IndexKey,
        registers: &[Id],
        text: impl Fn(Id) -> &'t Operand,
        found: &mut Vec<usize>,
    ) {
        let order = |row: usize| {
            self.ids[row * self.width..][..key.equal.len()]
                .iter()
                .cmp(key.equal.iter().map(|&it| &registers[it]))
        };
        let given = |bound: Bound| bound.operator.range(1 - bound.side, text(registers[bound.given]));
        let all = 0..self.ids.len() / self.width;
        let start = gallop(0, all.end, |row| order(row).is_lt());
        let latest = key.bounds[0].map(given);
        let starts_in_time = |row: usize| latest.as_ref().is_none_or(|[_, end]| self.starts[row] <= *end);
        let end = gallop(start, all.end, |row| order(row).is_eq() && starts_in_time(row));
        found.clear();
        match key.bounds[1].map(given) {
            Some([earliest, _]) => self.find_ending_from(&earliest, all, &(start..end), found),
            None => found.extend(start..end),
        }
    }

    fn find_ending_from(
        &self,
        earliest: &SortKey,
        stretch: Range<usize>,
        within: &Range<usize>,
        found: &mut Vec<usize>,
    ) {
        let node = stretch.start + stretch.len() / 2;
        if stretch.start.max(within.start) < stretch.end.min(within.end)
            && self.ends[self.last_ends[node]] >= *earliest
        {
            self.find_ending_from(earliest, stretch.start..node, within, found);
            found.extend((within.contains(&node) && self.ends[node] >= *earliest).then_some(node));
            self.find_ending_from(earliest, node + 1..stretch.end, within, found);
        }
    }

    /// The last `count` terms of a row.
    pub fn outputs(&self, row: usize, count: usize) -> &[Id] {
        &self.ids[(row + 1) * self.width - count..][..count]
    }
}
