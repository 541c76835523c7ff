//! Writes a list of batches as its client reads it, since it may be as long as the catalog.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::Serializer;
use tessera_api::ListedBatch;
use tessera_catalog::{Batch, Catalog};
use tessera_node::Error;

use super::Batches;
use crate::stream::{Output, output};

/// A longer list waits for its turn, as an export does.
const SHORT_LIST_MAX: usize = 1000;

impl Batches {
    /// The JSON list of up to `limit` batches of the `catalog` that are `wanted`, by their `rank`. Some have `imports` that their records lack.
    pub async fn list<R: Ord>(
        &self,
        catalog: Arc<Catalog>,
        wanted: impl Fn(&str, &Batch) -> bool + Send + 'static,
        rank: impl Fn(&Batch) -> R + Send + 'static,
        limit: usize,
        mut imports: BTreeMap<String, BTreeSet<String>>,
    ) -> Result<Output, Error> {
        let is_long = limit > SHORT_LIST_MAX
            && catalog.batches.iter().filter(|(id, it)| wanted(id, it)).nth(SHORT_LIST_MAX).is_some();
        let permit = if is_long { Some(self.versions.admission.export().await?) } else { None };
        output(self.versions.node.stopped.child_token(), move |out| {
            let _until_done = permit;
            let mut batches = Vec::new();
            let cut = |batches: &mut Vec<(&String, &Arc<Batch>)>| {
                batches.sort_by_key(|(_, batch)| rank(batch));
                batches.truncate(limit);
            };
            for batch in catalog.batches.iter().filter(|(id, it)| wanted(id, it)) {
                batches.push(batch);
                if batches.len() > limit.max(SHORT_LIST_MAX).saturating_mul(2) {
                    cut(&mut batches);
                }
            }
            cut(&mut batches);
            let listed = batches.into_iter().map(|(id, batch)| -> ListedBatch {
                let (mut listed, mut unrecorded) =
                    (catalog.listed(id, batch), imports.remove(id).unwrap_or_default());
                unrecorded.retain(|iri| !listed.source.imports.contains(iri));
                listed.source.imports.extend(unrecorded);
                listed
            });
            serde_json::Serializer::new(out).collect_seq(listed).map_err(Error::unavailable)
        })
        .await
    }
}
