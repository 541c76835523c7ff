//! Which graphs are a source's, and what their heads are.
//!
//! Invariant: this follows from those parts of the batches' records that nothing ever rewrites. So whatever keeps the records, such as
//! sealing, a purge, a backup or a salvage, keeps the sources too, and a withdrawal or a draft changes them as it changes the rows.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use tessera_api::{BatchKind, HashedMasks, Parent, Part, Source, source_of_quads};
use tessera_rdf::{UNNAMED_GRAPH, graph_hash};

use crate::releases::{Graph, Placed, Release, Releases};
use crate::{Masks, Supplies};

/// The latest release of a source.
#[derive(Debug, PartialEq, Eq)]
pub struct Head {
    /// The id of its batch.
    pub batch: String,
    /// The IRI of its graph. A release of quads is the head of each of its graphs, and of the IRI that stands for its source.
    pub graph: String,
    /// The IRI of its source, which is that of the graph unless it is of quads.
    pub source: String,
    /// That of its batch.
    pub sequence: u64,
    /// What it knows to belong to erased people, if release 0.6 has saved it.
    pub learnt: Vec<Arc<tessera_api::Setting>>,
}

impl Head {
    fn of((sequence, release): Placed, graph: &Graph) -> Self {
        let learnt = if *graph.iri == release.source { release.learnt.clone() } else { Vec::new() };
        Self {
            batch: release.batch.clone(),
            graph: graph.iri.to_string(),
            source: release.source.clone(),
            sequence,
            learnt,
        }
    }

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
    release: Option<Arc<Release>>,
    /// The hashes of the graphs that it takes from their sources.
    ended: Vec<u64>,
    /// Whether all named graphs are taken from their sources.
    ends_named: bool,
    /// Whether rows end those graphs, so that its later rows are edits that hold.
    has_later_edits: bool,
    /// Those of its masks that a purge has left.
    masks: Arc<[HashedMasks]>,
}

impl SourceChange {
    /// The IRI of its source, if it is a release.
    pub fn source(&self) -> Option<&str> {
        self.release.as_ref().map(|it| &*it.source)
    }

    /// That of the batch `id`, which was sent with so many `triples`, unless it leaves the sources alone.
    pub fn of(id: &str, record: &Source, triples: u64) -> Option<Self> {
        let mut change = Self { masks: record.traces.masks.as_slice().into(), ..Self::default() };
        match record.kind {
            BatchKind::Replace if record.is_replacing_file(id) && record.part(id) != Part::Dropped => {
                change.release = Some(Release::of(id, record).into());
            }
            BatchKind::Replace if triples == 0 => {
                change.ended.push(graph_hash(record.graph.as_deref().unwrap_or(UNNAMED_GRAPH)));
            }
            BatchKind::Patch => {
                let (graphs, named) = record.traces.ended_graphs();
                (change.ended, change.ends_named) = (graphs.to_vec(), named);
                change.has_later_edits = record.traces.emptied.is_some() && !graphs.is_empty();
            }
            // A replacement among these is an edit that makes the graph equal its content.
            _ => {}
        }
        Some(change).filter(|it| *it != Self::default())
    }

    /// Whether it gives the graph with this IRI a head, or takes it from its source.
    pub fn reaches(&self, graph: &str) -> bool {
        let hash = graph_hash(graph);
        (self.ends_named && graph != UNNAMED_GRAPH)
            || self.ended.contains(&hash)
            || self.release.as_ref().is_some_and(|it| it.graph(hash).is_some())
    }
}

/// The sources after some batches, which may be added and removed in any order. A clone costs nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Sources {
    releases: Releases,
    /// The hash of a graph, and the sequence of a batch that takes it from its source.
    ends: OrdSet<(u64, u64)>,
    /// The sequences of the batches that take all named graphs from their sources.
    ends_of_named: OrdSet<u64>,
    /// The sequences of the batches whose own edits outlive their ending of a graph.
    with_later_edits: OrdSet<u64>,
    /// By the sequence of their batch.
    masks: OrdMap<u64, Arc<[HashedMasks]>>,
}

impl Sources {
    /// Takes in the batch with this `sequence`. Its `change` then shares memory with the earlier ones.
    pub fn add(&mut self, sequence: u64, change: &mut SourceChange) {
        change.release = change.release.as_ref().map(|it| self.releases.add(sequence, it));
        self.ends.extend(change.ended.iter().map(|graph| (*graph, sequence)));
        self.ends_of_named.extend(change.ends_named.then_some(sequence));
        self.with_later_edits.extend(change.has_later_edits.then_some(sequence));
        self.masks.extend((!change.masks.is_empty()).then(|| (sequence, change.masks.clone())));
    }

    /// Leaves that batch out again.
    pub fn remove(&mut self, sequence: u64, change: &SourceChange) {
        change.release.iter().for_each(|it| self.releases.remove(sequence, it));
        change.ended.iter().for_each(|graph| _ = self.ends.remove(&(*graph, sequence)));
        self.ends_of_named.remove(&sequence);
        self.with_later_edits.remove(&sequence);
        self.masks.remove(&sequence);
    }

    /// The last release to have the `graph` with this hash `before` a sequence, unless the graph has been taken from its source since.
    fn holder(&self, graph: u64, before: u64) -> Option<(Placed<'_>, &Graph)> {
        let placed @ (since, release) = self.releases.last_with(graph, before)?;
        let graph = release.graph(graph)?;
        let is_ended = self.ends.range((graph.hash, since)..(graph.hash, before)).next().is_some()
            || (&*graph.iri != UNNAMED_GRAPH && self.ends_of_named.range(since..before).next().is_some());
        (!is_ended).then_some((placed, graph))
    }

    /// The head of the source that owns the graph with this IRI.
    pub fn head(&self, graph: &str) -> Option<Head> {
        self.head_before(graph, u64::MAX)
    }

    /// The same just before the batch with this `sequence`.
    pub fn head_before(&self, graph: &str, sequence: u64) -> Option<Head> {
        self.head_by_hash(graph_hash(graph), sequence).filter(|head| head.graph == graph)
    }

    /// The same for the graph with this `hash`.
    pub fn head_by_hash(&self, hash: u64, sequence: u64) -> Option<Head> {
        self.holder(hash, sequence)
            .filter(|it| !it.1.is_lacking)
            .map(|(release, graph)| Head::of(release, graph))
    }

    /// That head, and then the releases before it, back to when the graph became a source's.
    pub fn releases_before<'a>(&'a self, graph: &'a str, sequence: u64) -> impl Iterator<Item = Head> {
        std::iter::successors(self.head_before(graph, sequence), |later| {
            self.head_before(graph, later.sequence)
        })
    }

    /// The sequence through which the edits of the graph with this IRI have been ended, or 0. The later edits are its corrections.
    pub fn last_reset(&self, graph: &str) -> u64 {
        self.last_reset_of(graph_hash(graph))
    }

    fn last_reset_of(&self, graph: u64) -> u64 {
        let ended = self.ends.range((graph, 0)..=(graph, u64::MAX)).next_back();
        let ended =
            ended.map(|&(_, sequence)| sequence - u64::from(self.with_later_edits.contains(&sequence)));
        let of_all = self.ends_of_named.get_max().filter(|_| graph != graph_hash(UNNAMED_GRAPH));
        ended.max(self.releases.last_reset(graph)).max(of_all.copied()).unwrap_or(0)
    }

    /// The hashes of the graphs that have ever had a release.
    pub fn released_graphs(&self) -> impl Iterator<Item = u64> {
        self.releases.graphs()
    }

    /// Whether a mask of the batch with this `sequence`, in the `graph` with this hash, holds for the next release.
    pub fn is_correction(&self, sequence: u64, graph: u64) -> bool {
        self.has_corrections(graph) && sequence > self.last_reset_of(graph)
    }

    /// Whether the edits of the `graph` with this hash are corrections: a source owns it, or its head only lacks it.
    pub fn has_corrections(&self, graph: u64) -> bool {
        self.holder(graph, u64::MAX).is_some()
    }

    /// The IRI of that source.
    pub fn corrected_source(&self, graph: u64) -> Option<&str> {
        self.holder(graph, u64::MAX).map(|((_, release), _)| &*release.source)
    }

    /// The IRIs that an update must end to take all the graphs that it `reaches` from their sources, even those that are empty.
    /// A source of quads that would be left without any is among them.
    pub fn to_end(&self, reaches: impl Fn(&str) -> bool) -> Vec<String> {
        let held = self.releases.graphs().filter_map(|it| self.holder(it, u64::MAX));
        let (sources, graphs): (Vec<_>, Vec<_>) = held
            .map(|((_, release), graph)| (&*release.source, &*graph.iri))
            .partition(|it| source_of_quads(it.1).is_some());
        let staying = BTreeSet::from_iter(graphs.iter().filter(|it| !reaches(it.1)).map(|it| it.0));
        let all = graphs.iter().chain(sources.iter().filter(|it| !staying.contains(it.0)));
        all.filter(|it| reaches(it.1)).map(|it| it.1.to_owned()).collect()
    }

    /// Whether the `graph` with this hash has ever had a release that is not withdrawn.
    pub fn was_released(&self, graph: u64) -> bool {
        self.releases.sources_with(graph).next().is_some()
    }

    /// Whether the `graph` with this hash is a source's.
    pub fn owns(&self, graph: u64) -> bool {
        self.holder(graph, u64::MAX).is_some_and(|it| !it.1.is_lacking)
    }

    /// What the next release must lose as it comes in, in the graphs whose hashes are `wanted`. Other masks are still rows.
    pub fn masks(&self, wanted: impl Fn(u64) -> bool) -> Arc<Masks> {
        let all = self.masks.iter().flat_map(|(&sequence, own)| own.iter().map(move |it| (sequence, it)));
        let holding = all.filter(|&(sequence, it)| {
            it.count() > 0 && wanted(it.graph) && self.is_correction(sequence, it.graph)
        });
        Masks::shared(&Vec::from_iter(holding.map(|it| it.1)))
    }

    /// Which rows of those the head of the `source` with this IRI has.
    pub fn supplies(&self, source: &str) -> Supplies {
        let mut supplies = Supplies::default();
        for (&sequence, record) in &self.masks {
            supplies.take(sequence, record, |graph| {
                self.corrected_source(graph) == Some(source) && self.is_correction(sequence, graph)
            });
        }
        supplies
    }

    /// The same for the next release of the `source` with this IRI.
    pub fn masks_of(&self, source: &str) -> Arc<Masks> {
        let (has_head, is_of_quads) = (self.head(source).is_some(), source_of_quads(source).is_some());
        self.masks(|it| has_head && (is_of_quads || it == graph_hash(source)))
    }

    /// The IRIs of the graphs that the `source` of quads with this IRI owns, just before the batch with this `sequence`.
    pub fn graphs_of<'a>(&'a self, source: &'a str, sequence: u64) -> impl Iterator<Item = String> {
        self.heads_before(sequence)
            .filter(move |it| it.source == source && !it.is_of_source())
            .map(|it| it.graph)
    }

    /// A graph that the head of that `source` names, and that has been taken from it before this `sequence`, or one that it owns by an
    /// earlier release. No difference can follow that head.
    pub fn taken_from(&self, source: &str, sequence: u64) -> Option<String> {
        let ((at, head), _) = self.holder(graph_hash(source), sequence)?;
        let mut named = head.graphs.iter().filter(|it| !it.is_lacking);
        let taken = named.find(|it| self.holder(it.hash, sequence).is_none_or(|(its, _)| its.0 != at));
        let older = || self.heads_before(sequence).find(|it| it.source == source && it.sequence != at);
        taken.map(|it| it.iri.to_string()).or_else(|| Some(older()?.graph))
    }

    /// A later release that counts on the `change` at this `sequence` for having left a graph without a source: one that has kept the
    /// graph's edits, or any that would not take away the rows which a source of quads gets back.
    pub fn taken_after(&self, sequence: u64, change: &SourceChange) -> Option<Head> {
        let lacking =
            change.release.iter().flat_map(|it| &*it.graphs).filter(|it| it.is_lacking).map(|it| it.hash);
        let named =
            self.released_graphs().filter(|graph| change.ends_named && *graph != graph_hash(UNNAMED_GRAPH));
        change.ended.iter().copied().chain(lacking).chain(named).find_map(|graph| {
            let later = |graph| self.releases.last_with(graph, u64::MAX).filter(|it| it.0 > sequence);
            let owner = self
                .head_by_hash(graph, sequence)
                .filter(|it| change.release.is_none() && source_of_quads(&it.source).is_some());
            let found = match owner {
                Some(owner) => later(graph).or_else(|| later(graph_hash(&owner.source))),
                None => {
                    let all = std::iter::successors(later(graph), |it| self.releases.last_with(graph, it.0));
                    let next = all.take_while(|it| it.0 > sequence).last();
                    next.filter(|(_, it)| it.keeps_edits && source_of_quads(&it.source).is_some())
                }
            }?;
            Some(Head::of(found, found.1.graph(graph).or(found.1.graph(graph_hash(&found.1.source)))?))
        })
    }

    /// A graph for which a `release` of quads is not right in the place of this `sequence`, since that graph's source has changed.
    pub fn misfit(&self, release: &Source, sequence: u64) -> Option<String> {
        let (graphs, source) = (release.released_graphs()?, release.graph.as_deref()?);
        let is_foreign =
            |graph: &&String| self.head_before(graph, sequence).is_some_and(|it| it.source != source);
        let known = HashSet::<_>::from_iter(graphs.named.iter().chain(&graphs.emptied));
        let is_forgotten = |graph: &String| !known.contains(graph);
        let found = release.graphs_of_quads().find(is_foreign).cloned();
        let found = found.or_else(|| self.graphs_of(source, sequence).find(is_forgotten));
        found.or_else(|| release.difference().and_then(|_| self.taken_from(source, sequence)))
    }

    /// Whether a `release` follows its parent in the place of this `sequence`. Of a whole one that release 0.6 has saved, that is not known.
    pub fn follows_parent(&self, release: &Source, sequence: u64) -> bool {
        let head = self.head_before(release.graph.as_deref().unwrap_or(UNNAMED_GRAPH), sequence);
        let parent = release.difference().map(|it| Some(&*it.base)).or(release
            .traces
            .parent
            .as_deref()
            .map(Parent::id));
        parent.is_none_or(|it| it == head.as_ref().map(|it| &*it.batch))
    }

    /// What the releases and edits of the `graph` with this hash remember of structures. The flag says whether its edits have been ended since.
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

    /// The heads that have learnt anything.
    pub fn heads_that_learnt(&self) -> Vec<Head> {
        let mut heads = Vec::from_iter(self.heads().filter(|it| !it.learnt.is_empty()));
        heads.sort_by(|one, other| one.batch.cmp(&other.batch));
        heads
    }

    /// The heads of all sources, in no useful order.
    pub fn heads(&self) -> impl Iterator<Item = Head> {
        self.heads_before(u64::MAX)
    }

    /// The same just before the batch with this `sequence`.
    pub fn heads_before(&self, sequence: u64) -> impl Iterator<Item = Head> {
        self.releases.graphs().filter_map(move |it| self.head_by_hash(it, sequence))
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
        batches.iter().enumerate().rev().for_each(|(at, id)| sources.add(at as u64 + 1, &mut change(id)));
        let before = sources.clone();
        sources.add(9, &mut change("withdrawn"));
        assert_eq!(sources.head_before("x:g", 9).map(|it| it.batch).as_deref(), head, "{batches:?}");
        sources.remove(9, &change("withdrawn"));
        assert_eq!(sources, before);
        assert_eq!(
            sources.heads().find(|it| it.graph == "x:g").map(|it| it.batch).as_deref(),
            head,
            "{batches:?}"
        );
    }
}
