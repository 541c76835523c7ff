//! A clique costs its members and not their square, however the rule that makes it is written.

use std::sync::Mutex;

use tessera_conformance::turtle;
use tessera_engine::{Statistics, StoredClosure, Tuning};
use tessera_rules::{RuleFile, RuleSet};

const MEMBERS: u64 = 2000;

/// The members come in two nights.
fn check(sets: &str, body: &str, schema: &str) {
    let prefixes = "@prefix : <x:> . @prefix string: <http://www.w3.org/2000/10/swap/string#> . @prefix tessera: <urn:tessera:> .";
    let own = RuleFile { name: "own.n3".into(), text: format!("{prefixes} {{ {body} }} => {{ ?x = ?y }} .") };
    let rules = RuleSet::parse(&[RuleFile::resolve(sets).unwrap(), vec![own]].concat()).unwrap();
    let (mut closure, mut total) = (StoredClosure::empty(8), Statistics::default());
    for night in [0..MEMBERS / 2, MEMBERS / 2..MEMBERS] {
        let records = String::from_iter(
            night.map(|n| format!("<x:r{n}> <x:id> 'K1' ; <x:of> <x:k> ; <x:in> <x:g> .\n")),
        );
        let input = Mutex::new(Some(turtle(&format!("{records} {schema} <x:g> <x:is> <x:open> ."))));
        let note = |_, workers: &[Statistics], _: &StoredClosure| workers.iter().for_each(|it| total.add(it));
        closure =
            closure.extend(&rules, 2, Tuning::default(), || Ok(input.lock().unwrap().take()), note).unwrap();
    }
    assert_eq!(total.merged, MEMBERS - 1, "{body}");
    assert!(total.derived < 50 * MEMBERS, "{body} {schema}: {}", total.derived);
}

#[test]
fn a_test_on_the_key_or_on_one_side_makes_no_pairs() {
    for body in [
        "?x :id ?k . ?y :id ?k . ?k string:startsWith 'K'",
        "?x :of ?k . ?y :of ?k . ?k a tessera:Resource",
        "?x :id ?k ; :in :g . ?y :id ?k",
        "?x :id ?k . ?y :id ?k ; :in ?g . ?g :is :open",
    ] {
        check("owl-horst", body, "");
    }
}

#[test]
fn a_chain_that_concludes_equality_makes_no_pairs() {
    check("owl-rl", "?x :never ?y", "owl:sameAs owl:propertyChainAxiom (<x:of> [ owl:inverseOf <x:of> ]) .");
}
