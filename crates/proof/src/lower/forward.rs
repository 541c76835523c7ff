//! Reasons from a few asserted triples, in their own terms, and records why each fact holds.
//!
//! Terms are equal here only once a recorded fact says so. Rules match modulo those equalities, and
//! [`super::steps`] later spells out the replacements. Each fact rests only on facts recorded before it.
//! The closure's representatives serve only to ignore conclusions that the search has not asked about.

use std::cell::RefCell;

use hashbrown::{HashMap, HashSet};
use tessera_query::Pattern;
use tessera_rdf::Kind;
use tessera_rules::Test;
use tessera_store::Id;
use xxhash_rust::xxh3::Xxh3;

use crate::atom::{Binding, NumberedAtom, Triple, is_fact, rename};
use crate::rules::{LowerRules, NumberedRule, Subgoal, atoms};
use crate::terms::TermTexts;

/// A fact, and unless it is asserted, how it was derived.
pub(super) struct FactRecord<'a> {
    pub triple: Triple,
    pub inference: Option<Inference<'a>>,
}

pub(super) struct Inference<'a> {
    pub rule: &'a NumberedRule,
    pub binding: Binding,
    /// For each atom of the body, a record that matches it but for equal terms.
    pub premises: Vec<usize>,
}

/// What the search has asked about.
pub(super) struct Relevance {
    pub goal: Triple,
    /// The stored triples that the search has met.
    pub relevant: HashSet<Triple>,
    /// The closure's representative of each term that may come up.
    pub representatives: HashMap<Id, Id>,
    /// The texts of the literals in the relevant triples, if any rule tests values.
    pub literals: TermTexts,
}

/// A rule during one round, with the leaders of its constants.
struct RuleInRound<'a, 'i> {
    rule: &'a NumberedRule,
    body: Vec<NumberedAtom>,
    index: &'i RecordIndex,
    /// A hash of each partial match that has been gone on with: of which atoms they have matched, and the values that the rest needs.
    tried: RefCell<HashSet<u128>>,
}

impl RuleInRound<'_, '_> {
    /// Whether no earlier partial match has had the same to offer. Otherwise a long body would cost the product of its atoms' matches.
    fn is_new(&self, binding: &Binding, premises: &[Option<usize>]) -> bool {
        // A test goes by how the premises spell a term.
        if premises.len() < 3 || self.rule.body.len() > premises.len() {
            return true;
        }
        let (mut hash, mut needed) = (Xxh3::new(), Vec::from_iter(&self.rule.head));
        for (atom, premise) in self.body.iter().zip(premises) {
            hash.update(&[premise.is_some().into()]);
            needed.extend(premise.is_none().then_some(atom));
        }
        for value in needed.into_iter().flat_map(|atom| atom.variables()).filter_map(|it| binding[it]) {
            hash.update(&value.bits().to_le_bytes());
        }
        let state = hash.digest128();
        let mut tried = self.tried.borrow_mut();
        if tried.len() < REMEMBERED_MAX { tried.insert(state) } else { !tried.contains(&state) }
    }
}

/// Partial matches of one rule in one round.
const REMEMBERED_MAX: usize = 1 << 18;

/// The records that match each pattern, with their triples in the leaders of the time.
type RecordIndex = HashMap<Pattern, Vec<(usize, Triple)>>;

pub(super) struct Forward<'a> {
    pub rules: &'a LowerRules,
    pub records: Vec<FactRecord<'a>>,
    /// The records that made two terms equal for the first time. As edges, they form a forest.
    pub links: Vec<usize>,
    /// A union-find by size. A term without a parent is the *leader* of those that are equal to it.
    parents: HashMap<Id, Id>,
    sizes: HashMap<Id, usize>,
    /// For a leader, an IRI that is equal to it. A leader is itself an IRI if it can be.
    other_iris: HashMap<Id, Id>,
    /// The first record of each triple in leaders.
    known: HashMap<Triple, usize>,
    scope: Relevance,
    /// How many more records may be tried against an atom. None once the goal has been derived.
    pub tries_left: u64,
}

impl<'a> Forward<'a> {
    /// Reasons until the goal holds, or nothing relevant is new, or there are no tries left.
    pub fn run(
        rules: &'a LowerRules,
        scope: Relevance,
        asserted: impl Iterator<Item = Triple>,
        tries_left: u64,
    ) -> Self {
        let (goal, records) =
            (scope.goal, asserted.map(|triple| FactRecord { triple, inference: None }).collect());
        let (links, parents, sizes, other_iris, known) = Default::default();
        let mut forward =
            Self { rules, records, links, parents, sizes, other_iris, known, scope, tries_left };
        for rule in rules.as_written.iter().filter(|rule| atoms(&rule.body).next().is_none()) {
            forward.conclude(rule, &[]);
        }
        // Each pass starts afresh under the equalities so far, and ends with the round that adds to them.
        loop {
            let links = forward.links.len();
            forward.known.clear();
            (0..forward.records.len()).for_each(|record| forward.learn(record));
            let (mut index, mut delta) = (RecordIndex::new(), 0..forward.records.len());
            while forward.links.len() == links {
                if delta.is_empty() || forward.tries_left == 0 || forward.holds(goal) {
                    return forward;
                }
                forward.round(delta.clone(), &mut index);
                delta = delta.end..forward.records.len();
            }
        }
    }

    pub fn holds(&self, triple: Triple) -> bool {
        self.record_of(triple).is_some()
    }

    /// A record that differs from `triple` only by equal terms.
    pub fn record_of(&self, triple: Triple) -> Option<usize> {
        self.known.get(&self.in_leaders(triple)).copied()
    }

    /// The representatives whose members, as far as they were met, have not all been shown to be equal.
    pub fn unproved_cliques(&self) -> HashSet<Id> {
        let mut leaders = HashMap::new();
        let differs = |&(&term, &clique): &(&Id, &Id)| {
            *leaders.entry(clique).or_insert(self.leader(term)) != self.leader(term)
        };
        self.scope.representatives.iter().filter(differs).map(|(_, &clique)| clique).collect()
    }

    fn is_wanted(&self, triple: Triple) -> bool {
        is_fact(triple)
            && !self.holds(triple)
            && self.scope.relevant.contains(&rename(triple, |term| self.scope.representatives[&term]))
    }

    /// Whether a match that begins with `binding` could still give something. Most of a large join cannot.
    fn may_conclude(&self, rule: &NumberedRule, binding: &Binding) -> bool {
        rule.head.iter().any(|atom| match atom.pattern(binding) {
            [Some(subject), Some(predicate), Some(object)] => self.is_wanted([subject, predicate, object]),
            _ => true,
        })
    }

    fn leader(&self, mut term: Id) -> Id {
        while let Some(&parent) = self.parents.get(&term) {
            term = parent;
        }
        term
    }

    fn in_leaders(&self, triple: Triple) -> Triple {
        rename(triple, |term| self.leader(term))
    }

    fn learn(&mut self, record: usize) {
        let [subject, predicate, object] = self.in_leaders(self.records[record].triple);
        let equates = self.rules.same_as.is_some_and(|same_as| self.leader(same_as) == predicate);
        if equates && object.is_resource() && subject != object {
            let mut sides = [subject, object]
                .map(|term| (term.kind() == Kind::Iri, *self.sizes.get(&term).unwrap_or(&1), term));
            sides.sort_unstable();
            let [(are_iris, few, smaller), (_, many, larger)] = sides;
            self.other_iris.extend(are_iris.then_some((larger, smaller)));
            self.parents.insert(smaller, larger);
            self.sizes.insert(larger, few + many);
            self.links.push(record);
        }
        self.known.entry(self.in_leaders([subject, predicate, object])).or_insert(record);
    }

    fn round(&mut self, delta: std::ops::Range<usize>, index: &mut RecordIndex) {
        let mut delta: Vec<_> =
            delta.map(|record| (record, self.in_leaders(self.records[record].triple))).collect();
        delta.retain(|(record, triple)| self.known[triple] == *record);
        for &(record, triple) in &delta {
            // Only an atom that names a helper relation sees its facts.
            for given in (0..8).filter(|given| given & 2 != 0 || triple[1].is_resource()) {
                let pattern =
                    [0, 1, 2].map(|position| (given >> position & 1 == 1).then_some(triple[position]));
                index.entry(pattern).or_default().push((record, triple));
            }
        }
        // In the leaders of the index. A predicate that joins `owl:sameAs` in this round must not match it before
        // its triples have become links, or a link could come to rest on itself.
        let in_leaders = |rule: &'a NumberedRule| {
            let body =
                Vec::from_iter(atoms(&rule.body).map(|atom| atom.renamed(|constant| self.leader(constant))));
            // Most rules need some kind of schema that is not among these few triples.
            let may_match = |atom: &NumberedAtom| {
                !atom.can_be_looked_up(&rule.unbound) || index.contains_key(&atom.pattern(&rule.unbound))
            };
            body.iter().all(may_match).then_some(RuleInRound { rule, body, index, tried: RefCell::default() })
        };
        for applied in Vec::from_iter(self.rules.as_written.iter().filter_map(in_leaders)) {
            let mut premises = vec![None; applied.body.len()];
            (0..premises.len())
                .for_each(|atom| self.join(&applied, atom, &delta, &applied.rule.unbound, &mut premises));
        }
    }

    /// Matches one atom to each of the `candidates`, and then the others that have no premise yet.
    fn join(
        &mut self,
        applied @ RuleInRound { rule, body, index, .. }: &RuleInRound<'a, '_>,
        atom: usize,
        candidates: &[(usize, Triple)],
        binding: &Binding,
        premises: &mut [Option<usize>],
    ) {
        for &(record, triple) in candidates {
            let Some(tries_left) = self.tries_left.checked_sub(1) else { return };
            self.tries_left = tries_left;
            let is_likely = body[atom].may_match(binding, triple);
            let Some(binding) = is_likely.then(|| body[atom].matching(binding, triple)).flatten() else {
                continue;
            };
            // One with a new leader has its turn in the next pass, so terms that share a key are not taken in pairs.
            if self.in_leaders(triple) != triple || !self.may_conclude(rule, &binding) {
                continue;
            }
            premises[atom] = Some(record);
            let matches =
                |atom: usize| index.get(&body[atom].pattern(&binding)).map_or(&[][..], Vec::as_slice);
            let unmatched = (0..premises.len())
                .filter(|&atom| premises[atom].is_none() && body[atom].can_be_looked_up(&binding));
            match unmatched.min_by_key(|&atom| matches(atom).len()) {
                Some(next) if matches(next).is_empty() || !applied.is_new(&binding, premises) => {}
                Some(next) => self.join(applied, next, matches(next), &binding, premises),
                None => self.conclude(rule, &premises.iter().flatten().copied().collect::<Vec<_>>()),
            }
            premises[atom] = None;
        }
    }

    /// Puts equal terms in the place of those that would fail a test for being an IRI, or one that two IRIs differ.
    fn choose_iris(&self, rule: &NumberedRule, binding: &mut Binding) {
        let tests = || rule.body.iter().filter_map(Subgoal::test);
        let wants_iri = |variable| tests().any(|test| *test == Test::Iri(variable));
        for test in tests() {
            if let Test::Iri(x) = *test {
                binding[x] = binding[x].map(|it| if it.kind() == Kind::Iri { it } else { self.leader(it) });
            }
        }
        for test in tests() {
            if let Test::Different(x, y) = *test
                && wants_iri(x)
                && wants_iri(y)
                && let Some(term) = binding[x].filter(|_| binding[x] == binding[y])
                && let Some(&other) = self.other_iris.get(&self.leader(term))
            {
                (binding[x], binding[y]) = (Some(self.leader(term)), Some(other));
            }
        }
    }

    fn conclude(&mut self, rule: &'a NumberedRule, premises: &[usize]) {
        // A variable takes the first of the equal terms that the premises have for it.
        let mut binding = rule.unbound.clone();
        for (atom, &premise) in atoms(&rule.body).zip(premises) {
            atom.bind(&mut binding, self.records[premise].triple);
        }
        self.choose_iris(rule, &mut binding);
        if !rule.body.iter().filter_map(Subgoal::test).all(|test| self.scope.literals.passes(test, &binding))
        {
            return;
        }
        for triple in rule.head.iter().map(|atom| atom.triple(&binding)) {
            if self.is_wanted(triple) {
                let inference = Inference { rule, binding: binding.clone(), premises: premises.to_vec() };
                self.records.push(FactRecord { triple, inference: Some(inference) });
                self.learn(self.records.len() - 1);
                if self.holds(self.scope.goal) {
                    self.tries_left = 0;
                }
            }
        }
    }
}
