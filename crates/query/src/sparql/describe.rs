//! Writes a plan for a person to read, with the solutions that are expected after its steps, and perhaps those that were found.

use std::fmt::Write;

use super::plan::{Aggregate, CompiledQuery, Direction, Match, Place, Plan, Seek, Source, Step};
use super::row::Var;
use crate::request::search::{ClauseKind, Scope};

#[derive(Default)]
struct PlanLine {
    expected: Option<f64>,
    found: Option<u64>,
    text: String,
}

impl CompiledQuery {
    /// If it `has_run`, with what was found.
    pub fn describe(&self, has_run: bool) -> String {
        let mut lines = Vec::new();
        self.add_lines(&self.plan, 0, &mut lines);
        let mut table = String::new();
        let mut row = |expected: &str, found: &str, text: &str| {
            let found = if has_run { format!("{found:>12}") } else { String::new() };
            writeln!(table, "{expected:>12}{found}  {text}").expect("writing to memory");
        };
        row("expected", "found", "step");
        for PlanLine { expected, found, text } in lines {
            let expected =
                expected.map(|it| if it < 1e12 { format!("{it:.0}") } else { format!("{it:.0e}") });
            row(&expected.unwrap_or_default(), &found.map_or(String::new(), |it| it.to_string()), &text);
        }
        table
    }

    fn add_lines(&self, plan: &[Step], depth: usize, lines: &mut Vec<PlanLine>) {
        let line = |depth: usize, text: &str| PlanLine {
            text: format!("{:depth$}{text}", ""),
            ..PlanLine::default()
        };
        let mut last = None;
        for step in plan {
            if let Step::Measure { expected, found } = step {
                if let Some(last) = last {
                    lines[last] = PlanLine {
                        expected: Some(*expected),
                        found: Some(found.get()),
                        ..std::mem::take(&mut lines[last])
                    };
                }
                continue;
            }
            if let Step::Source(Source::TopK { values, .. }) = step {
                self.add_lines(values, depth, lines);
            } else if let Some(input) = if let Step::Source(source) = step { source.input() } else { None } {
                self.add_lines(input, depth, lines);
            }
            let (text, inner) = self.describe_step(step);
            lines.push(line(depth, &text));
            last = Some(lines.len() - 1);
            if let Step::Match(Match { patterns, then, .. }) = step {
                for (places, expected) in patterns {
                    lines.push(PlanLine {
                        expected: Some(*expected),
                        ..line(depth + 2, &self.triple(places))
                    });
                }
                for (kind, branches) in then.iter().filter_map(Step::as_clause) {
                    let branch = |it: &&Match| {
                        Vec::from_iter(it.patterns.iter().map(|it| self.triple(&it.0))).join(" . ")
                    };
                    let word = match kind {
                        ClauseKind::Join => "",
                        ClauseKind::Optional => "optionally ",
                        ClauseKind::With => "if ",
                        ClauseKind::Without => "unless ",
                        ClauseKind::Unequal(pair) => &format!("if {} differ", self.list(&pair)),
                    };
                    lines.push(line(
                        depth + 2,
                        &format!("{word}{}", Vec::from_iter(branches.iter().map(branch)).join(" or ")),
                    ));
                }
                last = Some(lines.len() - 1);
            }
            for (position, plan) in inner.into_iter().enumerate() {
                lines.extend((position > 0).then(|| line(depth, "and")));
                self.add_lines(plan, depth + 2, lines);
            }
        }
    }

    fn list(&self, variables: &[Var]) -> String {
        Vec::from_iter(variables.iter().map(|&at| &*self.names[at])).join(" ")
    }

    fn place(&self, place: &Place) -> String {
        match place {
            Place::Constant(term) => String::from_utf8_lossy(&term.text).into_owned(),
            Place::Variable(variable) => self.names[*variable].clone(),
        }
    }

    fn triple(&self, places: &[Place; 3]) -> String {
        places.each_ref().map(|place| self.place(place)).join(" ")
    }

    fn describe_match(&self, Match { aggregated, scope, .. }: &Match) -> String {
        let graph = match *scope {
            Scope::View => "",
            Scope::Graphs => ", in the active graph",
            Scope::EachGraph(graph) => &format!(", in {}", self.names[graph]),
        };
        let counting = if aggregated.is_empty() { "" } else { ", counting " };
        format!("match at the owners{graph}{counting}{}", self.list(aggregated))
    }

    /// Its line, and the plans that are shown under that.
    fn describe_step<'a>(&self, step: &'a Step) -> (String, Vec<&'a Plan>) {
        let (list, place) = (|variables: &[Var]| self.list(variables), |place: &Place| self.place(place));
        let line = match step {
            Step::Scan(_) => unreachable!("a plan is shown before it is cut into stages"),
            Step::Match(step) => self.describe_match(step),
            Step::Measure { .. } => unreachable!("it is shown beside the step before it"),
            Step::Graph(graph) => {
                let name = graph.name.as_ref().map_or("all named graphs at once".to_owned(), place);
                let plans = [&graph.plan, &graph.last].into_iter().filter(|plan| !plan.is_empty());
                return (format!("in {name}"), plans.collect());
            }
            Step::Path(path) => {
                format!("walk {} {} {}", place(&path.ends[0]), path.text, place(&path.ends[1]))
            }
            Step::Seek(to, Seek::Within(_)) => {
                format!("seek {} in the index of values", list(&[*to]))
            }
            Step::Seek(to, Seek::Between([low, high])) => {
                format!(
                    "seek {} in the index of values, from {} to {}",
                    list(&[*to]),
                    list(&[*low]),
                    list(&[*high])
                )
            }
            Step::Seek(to, Seek::EqualTo(from)) => {
                format!("seek {} among the terms equal to {}", list(&[*to]), list(&[*from]))
            }
            Step::Join(join) => {
                return (format!("hash join on ({}) with", list(&join.shared)), vec![&join.other]);
            }
            Step::Service(service) => {
                format!(
                    "ask {}, sending what is known of {}",
                    place(&service.endpoint),
                    list(&service.certain)
                )
            }
            Step::Union(plans) => return ("union of".to_owned(), plans.iter().collect()),
            Step::Optional(plan) => return ("optionally".to_owned(), vec![plan]),
            Step::With(plan) => return ("if".to_owned(), vec![plan]),
            Step::Without(plan) => return ("unless".to_owned(), vec![plan]),
            Step::RowByRow { plan, .. } => return ("for each row by itself".to_owned(), vec![plan]),
            Step::Filter(test) | Step::Unequal(_, test) => {
                return (format!("filter {}", test.text), step.plans());
            }
            Step::Bind(to, value) => {
                return (format!("bind {} to {}", list(&[*to]), value.text), step.plans());
            }
            Step::Decode(variables) => format!("fetch the terms of {}", list(variables)),
            Step::DecodeAlike(pair) => format!("fetch the terms of {}, where they may be equal", list(pair)),
            Step::RequireIri(variable) => format!("keep only IRIs for {}", list(&[*variable])),
            Step::Repeat => "take solutions one by one".to_owned(),
            Step::Forget { variables, .. } => format!("forget {}", list(variables)),
            Step::Source(Source::Shuffled(_)) => "the rows of an earlier stage".to_owned(),
            Step::Source(Source::Seeds(variables)) => format!("the values so far of {}", list(variables)),
            Step::Source(Source::Tested(variables)) => format!("that row's values of {}", list(variables)),
            Step::Source(Source::Values { variables, rows, .. }) => {
                format!("{} values of {}", rows.len(), list(variables))
            }
            Step::Source(Source::Labels(search)) => {
                let which =
                    search.closest.map_or("all".to_owned(), |closest| format!("the closest {closest}"));
                format!(
                    "{which} labels with {:?} as {}",
                    search.words.join(" "),
                    list(&search.variables[..1])
                )
            }
            Step::Source(Source::Distinct { variables, .. }) => format!("distinct {}", list(variables)),
            Step::Source(Source::Sort { keys, needed, .. }) => {
                let keys: Vec<Var> =
                    keys.iter().filter(|it| it.1 != Direction::TieBreak).map(|&(key, _)| key).collect();
                format!(
                    "sort by {}{}",
                    list(&keys),
                    needed.map_or(String::new(), |top| format!(", keeping {top}"))
                )
            }
            Step::Source(Source::TopK { input, needed, .. }) => {
                return (format!("for those in order, until there are {needed} solutions"), vec![input]);
            }
            Step::Source(Source::Slice { offset, limit, .. }) => {
                format!(
                    "skip {offset}{}",
                    limit.map_or(String::new(), |limit| format!(", stop after {limit}"))
                )
            }
            Step::Source(Source::Group { keys, aggregates, .. }) => {
                let call = |it: &Aggregate| format!(" {}({})", it.function, list(&it.arguments));
                format!("group by ({}){}", list(keys), aggregates.iter().map(call).collect::<String>())
            }
        };
        (line, Vec::new())
    }
}
