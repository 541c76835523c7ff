//! The releases of all sources, in any order of adding and removing, and which of them was the last to have a graph.
//!
//! A release takes memory for its graphs only where they differ from the one before, and no question goes through a source's history.

use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use tessera_api::Source;
use tessera_rdf::{UNNAMED_GRAPH, graph_hash};

/// A graph that a release changes. The IRI of a source of quads counts as one of its graphs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Graph {
    pub hash: u64,
    pub iri: Arc<str>,
    /// Whether the release only empties it.
    pub is_lacking: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Release {
    pub batch: String,
    /// The IRI of its source.
    pub source: String,
    pub keeps_edits: bool,
    pub learnt: Vec<Arc<tessera_api::Setting>>,
    /// In the order of their hashes.
    pub graphs: Arc<[Graph]>,
}

impl Release {
    pub fn of(id: &str, record: &Source) -> Self {
        let source = record.graph.as_deref().unwrap_or(UNNAMED_GRAPH);
        let graph = |iri: &str, is_lacking| Graph { hash: graph_hash(iri), iri: iri.into(), is_lacking };
        let mut graphs = vec![graph(source, false)];
        if let Some(all) = record.released_graphs() {
            graphs.extend(all.named.iter().map(|it| graph(it, false)));
            graphs.extend(all.emptied.iter().map(|it| graph(it, true)));
        }
        graphs.sort_unstable_by_key(|it| it.hash);
        let (keeps_edits, learnt) = (record.keeps_edits(), record.traces.learnt.clone());
        Self { batch: id.to_owned(), source: source.to_owned(), keeps_edits, learnt, graphs: graphs.into() }
    }

    pub fn graph(&self, hash: u64) -> Option<&Graph> {
        self.graphs.binary_search_by_key(&hash, |it| it.hash).ok().map(|at| &self.graphs[at])
    }
}

/// A release after its sequence.
pub(crate) type Placed<'a> = (u64, &'a Arc<Release>);

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Releases {
    /// By the hash of the source, and the sequence.
    all: OrdMap<(u64, u64), Arc<Release>>,
    /// The same keys, of those that end the edits.
    resets: OrdSet<(u64, u64)>,
    /// The hash of a graph, that of a source, and the sequence of a release that has the graph, where the one before has not.
    firsts: OrdSet<(u64, u64, u64)>,
    /// The same where there is a next one, which has not.
    lasts: OrdSet<(u64, u64, u64)>,
}

/// The distinct values that `from` gives, each for the least value that has yet to be seen.
fn distinct(from: impl Fn(u64) -> Option<u64>) -> impl Iterator<Item = u64> {
    std::iter::successors(from(0), move |last| from(last + 1))
}

impl Releases {
    /// Gives it as it is kept, where it shares what it can with the one before.
    pub fn add(&mut self, sequence: u64, release: &Arc<Release>) -> Arc<Release> {
        let (source, mut release) = (graph_hash(&release.source), release.clone());
        self.remove(sequence, &release);
        match self.last_of(source, sequence).map(|it| it.1) {
            Some(before) if Arc::ptr_eq(&before.graphs, &release.graphs) => {}
            Some(before) if before.graphs == release.graphs => {
                Arc::make_mut(&mut release).graphs = before.graphs.clone()
            }
            Some(before) => {
                let shared = |own: &Graph| {
                    let iri = before.graph(own.hash).map(|it| &it.iri).filter(|it| **it == own.iri);
                    Graph { iri: iri.unwrap_or(&own.iri).clone(), ..*own }
                };
                let graphs = release.graphs.iter().map(shared).collect();
                Arc::make_mut(&mut release).graphs = graphs;
            }
            None => {}
        }
        self.change(source, sequence, Some(release.clone()));
        release
    }

    pub fn remove(&mut self, sequence: u64, release: &Release) {
        let source = graph_hash(&release.source);
        if self.all.contains_key(&(source, sequence)) {
            self.change(source, sequence, None);
        }
    }

    fn change(&mut self, source: u64, sequence: u64, new: Option<Arc<Release>>) {
        self.mark_borders(source, sequence, false);
        self.resets.remove(&(source, sequence));
        self.resets.extend(new.iter().filter(|it| !it.keeps_edits).map(|_| (source, sequence)));
        match new {
            Some(new) => self.all.insert((source, sequence), new),
            None => self.all.remove(&(source, sequence)),
        };
        self.mark_borders(source, sequence, true);
    }

    /// Notes or forgets the graphs that come and go between the releases around this `sequence`.
    fn mark_borders(&mut self, source: u64, sequence: u64, notes: bool) {
        let (all, mut before) =
            (self.all.clone(), self.last_of(source, sequence).map(|it| (it.0, it.1.clone())));
        for (&(_, at), release) in all.range((source, sequence)..=(source, u64::MAX)) {
            let mark = |set: &mut OrdSet<_>, (at, having): (u64, &Release), other: Option<&Release>| {
                let only = having
                    .graphs
                    .iter()
                    .filter(|it| other.is_none_or(|other| other.graph(it.hash).is_none()));
                for key in only.map(|it| (it.hash, source, at)) {
                    _ = if notes { set.insert(key) } else { set.remove(&key) };
                }
            };
            if before.as_ref().is_none_or(|it| !Arc::ptr_eq(&it.1.graphs, &release.graphs)) {
                mark(&mut self.firsts, (at, release), before.as_ref().map(|it| &*it.1));
                before.iter().for_each(|it| mark(&mut self.lasts, (it.0, &it.1), Some(release)));
            }
            if at > sequence {
                break;
            }
            before = Some((at, release.clone()));
        }
    }

    /// The last of the `source` with this hash `before` a sequence.
    pub fn last_of(&self, source: u64, before: u64) -> Option<Placed<'_>> {
        self.all.range((source, 0)..(source, before)).next_back().map(|(key, it)| (key.1, it))
    }

    /// The hashes of the graphs that any has, in order.
    pub fn graphs(&self) -> impl Iterator<Item = u64> {
        distinct(|least| Some(self.firsts.range((least, 0, 0)..).next()?.0))
    }

    /// The hashes of the sources of which any has the `graph` with this hash.
    pub fn sources_with(&self, graph: u64) -> impl Iterator<Item = u64> {
        distinct(move |least| Some(self.firsts.range((graph, least, 0)..(graph + 1, 0, 0)).next()?.1))
    }

    /// The last to have that `graph` `before` a sequence.
    pub fn last_with(&self, graph: u64, before: u64) -> Option<Placed<'_>> {
        let of_source = |source| {
            self.last_of(source, before).filter(|it| it.1.graph(graph).is_some()).or_else(|| {
                let &(.., at) = self.lasts.range((graph, source, 0)..(graph, source, before)).next_back()?;
                Some((at, &self.all[&(source, at)]))
            })
        };
        self.sources_with(graph).filter_map(of_source).max_by_key(|it| it.0)
    }

    /// The sequence of the last that has ended the edits of that `graph`.
    pub fn last_reset(&self, graph: u64) -> Option<u64> {
        let of_source = |source| {
            let mut resets = self.resets.range((source, 0)..=(source, u64::MAX));
            resets.rfind(|key| self.all[*key].graph(graph).is_some()).map(|it| it.1)
        };
        self.sources_with(graph).filter_map(of_source).max()
    }
}

#[test]
fn it_finds_what_a_search_through_all_releases_would_and_shares_their_graphs() {
    for seed in 0..300 {
        let (mut random, mut releases) = (fastrand::Rng::with_seed(seed), Releases::default());
        let mut model = std::collections::BTreeMap::<u64, Arc<Release>>::new();
        for _ in 0..40 {
            let sequence = random.u64(1..12);
            if let Some(old) = model.remove(&sequence) {
                releases.remove(sequence, &old);
            } else {
                let named = (0..3).filter(|_| random.u8(..3) > 0).map(|it| format!("x:g{it}")).collect();
                let graphs = Some(tessera_api::ReleasedGraphs { named, emptied: Vec::new() });
                let delivery = Some(
                    tessera_api::Delivery { graphs, keeps_edits: random.bool(), ..Default::default() }.into(),
                );
                let record =
                    Source { graph: Some(format!("x:s{}", random.u8(..2))), delivery, ..Source::default() };
                let new = releases.add(sequence, &Release::of("", &record).into());
                let before = releases.last_of(graph_hash(&new.source), sequence).map(|it| &it.1.graphs);
                assert!(before.is_none_or(|it| *it != new.graphs || Arc::ptr_eq(it, &new.graphs)));
                model.insert(sequence, new);
            }
            for graph in ["x:g0", "x:g1", "x:g2", "x:s0"].map(graph_hash) {
                let having = |before| model.range(..before).rev().filter(|it| it.1.graph(graph).is_some());
                for before in 0..13 {
                    assert_eq!(
                        releases.last_with(graph, before).map(|it| it.0),
                        having(before).next().map(|it| *it.0)
                    );
                }
                assert_eq!(
                    releases.last_reset(graph),
                    having(13).find(|it| !it.1.keeps_edits).map(|it| *it.0)
                );
                assert_eq!(releases.graphs().any(|it| it == graph), having(13).next().is_some());
            }
        }
    }
}
