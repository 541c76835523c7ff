//! Sums up the difference between two versions for a report, without reading all their triples.
//!
//! Each owner counts its predicates, which takes time independent of the counts, and goes once through its
//! aliases for its largest cliques. Versions are compared by the text of terms, since a rebuild numbers them anew.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use tessera_api::{Changes, Clique, Contradictions};
use tessera_store::Id;

use super::predicates::{PredicateChanges, sums};
use crate::error::Result;
use crate::request::expect_reply;
use crate::{Closure, Reply, Request, VersionPair, View};

const CLIQUES_NAMED: usize = 10;
/// The size in the other version of a clique that may be named is judged by this many of its members.
const MEMBERS_SAMPLED: usize = 256;

/// Growth is sudden if it is by this many members, and by a tenth.
const SUDDEN_MEMBERS_MIN: u64 = 10;

/// The largest cliques of a version.
struct LargestCliques {
    /// For each representative, how many other terms it represents.
    aliases: BTreeMap<Id, u64>,
}

impl LargestCliques {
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
        let (now, before) = (later.largest_cliques()?, earlier.largest_cliques()?);
        let predicates = PredicateChanges::between(earlier, later)?;
        let (removed, removed_is_estimate) = self.removed()?;

        let mut cliques = now.cliques();
        let largest = &cliques[..cliques.len().min(CLIQUES_NAMED)];
        let largest = later.measure_in((earlier, &before), largest, MEMBERS_SAMPLED)?;
        if !predicates.had_triples {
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
            predicates_changed: predicates.count,
            predicates: predicates.largest,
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
        other: (&Self, &LargestCliques),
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

    fn largest_cliques(&self) -> Result<LargestCliques> {
        let replies = self.ask_each(self.all_partitions(), &Request::LargestCliques)?.into_iter();
        let parts = replies.map(|reply| expect_reply!(reply, Reply::LargestCliques(aliases) => aliases));
        Ok(LargestCliques { aliases: sums(parts) })
    }

    /// `cliques`, each with the largest size that its representative or `sampled` other members have in `other`.
    fn measure_in(
        &self,
        (other, counts): (&Self, &LargestCliques),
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
        let (ids, mut keys) = (Vec::from_iter(members.iter().map(|&(id, _)| id)), Vec::new());
        self.for_each_texts(View::Stored, &ids, |_, texts| {
            keys.extend(other.keys(View::Expanded, texts)?);
            Ok(())
        })?;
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
        let representatives = Vec::from_iter(cliques.iter().map(|clique| clique.representative));
        let named = |(clique, member): (&CliqueChange, String)| Clique {
            member,
            members: clique.members,
            members_before: clique.members_there,
        };
        Ok(cliques.iter().zip(self.shortened_names(View::Stored, &representatives)?).map(named).collect())
    }
}
