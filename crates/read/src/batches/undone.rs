//! Whether sending a batch's content again would make a difference.
//!
//! A later batch undoes it by removing something that it adds, or by adding something that it removes. That is read from
//! the chunks, so batches count that are only saved. Where that cannot be done, all that might undo it are listed.

use std::collections::BTreeSet;
use std::sync::Arc;

use tessera_api::{BatchKind, ListedBatch};
use tessera_catalog::{Batch, Chunk};
use tessera_node::{Error, Node};
use tessera_rdf::Removals;

use super::chunks::with_chunk;
use super::origins::Batches;

/// Beyond these, sending it again is cheaper than finding out.
const LATER_CHUNKS_MAX: usize = 10_000;
const LATER_TRIPLES_MAX: u64 = 20_000_000;
/// The rows of patches are held in memory.
const PATCH_ROWS_MAX: u64 = 100_000;

impl Batches {
    /// Up to `limit` of the later batches that undo the batch `id`, the replacements first.
    pub async fn undoing(&self, id: &str, limit: Option<usize>) -> Result<Vec<ListedBatch>, Error> {
        let catalog = self.versions.node.catalog().await?;
        let batch = catalog.batch(id)?;
        let mut later = Vec::from_iter(catalog.batches.iter().filter(|(_, other)| may_undo(other, batch)));
        later.sort_by_key(|(_, other)| other.sequence);
        let others = Vec::from_iter(later.iter().map(|(_, other)| other.as_ref()));
        if !others.is_empty() && can_compare(batch, &others) {
            let _permit = self.versions.admission.export().await?;
            let undoing = undoing(&self.versions.node, batch, &others).await?;
            later = undoing.into_iter().map(|position| later[position as usize]).collect();
        }
        later.sort_by_key(|(_, other)| other.source.kind != BatchKind::Replace);
        let listed = later.into_iter().take(limit.unwrap_or(usize::MAX));
        Ok(listed.map(|(id, other)| catalog.listed(id, other)).collect())
    }
}

/// As far as their records tell.
fn may_undo(other: &Batch, batch: &Batch) -> bool {
    let can_clash = match (batch.source.kind, other.source.kind) {
        (BatchKind::Add, BatchKind::Add) => false,
        (BatchKind::Replace, BatchKind::Replace) => batch.source.graph == other.source.graph,
        _ => true,
    };
    can_clash && other.sequence > batch.sequence && other.withdrawn.is_none()
}

/// The chunks of `other` that can undo `batch`.
fn clashing<'a>(other: &'a Batch, batch: &'a Batch) -> impl Iterator<Item = &'a Chunk> {
    other.chunks.iter().filter(|chunk| batch.source.kind != BatchKind::Add || other.may_remove_in(chunk.file))
}

fn can_compare(batch: &Batch, later: &[&Batch]) -> bool {
    let chunks = later.iter().flat_map(|other| clashing(other, batch));
    let (count, triples) = chunks.fold((0, 0), |(count, triples), it| (count + 1, triples + it.triples));
    let patches = later.iter().chain([&batch]).filter(|it| it.source.kind == BatchKind::Patch);
    batch.is_as_sent()
        && count <= LATER_CHUNKS_MAX
        && triples <= LATER_TRIPLES_MAX
        && patches.flat_map(|it| &it.chunks).map(|it| it.triples).sum::<u64>() <= PATCH_ROWS_MAX
}

/// The positions among the `later` batches of those that undo `batch`.
async fn undoing(node: &Node, batch: &Batch, later: &[&Batch]) -> Result<BTreeSet<u32>, Error> {
    let mut own = Removals::new(fastrand::u64(..));
    for chunk in batch.chunks.iter().filter(|chunk| batch.may_remove_in(chunk.file)) {
        let note = move |chunk| {
            own.note(0, &chunk);
            own
        };
        own = with_chunk(node, chunk.file, note).await?;
    }
    let (own, mut theirs, mut found) = (Arc::new(own), Removals::new(fastrand::u64(..)), BTreeSet::new());
    for (position, other) in (0..).zip(later) {
        for chunk in clashing(other, batch) {
            let own = own.clone();
            let note = move |chunk| {
                theirs.note(position, &chunk);
                (theirs, !own.removers(&chunk).is_empty())
            };
            let adds_back;
            (theirs, adds_back) = with_chunk(node, chunk.file, note).await?;
            found.extend(adds_back.then_some(position));
        }
    }
    let theirs = Arc::new(theirs);
    for chunk in batch.chunks.iter().filter(|_| theirs.bytes() > 0) {
        let theirs = theirs.clone();
        found.extend(with_chunk(node, chunk.file, move |chunk| theirs.removers(&chunk)).await?);
    }
    Ok(found)
}
