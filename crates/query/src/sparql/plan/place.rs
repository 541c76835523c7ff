//! A constant or a variable in a plan.

use serde::{Deserialize, Serialize};

use crate::sparql::row::{Row, Term, Value, Var};

/// One position of a pattern.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::sparql) enum Place {
    Constant(Term),
    Variable(Var),
}

impl Place {
    pub fn variable(&self) -> Option<Var> {
        if let Self::Variable(variable) = self { Some(*variable) } else { None }
    }

    pub fn value(&self, row: &Row) -> Value {
        match self {
            Self::Constant(term) => Value::Term(term.clone()),
            Self::Variable(variable) => row.values[*variable].clone(),
        }
    }
}
