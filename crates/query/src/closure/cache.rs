//! A reader's cache of one version. Owners fill much of it ahead, by sending more than they were asked for.
//!
//! A term's partition holds both its text and its triples. So the owner that is asked for a constant's id also sends the
//! matches of the constant's patterns, and the owner that matches a term also sends its text. A small query then visits
//! each partition on its way once.
//!
//! What is cached is true of the version, whichever query it came for. Whatever is missing is asked for as usual, so
//! dropping something costs a round trip, and never changes an answer or its order. All versions have their entries in the same [`Caches`], so it
//! makes no difference to the memory how many are kept.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use quick_cache::sync::Cache;
use quick_cache::{Equivalent, Weighter};
use tessera_rdf::Terms;
use tessera_store::{Id, Layout};

use crate::request::counts::{Aliases, CliqueRanges};
use crate::request::search::{Prefetched, TERM_BYTES_MAX};
use crate::{Estimate, Pattern, View};

/// Work on more terms than this goes past the caches, from which it would only push those of small queries.
pub(crate) const FEW_TERMS_MAX: usize = 256;
/// Each cache stays under 7 MiB.
const PATTERNS_KEPT: usize = 1 << 12;
const TEXTS_KEPT: usize = 1 << 14;

pub(super) const TERMS_CACHED: usize = 1 << 15;

/// What readers remember of any number of versions. Each key begins with the number of a `VersionCache`.
#[derive(Clone)]
pub struct Caches(Arc<Entries>);

type TermKey = (u64, Vec<u8>);
type PatternKey = (u64, View, Pattern);

struct Entries {
    /// The id and the representative of terms that were asked for.
    ids: Cache<TermKey, Option<(Id, Id)>>,
    estimates: Cache<(u64, Pattern), Estimate>,
    /// `None` where they are many.
    matches: Cache<PatternKey, Option<Arc<[[Id; 3]]>>>,
    /// Only of keys that stand for their own term and no other.
    texts: Cache<(u64, View, Id), Arc<[u8]>>,
    /// Large cliques, and those of hubs, whose members only all partitions together know.
    cliques: Cache<CliqueKey, Arc<Clique>, ByBytes>,
}

impl Caches {
    /// They take about 30 MiB at most, and `clique_bytes` more for cliques.
    pub fn new(clique_bytes: u64) -> Self {
        Self(Arc::new(Entries {
            ids: Cache::new(TERMS_CACHED),
            estimates: Cache::new(TERMS_CACHED),
            matches: Cache::new(PATTERNS_KEPT),
            texts: Cache::new(TEXTS_KEPT),
            // Few expected items mean few shards, each of which must fit a giant clique.
            cliques: Cache::with_weighter(256, clique_bytes, ByBytes),
        }))
    }
}

pub(super) struct VersionCache {
    pub layout: Layout,
    /// The sizes of hubs' cliques, which only all partitions together know.
    pub hub_sizes: OnceLock<BTreeMap<Id, u64>>,
    pub aliases: OnceLock<(Aliases, CliqueRanges)>,
    pub named_graphs: OnceLock<Vec<Id>>,
    number: u64,
    all: Arc<Entries>,
}

impl VersionCache {
    pub fn new(layout: Layout, caches: &Caches) -> Self {
        static VERSIONS: AtomicU64 = AtomicU64::new(1);
        let (hub_sizes, aliases, named_graphs) = Default::default();
        let (number, all) = (VERSIONS.fetch_add(1, Relaxed), caches.0.clone());
        Self { layout, hub_sizes, aliases, named_graphs, number, all }
    }

    pub fn note_ids(&self, term: &[u8], ids: Option<(Id, Id)>) {
        if term.len() <= TERM_BYTES_MAX {
            self.all.ids.insert((self.number, term.to_vec()), ids);
        }
    }

    /// The id and the representative of `term`, or that it has none, if that is known.
    pub fn ids(&self, term: &[u8]) -> Option<Option<(Id, Id)>> {
        self.all.ids.get(&BorrowedTerm(self.number, term))
    }

    pub fn note_estimate(&self, pattern: Pattern, estimate: Estimate) {
        self.all.estimates.insert((self.number, pattern), estimate);
    }

    pub fn estimate(&self, pattern: Pattern) -> Option<Estimate> {
        self.all.estimates.get(&(self.number, pattern))
    }

    pub fn note_matches(&self, view: View, Prefetched { pattern, triples }: Prefetched) {
        self.all.matches.insert((self.number, view, pattern), triples.map(Arc::from));
    }

    /// What an owner has said of `pattern`, if that is known.
    pub fn matches(&self, view: View, pattern: Pattern) -> Option<Option<Arc<[[Id; 3]]>>> {
        self.all.matches.get(&(self.number, view, pattern))
    }

    pub fn note_text(&self, view: View, key: Id, text: &[u8]) {
        if text.len() <= TERM_BYTES_MAX {
            self.all.texts.insert((self.number, view, key), text.into());
        }
    }

    /// The text of the one term that `key` stands for, if that is known.
    pub fn text(&self, view: View, key: Id) -> Option<Arc<[u8]>> {
        self.all.texts.get(&(self.number, view, key))
    }

    pub fn note_clique(&self, is_whole: bool, clique: Arc<Clique>) {
        self.all.cliques.insert((self.number, clique.ids[0], is_whole), clique);
    }

    pub fn clique(&self, representative: Id, is_whole: bool) -> Option<Arc<Clique>> {
        self.all.cliques.get(&(self.number, representative, is_whole))
    }
}

impl Drop for VersionCache {
    fn drop(&mut self) {
        self.all.ids.retain(|key, _| key.0 != self.number);
        self.all.estimates.retain(|key, _| key.0 != self.number);
        self.all.matches.retain(|key, _| key.0 != self.number);
        self.all.texts.retain(|key, _| key.0 != self.number);
        self.all.cliques.retain(|key, _| key.0 != self.number);
    }
}

/// It has the hash of the key that it stands for.
#[derive(Hash)]
struct BorrowedTerm<'a>(u64, &'a [u8]);

impl Equivalent<TermKey> for BorrowedTerm<'_> {
    fn equivalent(&self, (number, term): &TermKey) -> bool {
        self.0 == *number && self.1 == term
    }
}

/// Terms that are all the same thing, or those of them that a view needs; perhaps only one.
#[derive(Debug)]
pub(super) struct Clique {
    /// The representative first.
    pub ids: Vec<Id>,
    pub texts: Terms,
    /// The position of the canonical member.
    pub canonical: usize,
}

impl Clique {
    pub fn new<'a>(closure: &super::Closure, members: impl IntoIterator<Item = (Id, &'a [u8])>) -> Self {
        let mut texts = Terms::default();
        let ids = members.into_iter().inspect(|(_, text)| texts.push(text)).map(|(id, _)| id).collect();
        let canonical =
            (0..texts.len()).min_by_key(|&at| closure.precedence(texts.get(at))).expect("a member");
        Self { ids, texts, canonical }
    }

    /// The key of the member `id` in [`View::Canonical`].
    pub fn swap(&self, id: Id) -> Id {
        self.swapped_position(id).map_or(id, |position| self.ids[position])
    }

    pub fn swapped_position(&self, id: Id) -> Option<usize> {
        if id == self.ids[0] { Some(self.canonical) } else { (id == self.ids[self.canonical]).then_some(0) }
    }
}

/// A version, a representative, and whether the clique is whole.
type CliqueKey = (u64, Id, bool);

#[derive(Clone)]
struct ByBytes;

impl Weighter<CliqueKey, Arc<Clique>> for ByBytes {
    fn weight(&self, _: &CliqueKey, clique: &Arc<Clique>) -> u64 {
        (clique.texts.text_bytes() + clique.ids.len() * 16 + 256) as u64
    }
}

#[test]
fn versions_share_their_room_and_none_of_their_entries() {
    let caches = Caches::new(1 << 20);
    let versions =
        [0, 1, 2].map(|number| (Id::from_bits(number), VersionCache::new(Layout::new(1), &caches)));
    let terms = Vec::from_iter((0..TERMS_CACHED).map(|n| n.to_string().into_bytes()));
    for (id, version) in &versions {
        assert_eq!(version.ids(&terms[0]), None);
        terms.iter().for_each(|term| version.note_ids(term, Some((*id, *id))));
    }
    let mut known = 0;
    for (id, version) in &versions {
        let ids = terms.iter().filter_map(|term| version.ids(term));
        known += ids.inspect(|ids| assert_eq!(*ids, Some((*id, *id)))).count();
    }
    assert!((TERMS_CACHED / 2..TERMS_CACHED * 3 / 2).contains(&known), "{known}");
    drop(versions);
    assert!(caches.0.ids.is_empty());
}
