//! Binds a variable to the terms that a comparison may accept, which for numbers and dates takes the index of values.

use std::collections::BTreeMap;

use tessera_expression::ValueRange;

use super::{Evaluator, Sink};
use crate::error::Result;
use crate::request::stride::Stride;
use crate::sparql::plan::Seek;
use crate::sparql::row::{Row, Value, Var};

impl Evaluator<'_> {
    pub(super) fn seek(
        &self,
        target: Var,
        seek: &Seek,
        only: Option<Stride>,
        rows: Vec<Row>,
        sink: Sink,
    ) -> Result<()> {
        let (mut settled, mut rows_for) = (Vec::new(), BTreeMap::<ValueRange, Vec<Row>>::new());
        for mut row in rows {
            match *seek {
                _ if row.values[target].is_bound() => settled.push(row),
                Seek::Within(range) => rows_for.entry(range).or_default().push(row),
                Seek::Between(bounds) => {
                    let [Some(low), Some(high)] = bounds.map(|at| row.values[at].term()) else { continue };
                    let (low, high) = (low.value().range(), high.value().range());
                    match low.and_then(ValueRange::or_more).zip(high.and_then(ValueRange::or_less)) {
                        Some((above, below)) => {
                            rows_for.entry(above.intersection(below)).or_default().push(row)
                        }
                        None => settled.push(row),
                    }
                }
                Seek::EqualTo(source) => {
                    let Some(term) = row.values[source].term() else { continue };
                    match term.value().range() {
                        Some(range) => rows_for.entry(range).or_default().push(row),
                        None => {
                            row.values[target] = row.values[source].clone();
                            settled.push(row);
                        }
                    }
                }
            }
        }
        if only.is_none_or(|partitions| partitions.has(0)) {
            sink(settled)?;
        }
        let (ranges, rows_for): (Vec<_>, Vec<_>) = rows_for.into_iter().unzip();
        self.closure.literals(&ranges, only, self.wanted_rows.get(), &mut |found| {
            self.budget.proceed()?;
            self.batched(sink, |out| {
                found.into_iter().try_for_each(|(range, literal)| {
                    rows_for[range].iter().cloned().try_for_each(|mut row| {
                        row.values[target] = Value::Key(literal);
                        out.push(row)
                    })
                })
            })
        })
    }
}
