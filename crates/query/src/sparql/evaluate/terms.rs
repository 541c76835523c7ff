//! Moves whole batches between keys and terms.

use std::ops::Range;
use std::rc::Rc;

use tessera_expression::{Formula, Value as Argument};
use tessera_store::Id;

use super::{Evaluator, Sink, TakeRow};
use crate::View;
use crate::closure::names::{CliqueSizes, Names};
use crate::error::Result;
use crate::sparql::row::{Row, Term, Value, Var};

pub(super) const NAMES_BYTES_MAX: usize = 4 << 20;

impl Evaluator<'_> {
    /// Finds the key of every term that `variables` hold.
    pub(super) fn look_up(&self, variables: &[Var], rows: &mut [Row]) -> Result<()> {
        let unknown = |value: &Value| {
            if let Value::Term(Term { text, key: None }) = value { Some(text.clone()) } else { None }
        };
        let mut texts: Vec<Rc<[u8]>> = cells(variables, rows).filter_map(unknown).collect();
        if texts.is_empty() {
            return Ok(());
        }
        texts.sort_unstable();
        texts.dedup();
        let keys =
            self.closure.keys(self.context.view, &texts.iter().map(|text| &**text).collect::<Vec<_>>())?;
        for row in rows {
            for &variable in variables {
                if let Value::Term(term @ Term { key: None, .. }) = &mut row.values[variable] {
                    term.key =
                        Some(keys[texts.binary_search(&term.text).expect("a term that was asked for")]);
                }
            }
        }
        Ok(())
    }

    /// Passes on one row for each choice of terms for the keys that `variables` hold, in order.
    pub(super) fn decode(&self, variables: &[Var], rows: Vec<Row>, sink: Sink) -> Result<()> {
        self.decode_passing(variables, None, rows, sink)
    }

    /// The same, but only with the terms that pass a `test`. It is applied once to each.
    pub(super) fn decode_passing(
        &self,
        variables: &[Var],
        test: Option<&Formula>,
        rows: Vec<Row>,
        sink: Sink,
    ) -> Result<()> {
        self.charge_for_terms(variables, &rows);
        self.batched(sink, |out| self.decode_into(variables, test, rows, &mut |row| out.push(row)))
    }

    pub(super) fn charge_for_terms(&self, variables: &[Var], rows: &[Row]) {
        self.charge(cells(variables, rows).filter_map(bare_key));
    }

    /// The same as [`Self::decode`], a row at a time and at no cost to a trial.
    pub(super) fn decode_into(
        &self,
        variables: &[Var],
        test: Option<&Formula>,
        rows: Vec<Row>,
        take: TakeRow,
    ) -> Result<()> {
        let keys: Vec<Option<Id>> = cells(variables, &rows).map(bare_key).collect();
        let keys_of = |range: Range<usize>| {
            keys[range.start * variables.len()..range.end * variables.len()].iter().flatten().copied()
        };
        let (count, mut rows) = (rows.len(), rows.into_iter());
        let listed = |range| keys_of(range).collect();
        self.closure.for_each_names(self.context.view, count, NAMES_BYTES_MAX, listed, |range, names| {
            let mut held = self.budget.hold_beside_trial();
            let mut shared = |text: &[u8]| {
                held.grow(text.len() + 64)?;
                let passes = test.map_or(Ok(true), |test| test.holds(&[Some(Argument::parse(text))]))?;
                self.budget.tick().map(|()| passes.then(|| Rc::from(text)))
            };
            let texts =
                names.lists().map(|list| list.iter().map(&mut shared).collect()).collect::<Result<_>>()?;
            let decoded = Decoded { names, texts };
            rows.by_ref().take(range.len()).try_for_each(|row| decoded.choose(row, variables, take))
        })
    }

    pub(super) fn sizes(&self, keys: impl Iterator<Item = Id>) -> Result<CliqueSizes> {
        let keys =
            Vec::from_iter(keys.filter(|key| key.is_resource() && self.context.view == View::Expanded));
        self.charge(keys.iter().copied());
        self.closure.sizes(self.context.view, keys.into_iter())
    }

    /// Unbinds `variables`. If `counted`, each row's count takes over the choices that their keys stood for.
    pub(super) fn forget(&self, variables: &[Var], counted: bool, mut rows: Vec<Row>) -> Result<Vec<Row>> {
        let sizes = self.sizes(cells(variables, &rows).filter_map(bare_key).filter(|_| counted))?;
        for row in &mut rows {
            for &variable in variables {
                let size =
                    bare_key(&std::mem::take(&mut row.values[variable])).map_or(1, |key| sizes.of(key));
                row.count = row.count.saturating_mul(size);
            }
        }
        Ok(rows)
    }
}

/// The terms that some keys stand for.
struct Decoded {
    names: Names,
    /// Those of each of its lists, unless they are not wanted.
    texts: Vec<Vec<Option<Rc<[u8]>>>>,
}

impl Decoded {
    fn choose(&self, mut row: Row, variables: &[Var], take: TakeRow) -> Result<()> {
        for (position, &variable) in variables.iter().enumerate() {
            let Value::Key(key) = row.values[variable] else { continue };
            let (list, positions) = self.names.place(key);
            let term = |text: &Rc<[u8]>| Value::Term(Term { text: text.clone(), key: Some(Some(key)) });
            let mut texts = self.texts[list][positions].iter().flatten();
            let Some(last) = texts.next_back() else { return Ok(()) };
            for text in texts {
                row.values[variable] = term(text);
                self.choose(row.clone(), &variables[position + 1..], take)?;
            }
            row.values[variable] = term(last);
        }
        take(row)
    }
}

fn cells<'r>(variables: &'r [Var], rows: &'r [Row]) -> impl Iterator<Item = &'r Value> {
    rows.iter().flat_map(|row| variables.iter().map(|&variable| &row.values[variable]))
}

/// The key of a value that has not been decoded.
pub(super) fn bare_key(value: &Value) -> Option<Id> {
    if let Value::Key(key) = value { Some(*key) } else { None }
}
