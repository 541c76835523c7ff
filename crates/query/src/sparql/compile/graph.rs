//! `GRAPH`. What is inside it reads asserted triples as they were written, whatever the rest of the query reads.
//!
//! The standard evaluates the inside once for each graph. Where it is the same to give each triple pattern the
//! graph's variable as a fourth place, that is done instead, so that the cost does not grow with the number of graphs.

use std::mem::{replace, swap};

use spargebra::{
    algebra::GraphPattern,
    term::{NamedNodePattern, TermPattern},
};

use super::{Compiler, Line};
use crate::{
    View,
    error::Result,
    sparql::{
        algebra::Part,
        plan::{Graph, Place, Step},
        row::Var,
    },
};

/// What the triple patterns that are being compiled match.
#[derive(Clone, Copy)]
pub(super) enum Active {
    /// The whole view.
    View,
    /// The graphs that the evaluator has been given.
    Given,
    /// Any named graph, which this variable holds.
    Variable(Var),
}

impl Compiler<'_> {
    pub(super) fn graph(
        &mut self,
        line: &mut Line,
        name: &NamedNodePattern,
        pattern: &GraphPattern,
    ) -> Result<()> {
        let inside = self.variables(Part::Pattern(pattern).mentioned());
        let changes_view = self.facts.view != View::Asserted;
        self.swap_facts_if(changes_view);
        let name = self.place(&TermPattern::from(name.clone()));
        let own = name.variable().into_iter().chain(inside.iter().copied()).collect();
        // The variables whose keys must not pass from one view to the other.
        let crossing = if Part::Pattern(pattern).is_volatile() { &own | &line.maybe } else { own };
        if changes_view {
            line.decode(crossing.clone());
        }

        let needs_a_triple = always_needs_a_triple(pattern);
        let fourth_place = name.variable().filter(|name| needs_a_triple && !inside.contains(name));
        let outer = replace(&mut self.active, fourth_place.map_or(Active::Given, Active::Variable));
        let mut inner = Line { driven: !line.is_at_start(), ..line.branch() };
        self.append(&mut inner, pattern, &[])?;
        self.active = outer;
        inner.binds(name.variable().into_iter().collect());
        let mut last = Line { steps: Vec::new(), ..inner.branch() };
        if changes_view {
            Self::keep_only(&mut last, &(&line.maybe | &crossing), true);
            last.decode(crossing.clone());
        }
        self.swap_facts_if(changes_view);

        line.may_bind(&last.maybe);
        line.certain = last.certain;
        line.told_apart.extend(&(&inner.told_apart | &last.told_apart) & &last.maybe);
        line.decoded.extend(last.decoded);
        line.steps.push(Step::Graph(Box::new(Graph {
            name: fourth_place.is_none().then_some(name),
            needs_a_triple,
            plan: inner.steps,
            last: last.steps,
            crossing: if changes_view { crossing.into_iter().collect() } else { Vec::new() },
        })));
        Ok(())
    }

    pub(super) fn match_quad(&self, line: &mut Line, triple: [Place; 3]) {
        let graph = self.graph_variable();
        line.binds(triple.iter().filter_map(Place::variable).chain(graph).collect());
        line.steps.push(Step::MatchQuad(triple, graph));
    }

    pub(super) fn graph_variable(&self) -> Option<Var> {
        if let Active::Variable(variable) = self.active { Some(variable) } else { None }
    }

    fn swap_facts_if(&mut self, changes_view: bool) {
        if changes_view {
            swap(&mut self.facts, self.other_facts.as_mut().expect("the facts of both views"));
        }
    }
}

/// Whether `pattern` and each part of it has solutions only by matching a triple of the active graph.
fn always_needs_a_triple(pattern: &GraphPattern) -> bool {
    use GraphPattern::*;
    Part::Pattern(pattern).descendants().all(|(part, _)| match part {
        Part::Pattern(Bgp { patterns }) => !patterns.is_empty(),
        Part::Pattern(other) => {
            matches!(
                other,
                Join { .. } | LeftJoin { .. } | Filter { .. } | Union { .. } | Extend { .. } | Minus { .. }
            )
        }
        Part::Expression(_) | Part::Path(_) => true,
    })
}
