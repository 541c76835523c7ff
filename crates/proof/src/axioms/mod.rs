//! Gives the steps of `owl-el` in a proof the axioms that they follow from, none of which can be dropped.
//!
//! Such a step rests on dozens of triples: cells of lists, and whatever showed a term to be a class. Here those are gathered
//! into whole axioms. Each in turn is then left out if the reference reasoner still derives the step's fact from the others.
//! Declarations and the triples that make up expressions say nothing by themselves, so they are always given.

mod manchester;

use std::collections::{BTreeMap, BTreeSet};

use tessera_query::{Closure, Error, View};
use tessera_rdf::{Chunk, Interner};
use tessera_reference::{Form, Reasoner};
use tessera_rules::{RuleSet, UpperLayer};

use crate::proof::{Axiom, Fact, Proof, Reason};
use crate::terms::facts;

const RDF: &str = "<http://www.w3.org/1999/02/22-rdf-syntax-ns#";
const RDFS: &str = "<http://www.w3.org/2000/01/rdf-schema#";
const OWL: &str = "<http://www.w3.org/2002/07/owl#";

/// The predicates that say what an expression or a list is, if their subject is a blank node.
const STRUCTURAL: &str = "first rest members distinctMembers intersectionOf unionOf complementOf oneOf inverseOf onProperty \
    someValuesFrom allValuesFrom hasValue hasSelf onClass onDataRange onDatatype withRestrictions cardinality minCardinality \
    maxCardinality qualifiedCardinality minQualifiedCardinality maxQualifiedCardinality";
const DECLARED: &str = "Class Restriction Datatype ObjectProperty DatatypeProperty NamedIndividual";

/// Each axiom costs one closure of all the triples. Beyond these, a proof's further steps keep to their premises.
const AXIOMS_MAX: usize = 200;
const TRIPLES_MAX: usize = 2000;

/// The local name of a term of RDF, RDFS or OWL.
fn standard_name(term: &str) -> Option<&str> {
    [RDF, RDFS, OWL].iter().find_map(|namespace| term.strip_prefix(namespace))?.strip_suffix('>')
}

fn is_among(term: &str, names: &str) -> bool {
    standard_name(term).is_some_and(|name| names.split(' ').any(|it| it == name))
}

fn is_declaration([_, predicate, object]: &Fact) -> bool {
    is_among(predicate, "type") && is_among(object, DECLARED)
}

fn is_structural([subject, predicate, _]: &Fact) -> bool {
    subject.starts_with("_:") && is_among(predicate, STRUCTURAL)
}

impl Proof {
    /// Fills in the [`axioms`](crate::Step::axioms) of the outermost steps of `owl-el`.
    pub(crate) fn with_axioms(mut self, closure: &Closure, rules: &RuleSet) -> Result<Self, Error> {
        let is_el = |reason: &Reason| matches!(reason, Reason::Rule { name, .. } if name.starts_with("el-"));
        let mut outermost = self.reached(self.steps.len() - 1, |step| !is_el(&self.steps[step].reason));
        outermost.retain(|&step| is_el(&self.steps[step].reason));
        // A rule with `NOT` could give the fact just because an axiom has been left out.
        let rules = &RuleSet { upper: UpperLayer::default(), ..rules.clone() };
        let mut axioms_left = AXIOMS_MAX;
        for step in outermost {
            let below = self.reached(step, |_| true).into_iter().map(|step| &self.steps[step]);
            let leaves = below.filter(|step| step.reason == Reason::Asserted).map(|step| step.fact.clone());
            let (given, axioms): (Vec<_>, Vec<_>) =
                leaves.partition(|fact| is_declaration(fact) || is_structural(fact));
            let Some(left) = axioms_left.checked_sub(axioms.len().max(1)) else { break };
            axioms_left = left;
            let Some(mut ontology) = Ontology::around(given, axioms, closure)? else { break };
            ontology.minimise(&self.steps[step].fact, rules);
            let axiom =
                |triple: &Fact| Axiom { text: ontology.in_manchester(triple), triple: triple.clone() };
            self.steps[step].axioms = ontology.axioms.iter().map(axiom).collect();
        }
        Ok(self)
    }

    /// The steps from `start` down, as far as each `is_passed`.
    fn reached(&self, start: usize, is_passed: impl Fn(usize) -> bool) -> BTreeSet<usize> {
        let (mut reached, mut waiting) = (BTreeSet::new(), vec![start]);
        while let Some(step) = waiting.pop() {
            if reached.insert(step) && is_passed(step) {
                waiting.extend(self.premises(step));
            }
        }
        reached
    }
}

/// The part of the input that one step rests on.
struct Ontology {
    /// The main triple of each.
    axioms: Vec<Fact>,
    /// Declarations, and the whole of each expression.
    given: BTreeSet<Fact>,
    labels: BTreeMap<String, String>,
}

impl Ontology {
    /// `None` if it is too large.
    fn around(given: Vec<Fact>, axioms: Vec<Fact>, closure: &Closure) -> Result<Option<Self>, Error> {
        let mut ontology = Self { axioms, given: given.into_iter().collect(), labels: BTreeMap::new() };
        // An axiom that served only to show that a term is a class can then go.
        for [subject, _, object] in ontology.axioms.iter().filter(|it| is_among(&it[1], "subClassOf")) {
            let declaration = |class: &String| [class.clone(), format!("{RDF}type>"), format!("{OWL}Class>")];
            ontology
                .given
                .extend([subject, object].into_iter().filter(|it| it.starts_with('<')).map(declaration));
        }
        let mut described = BTreeSet::new();
        while ontology.given.len() <= TRIPLES_MAX {
            let terms = ontology.axioms.iter().chain(&ontology.given).flatten();
            let is_new = |term: &&String| !term.starts_with('"') && described.insert((*term).clone());
            let new = Vec::from_iter(terms.filter(is_new).cloned());
            if new.is_empty() {
                return Ok(Some(ontology));
            }
            for fact in descriptions(&new, closure)? {
                if is_declaration(&fact) || is_structural(&fact) {
                    ontology.given.insert(fact);
                } else if is_among(&fact[1], "label") && is_english(&fact[2]) {
                    let [term, _, label] = fact;
                    ontology.labels.entry(term).or_insert(label);
                }
            }
        }
        Ok(None)
    }

    fn minimise(&mut self, fact: &Fact, rules: &RuleSet) {
        for position in (0..self.axioms.len()).rev() {
            let axiom = self.axioms.remove(position);
            if !self.entails(fact, rules) {
                self.axioms.insert(position, axiom);
            }
        }
    }

    fn entails(&self, fact: &Fact, rules: &RuleSet) -> bool {
        let mut terms = Interner::default();
        let triples = self.axioms.iter().chain(&self.given);
        let triples =
            triples.map(|triple| triple.each_ref().map(|term| terms.intern(term.as_bytes()))).collect();
        let mut reasoner = Reasoner::new(rules);
        reasoner.load(&Chunk { terms: terms.into_terms(), triples, ..Chunk::default() });
        let Ok(closure) = reasoner.close(|_| ()) else { return false };
        let wanted = fact.each_ref().map(String::as_bytes);
        closure.try_for_each(Form::Expanded, |found| if found == wanted { Err(()) } else { Ok(()) }).is_err()
    }
}

fn is_english(label: &str) -> bool {
    label.rsplit_once('"').is_some_and(|(_, suffix)| suffix.is_empty() || suffix.starts_with("@en"))
}

/// The asserted types and labels of the IRIs among `terms`, and all that is asserted of the blank nodes.
fn descriptions(terms: &[String], closure: &Closure) -> Result<Vec<Fact>, Error> {
    const TRIPLES_EACH: usize = 32;
    let predicates = [format!("{RDF}type>"), format!("{RDFS}label>")];
    let keys = closure
        .keys(View::Asserted, &Vec::from_iter(predicates.iter().chain(terms).map(String::as_bytes)))?;
    let (predicates, subjects) = keys.split_at(predicates.len());
    let mut patterns = Vec::new();
    for (term, &subject) in terms.iter().zip(subjects).filter(|(_, key)| key.is_some()) {
        if term.starts_with("_:") {
            patterns.push([subject, None, None]);
        } else {
            patterns.extend(predicates.iter().flatten().map(|&predicate| [subject, Some(predicate), None]));
        }
    }
    facts(closure, &closure.triples(View::Asserted, &patterns, Some(TRIPLES_EACH))?.concat())
}
