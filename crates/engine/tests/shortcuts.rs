//! Cases in which a shortcut of the engine must not be taken. Random histories seldom have them.

use tessera_conformance::{
    Case,
    engine::{Checkpoint, Setting},
    turtle,
};
use tessera_rdf::Chunk;
use tessera_reference::ReferenceClosure;
use tessera_rules::RuleSet;

fn rule_set(rules: &[&str]) -> RuleSet {
    Case { seed: 0, rules: rules.iter().map(|&it| it.into()).collect(), increments: Vec::new() }.rule_set()
}

fn assert_exact(closure: &Checkpoint, rules: &RuleSet, data: &Chunk, case: &str) {
    let found = closure.closure().fingerprint(&closure.closure().all_partitions(), 1).unwrap();
    assert_eq!(found, ReferenceClosure::of(rules, std::slice::from_ref(data)).fingerprint(), "{case}");
}

/// The asserted triples that made the members equal are all still there.
#[test]
fn a_rule_that_is_being_removed_keeps_no_member_in_a_clique() {
    let same_as = "<http://www.w3.org/2002/07/owl#sameAs>";
    let data = turtle(":a :match :b ; :key 1 ; :likes :x . :b :key 1 ; :likes :y . :a owl:sameAs :c .");
    for body in ["?x <x:match> ?y", "?x <x:key> ?k . ?y <x:key> ?k"] {
        let removed = format!("{{ {body} }} => {{ ?x {same_as} ?y }} .");
        let (before, after) = (rule_set(&["equality", &removed]), rule_set(&["equality"]));
        let mut rounds =
            Setting::usual(2).run(&before, &Checkpoint::empty(3), &[vec![data.clone()]]).unwrap();
        let closure = rounds.pop().unwrap().leaving(before);
        let rounds = Setting::usual(2).run(&after, &closure, &[Vec::new()]).unwrap();
        assert_exact(rounds.last().unwrap(), &after, &data, body);
    }
}

/// One predicate grows in each round of a long tail, so its joins run early. The other grows seldom, and meets that round's triple.
#[test]
fn an_early_join_does_not_stand_for_a_rule_that_has_two_deltas() {
    let path = String::from_iter((0..30).map(|step| format!(":n{step} :next :n{} .", step + 1)));
    let data = turtle(&format!("{path} :n0 :often :n1 . :n1 :exit :n2 . :n20 :exit :n21 ."));
    // Of two atoms with a delta, the join of only one finds the match of two new triples.
    for body in ["?x <x:often> ?y . ?y <x:seldom> ?z", "?x <x:seldom> ?y . ?y <x:often> ?z"] {
        let rules = rule_set(&[
            "{ ?x <x:often> ?y . ?y <x:next> ?z } => { ?y <x:often> ?z } .",
            "{ ?x <x:often> ?y . ?y <x:exit> ?z } => { ?z <x:seldom> ?y } .",
            &format!("{{ {body} }} => {{ ?x <x:both> ?y }} ."),
        ]);
        let rounds = Setting::usual(2).run(&rules, &Checkpoint::empty(3), &[vec![data.clone()]]).unwrap();
        assert_exact(rounds.last().unwrap(), &rules, &data, body);
    }
}
