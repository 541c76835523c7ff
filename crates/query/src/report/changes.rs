//! Sums up the difference between two versions for a report, without reading all their triples.
//!
//! Each owner counts its predicates, which takes time independent of the counts, and goes once through its
//! aliases for its largest cliques. Versions are compared by the text of terms, since a rebuild numbers them anew.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use tessera_api::{Changes, Clique, Contradictions, PredicateChange};
use tessera_store::Id;

use super::shortened;
use crate::closure::names::SAME_AS;
use crate::error::Result;
use crate::request::counts::VersionCounts;
use crate::request::expect_reply;
use crate::{Closure, Reply, Request, VersionPair, View};

const PREDICATES_NAMED: usize = 50;
const CLIQUES_NAMED: usize = 10;
/// The size in the other version of a clique that may be named is judged by this many of its members.
const MEMBERS_SAMPLED: usize = 256;

/// Growth is sudden if it is by this many members, and by a tenth.
const SUDDEN_MEMBERS_MIN: u64 = 10;

impl VersionCounts {
    /// The largest first, each as if its members were alone in the other version.
    fn cliques(&self) -> Vec<CliqueChange> {
        let sizes = |(&representative, aliases): (&Id, &u64)| CliqueChange {
            representative,
            members: aliases + 1,
            members_there: 1,
        };
        let mut cliques = Vec::from_iter(self.aliases.iter().map(sizes));
        cliques.sort_by_key(|clique| Reverse(clique.members));
        cliques
    }
}

/// A clique of one version, with the size of the largest clique that one of its members is in in the other.
#[derive(Clone, Copy)]
struct CliqueChange {
    representative: Id,
    members: u64,
    members_there: u64,
}

impl CliqueChange {
    fn excess(self) -> u64 {
        self.members.saturating_sub(self.members_there)
    }

    fn is_sudden(&self) -> bool {
        self.excess() >= SUDDEN_MEMBERS_MIN.max(self.members_there / 10)
    }
}

impl VersionPair<'_> {
    /// What a run's report says of the difference, but for the parts that need the rules.
    pub fn changes(self) -> Result<Changes> {
        let ((since, earlier), (_, later)) = (self.from, self.to);
        let (now, before) = (later.version_counts()?, earlier.version_counts()?);
        let triples_before = earlier.triples_by_predicate(&before)?;
        let mut predicates = compare(&triples_before, &later.triples_by_predicate(&now)?);
        let predicates_changed = predicates.len() as u64;
        predicates.truncate(PREDICATES_NAMED);
        let (removed, removed_is_estimate) = self.removed()?;

        let mut cliques = now.cliques();
        let largest = &cliques[..cliques.len().min(CLIQUES_NAMED)];
        let largest = later.measure_in((earlier, &before), largest, MEMBERS_SAMPLED)?;
        if triples_before.is_empty() {
            cliques.clear();
        }
        let mut cliques_before = before.cliques();
        if self.same_ids {
            // Nearly all have kept their representatives, and so need not be looked up by their text.
            for (cliques, other) in [(&mut cliques, &before), (&mut cliques_before, &now)] {
                for clique in cliques {
                    clique.members_there += other.aliases.get(&clique.representative).unwrap_or(&0);
                }
            }
        }
        let grown = later.most_larger_than_in((earlier, &before), cliques, CliqueChange::is_sudden)?;
        let split = earlier.most_larger_than_in((later, &now), cliques_before, |sizes| sizes.excess() > 0)?;
        let backwards = |it: Clique| Clique { members: it.members_before, members_before: it.members, ..it };
        Ok(Changes {
            since,
            removed,
            removed_is_estimate,
            predicates_changed,
            predicates,
            largest_cliques: later.name_cliques(&largest)?,
            grown_cliques: later.name_cliques(&grown)?,
            contradictions: later.contradictions(Some(earlier), Contradictions::EXAMPLES_MAX)?,
            split_cliques: earlier.name_cliques(&split)?.into_iter().map(backwards).collect(),
            ..Changes::default()
        })
    }
}

impl Closure {
    /// Those of `cliques` that are `notable` for being larger than in the `other` version, the most so first.
    fn most_larger_than_in(
        &self,
        other: (&Self, &VersionCounts),
        mut cliques: Vec<CliqueChange>,
        notable: fn(&CliqueChange) -> bool,
    ) -> Result<Vec<CliqueChange>> {
        cliques.retain(notable);
        // The representative alone clears nearly all cliques, so that few need a closer look.
        for (sampled, kept) in [(0, 10 * CLIQUES_NAMED), (MEMBERS_SAMPLED, CLIQUES_NAMED)] {
            cliques = self.measure_in(other, &cliques, sampled)?;
            cliques.retain(notable);
            cliques.sort_by_key(|clique| Reverse(clique.excess()));
            cliques.truncate(kept);
        }
        Ok(cliques)
    }

    fn version_counts(&self) -> Result<VersionCounts> {
        let mut whole = VersionCounts::default();
        for reply in self.ask_each(self.all_partitions(), &Request::VersionCounts)? {
            let part = expect_reply!(reply, Reply::VersionCounts(counts) => counts);
            for (sums, counts) in [(&mut whole.triples, part.triples), (&mut whole.aliases, part.aliases)] {
                for (id, count) in counts.into_iter().filter(|&(_, count)| count > 0) {
                    *sums.entry(id).or_default() += count;
                }
            }
        }
        Ok(whole)
    }

    /// As the canonical form has them, where each alias is an `owl:sameAs`.
    fn triples_by_predicate(&self, counts: &VersionCounts) -> Result<BTreeMap<String, u64>> {
        let predicates = counts.triples.keys().copied().filter(|&id| id != Id::ALIAS_OF);
        let (names, mut triples) = (self.names(View::Canonical, predicates.collect())?, BTreeMap::new());
        for (&id, count) in &counts.triples {
            let name = if id == Id::ALIAS_OF { SAME_AS } else { names.one(id) };
            *triples.entry(String::from_utf8_lossy(name).into_owned()).or_default() += count;
        }
        Ok(triples)
    }

    /// `cliques`, each with the largest size that its representative or `sampled` other members have in `other`.
    fn measure_in(
        &self,
        (other, counts): (&Self, &VersionCounts),
        cliques: &[CliqueChange],
        sampled: usize,
    ) -> Result<Vec<CliqueChange>> {
        let mut members: Vec<_> = cliques.iter().map(|clique| clique.representative).zip(0..).collect();
        if sampled > 0 {
            let patterns: Vec<_> =
                members.iter().map(|&(id, _)| [None, Some(Id::ALIAS_OF), Some(id)]).collect();
            for (aliases, clique) in
                self.triples(View::Stored, &patterns, Some(sampled))?.into_iter().zip(0..)
            {
                members.extend(aliases.into_iter().map(|[alias, ..]| (alias, clique)));
            }
        }
        let names = self.names(View::Stored, members.iter().map(|&(id, _)| id).collect())?;
        let texts: Vec<_> = members.iter().map(|&(id, _)| names.one(id)).collect();
        let keys = other.keys(View::Expanded, &texts)?;
        // Asking for the size of a hub's clique would fetch all its members. The counts have every one.
        let plain = keys.iter().flatten().copied().filter(|&key| !other.layout().is_hub(key));
        let sizes = other.sizes(View::Expanded, plain)?;
        let size = |key| counts.aliases.get(&key).map_or(sizes.of(key), |aliases| aliases + 1);
        let mut cliques = cliques.to_vec();
        for ((_, clique), key) in members.into_iter().zip(keys) {
            let CliqueChange { members_there, .. } = &mut cliques[clique];
            *members_there = key.map_or(1, size).max(*members_there);
        }
        Ok(cliques)
    }

    fn name_cliques(&self, cliques: &[CliqueChange]) -> Result<Vec<Clique>> {
        let names = self.names(View::Stored, cliques.iter().map(|clique| clique.representative).collect())?;
        let named = |&CliqueChange { representative, members, members_there }| Clique {
            member: shortened(&names.text(representative)),
            members,
            members_before: members_there,
        };
        Ok(cliques.iter().map(named).collect())
    }
}

/// The predicates whose counts differ, those that differ most first.
fn compare(before: &BTreeMap<String, u64>, now: &BTreeMap<String, u64>) -> Vec<PredicateChange> {
    let change = |predicate: &String| {
        let [before, triples] = [before, now].map(|counts| counts.get(predicate).copied().unwrap_or(0));
        PredicateChange { predicate: shortened(predicate), triples, added: triples as i64 - before as i64 }
    };
    let predicates = now.keys().chain(before.keys().filter(|predicate| !now.contains_key(*predicate)));
    let mut changes: Vec<_> = predicates.map(change).filter(|change| change.added != 0).collect();
    changes.sort_by_key(|change| Reverse(change.added.abs()));
    changes
}
