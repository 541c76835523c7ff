//! The solutions of one part of a rule's body, indexed so that each solution of the other part finds its partners.
//!
//! They are hashed by the variables that the parts share. If the rule compares a value of one part with a value of the other,
//! they are also sorted by the [ranges](BuiltIn::range) of their values, so that not every pair has to be tried.

use hashbrown::HashMap;
use tessera_query::Error;
use tessera_rules::{BuiltIn, Slot, SortKey, Test};
use tessera_store::Id;

use crate::atom::{Binding, project, unite};
use crate::join::Row;
use crate::rules::NumberedRule;
use crate::terms::{TermTable, TermTexts};

/// A test between an `indexed` variable, which is on the given `side` of it, and a variable of the part that `probes` the index.
#[derive(Clone, Copy)]
pub(super) struct RangeTest {
    operator: BuiltIn,
    side: usize,
    indexed: usize,
    probes: usize,
}

/// By the first, an indexed range must start no later than the probe's ends. By the second, it must end no sooner than that starts.
pub(super) type RangeTests = [Option<RangeTest>; 2];

/// Those of a `rule`, if the `indexed` variables are one part of it.
pub(super) fn range_tests(rule: &NumberedRule, indexed: &[usize]) -> RangeTests {
    let mut tests = [None; 2];
    for subgoal in &rule.body {
        let Some(Test::Values(test)) = subgoal.test() else { continue };
        let (&Slot::Variable(left), &Slot::Variable(right)) = (&test.left, &test.right) else { continue };
        let (operator, side) = (test.operator, usize::from(indexed.contains(&right)));
        let test = RangeTest { operator, side, indexed: [left, right][side], probes: [right, left][side] };
        for (known, first) in tests.iter_mut().zip([side, 1 - side]) {
            if indexed.contains(&left) != indexed.contains(&right) && operator.starts_first()[first] {
                known.get_or_insert(test);
            }
        }
    }
    tests
}

struct IndexedSolution {
    start: SortKey,
    end: SortKey,
    /// The latest end of this solution and of all that are sorted before it.
    latest_end: SortKey,
    binding: Binding,
}

pub(super) struct SolutionIndex {
    shared: Vec<usize>,
    tests: RangeTests,
    /// By their values for the shared variables, and then sorted by their starts.
    solutions: HashMap<Binding, Vec<IndexedSolution>>,
}

impl SolutionIndex {
    pub fn new(
        solutions: Vec<Binding>,
        shared: Vec<usize>,
        tests: RangeTests,
        terms: &TermTable,
    ) -> Result<Self, Error> {
        let literals = terms.texts(literals(solutions.iter(), tests.map(|test| Some(test?.indexed))))?;
        let mut index = HashMap::<Binding, Vec<IndexedSolution>>::new();
        for binding in solutions {
            let limit = |end: usize| match tests[end] {
                Some(test) => limit(test.operator, test.side, binding[test.indexed]?, end, &literals),
                None => Some(SortKey::new()),
            };
            let Some((start, end)) = limit(0).zip(limit(1)) else { continue };
            index.entry(project(&binding, &shared)).or_default().push(IndexedSolution {
                start,
                end,
                latest_end: SortKey::new(),
                binding,
            });
        }
        for alike in index.values_mut() {
            alike.sort_by(|one, other| one.start.cmp(&other.start));
            let mut latest_end = SortKey::new();
            for solution in alike {
                latest_end = latest_end.max(solution.end.clone());
                solution.latest_end.clone_from(&latest_end);
            }
        }
        Ok(Self { shared, tests, solutions: index })
    }

    /// The different values of the shared variables.
    pub fn keys(&self) -> impl Iterator<Item = &Binding> {
        self.solutions.keys()
    }

    /// Each of the `probes` united with each solution that may pass the rule's tests together with it.
    pub fn join(&self, probes: Vec<Row>, terms: &TermTable) -> Result<impl Iterator<Item = Binding>, Error> {
        let literals = terms.texts(literals(
            probes.iter().map(|row| &row.binding),
            self.tests.map(|test| Some(test?.probes)),
        ))?;
        let partners = move |Row { binding: probe, .. }| {
            let limit = |end: usize| match self.tests[end] {
                Some(test) => limit(test.operator, 1 - test.side, probe[test.probes]?, 1 - end, &literals),
                None => Some(SortKey::new()),
            };
            let (latest, earliest, alike) =
                (limit(0)?, limit(1)?, self.solutions.get(&project(&probe, &self.shared))?);
            let started = &alike[..alike.partition_point(|it| it.start <= latest)];
            let unended = &started[started.partition_point(|it| it.latest_end < earliest)..];
            Some(
                unended
                    .iter()
                    .filter(move |it| it.end >= earliest)
                    .filter_map(move |it| unite(&probe, &it.binding)),
            )
        };
        Ok(probes.into_iter().filter_map(partners).flatten())
    }
}

/// The literals that these `variables` stand for.
fn literals<'b>(
    bindings: impl Iterator<Item = &'b Binding>,
    variables: [Option<usize>; 2],
) -> impl Iterator<Item = Id> {
    let values = bindings.flat_map(move |binding| variables.map(|variable| binding[variable?]));
    values.flatten().filter(|id| !id.is_resource())
}

/// The start (0) or the `end` (1) of the range of `term`, as one `side` of a test. Only a literal can pass one.
fn limit(operator: BuiltIn, side: usize, term: Id, end: usize, literals: &TermTexts) -> Option<SortKey> {
    (!term.is_resource()).then(|| std::mem::take(&mut operator.range(side, &literals.get(term).into())[end]))
}
