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
    let mut setting = Setting::usual(2);
    setting.tuning.deletion_work_max = f64::INFINITY;
    for (rule, (number, history)) in
        RULES.iter().flat_map(|rule| (0..).zip(histories).map(move |it| (rule, it)))
    {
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
