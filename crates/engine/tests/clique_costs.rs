//! A clique costs its members and not their square, however the rule that makes it is written.

use std::sync::Mutex;

use tessera_conformance::turtle;
use tessera_engine::{Statistics, StoredClosure, Tuning};
use tessera_rules::{RuleFile, RuleSet};

const MEMBERS: u64 = 2000;
const PREFIXES: &str = "@prefix : <x:> . @prefix tessera: <urn:tessera:> . @prefix helper: <urn:tessera:helper:> .
    @prefix string: <http://www.w3.org/2000/10/swap/string#> . @prefix math: <http://www.w3.org/2000/10/swap/math#> .";
const KEY: &str = "?x :id ?k . ?y :id ?k .";

fn check(sets: &str, own: &str, schema: &str) {
    check_clique_of(MEMBERS, sets, own, schema);
}

/// The members come in two nights.
fn check_clique_of(members: u64, sets: &str, own: &str, schema: &str) {
    let file = RuleFile { name: "own.n3".into(), text: format!("{PREFIXES} {own}") };
    let rules = RuleSet::parse(&[RuleFile::resolve(sets).unwrap(), vec![file]].concat()).unwrap();
    let (mut closure, mut total) = (StoredClosure::empty(8), Statistics::default());
    for night in [0..members / 2, members / 2..members] {
        let records = String::from_iter(night.map(|n| {
            let serial = (n + 500) * 7919 % members;
            format!(
                "<x:r{n}> <x:id> 'K1' ; <x:of> <x:k> ; <x:in> <x:g> ; <x:serial> {serial} ; <x:sample> <x:s{n}> .
                <x:s{n}> <x:from> <x:k> ; <x:day> {serial} .\n"
            )
        }));
        let input = Mutex::new(Some(turtle(&format!("{records} {schema} <x:g> <x:is> <x:open> ."))));
        let note = |_, workers: &[Statistics], _: &StoredClosure| workers.iter().for_each(|it| total.add(it));
        closure =
            closure.extend(&rules, 2, Tuning::default(), || Ok(input.lock().unwrap().take()), note).unwrap();
    }
    assert_eq!(total.merged, members - 1, "{own} {schema}");
    assert!(total.derived < 50 * members, "{own} {schema}: {}", total.derived);
    assert!(total.work < 500 * members, "{own} {schema}: {}", total.work);
}

fn check_equation(body: &str) {
    check("owl-horst", &format!("{{ {body} }} => {{ ?x = ?y }} ."), "");
}

#[test]
fn a_test_on_the_key_or_on_one_side_makes_no_pairs() {
    check_equation("?x :id ?k . ?y :id ?k . ?k string:startsWith 'K'");
    check_equation("?x :of ?k . ?y :of ?k . ?k a tessera:Resource");
    check_equation("?x :id ?k ; :in :g . ?y :id ?k");
    check_equation("?x :id ?k . ?y :id ?k ; :in ?g . ?g :is :open");
    check_equation("?x :sample [ :from ?k ] . ?y :sample [ :from ?k ]");
}

#[test]
fn a_comparison_of_the_two_records_makes_no_pairs() {
    for test in ["math:lessThan", "math:notLessThan", "math:notEqualTo", "tessera:differentValue"] {
        check_equation(&format!("{KEY} ?x :serial ?a . ?y :serial ?b . ?a {test} ?b"));
    }
    check_equation(&format!(
        "{KEY} ?x :sample [ :day ?a ] . ?y :sample [ :day ?b ] . ?a math:greaterThan ?b"
    ));
    check_equation("?x :id ?k . ?y :id ?l . ?k math:equalTo ?l");
    check_equation(
        "?x :id ?k ; :serial ?a . ?y :id ?l ; :serial ?b . ?k math:equalTo ?l . ?a math:lessThan ?b",
    );
}

#[test]
fn a_conclusion_that_only_leads_to_equality_makes_no_pairs() {
    let (tested, ordered) =
        ("?k string:startsWith 'K'", "?x :serial ?a . ?y :serial ?b . ?a math:lessThan ?b");
    for (test, relation, condition) in [
        (tested, "helper:match", ""),
        (ordered, "helper:match", ""),
        ("?x :in ?g", "(helper:match ?g)", "?g :is :open"),
        ("?x :in ?g", "(helper:match ?g ?k)", ""),
        (tested, ":match", "?x :in :g"),
    ] {
        let first = format!("{{ {KEY} {test} }} => {{ ?x {relation} ?y }} .");
        check("owl-horst", &format!("{first} {{ ?x {relation} ?y . {condition} }} => {{ ?x = ?y }} ."), "");
    }
    let schema = "<x:match> rdfs:subPropertyOf [ owl:inverseOf owl:sameAs ] .";
    check("owl-horst", &format!("{{ {KEY} }} => {{ ?x :match ?y }} ."), schema);
}

#[test]
fn another_rule_with_the_same_key_makes_no_pairs() {
    check("owl-horst", &format!("{{ {KEY} }} => {{ ?x = ?y ; :match ?y }} ."), "");
    check(
        "owl-horst",
        &format!("{{ {KEY} }} => {{ ?x :match ?y }} ."),
        "<x:id> a owl:InverseFunctionalProperty .",
    );
}

#[test]
fn a_rule_that_has_nothing_to_do_with_equality_makes_no_pairs() {
    let rule = "{ ?x :in ?g . ?y :in ?g } => { ?x :colleagueOf ?y } .";
    check_clique_of(8000, "owl-horst", rule, "<x:id> a owl:InverseFunctionalProperty .");
    let schema = "<x:colleagueOf> owl:propertyChainAxiom (<x:in> [ owl:inverseOf <x:in> ]) .
        <x:id> rdfs:domain <x:Person> . <x:Person> owl:hasKey (<x:id>) .";
    check_clique_of(8000, "owl-rl", "", schema);
}

#[test]
fn a_chain_that_concludes_equality_makes_no_pairs() {
    for links in ["of ^of", "of ^from ^sample", "sample from ^of", "sample from ^from ^sample"] {
        let links = String::from_iter(links.split(' ').map(|link| match link.strip_prefix('^') {
            Some(inverse) => format!("[ owl:inverseOf <x:{inverse}> ] "),
            None => format!("<x:{link}> "),
        }));
        check("owl-rl", "", &format!("owl:sameAs owl:propertyChainAxiom ({links}) ."));
        check(
            "owl-rl",
            "",
            &format!("[] rdfs:subPropertyOf owl:sameAs ; owl:propertyChainAxiom ({links}) ."),
        );
    }
}
