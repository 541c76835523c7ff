//! Finds what the archive has and the catalog lacks, as when the cluster has gone on from old disks.

use std::collections::HashSet;
use std::sync::Arc;

use tessera_catalog::{Catalog, Event};
use tessera_ingest::backup::changes_of;
use tessera_node::Node;

use super::spans::spans;
use super::writer::read_page;
use crate::Archive;
use crate::manifest::Index;

/// Reads only the pages that the catalog would not write just so. Also says whether all of those are sound.
pub(super) async fn lacking(
    node: &Node,
    catalog: &Arc<Catalog>,
    archive: &Arc<Archive>,
    index: &Index,
) -> anyhow::Result<(Vec<Event>, bool)> {
    let mut are_sound = true;
    let (same, mut lacking) =
        (HashSet::<_>::from_iter(spans(catalog).into_iter().map(|it| it.key)), Vec::new());
    for page in Vec::from_iter(index.pages.iter().filter(|page| !same.contains(&page.key))) {
        let Some(history) = read_page(archive, page).await?.map(|it| it.history) else {
            tracing::error!(
                page = page.checksum,
                "a page of the archive is missing or damaged, and is not compared"
            );
            are_sound = false;
            continue;
        };
        let mut view = catalog.clone();
        for volume in catalog.inputs.ledger().volumes.iter() {
            if history.batches.iter().any(|it| volume.sequences().contains(&it.sequence))
                || history.versions.iter().any(|it| volume.versions().contains(&it.version))
            {
                let sealed = node.read_volume(catalog, volume).await?;
                Arc::make_mut(&mut view).put_in_view(&sealed);
            }
        }
        let mut events = changes_of(&history);
        events.extend(history.draft_ids.iter().flat_map(|ids| catalog.drafts_ended_in(ids)));
        for past in history.batches {
            // A restore may have given it another place in the order.
            let own = node.with_batch(view.clone(), &past.batch).await?;
            let withdrawn = past.withdrawn.map(|_| Event::Withdrawn { batch: past.batch.clone() });
            let saved = Event::Saved { batch: past.batch, content_hash: past.content_hash };
            lacking.extend(withdrawn.into_iter().chain([saved]).filter(|event| own.lacks(event)));
        }
        for past in history.versions.into_iter().filter(|past| past.version > 0) {
            // A backup does not list the batches of a version, but its date tells it from any other with its number.
            let (version, triples) = (past.version, past.triples);
            if view
                .version(version)
                .is_none_or(|own| (own.triples, own.published_ms) != (triples, past.published_ms))
            {
                events.push(Event::Published {
                    version,
                    batches: Vec::new(),
                    withdrawn: Vec::new(),
                    triples,
                });
            }
        }
        lacking.extend(events.into_iter().filter(|event| view.lacks(event)));
    }
    Ok((lacking, are_sound))
}
