//! What makes two evaluations of one pattern on the same data differ: the clock, and chance.

use std::collections::HashMap;
use std::mem::take;
use std::time::{SystemTime, UNIX_EPOCH};

use indexmap::{IndexMap, IndexSet};
use oxrdf::{Literal, Variable};
use oxsdatatypes::{DateTime, DayTimeDuration};
use spargebra::algebra::{Expression, Function, GraphPattern};
use spargebra::term::{GraphNamePattern, QuadPattern, TermPattern};
use tessera_rdf::{Numbering, Scope};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::algebra::{Subtree, operands_mut};
use super::compile::parts_mut;

/// Puts a time in the place of each `NOW()`.
pub(super) fn stop_clock(pattern: &mut GraphPattern, now: SystemTime) {
    let (parts, mut expressions) = parts_mut(pattern);
    parts.into_iter().for_each(|part| stop_clock(part, now));
    while let Some(expression) = expressions.pop() {
        match expression {
            Expression::FunctionCall(Function::Now, _) => *expression = date_time(now).into(),
            Expression::Exists(inner) => stop_clock(inner, now),
            other => expressions.extend(operands_mut(other)),
        }
    }
}

fn date_time(time: SystemTime) -> Literal {
    let epoch: DateTime = "1970-01-01T00:00:00Z".parse().expect("a date and a time");
    let since = DayTimeDuration::try_from(time.duration_since(UNIX_EPOCH).unwrap_or_default()).ok();
    let time = since.and_then(|it| epoch.checked_add_day_time_duration(it)).expect("the time of a clock");
    Literal::new_typed_literal(time.to_string(), oxrdf::vocab::xsd::DATE_TIME)
}

/// The variables of a pattern that get their values by chance, from `RAND`, `UUID`, `STRUUID` or `BNODE`.
#[derive(Default)]
struct Chance {
    drawn: IndexMap<Variable, Expression>,
    /// Those, and all others that go into them, or tell which solutions share a value.
    involved: IndexSet<Variable>,
    /// Whether a join may give one value to several solutions.
    is_shared: bool,
    /// Whether a variable is drawn in several places.
    is_repeated: bool,
}

impl Chance {
    /// `None` if chance may also decide which solutions there are, or if the solutions do not show all that is involved.
    fn of(pattern: &GraphPattern) -> Option<Self> {
        if !Subtree::Pattern(pattern).is_volatile() {
            return Some(Self::default());
        }
        let mut rest = pattern.clone();
        let chance = Self::take_from(&mut rest)?;
        let is_unclear = chance.is_shared && chance.is_repeated;
        (!is_unclear && !chance.reaches(Subtree::Pattern(&rest))).then_some(chance)
    }

    fn reaches(&self, part: Subtree) -> bool {
        part.is_volatile() || part.mentioned().into_iter().any(|it| self.drawn.contains_key(it))
    }

    /// False if the variable is drawn in another way too, since a solution does not show in which.
    fn draws(&mut self, variable: &Variable, how: &Expression) -> bool {
        self.is_repeated |= self.drawn.contains_key(variable);
        self.drawn.entry(variable.clone()).or_insert_with(|| how.clone()) == how
    }

    /// Takes out each `BIND` of such a variable.
    fn take_from(pattern: &mut GraphPattern) -> Option<Self> {
        let mut chance = Self::default();
        let joins = !matches!(pattern, GraphPattern::Union { .. } | GraphPattern::Minus { .. });
        let parts = parts_mut(pattern).0;
        let joins = joins && parts.len() > 1;
        let scopes = Vec::from_iter(parts.iter().filter(|_| joins).map(|part| in_scope(part)));
        for part in parts {
            let Self { drawn, mut involved, is_shared, is_repeated } = Self::take_from(part)?;
            chance.is_shared |= is_shared || joins && !drawn.is_empty();
            chance.is_repeated |= is_repeated;
            // The solution for which a value was drawn tells which ones share it, unless the join binds more of its variables.
            if joins && !drawn.is_empty() {
                let is_joined = |variable: &Variable| scopes.iter().all(|it| it.contains(variable));
                (!optional_variables(part).iter().any(is_joined)).then_some(())?;
                involved.extend(in_scope(part));
            }
            drawn.iter().all(|(variable, how)| chance.draws(variable, how)).then_some(())?;
            chance.involved.extend(involved);
        }
        match pattern {
            GraphPattern::Extend { inner, variable, expression }
                if chance.reaches(Subtree::Expression(expression)) =>
            {
                let part = Subtree::Expression(expression);
                let reads = part.descendants().any(|it| matches!(it.0, Subtree::Pattern(_)));
                (!reads && chance.draws(variable, expression)).then_some(())?;
                chance.involved.extend(part.mentioned().into_iter().chain([&*variable]).cloned());
                *pattern = take(inner);
            }
            GraphPattern::Project { variables, .. } | GraphPattern::Group { variables, .. } => {
                chance.involved.iter().all(|it| variables.contains(it)).then_some(())?;
            }
            _ => {}
        }
        Some(chance)
    }
}

fn in_scope(pattern: &GraphPattern) -> IndexSet<Variable> {
    let mut variables = IndexSet::new();
    pattern.on_in_scope_variable(|variable| _ = variables.insert(variable.clone()));
    variables
}

/// Those that an `OPTIONAL`, a `UNION` or an `UNDEF` may leave unbound.
fn optional_variables(pattern: &GraphPattern) -> Vec<Variable> {
    let own = |(part, _)| match part {
        Subtree::Pattern(GraphPattern::LeftJoin { left, right, .. }) => &in_scope(right) - &in_scope(left),
        Subtree::Pattern(GraphPattern::Union { left, right }) => &in_scope(right) ^ &in_scope(left),
        Subtree::Pattern(table @ GraphPattern::Values { bindings, .. })
            if bindings.iter().flatten().any(Option::is_none) =>
        {
            in_scope(table)
        }
        _ => IndexSet::new(),
    };
    Subtree::Pattern(pattern).descendants().flat_map(own).collect()
}

/// The text of the term that a variable of the `WHERE` is bound to.
pub(super) type Solution<'a> = &'a dyn Fn(&Variable) -> Option<Vec<u8>>;

/// The variables that decide what a template makes of a solution, each with whether chance gives its value.
pub(super) struct Deciding(Vec<(Variable, bool)>);

impl Deciding {
    pub fn of(template: &[QuadPattern], pattern: &GraphPattern) -> Option<Self> {
        let Chance { drawn, mut involved, .. } = Chance::of(pattern)?;
        for QuadPattern { subject, predicate, object, graph_name } in template {
            for place in [subject, &predicate.clone().into(), object] {
                if let TermPattern::Variable(variable) = place {
                    involved.insert(variable.clone());
                }
            }
            if let GraphNamePattern::Variable(variable) = graph_name {
                involved.insert(variable.clone());
            }
        }
        Some(Self(involved.into_iter().map(|it| (it.clone(), drawn.contains_key(&it))).collect()))
    }

    /// `None` if it has a node of `scope` that is not known to be `made`, whose label may be another node's next time.
    pub fn hash(&self, solution: Solution, scope: &Scope, made: &Made) -> Option<u64> {
        self.0.iter().try_fold(1, |hash, (variable, is_drawn)| {
            let value =
                solution(variable).map(|it| if *is_drawn { b"?".into() } else { it }).unwrap_or_default();
            match made.origins.get(&xxh3_64_with_seed(&value, 0)) {
                Some(origin) => Some(xxh3_64_with_seed(&origin.to_le_bytes(), hash)),
                None => (!scope.has(&value)).then(|| xxh3_64_with_seed(&value, hash)),
            }
        })
    }

    /// The values that chance has given to a solution.
    pub fn drawn<'a>(&'a self, solution: Solution<'a>) -> impl Iterator<Item = Vec<u8>> {
        self.0.iter().filter(|(_, is_drawn)| *is_drawn).filter_map(move |(variable, _)| solution(variable))
    }
}

/// The new blank nodes and the values of chance of an update's earlier steps.
#[derive(Clone, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct Made {
    /// A later step's digest has, in the place of each, the solution that it was made for. All are hashes.
    origins: HashMap<u64, u64>,
    pub(super) numbering: Numbering,
}

impl Made {
    const TERMS_MAX: usize = 100_000;

    pub(super) fn note(&mut self, solution: u64, terms: impl Iterator<Item = Vec<u8>>) {
        let terms = terms.take(Self::TERMS_MAX - self.origins.len()).zip(0..);
        self.origins
            .extend(terms.map(|(term, nth)| (xxh3_64_with_seed(&term, 0), solution.wrapping_add(nth))));
    }
}
