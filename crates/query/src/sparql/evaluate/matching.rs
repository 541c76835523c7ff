//! Joins rows with triple patterns. Rows that agree on the patterns' variables share one look-up.

use hashbrown::HashMap;
use tessera_store::Id;

use super::{Evaluator, Sink, scan_order::scan_order};
use crate::{
    View,
    error::Result,
    search::{Clause, Found, Search, Slot},
    sparql::{
        plan::{Match, Place, Step},
        row::{Row, Value, Var},
    },
};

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

        // What a row has bound already is the row's to count.
        let is_new = |variable: &&Var| rows.iter().all(|row| !row.values[**variable].is_bound());
        let may_fold = clauses.len() == step.then.len();
        let folded = step.folded.iter().filter(|it| may_fold && is_new(it)).map(position).collect();
        // With a text comes word that its term is in no clique, which is all that counting it takes.
        let is_counted = |variable| {
            step.counted && step.has_cliques && self.view == View::Expanded && step.folded.contains(variable)
        };
        let named = variables
            .iter()
            .filter(|&it| self.written.contains(it) || is_counted(it))
            .map(position)
            .collect();
        let search = Search {
            keys: step.keys.clone(),
            clauses,
            folded,
            has_cliques: step.has_cliques,
            named,
            counted: step.counted,
            largest: step.largest,
            matches_max,
            partition,
            scan_order: scan_order(step, rest),
            ..self.closure.search_for(self.view, patterns)?
        };

        let mut askers = HashMap::<Vec<Option<Id>>, Vec<Row>>::new();
        for row in rows {
            askers.entry(variables.iter().map(|&at| row.values[at].key()).collect()).or_default().push(row);
        }
        let (seeds, askers): (Vec<_>, Vec<_>) = askers.into_iter().unzip();
        self.closure.search(search, seeds, self.wanted_rows.get(), &mut |mut found| {
            self.budget.proceed()?;
            found.sort_by_key(|found| found.stage);
            found.chunk_by(|one, other| one.stage == other.stage).try_for_each(|found| {
                let left = &step.then[found[0].stage - step.patterns.len()..];
                self.batched(&mut |rows| self.run(left, rows, sink), |out| {
                    for Found { binding, .. } in found {
                        for asker in &askers[binding.seed] {
                            let mut row =
                                Row { count: asker.count.saturating_mul(binding.count), ..asker.clone() };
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
