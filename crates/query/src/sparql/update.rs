//! SPARQL 1.1 Update: turns a request into the chunks of one batch.
//!
//! Nothing here changes a version. So each operation that reads begins a *step*, for which the caller must bring a closure
//! that has the earlier steps.

use std::collections::HashSet;
use std::time::SystemTime;

use hashbrown::HashMap;
use oxrdf::{NamedNode, TermRef};
use spargebra::GraphUpdateOperation as Operation;
use spargebra::algebra::{GraphPattern, GraphTarget, QueryDataset};
use spargebra::term::{GraphName, GraphNamePattern, GroundQuad, GroundQuadPattern, TriplePattern};
use tessera_api::BatchKind;
use tessera_rdf::{Action, Chunk, ChunkBuilder, Scope, UNNAMED_GRAPH, graph_hash, means_unnamed_graph};

use super::algebra::Subtree;
use super::budget::{Budget, Limits};
use super::chance::Made;
use super::dataset::Dataset;
use super::new_nodes::Labeller;
use super::parse::{UpdateStatement, parse_update};
use super::transfer::{
    change_only_what_differs, has_source, nodes_in_common, nodes_to_keep, resolve_unnamed_graph, target_of,
};
use super::update_rows::BatchBuilder;
use crate::error::Result;
use crate::{Closure, Error, Footprint, View};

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
    /// If so, what decides which graphs those are, apart from its own rows.
    pub deleted: Option<Footprint>,
    /// Whether it may empty a graph.
    pub clears: bool,
    /// The IRIs of the graphs that a `COPY` or `MOVE` makes equal to others.
    pub targets: Vec<String>,
    /// Whether it drops all named graphs.
    pub ends_named: bool,
    /// Whether it drops the unnamed graph with them.
    pub ends_all: bool,
    /// Whether an `INSERT DATA` has a blank node.
    pub has_blank_data: bool,
    /// Whether it calls `RAND`, `UUID`, `STRUUID` or `BNODE`.
    pub has_chance: bool,
    /// What it does to whole graphs.
    pub transfer: Option<Box<tessera_api::Transfer>>,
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
    /// Whether those are numbered in each graph. Release 0.4 numbered them through the whole step.
    pub numbers_by_graph: bool,
    /// Whether the closure is that of all graphs, and not that of a dataset.
    pub has_all_graphs: bool,
    /// Whether a `MOVE` leaves the blank nodes of its source behind, because a release in another draft may have them too.
    pub moves_to_new_nodes: bool,
    /// The hashes of the graphs that belong to sources. A `COPY` or `MOVE` to one changes only the rows that differ.
    pub source_graphs: Vec<u64>,
    /// The IRIs that it ends if it drops all graphs, even if they hold nothing.
    pub source_iris: Vec<String>,
    /// Whether the caller names the graphs of the closure for each deletion from every graph. Those that the step itself has added to are then named for it.
    pub names_graphs: bool,
    /// What `NOW()` gives.
    pub now: SystemTime,
    /// What the earlier steps have made.
    pub made: Made,
    /// Whether none follows.
    pub is_last: bool,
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
        let deletes_everywhere =
            !self.deletes_only_unnamed && operations.iter().any(|it| !without_graph(it).is_empty());
        let deleted = deletes_everywhere
            .then(|| Footprint::of_templates(operations.iter().flat_map(|it| without_graph(it))));
        let clears =
            operations.iter().any(|it| matches!(it, Operation::Clear { .. } | Operation::Drop { .. }));
        let has_chance = operations.iter().any(
            |it| matches!(it, Operation::DeleteInsert { pattern, .. } if Subtree::Pattern(pattern).is_volatile()),
        );
        let has_blank =
            |quad: &spargebra::term::Quad| quad.subject.is_blank_node() || quad.object.is_blank_node();
        let has_blank_data = operations
            .iter()
            .any(|it| matches!(it, Operation::InsertData { data } if data.iter().any(has_blank)));
        let transfer = super::whole_graphs::transfer_of(self, &statements);
        Ok(Outline {
            transfer,
            kind,
            graph,
            reads,
            deletes_everywhere,
            deleted,
            clears,
            targets: statements.iter().filter_map(target_of).map(str::to_owned).collect(),
            ends_named: operations.iter().copied().any(ends_named),
            ends_all: operations.iter().any(|it| matches!(it, Operation::Clear { graph, .. } | Operation::Drop { graph, .. } if *graph == GraphTarget::AllGraphs)),
            has_blank_data,
            has_chance,
            steps,
        })
    }

    /// Hands `take` the chunks of one step. After an error they are no batch.
    ///
    /// Gives a digest of the solutions that it adds triples for, in any order and without the values of chance. Two evaluations with the same
    /// digest add the same triples, but for those values and the labels of new blank nodes. There is none if that cannot be told.
    pub fn changes(
        self,
        setting @ &Step { number: step, ref scope, has_all_graphs, .. }: &Step,
        closure: &Closure,
        limits: Limits,
        take: &mut dyn FnMut(Chunk) -> Result<()>,
    ) -> Result<(Option<u64>, Made)> {
        let (budget, closure) = (&Budget::new(limits), &closure.within(limits.memory_bytes));
        let mut batch = BatchBuilder {
            closure,
            budget,
            scope,
            setting,
            made: (!setting.is_last).then(|| setting.made.clone()),
            digest: Some(0),
            deletes_only_unnamed: self.deletes_only_unnamed,
            labeller: Labeller::new(setting, self.text),
            kept: None,
            left_alone: Default::default(),
            added_to: HashMap::new(),
            chunk: ChunkBuilder::default(),
            take,
        };
        let mut its_step = 0;
        let is_own = |(position, statement): (usize, UpdateStatement)| {
            its_step += usize::from(position > 0 && reads(&statement));
            (its_step == step).then_some(statement)
        };
        let statements = Vec::from_iter(self.parse()?.into_iter().enumerate().filter_map(is_own));
        // Only the first statement of a step reads, so the text has all that is deleted after an addition.
        for operation in
            statements.iter().skip(1).flat_map(|it| &it.operations).filter(|_| setting.names_graphs)
        {
            batch.expect_deletion(operation);
        }
        for mut statement in statements {
            if statement.copies && !has_source(&statement, closure)? {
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
            batch.left_alone.clear();
            if target_of(&statement).is_some_and(|it| setting.source_graphs.contains(&graph_hash(it))) {
                if has_all_graphs {
                    batch.left_alone = nodes_in_common(&statement, closure, limits.memory_bytes / 2)?;
                }
                change_only_what_differs(&mut statement);
            } else if statement.copies && has_all_graphs {
                batch.kept =
                    nodes_to_keep(&statement, closure, setting.moves_to_new_nodes, limits.memory_bytes / 2)?;
            }
            let mut operations = statement.operations.into_iter().peekable();
            // The target of a `COPY` or `MOVE` is only edited.
            if let Some(Operation::Drop { graph, .. }) =
                operations.next_if(|it| statement.copies && matches!(it, Operation::Drop { .. }))
            {
                batch.empty(Action::Clear, &graph)?;
            }
            for operation in operations {
                batch.apply(operation, self.view, given.as_ref(), statement.base_iri.clone())?;
            }
        }
        batch.flush()?;
        if let Some(made) = &mut batch.made {
            made.numbering = batch.labeller.numbering;
        }
        Ok((batch.digest, batch.made.unwrap_or_default()))
    }

    fn parse(self) -> Result<Vec<UpdateStatement>> {
        let refuse = |why: &str| Err(Error::BadQuery(why.to_owned()));
        let (mut statements, mut labels) = (parse_update(self.text, self.base_iri)?, HashSet::new());
        for statement in statements.iter_mut().filter(|statement| statement.copies) {
            resolve_unnamed_graph(statement);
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

/// The triples that an `operation` deletes without naming a graph, each with the pattern whose solutions fill it in.
fn without_graph(operation: &Operation) -> Vec<(TriplePattern, Option<&GraphPattern>)> {
    match operation {
        Operation::DeleteData { data } => {
            let quads = data.iter().filter(|it| it.graph_name == GraphName::DefaultGraph).cloned();
            let triple = |it: GroundQuad| TriplePattern {
                subject: it.subject.into(),
                predicate: it.predicate.into(),
                object: oxrdf::Term::from(it.object).into(),
            };
            quads.map(|it| (triple(it), None)).collect()
        }
        Operation::DeleteInsert { delete, pattern, .. } => {
            let quads = delete.iter().filter(|it| it.graph_name == GraphNamePattern::DefaultGraph).cloned();
            let triple = |it: GroundQuadPattern| TriplePattern {
                subject: it.subject.into(),
                predicate: it.predicate,
                object: it.object.into(),
            };
            quads.map(|it| (triple(it), Some(&**pattern))).collect()
        }
        _ => Vec::new(),
    }
}

fn ends_named(operation: &Operation) -> bool {
    matches!(operation, Operation::Clear { graph, .. } | Operation::Drop { graph, .. } if matches!(graph, GraphTarget::AllGraphs | GraphTarget::NamedGraphs))
}

fn reads(statement: &UpdateStatement) -> bool {
    statement.operations.iter().any(|it| ends_named(it) || matches!(it, Operation::DeleteInsert { .. }))
}
