//! Gives lost batches their chunks back from the archive, as `tessera restore` does from a backup. Lost volumes get their files back too.

use std::io;
use std::sync::Arc;

use anyhow::Context;
use bytes::Bytes;
use futures::{StreamExt, stream};
use tessera_catalog::Catalog;
use tessera_ingest::Uploads;
use tessera_ingest::backup::checksum_of;
use tessera_node::Node;
use tokio_util::io::{StreamReader, SyncIoBridge};

use super::chunks::Archived;
use super::without_keys;
use super::writer::{VOLUME, read_page};
use crate::manifest::Index;
use crate::{Archive, StoredChunk};

/// Puts the very files of the volumes that have no copy on this node's disk. Repair does the rest.
pub(super) async fn refill_volumes(
    node: &Node,
    catalog: &Catalog,
    archive: &Arc<Archive>,
    index: &Index,
) -> anyhow::Result<()> {
    for volume in catalog.inputs.ledger().volumes.iter() {
        let is_lost = volume.labels.iter().all(|it| catalog.is_any_lost(&[it.id]));
        let Some(&label) = volume.labels.first().filter(|_| is_lost) else { continue };
        let advice =
            || format!("file {}, with the records of old batches, was lost before it was archived", label.id);
        let page = index.pages.iter().find(|it| (it.after, it.through) == (volume.after, volume.through));
        let page = read_page(archive, page.with_context(advice)?).await?;
        let stored = page.and_then(|mut it| it.chunks.remove(VOLUME)?.pop()).with_context(advice)?;
        let content = archive.with(move |it| it.chunk(&stored)).await?;
        let me = node.consensus.ready().await.node;
        node.files
            .put(&node.consensus.latest_addressee(catalog, me), label, content)
            .await
            .with_context(advice)?;
        node.fetch_copies(vec![label.id]).await?;
        tracing::warn!(file = %label.id, "refilled the records of old batches");
    }
    Ok(())
}

/// Tries every lost batch, and fails if any is left.
pub(super) async fn refill_lost(
    uploads: &Arc<Uploads>,
    catalog: &Catalog,
    archive: &Arc<Archive>,
    index: &Index,
) -> anyhow::Result<()> {
    let page_of = |sequence| index.pages.partition_point(|page| page.through.sequence < sequence);
    let live = catalog.inputs.batches().iter().map(|(id, batch)| (page_of(batch.sequence), id, batch));
    let all = live.chain(catalog.draft_batches().map(|(id, batch)| (0, id, batch)));
    let mut lost = Vec::from_iter(all.filter(|(.., batch)| catalog.is_batch_lost(batch)));
    // The latest first, since the refill of a replacement may have to read the patches after it.
    lost.sort_by_key(|(page, _, batch)| std::cmp::Reverse((*page, batch.sequence)));

    let (mut read, mut outcome) = ((usize::MAX, Archived::new()), Ok(()));
    for (page, id, batch) in lost {
        if read.0 != page {
            read = (page, Archived::new());
            // The batch may have been in a draft when it was archived.
            for page in Vec::from_iter(index.pages.first().into_iter().chain(index.pages.get(page))) {
                read.1.extend(read_page(archive, page).await?.iter().flat_map(|it| it.chunks_by_checksum()));
            }
        }
        let stored =
            batch.chunks.iter().map(|chunk| read.1.get(&checksum_of(catalog, chunk)).cloned()).collect();
        let refilled = match stored {
            Some(stored) => send(uploads, archive, id, stored).await,
            None => Err(anyhow::anyhow!("it was lost before it was archived")),
        };
        outcome = outcome.and(refilled.with_context(|| format!("cannot refill batch {id}")));
    }
    outcome
}

async fn send(
    uploads: &Arc<Uploads>,
    archive: &Arc<Archive>,
    id: &str,
    chunks: Vec<StoredChunk>,
) -> anyhow::Result<()> {
    let archive = archive.clone();
    let body = stream::iter(chunks).then(move |chunk| {
        let archive = archive.clone();
        async move {
            let bytes = archive
                .with(move |it| it.chunk(&chunk))
                .await
                .map_err(|it| io::Error::other(without_keys(&it)))?;
            io::Result::Ok(Bytes::from([&(bytes.len() as u32).to_be_bytes(), &bytes[..]].concat()))
        }
    });
    uploads.restore_batch(id.to_owned(), SyncIoBridge::new(StreamReader::new(body.boxed()))).await?;
    Ok(())
}
