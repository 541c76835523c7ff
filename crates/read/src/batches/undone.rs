//! Whether sending a batch's content again would make a difference.
//!
//! A later batch undoes it by removing something that it adds, or by adding something that it removes. That is read from
//! the chunks, so batches count that are only saved. Where that cannot be done, all that might undo it are listed.

use std::collections::BTreeSet;
use std::sync::Arc;

use tessera_api::{BatchKind, ListedBatch};
use tessera_catalog::{Batch, Catalog, Chunk};
use tessera_node::{Error, Node};
use tessera_rdf::{Band, ChunkBuilder};
use tessera_writes::Removals;

use super::chunks::with_chunk;
use super::origins::Batches;
use crate::stream::Output;

/// Beyond these, sending it again is cheaper than finding out.
const LATER_CHUNKS_MAX: usize = 10_000;
const LATER_BATCHES_MAX: usize = 20_000;
const LATER_TRIPLES_MAX: u64 = 20_000_000;
/// Removals are compared as soon as they take this part of the node's memory.
const MEMORY_DIVISOR: u64 = 64;

/// A chunk, after the position of its batch among the later ones.
type Placed<'a> = (u32, &'a Chunk);

impl Batches {
    /// The JSON list of up to `limit` of the later batches that undo the batch `id`, the replacements first.
    /// One that only might is left out unless the asker `knows` it, or some batch certainly has. Each is written as `view` makes it.
    pub async fn undoing(
        &self,
        catalog: Arc<Catalog>,
        id: &str,
        limit: Option<usize>,
        knows: impl Fn(&Batch) -> bool + Send + 'static,
        view: impl FnMut(ListedBatch) -> ListedBatch + Send + 'static,
    ) -> Result<Output, Error> {
        let batch = self.versions.node.with_batch(catalog.clone(), id).await?.batch(id)?.clone();
        let (since, mut later) = (batch.sequence, Vec::new());
        let mut pages = self.versions.node.pages(catalog.clone(), since);
        while later.len() <= LATER_BATCHES_MAX
            && let Some(page) = pages.next().await?
        {
            later.extend(page.into_iter().filter(|(_, other)| may_undo(other, &batch)));
        }
        let others = Vec::from_iter(later.iter().map(|(_, other)| other.as_ref()));
        let mut found = None;
        // A purge that has taken rows out of it has not recorded which.
        if (1..=LATER_BATCHES_MAX).contains(&others.len()) && !batch.has_lost_triples() {
            let _permit = self.versions.admission.export().await?;
            let positions = undoing(&self.versions.node, &batch, &others).await?;
            found = positions.map(|all| BTreeSet::from_iter(all.into_iter().map(|it| later[it].0.clone())));
        }
        drop(others);
        let wanted = move |id: &str, other: &Batch| {
            found.as_ref().map_or_else(
                || may_undo(other, &batch) && (knows(other) || batch.has_lost_triples()),
                |it| it.contains(id),
            )
        };
        let ranking = super::Ranking {
            of_batch: |other| (other.source.kind != BatchKind::Replace, other.sequence),
            of_volume: |volume| (!volume.has_replacements, volume.after.sequence + 1),
        };
        self.list((catalog, since), wanted, ranking, limit.unwrap_or(usize::MAX), view).await
    }

    /// A live batch after the sequence `since` that has undone some of `batch`, or may have.
    pub async fn edit_since(
        &self,
        catalog: &Arc<Catalog>,
        batch: &Batch,
        since: u64,
    ) -> Result<Option<String>, Error> {
        let (node, then) = (&self.versions.node, Batch { sequence: since, ..batch.clone() });
        let (mut pages, mut later) = (node.pages(catalog.clone(), since), Vec::new());
        while let Some(page) = pages.next().await? {
            later.extend(
                page.into_iter()
                    .filter(|(_, it)| may_undo(it, &then) && it.content_hash != batch.content_hash),
            );
        }
        let _permit = self.versions.admission.export().await?;
        let found = undoing(node, batch, &Vec::from_iter(later.iter().map(|it| &*it.1))).await?;
        let position = found.map_or(Some(0), |all| all.first().copied());
        Ok(position.and_then(|it| Some(later.get(it)?.0.clone())))
    }
}

/// As far as their records tell.
fn may_undo(other: &Batch, batch: &Batch) -> bool {
    let can_clash = match (batch.source.kind, other.source.kind) {
        (BatchKind::Add, BatchKind::Add) => false,
        _ if other.source.keeps_edits() && batch.band("") == Band::Edit => false,
        _ if batch.source.keeps_edits() && other.band("") == Band::Edit => false,
        (BatchKind::Replace, BatchKind::Replace) => batch.source.graph == other.source.graph,
        _ => true,
    };
    let is_near = || {
        batch.source.traces.reach.as_ref().is_none_or(|it| {
            it.everywhere.is_some()
                || it.graphs.0.is_empty()
                || other.source.kind == BatchKind::Replace
                || other.source.traces.is_erasure
                || other.may_reach(&it.graphs)
        })
    };
    can_clash && is_near() && other.sequence > batch.sequence && other.withdrawn.is_none()
}

fn is_little(chunks: &[Placed]) -> bool {
    chunks.len() <= LATER_CHUNKS_MAX
        && chunks.iter().map(|(_, it)| it.triples).sum::<u64>() <= LATER_TRIPLES_MAX
}

/// The positions among the `later` batches of those that undo `batch`, unless there is too much to read.
async fn undoing(node: &Node, batch: &Batch, later: &[&Batch]) -> Result<Option<BTreeSet<usize>>, Error> {
    let theirs =
        (0..).zip(later).flat_map(|(position, other)| other.chunks.iter().map(move |it| (position, it)));
    let theirs = Vec::from_iter(theirs);
    let removing =
        theirs.iter().copied().filter(|(position, it)| later[*position as usize].may_remove_in(it));
    let removing = Vec::from_iter(removing);
    if !is_little(&removing) {
        return Ok(None);
    }
    let mut found = BTreeSet::new();

    let own = batch
        .chunks
        .iter()
        .filter(|chunk| batch.source.kind == BatchKind::Patch && batch.may_remove_in(chunk));
    let (mut own, mut removals) = (own.map(|chunk| (0, chunk)), Removals::new(fastrand::u64(..)));
    if batch.source.kind == BatchKind::Replace {
        // A purge leaves this only in its record.
        let mut clearing = ChunkBuilder::default();
        clearing
            .clear(batch.source.graph.as_ref().map(|iri| format!("<{iri}>")).as_ref().map(String::as_bytes));
        removals.note(0, Band::Edit, &clearing.finish());
    }
    while let Some(noted) = gather(node, removals, &mut own).await? {
        if !is_little(&theirs) {
            return Ok(None);
        }
        for &(position, chunk) in &theirs {
            found.extend((!removers(node, &noted, chunk).await?.is_empty()).then_some(position as usize));
        }
        removals = Removals::new(fastrand::u64(..));
    }

    let mut removing = removing.into_iter();
    while let Some(noted) = gather(node, Removals::new(fastrand::u64(..)), &mut removing).await? {
        for chunk in &batch.chunks {
            found.extend(removers(node, &noted, chunk).await?.into_iter().map(|at| at as usize));
        }
    }
    Ok(Some(found))
}

/// Notes what the next `chunks` remove, for as long as that fits in memory. `None` if there are no more removals.
async fn gather(
    node: &Node,
    mut removals: Removals,
    chunks: &mut (dyn Iterator<Item = Placed<'_>> + Send),
) -> Result<Option<Arc<Removals>>, Error> {
    while removals.bytes() as u64 <= node.config.memory_bytes / MEMORY_DIVISOR
        && let Some((position, chunk)) = chunks.next()
    {
        let note = move |chunk| {
            removals.note(position, Band::Edit, &chunk);
            removals
        };
        removals = with_chunk(node, *chunk, note).await?;
    }
    Ok((removals.bytes() > 0).then(|| Arc::new(removals)))
}

async fn removers(node: &Node, removals: &Arc<Removals>, chunk: &Chunk) -> Result<BTreeSet<u32>, Error> {
    let removals = removals.clone();
    Ok(with_chunk(node, *chunk, move |chunk| removals.removers(Band::Edit, &chunk)).await?)
}
