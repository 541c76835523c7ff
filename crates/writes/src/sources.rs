//! Which graphs are a source's, and what their heads are.
//!
//! Invariant: this follows from those parts of the batches' records that nothing ever rewrites. So whatever keeps the records, such as
//! sealing, a purge, a backup or a salvage, keeps the sources too, and a withdrawal or a draft changes them as it changes the rows.

use std::collections::BTreeSet;
use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use tessera_api::{BatchKind, HashedMasks, Part, Source, source_of_quads};
use tessera_rdf::{UNNAMED_GRAPH, graph_hash};

use crate::Masks;

/// The latest release of a source.
#[derive(Debug, PartialEq, Eq)]
pub struct Head {
    /// The id of its batch.
    pub batch: String,
    /// The IRI of its graph. A release of quads is the head of each of its graphs, and of the IRI that stands for its source.
    pub graph: String,
    /// The IRI of its source, which is that of the graph unless it is of quads.
    pub source: String,
    /// Whether it lacks the graph, which then has no source, but keeps its corrections.
    is_lacking: bool,
    /// Whether it has left the edits of that graph in force.
    keeps_edits: bool,
    /// What it knows to belong to erased people, if release 0.6 has saved it.
    pub learnt: Vec<Arc<tessera_api::Setting>>,
}

impl Head {
    /// Whether it stands for its source, and not for one of several graphs.
    pub fn is_of_source(&self) -> bool {
        self.graph == self.source
    }

    /// As users say it.
    pub fn source_name(&self) -> &str {
        source_of_quads(&self.source).unwrap_or(&self.source)
    }
}

/// What one batch does to the sources.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SourceChange {
    /// For the hash of each graph, its new head, or else that it is taken from its source.
    graphs: Vec<(u64, Option<Arc<Head>>)>,
    /// Whether all named graphs are taken from their sources.
    ends_named: bool,
    /// Whether rows end those graphs, so that its later rows are edits that hold.
    has_later_edits: bool,
    /// Those of its masks that a purge has left.
    masks: Arc<[HashedMasks]>,
}

impl SourceChange {
    /// The head that it makes, if it is a release.
    pub fn head(&self) -> Option<Arc<Head>> {
        self.graphs.iter().find_map(|(_, head)| head.clone())
    }

    /// That of the batch `id`, which was sent with so many `triples`, unless it leaves the sources alone.
    pub fn of(id: &str, record: &Source, triples: u64) -> Option<Self> {
        let graph = record.graph.as_deref().unwrap_or(UNNAMED_GRAPH);
        let only = |head| vec![(graph_hash(graph), head)];
        let (graphs, ends_named) = match record.kind {
            BatchKind::Replace if record.is_replacing_file(id) && record.part(id) != Part::Dropped => {
                let head = |iri: &str, is_lacking| {
                    let learnt = if iri == graph { record.traces.learnt.clone() } else { Vec::new() };
                    let (batch, source, keeps_edits) =
                        (id.to_owned(), graph.to_owned(), record.keeps_edits());
                    (
                        graph_hash(iri),
                        Some(
                            Head { batch, graph: iri.to_owned(), source, is_lacking, keeps_edits, learnt }
                                .into(),
                        ),
                    )
                };
                let mut heads = vec![head(graph, false)];
                for graphs in record.released_graphs().iter() {
                    heads.extend(graphs.named.iter().map(|it| head(it, false)));
                    heads.extend(graphs.emptied.iter().map(|it| head(it, true)));
                }
                (heads, false)
            }
            BatchKind::Replace if triples == 0 => (only(None), false),
            BatchKind::Patch => {
                let (graphs, named) = record.traces.ended_graphs();
                (graphs.iter().map(|&graph| (graph, None)).collect(), named)
            }
            // A replacement among these is an edit that makes the graph equal its content.
            _ => (Vec::new(), false),
        };
        let is_any = !graphs.is_empty() || ends_named || !record.traces.masks.is_empty();
        is_any.then(|| Self {
            has_later_edits: record.traces.emptied.is_some() && !graphs.is_empty(),
            graphs,
            ends_named,
            masks: record.traces.masks.as_slice().into(),
        })
    }

    /// Whether it gives the graph with this IRI a head, or takes it from its source.
    pub fn reaches(&self, graph: &str) -> bool {
        (self.ends_named && graph != UNNAMED_GRAPH) || self.graphs.iter().any(|it| it.0 == graph_hash(graph))
    }
}

/// The sources after some batches, which may be added and removed in any order. A clone costs nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Sources {
    /// By the hash of the graph and the sequence of the batch.
    changes: OrdMap<(u64, u64), Option<Arc<Head>>>,
    /// The sequences of the batches that take all named graphs from their sources.
    ends_of_named: OrdSet<u64>,
    /// The sequences of the batches whose own edits outlive their ending of a graph.
    with_later_edits: OrdSet<u64>,
    /// By the sequence of their batch.
    masks: OrdMap<u64, Arc<[HashedMasks]>>,
}

impl Sources {
    /// Takes in the batch with this `sequence`.
    pub fn add(&mut self, sequence: u64, change: &SourceChange) {
        self.changes.extend(change.graphs.iter().map(|(graph, head)| ((*graph, sequence), head.clone())));
        self.ends_of_named.extend(change.ends_named.then_some(sequence));
        self.with_later_edits.extend(change.has_later_edits.then_some(sequence));
        self.masks.extend((!change.masks.is_empty()).then(|| (sequence, change.masks.clone())));
    }

    /// Leaves that batch out again.
    pub fn remove(&mut self, sequence: u64, change: &SourceChange) {
        change.graphs.iter().for_each(|(graph, _)| drop(self.changes.remove(&(*graph, sequence))));
        self.ends_of_named.remove(&sequence);
        self.with_later_edits.remove(&sequence);
        self.masks.remove(&sequence);
    }

    /// The head of the source that owns the graph with this IRI.
    pub fn head(&self, graph: &str) -> Option<&Head> {
        self.head_before(graph, u64::MAX)
    }

    /// The same just before the batch with this `sequence`.
    pub fn head_before(&self, graph: &str, sequence: u64) -> Option<&Head> {
        self.head_by_hash(graph_hash(graph), sequence).filter(|head| head.graph == graph)
    }

    /// The same for the graph with this `hash`.
    pub fn head_by_hash(&self, hash: u64, sequence: u64) -> Option<&Head> {
        let (&(_, since), head) = self.changes.range((hash, 0)..(hash, sequence)).next_back()?;
        let is_ended = |head: &Head| {
            head.graph != UNNAMED_GRAPH && self.ends_of_named.range(since..sequence).next().is_some()
        };
        head.as_deref().filter(|head| !head.is_lacking && !is_ended(head))
    }

    /// That head, and then the releases before it, back to when the graph became a source's.
    pub fn releases_before<'a>(&'a self, graph: &'a str, sequence: u64) -> impl Iterator<Item = &'a Head> {
        let hash = graph_hash(graph);
        let earlier = self.changes.range((hash, 0)..(hash, sequence)).rev().map(|(&(_, it), _)| it);
        std::iter::once(sequence).chain(earlier).map_while(move |sequence| self.head_before(graph, sequence))
    }

    /// The sequence through which the edits of the graph with this IRI have been ended, or 0. The later edits are its corrections.
    pub fn last_reset(&self, graph: &str) -> u64 {
        self.last_reset_of(graph_hash(graph))
    }

    fn last_reset_of(&self, graph: u64) -> u64 {
        let mut changes = self.changes.range((graph, 0)..=(graph, u64::MAX));
        let own = changes.rfind(|(_, head)| head.as_ref().is_none_or(|it| !it.keeps_edits));
        let of_all = self.ends_of_named.get_max().filter(|_| graph != graph_hash(UNNAMED_GRAPH));
        let own =
            own.map(|(&(_, sequence), _)| sequence - u64::from(self.with_later_edits.contains(&sequence)));
        own.max(of_all.copied()).unwrap_or(0)
    }

    /// The hashes of the graphs that have ever had a release, with repeats.
    pub fn released_graphs(&self) -> impl Iterator<Item = u64> {
        self.changes.iter().filter(|(_, head)| head.is_some()).map(|((graph, _), _)| *graph)
    }

    /// Whether a mask of the batch with this `sequence`, in the `graph` with this hash, holds for the next release.
    pub fn is_correction(&self, sequence: u64, graph: u64) -> bool {
        self.has_corrections(graph) && sequence > self.last_reset_of(graph)
    }

    /// Whether the edits of the `graph` with this hash are corrections: a source owns it, or its head only lacks it.
    pub fn has_corrections(&self, graph: u64) -> bool {
        let last =
            self.changes.range((graph, 0)..=(graph, u64::MAX)).next_back().and_then(|it| it.1.as_ref());
        self.owns(graph) || last.is_some_and(|it| it.is_lacking)
    }

    /// The IRIs that an update must end to take all the graphs that it `reaches` from their sources, even those that are empty.
    /// A source of quads that would be left without any is among them.
    pub fn to_end(&self, reaches: impl Fn(&str) -> bool) -> Vec<String> {
        let held =
            Vec::from_iter(self.last_of_each().filter(|it| self.has_corrections(graph_hash(&it.graph))));
        let is_graph = |it: &Head| source_of_quads(&it.graph).is_none();
        let staying = BTreeSet::from_iter(
            held.iter().filter(|it| is_graph(it) && !reaches(&it.graph)).map(|it| &it.source),
        );
        let ended =
            held.iter().filter(|it| reaches(&it.graph) && (is_graph(it) || !staying.contains(&it.source)));
        ended.map(|it| it.graph.clone()).collect()
    }

    /// For each graph whose last change is a release, what that has made its head. It looks at no earlier release.
    fn last_of_each(&self) -> impl Iterator<Item = &Head> {
        let last_before = |graph| self.changes.range(..(graph, 0)).next_back();
        std::iter::successors(last_before(u64::MAX), move |it| last_before(it.0.0))
            .filter_map(|it| it.1.as_deref())
    }

    /// Whether the `graph` with this hash has ever had a release that is not withdrawn.
    pub fn was_released(&self, graph: u64) -> bool {
        self.changes.range((graph, 0)..=(graph, u64::MAX)).any(|it| it.1.is_some())
    }

    /// Whether the `graph` with this hash is a source's.
    pub fn owns(&self, graph: u64) -> bool {
        let last = self.changes.range((graph, 0)..=(graph, u64::MAX)).next_back();
        last.is_some_and(|(_, head)| head.as_ref().is_some_and(|it| self.head(&it.graph).is_some()))
    }

    /// What the next release must lose as it comes in, in the graphs whose hashes are `wanted`. Other masks are still rows.
    pub fn masks(&self, wanted: impl Fn(u64) -> bool) -> Masks {
        let mut masks = Masks::default();
        for (&sequence, own) in &self.masks {
            let holding = own.iter().filter(|it| wanted(it.graph) && self.is_correction(sequence, it.graph));
            holding.for_each(|it| masks.add(it));
        }
        masks
    }

    /// The same for the next release of the `source` with this IRI.
    pub fn masks_of(&self, source: &str) -> Masks {
        let (has_head, is_of_quads) = (self.head(source).is_some(), source_of_quads(source).is_some());
        self.masks(|it| has_head && (is_of_quads || it == graph_hash(source)))
    }

    /// The IRIs of the graphs that the `source` of quads with this IRI owns, just before the batch with this `sequence`.
    pub fn graphs_of<'a>(&'a self, source: &'a str, sequence: u64) -> impl Iterator<Item = &'a String> {
        self.heads_before(sequence)
            .filter(move |it| it.source == source && !it.is_of_source())
            .map(|it| &it.graph)
    }

    /// A graph that the head of that `source` names, and that has been taken from it before this `sequence`. No difference can follow that head.
    pub fn taken_from(&self, source: &str, sequence: u64) -> Option<&String> {
        let (batch, all) = (&self.head_before(source, sequence)?.batch, self.changes.values().flatten());
        let mut named = all.filter(|it| it.batch == *batch && !it.is_lacking).map(|it| &it.graph);
        named.find(|graph| self.head_before(graph, sequence).is_none_or(|it| it.batch != *batch))
    }

    /// A release that has kept the edits of a graph which the `change` at this `sequence` had left without a source. It counts on that for
    /// the graph to have no other source's rows.
    pub fn taken_after(&self, sequence: u64, change: &SourceChange) -> Option<&Head> {
        let ended =
            change.graphs.iter().filter(|it| it.1.as_ref().is_none_or(|it| it.is_lacking)).map(|it| it.0);
        let next = |graph| self.changes.range((graph, sequence + 1)..=(graph, u64::MAX)).next()?.1.as_deref();
        let all =
            self.released_graphs().filter(|graph| change.ends_named && *graph != graph_hash(UNNAMED_GRAPH));
        ended.chain(all).filter_map(next).find(|it| it.keeps_edits && !it.is_of_source())
    }

    /// A graph for which a `release` of quads is not right in the place of this `sequence`, since that graph's source has changed.
    pub fn misfit(&self, release: &Source, sequence: u64) -> Option<String> {
        let (graphs, source) = (release.released_graphs()?, release.graph.as_deref()?);
        let is_foreign =
            |graph: &&String| self.head_before(graph, sequence).is_some_and(|it| it.source != source);
        let is_forgotten = |graph: &&String| !graphs.named.contains(graph) && !graphs.emptied.contains(graph);
        let found = release
            .graphs_of_quads()
            .find(is_foreign)
            .or_else(|| self.graphs_of(source, sequence).find(is_forgotten));
        found.or_else(|| release.difference().and_then(|_| self.taken_from(source, sequence))).cloned()
    }

    /// What the releases of the `graph` with this hash remember of structures. The flag says whether its edits have been ended since.
    pub fn remembered(&self, graph: u64) -> impl Iterator<Item = (&HashedMasks, bool)> {
        let reset = self.last_reset_of(graph);
        let records = self
            .masks
            .iter()
            .flat_map(move |(sequence, all)| all.iter().map(move |it| (it, *sequence < reset)));
        records.filter(move |(it, is_ended)| {
            it.graph == graph && it.triples.is_empty() && (it.has_erased || !is_ended)
        })
    }

    /// The ids of the purged corrections of which a release has brought a masked row back, in a changed structure.
    pub fn purged_conflicts(&self) -> BTreeSet<&String> {
        let all = self.masks.iter().flat_map(|(sequence, all)| all.iter().map(move |it| (*sequence, it)));
        let changes = all
            .filter(|(sequence, it)| !it.conflicts.is_empty() && *sequence >= self.last_reset_of(it.graph));
        let last = std::collections::BTreeMap::from_iter(
            changes.flat_map(|it| &it.1.conflicts).map(|(id, is)| (id, *is)),
        );
        last.into_iter().filter(|it| it.1).map(|it| it.0).collect()
    }

    /// The heads that have learnt anything. It looks at no earlier release.
    pub fn heads_that_learnt(&self) -> Vec<&Head> {
        let (mut heads, mut end) = (Vec::new(), u64::MAX);
        while let Some((&(graph, _), last)) = self.changes.range(..(end, 0)).next_back() {
            heads
                .extend(last.as_ref().filter(|it| !it.learnt.is_empty()).and_then(|it| self.head(&it.graph)));
            end = graph;
        }
        heads.sort_by_key(|it| &it.batch);
        heads
    }

    /// The heads of all sources, in no useful order.
    pub fn heads(&self) -> impl Iterator<Item = &Head> {
        self.heads_before(u64::MAX)
    }

    /// The same just before the batch with this `sequence`.
    pub fn heads_before(&self, sequence: u64) -> impl Iterator<Item = &Head> {
        let releases = self.changes.values().filter_map(Option::as_deref);
        releases.filter(move |it| self.head_before(&it.graph, sequence) == Some(it))
    }
}

#[test]
fn a_graph_is_a_sources_from_a_release_until_it_is_dropped() {
    use tessera_api::{Delivery, Transfer};
    let change = |id: &str| {
        let mut record = Source { kind: BatchKind::Replace, graph: Some("x:g".into()), ..Source::default() };
        let (mut delivery, mut whole) = (Delivery::default(), Transfer::default());
        match id {
            "put" | "delete" => delivery.is_edit = true,
            "dropped import" => delivery.part = Part::Dropped,
            "other" => record.graph = Some("x:h".into()),
            "move from" => whole.emptied.push(graph_hash("x:g")),
            "move to" => whole.refilled.push(graph_hash("x:g")),
            "drop named" => whole.empties_named = true,
            _ => {}
        }
        if whole != Transfer::default() {
            (record.kind, record.traces.transfer) = (BatchKind::Patch, Some(whole.into()));
        }
        record.delivery = Some(delivery.into());
        let is_empty = ["delete", "empty", "dropped import"].contains(&id);
        SourceChange::of(id, &record, u64::from(!is_empty)).unwrap_or_default()
    };
    for (batches, head) in [
        (&["put", "other"][..], None),
        (&["one", "two", "other"], Some("two")),
        (&["one", "empty"], Some("empty")),
        (&["one", "put", "move to"], Some("one")),
        (&["one", "delete", "put"], None),
        (&["one", "move from"], None),
        (&["one", "dropped import"], None),
        (&["one", "drop named"], None),
        (&["one", "drop named", "two"], Some("two")),
    ] {
        let mut sources = Sources::default();
        batches.iter().enumerate().rev().for_each(|(at, id)| sources.add(at as u64 + 1, &change(id)));
        let before = sources.clone();
        sources.add(9, &change("withdrawn"));
        assert_eq!(sources.head_before("x:g", 9).map(|it| &*it.batch), head, "{batches:?}");
        sources.remove(9, &change("withdrawn"));
        assert_eq!(sources, before);
        assert_eq!(sources.heads().find(|it| it.graph == "x:g").map(|it| &*it.batch), head, "{batches:?}");
    }
}
