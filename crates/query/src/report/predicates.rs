//! Finds the predicates whose numbers of triples differ between two versions.
//!
//! There may be as many predicates as triples, and of any length. So each version is gone through a page at a time, and only the
//! largest changes are kept. If the versions have the same ids, only the predicates of the segments that they do not share are counted,
//! and only those that may be named are looked up by their text.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use tessera_api::PredicateChange;
use tessera_store::Id;

use super::shortened;
use crate::closure::names::SAME_AS;
use crate::diff::moves::Moves;
use crate::error::Result;
use crate::request::counts::{CountedPredicates, PREDICATES_MAX};
use crate::request::expect_reply;
use crate::request::pattern::visible;
use crate::{Closure, Form, Reply, Request, VersionPair, View};

const PREDICATES_NAMED: usize = 50;
/// How many counts all partitions together send at once, and one of them at least.
const PAGE_COUNTS: usize = 1 << 16;
const PARTITION_COUNTS_MIN: usize = 256;
/// So many partitions list their predicates at once.
const LISTS_AT_ONCE: usize = 64;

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
    pub fn between(versions: VersionPair, moves: Option<&Moves>) -> Result<Self> {
        let ((_, earlier), (_, later)) = (versions.from, versions.to);
        let mut changes = Self { had_triples: earlier.count(Form::Canonical)? > 0, ..Self::default() };
        let (keys, aliases) = ([earlier.same_as_key()?, later.same_as_key()?], [Id::ALIAS_OF]);
        let [before, now] = [(earlier, keys[0]), (later, keys[1])].map(|(closure, key)| {
            // In the canonical form each alias is such a triple too.
            closure.triples_of(key.into_iter().chain(aliases)).map(|counts| counts.into_values().sum())
        });
        changes.note(SAME_AS, before?, now?);
        let named = moves.map(|moves| changes.count_by_ids(versions, moves, keys)).transpose()?.flatten();
        later.for_each_predicate(named.as_ref(), earlier, |name, now, before| {
            changes.note(name, before, now)
        })?;
        earlier.for_each_predicate(named.as_ref(), later, |name, before, now| {
            if now == 0 {
                changes.note(name, before, now);
            }
        })?;
        changes.keep_largest();
        Ok(changes)
    }

    /// Counts the changed predicates that are sure not to be named. Returns the others that may have changed, unless they are many.
    fn count_by_ids(
        &mut self,
        versions: VersionPair,
        moves: &Moves,
        same_as: [Option<Id>; 2],
    ) -> Result<Option<BTreeSet<Id>>> {
        let ((since, earlier), (_, later)) = (versions.from, versions.to);
        let Some(mut changed) = later.listed(&Request::ChangedPredicates(since, visible()))? else {
            return Ok(None);
        };
        // One whose clique has changed may have another name.
        let mut named = BTreeSet::new();
        if moves.cliques.iter().any(|cliques| !cliques.is_empty()) {
            let Some(all) = earlier.listed(&Request::Predicates(visible()))? else { return Ok(None) };
            named
                .extend(all.union(&changed).filter(|id| moves.cliques.iter().any(|it| it.contains_key(*id))));
        }
        changed.retain(|id| !named.contains(id) && !same_as.contains(&Some(*id)));
        let [before, now] = [earlier, later].map(|closure| closure.triples_of(changed.iter().copied()));
        let (counts, mut amounts) = ([before?, now?], Vec::new());
        for id in changed {
            let [before, now] = counts.each_ref().map(|counts| counts.get(&id).copied().unwrap_or(0));
            amounts.extend((before != now).then_some((before.abs_diff(now), id)));
        }
        amounts.sort_unstable();
        let least = amounts.len().checked_sub(PREDICATES_NAMED).map_or(0, |place| amounts[place].0);
        let unnamed = amounts.partition_point(|it| it.0 < least);
        self.count += unnamed as u64;
        named.extend(amounts[unnamed..].iter().map(|it| it.1));
        Ok(Some(named))
    }

    fn note(&mut self, name: &[u8], before: u64, triples: u64) {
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
    fn same_as_key(&self) -> Result<Option<Id>> {
        Ok(self.keys(View::Canonical, &[SAME_AS])?[0])
    }

    /// The predicates that the partitions list for a `request`, unless they are many.
    fn listed(&self, request: &Request) -> Result<Option<BTreeSet<Id>>> {
        let mut all = BTreeSet::new();
        for partitions in self.all_partitions().chunks(LISTS_AT_ONCE) {
            for reply in self.ask_each(partitions.to_vec(), request)? {
                all.extend(expect_reply!(reply, Reply::Predicates(predicates) => predicates));
            }
            if all.len() >= PREDICATES_MAX {
                return Ok(None);
            }
        }
        Ok(Some(all))
    }

    /// Hands `take` each predicate but `owl:sameAs` that has triples here, their number, and that `there`. It may be `only` some.
    fn for_each_predicate(
        &self,
        only: Option<&BTreeSet<Id>>,
        there: &Self,
        mut take: impl FnMut(&[u8], u64, u64),
    ) -> Result<()> {
        let (limit, mut next) = (self.counts_per_partition(), Some(Id::MIN));
        while let Some(first) = next.take() {
            let mut here = match only {
                Some(ids) => self.triples_of(ids.iter().copied())?,
                None => {
                    let parts = self.predicate_counts(CountedPredicates::From(first, limit))?;
                    // A partition may have more after the last that it has sent. So that one begins the next page.
                    next = parts.iter().filter_map(|part| Some(part.get(limit - 1)?.0)).min();
                    sums(parts)
                }
            };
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
    let mut counts = Vec::from_iter(parts.into_iter().flatten().filter(|&(_, count)| count > 0));
    counts.sort_by_key(|&(id, _)| id);
    counts.chunk_by(|a, b| a.0 == b.0).map(|same| (same[0].0, same.iter().map(|it| it.1).sum())).collect()
}
