//! The chunks of a version's batches.

use std::sync::Arc;

use tessera_catalog::{Batch, Catalog, FileId, NodeId, Refusal};
use tessera_node::Node;
use tessera_node::files::FileError;
use tessera_node::priority::spawn_in_background;
use tessera_query::Error;
use tessera_rdf::Chunk;

/// After a purge the batches no longer have what an earlier version asserted.
pub(crate) fn check_kept(catalog: &Catalog, version: u64) -> Result<(), Error> {
    if (1..catalog.last_purge.version).contains(&version) {
        return Err(Error::Unavailable(Refusal::VersionDropped(version).to_string()));
    }
    Ok(())
}

/// The batches in a version or preview, in the order in which they take effect.
pub(crate) fn batches_in(catalog: &Catalog, version: u64) -> Vec<(&String, Arc<Batch>)> {
    if let Some(preview) = catalog.previews.get(&version) {
        return catalog.batches_of_preview(preview, batches_in(catalog, preview.base));
    }
    let held = catalog.batches.iter().filter(|(_, batch)| batch.is_held_by(version));
    let mut held = Vec::from_iter(held.map(|(id, batch)| (id, batch.clone())));
    held.sort_by_key(|(_, batch)| batch.sequence);
    held
}

/// Their files in that order, each with its batch.
pub(crate) fn chunks(catalog: &Catalog, version: u64) -> Vec<(&String, FileId)> {
    batches_in(catalog, version)
        .into_iter()
        .flat_map(|(id, batch)| Vec::from_iter(batch.chunks.iter().map(|chunk| (id, chunk.file))))
        .collect()
}

pub(crate) fn holders_up(catalog: &Catalog, file: FileId) -> impl Iterator<Item = NodeId> {
    let holders = catalog.files.get(&file).into_iter().flat_map(|file| &file.holders);
    holders.copied().filter(|&holder| catalog.is_up(holder))
}

/// Does `work` in the background on a part of a batch, from this node's disk or else from another holder's.
pub(crate) async fn with_chunk<T: Send + 'static>(
    node: &Node,
    file: FileId,
    work: impl FnOnce(Chunk) -> T + Send + 'static,
) -> Result<T, FileError> {
    let bytes = node.read_file(file).await?;
    let done = spawn_in_background(move || Chunk::decode(&bytes).map(work));
    done.await.map_err(std::io::Error::from)?.map_err(|_| FileError::Corrupt(file))
}
