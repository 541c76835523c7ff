//! `ORDER BY` with `LIMIT`: sorts the distinct values of the first sort key, and matches the pattern only for the first
//! few.
//!
//! The owners can list a predicate's values without reading their subjects. So finding the latest ten of millions of
//! dated events fetches each distinct date once, and matches the rest of the pattern only for the last date.

use spargebra::algebra::{AggregateExpression, AggregateFunction, Expression, GraphPattern, OrderExpression};

use super::atoms::AtomKind;
use super::builder::PlanBuilder;
use super::cardinality::Cardinality;
use super::compiler::Compiler;
use super::cost::CHEAP;
use crate::error::Result;
use crate::request::search::Scope;
use crate::sparql::algebra::{Subtree, restrictable};
use crate::sparql::plan::{Direction, Place, Source, Step};
use crate::sparql::row::Vars;

/// The most values of the key, which are sorted on one node. With more, every node should rather sort its own rows.
const VALUES_MAX: f64 = 50_000.0;
/// This plan is chosen if it is expected to read at most this share of the rows.
const SHARE_MAX: f64 = 0.25;

/// Whether it has a `GROUP_CONCAT`, whose value another plan would change.
fn concatenates(part: Subtree) -> bool {
    let Subtree::Pattern(GraphPattern::Group { aggregates, .. }) = part else { return false };
    aggregates.iter().any(|(_, call)| {
        matches!(call, AggregateExpression::FunctionCall { name: AggregateFunction::GroupConcat { .. }, .. })
    })
}

impl Compiler<'_> {
    /// A plan for some solutions of `pattern` among which are the first `needed` by `order`, if that is cheaper than finding all.
    pub(super) fn top_k(
        &mut self,
        pattern: &GraphPattern,
        order: &OrderExpression,
        needed: usize,
        start: &PlanBuilder,
    ) -> Result<Option<PlanBuilder>> {
        let (OrderExpression::Asc(Expression::Variable(name))
        | OrderExpression::Desc(Expression::Variable(name))) = order
        else {
            return Ok(None);
        };
        if !matches!(self.active, Scope::View)
            || !start.substituted.is_empty()
            || !restrictable(pattern).contains(name)
            || Subtree::Pattern(pattern).descendants().any(|(part, _)| concatenates(part))
        {
            return Ok(None);
        }
        let (key, whole) = (self.variable(name), self.relation(pattern, &[])?);
        let triples = self.atoms(start, pattern, &[]).into_iter().filter_map(|atom| match atom.kind {
            AtomKind::Triple(triple) => Some(triple),
            _ => None,
        });
        let lists_values = |triple: &[_; 3]| matches!(triple.each_ref().map(Place::variable), [Some(subject), None, Some(object)] if object == key && subject != key);
        let Some(triple) = triples.into_iter().find(lists_values) else { return Ok(None) };
        let values = self.statistics.size(&triple).values[&key];
        let share = (values + needed as f64) / whole.size.rows + 1.0 / values;
        if whole.cost < CHEAP || values > VALUES_MAX || share > SHARE_MAX {
            return Ok(None);
        }

        let (mut sorted, only_key) = (PlanBuilder::default(), Vars::from([key]));
        self.match_triple(&mut sorted, triple);
        sorted.keep_only(&only_key, false);
        sorted.distinct();
        sorted.decode(only_key.clone());
        let descends = matches!(order, OrderExpression::Desc(_));
        let keys = vec![(key, if descends { Direction::Descending } else { Direction::Ascending })];
        let sorted = vec![Step::Source(Source::Sort { input: sorted.steps, keys, needed: None })];

        let seeds = Cardinality::of((needed as f64 * values / whole.size.rows).max(1.0), [key]);
        let mut plan = PlanBuilder {
            needed: start.needed.clone(),
            maybe_decoded: only_key.clone(),
            ..PlanBuilder::seeded(only_key, seeds)
        };
        self.append(&mut plan, pattern, &[])?;
        let steps = vec![Step::Source(Source::TopK { values: sorted, key, input: plan.steps, needed })];
        Ok(Some(PlanBuilder { steps, ..plan }))
    }
}
