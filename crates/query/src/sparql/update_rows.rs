//! Turns the operations of an update into rows, in the order in which they take effect.

use std::mem::take;

use hashbrown::{HashMap, HashSet};
use indexmap::IndexMap;
use oxrdf::{BlankNode, Term};
use spargebra::GraphUpdateOperation as Operation;
use spargebra::algebra::{GraphTarget, QueryDataset};
use spargebra::term::{GraphNamePattern, GroundQuad, NamedNodePattern, Quad, QuadPattern, TermPattern};
use tessera_rdf::{
    Action, Chunk, ChunkBuilder, IdentityHash, Kind, Numbering, Relabelling, Scope, check_terms, to_text,
};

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
fn node_of_query(scope: &Scope, term: &[u8]) -> Option<Vec<u8>> {
    let label = term.strip_prefix(b"_:").filter(|label| !Scope::is_stored_label(label))?;
    Some(scope.label(&[b"q", label].concat()))
}

fn blank_nodes(quad: &QuadPattern) -> impl Iterator<Item = &BlankNode> {
    [&quad.subject, &quad.object].into_iter().filter_map(|place| match place {
        TermPattern::BlankNode(node) => Some(node),
        _ => None,
    })
}

/// The quads that an operation adds or deletes.
struct Template<'t> {
    quads: &'t [QuadPattern],
    /// For each blank node its graph, unless it has several. `None` for data, which no `WHERE` repeats.
    sole_graphs: Option<HashMap<&'t BlankNode, Option<&'t GraphNamePattern>>>,
}

impl<'t> Template<'t> {
    fn for_solutions(quads: &'t [QuadPattern]) -> Self {
        let mut graphs = HashMap::new();
        for quad @ QuadPattern { graph_name, .. } in quads {
            for node in blank_nodes(quad) {
                graphs.entry(node).or_insert(Some(graph_name)).take_if(|it| *it != graph_name);
            }
        }
        Self { quads, sole_graphs: Some(graphs) }
    }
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
    /// Numbering the new blank nodes makes a repeated request give the same content.
    pub numbering: Numbering,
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
        self.instantiate(action, &Template { quads: &template, sole_graphs: None }, &|_| None, &mut chunk)?;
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
        let makes_nodes = insert.iter().flat_map(blank_nodes).next().is_some();
        let [delete, insert] = &[delete, insert].map(Template::for_solutions);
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
                    let drawn = deciding
                        .drawn(&solution)
                        .map(|text| node_of_query(self.scope, &text).unwrap_or(text));
                    made.note(hash, drawn.chain(nodes.into_values()));
                }
                if additions.bytes() >= CHUNK_BYTES && delete.quads.is_empty() {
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

    /// The text for a `node` of `template` that is first put into `graph`. It must not tell of a graph that its reader cannot see.
    /// So each graph has its own numbers, and only a node that may be in several goes by its label.
    fn new_node(&mut self, node: &BlankNode, graph: Option<&[u8]>, template: &Template) -> Vec<u8> {
        let step = self.setting.number;
        let mut number_in = |series: Option<&[u8]>| match self.numbering.take(series, 1) {
            (0, number) => (number + 1).to_string(),
            (series, number) => format!("g{series:x}n{}", number + 1),
        };
        let is_labelled = node.as_ref().unique_id().is_none() || self.hex_labels.contains(node.as_str());
        let label = match &template.sole_graphs {
            _ if !self.setting.numbers_by_graph && step == 0 => number_in(None),
            _ if !self.setting.numbers_by_graph => format!("s{step}x{}", number_in(None)),
            // No other data of the request may have that label.
            None if is_labelled => format!("d{:x}", IdentityHash::of(&[node.as_str().as_bytes()])),
            Some(graphs) if graphs[&node].is_none() => number_in(Some(format!("{step}{node}").as_bytes())),
            _ => number_in(graph),
        };
        self.scope.label(label.as_bytes())
    }

    /// Puts in `chunk` the quads that `template` makes of `solution`, but for those with a term missing or in the wrong place.
    fn instantiate<'t>(
        &mut self,
        action: Action,
        template: &Template<'t>,
        solution: Solution,
        chunk: &mut ChunkBuilder,
    ) -> Result<NewNodes<'t>> {
        let mut nodes = NewNodes::new();
        // Release 0.4 also gave a number to a node that came into no quad.
        if !self.setting.numbers_by_graph {
            for node in template.quads.iter().flat_map(blank_nodes) {
                nodes.entry(node).or_insert_with(|| self.new_node(node, None, template));
            }
        }
        for quad @ QuadPattern { predicate, graph_name, .. } in template.quads {
            let kept = self.kept.as_ref().filter(|_| action == Action::Add);
            let stored = |text: Vec<u8>| {
                node_of_query(self.scope, &text).or_else(|| kept?.moved(&text, self.scope)).unwrap_or(text)
            };
            let [subject, object] = [&quad.subject, &quad.object].map(|place| match place {
                TermPattern::NamedNode(iri) => Some(to_text(iri)),
                TermPattern::Literal(literal) => Some(to_text(literal)),
                TermPattern::Variable(variable) => solution(variable).map(stored),
                // It is made below, if the quad is.
                TermPattern::BlankNode(_) => Some(b"_:".to_vec()),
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
            if let (Some(mut subject), Some(predicate), Some(mut object), Some(graph)) =
                (subject, predicate, object, graph)
            {
                for (text, place) in [(&mut subject, &quad.subject), (&mut object, &quad.object)] {
                    if let TermPattern::BlankNode(node) = place {
                        let new = || self.new_node(node, graph.as_deref(), template);
                        text.clone_from(nodes.entry(node).or_insert_with(new));
                    }
                }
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
