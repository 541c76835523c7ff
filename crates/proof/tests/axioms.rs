//! The axioms behind the steps of `owl-el`.

use std::collections::HashMap;

use tessera_conformance::engine::{Checkpoint, Setting};
use tessera_conformance::{naive, turtle, turtle_lines};
use tessera_proof::{Proof, Verdict, explain};
use tessera_rules::{RuleFile, RuleSet};

fn prove(sets: &[&str], ontology: &str, fact: &str) -> Proof {
    prove_under(&RuleFile::resolve_all(sets).unwrap(), ontology, fact)
}

fn prove_under(files: &[RuleFile], ontology: &str, fact: &str) -> Proof {
    let rules = RuleSet::parse(files).unwrap();
    let closure =
        Setting::usual(1).finish(&rules, &Checkpoint::empty(2), &[vec![turtle(ontology)]]).unwrap().closure();
    let fact = naive::terms(&turtle_lines(fact)[0]).map(str::to_owned);
    let verdict = explain(&closure, &rules, &fact).unwrap();
    let Verdict::Proved(proof) = verdict else { panic!("{verdict:?}") };
    proof
}

#[test]
fn a_class_has_a_name_only_by_the_links_that_give_it_one() {
    let fixed = ":p a owl:FunctionalProperty . :x :p";
    // (ontology, fact, a term that the proof needs)
    let cases = [
        ("owl:Nothing = _:a . _:a = _:b . _:b = :None".to_owned(), "owl:Nothing", "<x:None>"),
        (format!("{fixed} owl:Nothing, :None"), "owl:Nothing", "<x:None>"),
        ("_:a rdfs:subClassOf owl:Nothing ; = _:b . _:b = :A".to_owned(), ":A", "<x:A>"),
        (format!("_:a rdfs:subClassOf owl:Nothing . {fixed} _:a, :A"), ":A", "<x:p>"),
    ];
    for (ontology, class, needed) in cases {
        let fact = format!("{class} <urn:tessera:violates> <urn:tessera:el-unsatisfiable>");
        let proof =
            prove(&["owl-el", "owl-rl"], &format!("[] rdfs:subClassOf owl:Nothing . {ontology}"), &fact);
        assert!(proof.steps.iter().any(|step| step.fact.contains(&needed.to_owned())), "{ontology}");
    }
}

fn axioms(proof: &Proof) -> Vec<String> {
    let texts = proof
        .steps
        .iter()
        .flat_map(|step| &step.axioms)
        .map(|it| it.text.replace("<x:", "").replace('>', ""));
    let mut texts = Vec::from_iter(texts);
    texts.sort();
    texts
}

const CELLS: &str = ":TCell rdfs:label 'T cell', 'T-Zelle'@de ; rdfs:subClassOf :Cell, [ owl:onProperty :has ; owl:someValuesFrom :Nucleus ] . \
    :Nucleus rdfs:subClassOf :Organelle . :has rdfs:subPropertyOf :holds . \
    :Muscle rdfs:subClassOf :Complex, :Cell, [ owl:onProperty :holds ; owl:someValuesFrom :Organelle ] . \
    :Complex owl:equivalentClass [ owl:intersectionOf (:Cell [ owl:onProperty :holds ; owl:someValuesFrom :Organelle ]) ]";
const WHY_COMPLEX: [&str; 5] = [
    "'T cell' SubClassOf Cell",
    "'T cell' SubClassOf has some Nucleus",
    "Complex EquivalentTo Cell and (holds some Organelle)",
    "Nucleus SubClassOf Organelle",
    "has SubPropertyOf holds",
];

#[test]
fn a_step_has_just_the_axioms_that_it_needs() {
    let cases: [(&str, &str, &[&str]); 5] = [
        // The proof needs the first triple, but only to know that :A is a class.
        (
            ":A rdfs:subClassOf :B . owl:Thing rdfs:subClassOf :C",
            ":A rdfs:subClassOf :C",
            &["Thing SubClassOf C"],
        ),
        (CELLS, ":TCell rdfs:subClassOf :Complex", &WHY_COMPLEX),
        (
            ":A rdfs:subClassOf [ owl:intersectionOf (:B [ owl:onProperty [ owl:inverseOf :p ] ; owl:allValuesFrom [ owl:unionOf (:C :D) ] ] \
                [ owl:onProperty :p ; owl:maxQualifiedCardinality 2 ; owl:onClass [ owl:complementOf :C ] ]) ], :E . \
             [] a owl:AllDisjointClasses ; owl:members (:B :D :E)",
            ":A t:violates t:el-unsatisfiable",
            &[
                "A SubClassOf B and ((inverse p) only (C or D)) and (p max 2 (not C))",
                "A SubClassOf E",
                "AllDisjointClasses: B, D, E",
            ],
        ),
        (
            ":A rdfs:subClassOf [ owl:onProperty :p ; owl:hasValue :x ] . :x :q :y . :y a :B, owl:NamedIndividual . :B a owl:Class . \
             :r owl:propertyChainAxiom (:p :q)",
            ":A :r :B",
            &["A SubClassOf p value x", "p o q SubPropertyOf r", "x q y", "y Type B"],
        ),
        (
            ":A owl:unionOf (:B :C) . :D rdfs:subClassOf :B",
            ":D rdfs:subClassOf :A",
            &["A EquivalentTo B or C", "D SubClassOf B"],
        ),
    ];
    for (ontology, fact, expected) in cases {
        assert_eq!(axioms(&prove(&["owl-el"], ontology, fact)), expected, "{fact}");
    }
}

#[test]
fn as_text_they_take_the_place_of_the_premises() {
    let proof = prove(&["owl-el", "owl-rl"], &format!("{CELLS} . :a a :TCell"), ":a a :Complex");
    assert_eq!(axioms(&proof), WHY_COMPLEX);
    let text = proof.to_text(&HashMap::new());
    assert!(
        text.contains("by rdfs9") && text.contains("\n    'T cell' SubClassOf <x:Cell>  # in batch"),
        "{text}"
    );
    assert!(!text.contains("#first") && !text.contains("Muscle"), "{text}");
    let json: serde_json::Value = serde_json::from_str(&proof.to_json(&HashMap::new())).unwrap();
    assert_eq!(json["premises"][0]["axioms"].as_array().unwrap().len(), 5);
}

#[test]
fn a_rule_that_negates_an_axiom_does_not_make_it_needless() {
    let text = "PREFIX : <x:> PREFIX rdfs: <http://www.w3.org/2000/01/rdf-schema#>
        RULE { :A rdfs:subClassOf :Root } WHERE { :A a ?kind NOT GROUND { :A rdfs:subClassOf ?parent } }";
    let mut files = RuleFile::resolve("owl-el").unwrap();
    files.push(RuleFile { name: "orphans.srl".into(), text: text.into() });
    let proof =
        prove_under(&files, ":A rdfs:subClassOf :B . :B rdfs:subClassOf :Root", ":A rdfs:subClassOf :Root");
    assert_eq!(axioms(&proof), ["A SubClassOf B", "B SubClassOf Root"]);
}
