//! Histories on processes that each have another budget, so that what fits one is taken in portions by the next. The cases are those
//! whose links, groups, texts and look-ups outgrow such budgets.

use std::ops::Range;

use fastrand::Rng;
use tessera_conformance::{Case, check_cases, engine::Setting};
use tessera_rules::SAME_AS;

use super::{check_nights_under, cramped, upper::grouped_by_value};

fn uneven(case: &Case, rng: &mut Rng) -> Setting {
    let (processes, each) = (rng.usize(2..=3), [1, 1, 2][rng.usize(..3)]);
    let mut setting = Setting { processes, ..cramped(case, processes * each, rng) };
    // A worker with 8 KiB holds four links, two texts, one group or seven entries at a time.
    let shares = [Some(1), Some(8 << 10), Some(8 << 10), Some(24 << 10), Some(64 << 10), None];
    let memory = |_| rng.choice(shares).unwrap().map(|share| share * each as u64);
    setting.memories = Vec::from_iter((0..processes).map(memory));
    setting.tuning.wave_bytes = [64, 256, 1024][rng.usize(..3)];
    setting.tuning.join_cells_min = setting.tuning.join_cells_min.max(16);
    setting
}

/// The first run has most of the triples, and each night both adds and deletes some.
fn check_uneven_history(case: &Case) -> Result<(), String> {
    check_nights_under(uneven, case, 4, |history, night, rng| {
        history.flip_some(if night == 0 { 70 } else { rng.u8(3..30) })
    })
}

/// Some of the `rules`, and so many `triples` from `draw`.
fn case(seed: u64, rules: &[&str], triples: usize, draw: fn(&mut Rng) -> [String; 3]) -> Case {
    let rng = &mut Rng::with_seed(seed);
    let always = rng.usize(..rules.len());
    let chosen = rules.iter().enumerate().filter(|&(number, _)| number == always || rng.u8(..3) == 0);
    let rules = chosen.map(|(_, rule)| match rule.starts_with('{') {
        true => format!("@prefix string: <http://www.w3.org/2000/10/swap/string#> . {rule} ."),
        false => rule.to_string(),
    });
    Case { seed, rules: rules.collect(), increments: vec![(0..triples).map(|_| draw(rng)).collect()] }
}

fn node(number: u8) -> String {
    format!("<b:{number}>")
}

/// Two equivalences with many small components, which nights join and split.
fn equivalences(seed: u64) -> Case {
    equivalences_of(seed, |rng| {
        let (subject, predicate) = (rng.u8(..60), rng.choice(["p", "p", "p", "q", "q", "near"]).unwrap());
        let object = match rng.u8(..12) {
            0 => format!("\"{}\"", rng.u8(..3)),
            _ => node(subject + rng.u8(1..4)),
        };
        [node(subject), format!("<b:{predicate}>"), object]
    })
}

/// The components have more literals than members, and share some. Other terms have literals and no link.
fn equivalences_with_literals(seed: u64) -> Case {
    equivalences_of(seed, |rng| {
        let (subject, predicate) = (rng.u8(..14), rng.choice(["p", "p", "p", "q", "near"]).unwrap());
        let object =
            if rng.u8(..4) == 0 { node(subject + rng.u8(..3)) } else { format!("\"{}\"", rng.u8(..20)) };
        [node(subject), format!("<b:{predicate}>"), object]
    })
}

fn equivalences_of(seed: u64, draw: fn(&mut Rng) -> [String; 3]) -> Case {
    let rules = [
        "{ ?x <b:near> ?y } => { ?x <b:p> ?y }",
        "{ ?x <b:near> ?y . ?y <b:p> ?x } => { ?x <b:q> ?y }",
        "{ ?x <b:near> ?y . ?x <b:q> ?y } => { ?x = ?y }",
    ];
    let mut case = case(seed, &rules, 70, draw);
    for p in ["<b:p>", "<b:q>"] {
        case.rules.push(format!("{{ ?x {p} ?y }} => {{ ?y {p} ?x }} ."));
        case.rules.push(format!("{{ ?x {p} ?y . ?y {p} ?z }} => {{ ?x {p} ?z }} ."));
    }
    case.rules.push("equality".into());
    case
}

/// Some texts differ only after more bytes than an index of prefixes lists.
fn texts(seed: u64) -> Case {
    let rules = [
        "{ ?x <b:p> ?v . ?y <b:q> ?w . ?w string:startsWith ?v } => { ?x <b:begins> ?y }",
        "{ ?x <b:p> ?v ; <b:to> ?z . ?y <b:q> ?w ; <b:to> ?z . ?v <http://www.w3.org/2000/10/swap/math#lessThan> ?w } => { ?x <b:before> ?y }",
        "{ ?x <b:p> ?v ; <b:to> ?y . ?y <b:q> ?w . ?w string:contains ?v } => { ?x <b:q> ?w }",
        "RULE { ?x <b:twice> ?t } WHERE { ?x <b:p> ?v SET(?t := CONCAT(?v, ?v, ?v, ?v, ?v, ?v, ?v, ?v)) }",
        "RULE { ?x <b:both> ?n } WHERE { ?x <b:p> ?v ; <b:to> ?y . ?y <b:q> ?w SET(?t := CONCAT(?v, ?w)) SET(?n := STRLEN(?t)) }",
        "RULE { ?x <b:alone> ?v } WHERE { ?x <b:p> ?v NOT { ?y <b:q> ?w FILTER(?v = ?w) } }",
        "RULE { ?z <b:last> ?m } WHERE { GROUP BY ?z { ?x <b:to> ?z ; <b:q> ?w } [ ?m := MAX(?w) ] }",
        "RULE { ?x <b:above> ?n } WHERE { GROUP BY ?x { ?x <b:p> ?v . ?y <b:q> ?w FILTER(?v > ?w) } [ ?n := COUNT(*) ] }",
    ];
    case(seed, &rules, 50, |rng| {
        let (subject, predicate) = (node(rng.u8(..12)), rng.choice(["p", "q", "to"]).unwrap());
        let start = "a".repeat(rng.choice([0, 0, 0, 126, 128, 400]).unwrap());
        let end = String::from_iter((0..rng.u8(..4)).map(|_| rng.char('a'..='b')));
        let object = if predicate == "to" { node(rng.u8(..4)) } else { format!("\"{start}{end}\"") };
        [subject, format!("<b:{predicate}>"), object]
    })
}

/// Look-ups that know a subject or an object, but no predicate.
fn unknown_predicates(seed: u64) -> Case {
    let rules = [
        "{ ?m <b:0> ?x . ?x ?p ?y . ?y <b:1> ?m } => { ?p <b:leads> ?y }",
        "{ ?m <b:0> ?y . ?x ?p ?y } => { ?x <b:reaches> ?m }",
        "{ ?x <b:1> ?y . ?y ?p ?x } => { ?p <b:returns> ?x }",
        "{ ?m <b:2> ?x . ?x ?p ?y } => { ?m <b:has> <b:more> }",
        "RULE { ?x <b:oneWay> ?y } WHERE { ?x <b:1> ?y NOT GROUND { ?y ?p ?x } }",
    ];
    case(seed, &rules, 60, |rng| {
        [node(10 + rng.u8(..14).min(rng.u8(..14))), node(rng.u8(..6)), node(10 + rng.u8(..14))]
    })
}

/// A rule computes with the least member of each of many cliques.
fn cliques(seed: u64) -> Case {
    let rules = ["RULE { ?x <b:name> ?n } WHERE { ?x <b:to> ?y SET(?n := STR(?y)) }"];
    let mut case = case(seed, &rules, 40, |rng| {
        let (subject, predicate) = (rng.u8(..40), rng.choice([SAME_AS, "<b:to>"]).unwrap());
        [node(subject), predicate.into(), node(subject + rng.u8(1..4))]
    });
    case.rules.push("equality".into());
    case
}

fn check_each_kind(seeds: Range<u64>) {
    for draw in
        [equivalences, equivalences_with_literals, texts, unknown_predicates, cliques, grouped_by_value]
    {
        check_cases(draw, seeds.clone(), check_uneven_history);
    }
}

#[test]
fn processes_with_different_budgets_agree() {
    check_each_kind(0..16);
}

#[test]
#[ignore = "takes minutes"]
fn thousands_more() {
    check_each_kind(10_000..10_100);
}

/// One step goes back and forth among more predicates than it keeps readers for.
#[test]
fn a_reader_that_was_dropped_is_opened_again() {
    let draw = |seed| {
        let rule = "{ ?x <b:asks> ?p . ?x ?p ?y . ?y ?p ?z } => { ?x <b:gets> ?z } .";
        let triples = (0..1200).flat_map(|n| {
            let [p, x] = [format!("<b:p{}>", n % 600), format!("<b:x{}>", n / 600)];
            [
                [x.clone(), "<b:asks>".into(), p.clone()],
                [x, p.clone(), node(0)],
                [node(0), p, format!("<b:z{n}>")],
            ]
        });
        Case { seed, rules: vec![rule.into()], increments: vec![triples.collect()] }
    };
    let roomy = |_: &Case, _: &mut Rng| {
        let mut setting = Setting::usual(1);
        (setting.tuning.memory_bytes, setting.tuning.deletion_work_max) = (Some(1 << 16), f64::INFINITY);
        setting
    };
    check_cases(draw, 0..2, |case| check_nights_under(roomy, case, 3, |history, _, _| history.flip_some(80)));
}
