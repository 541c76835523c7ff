//! Lets a query use any name of a thing on the canonical form, which has the thing's triples under one name.
//!
//! An IRI stands for its thing where it is matched, joined, grouped or tested for equality. As text and as a datatype it is what was
//! written. So each variable holds the canonical name, and one that may have been given another has further variables for that *spelling*.
//! Each place that binds it has its own, so that no join compares spellings. A group takes any of its members' spellings.

use std::collections::{HashMap, HashSet};
use std::mem::{replace, take};

use oxrdf::{NamedNode, Variable};
use spargebra::algebra::OrderExpression::{Asc, Desc};
use spargebra::algebra::{
    AggregateExpression, AggregateFunction, Expression, Function, GraphPattern,
    PropertyPathExpression as Path,
};
use spargebra::term::{NamedNodePattern, TermPattern};

use super::super::algebra::{CANONICAL_NAME, Subtree, operands_mut};
use super::parts_mut;

/// `pattern` as it is to be evaluated. The `parameters` are pre-bound to the canonical names of these IRIs, which `rename` gives.
pub(super) fn resolved(
    pattern: &GraphPattern,
    parameters: HashMap<Variable, NamedNode>,
    rename: &mut dyn FnMut(&mut NamedNode),
) -> GraphPattern {
    let (given, datatypes, read, places) = Default::default();
    let mut resolver = Resolver { parameters, rename, given, datatypes, read, places };
    // What is learnt of a variable in one place decides how it is treated in others.
    loop {
        let (known, mut pattern) = (resolver.known(), pattern.clone());
        resolver.places.clear();
        resolver.pattern(&mut pattern, false);
        if resolver.known() == known {
            return pattern;
        }
    }
}

struct Resolver<'a> {
    parameters: HashMap<Variable, NamedNode>,
    rename: &'a mut dyn FnMut(&mut NamedNode),
    /// The variables that may get an IRI from the query, and not from a triple.
    given: HashSet<Variable>,
    /// Those of them that may get the datatype of a literal.
    datatypes: HashSet<Variable>,
    /// Those of them whose spelling is read, each with the number of places that bind a spelling for it.
    read: HashMap<Variable, usize>,
    /// How many of those places this pass has come to.
    places: HashMap<Variable, usize>,
}

/// No query can name it. It is bound only where it differs from the variable.
fn spelling(variable: &Variable, place: usize) -> Variable {
    Variable::new_unchecked(format!("spelling#{place}#{}", variable.as_str()))
}

/// For the spelling that an aggregate chooses.
fn chosen_spelling(variable: &Variable) -> Variable {
    Variable::new_unchecked(format!("spelling#{}", variable.as_str()))
}

/// The parts of which `expression` has the value of one.
fn choices(expression: &Expression) -> Vec<&Expression> {
    match expression {
        Expression::If(_, one, other) => [choices(one), choices(other)].concat(),
        Expression::Coalesce(all) => all.iter().flat_map(choices).collect(),
        _ => vec![expression],
    }
}

fn canonical_name(expression: Expression) -> Expression {
    Expression::FunctionCall(Function::Custom(CANONICAL_NAME.into()), vec![expression])
}

impl Resolver<'_> {
    fn known(&self) -> usize {
        self.given.len() + self.datatypes.len() + self.read.len() + self.read.values().sum::<usize>()
    }

    fn is_given(&self, expression: &Expression) -> bool {
        choices(expression).into_iter().any(|it| match it {
            Expression::Variable(it) => self.given.contains(it) || self.parameters.contains_key(it),
            Expression::FunctionCall(function, _) => matches!(function, Function::Iri | Function::Datatype),
            _ => matches!(it, Expression::NamedNode(_)),
        })
    }

    fn is_datatype(&self, expression: &Expression) -> bool {
        choices(expression).into_iter().any(|it| match it {
            Expression::Variable(it) => self.datatypes.contains(it),
            _ => matches!(it, Expression::FunctionCall(Function::Datatype, _)),
        })
    }

    /// Notes that `variable` gets a `value`, and says whether it must keep the spelling of that.
    fn assign(&mut self, variable: &Variable, value: &Expression) -> bool {
        let is_given = self.is_given(value);
        self.given.extend(is_given.then(|| variable.clone()));
        self.datatypes.extend(self.is_datatype(value).then(|| variable.clone()));
        is_given && self.read.contains_key(variable)
    }

    fn pattern(&mut self, pattern: &mut GraphPattern, is_subquery: bool) {
        let is_within = is_subquery || matches!(pattern, GraphPattern::Project { .. });
        parts_mut(pattern).0.into_iter().for_each(|part| self.pattern(part, is_within));
        match pattern {
            GraphPattern::Bgp { patterns } => {
                for triple in patterns {
                    self.terms([&mut triple.subject, &mut triple.object]);
                    if let NamedNodePattern::NamedNode(predicate) = &mut triple.predicate {
                        (self.rename)(predicate);
                    }
                }
            }
            GraphPattern::Path { subject, path, object } => {
                self.terms([subject, object]);
                self.path(path);
            }
            GraphPattern::Extend { variable, expression, .. } => {
                let (variable, mut written) = (variable.clone(), expression.clone());
                // One that draws would have another value the second time.
                let is_kept =
                    self.assign(&variable, expression) && !Subtree::Expression(expression).is_volatile();
                self.as_thing(expression);
                if is_kept {
                    self.as_written(&mut written);
                    self.keep_spelling(pattern, &variable, written);
                }
            }
            GraphPattern::Project { variables, .. } if is_subquery => {
                variables.extend(Vec::from_iter(variables.iter().flat_map(|it| self.spellings(it))));
            }
            GraphPattern::Distinct { inner } if is_subquery => {
                if let GraphPattern::Project { inner, variables } = &mut **inner {
                    self.leave_one_spelling(inner, variables);
                }
            }
            GraphPattern::Group { variables, aggregates, .. } => {
                let keys = variables.clone();
                let chosen = Vec::from_iter(aggregates.iter_mut().filter_map(|it| self.aggregate(it)));
                self.sample_spellings(pattern, &keys);
                for (variable, written) in chosen {
                    let expression = canonical_name(written.clone().into());
                    *pattern = GraphPattern::Extend {
                        inner: take(pattern).into(),
                        variable: variable.clone(),
                        expression,
                    };
                    self.keep_spelling(pattern, &variable, written.into());
                }
            }
            _ => parts_mut(pattern).1.into_iter().for_each(|it| self.as_written(it)),
        }
    }

    fn spellings(&self, variable: &Variable) -> Vec<Variable> {
        (0..self.read.get(variable).copied().unwrap_or(0)).map(|place| spelling(variable, place)).collect()
    }

    /// The value of `variable`, as it was written.
    fn written(&self, variable: &Variable) -> Expression {
        let choices = self.spellings(variable).into_iter().chain([variable.clone()]);
        Expression::Coalesce(choices.map(Expression::from).collect())
    }

    /// Has `group` bind a spelling for each of its `keys` that has any.
    fn sample_spellings(&mut self, group: &mut GraphPattern, keys: &[Variable]) {
        let GraphPattern::Group { aggregates, .. } = group else { unreachable!("it is a group") };
        let spelt = Vec::from_iter(keys.iter().filter(|it| self.read.contains_key(*it)));
        aggregates.extend(spelt.iter().map(|key| {
            let sample = AggregateExpression::FunctionCall {
                name: AggregateFunction::Sample,
                expr: self.written(key),
                distinct: false,
            };
            (chosen_spelling(key), sample)
        }));
        spelt.into_iter().for_each(|key| self.keep_spelling(group, key, chosen_spelling(key).into()));
    }

    /// For a `DISTINCT` of the `selected` variables of `rows`. If those are ordered by others, no group can stand for them.
    fn leave_one_spelling(&mut self, rows: &mut GraphPattern, selected: &[Variable]) {
        let spellings = Vec::from_iter(selected.iter().flat_map(|it| self.spellings(it)));
        let keys = Vec::from_iter(selected.iter().filter(|it| !spellings.contains(it)).cloned());
        if let GraphPattern::OrderBy { inner, expression } = rows {
            let mut read =
                expression.iter().flat_map(|(Asc(key) | Desc(key))| Subtree::Expression(key).mentioned());
            if read.all(|it| selected.contains(it)) {
                self.leave_one_spelling(inner, selected);
            }
        } else if keys.iter().any(|it| self.read.contains_key(it)) {
            let inner = GraphPattern::Project { inner: take(rows).into(), variables: selected.into() };
            *rows =
                GraphPattern::Group { inner: inner.into(), variables: keys.clone(), aggregates: Vec::new() };
            self.sample_spellings(rows, &keys);
        }
    }

    /// Binds a spelling of `variable` after `pattern`, unless what was `written` is the canonical name.
    fn keep_spelling(&mut self, pattern: &mut GraphPattern, variable: &Variable, written: Expression) {
        let places = self.places.entry(variable.clone()).or_default();
        *places += 1;
        self.read.entry(variable.clone()).and_modify(|known| *known = (*known).max(*places));
        let is_same = Expression::SameTerm(Box::new(written.clone()), Box::new(variable.clone().into()));
        let expression =
            Expression::If(is_same.into(), Box::new(Expression::Coalesce(Vec::new())), written.into());
        *pattern = GraphPattern::Extend {
            inner: take(pattern).into(),
            variable: spelling(variable, *places - 1),
            expression,
        };
    }

    /// If it chooses a value whose spelling must be kept, it comes to choose that spelling. Its old and its new variable are then returned.
    fn aggregate(
        &mut self,
        (output, aggregate): &mut (Variable, AggregateExpression),
    ) -> Option<(Variable, Variable)> {
        use AggregateFunction::{GroupConcat, Max, Min, Sample};
        let AggregateExpression::FunctionCall { name, expr, .. } = aggregate else { return None };
        let is_kept = matches!(name, Min | Max | Sample) && self.assign(output, expr);
        if is_kept || matches!(name, GroupConcat { .. }) {
            self.as_written(expr)
        } else {
            self.as_thing(expr)
        }
        let written = is_kept.then(|| chosen_spelling(output))?;
        Some((replace(output, written.clone()), written))
    }

    fn terms(&mut self, terms: [&mut TermPattern; 2]) {
        for term in terms {
            if let TermPattern::NamedNode(iri) = term {
                (self.rename)(iri);
            }
        }
    }

    fn path(&mut self, path: &mut Path) {
        match path {
            Path::NamedNode(iri) => (self.rename)(iri),
            Path::NegatedPropertySet(iris) => iris.iter_mut().for_each(&mut *self.rename),
            Path::Sequence(left, right) | Path::Alternative(left, right) => {
                self.path(left);
                self.path(right);
            }
            Path::Reverse(inner)
            | Path::ZeroOrMore(inner)
            | Path::OneOrMore(inner)
            | Path::ZeroOrOne(inner) => self.path(inner),
        }
    }

    /// Has `expression` give the canonical name of any IRI.
    fn as_thing(&mut self, expression: &mut Expression) {
        match expression {
            Expression::NamedNode(iri) => (self.rename)(iri),
            Expression::Variable(_) => {}
            Expression::If(test, one, other) => {
                self.as_written(test);
                self.as_thing(one);
                self.as_thing(other);
            }
            Expression::Coalesce(all) => all.iter_mut().for_each(|it| self.as_thing(it)),
            _ => {
                self.as_written(expression);
                if matches!(expression, Expression::FunctionCall(Function::Iri | Function::Datatype, _)) {
                    *expression = canonical_name(expression.clone());
                }
            }
        }
    }

    /// Has `expression` give any IRI as it was written.
    fn as_written(&mut self, expression: &mut Expression) {
        match expression {
            Expression::Variable(it) if let Some(iri) = self.parameters.get(it) => {
                *expression = iri.clone().into()
            }
            Expression::Variable(it) if self.given.contains(it) => {
                self.read.entry(it.clone()).or_default();
                *expression = self.written(it);
            }
            Expression::Exists(pattern) => self.pattern(pattern, true),
            Expression::Equal(..) | Expression::SameTerm(..) | Expression::In(..) => {
                let operands = operands_mut(expression);
                // A datatype that comes from a triple has lost its spelling, and so can only be compared as a thing.
                let compares_datatypes = operands.iter().any(|it| self.is_datatype(it))
                    && operands.iter().all(|it| self.is_given(it));
                for operand in operands {
                    if compares_datatypes { self.as_written(operand) } else { self.as_thing(operand) }
                }
            }
            _ => operands_mut(expression).into_iter().for_each(|it| self.as_written(it)),
        }
    }
}
