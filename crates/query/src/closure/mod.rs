//! One version of a closure, and the batched look-ups of its terms. Each module here adds methods to [`Closure`].

pub(crate) mod ages;
mod belonging;
mod blank_nodes;
pub(crate) mod cache;
mod cliques;
pub(crate) mod corrections;
pub(crate) mod dump;
mod edges;
mod effect;
pub(crate) mod ends;
pub(crate) mod export;
pub(crate) mod graphs;
pub(crate) mod literals;
mod matching;
pub(crate) mod mentions;
pub(crate) mod names;
pub(crate) mod orphans;
pub(crate) mod pages;
mod rivals;
pub(crate) mod search;
mod statistics;
pub(crate) mod structures;
mod successors;
mod supplied;
pub(crate) mod totals;
mod triples;
pub(crate) mod whose;

use std::collections::BTreeMap;
use std::sync::Arc;

use tessera_rdf::Terms;
use tessera_store::{Id, Layout, Order, Partition};

use self::cache::{TERMS_CACHED, VersionCache};
use crate::error::Result;
use crate::request::expect_reply;
use crate::request::search::Prefetch;
use crate::request::stride::Stride;
use crate::shards::LowerShards;
use crate::{Caches, Error, LocalShards, Reply, Request, Shards, View};

const CLIQUE_CACHE_BYTES: u64 = 64 << 20;
const NAMES_BYTES_MAX: usize = 32 << 20;
/// A query with more constants than this is not a small one.
const PREFETCHED_PATTERNS_MAX: usize = 32;

/// A reader of one version. Clones share what they have learnt, which stays true because versions never change.
#[derive(Clone)]
pub struct Closure {
    pub(crate) shards: Arc<dyn Shards>,
    cache: Arc<VersionCache>,
    /// The most bytes of cliques that it may fetch at once.
    clique_bytes_max: usize,
    /// The most bytes of names that one call may return.
    pub(crate) held_bytes_max: usize,
    /// The most bytes of names that one thread of an export may hold.
    pub(crate) names_bytes_max: usize,
    reads_named_nodes: bool,
    orders_blank_nodes: bool,
}

impl Closure {
    /// Reads the partitions behind `shards`.
    pub fn new(layout: Layout, shards: Arc<dyn Shards>) -> Self {
        Self::sharing(layout, shards, &Caches::new(CLIQUE_CACHE_BYTES))
    }

    /// The same, with caches that other versions use too.
    pub fn sharing(layout: Layout, shards: Arc<dyn Shards>, caches: &Caches) -> Self {
        let cache = Arc::new(VersionCache::new(layout, caches));
        Self {
            shards,
            cache,
            clique_bytes_max: usize::MAX,
            held_bytes_max: usize::MAX,
            names_bytes_max: NAMES_BYTES_MAX,
            reads_named_nodes: false,
            orders_blank_nodes: true,
        }
    }

    /// Reads `partitions`, which are all there are, in order.
    pub fn local(layout: Layout, partitions: Vec<Partition>) -> Self {
        assert!(partitions.iter().map(|partition| partition.index).eq(0..layout.partitions));
        Self::new(layout.clone(), Arc::new(LocalShards { layout, partitions }))
    }

    /// The same version, reached through other `shards`.
    #[must_use]
    pub fn through(&self, shards: Arc<dyn Shards>) -> Self {
        Self { shards, ..self.clone() }
    }

    /// The same reader, told whether the data equates a node that a rule made with another term, so that an atom of the upper
    /// layer may match a stratum that it must not read. The version's header says so.
    #[must_use]
    pub fn reading_named_nodes(self, reads_named_nodes: bool) -> Self {
        Self { reads_named_nodes, ..self }
    }

    /// What it [was told](Self::reading_named_nodes).
    pub fn reads_named_nodes(&self) -> bool {
        self.reads_named_nodes
    }

    /// The same reader, told whether a clique of blank nodes is named after the least, or else after its representative.
    /// A version keeps the names that it was published with.
    #[must_use]
    pub fn ordering_blank_nodes(self, orders_blank_nodes: bool) -> Self {
        Self { orders_blank_nodes, ..self }
    }

    /// What it [was told](Self::ordering_blank_nodes).
    pub fn orders_blank_nodes(&self) -> bool {
        self.orders_blank_nodes
    }

    /// What the version would be without its upper layer of rules. That has no lower layer in turn.
    #[must_use]
    pub fn lower_layer(&self) -> Self {
        let lower = Self::new(self.layout().clone(), Arc::new(LowerShards(self.shards.clone())));
        Self { held_bytes_max: self.held_bytes_max, orders_blank_nodes: self.orders_blank_nodes, ..lower }
    }

    /// The same reader, for a query that may use `memory_bytes`. A clique is held twice while it is fetched.
    pub(crate) fn within(&self, memory_bytes: usize) -> Self {
        Self { clique_bytes_max: memory_bytes / 2, ..self.clone() }
    }

    /// The same reader, for work that no sandbox limits. It takes larger cliques than `bytes` in portions, and fails if it
    /// would have to hold more names than that at once.
    #[must_use]
    pub fn holding_at_most(&self, bytes: usize) -> Self {
        Self { clique_bytes_max: bytes, held_bytes_max: bytes, ..self.clone() }
    }

    /// Fails if so many `bytes` of names are too many to hold.
    fn check_held(&self, bytes: usize) -> Result<()> {
        if bytes <= self.held_bytes_max {
            return Ok(());
        }
        Err(Error::OverLimit(format!(
            "the answer has over {} MiB of terms, and needs nodes with more --memory",
            self.held_bytes_max >> 20
        )))
    }

    /// Which partition holds what.
    pub fn layout(&self) -> &Layout {
        &self.cache.layout
    }

    /// The numbers of all partitions.
    pub fn all_partitions(&self) -> Vec<usize> {
        (0..self.layout().partitions).collect()
    }

    /// Those that may hold something else in the version of this number, which has the same ids.
    pub(crate) fn partitions_changed_since(&self, other: u64) -> Vec<usize> {
        self.shards.changed_since(other).unwrap_or_else(|| self.all_partitions())
    }

    /// All, or `only` some.
    pub(crate) fn partitions(&self, only: Option<Stride>) -> Vec<usize> {
        only.map_or_else(|| self.all_partitions(), |only| only.among(self.layout().partitions).collect())
    }

    /// The key of one term in [`View::Stored`].
    pub(crate) fn stored_key(&self, term: &str) -> Result<Option<Id>> {
        Ok(self.keys(View::Stored, &[term.as_bytes()])?[0])
    }

    /// The key in `view` of each of `terms`, if the closure knows the term.
    pub fn keys(&self, view: View, terms: &[&[u8]]) -> Result<Vec<Option<Id>>> {
        self.keys_for(view, terms, &[])
    }

    /// The same in [`View::Asserted`], for terms of which only the [`hashes`](tessera_rdf::term_hash) are left.
    pub(crate) fn keys_by_hash(&self, hashes: &[u64]) -> Result<Vec<Option<Id>>> {
        let mut by_owner = BTreeMap::<usize, Vec<u64>>::new();
        hashes
            .iter()
            .for_each(|it| by_owner.entry(self.layout().partition_of_hash(*it)).or_default().push(*it));
        let replies =
            self.ask(by_owner.into_iter().map(|(owner, own)| (owner, Request::IdsByHash(own))).collect())?;
        let found = replies.into_iter().flat_map(|reply| expect_reply!(reply, Reply::IdsByHash(ids) => ids));
        let found = hashbrown::HashMap::<u64, Id>::from_iter(found);
        Ok(hashes.iter().map(|it| found.get(it).copied()).collect())
    }

    /// [`Closure::keys`] of terms that are about to be used in `patterns`, in which each is given by its position.
    /// The owners of new terms send their [first matches](cache) as well.
    pub(crate) fn keys_for(
        &self,
        view: View,
        terms: &[&[u8]],
        patterns: &[[Option<usize>; 3]],
    ) -> Result<Vec<Option<Id>>> {
        let found = self.ids_and_representatives(view, terms, patterns)?.into_iter();
        Ok(match view {
            View::Asserted | View::Expanded | View::Stored => {
                found.map(|found| Some(view.likely_key(found?))).collect()
            }
            View::Canonical => self.canonical_keys(found.as_slice())?,
        })
    }

    /// The keys in [`View::Canonical`] of some terms, given the id and the representative of each.
    fn canonical_keys(&self, found: &[Option<(Id, Id)>]) -> Result<Vec<Option<Id>>> {
        let representatives = found.iter().flatten().map(|&(_, id)| id).filter(|id| id.is_resource());
        match self.cliques(View::Canonical, representatives.collect(), usize::MAX) {
            Err(Error::OverLimit(_)) if found.len() > 1 => {
                let (first, second) = found.split_at(found.len() / 2);
                Ok([self.canonical_keys(first)?, self.canonical_keys(second)?].concat())
            }
            cliques => {
                let cliques = cliques?;
                let key =
                    |(id, representative)| cliques.get(&representative).map_or(id, |clique| clique.swap(id));
                Ok(found.iter().map(|found| found.map(key)).collect())
            }
        }
    }

    fn ids_and_representatives(
        &self,
        view: View,
        terms: &[&[u8]],
        patterns: &[[Option<usize>; 3]],
    ) -> Result<Vec<Option<(Id, Id)>>> {
        // A bulk look-up skips the cache, from which it would evict the terms that queries use.
        let (mut found, caches) = (vec![None; terms.len()], terms.len() < TERMS_CACHED / 8);
        let mut wanted = BTreeMap::<usize, (Terms, Vec<usize>)>::new();
        for (position, &term) in terms.iter().enumerate() {
            if let Some(known) = caches.then(|| self.cache.ids(term)).flatten() {
                found[position] = known;
            } else {
                let (terms, positions) = wanted.entry(self.layout().partition_of(term)).or_default();
                terms.push(term);
                positions.push(position);
            }
        }
        let aliases_as = if patterns.is_empty() { None } else { self.aliases_as(view)? };
        let to_prefetch = |&[subject, predicate, object]: &[Option<usize>; 3], positions: &[usize]| {
            let (term, order) = subject.zip(Some(Order::BySubject)).or(object.zip(Some(Order::ByObject)))?;
            // A predicate that is new to this reader is too late for this query.
            let predicate = match predicate {
                Some(position) => Some(view.likely_key(found[position]?)),
                None => None,
            };
            Some((positions.binary_search(&term).ok()?, order, predicate))
        };
        let request = |(owner, (terms, positions)): (usize, (Terms, Vec<usize>))| {
            let patterns = patterns
                .iter()
                .take(PREFETCHED_PATTERNS_MAX)
                .filter_map(|it| to_prefetch(it, &positions))
                .collect();
            ((owner, Request::Ids(terms, Prefetch { view, aliases_as, patterns })), positions)
        };
        let (requests, positions): (Vec<_>, Vec<_>) = wanted.into_iter().map(request).unzip();
        for (positions, reply) in positions.into_iter().zip(self.ask(requests)?) {
            let (ids, prefetched) = expect_reply!(reply, Reply::Ids(ids, prefetched) => (ids, prefetched));
            prefetched.into_iter().for_each(|matches| self.cache.note_matches(view, matches));
            for (position, ids) in positions.into_iter().zip(ids) {
                found[position] = ids;
                if caches {
                    self.cache.note_ids(terms[position], ids);
                }
            }
        }
        Ok(found)
    }

    /// The representative of each of `ids`. Most terms are their own.
    pub fn representatives(&self, ids: &[Id]) -> Result<Vec<Id>> {
        let (asked, replies) = self.ask_owners(ids.to_vec(), Request::Representatives)?;
        let found = replies.flat_map(|reply| expect_reply!(reply, Reply::Representatives(ids) => ids));
        let found: hashbrown::HashMap<Id, Id> = asked.into_iter().zip(found).collect();
        Ok(ids.iter().map(|id| found[id]).collect())
    }

    /// As [`Shards::ask`], but it asks again until each owner is ready.
    pub fn ask(&self, requests: Vec<(usize, Request)>) -> Result<Vec<Reply>> {
        let searches = requests.iter().enumerate().filter(|(_, it)| matches!(it.1, Request::Labels(_)));
        let mut open = Vec::from_iter(searches.map(|(position, request)| (position, request.clone())));
        let mut replies = if requests.is_empty() { Vec::new() } else { self.shards.ask(requests)? };
        loop {
            open.retain(|(position, _)| matches!(replies[*position], Reply::Unready));
            if open.is_empty() {
                return Ok(replies);
            }
            let later = self.shards.ask(open.iter().map(|(_, request)| request.clone()).collect())?;
            open.iter().zip(later).for_each(|((position, _), reply)| replies[*position] = reply);
        }
    }

    pub(crate) fn ask_one(&self, partition: usize, request: Request) -> Result<Reply> {
        Ok(self.ask(vec![(partition, request)])?.remove(0))
    }

    /// Sends the same request to each of `partitions`.
    pub(crate) fn ask_each(&self, partitions: Vec<usize>, request: &Request) -> Result<Vec<Reply>> {
        self.ask(partitions.into_iter().map(|partition| (partition, request.clone())).collect())
    }

    /// Sends each distinct one of `ids` to its owner. Returns them in the order of the replies.
    pub(crate) fn ask_owners(
        &self,
        mut ids: Vec<Id>,
        request: impl Fn(Vec<Id>) -> Request,
    ) -> Result<(Vec<Id>, std::vec::IntoIter<Reply>)> {
        sort_by_owner(&mut ids);
        let groups = ids.chunk_by(|one, other| one.partition() == other.partition());
        let replies =
            self.ask(groups.map(|group| (group[0].partition(), request(group.to_vec()))).collect())?;
        Ok((ids, replies.into_iter()))
    }
}

/// Also removes repeats.
pub(crate) fn sort_by_owner(ids: &mut Vec<Id>) {
    let mut words = Vec::from_iter(ids.drain(..).map(|id| (id.partition() as u64) << Id::BITS | id.bits()));
    let mut spare = vec![0; words.len()];
    tessera_store::sort_words(&mut words, &mut spare);
    words.dedup();
    ids.extend(words.into_iter().map(Id::from_bits));
}
