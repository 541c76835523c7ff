//! Matches triple patterns in particular graphs, and runs the inside of `GRAPH`.

use std::collections::BTreeMap;

use tessera_store::Id;

use super::{Evaluator, OrderedMap, Sink};
use crate::error::Result;
use crate::request::quads::{GraphFilter, QuadMatch};
use crate::sparql::plan::{GraphStep, Place};
use crate::sparql::row::{Row, Value, Var};
use crate::{Pattern, View};

impl Evaluator<'_> {
    /// Without a `graph` variable, the triple is matched in the merge of the active graphs.
    pub(super) fn match_quad(
        &self,
        triple: &[Place; 3],
        graph: Option<Var>,
        only: Option<usize>,
        mut rows: Vec<Row>,
        sink: Sink,
    ) -> Result<()> {
        let variables = Vec::from_iter(triple.iter().filter_map(Place::variable).chain(graph));
        self.look_up(&variables, &mut rows)?;
        let mut rows_for = OrderedMap::<Pattern, Vec<Row>>::default();
        for row in rows {
            let [subject, predicate, object] = triple.each_ref().map(|place| key(&place.value(&row)));
            let is_known = graph.is_none_or(|graph| key(&row.values[graph]).is_some());
            if let (Some(subject), Some(predicate), Some(object), true) =
                (subject, predicate, object, is_known)
            {
                rows_for.entry([subject, predicate, object]).or_default().push(row);
            }
        }
        let (patterns, rows_for): (Vec<_>, Vec<_>) = rows_for.into_iter().unzip();
        let mut extend = |matches: Vec<QuadMatch>| {
            self.budget.proceed()?;
            self.batched(sink, |out| {
                for (position, ids, graph_id) in matches {
                    for mut row in rows_for[position].iter().cloned() {
                        let places = triple.iter().map(Place::variable).chain([graph]);
                        let mut cells = places.zip(ids.into_iter().chain([graph_id]));
                        if cells.all(|(at, id)| at.is_none_or(|at| row.values[at].narrow(&Value::Key(id)))) {
                            out.push(row)?;
                        }
                    }
                }
                Ok(())
            })
        };
        let Some(graph) = graph else {
            return self.match_in_active_graphs(&patterns, only, self.wanted_rows.get(), &mut extend);
        };
        let bound: Option<Vec<Id>> = rows_for.iter().flatten().map(|row| row.values[graph].key()).collect();
        let named = &self.context.dataset.named;
        let graphs = bound
            .map_or(named.clone(), |it| GraphFilter::among(it.into_iter().filter(|&it| named.contains(it))));
        self.closure.quads(&patterns, &graphs, only, self.wanted_rows.get(), &mut extend)
    }

    /// Hands `take` each triple that matches once, however many of the active graphs hold it.
    pub(super) fn match_in_active_graphs(
        &self,
        patterns: &[Pattern],
        only: Option<usize>,
        fetch_rows: usize,
        take: &mut dyn FnMut(Vec<QuadMatch>) -> Result<()>,
    ) -> Result<()> {
        let graphs =
            self.context.dataset.default.as_ref().expect("only a plan for given graphs matches in them");
        self.closure.quads(patterns, graphs, only, fetch_rows, &mut |mut matches| {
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
