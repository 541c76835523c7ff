//! Bodies in which nearly all pairs of two large relations fail.

use super::*;

const COUNT: u64 = 3000;

#[test]
fn a_join_on_values_or_on_several_attributes_costs_its_matches_and_not_its_pairs() {
    type Record = fn(u64) -> String;
    // The body, the record with each number, and how many triples follow.
    let cases: [(_, Record, _); 6] = [
        (
            "?x :on ?c ; :at ?p . ?y :of ?c ; :from ?s ; :to ?e . ?p math:notLessThan ?s ; math:lessThan ?e",
            |n| {
                format!(":v{n} :on :c{0} ; :at {n}.5 . :g{n} :of :c{0} ; :from {n} ; :to {1}e0", n % 2, n + 4)
            },
            2 * COUNT - 2,
        ),
        (
            "?x :from ?s ; :to ?e . ?y :from ?t ; :to ?f . ?s math:lessThan ?f . ?e math:greaterThan ?t",
            // The first overlaps all, so no limit on the length of a period would help.
            |n| format!(":p{n} :from {n} ; :to {}", if n == 0 { COUNT } else { n + 1 }),
            3 * COUNT - 2,
        ),
        (
            "?x :code ?c . ?y :prefix ?p . ?c <http://www.w3.org/2000/10/swap/string#startsWith> ?p",
            |n| format!(":r{n} :code 'a long start {n}.1' . :g{n} :prefix 'a long start {n}.'"),
            COUNT,
        ),
        ("?x :v ?a . ?y :w ?b . ?a math:equalTo ?b", |n| format!(":a{n} :v {n} . :b{n} :w {n}.0"), COUNT),
        (
            "?x :v ?a . ?y :w ?b . ?a math:lessThan ?b",
            |n| format!(":a{n} :v {} . :b{n} :w {n}", n + COUNT - 3),
            3,
        ),
        (
            "?x :a ?a ; :b ?b ; :c ?c . ?y :a ?a ; :b ?b ; :c ?c",
            |n| format!(":r{n} :a {} ; :b {} ; :c {}", n % 13, n % 16, n % 17),
            COUNT,
        ),
    ];
    for (body, record, new) in cases {
        let (rule, input) =
            (format!("{MATH} {{ {body} }} => {{ ?x :with ?y }} ."), graph(&[lines(COUNT, record)]));
        // The last has room for only a part of the index at a time.
        for (shape, memory_bytes) in [(ONE_PROCESS, None), (FOUR_PROCESSES, None), ((1, 1), Some(1 << 16))] {
            let mut setting = setting(shape);
            (setting.tuning.memory_bytes, setting.tuning.wave_bytes) = (memory_bytes, 1 << 15);
            let joins = Run::new(&rule, &input, &setting).joins;
            assert_eq!(joins.new, new, "{body}, {shape:?}");
            assert!(memory_bytes.is_some() || joins.work < 50 * COUNT, "{body}, {shape:?}: {joins:?}");
        }
    }
}

#[test]
fn a_night_of_one_record_builds_no_index() {
    let rule = "{ ?x :a ?a ; :b ?b . ?y :a ?a ; :b ?b } => { ?x :with ?y } .";
    let input = graph(&[lines(4 * COUNT, |n| format!(":r{n} :a {} ; :b {}", n % 127, n % 128))]);
    let rebuild = Run::new(rule, &input, &setting(ONE_PROCESS));
    let night = Run::after(&rebuild.closure, rule, &turtle(":new :a 1 ; :b 1"), &setting(ONE_PROCESS)).total;
    assert_eq!(night.new, 2 + 3);
    assert!(100 * night.work < rebuild.total.work, "{night:?}");
}

#[test]
fn a_night_of_one_range_reads_only_the_values_within_it() {
    let body =
        "?x :on ?c ; :at ?p . ?y :of ?c ; :from ?s ; :to ?e . ?p math:notLessThan ?s ; math:lessThan ?e";
    let rule = format!("{MATH} {{ {body} }} => {{ ?x :with ?y }} .");
    let record =
        |n| format!(":v{n} :on :c{0} ; :at {n}.5 . :g{n} :of :c{0} ; :from {n} ; :to {1}e0", n % 2, n + 4);
    let input = graph(&[lines(4 * COUNT, record), ":word :on :c0 ; :at 'm' .".to_owned()]);
    for shape in [ONE_PROCESS, FOUR_PROCESSES] {
        let rebuild = Run::new(&rule, &input, &setting(shape));
        let night = |text| Run::after(&rebuild.closure, &rule, &turtle(text), &setting(shape)).total;
        let numbers = night(":new :of :c0 ; :from 100 ; :to 110");
        assert_eq!(numbers.new, 3 + 5);
        assert!(100 * numbers.work < rebuild.total.work && numbers.work < COUNT / 10, "{numbers:?}");
        assert_eq!(night(":new :of :c0 ; :from 'a' ; :to 'z'").new, 3 + 1);
    }
}

#[test]
fn a_night_of_one_period_or_prefix_reads_only_what_is_near_it() {
    type Record = fn(u64) -> String;
    let overlap = "?x :on ?w ; :from ?s ; :to ?e . ?y :on ?w ; :from ?t ; :to ?f . ?s math:lessThan ?f . ?t math:lessThan ?e";
    let within =
        "?x :on ?w ; :at ?p . ?y :of ?w ; :from ?s ; :to ?e . ?p math:notLessThan ?s ; math:lessThan ?e";
    let prefix = "?x :code ?c . ?y :prefix ?p . ?c <http://www.w3.org/2000/10/swap/string#startsWith> ?p";
    // The body, the record with each number, a night, and how many triples follow from it.
    let cases: [(_, Record, _, _); 5] = [
        (
            within,
            |n| format!(":v{n} :on :w{} ; :at {n} . :g{0} :of :w{0} ; :from 0 ; :to 1", n % 20),
            ":new :of :w0 ; :from 5000 ; :to 5080",
            4,
        ),
        // The first period overlaps all.
        (
            overlap,
            |n| format!(":p{n} :on :w{} ; :from {n} ; :to {}", n % 2, if n == 0 { 1 << 20 } else { n + 1 }),
            ":new :on :w0 ; :from 5000 ; :to 5004",
            7,
        ),
        // All overlap in time, and only the ward tells them apart.
        (
            overlap,
            |n| format!(":p{n} :on :w{} ; :from {n} ; :to {}", n / 2, n + (1 << 20)),
            ":new :on :w7 ; :from 5000 ; :to 5004",
            5,
        ),
        (
            prefix,
            |n| format!(":r{n} :code '{n:05}' . :g{} :prefix 'other'", n % 9),
            ":new :prefix '0123'",
            10,
        ),
        (
            prefix,
            |n| format!(":r{n} :code 'a long start {n:05}' . :g{} :prefix 'other'", n % 9),
            ":new :prefix 'a long start 0123'",
            10,
        ),
    ];
    for (body, record, night, new) in cases {
        let (rule, input) =
            (format!("{MATH} {{ {body} }} => {{ ?x :with ?y }} ."), graph(&[lines(4 * COUNT, record)]));
        for shape in [ONE_PROCESS, FOUR_PROCESSES] {
            let (rebuild, night) = (Run::new(&rule, &input, &setting(shape)), turtle(night));
            let total = Run::after(&rebuild.closure, &rule, &night, &setting(shape)).total;
            assert_eq!(total.new, night.triples.len() as u64 + new, "{body}");
            assert!(
                200 * total.work < rebuild.total.work,
                "{body}: {total:?} against {}",
                rebuild.total.work
            );
        }
    }
}

/// The rule then reads a predicate whose triples are all old, and were in no index.
#[test]
fn a_range_index_has_the_old_triples_of_a_predicate_that_equality_brings_in() {
    let prefix = "?x :code ?c . ?y :prefix ?p . ?c <http://www.w3.org/2000/10/swap/string#startsWith> ?p";
    let rules = format!("{{ {prefix} }} => {{ ?x :with ?y }} . {{ ?x :label :none }} => {{ ?x a :Bare }} .");
    let mut files = RuleFile::resolve("equality").unwrap();
    files.push(RuleFile { name: String::new(), text: format!("@prefix : <x:> . {rules}") });
    let rules = RuleSet::parse(&files).unwrap();
    // `:label` is in a rule too, and has more aliases, and so stays.
    let codes = lines(4 * COUNT, |n| format!(":r{n} :label '{n:05}'"));
    let nights = [
        codes + ":label = :name, :title . :g :prefix 'other' .",
        ":code = :label .".to_owned(),
        ":new :prefix '0123' .".to_owned(),
    ];
    let nights = nights.map(|text| vec![turtle(&format!("@prefix : <x:> . {text}"))]);
    let closure = setting(ONE_PROCESS).finish(&rules, &Checkpoint::empty(16), &nights).unwrap();
    let lines = closure.sorted_lines(tessera_query::Form::Canonical);
    assert_eq!(lines.iter().filter(|line| line.contains("<x:with>")).count(), 10);
}
