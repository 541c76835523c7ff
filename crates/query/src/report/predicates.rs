//! Finds the predicates whose numbers of triples differ between two versions.
//!
//! There may be as many predicates as triples, and of any length. So each version is gone through a page at a time, and only the
//! largest changes are kept.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use tessera_api::PredicateChange;
use tessera_store::Id;

use super::shortened;
use crate::closure::names::SAME_AS;
use crate::error::Result;
use crate::request::counts::CountedPredicates;
use crate::request::expect_reply;
use crate::{Closure, Reply, Request, View};

const PREDICATES_NAMED: usize = 50;
/// How many counts all partitions together send at once, and one of them at least.
const PAGE_COUNTS: usize = 1 << 16;
const PARTITION_COUNTS_MIN: usize = 256;

/// How two versions differ, as the canonical form has them.
#[derive(Default)]
pub(super) struct PredicateChanges {
    /// How many predicates differ.
    pub count: u64,
    /// Those that differ most, in that order.
    pub largest: Vec<PredicateChange>,
    /// Whether the earlier version has any triple.
    pub had_triples: bool,
}

impl PredicateChanges {
    pub fn between(earlier: &Closure, later: &Closure) -> Result<Self> {
        let mut changes = Self::default();
        changes.note(SAME_AS, earlier.same_as_triples()?, later.same_as_triples()?);
        later.for_each_predicate(earlier, |name, now, before| changes.note(name, before, now))?;
        earlier.for_each_predicate(later, |name, before, now| {
            if now == 0 {
                changes.note(name, before, now);
            }
        })?;
        changes.keep_largest();
        Ok(changes)
    }

    fn note(&mut self, name: &[u8], before: u64, triples: u64) {
        self.had_triples |= before > 0;
        if before != triples {
            let (predicate, added) = (shortened(name), triples as i64 - before as i64);
            self.count += 1;
            self.largest.push(PredicateChange { predicate, triples, added });
        }
        if self.largest.len() >= 8 * PREDICATES_NAMED {
            self.keep_largest();
        }
    }

    fn keep_largest(&mut self) {
        self.largest
            .sort_by_cached_key(|it| (Reverse(it.added.abs()), it.triples == 0, it.predicate.clone()));
        self.largest.truncate(PREDICATES_NAMED);
    }
}

impl Closure {
    /// In the canonical form each alias is one too.
    fn same_as_triples(&self) -> Result<u64> {
        let key = self.keys(View::Canonical, &[SAME_AS])?[0];
        Ok(self.triples_of(key.into_iter().chain([Id::ALIAS_OF]))?.values().sum())
    }

    /// Hands `take` each predicate but `owl:sameAs` that has triples here, their number, and that `there`.
    fn for_each_predicate(&self, there: &Self, mut take: impl FnMut(&[u8], u64, u64)) -> Result<()> {
        let (limit, mut next) = (self.counts_per_partition(), Some(Id::MIN));
        while let Some(first) = next {
            let parts = self.predicate_counts(CountedPredicates::From(first, limit))?;
            // A partition may have more after the last that it has sent. So that one begins the next page.
            next = parts.iter().filter_map(|part| Some(part.get(limit - 1)?.0)).min();
            let mut here = sums(parts);
            here.retain(|&id, _| next.is_none_or(|next| id < next));
            let ids = Vec::from_iter(here.keys().copied());
            self.for_each_texts(View::Canonical, &ids, |range, names| {
                let keys = there.keys(View::Canonical, names)?;
                let counts = there.triples_of(keys.iter().flatten().copied())?;
                for ((id, &name), key) in ids[range].iter().zip(names).zip(keys) {
                    if name != SAME_AS {
                        take(name, here[id], key.and_then(|key| counts.get(&key)).copied().unwrap_or(0));
                    }
                }
                Ok(())
            })?;
        }
        Ok(())
    }

    /// The numbers of triples of those `predicates` that have any.
    fn triples_of(&self, predicates: impl Iterator<Item = Id>) -> Result<BTreeMap<Id, u64>> {
        let (mut predicates, mut counts) = (Vec::from_iter(predicates), BTreeMap::new());
        predicates.sort_unstable();
        predicates.dedup();
        for some in predicates.chunks(self.counts_per_partition()) {
            counts.extend(sums(self.predicate_counts(CountedPredicates::Among(some.to_vec()))?));
        }
        Ok(counts)
    }

    fn counts_per_partition(&self) -> usize {
        (PAGE_COUNTS / self.layout().partitions).max(PARTITION_COUNTS_MIN)
    }

    fn predicate_counts(&self, wanted: CountedPredicates) -> Result<Vec<Vec<(Id, u64)>>> {
        let replies = self.ask_each(self.all_partitions(), &Request::PredicateCounts(wanted))?.into_iter();
        Ok(replies.map(|reply| expect_reply!(reply, Reply::PredicateCounts(counts) => counts)).collect())
    }
}

/// Adds up what the partitions have counted, and leaves out what has a count of zero.
pub(super) fn sums(parts: impl IntoIterator<Item = Vec<(Id, u64)>>) -> BTreeMap<Id, u64> {
    let mut sums = BTreeMap::new();
    for (id, count) in parts.into_iter().flatten().filter(|&(_, count)| count > 0) {
        *sums.entry(id).or_default() += count;
    }
    sums
}
