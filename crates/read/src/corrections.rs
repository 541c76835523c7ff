//! The corrections in a closure, and their states.
//!
//! The edits' chunks name the rows, and the closure [tells](tessera_query::Closure::judge_edits) which of those still have the last word, and
//! what the heads say. So no release is read.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, stream};
use tessera_api::{BatchKind, CorrectedRow, Correction, CorrectionState, GraphPatterns, NewConflicts};
use tessera_catalog::{Batch, Catalog};
use tessera_node::Error;
use tessera_query::EditedTriple;
use tessera_rdf::{Action, Band, Chunk, UNNAMED_GRAPH, graph_hash};
use tessera_writes::Sources;
use xxhash_rust::xxh3::xxh3_64;

use crate::batches::with_chunk;
use crate::orphans::OrphanPicker;
use crate::versions::{VersionReader, Versions};

const CHUNKS_AT_ONCE: usize = 16;
pub(crate) const TRIPLES_AT_ONCE: usize = 8192;
const BATCHES_AT_ONCE: usize = 1024;
/// A correction is listed with so many of its rows.
const ROWS_SHOWN: usize = 20;
const EXAMPLES_MAX: usize = 5;
/// Further conflicts count as new without a look at the earlier closure.
const COMPARED_MAX: usize = 100_000;
/// A larger edit is not looked at for conflicts until the next release of its graph.
const FRESH_TRIPLES_MAX: u64 = 100_000;

pub(crate) type Record = (String, Arc<Batch>);

/// Which corrections are wanted.
pub struct Corrected<'a> {
    /// The graphs that have one are those whose edits count.
    pub sources: &'a Sources,
    /// Whether the graph with this IRI counts too.
    pub shows: &'a (dyn Fn(&str) -> bool + Sync),
    /// Whether a batch counts.
    pub knows: &'a (dyn Fn(&Batch) -> bool + Sync),
    /// Only those with a higher sequence do.
    pub after: u64,
    /// Whether only the rows do that are about a subject which its source has dropped.
    pub only_orphans: bool,
}

/// Whether a batch is an edit that may have a row for one of these `graphs`.
pub(crate) fn may_edit((id, batch): &Record, graphs: &BTreeSet<String>) -> bool {
    let covers = |pattern: &String| {
        let next = graphs.range(pattern.trim_end_matches('*').to_owned()..).next();
        next.is_some_and(|it| GraphPatterns::matches(pattern, it))
    };
    let reach = batch.source.traces.reach.as_ref().filter(|it| it.everywhere.is_none());
    batch.band(id) == Band::Edit
        && !batch.source.traces.is_plain
        && !batch.is_erasure(id)
        && !graphs.is_empty()
        && reach.is_none_or(|it| it.graphs.0.iter().any(covers))
}

/// Whether a purge has erased the rows of its masks. One of release 0.5 did not even keep their hashes.
fn has_purged_masks(batch: &Batch) -> bool {
    let is_older_patch = batch.source.kind == BatchKind::Patch && batch.source.traces.reading == 0;
    !batch.source.traces.masks.is_empty() || (is_older_patch && batch.has_lost_triples())
}

pub(crate) fn may_mask(batch: &Batch) -> bool {
    (batch.source.kind != BatchKind::Add && batch.purged_in().is_none()) || has_purged_masks(batch)
}

pub(crate) fn triples_of(
    chunk: &Chunk,
    (id, batch): &Record,
    takes: impl Fn(Action) -> bool,
) -> Vec<EditedTriple> {
    let (sequence, has_purged_masks) = (batch.sequence, has_purged_masks(batch));
    let batch = xxh3_64(id.as_bytes());
    let text = |at: u32| String::from_utf8_lossy(chunk.terms.get(at as usize)).into_owned();
    let triples = chunk.changes().filter(|it| takes(it.0)).flat_map(|it| it.2);
    triples.map(|it| EditedTriple { sequence, batch, terms: it.map(text), has_purged_masks }).collect()
}

impl Versions {
    /// Hands `take` the corrections in the closure of a `reader`, in order, for as long as it wants more.
    pub async fn corrections(
        self: &Arc<Self>,
        reader: &VersionReader,
        Corrected { sources, shows, knows, after, only_orphans }: Corrected<'_>,
        mut take: impl FnMut(Correction) -> bool + Send,
    ) -> Result<(), Error> {
        let graphs = BTreeSet::from_iter(sources.heads().map(|it| it.graph.clone()).filter(|it| shows(it)));
        let Some(first_reset) = graphs.iter().map(|it| sources.last_reset(it)).min() else { return Ok(()) };
        let (catalog, by_hash) =
            (self.node.consensus.local(), BTreeMap::from_iter(graphs.iter().map(|it| (graph_hash(it), it))));
        // The sources number a draft's batches on from the live ones, and its closure may number them otherwise.
        let first_reset = first_reset.min(catalog.inputs.last_sequence());
        let conflicts = sources.purged_conflicts();
        let mut pages = self.node.pages(catalog.clone(), after.max(first_reset)).held_by(reader.version);
        while let Some(mut page) = pages.next().await? {
            page.retain(|it| it.1.sequence > after && may_edit(it, &graphs) && knows(&it.1));
            for batches in page.chunks(BATCHES_AT_ONCE) {
                let mut found = Vec::from_iter(batches.iter().map(|(id, batch)| {
                    let holds = |graph| batch.is_in_draft() || sources.is_correction(batch.sequence, graph);
                    let masks =
                        batch.source.traces.masks.iter().filter(|it| holds(it.graph) && !only_orphans);
                    let mut correction = blank_correction(id, batch);
                    for (graph, masks) in masks.filter_map(|it| Some((*by_hash.get(&it.graph)?, it))) {
                        correction.graphs.insert(graph.clone());
                        correction.purged_masks += masks.count();
                        correction.state = if conflicts.contains(id) {
                            CorrectionState::Conflict
                        } else {
                            CorrectionState::Applies
                        };
                    }
                    correction
                }));
                let note = |at: usize, _: &_, row: CorrectedRow| {
                    graphs.contains(&row.graph).then(|| add_row(&mut found[at], row));
                };
                let picker = only_orphans.then(OrphanPicker::default);
                self.judge(&catalog, reader.version, (batches, picker), note).await?;
                if !found.into_iter().filter(|it| !it.graphs.is_empty()).all(&mut take) {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    /// The IRIs of all graphs in which a batch has the last word on some row, in the closure of a `reader`.
    pub async fn graphs_edited_by(
        self: &Arc<Self>,
        reader: &VersionReader,
        id: &str,
    ) -> Result<BTreeSet<String>, Error> {
        let (catalog, mut graphs) =
            (self.node.with_batch(self.node.consensus.local(), id).await?, BTreeSet::new());
        let batch = [(id.to_owned(), Arc::new(catalog.batch(id)?.clone()))];
        self.judge(&catalog, reader.version, (&batch, None), |_, _, row| _ = graphs.insert(row.graph))
            .await?;
        Ok(graphs)
    }

    /// The conflicts of the closure with the number `later` that the version `since` lacks. The live batches up to the sequence `checked` have none.
    pub async fn new_conflicts(
        self: &Arc<Self>,
        [since, later]: [u64; 2],
        checked: u64,
    ) -> Result<NewConflicts, Error> {
        let catalog = self.node.consensus.local();
        let is_new = |batch: &Batch| batch.is_in_draft() || batch.version > since;
        let pages = || self.node.pages(catalog.clone(), checked).held_by(later);
        let (mut recent, mut released, mut edits) =
            (pages().only_from(|it| it.changed_in > since), BTreeSet::new(), Vec::new());
        let mut purged = BTreeMap::new();
        while let Some(page) = recent.next().await? {
            for (id, batch) in page.into_iter().filter(|it| is_new(&it.1)) {
                match batch.band(&id) {
                    Band::Release => {
                        released.insert(batch.source.graph.clone().unwrap_or(UNNAMED_GRAPH.into()));
                        released.extend(batch.source.graphs_of_quads().cloned());
                        purged.extend(batch.source.traces.masks.iter().flat_map(|it| it.conflicts.clone()));
                    }
                    Band::Edit if may_mask(&batch) && batch.triples() <= FRESH_TRIPLES_MAX => {
                        edits.push((id, batch))
                    }
                    _ => {}
                }
            }
        }
        if !edits.is_empty() {
            let with_releases = self.bases(&catalog).await?.into_keys().collect();
            edits.retain(|it| may_edit(it, &with_releases));
        }
        let (mut conflicts, mut count, mut earlier) = (Vec::new(), 0, pages());
        loop {
            let note = |at: usize, edited: &EditedTriple, row: CorrectedRow| {
                count += u64::from(row.state == CorrectionState::Conflict);
                if row.state == CorrectionState::Conflict && conflicts.len() < COMPARED_MAX {
                    conflicts.push((edited.clone(), edits[at].0.clone(), row));
                }
            };
            self.judge(&catalog, later, (&edits, None), note).await?;
            let Some(page) = (if released.is_empty() { None } else { earlier.next().await? }) else { break };
            edits = page
                .into_iter()
                .filter(|it| !is_new(&it.1) && may_mask(&it.1) && may_edit(it, &released))
                .collect();
        }
        let count = count + purged.values().filter(|it| **it).count() as u64;
        let mut new = NewConflicts { count, examples: Vec::new() };
        for some in conflicts.chunks(TRIPLES_AT_ONCE) {
            let edited = Vec::from_iter(some.iter().map(|it| it.0.clone()));
            let bases = self.bases(&catalog).await?;
            let before =
                self.open_in(&catalog, Some(since))?.run(move |it| it.judge_edits(&edited, &bases)).await?;
            let old = before
                .into_iter()
                .filter(|(at, it)| it.state == CorrectionState::Conflict && it.graph == some[*at].2.graph);
            let old = BTreeSet::from_iter(old.map(|it| it.0));
            new.count -= old.len() as u64;
            let others = (0..)
                .zip(some)
                .filter(|(at, _)| !old.contains(at))
                .map(|(_, it)| (it.1.clone(), it.2.clone()));
            new.examples.extend(others.take(EXAMPLES_MAX - new.examples.len()));
        }
        Ok(new)
    }

    /// Hands `take` the rows on which some `batches` have the last word in a `closure`, each with the position of its batch.
    /// With a `picker`, it gets only those about orphans.
    async fn judge(
        self: &Arc<Self>,
        catalog: &Catalog,
        closure: u64,
        (batches, mut picker): (&[Record], Option<OrphanPicker>),
        mut take: impl FnMut(usize, &EditedTriple, CorrectedRow) + Send,
    ) -> Result<(), Error> {
        let positions = BTreeMap::from_iter(batches.iter().enumerate().map(|(at, it)| (it.1.sequence, at)));
        let chunks =
            batches.iter().flat_map(|batch| batch.1.chunks.iter().map(move |it| (*it, batch.clone())));
        let node = &self.node;
        let read = |(stored, batch): (_, Record)| with_chunk(node, stored, move |chunk| (chunk, batch));
        let (mut chunks, mut edited) =
            (stream::iter(Vec::from_iter(chunks)).map(read).buffered(CHUNKS_AT_ONCE).boxed(), Vec::new());
        loop {
            let next = chunks.next().await.transpose()?;
            edited.extend(next.iter().flat_map(|(chunk, batch)| triples_of(chunk, batch, |_| true)));
            if edited.len() >= TRIPLES_AT_ONCE || (next.is_none() && !edited.is_empty()) {
                edited.sort_unstable();
                edited.dedup();
                let bases = self.bases(catalog).await?;
                let judge = move |closure: &tessera_query::Closure| {
                    Ok((closure.judge_edits(&edited, &bases)?, edited))
                };
                let mut rows;
                (rows, edited) = self.open_in(catalog, Some(closure))?.run(judge).await?;
                if let Some(picker) = &mut picker {
                    rows = picker.pick(self.open_in(catalog, Some(closure))?, &edited, rows).await?;
                }
                rows.into_iter()
                    .for_each(|(at, row)| take(positions[&edited[at].sequence], &edited[at], row));
                edited.clear();
            }
            if next.is_none() {
                return Ok(());
            }
        }
    }
}

fn blank_correction(id: &str, Batch { source, .. }: &Batch) -> Correction {
    let (sender, reason) = (source.sender.clone(), source.traces.reason.clone());
    Correction { batch: id.to_owned(), sender, saved_ms: source.saved_ms, reason, ..Correction::default() }
}

fn add_row(correction: &mut Correction, row: CorrectedRow) {
    correction.state = correction.state.max(row.state);
    correction.counts.add(row.state);
    correction.graphs.insert(row.graph.clone());
    let rank = |it: &CorrectedRow| (std::cmp::Reverse(it.state), it.adds);
    let place = correction.rows.partition_point(|it| (rank(it), &it.triple) <= (rank(&row), &row.triple));
    correction.rows.insert(place, row);
    correction.rows.truncate(ROWS_SHOWN);
}
