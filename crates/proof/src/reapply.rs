//! Applies every rule once more, by plain look-ups, to find conclusions that a closure lacks.
//!
//! Each rule has one *anchor* among its atoms. Whoever checks a partition matches the anchor to that partition's
//! triples, and the other atoms to the whole closure. So every application of a rule is checked exactly once.

use std::mem::take;

use tessera_query::{Closure, Error, Names};
use tessera_store::{Entry, Id, Order};

use crate::Triple;
use crate::context::Context;
use crate::matches::{Found, Matches};
use crate::ranges::Ranges;
use crate::rules::{Atom, Rule, Rules, Values, is_fact, texts};

/// How many matches of a pattern are read at first. Where that is not enough, 64 times as many are.
const FIRST_LIMIT: usize = 64;
/// These bound the memory that each atom of a rule can take. The larger they are, the fewer the round trips.
const ROWS_MAX: usize = 1 << 17;
const MATCHES_MAX: usize = ROWS_MAX * FIRST_LIMIT;
const UNCHECKED_MAX: usize = 1 << 20;
const UNTESTED_MAX: usize = 1 << 14;
/// So many rows choose the next atom for all that come with them.
const VOTERS: usize = 8;
const MISSING_MAX: usize = 20;

/// The slots of many [`Values`] of one rule, end to end.
type Rows = Vec<Option<Id>>;

pub(crate) struct Reapplication<'a> {
    closure: &'a Closure,
    rules: &'a Rules,
    matches: Matches,
    /// Whether it goes on with only the first few matches of each pattern.
    samples: bool,
    /// Of the current rule, with room for joining a row with it.
    context: (Context, Values),
    /// In place of a context, if the rule has them, with the matches of the other atoms that have yet to search them.
    ranges: Option<(Ranges, Vec<Values>)>,
    /// Matches of the current rule that wait for the texts of the literals that it tests.
    untested: Vec<Values>,
    /// Conclusions of the current rule that have yet to be looked up.
    unchecked: Vec<Entry>,
    /// The first few conclusions that the closure lacks, with their rules.
    pub missing: Vec<(&'a str, Triple)>,
}

impl<'a> Reapplication<'a> {
    pub fn new(closure: &'a Closure, rules: &'a Rules) -> Self {
        Self {
            closure,
            rules,
            matches: Matches::new(closure.clone()),
            samples: false,
            context: Default::default(),
            ranges: None,
            untested: Vec::new(),
            unchecked: Vec::new(),
            missing: Vec::new(),
        }
    }

    /// One that takes little time whatever it is given, and may overlook something.
    pub fn sampling(closure: &'a Closure, rules: &'a Rules) -> Self {
        Self { samples: true, ..Self::new(closure, rules) }
    }

    /// Applies the rules that have no body.
    pub fn apply_unconditional(&mut self) -> Result<(), Error> {
        for rule in self.rules.list.iter().filter(|rule| rule.body.is_empty()) {
            let values = self.rules.constants_as_stored(rule);
            self.context = (Context::trivial(&values), values.clone());
            self.conclude(rule, &values)?;
            self.check(rule)?;
        }
        Ok(())
    }

    /// Applies each rule with its anchor matched to `triples`, which have one predicate.
    pub fn apply_to(&mut self, triples: &[Triple]) -> Result<(), Error> {
        // Equality can leave two tuples with the same columns, and a conclusion about either one is enough.
        let is_checked = |rule: &&Rule| !(rule.makes_tuples && self.rules.same_as.is_some());
        for rule in
            Vec::from_iter(self.rules.list.iter().filter(is_checked).filter(|rule| !rule.body.is_empty()))
        {
            self.apply_at(rule, anchor(rule), triples)?;
        }
        Ok(())
    }

    /// The same for one rule, with any of its atoms as the `anchor`.
    pub fn apply_at(&mut self, rule: &'a Rule, anchor: usize, triples: &[Triple]) -> Result<(), Error> {
        let mut others = rule.body.clone();
        let anchor = others.swap_remove(anchor);
        let mut values = self.rules.constants_as_stored(rule);
        // The predicate alone rules out most rules, such as all those about kinds of property that it is not.
        if !values.bind_predicate(anchor, triples[0][1]) || !self.may_match(&values, &others)? {
            return Ok(());
        }
        let ranges = Ranges::split_off(
            (rule, &values),
            &mut others,
            (anchor, triples),
            &mut self.matches,
            self.closure,
        )?;
        if let Some(ranges) = ranges {
            let rows = ranges.rows(&values);
            self.ranges = Some((ranges, Vec::new()));
            self.extend(rule, rows, &others, FIRST_LIMIT)?;
            self.search_ranges(rule)?;
            self.ranges = None;
            return self.check(rule);
        }
        self.context = (Context::split_off(&mut others, anchor, &values, &mut self.matches)?, values.clone());
        if self.context.0.is_empty() {
            return Ok(());
        }
        let mut rows = Rows::new();
        self.multiply(rule, (values.clone().slots(), &mut values), anchor, triples, &others, &mut rows)?;
        self.extend(rule, rows, &others, FIRST_LIMIT)?;
        self.check(rule)
    }

    fn may_match(&mut self, values: &Values, atoms: &[Atom]) -> Result<bool, Error> {
        Ok(!atoms.iter().any(|&atom| values.can_look_up(atom))
            || !self.matches.narrowest(&[(values, atoms)], FIRST_LIMIT)?[0].1.triples.is_empty())
    }

    /// Matches the `unmatched` atoms in every way, for each of `rows`.
    fn extend(&mut self, rule: &'a Rule, rows: Rows, unmatched: &[Atom], limit: usize) -> Result<(), Error> {
        let (mut values, width) = (rule.values.clone(), rule.values.slots().len());
        let without = |atom: usize| [&unmatched[..atom], &unmatched[atom + 1..]].concat();
        let rests = Vec::from_iter((0..unmatched.len()).map(without));
        for rows in rows.chunks((MATCHES_MAX / limit).max(1) * width) {
            let (mut longer, mut wider) = (vec![Rows::new(); unmatched.len()], Rows::new());
            for (row, (atom, found)) in rows.chunks(width).zip(self.choose(rule, rows, unmatched, limit)?) {
                if found.is_all || self.samples {
                    let (rest, longer) = (&rests[atom], &mut longer[atom]);
                    self.multiply(rule, (row, &mut values), unmatched[atom], &found.triples, rest, longer)?;
                } else {
                    wider.extend_from_slice(row);
                }
            }
            for (rest, rows) in rests.iter().zip(longer) {
                self.extend(rule, rows, rest, FIRST_LIMIT)?;
            }
            self.extend(rule, wider, unmatched, limit * FIRST_LIMIT)?;
        }
        Ok(())
    }

    /// For each of `rows`, the atom to match next and its matches. At first a few rows choose for all, which spares
    /// looking up the other atoms. Those for which that choice proves wide come back, and choose for themselves.
    fn choose(
        &mut self,
        rule: &Rule,
        rows: &[Option<Id>],
        atoms: &[Atom],
        limit: usize,
    ) -> Result<Vec<(usize, Found)>, Error> {
        let rows = rows.chunks(rule.values.slots().len());
        let is_first = limit == FIRST_LIMIT;
        let values = |row| {
            let mut values = rule.values.clone();
            values.load(row);
            values
        };
        let voters = rows.clone().step_by(if is_first { rows.len().div_ceil(VOTERS) } else { 1 });
        let voters = Vec::from_iter(voters.map(values));
        let votes =
            self.matches.narrowest(&Vec::from_iter(voters.iter().map(|voter| (voter, atoms))), limit)?;
        if votes.len() == rows.len() {
            return Ok(votes);
        }
        let support = |atom: &usize| votes.iter().filter(|vote| vote.0 == *atom).count();
        let atom = (0..atoms.len()).max_by_key(support).expect("an atom");
        let patterns = Vec::from_iter(rows.map(|row| Values::pattern_in(row, atoms[atom])));
        Ok(self.matches.of(&patterns, limit)?.into_iter().map(|found| (atom, found)).collect())
    }

    /// Extends a row by each of `triples` as `atom`. The results wait in `longer` for the `rest` of the atoms.
    fn multiply(
        &mut self,
        rule: &'a Rule,
        (row, scratch): (&[Option<Id>], &mut Values),
        atom: Atom,
        triples: &[Triple],
        rest: &[Atom],
        longer: &mut Rows,
    ) -> Result<(), Error> {
        if !triples.is_empty() {
            scratch.load(row);
        }
        for &triple in triples {
            scratch.reload(atom, row);
            if !scratch.bind_all(atom, triple) {
                continue;
            } else if rest.is_empty() {
                self.conclude(rule, scratch)?;
                continue;
            }
            longer.extend_from_slice(scratch.slots());
            if longer.len() == ROWS_MAX * row.len() {
                self.extend(rule, take(longer), rest, FIRST_LIMIT)?;
            }
        }
        Ok(())
    }

    fn conclude(&mut self, rule: &'a Rule, values: &Values) -> Result<(), Error> {
        if let Some((ranges, waiting)) = &mut self.ranges {
            waiting.extend(ranges.compared(values).all(|term| !term.is_resource()).then(|| values.clone()));
            return if waiting.len() >= UNTESTED_MAX { self.search_ranges(rule) } else { Ok(()) };
        }
        let (context, whole) = &mut self.context;
        let no_literals = Names::default();
        for solution in context.candidates(values) {
            if !whole.unite(values, solution) {
                continue;
            }
            if whole.tested_literals(rule).next().is_some() {
                self.untested.push(whole.clone());
            } else {
                self.unchecked.extend(conclusions(rule, whole, &no_literals));
            }
        }
        let is_full = self.unchecked.len() >= UNCHECKED_MAX || self.untested.len() >= UNTESTED_MAX;
        if is_full { self.check(rule) } else { Ok(()) }
    }

    /// Joins the matches that wait with those in the ranges.
    fn search_ranges(&mut self, rule: &'a Rule) -> Result<(), Error> {
        let (ranges, waiting) = self.ranges.take().expect("the rule has ranges");
        let literals = texts(self.closure, waiting.iter().flat_map(|values| ranges.compared(values)))?;
        for values in &waiting {
            for own in ranges.candidates(values, &literals) {
                let mut whole = own.clone();
                self.untested.extend(whole.unite(values, own).then_some(whole));
                if self.untested.len() >= UNTESTED_MAX {
                    self.check(rule)?;
                }
            }
        }
        self.ranges = Some((ranges, Vec::new()));
        Ok(())
    }

    fn check(&mut self, rule: &'a Rule) -> Result<(), Error> {
        let literals =
            texts(self.closure, self.untested.iter().flat_map(|values| values.tested_literals(rule)))?;
        for values in self.untested.drain(..) {
            self.unchecked.extend(conclusions(rule, &values, &literals));
        }
        let lacking = self.closure.lacking(self.unchecked.drain(..))?.into_iter();
        let missing = lacking.map(|entry| (rule.name.as_str(), entry.triple(Order::BySubject)));
        self.missing.extend(missing.take(MISSING_MAX - self.missing.len()));
        Ok(())
    }
}

/// What follows from a match of the whole body: nothing unless it passes the tests.
fn conclusions(rule: &Rule, values: &Values, literals: &Names) -> impl Iterator<Item = Entry> {
    let passes = rule.tests.iter().all(|test| values.passes(test, literals));
    let triples = rule.head.iter().filter(move |_| passes).map(|&atom| values.triple(atom));
    triples
        .filter(|&triple| is_fact(triple))
        .map(|[subject, predicate, object]| Entry::new(predicate, subject, object))
}

/// The atom that is likely to be the data: one that fits any predicate, or else the one from which most others
/// can be looked up by subject, since a subject has few triples where an object may have millions.
fn anchor(rule: &Rule) -> usize {
    let merit = |&atom: &usize| {
        let mut reached = vec![rule.body[atom]];
        let follows = |reached: &[Atom], other: &Atom| {
            !reached.contains(other) && reached.iter().any(|atom| atom.slots.contains(&other.slots[0]))
        };
        while let Some(&next) = rule.body.iter().find(|other| follows(&reached, other)) {
            reached.push(next);
        }
        (rule.values.pattern(rule.body[atom])[1].is_none(), reached.len())
    };
    (0..rule.body.len()).max_by_key(merit).expect("a body")
}
