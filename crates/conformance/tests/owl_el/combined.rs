//! `owl-el` beside `owl-rl`.

use std::collections::BTreeSet;

use tessera_conformance::{agreed_closure, turtle, turtle_lines};
use tessera_rules::{RuleFile, RuleSet};

use crate::{by_reference, ignored, model, ontology, owl_el, pairs_and_edges};

fn rules(sets: &[&str]) -> RuleSet {
    RuleSet::parse(&RuleFile::resolve_all(sets).unwrap()).unwrap()
}

#[test]
fn merged_individuals_are_in_the_classes_that_only_owl_el_finds() {
    let graph = turtle(
        ":TCell rdfs:subClassOf :Cell, [ owl:onProperty :hasPart ; owl:someValuesFrom :Nucleus ] . :Nucleus rdfs:subClassOf :Organelle . \
         :Complex owl:equivalentClass [ owl:intersectionOf (:Cell [ owl:onProperty :hasPart ; owl:someValuesFrom :Organelle ]) ] . \
         :hasPart owl:inverseOf :partOf ; rdfs:range :Part . :Complex = :Alias . \
         :id a owl:InverseFunctionalProperty . :a :id 1 ; a :TCell . :b :id 1",
    );
    let closure = agreed_closure(&rules(&["owl-rl", "owl-el"]), &graph);
    let holds = |triple| closure.contains(&turtle_lines(triple)[0]);
    assert!([":TCell rdfs:subClassOf :Complex", ":b a :Complex", ":b a :Alias"].into_iter().all(holds));
    let misread = [
        ":TCell :hasPart :Nucleus",
        ":Nucleus :partOf :TCell",
        ":Nucleus a :Part",
        ":TCell rdfs:subClassOf :TCell",
    ];
    assert!(!misread.into_iter().any(holds));
}

#[test]
fn the_edges_that_are_left_out_are_listed() {
    let ontology = ":A rdfs:subClassOf [ owl:onProperty :p ; owl:someValuesFrom :B ]";
    assert_eq!(ignored(&rules(&["owl-el", "equality"]), ontology), "1 edges, beside another built-in set");
    assert_eq!(ignored(&rules(&["owl-el", "datatypes"]), ontology), "");
}

#[test]
fn a_restriction_with_an_equal_is_not_taken_for_its_successor() {
    // (ontology, what follows, what does not)
    let cases = [
        (
            ":A rdfs:subClassOf [ owl:onProperty :p ; owl:someValuesFrom :B ; = :R ] . :p rdfs:range :C . \
             :D owl:equivalentClass [ owl:onProperty :p ; owl:someValuesFrom :C ]",
            "A subClassOf D",
            "A subClassOf B",
        ),
        (
            ":x a [ owl:onProperty :p ; owl:someValuesFrom :B ; = :R ] . :R owl:onProperty :p ; owl:someValuesFrom :C . \
             :A rdfs:subClassOf [ owl:onProperty :q ; owl:hasValue :x ] . \
             [ owl:onProperty :q ; owl:someValuesFrom [ owl:onProperty :p ; owl:someValuesFrom :C ] ] rdfs:subClassOf :D . \
             [ owl:onProperty :q ; owl:someValuesFrom [ owl:onProperty :p ; owl:someValuesFrom [ owl:intersectionOf (:B :C) ] ] ] \
             rdfs:subClassOf :E",
            "A subClassOf D",
            "A subClassOf E",
        ),
    ];
    for (text, entailed, other) in cases {
        let found = pairs_and_edges(&agreed_closure(&rules(&["owl-el", "equality"]), &turtle(text)));
        assert!(found.contains(entailed) && !found.contains(other), "{text}\n{found:?}");
    }
}

#[test]
fn only_a_class_with_a_name_of_its_own_is_reported_as_unsatisfiable() {
    // (further triples, whether anything is)
    let cases = [
        ("owl:Nothing = owl:Nothing", false),
        ("owl:Nothing = _:none", false),
        ("_:both = _:both", false),
        ("_:both = _:other", false),
        ("_:both = owl:Nothing", false),
        (":p a owl:FunctionalProperty . :x :p _:both, owl:Nothing", false),
        ("_:both = :Both", true),
        ("owl:Nothing = _:none . _:none = :None", true),
        (":p a owl:FunctionalProperty . :x :p _:both, :Both", true),
        (":p a owl:FunctionalProperty . :x :p owl:Nothing, :None", true),
    ];
    let rules = rules(&["owl-el", "owl-rl"]);
    for (more, is_reported) in cases {
        let text = format!("_:both owl:intersectionOf (:A :B) ; rdfs:subClassOf owl:Nothing . {more}");
        let closure = agreed_closure(&rules, &turtle(&text));
        assert_eq!(closure.iter().any(|it| it.contains(":el-unsatisfiable>")), is_reported, "{more}");
    }
}

/// The subclass pairs between two different classes of the random ontologies.
fn pairs_of_classes(facts: &BTreeSet<String>) -> BTreeSet<&String> {
    let is_class = |name: &str| ontology::CLASSES.contains(&name);
    let is_pair = |fact: &&String| {
        let terms = Vec::from_iter(fact.split(' '));
        terms[1] == "subClassOf" && terms[0] != terms[2] && is_class(terms[0]) && is_class(terms[2])
    };
    facts.iter().filter(is_pair).collect()
}

#[test]
fn giving_each_restriction_an_alias_changes_no_pair() {
    let rules = rules(&["owl-el", "equality"]);
    for seed in 0..200 {
        let (axioms, text) = ontology::with_text(seed);
        if model::entailments(&axioms).is_none_or(|(unsatisfiable, _)| !unsatisfiable.is_empty()) {
            continue;
        }
        let pieces = text.split("[ owl:onProperty").map(str::to_owned).enumerate();
        let (_, aliased) = pieces
            .reduce(|(_, before), (n, after)| (n, format!("{before}[ = :R{n} ; owl:onProperty{after}")))
            .unwrap();
        let [with, without] = [&aliased, &text].map(|it| pairs_and_edges(&by_reference(&rules, &turtle(it))));
        assert_eq!(pairs_of_classes(&with), pairs_of_classes(&without), "seed {seed}:\n{aliased}");
    }
}

/// On these ontologies `owl-el` is complete, so `owl-rl` can add no pair that is right, and no fact that is an edge.
#[test]
fn random_ontologies_have_the_pairs_of_owl_el_and_no_edges() {
    let (both, el) = (rules(&["owl-el", "owl-rl"]), owl_el());
    for seed in 0..500 {
        let (axioms, text) = ontology::with_text(seed);
        if model::entailments(&axioms).is_none_or(|(unsatisfiable, _)| !unsatisfiable.is_empty()) {
            continue;
        }
        let [together, alone] =
            [&both, &el].map(|rules| pairs_and_edges(&by_reference(rules, &turtle(&text))));
        assert_eq!(pairs_of_classes(&together), pairs_of_classes(&alone), "seed {seed}:\n{text}");
        let is_individual = |name: &str| ontology::INDIVIDUALS.contains(&name);
        let is_edge = |fact: &&String| match fact.split(' ').collect::<Vec<_>>()[..] {
            [s, p, o] => ontology::PROPERTIES.contains(&p) && !(is_individual(s) && is_individual(o)),
            _ => unreachable!("three terms"),
        };
        assert_eq!(together.iter().find(is_edge), None, "seed {seed}:\n{text}");
    }
}
