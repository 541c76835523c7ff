//! Finds the solutions of a body by look-ups in the closure, for many partial solutions at once and depth first.

use std::cell::Cell;
use std::mem::take;

use hashbrown::HashMap;
use tessera_expression::Value;
use tessera_query::{Closure, Error, View};
use tessera_rdf::Kind;
use tessera_rules::{Atom, Element, Expression, Reads, Slot};
use tessera_store::Id;

use super::{Placed, Term, Upper, Values, bind, hold, terms};
use crate::{Pattern, Triple};

/// A pattern with so many matches is read in pages, by itself.
const WIDE: usize = 256;
/// So many rows go on together.
pub(super) const ROWS_MAX: usize = 1 << 13;

/// A partial solution, and the position of the start that it extends.
pub(super) struct Row {
    pub start: usize,
    pub values: Values,
}

/// Takes solutions. It may set the flags of the starts for which it wants no more.
type Take<'t> = &'t mut dyn FnMut(Vec<Row>, &[Cell<bool>]) -> Result<(), Error>;
type Next<'t> = &'t mut dyn FnMut(Vec<Row>) -> Result<(), Error>;

struct Join<'j, 'a> {
    upper: &'j Upper<'a>,
    placed: Placed<'a>,
    reads: Reads,
    is_settled: &'j [Cell<bool>],
}

impl<'a> Upper<'a> {
    /// Hands `take` the solutions of `body`, a part of a rule, that extend `starts`. These all bind the same variables.
    pub(super) fn solve(
        &self,
        placed: Placed<'a>,
        (reads, body): (Reads, &[Element]),
        starts: impl IntoIterator<Item = Values>,
        take: Take,
    ) -> Result<(), Error> {
        let rows =
            Vec::from_iter(starts.into_iter().enumerate().map(|(start, values)| Row { start, values }));
        let is_settled = vec![Cell::new(false); rows.len()];
        let join = Join { upper: self, placed, reads, is_settled: &is_settled };
        let (body, mut rows) = (Vec::from_iter(body), rows.into_iter());
        while rows.len() > 0 {
            join.extend(&body, rows.by_ref().take(ROWS_MAX).collect(), &mut |rows| take(rows, &is_settled))?;
        }
        Ok(())
    }

    /// Gives solutions the blank nodes of their rule's head.
    pub(super) fn add_blank_nodes(&self, Placed { rule, .. }: Placed, rows: &mut [Row]) -> Result<(), Error> {
        for &node in &rule.blank_nodes {
            let variables = rule.solution_variables();
            let names = self.names(rows.iter().flat_map(|row| row.values.iter().flatten()))?;
            let label = |row: &Row| {
                rule.blank_node(
                    node,
                    variables.iter().flat_map(|&at| &row.values[at]).map(|term| term.text(&names)),
                )
            };
            let nodes = terms(self.closure, &Vec::from_iter(rows.iter().map(label)))?;
            rows.iter_mut().zip(nodes).for_each(|(row, term)| row.values[node] = Some(term));
        }
        Ok(())
    }
}

impl Join<'_, '_> {
    fn extend(&self, elements: &[&Element], mut rows: Vec<Row>, take: Next) -> Result<(), Error> {
        rows.retain(|row| !self.is_settled[row.start].get());
        if rows.is_empty() {
            return Ok(());
        } else if elements.is_empty() {
            return take(rows);
        }
        let mut rest = elements.to_vec();
        let element = rest.remove(self.choose(elements, &rows[0].values)?);
        let next: Next = &mut |rows| self.extend(&rest, rows, take);
        match element {
            Element::Atom(atom) => return self.look_up(atom, &rows, next),
            Element::Filter(condition) => {
                // A row that is over a limit is part of no solution, or the run would have failed.
                let holds = self
                    .evaluate(condition, &rows, |arguments| condition.formula.holds(arguments) == Ok(true))?;
                let mut holds = holds.into_iter();
                rows.retain(|_| holds.next() == Some(true));
            }
            Element::Set(variable, value) => {
                let texts = self.evaluate(value, &rows, |arguments| {
                    Some(value.formula.evaluate(arguments).ok()??.to_text())
                })?;
                let mut results =
                    terms(self.upper.closure, &Vec::from_iter(texts.iter().flatten()))?.into_iter();
                let mut results = texts.iter().map(|text| text.as_ref().and_then(|_| results.next()));
                rows.retain_mut(|row| {
                    results.next().flatten().is_some_and(|it| bind(&mut row.values, *variable, &it))
                });
            }
            Element::Not(reads, body) => {
                let (starts, positions) = distinct(&rows, &mentioned(body));
                let mut is_present = vec![false; starts.len()];
                self.upper.solve(self.placed, (*reads, body), starts, &mut |found, is_settled| {
                    for Row { start, .. } in found {
                        is_present[start] = true;
                        is_settled[start].set(true);
                    }
                    Ok(())
                })?;
                let mut positions = positions.into_iter();
                rows.retain(|_| positions.next().is_some_and(|start| !is_present[start]));
            }
            Element::Group(group) => {
                let (starts, positions) = distinct(&rows, &group.keys);
                let groups = self.upper.groups(self.placed, group, &starts)?;
                let pairs = rows
                    .iter()
                    .zip(positions)
                    .flat_map(|(row, at)| groups[at].iter().map(move |it| (row, it)));
                return self.in_batches(
                    next,
                    pairs.map(|(row, summary)| {
                        let mut values = row.values.clone();
                        let mut results = summary.values.iter().enumerate();
                        let agree = results
                            .all(|(at, term)| term.as_ref().is_none_or(|term| bind(&mut values, at, term)));
                        agree.then_some(Row { start: row.start, values })
                    }),
                );
            }
        }
        next(rows)
    }

    /// The position of the element that goes next: a computation, or else the atom with the fewest matches. Only before
    /// one with many comes a `NOT` or a `GROUP`, which may be costly.
    fn choose(&self, elements: &[&Element], values: &Values) -> Result<usize, Error> {
        let is_bound = |variable: &usize| values[*variable].is_some();
        let is_ready =
            |expression: &Expression| expression.inputs.iter().flat_map(Slot::variables).all(is_bound);
        let computes =
            |element: &&Element| matches!(element, Element::Filter(it) | Element::Set(_, it) if is_ready(it));
        if let Some(position) = elements.iter().position(computes).or((elements.len() == 1).then_some(0)) {
            return Ok(position);
        }
        let (mut atoms, mut patterns) = (Vec::new(), Vec::new());
        for (position, element) in elements.iter().enumerate() {
            let Element::Atom(atom) = element else { continue };
            let Some(pattern) = self.pattern(atom, values) else { return Ok(position) };
            atoms.push((position, !atom.iter().flat_map(Slot::variables).any(is_bound)));
            patterns.push(pattern);
        }
        let found = self.closure().triples(View::Stored, &patterns, Some(WIDE))?;
        let costs = atoms.into_iter().zip(found).map(|((position, is_apart), found)| {
            // An atom that shares no variable multiplies all the rows.
            (if is_apart && found.len() > 1 { WIDE + found.len() } else { found.len() }, position)
        });
        let has_keys =
            |element: &&Element| matches!(element, Element::Group(group) if group.keys.iter().all(is_bound));
        Ok(match costs.min() {
            Some((cost, position)) if cost < WIDE => position,
            Some((_, position)) if !matches!(elements[0], Element::Not(..)) => {
                elements.iter().position(has_keys).unwrap_or(position)
            }
            _ => 0,
        })
    }

    fn closure(&self) -> &Closure {
        if self.reads == Reads::Base { self.upper.lower } else { self.upper.closure }
    }

    /// `None` if nothing can match.
    fn pattern(&self, atom: &Atom, values: &Values) -> Option<Pattern> {
        let [subject, predicate, object] = atom.each_ref().map(|slot| match self.upper.value(slot, values) {
            Some(term) => term.id().map(Some),
            None => Some(None),
        });
        let pattern = [subject?, predicate?, object?];
        pattern[..2].iter().flatten().all(|id| id.is_resource()).then_some(pattern)
    }

    fn look_up(&self, atom: &Atom, rows: &[Row], next: Next) -> Result<(), Error> {
        let mut askers = HashMap::<Pattern, Vec<&Row>>::new();
        for row in rows {
            self.pattern(atom, &row.values)
                .into_iter()
                .for_each(|pattern| askers.entry(pattern).or_default().push(row));
        }
        let patterns = Vec::from_iter(askers.keys().copied());
        let mut found = self.closure().triples(View::Stored, &patterns, Some(WIDE))?;
        let wide = Vec::from_iter((0..found.len()).filter(|&at| found[at].len() >= WIDE));
        wide.iter().for_each(|&at| found[at].clear());
        let mut multiply = |patterns: &[Pattern], mut found: Vec<Vec<Triple>>| {
            self.keep_readable(&mut found)?;
            let pairs = patterns.iter().zip(&found).flat_map(|(pattern, triples)| {
                let rows = askers[pattern].iter();
                rows.flat_map(move |row| {
                    triples
                        .iter()
                        .take_while(|_| !self.is_settled[row.start].get())
                        .map(move |triple| (row, triple))
                })
            });
            self.in_batches(
                next,
                pairs.map(|(row, triple)| {
                    let values = self.upper.matching(atom, &triple.map(Term::Stored), &row.values)?;
                    Some(Row { start: row.start, values })
                }),
            )
        };
        multiply(&patterns, found)?;
        for pattern in wide.into_iter().map(|at| patterns[at]) {
            self.closure().page_through(pattern, |triples| {
                multiply(&[pattern], vec![triples])?;
                Ok(askers[&pattern].iter().any(|row| !self.is_settled[row.start].get()))
            })?;
        }
        Ok(())
    }

    /// Drops the triples whose predicate is no IRI, and those of a stratum that is too high.
    fn keep_readable(&self, found: &mut [Vec<Triple>]) -> Result<(), Error> {
        let is_iri = |id: Id| id.is_resource() && id.kind() == Kind::Iri;
        found.iter_mut().for_each(|triples| triples.retain(|triple| is_iri(triple[1])));
        if self.upper.constants_meet && self.reads == Reads::LowerStrata {
            let claims = Vec::from_iter(found.iter().flatten().map(|triple| triple.map(Term::Stored)));
            let are_lower = hold(self.upper.lower, &claims)?;
            let upper = claims.into_iter().zip(&are_lower).filter(|(_, is_lower)| !**is_lower);
            let ways =
                self.upper.derive(&Vec::from_iter(upper.map(|(claim, _)| claim)), self.placed.stratum)?;
            let mut ways = ways.into_iter();
            let mut are_kept =
                are_lower.into_iter().map(|is_lower| is_lower || ways.next().flatten().is_some());
            found.iter_mut().for_each(|triples| triples.retain(|_| are_kept.next() == Some(true)));
        }
        Ok(())
    }

    /// Hands on the rows that some tries have given.
    fn in_batches(&self, next: Next, tries: impl Iterator<Item = Option<Row>>) -> Result<(), Error> {
        let mut rows = Vec::new();
        for row in tries {
            let left = self.upper.tries_left.get().checked_sub(1);
            self.upper
                .tries_left
                .set(left.ok_or_else(|| Error::OverLimit("a rule has too many matches".into()))?);
            rows.extend(row);
            if rows.len() == ROWS_MAX {
                next(take(&mut rows))?;
            }
        }
        next(rows)
    }

    fn evaluate<T>(
        &self,
        expression: &Expression,
        rows: &[Row],
        apply: impl Fn(&[Option<Value>]) -> T,
    ) -> Result<Vec<T>, Error> {
        let inputs =
            |row: usize| expression.inputs.iter().map(move |slot| self.upper.value(slot, &rows[row].values));
        let names = self.upper.names((0..rows.len()).flat_map(inputs).flatten())?;
        let arguments = |row| Vec::from_iter(inputs(row).map(|term| Some(Value::parse(term?.text(&names)))));
        Ok((0..rows.len()).map(|row| apply(&arguments(row))).collect())
    }
}

fn mentioned(body: &[Element]) -> Vec<usize> {
    body.iter().flat_map(Element::slots).flat_map(Slot::variables).copied().collect()
}

pub(super) fn only(values: &Values, variables: &[usize]) -> Values {
    values.iter().enumerate().map(|(at, value)| value.clone().filter(|_| variables.contains(&at))).collect()
}

/// The different values that `rows` have for `variables`, and for each row the position of its own.
fn distinct(rows: &[Row], variables: &[usize]) -> (Vec<Values>, Vec<usize>) {
    let (mut different, mut positions) = (Vec::new(), HashMap::new());
    let position = |row: &Row| {
        *positions.entry(only(&row.values, variables)).or_insert_with_key(|values| {
            different.push(values.clone());
            different.len() - 1
        })
    };
    let positions = rows.iter().map(position).collect();
    (different, positions)
}
