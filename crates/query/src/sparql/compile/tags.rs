//! Follows language tags through a query's variables, so that the case in which they are stored decides nothing.
//!
//! A comparison ignores a tag's case. A join compares terms as they are, which is right unless a variable that is joined with a tag can get
//! a value with capitals. So expressions and services check their values as they come, and a [question of its own](Joined::question) is put
//! to the data first. Without capitals a pattern keeps its plan. With them its joins become [caseless](super::caseless), and the query is
//! refused if one is left that cannot.

use indexmap::{IndexMap, IndexSet};
use oxrdf::Variable;
use spargebra::algebra::{AggregateExpression, AggregateFunction, Expression, Function, GraphPattern};
use spargebra::term::{GraphNamePattern, NamedNodePattern, QuadPattern, TermPattern};
use tessera_expression::{CompileError, Counterpart, gives_tag, ignore_case_of_tags, shows_tag};

use super::caseless::{Keys, Origin};
use super::rewrite::parts_mut;
use super::statistics::DEPTH_MAX;
use crate::sparql::algebra::{Subtree, certain, has_search, in_scope, operands_mut};

type Tags = IndexSet<Variable>;

/// What the variables in some scope have to do with tags.
#[derive(Clone, Default)]
struct Known {
    /// Those that hold a tag wherever they are bound.
    tags: Tags,
    /// Those whose values may depend on the case in which a tag is stored.
    showing: Tags,
    /// Those of them that may hold other text that was made from one.
    texts: Tags,
    /// All those of the rows that are tested by some `EXISTS` around the scope.
    outer: Tags,
}

impl Known {
    fn with(&self, other: &Self) -> Self {
        Self {
            tags: &self.tags | &other.tags,
            showing: &self.showing | &other.showing,
            texts: &self.texts | &other.texts,
            outer: &self.outer | &other.outer,
        }
    }

    /// `None` if it may be a tag in one row and not in another, or other text that was made from one.
    fn origin(&self, variable: &Variable) -> Option<Origin> {
        let is_tag = self.tags.contains(variable) && !self.texts.contains(variable);
        if self.showing.contains(variable) { is_tag.then_some(Origin::Tag) } else { Some(Origin::Data) }
    }

    fn retain(&mut self, variables: &[Variable]) {
        self.tags.retain(|it| variables.contains(it));
        self.showing.retain(|it| variables.contains(it));
        self.texts.retain(|it| variables.contains(it));
        self.outer.retain(|it| variables.contains(it));
    }
}

/// The variables on which a tag, or text made from one, is joined.
#[derive(Default)]
pub(super) struct Joined {
    pub variables: IndexMap<Variable, Counterpart>,
    /// If joins are to be made caseless on the way.
    keys: Option<Keys>,
}

/// Also returns the variables of its solutions whose values may depend on the case in which a tag is stored.
pub(super) fn follow_tags(pattern: &mut GraphPattern) -> (Joined, Tags) {
    let is_lang =
        |(part, _)| matches!(part, Subtree::Expression(Expression::FunctionCall(Function::Lang, _)));
    let parts = || Subtree::Pattern(pattern).descendants();
    // A deeper one is about to be refused.
    if !parts().any(is_lang) || parts().any(|(_, depth)| depth > DEPTH_MAX) {
        return Default::default();
    }
    let mut joined = Joined::default();
    let showing = joined.follow(pattern, &Known::default()).showing;
    joined.guard(pattern);
    (joined, showing)
}

/// Makes as many of the joins with tags caseless as can be.
pub(super) fn ignore_case_in_joins(pattern: &mut GraphPattern) {
    // These take values from the patterns around them, which would be hidden.
    let is_tied = |(part, _)| match part {
        Subtree::Pattern(GraphPattern::Bgp { patterns }) => has_search(patterns),
        other => matches!(other, Subtree::Pattern(GraphPattern::Service { .. })),
    };
    if !Subtree::Pattern(pattern).descendants().any(is_tied) {
        Joined { keys: Some(Keys::default()), ..Joined::default() }.follow(pattern, &Known::default());
    }
}

/// What an update deletes is matched with the data too.
pub(in crate::sparql) fn check_deleted(
    template: &[QuadPattern],
    pattern: &GraphPattern,
) -> Result<(), CompileError> {
    let showing = follow_tags(&mut pattern.clone()).1;
    let shows = |term: &TermPattern| matches!(term, TermPattern::Variable(it) if showing.contains(it));
    let mut terms = template.iter().flat_map(|it| {
        let graph =
            if let GraphNamePattern::Variable(it) = &it.graph_name { Some(it.clone().into()) } else { None };
        [it.subject.clone(), it.predicate.clone().into(), it.object.clone()].into_iter().chain(graph)
    });
    if terms.any(|it| shows(&it)) { Err(CompileError::CaseOfTag) } else { Ok(()) }
}

impl Joined {
    /// `outer` is known of the row that an `EXISTS` around it tests.
    fn follow(&mut self, pattern: &mut GraphPattern, outer: &Known) -> Known {
        use GraphPattern::*;
        let mut outer = outer.clone();
        if let Project { variables, .. } = pattern {
            outer.retain(variables);
        }
        let mut inner = parts_mut(pattern).0.into_iter().map(|it| self.follow(it, &outer));
        let (mut known, of_right) = (inner.next().unwrap_or_default(), inner.next().unwrap_or_default());
        drop(inner);
        let seen = known.with(&of_right).with(&outer);
        let holds_tag = |variable: &Variable| seen.tags.contains(variable);
        let shows = |variable: &Variable| seen.showing.contains(variable);
        let mut note = |variable: &Variable, expression, is_whole: bool| {
            let (is_tag, is_shown) =
                (is_whole && gives_tag(expression, &holds_tag), shows_tag(expression, &shows));
            known.tags.extend(is_tag.then(|| variable.clone()));
            known.showing.extend(is_shown.then(|| variable.clone()));
            known.texts.extend((is_shown && !is_tag).then(|| variable.clone()));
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
        let (is_testing, mut keys) = (matches!(pattern, Filter { .. } | Extend { .. }), Vec::new());
        for expression in parts_mut(pattern).1 {
            self.follow_into_exists(expression, &tested, &mut |all_keys, inside, of_inside| {
                for variable in (&scope - &outer.outer).iter().filter(|_| is_testing) {
                    if seen.origin(variable).zip(of_inside.origin(variable)).is_some_and(Origin::has_tag) {
                        keys.extend(all_keys.for_exists(inside, variable).map(|key| (variable.clone(), key)));
                    }
                }
            });
            ignore_case_of_tags(expression, &holds_tag, &shows, &mut |it| Counterpart::Text.guard(it));
        }
        if let Filter { inner, .. } | Extend { inner, .. } = pattern {
            keys.into_iter().for_each(|(variable, key)| Keys::bind(inner, &variable, key));
        }
        // Within an `EXISTS`, whatever binds a variable of the tested row is joined with that.
        self.note_join((&outer.outer, &outer), (&owned(in_scope(pattern)), &known));
        let (Union { left, right }
        | Minus { left, right }
        | Join { left, right }
        | LeftJoin { left, right, .. }) = &*pattern
        else {
            return known;
        };
        let (on_left, on_right) = (owned(in_scope(left)), owned(in_scope(right)));
        let mut both = known.with(&of_right);
        if matches!(pattern, Union { .. }) {
            both.tags = &both.tags - &(&(&on_left - &known.tags) | &(&on_right - &of_right.tags));
            return both;
        }
        self.note_join((&on_left, &known), (&on_right, &of_right));
        // Such a variable has a value that was not made from a tag.
        let mut given = &owned(certain(left)) - &known.showing;
        if matches!(pattern, Join { .. }) {
            given.extend(&owned(certain(right)) - &of_right.showing);
        }
        let is_minus = matches!(pattern, Minus { .. });
        if let Some(keys) = &mut self.keys {
            let shared = (&(&on_left & &on_right) - &outer.outer).into_iter().filter_map(|it| {
                let origins =
                    known.origin(&it).zip(of_right.origin(&it)).filter(|&it| Origin::has_tag(it))?;
                Some((it, origins))
            });
            keys.for_join(pattern, shared.collect());
        }
        both.showing = &both.showing - &given;
        if is_minus { known } else { both }
    }

    /// Follows them into each `EXISTS` of an expression, of whose rows so much is `known`. If joins are to be made caseless, `change` is
    /// then given its pattern, and what is known of that.
    fn follow_into_exists(
        &mut self,
        expression: &mut Expression,
        known: &Known,
        change: &mut dyn FnMut(&mut Keys, &mut GraphPattern, &Known),
    ) {
        operands_mut(expression).into_iter().for_each(|it| self.follow_into_exists(it, known, change));
        if let Expression::Exists(pattern) = expression {
            let inside = self.follow(pattern, known);
            self.keys.iter_mut().for_each(|keys| change(keys, pattern, &inside));
        }
    }

    /// Each side comes with the variables in its scope.
    fn note_join(&mut self, one: (&Tags, &Known), other: (&Tags, &Known)) {
        for variable in one.0.intersection(other.0) {
            for side in [one.1, other.1].into_iter().filter(|it| it.showing.contains(variable)) {
                let counterpart =
                    if side.texts.contains(variable) { Counterpart::Text } else { Counterpart::Tag };
                let noted = self.variables.entry(variable.clone()).or_insert(counterpart);
                *noted = counterpart.max(*noted);
            }
        }
    }

    /// Has every expression that gives one of them its value check that.
    fn guard(&self, pattern: &mut GraphPattern) {
        // The parser binds the results of aggregates and computed keys in this way too.
        if let GraphPattern::Extend { variable, expression, .. } = pattern
            && let Some(counterpart) = self.variables.get(variable)
            && !matches!(expression, Expression::FunctionCall(Function::Lang, _))
        {
            counterpart.guard(expression);
        }
        let (mut patterns, mut expressions) = parts_mut(pattern);
        while let Some(expression) = expressions.pop() {
            match expression {
                Expression::Exists(pattern) => patterns.push(pattern),
                other => expressions.extend(operands_mut(other)),
            }
        }
        patterns.into_iter().for_each(|it| self.guard(it));
    }

    /// A pattern that has no solution, and fails if a triple pattern, path, graph name or `VALUES` of `pattern` can give one of them capitals.
    pub fn question(&self, pattern: &GraphPattern) -> Option<GraphPattern> {
        let mut binders = Vec::new();
        if !self.variables.is_empty() {
            list_binders(Subtree::Pattern(pattern), None, &mut binders);
        }
        let questions = binders.iter().flat_map(|binder| {
            self.variables
                .iter()
                .filter(|(variable, counterpart)| may_give(binder, variable, **counterpart))
                .map(|(variable, counterpart)| {
                    let mut checked = Expression::from(variable.clone());
                    counterpart.guard(&mut checked);
                    let is_same = Expression::SameTerm(checked.into(), Box::new(variable.clone().into()));
                    GraphPattern::Filter {
                        expr: Expression::Not(is_same.into()),
                        inner: binder.clone().into(),
                    }
                })
        });
        questions.reduce(|left, right| GraphPattern::Union { left: left.into(), right: right.into() })
    }
}

/// Lists the smallest patterns within `part` that take values from the data or from `VALUES`, each within its `graph`.
fn list_binders<'a>(
    part: Subtree<'a>,
    mut graph: Option<&'a NamedNodePattern>,
    binders: &mut Vec<GraphPattern>,
) {
    use GraphPattern::*;
    let own = match part {
        Subtree::Pattern(Bgp { patterns }) if !has_search(patterns) => {
            patterns.iter().map(|it| Bgp { patterns: vec![it.clone()] }).collect()
        }
        Subtree::Pattern(leaf @ (Bgp { .. } | Path { .. })) => vec![leaf.clone()],
        Subtree::Pattern(values @ Values { .. }) => return binders.push(values.clone()),
        Subtree::Pattern(Graph { name, .. }) => {
            graph = Some(name);
            vec![GraphPattern::default()]
        }
        _ => Vec::new(),
    };
    binders.extend(own.into_iter().map(|it| match graph {
        Some(name) => Graph { name: name.clone(), inner: it.into() },
        None => it,
    }));
    part.children().into_iter().for_each(|it| list_binders(it, graph, binders));
}

/// Whether `binder` can give `variable` a value that might be meant for its `counterpart`. Only an object can be a string.
fn may_give(binder: &GraphPattern, variable: &Variable, counterpart: Counterpart) -> bool {
    match binder {
        GraphPattern::Graph { inner, .. } if counterpart == Counterpart::Tag => {
            may_give(inner, variable, counterpart)
        }
        GraphPattern::Bgp { patterns } if counterpart == Counterpart::Tag => patterns
            .iter()
            .any(|it| matches!(&it.object, TermPattern::Variable(object) if object == variable)),
        _ => in_scope(binder).contains(variable),
    }
}

fn owned(variables: IndexSet<&Variable>) -> Tags {
    variables.into_iter().cloned().collect()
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
