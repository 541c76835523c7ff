//! Runs the inside of `GRAPH`.

use std::collections::BTreeMap;

use tessera_store::Id;

use super::{Evaluator, Sink};
use crate::closure::pages::FETCH_ROWS;
use crate::error::Result;
use crate::request::quads::{GraphFilter, QuadMatch};
use crate::sparql::plan::GraphStep;
use crate::sparql::row::{Row, Value, Var};
use crate::{Pattern, View};

impl Evaluator<'_> {
    /// Hands `take` each triple that matches once, however many of the active graphs hold it.
    pub(super) fn match_in_active_graphs(
        &self,
        patterns: &[Pattern],
        take: &mut dyn FnMut(Vec<QuadMatch>) -> Result<()>,
    ) -> Result<()> {
        let graphs =
            self.context.dataset.default.as_ref().expect("only a plan for given graphs matches in them");
        self.closure.quads(patterns, graphs, None, FETCH_ROWS, &mut |mut matches| {
            matches.dedup_by_key(|&mut (position, triple, _)| (position, triple));
            take(matches)
        })
    }

    pub(super) fn graph(&self, step: &GraphStep, mut rows: Vec<Row>, sink: Sink) -> Result<()> {
        forget_keys(&step.crossing, &mut rows);
        let (inside, leave) = (self.inside(None), &mut |mut rows: Vec<Row>| {
            forget_keys(&step.crossing, &mut rows);
            sink(rows)
        });
        let Some(name) = &step.name else {
            return inside.run(&step.plan, rows, &mut |rows| inside.run(&step.last, rows, leave));
        };
        if step.is_unnamed && self.context.dataset.has_unnamed {
            let unnamed = self.inside(Some(Id::UNNAMED_GRAPH));
            return unnamed.run(&step.plan, rows, &mut |rows| inside.run(&step.last, rows, leave));
        }

        let variable = Vec::from_iter(name.variable());
        inside.look_up(&variable, &mut rows)?;
        let (mut by_graph, mut open) = (BTreeMap::<Id, Vec<Row>>::new(), Vec::new());
        for row in rows {
            match key(&name.value(&row)) {
                Some(Some(graph)) => by_graph.entry(graph).or_default().push(row),
                Some(None) => open.push(row),
                None => {}
            }
        }
        let all = match self.context.dataset.named.listed() {
            _ if open.is_empty() => &[],
            Some(graphs) => graphs,
            None => self.unmetered().named_graphs()?,
        };
        for (graph, rows) in by_graph.into_iter().chain(all.iter().map(|&graph| (graph, open.clone()))) {
            if self.context.dataset.named.contains(graph)
                && (step.needs_a_triple || self.unmetered().has_graph(graph)?)
            {
                self.inside(Some(graph)).run(&step.plan, rows, &mut |mut rows| {
                    inside.look_up(&variable, &mut rows)?;
                    rows.retain_mut(|row| {
                        variable.iter().all(|&at| row.values[at].narrow(&Value::Key(graph)))
                    });
                    inside.run(&step.last, rows, leave)
                })?;
            }
        }
        Ok(())
    }

    /// An evaluator of asserted triples, for which `graph` is the active one.
    fn inside(&self, graph: Option<Id>) -> Self {
        let mut inside = Self { graph, ..self.clone() };
        inside.context.view = View::Asserted;
        inside.context.dataset.default = Some(GraphFilter::among(graph));
        inside
    }
}

/// What `value` makes of its place in a pattern: `None` if it is a term that the version does not have.
fn key(value: &Value) -> Option<Option<Id>> {
    if value.is_bound() { value.key().map(Some) } else { Some(None) }
}

fn forget_keys(variables: &[Var], rows: &mut [Row]) {
    for row in rows {
        for &variable in variables {
            if let Value::Term(term) = &mut row.values[variable] {
                term.key = None;
            }
        }
    }
}
