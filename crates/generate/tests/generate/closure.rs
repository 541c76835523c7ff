//! What the reference reasoner makes of the triples.

use std::collections::HashSet;

use oxrdf::{Dataset, GraphName, Term};
use oxttl::NTriplesParser;
use spareval::{QueryEvaluator, QueryResults};
use spargebra::SparqlParser;
use tessera_generate::{Answer, Expectation, Graph, Hard};
use tessera_rdf::{Format, parse_document};
use tessera_reference::{Form, Reasoner, ReferenceClosure};
use tessera_rules::{Rule, RuleFile, RuleSet};

use crate::rounds::{LATE, Markers};
use crate::{assert_between, asserted};

pub fn owl_horst() -> RuleSet {
    RuleSet::parse(&RuleFile::resolve("owl-horst").unwrap()).unwrap()
}

/// The closure of the base and nights 1 to `night`, and the new facts of each round.
fn close(graph: &Graph, night: u32, rules: &RuleSet) -> (ReferenceClosure, Vec<usize>) {
    close_text(asserted(graph, night), rules)
}

fn close_text(text: String, rules: &RuleSet) -> (ReferenceClosure, Vec<usize>) {
    let mut reasoner = Reasoner::new(rules);
    reasoner.load(&parse_document(text, Format::NTriples).unwrap());
    let mut rounds = Vec::new();
    (reasoner.close(|new| rounds.push(new)).unwrap(), rounds)
}

#[test]
fn the_closure_is_two_to_three_times_the_input_and_a_twentieth_of_it_comes_late() {
    for triples in [5_000, 30_000, 400_000] {
        let graph = Graph::new(triples as u64, 12);
        let (closure, rounds) = close(&graph, 0, &owl_horst());
        let facts = closure.count(Form::Canonical) as usize;
        assert_between("closure over input", facts, triples, 2.0, 3.0);
        assert_between("late over derived", rounds[LATE].iter().sum(), facts - triples, 0.05, 0.25);
        let markers = Markers::default().extend(&graph, 0, false);
        assert!(markers[LATE].iter().map(|round| &round.new).eq(&rounds[LATE]));
        assert_eq!(markers.len(), rounds.len());
    }
}

#[test]
fn ordinary_nights_add_in_proportion_and_hard_ones_reach_old_data() {
    let graph = Graph::new(200_000, 13);
    let lines = |graph: &Graph, night, form| close(graph, night, &owl_horst()).0.count(form) as usize;
    let [base, ordinary] = [0, 1].map(|night| lines(&graph, night, Form::Canonical));
    assert_between("a night's facts over its triples", ordinary - base, 2_500, 2.0, 3.0);

    let reclassified = lines(&graph.clone().with_hard_night(1, Hard::Ontology), 1, Form::Canonical);
    assert_between("reclassified over the base", reclassified - ordinary, 200_000, 0.03, 0.04);
    let merged = lines(&graph.clone().with_hard_night(1, Hard::Merge), 1, Form::Expanded);
    assert!(merged - lines(&graph, 1, Form::Expanded) >= 2 * 64 * 64);
}

#[test]
fn every_rule_derives_something_that_the_others_do_not() {
    let graph = Graph::new(5_000, 14);
    // With equality as four plain rules, so that each can be left out.
    let all = [owl_horst().rules, Rule::equality()].concat();
    let facts_without = |left_out: &str| {
        let rules = all.iter().filter(|rule| rule.name != left_out).cloned().collect();
        close(&graph, 0, &RuleSet { rules, ..RuleSet::default() }).0.count(Form::Expanded)
    };
    let facts = facts_without("");
    let idle: Vec<_> =
        all.iter().map(|rule| &rule.name).filter(|name| facts_without(name) == facts).collect();
    assert!(idle.is_empty(), "{idle:?}");
}

#[test]
fn expected_answers_are_those_of_the_closure() {
    use Hard::{Merge, Ontology};
    // (triples, last night, hard nights)
    let cases: [(_, _, &[_]); 6] = [
        (0, 2, &[(1, Merge)]),
        (3_000, 0, &[]),
        (20_000, 1, &[(2, Merge), (2, Ontology)]),
        (20_000, 30, &[(1, Merge), (2, Ontology), (4, Merge), (7, Merge), (8, Merge), (11, Ontology)]),
        (10_000, 6, &[(1, Merge), (2, Merge), (3, Merge), (4, Merge), (5, Merge), (6, Merge), (6, Ontology)]),
        (150_000, 3, &[(3, Ontology)]),
    ];
    for (seed, (triples, night, hard)) in (20..).zip(cases) {
        let graph = Graph::new(triples, seed);
        let graph = hard.iter().fold(graph, |graph, &(night, hard)| graph.with_hard_night(night, hard));
        check_expectations(&graph, night, &owl_horst());
        if triples <= 20_000 {
            let rules = RuleSet::parse(&RuleFile::resolve("owl-rl").unwrap()).unwrap();
            check_expectations(&graph.with_owl_rl(), night, &rules);
        }
    }
}

#[test]
fn expected_answers_are_right_for_dependent_equalities_and_a_flood_of_one_class() {
    for (seed, (triples, night)) in (40..).zip([(0, 3), (20_000, 0), (20_000, 9), (100_000, 2)]) {
        let graph = Graph::new(triples, seed).with_hard_night(2, Hard::Ontology);
        check_expectations(&graph.clone().with_dependent_equalities(), night, &owl_horst());
        check_expectations(&graph.with_one_class_flood(), night, &owl_horst());
    }
}

#[test]
fn each_dependent_equality_takes_a_round_of_its_own() {
    let rounds = |graph: &Graph| close(graph, 0, &owl_horst()).1.len();
    let graph = Graph::new(5_000, 15);
    assert!(rounds(&graph) < 45 && rounds(&graph.with_dependent_equalities()) >= 50);
}

pub fn check_expectations(graph: &Graph, night: u32, rules: &RuleSet) {
    let expectations = graph.expectations(night);
    assert!(expectations.len() > 25);
    check_answers(asserted(graph, night), expectations, rules);
}

pub fn check_answers(text: String, expectations: Vec<Expectation>, rules: &RuleSet) {
    let triples = text.lines().count();
    let lines = close_text(text, rules).0.sorted_lines(Form::Expanded).join("\n");
    let facts = NTriplesParser::new().for_slice(&lines);
    let dataset: Dataset = facts.map(|fact| fact.unwrap().in_graph(GraphName::DefaultGraph)).collect();
    let mut names = HashSet::new();
    for expected in expectations {
        assert_eq!(evaluate(&dataset, &expected.query), expected.answer, "{triples}: {expected:?}");
        assert!(names.insert(expected.name));
    }
}

fn evaluate(dataset: &Dataset, query: &str) -> Answer {
    let query = SparqlParser::new().parse_query(query).unwrap();
    match QueryEvaluator::new().prepare(&query).execute(dataset).unwrap() {
        QueryResults::Boolean(holds) => Answer::Holds(holds),
        QueryResults::Solutions(mut rows) => match &rows.next().unwrap().unwrap()["n"] {
            Term::Literal(count) => Answer::Count(count.value().parse().unwrap()),
            other => panic!("{other} is not a count"),
        },
        QueryResults::Graph(_) => panic!("an expectation is an ASK or a SELECT"),
    }
}
