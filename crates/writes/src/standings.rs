//! What the batches do to some triples, in each graph. The triples are named first, and then the batches are replayed in their order.

use hashbrown::{HashMap, HashSet};
use indexmap::IndexMap;
use tessera_rdf::{Action, Band, Chunk, Standing, graph_hash};

use crate::masks::TripleHasher;

/// The triples that are followed, and what has become of them.
#[derive(Clone, Debug)]
pub struct Standings {
    key: u64,
    /// The hashes of the graphs that matter, unless all do.
    wanted: Option<HashSet<u64>>,
    /// Only the triples whose short hash leaves the first number when it is divided by the second.
    share: (u32, u32),
    shorts: HashSet<u32>,
    triples: HashMap<u128, Vec<Quad>>,
    /// By their IRIs.
    graphs: IndexMap<String, Graph>,
    has_whole_graphs: bool,
}

#[derive(Clone, Debug, Default)]
struct Graph {
    /// Whether all its triples are followed.
    is_whole: bool,
    /// Each with the number of its batch.
    clearings: Vec<(Band, Action, u64)>,
}

#[derive(Clone, Copy, Debug)]
struct Quad {
    graph: usize,
    /// How many clearings of its graph it has been through.
    clearings: usize,
    standing: Standing,
    /// The number of the batch that has its last edit.
    edited_by: u64,
}

impl Quad {
    fn take(&mut self, band: Band, action: Action, batch: u64) {
        let before = self.standing;
        self.standing = before.after(band, action);
        if self.standing.edit != before.edit || (band, action) == (Band::Edit, Action::Delete) {
            self.edited_by = batch;
        }
    }

    fn cleared(mut self, graphs: &IndexMap<String, Graph>) -> Self {
        let clearings = &graphs[self.graph].clearings;
        clearings[self.clearings..].iter().for_each(|&(band, action, batch)| self.take(band, action, batch));
        Self { clearings: clearings.len(), ..self }
    }
}

impl Standings {
    /// What a followed triple takes, with the room for its tables to grow.
    pub const TRIPLE_BYTES: usize = 256;

    /// None yet, in all graphs. With a random `key`, nobody can prepare two triples that have the same hash.
    pub fn new(key: u64) -> Self {
        let (shorts, triples, graphs) = Default::default();
        Self { key, wanted: None, share: (0, 1), shorts, triples, graphs, has_whole_graphs: false }
    }

    /// Has it follow triples only in the `graphs` with these hashes, and in those that earlier calls have named.
    pub fn only_in(&mut self, graphs: impl IntoIterator<Item = u64>) {
        self.wanted.get_or_insert_default().extend(graphs);
    }

    /// Has it follow only one of so many equal `shares` of all triples.
    pub fn only_share(&mut self, share: u32, shares: u32) {
        self.share = (share, shares);
    }

    /// Follows what the rows of `chunk` with some `actions` reach. For a clearing, that is the whole graph.
    pub fn follow(&mut self, chunk: &Chunk, actions: impl Fn(Action) -> bool) {
        let hasher = TripleHasher::new(self.key, chunk);
        for (action, graph, triples) in chunk.changes().filter(|it| actions(it.0)) {
            if action != Action::DeleteEverywhere {
                let Some(graph) = self.graph(chunk, graph) else { continue };
                self.graphs[graph].is_whole |= action == Action::Clear;
                self.has_whole_graphs |= action == Action::Clear;
            }
            triples.iter().for_each(|&triple| self.follow_triple(&hasher, triple));
        }
    }

    fn follow_triple(&mut self, hasher: &TripleHasher, triple: [u32; 3]) {
        let short = hasher.short(triple);
        if short % self.share.1 == self.share.0 {
            self.shorts.insert(short);
            self.triples.entry(hasher.whole(triple)).or_default();
        }
    }

    /// The place of a graph of `chunk`, if it matters.
    fn graph(&mut self, chunk: &Chunk, graph: Option<u32>) -> Option<usize> {
        let iri = chunk.graph_iri(graph);
        self.wanted.as_ref().is_none_or(|it| it.contains(&graph_hash(&iri))).then_some(())?;
        let known = self.graphs.get_index_of(&*iri);
        Some(known.unwrap_or_else(|| self.graphs.insert_full(iri.into_owned(), Graph::default()).0))
    }

    /// Whether nothing is followed.
    pub fn is_empty(&self) -> bool {
        self.triples.is_empty() && !self.has_whole_graphs
    }

    /// Takes the next chunk in the order of the batches. The caller numbers its `batch`.
    pub fn replay(&mut self, chunk: &Chunk, band: Band, batch: u64) {
        let hasher = TripleHasher::new(self.key, chunk);
        for (action, named, triples) in chunk.changes() {
            let is_needed = action.empties() || self.has_whole_graphs;
            let mut graph = is_needed.then(|| self.graph(chunk, named));
            if let (true, Some(Some(graph))) = (action.empties(), graph) {
                self.graphs[graph].clearings.push((band, action, batch));
            }
            let is_whole = graph.flatten().is_some_and(|it| self.graphs[it].is_whole);
            for &triple in triples {
                if is_whole {
                    self.follow_triple(&hasher, triple);
                }
                if !self.shorts.contains(&hasher.short(triple)) {
                    continue;
                }
                let graph = *graph.get_or_insert_with(|| self.graph(chunk, named));
                let Some(quads) = self.triples.get_mut(&hasher.whole(triple)) else { continue };
                let reached = match (action, graph) {
                    (Action::DeleteEverywhere, _) => 0..quads.len(),
                    (_, None) => continue,
                    (_, Some(graph)) => {
                        let at = quads.partition_point(|it| it.graph < graph);
                        if quads.get(at).is_none_or(|it| it.graph != graph) {
                            let clearings = self.graphs[graph].clearings.len();
                            quads.insert(
                                at,
                                Quad { graph, clearings, standing: Standing::default(), edited_by: 0 },
                            );
                        }
                        at..at + 1
                    }
                };
                for quad in &mut quads[reached] {
                    *quad = quad.cleared(&self.graphs);
                    quad.take(band, action, batch);
                }
            }
        }
    }

    /// The IRI of each graph in which a batch has reached the followed `triple` with this hash, and its standing there.
    pub(crate) fn of(&self, triple: u128) -> impl Iterator<Item = (&str, Standing)> {
        let quads = self.triples.get(&triple).into_iter().flatten();
        quads.map(|quad| (self.iri_of(quad), quad.cleared(&self.graphs).standing))
    }

    fn iri_of(&self, quad: &Quad) -> &str {
        self.graphs.get_index(quad.graph).expect("no graph is removed").0
    }

    pub(crate) fn hasher<'a>(&self, chunk: &'a Chunk) -> TripleHasher<'a> {
        TripleHasher::new(self.key, chunk)
    }

    /// For each quad that is masked: the number of the batch that masks it, the hash of its graph, and that of its triple.
    pub fn masks(&self) -> impl Iterator<Item = (u64, u64, u128)> {
        let quads = self.triples.iter().flat_map(|(&triple, quads)| quads.iter().map(move |it| (triple, it)));
        quads
            .map(|(triple, quad)| (triple, quad.cleared(&self.graphs)))
            .filter(|(_, quad)| quad.standing.edit == Some(false))
            .map(|(triple, quad)| (quad.edited_by, graph_hash(self.iri_of(&quad)), triple))
    }

    /// The numbers of the batches that have added a followed quad, and have the last word on it.
    pub fn adders(&self) -> impl Iterator<Item = u64> {
        let quads = self.triples.values().flatten().map(|it| it.cleared(&self.graphs));
        quads.filter(|it| it.standing.edit == Some(true)).map(|it| it.edited_by)
    }

    /// A followed chunk without the deletions of triples that no graph holds. `None` if that is the whole chunk.
    pub fn without_idle_deletions(&self, chunk: &Chunk) -> Option<Chunk> {
        let hasher = self.hasher(chunk);
        crate::removals::filtered(chunk, |(_, action, _), triple| {
            action == Action::Add || self.of(hasher.whole(triple)).any(|(_, it)| it.is_asserted())
        })
    }

    /// Adds those deletions to the `masks`.
    pub fn note_idle_deletions(&self, chunk: &Chunk, masks: &mut crate::Masks) {
        let hasher = self.hasher(chunk);
        for (action, graph, triples) in chunk.changes().filter(|it| it.0 != Action::Add) {
            let graph = match action {
                Action::DeleteEverywhere => crate::masks::EVERY_GRAPH,
                _ => graph_hash(&chunk.graph_iri(graph)),
            };
            let hashes = triples.iter().map(|&it| hasher.whole(it));
            let idle = hashes.filter(|&it| !self.of(it).any(|(_, standing)| standing.is_asserted()));
            idle.for_each(|it| masks.insert(self.key, graph, it));
        }
    }

    /// Roughly the memory that it takes.
    pub fn bytes(&self) -> usize {
        Self::TRIPLE_BYTES * self.triples.len()
    }
}
