//! Draws small ontologies about data properties, whose datatypes and values clash or agree.

use fastrand::Rng;

use crate::{Case, turtle};

const SETS: [&[&str]; 3] = [&["owl-el"], &["owl-rl", "datatypes"], &["owl-el", "owl-rl"]];

const AXIOMS: [&str; 11] = [
    "?p rdfs:range ?t",
    "?p a owl:FunctionalProperty",
    "?p rdfs:subPropertyOf ?p",
    ":Own owl:equivalentClass ?t",
    "?c rdfs:subClassOf [ owl:onProperty ?p ; owl:hasValue ?v ]",
    "?c rdfs:subClassOf [ owl:onProperty ?p ; owl:someValuesFrom ?t ]",
    "[ owl:onProperty ?p ; owl:someValuesFrom ?t ] rdfs:subClassOf ?c",
    "?c rdfs:subClassOf [ owl:onProperty ?p ; owl:maxQualifiedCardinality 0 ; owl:onDataRange ?t ]",
    "?c rdfs:subClassOf ?c",
    "?x a ?c ; ?p ?v",
    "?x a ?c ; ?p ?v",
];

/// What each variable of an axiom may stand for, anew at each place.
const TERMS: [(&str, &[&str]); 5] = [
    ("?c", &[":A", ":B", ":C"]),
    ("?p", &[":p", ":q"]),
    ("?t", &["xsd:integer", "xsd:nonNegativeInteger", "xsd:decimal", "xsd:string", "rdfs:Literal", ":Own"]),
    ("?v", &["1", "01", "-2", "1.5", "'a'"]),
    ("?x", &[":x", ":y"]),
];

impl Case {
    /// The same case for the same seed.
    pub fn random_data_ranges(seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        let rules = SETS[rng.usize(..SETS.len())].iter().map(|&set| set.to_owned()).collect();
        let mut words = Vec::new();
        for _ in 0..rng.usize(6..14) {
            for word in AXIOMS[rng.usize(..AXIOMS.len())].split(' ').chain(["."]) {
                let terms = TERMS.iter().find(|(variable, _)| *variable == word);
                words.push(terms.map_or(word, |(_, terms)| terms[rng.usize(..terms.len())]));
            }
        }
        let mut increments = vec![Vec::new(); rng.usize(1..=3)];
        for triple in turtle(&words.join(" ")).iter() {
            let increment = rng.usize(..increments.len());
            increments[increment].push(triple.map(|term| String::from_utf8_lossy(term).into_owned()));
        }
        Self { seed, rules, increments }
    }
}
