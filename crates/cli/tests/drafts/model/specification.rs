//! What whole requests mean, by plain sets. It knows nothing of bands, differences, folds or purges.
//!
//! A row is asserted if its last edit adds it, or its source's head has it and no edit masks it.

use std::collections::{BTreeMap, BTreeSet};

pub type Graph = u8;
/// A triple, or a structure of blank nodes.
pub type Thing = u8;
pub type Row = (Graph, Thing);
pub type Rows = BTreeSet<Row>;

pub const GRAPHS: Graph = 5;
pub const UNNAMED: Graph = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Source {
    OfGraph(Graph),
    OfQuads(u8),
}

/// One operation of an update, or a request to `/store`.
#[derive(Clone, Debug)]
pub enum Operation {
    Insert(Rows),
    Delete(Rows),
    /// It names no graph.
    DeleteEverywhere(Thing),
    /// The same, and its `WHERE` has another thing inserted in each of those graphs.
    Rename(Thing, Thing),
    /// `DELETE WHERE` of all of a graph.
    DeleteAll(Graph),
    Drop(Graph),
    DropAll {
        with_unnamed: bool,
    },
    Add(Graph, Graph),
    Copy(Graph, Graph),
    Move(Graph, Graph),
    Put(Graph, BTreeSet<Thing>),
}

/// What a request has come to. A withdrawal replays the others' without working them out again.
#[derive(Clone, Debug)]
pub enum Effect {
    /// Whether it adds the row.
    Edit(Row, bool),
    /// A graph without a source loses whatever it holds.
    Replace(Graph),
    End(Graph),
    EndSource(Source),
    /// With all the rows of the head, and whether it ends the edits.
    Release(Source, Rows, bool),
}

#[derive(Clone, Debug, Default)]
pub struct State {
    pub sources: BTreeSet<Source>,
    pub owners: BTreeMap<Graph, Source>,
    /// The graphs that have left a source's head, and keep their corrections.
    lacking: BTreeMap<Graph, Source>,
    pub supplied: Rows,
    edits: BTreeMap<Row, bool>,
}

pub fn in_graph(rows: &Rows, graph: Graph) -> BTreeSet<Thing> {
    rows.iter().filter(|it| it.0 == graph).map(|it| it.1).collect()
}

impl Source {
    /// Those of a release with these `rows`.
    pub fn graphs(self, rows: &Rows) -> BTreeSet<Graph> {
        match self {
            Self::OfGraph(graph) => [graph].into(),
            Self::OfQuads(_) => rows.iter().map(|it| it.0).collect(),
        }
    }
}

impl State {
    pub fn asserted(&self) -> Rows {
        self.supplied
            .iter()
            .chain(self.edits.keys())
            .filter(|it| self.edits.get(it) != Some(&false))
            .copied()
            .collect()
    }

    pub fn graphs_of(&self, source: Source) -> BTreeSet<Graph> {
        self.owners.iter().filter(|it| *it.1 == source).map(|it| *it.0).collect()
    }

    pub fn head_of(&self, source: Source) -> Rows {
        self.supplied.iter().filter(|it| self.owners.get(&it.0) == Some(&source)).copied().collect()
    }

    fn has_corrections(&self, graph: Graph) -> bool {
        self.owners.contains_key(&graph) || self.lacking.contains_key(&graph)
    }

    pub fn masks(&self, row: &Row) -> bool {
        self.edits.get(row) == Some(&false)
    }

    /// The rows that have been deleted from graphs which are no source's.
    pub fn deleted_elsewhere(&self) -> impl Iterator<Item = Row> {
        self.edits.iter().filter(|(row, adds)| !**adds && !self.has_corrections(row.0)).map(|it| *it.0)
    }

    pub fn take(&mut self, effect: &Effect) {
        match *effect {
            Effect::Edit(row, adds) => _ = self.edits.insert(row, adds),
            Effect::Replace(graph) => {
                self.edits
                    .extend(self.asserted().into_iter().filter(|it| it.0 == graph).map(|it| (it, false)));
            }
            Effect::End(graph) => {
                self.edits.retain(|row, _| row.0 != graph);
                self.supplied.retain(|row| row.0 != graph);
                self.owners.remove(&graph);
                self.lacking.remove(&graph);
                self.sources.remove(&Source::OfGraph(graph));
            }
            Effect::EndSource(source) => _ = self.sources.remove(&source),
            Effect::Release(source, ref rows, resets) => {
                let (before, now) = (self.graphs_of(source), source.graphs(rows));
                for &graph in before.union(&now) {
                    self.edits.retain(|row, _| !resets || row.0 != graph);
                    self.supplied.retain(|row| row.0 != graph);
                    self.owners.remove(&graph);
                    self.lacking.remove(&graph);
                    self.sources.remove(&Source::OfGraph(graph));
                    if now.contains(&graph) { &mut self.owners } else { &mut self.lacking }
                        .insert(graph, source);
                }
                self.supplied.extend(rows);
                self.sources.insert(source);
            }
        }
    }

    /// Carries out the `operations` in turn.
    pub fn effects_of(mut self, operations: &[Operation]) -> Vec<Effect> {
        let (mut all, before) = (Vec::new(), self.clone());
        for operation in operations {
            let effects = self.effects_of_one(operation, &before);
            effects.iter().for_each(|it| self.take(it));
            all.extend(effects);
        }
        all
    }

    /// Whether a graph has a source is judged `before` the request. One that the request has dropped since is empty, so nothing depends on that.
    fn effects_of_one(&self, operation: &Operation, before: &Self) -> Vec<Effect> {
        let held = self.asserted();
        let edits =
            |rows: &mut dyn Iterator<Item = Row>, adds| Vec::from_iter(rows.map(|it| Effect::Edit(it, adds)));
        let edit_in =
            |graph, things: &BTreeSet<Thing>, adds| edits(&mut things.iter().map(|it| (graph, *it)), adds);
        let put =
            |graph, things: &BTreeSet<Thing>| match (before.has_corrections(graph), in_graph(&held, graph)) {
                (true, old) => {
                    [edit_in(graph, &(&old - things), false), edit_in(graph, &(things - &old), true)].concat()
                }
                (false, _) if things.is_empty() => vec![Effect::End(graph)],
                (false, _) => [vec![Effect::Replace(graph)], edit_in(graph, things, true)].concat(),
            };
        let holding = |thing| held.iter().copied().filter(move |it| it.1 == thing);
        match *operation {
            Operation::Insert(ref rows) => edits(&mut rows.iter().copied(), true),
            Operation::Delete(ref rows) => edits(&mut rows.iter().copied(), false),
            Operation::DeleteEverywhere(thing) => edits(&mut holding(thing), false),
            Operation::Rename(old, new) => {
                let named = || holding(old).filter(|it| it.0 != UNNAMED);
                let deleted = edits(&mut holding(old).filter(|_| named().count() > 0), false);
                [deleted, edits(&mut named().map(|it| (it.0, new)), true)].concat()
            }
            Operation::DeleteAll(graph) => edit_in(graph, &in_graph(&held, graph), false),
            Operation::Drop(graph) => vec![Effect::End(graph)],
            Operation::DropAll { with_unnamed } => {
                let exists = |it: &Graph| before.has_corrections(*it) || !in_graph(&held, *it).is_empty();
                let graphs = (0..GRAPHS).filter(|it| if *it == UNNAMED { with_unnamed } else { exists(it) });
                let staying =
                    before.owners.get(&UNNAMED).or(before.lacking.get(&UNNAMED)).filter(|_| !with_unnamed);
                let sources = before.sources.iter().filter(|it| Some(*it) != staying);
                graphs.map(Effect::End).chain(sources.map(|it| Effect::EndSource(*it))).collect()
            }
            // They are `SILENT`.
            Operation::Add(from, _) | Operation::Copy(from, _) | Operation::Move(from, _)
                if in_graph(&held, from).is_empty() =>
            {
                Vec::new()
            }
            Operation::Add(from, to) => edit_in(to, &in_graph(&held, from), true),
            Operation::Copy(from, to) => put(to, &in_graph(&held, from)),
            Operation::Move(from, to) => [put(to, &in_graph(&held, from)), vec![Effect::End(from)]].concat(),
            Operation::Put(graph, ref things) => put(graph, things),
        }
    }
}
