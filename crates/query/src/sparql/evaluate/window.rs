//! OFFSET and LIMIT. The solutions that an OFFSET hides are only counted: their terms are not fetched, and those of a single pattern
//! do not even leave their owners.

use std::cell::Cell;
use std::rc::Rc;

use super::terms::bare_key;
use super::{Evaluator, Sink};
use crate::Error;
use crate::closure::pages::FIRST_FETCH_ROWS;
use crate::error::Result;
use crate::sparql::plan::{Match, Place, Step};
use crate::sparql::row::{Row, Var};

/// What is left of an OFFSET and a LIMIT.
pub(super) struct Window {
    pub hidden: Rc<Cell<u64>>,
    room: Cell<Option<u64>>,
}

impl Window {
    pub fn new(offset: usize, limit: Option<usize>) -> Self {
        Self { hidden: Cell::new(offset as u64).into(), room: limit.map(|limit| limit as u64).into() }
    }

    /// Leaves the next `row` those of its solutions that are within, and says whether there are any. It must hold no key.
    pub fn admits(&self, row: &mut Row) -> bool {
        let skipped = self.hidden.get().min(row.count);
        self.hidden.update(|hidden| hidden - skipped);
        row.count = (row.count - skipped).min(self.room.get().unwrap_or(u64::MAX));
        self.room.update(|room| room.map(|room| room - row.count));
        row.count > 0
    }

    pub fn is_full(&self) -> bool {
        self.room.get() == Some(0)
    }
}

impl Evaluator<'_> {
    pub(super) fn slice(
        &self,
        input: &[Step],
        offset: usize,
        limit: Option<usize>,
        sink: Sink,
    ) -> Result<()> {
        let (window, outer) = (Window::new(offset, limit), self.wanted_rows.get());
        if window.is_full() {
            return Ok(());
        }
        let mut has_all = false;
        let mut cut = |mut rows: Vec<Row>| {
            rows.retain_mut(|row| window.admits(row));
            self.wanting(outer, || sink(rows))?;
            has_all = window.is_full();
            if has_all { Err(Error::Cancelled) } else { Ok(()) }
        };
        let (steps, variables) = without_decoding(input);
        let ended =
            self.run_past(&window, steps, variables, &mut |rows| self.decode(variables, rows, &mut cut));
        if has_all { Ok(()) } else { ended }
    }

    /// Hands `sink` the rows of `steps`, but for some that `window` hides. `sink` must decode `variables`, and show the rest to
    /// `window` before it returns.
    pub(super) fn run_past(
        &self,
        window: &Window,
        steps: &[Step],
        variables: &[Var],
        sink: Sink,
    ) -> Result<()> {
        let hidden = listed_match(steps).map(|_| window.hidden.clone());
        let seeds = self.seeds.take().into();
        let evaluator = Self { hidden, seeds, wanted_rows: FIRST_FETCH_ROWS.into(), ..self.clone() };
        evaluator.run(steps, vec![self.unit()], &mut |rows| sink(self.past(window, variables, rows)?))
    }

    /// `rows` without the first ones that `window` hides whole. Only `variables` hold keys.
    pub(super) fn past(&self, window: &Window, variables: &[Var], mut rows: Vec<Row>) -> Result<Vec<Row>> {
        let first = &rows[..rows.len().min(window.hidden.get() as usize)];
        if !first.is_empty() {
            fn keys<'r>(row: &'r Row, variables: &'r [Var]) -> impl Iterator<Item = tessera_store::Id> {
                variables.iter().filter_map(|&at| bare_key(&row.values[at]))
            }
            let sizes =
                self.closure.sizes(self.context.view, first.iter().flat_map(|row| keys(row, variables)))?;
            let is_hidden = |row: &&Row| {
                let left = window.hidden.get().checked_sub(sizes.solutions(row.count, keys(row, variables)));
                left.map(|left| window.hidden.set(left)).is_some()
            };
            rows.drain(..first.iter().take_while(is_hidden).count());
        }
        Ok(rows)
    }
}

/// The steps of `plan` before it fetches its last terms, and the variables that it fetches those for.
pub(super) fn without_decoding(plan: &[Step]) -> (&[Step], &[Var]) {
    match plan.split_last() {
        Some((Step::Decode(variables), steps)) => (steps, variables),
        _ => (plan, &[]),
    }
}

/// The match, if it is of a single pattern, and `plan` has one solution for each of its triples. One with a clause never is, since
/// owners may leave any clause to the reader.
pub(super) fn listed_match(plan: &[Step]) -> Option<&Match> {
    let keeps_solutions = |steps: &[Step]| {
        steps.iter().all(|step| matches!(step, Step::Decode(_) | Step::Forget { counted: true, .. }))
    };
    match plan.split_first().filter(|(_, rest)| keeps_solutions(rest))?.0 {
        Step::Match(only) if only.patterns.len() == 1 && only.then.is_empty() => Some(only),
        Step::Graph(graph)
            if keeps_solutions(&graph.last) && !matches!(graph.name, Some(Place::Variable(_))) =>
        {
            listed_match(&graph.plan)
        }
        _ => None,
    }
}
