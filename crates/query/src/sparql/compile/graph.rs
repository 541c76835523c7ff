//! `GRAPH`. What is inside it reads asserted triples as they were written, whatever the rest of the query reads.
//!
//! The standard evaluates the inside once for each graph. Where it is the same to give each triple pattern the
//! graph's variable as a fourth place, that is done instead, so that the cost does not grow with the number of graphs.

use std::mem::{replace, swap};

use spargebra::algebra::GraphPattern;
use spargebra::term::{NamedNodePattern, TermPattern};
use tessera_rdf::means_unnamed_graph;

use super::builder::PlanBuilder;
use super::compiler::Compiler;
use crate::View;
use crate::error::Result;
use crate::request::search::Scope;
use crate::sparql::algebra::Subtree;
use crate::sparql::plan::{GraphStep, Step};
use crate::sparql::row::Var;

impl Compiler<'_> {
    pub(super) fn graph(
        &mut self,
        plan: &mut PlanBuilder,
        name: &NamedNodePattern,
        pattern: &GraphPattern,
    ) -> Result<()> {
        let inside = self.variables(Subtree::Pattern(pattern).mentioned());
        let changes_view = self.statistics.view != View::Asserted;
        self.swap_statistics_if(changes_view);
        let is_unnamed =
            matches!(name, NamedNodePattern::NamedNode(iri) if means_unnamed_graph(iri.as_str()));
        let name = self.place(&TermPattern::from(name.clone()));
        let own = name.variable().into_iter().chain(inside.iter().copied()).collect();
        // The variables whose keys must not pass from one view to the other.
        let crossing = if Subtree::Pattern(pattern).is_volatile() { &own | &plan.maybe } else { own };
        if changes_view {
            plan.decode(crossing.clone());
        }

        let needs_a_triple = always_needs_a_triple(pattern);
        let fourth_place = name.variable().filter(|name| needs_a_triple && !inside.contains(name));
        let outer = replace(&mut self.active, fourth_place.map_or(Scope::Graphs, Scope::EachGraph));
        let mut inner = PlanBuilder { has_input: !plan.is_at_start(), ..plan.branch() };
        let mut needed = plan.needed.clone();
        needed
            .iter_mut()
            .for_each(|it| it.variables.extend(plan.maybe.iter().copied().chain(name.variable())));
        inner.needed.clone_from(&needed);
        self.append(&mut inner, pattern, &[])?;
        self.active = outer;
        inner.binds(name.variable().into_iter().collect());
        let mut last = PlanBuilder { steps: Vec::new(), ..inner.branch() };
        if changes_view {
            let kept = &plan.maybe | &crossing;
            last.keep_only(&needed.map(|it| &it.variables & &kept).unwrap_or(kept), true);
            last.decode(crossing.clone());
        }
        self.swap_statistics_if(changes_view);

        plan.may_bind(&last.maybe);
        plan.certain = last.certain;
        plan.maybe_decoded.extend(&(&inner.maybe_decoded | &last.maybe_decoded) & &last.maybe);
        plan.decoded.extend(last.decoded);
        plan.steps.push(Step::Graph(Box::new(GraphStep {
            name: fourth_place.is_none().then_some(name),
            is_unnamed,
            needs_a_triple,
            plan: inner.steps,
            last: last.steps,
            crossing: if changes_view { crossing.into_iter().collect() } else { Vec::new() },
        })));
        Ok(())
    }

    pub(super) fn graph_variable(&self) -> Option<Var> {
        self.active.variable()
    }

    fn swap_statistics_if(&mut self, changes_view: bool) {
        if changes_view {
            swap(&mut self.statistics, self.other_statistics.as_mut().expect("the statistics of both views"));
        }
    }
}

/// Whether `pattern` and each part of it has solutions only by matching a triple of the active graph.
fn always_needs_a_triple(pattern: &GraphPattern) -> bool {
    use GraphPattern::*;
    Subtree::Pattern(pattern).descendants().all(|(part, _)| match part {
        Subtree::Pattern(Bgp { patterns }) => !patterns.is_empty(),
        Subtree::Pattern(other) => {
            matches!(
                other,
                Join { .. } | LeftJoin { .. } | Filter { .. } | Union { .. } | Extend { .. } | Minus { .. }
            )
        }
        Subtree::Expression(_) | Subtree::Path(_) => true,
    })
}
