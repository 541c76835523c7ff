//! Follows language tags through a query's variables, so that their case makes no difference where they are compared or joined.
//!
//! In a join, the right side hides such a variable under another name, and a test compares the two. So no value is changed.
//! Other text that was made from a tag has no such test, and is refused there.

use std::mem::take;

use indexmap::IndexSet;
use oxrdf::Variable;
use spargebra::algebra::{AggregateExpression, AggregateFunction, Expression, Function, GraphPattern};
use spargebra::term::{GraphNamePattern, QuadPattern, TermPattern};
use tessera_expression::{CompileError, gives_tag, ignore_case_of_tags, shows_tag};

use super::rewrite::parts_mut;
use super::statistics::DEPTH_MAX;
use crate::sparql::algebra::{Subtree, in_scope, operands_mut};

type Tags = IndexSet<Variable>;
type Followed<T> = Result<T, CompileError>;

/// What the variables in some scope have to do with tags.
#[derive(Clone, Default)]
struct Known {
    /// Those that hold a tag wherever they are bound.
    tags: Tags,
    /// Those whose values may depend on the case in which a tag is stored. One that was joined has the other side's value instead.
    showing: Tags,
    /// All those of the rows that are tested by some `EXISTS` around the scope.
    outer: Tags,
}

impl Known {
    fn with(&self, other: &Self) -> Self {
        Self {
            tags: &self.tags | &other.tags,
            showing: &self.showing | &other.showing,
            outer: &self.outer | &other.outer,
        }
    }

    fn retain(&mut self, variables: &[Variable]) {
        self.tags.retain(|it| variables.contains(it));
        self.showing.retain(|it| variables.contains(it));
        self.outer.retain(|it| variables.contains(it));
    }
}

/// Returns the variables of its solutions whose values may depend on the case in which a tag is stored.
pub(super) fn follow_tags(pattern: &mut GraphPattern) -> Followed<Tags> {
    let is_lang =
        |(part, _)| matches!(part, Subtree::Expression(Expression::FunctionCall(Function::Lang, _)));
    let parts = || Subtree::Pattern(pattern).descendants();
    // A deeper one is about to be refused.
    if !parts().any(is_lang) || parts().any(|(_, depth)| depth > DEPTH_MAX) {
        return Ok(Tags::new());
    }
    Ok(Follower { hidden: 0 }.pattern(pattern, &Known::default())?.showing)
}

/// What an update deletes is matched with the data too.
pub(in crate::sparql) fn check_deleted(template: &[QuadPattern], pattern: &GraphPattern) -> Followed<()> {
    let showing = follow_tags(&mut pattern.clone())?;
    let shows = |term: &TermPattern| matches!(term, TermPattern::Variable(it) if showing.contains(it));
    let mut terms = template.iter().flat_map(|it| {
        let graph =
            if let GraphNamePattern::Variable(it) = &it.graph_name { Some(it.clone().into()) } else { None };
        [it.subject.clone(), it.predicate.clone().into(), it.object.clone()].into_iter().chain(graph)
    });
    if terms.any(|it| shows(&it)) { Err(CompileError::CaseOfTag) } else { Ok(()) }
}

struct Follower {
    /// How many variables have been made up.
    hidden: usize,
}

/// A variable that two sides share, and that holds a tag on just one of them.
struct Shared {
    variable: Variable,
    /// Its name on the right side.
    hidden: Variable,
    is_tag_on_left: bool,
}

impl Follower {
    /// `outer` is known of the row that an `EXISTS` around it tests.
    fn pattern(&mut self, pattern: &mut GraphPattern, outer: &Known) -> Followed<Known> {
        use GraphPattern::*;
        let mut outer = outer.clone();
        if let Project { variables, .. } = pattern {
            outer.retain(variables);
        }
        let mut inner = parts_mut(pattern).0.into_iter().map(|it| self.pattern(it, &outer));
        let mut next = || inner.next().transpose().map(Option::unwrap_or_default);
        let (mut known, of_right) = (next()?, next()?);
        drop(inner);
        let seen = known.with(&of_right).with(&outer);
        let holds_tag = |variable: &Variable| seen.tags.contains(variable);
        let shows = |variable: &Variable| seen.showing.contains(variable);
        let mut note = |variable: &Variable, expression, is_whole: bool| {
            known.tags.extend((is_whole && gives_tag(expression, &holds_tag)).then(|| variable.clone()));
            known.showing.extend(shows_tag(expression, &shows).then(|| variable.clone()));
        };
        match &*pattern {
            Extend { variable, expression, .. } => note(variable, expression, true),
            Project { variables, .. } => known.retain(variables),
            // An ungrouped variable stands for its sample.
            Group { aggregates, .. } => {
                use AggregateFunction::{GroupConcat, Max, Min, Sample};
                for (output, aggregate) in aggregates {
                    let AggregateExpression::FunctionCall { name, expr, .. } = aggregate else { continue };
                    match name {
                        Min | Max | Sample => note(output, expr, true),
                        GroupConcat { separator } => {
                            note(output, expr, separator.iter().all(|it| !it.contains(char::is_alphabetic)))
                        }
                        _ => {}
                    }
                }
            }
            _ => {}
        }
        let scope = match pattern {
            Extend { inner, .. } | Group { inner, .. } => owned(in_scope(inner)),
            _ => owned(in_scope(pattern)),
        };
        let tested = Known { outer: &scope | &outer.outer, ..seen.clone() };
        for expression in parts_mut(pattern).1 {
            self.in_exists(expression, &tested)?;
            ignore_case_of_tags(expression, &holds_tag, &shows)?;
        }
        let shared = match pattern {
            Union { left, right } => {
                let plain =
                    &(&owned(in_scope(left)) - &known.tags) | &(&owned(in_scope(right)) - &of_right.tags);
                let both = known.with(&of_right);
                return Ok(Known { tags: &both.tags - &plain, ..both });
            }
            Minus { left, right } => {
                let mut other_case = (**right).clone();
                let scope = owned(in_scope(left));
                // A test could not stand in for a variable of the outer row, since it does not count as shared.
                let has_tag = |it| outer.showing.contains(it) || of_right.showing.contains(it);
                if in_scope(right)
                    .into_iter()
                    .any(|it| has_tag(it) && outer.outer.contains(it) && !scope.contains(it))
                {
                    return Err(CompileError::CaseOfTag);
                }
                let shared = self.hide(&mut other_case, (&scope, &known), &of_right)?;
                if !shared.is_empty() {
                    let test = exists(other_case, shared.iter().map(Shared::is_equal));
                    *pattern = Filter { inner: take(pattern).into(), expr: Expression::Not(test.into()) };
                }
                return Ok(known);
            }
            Join { left, right } | LeftJoin { left, right, .. } => {
                self.hide(right, (&owned(in_scope(left)), &known), &of_right)?
            }
            _ => Vec::new(),
        };
        for it in &shared {
            match pattern {
                LeftJoin { expression, .. } => {
                    *expression = all(expression.take().into_iter().chain([it.agrees()]))
                }
                _ => *pattern = Filter { inner: take(pattern).into(), expr: it.agrees() },
            }
        }
        let mut both = known.with(&of_right);
        if matches!(pattern, Filter { .. }) {
            both.showing.retain(|variable| shared.iter().all(|it| it.variable != *variable));
        }
        // The variable keeps the value that was not computed, which the data may have.
        for Shared { variable, hidden, is_tag_on_left } in shared {
            let mut choices = vec![variable.clone().into(), hidden.into()];
            choices.rotate_left(is_tag_on_left.into());
            let expression = self.put_aside(pattern, &variable, Expression::Coalesce(choices)).into();
            *pattern = Extend { inner: take(pattern).into(), variable, expression };
        }
        Ok(both)
    }

    fn new_variable(&mut self) -> Variable {
        self.hidden += 1;
        Variable::new_unchecked(format!("tag#{}", self.hidden))
    }

    /// Follows them into each `EXISTS` of an expression, of whose rows so much is `known`.
    fn in_exists(&mut self, expression: &mut Expression, known: &Known) -> Followed<()> {
        operands_mut(expression).into_iter().try_for_each(|it| self.in_exists(it, known))?;
        if let Expression::Exists(pattern) = expression {
            let own = self.pattern(pattern, known)?;
            let shared = self.hide(pattern, (&known.outer, known), &own)?;
            *expression = exists(take(pattern), shared.iter().map(Shared::agrees));
        }
        Ok(())
    }

    /// Has `right` hide the variables that it [shares](Shared) with a side that has those in `scope`.
    fn hide(
        &mut self,
        right: &mut GraphPattern,
        (scope, of_left): (&Tags, &Known),
        of_right: &Known,
    ) -> Followed<Vec<Shared>> {
        let mut variables = &owned(in_scope(right)) & scope;
        let is_text = |it: &Variable, side: &Known| side.showing.contains(it) && !side.tags.contains(it);
        if variables.iter().any(|it| is_text(it, of_left) || is_text(it, of_right)) {
            return Err(CompileError::CaseOfTag);
        }
        variables.retain(|it| of_left.tags.contains(it) != of_right.tags.contains(it));
        let hide = |variable: Variable| Shared {
            hidden: self.put_aside(right, &variable, variable.clone().into()),
            is_tag_on_left: of_left.tags.contains(&variable),
            variable,
        };
        Ok(variables.into_iter().map(hide).collect())
    }

    /// Has `pattern` bind a new variable to `expression`, and no longer bind `variable`.
    fn put_aside(
        &mut self,
        pattern: &mut GraphPattern,
        variable: &Variable,
        expression: Expression,
    ) -> Variable {
        let new = self.new_variable();
        let inner = GraphPattern::Extend { inner: take(pattern).into(), variable: new.clone(), expression };
        // Within an `EXISTS`, a subquery sees only those of the row's variables that it selects.
        let mut variables = owned(&in_scope(&inner) | &Subtree::Pattern(&inner).mentioned());
        variables.shift_remove(variable);
        *pattern = GraphPattern::Project { inner: inner.into(), variables: variables.into_iter().collect() };
        new
    }
}

impl Shared {
    fn is_equal(&self) -> Expression {
        let [one, other] = [&self.variable, &self.hidden].map(|it| Box::new(it.clone().into()));
        let mut test = Expression::SameTerm(one, other);
        ignore_case_of_tags(&mut test, &|_| true, &|_| true).expect("both are tags");
        test
    }

    /// Also if either is unbound.
    fn agrees(&self) -> Expression {
        Expression::Coalesce(vec![self.is_equal(), oxrdf::Literal::from(true).into()])
    }
}

fn owned(variables: IndexSet<&Variable>) -> Tags {
    variables.into_iter().cloned().collect()
}

fn all(tests: impl Iterator<Item = Expression>) -> Option<Expression> {
    tests.reduce(|one, other| Expression::And(one.into(), other.into()))
}

fn exists(pattern: GraphPattern, tests: impl Iterator<Item = Expression>) -> Expression {
    Expression::Exists(Box::new(match all(tests) {
        Some(expr) => GraphPattern::Filter { expr, inner: pattern.into() },
        None => pattern,
    }))
}

#[test]
fn an_update_deletes_no_value_that_has_the_stored_case_of_a_tag() {
    for (pattern, is_refused) in [
        ("BIND(LANG(?l) AS ?v)", true),
        ("BIND(CONCAT(?l, LANG(?l)) AS ?v)", true),
        ("BIND(LANG(?l) AS ?v) OPTIONAL { ?s <x:p> ?v }", true),
        ("BIND(LANG(?l) AS ?v) ?s <x:p> ?v", false),
        ("BIND(STRLANG('new', LANG(?l)) AS ?v)", false),
        ("BIND(LCASE(LANG(?l)) AS ?v)", false),
    ] {
        let update = format!("DELETE {{ ?s <x:p> ?v }} WHERE {{ ?s <x:label> ?l {pattern} }}");
        let operation = spargebra::SparqlParser::new().parse_update(&update).unwrap().operations.remove(0);
        let spargebra::GraphUpdateOperation::DeleteInsert { pattern: parsed, .. } = operation else {
            panic!()
        };
        let [subject, predicate, object] = ["s", "p", "v"].map(Variable::new_unchecked);
        let (subject, predicate, object) = (subject.into(), predicate.into(), object.into());
        let quad = QuadPattern { subject, predicate, object, graph_name: GraphNamePattern::DefaultGraph };
        assert_eq!(check_deleted(&[quad], &parsed).is_err(), is_refused, "{pattern}");
    }
}
