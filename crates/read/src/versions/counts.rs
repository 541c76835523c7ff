//! Remembers what partitions have counted, for as long as they keep their segments.
//!
//! For each version, every node asks every partition about its hubs, and the leader has them count for the run's report. An edit changes
//! few partitions. A reply follows from the request, the layout and the partition's files, none of which ever change, so the others
//! need not be asked again.

use std::collections::HashMap;

use parking_lot::Mutex;
use tessera_catalog::Catalog;
use tessera_query::{Reply, Request};

use super::cache::CachedVersion;

/// In the units of [`Reply::work`], each of which takes about 16 bytes. Beyond this, all are forgotten.
const SIZE_MAX: usize = 1 << 18;
/// What any reply takes, in the same units.
const REPLY_SIZE: usize = 2 * size_of::<(Key, Reply)>() / 16;

/// The requests that come again are for the few terms of OWL's vocabulary.
const REQUEST_BYTES_MAX: usize = 2 << 10;

type Key = u128;

fn encoded_bytes(value: &impl serde::Serialize) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default()).unwrap_or(usize::MAX)
}

/// The replies, and their size.
#[derive(Default)]
pub(super) struct KnownCounts(Mutex<(HashMap<Key, Reply>, usize)>);

impl KnownCounts {
    /// `None` for a request whose reply is not worth keeping. Those of a report come again with each version.
    pub fn key(
        catalog: &Catalog,
        version: &CachedVersion,
        (partition, request): &(usize, Request),
        is_report: bool,
    ) -> Option<Key> {
        match request {
            Request::HubAliases => {}
            Request::PredicateCounts(_) | Request::CountByObject(_) | Request::Estimate(_) if is_report => {}
            Request::StoredCounts | Request::LargestCliques(_) if is_report => {}
            Request::Ids(..) | Request::Search(_)
                if is_report && encoded_bytes(request) <= REQUEST_BYTES_MAX => {}
            _ => return None,
        }
        let files = catalog.kept_closure(version.number)?.partitions.get(*partition)?;
        let all = postcard::to_stdvec(&(version.layout_hash, partition, files, request)).ok()?;
        Some(tessera_rdf::IdentityHash::of(&[&all]))
    }

    pub fn get(&self, key: Key) -> Option<Reply> {
        self.0.lock().0.get(&key).cloned()
    }

    pub fn insert(&self, key: Key, reply: &Reply) {
        let (replies, size) = &mut *self.0.lock();
        *size += REPLY_SIZE + reply.work().max(encoded_bytes(reply) / 16);
        if *size > SIZE_MAX {
            (*replies, *size) = Default::default();
        } else {
            replies.insert(key, reply.clone());
        }
    }
}
