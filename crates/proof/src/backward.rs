//! One step backwards from many stored triples at once: the asserted triples that each stands for, and the
//! premises from which some rule gives it. Round trips grow with the length of a rule, not with the triples.

use hashbrown::{HashMap, HashSet};
use tessera_query::{Closure, Error, Names, View};
use tessera_rules::Test;
use tessera_store::Id;

use crate::matches::{Found, Matches};
use crate::rules::{Atom, Rule, Rules, Values, texts};
use crate::{Pattern, Triple};

/// Beyond this many spellings of a triple, it is cheaper to read all that its subjects say.
const SPELLINGS_MAX: usize = 4096;

/// How a triple may have been derived.
#[derive(Clone, Default)]
pub(crate) struct Ways {
    /// The premises of each way, which are all in the closure.
    pub premises: Vec<Vec<Triple>>,
    /// Whether a higher limit might find more.
    pub cut_short: bool,
}

/// A rule whose head is matched to a goal, and part of whose body is matched too.
struct Partial<'a> {
    goal: usize,
    rule: &'a Rule,
    values: Values,
    unmatched: Vec<Atom>,
}

pub(crate) struct Backward {
    closure: Closure,
    matches: Matches,
    /// The sorted members of each representative's clique.
    members: HashMap<Id, Vec<Id>>,
    /// Helper facts that have been proved, and now count as asserted.
    pub lemmas: HashSet<Triple>,
}

impl Backward {
    pub fn new(closure: Closure) -> Self {
        Self {
            matches: Matches::new(closure.clone()),
            closure,
            members: HashMap::new(),
            lemmas: HashSet::new(),
        }
    }

    pub fn texts(&self, literals: impl Iterator<Item = Id>) -> Result<Names, Error> {
        texts(&self.closure, literals)
    }

    /// For each of `triples`, itself if it is asserted in these very terms.
    pub fn asserted(&self, triples: &[Triple]) -> Result<Vec<Vec<Triple>>, Error> {
        let patterns: Vec<Pattern> = triples.iter().map(|triple| triple.map(Some)).collect();
        let mut asserted = self.closure.triples(View::Asserted, &patterns, None)?;
        for (found, triple) in asserted.iter_mut().zip(triples) {
            found.extend(self.lemmas.get(triple));
        }
        Ok(asserted)
    }

    /// For each of `triples`, all the asserted triples that differ from it only by equal terms.
    pub fn spellings(&mut self, triples: &[Triple]) -> Result<Vec<Vec<Triple>>, Error> {
        // Of helper facts, only `tessera:asserted` and the columns of tuples are asserted. The latter are binary.
        let may_be_asserted = |p: Id| p.helper_argument().is_none_or(|it| it.0 == Id::ASSERTED_RELATION);
        let facts = || triples.iter().enumerate().filter(|(_, triple)| may_be_asserted(triple[1]));
        let mut unknown: Vec<Id> =
            facts().flat_map(|(_, &[s, p, o])| [s, if p.is_helper() { s } else { p }, o]).collect();
        unknown.sort_unstable();
        unknown.dedup();
        unknown.retain(|term| !self.members.contains_key(term));
        for (&term, mut members) in unknown.iter().zip(self.closure.members(&unknown)?) {
            members.sort_unstable();
            self.members.insert(term, members);
        }

        let (mut patterns, mut askers) = (Vec::new(), Vec::new());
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
        for (asker, found) in askers.into_iter().zip(self.closure.triples(View::Asserted, &patterns, None)?) {
            let objects = &self.members[&triples[asker][2]];
            spellings[asker]
                .extend(found.into_iter().filter(|triple| objects.binary_search(&triple[2]).is_ok()));
        }
        Ok(spellings)
    }

    /// The ways to each of `goals`, reading about `limit` matches of any one pattern.
    pub fn ways(&mut self, rules: &Rules, goals: &[Triple], limit: usize) -> Result<Vec<Ways>, Error> {
        let mut partials = Vec::new();
        for rule in &rules.list {
            let constants = rules.constants_as_stored(rule);
            for (goal, &triple) in goals.iter().enumerate() {
                let matches = rule.head.iter().filter_map(|&head| constants.matching(head, triple));
                partials.extend(matches.map(|values| Partial {
                    goal,
                    rule,
                    values,
                    unmatched: rule.body.clone(),
                }));
            }
        }
        let mut ways = vec![Ways::default(); goals.len()];
        while !partials.is_empty() {
            let whole = Vec::from_iter(partials.extract_if(.., |rule| rule.unmatched.is_empty()));
            let literals =
                self.texts(whole.iter().flat_map(|whole| whole.values.tested_literals(whole.rule)))?;
            for Partial { goal, rule, values, .. } in whole {
                // One representative may stand for two different terms.
                let may_hold = |test: &Test| {
                    values.passes(test, &literals)
                        || matches!(test, Test::Different(..)) && rules.same_as.is_some()
                };
                if rule.tests.iter().all(may_hold) {
                    ways[goal].premises.push(rule.body.iter().map(|&atom| values.triple(atom)).collect());
                }
            }
            partials = self.match_one_more_atom(&partials, limit, &mut ways)?;
        }
        Ok(ways)
    }

    fn match_one_more_atom<'a>(
        &mut self,
        partials: &[Partial<'a>],
        limit: usize,
        ways: &mut [Ways],
    ) -> Result<Vec<Partial<'a>>, Error> {
        let choices: Vec<_> =
            partials.iter().map(|partial| (&partial.values, &partial.unmatched[..])).collect();
        let (mut longer, mut counts) = (Vec::new(), HashMap::new());
        for (partial, narrowest) in partials.iter().zip(self.matches.narrowest(&choices, limit)?) {
            let (&Partial { goal, rule, .. }, (position, Found { triples, is_all })) = (partial, narrowest);
            let mut unmatched = partial.unmatched.clone();
            let atom = unmatched.swap_remove(position);
            // The matches of successive atoms multiply, so each rule has an allowance for each goal.
            let count = counts.entry((goal, std::ptr::from_ref(rule))).or_insert(0);
            let allowed = triples.len().min(limit * 4 - *count);
            *count += allowed;
            ways[goal].cut_short |= !is_all || allowed < triples.len();
            let matches =
                triples[..allowed].iter().filter_map(|&triple| partial.values.matching(atom, triple));
            longer.extend(matches.map(|values| Partial { goal, rule, values, unmatched: unmatched.clone() }));
        }
        Ok(longer)
    }
}
