//! Axioms about `owl:Thing` apply to every individual, though no triple puts it in that class.

use std::collections::BTreeSet;

use tessera_conformance::engine::{Checkpoint, Setting};
use tessera_conformance::{Case, agreed_closure, check_cases, chunk, naive, turtle, turtle_lines};
use tessera_reference::{Form, ReferenceClosure};
use tessera_rules::{RuleFile, RuleSet};

/// (asserted, derived by the files that `owl-rl` has beyond `owl-horst`)
#[rustfmt::skip]
pub const ROWS: [(&str, &str); 18] = [
    (":C a owl:Class ; rdfs:subClassOf owl:Thing . :x a :C, owl:NamedIndividual ; :p :y . :p a owl:ObjectProperty", ""),
    ("owl:Thing owl:hasKey (:p :q) . :x :p 1 ; :q 2 . :y :p 1 ; :q 2 . :z :q 2", ":x = :y ; a owl:Thing . :y = :x ; a owl:Thing"),
    (":C owl:intersectionOf (owl:Thing :A) . :x a :A . :y a :B", ":C rdfs:subClassOf owl:Thing, :A . :x a :C, owl:Thing"),
    (":C owl:intersectionOf (:A :B owl:Thing) . :x a :A, :B . :y a :B", ":C rdfs:subClassOf owl:Thing, :A, :B . :x a :C, owl:Thing"),
    (":C owl:intersectionOf (owl:Thing owl:Thing) . :x a owl:NamedIndividual",
        ":C rdfs:subClassOf owl:Thing . owl:Thing rdfs:subClassOf :C . :x a :C"),
    ("owl:Thing owl:onProperty :p ; owl:maxCardinality 1 . :u :p :x, :y",
        ":u a owl:Thing . :x a owl:Thing ; = :y . :y a owl:Thing ; = :x"),
    (":U owl:unionOf (:A owl:Thing) . :C a owl:Class . :x a :C",
        ":A rdfs:subClassOf :U . owl:Thing rdfs:subClassOf :U . :C rdfs:subClassOf :U . :x a :U"),
    ("owl:Thing = :U . :C a rdfs:Class . :x a :C", ":x a :U"),
    ("owl:Thing rdfs:subClassOf :U . :A owl:disjointWith :B . :x a :A . :y a :B", ":x a :U . :y a :U"),
    ("owl:Thing rdfs:subClassOf :U . :p a owl:ObjectProperty . :q owl:inverseOf :r . :x :p :y . :u :q 1 . :v :r 1 . :w :note :z",
        ":x a :U . :y a :U . :u a :U . :v a :U"),
    ("owl:Thing rdfs:subClassOf :U . :U owl:hasKey (:p) . :x :p 1 . :y :p 1", ":x a :U ; = :y . :y a :U ; = :x"),
    (":A owl:complementOf owl:Thing . owl:Thing owl:complementOf :B . :x a :A . :y a :B", ":x t:violates t:cls-com . :y t:violates t:cls-com"),
    (":A owl:disjointWith owl:Thing . owl:Thing owl:disjointWith :B . :x a :A . :y a :B", ":x t:violates t:cax-dw . :y t:violates t:cax-dw"),
    ("[] a owl:AllDisjointClasses ; owl:members (:A owl:Thing :B) . :x a :A . :y a :B", ":x t:violates t:cax-adc . :y t:violates t:cax-adc"),
    ("owl:Thing owl:disjointWith owl:Thing . :x a owl:NamedIndividual", ":x a owl:Thing ; t:violates t:cax-dw"),
    ("owl:Thing owl:complementOf owl:Thing . :x a owl:NamedIndividual", ":x a owl:Thing ; t:violates t:cls-com"),
    ("[] a owl:AllDisjointClasses ; owl:members (owl:Thing owl:Thing) . :x a owl:NamedIndividual", ":x a owl:Thing ; t:violates t:cax-adc"),
    ("owl:Thing rdfs:subClassOf :U . :x a :Unknown . :p a owl:AnnotationProperty", ""),
];

#[test]
fn they_work_through_other_axioms_and_other_names() {
    let only_patients = "[ owl:onProperty :treats ; owl:allValuesFrom :Patient ]";
    // (asserted, a fact that follows)
    let cases = [
        (format!("owl:Thing rdfs:subClassOf {only_patients} . :a :treats :b"), ":b a :Patient"),
        (format!(":Top owl:equivalentClass owl:Thing ; rdfs:subClassOf {only_patients} . :a :treats :b"), ":b a :Patient"),
        (":Top = owl:Thing ; owl:hasKey (:id) . :a :id 1 . :b :id 1".to_owned(), ":a = :b"),
        (":Top owl:equivalentClass owl:Thing ; owl:hasKey (:id) . :a :id 1 . :b :id 1".to_owned(), ":a = :b"),
        ("owl:Thing owl:hasKey (:id) . :own rdfs:subPropertyOf :id . :a :own 1 . :b :id 1".to_owned(), ":a = :b"),
        (
            ":Top owl:equivalentClass owl:Thing . :C owl:equivalentClass [ owl:onProperty :p ; owl:someValuesFrom :Top ] . :a :p :b".to_owned(),
            ":a a :C",
        ),
        (":Top owl:equivalentClass owl:Thing . :C owl:intersectionOf (:Top :A) . :a a :A".to_owned(), ":a a :C"),
        ("owl:Thing rdfs:subClassOf [ owl:onProperty :p ; owl:hasValue 1 ] . :a a owl:NamedIndividual".to_owned(), ":a :p 1"),
        ("owl:Thing rdfs:subClassOf [ owl:complementOf :A ] . :a a :A".to_owned(), ":a t:violates t:cls-com"),
    ];
    let rules = RuleSet::parse(&RuleFile::resolve("owl-rl").unwrap()).unwrap();
    for (asserted, fact) in cases {
        assert!(agreed_closure(&rules, &turtle(&asserted)).contains(&turtle_lines(fact)[0]), "{asserted}");
    }
}

#[test]
fn without_such_an_axiom_each_type_is_still_derived_once() {
    let classes = String::from_iter((0..20).map(|it| format!(":C{it} rdfs:subClassOf :C{} . ", it + 1)));
    let members = String::from_iter((0..1000).map(|it| format!(":x{it} a :C0 . ")));
    let rules = RuleSet::parse(&RuleFile::resolve("owl-rl").unwrap()).unwrap();
    let rounds = Setting::usual(1).run(&rules, &Checkpoint::empty(1), &[vec![turtle(&(classes + &members))]]);
    let derived: u64 = rounds.unwrap().iter().map(|round| round.statistics.derived).sum();
    assert!(derived < 1000 * 25, "{derived}");
}

/// Without the rules for `owl:Thing`, and with some terms asserted to be in it.
fn by_assertion(case: &Case, is_thing: fn(&str) -> bool) -> Vec<String> {
    let mut rules = case.rule_set();
    rules.rules.retain(|rule| rule.name != "cls-thing");
    let [_, is_a, thing] = naive::terms(&turtle_lines(":x a owl:Thing")[0]).map(str::to_owned);
    let mut triples = case.triples();
    let terms = BTreeSet::from_iter(triples.concat().into_iter().filter(|it| is_thing(it)));
    triples.extend(terms.into_iter().map(|term| [term, is_a.clone(), thing.clone()]));
    ReferenceClosure::of(&rules, [&chunk(&triples)]).sorted_lines(Form::Expanded)
}

#[test]
fn individuals_have_the_facts_that_asserting_it_of_each_would_give() {
    check_cases(Case::random_with_thing, 0..500, |case| {
        let is_individual = |term: &str| term.starts_with("<o:i") || term.starts_with("_:i");
        let about_individuals = |mut lines: Vec<String>| {
            // Lists that share cells make a class of an individual or a literal now and then.
            let others = ["#Thing> .", "#type> \"", "#subClassOf>", "#equivalentClass>"];
            lines.retain(|line| is_individual(line) && !others.iter().any(|it| line.contains(it)));
            // The W3C has two names for one contradiction.
            BTreeSet::from_iter(lines.iter().map(|line| line.replace("cls-maxqc2", "cls-maxqc1")))
        };
        let found = about_individuals(case.closure().sorted_lines(Form::Expanded));
        let least = about_individuals(by_assertion(case, is_individual));
        let most = about_individuals(by_assertion(case, |term| !term.starts_with('"')));
        match (least.difference(&found).next(), found.difference(&most).next()) {
            (None, None) => Ok(()),
            (missing, extra) => Err(format!("missing {missing:?}, extra {extra:?}")),
        }
    });
}
