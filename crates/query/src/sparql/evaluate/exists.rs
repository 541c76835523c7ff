//! `EXISTS`, `MINUS` and `ASK`: whether rows can be extended at all.

use hashbrown::{HashMap, hash_map::Entry};

use super::Evaluator;
use super::answer::Repeatability;
use crate::Error;
use crate::error::Result;
use crate::sparql::plan::{Plan, Step};
use crate::sparql::row::{Row, Var};

/// After so many needless solutions, and one more for each row that is left, the test starts again with only those rows.
const NEEDLESS_MIN: usize = 256;
/// That repeats work for those, so the number doubles after so many starts.
const STARTS_PER_DOUBLING: usize = 4;

impl Evaluator<'_> {
    /// For each of `rows`, whether `plan` makes anything of it. A row may have millions of solutions, of which few are found.
    pub(in crate::sparql) fn extensible(&self, plan: &Plan, rows: &[Row]) -> Result<Vec<bool>> {
        let mut found = vec![false; rows.len()];
        for start in 0.. {
            let open = rows.iter().enumerate().filter(|&(origin, _)| !found[origin]);
            let open = Vec::from_iter(open.map(|(origin, row)| Row { origin, ..row.clone() }));
            let (mut missing, mut needless, mut is_stopped) = (open.len(), 0, false);
            let mut note = |extended: Vec<Row>| {
                let new =
                    extended.iter().filter(|row| !std::mem::replace(&mut found[row.origin], true)).count();
                (missing, needless) = (missing - new, needless + extended.len() - new);
                is_stopped = missing == 0
                    || needless >> (start / STARTS_PER_DOUBLING) > NEEDLESS_MIN + missing
                        && Repeatability::of(plan) == Repeatability::Same;
                if is_stopped { Err(Error::Cancelled) } else { Ok(()) }
            };
            let ended = self.wanting(open.len() * 4, || match &plan[..] {
                [Step::Match(only)] if only.then.is_empty() => {
                    self.matching(only, &[], None, Some(1), open, &mut note)
                }
                _ => self.run(plan, open, &mut note),
            });
            if !is_stopped {
                ended?;
            }
            if missing == 0 || !is_stopped {
                break;
            }
        }
        Ok(found)
    }

    pub(super) fn row_by_row(
        &self,
        plan: &Plan,
        reads: Option<&[Var]>,
        joins: &[usize],
        rows: Vec<Row>,
    ) -> Result<Vec<Row>> {
        let (mut evaluator, mut known, mut kept) = (self.clone(), HashMap::new(), Vec::new());
        for (position, row) in rows.into_iter().enumerate() {
            let has_solution = match known.entry(reads.map(|reads| row.pick(reads)).ok_or(position)) {
                Entry::Occupied(outcome) => *outcome.get(),
                Entry::Vacant(place) => {
                    evaluator.tested = Some(row.clone());
                    let found = evaluator.extensible(plan, std::slice::from_ref(&row));
                    self.tables.borrow_mut().retain(|(number, _), _| !joins.contains(number));
                    *place.insert(found?[0])
                }
            };
            kept.extend(has_solution.then_some(row));
        }
        Ok(kept)
    }
}
