//! The steps that come first: VALUES, and those that work on all the rows of a plan of their own.

use std::cmp::Ordering;

use hashbrown::HashSet;
use tessera_expression::Rank;

use super::{Evaluator, Sink};
use crate::{
    Error,
    error::Result,
    sparql::{
        plan::{Plan, Source},
        row::{Row, Term, Var, bytes_of},
    },
};

impl Evaluator<'_> {
    pub(super) fn source(&self, source: &Source, sink: Sink) -> Result<()> {
        match source {
            Source::Seeds(_) => sink(self.seeds.take()),
            Source::Values { variables, rows } => self.batched(sink, |out| {
                rows.iter().try_for_each(|cells| {
                    let mut row = self.unit();
                    variables.iter().zip(cells).for_each(|(&at, cell)| row.values[at] = cell.clone().into());
                    out.push(row)
                })
            }),
            Source::Distinct { input, variables } => self.distinct(input, variables, sink),
            Source::Sort { input, keys, needed } => self.sort(input, keys, *needed, sink),
            Source::Slice { input, offset, limit } => self.slice(input, *offset, *limit, sink),
            Source::Group { input, keys, aggregates } => self.group(input, keys, aggregates, sink),
        }
    }

    fn distinct(&self, input: &Plan, variables: &[Var], sink: Sink) -> Result<()> {
        let (mut seen, mut held) = (HashSet::new(), self.budget.hold(0)?);
        self.run(input, vec![self.unit()], &mut |mut rows| {
            rows.retain(|row| seen.insert(row.pick(variables)));
            for row in &mut rows {
                row.count = 1;
                held.grow(bytes_of(&row.pick(variables)))?;
            }
            sink(rows)
        })
    }

    fn sort(&self, input: &Plan, keys: &[(Var, bool)], needed: Option<usize>, sink: Sink) -> Result<()> {
        let compare = |(one, _): &(Vec<Rank>, Row), (other, _): &(Vec<Rank>, Row)| {
            let by_key = one.iter().zip(other).zip(keys);
            let mut orders =
                by_key.map(|((one, other), (_, down))| if *down { other.cmp(one) } else { one.cmp(other) });
            orders.find(|order| order.is_ne()).unwrap_or(Ordering::Equal)
        };
        let bytes = |row: &Row| {
            row.bytes()
                + 2 * bytes_of(&keys.iter().map(|&(key, _)| row.values[key].clone()).collect::<Vec<_>>())
        };
        let (mut ranked, mut held) = (Vec::new(), self.budget.hold(0)?);
        self.for_each(input, |row| {
            held.grow(bytes(&row))?;
            ranked.push((
                keys.iter()
                    .map(|&(key, _)| Rank::of(row.values[key].term().map(Term::value).as_ref()))
                    .collect(),
                row,
            ));
            // Every row is at least one solution, so the first `needed` rows are enough.
            if let Some(needed) = needed.filter(|&needed| ranked.len() / 2 > needed.max(512)) {
                ranked.select_nth_unstable_by(needed, compare);
                ranked.truncate(needed);
                held.release();
                held.grow(ranked.iter().map(|(_, row)| bytes(row)).sum())?;
            }
            Ok(())
        })?;
        ranked.sort_unstable_by(compare);
        self.batched(sink, |out| ranked.into_iter().try_for_each(|(_, row)| out.push(row)))
    }

    fn slice(&self, input: &Plan, offset: usize, limit: Option<usize>, sink: Sink) -> Result<()> {
        let (mut to_skip, mut room, mut full) = (offset as u64, limit.map(|limit| limit as u64), false);
        if room == Some(0) {
            return Ok(());
        }
        let outer = self.wanted_rows.get();
        let mut cut = |mut rows: Vec<Row>| {
            for row in &mut rows {
                let skipped = to_skip.min(row.count);
                to_skip -= skipped;
                row.count = (row.count - skipped).min(room.unwrap_or(u64::MAX));
                room = room.map(|room| room - row.count);
            }
            rows.retain(|row| row.count > 0);
            self.wanting(outer, || sink(rows))?;
            full = room == Some(0);
            if full { Err(Error::Cancelled) } else { Ok(()) }
        };
        let wanted = limit.map_or(outer, |limit| limit.saturating_add(offset).min(outer));
        let ended = self.wanting(wanted, || self.run(input, vec![self.unit()], &mut cut));
        if full { Ok(()) } else { ended }
    }
}
