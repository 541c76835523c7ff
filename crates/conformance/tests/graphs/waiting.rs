//! Histories in which the rules that join terms in pairs wait for the others whenever they can.

use std::ops::Range;

use fastrand::Rng;
use tessera_conformance::engine::{Checkpoint, Setting};
use tessera_conformance::{Case, check_cases, chunk, turtle};
use tessera_rules::SAME_AS;

use super::{check, check_nights_under, cramped, take_a_few_steps, tangled, with_a_chain, workers};

fn waiting(case: &Case, rng: &mut Rng) -> Setting {
    let mut setting = cramped(case, workers(rng), rng);
    (setting.tuning.round_cost_triples, setting.tuning.pairs_per_triple_max) = (0, rng.u64(..4) / 3);
    // Under so long a body, an exchange for each row would take minutes.
    if case.rules == ["owl-rl"] {
        (setting.workers, setting.processes) = (setting.workers.min(2), 1);
        (setting.tuning.join_cells_min, setting.tuning.wave_bytes) = (1 << 10, 1 << 16);
        setting.tuning.memory_bytes = setting.tuning.memory_bytes.map(|_| 1 << 16);
    }
    setting
}

/// The waits are reviewed from their first round on, and some of them end that way.
fn impatient(case: &Case, rng: &mut Rng) -> Setting {
    let mut setting = waiting(case, rng);
    (setting.tuning.round_cost_triples, setting.tuning.rounds_before_doubling) = (1 << rng.u8(..7), 0);
    setting
}

fn check_impatient_history(case: &Case) -> Result<(), String> {
    check_nights_under(impatient, case, 5, take_a_few_steps)
}

fn check_history(case: &Case) -> Result<(), String> {
    check_nights_under(waiting, case, 5, take_a_few_steps)
}

/// A first run, which is also finished from some of its rounds under other limits.
fn check_resumed(case: &Case) -> Result<(), String> {
    let (rules, mut rng) = (case.rule_set(), Rng::with_seed(!case.seed));
    // With so many partitions, a helper relation with an argument is made of tuples.
    let start = Checkpoint::empty(if case.seed % 8 == 7 { 1025 } else { rng.usize(1..6) });
    let draw = |rng: &mut Rng| {
        let mut setting = if start.partitions.len() > 1024 { Setting::usual(2) } else { waiting(case, rng) };
        (setting.tuning.round_cost_triples, setting.tuning.pairs_per_triple_max) = (0, 0);
        setting
    };
    let setting = draw(&mut rng);
    let checkpoints = setting.run(&rules, &start, &[vec![chunk(&case.triples())]])?;
    check(case, &setting, checkpoints.last().unwrap())?;
    for _ in 0..2 {
        let (setting, checkpoint) = (draw(&mut rng), rng.choice(&checkpoints[1..]).unwrap());
        check(case, &setting, &setting.finish(&rules, checkpoint, &[])?)?;
    }
    Ok(())
}

/// Transitive predicates lead to equality by a condition or by a derived schema, carry other predicates, and are renamed.
fn transitive(seed: u64) -> Case {
    let mut rng = Rng::with_seed(!seed);
    let mut case = match seed % 4 {
        0 => with_a_chain(&tangled(seed)),
        _ => Case::random_cliques(seed),
    };
    case.rules.retain(|rule| rule != "equality");
    case.rules.push("equality".into());
    for triples in &mut case.increments {
        triples.retain(|[_, predicate, _]| predicate != "<a:symmetric>" || rng.u8(..4) == 0);
    }
    case
}

/// Rules list the pairs that share a key in helper relations of each kind, and others conclude something from only some of them.
fn pairs(seed: u64) -> Case {
    let mut rng = Rng::with_seed(seed);
    let rules = [
        "{ ?x :p ?k . ?y :p ?k } => { ?x helper:a ?y }",
        "{ ?x :q ?k . ?y :q ?k } => { ?y helper:a ?x . ?x :has ?k }",
        "{ ?k :p ?x, ?y . ?x :in ?c . ?y :in ?c } => { ?x helper:a ?y }",
        "{ ?c :key ?p . ?x :in ?c ; ?p ?k . ?y :in ?c ; ?p ?k } => { ?x (helper:b ?c) ?y }",
        "{ ?x :p ?k ; :q ?l . ?y :p ?k ; :q ?l } => { ?x (helper:b ?k) ?y }",
        "{ ?x :q ?k ; :in ?c . ?y :q ?k ; :in ?c } => { ?x (helper:c ?k ?c) ?y }",
        "{ ?x :in :2 . ?y :in :2 } => { ?x (helper:b ?y) ?y }",
        "{ ?x :in ?c . ?y :in ?d } => { ?x (helper:c ?x ?y) ?y }",
        "{ ?x :q :1 . ?y :q :1 . ?u :p ?v } => { ?x (helper:c ?u ?x) ?y }",
        "{ ?x ?p :0 . ?y ?p :0 } => { ?x (helper:b ?p) ?y }",
        "{ ?x :p ?x . ?y :p ?y } => { ?x (helper:b ?x) ?y }",
        "{ ?x helper:a ?y . ?x :in :0 . ?y :in :1 } => { ?x = ?y }",
        "{ ?x helper:a ?y . ?y :q ?z } => { ?x :p ?z }",
        "{ ?x helper:a ?y } => { ?x :near ?y }",
        "{ ?c :key ?p . ?x (helper:b ?c) ?y ; :q ?k . ?y :q ?k } => { ?x = ?y }",
        "{ ?z :in ?c . ?x (helper:b ?c) ?y } => { ?x :beside ?y }",
        "{ ?x (helper:c ?k ?c) ?y } => { ?y :with ?x }",
    ];
    let text = |rule| format!("@prefix : <a:> . @prefix helper: <urn:tessera:helper:> . {rule} .");
    let mut rules = Vec::from_iter(rules.into_iter().filter(|_| rng.bool()).map(text));
    rules.push("equality".into());
    let mut triples = vec![["<a:0>", "<a:key>", "<a:p>"], ["<a:1>", "<a:key>", "<a:q>"]]
        .into_iter()
        .map(|it| it.map(String::from))
        .collect::<Vec<_>>();
    for _ in 0..rng.usize(8..24) {
        let predicate =
            ["<a:p>", "<a:q>", "<a:in>"].repeat(6).get(rng.usize(..19)).copied().unwrap_or(SAME_AS);
        let object = if rng.u8(..10) == 0 { "\"a\"".into() } else { format!("<a:{}>", rng.u8(..3)) };
        triples.push([format!("<a:{}>", rng.u8(..9)), predicate.into(), object]);
    }
    Case { seed, rules, increments: vec![triples] }
}

/// Rules equate terms by bodies that do not say the same of both, or that test values.
fn lopsided_keys(seed: u64) -> Case {
    let mut rng = Rng::with_seed(!seed);
    let rules = [
        "{ ?x :p ?k . ?y :p ?k . ?k string:startsWith 'a' } => { ?x = ?y }",
        "{ ?x :p ?k . ?y :p ?k . ?k a tessera:Resource } => { ?x = ?y }",
        "{ ?x :p ?k ; :in :0 . ?y :p ?k } => { ?x = ?y }",
        "{ ?x :p ?k ; :in :1 . ?y :p ?k } => { ?x = ?y }",
        "{ ?x :p ?k ; :in :2 . ?y :p ?k } => { ?x :q ?y }",
        "{ ?x :q ?k . ?y :p ?k ; :in ?c . ?c :key :p } => { ?x = ?y }",
        "{ ?k :p ?x ; :q ?y } => { ?x = ?y }",
        "{ ?x :p ?k . ?y :q ?l . ?k string:startsWith ?l } => { ?x = ?y }",
        "{ ?x :p ?k ; :in ?c . ?y :q ?l ; :in ?c . ?k string:matches ?l } => { ?x = ?y }",
        "{ ?x :p ?k ; :q ?l . ?y :q ?k . ?k string:matches ?l } => { ?x = ?y }",
        "{ ?c :key ?p . ?x ?p ?k . ?y :in ?c ; ?p ?k } => { ?x = ?y }",
        "{ ?p :via ?q . ?x ?q ?k . ?k :in ?y } => { ?x ?p ?y }",
        "{ ?x :p ?k . ?y :p ?k } => { ?x :with ?y }",
        "{ ?x :in ?c ; :p ?k . ?y :in ?c ; :p ?l . ?k math:lessThan ?l } => { ?x = ?y }",
        "{ ?x :in [ :p ?k ] . ?y :q ?l . ?k math:notEqualTo ?l } => { ?x :like ?y } . { ?x :like ?y ; :in :0 } => { ?y = ?x }",
        "{ ?x :p ?k ; :q ?a . ?y :q ?l ; :p ?b . ?k math:equalTo ?l . ?a math:notLessThan ?b } => { ?x = ?y }",
        "{ ?p :via ?q . ?x ?q ?k . ?y :p ?l . ?k math:greaterThan ?l } => { ?x ?p ?y } . { ?x :near [ :near ?y ] } => { ?x :near ?y } . { ?x :near ?y ; :in :1 } => { ?x = ?y }",
        "{ ?x :in ?c ; :p ?k . ?y :q ?l . ?k math:notGreaterThan ?l } => { ?x (helper:a ?c) ?y } . { ?c :key :p . ?x (helper:a ?c) ?y } => { ?x = ?y }",
        "{ ?x :p ?k . ?k :in ?c . ?y :q ?c } => { ?x (helper:b ?k ?c) ?y } . { ?z :in ?x . ?x (helper:b ?k ?c) ?y } => { ?z = ?y }",
    ];
    let prefixes = "@prefix : <a:> . @prefix tessera: <urn:tessera:> . @prefix string: <http://www.w3.org/2000/10/swap/string#> .
        @prefix helper: <urn:tessera:helper:> . @prefix math: <http://www.w3.org/2000/10/swap/math#> .";
    let chosen = rules.into_iter().filter(|_| rng.u8(..4) == 0).map(|rule| format!("{prefixes} {rule} ."));
    let mut case = Case { rules: chosen.chain(["equality".into()]).collect(), ..pairs(seed) };
    case.increments[0].extend([SAME_AS, "<a:near>"].map(|it| [it, "<a:via>", "<a:q>"].map(String::from)));
    for _ in 0..6 {
        let [predicate, text] = [["<a:p>", "<a:q>"], ["\"a\"", "\"ab\""]].map(|it| it[rng.usize(..2)].into());
        case.increments[0].push([format!("<a:{}>", rng.u8(..9)), predicate, text]);
    }
    case
}

/// Rules link records by up to three comparisons of their values, which may be of one record, of both, or of linked nodes.
fn compared_records(seed: u64) -> Case {
    let mut rng = Rng::with_seed(seed);
    let mut pick = |choices: &[&'static str]| choices[rng.usize(..choices.len())];
    let atoms = [
        pick(&[
            "?x :in ?k . ?y :in ?k .",
            "?x :in ?k . ?y :in ?k .",
            "?x :in :0 . ?y :in ?k .",
            ":0 :key ?p . ?x ?p ?k . ?y ?p ?k .",
            "",
        ]),
        pick(&["?x :p ?a ; :q ?b .", "?x :p ?a, ?b .", "?x :v [ :p ?a ; :q ?b ] .", "?x ?any ?a ; :q ?b ."]),
        pick(&["?y :p ?c ; :q ?d .", "?y :v [ :p ?c ; :q ?d ] .", "?y :q ?d . [] :v ?y ; :p ?c ."]),
    ];
    let sides = ["?a ?b", "?c ?d", "?a ?d", "?c ?b", "?a ?d", "?c ?b", "?a ?c", "?c 4", "?b ?b"];
    let sides = Vec::from_iter((0..=seed % 3).map(|_| pick(&sides)));
    let head = pick(&[
        "?x = ?y",
        "?y = ?x",
        "?x :like ?y",
        "?x :like ?c",
        "?x :like ?y } . { ?x :like ?y ; :in :0 ; :v :1 } => { ?x = ?y",
        "?y :like ?x } . { ?x :like ?y ; :is :never } => { ?x = ?y",
    ]);
    // Two rules that differ only in their operators share a template.
    let rule = |_| {
        let operators = [
            "lessThan",
            "lessThan",
            "notGreaterThan",
            "greaterThan",
            "notLessThan",
            "notEqualTo",
            "equalTo",
            "",
        ];
        let tests = String::from_iter(sides.iter().map(|sides| match pick(&operators) {
            "" => sides.replace(' ', " <urn:tessera:differentValue> ") + " . ",
            name => sides.replace(' ', &format!(" <http://www.w3.org/2000/10/swap/math#{name}> ")) + " . ",
        }));
        format!("@prefix : <a:> . {{ {} {tests} }} => {{ {head} }} .", atoms.join(" "))
    };
    let rules = (0..=u8::from(seed % 5 == 4)).map(rule).chain(["equality".into()]).collect();
    let (mut text, records) = (":0 :key :in, :p .".to_owned(), rng.u8(4..14));
    for record in 0..records {
        text += &format!(" :{record} :in :{} .", rng.u8(..3));
        for predicate in ["p", "q", "v"] {
            for _ in 0..[1, 1, 1, 2, 7][rng.usize(..5)] {
                let value = match (predicate, rng.usize(..30)) {
                    ("v", _) => format!(":{}", rng.u8(..records)),
                    (_, odd @ ..7) => ["'n/a'", "'x'", "'x'@en", "4.0", "4e0", "'x'^^:t", ":1"][odd].into(),
                    _ => (record + rng.u8(..4)).to_string(),
                };
                text += &format!(" :{record} :{predicate} {value} .");
            }
        }
    }
    let triples = turtle(&format!("@prefix : <a:> . {text}"));
    let triples = triples.iter().map(|it| it.map(|term| String::from_utf8_lossy(term).into_owned()));
    Case { seed, rules, increments: vec![triples.collect()] }
}

/// The same under two or three comparisons, with records that have several keys. Some are their own, and some are shared with one or two others.
fn records_with_many_keys(seed: u64) -> Case {
    let (mut case, mut rng) = (compared_records(3 * seed + 1 + seed % 2), Rng::with_seed(seed));
    let triples = &mut case.increments[0];
    for triple in triples.iter_mut().filter(|it| it[1] == "<a:in>") {
        triple[2] = format!("<a:key{}>", rng.u8(..6));
    }
    triples.extend(
        (0..16)
            .map(|_| [format!("<a:{}>", rng.u8(..9)), "<a:in>".into(), format!("<a:key{}>", rng.u8(..20))]),
    );
    case
}

/// Things agree on most of a key of seven or eight properties, whose list may branch or loop.
fn long_key(seed: u64) -> Case {
    let mut rng = Rng::with_seed(seed);
    let length = rng.usize(7..=8);
    let mut text = format!(":C owl:hasKey :c0 . :c{} rdf:rest rdf:nil .", length - 1);
    for cell in 0..length {
        text += &format!(":c{cell} rdf:first :k{cell} .");
        text.extend((cell > 0).then(|| format!(":c{} rdf:rest :c{cell} .", cell - 1)));
    }
    text.extend((rng.u8(..3) == 0).then(|| format!(":c{} rdf:rest :c{} .", rng.u8(..3), rng.u8(..3))));
    for thing in 0..rng.u8(3..7) {
        text += &format!(":t{thing} a :C .");
        for key in 0..length {
            let values = match rng.u8(..if key == 0 { 4 } else { 24 }) {
                0 => "1".to_owned(),
                1 => format!("0, :t{}", rng.u8(..3)),
                _ => "0".to_owned(),
            };
            text += &format!(" :t{thing} :k{key} {values} .");
        }
    }
    let triples = turtle(&text.replace(".:", ". :"));
    let triples = triples.iter().map(|it| it.map(|term| String::from_utf8_lossy(term).into_owned()));
    Case { seed, rules: vec!["owl-rl".into()], increments: vec![triples.collect()] }
}

/// Nearly all triples are there at any time, or no two things would agree.
fn check_history_of_few_changes(case: &Case) -> Result<(), String> {
    check_nights_under(waiting, case, 5, |history, night, _| match night % 2 {
        0 => _ = history.add_all(),
        _ => history.flip_some(4),
    })
}

fn check_both_ways(draw: fn(u64) -> Case, seeds: Range<u64>) {
    check_cases(draw, seeds.clone(), check_resumed);
    check_cases(draw, seeds, check_history);
}

fn check_long_keys(seeds: Range<u64>) {
    check_cases(long_key, seeds.clone(), check_resumed);
    check_cases(long_key, seeds, check_history_of_few_changes);
}

#[test]
fn a_transitive_rule_that_waits_misses_nothing() {
    check_both_ways(transitive, 0..24);
}

#[test]
fn a_transitive_rule_whose_wait_is_cut_short_misses_nothing() {
    check_cases(transitive, 0..24, check_impatient_history);
}

#[test]
fn a_rule_that_lists_pairs_and_waits_misses_nothing() {
    check_both_ways(pairs, 0..24);
}

#[test]
fn a_rule_that_equates_and_waits_misses_nothing() {
    check_both_ways(lopsided_keys, 0..48);
}

#[test]
fn a_rule_that_compares_records_and_waits_misses_nothing() {
    check_both_ways(compared_records, 0..48);
}

#[test]
fn a_rule_that_drops_the_keys_which_nobody_shares_misses_nothing() {
    check_both_ways(records_with_many_keys, 0..48);
}

#[test]
fn a_long_key_that_waits_misses_nothing() {
    check_long_keys(4..8);
}

#[test]
#[ignore = "takes minutes"]
fn hundreds_more() {
    check_both_ways(transitive, 10_000..10_150);
    check_both_ways(pairs, 10_000..10_150);
    check_both_ways(lopsided_keys, 10_000..10_150);
    check_both_ways(compared_records, 10_000..10_150);
    check_both_ways(records_with_many_keys, 10_000..10_150);
    check_long_keys(10_000..10_024);
}
