//! The engine against the reference reasoner, on random graphs and random rules.

mod common;

use std::ops::Range;

use common::{check, cramped, with_a_chain, workers};
use fastrand::Rng;
use tessera_conformance::engine::{Checkpoint, Setting};
use tessera_conformance::{Case, check_cases, check_random_cases, chunk};
use tessera_rdf::Chunk;
use tessera_rules::{RuleFile, SAME_AS};

#[test]
fn in_one_go() {
    check_random_cases(0..150, check_in_one_go);
}

#[test]
fn in_increments_with_low_limits() {
    check_random_cases(1000..1100, check_in_increments);
}

#[test]
fn resumed_from_any_round() {
    check_random_cases(2000..2100, check_resumed);
}

#[test]
fn with_the_input_in_slices() {
    check_random_cases(41_000..41_080, check_in_slices);
}

#[test]
fn with_a_long_transitive_chain() {
    check_random_cases(3000..3030, check_with_a_chain);
}

#[test]
fn with_lists_of_every_shape() {
    check_cases(Case::random_owl, 0..150, check_in_any_way);
}

#[test]
fn with_helper_relations() {
    check_random_cases(4000..4100, |case| {
        let case = case.with_helpers();
        if case.triples().len() > 25 {
            return Ok(());
        }
        if case.seed % 2 == 0 { check_in_increments(&case) } else { check_resumed(&case) }
    });
}

#[test]
fn with_literals_in_the_place_of_predicates() {
    check_cases(Case::random_literal_predicates, 0..30, check_in_any_way);
}

#[test]
fn with_rules_that_ask_for_different_values() {
    check_cases(Case::random_different_values, 0..80, check_in_any_way);
}

#[test]
fn with_cliques_from_equivalences_and_keys() {
    check_cases(Case::random_cliques, 0..120, check_in_any_way);
}

#[test]
fn with_an_upper_layer() {
    check_cases(Case::random_stratified, 1000..1100, check_in_any_way);
}

/// With so many, no argument fits into a predicate.
#[test]
fn with_lists_in_over_a_thousand_partitions() {
    check_cases(Case::random_owl, 0..12, |case| {
        let setting = Setting::usual(2);
        check(
            case,
            &setting,
            &setting.finish(&case.rule_set(), &Checkpoint::empty(1025), &[changesets(case).concat()])?,
        )
    });
}

#[test]
fn with_tests_on_values() {
    check_random_cases(5000..5100, |case| check_in_increments(&case.with_value_tests()));
    check_random_cases(5100..5150, |case| check_resumed(&case.with_value_tests()));
}

#[test]
fn with_long_bodies_and_hundreds_of_rules() {
    check_cases(Case::random_large, 0..36, check_in_any_way);
}

/// Their atoms have the same registers, but the first of those is a variable in only one of them.
#[test]
fn rules_that_differ_by_a_constant_for_a_variable_share_no_template() {
    let mut rules = [
        "{ ?x <c:is> <c:red> } => { <c:some> <c:are> <c:red> } .",
        "{ <c:a> <c:is> <c:blue> } => { <c:a> <c:seems> <c:cold> } .",
    ];
    for _ in 0..2 {
        let triples = [["<c:a>", "<c:is>", "<c:blue>"], ["<c:b>", "<c:is>", "<c:red>"]];
        let increments = vec![triples.map(|triple| triple.map(String::from)).into()];
        check_in_one_go(&Case { seed: 0, rules: rules.map(String::from).into(), increments }).unwrap();
        rules.reverse();
    }
}

/// The broadcast table has room for the hub's triples but not for their retirement. Then one of their objects becomes a hub.
#[test]
fn a_replaced_hub_does_not_come_back_from_a_broadcast_table() {
    let triple = |terms: [&str; 3]| terms.map(String::from);
    let star =
        |hub, rays: Range<u32>| rays.map(|ray| triple([hub, "<c:to>", &format!("<c:{ray}>")])).collect();
    let mut rules = vec!["{ ?x <c:to> ?y . ?y <c:to> ?z } => { ?x <c:to> ?z } .".to_owned()];
    rules.extend(RuleFile::resolve("equality").unwrap().into_iter().map(|file| file.text));
    let increments =
        vec![star("_:hub", 0..400), vec![triple(["_:hub", SAME_AS, "<c:hub>"])], star("<c:0>", 400..550)];
    let (case, mut setting) = (Case { seed: 0, rules, increments }, Setting::usual(1));
    (setting.tuning.memory_bytes, setting.tuning.hub_subject_entries_min) = (Some(1 << 20), 100);
    let closure = setting.finish(&case.rule_set(), &Checkpoint::empty(1), &changesets(&case)).unwrap();
    check(&case, &setting, &closure).unwrap();
}

/// The schema is derived while it is not broadcast. The execution that takes over broadcasts it, and must not think it settled.
#[test]
fn a_job_with_more_memory_applies_the_schema_in_the_delta() {
    let rules = [
        "{ ?x <c:soon> ?y } => { ?x <c:implies> ?y } .",
        "{ ?p <c:implies> ?q . ?x ?p ?y } => { ?x ?q ?y } .",
    ];
    let triples =
        [["<c:p>", "<c:soon>", "<c:q>"], ["<c:r>", "<c:implies>", "<c:s>"], ["<c:a>", "<c:p>", "<c:b>"]];
    let increments = vec![triples.map(|triple| triple.map(String::from)).into()];
    let case = Case { seed: 0, rules: rules.map(String::from).into(), increments };
    let (mut small, large) = (Setting::usual(1), Setting::usual(1));
    small.tuning.memory_bytes = Some(1);
    for checkpoint in &small.run(&case.rule_set(), &Checkpoint::empty(1), &changesets(&case)).unwrap()[1..] {
        check(&case, &large, &large.finish(&case.rule_set(), checkpoint, &[]).unwrap()).unwrap();
    }
}

/// Other rules go on for some rounds after its links are in, and may rename it. An execution without tables cannot close it.
#[test]
fn a_postponed_equivalence_gets_its_pairs_whoever_takes_over() {
    let rules = [
        "{ ?p <c:is> <c:symmetric> . ?x ?p ?y } => { ?y ?p ?x } .",
        "{ ?p <c:is> <c:transitive> . ?x ?p ?y . ?y ?p ?z } => { ?x ?p ?z } .",
        "{ <c:now> <c:at> ?x . ?x <c:next> ?y } => { <c:now> <c:at> ?y } .",
        "{ <c:now> <c:at> <c:3> . ?p <c:becomes> ?q } => { ?p = ?q } .",
        "equality",
    ];
    let triple = |terms: [&str; 3]| terms.map(|term| format!("<c:{term}>"));
    let mut triples = vec![triple(["now", "at", "0"])];
    triples.extend(["symmetric", "transitive"].map(|kind| triple(["p", "is", kind])));
    // With links in both directions, the symmetric rule adds nothing that could set the transitive one off.
    for [a, b] in (0..6).map(|n| [n, n + 1].map(|n| n.to_string())) {
        triples.extend([triple([&a, "next", &b]), triple([&a, "p", &b]), triple([&b, "p", &a])]);
    }
    let (mut large, mut small) = (Setting::usual(1), Setting::usual(1));
    (large.tuning.pairs_per_triple_max, small.tuning.memory_bytes) = (0, Some(1));
    for name in ["p", "a", "z"] {
        let more = vec![triple(["p", "becomes", name]), triple(["7", name, "8"])];
        let increments = vec![[triples.clone(), more].concat()];
        let case = Case { seed: 0, rules: rules.map(String::from).into(), increments };
        let checkpoints = large.run(&case.rule_set(), &Checkpoint::empty(1), &changesets(&case)).unwrap();
        assert!(checkpoints[..6].iter().all(|it| it.header.equivalences.is_empty()), "it waits");
        for checkpoint in &checkpoints[1..] {
            for setting in [&large, &small] {
                check(&case, setting, &setting.finish(&case.rule_set(), checkpoint, &[]).unwrap()).unwrap();
            }
        }
    }
}

#[test]
#[ignore = "takes minutes"]
fn thousands_more() {
    check_random_cases(10_000..12_000, check_in_one_go);
}

#[test]
#[ignore = "takes minutes"]
fn in_increments_thousands_more() {
    check_random_cases(20_000..21_500, check_in_increments);
}

#[test]
#[ignore = "takes minutes"]
fn resumed_thousands_more() {
    check_random_cases(30_000..31_500, check_resumed);
    check_random_cases(40_000..40_300, check_with_a_chain);
}

#[test]
#[ignore = "takes minutes"]
fn under_owl_thousands_more() {
    check_cases(Case::random_owl, 50_000..52_000, check_in_any_way);
}

#[test]
#[ignore = "takes minutes"]
fn large_thousands_more() {
    check_cases(Case::random_large, 60_000..61_000, check_in_any_way);
    check_cases(Case::random_literal_predicates, 70_000..70_200, check_in_any_way);
}

#[test]
#[ignore = "takes minutes"]
fn with_cliques_thousands_more() {
    check_cases(Case::random_cliques, 80_000..81_000, check_in_any_way);
}

fn check_in_any_way(case: &Case) -> Result<(), String> {
    [check_in_one_go, check_in_increments, check_resumed][case.seed as usize % 3](case)
}

fn check_in_one_go(case: &Case) -> Result<(), String> {
    let mut rng = Rng::with_seed(!case.seed);
    let workers = workers(&mut rng);
    let start = Checkpoint::empty(rng.usize(1..=workers * 3));
    let setting = if rng.bool() { Setting::usual(workers) } else { cramped(case, workers, &mut rng) };
    check(case, &setting, &setting.finish(&case.rule_set(), &start, &[changesets(case).concat()])?)
}

/// Each increment is an execution of its own, with its own workers, as nights are.
fn check_in_increments(case: &Case) -> Result<(), String> {
    let mut rng = Rng::with_seed(!case.seed);
    let mut closure = Checkpoint::empty(rng.usize(1..=12));
    for (number, changeset) in changesets(case).into_iter().enumerate() {
        let setting = cramped(case, workers(&mut rng), &mut rng);
        closure = setting.finish(&case.rule_set(), &closure, &[changeset])?;
        check(&Case { increments: case.increments[..=number].to_vec(), ..case.clone() }, &setting, &closure)?;
    }
    Ok(())
}

/// The increments are changesets of one run, which loses its workers twice. The result is then doubted.
fn check_resumed(case: &Case) -> Result<(), String> {
    let mut rng = Rng::with_seed(!case.seed);
    let (rules, mut changesets) = (case.rule_set(), changesets(case));
    let mut checkpoint = Checkpoint::empty(rng.usize(1..=12));
    for _ in 0..2 {
        let mut checkpoints =
            cramped(case, workers(&mut rng), &mut rng).run(&rules, &checkpoint, &changesets)?;
        checkpoint = checkpoints.swap_remove((rng.f64() * checkpoints.len() as f64) as usize);
        changesets.drain(..checkpoint.changesets);
    }
    let setting = cramped(case, workers(&mut rng), &mut rng);
    let closure = setting.finish(&rules, &checkpoint, &changesets)?;
    check(case, &setting, &closure)?;

    // With every rule unsettled, the first round applies all of them to all triples.
    let unsettled = (0..rules.rules.len()).collect();
    let header = tessera_engine::Header { fixpoint: false, unsettled, ..closure.header.clone() };
    let doubted = Checkpoint { header, ..closure };
    match setting.run(&rules, &doubted, &[])?[1..].iter().map(|round| round.statistics.new).sum() {
        0 => Ok(()),
        new => Err(format!("{setting:?}: applying the rules once more gave {new} new triples")),
    }
}

/// A first run, or a rebuild from its quads, loses its workers twice, and goes on with other slices. The last increment is then a night.
fn check_in_slices(case: &Case) -> Result<(), String> {
    let mut rng = Rng::with_seed(!case.seed);
    let sliced = |rng: &mut Rng| {
        let mut setting = cramped(case, workers(rng), rng);
        setting.tuning.slice_halvings = Some(rng.u32(..4));
        setting
    };
    let (rules, mut nights, partitions) = (case.rule_set(), changesets(case), rng.usize(1..=12));
    let last = nights.split_off(nights.len() - usize::from(nights.len() > 1));
    let (mut checkpoint, mut input) = (Checkpoint::empty(partitions), vec![nights.concat()]);
    if rng.bool() {
        let closure = Setting::usual(2).finish(&rules, &checkpoint, &std::mem::take(&mut input))?;
        checkpoint = Checkpoint { header: tessera_engine::Header::empty(partitions), ..closure };
    }
    for is_first in [true, false] {
        let mut checkpoints = sliced(&mut rng).run(&rules, &checkpoint, &input)?;
        let in_slices = checkpoints.iter().rposition(|it| it.header.slices.is_some());
        assert!(in_slices.is_some() || !is_first, "the input came at once");
        checkpoint = checkpoints.swap_remove(rng.usize(1..=in_slices.unwrap_or(0).max(1)));
        input.drain(..checkpoint.changesets);
    }
    let setting = sliced(&mut rng);
    check(case, &setting, &setting.finish(&rules, &checkpoint, &last)?)
}

fn check_with_a_chain(case: &Case) -> Result<(), String> {
    [check_in_increments, check_resumed][case.seed as usize % 2](&with_a_chain(case))
}

fn changesets(case: &Case) -> Vec<Vec<Chunk>> {
    case.increments.iter().map(|triples| triples.chunks(7).map(chunk).collect()).collect()
}
