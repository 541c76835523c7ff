//! Applies the rules of the lower layer once more, to find conclusions that a closure lacks.
//!
//! Each rule has one *anchor* among its atoms. Whoever checks a partition matches the anchor to that partition's
//! triples, and the other atoms to the whole closure. So every application of a rule is checked exactly once.

use tessera_query::{Closure, Error};

use super::index::{SolutionIndex, range_tests};
use crate::atom::{Binding, NumberedAtom, Triple, is_fact};
use crate::join::{BodyJoin, Row};
use crate::lookups::{FIRST_LIMIT, Lookups, lacking};
use crate::rules::{LowerRules, NumberedRule, Subgoal, atoms};

const MISSING_MAX: usize = 20;
/// The most solutions that are indexed.
const INDEXED_MAX: usize = 1 << 18;
/// An atom with more matches than this is not taken for part of the schema.
const SCHEMA_MATCHES_MAX: usize = 1024;

pub(crate) struct Reapplication<'a> {
    lookups: Lookups,
    rules: &'a LowerRules,
    /// Whether it goes on with only the first few matches of each pattern.
    samples: bool,
    /// The first few conclusions that the closure lacks, with their rules.
    pub missing: Vec<(&'a str, Triple)>,
}

/// A body in two parts: one that has been solved, and one that is to be solved from `starts` and joined with it.
struct Halves<'r> {
    index: SolutionIndex,
    rest: Vec<&'r Subgoal>,
    starts: Vec<Binding>,
}

impl<'a> Reapplication<'a> {
    pub fn new(closure: &Closure, rules: &'a LowerRules) -> Self {
        Self { lookups: Lookups::new(closure), rules, samples: false, missing: Vec::new() }
    }

    /// One that takes little time whatever it is given, and may overlook something.
    pub fn sampling(closure: &Closure, rules: &'a LowerRules) -> Self {
        Self { samples: true, ..Self::new(closure, rules) }
    }

    /// Applies the rules that have no atoms in their bodies.
    pub fn apply_unconditional(&mut self) -> Result<(), Error> {
        for rule in self.rules.as_stored.iter().filter(|rule| atoms(&rule.body).next().is_none()) {
            let mut check = |solutions| note_missing(rule, solutions, &self.lookups, &mut self.missing);
            BodyJoin::new(&self.lookups, None).solve(&rule.body, [Binding::new()], &mut check)?;
        }
        Ok(())
    }

    /// Applies each rule with its anchor matched to `triples`, which have one predicate.
    pub fn apply_to(&mut self, triples: &[Triple]) -> Result<(), Error> {
        for rule in &self.rules.as_stored {
            anchor(rule).into_iter().try_for_each(|anchor| self.apply_at(rule, anchor, triples))?;
        }
        Ok(())
    }

    /// The same for one rule, with any of its atoms as the `anchor`.
    pub fn apply_at(
        &mut self,
        rule: &'a NumberedRule,
        anchor: NumberedAtom,
        triples: &[Triple],
    ) -> Result<(), Error> {
        let mut binding = rule.unbound.clone();
        // The predicate alone rules out most rules, such as all those about kinds of property that it is not.
        if !anchor.bind_predicate(&mut binding, triples[0][1]) {
            return Ok(());
        }
        let is_other_premise = |atom| atom != anchor && !rule.is_column(atom);
        let others = Vec::from_iter(rule.body.iter().filter(|it| it.atom().is_some_and(is_other_premise)));
        if self.has_empty_atom(&binding, &others)? {
            return Ok(());
        }
        let anchored = || triples.iter().filter_map(|&triple| anchor.matching(&binding, triple));
        let halves = match self.split_at_comparison(rule, anchor, &binding, &others, anchored())? {
            None => self.split_off_schema(anchor, &binding, &others, anchored())?,
            halves => halves,
        };
        let Self { lookups, samples, missing, .. } = self;
        let join =
            if *samples { BodyJoin::limited(lookups, FIRST_LIMIT) } else { BodyJoin::new(lookups, None) };
        let tests = rule.body.iter().filter(|subgoal| subgoal.test().is_some());
        let mut check = |solutions| note_missing(rule, solutions, lookups, missing);
        let Some(Halves { index, rest, starts }) = halves else {
            return join.solve(others.into_iter().chain(tests), anchored(), &mut check);
        };
        join.solve(rest, starts, &mut |rows| {
            join.solve(tests.clone(), index.join(rows, &lookups.terms)?, &mut check)
        })
    }

    fn has_empty_atom(&self, binding: &Binding, atoms: &[&Subgoal]) -> Result<bool, Error> {
        let best = self.lookups.most_selective(&[(binding, atoms)], FIRST_LIMIT)?[0];
        let best =
            Vec::from_iter(best.and_then(|position| atoms[position].atom()).map(|it| it.pattern(binding)));
        Ok(self.lookups.matches(&best, FIRST_LIMIT)?.iter().any(|matches| matches.triples.is_empty()))
    }

    /// If the rule compares a value of the anchor's subject with a value of something else, indexes the solutions of the
    /// atoms about that subject. The other atoms are then solved once for all that agree on the shared variables.
    fn split_at_comparison<'r>(
        &self,
        rule: &NumberedRule,
        anchor: NumberedAtom,
        binding: &Binding,
        others: &[&'r Subgoal],
        anchored: impl Iterator<Item = Binding>,
    ) -> Result<Option<Halves<'r>>, Error> {
        let (own, rest) =
            partition(others, |atom| atom.slots[0] == anchor.slots[0] && atom.can_be_looked_up(binding));
        let indexed = Vec::from_iter(variables(&own).chain(anchor.variables()));
        let tests = range_tests(rule, &indexed);
        if tests.iter().all(Option::is_none) {
            return Ok(None);
        }
        let Some(solutions) = all_solutions(&BodyJoin::new(&self.lookups, None), own, anchored)? else {
            return Ok(None);
        };
        let shared = variables(&rest).filter(|variable| indexed.contains(variable)).collect();
        let index = SolutionIndex::new(solutions, shared, tests, &self.lookups.terms)?;
        Ok(Some(Halves { starts: index.keys().cloned().collect(), index, rest }))
    }

    /// Indexes the solutions of the atoms that depend on nothing of the anchor but its predicate, if that pays. They are usually
    /// the schema, with few solutions or none. Joining them last spares carrying each triple through each of them.
    fn split_off_schema<'r>(
        &self,
        anchor: NumberedAtom,
        binding: &Binding,
        others: &[&'r Subgoal],
        anchored: impl Iterator<Item = Binding>,
    ) -> Result<Option<Halves<'r>>, Error> {
        let is_anchors =
            |variable| binding.get(variable) == Some(&None) && anchor.variables().any(|it| it == variable);
        let (schema, data) =
            partition(others, |atom| atom.can_be_looked_up(binding) && !atom.variables().any(is_anchors));
        let indexed = Vec::from_iter(variables(&schema).filter(|&variable| binding[variable].is_none()));
        // Without its subject or its predicate, an atom might match far more than it does with them.
        let mut keys = data.iter().filter_map(|it| it.atom()).flat_map(|atom| [atom.slots[0], atom.slots[1]]);
        if schema.is_empty() || keys.any(|slot| slot.variable().is_some_and(|it| indexed.contains(&it))) {
            return Ok(None);
        }
        let join = BodyJoin::limited(&self.lookups, SCHEMA_MATCHES_MAX);
        let Some(solutions) = all_solutions(&join, schema, [binding.clone()])? else { return Ok(None) };
        let starts = if solutions.is_empty() { Vec::new() } else { anchored.collect() };
        let shared = variables(&data).filter(|variable| indexed.contains(variable)).collect();
        Ok(Some(Halves {
            index: SolutionIndex::new(solutions, shared, [None; 2], &self.lookups.terms)?,
            rest: data,
            starts,
        }))
    }
}

/// Notes the conclusions of these `solutions` that the closure lacks.
fn note_missing<'a>(
    rule: &'a NumberedRule,
    solutions: Vec<Row>,
    lookups: &Lookups,
    missing: &mut Vec<(&'a str, Triple)>,
) -> Result<(), Error> {
    let lacking = if rule.tuple.is_some() {
        lacking_tuples(rule, solutions, lookups)?
    } else {
        let conclusions =
            solutions.iter().flat_map(|row| rule.head.iter().map(|atom| atom.triple(&row.binding)));
        lacking(&lookups.closure, conclusions.filter(|&triple| is_fact(triple)))?
    };
    missing.extend(lacking.into_iter().take(MISSING_MAX - missing.len()).map(|triple| (&*rule.name, triple)));
    Ok(())
}

/// The subject, the relation and the object of each conclusion for which there is no tuple with its columns and its object.
/// Equality can leave two tuples with the same columns, and either one will do.
fn lacking_tuples(rule: &NumberedRule, mut rows: Vec<Row>, lookups: &Lookups) -> Result<Vec<Triple>, Error> {
    let (columns, head) = (Vec::from_iter(atoms(&rule.body).filter(|&it| rule.is_column(it))), rule.head[0]);
    let is_absent = Subgoal::Not(columns.iter().copied().chain([head]).map(Subgoal::Atom).collect());
    BodyJoin::new(lookups, None).filter(&is_absent, &mut rows)?;
    let shown = |Row { binding, .. }| {
        let subject = columns[0].slots[2].value(&binding);
        // A Skolem term is the very tuple that is missing.
        let object = head.slots[2].value(&binding).or(subject);
        [subject, head.slots[1].value(&binding), object].map(|term| term.expect("the premises bind it"))
    };
    Ok(rows.into_iter().map(shown).collect())
}

/// `None` if there are too many to index.
fn all_solutions(
    join: &BodyJoin,
    atoms: Vec<&Subgoal>,
    starts: impl IntoIterator<Item = Binding>,
) -> Result<Option<Vec<Binding>>, Error> {
    let (rows, mut solutions) = (starts.into_iter().map(|binding| Row { start: 0, binding }), Vec::new());
    join.solve_all([(atoms, rows)], &mut |rows| {
        solutions.extend(rows.into_iter().map(|row| row.binding));
        if solutions.len() > INDEXED_MAX {
            join.finish(0);
        }
        Ok(())
    })?;
    Ok((!join.is_finished(0) && !join.is_cut_short(0)).then_some(solutions))
}

fn partition<'r>(
    atoms: &[&'r Subgoal],
    is_first: impl Fn(NumberedAtom) -> bool,
) -> (Vec<&'r Subgoal>, Vec<&'r Subgoal>) {
    atoms.iter().partition(|subgoal| subgoal.atom().is_some_and(&is_first))
}

fn variables(subgoals: &[&Subgoal]) -> impl Iterator<Item = usize> {
    subgoals.iter().flat_map(|subgoal| subgoal.variables())
}

/// The atom that is likely to be the data: one that fits any predicate, or else the one from which most others
/// can be looked up by subject, since a subject has few triples where an object may have millions.
fn anchor(rule: &NumberedRule) -> Option<NumberedAtom> {
    let premises = || atoms(&rule.body).filter(|&atom| !rule.is_column(atom));
    let merit = |&atom: &NumberedAtom| {
        let mut reached = vec![atom];
        let follows = |reached: &[NumberedAtom], other: &NumberedAtom| {
            let is_reached = |subject| reached.iter().any(|atom| atom.variables().any(|it| it == subject));
            !reached.contains(other) && other.slots[0].variable().is_some_and(is_reached)
        };
        while let Some(next) = premises().find(|other| follows(&reached, other)) {
            reached.push(next);
        }
        (atom.slots[1].variable().is_some(), reached.len())
    };
    premises().max_by_key(merit)
}
