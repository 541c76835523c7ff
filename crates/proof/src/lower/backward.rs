//! One step backwards from many stored triples at once: the asserted triples that each stands for, and the premises from
//! which some rule gives it.

use hashbrown::{HashMap, HashSet};
use tessera_query::{Error, Pattern, View};
use tessera_rules::Test;
use tessera_store::Id;

use crate::atom::Triple;
use crate::join::{BodyJoin, Row};
use crate::lookups::{FIRST_LIMIT, Lookups};
use crate::rules::{LowerRules, Subgoal, atoms};
use crate::search::{Backward, Expansion};

/// Beyond this many spellings of a triple, it is cheaper to read all that its subjects say.
const SPELLINGS_MAX: usize = 4096;

pub(super) struct LowerBackward<'r, 'a> {
    pub rules: &'r LowerRules,
    pub lookups: &'a Lookups,
    /// Helper facts that have been proved, and now count as asserted.
    pub lemmas: &'a HashSet<Triple>,
    /// The sorted members of each representative's clique.
    pub members: &'a mut HashMap<Id, Vec<Id>>,
    /// For each goal, the asserted triples that it is known to stand for. They differ from it only by equal terms.
    pub asserted: HashMap<Triple, Vec<Triple>>,
}

impl Backward for LowerBackward<'_, '_> {
    type Goal = Triple;
    type Label = ();

    /// Whether each is asserted in these very terms.
    fn are_given(&mut self, goals: &[Triple]) -> Result<Vec<bool>, Error> {
        let patterns = Vec::from_iter(goals.iter().map(|goal| goal.map(Some)));
        let found = self.lookups.closure.triples(View::Asserted, &patterns, None)?;
        let is_given = |(&goal, found): (&Triple, Vec<Triple>)| {
            let is_given = !found.is_empty() || self.lemmas.contains(&goal);
            self.asserted.extend(is_given.then(|| (goal, vec![goal])));
            is_given
        };
        Ok(goals.iter().zip(found).map(is_given).collect())
    }

    fn expand(&mut self, goals: &[Triple], limit: usize) -> Result<Vec<Expansion<Self>>, Error> {
        let mut expansions = self.derivations(goals, limit)?;
        if limit == FIRST_LIMIT {
            for ((&goal, expansion), asserted) in
                goals.iter().zip(&mut expansions).zip(self.spellings(goals)?)
            {
                if !asserted.is_empty() {
                    expansion.derivations.push(Default::default());
                    self.asserted.insert(goal, asserted);
                }
            }
        }
        Ok(expansions)
    }
}

impl LowerBackward<'_, '_> {
    /// Solves the bodies of all the rules whose heads match the `goals`, in one join.
    fn derivations(&self, goals: &[Triple], limit: usize) -> Result<Vec<Expansion<Self>>, Error> {
        // One representative may stand for two different terms.
        let is_decided =
            |it: &&Subgoal| self.rules.same_as.is_none() || !matches!(it.test(), Some(Test::Different(..)));
        let (mut starts, mut bodies) = (Vec::new(), Vec::new());
        for (rule, &head) in
            self.rules.as_stored.iter().flat_map(|rule| rule.head.iter().map(move |it| (rule, it)))
        {
            let mut rows = Vec::new();
            for (goal, &triple) in
                goals.iter().enumerate().filter(|(_, it)| head.may_match(&rule.unbound, **it))
            {
                rows.extend(
                    head.matching(&rule.unbound, triple).map(|binding| Row { start: starts.len(), binding }),
                );
                starts.push((goal, rule));
            }
            bodies.extend((!rows.is_empty()).then(|| (rule.body.iter().filter(is_decided).collect(), rows)));
        }
        let mut expansions =
            Vec::from_iter(goals.iter().map(|_| Expansion { derivations: Vec::new(), is_cut_short: false }));
        let join = BodyJoin::limited(self.lookups, limit);
        join.solve_all(bodies, &mut |solutions| {
            for Row { start, binding } in solutions {
                let (goal, rule) = starts[start];
                expansions[goal]
                    .derivations
                    .push(((), atoms(&rule.body).map(|atom| atom.triple(&binding)).collect()));
            }
            Ok(())
        })?;
        for (start, &(goal, _)) in starts.iter().enumerate() {
            expansions[goal].is_cut_short |= join.is_cut_short(start);
        }
        Ok(expansions)
    }

    /// For each of `triples`, all the asserted triples that differ from it only by equal terms.
    fn spellings(&mut self, triples: &[Triple]) -> Result<Vec<Vec<Triple>>, Error> {
        // Of helper facts, only `tessera:asserted` and the columns of tuples are asserted. The latter are binary.
        let may_be_asserted = |p: Id| p.helper_argument().is_none_or(|it| it.0 == Id::ASSERTED_RELATION);
        let facts = || triples.iter().enumerate().filter(|(_, triple)| may_be_asserted(triple[1]));
        let mut unknown: Vec<Id> =
            facts().flat_map(|(_, &[s, p, o])| [s, if p.is_helper() { s } else { p }, o]).collect();
        unknown.sort_unstable();
        unknown.dedup();
        unknown.retain(|term| !self.members.contains_key(term));
        for (&term, mut members) in unknown.iter().zip(self.lookups.closure.members(&unknown)?) {
            members.sort_unstable();
            self.members.insert(term, members);
        }

        let (mut patterns, mut askers) = (Vec::<Pattern>::new(), Vec::new());
        for (asker, triple) in facts() {
            let [subjects, objects] = [triple[0], triple[2]].map(|term| &self.members[&term]);
            let predicates = if triple[1].is_helper() { &triple[1..2] } else { &self.members[&triple[1]] };
            let is_few =
                subjects.len() * objects.len() <= SPELLINGS_MAX.max(subjects.len()).max(objects.len());
            let objects = if is_few { objects.iter().copied().map(Some).collect() } else { vec![None] };
            for (&subject, &predicate) in subjects.iter().flat_map(|s| predicates.iter().map(move |p| (s, p)))
            {
                patterns.extend(objects.iter().map(|&object| [Some(subject), Some(predicate), object]));
            }
            askers.resize(patterns.len(), asker);
        }
        let mut spellings = vec![Vec::new(); triples.len()];
        for (asker, found) in
            askers.into_iter().zip(self.lookups.closure.triples(View::Asserted, &patterns, None)?)
        {
            let objects = &self.members[&triples[asker][2]];
            spellings[asker]
                .extend(found.into_iter().filter(|triple| objects.binary_search(&triple[2]).is_ok()));
        }
        Ok(spellings)
    }
}
