//! Histories under rules that negate, count and compute.

use fastrand::Rng;
use tessera_conformance::{Case, check_cases};

use super::{check_history, check_long_history, tangled};

#[test]
fn the_upper_layer_follows_a_history() {
    check_cases(Case::random_stratified, 0..200, check_history);
}

/// Rules that are seldom drawn, on the same data.
fn seldom_stratified(seed: u64) -> Case {
    let (mut case, mut rng) = (Case::random_stratified(seed), Rng::with_seed(seed));
    let rules = [
        "?x <p:l1> ?y } WHERE { ?x <p:l0> ?y",
        "?x <p:l1> ?z } WHERE { ?x <p:l1> ?y . ?y <p:l0> ?z NOT { ?z <p:l0b> ?w FILTER(?w != ?x) }",
        "?x <p:l1> ?z } WHERE { ?x <p:l1> ?y . ?y <p:l0> ?z NOT { ?y <p:v0> ?v FILTER(IRI(CONCAT('z:n', STR(?v))) IN (?x, ?z)) }",
        "?z <p:l1> ?x } WHERE { ?x <p:l1> ?y . ?y <p:l1> ?z NOT { ?x <p:l0> ?w . ?y <p:l0> ?w . ?z <p:l0> ?w }",
        "?x <p:l2> ?y } WHERE { ?z <p:l1> ?x, ?y FILTER(?x != ?y) NOT { ?x <p:l1> ?y } NOT { ?y <p:l0> ?x }",
        "?x <p:l2> ?y } WHERE { ?x <p:l0> ?p ; <p:l0b> ?y NOT GROUND { ?y ?p ?x }",
        "?x <p:l2> ?y } WHERE { ?x <p:l1> ?y ; <p:v0> ?a . ?y <p:v0> ?b FILTER(?a <= ?b && ?x <= ?y)",
        "?x <p:l2> ?y } WHERE { ?x <p:v0> ?a ; <p:v0b> ?b . ?y <p:v0> ?c FILTER(?a < ?c && ?c <= ?b)",
        "?x <p:v3> ?n } WHERE { GROUP BY ?x ?y ?v { ?x <p:l1> ?y . ?y <p:l1> ?z . ?z <p:v0> ?v } [ ?n := COUNT(DISTINCT ?z) ]",
        "?x <p:l3> ?m } WHERE { GROUP BY ?x { ?x <p:l1> ?y } [ ?m := MAX(?y) ] NOT { ?m <p:l0> ?x }",
    ];
    case.rules.retain(|rule| !rule.contains('{'));
    case.rules.push("{ ?x <p:l0b> ?y . ?x <p:l0> ?p } => { ?y ?p ?x } .".into());
    case.rules.extend(rules.iter().filter(|_| rng.bool()).map(|rule| format!("RULE {{ {rule} }}")));
    case.rules.push(format!("RULE {{ {} }}", rules[0]));
    case
}

#[test]
fn the_upper_layer_follows_a_history_under_seldom_rules() {
    check_cases(seldom_stratified, 0..30, check_history);
    check_cases(seldom_stratified, 40..42, check_long_history);
}

/// The rules of a tangle, as far as they can be, in the upper layer. Some edges count only while a node is not on.
fn tangled_above(seed: u64) -> Case {
    let mut case = tangled(seed);
    case.rules.retain(|rule| !rule.contains("helper:a") && !rule.contains("?x = ?y"));
    for (number, rule) in case.rules.iter_mut().enumerate() {
        let Some((body, head)) = rule.split_once("{ ").and_then(|(_, rest)| rest.split_once("} => ")) else {
            continue;
        };
        let negation =
            ["", "NOT GROUND { ?x a <t:On> }", "NOT GROUND { ?x <t:key> ?k }"][(seed as usize + number) % 3];
        *rule = format!("RULE {} WHERE {{ {body} {negation} }}", head.trim_end_matches(" ."));
    }
    case
}

#[test]
fn no_cycle_in_the_upper_layer_outlives_its_last_reason() {
    check_cases(tangled_above, 0..60, check_history);
}
