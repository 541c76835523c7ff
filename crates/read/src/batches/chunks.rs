//! The chunks of a version's batches.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tessera_catalog::{Batch, Catalog, Chunk as Stored, DatasetDefinition, FileId, NodeId, Refusal};
use tessera_node::Node;
use tessera_node::files::FileError;
use tessera_node::priority::spawn_in_background;
use tessera_query::Error;
use tessera_rdf::{Band, Chunk};

/// After a purge the batches no longer have what an earlier version asserted.
pub(crate) fn check_kept(catalog: &Catalog, version: u64) -> Result<(), Error> {
    let version = catalog.base_of(version);
    if (1..catalog.inputs.last_purge().version).contains(&version) {
        return Err(Error::Unavailable(Refusal::VersionDropped(version).to_string()));
    }
    Ok(())
}

/// Nor do they if one has since lost its chunks, and was given up or got other labels.
pub(crate) async fn check_whole(
    node: &Node,
    catalog: Arc<Catalog>,
    version: u64,
) -> Result<(), tessera_node::Error> {
    let mut pages = node.pages(catalog, 0).held_by(version);
    while let Some(page) = pages.next().await? {
        if let Some((id, _)) = page.iter().find(|(_, batch)| !batch.is_as_in(version)) {
            return Err(tessera_node::Error::Gone(format!(
                "version {version} cannot be compared with its batches, since {id} has lost the chunks that it had then; \
                 `tessera verify --fingerprint-only` does without them"
            )));
        }
    }
    Ok(())
}

/// Names a chunk in a way that outlasts its move into a pack. They take effect in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ChunkNumber {
    /// That of its batch.
    sequence: u64,
    within: usize,
}

impl ChunkNumber {
    pub fn is_of_same_batch(self, other: Self) -> bool {
        self.sequence == other.sequence
    }
}

/// What `keep` makes of the chunks of the batches in `version`, in order.
pub(crate) async fn chunks<T>(
    node: &Node,
    (catalog, version): (Arc<Catalog>, u64),
    keep: impl Fn(ChunkNumber, (&Batch, Band), &Stored) -> Option<T>,
) -> Result<Vec<T>, tessera_node::Error> {
    let (mut pages, mut kept) = (node.pages(catalog, 0).held_by(version), Vec::new());
    while let Some(page) = pages.next().await? {
        for (id, batch) in &page {
            let band = batch.band(id);
            let keep = |(within, chunk)| {
                keep(ChunkNumber { sequence: batch.sequence, within }, (batch, band), chunk)
            };
            kept.extend(batch.chunks.iter().enumerate().filter_map(keep));
        }
    }
    Ok(kept)
}

/// Where a chunk of a version or preview is now.
pub(crate) async fn find_chunk(
    node: &Node,
    version: u64,
    number: ChunkNumber,
) -> Result<Stored, tessera_node::Error> {
    let (catalog, ChunkNumber { sequence, within }) = (node.consensus.local(), number);
    let sealed = match catalog.inputs.ledger().volume_with_sequence(sequence) {
        Some(volume) => node.read_volume(&catalog, volume).await?,
        None => Arc::default(),
    };
    let of_draft = catalog
        .drafts
        .previews()
        .get(&version)
        .into_iter()
        .flat_map(|it| catalog.batches_of_preview(it, Vec::new()));
    let own = of_draft.map(|(_, batch)| batch).find(|batch| batch.sequence == sequence);
    let batch = own.or_else(|| Some(catalog.page(sequence..=sequence, &sealed).pop()?.1));
    let found = batch.and_then(|batch| batch.chunks.get(within).copied());
    found.ok_or_else(|| tessera_node::Error::unavailable("a batch has been rewritten meanwhile"))
}

pub(crate) fn holders_up(catalog: &Catalog, file: FileId) -> impl Iterator<Item = NodeId> {
    let holders = catalog.files.recorded().get(&file).into_iter().flat_map(|file| &file.holders);
    holders.copied().filter(|&holder| catalog.is_up(holder))
}

/// Does `work` in the background on a part of a batch, from this node's disk or else from another holder's.
pub(crate) async fn with_chunk<T: Send + 'static>(
    node: &Node,
    chunk: Stored,
    work: impl FnOnce(Chunk) -> T + Send + 'static,
) -> Result<T, FileError> {
    let bytes = node.read_chunk(chunk).await?;
    let done = spawn_in_background(move || Chunk::decode(&bytes).map(work));
    done.await.map_err(std::io::Error::from)?.map_err(|_| FileError::Corrupt(chunk.file))
}

/// What a `dataset` takes of a chunk. Without one, all of it.
pub(crate) fn part_of(chunk: Chunk, dataset: Option<&DatasetDefinition>) -> Chunk {
    chunk.only_in(|iri| dataset.is_none_or(|dataset| dataset.graphs.covers(iri)))
}
