//! The part of a chunk that concerns some graphs.

use crate::{Action, Chunk, ChunkBuilder, Interner, Operation};

impl Chunk {
    /// The IRI of a graph that [`Chunk::changes`] gave.
    pub fn graph_iri(&self, graph: Option<u32>) -> std::borrow::Cow<'_, str> {
        crate::graph_iri(self.graph(graph))
    }

    /// Leaves out the rows of the graphs that are not `wanted`, with their terms. Deletions from every graph stay.
    #[must_use]
    pub fn only_in(self, wanted: impl Fn(&str) -> bool) -> Self {
        let stays = |action, graph| action == Action::DeleteEverywhere || wanted(&self.graph_iri(graph));
        if self.changes().all(|(action, graph, _)| stays(action, graph)) {
            return self;
        }
        let mut part = ChunkBuilder::default();
        for (action, graph, triples) in self.changes().filter(|(action, graph, _)| stays(*action, *graph)) {
            if action.empties() {
                part.empty(action, self.graph(graph));
            }
            for triple in triples {
                part.push(action, self.graph(graph), triple.map(|at| self.terms.get(at as usize)));
            }
        }
        part.finish()
    }

    /// [That part](Self::only_in) without its deletions from every graph and their terms, and then those deletions, if there are any.
    /// Each operation has the same place in both, and does nothing in one of them.
    pub fn split_for(self, wanted: impl Fn(&str) -> bool) -> (Self, Option<Self>) {
        let mut part = self.only_in(wanted);
        if !part
            .changes()
            .any(|(action, _, triples)| action == Action::DeleteEverywhere && !triples.is_empty())
        {
            return (part, None);
        }
        let mut deletions = part.clone();
        deletions.retain(|action, _| action == Action::DeleteEverywhere);
        for operation in &mut deletions.operations {
            *operation = Operation { action: Action::DeleteEverywhere, graph: None, ..*operation };
        }
        part.retain(|action, _| action != Action::DeleteEverywhere);
        let (mut used, graphs) =
            (Interner::default(), part.operations.iter_mut().flat_map(|it| &mut it.graph));
        for position in part.triples.as_flattened_mut().iter_mut().chain(graphs) {
            *position = used.intern(part.terms.get(*position as usize));
        }
        (Self { terms: used.terms().clone(), ..part }, Some(deletions))
    }

    /// Leaves out the rows that do not `stay`. All terms and operations remain.
    pub fn retain(&mut self, stays: impl Fn(Action, [u32; 3]) -> bool) {
        let (mut triples, mut counts) = (Vec::new(), Vec::new());
        for (action, _, rows) in self.changes() {
            let before = triples.len();
            triples.extend(rows.iter().filter(|row| stays(action, **row)));
            counts.push((triples.len() - before) as u32);
        }
        self.operations.iter_mut().zip(counts).for_each(|(operation, count)| operation.triples = count);
        self.triples = triples;
    }
}
