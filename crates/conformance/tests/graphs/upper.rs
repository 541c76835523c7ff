//! Histories under rules that negate, count and compute.

use fastrand::Rng;
use tessera_conformance::{Case, check_cases, chunk, engine::Checkpoint, naive};
use tessera_rules::{RuleSet, SAME_AS};

use super::{check, check_history, check_long_history, check_nights, cramped, tangled, workers};

#[test]
fn the_upper_layer_follows_a_history() {
    check_cases(Case::random_stratified, 0..200, check_history);
}

/// Rules that are seldom drawn, on the same data.
pub fn seldom_stratified(seed: u64) -> Case {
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
pub fn tangled_above(seed: u64) -> Case {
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

/// About half of the triples are there at any time, and each night both adds and deletes many.
fn check_restless_history(case: &Case) -> Result<(), String> {
    check_nights(case, 7, |history, night, rng| {
        history.flip_some(if night == 0 { 60 } else { rng.u8(5..40) })
    })
}

/// A tangle under rules that conclude the same few predicates in several strata, some of them by recursion.
pub fn with_shared_conclusions(seed: u64) -> Case {
    let (mut case, mut rng) = (tangled(seed), Rng::with_seed(!seed));
    case.rules.retain(|rule| rule == "equality");
    // Whoever negates the first of these is in the second stratum at least, and so on.
    case.rules.push("RULE { ?x a <t:First> } WHERE { ?x <t:key> ?y }".into());
    case.rules.push("RULE { ?x a <t:Second> } WHERE { ?x <t:path> ?y NOT { ?x a <t:First> } }".into());
    let plain = [
        "?x a CLASS } WHERE { ?x a <t:On>",
        "?x a CLASS } WHERE { ?x <t:by> ?y",
        "?x a CLASS } WHERE { ?y <t:by> ?x",
        "?x a CLASS } WHERE { GROUP BY ?x { ?x <t:to> ?y } [ ?n := COUNT(*) ] FILTER(?n = 1)",
        "?x LINK ?y } WHERE { ?x <t:by> ?y",
        "?x LINK ?y } WHERE { ?x <t:to> ?y",
        "?x <t:links> ?n } WHERE { GROUP BY ?x { ?x LINK ?y } [ ?n := COUNT(*) ]",
    ];
    let recursive = [
        "?x a CLASS } WHERE { ?y a CLASS ; <t:to> ?x",
        "?x a CLASS } WHERE { ?y a CLASS ; LINK ?x",
        "?x LINK ?y } WHERE { ?y LINK ?x",
        "?x LINK ?z } WHERE { ?x LINK ?y . ?y <t:to> ?z",
        "?x LINK ?z } WHERE { ?x LINK ?y . ?y LINK ?z",
    ];
    let negations = [
        "",
        "",
        "NOT { ?x a CLASS }",
        "NOT { ?x LINK ?w }",
        "NOT { ?x a <t:First> }",
        "NOT { ?x a <t:Second> }",
    ];
    for number in 0..rng.usize(4..12) {
        let (rules, negations) =
            if number % 2 == 0 { (&plain[..], &negations[..5]) } else { (&recursive[..], &negations[1..]) };
        let rule = format!("RULE {{ {} {} }}", rng.choice(rules).unwrap(), rng.choice(negations).unwrap());
        // The data has the last of each too.
        let words = rule.split(' ').map(|word| match word {
            "CLASS" => rng.choice(["<t:A>", "<t:A>", "<t:A>", "<t:A>", "<t:A>", "<t:B>", "<t:On>"]).unwrap(),
            "LINK" => rng.choice(["<t:r>", "<t:r>", "<t:r>", "<t:r>", "<t:r>", "<t:s>", "<t:by>"]).unwrap(),
            word => word,
        });
        case.rules.push(Vec::from_iter(words).join(" "));
        if RuleSet::parse(&case.rule_files()).is_err() {
            case.rules.pop();
        }
    }
    case
}

#[test]
fn a_stratum_takes_nothing_that_a_lower_one_concludes() {
    check_cases(with_shared_conclusions, 0..60, check_restless_history);
}

#[test]
fn a_fact_that_passes_from_one_layer_to_the_other_is_not_reported_as_removed() {
    check_cases(with_shared_conclusions, 10_027..10_028, check_restless_history);
}

/// Groups whose members are found by comparing values. There are so few subjects and values that many become hubs.
pub fn grouped_by_value(seed: u64) -> Case {
    let mut rng = Rng::with_seed(seed);
    let bodies = [
        "?x <t:wants> ?a . ?y <t:has> ?v FILTER(?v = ?a)",
        "?x <t:wants> ?a . ?y <t:has> ?b ; <t:size> ?v FILTER(?a = ?b)",
        "?x <t:wants> ?a ; <t:size> ?b . ?y <t:has> ?v FILTER(?a <= ?v && ?v <= ?b)",
        "?x <t:wants> ?a, ?b . ?y <t:has> ?v FILTER(?a < ?v && ?v <= ?b)",
        "?x <t:wants> ?a . ?y <t:has> ?v FILTER(?v >= ?a)",
        "?x <t:wants> ?a . ?y <t:copy> ?v FILTER(?v = ?a)",
        "?x <t:wants> ?a . ?y <t:has> ?a ; <t:size> ?v",
        "?x <t:wants> ?a ; <t:size> ?v . ?y <t:has> ?a ; <t:size> ?v",
        "?x <t:wants> ?a ; <t:to> ?z . ?y <t:has> ?v ; <t:to> ?z FILTER(?v = ?a)",
        "?x <t:to> ?y, ?z . ?y <t:to> ?z ; <t:size> ?v",
        "?x <t:wants> ?a, ?v . ?y <t:has> ?a, ?v",
    ];
    let mut rules = vec!["RULE { ?y <t:copy> ?v } WHERE { ?y <t:has> ?v NOT { ?y <t:to> ?y } }".to_owned()];
    for number in 0..rng.usize(1..4) {
        let (subject, keys) = rng.choice([("?x", "BY ?x"), ("?y", "BY ?x ?y"), ("<t:all>", "")]).unwrap();
        let function =
            rng.choice(["COUNT(*)", "COUNT(*)", "SUM(?v)", "COUNT(DISTINCT ?v)", "MAX(?v)"]).unwrap();
        let group = format!("GROUP {keys} {{ {} }} [ ?n := {function} ]", rng.choice(bodies).unwrap());
        rules.push(format!("RULE {{ {subject} <t:result{number}> ?n }} WHERE {{ {group} }}"));
    }
    let integer = |value: u8| format!("\"{value}\"^^<http://www.w3.org/2001/XMLSchema#integer>");
    let (nodes, kinds) = (rng.usize(3..16), rng.u8(1..=4));
    let mut triple = || {
        let predicate = rng.choice(["wants", "has", "has", "size", "to"]).unwrap();
        let value = rng.u8(..4).min(rng.u8(..4));
        let object = match (predicate, rng.u8(..kinds)) {
            ("to", _) | (_, 2) => format!("<t:{value}>"),
            ("size", 0) | (_, 1) => integer(value),
            (_, 0) => format!("\"{value}\""),
            _ => format!("\"{value}\"@en"),
        };
        [format!("<t:{}>", rng.usize(..nodes)), format!("<t:{predicate}>"), object]
    };
    Case { seed, rules, increments: vec![(0..60).map(|_| triple()).collect()] }
}

#[test]
fn a_group_counts_each_member_once_among_hubs() {
    check_cases(grouped_by_value, 0..60, check_restless_history);
}

/// The data equates the blank nodes that rules make with each other, and with constants that rules of lower strata name.
pub fn with_named_nodes(seed: u64) -> Case {
    let (mut case, mut rng) = (tangled(seed), Rng::with_seed(!seed));
    let rules = [
        "?x a <t:Keyed> } WHERE { ?x <t:by> ?y",
        "[] <t:of> ?x ; <t:with> [] } WHERE { ?x a <t:Keyed>",
        "?x a <t:Due> } WHERE { <t:ticket> <t:of> ?x . ?x <t:to> ?y",
        "?x a <t:Free> } WHERE { ?x <t:to> ?y NOT { <t:ticket> <t:of> ?x }",
        "?x a <t:Alone> } WHERE { ?y <t:with> ?y . ?x <t:to> ?z",
    ];
    let chosen = (0..).zip(rules).filter(|&(number, _)| number < 2 || rng.bool());
    case.rules = chosen.map(|(_, rule)| format!("RULE {{ {rule} }}")).chain(["equality".into()]).collect();
    let lines = case.closure().sorted_lines(tessera_reference::Form::Expanded);
    for [node, predicate, object] in lines.iter().map(|line| naive::terms(line)) {
        let name = if rng.bool() { object } else { "<t:ticket>" };
        if predicate == "<t:with>" && rng.bool() {
            case.increments[0].push([node, SAME_AS, name].map(String::from));
        }
    }
    case
}

#[test]
fn no_rule_reads_a_higher_stratum_through_a_node_that_was_named() {
    check_cases(with_named_nodes, 0..30, check_restless_history);
}

/// Each increment is a further changeset of one execution, which may retire only so much.
fn check_with_an_allowance(case: &Case) -> Result<(), String> {
    let mut rng = Rng::with_seed(!case.seed);
    let mut setting = cramped(case, workers(&mut rng), &mut rng);
    (setting.tuning.deletion_work_max, setting.tuning.round_cost_triples) = (rng.f64().powi(2), 0);
    let mut triples = case.triples();
    rng.shuffle(&mut triples);
    let changesets = Vec::from_iter(triples.chunks(triples.len() / 4 + 1).map(|it| vec![chunk(it)]));
    let mut checkpoints = setting.run(&case.rule_set(), &Checkpoint::empty(rng.usize(1..6)), &changesets)?;
    check(case, &setting, checkpoints.last().unwrap())?;
    let resumed = checkpoints.swap_remove(rng.usize(..checkpoints.len()));
    check(case, &setting, &setting.finish(&case.rule_set(), &resumed, &changesets[resumed.changesets..])?)
}

/// A rebuild would throw the earlier rounds away, and so a stream of additions could keep a run from ending.
#[test]
fn additions_in_the_midst_of_a_run_never_ask_for_a_rebuild() {
    check_cases(Case::random_stratified, 0..30, check_with_an_allowance);
    check_cases(with_shared_conclusions, 0..30, check_with_an_allowance);
}

#[test]
#[ignore = "takes minutes"]
fn thousands_more() {
    check_cases(with_shared_conclusions, 10_000..10_500, check_restless_history);
    check_cases(grouped_by_value, 10_000..10_500, check_restless_history);
    check_cases(Case::random_stratified, 10_000..10_300, check_restless_history);
    check_cases(Case::random_stratified, 11_000..11_300, check_with_an_allowance);
    check_cases(with_named_nodes, 10_000..10_200, check_restless_history);
}
