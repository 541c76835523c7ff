//! Searching labels: what counts as the same word, ids, and that the index finds what reading every label would.

use tessera_query::{Closure, View};

use crate::fixture::{LIMITS, Metered, ask, chunk};

const LABEL: &str = "<http://www.w3.org/2000/01/rdf-schema#label>";

/// `limit` is the number of the closest, or nothing.
fn found(closure: &Closure, view: View, columns: &str, words: &str, limit: &str) -> Vec<String> {
    let search = format!("?x <urn:tessera:search> ('{words}' ?l ?p ?rank {limit})");
    ask(closure, view, LIMITS, &format!("SELECT {columns} {{ {search} }} ORDER BY ?rank STRLEN(?l) ?l ?x"))
        .unwrap()
}

#[test]
fn case_accents_and_forms_make_no_difference() {
    let alike: [&[&str]; 6] = [
        &["Sjögren", "Sjo\u{308}gren", "SJÖGREN", "sjogren"],
        &["ﬁbrosis", "Fibrosis", "ｆｉｂｒｏｓｉｓ"],
        &["Gefäß", "GEFASS"],
        &["5 µm", "5\u{a0}μm"],
        &["ΟΔΟΣ", "οδός"],
        &["Guillain–Barré", "guillain-barre"],
    ];
    let text = String::from_iter(alike.concat().iter().map(|label| format!(":x {LABEL} '{label}' . ")));
    let closure = Metered::build(&[chunk(&text)], 3, 1000).reader();
    for spellings in alike {
        for words in spellings {
            assert_eq!(
                found(&closure, View::Expanded, "?rank", words, ""),
                vec!["0"; spellings.len()],
                "{words}"
            );
        }
    }
}

#[test]
fn a_thing_is_found_by_its_id() {
    let first = format!(
        ":OBI_0000655 {LABEL} 'blood specimen' . :namesake {LABEL} 'blood specimen' . :OBI_00006550 {LABEL} 'other' . \
         :p53 {LABEL} 'p53 protein' . :A {LABEL} 'insulin' ."
    );
    let shards = Metered::build(&[chunk(&first), chunk(":A owl:sameAs :P01308 .")], 3, 1000);
    let specimen = &["<http://e/OBI_0000655>\t-1"][..];
    let cases = [
        (View::Expanded, "OBI_0000655", specimen),
        (View::Asserted, "obi:0000655", specimen),
        (View::Expanded, "OBI_000065", &[]),
        (View::Expanded, "P53", &["<http://e/p53>\t1"]),
        (View::Canonical, "P01308", &["<http://e/A>\t-1"]),
        (View::Asserted, "P01308", &[]),
    ];
    for closure in [shards.reader(), shards.merged().reader()] {
        for (view, id, expected) in cases {
            for limit in ["", "5"] {
                assert_eq!(found(&closure, view, "?x ?rank", id, limit), expected, "{id}");
            }
        }
    }
}

#[test]
fn the_closest_are_the_first_of_all_labels_with_the_words() {
    let mut dice = fastrand::Rng::with_seed(4);
    let mut word = || String::from_iter((0..dice.usize(1..5)).map(|_| dice.char('a'..='m')));
    let labels =
        std::collections::BTreeSet::from_iter((0..30_000).map(|_| [word(), word(), word()].join(" ")));
    let triples = Vec::from_iter(labels.iter().map(|label| format!(":x {LABEL} '{label}' . ")));
    let nights =
        [0, 1, 2].map(|night| chunk(&String::from_iter(triples.iter().skip(night).step_by(3).cloned())));
    let shards = Metered::build(&nights, 2, 1000);
    let closures = [shards.reader(), shards.merged().reader()];
    for turn in 0..60 {
        let words = if turn % 3 == 0 { format!("{} {}", word(), word()) } else { word() };
        let all = found(&closures[0], View::Expanded, "?l", &words, "");
        let with_words = labels.iter().filter(|label| words.split(' ').all(|word| label.contains(word)));
        assert_eq!(all.len(), with_words.count(), "{words}");
        for closure in &closures {
            assert_eq!(
                found(closure, View::Expanded, "?l", &words, "20"),
                all[..all.len().min(20)],
                "{words}"
            );
        }
    }
}
