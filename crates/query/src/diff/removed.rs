//! Counts the lines that the canonical form has lost.
//!
//! Given the [`Moves`], that takes ids alone. The engine has marked the triples that it retired, and the moves tell which cliques
//! have lost their canonical member, and with it all their lines. If the moves are too many, a [sample](super::sampled) decides.
//! After a rebuild the lines are [looked up by their text](MissingLines).

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use hashbrown::{HashMap, HashSet};
use tessera_store::{Entry, Id};

use super::changed::ChangedTriples;
use super::moves::{FROM, Moves, TO};
use super::patch::MissingLines;
use crate::closure::export::in_parallel;
use crate::closure::names::SAME_AS;
use crate::error::Result;
use crate::{Closure, Form, VersionPair, View};

/// What was removed is estimated once so many triples have been examined by their text, or so many by their ids.
const EXAMINED_BY_TEXT_MAX: usize = 200_000;
const EXAMINED_BY_ID_MAX: usize = 10_000_000;
pub(crate) const COUNTING_THREADS: usize = 4;

impl VersionPair<'_> {
    /// How many lines the canonical form has lost, and whether that number is only an estimate.
    pub(crate) fn removed(self, moves: Option<&Moves>) -> Result<(u64, bool)> {
        let Some(moves) = moves else {
            if self.same_ids {
                return self.removed_in_sample();
            }
            let (all, missing) =
                (ChangedTriples::all(self, Form::Canonical), MissingLines::new(self, Form::Canonical));
            return self.count(&all, EXAMINED_BY_TEXT_MAX, |triples| missing.count(triples));
        };
        let fates = Fates::of(moves, self.from.1, self.to.1)?;
        // The triples of a representative that has moved are all retired.
        let renamed =
            fates.of_cliques.iter().filter(|&(&it, fate)| fate.key() != Some(it) && !moves.has_moved(it));
        let candidates = ChangedTriples::retired_or_mentioning(self, renamed.map(|(&it, _)| it).collect());
        let (triples, is_estimate) =
            self.count(&candidates, EXAMINED_BY_ID_MAX, |it| fates.lost_among(it))?;
        Ok((triples + fates.lost_aliases, is_estimate))
    }

    /// Adds up the lines that are `lost` of the `candidates`, or of a sample.
    fn count(
        self,
        candidates: &ChangedTriples,
        examined_max: usize,
        lost: impl Fn(&[[Id; 3]]) -> Result<usize> + Sync,
    ) -> Result<(u64, bool)> {
        let ((partitions, threads), examined) =
            (candidates.partitions(COUNTING_THREADS), AtomicUsize::new(0));
        let stride = match candidates.are_all() {
            true => 1 + self.from.1.count(Form::Canonical)? as usize / partitions.len() / examined_max,
            false => 1,
        };
        let counts = in_parallel(&partitions, threads, |partition| {
            if examined.load(Relaxed) >= examined_max {
                return Ok(None);
            }
            let (mut lines, mut position) = (0, 0);
            candidates.for_each(partition, &mut |triples| {
                let sampled = triples.iter().zip(position..).filter(|(_, position)| position % stride == 0);
                let sample = Vec::from_iter(sampled.map(|(&triple, _)| triple));
                position += triples.len();
                examined.fetch_add(sample.len(), Relaxed);
                lines += stride * lost(&sample)?;
                Ok(())
            })?;
            Ok(Some(lines))
        })?;
        let counts = Vec::from_iter(counts.into_iter().flatten());
        let lines = counts.iter().sum::<usize>() * partitions.len() / counts.len().max(1);
        Ok((lines as u64, stride > 1 || counts.len() < partitions.len()))
    }
}

/// What has become of the canonical member of a clique.
#[derive(Clone, Copy)]
struct Fate {
    /// Its representative in the later version.
    representative: Id,
    is_still_canonical: bool,
}

impl Fate {
    /// The key of the lines that name it in the later version.
    fn key(self) -> Option<Id> {
        self.is_still_canonical.then_some(self.representative)
    }
}

struct Fates<'a> {
    later: &'a Closure,
    /// For the changed cliques of the earlier version.
    of_cliques: HashMap<Id, Fate>,
    /// The key of the earlier version's triples whose lines look like those of aliases.
    same_as: Option<Id>,
    /// How many lines `alias owl:sameAs canonical` are gone.
    lost_aliases: u64,
}

impl<'a> Fates<'a> {
    fn of(moves: &Moves, earlier: &Closure, later: &'a Closure) -> Result<Self> {
        let mut fates = Self { later, of_cliques: HashMap::new(), same_as: None, lost_aliases: 0 };
        // Cliques of new terms have no line to lose.
        let [before, after] = [FROM, TO].map(|side| {
            let cliques = moves.cliques[side].iter();
            let old = cliques.filter(|(id, it)| it.moved.iter().chain([*id]).any(|&it| moves.was_known(it)));
            moves.leading_parts(side, &Vec::from_iter(old.map(|(&id, _)| id)))
        });
        let (before, after) = (before?, after?);
        if before.is_empty() {
            return Ok(fates);
        }
        for (&representative, &part) in &before {
            let is_renamed = earlier.is_named_after(representative) && part[TO] != representative;
            let is_still_canonical = !is_renamed && after[&part[TO]] == part;
            fates.of_cliques.insert(representative, Fate { representative: part[TO], is_still_canonical });
            let clique = &moves.cliques[FROM][&representative];
            let together = match part[TO] == representative {
                true => clique.size - clique.moved.len() as u64,
                false => clique.moved.iter().filter(|&&it| moves.part_of(it, representative) == part).count()
                    as u64,
            };
            fates.lost_aliases += clique.size - if is_still_canonical { together } else { 1 };
        }
        fates.same_as = earlier.keys(View::Canonical, &[SAME_AS])?[0];

        // The upper layer may still say that a member which has left is the same, as that merges nothing.
        if let Some(same_as) = later.keys(View::Canonical, &[SAME_AS])?[0] {
            let link = |part: &[Id; 2]| {
                let former = fates.of_cliques.get(&part[FROM])?.key().filter(|&it| it != part[TO])?;
                Some(Entry::new(same_as, part[TO], former))
            };
            let links = Vec::from_iter(after.values().filter_map(link));
            fates.lost_aliases -= (links.len() - later.lacking(links)?.len()) as u64;
        }
        Ok(fates)
    }

    /// How many of `triples` have lost their lines. Each is retired, or has a term with another key.
    fn lost_among(&self, triples: &[[Id; 3]]) -> Result<usize> {
        let fate = |term: Id| {
            self.of_cliques
                .get(&term)
                .copied()
                .unwrap_or(Fate { representative: term, is_still_canonical: true })
        };
        let (mut lost, mut sought) = (0, Vec::new());
        for &triple @ [subject, predicate, object] in triples {
            let is_alias_now = Some(predicate) == self.same_as
                && subject != object
                && fate(object).key() == Some(fate(subject).representative);
            match triple.map(|term| fate(term).key()) {
                _ if is_alias_now => {}
                // Even with the same keys it may hold still: one layer can retire what the other then has.
                [Some(s), Some(p), Some(o)] => sought.push(Entry::new(p, s, o)),
                _ => lost += 1,
            }
        }
        let lacking = HashSet::<Entry>::from_iter(self.later.lacking(sought.iter().copied())?);
        Ok(lost + sought.iter().filter(|entry| lacking.contains(*entry)).count())
    }
}
