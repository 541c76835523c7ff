//! Looks up atoms in a closure, many in one round trip, and caches their matches.

use std::cell::{Cell, RefCell};
use std::sync::Arc;

use hashbrown::{HashMap, HashSet};
use tessera_query::{Closure, Error, Pattern, View};
use tessera_store::{Entry, Order};

use crate::atom::{Binding, Triple};
use crate::rules::Subgoal;
use crate::terms::TermTable;

/// How many matches of a pattern are read at first.
pub(crate) const FIRST_LIMIT: usize = 64;
/// Beyond this many patterns and triples, the cache is emptied.
const CACHED_MAX: usize = 1 << 21;

/// Some of the stored triples that match a pattern.
#[derive(Clone)]
pub(crate) struct Matches {
    pub triples: Arc<[Triple]>,
    pub are_all: bool,
}

/// What joins read.
pub(crate) struct Lookups {
    pub closure: Closure,
    pub terms: TermTable,
    /// How many more rows the joins may make.
    pub rows_left: Cell<u64>,
    cache: RefCell<MatchCache>,
}

#[derive(Default)]
struct MatchCache {
    matches: HashMap<Pattern, Matches>,
    size: usize,
}

impl MatchCache {
    fn get(&self, pattern: &Pattern, limit: usize) -> Option<&Matches> {
        self.matches.get(pattern).filter(|matches| matches.are_all || matches.triples.len() >= limit)
    }
}

impl Lookups {
    pub fn new(closure: &Closure) -> Self {
        Self {
            closure: closure.clone(),
            terms: TermTable::new(closure),
            rows_left: Cell::new(u64::MAX),
            cache: RefCell::default(),
        }
    }

    /// The matches of each of `patterns`: all, or at least `limit`.
    pub fn matches(&self, patterns: &[Pattern], limit: usize) -> Result<Vec<Matches>, Error> {
        let mut cache = self.cache.borrow_mut();
        if cache.size > CACHED_MAX {
            *cache = MatchCache::default();
        }
        let unread = HashSet::<Pattern>::from_iter(
            patterns.iter().copied().filter(|it| cache.get(it, limit).is_none()),
        );
        let unread = Vec::from_iter(unread);
        for (&pattern, triples) in
            unread.iter().zip(self.closure.triples(View::Stored, &unread, Some(limit))?)
        {
            cache.size += 1 + triples.len();
            cache
                .matches
                .insert(pattern, Matches { are_all: triples.len() < limit, triples: triples.into() });
        }
        Ok(patterns.iter().map(|pattern| cache.matches[pattern].clone()).collect())
    }

    /// For each of `choices`, the position among its subgoals of the atom that has the fewest matches under its binding.
    /// That is `None` if no atom can be looked up yet.
    pub fn most_selective(
        &self,
        choices: &[(&Binding, &[&Subgoal])],
        limit: usize,
    ) -> Result<Vec<Option<usize>>, Error> {
        let mut best: Vec<Option<(Cost, usize)>> = vec![None; choices.len()];
        // A pattern that must go to all partitions is read only if each of the others has too many matches.
        for asks_all_partitions in [false, true] {
            let (mut candidates, mut patterns) = (Vec::new(), Vec::new());
            let is_open = |&(choice, _): &(usize, _)| best[choice].is_none_or(|(cost, _)| cost.is_over_limit);
            for (choice, &(binding, subgoals)) in choices.iter().enumerate().filter(is_open) {
                for (position, subgoal) in subgoals.iter().enumerate() {
                    let Some(atom) = subgoal.atom().filter(|atom| atom.can_be_looked_up(binding)) else {
                        continue;
                    };
                    let pattern = atom.pattern(binding);
                    if asks_all_partitions || self.is_cheap(&pattern, limit) {
                        candidates.push((choice, position, atom.variables().all(|it| binding[it].is_none())));
                        patterns.push(pattern);
                    }
                }
            }
            for ((choice, position, is_unconnected), matches) in
                candidates.into_iter().zip(self.matches(&patterns, limit)?)
            {
                let count = matches.triples.len();
                let is_over_limit = !matches.are_all || (is_unconnected && count >= FIRST_LIMIT);
                let candidate =
                    (Cost { is_over_limit, is_product: is_unconnected && count > 1, count }, position);
                best[choice] = Some(best[choice].map_or(candidate, |known| known.min(candidate)));
            }
        }
        Ok(best.into_iter().map(|best| Some(best?.1)).collect())
    }

    /// Whether it is cached, or one partition has all its matches.
    fn is_cheap(&self, pattern: &Pattern, limit: usize) -> bool {
        let ([subject, _, object], layout) = (*pattern, self.closure.layout());
        subject.is_some_and(|subject| !layout.is_hub_subject(subject))
            || object.is_some_and(|object| !layout.is_hub(object))
            || self.cache.borrow().get(pattern, limit).is_some()
    }
}

/// Of matching an atom next. The first field counts most.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Cost {
    is_over_limit: bool,
    /// It shares no variable with the atoms so far, and so multiplies all their rows.
    is_product: bool,
    count: usize,
}

/// Those of `triples` that `closure` lacks, each once.
pub(crate) fn lacking(
    closure: &Closure,
    triples: impl IntoIterator<Item = Triple>,
) -> Result<Vec<Triple>, Error> {
    let lacking = closure.lacking(triples.into_iter().map(|[s, p, o]| Entry::new(p, s, o)))?;
    Ok(lacking.into_iter().map(|entry| entry.triple(Order::BySubject)).collect())
}

/// Whether each of `triples` is a fact of `closure`.
pub(crate) fn hold(closure: &Closure, triples: &[Triple]) -> Result<Vec<bool>, Error> {
    let lacking = HashSet::<Triple>::from_iter(lacking(closure, triples.iter().copied())?);
    Ok(triples.iter().map(|triple| triple[1].is_resource() && !lacking.contains(triple)).collect())
}
