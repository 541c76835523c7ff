//! The registers that all the clauses of one rule share.

use tessera_store::Id;

use super::{Body, Relation};
use crate::plan::{
    Operator,
    compile::reads_and_writes,
    template::{Atom, Register},
};

#[derive(Clone, Default)]
pub(super) struct Scope {
    /// The rule's position in the rule set.
    pub rule: usize,
    /// For each register, the constant that it holds, if it does. The rule's variables come first.
    pub constants: Vec<Option<Id>>,
    pub labels: Vec<String>,
}

impl Scope {
    pub fn new(rule: usize, variables: &[String]) -> Self {
        let labels = variables.iter().map(|name| format!("?{name}")).collect();
        Self { rule, constants: vec![None; variables.len()], labels }
    }

    pub fn variable(&mut self) -> Register {
        self.constants.push(None);
        self.labels.push(format!("?{}", self.labels.len()));
        self.labels.len() - 1
    }

    pub fn constant(&mut self, id: Id, label: &str) -> Register {
        self.constants.push(Some(id));
        self.labels.push(label.to_owned());
        self.labels.len() - 1
    }

    pub fn is_variable(&self, register: Register) -> bool {
        self.constants[register].is_none()
    }

    pub fn ids(&self, atom: Atom) -> [Option<Id>; 3] {
        atom.registers().map(|register| self.constants[register])
    }

    /// The operator that gives the subject of `relation` its value, if that is a tuple.
    pub fn make_tuple(&mut self, relation: &Relation) -> Option<Operator> {
        (!relation.columns.is_empty()).then(|| Operator::MakeTuple {
            columns: relation.columns.clone(),
            rule: self.constant(Id::from_bits(self.rule as u64), "the rule"),
        })
    }
}

impl Body {
    pub fn read(&mut self, relation: &Relation) {
        self.atoms.push(vec![relation.atom]);
        let new = Vec::from_iter(relation.columns.iter().filter(|column| !self.columns.contains(column)));
        self.columns.extend(new);
    }

    /// The position in the tail of the operators that give `register` its value, unless an atom does.
    pub fn computing(&self, register: Register) -> Option<usize> {
        let writes = |operator: &Operator| reads_and_writes(operator).1.contains(&register);
        self.tail.iter().position(|operators| operators.iter().any(writes))
    }
}
