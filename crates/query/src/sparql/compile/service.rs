//! `SERVICE`. Nothing is known of another endpoint's data, so it keeps the place that the user gave it among the other parts.

use indexmap::IndexMap;
use oxrdf::Variable;
use spargebra::algebra::{AggregateExpression, Expression, Function, GraphPattern};
use spargebra::term::NamedNodePattern;

use super::builder::PlanBuilder;
use super::compiler::Compiler;
use crate::error::Result;
use crate::sparql::algebra::{Subtree, certain, in_scope};
use crate::sparql::parse::{decode_name, pattern_and_text};
use crate::sparql::plan::{Place, Service, Step};
use crate::sparql::row::{Term, Vars};
use crate::{Error, ServiceCall};

impl Compiler<'_> {
    pub(super) fn service(
        &mut self,
        plan: &mut PlanBuilder,
        name: &NamedNodePattern,
        inside: &GraphPattern,
        silent: bool,
    ) -> Result<()> {
        let endpoint = match name {
            NamedNodePattern::NamedNode(iri) => {
                if !silent {
                    self.statistics.closure.call_service(ServiceCall::Check(iri.as_str().to_owned()))?;
                }
                Place::Constant(Term::new(iri))
            }
            NamedNodePattern::Variable(name) if plan.maybe.contains(&self.variable(name)) => {
                Place::Variable(self.variable(name))
            }
            NamedNodePattern::Variable(name) => {
                return Err(Error::BadQuery(format!(
                    "SERVICE {name} must come after a pattern that binds {name}"
                )));
            }
        };
        let (pattern, start, text) = pattern_and_text(inside)?;
        let named =
            in_scope(pattern).into_iter().map(|it| (decode_name(it.as_str()).into(), self.variable(it)));
        let mut columns = Vec::from_iter(named);
        columns.sort();
        let (answered, always) = (self.variables(in_scope(pattern)), self.variables(certain(pattern)));

        plan.decode(answered.iter().copied().chain(endpoint.variable()).collect::<Vars>());
        // If a tag were sent, the endpoint would leave out what it has in another case.
        let joined = Vec::from_iter(self.joined_with_tags.variables.clone());
        let beside_tags = Vec::from_iter(joined.iter().map(|(variable, it)| (self.variable(variable), *it)));
        let certain =
            always.iter().copied().filter(|sent| beside_tags.iter().all(|it| it.0 != *sent)).collect();
        let makes_iris = Subtree::Pattern(pattern)
            .descendants()
            .any(|(part, _)| matches!(part, Subtree::Expression(Expression::FunctionCall(Function::Iri, _))));
        let base = self.base_iri.as_ref().filter(|_| makes_iris);
        let prologue = base.map(|base| format!("BASE <{base}>\n")).unwrap_or_default();
        plan.steps.push(Step::Service(Box::new(Service {
            endpoint,
            silent,
            prologue,
            start,
            text: text.into(),
            columns,
            certain,
            beside_tags,
            observed: Vec::from_iter(&answered - &self.unobserved),
        })));
        for known in [&mut plan.maybe, &mut plan.maybe_decoded, &mut plan.decoded] {
            known.extend(&answered);
        }
        plan.certain.extend(always.into_iter().filter(|_| !silent));
        Ok(())
    }
}

/// The variables that only one part of a query mentions, and that are not in its answer.
pub(super) fn unobserved(query: &GraphPattern, is_answer: bool) -> Vec<&Variable> {
    let mut mentions = IndexMap::<&Variable, usize>::new();
    for (part, _) in Subtree::Pattern(query).descendants() {
        let mut variables = part.own_variables();
        match part {
            Subtree::Pattern(GraphPattern::Project { variables: selected, .. }) => variables.extend(selected),
            Subtree::Pattern(GraphPattern::Group { inner, aggregates, .. })
                if aggregates
                    .iter()
                    .any(|it| it.1 == AggregateExpression::CountSolutions { distinct: true }) =>
            {
                variables.extend(in_scope(inner));
            }
            _ => {}
        }
        variables.into_iter().for_each(|variable| *mentions.entry(variable).or_default() += 1);
    }
    let answer = in_scope(query);
    mentions.retain(|variable, count| *count == 1 && !(is_answer && answer.contains(variable)));
    mentions.into_keys().collect()
}
