//! Projection, grouping, ordering, DISTINCT and LIMIT: the parts that always come first in their plan.

use std::mem::take;

use oxrdf::{Literal, Variable};
use spargebra::algebra::{AggregateExpression, AggregateFunction, Expression, GraphPattern, OrderExpression};
use tessera_expression::Aggregate as Function;

use super::Compiler;
use super::builder::{Needed, PlanBuilder};
use super::rewrite::is_marker;
use crate::Error;
use crate::error::Result;
use crate::sparql::algebra::{Subtree, certain, in_scope};
use crate::sparql::plan::{Aggregate, Match, Plan, Source, Step};
use crate::sparql::row::{Var, Vars};

impl Compiler<'_> {
    /// A plan for `pattern` by itself. Unless `counted`, it does not matter how often a solution comes.
    /// It makes only those that agree with the seeds of `start` and pass `tests`, all of whose variables must be restrictable.
    pub(super) fn alone(
        &mut self,
        pattern: &GraphPattern,
        counted: bool,
        mut start: PlanBuilder,
        tests: &[&Expression],
    ) -> Result<PlanBuilder> {
        let (mut plan, seeds, rows_wanted);
        (seeds, rows_wanted) = (start.seeds.clone(), self.rows_wanted);
        self.rows_wanted = match pattern {
            GraphPattern::Slice { start, length: Some(length), .. } => length.saturating_add(*start) as f64,
            GraphPattern::OrderBy { .. } | GraphPattern::Group { .. } => f64::INFINITY,
            _ => rows_wanted,
        };
        match pattern {
            GraphPattern::Values { variables, bindings } if start.substituted.is_empty() => {
                plan = self.values(variables, bindings)
            }
            GraphPattern::Project { inner, variables } => {
                if !start.substituted.is_empty() {
                    start.keep_only(&self.variables(variables), false);
                    start.substituted = start.maybe.clone();
                }
                start.needed = self.needed(pattern, variables, counted);
                plan = self.alone(inner, counted, start, tests)?;
                plan.keep_only(&self.variables(variables), counted);
            }
            GraphPattern::Distinct { inner } | GraphPattern::Reduced { inner } => {
                plan = self.alone(inner, false, start, tests)?;
                plan.distinct();
            }
            GraphPattern::OrderBy { inner, expression } => {
                for OrderExpression::Asc(key) | OrderExpression::Desc(key) in expression {
                    let read = self.variables(Subtree::Expression(key).mentioned());
                    start.needed.iter_mut().for_each(|needed| needed.variables.extend(&read));
                }
                let top_k = start.first.take().map(|first| self.top_k(inner, &expression[0], first, &start));
                plan = match top_k.transpose()?.flatten() {
                    Some(plan) => plan,
                    None => self.alone(inner, counted, start, tests)?,
                };
                let mut keys = Vec::new();
                for order @ (OrderExpression::Asc(key) | OrderExpression::Desc(key)) in expression {
                    keys.push((self.operand(&mut plan, key)?, matches!(order, OrderExpression::Desc(_))));
                }
                plan.decode(keys.iter().map(|&(key, _)| key).collect());
                plan.steps =
                    vec![Step::Source(Source::Sort { input: take(&mut plan.steps), keys, needed: None })];
            }
            GraphPattern::Slice { inner, start: offset, length } => {
                if let GraphPattern::Project { inner, .. } = &**inner
                    && let GraphPattern::OrderBy { .. } = **inner
                {
                    start.first = length.map(|length| length.saturating_add(*offset));
                }
                plan = self.alone(inner, true, start, tests)?;
                if let [Step::Source(Source::Sort { input, keys, needed })]
                | [Step::Source(Source::Sort { input, keys, needed }), Step::Forget { .. }] =
                    &mut plan.steps[..]
                {
                    *needed = length.map(|length| length.saturating_add(*offset));
                    if let Some(counted) = self.sorted_by_count(input, keys) {
                        counted.largest = *needed;
                    }
                }
                plan.decode(plan.maybe.clone());
                let slice = Source::Slice { input: take(&mut plan.steps), offset: *offset, limit: *length };
                plan.size = plan.size.sliced(*offset, *length);
                plan.steps = vec![Step::Source(slice)];
            }
            GraphPattern::Group { inner, variables, aggregates } => {
                let (read, counted) = read_by(aggregates, inner);
                start.needed = self.needed(pattern, variables.iter().chain(read), counted);
                plan = self.group(inner, variables, aggregates, start, tests)?
            }
            // It must agree with the value that the tested row has, if that has any.
            GraphPattern::Extend { inner, variable, expression }
                if start.substituted.contains(&self.variable(variable)) =>
            {
                plan = PlanBuilder { needed: None, ..start };
                self.append(&mut plan, inner, &[])?;
                let (given, variable) = (Expression::from(variable.clone()), self.variable(variable));
                let is_same = Expression::SameTerm(given.clone().into(), expression.clone().into());
                self.filter(&mut plan, &Expression::Coalesce(vec![is_same, Literal::from(true).into()]))?;
                self.bind(&mut plan, variable, &Expression::Coalesce(vec![given, expression.clone()]))?;
                tests.iter().try_for_each(|test| self.filter(&mut plan, test))?;
            }
            _ => {
                plan = start;
                self.append(&mut plan, pattern, tests)?;
            }
        }
        if let GraphPattern::Distinct { .. } | GraphPattern::Slice { .. } | GraphPattern::Group { .. } =
            pattern
        {
            self.measure(&mut plan);
        }
        self.rows_wanted = rows_wanted;
        Ok(PlanBuilder { seeds, needed: None, ..plan })
    }

    /// Which solution a volatile function is called for depends on all of its variables.
    fn needed<'v>(
        &mut self,
        pattern: &GraphPattern,
        variables: impl IntoIterator<Item = &'v Variable>,
        counted: bool,
    ) -> Option<Needed> {
        (!Subtree::Pattern(pattern).is_volatile())
            .then(|| Needed { variables: self.variables(variables), counted })
    }

    /// The match, if `plan` only groups its rows by one of its variables, and is sorted by falling `COUNT(*)`.
    fn sorted_by_count<'p>(&self, plan: &'p mut Plan, order: &[(Var, bool)]) -> Option<&'p mut Match> {
        let [Step::Source(Source::Group { input, keys, aggregates }), rest @ ..] = &mut plan[..] else {
            return None;
        };
        let ([Step::Match(counted), Step::Forget { .. }], &[key], &[(first, true), ..]) =
            (&mut input[..], &keys[..], order)
        else {
            return None;
        };
        let is_first = |count: Var| {
            let copies = |step: &Step| matches!(step, Step::Bind(to, value) if *to == first && value.text == self.names[count]);
            count == first || rest.iter().any(copies)
        };
        let counts =
            |it: &Aggregate| it.function == Function::Count && it.arguments.is_empty() && !it.distinct;
        let is_so = aggregates.iter().any(|it| counts(it) && is_first(it.output))
            && rest.iter().all(|step| matches!(step, Step::Bind(..) | Step::Decode(_)))
            && counted.patterns[0].0.iter().any(|place| place.variable() == Some(key));
        is_so.then_some(counted)
    }

    fn group(
        &mut self,
        inner: &GraphPattern,
        keys: &[Variable],
        calls: &[(Variable, AggregateExpression)],
        start: PlanBuilder,
        tests: &[&Expression],
    ) -> Result<PlanBuilder> {
        let (mut plan, keys) = (self.alone(inner, true, start, tests)?, self.variables(keys));
        let mut aggregates = Vec::new();
        for (output, call) in calls {
            let (function, arguments, distinct) = match call {
                AggregateExpression::CountSolutions { distinct: false } => {
                    (AggregateFunction::Count, Vec::new(), false)
                }
                AggregateExpression::CountSolutions { distinct: true } => (
                    AggregateFunction::Count,
                    (&self.variables(in_scope(inner).into_iter().filter(|it| !is_marker(it))) - &keys)
                        .into_iter()
                        .collect(),
                    true,
                ),
                AggregateExpression::FunctionCall { name: AggregateFunction::Custom(name), .. } => {
                    return Err(Error::BadQuery(format!("the aggregate {name} is not supported")));
                }
                AggregateExpression::FunctionCall { name, expr, distinct } => {
                    let argument = (!counts_all(call, inner)).then(|| self.operand(&mut plan, expr));
                    (name.clone(), Vec::from_iter(argument.transpose()?), *distinct)
                }
            };
            let of_solutions = matches!(call, AggregateExpression::CountSolutions { .. });
            aggregates.push(Aggregate {
                output: self.variable(output),
                function: (&function).try_into()?,
                arguments,
                of_solutions,
                distinct,
            });
        }

        // A group whose key is a clique stands for one group for each member, all with the same aggregates.
        // CountSpec values needs only the sizes of their cliques.
        let arguments: Vars = aggregates.iter().flat_map(|aggregate| aggregate.arguments.clone()).collect();
        let by_size = aggregates.iter().all(|it| it.distinct && it.function == Function::Count);
        plan.keep_only(&(&keys | &arguments), !by_size);
        let read = aggregates.iter().filter(|it| it.function != Function::Count).flat_map(|it| &it.arguments);
        plan.decode(read.chain(&plan.maybe_decoded).chain(arguments.intersection(&keys)).copied().collect());

        let outputs: Vars = aggregates.iter().map(|aggregate| aggregate.output).collect();
        let group = Source::Group { input: plan.steps, keys: keys.iter().copied().collect(), aggregates };
        Ok(PlanBuilder {
            steps: vec![Step::Source(group)],
            size: plan.size.grouped(&keys),
            maybe: &(&plan.maybe & &keys) | &outputs,
            certain: &plan.certain & &keys,
            maybe_decoded: &(&plan.maybe_decoded & &keys) | &outputs,
            decoded: &(&plan.decoded & &keys) | &outputs,
            ..PlanBuilder::default()
        })
    }
}

/// Whether `call` is a plain count of something that each solution of `pattern` has.
fn counts_all(call: &AggregateExpression, pattern: &GraphPattern) -> bool {
    match call {
        AggregateExpression::CountSolutions { distinct } => !distinct,
        AggregateExpression::FunctionCall {
            name: AggregateFunction::Count,
            expr: Expression::Variable(variable),
            distinct: false,
        } => certain(pattern).contains(variable),
        AggregateExpression::FunctionCall { .. } => false,
    }
}

/// The variables of `pattern` that `calls` read, and whether it matters to them how often a solution comes.
fn read_by<'q>(
    calls: &'q [(Variable, AggregateExpression)],
    pattern: &'q GraphPattern,
) -> (Vec<&'q Variable>, bool) {
    let (mut read, mut counted) = (Vec::new(), false);
    for (_, call) in calls {
        let (AggregateExpression::CountSolutions { distinct }
        | AggregateExpression::FunctionCall { distinct, .. }) = call;
        counted |= !distinct;
        match call {
            _ if counts_all(call, pattern) => {}
            AggregateExpression::CountSolutions { .. } => read.extend(in_scope(pattern)),
            AggregateExpression::FunctionCall { expr, .. } => {
                read.extend(Subtree::Expression(expr).mentioned())
            }
        }
    }
    (read, counted)
}
