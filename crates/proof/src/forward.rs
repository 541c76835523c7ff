//! Reasons from a few asserted triples, in their own terms, and records why each fact holds.
//!
//! Terms are equal here only once a recorded fact says so. Rules match modulo those equalities, and
//! [`crate::steps`] later spells out the replacements. Each fact rests only on facts recorded before it.
//! The closure's representatives serve only to ignore conclusions that the search has not asked about.

use hashbrown::{HashMap, HashSet};
use tessera_query::Names;
use tessera_store::Id;

use crate::rules::{Atom, Rule, Rules, Values, is_fact, rename};
use crate::{Pattern, Triple};

/// A fact, and unless it is asserted, how it was derived.
pub(crate) struct Record<'a> {
    pub triple: Triple,
    pub derivation: Option<Derivation<'a>>,
}

pub(crate) struct Derivation<'a> {
    pub rule: &'a Rule,
    pub values: Values,
    /// For each atom of the body, a record that matches it but for equal terms.
    pub premises: Vec<usize>,
}

/// The records that match each pattern, with their triples in the leaders of the time.
type Index = HashMap<Pattern, Vec<(usize, Triple)>>;

pub(crate) struct Forward<'a> {
    pub rules: &'a Rules,
    pub records: Vec<Record<'a>>,
    /// The records that made two terms equal for the first time. As edges, they form a forest.
    pub links: Vec<usize>,
    /// A union-find by size. A term without a parent is the *leader* of those that are equal to it.
    parents: HashMap<Id, Id>,
    sizes: HashMap<Id, usize>,
    /// The first record of each triple in leaders.
    known: HashMap<Triple, usize>,
    representatives: HashMap<Id, Id>,
    relevant: HashSet<Triple>,
    /// The texts of the literals in the relevant triples, if any rule tests values.
    literals: Names,
    goal: Triple,
    /// How many more records may be tried against an atom. None once the goal has been derived.
    pub tries_left: u64,
}

impl<'a> Forward<'a> {
    /// Reasons until `goal` holds, or nothing is new that is `relevant` when spelled in `representatives`,
    /// or there are no tries left.
    pub fn run(
        rules: &'a Rules,
        representatives: HashMap<Id, Id>,
        relevant: HashSet<Triple>,
        literals: Names,
        asserted: impl Iterator<Item = Triple>,
        goal: Triple,
        tries_left: u64,
    ) -> Self {
        let (records, links, parents, sizes, known) = Default::default();
        let mut forward = Self {
            rules,
            records,
            links,
            parents,
            sizes,
            known,
            representatives,
            relevant,
            literals,
            goal,
            tries_left,
        };
        forward.records.extend(asserted.map(|triple| Record { triple, derivation: None }));
        for rule in rules.list.iter().filter(|rule| rule.body.is_empty()) {
            forward.conclude(rule, &[]);
        }
        // Each pass starts afresh under the equalities so far, and ends with the round that adds to them.
        loop {
            let links = forward.links.len();
            forward.known.clear();
            (0..forward.records.len()).for_each(|record| forward.learn(record));
            let (mut index, mut delta) = (Index::new(), 0..forward.records.len());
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
        self.representatives.iter().filter(differs).map(|(_, &clique)| clique).collect()
    }

    fn is_wanted(&self, triple: Triple) -> bool {
        is_fact(triple)
            && !self.holds(triple)
            && self.relevant.contains(&rename(triple, |term| self.representatives[&term]))
    }

    /// Whether a match that begins with `values` could still give something. Most of a large join cannot.
    fn may_conclude(&self, rule: &Rule, values: &Values) -> bool {
        rule.head.iter().any(|&atom| match values.pattern(atom) {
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
            let mut sides = [subject, object].map(|term| (*self.sizes.get(&term).unwrap_or(&1), term));
            sides.sort_unstable();
            let [(few, smaller), (many, larger)] = sides;
            self.parents.insert(smaller, larger);
            self.sizes.insert(larger, few + many);
            self.links.push(record);
        }
        self.known.entry(self.in_leaders([subject, predicate, object])).or_insert(record);
    }

    fn round(&mut self, delta: std::ops::Range<usize>, index: &mut Index) {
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
        let constants = |rule: &'a Rule| (rule, rule.values.map(|constant| self.leader(constant)));
        for (rule, constants) in Vec::from_iter(self.rules.list.iter().map(constants)) {
            // Most rules need some kind of schema that is not among these few triples.
            let may_match =
                |&atom: &Atom| !constants.can_look_up(atom) || index.contains_key(&constants.pattern(atom));
            if rule.body.iter().all(may_match) {
                let mut premises = vec![None; rule.body.len()];
                (0..rule.body.len())
                    .for_each(|atom| self.join(rule, atom, &delta, &constants, &mut premises, index));
            }
        }
    }

    /// Matches one atom to each of the `candidates`, and then the others that have no premise yet.
    fn join(
        &mut self,
        rule: &'a Rule,
        atom: usize,
        candidates: &[(usize, Triple)],
        values: &Values,
        premises: &mut [Option<usize>],
        index: &Index,
    ) {
        for &(record, triple) in candidates {
            let Some(tries_left) = self.tries_left.checked_sub(1) else { return };
            self.tries_left = tries_left;
            let Some(values) = values.matching(rule.body[atom], triple) else { continue };
            // One with a new leader has its turn in the next pass, so terms that share a key are not taken in pairs.
            if self.in_leaders(triple) != triple || !self.may_conclude(rule, &values) {
                continue;
            }
            premises[atom] = Some(record);
            let matches =
                |atom: usize| index.get(&values.pattern(rule.body[atom])).map_or(&[][..], Vec::as_slice);
            let unmatched = (0..premises.len())
                .filter(|&atom| premises[atom].is_none() && values.can_look_up(rule.body[atom]));
            match unmatched.min_by_key(|&atom| matches(atom).len()) {
                Some(next) => self.join(rule, next, matches(next), &values, premises, index),
                None => self.conclude(rule, &premises.iter().flatten().copied().collect::<Vec<_>>()),
            }
            premises[atom] = None;
        }
    }

    fn conclude(&mut self, rule: &'a Rule, premises: &[usize]) {
        let mut values = rule.values.clone();
        rule.body
            .iter()
            .zip(premises)
            .for_each(|(&atom, &premise)| values.fill(atom, self.records[premise].triple));
        if !rule.tests.iter().all(|test| values.passes(test, &self.literals)) {
            return;
        }
        for triple in rule.head.iter().map(|&atom| values.triple(atom)) {
            if self.is_wanted(triple) {
                let derivation = Derivation { rule, values: values.clone(), premises: premises.to_vec() };
                self.records.push(Record { triple, derivation: Some(derivation) });
                self.learn(self.records.len() - 1);
                if self.holds(self.goal) {
                    self.tries_left = 0;
                }
            }
        }
    }
}
