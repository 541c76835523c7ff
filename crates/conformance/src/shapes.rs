//! Cases for the rules that the engine recognises by their shape, in situations that are too rare among the other cases.

use fastrand::Rng;
use tessera_rules::SAME_AS;

use crate::{Case, Triple};

const PREFIXES: &str = "@prefix : <a:> . @prefix helper: <urn:tessera:helper:> . \
    @prefix log: <http://www.w3.org/2000/10/swap/log#> . @prefix tessera: <urn:tessera:> .";

/// Rules of each shape, whose predicates the data names.
const SHAPED: [&str; 7] = [
    "{ ?c :key ?p . ?x ?p ?k . ?y ?p ?k } => { ?x = ?y }",
    "{ ?c :single ?p . ?u ?p ?x . ?u ?p ?y . ?x log:notEqualTo ?y . ?y a tessera:Resource } => { ?x = ?y }",
    "{ ?c :one ?p . ?u :in ?c . ?u ?p ?x . ?x :in ?d . ?u ?p ?y . ?y :in ?d . ?c :of ?d } => { ?x = ?y }",
    "{ ?c :symmetric ?p . ?x ?p ?y } => { ?y ?p ?x }",
    "{ ?c :transitive ?p . ?x ?p ?y . ?y ?p ?z } => { ?x ?p ?z }",
    "{ ?c :equates ?p . ?x ?p ?y } => { ?x = ?y }",
    "{ ?c :passes ?p . ?x :in ?y . ?y ?p ?z } => { ?x :in ?z }",
];
const KINDS: [&str; 7] = ["key", "single", "one", "symmetric", "transitive", "equates", "passes"];

impl Case {
    /// Literals stand where the rules take predicates from. As predicates, their ids are those of helper relations.
    pub fn random_literal_predicates(seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        let mut rules = Vec::from_iter(SHAPED.into_iter().filter(|_| rng.u8(..4) > 0).map(String::from));
        rules.push("{ ?x :to ?y . ?z :is :any } => { ?x (helper:a ?z) ?y }".into());
        rules.push("{ ?x :renamed ?y } => { ?x = ?y }".into());
        rules.push("{ ?z :is :any . ?x (helper:a ?z) ?y } => { ?y :from ?x }".into());
        let written = if rng.u8(..3) == 0 { 12 } else { 0 };
        rules.extend((0..written).map(|n| format!("{{ ?c \"{n}\" ?p . ?x ?p ?y }} => {{ ?x :leak ?y }}")));
        let mut schema = Vec::new();
        for kind in KINDS.into_iter().filter(|_| rng.u8(..4) > 0) {
            schema.extend((0..8).map(|n| [name("c"), name(kind), format!("\"{n}\"")]));
        }
        // A literal has the id of a helper predicate whose argument is numbered four times as late.
        let mut data = Vec::from_iter((0..140).map(|n| [name(format!("z{n}")), name("is"), name("any")]));
        for n in 0..3 {
            let [x, y] = ["x", "y"].map(|letter| name(format!("{letter}{n}")));
            let other = name(format!("y{}", rng.u8(..4)));
            data.extend([[x.clone(), name("to"), y.clone()], [x.clone(), y.clone(), other.clone()]]);
            data.push([y, name(["renamed", "renamed", "in"][rng.usize(..3)]), other]);
        }
        Self { seed, rules: with_equality(rules), increments: vec![schema, data] }
    }

    /// Predicates are symmetric, transitive, keys and reasons for equality at once, and some become so only by a rule.
    pub fn random_cliques(seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        let more = [
            "{ ?x :p ?y . ?y :in :n0 } => { ?x = ?y }",
            "{ ?x :p ?y } => { ?x :q ?y }",
            "{ ?x :q ?y . ?y :in ?z } => { ?z :p ?x }",
            "{ :n1 :p :n2 } => { :c :symmetric :q . :c :transitive :q }",
            "{ :n2 :q :n3 } => { :c :equates :p . :c :one :q }",
            "{ ?x :p ?y . ?y :p ?z } => { ?x :p ?z }",
        ];
        let mut rules = Vec::from_iter(SHAPED.into_iter().filter(|_| rng.u8(..8) > 0).map(String::from));
        rules.extend(more.into_iter().filter(|_| rng.u8(..3) == 0).map(String::from));
        let mut triples: Vec<Triple> = vec![[name("n0"), name("of"), name("n1")]];
        for (kind, predicate) in KINDS.into_iter().flat_map(|kind| [(kind, "p"), (kind, "q")]) {
            let share = if matches!(kind, "symmetric" | "transitive") { 0.8 } else { 0.15 };
            triples.extend((rng.f64() < share).then(|| [name("n0"), name(kind), name(predicate)]));
        }
        let same = [name("q"), SAME_AS.into(), if rng.bool() { name("p") } else { SAME_AS.into() }];
        triples.extend((rng.u8(..8) == 0).then_some(same));
        for _ in 0..rng.usize(4..20) {
            let predicate = ["p", "p", "q", "in"][rng.usize(..4)];
            let objects = if predicate == "in" { 3 } else { 12 };
            let object =
                if rng.u8(..12) == 0 { "\"a\"".into() } else { name(format!("n{}", rng.u8(..objects))) };
            triples.push([name(format!("n{}", rng.u8(..12))), name(predicate), object]);
        }
        Self { seed, rules: with_equality(rules), increments: spread(triples, &mut rng) }
    }

    /// Rules ask for two different values, among equal, malformed and unknown ones. Some only seem to treat the two alike.
    pub fn random_different_values(seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        let rules = [
            ("?x :p ?a, ?b", "?x :both :n0"),
            ("?c :single ?p . ?x ?p ?a, ?b", "?x :in ?c"),
            ("?c :one ?p . ?x :in ?c ; ?p ?a, ?b", "?x :twice ?p"),
            (
                "?c :one ?p ; :of ?d . ?x ?p ?a, ?b . ?a tessera:inDatatype ?d . ?b tessera:inDatatype ?d",
                "?x :in ?c",
            ),
            (":n1 :q ?a, ?b", ":n1 = :n2"),
            ("?x :q ?a, ?b . ?x :in ?y", "?x = ?y"),
            ("?x :p ?a, ?b . ?a tessera:inDatatype 'xsd:integer'", "?x :number :n0"),
            ("?x :p ?a ; :q ?b", "?x :mixed :n0"),
            ("?x :q ?a, ?b", "?x :p ?a"),
        ];
        let rule = |(body, head)| format!("{{ {body} . ?a tessera:differentValue ?b }} => {{ {head} }}");
        let rules = rules.into_iter().filter(|_| rng.bool()).map(rule).collect();
        let typed = |text, datatype| format!("\"{text}\"^^<http://www.w3.org/2001/XMLSchema#{datatype}>");
        let numbers = ["x", "1", "01", "2"].map(|text| typed(text, "integer"));
        let values = [&numbers[..], &[typed("1", "unknown"), "\"a\"".into(), name("n1")]].concat();
        let mut triples = vec![[name("n0"), name("of"), "\"xsd:integer\"".into()]];
        triples.extend(
            [("single", "p"), ("one", "p"), ("one", "q")].map(|(kind, it)| ["n0", kind, it].map(name)),
        );
        for _ in 0..rng.usize(6..30) {
            let [subject, other] = [6, 2].map(|count| name(format!("n{}", rng.u8(..count))));
            triples.push(match rng.u8(..12) {
                0 => [subject, SAME_AS.into(), other],
                1..4 => [subject, name("in"), other],
                it => [subject, name(["p", "q"][it as usize % 2]), values[rng.usize(..values.len())].clone()],
            });
        }
        Self { seed, rules: with_equality(rules), increments: spread(triples, &mut rng) }
    }
}

/// The `triples` in a few increments.
fn spread(triples: Vec<Triple>, rng: &mut Rng) -> Vec<Vec<Triple>> {
    let mut increments = vec![Vec::new(); rng.usize(1..=4)];
    for triple in triples {
        let increment = rng.usize(..increments.len());
        increments[increment].push(triple);
    }
    increments
}

fn name(local: impl std::fmt::Display) -> String {
    format!("<a:{local}>")
}

fn with_equality(rules: Vec<String>) -> Vec<String> {
    rules.iter().map(|rule| format!("{PREFIXES} {rule} .")).chain(["equality".into()]).collect()
}
