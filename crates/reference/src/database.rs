//! The terms and triples that the reasoner has met so far.

use hashbrown::HashSet;
use tessera_expression::OverLimit;
use tessera_rdf::{Interner, Kind};

use crate::cliques::Cliques;
use crate::{CLOSURE, Relation, SAME_AS, Term, Triple};

/// The predicate that links a row of a helper relation to its term in this `column`.
pub(crate) fn column_name(column: usize) -> String {
    format!("<column {column}>")
}

/// Everything that has been asserted or concluded.
#[derive(Default)]
pub(crate) struct Database {
    pub cliques: Cliques,
    equality: bool,
    /// See [`RuleSet::equal_iris`](tessera_rules::RuleSet::equal_iris).
    pub equal_iris: Option<Relation>,
    pub terms: Interner,
    kinds: Vec<Kind>,
    /// Each fact with its relation, in one number, which is quicker to hash and compare than four.
    seen: HashSet<u128>,
    /// The next delta of each relation.
    pub new: Vec<Vec<Triple>>,
    /// Whether cliques have merged since outdated facts were last rewritten.
    pub merged: bool,
    /// Set once a match of a body has values that are over a limit. The closure is unknown then.
    pub over_limit: Option<OverLimit>,
}

impl Database {
    pub fn new(equality: bool, relations: usize) -> Self {
        Self { equality, new: vec![Vec::new(); relations], ..Self::default() }
    }

    pub fn number(&mut self, term: &[u8]) -> Term {
        let number = self.terms.intern(term);
        if number as usize == self.kinds.len() {
            self.kinds.push(Kind::of(term));
            self.cliques.grow(self.kinds.len());
        }
        number
    }

    /// A fact of more than three `terms` gets a name, and a triple for each of them. That name also serves as a Skolem term,
    /// which is given as `None`.
    pub fn add_row(&mut self, relation: Relation, terms: &[Option<Term>]) {
        if terms[..2].iter().flatten().all(|&term| self.is_resource(term)) {
            let row = self.number(format!("_:row {relation} {terms:?}").as_bytes());
            for (column, term) in terms.iter().enumerate() {
                let column = self.number(column_name(column).as_bytes());
                self.add(relation, [row, column, term.unwrap_or(row)]);
            }
        }
    }

    pub fn is_resource(&self, term: Term) -> bool {
        self.kinds[term as usize] != Kind::Literal
    }

    pub fn text(&self, term: Term) -> &[u8] {
        self.terms.terms().get(term as usize)
    }

    pub fn add(&mut self, relation: Relation, fact: Triple) {
        let [subject, predicate, object] = fact;
        if !self.is_resource(subject) || !self.is_resource(predicate) {
            return;
        }
        if self.equality
            && relation == CLOSURE
            && self.cliques.representative(predicate) == SAME_AS
            && self.is_resource(object)
            && let Some(loser) = self.cliques.merge(subject, object, &self.kinds)
        {
            self.merged = true;
            if let Some(relation) = self.equal_iris.filter(|_| self.kinds[loser as usize] == Kind::Iri) {
                self.add(relation, [subject, SAME_AS, object]);
            }
        }
        let fact = fact.map(|term| self.cliques.representative(term));
        if self.seen.insert(fact.iter().fold(relation as u128, |key, &term| key << 32 | u128::from(term))) {
            self.new[relation].push(fact);
        }
    }
}
