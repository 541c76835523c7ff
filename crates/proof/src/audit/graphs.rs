//! The checks of what is asserted: that the graphs hold what the batches say, and that just those triples are marked.

use std::collections::BTreeMap;

use hashbrown::HashMap;
use tessera_query::{Error, View};
use tessera_rdf::{Action, Band, Chunk, term_hash};
use tessera_store::{Entry, Id};
use xxhash_rust::xxh3::xxh3_64;

use super::partition::{HASHED_AT_ONCE, LEAF_BYTES_MAX, Reservoir, report, triple_hash};
use super::tables::{self, LineWriter};
use super::{Audit, Findings, PROBLEMS_MAX};
use crate::proof::Fact;
use crate::sources::{Replay, line_hash};

/// So many triples of a chunk are looked for together, as each time costs a call to every machine.
const SOUGHT_AT_ONCE: usize = 1 << 17;

/// Subject, predicate, object and graph.
type Quad = [Id; 4];

/// From the hashes of its graph's name and of its triple.
fn quad_hash(graph: Option<u64>, line: u64) -> u64 {
    graph.map_or(line, |graph| xxh3_64([graph, line].map(u64::to_le_bytes).as_flattened()))
}

impl Audit<'_> {
    /// Notes the quads of a partition for step 3. Chooses about `sample` of them at random, and one from each of so many
    /// graphs, since a small graph would seldom be drawn.
    pub(super) fn hash_quads(
        &self,
        partition: usize,
        sample: usize,
        findings: &mut Findings,
    ) -> Result<(), Error> {
        let (mut waiting, mut lines) = (Vec::new(), self.tables.write_lines(partition));
        let (mut chosen, mut of_graphs, mut last) = (Reservoir::of_size(sample), BTreeMap::new(), None);
        let (layout, seed) = (self.closure.layout(), fastrand::u64(..));
        self.closure.for_each_quad_in(partition, |quads| {
            let mut astray = Vec::new();
            for (triple @ [s, p, o], graph) in quads {
                if last.replace(triple) != Some(triple) {
                    findings.unheld = findings.unheld.wrapping_sub(triple_hash(triple));
                    astray.extend(
                        (layout.graphs_partition(Entry::new(p, s, o)) != partition).then_some(triple),
                    );
                }
                let quad = [s, p, o, graph];
                chosen.offer(quad);
                of_graphs.insert(xxh3_64(&(graph.bits() ^ seed).to_le_bytes()), quad);
                if of_graphs.len() > sample {
                    of_graphs.pop_last();
                }
                waiting.push(quad);
            }
            report(self.closure, "a triple's graphs lie in the wrong partition", astray, findings)?;
            if waiting.len() >= HASHED_AT_ONCE { self.write_hashes(&mut waiting, &mut lines) } else { Ok(()) }
        })?;
        self.write_hashes(&mut waiting, &mut lines)?;
        lines.finish()?;
        chosen.items.extend(of_graphs.into_values());
        chosen.items.into_iter().try_for_each(|quad| self.note_chosen(quad, findings))
    }

    fn write_hashes(&self, quads: &mut Vec<Quad>, lines: &mut LineWriter) -> Result<(), Error> {
        // The unnamed graph is no term.
        let terms = quads.iter().map(|&[s, p, o, g]| [s, p, o, if g == Id::UNNAMED_GRAPH { p } else { g }]);
        for ([s, p, o, graph], quad) in tables::hashes(self.peers, terms)?.zip(quads.iter()) {
            let graph = (quad[3] != Id::UNNAMED_GRAPH).then_some(graph.own);
            lines.push(quad_hash(graph, line_hash([s.own, p.own, o.own])))?;
        }
        quads.clear();
        Ok(())
    }

    fn note_chosen(&self, [s, p, o, graph]: Quad, findings: &mut Findings) -> Result<(), Error> {
        let graph = (graph != Id::UNNAMED_GRAPH).then_some(graph);
        let terms = || [s, p, o].into_iter().chain(graph);
        let names = self.closure.names(View::Asserted, terms().collect())?;
        if terms().map(|term| names.one(term).len()).sum::<usize>() <= LEAF_BYTES_MAX {
            let text = |term| String::from_utf8_lossy(names.one(term)).into_owned();
            findings.quads.insert(([s, p, o].map(text), graph.map(text)));
        }
        Ok(())
    }

    /// Puts each leaf in the sample with one of its graphs, so that the batches need be replayed only for the sample's graphs.
    pub(super) fn note_graphs_of_leaves(&self, findings: &mut Findings) -> Result<(), Error> {
        let leaves = Vec::from_iter(findings.leaves.iter().cloned());
        let texts = Vec::from_iter(leaves.iter().map(|leaf| leaf.each_ref().map(String::as_bytes)));
        let mut by_graph = BTreeMap::<_, Vec<_>>::new();
        for (graph, leaf) in self.closure.one_graph_holding(&texts)?.into_iter().zip(leaves) {
            graph.into_iter().for_each(|graph| by_graph.entry(graph).or_default().push(leaf.clone()));
        }
        for (graph, leaves) in by_graph {
            let mut name = None;
            if graph != Id::UNNAMED_GRAPH {
                let names = self.closure.names(View::Asserted, vec![graph])?;
                name = Some(String::from_utf8_lossy(names.one(graph)).into_owned());
            }
            if name.as_ref().is_some_and(|name| name.len() > LEAF_BYTES_MAX) {
                leaves.iter().for_each(|leaf| _ = findings.leaves.remove(leaf));
            } else {
                findings.quads.extend(leaves.into_iter().map(|leaf| (leaf, name.clone())));
            }
        }
        Ok(())
    }

    /// Checks that each triple that `chunk` adds is in its graph, unless a later part of the chunk or one of the `later`
    /// chunks takes it from there. For a release, so may one of the `earlier` edits since the last reset, which come latest first.
    /// All those are read only as far as is needed. An edit that does not name the quad has masked it only if it was then asserted,
    /// so such triples are put to a `replay` of all batches.
    pub fn check_chunk(
        &self,
        chunk: &Chunk,
        mut later: impl Iterator<Item = Result<Chunk, Error>>,
        mut earlier: impl Iterator<Item = Result<(Band, Chunk), Error>>,
        mut replay: impl FnMut(&[Fact], Option<&str>) -> Result<Replay, Error>,
    ) -> Result<Findings, Error> {
        let added = (0..).zip(chunk.changes()).filter(|(_, (action, ..))| *action == Action::Add);
        let mut added = added
            .flat_map(|(operation, (_, graph, triples))| {
                triples.iter().map(move |&triple| Addition { operation, graph, triple })
            })
            .peekable();
        let (mut findings, mut unseen) = (Findings::default(), Vec::new());
        let hashes = Vec::from_iter(chunk.terms.iter().map(term_hash));
        let hash = |term: u32| hashes[term as usize];
        let hashed = |it: &Addition| (it.graph.map(hash), line_hash(it.triple.map(hash)));
        let owners =
            Vec::from_iter(chunk.terms.iter().map(|term| self.closure.layout().partition_of(term) as u16));
        while added.peek().is_some() {
            let mut sought = Vec::from_iter(added.by_ref().take(SOUGHT_AT_ONCE));
            findings.asserted += sought.len() as u64;
            // A quad lies with its subject or, if that is a hub, with its object.
            for end in [0, 2] {
                let lines = sought.iter().map(|addition| {
                    let (graph, line) = hashed(addition);
                    (owners[addition.triple[end] as usize].into(), quad_hash(graph, line))
                });
                sought =
                    tables::unseen(self.peers, lines)?.into_iter().map(|position| sought[position]).collect();
            }
            unseen.extend(sought);
        }
        let excuse = |unseen: &mut Vec<Addition>, other: &Chunk, is_own: bool| {
            let removals = removals(other);
            unseen.retain(|addition| {
                let (graph, line) = hashed(addition);
                let is_later = |&removal: &u32| !is_own || removal > addition.operation;
                ![Removal::Graph(graph), Removal::Quad(graph, line), Removal::Triple(line)]
                    .iter()
                    .any(|removal| removals.get(removal).is_some_and(is_later))
            });
        };
        excuse(&mut unseen, chunk, true);
        while !unseen.is_empty()
            && let Some(other) = later.next()
        {
            excuse(&mut unseen, &other?, false);
        }
        let (mut missing, mut doubtful) = (Vec::new(), Vec::new());
        while !unseen.is_empty()
            && let Some(other) = earlier.next()
        {
            let (band, other) = other?;
            let removals = removals(&other);
            let clears = |it: &Addition| removals.contains_key(&Removal::Graph(hashed(it).0));
            if band == Band::Edit {
                unseen.retain(|it| !removals.contains_key(&Removal::Quad(hashed(it).0, hashed(it).1)));
                let may_mask =
                    |it: &Addition| clears(it) || removals.contains_key(&Removal::Triple(hashed(it).1));
                doubtful.extend(unseen.extract_if(.., |it| may_mask(it)));
            } else {
                missing.extend(unseen.extract_if(.., |it| clears(it)));
            }
        }
        doubtful.sort_unstable_by_key(|it| (it.graph, it.triple));
        doubtful.dedup_by_key(|it| (it.graph, it.triple));
        let text = |term: u32| String::from_utf8_lossy(chunk.terms.get(term as usize)).into_owned();
        for some in doubtful.chunk_by(|one, other| one.graph == other.graph) {
            let (facts, graph) =
                (Vec::from_iter(some.iter().map(|it| it.triple.map(text))), some[0].graph.map(text));
            let replayed = replay(&facts, graph.as_deref())?;
            missing
                .extend((0..).zip(some).filter(|it| replayed.holds(graph.as_deref(), it.0)).map(|it| *it.1));
        }
        for Addition { graph, triple, .. } in missing.into_iter().chain(unseen).take(PROBLEMS_MAX) {
            let terms = triple.map(|term| chunk.terms.get(term as usize));
            let has = |view| -> Result<bool, Error> {
                Ok(match self.closure.keys(view, &terms)?[..] {
                    [s @ Some(_), p @ Some(_), o @ Some(_)] => {
                        !self.closure.triples(view, &[[s, p, o]], None)?[0].is_empty()
                    }
                    _ => false,
                })
            };
            let complaint = if has(View::Asserted)? {
                let graph = chunk.graph(graph).map_or("the unnamed graph".into(), String::from_utf8_lossy);
                &format!("is missing from {graph}")
            } else if has(View::Stored)? {
                "is not marked so"
            } else {
                "is missing"
            };
            findings.report(format!(
                "an asserted triple {complaint}: {}",
                terms.map(String::from_utf8_lossy).join(" ")
            ));
        }
        Ok(findings)
    }
}

/// A triple that a chunk adds, by positions in that chunk.
#[derive(Clone, Copy)]
struct Addition {
    operation: u32,
    graph: Option<u32>,
    triple: [u32; 3],
}

/// What a chunk takes away, by the hashes of graphs and triples.
#[derive(PartialEq, Eq, Hash)]
enum Removal {
    Graph(Option<u64>),
    Quad(Option<u64>, u64),
    /// From every graph.
    Triple(u64),
}

/// Each with the position of the last operation that makes it.
fn removals(chunk: &Chunk) -> HashMap<Removal, u32> {
    let hash = |term: u32| term_hash(chunk.terms.get(term as usize));
    let mut removals = HashMap::new();
    for (operation, (action, graph, triples)) in (0..).zip(chunk.changes()) {
        let (graph, lines) = (graph.map(hash), triples.iter().map(|it| line_hash(it.map(hash))));
        match action {
            Action::Add => {}
            Action::Delete => removals.extend(lines.map(|line| (Removal::Quad(graph, line), operation))),
            Action::DeleteEverywhere => removals.extend(lines.map(|line| (Removal::Triple(line), operation))),
            Action::Clear | Action::End => removals.extend([(Removal::Graph(graph), operation)]),
        }
    }
    removals
}
