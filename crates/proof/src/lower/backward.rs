//! One step backwards from many stored triples at once: the asserted triples that each stands for, and the premises from
//! which some rule gives it.

use hashbrown::{HashMap, HashSet};
use tessera_query::{Conjunction, Error, Slot, View};
use tessera_rules::Test;
use tessera_store::Id;

use crate::atom::{NumberedAtom, NumberedSlot, Pattern, Relation, Triple};
use crate::join::{Join, Row};
use crate::lookups::{FIRST_LIMIT, Lookups};
use crate::rules::{LowerRules, NumberedRule, Subgoal, atoms};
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
    /// Has the matcher of queries join the bodies of all the rules whose heads match the `goals`.
    fn derivations(&self, goals: &[Triple], limit: usize) -> Result<Vec<Expansion<Self>>, Error> {
        let (mut starts, mut conjunctions, mut found) = (Vec::new(), Vec::new(), Vec::new());
        for (rule, &head) in
            self.rules.as_stored.iter().flat_map(|rule| rule.head.iter().map(move |it| (rule, it)))
        {
            let mut seeds = Vec::new();
            for (goal, &triple) in
                goals.iter().enumerate().filter(|(_, it)| head.may_match(&rule.unbound, **it))
            {
                seeds.extend(head.matching(&rule.unbound, triple).map(|binding| (starts.len(), binding)));
                starts.push((goal, rule));
            }
            if atoms(&rule.body).next().is_none() {
                found.extend(seeds);
            } else if !seeds.is_empty() {
                conjunctions.push(Conjunction { patterns: join_order(rule, head), seeds });
            }
        }
        let solutions = self.lookups.closure.solve(conjunctions, limit)?;
        found.extend(solutions.found);
        // A literal in the place of a predicate may have matched a helper relation.
        found.retain(|(start, binding)| {
            atoms(&starts[*start].1.body)
                .all(|atom| atom.relation != Relation::Facts || atom.terms(binding)[1].is_resource())
        });
        found.sort_by_key(|&(start, _)| start);
        // One representative may stand for two different terms.
        let is_decided = |test: &Test| self.rules.same_as.is_none() || !matches!(test, Test::Different(..));
        let tested = found.chunk_by(|one, other| one.0 == other.0).map(|alike| {
            let tests = starts[alike[0].0].1.body.iter().filter(|it| it.test().is_some_and(is_decided));
            (
                Vec::<&Subgoal>::from_iter(tests),
                alike.iter().cloned().map(|(start, binding)| Row { start, binding }),
            )
        });
        let mut expansions =
            Vec::from_iter(goals.iter().map(|_| Expansion { derivations: Vec::new(), is_cut_short: false }));
        Join::new(self.lookups, None).solve_all(tested, &mut |solutions| {
            for Row { start, binding } in solutions {
                let (goal, rule) = starts[start];
                expansions[goal]
                    .derivations
                    .push(((), atoms(&rule.body).map(|atom| atom.triple(&binding)).collect()));
            }
            Ok(())
        })?;
        solutions.cut_short.into_iter().for_each(|start| expansions[starts[start].0].is_cut_short = true);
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

/// The body of `rule` once its `head` is bound. Each time the atom goes next that has a subject, or else an object.
fn join_order(rule: &NumberedRule, head: NumberedAtom) -> Vec<[Slot; 3]> {
    let (mut bound, mut rest, mut order) =
        (Vec::from_iter(head.variables()), Vec::from_iter(atoms(&rule.body)), Vec::new());
    while !rest.is_empty() {
        let merit = |atom: &NumberedAtom| {
            let [s, p, o] = atom.slots.map(|slot| slot.variable().is_none_or(|it| bound.contains(&it)));
            (p || !matches!(atom.relation, Relation::TernaryHelper(_)), s && o, s || o, p, s)
        };
        let atom = rest.remove((0..rest.len()).max_by_key(|&it| merit(&rest[it])).expect("an atom"));
        bound.extend(atom.variables());
        let mut slots = atom.slots.map(|slot| match slot {
            NumberedSlot::Constant(id) => Slot::Constant(id),
            NumberedSlot::Variable(variable) => Slot::Variable(variable),
        });
        if let (Relation::TernaryHelper(relation), Slot::Variable(argument)) = (atom.relation, slots[1]) {
            slots[1] = Slot::Argument(relation, argument);
        }
        order.push(slots);
    }
    order
}
