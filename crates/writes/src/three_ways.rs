//! Compares the edits of some rows three ways: as a draft has seen them, as they are live, and as the draft leaves them.
//!
//! The rows are noted first. Then the batches are replayed, the live ones before the draft's, and only what those do to the noted triples is kept.
//! Releases that keep the edits take no part.

use std::collections::{BTreeSet, HashMap, HashSet};

use tessera_rdf::{Action, Band, Chunk, IdentityHash};

/// What a noted triple takes beside its text, with a few changes and the room for its table to grow.
const TRIPLE_BYTES: usize = 384;

/// The last edit of a row: whether that adds it, or else masks it.
type Edit = Option<bool>;

/// One row of a batch.
#[derive(Clone, Copy)]
struct Change {
    /// The position of its batch among those that were replayed, and its own among all rows.
    place: (usize, u64),
    /// `None` for every graph.
    graph: Option<u128>,
    edit: Edit,
    /// Whether it masks only what is asserted.
    is_wholesale: bool,
}

/// Triples, and what batches have done to them. Terms are known by 128 bits of a hash.
pub struct ThreeWays {
    seed: [u8; 8],
    triples: HashMap<u128, (String, Vec<Change>)>,
    clears: HashMap<u128, Vec<Change>>,
    graphs: HashMap<u128, String>,
    rows: u64,
    bytes: usize,
}

/// What the rows of the batches do not tell. A batch is known by its position among those that were replayed.
pub trait Sides {
    /// Whether it is the draft's.
    fn is_own(&self, batch: usize) -> bool;
    /// Whether a live one is in force.
    fn is_live(&self, batch: usize) -> bool;
    /// Whether a live one was in force, as far as the draft's batch `own` has seen.
    fn was_seen(&self, batch: usize, own: usize) -> bool;
    /// Whether the graph with this IRI has a source, live or in the draft.
    fn has_source(&self, graph: &str) -> bool;
}

/// A row that a draft would overwrite.
#[derive(Debug, PartialEq, Eq)]
pub struct RowConflict {
    /// The last of the draft's batches that writes it.
    pub batch: usize,
    /// The IRI of its graph.
    pub graph: String,
    /// As N-Triples writes it, without the full stop.
    pub triple: String,
}

impl ThreeWays {
    /// No rows yet. With a random `seed`, nobody can prepare two triples that have the same hash.
    pub fn new(seed: u64) -> Self {
        let (triples, clears, graphs) = Default::default();
        Self { seed: seed.to_le_bytes(), triples, clears, graphs, rows: 0, bytes: 0 }
    }

    /// Notes the triples of an edit's `chunk`.
    pub fn note(&mut self, chunk: &Chunk) {
        let terms = self.hashes(chunk);
        for &triple in chunk.changes().flat_map(|it| it.2) {
            self.triples.entry(hash_of(triple, &terms)).or_insert_with(|| {
                let text = triple.map(|at| chunk.terms.get(at as usize)).join(&b' ');
                self.bytes += TRIPLE_BYTES + text.len();
                (String::from_utf8_lossy(&text).into_owned(), Vec::new())
            });
        }
    }

    /// Roughly the memory that the noted triples take.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Follows the next `chunk`, which is of the batch at this position.
    pub fn replay(&mut self, (batch, band): (usize, Band), chunk: &Chunk) {
        let terms = self.hashes(chunk);
        for (action, at, triples) in chunk.changes() {
            self.rows += 1;
            let hash = at.map_or(0, |at| terms[at as usize]);
            let (place, graph) = ((batch, self.rows), (action != Action::DeleteEverywhere).then_some(hash));
            let is_wholesale = matches!(action, Action::Clear | Action::DeleteEverywhere);
            // The rows of a reset are a release's.
            let edit = (band == Band::Edit && action != Action::End).then_some(action == Action::Add);
            let (change, mut is_met) = (Change { place, graph, edit, is_wholesale }, false);
            if action.empties() {
                self.clears.entry(hash).or_default().push(change);
            }
            for &triple in triples.iter().filter(|_| band == Band::Edit) {
                if let Some((_, changes)) = self.triples.get_mut(&hash_of(triple, &terms)) {
                    changes.push(change);
                    is_met = true;
                }
            }
            if (is_met || action.empties()) && graph.is_some() {
                self.graphs.entry(hash).or_insert_with(|| chunk.graph_iri(at).into_owned());
            }
        }
    }

    /// For each noted row that the draft writes: its text, its graph's IRI, the draft's last change of it, and all its changes in order.
    fn rows<'a>(
        &'a self,
        sides: &'a impl Sides,
    ) -> impl Iterator<Item = (&'a String, &'a String, Change, Vec<Change>)> {
        self.triples.values().flat_map(move |(text, changes)| {
            // To withdraw a deletion from every graph may bring the triple back to any.
            let is_anywhere = changes
                .iter()
                .any(|it| it.graph.is_none() && !sides.is_own(it.place.0) && !sides.is_live(it.place.0));
            let cleared = self.clears.keys().copied().take_while(|_| is_anywhere);
            BTreeSet::from_iter(changes.iter().filter_map(|it| it.graph).chain(cleared))
                .into_iter()
                .filter_map(move |graph| {
                    let named = changes.iter().filter(|it| it.graph.is_none_or(|other| other == graph));
                    let mut all =
                        Vec::from_iter(named.chain(self.clears.get(&graph).into_iter().flatten()).copied());
                    all.sort_by_key(|it| it.place);
                    Some((text, &self.graphs[&graph], *all.iter().rfind(|it| sides.is_own(it.place.0))?, all))
                })
        })
    }

    /// For when only the unseen batches and the draft's have been replayed. Forgets those, and the triples in which they agree.
    /// Gives the graphs in which they do not, whose earlier batches decide.
    pub fn narrow(&mut self, sides: &impl Sides) -> BTreeSet<String> {
        let (mut texts, mut graphs) = (HashSet::new(), BTreeSet::new());
        for (text, graph, ours, all) in self.rows(sides) {
            let mut theirs = all.iter().filter(|it| !sides.is_own(it.place.0));
            if theirs.any(|it| it.edit != ours.edit || !sides.is_live(it.place.0)) {
                texts.insert(text.clone());
                graphs.insert(graph.clone());
            }
        }
        self.triples.retain(|_, (text, changes)| (changes.clear(), texts.contains(text)).1);
        self.clears.clear();
        graphs
    }

    /// A noted row whose live edit has changed since the draft saw it, and differs from the draft's. Unless all earlier batches
    /// have been replayed, so that it `has_history`, it is taken to have changed.
    pub fn conflict(&self, sides: &impl Sides, has_history: bool) -> Option<RowConflict> {
        let conflicts = self.rows(sides).filter_map(|(triple, graph, ours, all)| {
            let (batch, has_source) = (ours.place.0, sides.has_source(graph));
            let last_among = |counts: &dyn Fn(usize) -> bool| {
                let counted = all.iter().filter(|it| !sides.is_own(it.place.0) && counts(it.place.0));
                counted.fold(None, |before: Edit, it| {
                    let is_idle = it.is_wholesale && it.edit.is_some() && before.is_none() && !has_source;
                    if is_idle { None } else { it.edit }
                })
            };
            let (seen, live) =
                (last_among(&|it| sides.was_seen(it, batch)), last_among(&|it| sides.is_live(it)));
            // Without a source, nothing lies beneath a mask.
            let effect = |edit: Edit| edit.filter(|adds| *adds || has_source);
            let is_unknown =
                !has_history && all.iter().any(|it| !sides.is_own(it.place.0) && !sides.is_live(it.place.0));
            (is_unknown || ((live != seen || !has_history) && effect(live) != effect(ours.edit)))
                .then_some((batch, graph, triple))
        });
        conflicts.min().map(|(batch, graph, triple)| RowConflict {
            batch,
            graph: graph.clone(),
            triple: triple.clone(),
        })
    }

    fn hashes(&self, chunk: &Chunk) -> Vec<u128> {
        chunk.terms.iter().map(|term| IdentityHash::of(&[&self.seed, term])).collect()
    }
}

fn hash_of(triple: [u32; 3], terms: &[u128]) -> u128 {
    IdentityHash::of(&[triple.map(|at| terms[at as usize].to_le_bytes()).as_flattened()])
}
