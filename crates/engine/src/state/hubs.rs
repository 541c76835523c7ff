//! Notices the terms that have too many triples for one partition.
//!
//! A partition declares a hub by itself, from a sample, and announces it in the exchange that ends the pass. Look-ups
//! by a hub ask all partitions, so it is enough that everyone knows before the next join. A wrong guess either way
//! costs only time.

use serde::{Deserialize, Serialize};
use tessera_store::{Entry, Id, Tuples};

use super::store::Store;
use crate::dataflow::{Channel, Item};

/// An object becomes a hub when its entries alone would add a quarter to its owner's share of the delta.
const OBJECT_SHARE_OF_PARTITION: usize = 4;
/// How many times an object must be in a partition's sample for that to be more than chance.
const OBJECT_SAMPLES: usize = 8;
/// The sample packs an object and these many bits of its subject into one word.
const SUBJECT_BITS: u32 = u64::BITS - Id::BITS;
/// A subject becomes a hub when it has a third of its owner's candidates.
pub(crate) const SUBJECT_SHARE_OF_PARTITION: usize = 3;
const SUBJECT_SAMPLES: usize = 64;

pub(crate) const HUBS: Channel<Vec<Hub>> = Channel::new("hubs");

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Hub {
    Subject(Id),
    Object(Id),
}

impl Item for Hub {}

/// Declares the objects that are frequent among one partition's changes.
pub(crate) fn declare_objects(entries: &Tuples, store: &mut Store, declared: &mut Vec<Hub>) {
    let (partitions, entries_min) = (store.layout.partitions, store.execution.tuning.hub_entries_min);
    let samples_min = OBJECT_SAMPLES.min(entries_min);
    let threshold = (entries.len() / OBJECT_SHARE_OF_PARTITION).max(entries_min) / partitions;
    let stride = (threshold / samples_min).max(1);
    // Count distinct subjects. They are spread by hash, so the other partitions have about as many.
    let pair = |entry: Entry| {
        entry.value().bits() << SUBJECT_BITS | (u64::from(entry.key().sequence()) % (1 << SUBJECT_BITS))
    };
    let mut sample: Vec<u64> = entries.sample(stride).map(pair).collect();
    sample.sort_unstable();
    sample.dedup();
    for same in sample.chunk_by(|a, b| a >> SUBJECT_BITS == b >> SUBJECT_BITS) {
        let object = Id::from_bits(same[0] >> SUBJECT_BITS);
        if same.len() >= samples_min.max(threshold / stride) && store.hub_objects.insert(object) {
            declared.push(Hub::Object(object));
        }
    }
}

/// Declares the subjects that are frequent among one partition's candidates, before it decides on them.
pub(crate) fn declare_subjects(candidates: &Tuples, store: &mut Store, declared: &mut Vec<Hub>) {
    let threshold =
        (candidates.len() / SUBJECT_SHARE_OF_PARTITION).max(store.execution.tuning.hub_subject_entries_min);
    let stride = threshold.div_ceil(SUBJECT_SAMPLES);
    let mut sample: Vec<Id> = candidates.sample(stride).map(|entry| entry.key()).collect();
    sample.sort_unstable();
    let layout = &mut store.layout;
    for same in sample.chunk_by(|a, b| a == b).filter(|same| same.len() * stride >= threshold) {
        if !layout.is_hub_subject(same[0]) {
            layout.hub_subjects.insert(same[0], layout.hubs.len());
            declared.push(Hub::Subject(same[0]));
        }
    }
}

/// Enters the hubs of one pass in the layout. They all get the same date (see [`Layout`](tessera_store::Layout)),
/// whoever declared them.
pub(crate) fn receive(hubs: Vec<Hub>, store: &mut Store) {
    let date = store.layout.hubs.len();
    for hub in hubs {
        match hub {
            Hub::Subject(subject) => store.layout.hub_subjects.insert(subject, date),
            Hub::Object(object) => {
                store.hub_objects.insert(object);
                store.layout.hubs.insert(object, date)
            }
        };
    }
}
