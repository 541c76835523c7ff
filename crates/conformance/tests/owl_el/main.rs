//! `owl-el` against cases worked out by hand, and against a plain EL reasoner on random ontologies.

mod cases;
mod combined;
mod model;
mod ontology;

use std::collections::BTreeSet;

use cases::{ENTAILED, IGNORED, ROOTS};
use fastrand::Rng;
use tessera_conformance::engine::{Checkpoint, Setting};
use tessera_conformance::{agreed_closure, chunk, compare, naive, turtle};
use tessera_rdf::Chunk;
use tessera_reference::{Form, ReferenceClosure};
use tessera_rules::{RuleFile, RuleSet};

fn owl_el() -> RuleSet {
    RuleSet::parse(&RuleFile::resolve("owl-el").unwrap()).unwrap()
}

/// The subclass pairs, the edges and the contradictions between IRIs, by their local names.
fn pairs_and_edges(closure: &[String]) -> BTreeSet<String> {
    let is_shown = |[s, p, o]: &[&str; 3]| {
        let is_edge = p.starts_with("<x:") || p.ends_with("#topObjectProperty>") || p.ends_with(":violates>");
        s.starts_with('<') && o.starts_with('<') && (is_edge || p.ends_with("#subClassOf>"))
    };
    let local = |term: &str| term.trim_end_matches('>').rsplit([':', '#']).next().unwrap().to_owned();
    closure
        .iter()
        .map(|line| naive::terms(line))
        .filter(is_shown)
        .map(|fact| fact.map(local).join(" "))
        .collect()
}

fn by_reference(rules: &RuleSet, ontology: &Chunk) -> Vec<String> {
    ReferenceClosure::of(rules, [ontology]).sorted_lines(Form::Expanded)
}

#[test]
fn cases_worked_out_by_hand() {
    for (ontology, expected) in ENTAILED {
        let found = pairs_and_edges(&agreed_closure(&owl_el(), &turtle(ontology)));
        assert_eq!(Vec::from_iter(found).join(", "), *expected, "{ontology}");
    }
}

fn ignored(rules: &RuleSet, ontology: &str) -> String {
    let closure = Setting::usual(1).finish(rules, &Checkpoint::empty(2), &[vec![turtle(ontology)]]).unwrap();
    let ignored = closure.closure().ignored_constructs(rules).unwrap();
    Vec::from_iter(ignored.iter().map(|it| format!("{} {}", it.triples, it.construct))).join(", ")
}

#[test]
fn what_is_left_out_is_listed() {
    for (ontology, expected) in IGNORED {
        assert_eq!(ignored(&owl_el(), ontology), *expected, "{ontology}");
    }
}

fn roots(rules: &RuleSet, ontology: &str) -> String {
    let closure =
        Setting::usual(1).finish(rules, &Checkpoint::empty(2), &[vec![turtle(ontology)]]).unwrap().closure();
    let mut contradictions = closure.contradictions(None, 0).unwrap();
    closure.name_roots(&mut contradictions, rules, 10).unwrap();
    contradictions[0].roots.join(" ").replace("<x:", "").replace('>', "")
}

#[test]
fn the_roots_of_unsatisfiable_classes_are_named() {
    for (ontology, expected) in ROOTS {
        assert_eq!(roots(&owl_el(), ontology), *expected, "{ontology}");
    }
}

/// Whether `rules` show just what the random ontology of `seed` entails.
fn check_entailments(rules: &RuleSet, seed: u64) -> Result<(), String> {
    let (axioms, text) = ontology::with_text(seed);
    let ontology = turtle(&text);
    let mut found = pairs_and_edges(&by_reference(rules, &ontology));
    let Some((unsatisfiable, mut expected)) = model::entailments(&axioms) else {
        let is_noticed = found.iter().any(|fact| fact.ends_with("el-inconsistent"));
        return if is_noticed { Ok(()) } else { Err(format!("seed {seed} is inconsistent:\n{text}")) };
    };
    // An unsatisfiable class is below everything, so whatever else is shown of it is right.
    let signs = ["subClassOf Nothing", "violates el-unsatisfiable"];
    found.retain(|fact| signs.contains(&&fact[2..]) || !unsatisfiable.contains(&&fact[..1]));
    expected.extend(unsatisfiable.iter().flat_map(|class| signs.map(|sign| format!("{class} {sign}"))));
    // What is asserted stays, though it be `:A rdfs:subClassOf :A` or about owl:Thing.
    let asserted = pairs_and_edges(&by_reference(&RuleSet::default(), &ontology));
    let [expected, found] = [expected, found].map(|facts| Vec::from_iter(&facts - &asserted));
    compare(&format!("seed {seed}:\n{text}\n"), &expected, &found)
}

#[test]
fn random_ontologies_give_what_they_entail() {
    let rules = owl_el();
    (0..2000)
        .for_each(|seed| check_entailments(&rules, seed).unwrap_or_else(|difference| panic!("{difference}")));
}

#[test]
fn without_any_one_rule_some_case_fails() {
    let all = owl_el();
    let is_needed = |rule: usize| {
        let mut rules = all.clone();
        rules.rules.remove(rule);
        let differs = |&(ontology, expected): &(&str, &str)| {
            Vec::from_iter(pairs_and_edges(&by_reference(&rules, &turtle(ontology)))).join(", ") != expected
        };
        let lists_otherwise = |&(ontology, expected): &(&str, &str)| ignored(&rules, ontology) != expected;
        if all.rules[rule].name.ends_with("ignored") {
            return IGNORED.iter().any(lists_otherwise);
        }
        if all.rules[rule].name == "el-depends" {
            return ROOTS.iter().any(|&(ontology, expected)| roots(&rules, ontology) != expected);
        }
        ENTAILED.iter().any(differs) || (0..2000).any(|seed| check_entailments(&rules, seed).is_err())
    };
    let needless = Vec::from_iter(
        (0..all.rules.len()).filter(|&rule| !is_needed(rule)).map(|rule| (rule, &all.rules[rule].name)),
    );
    assert!(needless.is_empty(), "{needless:?}");
}

#[test]
fn the_engine_agrees_when_triples_arrive_in_any_order() {
    let rules = owl_el();
    for seed in 0..30 {
        let (ontology, mut rng) = (turtle(&ontology::with_text(seed).1), Rng::with_seed(seed));
        let as_text = |triple: [&[u8]; 3]| triple.map(|term| String::from_utf8_lossy(term).into_owned());
        let mut triples = Vec::from_iter(ontology.iter().map(as_text));
        rng.shuffle(&mut triples);
        let mut closure = Checkpoint::empty(rng.usize(1..=6));
        for increment in triples.chunks(triples.len().div_ceil(rng.usize(1..=3))) {
            let setting = Setting::cramped(rng.usize(1..=3), &mut rng);
            closure = setting.finish(&rules, &closure, &[vec![chunk(increment)]]).unwrap();
        }
        let found = closure.sorted_lines(tessera_query::Form::Expanded);
        compare(&format!("seed {seed}"), &by_reference(&rules, &ontology), &found).unwrap();
    }
}
