//! Compares the rows that a draft edits [three ways](ThreeWays).
//!
//! It reads the draft's edits and the unseen live ones, where their records say that they may meet. Earlier batches are read only for rows in which those disagree.

use std::collections::BTreeSet;
use std::sync::Arc;

use tessera_api::{BatchKind, GraphPatterns, Seen, Transfer};
use tessera_catalog::{Batch, Catalog, Chunk};
use tessera_node::Error;
use tessera_rdf::Band;
use tessera_writes::{Masks, Sides, Sources, ThreeWays};

use super::unseen::Record;
use crate::Uploads;

/// The noted rows are compared as soon as they take this part of the node's memory.
const MEMORY_DIVISOR: u64 = 32;
/// A comparison that would read more rows than this over again is given up.
const REPEATED_ROWS_MAX: u64 = 500_000_000;
/// Two edits that disagree are taken for a conflict, if only more earlier rows than this could tell otherwise.
const EARLIER_ROWS_MAX: u64 = 20_000_000;

/// A batch of a draft that would overwrite a live edit.
pub struct EditConflict {
    /// Its id.
    pub batch: String,
    /// The IRI of a graph and a triple there, unless a purge has erased that, or there was too much to compare.
    pub row: Option<(String, String)>,
}

/// The batches that are replayed, in order.
struct Replayed<'a> {
    live: &'a [Record],
    own: &'a [(Record, Seen)],
    /// The live ones, and the draft's.
    sources: &'a [Sources; 2],
}

impl Sides for Replayed<'_> {
    fn is_own(&self, batch: usize) -> bool {
        batch >= self.live.len()
    }

    fn is_live(&self, batch: usize) -> bool {
        self.live[batch].1.withdrawn.is_none()
    }

    fn was_seen(&self, batch: usize, own: usize) -> bool {
        was_seen(&self.live[batch].1, &self.own[own - self.live.len()].1)
    }

    fn has_source(&self, graph: &str) -> bool {
        self.sources.iter().any(|it| it.head(graph).is_some())
    }
}

impl Replayed<'_> {
    fn batches(&self) -> impl Iterator<Item = &Record> {
        self.live.iter().chain(self.own.iter().map(|it| &it.0))
    }
}

/// Whether a `live` batch was in force, as far as a draft has `seen`, or a purge has compared the two.
fn was_seen(live: &Batch, seen: &Seen) -> bool {
    match live.purged.is_some() && live.sequence <= seen.compared_through {
        true => live.withdrawn.is_none(),
        false => live.was_in_force(seen),
    }
}

fn is_unseen(live: &Batch, seen: &Seen) -> bool {
    was_seen(live, seen) != live.withdrawn.is_none()
}

/// Those that have edits, or end them.
fn editing_chunks((id, batch): &Record) -> impl Iterator<Item = &Chunk> {
    let band = batch.band(id);
    batch
        .chunks
        .iter()
        .filter(move |it| band == Band::Edit || (band == Band::Reset && batch.may_remove_in(it)))
}

fn rows_in<'a>(batches: impl IntoIterator<Item = &'a Record>) -> u64 {
    batches.into_iter().flat_map(editing_chunks).map(|it| it.triples).sum()
}

/// Whether its record says that it empties a graph.
fn clears((_, batch): &Record) -> bool {
    let empties = |it: &Transfer| it.empties_named || !it.emptied.is_empty() || !it.refilled.is_empty();
    batch.source.kind == BatchKind::Replace || batch.source.traces.transfer.as_deref().is_some_and(empties)
}

/// Release 0.4 did not record which updates do.
fn may_clear(record @ (_, batch): &Record) -> bool {
    clears(record) || (batch.source.kind == BatchKind::Patch && !batch.source.traces.numbers_by_graph)
}

/// The graphs that some batches may change.
fn reach_of<'a>(batches: impl IntoIterator<Item = &'a Record>) -> GraphPatterns {
    let graphs = batches.into_iter().flat_map(|(_, it)| match (&it.source.traces.reach, &it.source.graph) {
        (Some(reach), _) if reach.everywhere.is_none() => reach.graphs.0.clone(),
        (None, Some(graph)) if it.source.kind == BatchKind::Replace => {
            it.source.graphs_of_quads().chain([graph]).cloned().collect()
        }
        _ => vec!["*".to_owned()],
    });
    GraphPatterns(BTreeSet::from_iter(graphs).into_iter().collect())
}

/// Tells whether a batch may disagree with any of some `others`. Additions that are in force cannot.
fn may_meet<'a>(others: impl Iterator<Item = &'a Record> + Clone) -> impl Fn(&Batch) -> bool {
    let only_adds = |it: &Batch| it.source.kind == BatchKind::Add && it.withdrawn.is_none();
    let (all, removing) = (reach_of(others.clone()), reach_of(others.filter(|it| !only_adds(&it.1))));
    move |batch| {
        let graphs = if only_adds(batch) { &removing } else { &all };
        !graphs.0.is_empty() && batch.may_reach(graphs)
    }
}

impl Uploads {
    /// A conflict of a `draft` with the live edits. It had none with those that the version `checked` has.
    pub async fn edit_conflict(
        &self,
        catalog: &Arc<Catalog>,
        draft: &str,
        checked: u64,
    ) -> Result<Option<EditConflict>, Error> {
        self.conflict_of(catalog, draft, self.own_batches(catalog, draft).await?, checked).await
    }

    /// The same for some of the draft's `own` batches.
    pub(super) async fn conflict_of(
        &self,
        catalog: &Arc<Catalog>,
        draft: &str,
        mut own: Vec<(Record, Seen)>,
        checked: u64,
    ) -> Result<Option<EditConflict>, Error> {
        own.retain(|((id, it), _)| it.band(id) != Band::Release);
        let Some(oldest) = own.iter().map(|it| it.1.version).min() else { return Ok(None) };
        let left_out = catalog.draft(draft)?.contents().withdrawn;
        // The filter keeps out what an erasure has deleted.
        let counts = |id: &str, it: &Batch| {
            it.band(id) != Band::Release && !it.is_erasure(id) && !left_out.iter().any(|it| *it == id)
        };
        let meets = may_meet(own.iter().map(|it| &it.0));
        let is_new = |id: &str, it: &Batch| {
            meets(it) && counts(id, it) && own.iter().any(|(_, seen)| is_unseen(it, seen))
        };
        let unseen = self.changed_after(catalog, oldest.max(checked), is_new).await?;
        if let found @ Some(_) = self.conflict_across_purge(catalog, &own, &unseen, checked).await? {
            return Ok(found);
        }
        if unseen.is_empty() {
            return Ok(None);
        }
        let sources = [self.sources(catalog, None).await?, self.sources(catalog, Some(draft)).await?];
        let recent = Replayed { live: &unseen, own: &own, sources: &sources };
        let ours = || own.iter().map(|it| &it.0);
        let undecided = |(id, _): &Record| Some(EditConflict { batch: id.clone(), row: None });
        // The edits that the withdrawal of a clearing brings back are in no unseen batch.
        let revived = reach_of(unseen.iter().filter(|it| it.1.withdrawn.is_some() && clears(it)));
        let lost = reach_of(unseen.iter().filter(|it| catalog.is_batch_lost(&it.1)));
        let is_undecided = |it: &&Record| {
            lost.overlaps(&reach_of([*it])) || (clears(it) && revived.overlaps(&reach_of([*it])))
        };
        if let Some(batch) = ours().find(is_undecided) {
            return Ok(undecided(batch));
        }

        // A clearing meets all rows of the other side. Otherwise the smaller side names the rows.
        let (we_clear, they_clear) = (ours().any(may_clear), unseen.iter().any(may_clear));
        let notes_ours = they_clear || (!we_clear && rows_in(ours()) <= rows_in(&unseen));
        let noted = ours().filter(|_| notes_ours).chain(unseen.iter().filter(|_| we_clear || !notes_ours));
        let mut chunks = Vec::from_iter(noted.flat_map(editing_chunks).filter(|it| it.triples > 0));
        let (bytes_max, mut repeated) = ((self.node.config.memory_bytes / MEMORY_DIVISOR) as usize, 0);
        while !chunks.is_empty() {
            if repeated > REPEATED_ROWS_MAX {
                return Ok(undecided(&own[0].0));
            }
            let mut rows = ThreeWays::new(fastrand::u64(..));
            while rows.bytes() < bytes_max
                && let Some(chunk) = chunks.pop()
            {
                rows = self.with_chunk(chunk, move |chunk| (rows.note(&chunk), rows).1).await?;
            }
            if let found @ Some(_) = self.conflict_among(catalog, rows, &recent, &counts).await? {
                return Ok(found);
            }
            repeated += rows_in(recent.batches());
        }
        Ok(None)
    }

    /// Only the live batches that `count` take part.
    async fn conflict_among(
        &self,
        catalog: &Arc<Catalog>,
        rows: ThreeWays,
        recent: &Replayed<'_>,
        counts: &(impl Fn(&str, &Batch) -> bool + Sync),
    ) -> Result<Option<EditConflict>, Error> {
        let mut rows = self.replay_edits(rows, recent).await?;
        let graphs = GraphPatterns(rows.narrow(recent).into_iter().collect());
        if graphs.0.is_empty() {
            return Ok(None);
        }
        let mut live =
            self.changed_after(catalog, 0, |id, it| it.may_reach(&graphs) && counts(id, it)).await?;
        let is_unseen = |it: &Record| recent.own.iter().any(|(_, seen)| is_unseen(&it.1, seen));
        live.retain(|it| it.1.withdrawn.is_none() || is_unseen(it));
        let has_history =
            rows_in(&live) <= EARLIER_ROWS_MAX && !live.iter().any(|it| catalog.is_batch_lost(&it.1));
        if !has_history {
            live.retain(is_unseen);
        }
        let all = Replayed { live: &live, ..*recent };
        Ok(self.replay_edits(rows, &all).await?.conflict(&all, has_history).map(|it| EditConflict {
            batch: all.own[it.batch - live.len()].0.0.clone(),
            row: Some((it.graph, it.triple)),
        }))
    }

    async fn replay_edits(&self, mut rows: ThreeWays, replayed: &Replayed<'_>) -> Result<ThreeWays, Error> {
        for (position, record) in Vec::from_iter(replayed.batches().enumerate()) {
            let batch = (position, record.1.band(&record.0));
            for chunk in Vec::from_iter(editing_chunks(record)) {
                rows = self.with_chunk(chunk, move |chunk| (rows.replay(batch, &chunk), rows).1).await?;
            }
        }
        Ok(rows)
    }

    /// A conflict whose rows a purge has erased, on either side.
    async fn conflict_across_purge(
        &self,
        catalog: &Arc<Catalog>,
        own: &[(Record, Seen)],
        unseen: &[Record],
        checked: u64,
    ) -> Result<Option<EditConflict>, Error> {
        let has_removed = |(_, it): &&Record| it.purged_in().is_some() && it.source.kind != BatchKind::Add;
        let erased = Vec::from_iter(unseen.iter().filter(has_removed));
        for (record @ (id, _), seen) in own {
            // That purge has stopped at the conflict of another batch, or was one of release 0.5.
            let mut uncompared = erased.iter().filter(|it| is_unseen(&it.1, seen));
            if seen.has_conflict
                || uncompared.any(|it| it.1.may_reach(&reach_of([record])))
                || self.has_come_since(catalog, seen, checked).await?
            {
                return Ok(Some(EditConflict { batch: id.clone(), row: None }));
            }
        }
        Ok(None)
    }

    /// Whether a live batch has added what is left only as the hash of an idle deletion. That could not take it out again.
    async fn has_come_since(&self, catalog: &Arc<Catalog>, seen: &Seen, checked: u64) -> Result<bool, Error> {
        let mut masks = Masks::default();
        seen.idle_deletions.iter().for_each(|it| masks.add(it));
        if masks.is_empty() {
            return Ok(false);
        }
        let is_later = |_: &str, it: &Batch| it.sequence > seen.compared_through && it.withdrawn.is_none();
        let (later, masks) =
            (self.changed_after(catalog, seen.version.max(checked), is_later).await?, Arc::new(masks));
        for chunk in Vec::from_iter(later.iter().flat_map(|it| &it.1.chunks)) {
            let masks = masks.clone();
            if self.with_chunk(chunk, move |chunk| masks.sift(&chunk).is_some()).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
