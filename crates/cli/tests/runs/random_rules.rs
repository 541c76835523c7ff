//! Random rule sets with long bodies and hundreds of rules, on several nodes.

use tessera_conformance::{Case, compare};
use tessera_reference::Form;

use super::*;

/// Each increment of each case is a night. The last one is then done again as a rebuild.
fn check(nodes: usize, seeds: std::ops::Range<u64>) {
    for mut case in seeds.map(Case::random_large) {
        // A cluster refuses a rule that compares with an ill-typed constant. One of an unknown datatype has no value either.
        for text in case.rules.iter_mut().chain(case.increments.iter_mut().flatten().flatten()) {
            *text =
                text.replace(r#""one"^^<http://www.w3.org/2001/XMLSchema#integer>"#, r#""one"^^<v:unknown>"#);
        }
        let site = Site::start(nodes);
        let rules = site.directory().join("case.n3");
        fs::write(&rules, String::from_iter(case.rule_files().into_iter().map(|file| file.text + "\n")))
            .unwrap();
        site.tessera(&["admin", "rules", rules.to_str().unwrap()]);
        let assert_exact = |run: Run, nights: usize| {
            let so_far = Case { increments: case.increments[..nights].to_vec(), ..case.clone() };
            let found = sorted_lines(&site.tessera(&["export", "--version", &run.version.to_string()]));
            let what = format!("seed {} on {nodes} nodes, version {}", case.seed, run.version);
            compare(&what, &so_far.closure().sorted_lines(Form::Expanded), &found).unwrap();
        };
        for (night, triples) in case.increments.iter().enumerate() {
            let text = String::from_iter(triples.iter().map(|triple| triple.join(" ") + " .\n"));
            site.save(&format!("night-{night}"), text.as_bytes());
            assert_exact(site.run(false), night + 1);
        }
        assert_exact(site.run(true), case.increments.len());
    }
}

#[test]
fn long_bodies_and_hundreds_of_rules_equal_the_reference() {
    check(3, 0..3);
}

#[test]
#[ignore = "takes minutes"]
fn long_bodies_and_hundreds_of_rules_on_eight_nodes() {
    check(8, 100..120);
}
