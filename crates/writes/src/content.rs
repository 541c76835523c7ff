//! A request's rows, where what is saved depends on all of them. A row is always known by its triple together with its graph.

use std::sync::Arc;

use hashbrown::HashMap;
use tessera_rdf::{Action, Chunk, Relabelling, Structures, graph_hash};

use crate::masks::TripleHasher;
use crate::removals::filtered;

/// What a row takes in the table of one comparison, with the room for that to grow.
const ROW_BYTES: usize = 80;

/// The hashes of a graph and of a triple.
type Row = (u64, u128);

/// Those rows, in memory.
#[derive(Default)]
pub struct Content {
    chunks: Vec<Chunk>,
    bytes: usize,
    digest: u128,
}

/// A graph has more triples with blank nodes than there is memory to compare.
pub struct TooManyBlankNodes;

/// One for each row of a `chunk`, in order.
fn rows_of(key: u64, chunk: &Chunk) -> Vec<Row> {
    let (hasher, mut rows) = (TripleHasher::new(key, chunk), Vec::new());
    for (_, graph, triples) in chunk.changes() {
        let graph = graph_hash(&chunk.graph_iri(graph));
        rows.extend(triples.iter().map(|&it| (graph, hasher.whole(it))));
    }
    rows
}

/// The rows of a `chunk` that `stay`, which is asked in their order.
fn only(key: u64, chunk: Chunk, mut stays: impl FnMut(Row) -> bool) -> Chunk {
    let mut rows = rows_of(key, &chunk).into_iter();
    filtered(&chunk, |_, _| stays(rows.next().expect("one for each row"))).unwrap_or(chunk)
}

fn bytes_of(chunk: &Chunk) -> usize {
    chunk.terms.text_bytes() + ROW_BYTES * chunk.triples.len()
}

impl Content {
    /// Takes the next `chunk`.
    pub fn push(&mut self, chunk: Chunk) {
        self.digest = rows_of(0, &chunk).iter().fold(self.digest, |sum, it| sum.wrapping_add(it.1));
        self.bytes += bytes_of(&chunk);
        self.chunks.push(chunk);
    }

    /// Tells a retry from other content for the same graph.
    pub fn digest(&self) -> u128 {
        self.digest
    }

    /// Roughly the memory that it takes during a comparison.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Only the last row for each quad, so that their order no longer matters. With a random `key`, nobody can prepare two that have the same hash.
    pub fn last_rows(self, key: u64) -> Vec<Chunk> {
        let mut later_rows = HashMap::<Row, usize>::new();
        self.chunks
            .iter()
            .flat_map(|it| rows_of(key, it))
            .for_each(|it| *later_rows.entry(it).or_default() += 1);
        let mut is_last = |row| {
            let count = later_rows.get_mut(&row).expect("it was counted");
            *count -= 1;
            *count == 0
        };
        self.chunks.into_iter().map(|it| only(key, it, &mut is_last)).filter(|it| !it.is_empty()).collect()
    }

    /// The edits that make the graph equal its additions, given the deletions of all that the graph has `held`. To add the rows that it has
    /// already would keep them there, whatever its source sends later. That goes for equal structures of blank nodes too, so up to `bytes_max`
    /// of the held rows wait to be paired. The `key` is random.
    pub fn edits<E, I: Iterator<Item = Result<Chunk, E>>>(
        self: Arc<Self>,
        (key, bytes_max): (u64, usize),
        held: I,
        error: fn(TooManyBlankNodes) -> E,
    ) -> impl Iterator<Item = Result<Chunk, E>> {
        let mut edits = Edits { content: self, key, held: held.fuse(), bytes_max, error, state: None };
        std::iter::from_fn(move || edits.next()).filter(|chunk| !chunk.as_ref().is_ok_and(Chunk::is_empty))
    }
}

/// See [`Content::edits`].
struct Edits<E, I> {
    content: Arc<Content>,
    key: u64,
    held: std::iter::Fuse<I>,
    bytes_max: usize,
    error: fn(TooManyBlankNodes) -> E,
    /// It takes long to begin, so the first call does that.
    state: Option<Comparison>,
}

#[derive(Default)]
struct Comparison {
    /// For each row of the content, whether the graph has it by now.
    is_held: HashMap<Row, bool>,
    has_blank_nodes: bool,
    /// The held rows with blank nodes, and their size.
    waiting: (Vec<Chunk>, usize),
    /// Once all held rows have come.
    pairs: Option<Relabelling>,
    added_chunks: usize,
}

impl Comparison {
    fn note(&mut self, key: u64, chunk: &Chunk) {
        self.is_held.extend(rows_of(key, chunk).into_iter().map(|it| (it, false)));
    }

    /// The rows with this `action` that change anything.
    fn changing(&mut self, key: u64, chunk: Chunk, action: Action) -> Chunk {
        only(key, chunk, |row| match self.is_held.get_mut(&row) {
            Some(is_held) => !std::mem::replace(is_held, true) && action == Action::Add,
            None => true,
        })
    }
}

impl<E, I: Iterator<Item = Result<Chunk, E>>> Edits<E, I> {
    fn next(&mut self) -> Option<Result<Chunk, E>> {
        let (key, chunks) = (self.key, &self.content.chunks);
        let state = self.state.get_or_insert_with(|| {
            let has_blank_nodes = chunks.iter().any(|it| it.added_with_blank_nodes().next().is_some());
            let mut state = Comparison { has_blank_nodes, ..Comparison::default() };
            chunks.iter().for_each(|it| state.note(key, it));
            state
        });
        if let Some(chunk) = self.held.next() {
            return Some(chunk.and_then(|chunk| {
                let Some([named, blank]) = chunk.split_off_blank().filter(|_| state.has_blank_nodes) else {
                    return Ok(state.changing(key, chunk, Action::Delete));
                };
                state.waiting.1 += bytes_of(&blank);
                state.waiting.0.push(blank);
                if state.waiting.1 > self.bytes_max {
                    return Err((self.error)(TooManyBlankNodes));
                }
                Ok(state.changing(key, named, Action::Delete))
            }));
        }
        if state.pairs.is_none() {
            let mut stored = Structures::default();
            state.waiting.0.iter().flat_map(Chunk::iter).for_each(|it| stored.add(it));
            let mut pairs = Relabelling::new(chunks, stored);
            pairs.pair();
            for chunk in chunks.iter().filter(|_| pairs.keeps_any()).filter_map(Chunk::split_off_blank) {
                state.note(key, &pairs.with_partners(&chunk[1]));
            }
            state.pairs = Some(pairs);
        }
        if let Some(chunk) = state.waiting.0.pop() {
            return Some(Ok(state.changing(key, chunk, Action::Delete)));
        }
        let chunk = state.pairs.as_ref()?.with_partners(chunks.get(state.added_chunks)?);
        state.added_chunks += 1;
        Some(Ok(state.changing(key, chunk, Action::Add)))
    }
}
