//! Which releases to fold next. It reads nothing but their records.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tessera_api::{BatchKind, Folded};
use tessera_catalog::{Batch, Catalog, Fold};
use tessera_rdf::{Band, UNNAMED_GRAPH, graph_hash};
use tessera_writes::Sources;

/// A chain is rewritten once its deletions, and the rows that they undo, are one for so many of the others. That takes about
/// 14 nights at 0.75% a night. See `journal/folding.md`.
const LIVE_PER_DEAD: u64 = 5;
/// Fewer dead rows cost less than the records that a rewrite changes.
const DEAD_ROWS_MIN: u64 = 20_000;
/// Likewise, whole releases are left alone until they have so many rows together, or are half as many as a chain may be.
const COVERED_ROWS_MIN: u64 = 1_000;
/// So many releases follow a base, so that the head and the one before it can be withdrawn.
const RELEASES_KEPT: usize = 2;
const RELEASES_PER_COMMAND_MAX: usize = 1000;

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Step {
    Collect(Vec<String>),
    /// The base is whole already.
    Cover(Fold),
    /// The base is a difference.
    Rewrite(Fold),
}

/// What matters of some records. It is far less than they are, since the leader keeps it for all volumes.
#[derive(Default)]
pub(super) struct Notes {
    releases: Vec<Release>,
    sweeps: Vec<Sweep>,
}

/// One that has not been collected.
struct Release {
    id: String,
    graph: Option<String>,
    sequence: u64,
    version: u64,
    changed_in: u64,
    is_withdrawn: bool,
    is_whole: bool,
    ends_edits: bool,
    is_purged: bool,
    folded: Option<Folded>,
    rows: u64,
    deleting_rows: u64,
}

/// An edit that masks whatever some graphs hold at its place in the order. It needs the releases before it that have those graphs.
/// An edit is made so only for graphs that have no source, but release 0.6 made others, and a withdrawal may bring a source back.
struct Sweep {
    id: String,
    sequence: u64,
    /// The hashes of those graphs, if they are known.
    graphs: Option<Vec<u64>>,
}

fn hash_of(graph: Option<&str>) -> u64 {
    graph_hash(graph.unwrap_or(UNNAMED_GRAPH))
}

impl Sweep {
    fn of(id: &str, batch: &Batch) -> Option<Self> {
        let traces = &batch.source.traces;
        let is_known =
            traces.numbers_by_graph && traces.reach.as_ref().is_some_and(|it| it.everywhere.is_none());
        let graphs = match (batch.source.kind, traces.transfer.as_deref()) {
            _ if batch.withdrawn.is_some() || batch.purged_in().is_some() => return None,
            _ if batch.band(id) != Band::Edit => return None,
            (BatchKind::Add, _) => return None,
            (BatchKind::Replace, _) => Some(vec![hash_of(batch.source.graph.as_deref())]),
            (BatchKind::Patch, _) if !is_known => None,
            (BatchKind::Patch, _) if let Some(emptied) = &traces.emptied => Some(emptied.cleared.clone()),
            (BatchKind::Patch, None) => return None,
            (BatchKind::Patch, _) if traces.reach.as_ref().is_some_and(|it| it.clears_none) => return None,
            (BatchKind::Patch, Some(whole)) => {
                let listed = [&whole.emptied[..], &whole.refilled].concat();
                (!whole.empties_named && listed.len() < tessera_api::Transfer::GRAPHS_MAX).then_some(listed)
            }
        };
        Some(Self { id: id.to_owned(), sequence: batch.sequence, graphs })
            .filter(|it| it.graphs.as_ref().is_none_or(|graphs| !graphs.is_empty()))
    }
}

impl Notes {
    pub fn of<'a>(batches: impl Iterator<Item = (&'a String, &'a Arc<Batch>)>) -> Self {
        let mut notes = Self::default();
        for (id, batch) in batches {
            if !batch.source.is_replacing_file(id) {
                notes.sweeps.extend(Sweep::of(id, batch));
            } else if !batch.is_collected() {
                // Two rows of a patch that change nothing are as much waste as one that deletes.
                let difference = batch.source.difference().filter(|_| batch.purged_in().is_none());
                let went = difference.map(|it| (batch.triples() + it.went).saturating_sub(it.came) / 2);
                notes.releases.push(Release {
                    id: id.clone(),
                    graph: batch.source.graph.clone(),
                    sequence: batch.sequence,
                    version: batch.version,
                    changed_in: batch.changed_in(),
                    is_withdrawn: batch.withdrawn.is_some(),
                    is_whole: !batch.is_difference(),
                    ends_edits: !batch.source.keeps_edits(),
                    is_purged: batch.purged.is_some(),
                    folded: batch.folded,
                    rows: batch.chunks.iter().map(|chunk| chunk.triples).sum(),
                    deleting_rows: went.unwrap_or(0),
                });
            }
        }
        notes
    }
}

impl Release {
    fn covered_in(&self) -> Option<u64> {
        self.folded?.covered_in
    }

    fn named(&self) -> (String, u64) {
        (self.id.clone(), self.sequence)
    }
}

/// The next step for each source that has one, with its graph.
pub(super) fn steps<'a>(
    catalog: &Catalog,
    (heads, chain_max): (&Sources, usize),
    sealed: impl Iterator<Item = &'a Notes>,
) -> Vec<(Option<String>, Step)> {
    let open = Notes::of(catalog.inputs.batches().iter());
    let (mut sources, mut sweeps) = (BTreeMap::<_, Vec<&Release>>::new(), Vec::new());
    for (notes, is_open) in sealed.map(|it| -> (&Notes, _) { (it, false) }).chain([(&open, true)]) {
        let counts = |id: &String| is_open || !catalog.inputs.batches().contains_key(id);
        sweeps.extend(notes.sweeps.iter().filter(|it| counts(&it.id)));
        for release in notes.releases.iter().filter(|it| counts(&it.id)) {
            sources.entry(&release.graph).or_default().push(release);
        }
    }
    let (in_use, latest) = (catalog.versions_in_use(), catalog.latest().version);
    let drafted = BTreeSet::from_iter(catalog.drafts.open().values().flat_map(|it| it.contents().withdrawn));
    let of_each = sources.into_iter().filter(|(_, all)| all.len() > 1).filter_map(|(graph, mut releases)| {
        releases.retain(|it| it.changed_in <= latest);
        releases.sort_by_key(|it| it.sequence);
        let is_of_quads = graph.as_deref().and_then(tessera_api::source_of_quads).is_some();
        let own = graph.as_deref().unwrap_or(UNNAMED_GRAPH);
        // It needs only the rows that the source supplied at its place.
        let is_own =
            |graph: u64, sequence| heads.head_by_hash(graph, sequence).is_some_and(|it| it.source == own);
        let sweeps = sweeps.iter().filter(|it| {
            it.graphs.as_deref().unwrap_or(&[graph_hash(own)]).iter().any(|graph| is_own(*graph, it.sequence))
        });
        let source = Source {
            live: releases
                .iter()
                .copied()
                .filter(|it| !it.is_withdrawn)
                .take_while(|it| !drafted.contains(&it.id))
                .collect(),
            releases,
            sweeps: sweeps.map(|it| it.sequence).collect(),
            // A release that the latest versions have is not made final, since its rows would stay all the same.
            oldest_kept: catalog.oldest_kept(),
            is_of_quads,
            chain_max,
        };
        Some((
            graph.clone(),
            source.collect(&in_use).or_else(|| source.cover()).or_else(|| source.rewrite())?,
        ))
    });
    of_each.collect()
}

struct Source<'a> {
    /// In order, as far as they have been published.
    releases: Vec<&'a Release>,
    /// Those of them that are not withdrawn, up to any that a draft withdraws.
    live: Vec<&'a Release>,
    sweeps: BTreeSet<u64>,
    oldest_kept: u64,
    is_of_quads: bool,
    /// A chain is also rewritten once it has so many differences.
    chain_max: usize,
}

impl Source<'_> {
    fn collect(&self, in_use: &BTreeSet<u64>) -> Option<Step> {
        let is_due = |it: &&&Release| {
            it.covered_in()
                .is_some_and(|end| !in_use.iter().any(|version| (it.version..end).contains(version)))
        };
        let due = Vec::from_iter(
            self.releases.iter().filter(is_due).map(|it| it.id.clone()).take(RELEASES_PER_COMMAND_MAX),
        );
        (!due.is_empty()).then_some(Step::Collect(due))
    }

    /// With the live release in this `place` as the base, if enough follow, and it covers enough.
    fn fold(&self, place: usize) -> Option<Fold> {
        let (base, later) = (self.live[place], self.live.get(place + 1..place + 1 + RELEASES_KEPT)?);
        let sweep =
            self.sweeps.range(..base.sequence).next_back().filter(|_| !base.ends_edits || self.is_of_quads);
        // Such a base does not clear a graph that an earlier release has emptied, so it covers all before it or none.
        let earlier =
            self.releases.iter().filter(|it| it.sequence < base.sequence && it.covered_in().is_none());
        let is_all = earlier.clone().all(|it| Some(&it.sequence) > sweep)
            && earlier.count() <= RELEASES_PER_COMMAND_MAX;
        (is_all || !self.is_of_quads).then_some(())?;
        let beneath = self
            .releases
            .iter()
            .filter(|it| (sweep.copied().unwrap_or(0)..base.sequence).contains(&it.sequence));
        let beneath = Vec::from_iter(beneath.filter(|it| it.covered_in().is_none()));
        let is_worth_it = beneath.iter().map(|it| it.rows).sum::<u64>() >= COVERED_ROWS_MIN
            || beneath.len() >= self.chain_max / 2;
        let covered = beneath.iter().rev().take(RELEASES_PER_COMMAND_MAX).map(|it| it.named()).collect();
        let later = later.iter().map(|it| it.named()).collect();
        (is_worth_it && base.version <= self.oldest_kept).then(|| Fold {
            base: base.named(),
            covered,
            later,
            rewritten: None,
            ages: Default::default(),
        })
    }

    /// The nearest base needs the fewest versions to have gone.
    fn cover(&self) -> Option<Step> {
        let mut whole = (0..self.live.len()).filter(|place| self.live[*place].is_whole);
        whole.find_map(|place| self.fold(place)).map(Step::Cover)
    }

    fn rewrite(&self) -> Option<Step> {
        let first = self.live.iter().rposition(|it| it.is_whole)?;
        let candidates = first + 1..self.live.len().saturating_sub(RELEASES_KEPT);
        let last = candidates.rev().find(|place| self.live[*place].version <= self.oldest_kept)?;
        let chain = &self.live[first..=last];
        let dead = 2 * chain.iter().map(|it| it.deleting_rows).sum::<u64>();
        let live = chain.iter().map(|it| it.rows).sum::<u64>().saturating_sub(dead);
        let is_due = dead >= DEAD_ROWS_MIN.max(live / LIVE_PER_DEAD) || chain.len() > self.chain_max;
        // A purge takes it for granted that what it has rewritten clears no graph.
        let fold = self.fold(last).filter(|_| is_due && !self.live[last].is_purged)?;
        // Otherwise most of the chain would stay beside its copy.
        (2 * fold.covered.len() >= chain.len() - 1).then_some(Step::Rewrite(fold))
    }
}
