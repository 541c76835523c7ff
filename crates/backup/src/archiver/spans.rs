//! Cuts a catalog's records into the spans that become pages. That reads no volume, so it costs little however long the history is.

use std::sync::Arc;

use tessera_catalog::{Bounds, Catalog, Records, Volume};

use crate::store::checksum;

/// The records after the last volume change most often, so their pages are small.
const OPEN_RECORDS_PER_PAGE: usize = 256;

pub(super) struct Span {
    /// It has no files if all the records are open.
    pub volume: Arc<Volume>,
    /// Differs if any of the records may.
    pub key: String,
}

/// All records but that of version 0, in order.
pub(super) fn spans(catalog: &Catalog) -> Vec<Span> {
    let mut batches =
        Vec::from_iter(catalog.inputs.batches().iter().map(|(id, batch)| (id.clone(), batch.clone())));
    batches.sort_by_key(|(_, batch)| batch.sequence);
    let versions = Vec::from_iter(catalog.runs.main().versions.range(1..).map(|(_, record)| record.clone()));
    let (mut batches, mut versions) = (&batches[..], &versions[..]);
    let (ledger, mut spans) = (catalog.inputs.ledger(), Vec::<Span>::new());
    loop {
        let volume = match ledger.volumes.get(spans.len()) {
            Some(sealed) => sealed.clone(),
            None if batches.is_empty() && versions.is_empty() => return spans,
            None => {
                let after = spans.last().map(|last| last.volume.through).unwrap_or_default();
                let through = Bounds {
                    sequence: last_of_page(batches).map_or(after.sequence, |(_, batch)| batch.sequence),
                    version: last_of_page(versions).map_or(after.version, |record| record.version),
                };
                Arc::new(Volume { after, through, ..Volume::default() })
            }
        };
        let open = Records {
            batches: take_while(&mut batches, |(_, batch)| batch.sequence <= volume.through.sequence),
            versions: take_while(&mut versions, |record| record.version <= volume.through.version),
            rule_sets: Vec::new(),
        };
        let all =
            (super::writer::VOLUME, &volume.labels, open, ledger.final_through, catalog.inputs.last_purge());
        let key = checksum(&postcard::to_stdvec(&all).expect("records can be encoded"));
        spans.push(Span { volume, key });
    }
}

fn last_of_page<T>(records: &[T]) -> Option<&T> {
    records.get(OPEN_RECORDS_PER_PAGE - 1).or(records.last())
}

fn take_while<T: Clone>(records: &mut &[T], is_within: impl Fn(&T) -> bool) -> Vec<T> {
    records.split_off(..records.partition_point(is_within)).unwrap_or_default().to_vec()
}
