//! Joins rows with triple patterns. Rows that agree on the patterns' variables share one look-up.

use tessera_store::Id;

use super::scan_order::scan_order;
use super::{Evaluator, OrderedMap, Sink};
use crate::View;
use crate::error::Result;
use crate::request::search::{Clause, PartialMatch, Search, Slot};
use crate::sparql::plan::{Match, Place, Step};
use crate::sparql::row::{Row, Value, Var};

impl Evaluator<'_> {
    /// `rest` is what `sink` will do.
    pub(super) fn matching(
        &self,
        step: &Match,
        rest: &[Step],
        partition: Option<usize>,
        matches_max: Option<usize>,
        mut rows: Vec<Row>,
        sink: Sink,
    ) -> Result<()> {
        let variables = step.variables();
        let position =
            |variable: &Var| variables.binary_search(variable).expect("a variable of the patterns");
        let slot = |place: &Place| match place {
            Place::Constant(term) => term.key.flatten().map(Slot::Constant),
            Place::Variable(variable) => Some(Slot::Variable(position(variable))),
        };
        let slots = |([s, p, o], _): &([Place; 3], f64)| Some([slot(s)?, slot(p)?, slot(o)?]);
        // A term that the closure does not have matches nothing, be it a constant or a value.
        let Some(patterns) = step.patterns.iter().map(slots).collect() else { return Ok(()) };
        self.look_up(&variables, &mut rows)?;
        let is_absent = |row: &Row, at: Var| row.values[at].is_bound() && row.values[at].key().is_none();
        let required = Vec::from_iter(step.patterns.iter().flat_map(|it| &it.0).filter_map(Place::variable));
        rows.retain(|row| !required.iter().any(|&at| is_absent(row, at)));
        // Owners cannot be told of such a term, so the clauses with one are left to this evaluator.
        let has_absent = rows.iter().any(|row| variables.iter().any(|&at| is_absent(row, at)));
        let clause = |step: &Step| {
            let (kind, branches) = step.as_clause().filter(|_| !has_absent)?;
            let branch = |branch: &Match| branch.patterns.iter().map(slots).collect();
            Some(Clause { kind, branches: branches.into_iter().map(branch).collect::<Option<_>>()? })
        };
        let clauses = Vec::from_iter(step.then.iter().map_while(clause));

        // Owners count only the variables that no row binds yet.
        let is_new = |variable: &&Var| rows.iter().all(|row| !row.values[**variable].is_bound());
        let may_aggregate = clauses.len() == step.then.len();
        let aggregated =
            step.aggregated.iter().filter(|it| may_aggregate && is_new(it)).map(position).collect();
        // A text that is sent unasked also shows that its term is in no clique, which saves asking for its size.
        let is_counted = |variable| {
            step.counted
                && step.has_cliques
                && self.context.view == View::Expanded
                && step.aggregated.contains(variable)
        };
        let named = variables
            .iter()
            .filter(|&it| self.context.written.contains(it) || is_counted(it))
            .map(position)
            .collect();
        let search = Search {
            keys: step.keys.clone(),
            clauses,
            aggregated,
            has_cliques: step.has_cliques,
            named,
            counted: step.counted,
            largest: step.largest,
            matches_max,
            partition,
            scan_order: scan_order(step, rest),
            ..self.closure.search_for(self.context.view, patterns)?
        };

        let mut rows_for = OrderedMap::<Vec<Option<Id>>, Vec<Row>>::default();
        for row in rows {
            rows_for.entry(variables.iter().map(|&at| row.values[at].key()).collect()).or_default().push(row);
        }
        let (seeds, rows_for): (Vec<_>, Vec<_>) = rows_for.into_iter().unzip();
        self.closure.search(search, seeds, self.wanted_rows.get(), &mut |mut found| {
            self.budget.proceed()?;
            found.sort_by_key(|found| found.depth);
            found.chunk_by(|one, other| one.depth == other.depth).try_for_each(|found| {
                let left = &step.then[found[0].depth - step.patterns.len()..];
                self.batched(&mut |rows| self.run(left, rows, sink), |out| {
                    for PartialMatch { binding, .. } in found {
                        for input in &rows_for[binding.seed] {
                            let mut row =
                                Row { count: input.count.saturating_mul(binding.count), ..input.clone() };
                            for (&variable, id) in variables.iter().zip(&binding.ids) {
                                if let (Value::Unbound, Some(id)) = (&row.values[variable], id) {
                                    row.values[variable] = Value::Key(*id);
                                }
                            }
                            out.push(row)?;
                        }
                    }
                    Ok(())
                })
            })
        })
    }
}
