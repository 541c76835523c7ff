//! Applies every rule once more, by plain look-ups, to find conclusions that a closure lacks.
//!
//! Each rule has one *anchor* among its atoms. Whoever checks a partition matches the anchor to that partition's
//! triples, and the other atoms to the whole closure. So every application of a rule is checked exactly once.

use std::mem::take;

use hashbrown::HashSet;
use tessera_query::{Closure, Error, View};

use crate::matches::Matches;
use crate::rules::{Atom, Rule, Rules, Values};
use crate::{Pattern, Triple};

/// How many matches of a pattern are read at first. Where that is not enough, 64 times as many are.
const FIRST_LIMIT: usize = 64;
/// These bound the memory that each atom of a rule can take.
const ROWS_MAX: usize = 1 << 14;
const MATCHES_MAX: usize = 1 << 20;
const MISSING_MAX: usize = 20;

pub(crate) struct Reapplication<'a> {
    closure: &'a Closure,
    rules: &'a Rules,
    matches: Matches,
    /// Conclusions of the current rule that have yet to be looked up.
    unchecked: HashSet<Triple>,
    /// The first few conclusions that the closure lacks, with their rules.
    pub missing: Vec<(&'a str, Triple)>,
}

impl<'a> Reapplication<'a> {
    pub fn new(closure: &'a Closure, rules: &'a Rules) -> Self {
        Self {
            closure,
            rules,
            matches: Matches::new(closure.clone()),
            unchecked: HashSet::new(),
            missing: Vec::new(),
        }
    }

    /// Applies the rules that have no body.
    pub fn apply_unconditional(&mut self) -> Result<(), Error> {
        for rule in self.rules.list.iter().filter(|rule| rule.body.is_empty()) {
            self.extend(rule, vec![self.rules.constants_as_stored(rule)], &[], FIRST_LIMIT)?;
            self.check(rule)?;
        }
        Ok(())
    }

    /// Applies each rule with its anchor matched to `triples`, which have one predicate.
    pub fn apply_to(&mut self, triples: &[Triple]) -> Result<(), Error> {
        for rule in self.rules.list.iter().filter(|rule| !rule.body.is_empty()) {
            let mut others = rule.body.clone();
            let anchor = others.swap_remove(anchor(rule));
            let mut values = self.rules.constants_as_stored(rule);
            // The predicate alone rules out most rules, such as all those about kinds of property that it is not.
            if !values.bind(anchor[1], triples[0][1]) || !self.may_match(&values, &others)? {
                continue;
            }
            let rows = triples.iter().filter_map(|&triple| values.matching(anchor, triple)).collect();
            self.extend(rule, rows, &others, FIRST_LIMIT)?;
            self.check(rule)?;
        }
        Ok(())
    }

    fn may_match(&mut self, values: &Values, atoms: &[Atom]) -> Result<bool, Error> {
        Ok(atoms.is_empty()
            || !self.matches.narrowest(&[(values, atoms)], FIRST_LIMIT)?[0].1.triples.is_empty())
    }

    /// Matches the `unmatched` atoms in every way, for each of `rows`.
    fn extend(
        &mut self,
        rule: &'a Rule,
        rows: Vec<Values>,
        unmatched: &[Atom],
        limit: usize,
    ) -> Result<(), Error> {
        if unmatched.is_empty() {
            rows.iter().for_each(|values| self.conclude(rule, values));
            return if self.unchecked.len() >= ROWS_MAX { self.check(rule) } else { Ok(()) };
        }
        let without = |atom: usize| [&unmatched[..atom], &unmatched[atom + 1..]].concat();
        for rows in rows.chunks((MATCHES_MAX / limit).max(1)) {
            let choices: Vec<_> = rows.iter().map(|values| (values, unmatched)).collect();
            let (mut longer, mut wider) = (vec![Vec::new(); unmatched.len()], Vec::new());
            for (values, (atom, found)) in rows.iter().zip(self.matches.narrowest(&choices, limit)?) {
                if !found.is_all {
                    wider.push(values.clone());
                    continue;
                }
                for &triple in found.triples.iter() {
                    longer[atom].extend(values.matching(unmatched[atom], triple));
                    if longer[atom].len() == ROWS_MAX {
                        self.extend(rule, take(&mut longer[atom]), &without(atom), FIRST_LIMIT)?;
                    }
                }
            }
            for (atom, rows) in longer.into_iter().enumerate() {
                self.extend(rule, rows, &without(atom), FIRST_LIMIT)?;
            }
            self.extend(rule, wider, unmatched, limit * FIRST_LIMIT)?;
        }
        Ok(())
    }

    fn conclude(&mut self, rule: &Rule, values: &Values) {
        if rule.tests.iter().all(|&test| values.passes(test)) {
            let conclusions = rule.head.iter().map(|&atom| values.triple(atom));
            self.unchecked
                .extend(conclusions.filter(|triple| triple[0].is_resource() && triple[1].is_resource()));
        }
    }

    fn check(&mut self, rule: &'a Rule) -> Result<(), Error> {
        let conclusions: Vec<Triple> = self.unchecked.drain().collect();
        let patterns: Vec<Pattern> = conclusions.iter().map(|triple| triple.map(Some)).collect();
        let found = conclusions.into_iter().zip(self.closure.triples(View::Stored, &patterns, None)?);
        let missing =
            found.filter(|(_, found)| found.is_empty()).map(|(triple, _)| (rule.name.as_str(), triple));
        self.missing.extend(missing.take(MISSING_MAX - self.missing.len()));
        Ok(())
    }
}

/// The atom that is likely to be the data: one that fits any predicate, or else the one from which most others
/// can be looked up by subject, since a subject has few triples where an object may have millions.
fn anchor(rule: &Rule) -> usize {
    let merit = |&atom: &usize| {
        let mut reached = vec![rule.body[atom]];
        let follows = |reached: &[Atom], other: &Atom| {
            !reached.contains(other) && reached.as_flattened().contains(&other[0])
        };
        while let Some(&next) = rule.body.iter().find(|other| follows(&reached, other)) {
            reached.push(next);
        }
        (rule.values.pattern(rule.body[atom])[1].is_none(), reached.len())
    };
    (0..rule.body.len()).max_by_key(merit).expect("a body")
}
