//! An index that lasts for one join. Its rows are sorted by the terms that must be equal, by the families of their values, and then by where their ranges
//! start. Rows that agree on all that they are found by are a *run*, and pass or fail a bound together.
//!
//! The list of runs is also an interval tree. Its middle run is the root, and each half is a subtree. Each node knows
//! which range in its subtree ends last. So a search takes logarithmic time for each run that it finds.

use std::{mem, ops::Range};

use tessera_rules::{Operand, SortKey};
use tessera_store::{Id, gallop};

use super::{
    partial::{PartialMatch, Reached, until_enough},
    sink::Sink,
    texts::{self, Fetched, Texts},
};
use crate::{
    algorithms::hash_words,
    dataflow::Address,
    operators::rows,
    plan::{Bound, IndexKey, Plan, RowLayout},
    state::Store,
};

/// A search is begun anew to skip so many runs.
const SKIPPED_RUNS_MIN: usize = 4;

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

/// For each bound of the `key`, the family of the `value` that it is about.
fn families<'t>(key: &IndexKey, value: impl Fn(usize, Bound) -> &'t Operand) -> [u8; 2] {
    [0, 1].map(|end| {
        key.bounds[end].filter(|it| it.is_exact).map_or(0, |it| it.operator.family(value(end, it)))
    })
}

#[derive(Default)]
pub(super) struct JoinIndex {
    /// The rows, end to end.
    ids: Vec<Id>,
    width: usize,
    /// The first row of each run, and then the number of rows.
    runs: Vec<u32>,
    /// Those that the bounds are about.
    columns: [Option<usize>; 2],
    /// For each run: the families of those values, and the next run that has another [paired term](IndexKey::paired).
    families: Vec<[u8; 2]>,
    next_terms: Vec<u32>,
    /// For each run, if the key has that bound.
    starts: Vec<SortKey>,
    ends: Vec<SortKey>,
    /// For each node, the run below it that ends last.
    last_ends: Vec<usize>,
    pub texts: Texts,
}

impl JoinIndex {
    pub fn new(mut cells: Vec<u128>, texts: Texts, layout: &RowLayout, key: &IndexKey) -> Self {
        rows::sort(&mut cells, rows::width(layout));
        let width = layout.registers.len();
        let column = |bound: Bound| layout.registers.iter().position(|&it| it == bound.indexed);
        let columns = key.bounds.map(|bound| Some(column(bound?).expect("it is compared later")));
        let values = |row| columns.map(|column| Some(rows::column(row, column?)));
        let limit = |end: usize, row| {
            let (bound, value) = key.bounds[end].zip(values(row)[end])?;
            Some(mem::take(&mut bound.operator.range(bound.side, &texts[&value])[end]))
        };
        let place =
            |row| (families(key, |end, _| &texts[&values(row)[end].expect("it has a bound")]), limit(0, row));
        let mut rows = Vec::from_iter(cells.chunks_exact(rows::width(layout)).map(|row| (place(row), row)));
        let agree = |a, b| (0..key.equal.len()).all(|it| rows::column(a, it) == rows::column(b, it));
        for rows in rows.chunk_by_mut(|a, b| agree(a.1, b.1)).filter(|_| columns != [None; 2]) {
            rows.sort_unstable_by(|a, b| {
                a.0.cmp(&b.0).then_with(|| (values(a.1), a.1).cmp(&(values(b.1), b.1)))
            });
        }
        let ids =
            rows.iter().flat_map(|(_, row)| (0..width).map(|column| rows::column(row, column))).collect();
        let mut index = Self { ids, width, columns, runs: vec![0], ..Self::default() };
        for run in rows.chunk_by_mut(|a, b| agree(a.1, b.1) && values(a.1) == values(b.1)) {
            index.runs.push(index.runs[index.runs.len() - 1] + run.len() as u32);
            index.families.push(run[0].0.0);
            index.starts.extend(run[0].0.1.take());
            index.ends.extend(limit(1, run[0].1));
        }
        index.last_ends = vec![0; index.ends.len()];
        index.note_last_ends(0..index.ends.len());
        if let Some(column) =
            key.paired.and_then(|(term, _)| layout.registers.iter().position(|&it| it == term))
        {
            index.note_next_terms(column);
        }
        Self { texts, ..index }
    }

    fn note_next_terms(&mut self, column: usize) {
        let term = |row: u32| self.ids[row as usize * self.width + column];
        let (mut next_terms, mut next) = (vec![0; self.families.len()], self.families.len());
        for run in (0..next).rev() {
            next_terms[run] = next as u32;
            if (self.runs[run].max(1)..self.runs[run + 1]).any(|row| term(row - 1) != term(row)) {
                next = run;
            }
        }
        self.next_terms = next_terms;
    }

    fn note_last_ends(&mut self, stretch: Range<usize>) -> Option<usize> {
        let node = stretch.clone().nth(stretch.len() / 2)?;
        let below = [stretch.start..node, node + 1..stretch.end].map(|half| self.note_last_ends(half));
        self.last_ends[node] =
            below.into_iter().flatten().chain([node]).max_by_key(|&row| &self.ends[row])?;
        Some(self.last_ends[node])
    }

    /// Makes `found` the rows that the `key` admits, given the `registers` and the `text` of their literals. It begins at the run `from`.
    ///
    /// It stops early if many runs follow that only have the paired term of the last row found, and returns those.
    pub fn search<'t>(
        &self,
        key: &IndexKey,
        registers: &[Id],
        text: impl Fn(Id) -> &'t Operand,
        from: usize,
        found: &mut Vec<usize>,
    ) -> Option<Range<usize>> {
        let (own, mut of_one_term) = (families(key, |_, bound| text(registers[bound.given])), None);
        let terms = |run: usize| &self.ids[self.runs[run] as usize * self.width..];
        let order = |run: usize| {
            terms(run)[..key.equal.len()]
                .iter()
                .cmp(key.equal.iter().map(|&it| &registers[it]))
                .then(self.families[run].cmp(&own))
        };
        let given = |bound: Bound| bound.operator.range(1 - bound.side, text(registers[bound.given]));
        let all = 0..self.runs.len() - 1;
        let start = gallop(from, all.end, |run| order(run).is_lt());
        let latest = key.bounds[0].map(given);
        let starts_in_time = |run: usize| latest.as_ref().is_none_or(|[_, end]| self.starts[run] <= *end);
        let end = gallop(start, all.end, |run| order(run).is_eq() && starts_in_time(run));
        // Ranges admit ties, which many rows may have.
        let fails = |run: usize, end: usize| {
            key.bounds[end].zip(self.columns[end]).is_some_and(|(bound, column)| {
                let sides = [&self.texts[&terms(run)[column]], text(registers[bound.given])];
                bound.is_exact && bound.operator.fails_by_values(sides[bound.side], sides[1 - bound.side])
            })
        };
        found.clear();
        let mut take = |run: usize| {
            let rows = self.runs[run] as usize..self.runs[run + 1] as usize;
            if (rows.len() == 1 && key.found_max == usize::MAX) || !(fails(run, 0) || fails(run, 1)) {
                found.extend(rows.take(key.found_max - found.len()));
                of_one_term = self
                    .next_terms
                    .get(run)
                    .map(|&next| run + 1..next as usize)
                    .filter(|it| it.len() >= SKIPPED_RUNS_MIN);
            }
            found.len() < key.found_max && of_one_term.is_none()
        };
        match key.bounds[1].map(given) {
            Some([earliest, _]) => self.find_ending_from(&earliest, all, &(start..end), &mut take),
            None => (start..end).all(take),
        };
        of_one_term
    }

    /// Goes on for as long as `take` returns true, and says whether it always did.
    fn find_ending_from(
        &self,
        earliest: &SortKey,
        stretch: Range<usize>,
        within: &Range<usize>,
        take: &mut impl FnMut(usize) -> bool,
    ) -> bool {
        let node = stretch.start + stretch.len() / 2;
        if stretch.start.max(within.start) >= stretch.end.min(within.end)
            || self.ends[self.last_ends[node]] < *earliest
        {
            return true;
        }
        self.find_ending_from(earliest, stretch.start..node, within, take)
            && (!within.contains(&node) || self.ends[node] < *earliest || take(node))
            && self.find_ending_from(earliest, node + 1..stretch.end, within, take)
    }

    /// The last `count` terms of a row.
    pub fn outputs(&self, row: usize, count: usize) -> &[Id] {
        &self.ids[(row + 1) * self.width - count..][..count]
    }
}

impl PartialMatch<'_> {
    /// Calls `go_on` for the rows that the step at `position` finds in the index.
    pub(super) fn search_index<S: Sink>(
        &mut self,
        position: usize,
        (key, outputs): (&IndexKey, &[usize]),
        found: &mut Vec<usize>,
        sink: &mut S,
        mut go_on: impl FnMut(&mut Self, &mut S) -> Reached,
    ) -> Reached {
        let (step, mut furthest, mut from, mut taken) = (&self.plan.steps[position], position, 0, 0);
        loop {
            let text = |literal| sink.text(literal).expect("it came with the row");
            let (of_one_term, mut last) =
                (sink.index().search(key, &self.registers, text, from, found), position);
            self.site.count(found.len());
            taken += found.len();
            let try_row = |&row: &usize| {
                self.set(outputs, sink.index().outputs(row, outputs.len()));
                last = go_on(self, sink);
                last
            };
            furthest = until_enough(step, furthest, found.iter().map(try_row));
            let Some(runs) = of_one_term.filter(|_| furthest < step.enough && taken < key.found_max) else {
                return furthest;
            };
            from = if key.paired.is_some_and(|(_, enough)| last >= enough) { runs.end } else { runs.start };
        }
    }
}
