//! Looks up atoms in a closure, many in one round trip, and caches their matches.

use std::cell::{Cell, RefCell};
use std::sync::Arc;

use hashbrown::{HashMap, HashSet};
use tessera_query::{Closure, Error, View};
use tessera_rules::Reads;
use tessera_store::{Entry, Order};

use crate::atom::{Binding, NumberedAtom, Pattern, Relation, Triple};
use crate::rules::Subgoal;
use crate::terms::Vocabulary;

/// How many matches of a pattern are read at first.
pub(crate) const FIRST_LIMIT: usize = 64;
/// Beyond this many patterns and triples, the cache is emptied.
const CACHED_MAX: usize = 1 << 21;

/// A pattern, and where to look for it.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Lookup {
    pub pattern: Pattern,
    in_lower_layer: bool,
}

impl Lookup {
    pub fn new(atom: NumberedAtom, binding: &Binding) -> Self {
        Self {
            pattern: atom.pattern(binding),
            in_lower_layer: atom.relation == Relation::Visible(Reads::Base),
        }
    }
}

/// Some of the stored triples that match a pattern.
#[derive(Clone)]
pub(crate) struct Matches {
    pub triples: Arc<[Triple]>,
    pub are_all: bool,
}

/// What joins read.
pub(crate) struct Lookups {
    pub closure: Closure,
    /// The same without its upper layer.
    pub lower: Closure,
    pub terms: Vocabulary,
    /// How many more rows the joins may make.
    pub rows_left: Cell<u64>,
    cache: RefCell<Cache>,
}

#[derive(Default)]
struct Cache {
    matches: HashMap<Lookup, Matches>,
    size: usize,
}

impl Cache {
    fn get(&self, lookup: &Lookup, limit: usize) -> Option<&Matches> {
        self.matches.get(lookup).filter(|matches| matches.are_all || matches.triples.len() >= limit)
    }
}

impl Lookups {
    pub fn new(closure: &Closure, lower: &Closure) -> Self {
        Self {
            closure: closure.clone(),
            lower: lower.clone(),
            terms: Vocabulary::new(closure),
            rows_left: Cell::new(u64::MAX),
            cache: RefCell::default(),
        }
    }

    pub fn source(&self, lookup: Lookup) -> &Closure {
        if lookup.in_lower_layer { &self.lower } else { &self.closure }
    }

    /// The matches of each of `lookups`: all, or at least `limit`.
    pub fn matches(&self, lookups: &[Lookup], limit: usize) -> Result<Vec<Matches>, Error> {
        let mut cache = self.cache.borrow_mut();
        if cache.size > CACHED_MAX {
            *cache = Cache::default();
        }
        let unread =
            HashSet::<&Lookup>::from_iter(lookups.iter().filter(|it| cache.get(it, limit).is_none()));
        let (lower, whole): (Vec<Lookup>, Vec<Lookup>) = unread.into_iter().partition(|it| it.in_lower_layer);
        for unread in [lower, whole].into_iter().filter(|unread| !unread.is_empty()) {
            let patterns = Vec::from_iter(unread.iter().map(|lookup| lookup.pattern));
            let found = self.source(unread[0]).triples(View::Stored, &patterns, Some(limit))?;
            for (lookup, triples) in unread.into_iter().zip(found) {
                cache.size += 1 + triples.len();
                cache
                    .matches
                    .insert(lookup, Matches { are_all: triples.len() < limit, triples: triples.into() });
            }
        }
        Ok(lookups.iter().map(|lookup| cache.matches[lookup].clone()).collect())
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
            let (mut candidates, mut lookups) = (Vec::new(), Vec::new());
            let is_open = |&(choice, _): &(usize, _)| best[choice].is_none_or(|(cost, _)| cost.is_over_limit);
            for (choice, &(binding, subgoals)) in choices.iter().enumerate().filter(is_open) {
                for (position, subgoal) in subgoals.iter().enumerate() {
                    let Some(atom) = subgoal.atom().filter(|atom| atom.can_be_looked_up(binding)) else {
                        continue;
                    };
                    let lookup = Lookup::new(atom, binding);
                    if asks_all_partitions || self.is_cheap(&lookup, limit) {
                        candidates.push((choice, position, atom.variables().all(|it| binding[it].is_none())));
                        lookups.push(lookup);
                    }
                }
            }
            for ((choice, position, is_unconnected), matches) in
                candidates.into_iter().zip(self.matches(&lookups, limit)?)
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
    fn is_cheap(&self, lookup: &Lookup, limit: usize) -> bool {
        let ([subject, _, object], layout) = (lookup.pattern, self.closure.layout());
        subject.is_some_and(|subject| !layout.is_hub_subject(subject))
            || object.is_some_and(|object| !layout.is_hub(object))
            || self.cache.borrow().get(lookup, limit).is_some()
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
