//! Turns the operations of an update into rows, in the order in which they take effect.

use std::collections::BTreeSet;
use std::mem::take;

use hashbrown::{HashMap, HashSet};
use oxrdf::Term;
use spargebra::GraphUpdateOperation as Operation;
use spargebra::algebra::{GraphTarget, QueryDataset};
use spargebra::term::{
    GraphName, GraphNamePattern, GroundQuad, NamedNodePattern, Quad, QuadPattern, TermPattern,
};
use tessera_rdf::{
    Action, Chunk, ChunkBuilder, Kind, Relabelling, Scope, UNNAMED_GRAPH, check_terms, named_graph, to_text,
};

use super::Step;
use super::budget::Budget;
use super::chance::{Deciding, Made, Solution, stop_clock};
use super::compile::tags::check_deleted;
use super::compile::{Purpose, compile};
use super::evaluate::Evaluator;
use super::new_nodes::{Instance, Labeller, NewNodes, Unnumbered, blank_nodes};
use super::plan::QueryForm;
use super::row::Row;
use crate::error::Result;
use crate::{Closure, Error, View};

const CHUNK_BYTES: usize = 4 << 20;

/// The solutions of an update that makes blank nodes wait for their numbers, in up to this part of its memory.
const UNNUMBERED_SHARE: usize = 4;

/// The batch's own node for one that a query has made, with `BNODE`.
fn node_of_query(scope: &Scope, term: &[u8]) -> Option<Vec<u8>> {
    let label = term.strip_prefix(b"_:").filter(|label| !Scope::is_stored_label(label))?;
    Some(scope.label(&[b"q", label].concat()))
}

/// How the nodes of a template get their labels, if they have none yet.
#[derive(Clone, Copy)]
enum Labels {
    OfData,
    ByChance,
}

/// A batch in the making.
pub(super) struct BatchBuilder<'a> {
    pub closure: &'a Closure,
    pub budget: &'a Budget<'a>,
    pub scope: &'a Scope,
    pub setting: &'a Step,
    pub made: Option<Made>,
    pub digest: Option<u64>,
    pub deletes_only_unnamed: bool,
    pub labeller: Labeller<'a>,
    /// During a `MOVE`, the nodes of its target that are added in the place of its source's.
    pub kept: Option<Relabelling>,
    /// During a `COPY` or `MOVE`, the blank nodes whose triples are neither deleted nor added.
    pub left_alone: HashSet<Vec<u8>>,
    /// For each triple that the step will delete from every graph, the graphs to which it has added that so far.
    pub added_to: HashMap<[Vec<u8>; 3], BTreeSet<Option<Vec<u8>>>>,
    pub chunk: ChunkBuilder,
    pub take: &'a mut dyn FnMut(Chunk) -> Result<()>,
}

impl BatchBuilder<'_> {
    /// For an `operation` that is yet to be applied.
    pub fn expect_deletion(&mut self, operation: &Operation) {
        let Operation::DeleteData { data } = operation else { return };
        for quad in data.iter().filter(|it| it.graph_name == GraphName::DefaultGraph) {
            let object = to_text(&Term::from(quad.object.clone()));
            self.added_to.entry([to_text(&quad.subject), to_text(&quad.predicate), object]).or_default();
        }
    }

    pub fn apply(
        &mut self,
        operation: Operation,
        view: View,
        dataset: Option<&QueryDataset>,
        base_iri: Option<oxiri::Iri<String>>,
    ) -> Result<()> {
        match operation {
            Operation::InsertData { data } => self.data(Action::Add, data),
            Operation::DeleteData { data } => {
                let quad = |GroundQuad { subject, predicate, object, graph_name }| Quad {
                    subject: subject.into(),
                    predicate,
                    object: object.into(),
                    graph_name,
                };
                self.data(Action::Delete, data.into_iter().map(quad).collect())
            }
            Operation::DeleteInsert { delete, insert, using, mut pattern } => {
                stop_clock(&mut pattern, self.setting.now);
                let delete = Vec::from_iter(delete.into_iter().map(|it| QuadPattern {
                    subject: it.subject.into(),
                    predicate: it.predicate,
                    object: it.object.into(),
                    graph_name: it.graph_name,
                }));
                check_deleted(&delete, &pattern)?;
                let deciding = Deciding::of(&insert, &pattern);
                let query = spargebra::Query::Select { dataset: using, pattern: *pattern, base_iri };
                self.modify(&delete, (&insert, deciding.as_ref()), &query, view, dataset)
            }
            Operation::Clear { graph, .. } | Operation::Drop { graph, .. } => self.empty(Action::End, &graph),
            // A graph exists for as long as it holds something.
            Operation::Create { .. } => Ok(()),
            Operation::Load { .. } => unreachable!("it was refused"),
        }
    }

    fn data(&mut self, action: Action, quads: Vec<Quad>) -> Result<()> {
        let template = Vec::from_iter(quads.into_iter().map(|quad| QuadPattern {
            subject: Term::from(quad.subject).into(),
            predicate: quad.predicate.into(),
            object: quad.object.into(),
            graph_name: quad.graph_name.into(),
        }));
        let mut chunk = take(&mut self.chunk);
        self.instantiate(action, &template, &|_| None, (NewNodes::new(), Labels::OfData), &mut chunk)?;
        self.chunk = chunk;
        self.flush_if_full()
    }

    fn modify(
        &mut self,
        delete: &[QuadPattern],
        (insert, deciding): (&[QuadPattern], Option<&Deciding>),
        query: &spargebra::Query,
        view: View,
        dataset: Option<&QueryDataset>,
    ) -> Result<()> {
        let program = compile(query, self.closure, view, dataset, self.budget, Purpose::Run)?;
        let QueryForm::Select(columns) = &program.output else { unreachable!("the query is a SELECT") };
        let columns = HashMap::<_, _>::from_iter(columns.iter().map(|(name, variable)| (name, *variable)));
        let value =
            |row: &Row, name: &oxrdf::Variable| Some(row.values[*columns.get(name)?].term()?.text.to_vec());
        let makes_nodes = insert.iter().flat_map(blank_nodes).next().is_some();
        // All deletions come before all additions, so beside deletions the additions have to wait.
        let (mut additions, mut waiting, mut held) =
            (ChunkBuilder::default(), Vec::new(), self.budget.hold(0)?);
        let mut add = |this: &mut Self, row: &Row, hash: Option<u64>, nodes| {
            let solution = |name: &_| value(row, name);
            this.budget.tick()?;
            let nodes =
                this.instantiate(Action::Add, insert, &solution, (nodes, Labels::ByChance), &mut additions)?;
            if let Some(((made, hash), deciding)) = this.made.as_mut().zip(hash).zip(deciding) {
                let drawn =
                    deciding.drawn(&solution).map(|text| node_of_query(this.scope, &text).unwrap_or(text));
                made.note(hash, drawn.chain(nodes));
            }
            if additions.bytes() >= CHUNK_BYTES && delete.is_empty() {
                (this.take)(take(&mut additions).finish())?;
            } else if additions.bytes() >= CHUNK_BYTES {
                held.grow(additions.bytes())?;
                waiting.push(take(&mut additions).finish());
            }
            Ok::<_, Error>(())
        };
        let mut unnumbered = (makes_nodes && self.setting.numbers_by_graph).then(|| Unnumbered::of(insert));
        let (mut rows, mut held_rows) = (Vec::new(), self.budget.hold_beside_trial());
        self.flush()?;
        self.digest.take_if(|_| deciding.is_none());
        Evaluator::new(self.closure, self.budget, &program).solutions(&program.plan, |row| {
            let solution = |name: &_| value(&row, name);
            let hash = deciding.and_then(|it| it.hash(&solution, self.scope, &self.setting.made));
            self.digest =
                self.digest.zip(hash).map(|(sum, hash)| sum.wrapping_add(hash.wrapping_mul(row.count)));
            let mut deletions = take(&mut self.chunk);
            self.instantiate(
                Action::Delete,
                delete,
                &solution,
                (NewNodes::new(), Labels::ByChance),
                &mut deletions,
            )?;
            self.chunk = deletions;
            self.flush_if_full()?;
            for _ in 0..if makes_nodes { row.count } else { 1 } {
                rows.push((row.clone(), hash));
                if let Some(all) = &mut unnumbered {
                    let bytes = row.bytes()
                        + all.push(insert.iter().filter_map(|it| self.instance(Action::Add, it, &solution)));
                    if held_rows.grow(bytes).is_ok()
                        && held_rows.bytes() <= self.budget.memory_bytes() / UNNUMBERED_SHARE
                    {
                        continue;
                    }
                    unnumbered = None;
                    held_rows.release();
                }
                rows.drain(..).try_for_each(|(row, hash)| add(self, &row, hash, NewNodes::new()))?;
            }
            Ok(())
        })?;
        let numbered = unnumbered.map(|it| self.labeller.of_solutions(it)).unwrap_or_default();
        held_rows.release();
        rows.into_iter().zip(numbered).try_for_each(|((row, hash), nodes)| add(self, &row, hash, nodes))?;
        self.flush()?;
        self.chunk = additions;
        waiting.into_iter().try_for_each(&mut self.take)
    }

    /// What `quad` comes to for `solution`, unless a term is missing or in the wrong place.
    fn instance<'t>(
        &self,
        action: Action,
        quad: &'t QuadPattern,
        solution: Solution,
    ) -> Option<Instance<'t>> {
        let kept = self.kept.as_ref().filter(|_| action == Action::Add);
        let stored = |text: Vec<u8>| {
            node_of_query(self.scope, &text).or_else(|| kept?.moved(&text, self.scope)).unwrap_or(text)
        };
        let [subject, object] = [&quad.subject, &quad.object].map(|place| match place {
            TermPattern::NamedNode(iri) => Some(to_text(iri)),
            TermPattern::Literal(literal) => Some(to_text(literal)),
            TermPattern::Variable(variable) => solution(variable).map(stored),
            TermPattern::BlankNode(_) => Some(b"_:".to_vec()),
        });
        let iri = |variable| solution(variable).filter(|text| Kind::of(text) == Kind::Iri);
        let predicate = match &quad.predicate {
            NamedNodePattern::NamedNode(iri) => to_text(iri),
            NamedNodePattern::Variable(variable) => iri(variable)?,
        };
        let graph = match &quad.graph_name {
            GraphNamePattern::DefaultGraph => None,
            GraphNamePattern::NamedNode(iri) => Some(to_text(iri)),
            GraphNamePattern::Variable(variable) => Some(iri(variable)?),
        };
        let subject = subject.filter(|text| Kind::of(text) != Kind::Literal)?;
        let terms = [subject, predicate, object?];
        (!terms.iter().any(|it| self.left_alone.contains(it))).then_some(Instance {
            pattern: quad,
            graph,
            terms,
        })
    }

    /// Puts in `chunk` the quads that `template` makes of `solution`, and gives their new nodes in the order in which they came.
    fn instantiate<'t>(
        &mut self,
        action: Action,
        template: &'t [QuadPattern],
        solution: Solution,
        (mut numbered, labels): (NewNodes<'t>, Labels),
        chunk: &mut ChunkBuilder,
    ) -> Result<Vec<Vec<u8>>> {
        let mut nodes = self.labeller.as_in_0_4(template);
        for quad in template {
            let Some(Instance { graph, mut terms, .. }) = self.instance(action, quad, solution) else {
                continue;
            };
            for (place, node) in blank_nodes(quad) {
                let new = || match (numbered.swap_remove(node), labels) {
                    (Some(text), _) => text,
                    (None, Labels::OfData) => self.labeller.of_data(node, graph.as_deref()),
                    (None, Labels::ByChance) => self.labeller.by_chance(),
                };
                terms[place].clone_from(nodes.entry(node).or_insert_with(new));
            }
            let [subject, predicate, object] = &terms;
            if action == Action::Add {
                check_terms(&[subject, predicate, object, graph.as_deref().unwrap_or_default()])
                    .map_err(Error::BadQuery)?;
            }
            let is_everywhere = action == Action::Delete && graph.is_none() && !self.deletes_only_unnamed;
            let action = if is_everywhere { Action::DeleteEverywhere } else { action };
            chunk.push(action, graph.as_deref(), [subject, predicate, object]);
            match (action, self.added_to.get_mut(&terms)) {
                (Action::Add, Some(graphs)) => {
                    _ = graphs.insert(graph.filter(|it| named_graph(it).is_some()))
                }
                (Action::DeleteEverywhere, Some(graphs)) => {
                    for graph in take(graphs) {
                        chunk.push(Action::Delete, graph.as_deref(), [subject, predicate, object]);
                    }
                }
                _ => {}
            }
        }
        Ok(nodes.into_values().collect())
    }

    /// Writes a row with this `action` for each graph of the `target`.
    pub fn empty(&mut self, action: Action, target: &GraphTarget) -> Result<()> {
        match target {
            GraphTarget::NamedNode(iri) => self.empty_graph(action, Some(&to_text(iri))),
            // The unnamed graph may be outside the dataset.
            GraphTarget::AllGraphs
                if !self.setting.has_all_graphs
                    && !self.setting.source_iris.iter().any(|it| it == UNNAMED_GRAPH)
                    && !self.closure.holds_any_in(None)? => {}
            GraphTarget::DefaultGraph | GraphTarget::AllGraphs => self.empty_graph(action, None),
            GraphTarget::NamedGraphs => {}
        }
        if matches!(target, GraphTarget::AllGraphs | GraphTarget::NamedGraphs) {
            let mut empty = BTreeSet::from_iter(
                self.setting
                    .source_iris
                    .iter()
                    .filter(|it| *it != UNNAMED_GRAPH)
                    .map(|it| format!("<{it}>").into_bytes()),
            );
            for graphs in self.closure.named_graphs()?.chunks(1 << 10) {
                let names = self.closure.names(View::Asserted, graphs.to_vec())?;
                for name in graphs.iter().map(|&graph| names.one(graph)) {
                    empty.remove(name);
                    self.empty_graph(action, Some(name));
                }
                self.flush_if_full()?;
            }
            empty.iter().for_each(|name| self.empty_graph(action, Some(name)));
        }
        Ok(())
    }

    fn empty_graph(&mut self, action: Action, graph: Option<&[u8]>) {
        let graph = graph.and_then(named_graph);
        self.chunk.empty(action, graph);
        self.added_to.values_mut().for_each(|graphs| graphs.retain(|it| it.as_deref() != graph));
    }

    fn flush_if_full(&mut self) -> Result<()> {
        if self.chunk.bytes() >= CHUNK_BYTES { self.flush() } else { Ok(()) }
    }

    pub fn flush(&mut self) -> Result<()> {
        let chunk = take(&mut self.chunk).finish();
        if chunk.is_empty() { Ok(()) } else { (self.take)(chunk) }
    }
}
