//! Workers that run ahead through linear chains, from the first round on.

use super::*;

/// Classes that lie under each other in circles, and pass along edges. So one triple is often direct for one worker and a chain's output for another.
fn passing_classes(seed: u64) -> Case {
    let mut rng = Rng::with_seed(seed);
    let rules = [
        "{ ?x <t:is> ?c . ?c <t:under> ?d } => { ?x <t:is> ?d } .",
        "{ ?c <t:under> ?d . ?d <t:under> ?e } => { ?c <t:under> ?e } .",
        "{ ?x <t:is> <t:c0> . ?x <t:left> ?y } => { ?y <t:is> <t:c0> } .",
        "{ ?x <t:is> <t:c1> . ?x <t:right> ?y } => { ?y <t:is> <t:c1> } .",
        "{ ?x <t:is> <t:c0>, <t:c3> . ?y <t:left> ?x } => { ?y <t:is> <t:c3> } .",
        "{ ?x <t:is> <t:c2> . ?x <t:up> ?y } => { ?x <t:under> ?y . ?y <t:is> <t:c2> } .",
    ];
    let mut triples = Vec::from_iter(
        [["<t:c0>", "<t:under>", "<t:c1>"], ["<t:c1>", "<t:under>", "<t:c0>"]].map(|it| it.map(String::from)),
    );
    for (predicate, [from, to], count) in [
        ("under", ["c", "c"], 5),
        ("is", ["n", "c"], 4),
        ("left", ["n", "n"], 12),
        ("right", ["n", "n"], 12),
        ("up", ["n", "n"], 5),
    ] {
        let mut term = |kind| format!("<t:{kind}{}>", rng.u8(..if kind == "c" { 5 } else { 12 }));
        triples.extend((0..count).map(|_| [term(from), format!("<t:{predicate}>"), term(to)]));
    }
    Case { seed, rules: rules.map(String::from).into(), increments: vec![triples] }
}

/// Half of the time a pass of the insertion takes only a few candidates, so that two copies of a triple arrive apart.
fn eager(case: &Case, rng: &mut Rng) -> Setting {
    let mut setting = cramped(case, workers(rng), rng);
    setting.tuning.rounds_before_running_ahead = 0;
    if rng.bool() {
        (setting.tuning.memory_bytes, setting.tuning.wave_bytes) = (Some(1), 256);
    }
    setting
}

fn check_eagerly(case: &Case) -> Result<(), String> {
    check_nights_under(eager, case, 7, take_a_few_steps)
}

#[test]
fn no_chain_loses_its_start() {
    check_cases(passing_classes, 0..40, check_eagerly);
}

#[test]
#[ignore = "takes minutes"]
fn no_chain_loses_its_start_in_many_more() {
    check_cases(passing_classes, 1000..1400, check_eagerly);
    check_cases(of_any_kind, 20_000..20_200, check_eagerly);
}
