//! Sums up the difference between two versions for a report, without reading all their triples.
//!
//! Each owner counts its predicates, which takes time independent of the counts. Between versions with the same ids, the rest follows
//! from the [`Moves`] and from the earlier version's report, and so costs what has changed. After a rebuild, which numbers terms
//! anew, each owner goes once through its aliases for its largest cliques, and those are compared by the text of their terms.
//! If the moves are too many, the largest cliques are compared too, but by their ids.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use tessera_api::{Changes, Clique, Contradictions};
use tessera_store::Id;

use super::predicates::{PredicateChanges, sums};
use crate::diff::moves::{FROM, Moves, TO};
use crate::diff::removed::COUNTING_THREADS;
use crate::error::Result;
use crate::request::expect_reply;
use crate::{Closure, Reply, Request, VersionPair, View};

const CLIQUES_NAMED: usize = 10;
/// Without the moves, growth and splits are looked for among about this many cliques: the largest of each partition.
const CLIQUES_WATCHED: usize = 1 << 16;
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

/// The version in which the cliques of one are measured.
#[derive(Clone, Copy)]
struct OtherVersion<'a> {
    closure: &'a Closure,
    counts: &'a LargestCliques,
    same_ids: bool,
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

    fn is_larger(&self) -> bool {
        self.excess() > 0
    }

    fn by_size(&self) -> (Reverse<u64>, Id) {
        (Reverse(self.members), self.representative)
    }

    fn by_excess(&self) -> (Reverse<u64>, (Reverse<u64>, Id)) {
        (Reverse(self.excess()), self.by_size())
    }
}

/// The cliques that a report names. The `split` ones are those of the earlier version.
struct NamedCliques {
    largest: Vec<CliqueChange>,
    grown: Vec<CliqueChange>,
    split: Vec<CliqueChange>,
}

impl VersionPair<'_> {
    /// What a run's report says of the difference, but for the parts that need the rules. The `earlier_report` only saves work.
    pub fn changes(self, earlier_report: Option<&Changes>) -> Result<Changes> {
        let ((since, earlier), (_, later)) = (self.from, self.to);
        let moves = Moves::find(self, COUNTING_THREADS)?;
        let predicates = PredicateChanges::between(self, moves.as_ref())?;
        let (removed, removed_is_estimate) = self.removed(moves.as_ref())?;
        let NamedCliques { largest, grown, split } = match &moves {
            Some(moves) => self.cliques_by_moves(moves, earlier_report, predicates.had_triples)?,
            None => self.cliques_by_text(predicates.had_triples)?,
        };
        let backwards = |it: Clique| Clique { members: it.members_before, members_before: it.members, ..it };
        Ok(Changes {
            since,
            removed,
            removed_is_estimate,
            predicates_changed: predicates.count,
            predicates: predicates.largest,
            largest_cliques: later.name_cliques(&largest)?,
            grown_cliques: later.name_cliques(&grown)?,
            contradictions: self.contradictions(Contradictions::EXAMPLES_MAX)?,
            split_cliques: earlier.name_cliques(&split)?.into_iter().map(backwards).collect(),
            ..Changes::default()
        })
    }

    fn cliques_by_moves(
        self,
        moves: &Moves,
        earlier_report: Option<&Changes>,
        had_triples: bool,
    ) -> Result<NamedCliques> {
        let changed = |side: usize| {
            moves.cliques[side].iter().filter(|(_, it)| it.size > 1).map(move |(&representative, it)| {
                CliqueChange { representative, members: it.size, members_there: it.size_there }
            })
        };
        let most = |side, notable: fn(&CliqueChange) -> bool| {
            let mut cliques = Vec::from_iter(changed(side).filter(notable));
            cliques.sort_unstable_by_key(CliqueChange::by_excess);
            cliques.truncate(CLIQUES_NAMED);
            cliques
        };
        let with_changed = |side: usize, known: &[CliqueChange]| {
            let unchanged = known.iter().filter(|it| !moves.cliques[side].contains_key(&it.representative));
            let unchanged = unchanged.map(|&it| CliqueChange { members_there: it.members, ..it });
            let mut cliques = Vec::from_iter(unchanged.chain(changed(TO)));
            cliques.sort_unstable_by_key(CliqueChange::by_size);
            cliques.truncate(CLIQUES_NAMED);
            cliques
        };
        let before = earlier_report.map(|it| self.from.1.cliques_named(&it.largest_cliques)).transpose()?;
        let carried_on = before.flatten().and_then(|before| {
            let (now, last) = (with_changed(FROM, &before), CLIQUES_NAMED - 1);
            // An unchanged clique that was not named comes after the last that was.
            let is_complete =
                |least: &CliqueChange| now.get(last).is_some_and(|it| it.by_size() <= least.by_size());
            before.get(last).is_none_or(is_complete).then_some(now)
        });
        let largest = match carried_on {
            Some(largest) => largest,
            None => with_changed(TO, &self.to.1.largest_cliques(0)?.cliques()),
        };
        let grown = if had_triples { most(TO, CliqueChange::is_sudden) } else { Vec::new() };
        Ok(NamedCliques { largest, grown, split: most(FROM, CliqueChange::is_larger) })
    }

    fn cliques_by_text(self, had_triples: bool) -> Result<NamedCliques> {
        let ((_, earlier), (_, later)) = (self.from, self.to);
        let watched = if had_triples { CLIQUES_WATCHED } else { 0 };
        let (now, before) = (later.largest_cliques(watched)?, earlier.largest_cliques(watched)?);
        let mut cliques = now.cliques();
        let largest = &cliques[..cliques.len().min(CLIQUES_NAMED)];
        let [in_earlier, in_later] = [(earlier, &before), (later, &now)]
            .map(|(closure, counts)| OtherVersion { closure, counts, same_ids: self.same_ids });
        let largest = later.measure_in(in_earlier, largest, MEMBERS_SAMPLED)?;
        if !had_triples {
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
        let grown = later.most_larger_than_in(in_earlier, cliques, CliqueChange::is_sudden)?;
        let split = earlier.most_larger_than_in(in_later, cliques_before, CliqueChange::is_larger)?;
        Ok(NamedCliques { largest, grown, split })
    }
}

impl Closure {
    /// Those of `cliques` that are `notable` for being larger than in the `other` version, the most so first.
    fn most_larger_than_in(
        &self,
        other: OtherVersion,
        mut cliques: Vec<CliqueChange>,
        notable: fn(&CliqueChange) -> bool,
    ) -> Result<Vec<CliqueChange>> {
        cliques.retain(notable);
        // The representative alone clears nearly all cliques, so that few need a closer look.
        for (sampled, kept) in [(0, 10 * CLIQUES_NAMED), (MEMBERS_SAMPLED, CLIQUES_NAMED)] {
            cliques = self.measure_in(other, &cliques, sampled)?;
            cliques.retain(notable);
            cliques.sort_unstable_by_key(CliqueChange::by_excess);
            cliques.truncate(kept);
        }
        Ok(cliques)
    }

    /// The cliques of this version that its report has `named`, unless a name was shortened.
    fn cliques_named(&self, named: &[Clique]) -> Result<Option<Vec<CliqueChange>>> {
        let keys = self.keys(View::Stored, &Vec::from_iter(named.iter().map(|it| it.member.as_bytes())))?;
        let clique = |(key, &Clique { members, ref member, .. }): (Option<Id>, &Clique)| {
            let representative = key.filter(|_| !member.ends_with(super::SHORTENED))?;
            Some(CliqueChange { representative, members, members_there: members })
        };
        Ok(keys.into_iter().zip(named).map(clique).collect())
    }

    /// About so many, and at least the [`CLIQUES_NAMED`] largest.
    fn largest_cliques(&self, count: usize) -> Result<LargestCliques> {
        let request = Request::LargestCliques((count / self.layout().partitions).max(CLIQUES_NAMED));
        let replies = self.ask_each(self.all_partitions(), &request)?.into_iter();
        let parts = replies.map(|reply| expect_reply!(reply, Reply::LargestCliques(aliases) => aliases));
        Ok(LargestCliques { aliases: sums(parts) })
    }

    /// `cliques`, each with the largest size that its representative or `sampled` other members have in `other`.
    fn measure_in(
        &self,
        OtherVersion { closure: other, counts, same_ids }: OtherVersion,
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
        if same_ids {
            keys.extend(other.representatives(&ids)?.into_iter().map(Some));
        } else {
            self.for_each_texts(View::Stored, &ids, |_, texts| {
                keys.extend(other.keys(View::Expanded, texts)?);
                Ok(())
            })?;
        }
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
