//! Random histories of additions, replacements, patches and withdrawals, and what comes of replaying them.

use std::collections::{BTreeMap, BTreeSet};

use fastrand::Rng;
use tessera_engine::{Changeset, StampedChunks};
use tessera_rdf::{Action, Band, Chunk, ChunkBuilder};

use crate::Triple;

/// A graph's IRI as a term, or `None` for the unnamed graph.
pub type Graph = Option<String>;
/// What is asserted.
pub type Dataset = BTreeSet<(Graph, Triple)>;

/// One batch.
#[derive(Clone, Debug)]
pub struct Batch {
    /// The graph that it clears first, if it is a replacement.
    pub replaces: Option<String>,
    /// Its additions, deletions and clearings, in order. A clearing ignores its triple.
    pub rows: Vec<(Action, Graph, Triple)>,
    /// What its rows are.
    pub band: Band,
    /// Whether it has been withdrawn.
    pub is_withdrawn: bool,
}

/// A history that grows at random.
#[derive(Debug)]
pub struct History {
    /// In the order in which they take effect.
    pub batches: Vec<Batch>,
    triples: Vec<Triple>,
    graphs: Vec<Graph>,
    /// The numbers of the batches that the changesets so far have left in the closure.
    loaded: BTreeSet<usize>,
    rng: Rng,
}

impl History {
    /// An empty history, whose batches will draw on `triples`. Some of their subjects name graphs too.
    pub fn new(triples: Vec<Triple>, seed: u64) -> Self {
        let subjects = triples.iter().map(|[subject, ..]| subject).filter(|subject| subject.starts_with('<'));
        let mut graphs = vec![None, Some("<g:1>".to_owned())];
        graphs.extend(subjects.take(2).cloned().map(Some));
        Self { batches: Vec::new(), triples, graphs, loaded: BTreeSet::new(), rng: Rng::with_seed(seed) }
    }

    /// Saves a batch, or now and then withdraws one. Returns the batch's number.
    pub fn step(&mut self) -> usize {
        let (count, held) = (self.batches.len(), Vec::from_iter(self.replay()));
        let Self { batches, triples, graphs, rng, .. } = self;
        let mut additions = |rng: &mut Rng, graphs: &[Graph], most: usize| {
            let drawn = rng.usize(..=most).min(triples.len());
            rng.shuffle(triples);
            let row =
                |triple: &Triple| (Action::Add, graphs[rng.usize(..graphs.len())].clone(), triple.clone());
            Vec::from_iter(triples[..drawn].iter().map(row))
        };
        let (replaces, rows) = match rng.usize(..10) {
            0 if count > 0 => {
                let number = rng.usize(..count);
                batches[number].is_withdrawn = true;
                return number;
            }
            0..=4 => (None, additions(rng, graphs, 40)),
            5..=6 => {
                // Often it keeps all that the graph holds, so that nothing is lost.
                let (graph, kept_percent) =
                    (&graphs[rng.usize(1..graphs.len())], [0, 90, 100][rng.usize(..3)]);
                let mut rows = additions(rng, std::slice::from_ref(graph), 5);
                let kept =
                    held.into_iter().filter(|(other, _)| other == graph && rng.u8(..100) < kept_percent);
                rows.extend(kept.map(|(graph, triple)| (Action::Add, graph, triple)));
                (graph.clone(), rows)
            }
            _ => {
                let mut rows = additions(rng, graphs, 6);
                let undone =
                    rows.iter().filter(|_| rng.bool()).map(|(_, graph, it)| (graph.clone(), it.clone()));
                let mut deleted = Vec::from_iter(undone);
                let stored = rng.usize(..3);
                deleted.extend(rng.choose_multiple(held, stored));
                for (graph, triple) in deleted {
                    // It may move to another graph, or come back.
                    let next = rng.bool().then(|| graphs[rng.usize(..graphs.len())].clone());
                    rows.extend(next.map(|next| (Action::Add, next, triple.clone())));
                    rows.push((Action::Delete, graph, triple));
                }
                rng.shuffle(&mut rows);
                (None, rows)
            }
        };
        batches.push(Batch { replaces, rows, band: Band::Edit, is_withdrawn: false });
        count
    }

    /// The same with more withdrawals, and in all bands. Its edits may also delete what is not there, clear a graph on their way, and
    /// delete from every graph.
    pub fn harder_step(&mut self) {
        let count = self.batches.len();
        if count > 0 && self.rng.usize(..8) == 0 {
            self.batches[self.rng.usize(..count)].is_withdrawn = true;
        } else if self.step() != count {
        } else if self.rng.bool() {
            let batch = &mut self.batches[count];
            batch.band =
                if batch.replaces.is_some() && self.rng.u8(..3) == 0 { Band::Reset } else { Band::Release };
        } else if self.batches[count].rows.iter().any(|row| row.0 == Action::Delete) {
            let Self { batches, triples, graphs, rng, .. } = self;
            let rows = &mut batches[count].rows;
            for action in [
                Action::Delete,
                Action::Delete,
                Action::Clear,
                Action::End,
                Action::DeleteEverywhere,
                Action::DeleteEverywhere,
            ] {
                let (graph, triple) =
                    (&graphs[rng.usize(..graphs.len())], &triples[rng.usize(..triples.len())]);
                if rng.bool() {
                    let graph = graph.clone().filter(|_| action != Action::DeleteEverywhere);
                    rows.insert(rng.usize(..=rows.len()), (action, graph, triple.clone()));
                }
            }
        }
    }

    /// Saves a batch that adds every triple to some graph. Returns its number.
    pub fn add_all(&mut self) -> usize {
        let Self { triples, graphs, rng, .. } = self;
        let row = |triple: &Triple| (Action::Add, graphs[rng.usize(..graphs.len())].clone(), triple.clone());
        let rows = triples.iter().map(row).collect();
        self.patch(rows)
    }

    /// Saves a batch that takes a few triples from all their graphs. Returns its number.
    pub fn delete_some(&mut self) -> usize {
        let (held, count) = (self.replay(), self.rng.usize(1..4));
        let chosen = self.rng.choose_multiple(union(&held), count);
        let quads = held.into_iter().filter(|(_, triple)| chosen.contains(triple));
        self.patch(quads.map(|(graph, triple)| (Action::Delete, graph, triple)).collect())
    }

    /// Saves a batch that takes each triple from all its graphs if it is there, and adds it if not, with a chance of `percent`.
    pub fn flip_some(&mut self, percent: u8) {
        let (held, mut rows) = (self.replay(), Vec::new());
        let (held, Self { triples, rng, .. }) = (union(&held), &mut *self);
        for triple in triples.iter().filter(|_| rng.u8(..100) < percent) {
            let action = if held.contains(triple) { Action::DeleteEverywhere } else { Action::Add };
            rows.push((action, None, triple.clone()));
        }
        self.patch(rows);
    }

    fn patch(&mut self, rows: Vec<(Action, Graph, Triple)>) -> usize {
        self.batches.push(Batch { replaces: None, rows, band: Band::Edit, is_withdrawn: false });
        self.batches.len() - 1
    }

    /// What comes of the batches that have not been withdrawn.
    pub fn replay(&self) -> Dataset {
        let (mut supplied, mut edits) = (Dataset::new(), BTreeMap::new());
        let asserted = |supplied: &Dataset, edits: &BTreeMap<(Graph, Triple), bool>| {
            Dataset::from_iter(
                supplied.iter().chain(edits.keys()).filter(|it| edits.get(*it) != Some(&false)).cloned(),
            )
        };
        for batch in self.batches.iter().filter(|batch| !batch.is_withdrawn) {
            let clearing =
                batch.replaces.is_some().then(|| (Action::Clear, batch.replaces.clone(), Triple::default()));
            for (action, graph, triple) in clearing.into_iter().chain(batch.rows.iter().cloned()) {
                let reaches = |quad: &(Graph, Triple)| {
                    (quad.0 == graph || action == Action::DeleteEverywhere)
                        && (quad.1 == triple || action.empties())
                };
                if batch.band == Band::Reset || action == Action::End {
                    edits.retain(|quad, _| !reaches(quad));
                }
                match (batch.band, action) {
                    (Band::Edit, Action::Add | Action::Delete) => {
                        _ = edits.insert((graph, triple), action == Action::Add)
                    }
                    (Band::Edit, Action::Clear | Action::DeleteEverywhere) => edits.extend(
                        asserted(&supplied, &edits).into_iter().filter(reaches).map(|it| (it, false)),
                    ),
                    (_, Action::Add) => _ = supplied.insert((graph, triple)),
                    _ => supplied.retain(|quad| !reaches(quad)),
                }
            }
        }
        asserted(&supplied, &edits)
    }

    /// The next changeset is for a closure that has nothing.
    pub fn start_over(&mut self) {
        self.loaded.clear();
    }

    /// All that has changed since the last changeset, with no more batches loaded again than must be. The chunks are cut at random
    /// and shuffled, each with its position.
    pub fn changeset(&mut self) -> (Changeset, Vec<Chunk>) {
        let (mut changeset, mut builders) = (Changeset::default(), Vec::new());
        // For each band, the graphs that no batch has cleared since the last withdrawn one, or for edits since the last release after that.
        let mut in_doubt = BTreeSet::new();
        for (number, batch) in self.batches.iter().enumerate() {
            let clearings = batch.rows.iter().filter(|row| row.0 == Action::Clear).map(|row| &row.1);
            let cleared = clearings.chain(batch.replaces.is_some().then_some(&batch.replaces));
            let is_forgotten = self.loaded.contains(&number)
                && (batch.is_withdrawn
                    || cleared.filter(|graph| in_doubt.remove(&(batch.band, *graph))).count() > 0
                    || (!changeset.forgotten.is_empty()
                        && batch
                            .rows
                            .iter()
                            .any(|row| matches!(row.0, Action::DeleteEverywhere | Action::End))));
            if is_forgotten {
                self.loaded.remove(&number);
                changeset.forgotten.push(number as u64);
            }
            for band in [Band::Edit, Band::Release, Band::Reset] {
                let follows_release =
                    (band, batch.band) == (Band::Edit, Band::Release) && !changeset.forgotten.is_empty();
                let is_in_doubt = (is_forgotten && batch.is_withdrawn) || follows_release;
                in_doubt.extend(self.graphs.iter().filter(|_| is_in_doubt).map(|graph| (band, graph)));
            }
            if batch.is_withdrawn || !self.loaded.insert(number) {
                continue;
            }
            changeset.stamps.push(StampedChunks {
                first_chunk: builders.len() as u32,
                stamp: number as u64,
                band: batch.band,
            });
            let first = builders.push_mut(ChunkBuilder::default());
            batch.replaces.iter().for_each(|graph| first.clear(Some(graph.as_bytes())));
            for (action, graph, triple) in &batch.rows {
                builders.extend((self.rng.usize(..6) == 0).then(ChunkBuilder::default));
                let (builder, graph) =
                    (builders.last_mut().expect("one"), graph.as_deref().map(str::as_bytes));
                match action {
                    Action::Clear | Action::End => builder.empty(*action, graph),
                    _ => builder.push(*action, graph, triple.each_ref().map(String::as_bytes)),
                }
            }
        }
        let chunk = |(position, builder): (_, ChunkBuilder)| Chunk { position, ..builder.finish() };
        let mut chunks = Vec::from_iter((0..).zip(builders).map(chunk));
        self.rng.shuffle(&mut chunks);
        (changeset, chunks)
    }
}

/// The triples that some graph holds.
pub fn union(dataset: &Dataset) -> BTreeSet<Triple> {
    dataset.iter().map(|(_, triple)| triple.clone()).collect()
}
