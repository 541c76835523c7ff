//! Looks up the atoms of rules in a closure, many at once, and picks the one that is best to match next.

use std::sync::Arc;

use hashbrown::{HashMap, HashSet};
use tessera_query::{Closure, Error, View};

use crate::rules::{Atom, Values};
use crate::{Pattern, Triple};

/// Beyond this many patterns and triples, all that was read is forgotten.
const REMEMBERED_MAX: usize = 1 << 21;
/// The least and the most matches of one pattern that [`Matches::solve`] reads.
const MATCHES_EACH: [usize; 2] = [64, 1024];

/// Some stored triples that match a pattern.
#[derive(Clone)]
pub(crate) struct Found {
    pub triples: Arc<[Triple]>,
    pub is_all: bool,
}

pub(crate) struct Matches {
    closure: Closure,
    found: HashMap<Pattern, Found>,
    remembered: usize,
}

impl Matches {
    pub fn new(closure: Closure) -> Self {
        Self { closure, found: HashMap::new(), remembered: 0 }
    }

    /// For each of `choices`, the position of the atom with the fewest matches under the values, and about
    /// `limit` of those at most. It takes two round trips at most.
    pub fn narrowest(
        &mut self,
        choices: &[(&Values, &[Atom])],
        limit: usize,
    ) -> Result<Vec<(usize, Found)>, Error> {
        self.make_room();
        // Patterns that one partition can answer come first. The rest are asked only if none of those is narrow.
        let layout = self.closure.layout();
        let is_local = |[s, _, o]: &Pattern| {
            s.is_some_and(|subject| !layout.is_hub_subject(subject))
                || o.is_some_and(|object| !layout.is_hub(object))
        };
        self.read(
            self.unread(
                choices.iter().flat_map(patterns).map(|(_, pattern)| pattern).filter(is_local),
                limit,
            ),
            limit,
        )?;
        let mut best: Vec<_> = choices.iter().map(|choice| self.best(choice)).collect();

        let is_wide = |&position: &usize| best[position].as_ref().is_none_or(|(_, found)| !found.is_all);
        let wide: Vec<usize> = (0..choices.len()).filter(is_wide).collect();
        let all = wide.iter().flat_map(|&position| patterns(&choices[position])).map(|(_, pattern)| pattern);
        self.read(self.unread(all, limit), limit)?;
        wide.into_iter().for_each(|position| best[position] = self.best(&choices[position]));
        Ok(best.into_iter().map(|best| best.expect("an atom to choose")).collect())
    }

    /// Every way to match `atoms` that extends one of `starts`, unless there are more than `limit`.
    pub fn solve(
        &mut self,
        starts: Vec<Values>,
        atoms: &[Atom],
        limit: usize,
    ) -> Result<Option<Vec<Values>>, Error> {
        let limit_each = (limit / starts.len().max(1)).clamp(MATCHES_EACH[0], MATCHES_EACH[1]);
        let mut partials = Vec::from_iter(starts.into_iter().map(|values| (values, atoms.to_vec())));
        for _ in atoms {
            let choices = Vec::from_iter(partials.iter().map(|(values, unmatched)| (values, &unmatched[..])));
            let mut longer = Vec::new();
            for ((values, unmatched), (position, found)) in
                partials.iter().zip(self.narrowest(&choices, limit_each)?)
            {
                let mut rest = unmatched.clone();
                let atom = rest.swap_remove(position);
                longer.extend(
                    found.triples.iter().filter_map(|&it| Some((values.matching(atom, it)?, rest.clone()))),
                );
                if !found.is_all || longer.len() > limit {
                    return Ok(None);
                }
            }
            partials = longer;
        }
        Ok(Some(partials.into_iter().map(|(values, _)| values).collect()))
    }

    /// About `limit` matches at most of each of `patterns`.
    pub fn of(&mut self, patterns: &[Pattern], limit: usize) -> Result<Vec<Found>, Error> {
        self.make_room();
        let found = Vec::from_iter(patterns.iter().map(|pattern| self.known(pattern, limit).cloned()));
        let unknown = patterns.iter().zip(&found).filter(|(_, found)| found.is_none());
        self.read(self.unread(unknown.map(|(pattern, _)| *pattern), limit), limit)?;
        let read =
            |(found, pattern): (Option<Found>, _)| found.unwrap_or_else(|| self.found[pattern].clone());
        Ok(found.into_iter().zip(patterns).map(read).collect())
    }

    fn make_room(&mut self) {
        if self.remembered > REMEMBERED_MAX {
            (self.found, self.remembered) = Default::default();
        }
    }

    fn known(&self, pattern: &Pattern, limit: usize) -> Option<&Found> {
        self.found.get(pattern).filter(|found| found.is_all || found.triples.len() >= limit)
    }

    fn best(&self, choice: &(&Values, &[Atom])) -> Option<(usize, Found)> {
        let read = patterns(choice).filter_map(|(atom, pattern)| Some((atom, self.found.get(&pattern)?)));
        read.min_by_key(|(_, found)| (!found.is_all, found.triples.len()))
            .map(|(atom, found)| (atom, found.clone()))
    }

    fn unread(&self, patterns: impl Iterator<Item = Pattern>, limit: usize) -> Vec<Pattern> {
        let unread: HashSet<Pattern> =
            patterns.filter(|pattern| self.known(pattern, limit).is_none()).collect();
        unread.into_iter().collect()
    }

    fn read(&mut self, patterns: Vec<Pattern>, limit: usize) -> Result<(), Error> {
        for (&pattern, triples) in
            patterns.iter().zip(self.closure.triples(View::Stored, &patterns, Some(limit))?)
        {
            self.remembered += 1 + triples.len();
            self.found.insert(pattern, Found { is_all: triples.len() < limit, triples: triples.into() });
        }
        Ok(())
    }
}

/// The atoms that can be looked up yet, by position.
fn patterns<'a>(
    &(values, atoms): &(&'a Values, &'a [Atom]),
) -> impl Iterator<Item = (usize, Pattern)> + use<'a> {
    let ready = atoms.iter().enumerate().filter(|&(_, &atom)| values.can_look_up(atom));
    ready.map(|(position, &atom)| (position, values.pattern(atom)))
}
