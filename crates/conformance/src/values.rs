//! Adds tests on values to random cases.

use fastrand::Rng;
use tessera_rules::{BuiltIn, SAME_AS};

use crate::Case;

const XSD: &str = "http://www.w3.org/2001/XMLSchema#";
const STRINGS: [&str; 6] = ["\"a\"", "\"ab\"", "\"b\"", "\"a\"@en", "\"^a\"", "\"1\""];
const TYPED: [(&str, &str); 8] = [
    ("1", "integer"),
    ("01", "integer"),
    ("2", "integer"),
    ("10", "integer"),
    ("1.0", "decimal"),
    ("1.5e0", "double"),
    ("one", "integer"),
    ("2020-01-01", "date"),
];

/// Bodies and heads in which `?v` and `?w` are tested. `P`, `Q` and `R` stand for predicates. Some have a shape that a
/// planner may recognise and must not apply without the test.
const RULES: [(&str, &str); 9] = [
    ("?x P ?v . ?x P ?w", "?x R ?v"),
    ("?x P ?v . ?x Q ?w", "?x R ?w"),
    ("?x P ?v . ?y Q ?w", "?x R ?y"),
    ("?x P ?v . ?x Q ?y . ?y P ?w", "?y P ?v"),
    ("?x ?p ?v . ?y ?p ?w . ?x Q ?y", "?y R ?x . ?x ?p ?w"),
    ("?x P ?v . ?y P ?v . ?y Q ?w", "?x = ?y"),
    ("?x P ?v . ?y P ?v", "?x = ?y"),
    ("?x P ?y . ?y P ?v", "?x P ?v"),
    ("?x P ?v", "?x R ?x"),
];

impl Case {
    /// This case, with literals on some of its subjects and with rules that test them.
    #[must_use]
    pub fn with_value_tests(&self) -> Self {
        let (mut case, rng) = (self.clone(), &mut Rng::with_seed(self.seed));
        let mut triples = self.triples();
        triples.push(["<v:s>", "<v:p>", "<v:o>"].map(String::from));
        let mut predicates = vec!["<v:p>".to_owned()];
        predicates.extend((0..2).map(|_| triples[rng.usize(..triples.len())][1].clone()));
        predicates.retain(|predicate| predicate != SAME_AS);
        let predicate = |rng: &mut Rng| predicates[rng.usize(..predicates.len())].clone();
        for _ in 0..rng.usize(4..16) {
            let [subject, other] = [(); 2].map(|()| triples[rng.usize(..triples.len())][0].clone());
            let object = if rng.u8(..4) == 0 { other } else { literal(rng) };
            let increment = rng.usize(..case.increments.len());
            case.increments[increment].push([subject, predicate(rng), object]);
        }
        for _ in 0..rng.usize(1..=3) {
            let (body, head) = RULES[rng.usize(..RULES.len())];
            let tests = String::from_iter((0..[1, 1, 1, 2][rng.usize(..4)]).map(|_| test(body, rng)));
            let [p, q, r] = [(); 3].map(|()| predicate(rng));
            let rule = format!("{{ {body}{tests} }} => {{ {head} }} .");
            let words = rule.split(' ').map(|word| match word {
                "P" => &p,
                "Q" => &q,
                "R" => &r,
                other => other,
            });
            case.rules.push(Vec::from_iter(words).join(" "));
        }
        // For an index by a term and by values.
        let body = format!("?x <v:p> ?v ; {0} ?z . ?y <v:p> ?w ; {0} ?z", predicate(rng));
        let tests = String::from_iter((0..rng.usize(1..=2)).map(|_| test(&body, rng)));
        case.rules.insert(self.rules.len(), format!("{{ {body}{tests} }} => {{ ?x <v:pair> ?y }} ."));
        // For the stored indexes of ranges and of prefixes.
        let [end, group] = [(); 2].map(|()| predicate(rng));
        let group = |subject| {
            if self.seed.is_multiple_of(2) { format!("{subject} {group} ?z . ") } else { String::new() }
        };
        let [less, at_most, starts_with] =
            [BuiltIn::LessThan, BuiltIn::NotGreaterThan, BuiltIn::StartsWith].map(BuiltIn::iri);
        let tests = match rng.bool() {
            true => format!("?x {end} ?e . ?y {end} ?f . ?v <{at_most}> ?f . ?w <{less}> ?e"),
            false => format!("?v <{starts_with}> ?w"),
        };
        let body = format!("?x <v:p> ?v . ?y <v:p> ?w . {}{}{tests}", group("?x"), group("?y"));
        case.rules.insert(self.rules.len(), format!("{{ {body} }} => {{ ?x <v:meets> ?y }} ."));
        // Where nearly everything follows, that rule has so many matches that the reference would take hours.
        let mut reasoner = tessera_reference::Reasoner::new(&case.rule_set());
        reasoner.load(&crate::chunk(&case.triples()));
        if reasoner.costly_rules(1_000_000).contains(&true) {
            case.rules.remove(self.rules.len());
        }
        case
    }
}

/// A test to append to `body`. Now and then a side is a resource, or neither is a variable.
pub(crate) fn test(body: &str, rng: &mut Rng) -> String {
    let left = match rng.u8(..20) {
        0 => "?x".to_owned(),
        1 => literal(rng),
        _ => "?v".to_owned(),
    };
    let right = if body.contains("?w") && rng.u8(..4) > 0 { "?w".to_owned() } else { literal(rng) };
    let [left, right] = if rng.u8(..4) == 0 { [right, left] } else { [left, right] };
    format!(" . {left} <{}> {right}", BuiltIn::STANDARD[rng.usize(..BuiltIn::STANDARD.len())].iri())
}

pub(crate) fn literal(rng: &mut Rng) -> String {
    match TYPED.get(rng.usize(..TYPED.len() + 4)) {
        Some((text, datatype)) => format!("\"{text}\"^^<{XSD}{datatype}>"),
        None => STRINGS[rng.usize(..STRINGS.len())].to_owned(),
    }
}
