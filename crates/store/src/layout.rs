//! Where a triple's two entries lie, and which partition decides whether it is new.
//!
//! Normally the subject's partition decides. It stores the entry by subject, and sends the entry by object to the
//! object's partition. Hubs are terms with too many triples for that. The entries of a hub object are
//! [kept](crate::Flags::KEPT) in the partitions of its subjects, and those of a hub subject in the partitions of its
//! objects.
//!
//! No entry moves when a term becomes a hub. So a partition can take over the decision on a triple only if it would
//! already have an entry for it. When a subject becomes a hub, the partitions of its objects have such entries, and take
//! over. The exception is an object that was a hub first: its entries were kept with the subject, whose partition goes on
//! deciding. So the triples between two hubs lie with the one that became a hub later.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tessera_rdf::term_hash;

use crate::{Entry, Id, Order, PARTITIONS_MAX};

/// All that one must know of a closure to find the partition that holds something.
///
/// A term never stops being a hub. Each comes with its date: how many hub objects were known before it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// The number of partitions.
    pub partitions: usize,
    /// Objects whose by-object entries may lie in any partition.
    pub hubs: BTreeMap<Id, usize>,
    /// Subjects whose by-subject entries may lie in any partition.
    pub hub_subjects: BTreeMap<Id, usize>,
    /// Those of them that had too many triples in the input already. Their quads lie with their objects.
    pub input_hubs: BTreeSet<Id>,
}

impl Layout {
    /// The layout of an empty closure.
    pub fn new(partitions: usize) -> Self {
        assert!((1..=PARTITIONS_MAX).contains(&partitions), "a closure has 1 to {PARTITIONS_MAX} partitions");
        Self { partitions, hubs: BTreeMap::new(), hub_subjects: BTreeMap::new(), input_hubs: BTreeSet::new() }
    }

    /// The partition whose dictionary holds `term`, if any does.
    #[inline]
    pub fn partition_of(&self, term: &[u8]) -> usize {
        self.partition_of_hash(term_hash(term))
    }

    /// The same for the term with this [`term_hash`].
    #[inline]
    pub fn partition_of_hash(&self, hash: u64) -> usize {
        (((hash >> 32) * self.partitions as u64) >> 32) as usize
    }

    /// The partition that keeps the [`Quad`](crate::Quad)s of the triple of this by-subject entry. It is nearly always the
    /// [decider](Self::decider), so a loaded triple has to travel only once.
    #[inline]
    pub fn graphs_partition(&self, triple: Entry) -> usize {
        if self.input_hubs.contains(&triple.key()) { triple.value() } else { triple.key() }.partition()
    }

    /// Whether `object` is a hub object, so that a look-up by it must ask every partition.
    pub fn is_hub(&self, object: Id) -> bool {
        self.hubs.contains_key(&object)
    }

    /// Whether `subject` is a hub subject, so that a look-up by it must ask every partition.
    #[inline]
    pub fn is_hub_subject(&self, subject: Id) -> bool {
        self.hub_subjects.contains_key(&subject)
    }

    /// Whether the entries under `key` in `order` may lie in any partition.
    pub fn is_spread(&self, order: Order, key: Id) -> bool {
        if order == Order::BySubject { self.is_hub_subject(key) } else { self.is_hub(key) }
    }

    /// The one partition that knows whether the triple of this by-subject entry is stored.
    #[inline]
    pub fn decider(&self, entry: Entry) -> usize {
        let (subject, object) = (entry.key(), entry.value());
        let comes_first = |date| self.hubs.get(&object).is_none_or(|objects_date| date <= objects_date);
        // A term's representative is always found where its text is.
        let spread = self.hub_subjects.get(&subject).is_some_and(comes_first)
            && !entry.predicate().stays_with_subject();
        if spread { object.partition() } else { subject.partition() }
    }
}
