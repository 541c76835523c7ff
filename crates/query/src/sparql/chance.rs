//! What makes two evaluations of one pattern on the same data differ: the clock, and chance.

use std::mem::take;
use std::time::{SystemTime, UNIX_EPOCH};

use indexmap::IndexSet;
use oxrdf::{Literal, Variable};
use oxsdatatypes::{DateTime, DayTimeDuration};
use spargebra::algebra::{Expression, Function, GraphPattern};
use spargebra::term::{GraphNamePattern, QuadPattern, TermPattern};
use tessera_rdf::Scope;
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
    drawn: IndexSet<Variable>,
    /// Those, and all others that go into them.
    involved: IndexSet<Variable>,
}

impl Chance {
    /// `None` if chance may also decide which solutions there are, or if the solutions do not show all that is involved.
    fn of(pattern: &GraphPattern) -> Option<Self> {
        let mut rest = pattern.clone();
        let chance = Self::take_from(&mut rest)?;
        (!chance.reaches(Subtree::Pattern(&rest))).then_some(chance)
    }

    fn reaches(&self, part: Subtree) -> bool {
        part.is_volatile() || part.mentioned().into_iter().any(|it| self.drawn.contains(it))
    }

    /// Takes out each `BIND` of such a variable.
    fn take_from(pattern: &mut GraphPattern) -> Option<Self> {
        let mut chance = Self::default();
        for part in parts_mut(pattern).0 {
            let Self { drawn, involved } = Self::take_from(part)?;
            drawn.into_iter().all(|it| chance.drawn.insert(it)).then_some(())?;
            chance.involved.extend(involved);
        }
        match pattern {
            GraphPattern::Extend { inner, variable, expression }
                if chance.reaches(Subtree::Expression(expression)) =>
            {
                let expression = Subtree::Expression(expression);
                let reads = expression.descendants().any(|it| matches!(it.0, Subtree::Pattern(_)));
                (!reads && chance.drawn.insert(variable.clone())).then_some(())?;
                chance.involved.extend(expression.mentioned().into_iter().chain([&*variable]).cloned());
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

/// The text of the term that a variable of the `WHERE` is bound to.
pub(super) type Solution<'a> = &'a dyn Fn(&Variable) -> Option<Vec<u8>>;

/// The variables that decide what a template makes of a solution, each with whether chance gives its value.
pub(super) struct Deciding(Vec<(Variable, bool)>);

impl Deciding {
    pub fn of(template: &[QuadPattern], pattern: &GraphPattern) -> Option<Self> {
        let Chance { drawn, mut involved } = Chance::of(pattern)?;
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
        Some(Self(involved.into_iter().map(|it| (it.clone(), drawn.contains(&it))).collect()))
    }

    /// `None` if it has a node that an earlier step has made in `scope`, whose label may be another node's next time.
    pub fn hash(&self, solution: Solution, scope: &Scope) -> Option<u64> {
        self.0.iter().try_fold(1, |hash, (variable, is_drawn)| {
            let value =
                solution(variable).map(|it| if *is_drawn { b"?".into() } else { it }).unwrap_or_default();
            (!scope.has(&value)).then(|| xxh3_64_with_seed(&value, hash))
        })
    }
}
