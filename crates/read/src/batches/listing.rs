//! Writes a list of batches as its client reads it, since it may be as long as the cluster's history.
//!
//! The open records and each volume are merged by rank. Only the volume whose turn it is is in memory, so a list of the latest
//! batches reads none.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::Serializer;
use serde::ser::SerializeSeq;
use tessera_api::ListedBatch;
use tessera_catalog::{Batch, Catalog, Volume};
use tessera_node::Error;
use tokio::runtime::Handle;

use super::Batches;
use crate::stream::{Output, output};

/// A longer list waits for its turn, as an export does.
const SHORT_LIST_MAX: usize = 1000;

/// The order of a list.
pub struct Ranking<R> {
    /// No two batches have the same rank. The lowest comes first.
    pub of_batch: fn(&Batch) -> R,
    /// No batch in the volume has a lower one.
    pub of_volume: fn(&Volume) -> R,
}

impl Batches {
    /// The JSON list of up to `limit` batches of the `catalog` that come after the sequence `since` and are `wanted`.
    /// Each is written as `view` makes it.
    pub async fn list<R: Ord + 'static>(
        &self,
        (catalog, since): (Arc<Catalog>, u64),
        wanted: impl Fn(&str, &Batch) -> bool + Send + 'static,
        Ranking { of_batch: rank, of_volume }: Ranking<R>,
        limit: usize,
        mut view: impl FnMut(ListedBatch) -> ListedBatch + Send + 'static,
    ) -> Result<Output, Error> {
        let wanted = move |id: &str, batch: &Batch| batch.sequence > since && wanted(id, batch);
        let is_long = limit > SHORT_LIST_MAX
            && (catalog.inputs.ledger().end().sequence > since
                || catalog
                    .inputs
                    .batches()
                    .iter()
                    .filter(|(id, it)| wanted(id, it))
                    .nth(SHORT_LIST_MAX)
                    .is_some());
        let permit = if is_long { Some(self.versions.admission.export().await?) } else { None };
        let node = self.versions.node.clone();
        output(node.stopped.child_token(), move |out| {
            let (_until_done, mut open) = (permit, Vec::new());
            let cut = |batches: &mut Vec<(&String, &Arc<Batch>)>| {
                batches.sort_by_key(|(_, batch)| rank(batch));
                batches.truncate(limit);
            };
            for batch in catalog.inputs.batches().iter().filter(|(id, it)| wanted(id, it)) {
                open.push(batch);
                if open.len() > limit.max(SHORT_LIST_MAX).saturating_mul(2) {
                    cut(&mut open);
                }
            }
            cut(&mut open);

            let mut json = serde_json::Serializer::new(out);
            let (mut list, mut left) = (json.serialize_seq(None).map_err(Error::unavailable)?, limit);
            let mut write = |id: &String, batch: &Batch, left: &mut usize| {
                let Some(fewer) = left.checked_sub(1) else { return Ok(()) };
                *left = fewer;
                list.serialize_element(&view(catalog.listed(id, batch))).map_err(Error::unavailable)
            };
            let volumes = catalog
                .inputs
                .ledger()
                .volumes
                .iter()
                .filter(|it| it.through.sequence > since.max(it.after.sequence));
            // Each by the lowest rank that it may have left.
            let mut volumes = BTreeMap::from_iter(volumes.map(|it| ((of_volume(it), it.after.sequence), it)));
            let mut open = open.into_iter().peekable();
            while let Some(((from, key), volume)) = volumes.pop_first() {
                while let Some((id, batch)) = open.next_if(|(_, batch)| rank(batch) < from) {
                    write(id, batch, &mut left)?;
                }
                if left == 0 {
                    break;
                }
                let records = Handle::current().block_on(node.read_volume(&catalog, volume))?;
                let sealed = records.batches.iter().filter(|(id, it)| wanted(id, it) && rank(it) >= from);
                let mut sealed =
                    Vec::from_iter(sealed.filter(|(id, _)| !catalog.inputs.batches().contains_key(id)));
                sealed.sort_by_key(|(_, batch)| rank(batch));
                for (id, batch) in sealed {
                    let own = rank(batch);
                    if volumes.first_key_value().is_some_and(|((other, _), _)| *other < own) {
                        volumes.insert((own, key), volume);
                        break;
                    }
                    while let Some((id, batch)) = open.next_if(|(_, batch)| rank(batch) < own) {
                        write(id, batch, &mut left)?;
                    }
                    write(id, &catalog.inputs.ledger().current(batch), &mut left)?;
                }
            }
            open.try_for_each(|(id, batch)| write(id, batch, &mut left))?;
            list.end().map_err(Error::unavailable)
        })
        .await
    }
}
