//! Projection, grouping, ordering, DISTINCT and LIMIT: the parts that always come first in their plan.

use std::mem::take;

use oxrdf::Variable;
use spargebra::algebra::{AggregateExpression, AggregateFunction, Expression, GraphPattern, OrderExpression};
use tessera_expression::Aggregate as Function;

use super::{Compiler, Line, Needed, Vars};
use crate::{
    Error,
    error::Result,
    sparql::{
        algebra::{Part, certain, in_scope},
        plan::{Aggregate, Match, Plan, Source, Step},
        row::Var,
    },
};

impl Compiler<'_> {
    /// A plan for `pattern` by itself. Unless `counted`, it does not matter how often a solution comes.
    /// It makes only those that agree with the seeds of `start` and pass `tests`, all of whose variables must be restrictable.
    pub(super) fn alone(
        &mut self,
        pattern: &GraphPattern,
        counted: bool,
        mut start: Line,
        tests: &[&Expression],
    ) -> Result<Line> {
        let (mut line, seeds, rows_wanted);
        (seeds, rows_wanted) = (start.seeds.clone(), self.rows_wanted);
        self.rows_wanted = match pattern {
            GraphPattern::Slice { start, length: Some(length), .. } => length.saturating_add(*start) as f64,
            GraphPattern::OrderBy { .. } | GraphPattern::Group { .. } => f64::INFINITY,
            _ => rows_wanted,
        };
        match pattern {
            GraphPattern::Values { variables, bindings } => line = self.values(variables, bindings),
            GraphPattern::Project { inner, variables } => {
                start.needed = self.needed(pattern, variables, counted);
                line = self.alone(inner, counted, start, tests)?;
                Self::keep_only(&mut line, &self.variables(variables), counted);
            }
            GraphPattern::Distinct { inner } | GraphPattern::Reduced { inner } => {
                line = self.alone(inner, false, start, tests)?;
                Self::distinct(&mut line);
            }
            GraphPattern::OrderBy { inner, expression } => {
                for OrderExpression::Asc(key) | OrderExpression::Desc(key) in expression {
                    let read = self.variables(Part::Expression(key).mentioned());
                    start.needed.iter_mut().for_each(|needed| needed.variables.extend(&read));
                }
                let leading =
                    start.first.take().map(|first| self.leading(inner, &expression[0], first, &start));
                line = match leading.transpose()?.flatten() {
                    Some(line) => line,
                    None => self.alone(inner, counted, start, tests)?,
                };
                let mut keys = Vec::new();
                for order @ (OrderExpression::Asc(key) | OrderExpression::Desc(key)) in expression {
                    keys.push((self.operand(&mut line, key)?, matches!(order, OrderExpression::Desc(_))));
                }
                line.decode(keys.iter().map(|&(key, _)| key).collect());
                line.steps =
                    vec![Step::Source(Source::Sort { input: take(&mut line.steps), keys, needed: None })];
            }
            GraphPattern::Slice { inner, start: offset, length } => {
                if let GraphPattern::Project { inner, .. } = &**inner
                    && let GraphPattern::OrderBy { .. } = **inner
                {
                    start.first = length.map(|length| length.saturating_add(*offset));
                }
                line = self.alone(inner, true, start, tests)?;
                if let [Step::Source(Source::Sort { input, keys, needed })]
                | [Step::Source(Source::Sort { input, keys, needed }), Step::Forget { .. }] =
                    &mut line.steps[..]
                {
                    *needed = length.map(|length| length.saturating_add(*offset));
                    if let Some(counted) = self.sorted_by_count(input, keys) {
                        counted.largest = *needed;
                    }
                }
                line.decode(line.maybe.clone());
                let slice = Source::Slice { input: take(&mut line.steps), offset: *offset, limit: *length };
                line.size = line.size.sliced(*offset, *length);
                line.steps = vec![Step::Source(slice)];
            }
            GraphPattern::Group { inner, variables, aggregates } => {
                let (read, counted) = read_by(aggregates, inner);
                start.needed = self.needed(pattern, variables.iter().chain(read), counted);
                line = self.group(inner, variables, aggregates, start, tests)?
            }
            _ => {
                line = start;
                self.append(&mut line, pattern, tests)?;
            }
        }
        if let GraphPattern::Distinct { .. } | GraphPattern::Slice { .. } | GraphPattern::Group { .. } =
            pattern
        {
            self.measure(&mut line);
        }
        self.rows_wanted = rows_wanted;
        Ok(Line { seeds, needed: None, ..line })
    }

    /// Which solution a volatile function is called for depends on all of its variables.
    fn needed<'v>(
        &mut self,
        pattern: &GraphPattern,
        variables: impl IntoIterator<Item = &'v Variable>,
        counted: bool,
    ) -> Option<Needed> {
        (!Part::Pattern(pattern).is_volatile())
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

    pub(super) fn keep_only(line: &mut Line, kept: &Vars, counted: bool) {
        let forgotten = &line.maybe - kept;
        if forgotten.is_empty() {
            return;
        }
        // Steps that only test or decode other variables may stand between the match and the forgetting.
        let mut still_needed = Vars::new();
        let last =
            line.steps.iter_mut().rfind(|step| step.only_reads().map(|it| still_needed.extend(it)).is_none());
        if let Some(Step::Match(last)) = last {
            let matched = last.variables().into_iter().filter(|variable| !still_needed.contains(variable));
            last.counted = counted;
            last.folded = (&matched.collect::<Vars>() & &forgotten).into_iter().collect();
        }
        line.steps.push(Step::Forget { variables: forgotten.into_iter().collect(), counted });
        for known in [&mut line.maybe, &mut line.certain, &mut line.told_apart, &mut line.decoded] {
            known.retain(|variable| kept.contains(variable));
        }
    }

    /// Two keys stand for the same terms or for none in common, so only a variable that may hold a key in one
    /// row and a term in another needs decoding.
    pub(super) fn distinct(line: &mut Line) {
        line.decode(line.told_apart.clone());
        line.size = line.size.grouped(&line.maybe);
        let variables = line.maybe.iter().copied().collect();
        line.steps = vec![Step::Source(Source::Distinct { input: take(&mut line.steps), variables })];
    }

    fn group(
        &mut self,
        inner: &GraphPattern,
        keys: &[Variable],
        calls: &[(Variable, AggregateExpression)],
        start: Line,
        tests: &[&Expression],
    ) -> Result<Line> {
        let (mut line, keys) = (self.alone(inner, true, start, tests)?, self.variables(keys));
        let mut aggregates = Vec::new();
        for (output, call) in calls {
            let (function, arguments, distinct) = match call {
                AggregateExpression::CountSolutions { distinct: false } => {
                    (AggregateFunction::Count, Vec::new(), false)
                }
                AggregateExpression::CountSolutions { distinct: true } => (
                    AggregateFunction::Count,
                    (&self.variables(in_scope(inner)) - &keys).into_iter().collect(),
                    true,
                ),
                AggregateExpression::FunctionCall { name: AggregateFunction::Custom(name), .. } => {
                    return Err(Error::BadQuery(format!("the aggregate {name} is not supported")));
                }
                AggregateExpression::FunctionCall { name, expr, distinct } => {
                    let argument = (!counts_all(call, inner)).then(|| self.operand(&mut line, expr));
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
        // Counting values needs only the sizes of their cliques.
        let arguments: Vars = aggregates.iter().flat_map(|aggregate| aggregate.arguments.clone()).collect();
        let by_size = aggregates.iter().all(|it| it.distinct && it.function == Function::Count);
        Self::keep_only(&mut line, &(&keys | &arguments), !by_size);
        let read = aggregates.iter().filter(|it| it.function != Function::Count).flat_map(|it| &it.arguments);
        line.decode(read.chain(&line.told_apart).chain(arguments.intersection(&keys)).copied().collect());

        let outputs: Vars = aggregates.iter().map(|aggregate| aggregate.output).collect();
        let group = Source::Group { input: line.steps, keys: keys.iter().copied().collect(), aggregates };
        Ok(Line {
            steps: vec![Step::Source(group)],
            size: line.size.grouped(&keys),
            maybe: &(&line.maybe & &keys) | &outputs,
            certain: &line.certain & &keys,
            told_apart: &(&line.told_apart & &keys) | &outputs,
            decoded: &(&line.decoded & &keys) | &outputs,
            ..Line::default()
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
            AggregateExpression::FunctionCall { expr, .. } => read.extend(Part::Expression(expr).mentioned()),
        }
    }
    (read, counted)
}
