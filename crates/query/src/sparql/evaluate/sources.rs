//! The steps that come first: VALUES, and those that work on all the rows of a plan of their own.

use std::cell::Cell;
use std::cmp::Reverse;

use hashbrown::HashSet;
use tessera_expression::OrderKey;

use super::answer::Repeatability;
use super::{Evaluator, Sink};
use crate::Error;
use crate::closure::pages::FETCH_ROWS;
use crate::error::Result;
use crate::sparql::plan::{Direction, LabelSearch, Place, Plan, Source};
use crate::sparql::row::{Row, Term, Value, Var, bytes_of};

impl Evaluator<'_> {
    pub(super) fn source(&self, source: &Source, sink: Sink) -> Result<()> {
        match source {
            Source::Seeds(_) => sink(self.seeds.take()),
            Source::Tested(variables) => {
                let (tested, mut row) = (self.tested.as_ref().expect("a row that is tested"), self.unit());
                for &at in variables {
                    // Inside a `GRAPH` it has another key.
                    row.values[at] =
                        tested.values[at].term().map(|it| Term { key: None, ..it.clone() }).into();
                }
                sink(vec![row])
            }
            Source::Values { variables, rows } => self.batched(sink, |out| {
                rows.iter().try_for_each(|cells| {
                    let mut row = self.unit();
                    variables.iter().zip(cells).for_each(|(&at, cell)| row.values[at] = cell.clone().into());
                    out.push(row)
                })
            }),
            Source::Labels(search) => self.labels(search, sink),
            Source::Distinct { input, variables } => self.distinct(input, variables, sink),
            Source::Sort { input, keys, needed } => self.sort(input, keys, *needed, sink),
            Source::TopK { values, key, input, needed } => self.top_k(values, *key, input, *needed, sink),
            Source::Slice { input, offset, limit, .. } => self.slice(input, *offset, *limit, sink),
            Source::Group { input, keys, aggregates } => self.group(input, keys, aggregates, sink),
            Source::Shuffled(shuffled) => self.shuffled(shuffled, sink),
        }
    }

    fn labels(
        &self,
        LabelSearch { words, closest, variables, thing }: &LabelSearch,
        sink: Sink,
    ) -> Result<()> {
        let properties = self.closure.label_properties(self.context.view)?;
        let term = |text: &[u8], key| Value::Term(Term { text: text.into(), key });
        let names = Vec::from_iter(properties.iter().map(|(key, name)| term(name, Some(*key))));
        let ranks =
            [-1, 0, 1, 2, 3, 4].map(|rank| Value::Term(Term::new(&oxrdf::Literal::from(rank as i64))));
        let in_graphs = self.context.dataset.default.is_some();
        self.closure.find_labels(self.context.view, words, &properties, *closest, in_graphs, &mut |labels| {
            self.budget.proceed()?;
            self.batched(sink, |out| {
                for label in labels {
                    for (_, name) in
                        names.iter().enumerate().filter(|(bit, _)| label.properties >> bit & 1 == 1)
                    {
                        let values = [
                            Value::Key(label.id),
                            name.clone(),
                            ranks[(label.distance.rank + 1) as usize].clone(),
                        ];
                        let mut row = self.unit();
                        variables.iter().zip(values).for_each(|(&at, value)| row.values[at] = value);
                        match (label.thing, thing) {
                            (Some(key), &Place::Variable(at)) if !row.values[at].is_bound() => {
                                row.values[at] = Value::Key(key)
                            }
                            (Some(_), Place::Constant(term)) if term.key == Some(label.thing) => {}
                            (Some(_), _) => continue,
                            (None, _) => {}
                        }
                        out.push(row)?;
                    }
                }
                Ok(())
            })
        })
    }

    fn distinct(&self, input: &Plan, variables: &[Var], sink: Sink) -> Result<()> {
        let (mut seen, mut held) = (HashSet::new(), self.budget.hold(0)?);
        self.run_from_start(input, &mut |mut rows| {
            rows.retain(|row| seen.insert(row.pick(variables)));
            for row in &mut rows {
                row.count = 1;
                held.grow(bytes_of(&row.pick(variables)))?;
            }
            sink(rows)
        })
    }

    fn sort(&self, input: &Plan, keys: &[(Var, Direction)], needed: Option<usize>, sink: Sink) -> Result<()> {
        // If the cluster would find other terms, a LIMIT must not decide whether the trial runs out of memory.
        let needed =
            needed.filter(|_| self.trial.is_none() || Repeatability::of(input) != Repeatability::OtherTerms);
        self.sort_in_runs(input, keys, needed, usize::MAX, &mut |mut rows| {
            self.batched(sink, |out| (&mut rows).try_for_each(|row| out.push(row)))
        })
    }

    /// Hands `take` the rows of `input` in sorted runs, each of which took about `run_bytes` of the memory, or less.
    pub(super) fn sort_in_runs(
        &self,
        input: &Plan,
        keys: &[(Var, Direction)],
        needed: Option<usize>,
        run_bytes: usize,
        take: &mut dyn FnMut(&mut dyn Iterator<Item = Row>) -> Result<()>,
    ) -> Result<()> {
        let compare = |(one, _): &(SortKey, Row), (other, _): &(SortKey, Row)| one.cmp(other);
        let bytes = |row: &Row| {
            let of_key = |&(key, direction): &(Var, Direction)| match direction {
                Direction::TieBreak => size_of::<DirectedRank>(),
                _ => 96 + 2 * row.values[key].bytes(),
            };
            row.bytes() + keys.iter().map(of_key).sum::<usize>()
        };
        // Every row is at least one solution, so the first `needed` rows are enough.
        let needed = needed.unwrap_or(usize::MAX);
        let mut end_run = |ranked: &mut Vec<(SortKey, Row)>| {
            ranked.sort_unstable_by(compare);
            take(&mut ranked.drain(..).take(needed).map(|(_, row)| row))
        };
        let (mut ranked, mut held, mut bound) = (Vec::new(), self.budget.hold(0)?, None);
        self.for_each(input, |row| {
            let key = sort_key(&row, keys);
            if bound.as_ref().is_some_and(|bound| key >= *bound) {
                return Ok(());
            }
            held.grow(bytes(&row))?;
            ranked.push((key, row));
            if ranked.len() / 2 > needed.max(512) {
                ranked.select_nth_unstable_by(needed, compare);
                bound = ranked.drain(needed..).next().map(|(key, _)| key);
                held.release();
                held.grow(ranked.iter().map(|(_, row)| bytes(row)).sum())?;
            } else if held.bytes() > run_bytes {
                end_run(&mut ranked)?;
                held.release();
            }
            Ok(())
        })?;
        end_run(&mut ranked)
    }

    fn top_k(&self, values: &Plan, key: Var, input: &Plan, needed: usize, sink: Sink) -> Result<()> {
        let (mut seeds, mut seeds_min, found) = (Vec::<Row>::new(), 1, Cell::new(0));
        let mut run = |seeds| {
            self.seeds.replace(seeds);
            self.run_from_start(input, &mut |rows| {
                found.set(found.get() + rows.len());
                sink(rows)
            })
        };
        let mut has_enough = false;
        let ended = self.for_each(values, |row| {
            // Terms of the same rank go together, since later keys decide between their rows.
            let rank = |row| sort_key(row, &[(key, Direction::Ascending)]);
            if seeds.len() >= seeds_min && seeds.last().is_some_and(|last| rank(last) != rank(&row)) {
                run(std::mem::take(&mut seeds))?;
                seeds_min = (seeds_min * 8).min(FETCH_ROWS);
                has_enough = found.get() >= needed;
            }
            seeds.push(row);
            if has_enough { Err(Error::Cancelled) } else { Ok(()) }
        });
        if has_enough { Ok(()) } else { ended.and_then(|()| run(seeds)) }
    }
}

/// A row's place in `ORDER BY`.
type SortKey = Vec<DirectedRank>;

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum DirectedRank {
    Ascending(OrderKey),
    Descending(Reverse<OrderKey>),
    TieBreak(Value),
}

pub(super) fn sort_key(row: &Row, keys: &[(Var, Direction)]) -> SortKey {
    let rank = |key: Var| OrderKey::of(row.values[key].term().map(Term::value).as_ref());
    let directed = |&(key, direction): &(Var, Direction)| match direction {
        Direction::Ascending => DirectedRank::Ascending(rank(key)),
        Direction::Descending => DirectedRank::Descending(Reverse(rank(key))),
        Direction::TieBreak => DirectedRank::TieBreak(row.values[key].clone()),
    };
    keys.iter().map(directed).collect()
}
