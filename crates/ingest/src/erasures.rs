//! Keeps an erasure in force until its purge, which makes all earlier batches final.
//!
//! An erasure deletes only what is asserted. What earlier batches have deleted or replaced of that person is still on the disks, and nobody
//! knows which triples those are. So such batches cannot be withdrawn meanwhile, unless blocked terms tell.

use std::sync::Arc;

use tessera_api::{BatchKind, first_derived_id};
use tessera_catalog::{Batch, Catalog, Refusal};
use tessera_consensus::GuardCheck;
use tessera_node::Error;

use crate::{Uploads, without_ending};

/// The Python package names the file of such a graph so, and then by a hash that leaves out their labels.
pub const GRAPH_WITH_BLANK_NODES: &str = "rdflib-blank-";
const NOTE_PREFIX: &str = "erase-file-";

/// The id of the empty erasure which notes that the file of a draft's batch `id` may have what was erased.
/// It has the file's hash, or else a hash of the name by which the file is known.
pub fn note_id(id: &str) -> String {
    let name = match first_derived_id(without_ending(id)).and_then(|first| first.rsplit_once('-')) {
        Some((name, _)) if name.starts_with(GRAPH_WITH_BLANK_NODES) => name,
        Some((_, hash)) => return format!("{NOTE_PREFIX}{hash}"),
        None => id,
    };
    format!("{NOTE_PREFIX}{:016x}", xxhash_rust::xxh3::xxh3_64(name.as_bytes()))
}

/// Refuses any change once an erasure has been saved that `catalog` lacks.
pub fn same_erasures(catalog: &Catalog) -> GuardCheck {
    let last = catalog.inputs.last_sequence();
    Arc::new(move |now| {
        let is_any_new =
            now.inputs.batches().values().any(|it| it.source.traces.is_erasure && it.sequence > last);
        if is_any_new { Err(Refusal::GuardsChanged) } else { Ok(()) }
    })
}

impl Uploads {
    /// Refuses to withdraw a batch if that could bring back somebody who has been erased since it was sent.
    pub async fn check_stays_erased(&self, draft: Option<&str>, id: &str) -> Result<(), Error> {
        let catalog = self.node.catalog_with_batch(id).await?;
        let is_withdrawn = |it: &Arc<Batch>| it.withdrawn.is_some();
        let view = catalog.clone().with_draft(draft);
        if view.inputs.batches().get(id).is_none_or(is_withdrawn)
            || !self.is_before_erasure(&view, catalog.batch_in(draft, id)?).await?
        {
            return Ok(());
        }
        Err(Error::Conflict(
            "nothing was withdrawn, as that could bring back somebody who has been erased since. Send the earlier data again without that person"
                .into(),
        ))
    }

    /// Whether a draft withdraws a live batch of that kind. An erasure has searched each draft, but not what two of them bring back together.
    pub async fn may_undo_erasure(&self, catalog: &Arc<Catalog>, draft: &str) -> Result<bool, Error> {
        for id in catalog.draft(draft)?.contents().withdrawn {
            if let Some(batch) = catalog.inputs.batches().get(id).filter(|it| it.withdrawn.is_none())
                && self.is_before_erasure(&catalog.clone().with_draft(Some(draft)), batch).await?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether `batch` removes triples, and was sent before an erasure that has neither a purge nor a block to guard it.
    async fn is_before_erasure(&self, catalog: &Arc<Catalog>, batch: &Batch) -> Result<bool, Error> {
        if !may_remove(batch) || batch.purged.is_some() {
            return Ok(false);
        }
        let sent = sent_at(catalog, batch);
        let mut pages = self.node.pages(catalog.clone(), sent.0.max(catalog.inputs.ledger().final_through));
        while let Some(page) = pages.next().await? {
            for (_, it) in page.iter().filter(|(id, it)| it.source.traces.is_erasure && !is_note(id)) {
                if it.withdrawn.is_none()
                    && it.purged.is_none()
                    && sent < sent_at(catalog, it)
                    && !self.has_only_blocked_rows(catalog, it).await?
                {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}

/// Whether it is [only a note](note_id) beside the erasure's own patch.
fn is_note(id: &str) -> bool {
    id.starts_with(NOTE_PREFIX)
}

fn may_remove(Batch { source, .. }: &Batch) -> bool {
    let only_adds = source.traces.reach.as_ref().is_some_and(|reach| {
        reach.everywhere.is_none() && reach.removes_from.as_ref().is_some_and(|it| it.0.is_empty())
    });
    source.kind == BatchKind::Replace || (source.kind == BatchKind::Patch && !only_adds)
}

/// Orders batches by when they were sent. One that was sent to a draft takes effect later than that.
fn sent_at(catalog: &Catalog, batch: &Batch) -> (u64, u64) {
    let was_drafted =
        batch.is_in_draft() || catalog.version(batch.version).is_some_and(|it| it.draft.is_some());
    match batch.source.traces.drafted_after {
        Some(sequence) => (sequence.get(), batch.sequence),
        None if was_drafted && !batch.source.traces.is_erasure => (0, 0),
        None => (batch.sequence, 0),
    }
}
