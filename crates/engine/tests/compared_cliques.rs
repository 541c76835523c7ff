//! A clique costs its members whatever its rule compares, and whichever records fail the comparison.

use std::sync::Mutex;

use tessera_conformance::{agreed_closure, turtle};
use tessera_engine::{Statistics, StoredClosure, Tuning};
use tessera_rdf::Chunk;
use tessera_rules::{RuleFile, RuleSet};

use self::Records::*;

const SIZES: [u64; 2] = [1000, 4000];
const PERIODS: &str = "?x :from ?a ; :to ?b . ?y :from ?c ; :to ?d .";
const LINKED_PERIODS: &str = "?x :stay [ :start ?a ; :end ?b ] . ?y :stay [ :start ?c ; :end ?d ] .";

/// Unless it says otherwise, the records have one key, and periods that all overlap.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Records {
    Sound,
    LeastHaveNoStart,
    GreatestHaveNoStart,
    HalfHaveNoStart,
    HalfEndFirst,
    FewValues,
    ShortPeriods,
    LongerPeriods,
    EachWithASecondKey,
    HalfInSmallGroups,
}

impl Records {
    const ALL: [Self; 10] = [
        Sound,
        LeastHaveNoStart,
        GreatestHaveNoStart,
        HalfHaveNoStart,
        HalfEndFirst,
        FewValues,
        ShortPeriods,
        LongerPeriods,
        EachWithASecondKey,
        HalfInSmallGroups,
    ];

    fn draw(self, numbers: impl Iterator<Item = u64>, size: u64) -> Chunk {
        let record = |n: u64| {
            let hash = |salt: u64| ((n * n + salt) * (n + salt)).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40;
            let start = (n + 500) * 7919 % size;
            let (from, to) = match self {
                LeastHaveNoStart if n.min(start) < 3 => (None, 0),
                GreatestHaveNoStart if n.max(start) >= size - 3 => (None, 0),
                HalfHaveNoStart if n.is_multiple_of(2) => (None, start + size),
                HalfEndFirst if n.is_multiple_of(2) => (Some(start), 0),
                FewValues => (Some(hash(1) % 30), hash(2) % 30),
                ShortPeriods => (Some(start), start + 20),
                LongerPeriods => (Some(start), start + size / 20),
                _ => (Some(start), start + size),
            };
            let key = match self {
                EachWithASecondKey => format!("'K', 'K{n}'"),
                HalfInSmallGroups if n % 2 == 1 => format!("'K{}'", n / 4),
                _ => "'K'".into(),
            };
            let (from, peer) = (from.map_or("'n/a'".into(), |it| it.to_string()), hash(3) % size);
            format!(
                ":r{n} :id {key} ; :from {from} ; :to {to} ; :stay :s{n} ; :peer :r{peer} . :s{n} :start {from} ; :end {to} .\n"
            )
        };
        turtle(&format!("@prefix : <x:> . {}", String::from_iter(numbers.map(record)).trim_end()))
    }

    /// Of a first run with half of the records, a night with the rest but one, and a night with that.
    fn work(self, rules: &RuleSet, size: u64) -> u64 {
        let (mut closure, mut total) = (StoredClosure::empty(8), Statistics::default());
        for night in [0..size / 2, size / 2..size - 1, size - 1..size] {
            let input = Mutex::new(Some(self.draw(night, size)));
            let note = |_, all: &[Statistics], _: &StoredClosure| all.iter().for_each(|it| total.add(it));
            closure = closure
                .extend(rules, 1, Tuning::default(), || Ok(input.lock().unwrap().take()), note)
                .unwrap();
        }
        total.work
    }
}

/// Checks the rule with this `body`, on all records but those for which it is a known issue.
fn check_body(body: &str, known_issues: &[Records]) {
    let text = format!(
        "@prefix : <x:> . @prefix math: <http://www.w3.org/2000/10/swap/math#> . {{ {} }} => {{ ?x = ?y }} .",
        body.replace(" < ", " math:lessThan ")
    );
    let files = [RuleFile::resolve("equality").unwrap(), vec![RuleFile { name: "own.n3".into(), text }]];
    let (rules, mut slow) = (RuleSet::parse(&files.concat()).unwrap(), Vec::new());
    for records in Records::ALL {
        agreed_closure(&rules, &records.draw(0..12, 12));
        if !known_issues.contains(&records) {
            // Trials have a fixed price, so it is the growth that tells.
            let [few, many] = SIZES.map(|size| records.work(&rules, size));
            slow.extend((many > (6 * few).max(400 * SIZES[1])).then_some((records, few, many)));
        }
    }
    assert!(slow.is_empty(), "{body}: {slow:?}");
}

fn check(tests: &str, known_issues: &[Records]) {
    check_body(&format!("?x :id ?k . ?y :id ?k . {tests}"), known_issues);
}

#[test]
fn tests_against_constants() {
    check("'A' < ?k", &[]);
    check("?x :from ?a . 3 < ?a", &[]);
    check("?x :from ?a . 3 < ?a . ?y :from ?c . 3 < ?c", &[]);
}

#[test]
fn tests_of_a_records_own_values() {
    check("?x :from ?a ; :to ?b . ?a < ?b", &[]);
    check("?y :from ?a ; :to ?b . ?a < ?b", &[]);
    check(&format!("{PERIODS} ?a < ?b . ?c < ?d"), &[]);
}

#[test]
fn tests_of_a_linked_nodes_own_values() {
    check("?x :stay [ :start ?a ; :end ?b ] . ?a < ?b", &[]);
    check("?x :peer [ :from ?a ; :to ?b ] . ?a < ?b", &[]);
    check(&format!("{LINKED_PERIODS} ?a < ?b . ?c < ?d"), &[]);
}

#[test]
fn one_test_between_the_records() {
    for test in ["<", "math:notGreaterThan", "math:notEqualTo", "<urn:tessera:differentValue>"] {
        check(&format!("?x :from ?a . ?y :from ?c . ?a {test} ?c"), &[]);
    }
    check("?x :to ?b . ?y :from ?c . ?b < ?c", &[]);
}

#[test]
fn several_tests_between_the_records() {
    check(&format!("{PERIODS} ?a < ?d . ?c < ?b"), &[]);
    check("?x :from ?a . ?y :from ?c ; :to ?d . ?c < ?a . ?a < ?d", &[]);
    check(&format!("{PERIODS} ?a < ?b . ?c < ?d . ?a < ?c"), &[]);
    let by_value = "?x :id ?k ; :from ?a . ?y :id ?l ; :from ?c . ?k math:equalTo ?l . ?a < ?c";
    check_body(by_value, &[HalfHaveNoStart, EachWithASecondKey]);
}

#[test]
fn tests_between_linked_nodes() {
    check("?x :stay [ :start ?a ] . ?y :stay [ :start ?c ] . ?a < ?c", &[]);
    check(&format!("{LINKED_PERIODS} ?a < ?d . ?c < ?b"), &[HalfEndFirst, EachWithASecondKey]);
}
