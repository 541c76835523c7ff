//! A filter on one variable, in a form that the owners of its terms can apply.
//!
//! A term's text lies in the term's partition, not with the triples that use it. So such a filter cannot run
//! while patterns are matched, but it can run where the text is, and send back one bit instead of the text.

use oxrdf::{Literal, Term};
use serde::{Deserialize, Serialize};
use spargebra::{
    Query, SparqlParser,
    algebra::{Expression, Function, GraphPattern},
};

use super::{
    algebra::Part,
    function::{Aspect, Formula},
    plan::{Computation, Input},
    row::Var,
};
use crate::{Reply, Texts};

/// Owners parse the test for each request, and on an ordinary stack.
const PARTS_MAX: usize = 64;
const DEPTH_MAX: usize = 8;

/// A test of single terms.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PushedFilter {
    /// In SPARQL, over one input for each aspect.
    test: String,
    aspects: Vec<Aspect>,
}

impl PushedFilter {
    /// How much text one partition tests at once. The reader tests the rest.
    pub const BYTES_MAX: usize = 4 << 20;

    /// The one variable that `test` reads, and the test as a pushed-down filter, if it can be one.
    pub(super) fn of(test: &Computation) -> Option<(Var, Self)> {
        let read = |input: &Input| {
            if let Input::Read(variable, aspect) = input { Some((*variable, *aspect)) } else { None }
        };
        let (variables, aspects): (Vec<_>, Vec<_>) = test.inputs.iter().map(read).collect::<Option<_>>()?;
        let (&variable, expression) = (variables.first()?, test.formula.expression());
        let fits = |(number, (part, depth))| {
            let needs_base = matches!(part, Part::Expression(Expression::FunctionCall(Function::Iri, _)));
            number < PARTS_MAX && depth <= DEPTH_MAX && !needs_base
        };
        let portable = variables.iter().all(|&other| other == variable)
            && Part::Expression(expression).descendants().enumerate().all(fits)
            && !Part::Expression(expression).is_volatile();
        let pushed = portable.then(|| Self { test: expression.to_string(), aspects })?;
        (pushed.parse().as_ref() == Some(expression)).then_some((variable, pushed))
    }

    /// The reply to a [`Request::Filter`](crate::Request::Filter), given the texts of its terms.
    pub fn judge(&self, (texts, terms): Texts) -> Reply {
        let verdicts = terms.into_iter().zip(self.apply(texts.iter()));
        let alone = verdicts.filter(|((_, clique), _)| clique.is_none());
        Reply::Filter(alone.map(|((id, _), passes)| (id, passes)).collect())
    }

    /// Whether each of `terms` passes.
    fn apply<'t>(&self, terms: impl Iterator<Item = &'t [u8]>) -> Vec<bool> {
        let arguments = |text| {
            let term = tessera_rdf::from_text(text).expect("a term in canonical text");
            self.aspects.iter().map(|aspect| aspect.of(term.clone())).collect()
        };
        let (truth, mut verdicts) = (Term::from(Literal::from(true)), Vec::new());
        let note = |result: Option<&Term>| {
            verdicts.push(result == Some(&truth));
            Ok(())
        };
        Formula::new(self.parse().expect("a test that its sender could parse"), self.aspects.len(), None)
            .and_then(|formula| formula.apply(terms.map(arguments).collect(), note))
            .expect("a test that its sender could compile");
        verdicts
    }

    fn parse(&self) -> Option<Expression> {
        let query = SparqlParser::new().parse_query(&format!("SELECT * {{ FILTER({}) }}", self.test)).ok()?;
        let Query::Select { pattern: GraphPattern::Project { inner, .. }, .. } = query else { return None };
        if let GraphPattern::Filter { expr, .. } = *inner { Some(expr) } else { None }
    }
}
