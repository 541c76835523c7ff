//! Whether a violation with counts or sums is no worse than an earlier one.

use oxrdf::Term;
use serde::{Deserialize, Serialize};
use tessera_query::sparql::{PreboundQuery, Solution, is_condition};

use crate::check::bound;

/// The counts and sums of a query's solution, and why that is a violation.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Amounts {
    each: Vec<Amount>,
    /// The variables of the conditions that hold.
    conditions: Vec<String>,
    /// Whether one of them is the result's `sh:value`.
    pub(crate) has_value: bool,
}

/// Numbers are in their lexical forms.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Amount {
    number: String,
    /// Those that it is beyond, each after the variable of its condition.
    limits: Vec<(String, String)>,
}

impl Amounts {
    pub(crate) fn of(query: &PreboundQuery, solution: &Solution) -> Self {
        let lexical =
            |term: &Term| if let Term::Literal(it) = term { it.value().into() } else { term.to_string() };
        let each = solution.iter().filter_map(|(name, number)| {
            let amount = query.amount(name)?;
            let limits = solution.iter().filter(|(name, _)| amount.limits.contains(name));
            let limits = limits.map(|(name, limit)| (name.to_string(), lexical(limit)));
            // A group ends with its last row.
            let zero = amount.is_untested_count.then(|| (String::new(), "0".to_owned()));
            Some(Amount { number: lexical(number), limits: limits.chain(zero).collect() })
        });
        Self {
            each: each.collect(),
            conditions: solution.iter().filter(|it| is_condition(&it.0)).map(|it| it.0.to_string()).collect(),
            has_value: bound(solution, "value").is_some()
                && query.amount(&oxrdf::Variable::new_unchecked("value")).is_some(),
        }
    }

    /// How far they have come from `earlier` ones towards their limits. `None` if any has gone elsewhere, or a further condition holds.
    pub(crate) fn progress_from(&self, earlier: &Self) -> Option<f64> {
        let changed = self.each.iter().zip(&earlier.each).filter(|(now, before)| now.number != before.number);
        let has_no_more = || self.conditions.iter().all(|it| earlier.conditions.contains(it));
        changed.map(|(now, before)| now.progress_from(before).filter(|_| has_no_more())).sum()
    }
}

impl Amount {
    fn progress_from(&self, earlier: &Self) -> Option<f64> {
        let (now, before) = (self.number.parse::<f64>().ok()?, earlier.number.parse::<f64>().ok()?);
        let is_nearer = |limit: f64| (limit <= now && now < before) || (before < now && now <= limit);
        let is_old =
            |limit: &(_, String)| earlier.limits.contains(limit) && limit.1.parse().is_ok_and(is_nearer);
        (!self.limits.is_empty() && self.limits.iter().all(is_old)).then(|| (now - before).abs())
    }
}
