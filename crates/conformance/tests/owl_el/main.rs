//! `owl-el` against cases worked out by hand, and against a plain EL reasoner on random ontologies.

mod model;
mod ontology;

use std::collections::BTreeSet;

use fastrand::Rng;
use tessera_conformance::engine::{Checkpoint, Setting};
use tessera_conformance::{agreed_closure, chunk, compare, naive, turtle};
use tessera_rdf::Chunk;
use tessera_reference::{Closure, Form};
use tessera_rules::{RuleFile, RuleSet};

/// (ontology, the subclass pairs and edges of its closure), for what the random ontologies do not have.
#[rustfmt::skip]
const CASES: [(&str, &str); 15] = [
    // An asserted edge is not read as an axiom.
    (":A :p :B . :B rdfs:subClassOf :C . :p a owl:TransitiveProperty ; rdfs:domain :D", "A p B, B subClassOf C"),
    // Only the declaration makes :A a class.
    (":A a owl:Class . :x a :A . owl:Thing rdfs:subClassOf :B", "A subClassOf B, Thing subClassOf B"),
    (":A owl:intersectionOf (:B :C) . :D rdfs:subClassOf :B, :C",
        "A subClassOf B, A subClassOf C, D subClassOf A, D subClassOf B, D subClassOf C"),
    (":A owl:intersectionOf (:B :C), (:D :E) . :F rdfs:subClassOf :B, :E",
        "A subClassOf B, A subClassOf C, A subClassOf D, A subClassOf E, F subClassOf B, F subClassOf E"),
    (":A owl:intersectionOf (:B)", "A subClassOf B, B subClassOf A"),
    (":A owl:unionOf (:B :C)", "B subClassOf A, C subClassOf A"),
    (":A owl:complementOf :B . :C rdfs:subClassOf :A, :B", "C subClassOf A, C subClassOf B, C subClassOf Nothing"),
    (":A owl:onProperty :p ; owl:someValuesFrom :B . :p rdfs:subPropertyOf owl:topObjectProperty", "A p B"),
    (":A owl:disjointUnionOf (:B :C) . :D rdfs:subClassOf :B, :C",
        "B subClassOf A, C subClassOf A, D subClassOf A, D subClassOf B, D subClassOf C, D subClassOf Nothing"),
    (":A rdfs:subClassOf [ owl:onProperty :p ; owl:hasValue :x ] . :x a :C, owl:NamedIndividual . :C a owl:Class . \
        :B owl:equivalentClass [ owl:onProperty :q ; owl:hasValue :x ] . :p rdfs:subPropertyOf :q ; rdfs:range :D . \
        :E owl:equivalentClass [ owl:onProperty :q ; owl:hasValue :y ]",
        "A p C, A p D, A q C, A q D, A subClassOf B, B q C"),
    // A datatype is not below owl:Thing.
    (":Age a rdfs:Datatype ; owl:equivalentClass xsd:int . owl:Thing rdfs:subClassOf :B",
        "Age subClassOf int, Thing subClassOf B, int subClassOf Age"),
    (":A rdfs:subClassOf [ owl:onProperty :p ; owl:someValuesFrom xsd:int ] . owl:Thing rdfs:subClassOf :B",
        "A p int, A subClassOf B, Thing subClassOf B"),
    // Nothing needs to be declared.
    (":A rdfs:subClassOf [ owl:onProperty :p ; owl:someValuesFrom :B ] . \
        :C owl:equivalentClass [ owl:onProperty :p ; owl:someValuesFrom owl:Thing ]", "A p B, A subClassOf C"),
    (":A owl:equivalentClass :B . :B rdfs:subClassOf :C", "A subClassOf B, A subClassOf C, B subClassOf A, B subClassOf C"),
    // The part of an axiom that is beyond OWL 2 EL is left out, and the rest is used.
    (":A owl:equivalentClass [ owl:intersectionOf (:B [ owl:onProperty :p ; owl:allValuesFrom :C ]) ]", "A subClassOf B"),
];

fn owl_el() -> RuleSet {
    RuleSet::parse(&RuleFile::resolve("owl-el").unwrap()).unwrap()
}

/// The subclass pairs and the edges between IRIs, by their local names.
fn pairs_and_edges(closure: &[String]) -> BTreeSet<String> {
    let is_shown = |[s, p, o]: &[&str; 3]| {
        let is_edge = p.starts_with("<x:") || p.ends_with("#topObjectProperty>");
        s.starts_with('<') && o.starts_with('<') && (is_edge || p.ends_with("#subClassOf>"))
    };
    let local = |term: &str| term.trim_end_matches('>').rsplit([':', '#']).next().unwrap().to_owned();
    closure
        .iter()
        .map(|line| naive::terms(line))
        .filter(is_shown)
        .map(|fact| fact.map(local).join(" "))
        .collect()
}

fn by_reference(rules: &RuleSet, ontology: &Chunk) -> Vec<String> {
    Closure::of(rules, [ontology]).sorted_lines(Form::Expanded)
}

fn random_ontology(seed: u64) -> (Vec<ontology::Axiom>, String) {
    let axioms = ontology::random(&mut Rng::with_seed(seed));
    let classes = ontology::CLASSES.iter().map(|class| format!(":{class} a owl:Class"));
    let declarations = classes.chain(ontology::PROPERTIES.map(|p| format!(":{p} a owl:ObjectProperty")));
    let text = Vec::from_iter(declarations.chain(axioms.iter().map(ToString::to_string))).join(" .\n");
    (axioms, text)
}

#[test]
fn cases_worked_out_by_hand() {
    for (ontology, expected) in CASES {
        let found = pairs_and_edges(&agreed_closure(&owl_el(), &turtle(ontology)));
        assert_eq!(Vec::from_iter(found).join(", "), expected, "{ontology}");
    }
}

/// Whether `rules` show just what the random ontology of `seed` entails.
fn check_entailments(rules: &RuleSet, seed: u64) -> Result<(), String> {
    let (axioms, text) = random_ontology(seed);
    let (unsatisfiable, mut expected) = model::entailments(&axioms);
    let ontology = turtle(&text);
    let mut found = pairs_and_edges(&by_reference(rules, &ontology));
    // An unsatisfiable class is below everything, so whatever else is shown of it is right.
    found.retain(|fact| fact.ends_with("subClassOf Nothing") || !unsatisfiable.contains(&&fact[..1]));
    expected.extend(unsatisfiable.iter().map(|class| format!("{class} subClassOf Nothing")));
    // What is asserted stays, though it be `:A rdfs:subClassOf :A` or about owl:Thing.
    let asserted = pairs_and_edges(&by_reference(&RuleSet::default(), &ontology));
    let [expected, found] = [expected, found].map(|facts| Vec::from_iter(&facts - &asserted));
    compare(&format!("seed {seed}:\n{text}\n"), &expected, &found)
}

#[test]
fn random_ontologies_give_what_they_entail() {
    let rules = owl_el();
    (0..2000)
        .for_each(|seed| check_entailments(&rules, seed).unwrap_or_else(|difference| panic!("{difference}")));
}

#[test]
fn without_any_one_rule_some_case_fails() {
    let all = owl_el();
    let is_needed = |rule: usize| {
        let mut rules = all.clone();
        rules.rules.remove(rule);
        let differs = |(ontology, expected): (&str, &str)| {
            Vec::from_iter(pairs_and_edges(&by_reference(&rules, &turtle(ontology)))).join(", ") != expected
        };
        CASES.into_iter().any(differs) || (0..2000).any(|seed| check_entailments(&rules, seed).is_err())
    };
    let needless =
        Vec::from_iter((0..all.rules.len()).filter(|&rule| !is_needed(rule)).map(|rule| &all.rules[rule]));
    assert!(needless.is_empty(), "{needless:#?}");
}

#[test]
fn the_engine_agrees_when_triples_arrive_in_any_order() {
    let rules = owl_el();
    for seed in 0..30 {
        let (ontology, mut rng) = (turtle(&random_ontology(seed).1), Rng::with_seed(seed));
        let as_text = |triple: [&[u8]; 3]| triple.map(|term| String::from_utf8_lossy(term).into_owned());
        let mut triples = Vec::from_iter(ontology.iter().map(as_text));
        rng.shuffle(&mut triples);
        let mut closure = Checkpoint::empty(rng.usize(1..=6));
        for increment in triples.chunks(triples.len().div_ceil(rng.usize(1..=3))) {
            let setting = Setting::cramped(rng.usize(1..=3), &mut rng);
            closure = setting.finish(&rules, &closure, &[vec![chunk(increment)]]).unwrap();
        }
        let found = closure.sorted_lines(tessera_query::Form::Expanded);
        compare(&format!("seed {seed}"), &by_reference(&rules, &ontology), &found).unwrap();
    }
}
