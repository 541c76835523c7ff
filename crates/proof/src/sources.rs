//! Finds the chunks that asserted triples came from. A [`ChunkSummary`] rules out nearly all, and the text decides.

use std::collections::BTreeSet;
use std::path::Path;

use hashbrown::{HashMap, HashSet};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tessera_rdf::{Action, Band, Chunk, Standing, term_hash};
use tessera_store::{Entry, Error, Id, Reader, SortedRun, guarded};
use xxhash_rust::xxh3::xxh3_64;

use crate::proof::Fact;

/// Among 3 billion triples, one fact in 400 then has some chunk read in vain. A summary takes 4 bytes a triple.
const SUMMARY_BITS: u32 = 40;
/// A smaller summary is not worth a file.
const SPILLED_BYTES_MIN: u64 = 16 << 10;
const GRAPH_KEY_BYTES_MAX: usize = 256;

/// The hash of a triple, from the [`term_hash`]es of its terms.
pub(crate) fn line_hash(terms: [u64; 3]) -> u64 {
    xxh3_64(terms.map(u64::to_le_bytes).as_flattened())
}

fn summary_entry(terms: [u64; 3]) -> Entry {
    Entry::new(Id::MIN, Id::from_bits(line_hash(terms) >> (u64::BITS - SUMMARY_BITS)), Id::MIN)
}

/// Part of the hash of each triple of one chunk, in order.
pub struct ChunkSummary {
    hashes: SortedRun,
    /// Whether the chunk clears a graph, which may bear on any triple.
    clears: bool,
}

impl ChunkSummary {
    /// The summary of `chunk`, kept in a nameless file in `scratch`.
    pub fn of(chunk: &Chunk, scratch: &Path) -> Result<Self, Error> {
        let hashes = Vec::from_iter(chunk.terms.iter().map(term_hash));
        let mut entries = Vec::from_iter(
            chunk.triples.iter().map(|triple| summary_entry(triple.map(|term| hashes[term as usize]))),
        );
        entries.sort_unstable();
        entries.dedup();
        let mut run = SortedRun::from_iter(entries);
        if run.memory_bytes() >= SPILLED_BYTES_MIN {
            run.spill(scratch)?;
        }
        Ok(Self { hashes: run, clears: chunk.changes().any(|(action, ..)| action.empties()) })
    }
}

/// Finds which of some facts a chunk has.
pub struct WantedFacts {
    terms: HashMap<Vec<u8>, usize>,
    facts: HashMap<[usize; 3], usize>,
    /// Their entries in a summary, in order, each with its position.
    entries: Vec<(Entry, usize)>,
    /// The [`graph_key`]s of the graphs that matter, unless all do.
    graphs: Option<HashSet<Option<Vec<u8>>>>,
}

impl WantedFacts {
    /// Prepares to look for `facts`, which must not repeat.
    pub fn new(facts: &[Fact]) -> Self {
        let entry = |fact: &Fact| summary_entry(fact.each_ref().map(|term| term_hash(term.as_bytes())));
        let mut entries = Vec::from_iter(facts.iter().map(entry).zip(0..));
        entries.sort_unstable();
        let terms: HashMap<_, _> =
            facts.as_flattened().iter().map(|term| term.clone().into_bytes()).zip(0..).collect();
        let facts =
            facts.iter().map(|fact| fact.each_ref().map(|term| terms[term.as_bytes()])).zip(0..).collect();
        Self { terms, facts, entries, graphs: None }
    }

    /// Looks only in the `graphs` with these names, of which `None` is the unnamed one. A fact may be in millions of others.
    #[must_use]
    pub fn only_in(self, graphs: &[Option<String>]) -> Self {
        let keys = graphs.iter().map(|graph| graph.as_ref().map(|name| graph_key(name.as_bytes())));
        Self { graphs: Some(keys.collect()), ..self }
    }

    /// The positions among the wanted facts of all that the chunk of `summary` bears on, and very few others.
    pub fn perhaps_within(&self, summary: &ChunkSummary) -> Result<Vec<usize>, Error> {
        let mut reader = Reader::new([&summary.hashes]);
        guarded(|| {
            self.entries
                .iter()
                .filter(|(entry, _)| summary.clears || reader.get(*entry).is_some())
                .map(|&(_, position)| position)
                .collect()
        })
    }

    /// What `chunk` comes to for the wanted facts, however often it repeats itself: what it removes without naming the quads, and then the last word on each that it names.
    pub fn within(&self, chunk: &Chunk) -> Vec<Mention> {
        let (mut deletions, mut seen) = (Vec::new(), HashSet::new());
        let note = |Mention { action, graph, facts }: &Mention| {
            if matches!(action, Action::Add | Action::Delete) {
                return;
            }
            let mut is_new = |fact| seen.insert((*action as u8, graph.clone(), fact));
            let facts = Vec::from_iter(facts.iter().copied().filter(|&fact| is_new(Some(fact))));
            if !facts.is_empty() || action.empties() && is_new(None) {
                deletions.push(Mention { action: *action, graph: graph.clone(), facts });
            }
        };
        let Replay(graphs) =
            Replay::of(self.mentions(chunk).inspect(note).map(|mention| (Band::Edit, mention)));
        let named = graphs.iter().flat_map(|(graph, standings)| {
            [Action::Delete, Action::Add].map(|action| {
                let own = standings.iter().filter(|(_, it)| it.edit == Some(action == Action::Add));
                let mut facts = Vec::from_iter(own.map(|(fact, _)| *fact));
                facts.sort_unstable();
                Mention { action, graph: graph.clone(), facts }
            })
        });
        deletions.into_iter().chain(named.filter(|it| !it.facts.is_empty())).collect()
    }

    /// The first operation of `chunk` that adds any of the wanted facts, even if that does not last.
    pub fn first_addition(&self, chunk: &Chunk) -> Option<Mention> {
        self.mentions(chunk).find(|mention| mention.action == Action::Add)
    }

    /// What `chunk` does to the wanted facts, in order.
    fn mentions(&self, chunk: &Chunk) -> impl Iterator<Item = Mention> {
        let numbers: Vec<Option<usize>> =
            chunk.terms.iter().map(|term| self.terms.get(term).copied()).collect();
        let position = move |triple: &[u32; 3]| {
            let [subject, predicate, object] = triple.map(|term| numbers[term as usize]);
            self.facts.get(&[subject?, predicate?, object?]).copied()
        };
        let mention = move |(action, graph, triples): (Action, _, &[[u32; 3]])| {
            let facts = Vec::from_iter(triples.iter().filter_map(&position));
            let graph = || chunk.graph(graph).map(graph_key);
            (action.empties() || !facts.is_empty()).then(|| Mention { action, graph: graph(), facts })
        };
        let matters = |it: &Mention| {
            it.action == Action::DeleteEverywhere
                || self.graphs.as_ref().is_none_or(|graphs| graphs.contains(&it.graph))
        };
        chunk.changes().filter_map(mention).filter(matters)
    }
}

/// Tells the graph `name` from all others, in few bytes.
fn graph_key(name: &[u8]) -> Vec<u8> {
    if name.len() <= GRAPH_KEY_BYTES_MAX { name.to_vec() } else { Sha256::digest(name).to_vec() }
}

/// An operation of a chunk, as far as it concerns the wanted facts.
#[derive(Serialize, Deserialize)]
pub struct Mention {
    /// What is done to them.
    pub action: Action,
    /// Its [`graph_key`].
    graph: Option<Vec<u8>>,
    /// Positions among the wanted facts.
    pub facts: Vec<usize>,
}

/// What the graphs hold of the wanted facts after some batches.
pub struct Replay(HashMap<Option<Vec<u8>>, HashMap<usize, Standing>>);

impl Replay {
    /// Replays the mentions of some batches, in order.
    pub fn of(mentions: impl IntoIterator<Item = (Band, Mention)>) -> Self {
        let mut graphs = HashMap::<_, HashMap<usize, Standing>>::new();
        for (band, Mention { action, graph, facts }) in mentions {
            let (own, take) =
                (graphs.entry(graph).or_default(), |it: &mut Standing| *it = it.after(band, action));
            match action {
                Action::Add | Action::Delete => {
                    facts.iter().for_each(|&fact| take(own.entry(fact).or_default()))
                }
                Action::DeleteEverywhere => {
                    for standings in graphs.values_mut() {
                        facts.iter().for_each(|fact| standings.get_mut(fact).into_iter().for_each(take));
                    }
                }
                Action::Clear | Action::End => own.values_mut().for_each(take),
            }
        }
        Self(graphs)
    }

    /// Whether the graph with this name, or else the unnamed one, holds the wanted `fact`.
    pub fn holds(&self, graph: Option<&str>, fact: usize) -> bool {
        let standings = self.0.get(&graph.map(|name| graph_key(name.as_bytes())));
        standings.and_then(|it| it.get(&fact)).is_some_and(|it| it.is_asserted())
    }

    /// The facts that some graph holds.
    pub fn held(&self) -> BTreeSet<usize> {
        self.0.values().flatten().filter(|(_, it)| it.is_asserted()).map(|(fact, _)| *fact).collect()
    }
}
