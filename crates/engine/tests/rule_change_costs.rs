//! Changes of rules that conclude little, beside rules that conclude much. Each counts its work against that of building the closure.

use tessera_conformance::{
    Case,
    engine::{Checkpoint, Setting},
    turtle,
};

/// Both read or conclude something of every thing.
const UPPER_RULES: [&str; 2] = [
    "RULE { ?y <x:children> ?n } WHERE { GROUP BY ?y { ?x <x:parent> ?y } [ ?n := COUNT(*) ] }",
    "RULE { ?x a <x:Leaf> } WHERE { ?x a <x:Thing> NOT { ?y <x:parent> ?x } }",
];

#[test]
fn a_rule_that_concludes_little_costs_little_to_add_and_to_remove() {
    let things = (1..40_000).map(|it| format!(":t{it} a :Kind ; :parent :t{} .\n", it / 3));
    let marks = (0..100).map(|it| format!(":t{} :mark :m .\n", it * 397));
    let data =
        turtle(&String::from_iter(things.chain(marks).chain([":Kind rdfs:subClassOf :Thing .".to_owned()])));
    let rules = |more: &[&str]| {
        let all = more.iter().chain(&["owl-rl"]).chain(&UPPER_RULES);
        Case { seed: 0, rules: all.map(|&it| it.into()).collect(), increments: Vec::new() }.rule_set()
    };
    let run = |more: &[&str], start: Checkpoint, chunks| {
        let mut checkpoints = Setting::usual(2).run(&rules(more), &start, &[chunks]).unwrap();
        let work = checkpoints[1..].iter().map(|it| it.statistics.work).sum::<u64>();
        let last = checkpoints.pop().unwrap();
        (
            last.closure().fingerprint(&last.closure().all_partitions(), 2).unwrap(),
            last.leaving(rules(more)),
            work,
        )
    };
    let (without, closure, build) = run(&[], Checkpoint::empty(4), vec![data.clone()]);
    for rule in [
        "{ ?x <x:mark> ?m . ?x <x:parent> ?y } => { ?y a <x:Kind>, <x:Marked> } .",
        "{ ?x <x:mark> ?m . ?x <x:parent> ?y } => { ?x (<urn:tessera:helper:h> ?m ?y) ?y } .",
        "RULE { ?x a <x:Leaf> } WHERE { ?x <x:mark> ?m NOT { ?x <x:kept> ?why } }",
        "RULE { ?m <x:leaves> ?n } WHERE { GROUP BY ?m { ?x <x:mark> ?m ; a <x:Leaf> } [ ?n := COUNT(*) ] }",
    ] {
        let (with, changed, adding) = run(&[rule], closure.clone(), Vec::new());
        let (again, _, removing) = run(&[], changed, Vec::new());
        println!("{adding} to add, {removing} to remove, {build} to build: {rule}");
        assert!(
            again == without && with == run(&[rule], Checkpoint::empty(4), vec![data.clone()]).0,
            "{rule}"
        );
        assert!(adding.max(removing) < build / 50, "{rule}");
    }
}
