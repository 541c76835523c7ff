//! How the cliques of two versions with the same ids differ, at a cost that follows the difference and not the cliques' sizes.
//!
//! A term has *moved* if it has another representative. The engine has recorded each move as a new or retired triple of
//! [`Id::ALIAS_OF`], so the segments that the versions do not share list them all. The terms with the same two representatives
//! make a [`Part`]. Every clique of either version is a union of parts, and only the part that has not moved is not listed.

use hashbrown::{HashMap, HashSet};
use parking_lot::Mutex;
use tessera_store::{Id, Span};

use crate::closure::export::in_parallel;
use crate::error::Result;
use crate::request::expect_reply;
use crate::{Closure, Reply, Request, VersionPair, View};

/// What a moved term takes in all the tables here, at most.
const MOVE_BYTES: usize = 256;
/// So many aliases of a clique are read, one step after another, to find a member that comes before all that have moved.
const ALIASES_READ: [usize; 4] = [8, 64, 512, 4096];
const TERMS_AT_ONCE: usize = 1 << 16;

/// The two versions, as positions in a [`Part`].
pub(crate) const FROM: usize = 0;
pub(crate) const TO: usize = 1;

/// The representative of some terms in each version.
pub(crate) type Part = [Id; 2];

/// A clique of one version, which may be a single term, that has other members or another representative in the other.
#[derive(Default)]
pub(crate) struct ChangedClique {
    /// How many members it has.
    pub size: u64,
    /// Those of them that have moved.
    pub moved: Vec<Id>,
    /// The size of the largest clique that one of them is in, in the other version.
    pub size_there: u64,
}

pub(crate) struct Moves<'a> {
    closures: [&'a Closure; 2],
    parts: HashMap<Id, Part>,
    /// Those of each version, by their representatives.
    pub cliques: [HashMap<Id, ChangedClique>; 2],
    /// How many terms each partition of the version to start from has, if any term has moved.
    term_counts: Vec<u32>,
}

impl<'a> Moves<'a> {
    /// `None` if the ids differ, or too many terms have moved to hold them.
    pub fn find(VersionPair { from, to, same_ids }: VersionPair<'a>, threads: usize) -> Result<Option<Self>> {
        let parts = Mutex::new(same_ids.then(HashMap::<Id, Part>::new));
        for (side, (_, here), (other, _)) in [(FROM, from, to), (TO, to, from)] {
            let (partitions, threads) = here.compared_with(other, threads);
            in_parallel(&partitions, threads, |partition| {
                if parts.lock().is_none() {
                    return Ok(());
                }
                here.beyond(other, partition, Span::predicate(Id::ALIAS_OF), &mut |aliases| {
                    parts.lock().take_if(|parts| {
                        for &[alias, _, representative] in aliases {
                            parts.entry(alias).or_insert([alias; 2])[side] = representative;
                        }
                        parts.len() > here.held_bytes_max / MOVE_BYTES
                    });
                    Ok(())
                })
            })?;
        }
        let Some(parts) = parts.into_inner() else { return Ok(None) };
        let (cliques, term_counts) = Default::default();
        let mut moves = Self { closures: [from.1, to.1], parts, cliques, term_counts };
        if !moves.parts.is_empty() {
            moves.measure()?;
        }
        Ok(Some(moves))
    }

    /// Lists the changed cliques, with their sizes.
    fn measure(&mut self) -> Result<()> {
        let earlier = self.closures[FROM];
        let replies = earlier.ask_each(earlier.all_partitions(), &Request::TermCount)?.into_iter();
        self.term_counts = replies.map(|reply| expect_reply!(reply, Reply::TermCount(it) => it)).collect();
        for (&term, part) in &self.parts {
            for (cliques, representative) in self.cliques.iter_mut().zip(*part) {
                cliques.entry(representative).or_default().moved.push(term);
            }
        }
        let representatives = self.cliques.iter().flat_map(HashMap::keys).copied();
        let mut staying = Vec::from_iter(representatives.filter(|&it| !self.has_moved(it)));
        staying.sort_unstable();
        staying.dedup();
        let old = Vec::from_iter(staying.iter().copied().filter(|&it| self.was_known(it)));
        let sizes = earlier.counted_sizes(&old)?;
        for &representative in &staying {
            let left = self.cliques[FROM].entry(representative).or_default().moved.len() as u64;
            let stayed = sizes.get(&representative).map_or(1, |size| size - left);
            self.cliques.iter_mut().for_each(|it| it.entry(representative).or_default().size = stayed);
        }
        self.cliques.iter_mut().flat_map(HashMap::values_mut).for_each(|it| it.size += it.moved.len() as u64);
        let stayed = staying.into_iter().map(|it| [it; 2]);
        for part in HashSet::<Part>::from_iter(self.parts.values().copied().chain(stayed)) {
            let [before, after] = [FROM, TO].map(|side| self.cliques[side][&part[side]].size);
            for (side, size) in [(FROM, after), (TO, before)] {
                self.cliques[side].entry(part[side]).and_modify(|it| it.size_there = it.size_there.max(size));
            }
        }
        Ok(())
    }

    pub fn has_moved(&self, term: Id) -> bool {
        self.parts.contains_key(&term)
    }

    /// Whether the version to start from has a term of a changed clique.
    pub fn was_known(&self, term: Id) -> bool {
        term.sequence() < self.term_counts[term.partition()]
    }

    /// The part of a `member` of the clique of `representative`.
    pub fn part_of(&self, member: Id, representative: Id) -> Part {
        self.parts.get(&member).copied().unwrap_or([representative; 2])
    }

    /// For each of some changed cliques of one version, the part that has its canonical member.
    pub fn leading_parts(&self, side: usize, representatives: &[Id]) -> Result<HashMap<Id, Part>> {
        let (closure, cliques) = (self.closures[side], &self.cliques[side]);
        let own_part = |representative| self.part_of(representative, representative);
        let mut leading = HashMap::from_iter(representatives.iter().map(|&it| (it, own_part(it))));
        // A clique with an IRI has one as its representative, so the canonical member is of the representative's kind.
        let rivals =
            |it: Id| cliques[&it].moved.iter().copied().filter(move |member| member.kind() == it.kind());
        let is_open = |&it: &Id| {
            !closure.is_named_after(it) && rivals(it).any(|member| self.parts[&member] != own_part(it))
        };
        let open = Vec::from_iter(representatives.iter().copied().filter(is_open));
        let mut contests = Vec::from_iter(open.into_iter().map(|it| (it, Vec::from_iter(rivals(it)))));
        for aliases_max in ALIASES_READ {
            let is_partly_listed = |it: Id| cliques[&it].size > cliques[&it].moved.len() as u64 + 1;
            for contests in contests.chunks_mut(TERMS_AT_ONCE / aliases_max) {
                let mut partly = Vec::from_iter(contests.iter_mut().filter(|it| is_partly_listed(it.0)));
                let patterns = Vec::from_iter(partly.iter().map(|it| [None, Some(Id::ALIAS_OF), Some(it.0)]));
                let aliases = closure.triples(View::Stored, &patterns, Some(aliases_max))?;
                for ((_, members), aliases) in partly.iter_mut().zip(aliases) {
                    members.extend(aliases.iter().map(|it| it[0]).filter(|&it| !self.has_moved(it)));
                }
                closure.keep_first_members(contests)?;
            }
            // Once a member that stayed comes before all that moved, it does not matter which is the very first.
            contests.retain(|&(representative, ref first)| {
                leading.insert(representative, self.part_of(first[0], representative));
                self.has_moved(first[0])
                    && is_partly_listed(representative)
                    && cliques[&representative].size - 1 > aliases_max as u64
            });
        }
        for (representative, _) in contests {
            let canonical = closure.canonical_member(representative)?;
            leading.insert(representative, self.part_of(canonical, representative));
        }
        Ok(leading)
    }
}

impl Closure {
    /// Whether a clique is named after its `representative`, whatever its other members.
    pub(super) fn is_named_after(&self, representative: Id) -> bool {
        !self.orders_blank_nodes() && representative.kind() != tessera_rdf::Kind::Iri
    }

    /// The size of the clique of each of `representatives`. This goes through no other cliques.
    fn counted_sizes(&self, representatives: &[Id]) -> Result<HashMap<Id, u64>> {
        let mut sizes = HashMap::new();
        for some in representatives.chunks(TERMS_AT_ONCE) {
            let (asked, replies) = self.ask_owners(some.to_vec(), Request::CountedSizes)?;
            let counted = replies.flat_map(|reply| expect_reply!(reply, Reply::Sizes(sizes) => sizes));
            sizes.extend(asked.into_iter().zip(counted));
        }
        for (hub, size) in sizes.iter_mut().filter(|(id, _)| self.layout().is_hub(**id)) {
            *size = self.hub_sizes()?[hub];
        }
        Ok(sizes)
    }

    /// Of each representative and some of its members, leaves as its only member the one that would be canonical.
    fn keep_first_members(&self, contests: &mut [(Id, Vec<Id>)]) -> Result<()> {
        let (mut ids, mut positions) = (Vec::new(), Vec::new());
        for (position, (representative, members)) in contests.iter_mut().enumerate() {
            ids.extend([*representative].into_iter().chain(members.drain(..)));
            positions.resize(ids.len(), position);
        }
        let mut first = Vec::new();
        self.for_each_texts(View::Stored, &ids, |range, texts| {
            for (at, &text) in range.zip(texts) {
                let members = &mut contests[positions[at]].1;
                if members.is_empty() || self.precedence(text) < self.precedence(&first) {
                    *members = vec![ids[at]];
                    text.clone_into(&mut first);
                }
            }
            Ok(())
        })
    }
}
