//! SPARQL's operators and functions, by `spareval`, on whole batches.
//!
//! `spareval` evaluates a bare expression only by compiling it, regular expressions and all, for every
//! solution. So the expression is wrapped in a query that reads its inputs from a service, which is a batch.

use std::{convert::Infallible, sync::Arc};

use oxiri::Iri;
use oxrdf::{Dataset, Literal, NamedNode, Term, Variable, vocab::xsd};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use spareval::{QueryEvaluationError, QueryResults, QuerySolutionIter, ServiceHandler};
use spargebra::{
    Query,
    algebra::{Expression, Function, GraphPattern},
};

use super::{cast, comparison, patterns};
use crate::{Error, error::Result};

const SERVICE: &str = "urn:tessera:inputs";

/// The terms that a [`Formula`] is applied to, in order.
pub(super) type Arguments = Vec<Option<Term>>;

/// What an expression reads of a term. `STR` and `DATATYPE` are among these because they must see a literal
/// as it is written, and `spareval` would give them its value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Aspect {
    Term,
    Lexical,
    Datatype,
}

impl Aspect {
    pub fn of(self, term: Term) -> Option<Term> {
        match (self, term) {
            (Self::Term, term) => Some(term),
            (Self::Lexical, Term::NamedNode(iri)) => Some(Literal::from(iri.into_string()).into()),
            (Self::Lexical, Term::Literal(literal)) => Some(Literal::from(literal.value()).into()),
            (Self::Datatype, Term::Literal(literal)) => Some(literal.datatype().into()),
            _ => None,
        }
    }
}

/// An expression whose only variables are [`input`]s.
pub(super) struct Formula {
    query: Query,
    inputs: Arc<[Variable]>,
    expression: Expression,
}

/// The variable that stands for the argument at `position`.
pub(super) fn input(position: usize) -> Variable {
    Variable::new_unchecked(format!("i{position}"))
}

impl Formula {
    /// Fails if `expression` calls an unknown function.
    pub fn new(expression: Expression, inputs: usize, base_iri: Option<Iri<String>>) -> Result<Self> {
        let inputs: Arc<[Variable]> = (0..inputs).map(input).collect();
        let inner = Box::new(GraphPattern::Values { variables: inputs.to_vec(), bindings: Vec::new() });
        let name = NamedNode::new_unchecked(SERVICE).into();
        let inner = Box::new(GraphPattern::Service { name, inner, silent: false });
        let result = Variable::new_unchecked("result");
        let mut corrected = expression.clone();
        cast::correct(&mut corrected);
        comparison::correct(&mut corrected);
        patterns::correct(&mut corrected);
        let inner = Box::new(GraphPattern::Extend { inner, variable: result.clone(), expression: corrected });
        let pattern = GraphPattern::Project { inner, variables: vec![result] };
        let formula = Self { query: Query::Select { dataset: None, pattern, base_iri }, inputs, expression };
        formula.apply(Vec::new(), |_| Ok(()))?;
        Ok(formula)
    }

    /// Hands `take` the result for each row of arguments in turn; `None` where SPARQL has an error.
    pub fn apply(
        &self,
        rows: Vec<Arguments>,
        mut take: impl FnMut(Option<&Term>) -> Result<()>,
    ) -> Result<()> {
        if let Expression::FunctionCall(Function::StrDt, _) = self.expression {
            return rows.iter().try_for_each(|arguments| take(typed_literal(arguments).as_ref()));
        }
        let refused = |error: QueryEvaluationError| Error::BadQuery(error.to_string());
        let batch = Batch { inputs: self.inputs.clone(), rows: Mutex::new(rows) };
        let evaluator = patterns::add_functions(cast::evaluator())
            .without_optimizations()
            .with_service_handler(NamedNode::new_unchecked(SERVICE), batch);
        let nothing = Dataset::new();
        let QueryResults::Solutions(mut results) =
            evaluator.prepare(&self.query).execute(&nothing).map_err(refused)?
        else {
            unreachable!("a SELECT has solutions")
        };
        results.try_for_each(|solution| take(solution.map_err(refused)?.get(0)))
    }
}

/// `STRDT`, which in `spareval` would make `1` of `"01"` and `xsd:int`.
fn typed_literal(arguments: &Arguments) -> Option<Term> {
    let [Some(Term::Literal(text)), Some(Term::NamedNode(datatype))] = &arguments[..] else { return None };
    (text.datatype() == xsd::STRING)
        .then(|| Literal::new_typed_literal(text.value(), datatype.clone()).into())
}

struct Batch {
    inputs: Arc<[Variable]>,
    rows: Mutex<Vec<Arguments>>,
}

impl ServiceHandler for Batch {
    type Error = Infallible;

    fn handle(
        &self,
        _: &GraphPattern,
        _: Option<&Iri<String>>,
    ) -> std::result::Result<QuerySolutionIter<'static>, Infallible> {
        let rows = std::mem::take(&mut *self.rows.lock());
        Ok(QuerySolutionIter::from_tuples(self.inputs.clone(), rows.into_iter().map(Ok)))
    }
}
