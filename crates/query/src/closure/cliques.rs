//! The members of cliques, which may be millions.
//!
//! Only [`View::Expanded`] holds a clique whole. The canonical form needs two members of each, and finds them by
//! streaming through the others.

use std::mem;
use std::sync::Arc;

use hashbrown::HashMap;
use tessera_store::Id;

use super::cache::{Clique, FEW_TERMS_MAX, precedence};
use super::search::SearchBounds;
use crate::error::Result;
use crate::{Closure, Error, View};

/// Smaller cliques are remembered only if few were asked for: an export would meet too many.
const CACHED_MEMBERS_MIN: usize = 16;
/// What a member costs beside its text while its clique is fetched.
const MEMBER_BYTES: usize = 64;
/// Members that are only streamed are named so many at a time, and in so many bytes.
const STREAMED_MEMBERS: usize = 1 << 15;
const STREAMED_BYTES_MAX: usize = 4 << 20;

impl Closure {
    /// The members of the clique of each of `representatives`, that one first.
    pub fn members(&self, representatives: &[Id]) -> Result<Vec<Vec<Id>>> {
        self.members_within(representatives, self.clique_bytes_max)
    }

    /// What `view` needs of each clique. Fails if those that must be fetched whole are too large together.
    pub(super) fn cliques(
        &self,
        view: View,
        mut representatives: Vec<Id>,
        bytes_max: usize,
    ) -> Result<HashMap<Id, Arc<Clique>>> {
        let (cache, whole) = (&self.cache.cliques, view == View::Expanded);
        let mut cliques = HashMap::new();
        representatives.sort_unstable();
        representatives.dedup();
        representatives.retain(|&id| cache.get(id, whole).map(|it| cliques.insert(id, it)).is_none());
        if representatives.is_empty() {
            return Ok(cliques);
        }
        let fetched = match whole {
            true => self.whole_cliques(&representatives, bytes_max.min(self.clique_bytes_max))?,
            false => self.canonical_cliques(&representatives)?,
        };
        let few = representatives.len() <= FEW_TERMS_MAX;
        for (representative, (clique, members)) in representatives.into_iter().zip(fetched) {
            let clique = Arc::new(clique);
            if few || members >= CACHED_MEMBERS_MIN || self.layout().is_hub(representative) {
                cache.insert(whole, clique.clone());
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
    fn canonical_cliques(&self, representatives: &[Id]) -> Result<Vec<(Clique, usize)>> {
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
            let keys = |range: std::ops::Range<_>| members[range].iter().map(|&(_, id)| id).collect();
            let bytes_max = self.clique_bytes_max.min(STREAMED_BYTES_MAX);
            self.for_each_names(View::Stored, members.len(), bytes_max, keys, |range, names| {
                members[range].iter().for_each(|&(position, id)| take(position, id, names.one(id)));
                Ok(())
            })
        };
        let mut waiting = Vec::from_iter(representatives.iter().copied().enumerate());
        self.for_each_alias(representatives, |position, alias| {
            waiting.push((position, alias));
            if waiting.len() >= STREAMED_MEMBERS { name(mem::take(&mut waiting)) } else { Ok(()) }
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
        let asked = Vec::from_iter(
            (0..representatives.len()).filter(|&at| self.hub_size(representatives[at]) != Some(1)),
        );
        let patterns = asked.iter().map(|&at| [None, Some(Id::ALIAS_OF), Some(representatives[at])]);
        self.for_each_match(View::Stored, patterns, SearchBounds::NONE, |found| {
            found.into_iter().try_for_each(|(position, [alias, ..])| take(asked[position], alias))
        })
    }
}

fn too_large() -> Error {
    Error::OverLimit(
        "a clique has more members than fit the query's memory: count them, or work on an export".to_owned(),
    )
}
