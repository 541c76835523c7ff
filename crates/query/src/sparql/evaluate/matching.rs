//! Joins rows with triple patterns. Rows that agree on the patterns' variables share one look-up.

use hashbrown::HashMap;
use tessera_store::Id;

use super::{Evaluator, Sink};
use crate::{
    View,
    error::Result,
    search::{Search, Slot},
    sparql::{
        plan::{Match, Place},
        row::{Row, Value, Var},
    },
};

impl Evaluator<'_> {
    pub(super) fn matching(
        &self,
        step: &Match,
        partition: Option<usize>,
        matches_max: Option<usize>,
        mut rows: Vec<Row>,
        sink: Sink,
    ) -> Result<()> {
        let mut variables: Vec<Var> =
            step.patterns.iter().flat_map(|(places, _)| places).filter_map(Place::variable).collect();
        variables.sort_unstable();
        variables.dedup();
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
        rows.retain(|row| {
            variables.iter().all(|&at| !row.values[at].is_bound() || row.values[at].key().is_some())
        });

        // What a row has bound already is the row's to count.
        let is_new = |variable: &&Var| rows.iter().all(|row| !row.values[**variable].is_bound());
        let folded = step.folded.iter().filter(is_new).map(position).collect();
        // With a text comes word that its term is in no clique, which is all that counting it takes.
        let is_counted =
            |variable| step.counted && self.view == View::Expanded && step.folded.contains(variable);
        let named = variables
            .iter()
            .filter(|&it| self.written.contains(it) || is_counted(it))
            .map(position)
            .collect();
        let search = Search {
            folded,
            named,
            counted: step.counted,
            largest: step.largest,
            matches_max,
            partition,
            ..self.closure.search_for(self.view, patterns)?
        };

        let mut askers = HashMap::<Vec<Option<Id>>, Vec<Row>>::new();
        for row in rows {
            askers.entry(variables.iter().map(|&at| row.values[at].key()).collect()).or_default().push(row);
        }
        let (seeds, askers): (Vec<_>, Vec<_>) = askers.into_iter().unzip();
        self.closure.search(search, seeds, self.wanted_rows.get(), &mut |found| {
            self.budget.proceed()?;
            self.batched(sink, |out| {
                for found in found {
                    for asker in &askers[found.binding.seed] {
                        let mut row = Row { count: asker.count.saturating_mul(found.count), ..asker.clone() };
                        for (&variable, id) in variables.iter().zip(&found.binding.ids) {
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
    }
}
