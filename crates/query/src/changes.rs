//! Compares two versions without reading their triples.
//!
//! Each owner counts its predicates, which takes time independent of the counts, and goes once through its
//! aliases for its largest cliques. Versions are compared by the text of terms, since a rebuild numbers them anew.

use std::{cmp::Reverse, collections::BTreeMap};

use serde::{Deserialize, Serialize};
use tessera_api::{Changes, Clique, PredicateChange};
use tessera_store::{Id, Layout, Order, Partition, Span};

use crate::{
    Closure, Reply, Request, View, error::Result, names::SAME_AS, owner::visible, shards::expect_reply,
};

const PREDICATES_NAMED: usize = 50;
const CLIQUES_NAMED: usize = 10;
/// Reports are kept in the catalog, which must stay small however long a term is.
const NAME_BYTES_MAX: usize = 1000;
/// Growth is looked for among about this many cliques: the largest of each partition.
const CLIQUES_WATCHED: usize = 1 << 16;
/// The past of a clique that may be named is judged by this many of its members.
const MEMBERS_SAMPLED: usize = 256;

/// Growth is sudden if it is by this many members, and by a tenth.
const SUDDEN_MEMBERS_MIN: u64 = 10;

/// What one partition holds, or all of them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Survey {
    /// The live triples of each visible predicate, and of [`Id::ALIAS_OF`].
    pub(crate) triples: BTreeMap<Id, u64>,
    /// For the representatives of the largest cliques, how many other terms they represent.
    pub(crate) aliases: BTreeMap<Id, u64>,
}

impl Survey {
    pub(crate) fn of(layout: &Layout, partition: &Partition) -> Self {
        let mut reader = partition.reader(Order::BySubject);
        let predicates = reader.predicates(visible()).into_iter().chain([Id::ALIAS_OF]);
        let triples =
            predicates.map(|predicate| (predicate, reader.count(Span::predicate(predicate)))).collect();

        let mut cliques = Vec::<(Id, u64)>::new();
        partition.reader(Order::ByObject).for_each(Span::predicate(Id::ALIAS_OF), |entry| {
            match cliques.last_mut() {
                _ if !entry.is_live() => {}
                Some((representative, aliases)) if *representative == entry.key() => *aliases += 1,
                _ => cliques.push((entry.key(), 1)),
            }
        });
        // Only all partitions together know the size of a hub's clique, so none may leave its part out.
        let (hubs, mut others): (Vec<_>, Vec<_>) =
            cliques.into_iter().partition(|&(id, _)| layout.is_hub(id));
        // A clique that is too small to have grown suddenly can only be wanted as one of the largest.
        others.sort_unstable_by_key(|&(id, aliases)| (Reverse(aliases), id));
        let large = others.partition_point(|&(_, aliases)| aliases >= SUDDEN_MEMBERS_MIN);
        others.truncate(large.min(CLIQUES_WATCHED / layout.partitions).max(CLIQUES_NAMED));
        Self { triples, aliases: hubs.into_iter().chain(others).collect() }
    }
}

/// A clique of the newer version.
#[derive(Clone, Copy)]
struct Growth {
    representative: Id,
    members: u64,
    members_before: u64,
}

impl Growth {
    fn gain(self) -> u64 {
        self.members.saturating_sub(self.members_before)
    }

    fn is_sudden(&self) -> bool {
        self.gain() >= SUDDEN_MEMBERS_MIN.max(self.members_before / 10)
    }
}

impl Closure {
    /// How this closure differs from `earlier`, which is version `since`.
    pub fn changes(&self, since: u64, earlier: &Self) -> Result<Changes> {
        let (now, before) = (self.survey()?, earlier.survey()?);
        let triples_before = earlier.triples_by_predicate(&before)?;
        let mut predicates = compare(&triples_before, &self.triples_by_predicate(&now)?);
        let predicates_changed = predicates.len() as u64;
        predicates.truncate(PREDICATES_NAMED);

        let unknown_past =
            |(representative, aliases)| Growth { representative, members: aliases + 1, members_before: 1 };
        let mut cliques: Vec<_> = now.aliases.into_iter().map(unknown_past).collect();
        cliques.sort_by_key(|clique| Reverse(clique.members));
        let largest = self.look_back(
            (earlier, &before),
            &cliques[..cliques.len().min(CLIQUES_NAMED)],
            MEMBERS_SAMPLED,
        )?;

        // The representative alone clears nearly all cliques, so that few need a closer look.
        let mut grown = if triples_before.is_empty() { Vec::new() } else { cliques };
        for (suspects_max, sampled) in [(usize::MAX, 0), (10 * CLIQUES_NAMED, MEMBERS_SAMPLED)] {
            grown = self.look_back((earlier, &before), &most_sudden(grown, suspects_max), sampled)?;
        }
        Ok(Changes {
            since,
            predicates_changed,
            predicates,
            largest_cliques: self.name_cliques(&largest)?,
            grown_cliques: self.name_cliques(&most_sudden(grown, CLIQUES_NAMED))?,
        })
    }

    fn survey(&self) -> Result<Survey> {
        let requests = self.all_partitions().into_iter().map(|partition| (partition, Request::Survey));
        let mut whole = Survey::default();
        for reply in self.ask(requests.collect())? {
            let part = expect_reply!(reply, Reply::Survey(survey) => survey);
            for (sums, counts) in [(&mut whole.triples, part.triples), (&mut whole.aliases, part.aliases)] {
                for (id, count) in counts.into_iter().filter(|&(_, count)| count > 0) {
                    *sums.entry(id).or_default() += count;
                }
            }
        }
        Ok(whole)
    }

    /// As the canonical form has them, where each alias is an `owl:sameAs`.
    fn triples_by_predicate(&self, survey: &Survey) -> Result<BTreeMap<String, u64>> {
        let predicates = survey.triples.keys().copied().filter(|&id| id != Id::ALIAS_OF);
        let (names, mut triples) = (self.names(View::Canonical, predicates.collect())?, BTreeMap::new());
        for (&id, count) in &survey.triples {
            let name = if id == Id::ALIAS_OF { SAME_AS } else { names.one(id) };
            *triples.entry(String::from_utf8_lossy(name).into_owned()).or_default() += count;
        }
        Ok(triples)
    }

    /// `cliques`, each with the largest size that its representative or `sampled` other members had in `earlier`.
    fn look_back(
        &self,
        (earlier, survey): (&Self, &Survey),
        cliques: &[Growth],
        sampled: usize,
    ) -> Result<Vec<Growth>> {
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
        let keys = earlier.keys(View::Expanded, &texts)?;
        // Asking for the size of a hub's clique would fetch all its members. The survey has every one.
        let others = keys.iter().flatten().copied().filter(|&key| !earlier.layout().is_hub(key));
        let sizes = earlier.sizes(View::Expanded, others)?;
        let size = |key| survey.aliases.get(&key).map_or(sizes.of(key), |aliases| aliases + 1);
        let mut cliques = cliques.to_vec();
        for ((_, clique), key) in members.into_iter().zip(keys) {
            let Growth { members_before, .. } = &mut cliques[clique];
            *members_before = key.map_or(1, size).max(*members_before);
        }
        Ok(cliques)
    }

    fn name_cliques(&self, cliques: &[Growth]) -> Result<Vec<Clique>> {
        let names = self.names(View::Stored, cliques.iter().map(|clique| clique.representative).collect())?;
        let named = |&Growth { representative, members, members_before }| Clique {
            member: abridged(&String::from_utf8_lossy(names.one(representative))),
            members,
            members_before,
        };
        Ok(cliques.iter().map(named).collect())
    }
}

/// The predicates whose counts differ, those that differ most first.
fn compare(before: &BTreeMap<String, u64>, now: &BTreeMap<String, u64>) -> Vec<PredicateChange> {
    let change = |predicate: &String| {
        let [before, triples] = [before, now].map(|counts| counts.get(predicate).copied().unwrap_or(0));
        PredicateChange { predicate: abridged(predicate), triples, added: triples as i64 - before as i64 }
    };
    let predicates = now.keys().chain(before.keys().filter(|predicate| !now.contains_key(*predicate)));
    let mut changes: Vec<_> = predicates.map(change).filter(|change| change.added != 0).collect();
    changes.sort_by_key(|change| Reverse(change.added.abs()));
    changes
}

fn abridged(term: &str) -> String {
    let kept = &term[..term.floor_char_boundary(NAME_BYTES_MAX)];
    if kept.len() < term.len() { format!("{kept}…>") } else { term.to_owned() }
}

fn most_sudden(mut cliques: Vec<Growth>, count_max: usize) -> Vec<Growth> {
    cliques.retain(Growth::is_sudden);
    cliques.sort_by_key(|clique| Reverse(clique.gain()));
    cliques.truncate(count_max);
    cliques
}
