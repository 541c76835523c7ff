//! A reader's cache of one version. Owners fill much of it ahead, by sending more than they were asked for.
//!
//! A term's partition holds both its text and its triples. So the owner that is asked for a constant's id also sends the
//! matches of the constant's patterns, and the owner that matches a term also sends its text. A small query then visits
//! each partition on its way once.
//!
//! What is cached is true of the version, whichever query it came for. Whatever is missing is asked for as usual, so
//! dropping something costs a round trip, and never changes an answer.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use quick_cache::Weighter;
use quick_cache::sync::Cache;
use tessera_rdf::{Kind, Terms};
use tessera_store::{Id, Layout};

use crate::request::counts::Aliases;
use crate::request::pattern::is_match;
use crate::request::search::{Prefetched, TERM_BYTES_MAX};
use crate::{Estimate, Pattern, View};

/// Work on more terms than this goes past the caches, from which it would only push those of small queries.
pub(crate) const FEW_TERMS_MAX: usize = 256;
/// Each cache stays under 7 MiB.
const PATTERNS_KEPT: usize = 1 << 12;
const TEXTS_KEPT: usize = 1 << 14;

pub(super) const TERMS_CACHED: usize = 1 << 15;

pub(super) struct VersionCache {
    pub layout: Layout,
    /// The id and the representative of terms that were asked for.
    pub ids: Cache<Vec<u8>, Option<(Id, Id)>>,
    pub cliques: CliqueCache,
    /// The sizes of hubs' cliques, which only all partitions together know.
    pub hub_sizes: OnceLock<BTreeMap<Id, u64>>,
    pub aliases: OnceLock<Aliases>,
    pub named_graphs: OnceLock<Vec<Id>>,
    pub estimates: Cache<Pattern, Estimate>,
    matches: Cache<(View, Pattern), Arc<[[Id; 3]]>>,
    /// Only of keys that stand for their own term and no other.
    texts: Cache<(View, Id), Arc<[u8]>>,
}

impl VersionCache {
    pub fn new(layout: Layout, cliques: &CliqueCache) -> Self {
        static VERSIONS: AtomicU64 = AtomicU64::new(1);
        Self {
            layout,
            ids: Cache::new(TERMS_CACHED),
            cliques: CliqueCache {
                cliques: cliques.cliques.clone(),
                version: VERSIONS.fetch_add(1, Relaxed),
            },
            hub_sizes: OnceLock::new(),
            aliases: OnceLock::new(),
            named_graphs: OnceLock::new(),
            estimates: Cache::new(TERMS_CACHED),
            matches: Cache::new(PATTERNS_KEPT),
            texts: Cache::new(TEXTS_KEPT),
        }
    }

    pub fn note_matches(&self, view: View, Prefetched { pattern, triples }: Prefetched) {
        self.matches.insert((view, pattern), triples.into());
    }

    /// All the matches of `pattern`, if they are known.
    pub fn matches(&self, view: View, pattern: Pattern) -> Option<Vec<[Id; 3]>> {
        let [subject, predicate, object] = pattern;
        let by_subject = subject.and_then(|_| self.matches.get(&(view, [subject, predicate, None])));
        let known =
            by_subject.or_else(|| object.and(self.matches.get(&(view, [None, predicate, object]))))?;
        Some(known.iter().copied().filter(|&triple| is_match(pattern, triple)).collect())
    }

    pub fn note_text(&self, view: View, key: Id, text: &[u8]) {
        if text.len() <= TERM_BYTES_MAX {
            self.texts.insert((view, key), text.into());
        }
    }

    /// The text of the one term that `key` stands for, if that is known.
    pub fn text(&self, view: View, key: Id) -> Option<Arc<[u8]>> {
        self.texts.get(&(view, key))
    }
}

/// Terms that are all the same thing, or those of them that a view needs; perhaps only one.
#[derive(Debug)]
pub(super) struct Clique {
    /// The representative first.
    pub ids: Vec<Id>,
    pub texts: Terms,
    /// The position of the least IRI, or else of the representative.
    pub canonical: usize,
}

/// The canonical member is the first in this order. It drops the closing bracket, which would put `<a>` after `<a1>`.
pub(super) fn precedence(text: &[u8]) -> (bool, &[u8]) {
    if Kind::of(text) == Kind::Iri { (false, &text[..text.len() - 1]) } else { (true, &[]) }
}

impl Clique {
    pub fn new<'a>(members: impl IntoIterator<Item = (Id, &'a [u8])>) -> Self {
        let mut texts = Terms::default();
        let ids = members.into_iter().inspect(|(_, text)| texts.push(text)).map(|(id, _)| id).collect();
        let canonical = (0..texts.len()).min_by_key(|&at| precedence(texts.get(at))).expect("a member");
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

/// Large cliques, and those of hubs, whose members only all partitions together know.
pub struct CliqueCache {
    cliques: Arc<Cache<Key, Arc<Clique>, ByBytes>>,
    version: u64,
}

/// A version, a representative, and whether the clique is whole.
type Key = (u64, Id, bool);

impl CliqueCache {
    /// A cache of at most `bytes`.
    pub fn new(bytes: u64) -> Self {
        // Few expected items mean few shards, each of which must fit a giant clique.
        Self { cliques: Arc::new(Cache::with_weighter(256, bytes, ByBytes)), version: 0 }
    }

    pub(super) fn get(&self, representative: Id, is_whole: bool) -> Option<Arc<Clique>> {
        self.cliques.get(&(self.version, representative, is_whole))
    }

    pub(super) fn insert(&self, is_whole: bool, clique: Arc<Clique>) {
        self.cliques.insert((self.version, clique.ids[0], is_whole), clique);
    }
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<Key, Arc<Clique>> for ByBytes {
    fn weight(&self, _: &Key, clique: &Arc<Clique>) -> u64 {
        (clique.texts.text_bytes() + clique.ids.len() * 16 + 256) as u64
    }
}
