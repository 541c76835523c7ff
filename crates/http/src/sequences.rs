//! The sequence numbers that a caller is shown.
//!
//! The real ones count all batches, so the gaps between them would count the hidden ones. For a caller that is confined to datasets, the
//! batches that it [knows](Caller::knows) are numbered afresh, in the same order. Each version begins at a number of its own, so
//! numbering one batch needs no record of an earlier version.

use std::sync::Arc;

use tessera_api::Batch;
use tessera_catalog::Catalog;
use tessera_node::{Error, Node};

use crate::Caller;

const NUMBERS_PER_VERSION: u64 = 1_000_000;

/// Pairs of a real number and the shown one, both rising. `None` if the real ones are shown.
pub(crate) struct Sequences(Option<Vec<(u64, u64)>>);

impl Sequences {
    /// For the batches of `first_version` and the later ones.
    pub async fn of(
        caller: &Caller,
        node: &Node,
        catalog: Arc<Catalog>,
        first_version: u64,
    ) -> Result<Self, Error> {
        if caller.datasets.is_none() {
            return Ok(Self(None));
        }
        let mut pages = node.pages(catalog, 0).only_from(|volume| volume.changed_in >= first_version);
        let (mut pairs, mut shown) = (Vec::new(), 0);
        while let Some(page) = pages.next().await? {
            for (_, batch) in
                page.iter().filter(|(_, it)| it.version >= first_version && caller.knows(&it.source))
            {
                shown = (batch.version * NUMBERS_PER_VERSION).max(shown) + 1;
                pairs.push((batch.sequence, shown));
            }
        }
        Ok(Self(Some(pairs)))
    }

    /// The number that is shown for a known batch.
    pub fn shown(&self, real: u64) -> u64 {
        let Some(pairs) = &self.0 else { return real };
        pairs[..pairs.partition_point(|it| it.0 <= real)].last().map_or(0, |it| it.1)
    }

    /// The real number of the last known batch up to `shown`.
    pub fn real(&self, shown: u64) -> u64 {
        let Some(pairs) = &self.0 else { return shown };
        pairs[..pairs.partition_point(|it| it.1 <= shown)].last().map_or(0, |it| it.0)
    }
}

impl Caller {
    /// What it is shown of the acknowledgement of a batch that this node's catalog has.
    pub async fn acknowledgement(&self, node: &Node, batch: Batch) -> Result<Batch, Error> {
        let sequences = Sequences::of(self, node, node.consensus.local(), batch.version).await?;
        let (catalog, id) = (node.consensus.local(), batch.batch.clone());
        let record = match self.writes_unseen() {
            true => {
                let catalog = node.with_batch(catalog, &id).await?;
                let drafted = catalog.draft_batches().find(|it| *it.0 == id).map(|it| it.1);
                drafted.or(catalog.inputs.batches().get(&id)).cloned()
            }
            false => None,
        };
        let batch = match record.and_then(|it| self.unseen_masks(&it.source)) {
            Some((masked, others)) => {
                Batch { triples: batch.triples + masked, left_out: others.map(|it| it.to_string()), ..batch }
            }
            None => batch,
        };
        Ok(Batch {
            batch: self.shown_id(&batch.batch).to_owned(),
            sequence: sequences.shown(batch.sequence),
            ..batch
        })
    }
}
