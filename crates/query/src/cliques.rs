//! The members of cliques, which may be millions.
//!
//! Only [`View::Expanded`] holds a clique whole. The canonical form needs two members of each, and finds them by
//! letting the others pass.

use std::{
    mem,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use hashbrown::HashMap;
use quick_cache::{Weighter, sync::Cache};
use tessera_rdf::{Kind, Terms};
use tessera_store::Id;

use crate::{
    Closure, Error, View,
    error::Result,
    recent::FEW_TERMS_MAX,
    search::{Slot, WAVE_ROWS},
};

/// Smaller cliques are remembered only if few were asked for: an export would meet too many.
const CACHED_MEMBERS_MIN: usize = 16;
/// What a member costs beside its text while its clique is fetched.
const MEMBER_BYTES: usize = 64;
/// Members that only pass are named so many at a time, and in so many bytes.
const PASSING_MEMBERS: usize = 1 << 15;
const PASSING_BYTES_MAX: usize = 4 << 20;

/// Terms that are all the same thing, or those of them that a view needs; perhaps only one.
#[derive(Debug)]
pub(crate) struct Clique {
    /// The representative first.
    ids: Vec<Id>,
    pub texts: Terms,
    /// The position of the least IRI, or else of the representative.
    pub canonical: usize,
}

/// The canonical member is the first in this order. It drops the closing bracket, which would put `<a>` after `<a1>`.
fn precedence(text: &[u8]) -> (bool, &[u8]) {
    if Kind::of(text) == Kind::Iri { (false, &text[..text.len() - 1]) } else { (true, &[]) }
}

impl Clique {
    fn new<'a>(members: impl IntoIterator<Item = (Id, &'a [u8])>) -> Self {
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

    /// A cache for one more version, which shares the memory with the others.
    pub(crate) fn share(&self) -> Self {
        static VERSIONS: AtomicU64 = AtomicU64::new(1);
        Self { cliques: self.cliques.clone(), version: VERSIONS.fetch_add(1, Relaxed) }
    }
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<Key, Arc<Clique>> for ByBytes {
    fn weight(&self, _: &Key, clique: &Arc<Clique>) -> u64 {
        (clique.texts.text_bytes() + clique.ids.len() * 16 + 256) as u64
    }
}

impl Closure {
    /// The members of the clique of each of `representatives`, that one first.
    pub fn members(&self, representatives: &[Id]) -> Result<Vec<Vec<Id>>> {
        self.members_within(representatives, self.clique_bytes_max)
    }

    /// What `view` needs of each clique. Fails if those that must be fetched whole are too large together.
    pub(crate) fn cliques(
        &self,
        view: View,
        mut representatives: Vec<Id>,
        bytes_max: usize,
    ) -> Result<HashMap<Id, Arc<Clique>>> {
        let (CliqueCache { cliques: cache, version }, whole) = (&self.memory.cliques, view == View::Expanded);
        let mut cliques = HashMap::new();
        representatives.sort_unstable();
        representatives.dedup();
        representatives
            .retain(|&id| cache.get(&(*version, id, whole)).map(|it| cliques.insert(id, it)).is_none());
        if representatives.is_empty() {
            return Ok(cliques);
        }
        let fetched = match whole {
            true => self.whole_cliques(&representatives, bytes_max.min(self.clique_bytes_max))?,
            false => self.abridged_cliques(&representatives)?,
        };
        let few = representatives.len() <= FEW_TERMS_MAX;
        for (representative, (clique, members)) in representatives.into_iter().zip(fetched) {
            let clique = Arc::new(clique);
            if few || members >= CACHED_MEMBERS_MIN || self.layout().is_hub(representative) {
                cache.insert((*version, representative, whole), clique.clone());
            }
            cliques.insert(representative, clique);
        }
        Ok(cliques)
    }

    /// Each with its number of members.
    fn whole_cliques(&self, representatives: &[Id], bytes_max: usize) -> Result<Vec<(Clique, usize)>> {
        let members = self.members_within(representatives, bytes_max)?;
        let names = self.names_within(View::Stored, members.concat(), bytes_max)?.ok_or_else(too_large)?;
        let clique = |ids: Vec<Id>| (Clique::new(ids.iter().map(|&id| (id, names.one(id)))), ids.len());
        Ok(members.into_iter().map(clique).collect())
    }

    /// The representative and the canonical member of each, and its number of members.
    fn abridged_cliques(&self, representatives: &[Id]) -> Result<Vec<(Clique, usize)>> {
        let mut cliques: Vec<(Clique, usize)> = Vec::new();
        self.for_each_member(representatives, |position, id, text| {
            let Some((clique, members)) = cliques.get_mut(position) else {
                return cliques.push((Clique::new([(id, text)]), 1));
            };
            *members += 1;
            if precedence(text) < precedence(clique.texts.get(clique.canonical)) {
                *clique = Clique::new([(clique.ids[0], clique.texts.get(0)), (id, text)]);
            }
        })?;
        Ok(cliques)
    }

    /// Hands `take` the position of a clique, a member and its text: first all `representatives`, then the others.
    pub(crate) fn for_each_member(
        &self,
        representatives: &[Id],
        mut take: impl FnMut(usize, Id, &[u8]),
    ) -> Result<()> {
        let mut name = |members: Vec<(usize, Id)>| {
            let keys = |stretch: std::ops::Range<_>| members[stretch].iter().map(|&(_, id)| id).collect();
            let bytes_max = self.clique_bytes_max.min(PASSING_BYTES_MAX);
            self.name_in_stretches(View::Stored, members.len(), bytes_max, keys, |stretch, names| {
                members[stretch].iter().for_each(|&(position, id)| take(position, id, names.one(id)));
                Ok(())
            })
        };
        let mut waiting = Vec::from_iter(representatives.iter().copied().enumerate());
        self.for_each_alias(representatives, |position, alias| {
            waiting.push((position, alias));
            if waiting.len() >= PASSING_MEMBERS { name(mem::take(&mut waiting)) } else { Ok(()) }
        })?;
        name(waiting)
    }

    fn members_within(&self, representatives: &[Id], bytes_max: usize) -> Result<Vec<Vec<Id>>> {
        let mut members: Vec<_> = representatives.iter().map(|&id| vec![id]).collect();
        let mut room = bytes_max / MEMBER_BYTES;
        self.for_each_alias(representatives, |position, alias| {
            room = room.checked_sub(1).ok_or_else(too_large)?;
            members[position].push(alias);
            Ok(())
        })?;
        Ok(members)
    }

    fn for_each_alias(
        &self,
        representatives: &[Id],
        mut take: impl FnMut(usize, Id) -> Result<()>,
    ) -> Result<()> {
        let aliases = [Slot::Variable(0), Slot::Constant(Id::ALIAS_OF), Slot::Variable(1)];
        let asked = Vec::from_iter(
            (0..representatives.len()).filter(|&at| self.hub_size(representatives[at]) != Some(1)),
        );
        let seeds = asked.iter().map(|&at| vec![None, Some(representatives[at])]).collect();
        self.search(self.search_for(View::Stored, vec![aliases])?, seeds, WAVE_ROWS, &mut |found| {
            let mut bindings = found.into_iter().map(|found| found.binding);
            bindings.try_for_each(|it| take(asked[it.seed], it.ids[0].expect("a match binds every variable")))
        })
    }
}

fn too_large() -> Error {
    Error::OverLimit(
        "a clique has more members than fit the query's memory: count them, or work on an export".to_owned(),
    )
}
