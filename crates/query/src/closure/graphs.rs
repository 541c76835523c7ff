//! Which graphs hold which asserted triples. Terms have their keys in [`View::Asserted`].
//!
//! The quads of a triple lie [in one partition](tessera_store::Layout::graphs_partition), in order of predicate and subject. So a
//! pattern with a subject or an object is first matched among all asserted triples, and the graphs of each match are then looked up.
//! For any other pattern every partition goes through its quads.

use std::collections::BTreeMap;

use tessera_store::{Entry, Id, Span};

use super::pages::{FETCH_ROWS, Pages};
use super::search::SearchBounds;
use crate::error::Result;
use crate::request::expect_reply;
use crate::request::pattern::route;
use crate::request::quads::{
    FIRST_QUAD, GraphFilter, GraphSizes, QuadMatch, QuadRequest, StoredStanding, WhichGraphs,
};
use crate::request::stride::Stride;
use crate::{Closure, Error, Pattern, Reply, Request, View};

pub(super) const FETCH_QUADS_MAX: usize = 1 << 17;
/// Each takes some hundred bytes, between its request and its reply.
const STANDINGS_AT_ONCE: usize = 1 << 14;
/// The most named graphs that a query may go through.
const LISTED_MAX: usize = 100_000;

/// A page ends once its names have so many bytes.
const PAGE_BYTES: usize = 1 << 20;

/// Bounds the replies that are held at once.
const PARTITIONS_AT_ONCE: usize = 64;

/// Some of the graphs that hold any triple.
#[derive(Debug)]
pub struct GraphPage {
    /// The IRI of each, or `None` for the unnamed graph, and its number of triples.
    pub graphs: Vec<(Option<String>, u64)>,
    /// Where the next page starts, if there is one.
    pub next: Option<u64>,
}

/// A graph that holds some triple.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Holding {
    /// Its IRI, or `None` for the unnamed graph.
    pub graph: Option<String>,
    /// The sequence number of the batch since which edits have added the triple without a break, or else its source has supplied it.
    pub since: u64,
}

impl Closure {
    /// For each of `triples`, given as text, the graphs that hold it, in order.
    pub fn graphs_holding(&self, triples: &[[&[u8]; 3]]) -> Result<Vec<Vec<Holding>>> {
        let keys = self.keys(View::Asserted, triples.as_flattened())?;
        let patterns = keys.as_chunks().0.iter().copied().enumerate();
        let mut found = Vec::new();
        let known = patterns.filter(|(_, pattern): &(_, Pattern)| !pattern.contains(&None));
        self.ask_for_quads(known, &GraphFilter::All, None, FETCH_ROWS, &mut |matches| {
            found.extend(matches);
            self.check_held(found.len() * size_of::<QuadMatch>())
        })?;
        let named = found.iter().map(|&(.., graph)| graph).filter(|&graph| graph != Id::UNNAMED_GRAPH);
        let (names, mut graphs) =
            (self.names(View::Asserted, named.clone().collect())?, vec![Vec::new(); triples.len()]);
        self.check_held(named.map(|graph| names.one(graph).len()).sum())?;
        for found in found.chunks(STANDINGS_AT_ONCE) {
            let wanted = found.iter().map(|&(_, triple, graph)| (triple, WhichGraphs::One(graph)));
            for (at, graph, standing) in self.standings(wanted)? {
                let graph = (graph != Id::UNNAMED_GRAPH).then(|| names.iri(graph));
                let since = standing.added_since.or(standing.supplied_since).unwrap_or(0);
                graphs[found[at].0].push(Holding { graph, since });
            }
        }
        graphs.iter_mut().for_each(|graphs| graphs.sort());
        Ok(graphs)
    }

    /// The standings of the `wanted` triples, each with the triple's position and the graph.
    pub(super) fn standings(
        &self,
        wanted: impl Iterator<Item = ([Id; 3], WhichGraphs)>,
    ) -> Result<Vec<(usize, Id, StoredStanding)>> {
        self.standings_at(u64::MAX, wanted)
    }

    /// The same after the batches up to a `sequence`.
    pub(super) fn standings_at(
        &self,
        sequence: u64,
        wanted: impl Iterator<Item = ([Id; 3], WhichGraphs)>,
    ) -> Result<Vec<(usize, Id, StoredStanding)>> {
        let mut placed =
            Vec::from_iter(wanted.enumerate().map(|(position, ([subject, predicate, object], graphs))| {
                let triple = Entry::new(predicate, subject, object);
                (self.layout().graphs_partition(triple), triple, graphs, position)
            }));
        placed.sort_unstable_by_key(|it| (it.0, it.1));
        let mut found = Vec::new();
        for placed in placed.chunks(FETCH_QUADS_MAX) {
            let groups = || placed.chunk_by(|one, other| one.0 == other.0);
            let requests = groups().map(|own| {
                (own[0].0, Request::Standings(sequence, own.iter().map(|it| (it.1, it.2)).collect()))
            });
            for (own, reply) in groups().zip(self.ask(requests.collect())?) {
                let standings = expect_reply!(reply, Reply::Standings(standings) => standings);
                found.extend(standings.into_iter().map(|(at, graph, standing)| (own[at].3, graph, standing)));
            }
        }
        Ok(found)
    }

    /// For each of `triples`, given as text, one graph that holds it, if any does. There may be millions of others.
    pub fn one_graph_holding(&self, triples: &[[&[u8]; 3]]) -> Result<Vec<Option<Id>>> {
        let keys = self.keys(View::Asserted, triples.as_flattened())?;
        let mut open = Vec::from_iter(keys.as_chunks().0.iter().copied().enumerate());
        open.retain(|(_, pattern): &(_, Pattern)| !pattern.contains(&None));
        let mut graphs = vec![None; triples.len()];
        loop {
            let mut has_any = false;
            let ended = self.ask_for_quads(open.clone(), &GraphFilter::All, None, FETCH_ROWS, &mut |found| {
                found.iter().for_each(|&(position, _, graph)| graphs[position] = Some(graph));
                has_any = !found.is_empty();
                if has_any { Err(Error::Cancelled) } else { Ok(()) }
            });
            if !has_any {
                return ended.map(|()| graphs);
            }
            open.retain(|&(position, _)| graphs[position].is_none());
        }
    }

    /// Hands `take` the triples whose graphs `partition` keeps, each with each of its graphs, in order and a page at a time.
    pub fn for_each_quad_in(
        &self,
        partition: usize,
        mut take: impl FnMut(Vec<([Id; 3], Id)>) -> Result<()>,
    ) -> Result<()> {
        self.ask_for_quads(
            [(0, [None; 3])],
            &GraphFilter::All,
            Some(Stride::only(partition)),
            FETCH_QUADS_MAX,
            &mut |found| take(found.into_iter().map(|(_, triple, graph)| (triple, graph)).collect()),
        )
    }

    /// Up to `limit` graphs, or fewer if their names are long, from 0 or from where the page before said. There may be as many
    /// graphs as triples, so no sizes are stored, and each page takes one scan of the quads.
    pub fn graph_page(&self, from: u64, limit: usize) -> Result<GraphPage> {
        let sizes = self.graph_sizes(Id::from_bits(from), limit + 1)?;
        let listed = sizes.keys().copied().take(limit);
        let named = Vec::from_iter(listed.clone().filter(|&graph| graph != Id::UNNAMED_GRAPH));
        let (mut iris, mut bytes) = (BTreeMap::new(), 0);
        let ended = self.for_each_texts(View::Asserted, &named, |range, texts| {
            for (&graph, text) in named[range].iter().zip(texts) {
                iris.insert(graph, String::from_utf8_lossy(text).trim_matches(['<', '>']).to_owned());
                bytes += text.len();
                if bytes >= PAGE_BYTES {
                    return Err(Error::Cancelled);
                }
            }
            Ok(())
        });
        if bytes < PAGE_BYTES {
            ended?;
        }
        let graphs = Vec::from_iter(listed.map_while(|graph| {
            let iri = if graph == Id::UNNAMED_GRAPH { None } else { Some(iris.remove(&graph)?) };
            Some((iri, sizes[&graph]))
        }));
        Ok(GraphPage { next: sizes.keys().nth(graphs.len()).map(|graph| graph.bits()), graphs })
    }

    /// The sizes of up to `limit` graphs from `first` on.
    fn graph_sizes(&self, first: Id, limit: usize) -> Result<BTreeMap<Id, u64>> {
        let none = GraphSizes { first, limit, sizes: BTreeMap::new() };
        let mut all = none.clone();
        for partitions in self.all_partitions().chunks(PARTITIONS_AT_ONCE) {
            let mut pages = Pages::of(partitions, Span::ALL.start);
            while pages.remain() {
                let request = |&start: &Entry, _| Request::GraphSizes(none.clone(), start);
                pages.fetch(self, request, |_, reply| {
                    let (part, rest) = expect_reply!(reply, Reply::GraphSizes(part, rest) => (part, rest));
                    part.sizes.into_iter().for_each(|(graph, triples)| all.add(graph, triples));
                    Ok(rest)
                })?;
            }
        }
        Ok(all.sizes)
    }

    /// The named graphs that hold anything. The first call for a version has all its quads read.
    pub fn named_graphs(&self) -> Result<&[Id]> {
        if let Some(known) = self.cache.named_graphs.get() {
            return Ok(known);
        }
        if let Some(upstream) = self.shards.upstream() {
            return Ok(self.cache.named_graphs.get_or_init(|| upstream.named_graphs()));
        }
        let sizes = self.graph_sizes(Id::MIN, LISTED_MAX + 1)?;
        if sizes.len() > LISTED_MAX {
            return Err(Error::OverLimit(format!(
                "there are over {LISTED_MAX} graphs to go through: name some"
            )));
        }
        let named = sizes.into_keys().filter(|&graph| GraphFilter::Named.contains(graph));
        Ok(self.cache.named_graphs.get_or_init(|| named.collect()))
    }

    /// Whether the graph `iri`, or else the unnamed one, holds anything.
    pub fn holds_any_in(&self, iri: Option<&str>) -> Result<bool> {
        self.key_of_graph(iri)?.map_or(Ok(false), |id| self.has_graph(id))
    }

    /// As [`Self::size_of`], but it stops counting once the triples are `enough`.
    pub fn size_up_to(&self, iri: Option<&str>, enough: u64) -> Result<u64> {
        self.count_up_to([None; 3], Vec::from_iter(self.key_of_graph(iri)?), enough)
    }

    /// That of the graph with this `iri`, which may stand for the unnamed one.
    pub(super) fn key_of_iri(&self, iri: &str) -> Result<Option<Id>> {
        self.key_of_graph(Some(iri).filter(|it| *it != tessera_rdf::UNNAMED_GRAPH))
    }

    fn key_of_graph(&self, iri: Option<&str>) -> Result<Option<Id>> {
        let Some(iri) = iri else { return Ok(Some(Id::UNNAMED_GRAPH)) };
        Ok(self.keys(View::Asserted, &[format!("<{iri}>").as_bytes()])?[0])
    }

    /// How many triples a named graph, or the unnamed one, holds.
    pub fn size_of(&self, iri: Option<&str>) -> Result<u64> {
        let id = self.key_of_graph(iri)?;
        id.map_or(Ok(0), |id| Ok(self.graph_sizes(id, 1)?.get(&id).copied().unwrap_or(0)))
    }

    /// How many triples of the graphs with these `iris` have a `predicate`, and an `object` if one is given. It stops counting once those are `enough`.
    pub fn count_in(
        &self,
        iris: &[String],
        predicate: &str,
        object: Option<&str>,
        enough: u64,
    ) -> Result<u64> {
        let terms = [Some(predicate), object];
        let keys =
            self.keys(View::Asserted, &Vec::from_iter(terms.iter().flatten().map(|it| it.as_bytes())))?;
        let Some(mut keys) = Option::<Vec<Id>>::from_iter(keys).map(Vec::into_iter) else { return Ok(0) };
        let [predicate, object] = terms.map(|term| term.and_then(|_| keys.next()));
        let named = Vec::from_iter(iris.iter().map(|iri| format!("<{iri}>")));
        let mut graphs = self.keys(View::Asserted, &Vec::from_iter(named.iter().map(String::as_bytes)))?;
        graphs.push(iris.iter().any(|it| it == tessera_rdf::UNNAMED_GRAPH).then_some(Id::UNNAMED_GRAPH));
        self.count_up_to([None, predicate, object], graphs.into_iter().flatten().collect(), enough)
    }

    fn count_up_to(&self, pattern: Pattern, graphs: Vec<Id>, enough: u64) -> Result<u64> {
        if graphs.is_empty() {
            return Ok(0);
        }
        let (graphs, mut count) = (GraphFilter::among(graphs), 0);
        let ended = self.quads(&[pattern], &graphs, None, FETCH_ROWS, &mut |matches| {
            count += matches.len() as u64;
            if count >= enough { Err(Error::Cancelled) } else { Ok(()) }
        });
        if count >= enough { Ok(count) } else { ended.map(|()| count) }
    }

    /// Whether `graph` holds anything.
    pub(crate) fn has_graph(&self, graph: Id) -> Result<bool> {
        if let Some(known) = self.cache.named_graphs.get().filter(|_| graph != Id::UNNAMED_GRAPH) {
            return Ok(known.binary_search(&graph).is_ok());
        }
        let mut has_any = false;
        let ended = self.quads(&[[None; 3]], &GraphFilter::among([graph]), None, 1, &mut |matches| {
            has_any = !matches.is_empty();
            if has_any { Err(Error::Cancelled) } else { Ok(()) }
        });
        if has_any { Ok(true) } else { ended.map(|()| false) }
    }

    /// Hands `take` the matches of `patterns` in `graphs`, those of one pattern and triple together if the graphs are listed.
    /// The first fetch is for about `fetch_rows`. With `only`, it is just the matches that are first found in those partitions.
    pub(crate) fn quads(
        &self,
        patterns: &[Pattern],
        graphs: &GraphFilter,
        only: Option<Stride>,
        fetch_rows: usize,
        take: &mut dyn FnMut(Vec<QuadMatch>) -> Result<()>,
    ) -> Result<()> {
        if matches!(graphs, GraphFilter::Among(graphs) if graphs.is_empty()) {
            return Ok(());
        }
        let is_for_quads = |&(_, pattern): &(usize, Pattern)| match pattern {
            [Some(_), Some(_), Some(_)] | [None, _, None] => true,
            [_, Some(_), _] => route(self.layout(), pattern).0.is_none(),
            [_, None, _] => false,
        };
        let (direct, keyed): (Vec<_>, Vec<_>) = patterns.iter().copied().enumerate().partition(is_for_quads);
        self.ask_for_quads(direct, graphs, only, fetch_rows, take)?;
        let bounds = SearchBounds { only, matches_max: None, fetch_rows };
        self.for_each_match(View::Asserted, keyed.iter().map(|&(_, pattern)| pattern), bounds, |found| {
            let triples = found.into_iter().map(|(position, triple)| (keyed[position].0, triple.map(Some)));
            self.ask_for_quads(triples, graphs, None, FETCH_QUADS_MAX, take)
        })
    }

    pub(super) fn ask_for_quads(
        &self,
        patterns: impl IntoIterator<Item = (usize, Pattern)>,
        graphs: &GraphFilter,
        only: Option<Stride>,
        fetch_rows: usize,
        take: &mut dyn FnMut(Vec<QuadMatch>) -> Result<()>,
    ) -> Result<()> {
        let mut by_owner = BTreeMap::<usize, Vec<_>>::new();
        for wanted @ (_, pattern) in patterns {
            let owner = match pattern {
                [Some(subject), Some(predicate), Some(object)] => {
                    Some(self.layout().graphs_partition(Entry::new(predicate, subject, object)))
                }
                [Some(subject), ..] if !self.layout().input_hubs.contains(&subject) => {
                    Some(subject.partition())
                }
                _ => None,
            };
            let owners = owner.map_or(0..self.layout().partitions, |it| it..it + 1);
            owners
                .filter(|&owner| only.is_none_or(|only| only.has(owner)))
                .for_each(|owner| by_owner.entry(owner).or_default().push(wanted));
        }
        let requests = by_owner.into_iter().map(|(owner, mut patterns)| {
            patterns.sort_unstable_by_key(|&(_, [subject, predicate, object])| (predicate, subject, object));
            (owner, QuadRequest { graphs: graphs.clone(), patterns, from: FIRST_QUAD, found_max: 0 })
        });
        let mut pages = Pages::growing(requests, fetch_rows, FETCH_QUADS_MAX);
        while pages.remain() {
            let mut found = Vec::new();
            let request =
                |it: &QuadRequest, found_max| Request::Quads(QuadRequest { found_max, ..it.clone() });
            pages.fetch(self, request, |mut request, reply| {
                let page = expect_reply!(reply, Reply::Quads(page) => page);
                found.extend(page.found);
                request.patterns.drain(..page.done);
                Ok((!request.patterns.is_empty()).then_some(QuadRequest { from: page.from, ..request }))
            })?;
            // Also with no matches, so that `take` can stop the search.
            take(found)?;
        }
        Ok(())
    }
}
