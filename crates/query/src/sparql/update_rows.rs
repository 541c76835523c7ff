//! Turns the operations of an update into rows, in the order in which they take effect.

use std::mem::take;

use hashbrown::{HashMap, HashSet};
use indexmap::IndexMap;
use oxrdf::{BlankNode, Term};
use spargebra::GraphUpdateOperation as Operation;
use spargebra::algebra::{GraphTarget, QueryDataset};
use spargebra::term::{GraphNamePattern, GroundQuad, NamedNodePattern, Quad, QuadPattern, TermPattern};
use tessera_rdf::{Action, Chunk, ChunkBuilder, Kind, Relabelling, Scope, check_terms, to_text};
use xxhash_rust::xxh3::xxh3_64;

use super::Step;
use super::budget::Budget;
use super::chance::{Deciding, Made, Solution, stop_clock};
use super::compile::{Purpose, compile};
use super::evaluate::Evaluator;
use super::plan::QueryForm;
use crate::error::Result;
use crate::{Closure, Error, View};

const CHUNK_BYTES: usize = 4 << 20;

/// The text of each blank node of a template.
type NewNodes<'t> = IndexMap<&'t BlankNode, Vec<u8>>;

/// The labels in a `text` that look like those which the parser draws for nodes without one.
pub(super) fn hex_labels(text: &str) -> HashSet<&str> {
    text.split("_:")
        .skip(1)
        .filter_map(|rest| rest.split(|it: char| !it.is_ascii_hexdigit()).next())
        .collect()
}

/// The batch's own node for one that a query has made, with `BNODE`.
fn node_of_query(scope: &Scope, step: &str, term: &[u8]) -> Option<Vec<u8>> {
    let label = term.strip_prefix(b"_:").filter(|label| !Scope::is_stored_label(label))?;
    Some(scope.label(&[step.as_bytes(), b"q", label].concat()))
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
    /// Sets the labels of this step's blank nodes apart.
    pub step: String,
    /// How many have been made in each series. Numbering them makes a repeated request give the same content.
    pub blank_nodes: HashMap<Option<u64>, u64>,
    /// The [`hex_labels`] of the update.
    pub hex_labels: HashSet<&'a str>,
    /// During a `MOVE`, the nodes of its target that are added in the place of its source's.
    pub kept: Option<Relabelling>,
    pub chunk: ChunkBuilder,
    pub take: &'a mut dyn FnMut(Chunk) -> Result<()>,
}

impl BatchBuilder<'_> {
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
                let deciding = Deciding::of(&insert, &pattern);
                let query = spargebra::Query::Select { dataset: using, pattern: *pattern, base_iri };
                self.modify(&delete, (&insert, deciding.as_ref()), &query, view, dataset)
            }
            Operation::Clear { graph, .. } | Operation::Drop { graph, .. } => self.clear(graph),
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
        self.instantiate(action, &template, &|_| None, &mut chunk)?;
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
        let makes_nodes = insert
            .iter()
            .flat_map(|it| [&it.subject, &it.object])
            .any(|it| matches!(it, TermPattern::BlankNode(_)));
        // All deletions come before all additions, so beside deletions the additions have to wait.
        let (mut additions, mut waiting, mut held) =
            (ChunkBuilder::default(), Vec::new(), self.budget.hold(0)?);
        self.flush()?;
        self.digest.take_if(|_| deciding.is_none());
        Evaluator::new(self.closure, self.budget, &program).solutions(&program.plan, |row| {
            let solution =
                |name: &oxrdf::Variable| Some(row.values[*columns.get(name)?].term()?.text.to_vec());
            let hash = deciding.and_then(|it| it.hash(&solution, self.scope, &self.setting.made));
            self.digest =
                self.digest.zip(hash).map(|(sum, hash)| sum.wrapping_add(hash.wrapping_mul(row.count)));
            let mut deletions = take(&mut self.chunk);
            self.instantiate(Action::Delete, delete, &solution, &mut deletions)?;
            self.chunk = deletions;
            self.flush_if_full()?;
            for _ in 0..if makes_nodes { row.count } else { 1 } {
                self.budget.tick()?;
                let nodes = self.instantiate(Action::Add, insert, &solution, &mut additions)?;
                if let Some(((made, hash), deciding)) = self.made.as_mut().zip(hash).zip(deciding) {
                    let (scope, step) = (self.scope, &*self.step);
                    let drawn = deciding
                        .drawn(&solution)
                        .map(|text| node_of_query(scope, step, &text).unwrap_or(text));
                    made.note(hash, drawn.chain(nodes.into_values()));
                }
                if additions.bytes() >= CHUNK_BYTES && delete.is_empty() {
                    (self.take)(take(&mut additions).finish())?;
                } else if additions.bytes() >= CHUNK_BYTES {
                    held.grow(additions.bytes())?;
                    waiting.push(take(&mut additions).finish());
                }
            }
            Ok(())
        })?;
        self.flush()?;
        self.chunk = additions;
        waiting.into_iter().try_for_each(&mut self.take)
    }

    /// The new nodes that `template` makes of `solution`. So that no label tells of a graph that its reader cannot see, there is a *series* of
    /// numbers for each label in the text, and for the unlabelled nodes of each graph.
    fn new_nodes<'t>(&mut self, template: &'t [QuadPattern], solution: Solution) -> NewNodes<'t> {
        let mut sole_graphs = IndexMap::new();
        for QuadPattern { subject, object, graph_name, .. } in template {
            for place in [subject, object] {
                if let TermPattern::BlankNode(node) = place {
                    sole_graphs.entry(node).or_insert(Some(graph_name)).take_if(|it| *it != graph_name);
                }
            }
        }
        let label = |(node, graph): (&'t BlankNode, Option<&GraphNamePattern>)| {
            let is_labelled = node.as_ref().unique_id().is_none() || self.hex_labels.contains(node.as_str());
            let written = if is_labelled { node.as_str().as_bytes() } else { b"" };
            let graph = match graph {
                Some(GraphNamePattern::Variable(variable)) => solution(variable),
                Some(GraphNamePattern::NamedNode(iri)) if !is_labelled => Some(to_text(iri)),
                _ => None,
            };
            let name = [written, &graph.unwrap_or_default()].concat();
            let series = (self.setting.numbers_by_graph && !name.is_empty()).then(|| xxh3_64(&name));
            let number = self.blank_nodes.entry(series).and_modify(|it| *it += 1).or_insert(1);
            let series = series.map(|it| format!("g{it:x}n")).unwrap_or_default();
            (node, self.scope.label(format!("{}{series}{number}", self.step).as_bytes()))
        };
        sole_graphs.into_iter().map(label).collect()
    }

    /// Puts in `chunk` the quads that `template` makes of `solution`, but for those with a term missing or in the wrong place.
    fn instantiate<'t>(
        &mut self,
        action: Action,
        template: &'t [QuadPattern],
        solution: Solution,
        chunk: &mut ChunkBuilder,
    ) -> Result<NewNodes<'t>> {
        let nodes = self.new_nodes(template, solution);
        let kept = self.kept.as_ref().filter(|_| action == Action::Add);
        let stored = |text: Vec<u8>| {
            let other = node_of_query(self.scope, &self.step, &text);
            other.or_else(|| kept?.moved(&text, self.scope)).unwrap_or(text)
        };
        for QuadPattern { subject, predicate, object, graph_name } in template {
            let [subject, object] = [subject, object].map(|place| match place {
                TermPattern::NamedNode(iri) => Some(to_text(iri)),
                TermPattern::Literal(literal) => Some(to_text(literal)),
                TermPattern::Variable(variable) => solution(variable).map(stored),
                TermPattern::BlankNode(node) => Some(nodes[&node].clone()),
            });
            let iri = |variable| solution(variable).filter(|text| Kind::of(text) == Kind::Iri);
            let predicate = match predicate {
                NamedNodePattern::NamedNode(iri) => Some(to_text(iri)),
                NamedNodePattern::Variable(variable) => iri(variable),
            };
            let graph = match graph_name {
                GraphNamePattern::DefaultGraph => Some(None),
                GraphNamePattern::NamedNode(iri) => Some(Some(to_text(iri))),
                GraphNamePattern::Variable(variable) => iri(variable).map(Some),
            };
            let subject = subject.filter(|text| Kind::of(text) != Kind::Literal);
            if let (Some(subject), Some(predicate), Some(object), Some(graph)) =
                (subject, predicate, object, graph)
            {
                if action == Action::Add {
                    check_terms(&[&subject, &predicate, &object, graph.as_deref().unwrap_or_default()])
                        .map_err(Error::BadQuery)?;
                }
                let is_everywhere = action == Action::Delete && graph.is_none() && !self.deletes_only_unnamed;
                let action = if is_everywhere { Action::DeleteEverywhere } else { action };
                chunk.push(action, graph.as_deref(), [&subject, &predicate, &object]);
            }
        }
        Ok(nodes)
    }

    fn clear(&mut self, target: GraphTarget) -> Result<()> {
        match &target {
            GraphTarget::NamedNode(iri) => self.chunk.clear(Some(&to_text(iri))),
            // The unnamed graph may be outside the dataset.
            GraphTarget::AllGraphs if !self.setting.has_all_graphs && !self.closure.holds_any_in(None)? => {}
            GraphTarget::DefaultGraph | GraphTarget::AllGraphs => self.chunk.clear(None),
            GraphTarget::NamedGraphs => {}
        }
        if matches!(target, GraphTarget::AllGraphs | GraphTarget::NamedGraphs) {
            for graphs in self.closure.named_graphs()?.chunks(1 << 10) {
                let names = self.closure.names(View::Asserted, graphs.to_vec())?;
                graphs.iter().for_each(|&graph| self.chunk.clear(Some(names.one(graph))));
                self.flush_if_full()?;
            }
        }
        Ok(())
    }

    fn flush_if_full(&mut self) -> Result<()> {
        if self.chunk.bytes() >= CHUNK_BYTES { self.flush() } else { Ok(()) }
    }

    pub fn flush(&mut self) -> Result<()> {
        let chunk = take(&mut self.chunk).finish();
        if chunk.is_empty() { Ok(()) } else { (self.take)(chunk) }
    }
}
