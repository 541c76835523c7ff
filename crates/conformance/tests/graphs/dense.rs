//! Histories on a few terms, dense in what the other random cases seldom have: periods, prefixes and cliques that rest on keys.

use fastrand::Rng;
use tessera_conformance::{Case, check_cases};
use tessera_rules::SAME_AS;

use super::{check_history, check_nights};

const PREFIXES: &str = "@prefix : <d:> . @prefix math: <http://www.w3.org/2000/10/swap/math#> . \
    @prefix string: <http://www.w3.org/2000/10/swap/string#> .";

/// About half of the `rules`, equality, and so many triples of each predicate. `object` may give a literal for a predicate.
fn case(
    seed: u64,
    rules: &[&str],
    counts: &[(&str, usize)],
    object: fn(&str, &mut Rng) -> Option<String>,
) -> Case {
    let rng = &mut Rng::with_seed(seed);
    let mut rules =
        Vec::from_iter(rules.iter().filter(|_| rng.bool()).map(|it| format!("{PREFIXES} {it} .")));
    rules.push("equality".to_owned());
    let (nodes, mut triples) = (rng.usize(4..12), Vec::new());
    for &(predicate, count) in counts {
        for _ in 0..rng.usize(..=count) {
            let [subject, node] = [(); 2].map(|()| format!("<d:{}>", rng.usize(..nodes)));
            let name = if predicate == "=" { SAME_AS.to_owned() } else { format!("<d:{predicate}>") };
            triples.push([subject, name, object(predicate, rng).unwrap_or(node)]);
        }
    }
    for _ in 0..rng.usize(..3) {
        let [one, other] = [(); 2].map(|()| format!("<d:{}>", rng.choice(counts).unwrap().0));
        triples.push([one, SAME_AS.to_owned(), other]);
    }
    triples.push(["<d:0>", "<d:on>", "<d:1>"].map(String::from));
    Case { seed, rules, increments: vec![triples] }
}

/// About one seed in 500 has millions of matches, and then takes many minutes under the lowest limits.
fn periods(seed: u64) -> Case {
    let rules = [
        "{ ?x :from ?s ; :to ?e . ?y :from ?t ; :to ?f . ?s math:lessThan ?f . ?t math:lessThan ?e } => { ?x :meets ?y }",
        "{ ?x :on ?w ; :from ?s ; :to ?e . ?y :on ?w ; :at ?p . ?p math:notLessThan ?s ; math:notGreaterThan ?e } => { ?y :in ?x }",
        "{ ?x :on ?w ; :at ?p . ?y :on ?w ; :at ?q . ?p math:equalTo ?q } => { ?x = ?y }",
        "{ ?x :code ?c . ?y :prefix ?p . ?c string:startsWith ?p } => { ?x :on ?y }",
        "{ ?x :on ?w ; :code ?c . ?y :on ?w ; :code ?p . ?c string:startsWith ?p } => { ?x :in ?y }",
        "{ ?x :in ?y . ?y :to ?e } => { ?x :to ?e }",
        "{ ?x :meets ?y . ?x :code ?c } => { ?y :prefix ?c }",
    ];
    let counts = [("from", 10), ("to", 10), ("at", 8), ("on", 10), ("code", 8), ("prefix", 4), ("=", 2)];
    case(seed, &rules, &counts, |predicate, rng| {
        let number = rng.i64(-3..12) * [1, 1, 1, 1000, 1 << 40][rng.usize(..5)];
        let (text, datatype) = match (predicate, rng.u8(..10)) {
            ("on" | "=", _) => return None,
            ("code" | "prefix", kind) => {
                let text = String::from_iter("abcdéfghijkl".chars().take(rng.usize(..12)));
                return Some(format!("\"{text}{}\"", ["", "", "x"][kind as usize % 3]));
            }
            (_, 0) => (format!("{number}.5"), "decimal"),
            (_, 1) => (format!("{number}e0"), "double"),
            (_, 2) => (format!("2020-01-1{}", rng.u8(..10)), "date"),
            _ => (number.to_string(), "integer"),
        };
        Some(format!("\"{text}\"^^<http://www.w3.org/2001/XMLSchema#{datatype}>"))
    })
}

fn keyed_cliques(seed: u64) -> Case {
    let rules = [
        "{ ?x :next ?y , ?z } => { ?y = ?z }",
        "{ ?x :key ?k . ?y :key ?k } => { ?x = ?y }",
        "{ ?x :mark ?k . ?x :to ?y } => { ?y :mark ?k }",
        "{ ?x :mark ?k . ?x :on ?y } => { ?y :key ?k }",
        "{ ?x :to ?y . ?y :on ?z } => { ?x :on ?z }",
        "{ ?x :on ?y } => { ?y :on ?x }",
        "{ ?x :mark ?k . ?y :mark ?k ; :on ?x } => { ?x :next ?y }",
        "{ ?x :to ?x } => { ?x :mark :loop }",
        "{ ?x :key ?k ; :on ?y } => { ?y :to ?x }",
    ];
    let counts = [("next", 5), ("key", 4), ("mark", 4), ("to", 9), ("on", 6), ("=", 2)];
    case(seed, &rules, &counts, |_, _| None)
}

/// Asserted links and keys hold a part of each clique together, and the clique's own triples give reasons for the rest.
pub fn partly_asserted_cliques(seed: u64) -> Case {
    let rules = [
        "{ ?p :is :inverse . ?x ?p ?k . ?y ?p ?k } => { ?x = ?y }",
        "{ ?p :is :functional . ?x ?p ?y , ?z } => { ?y = ?z }",
        "{ ?p :under ?q . ?x ?p ?y } => { ?x ?q ?y }",
        "{ ?x :key ?k . ?y :key ?k } => { ?x = ?y }",
        "{ ?x :match ?y } => { ?y = ?x }",
        "{ ?x :on ?y ; :mark ?z } => { ?y :key ?z }",
        "{ ?x :on ?y ; :mark ?y } => { ?x = ?y }",
        "{ ?x :on ?y ; :key ?z } => { ?y :match ?z }",
        "{ ?x :mark ?k . ?x :on ?y } => { ?y :mark ?k }",
        "{ ?x :on ?x } => { :key :is :inverse . :match :under :same }",
        "{ ?x :mark ?x } => { :next :is :functional }",
        "{ ?x = ?x } => { ?x :mark :clique }",
        "{ :0 :on ?x } => { ?x :next :1 }",
        "{ ?x :on ?y ; :mark ?z ; :key ?k } => { ?x (<urn:tessera:helper:all> ?y ?z) ?k } .
         { ?x (<urn:tessera:helper:all> ?y ?z) ?k } => { ?y :saw ?x . ?z :saw ?k }",
    ];
    let counts = [("next", 4), ("key", 5), ("match", 3), ("mark", 4), ("on", 6), ("=", 5)];
    let literal =
        |predicate: &str, rng: &mut Rng| (rng.u8(..8) == 0 && predicate != "on").then(|| "\"a\"".to_owned());
    let (mut case, mut rng) = (case(seed, &rules, &counts, literal), Rng::with_seed(!seed));
    // With the last rule, every clique is dissolved.
    case.rules.retain(|rule| !rule.contains("helper") || seed.is_multiple_of(4));
    case.rules.iter_mut().for_each(|rule| *rule = rule.replace(":same", SAME_AS));
    let schema = [
        ["<d:key>", "<d:is>", "<d:inverse>"],
        ["<d:next>", "<d:is>", "<d:functional>"],
        ["<d:match>", "<d:under>", SAME_AS],
        ["<d:next>", "<d:under>", "<d:match>"],
    ];
    case.increments[0].extend(schema.into_iter().filter(|_| rng.bool()).map(|it| it.map(String::from)));
    case
}

/// Each night after the first takes away some triples, and brings others back.
pub fn check_flips(case: &Case) -> Result<(), String> {
    check_nights(
        case,
        8,
        |history, night, _| if night == 0 { _ = history.add_all() } else { history.flip_some(12) },
    )
}

#[test]
fn only_what_is_asserted_keeps_a_member_in_its_clique() {
    check_cases(partly_asserted_cliques, 0..40, check_flips);
}

#[test]
fn range_indexes_follow_a_history() {
    check_cases(periods, 0..30, check_history);
}

#[test]
fn cliques_that_rest_on_keys_follow_a_history() {
    check_cases(keyed_cliques, 0..40, check_history);
}
