//! The corrections in a closure, and their states.
//!
//! The edits' chunks and records name the rows, and the closure [tells](tessera_query::Closure::judge_edits) which of those still have the last word, and
//! what the heads say. So no release is read.

mod for_writes;
mod news;
pub(crate) mod rows;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tessera_api::{BatchKind, CorrectedRow, Correction, CorrectionState, GraphPatterns};
use tessera_catalog::Batch;
use tessera_node::Error;
use tessera_query::{EditedRow, Judged, RowTerms};
use tessera_rdf::{Band, graph_hash};
use tessera_writes::Sources;

use self::rows::Rows;
use crate::orphans::OrphanPicker;
use crate::versions::{VersionReader, Versions};

const BATCHES_AT_ONCE: usize = 1024;
/// A correction is listed with so many of its rows, or with fewer if they have so many bytes.
const ROWS_SHOWN: usize = 20;
const BYTES_SHOWN: usize = 32 << 10;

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
    /// Whether the closure is older than the sources, and so may have corrections that have been ended since.
    pub is_earlier: bool,
}

/// Whether a batch is an edit that may have a row for one of these `graphs`.
pub(crate) fn may_edit(record: &Record, graphs: &BTreeSet<String>) -> bool {
    !record.1.source.traces.is_plain && may_have_rows_for(record, graphs)
}

/// The same, but it may be a plain file.
fn may_have_rows_for((id, batch): &Record, graphs: &BTreeSet<String>) -> bool {
    let covers = |pattern: &String| {
        let next = graphs.range(pattern.trim_end_matches('*').to_owned()..).next();
        next.is_some_and(|it| GraphPatterns::matches(pattern, it))
    };
    let reach = batch.source.traces.reach.as_ref().filter(|it| it.everywhere.is_none());
    batch.band(id) == Band::Edit
        && !batch.is_erasure(id)
        && !graphs.is_empty()
        && reach.is_none_or(|it| it.graphs.0.iter().any(covers))
}

/// Whether a purge of release 0.5 has erased the rows of its masks, which did not even keep their hashes.
fn has_older_purged_masks(batch: &Batch) -> bool {
    batch.source.kind == BatchKind::Patch && batch.source.traces.reading == 0 && batch.has_lost_triples()
}

/// Whether a purge has erased the rows of its masks.
pub(crate) fn has_purged_masks(batch: &Batch) -> bool {
    batch.source.traces.purged_masks() > 0 || has_older_purged_masks(batch)
}

/// As clients see it.
fn shown(row: &EditedRow, Judged { graph, adds, state, rival, .. }: &Judged) -> CorrectedRow {
    let triple = match &row.terms {
        RowTerms::Text(terms) => terms.each_ref().map(|it| it.to_string()),
        RowTerms::Hashed(..) => {
            // The rival of a structure's row is the link to its successor.
            let beside = rival.as_deref().filter(|it| it.iter().all(|term| !term.starts_with('_')));
            [0, 1, 2]
                .map(|at| beside.filter(|_| at < 2).map_or(CorrectedRow::PURGED, |it| &it[at]).to_owned())
        }
    };
    CorrectedRow {
        graph: graph.to_string(),
        triple,
        adds: *adds,
        state: *state,
        rival: rival.as_deref().cloned(),
    }
}

impl Versions {
    /// Hands `take` the corrections in the closure of a `reader`, in order, for as long as it wants more.
    pub async fn corrections(
        self: &Arc<Self>,
        reader: &VersionReader,
        Corrected { sources, shows, knows, after, only_orphans, is_earlier }: Corrected<'_>,
        mut take: impl FnMut(Correction) -> bool + Send,
    ) -> Result<(), Error> {
        let graphs = BTreeSet::from_iter(sources.heads().map(|it| it.graph.clone()).filter(|it| shows(it)));
        let Some(first_reset) = graphs.iter().map(|it| sources.last_reset(it)).min() else { return Ok(()) };
        let (catalog, by_hash) =
            (self.node.consensus.local(), BTreeMap::from_iter(graphs.iter().map(|it| (graph_hash(it), it))));
        // The sources number a draft's batches on from the live ones, and its closure may number them otherwise.
        let first_reset = if is_earlier { 0 } else { first_reset.min(catalog.inputs.last_sequence()) };
        let (conflicts, purged) =
            (sources.purged_conflicts(), self.purged_masks(&catalog, reader.version).await?);
        let bases = Arc::new(self.bases(&catalog).await?);
        // A plain file has rows only for a graph that a source of quads has gained since, which ends no edits.
        let is_gained = |graph: &&String| sources.head_before(graph, sources.last_reset(graph) + 1).is_none();
        let gained = BTreeSet::from_iter(graphs.iter().filter(is_gained).cloned());
        let counts = |it: &Record| may_edit(it, &graphs) || may_have_rows_for(it, &gained);
        let mut pages = self.node.pages(catalog.clone(), after.max(first_reset)).held_by(reader.version);
        while let Some(mut page) = pages.next().await? {
            page.retain(|it| it.1.sequence > after && counts(it) && knows(&it.1));
            for batches in page.chunks(BATCHES_AT_ONCE) {
                let mut found = Vec::from_iter(batches.iter().map(|(id, batch)| {
                    let holds = |graph| batch.is_in_draft() || sources.is_correction(batch.sequence, graph);
                    let masks =
                        batch.source.traces.masks.iter().filter(|it| it.count() > 0 && holds(it.graph));
                    let mut correction = blank_correction(id, batch);
                    for (graph, masks) in masks.filter_map(|it| Some((*by_hash.get(&it.graph)?, it))) {
                        let slots = || batch.source.traces.slots().filter(|it| it.graph == masks.graph);
                        let (all, own) =
                            (slots().count(), slots().filter(|it| purged.has_last_word(batch, it)).count());
                        let without_slots = masks.count().saturating_sub(all as u64);
                        if !only_orphans && without_slots + own as u64 > 0 {
                            correction.graphs.insert(graph.clone());
                            correction.purged_masks += without_slots + own as u64;
                        }
                        if conflicts.contains(id) {
                            correction.state = CorrectionState::Conflict;
                        } else if without_slots > 0 {
                            correction.state = CorrectionState::Applies;
                        }
                    }
                    correction
                }));
                let (mut rows, mut picker) =
                    (Rows::of(&self.node, batches, &purged, &graphs), OrphanPicker::default());
                let mut is_any_stamped = false;
                while let Some((edited, owners)) = rows.next().await? {
                    let mut judged = self.judge(&catalog, reader.version, &edited, &bases).await?;
                    is_any_stamped |= !judged.is_empty();
                    if only_orphans {
                        let reader = self.open_in(&catalog, Some(reader.version))?;
                        let has_purged_masks = |at: usize| has_purged_masks(&batches[owners[at]].1);
                        judged = picker.pick(reader, (&edited, has_purged_masks), judged).await?;
                    }
                    for row in judged.iter().filter(|it| graphs.contains(&*it.graph)) {
                        add_row(&mut found[owners[row.at]], &edited[row.at], row);
                    }
                }
                let is_of_0_5 = |it: &Record| it.1.source.traces.reading == 0;
                if !is_any_stamped && catalog.is_outdated(reader.version) && batches.iter().any(is_of_0_5) {
                    return Err(Error::unavailable(
                        "the corrections are known only once the closure has been rebuilt after the upgrade; see `tessera run`",
                    ));
                }
                if !found.into_iter().filter(|it| !it.graphs.is_empty()).all(&mut take) {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    /// The IRIs of all graphs in which a batch has the last word on some row, in the closure of a `reader`. Its purged masks count
    /// in the graphs of `sources`.
    pub async fn graphs_edited_by(
        self: &Arc<Self>,
        reader: &VersionReader,
        id: &str,
        sources: &Sources,
    ) -> Result<BTreeSet<String>, Error> {
        let catalog = self.node.with_batch(self.node.consensus.local(), id).await?;
        let (batch, none) = ([(id.to_owned(), Arc::new(catalog.batch(id)?.clone()))], Default::default());
        let masks = batch[0].1.source.traces.masks.iter();
        let masks = masks.filter(|it| it.count() > 0 && sources.is_correction(batch[0].1.sequence, it.graph));
        let masked = BTreeSet::from_iter(masks.map(|it| it.graph));
        let mut graphs = BTreeSet::from_iter(sources.heads().map(|it| it.graph.clone()));
        graphs.retain(|it| masked.contains(&graph_hash(it)));
        let (mut rows, bases) = (Rows::of(&self.node, &batch, &none, &BTreeSet::new()), Arc::default());
        while let Some((edited, _)) = rows.next().await? {
            let judged = self.judge(&catalog, reader.version, &edited, &bases).await?;
            graphs.extend(judged.into_iter().map(|it| it.graph.to_string()));
        }
        Ok(graphs)
    }
}

fn blank_correction(id: &str, Batch { source, .. }: &Batch) -> Correction {
    let (sender, reason) = (source.sender.clone(), source.traces.reason.clone());
    Correction { batch: id.to_owned(), sender, saved_ms: source.saved_ms, reason, ..Correction::default() }
}

fn add_row(correction: &mut Correction, row: &EditedRow, judged: &Judged) {
    correction.state = correction.state.max(judged.state);
    let terms = match &row.terms {
        RowTerms::Text(terms) => terms.each_ref().map(|it| &**it),
        RowTerms::Hashed(..) if judged.state == CorrectionState::Conflict => [CorrectedRow::PURGED; 3],
        RowTerms::Hashed(..) => return,
    };
    if let RowTerms::Text(_) = row.terms {
        correction.counts.add(judged.state);
    }
    if !correction.graphs.contains(&*judged.graph) {
        correction.graphs.insert(judged.graph.to_string());
    }
    let own = (Reverse(judged.state), judged.adds, terms);
    let rows = &mut correction.rows;
    let place =
        rows.partition_point(|it| (Reverse(it.state), it.adds, it.triple.each_ref().map(|it| &**it)) <= own);
    let fitting = |rows: &[CorrectedRow]| {
        let mut bytes = 0;
        let fits = |it: &&CorrectedRow| {
            let before = bytes;
            bytes += it.triple.iter().map(String::len).sum::<usize>();
            before < BYTES_SHOWN
        };
        rows.iter().take(ROWS_SHOWN).take_while(fits).count()
    };
    if place < ROWS_SHOWN {
        rows.insert(place, shown(row, judged));
        rows.truncate(fitting(rows));
    }
}
