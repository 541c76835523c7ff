//! SPARQL 1.1 Update: turns a request into the chunks of one batch.
//!
//! Nothing here changes a version. So each operation that reads begins a *step*, for which the caller must bring a closure
//! that has the earlier steps.

use std::collections::HashSet;
use std::mem::take;
use std::time::SystemTime;

use hashbrown::HashMap;
use oxrdf::{BlankNode, NamedNode, Term, TermRef};
use spargebra::GraphUpdateOperation as Operation;
use spargebra::algebra::{GraphTarget, QueryDataset};
use spargebra::term::{GraphNamePattern, GroundQuad, NamedNodePattern, Quad, QuadPattern, TermPattern};
use tessera_api::BatchKind;
use tessera_rdf::{
    Action, Chunk, ChunkBuilder, Kind, Relabelling, Scope, UNNAMED_GRAPH, check_terms, means_unnamed_graph,
    to_text,
};

use super::algebra::Subtree;
use super::budget::{Budget, Limits};
use super::chance::{Deciding, Solution, stop_clock};
use super::compile::{Purpose, compile};
use super::dataset::Dataset;
use super::evaluate::Evaluator;
use super::parse::{UpdateStatement, parse_update};
use super::plan::QueryForm;
use super::transfer::{delete_only_what_is_moved, has_source, nodes_to_keep, resolve_unnamed_graph};
use crate::error::Result;
use crate::{Closure, Error, Footprint, View};

const CHUNK_BYTES: usize = 4 << 20;

const LOAD_REFUSAL: &str =
    "LOAD is not supported, since tessera fetches nothing: send the document itself to /store or /batches";
const UNUSED_DATASET_REFUSAL: &str = "nothing was changed, as using-graph-uri and using-named-graph-uri apply only to a \
    WHERE, and this update has none. Name the graph in the update, with GRAPH";

/// A request to update.
#[derive(Clone, Copy, Debug)]
pub struct Update<'a> {
    /// Its operations in SPARQL.
    pub text: &'a str,
    /// What relative IRIs in it are relative to.
    pub base_iri: Option<&'a str>,
    /// The default graph of a `WHERE` that names none.
    pub view: View,
    /// The graphs that the request's parameters name for its `WHERE`.
    pub dataset: &'a Dataset,
    /// Whether a deletion that names no graph is from the unnamed graph alone, and not from every graph.
    pub deletes_only_unnamed: bool,
}

/// What can be told of an update without any data.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Outline {
    /// The kind of its batch.
    pub kind: BatchKind,
    /// The IRI of the graph that it empties, if it is a replacement.
    pub graph: Option<String>,
    /// What its changes depend on, if they depend on the version.
    pub reads: Option<Footprint>,
    /// Whether it may delete a triple from every graph that has it.
    pub deletes_everywhere: bool,
    /// Whether it may empty a graph.
    pub clears: bool,
    /// Whether it calls `RAND`, `UUID`, `STRUUID` or `BNODE`.
    pub has_chance: bool,
    /// How many steps it has.
    pub steps: usize,
}

/// One step of an update, and the setting in which it is evaluated.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct Step {
    /// From 0.
    pub number: usize,
    /// That of the batch's new blank nodes.
    pub scope: Scope,
    /// Whether the closure is that of all graphs, and not that of a dataset.
    pub has_all_graphs: bool,
    /// What `NOW()` gives.
    pub now: SystemTime,
}

impl Update<'_> {
    /// Also refuses whatever [`Update::changes`] would refuse in any version.
    pub fn outline(self) -> Result<Outline> {
        let statements = self.parse()?;
        let steps = 1 + statements.iter().skip(1).filter(|it| reads(it)).count();
        let reads = statements.iter().any(reads);
        let operations = Vec::from_iter(statements.iter().flat_map(|statement| &statement.operations));
        let only_adds = |operation: &&Operation| match operation {
            Operation::DeleteInsert { delete, .. } => delete.is_empty(),
            other => matches!(other, Operation::InsertData { .. } | Operation::Create { .. }),
        };
        let (kind, graph) = match operations[..] {
            [Operation::Clear { graph, .. } | Operation::Drop { graph, .. }] if !reads => {
                let iri = if let GraphTarget::NamedNode(iri) = graph { Some(iri.as_str()) } else { None };
                (BatchKind::Replace, iri.filter(|iri| !means_unnamed_graph(iri)).map(str::to_owned))
            }
            _ if operations.iter().all(only_adds) => (BatchKind::Add, None),
            _ => (BatchKind::Patch, None),
        };
        // What another change implies for a later step depends on the earlier steps too.
        let reads = reads.then(|| match &statements[0].operations[..] {
            [Operation::DeleteInsert { pattern, .. }] if steps == 1 => Footprint::of(pattern),
            _ => Footprint::everything(),
        });
        let names_no_graph = |operation: &&Operation| match operation {
            Operation::DeleteData { data } => {
                data.iter().any(|it| it.graph_name == spargebra::term::GraphName::DefaultGraph)
            }
            Operation::DeleteInsert { delete, .. } => {
                delete.iter().any(|it| it.graph_name == GraphNamePattern::DefaultGraph)
            }
            _ => false,
        };
        let deletes_everywhere = !self.deletes_only_unnamed && operations.iter().any(names_no_graph);
        let clears =
            operations.iter().any(|it| matches!(it, Operation::Clear { .. } | Operation::Drop { .. }));
        let has_chance = operations.iter().any(
            |it| matches!(it, Operation::DeleteInsert { pattern, .. } if Subtree::Pattern(pattern).is_volatile()),
        );
        Ok(Outline { kind, graph, reads, deletes_everywhere, clears, has_chance, steps })
    }

    /// Hands `take` the chunks of one step. After an error they are no batch.
    ///
    /// Gives a digest of the solutions that it adds triples for, in any order and without the values of chance. Two evaluations with the same
    /// digest add the same triples, but for those values and the labels of new blank nodes. There is none if that cannot be told.
    pub fn changes(
        self,
        &Step { number: step, ref scope, has_all_graphs, now }: &Step,
        closure: &Closure,
        limits: Limits,
        take: &mut dyn FnMut(Chunk) -> Result<()>,
    ) -> Result<Option<u64>> {
        let (budget, closure) = (&Budget::new(limits), &closure.within(limits.memory_bytes));
        let mut batch = BatchBuilder {
            closure,
            budget,
            scope,
            has_all_graphs,
            now,
            digest: Some(0),
            deletes_only_unnamed: self.deletes_only_unnamed,
            step: if step == 0 { String::new() } else { format!("s{step}x") },
            blank_nodes: 0,
            kept: None,
            chunk: ChunkBuilder::default(),
            take,
        };
        let mut its_step = 0;
        for (position, statement) in self.parse()?.into_iter().enumerate() {
            its_step += usize::from(position > 0 && reads(&statement));
            if its_step != step || statement.copies && !has_source(&statement, closure)? {
                continue;
            }
            let given = match statement.copies {
                true => {
                    Some(QueryDataset { default: vec![NamedNode::new_unchecked(UNNAMED_GRAPH)], named: None })
                }
                false => self.dataset.given(),
            };
            batch.kept = None;
            batch.digest.take_if(|_| statement.copies);
            if statement.copies && has_all_graphs {
                batch.kept = nodes_to_keep(&statement, closure, limits.memory_bytes / 2)?;
            }
            for operation in statement.operations {
                batch.apply(operation, self.view, given.as_ref(), statement.base_iri.clone())?;
            }
        }
        batch.flush().map(|()| batch.digest)
    }

    fn parse(self) -> Result<Vec<UpdateStatement>> {
        let refuse = |why: &str| Err(Error::BadQuery(why.to_owned()));
        let (mut statements, mut labels) = (parse_update(self.text, self.base_iri)?, HashSet::new());
        for statement in statements.iter_mut().filter(|statement| statement.copies) {
            resolve_unnamed_graph(statement);
            delete_only_what_is_moved(statement);
        }
        for operation in statements.iter().flat_map(|statement| &statement.operations) {
            match operation {
                Operation::Load { .. } => return refuse(LOAD_REFUSAL),
                Operation::DeleteInsert { using: Some(_), .. } if self.dataset.given().is_some() => {
                    return refuse(
                        "name the graphs of a WHERE either with WITH and USING, or with parameters",
                    );
                }
                Operation::InsertData { data } => {
                    let terms =
                        data.iter().flat_map(|quad| [quad.subject.as_ref().into(), quad.object.as_ref()]);
                    let own = HashSet::<TermRef>::from_iter(terms.filter(TermRef::is_blank_node));
                    if !own.into_iter().all(|label| labels.insert(label)) {
                        return refuse("two operations must not use the same label for a blank node");
                    }
                }
                _ => {}
            }
        }
        let has_where = |it: &UpdateStatement| {
            !it.copies && it.operations.iter().any(|it| matches!(it, Operation::DeleteInsert { .. }))
        };
        if self.dataset.given().is_some() && !statements.iter().any(has_where) {
            return refuse(UNUSED_DATASET_REFUSAL);
        }
        Ok(statements)
    }
}

fn reads(statement: &UpdateStatement) -> bool {
    statement.operations.iter().any(|operation| match operation {
        Operation::Clear { graph, .. } | Operation::Drop { graph, .. } => {
            matches!(graph, GraphTarget::AllGraphs | GraphTarget::NamedGraphs)
        }
        other => matches!(other, Operation::DeleteInsert { .. }),
    })
}

/// A batch in the making.
struct BatchBuilder<'a> {
    closure: &'a Closure,
    budget: &'a Budget<'a>,
    scope: &'a Scope,
    has_all_graphs: bool,
    now: SystemTime,
    digest: Option<u64>,
    deletes_only_unnamed: bool,
    /// Sets the labels of this step's blank nodes apart.
    step: String,
    /// How many have been made. Numbering them makes a repeated request give the same content.
    blank_nodes: u64,
    /// During a `MOVE`, the nodes of its target that are added in the place of its source's.
    kept: Option<Relabelling>,
    chunk: ChunkBuilder,
    take: &'a mut dyn FnMut(Chunk) -> Result<()>,
}

impl BatchBuilder<'_> {
    fn apply(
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
                stop_clock(&mut pattern, self.now);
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
            self.digest = self.digest.zip(deciding).and_then(|(sum, deciding)| {
                Some(sum.wrapping_add(deciding.hash(&solution, self.scope)?.wrapping_mul(row.count)))
            });
            let mut deletions = take(&mut self.chunk);
            self.instantiate(Action::Delete, delete, &solution, &mut deletions)?;
            self.chunk = deletions;
            self.flush_if_full()?;
            for _ in 0..if makes_nodes { row.count } else { 1 } {
                self.budget.tick()?;
                self.instantiate(Action::Add, insert, &solution, &mut additions)?;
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

    /// Puts in `chunk` the quads that `template` makes of `solution`, but for those with a term missing or in the wrong place.
    fn instantiate(
        &mut self,
        action: Action,
        template: &[QuadPattern],
        solution: Solution,
        chunk: &mut ChunkBuilder,
    ) -> Result<()> {
        let mut nodes = HashMap::<&BlankNode, Vec<u8>>::new();
        let kept = self.kept.as_ref().filter(|_| action == Action::Add);
        // A node that the query has made, with BNODE, becomes one of this batch.
        let stored = |text: Vec<u8>| match text.strip_prefix(b"_:") {
            Some(label) if !Scope::is_stored_label(label) => {
                self.scope.label(&[self.step.as_bytes(), b"q", label].concat())
            }
            _ => kept.and_then(|it| it.partner(&text)).map_or(text, <[u8]>::to_vec),
        };
        for QuadPattern { subject, predicate, object, graph_name } in template {
            let [subject, object] = [subject, object].map(|place| match place {
                TermPattern::NamedNode(iri) => Some(to_text(iri)),
                TermPattern::Literal(literal) => Some(to_text(literal)),
                TermPattern::Variable(variable) => solution(variable).map(stored),
                TermPattern::BlankNode(node) => {
                    let text = nodes.entry(node).or_insert_with(|| {
                        self.blank_nodes += 1;
                        self.scope.label(format!("{}{}", self.step, self.blank_nodes).as_bytes())
                    });
                    Some(text.clone())
                }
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
        Ok(())
    }

    fn clear(&mut self, target: GraphTarget) -> Result<()> {
        match &target {
            GraphTarget::NamedNode(iri) => self.chunk.clear(Some(&to_text(iri))),
            // The unnamed graph may be outside the dataset.
            GraphTarget::AllGraphs if !self.has_all_graphs && !self.closure.holds_any_in(None)? => {}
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

    fn flush(&mut self) -> Result<()> {
        let chunk = take(&mut self.chunk).finish();
        if chunk.is_empty() { Ok(()) } else { (self.take)(chunk) }
    }
}
