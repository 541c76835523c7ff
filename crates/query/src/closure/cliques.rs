//! The members of cliques, which may be millions.
//!
//! Only [`View::Expanded`] holds a clique whole, and an export only if it fits. The canonical form needs two members of each, and
//! finds them by streaming through the others.

use std::mem;
use std::sync::Arc;

use hashbrown::HashMap;
use tessera_rdf::Kind;
use tessera_store::Id;

use super::cache::{Clique, FEW_TERMS_MAX};
use super::search::SearchBounds;
use crate::error::Result;
use crate::{Closure, Error, View};

/// Smaller cliques are remembered only if few were asked for: an export would meet too many.
const CACHED_MEMBERS_MIN: usize = 16;
/// What a member costs beside its text while its clique is fetched.
const MEMBER_BYTES: usize = 64;
/// Members that are only streamed are named at most so many at a time.
const STREAMED_MEMBERS: usize = 1 << 15;
/// Two members of each clique of one triple are never too much.
const CLIQUES_OF_A_TRIPLE: usize = 3;

impl Closure {
    /// The members of the clique of each of `representatives`, that one first.
    pub fn members(&self, representatives: &[Id]) -> Result<Vec<Vec<Id>>> {
        self.members_within(representatives, self.clique_bytes_max)
    }

    /// The canonical member is the first in this order. It drops the closing bracket, which would put `<a>` after `<a1>`.
    /// Only the texts count, so every way to a closure gives it the same canonical form.
    pub(crate) fn precedence<'a>(&self, text: &'a [u8]) -> (bool, &'a [u8]) {
        match Kind::of(text) {
            Kind::Iri => (false, &text[..text.len() - 1]),
            _ => (true, if self.orders_blank_nodes { text } else { &[] }),
        }
    }

    /// The canonical member of the clique of `representative`.
    pub(crate) fn canonical_member(&self, representative: Id) -> Result<Id> {
        Ok(self.cliques(View::Canonical, vec![representative], usize::MAX)?[&representative]
            .swap(representative))
    }

    /// What `view` needs of each clique. Fails if those that must be fetched are too large together.
    pub(super) fn cliques(
        &self,
        view: View,
        mut representatives: Vec<Id>,
        bytes_max: usize,
    ) -> Result<HashMap<Id, Arc<Clique>>> {
        let (cache, whole) = (&self.cache, view == View::Expanded);
        let mut cliques = HashMap::new();
        representatives.sort_unstable();
        representatives.dedup();
        representatives.retain(|&id| cache.clique(id, whole).map(|it| cliques.insert(id, it)).is_none());
        if representatives.is_empty() {
            return Ok(cliques);
        }
        let bytes_max = bytes_max.min(self.clique_bytes_max);
        let fetched = match whole {
            true => self.whole_cliques(&representatives, bytes_max)?,
            false => self.canonical_cliques(&representatives, bytes_max)?,
        };
        let few = representatives.len() <= FEW_TERMS_MAX;
        for (representative, (clique, members)) in representatives.into_iter().zip(fetched) {
            let clique = Arc::new(clique);
            if few || members >= CACHED_MEMBERS_MIN || self.layout().is_hub(representative) {
                cache.note_clique(whole, clique.clone());
            }
            cliques.insert(representative, clique);
        }
        Ok(cliques)
    }

    /// Each with its number of members.
    fn whole_cliques(&self, representatives: &[Id], bytes_max: usize) -> Result<Vec<(Clique, usize)>> {
        let members = self.members_within(representatives, bytes_max)?;
        let names = self.names_within(View::Stored, members.concat(), bytes_max)?.ok_or_else(too_large)?;
        let clique = |ids: Vec<Id>| (Clique::new(self, ids.iter().map(|&id| (id, names.one(id)))), ids.len());
        Ok(members.into_iter().map(clique).collect())
    }

    /// The representative and the canonical member of each, and its number of members.
    fn canonical_cliques(&self, representatives: &[Id], bytes_max: usize) -> Result<Vec<(Clique, usize)>> {
        let (mut cliques, mut bytes) = (Vec::<(Clique, usize)>::new(), 0);
        self.for_each_members(representatives, |members, texts| {
            for (&(position, id), &text) in members.iter().zip(texts) {
                let Some((clique, members)) = cliques.get_mut(position) else {
                    bytes += text.len();
                    cliques.push((Clique::new(self, [(id, text)]), 1));
                    continue;
                };
                *members += 1;
                if self.precedence(text) < self.precedence(clique.texts.get(clique.canonical)) {
                    let better = Clique::new(self, [(clique.ids[0], clique.texts.get(0)), (id, text)]);
                    bytes = bytes + better.texts.text_bytes() - clique.texts.text_bytes();
                    *clique = better;
                }
            }
            let fits = bytes / 2 <= bytes_max || representatives.len() <= CLIQUES_OF_A_TRIPLE;
            if fits { Ok(()) } else { Err(too_large()) }
        })?;
        Ok(cliques)
    }

    /// Hands `take` all the terms that `key` stands for in [`View::Expanded`], some at a time.
    pub(crate) fn for_each_portion(
        &self,
        key: Id,
        mut take: impl FnMut(&[&[u8]]) -> Result<()>,
    ) -> Result<()> {
        self.for_each_members(&[key], |_, texts| take(texts))
    }

    /// Hands `take` some members at a time, each after the position of its clique, and their texts: first all `representatives`,
    /// then the others.
    pub fn for_each_members(
        &self,
        representatives: &[Id],
        mut take: impl FnMut(&[(usize, Id)], &[&[u8]]) -> Result<()>,
    ) -> Result<()> {
        let mut name = |members: Vec<(usize, Id)>| {
            let ids = Vec::from_iter(members.iter().map(|&(_, id)| id));
            self.for_each_texts(View::Stored, &ids, |range, texts| take(&members[range], texts))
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
        // Those of a hub come in an order that depends on what else was asked for.
        members.iter_mut().for_each(|members| members[1..].sort_unstable());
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

pub(super) fn too_large() -> Error {
    Error::OverLimit(
        "a clique has more members than fit the query's memory: count them, or work on an export".to_owned(),
    )
}
