//! One version of a closure, and the batched look-ups of its terms.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
};

use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};
use tessera_rdf::Terms;
use tessera_store::{Entry, Id, Layout, Order, Partition, Span};

use crate::{
    CliqueCache, LocalShards, Reply, Request, Shards,
    error::Result,
    recent::{Prefetch, Recent, TERM_BYTES_MAX},
    shards::{LowerShards, expect_reply},
    statistics::Estimate,
};

const CLIQUE_CACHE_BYTES: u64 = 64 << 20;
const NAMES_BYTES_MAX: usize = 32 << 20;
const TERMS_CACHED: usize = 1 << 15;
/// A query with more constants than this is not a small one.
const PREFETCHED_PATTERNS_MAX: usize = 32;

/// A graph that can be read out of the stored triples. In each, a term has a *key*: the id under which its
/// triples are found.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum View {
    /// The closure itself. All members of a clique have its representative as their key.
    #[default]
    Expanded,
    /// The canonical form. A term's key is its id, but that a clique's canonical member and its
    /// representative have each other's.
    Canonical,
    /// The input, in its own terms. A term's key is its id.
    Asserted,
    /// What the engine sees: live triples between representatives, blank predicates included.
    /// A term's key is its representative, and a key is named by its own text.
    Stored,
}

impl View {
    /// The key of the term with this id and representative, unless it is a member of a clique in
    /// [`View::Canonical`].
    pub(crate) fn likely_key(self, (id, representative): (Id, Id)) -> Id {
        if self == Self::Asserted { id } else { representative }
    }
}

/// A reader of one version. Clones share what they have learnt, which stays true because versions never change.
#[derive(Clone)]
pub struct Closure {
    pub(crate) shards: Arc<dyn Shards>,
    pub(crate) memory: Arc<Memory>,
    /// How much of cliques it may fetch at once.
    pub(crate) clique_bytes_max: usize,
    /// How much of names a thread of an export may.
    pub(crate) names_bytes_max: usize,
}

pub(crate) struct Memory {
    layout: Layout,
    /// The id and the representative of terms that were asked for.
    ids: Cache<Vec<u8>, Option<(Id, Id)>>,
    pub cliques: CliqueCache,
    /// The sizes of hubs' cliques, which only all partitions together know.
    pub hub_sizes: OnceLock<BTreeMap<Id, u64>>,
    pub aliases: OnceLock<crate::totals::Aliases>,
    pub named_graphs: OnceLock<Vec<Id>>,
    pub estimates: Cache<[Option<Id>; 3], Estimate>,
    pub recent: Recent,
}

impl Closure {
    /// Reads the partitions behind `shards`.
    pub fn new(layout: Layout, shards: Arc<dyn Shards>) -> Self {
        Self::sharing(layout, shards, &CliqueCache::new(CLIQUE_CACHE_BYTES))
    }

    /// The same, remembering cliques in a cache that other versions use too.
    pub fn sharing(layout: Layout, shards: Arc<dyn Shards>, cliques: &CliqueCache) -> Self {
        let memory = Memory {
            layout,
            ids: Cache::new(TERMS_CACHED),
            cliques: cliques.share(),
            hub_sizes: OnceLock::new(),
            aliases: OnceLock::new(),
            named_graphs: OnceLock::new(),
            estimates: Cache::new(TERMS_CACHED),
            recent: Recent::new(),
        };
        Self {
            shards,
            memory: Arc::new(memory),
            clique_bytes_max: usize::MAX,
            names_bytes_max: NAMES_BYTES_MAX,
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

    /// What the version would be without its upper layer of rules. That has no lower layer in turn.
    #[must_use]
    pub fn lower_layer(&self) -> Self {
        Self::new(self.layout().clone(), Arc::new(LowerShards(self.shards.clone())))
    }

    /// The same reader, for a query that may use `memory_bytes`. A clique is held twice while it is fetched.
    pub(crate) fn within(&self, memory_bytes: usize) -> Self {
        Self { clique_bytes_max: memory_bytes / 2, ..self.clone() }
    }

    /// Where things lie.
    pub fn layout(&self) -> &Layout {
        &self.memory.layout
    }

    /// All, or `only` one.
    pub(crate) fn partitions(&self, only: Option<usize>) -> Vec<usize> {
        only.map_or_else(|| self.all_partitions(), |only| vec![only])
    }

    /// The key in `view` of each of `terms`, if the closure knows the term.
    pub fn keys(&self, view: View, terms: &[&[u8]]) -> Result<Vec<Option<Id>>> {
        self.keys_for(view, terms, &[])
    }

    /// [`Closure::keys`] of terms that are about to be used in `patterns`, in which each is given by its position.
    /// The owners of new terms send their [first matches](crate::recent) as well.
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
            View::Canonical => {
                let representatives = found.clone().filter_map(|found| Some(found?.1));
                let cliques =
                    self.cliques(view, representatives.filter(|id| id.is_resource()).collect(), usize::MAX)?;
                let key =
                    |(id, representative)| cliques.get(&representative).map_or(id, |clique| clique.swap(id));
                found.map(|found| found.map(key)).collect()
            }
        })
    }

    fn ids_and_representatives(
        &self,
        view: View,
        terms: &[&[u8]],
        patterns: &[[Option<usize>; 3]],
    ) -> Result<Vec<Option<(Id, Id)>>> {
        // So many would only push out those that queries use.
        let (mut found, caches) = (vec![None; terms.len()], terms.len() < TERMS_CACHED / 8);
        let mut wanted = BTreeMap::<usize, (Terms, Vec<usize>)>::new();
        for (position, &term) in terms.iter().enumerate() {
            if let Some(known) = caches.then(|| self.memory.ids.get(term)).flatten() {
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
            prefetched.into_iter().for_each(|matches| self.memory.recent.note_matches(view, matches));
            for (position, ids) in positions.into_iter().zip(ids) {
                found[position] = ids;
                if caches && terms[position].len() <= TERM_BYTES_MAX {
                    self.memory.ids.insert(terms[position].to_vec(), ids);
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

    /// Hands `take` the entries of `span` in one partition, live or not, in order and a page at a time.
    pub fn scan(
        &self,
        partition: usize,
        order: Order,
        mut span: Span,
        mut take: impl FnMut(Vec<Entry>) -> Result<()>,
    ) -> Result<()> {
        while !span.is_empty() {
            let reply = self.ask(vec![(partition, Request::Scan(order, span))])?.remove(0);
            let (entries, rest) = expect_reply!(reply, Reply::Scan(entries, rest) => (entries, rest));
            if entries.is_empty() {
                break;
            }
            take(entries)?;
            span = rest;
        }
        Ok(())
    }

    /// As [`Shards::ask`].
    pub fn ask(&self, requests: Vec<(usize, Request)>) -> Result<Vec<Reply>> {
        if requests.is_empty() { Ok(Vec::new()) } else { self.shards.ask(requests) }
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
    ids.sort_unstable_by_key(|id| (id.partition() as u64) << Id::BITS | id.bits());
    ids.dedup();
}
