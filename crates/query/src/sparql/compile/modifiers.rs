//! Projection, grouping, ordering, DISTINCT and LIMIT: the parts that always come first in their plan.

use std::mem::{replace, take};

use oxrdf::{Literal, Variable};
use spargebra::algebra::{AggregateExpression, AggregateFunction, Expression, GraphPattern, OrderExpression};
use spargebra::term::{TermPattern, TriplePattern};
use tessera_expression::Aggregate as Function;

use super::builder::{Needed, PlanBuilder};
use super::compiler::Compiler;
use super::cost::MANY_ROWS;
use super::rewrite::is_marker;
use crate::Error;
use crate::error::Result;
use crate::sparql::algebra::{Subtree, certain, in_scope, positions};
use crate::sparql::plan::{Aggregate, Direction, Match, Plan, Source, Step, is_sorted};
use crate::sparql::row::{Var, Vars};

/// Has `pattern` select only the variables of a CONSTRUCT's `template`, before its LIMIT.
pub(super) fn project_for(template: &[TriplePattern], pattern: &mut GraphPattern) {
    let variable = |term| if let TermPattern::Variable(variable) = term { Some(variable) } else { None };
    let used = Vec::from_iter(template.iter().flat_map(positions).filter_map(variable));
    match pattern {
        GraphPattern::Slice { inner, .. } => project_for(template, inner),
        GraphPattern::Project { variables, .. } => variables.retain(|variable| used.contains(variable)),
        other => *other = GraphPattern::Project { inner: take(other).into(), variables: used },
    }
}

impl Compiler<'_> {
    /// The plan of a query whose rows are written. Unless those are sorted, only its last step depends on the LIMIT and the OFFSET.
    pub(super) fn whole(&mut self, pattern: &GraphPattern) -> Result<PlanBuilder> {
        let (inner, offset, limit) = match pattern {
            GraphPattern::Slice { inner, start, length } => (&**inner, *start, *length),
            _ => (pattern, 0, None),
        };
        let needed = limit.map(|limit| limit.saturating_add(offset));
        let before = (self.names.clone(), self.numbers.clone(), self.joins);
        self.wants_first_rows = !self.is_sampling;
        let (mut plan, mut quick) = (self.window(inner, needed, PlanBuilder::default(), &[], false)?, None);
        // A small LIMIT never gets to the other plan, so it is shown the one that it runs.
        let is_only_head = self.is_shown && needed.is_some_and(|needed| needed as f64 <= MANY_ROWS);
        if self.has_refused_table.get() && !is_only_head {
            (self.wants_first_rows, self.relations) = (false, Default::default());
            // With the same numbers for its variables and joins, it often turns out to be the same plan.
            let width = self.names.len();
            (self.names, self.numbers, self.joins) = before;
            let was_heavy = self.is_heavy;
            let for_all = self.window(inner, needed, PlanBuilder::default(), &[], false)?;
            self.is_heavy &= was_heavy || limit.is_none();
            (self.names.len()..width).for_each(|_| _ = self.fresh());
            quick = Some(replace(&mut plan, for_all).steps).filter(|quick| !is_same(quick, &plan.steps));
        }
        // A slice at the top is taken for the query's own, whose rows are found in another way than a subquery's.
        let ends_in_subquery =
            matches!(plan.steps[..], [Step::Source(Source::Slice { .. })]) && !self.is_shown;
        if (offset > 0 || limit.is_some() || ends_in_subquery) && !self.is_sampling
            || quick.is_some() && !self.is_shown
        {
            plan.slice(quick, offset, limit);
            self.measure(&mut plan);
        }
        Ok(plan)
    }

    /// The decoded rows of `pattern`, of which a slice takes some of the first `needed`.
    fn window(
        &mut self,
        pattern: &GraphPattern,
        needed: Option<usize>,
        mut start: PlanBuilder,
        tests: &[&Expression],
        is_subquery: bool,
    ) -> Result<PlanBuilder> {
        if let GraphPattern::Project { inner, .. } = pattern
            && let GraphPattern::OrderBy { .. } = **inner
        {
            start.first = needed;
        }
        let mut plan = self.alone(pattern, true, start, tests)?;
        // Groups that are sorted can be made by the whole cluster.
        if is_subquery
            && let [Step::Source(Source::Group { .. }), rest @ ..] = &plan.steps[..]
            && rest
                .iter()
                .all(|it| it.only_reads().is_some() || matches!(it, Step::Bind(..) | Step::Forget { .. }))
        {
            plan.sort(Vec::new(), &plan.maybe.clone());
        }
        if let [Step::Source(Source::Sort { input, keys, needed: of_sort })]
        | [Step::Source(Source::Sort { input, keys, needed: of_sort }), Step::Forget { .. }] =
            &mut plan.steps[..]
        {
            *of_sort = needed;
            if let Some(counted) = self.sorted_by_count(input, keys) {
                counted.largest = needed;
            }
        }
        // Equal solutions may come as one row or as several, and must list the members of their cliques in the same order.
        if is_sorted(&plan.steps) && !plan.maybe.is_subset(&plan.decoded) {
            plan.steps.push(Step::Repeat);
        }
        plan.decode(plan.maybe.clone());
        Ok(plan)
    }

    fn sorted(
        &mut self,
        pattern: &GraphPattern,
        order: &[OrderExpression],
        counted: bool,
        mut start: PlanBuilder,
        tests: &[&Expression],
    ) -> Result<PlanBuilder> {
        let selected = start.needed.as_ref().map(|needed| needed.variables.clone());
        for OrderExpression::Asc(key) | OrderExpression::Desc(key) in order {
            let read = self.variables(Subtree::Expression(key).mentioned());
            start.needed.iter_mut().for_each(|needed| needed.variables.extend(&read));
        }
        let top_k = start.first.take().map(|first| self.top_k(pattern, &order[0], first, &start));
        let top_k = top_k.transpose()?.flatten();
        let mut plan = self.alone(pattern, counted, start, tests)?;
        let selected = match selected {
            Some(selected) => selected,
            None => self.variables(in_scope(pattern)),
        };
        if let Some(mut top_k) = top_k {
            // Keys and terms break ties differently, so both plans must have the same of each.
            top_k.decode(&plan.maybe_decoded & &selected);
            let mut decoded = &top_k.maybe_decoded & &selected;
            for OrderExpression::Asc(key) | OrderExpression::Desc(key) in order {
                if let Expression::Variable(key) = key {
                    decoded.remove(&self.variable(key));
                }
            }
            if decoded.is_subset(&plan.maybe_decoded) {
                plan = top_k;
            }
        }
        let mut keys = Vec::new();
        for key in order {
            keys.push(match key {
                OrderExpression::Asc(key) => (self.operand(&mut plan, key)?, Direction::Ascending),
                OrderExpression::Desc(key) => (self.operand(&mut plan, key)?, Direction::Descending),
            });
        }
        plan.sort(keys, &selected);
        self.sorted_as_terms = &plan.maybe_decoded & &selected;
        Ok(plan)
    }

    /// A plan for `pattern` by itself. Unless `counted`, it does not matter how often a solution comes.
    /// It makes only those that agree with the seeds of `start` and pass `tests`, all of whose variables must be restrictable.
    pub(super) fn alone(
        &mut self,
        pattern: &GraphPattern,
        counted: bool,
        mut start: PlanBuilder,
        tests: &[&Expression],
    ) -> Result<PlanBuilder> {
        let (mut plan, seeds, wants_first_rows);
        (seeds, wants_first_rows) = (start.seeds.clone(), self.wants_first_rows);
        self.wants_first_rows &=
            !matches!(pattern, GraphPattern::OrderBy { .. } | GraphPattern::Group { .. });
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
                plan = self.sorted(inner, expression, counted, start, tests)?
            }
            GraphPattern::Slice { inner, start: offset, length } => {
                // Which rows it takes follows from its plan, so nothing around it may have a say in that.
                let outer = (
                    take(&mut self.relations),
                    self.cliques.take(),
                    take(&mut self.is_sampling),
                    self.has_refused_table.get(),
                );
                self.wants_first_rows = true;
                plan = self.window(
                    inner,
                    length.map(|length| length.saturating_add(*offset)),
                    start,
                    tests,
                    true,
                )?;
                (self.relations, self.cliques, self.is_sampling, *self.has_refused_table.get_mut()) = outer;
                plan.slice(None, *offset, *length);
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
        self.wants_first_rows = wants_first_rows;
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
    fn sorted_by_count<'p>(&self, plan: &'p mut Plan, order: &[(Var, Direction)]) -> Option<&'p mut Match> {
        let [Step::Source(Source::Group { input, keys, aggregates }), rest @ ..] = &mut plan[..] else {
            return None;
        };
        let ([Step::Match(counted), Step::Forget { .. }], &[key], &[(first, Direction::Descending), ..]) =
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

fn is_same(one: &Plan, other: &Plan) -> bool {
    postcard::to_stdvec(one) == postcard::to_stdvec(other)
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
