//! Proves facts of the lower layer.
//!
//! The closure is stored with representatives in place of their aliases. So a proof that the [search](crate::search)
//! finds in it may assume the very equality that it is to show. The search therefore only *guesses* which asserted
//! triples matter. A small reasoner then goes [`forward`] from just those, and records each step. So any proof that
//! results is valid, even if the closure or the guess is wrong.
//!
//! If that reasoner does not reach the goal, it shows which cliques were assumed. The search then also looks for all the
//! derivations of their `owl:sameAs`.

mod backward;
mod forward;
mod steps;

use std::collections::BTreeSet;

use hashbrown::{HashMap, HashSet};
use tessera_query::{Closure, Error, View};
use tessera_rules::{RuleSet, Test};
use tessera_store::Id;

use self::backward::LowerBackward;
use self::forward::{Forward, Relevance};
use self::steps::ShownSteps;
use crate::atom::Triple;
use crate::lookups::{FIRST_LIMIT, Lookups, hold};
use crate::proof::{Fact, Verdict};
use crate::rules::{LowerRules, Subgoal};
use crate::search::{Backward, ProofSearch};

/// Bounds the forward reasoner. It makes no look-ups, so it would not notice that its client has left.
const TRIES_MAX: u64 = 100_000_000;

/// `closure` without the facts of the upper layer. If there is no such layer, the two share what they have cached.
pub(crate) fn lower_layer(closure: &Closure, rules: &RuleSet) -> Closure {
    if rules.upper.is_empty() { closure.clone() } else { closure.lower_layer() }
}

/// Proves facts of the lower layer of one closure, and caches what it reads.
pub struct Prover {
    rules: LowerRules,
    lookups: Lookups,
    members: HashMap<Id, Vec<Id>>,
    keeps_lemmas: bool,
    lemmas: HashSet<Triple>,
}

impl Prover {
    /// A prover for a `closure` that was computed with `rules`.
    pub fn new(closure: &Closure, rules: &RuleSet) -> Result<Self, Error> {
        Ok(Self {
            rules: LowerRules::new(closure, rules)?,
            lookups: Lookups::new(closure),
            members: HashMap::new(),
            keeps_lemmas: false,
            lemmas: HashSet::new(),
        })
    }

    /// Proves each helper fact once, so that a long list is not walked for each of its members. A proof then lacks the
    /// premises that an earlier one has shown, and only all proofs together have all the leaves.
    pub(crate) fn keeping_lemmas(self) -> Self {
        Self { keeps_lemmas: true, ..self }
    }

    /// Looks for a proof of `fact`, in its very terms. Fails with [`Error::OverLimit`] rather than search for ever.
    pub fn prove(&mut self, fact: &Fact) -> Result<Verdict, Error> {
        let Self { rules, lookups, members, lemmas, .. } = self;
        let ids = |view| -> Result<Option<Triple>, Error> {
            let keys = lookups.closure.keys(view, &fact.each_ref().map(String::as_bytes))?;
            Ok(if let [Some(s), Some(p), Some(o)] = keys[..] { Some([s, p, o]) } else { None })
        };
        let Some((goal, stored)) = ids(View::Asserted)?.zip(ids(View::Stored)?) else {
            return Ok(Verdict::Absent);
        };
        if !hold(&lookups.closure, &[stored])?[0] {
            return Ok(Verdict::Absent);
        }
        let search =
            ProofSearch::new(LowerBackward { rules, lookups, lemmas, members, asserted: HashMap::new() });
        let Some(forward) = (Guess { search, goal, links: BTreeSet::new() }).improve(stored)? else {
            return Ok(Verdict::Unfounded);
        };
        let steps = ShownSteps::of(forward, goal);
        if self.keeps_lemmas {
            self.lemmas.extend(steps.helper_facts());
        }
        Ok(Verdict::Proved(steps.into_proof(&self.lookups.closure)?))
    }
}

/// The asserted triples that a search has met so far, from which the `goal` may follow.
struct Guess<'r, 'a> {
    search: ProofSearch<LowerBackward<'r, 'a>>,
    goal: Triple,
    /// The nodes for which all derivations are wanted, since each may link other members of a clique.
    links: BTreeSet<usize>,
}

impl<'r> Guess<'r, '_> {
    /// Searches on from the goal as it is `stored`, until going forward reaches it. Returns `None` if it never can.
    fn improve(mut self, stored: Triple) -> Result<Option<Forward<'r>>, Error> {
        let root = self.search.node(stored);
        self.search.roots.insert(root);
        if self.search.backward.are_given(&[self.goal])?[0] {
            self.search.backward.asserted = [(stored, vec![self.goal])].into_iter().collect();
            self.search.give(root);
        }
        let mut tries_left = TRIES_MAX;
        loop {
            let (relied_on, mut wanted) = self.search.cheapest_proofs();
            if self.search.cheapest[root].is_none() {
                return Ok(None);
            }
            // A root that is hard to prove may turn out not to be needed, so do not always wait for all.
            if wanted.is_empty() || self.search.roots.len() > 1 && self.search.iterations.is_power_of_two() {
                let forward = self.go_forward(stored, tries_left)?;
                if forward.holds(self.goal) {
                    return Ok(Some(forward));
                } else if forward.tries_left == 0 {
                    return Err(self.search.over_limit());
                }
                tries_left = forward.tries_left;
                wanted.extend(self.want_links(&relied_on, &forward.unproved_cliques()));
            }
            if !self.search.iterate(wanted)? {
                return Ok(None);
            }
        }
    }

    fn go_forward(&self, stored: Triple, tries_left: u64) -> Result<Forward<'r>, Error> {
        let LowerBackward { rules, lookups, asserted, .. } = &self.search.backward;
        let met = || self.search.nodes.iter().map(|node| node.goal);
        let asserted =
            || met().flat_map(|met| asserted.get(&met).into_iter().flatten().map(move |&it| (it, met)));
        let mut representatives = rules.representatives.clone();
        representatives
            .extend(asserted().chain([(self.goal, stored)]).flat_map(|(own, met)| own.into_iter().zip(met)));
        let tests = || rules.as_written.iter().flat_map(|rule| &rule.body).filter_map(Subgoal::test);
        // A blank node passes such a test only once it has been shown to be equal to an IRI.
        if tests().any(|test| matches!(test, Test::Iri(_))) {
            let named = representatives.iter().filter(|(own, met)| own.kind() != met.kind());
            representatives.extend(Vec::from_iter(named.map(|(_, &met)| (met, met))));
        }
        let tests_values = tests().any(|test| matches!(test, Test::Values(_)));
        let literals =
            met().map(|[_, _, object]| object).filter(|object| tests_values && !object.is_resource());
        let scope = Relevance {
            goal: self.goal,
            representatives,
            relevant: met().collect(),
            literals: lookups.terms.texts(literals)?,
        };
        Ok(Forward::run(rules, scope, asserted().map(|(own, _)| own), tries_left))
    }

    /// Goes one level further in search of what links the members of the `unproved` cliques, as far as the cheapest proofs
    /// have `relied_on` those. Returns the nodes to expand.
    fn want_links(&mut self, relied_on: &BTreeSet<usize>, unproved: &HashSet<Id>) -> Vec<usize> {
        let search = &mut self.search;
        let Some(same_as) = search.backward.rules.stored_same_as() else { return Vec::new() };
        let is_affected = |node: &usize| search.nodes[*node].goal.iter().any(|term| unproved.contains(term));
        let derivations =
            self.links.iter().copied().filter(is_affected).flat_map(|link| &search.nodes[link].derivations);
        let mut premises =
            Vec::from_iter(derivations.flat_map(|&it| &search.derivations[it].premises).copied());
        self.links.extend(premises.iter().copied().filter(is_affected));
        premises.retain(|&premise| search.roots.insert(premise) && search.is_new(premise));

        let terms = HashSet::<Id>::from_iter(relied_on.iter().flat_map(|&node| search.nodes[node].goal));
        for &clique in BTreeSet::from_iter(unproved) {
            let link = search.node([clique, same_as, clique]);
            self.links.extend(terms.contains(&clique).then_some(link));
        }
        let unexpanded =
            self.links.iter().copied().filter(|&link| search.nodes[link].limit == Some(FIRST_LIMIT));
        unexpanded.chain(premises).collect()
    }
}
