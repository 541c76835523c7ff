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
    let alike: [&[&str]; 11] = [
        &["Sjögren", "Sjo\u{308}gren", "SJÖGREN", "sjogren"],
        &["ﬁbrosis", "Fibrosis", "ｆｉｂｒｏｓｉｓ"],
        &["Gefäß", "GEFASS"],
        &["5 µm", "5\u{a0}μm"],
        &["ΟΔΟΣ", "οδός"],
        &["Guillain–Barré", "guillain-barre"],
        &["Ħamrun", "hamrun"],
        &["\u{642}\u{64e}\u{644}\u{652}\u{628}", "\u{642}\u{644}\u{628}"],
        &["\u{5db}\u{5bc}\u{5b8}\u{5d1}\u{5b5}\u{5d3}", "\u{5db}\u{5d1}\u{5d3}"],
        // The mark that voices a kana makes another word.
        &["がん"],
        &["かん"],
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
    let labels = std::collections::BTreeSet::from_iter(
        (0..30_000).map(|n| [word(), word(), word()].join([" ", "_", "-"][n % 3])),
    );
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

#[test]
fn a_thing_is_found_by_its_id_whatever_its_size_graph_or_kind_of_iri() {
    let things = [
        ("GO:1", "urn:miriam:GO:1"),
        ("GO:2", "GO:2"),
        ("CHEBI:3", "http://e/search?id=CHEBI:3"),
        ("10.1000/xy182", "https://doi.org/10.1000/xy182"),
        ("44", "urn:isbn:44"),
        ("HUB:5", "http://e/HUB_5"),
        ("HUB:6", "http://e/HUB_6"),
        ("HUB:7", "http://e/HUB_7"),
    ];
    let mut text =
        format!("<urn:ALGO:1> {LABEL} 'other' . :xy182 {LABEL} 'other' . :sample_44 {LABEL} 'other' . ");
    for (n, (_, iri)) in things.iter().enumerate() {
        let name = "name".repeat(n + 1);
        text += &format!("<{iri}> {LABEL} '{name}' . ");
        text += &format!(":g {{ <{iri}> <http://www.w3.org/2004/02/skos/core#prefLabel> 'own {name}' }} ");
        text.extend((0..300).filter(|_| iri.contains("HUB")).map(|k| format!("<{iri}> :member :m{k} . ")));
    }
    let closure = Metered::build(&[chunk(&text)], 7, 100).reader();
    assert_eq!(closure.layout().hub_subjects.len(), 3);
    for (id, iri) in things {
        let search = format!("?x <urn:tessera:search> '{id}'");
        for form in ["{ # }", "FROM :g { # }", "{ GRAPH :g { # } }", "{ GRAPH ?g { # } }"] {
            let query = format!("SELECT ?x {}", form.replace('#', &search));
            assert_eq!(
                ask(&closure, View::Expanded, LIMITS, &query).unwrap(),
                [format!("<{iri}>")],
                "{query}"
            );
        }
    }
}

#[test]
fn common_values_that_are_no_labels_take_no_place_among_the_closest() {
    let mut text = String::from_iter((0..5).map(|n| format!(":x{n} {LABEL} 'frozen tissue {n}' . ")));
    text.extend((0..200).map(|n| format!(":s{n} :status 'frozen' . :t{n} {LABEL} 'frozen cell' . ")));
    let closure = Metered::build(&[chunk(&text)], 3, 100).reader();
    assert_eq!(closure.layout().hubs.len(), 2);
    for view in [View::Expanded, View::Canonical, View::Asserted] {
        let all = found(&closure, view, "DISTINCT ?l", "frozen", "");
        assert_eq!(all.len(), 6);
        for count in 1..=6 {
            assert_eq!(found(&closure, view, "DISTINCT ?l", "frozen", &count.to_string()), all[..count]);
        }
    }
}

#[test]
fn the_closest_have_a_phrase_whatever_joins_its_words() {
    let mut dice = fastrand::Rng::with_seed(1);
    let mut word = || String::from_iter((0..dice.usize(4..8)).map(|_| dice.char('a'..='z')));
    let phrases = Vec::from_iter((0..20_000).map(|_| [word(), word()]));
    let label = |n: usize| phrases[n].join([" ", "_", "-", "__"][n % 4]);
    let text = String::from_iter((0..phrases.len()).map(|n| format!(":x{n} {LABEL} '{}' . ", label(n))));
    let closure = Metered::build(&[chunk(&text)], 1, 1000).reader();
    for (n, words) in phrases.iter().enumerate().take(40) {
        let closest = found(&closure, View::Expanded, "?l", &words.join(" "), "1");
        assert_eq!(closest, [format!("\"{}\"", label(n))]);
    }
}
