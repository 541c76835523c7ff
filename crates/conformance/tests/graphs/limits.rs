//! A regular expression that is too large fails a run only if the rest of a body matches in the new closure.

use tessera_conformance::{
    Case,
    engine::{Checkpoint, Setting},
    turtle,
};
use tessera_rdf::{Action, ChunkBuilder};

const RULES: [&str; 2] = [
    "@prefix : <x:> . { ?x :name ?n ; :pattern ?p ; :in ?g . ?g a :Checked . ?n <http://www.w3.org/2000/10/swap/string#matches> ?p } => { ?g a :Matching } .",
    "RULE { ?g a <x:Matching> } WHERE { ?x <x:in> ?g . ?g a <x:Checked> . ?x <x:name> ?n ; <x:pattern> ?p FILTER(REGEX(?n, ?p)) }",
];

#[test]
fn a_large_pattern_fails_no_run_unless_it_is_needed() {
    let member = |n: usize| {
        let groups = Vec::from_iter((n..n + 20).map(|group| format!(":g{}", group % 200))).join(", ");
        format!(":x{n} :name 'abc{n}' ; :pattern 'b' ; :in {groups} .\n")
    };
    let data = String::from_iter((0..200).map(member)) + ":g1 a :Checked . :odd :name 'abc' ; :in :other .";
    let (large, checked) = (format!(":odd :pattern '{}'", "a".repeat(70_000)), ":other a :Checked");
    let both = format!("{data} {large}");
    // Each night has what it adds, what it deletes, and whether it fails. The night after a failed one starts where that did.
    let histories: [&[(&str, &str, bool)]; 3] = [
        &[(&both, "", false), ("", &large, false)],
        &[(&data, "", false), (&large, "", false), ("", ":odd :name 'abc'", false)],
        &[(&both, "", false), (checked, "", true), (checked, &large, false)],
    ];
    RULES.iter().for_each(|rule| check_histories(rule, &histories));
}

/// In one night `:c` loses a reason and gains a link from `:b`, which is about to be retired as well.
#[test]
fn a_large_pattern_fails_no_search_for_another_reason() {
    let rule =
        "RULE { ?y a <x:On> } WHERE { ?x a <x:On> ; <x:to> ?y ; <x:pattern> ?p FILTER(REGEX('a', ?p)) }";
    let data = ":a a :On ; :pattern 'a' ; :to :b, :d . :d :pattern 'a' ; :to :c";
    let link = format!(":b :to :c ; :pattern '{}'", "a".repeat(70_000));
    check_histories(
        rule,
        &[&[(data, "", false), (&link, "", true), (&link, ":a :to :b . :d :to :c", false)]],
    );
}

#[test]
fn a_large_pattern_inside_braces_fails_no_run_unless_it_is_needed() {
    let inside = "{ ?x <x:pattern> ?p FILTER(REGEX('b', ?p)) }";
    let rules = [
        format!("?x <x:to> ?y . ?y a <x:Checked> NOT {inside}"),
        format!("?x <x:to> ?y NOT {inside} ?y a <x:Checked>"),
        format!("?x <x:to> ?y . ?y a <x:Checked>, <x:On> NOT {inside}"),
        format!("GROUP BY ?x {inside} [ ?n := COUNT(*) ] ?x <x:to> ?y . ?y a <x:Checked>"),
    ];
    let data = ":a :to :b . :b a :Checked . :odd :to :other . :other a :On";
    let (large, checked) = (format!(":odd :pattern '{}'", "a".repeat(70_000)), ":other a :Checked");
    let both = format!("{data} . {large}");
    let histories: [&[(&str, &str, bool)]; 3] = [
        &[(&both, "", false), (checked, "", true), (checked, &large, false)],
        &[(data, "", false), (&large, "", false), ("", &large, false)],
        &[(data, "", false), (checked, "", false), (&large, "", true), (&large, checked, false)],
    ];
    for body in rules {
        check_histories(&format!("RULE {{ ?y a <x:On> }} WHERE {{ {body} }}"), &histories);
    }
}

#[test]
fn a_pattern_that_is_too_deep_or_repeats_too_often_fails_the_run() {
    for pattern in [format!("{}a{}", "(".repeat(300), ")".repeat(300)), "a{1,9999999999}".into()] {
        let data = format!(":x :name 'a' ; :in :g ; :pattern '{pattern}' . :g a :Checked");
        RULES.iter().for_each(|rule| check_histories(rule, &[&[(&data, "", true)]]));
    }
}

fn check_histories(rule: &str, histories: &[&[(&str, &str, bool)]]) {
    let mut setting = Setting::usual(2);
    setting.tuning.deletion_work_max = f64::INFINITY;
    for (number, &history) in histories.iter().enumerate() {
        let rules = Case { seed: 0, rules: vec![rule.to_string()], increments: Vec::new() }.rule_set();
        let mut closure = Checkpoint::empty(4);
        for &(added, deleted, fails) in history {
            let mut patch = ChunkBuilder::default();
            for (action, text) in [(Action::Add, added), (Action::Delete, deleted)] {
                turtle(text).iter().for_each(|triple| patch.push(action, None, triple));
            }
            match setting.finish(&rules, &closure, &[vec![patch.finish()]]) {
                Ok(next) if !fails => closure = next,
                Err(error) if fails && error.contains("too large") => {}
                other => panic!("history {number} under {rule}: {:?}", other.map(drop)),
            }
        }
    }
}
