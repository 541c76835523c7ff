//! Which graphs hold which asserted triples. Terms have their keys in [`View::Asserted`].
//!
//! The quads of a triple lie [in one partition](tessera_store::Layout::graphs_partition), in order of predicate and subject. So a
//! pattern with a subject or an object is first matched among all asserted triples, and the graphs of each match are then looked up.
//! For any other pattern every partition goes through its quads.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use tessera_store::{Entry, Id, Order, Partition, Quad, QuadReader, Span};

use crate::{
    Closure, Error, Reply, Request, View,
    error::Result,
    search::{Search, Slot, WAVE_ROWS, route},
    shards::expect_reply,
};

/// How many quads an owner looks at for one reply.
const PAGE_WORK_MAX: usize = 1 << 16;
const PAGE_QUADS_MIN: usize = 4;
const WAVE_QUADS_MAX: usize = 1 << 17;
/// Every partition may answer with so many.
const LISTED_MAX: usize = 100_000;

type Pattern = [Option<Id>; 3];

/// A triple that matches the pattern at some position, and a graph that holds it.
pub(crate) type Match = (usize, [Id; 3], Id);

/// The graphs to look in.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Graphs {
    All,
    /// All but the unnamed one.
    Named,
    /// In order.
    Among(Vec<Id>),
}

impl Graphs {
    pub fn among(graphs: impl IntoIterator<Item = Id>) -> Self {
        Self::Among(BTreeSet::from_iter(graphs).into_iter().collect())
    }

    pub fn contains(&self, graph: Id) -> bool {
        match self {
            Self::All => true,
            Self::Named => graph != Id::UNNAMED_GRAPH,
            Self::Among(graphs) => graphs.binary_search(&graph).is_ok(),
        }
    }

    fn reader<'a>(&'a self, partition: &'a Partition) -> QuadReader<'a> {
        if let Self::Among(graphs) = self { partition.quads_of(graphs) } else { partition.quads() }
    }
}

/// Asks one partition for the quads that match some patterns.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct QuadRequest {
    graphs: Graphs,
    /// Each with the position by which its matches are to name it.
    patterns: Vec<(usize, Pattern)>,
    /// Where the first pattern resumes.
    from: Entry,
    found_max: usize,
}

/// What one partition found, and how far it got. The quads of one triple are never parted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct QuadPage {
    found: Vec<Match>,
    /// How many of the patterns are finished.
    done: usize,
    /// Where the next one resumes.
    from: Entry,
    pub(crate) work: usize,
}

impl QuadRequest {
    pub(crate) fn answer(&self, partition: &Partition) -> QuadPage {
        let mut page = QuadPage { found: Vec::new(), done: 0, from: self.from, work: 0 };
        let (mut reader, mut last) = (self.graphs.reader(partition), None);
        for &(position, pattern) in &self.patterns {
            let mut span = match pattern {
                [Some(subject), Some(predicate), Some(object)] => {
                    Span::triple(Entry::new(predicate, subject, object))
                }
                [Some(subject), Some(predicate), None] => Span::key(predicate, subject),
                [None, Some(predicate), _] => Span::predicate(predicate),
                [_, None, _] => Span::ALL,
            };
            span.start = span.start.max(page.from);
            for Quad { triple: entry, graph, .. } in reader.within(span) {
                let is_full = page.found.len() >= self.found_max || page.work >= PAGE_WORK_MAX;
                if last.replace((position, entry)) != Some((position, entry)) && is_full {
                    return QuadPage { from: entry, ..page };
                }
                page.work += 1;
                let triple = entry.triple(Order::BySubject);
                if self.graphs.contains(graph)
                    && (0..3).all(|at| pattern[at].is_none_or(|id| id == triple[at]))
                {
                    page.found.push((position, triple, graph));
                }
            }
            (page.done, page.from) = (page.done + 1, Entry::default());
        }
        page
    }
}

impl Closure {
    /// For each of `triples`, given as text, the IRIs of the graphs that hold it, in order. `None` is the unnamed graph.
    pub fn graphs_holding(&self, triples: &[[&[u8]; 3]]) -> Result<Vec<Vec<Option<String>>>> {
        let keys = self.keys(View::Asserted, triples.as_flattened())?;
        let patterns = keys.as_chunks().0.iter().copied().enumerate();
        let mut found = Vec::new();
        let known = patterns.filter(|(_, pattern): &(_, Pattern)| !pattern.contains(&None));
        self.ask_for_quads(known, &Graphs::All, None, WAVE_ROWS, &mut |matches| {
            found.extend(matches);
            Ok(())
        })?;
        let named = found.iter().map(|&(.., graph)| graph).filter(|&graph| graph != Id::UNNAMED_GRAPH);
        let (names, mut graphs) =
            (self.names(View::Asserted, named.collect())?, vec![Vec::new(); triples.len()]);
        for (position, _, graph) in found {
            let iri = || names.iri(graph);
            graphs[position].push((graph != Id::UNNAMED_GRAPH).then(iri));
        }
        graphs.iter_mut().for_each(|graphs| graphs.sort());
        Ok(graphs)
    }

    /// The named graphs that hold anything. The first call for a version has all its quads read.
    pub fn named_graphs(&self) -> Result<&[Id]> {
        if let Some(known) = self.memory.named_graphs.get() {
            return Ok(known);
        }
        if let Some(upstream) = self.shards.upstream() {
            return Ok(self.memory.named_graphs.get_or_init(|| upstream.named_graphs()));
        }
        let sizes = self.graph_sizes(Id::MIN, LISTED_MAX + 1)?;
        if sizes.len() > LISTED_MAX {
            return Err(Error::OverLimit(format!(
                "there are over {LISTED_MAX} graphs to go through: name some"
            )));
        }
        let named = sizes.into_keys().filter(|&graph| Graphs::Named.contains(graph));
        Ok(self.memory.named_graphs.get_or_init(|| named.collect()))
    }

    /// Whether `graph` holds anything.
    pub(crate) fn has_graph(&self, graph: Id) -> Result<bool> {
        if let Some(known) = self.memory.named_graphs.get() {
            return Ok(known.binary_search(&graph).is_ok());
        }
        let mut has_any = false;
        let ended = self.quads(&[[None; 3]], &Graphs::among([graph]), None, 1, &mut |matches| {
            has_any = !matches.is_empty();
            if has_any { Err(Error::Cancelled) } else { Ok(()) }
        });
        if has_any { Ok(true) } else { ended.map(|()| false) }
    }

    /// Hands `take` the matches of `patterns` in `graphs`, those of one pattern and triple together. The first wave is
    /// of about `wave_rows`. With `only`, it is just the matches that are first found in that partition.
    pub(crate) fn quads(
        &self,
        patterns: &[Pattern],
        graphs: &Graphs,
        only: Option<usize>,
        wave_rows: usize,
        take: &mut dyn FnMut(Vec<Match>) -> Result<()>,
    ) -> Result<()> {
        if matches!(graphs, Graphs::Among(graphs) if graphs.is_empty()) {
            return Ok(());
        }
        let is_for_quads = |&(_, pattern): &(usize, Pattern)| match pattern {
            [Some(_), Some(_), Some(_)] | [None, _, None] => true,
            [_, Some(_), _] => route(self.layout(), pattern).0.is_none(),
            [_, None, _] => false,
        };
        let (direct, keyed): (Vec<_>, Vec<_>) = patterns.iter().copied().enumerate().partition(is_for_quads);
        self.ask_for_quads(direct, graphs, only, wave_rows, take)?;
        let search = self.search_for(View::Asserted, vec![[0, 1, 2].map(Slot::Variable)])?;
        self.search(
            Search { partition: only, ..search },
            keyed.iter().map(|(_, pattern)| pattern.into()).collect(),
            wave_rows,
            &mut |found| {
                let triples =
                    found.iter().map(|it| (keyed[it.binding.seed].0, it.binding.triple().map(Some)));
                self.ask_for_quads(triples, graphs, None, WAVE_QUADS_MAX, take)
            },
        )
    }

    fn ask_for_quads(
        &self,
        patterns: impl IntoIterator<Item = (usize, Pattern)>,
        graphs: &Graphs,
        only: Option<usize>,
        mut wave_rows: usize,
        take: &mut dyn FnMut(Vec<Match>) -> Result<()>,
    ) -> Result<()> {
        let mut by_owner = BTreeMap::<usize, Vec<_>>::new();
        for wanted @ (_, pattern) in patterns {
            let owners = if let [Some(subject), Some(predicate), Some(object)] = pattern {
                let owner = self.layout().graphs_partition(Entry::new(predicate, subject, object));
                owner..owner + 1
            } else {
                0..self.layout().partitions
            };
            owners
                .filter(|&owner| only.is_none_or(|only| only == owner))
                .for_each(|owner| by_owner.entry(owner).or_default().push(wanted));
        }
        let mut waiting = VecDeque::from_iter(by_owner.into_iter().map(|(owner, mut patterns)| {
            patterns.sort_unstable_by_key(|&(_, [subject, predicate, object])| (predicate, subject, object));
            (owner, QuadRequest { graphs: graphs.clone(), patterns, from: Entry::default(), found_max: 0 })
        }));
        while !waiting.is_empty() {
            wave_rows = wave_rows.clamp(PAGE_QUADS_MIN, WAVE_QUADS_MAX);
            let wave = Vec::from_iter(waiting.drain(..waiting.len().min(wave_rows / PAGE_QUADS_MIN)));
            let found_max = wave_rows / wave.len();
            let requests = wave
                .iter()
                .map(|(owner, it)| (*owner, Request::Quads(QuadRequest { found_max, ..it.clone() })));
            let (replies, mut found) = (self.ask(requests.collect())?, Vec::new());
            for ((owner, mut request), reply) in wave.into_iter().zip(replies) {
                let page = expect_reply!(reply, Reply::Quads(page) => page);
                found.extend(page.found);
                request.patterns.drain(..page.done);
                if !request.patterns.is_empty() {
                    waiting.push_back((owner, QuadRequest { from: page.from, ..request }));
                }
            }
            // Even if there is nothing: it is the taker's chance to stop.
            take(found)?;
            wave_rows *= 4;
        }
        Ok(())
    }
}
