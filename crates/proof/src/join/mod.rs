//! Solves the bodies of rules by look-ups in a closure. Proofs and the audit, of both layers, all use this one join.
//!
//! It extends up to [`ROWS_MAX`] partial solutions together, whichever rules they are of. So its round trips grow with the
//! length of a body, and not with the number of rules or rows. It goes depth first, which bounds its memory.
//!
//! There is no plan. Each step matches the atom that has the fewest matches just then.

mod filters;
mod groups;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::mem;

use hashbrown::{HashMap, HashSet};
use tessera_query::{Error, Pattern};

use crate::atom::{Binding, NumberedAtom, Triple};
use crate::lookups::{FIRST_LIMIT, Lookups, Matches};
use crate::rules::Subgoal;

const ROWS_MAX: usize = 1 << 16;
/// How many triples one step may read. The more, the fewer the round trips.
const TRIPLES_MAX: usize = ROWS_MAX * FIRST_LIMIT;
/// A pattern with more matches than this is read in pages.
const UNPAGED_MAX: usize = FIRST_LIMIT.pow(3);
/// The next atom for a batch is chosen by looking at this many of its rows.
const SAMPLED_ROWS: usize = 8;

/// A partial solution.
pub(crate) struct Row {
    /// Its *start*: the caller's number for the first row, of which this one is an extension.
    pub start: usize,
    pub binding: Binding,
}

/// Rows that all bind the same variables, and the subgoals that they have yet to satisfy.
struct RowBatch<'r> {
    subgoals: Vec<&'r Subgoal>,
    rows: Vec<Row>,
}

/// The batches for the next step.
#[derive(Default)]
struct NextStep<'r> {
    batches: Vec<RowBatch<'r>>,
    rows: usize,
}

/// Takes some solutions.
pub(crate) type SolutionSink<'t> = &'t mut dyn FnMut(Vec<Row>) -> Result<(), Error>;

/// Decides a [`Subgoal::Readable`] for each of some triples.
pub(crate) type StrataCheck<'j> = &'j dyn Fn(&[Triple], Option<usize>) -> Result<Vec<bool>, Error>;

pub(crate) struct BodyJoin<'j> {
    lookups: &'j Lookups,
    strata_check: Option<StrataCheck<'j>>,
    /// See [`BodyJoin::limited`].
    limit: Option<usize>,
    /// Under a limit: how many rows each start has had, by how many subgoals they had left.
    row_counts: RefCell<HashMap<(usize, usize), usize>>,
    cut_short: RefCell<HashSet<usize>>,
    finished: RefCell<HashSet<usize>>,
}

impl<'j> BodyJoin<'j> {
    /// A join that finds all solutions.
    pub fn new(lookups: &'j Lookups, strata_check: Option<StrataCheck<'j>>) -> Self {
        let (row_counts, cut_short, finished) = Default::default();
        Self { lookups, strata_check, limit: None, row_counts, cut_short, finished }
    }

    /// A join of the lower layer that takes little time whatever the data, and may miss solutions. It reads about `limit`
    /// matches of a pattern, and at each step keeps four times as many rows of a start.
    pub fn limited(lookups: &'j Lookups, limit: usize) -> Self {
        Self { limit: Some(limit), ..Self::new(lookups, None) }
    }

    /// Whether a higher limit might find more solutions for `start`.
    pub fn is_cut_short(&self, start: usize) -> bool {
        self.cut_short.borrow().contains(&start)
    }

    /// Says that no more solutions are wanted for `start`. Some may still come.
    pub fn finish(&self, start: usize) {
        self.finished.borrow_mut().insert(start);
    }

    pub fn is_finished(&self, start: usize) -> bool {
        self.finished.borrow().contains(&start)
    }

    /// Hands `take` the solutions of `body` that extend `starts`. These are numbered from 0, and must all bind the same variables.
    pub fn solve<'r>(
        &self,
        body: impl IntoIterator<Item = &'r Subgoal>,
        starts: impl IntoIterator<Item = Binding>,
        take: SolutionSink,
    ) -> Result<(), Error> {
        let rows = starts.into_iter().enumerate().map(|(start, binding)| Row { start, binding });
        self.solve_all([(Vec::from_iter(body), rows)], take)
    }

    /// The same for several bodies at once, each with its own rows.
    pub fn solve_all<'r>(
        &self,
        bodies: impl IntoIterator<Item = (Vec<&'r Subgoal>, impl IntoIterator<Item = Row>)>,
        take: SolutionSink,
    ) -> Result<(), Error> {
        let mut buffer = NextStep::default();
        for (body, rows) in bodies {
            self.push(&mut buffer, body, rows.into_iter(), take)?;
        }
        self.flush(buffer, take)
    }

    /// Adds `rows` to the buffer, and flushes it whenever it is full.
    fn push<'r>(
        &self,
        buffer: &mut NextStep<'r>,
        subgoals: Vec<&'r Subgoal>,
        rows: impl Iterator<Item = Row>,
        take: SolutionSink,
    ) -> Result<(), Error> {
        let mut rows = rows.peekable();
        while rows.peek().is_some() {
            let rows = Vec::from_iter(rows.by_ref().take(ROWS_MAX - buffer.rows));
            let left = self.lookups.rows_left.get().checked_sub(rows.len() as u64);
            self.lookups
                .rows_left
                .set(left.ok_or_else(|| Error::OverLimit("a rule has too many matches".into()))?);
            buffer.rows += rows.len();
            buffer.batches.push(RowBatch { subgoals: subgoals.clone(), rows });
            if buffer.rows == ROWS_MAX {
                self.flush(mem::take(buffer), take)?;
            }
        }
        Ok(())
    }

    fn flush(&self, buffer: NextStep, take: SolutionSink) -> Result<(), Error> {
        if buffer.rows == 0 {
            Ok(())
        } else {
            self.extend(buffer.batches, self.limit.unwrap_or(FIRST_LIMIT), take)
        }
    }

    /// Takes the `batches` one subgoal further, reading `limit` matches of a pattern, and then on to the end.
    fn extend(&self, batches: Vec<RowBatch>, limit: usize, take: SolutionSink) -> Result<(), Error> {
        let (mut matching, mut buffer) = (Vec::new(), NextStep::default());
        for mut batch in batches {
            batch.rows.retain(|row| !self.is_finished(row.start));
            while let Some(position) = batch.ready_filter() {
                self.filter(batch.subgoals.remove(position), &mut batch.rows)?;
            }
            match &batch.subgoals[..] {
                _ if batch.rows.is_empty() => {}
                [] => take(batch.rows)?,
                subgoals if subgoals.iter().any(|it| it.atom().is_some()) => matching.push(batch),
                _ => self.apply(batch, 0, &mut buffer, take)?,
            }
        }
        let (positions, patterns) = self.choose_atoms(&matching, limit)?;
        let mut choices = positions.into_iter().zip(self.lookups.matches(&patterns, limit)?);
        for RowBatch { subgoals, rows } in matching {
            let (mut by_atom, mut wide, mut positions) =
                (BTreeMap::<usize, Vec<_>>::new(), Vec::new(), Vec::new());
            for (row, (position, matches)) in rows.into_iter().zip(&mut choices) {
                if matches.are_all || self.limit.is_some() {
                    by_atom.entry(position).or_default().push((row, matches));
                } else {
                    wide.push(row);
                    positions.push(position);
                }
            }
            for (position, rows) in by_atom {
                let (atom, rest) = split_off_atom(&subgoals, position);
                let longer = rows.iter().flat_map(|(row, matches)| {
                    self.multiply(row, atom, self.within_limit(row, subgoals.len(), matches))
                });
                self.push(&mut buffer, rest, longer, take)?;
            }
            self.extend_wide(RowBatch { subgoals, rows: wide }, positions, limit, &mut buffer, take)?;
        }
        self.flush(buffer, take)
    }

    /// Goes on with rows for which the atoms at `positions` have had over `limit` matches. It first tries a `NOT` or a `GROUP`,
    /// then a higher limit, under which another atom may prove better, and last reads the matches in pages.
    fn extend_wide<'r>(
        &self,
        mut batch: RowBatch<'r>,
        positions: Vec<usize>,
        limit: usize,
        buffer: &mut NextStep<'r>,
        take: SolutionSink,
    ) -> Result<(), Error> {
        if let Some(position) = batch.ready_subquery() {
            return self.apply(batch, position, buffer, take);
        }
        while limit < UNPAGED_MAX && !batch.rows.is_empty() {
            let limit = limit * FIRST_LIMIT;
            let rows = batch.rows.split_off(batch.rows.len().saturating_sub(TRIPLES_MAX / limit));
            self.extend(vec![RowBatch { subgoals: batch.subgoals.clone(), rows }], limit, take)?;
        }
        for (row, position) in
            batch.rows.iter().zip(positions).filter(|(row, _)| !self.is_finished(row.start))
        {
            let (atom, rest) = split_off_atom(&batch.subgoals, position);
            self.lookups.closure.page_through(atom.pattern(&row.binding), |triples| {
                self.push(buffer, rest.clone(), self.multiply(row, atom, &triples), take)?;
                Ok(!self.is_finished(row.start))
            })?;
        }
        Ok(())
    }

    /// For each row of the `batches`, the position of the atom to match next, and its pattern. At first all rows of a batch take
    /// the atom that is best for most of a sample, which spares looking up the other atoms. A row for which that atom has too
    /// many matches comes back with a higher `limit`, and then gets its own choice.
    fn choose_atoms(&self, batches: &[RowBatch], limit: usize) -> Result<(Vec<usize>, Vec<Pattern>), Error> {
        let is_first_try = self.limit.is_none() && limit == FIRST_LIMIT;
        let stride =
            |batch: &RowBatch| if is_first_try { batch.rows.len().div_ceil(SAMPLED_ROWS) } else { 1 };
        let sampled = batches.iter().flat_map(|batch| {
            batch.rows.iter().step_by(stride(batch)).map(|row| (&row.binding, &batch.subgoals[..]))
        });
        let mut choices = self.lookups.most_selective(&Vec::from_iter(sampled), limit)?.into_iter();
        let (mut positions, mut patterns) = (Vec::new(), Vec::new());
        for batch in batches {
            let choices = choices.by_ref().take(batch.rows.len().div_ceil(stride(batch)));
            let choices = Vec::from_iter(
                choices.map(|choice| choice.expect("other atoms bind a helper relation's argument")),
            );
            let support = |position: &usize| choices.iter().filter(|&choice| choice == position).count();
            let commonest =
                (stride(batch) > 1).then(|| (0..batch.subgoals.len()).max_by_key(support)).flatten();
            for (number, row) in batch.rows.iter().enumerate() {
                let position = commonest.unwrap_or_else(|| choices[number]);
                positions.push(position);
                patterns.push(batch.subgoals[position].atom().expect("an atom").pattern(&row.binding));
            }
        }
        Ok((positions, patterns))
    }

    /// Those of `matches` that a row with so many `subgoals` left may go on with.
    fn within_limit<'m>(&self, row: &Row, subgoals: usize, matches: &'m Matches) -> &'m [Triple] {
        let Some(limit) = self.limit else { return &matches.triples };
        let mut row_counts = self.row_counts.borrow_mut();
        let count = row_counts.entry((row.start, subgoals)).or_insert(0);
        let allowed = matches.triples.len().min(4 * limit - *count);
        *count += allowed;
        if !matches.are_all || allowed < matches.triples.len() {
            self.cut_short.borrow_mut().insert(row.start);
        }
        &matches.triples[..allowed]
    }

    /// `row` extended by each of `triples` as `atom`.
    fn multiply(&self, row: &Row, atom: NumberedAtom, triples: &[Triple]) -> impl Iterator<Item = Row> {
        let triples = if self.is_finished(row.start) { &[] } else { triples };
        triples.iter().filter_map(move |&triple| {
            Some(Row { start: row.start, binding: atom.matching(&row.binding, triple)? })
        })
    }

    /// Applies the subgoal at `position`, which is no atom.
    fn apply<'r>(
        &self,
        RowBatch { mut subgoals, mut rows }: RowBatch<'r>,
        position: usize,
        buffer: &mut NextStep<'r>,
        take: SolutionSink,
    ) -> Result<(), Error> {
        match subgoals.remove(position) {
            Subgoal::Group(group) => self.push(buffer, subgoals, self.join_groups(group, rows)?, take),
            filter => {
                self.filter(filter, &mut rows)?;
                self.push(buffer, subgoals, rows.into_iter(), take)
            }
        }
    }

    /// A join for the body of a `NOT` or a `GROUP`.
    fn nested(&self) -> Self {
        Self::new(self.lookups, self.strata_check)
    }
}

impl RowBatch<'_> {
    /// The position of a test or a computation whose inputs are bound. Those cost little, so they go first.
    fn ready_filter(&self) -> Option<usize> {
        let binding = &self.rows.first()?.binding;
        self.subgoals.iter().position(|subgoal| {
            !matches!(subgoal, Subgoal::Atom(_) | Subgoal::Not(_) | Subgoal::Group(_))
                && subgoal.variables().into_iter().all(|variable| binding[variable].is_some())
        })
    }

    /// The position of a `NOT` or a `GROUP` whose inputs are bound. Those may be costly, so only an atom with many matches
    /// waits for them. Whatever a `NOT` needs is bound by the subgoals that are written before it.
    fn ready_subquery(&self) -> Option<usize> {
        let binding = &self.rows.first()?.binding;
        self.subgoals.iter().enumerate().position(|(position, subgoal)| match subgoal {
            Subgoal::Not(_) => position == 0,
            Subgoal::Group(group) => group.keys.iter().all(|&key| binding[key].is_some()),
            _ => false,
        })
    }
}

/// The atom at `position`, and the other subgoals.
fn split_off_atom<'r>(subgoals: &[&'r Subgoal], position: usize) -> (NumberedAtom, Vec<&'r Subgoal>) {
    let mut rest = subgoals.to_vec();
    (rest.remove(position).atom().expect("an atom"), rest)
}
