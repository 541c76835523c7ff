//! What a change is found to be able to reach includes all that it does change, under random rules of every kind.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tessera_conformance::engine::{Checkpoint, Setting};
use tessera_conformance::{Case, check_cases, chunk, naive};
use tessera_query::sparql::Update;
use tessera_query::{Footprint, Influence, View};
use tessera_reference::Form;

fn footprint(line: &str) -> Footprint {
    let terms = naive::terms(line).into_iter().enumerate();
    let terms =
        terms.map(|(at, term)| if term.starts_with("_:") { format!("?v{at} ") } else { format!("{term} ") });
    let (text, dataset) =
        (&format!("INSERT {{}} WHERE {{ {} }}", String::from_iter(terms)), &Default::default());
    let update = Update { text, base_iri: None, view: View::Expanded, dataset, deletes_only_unnamed: false };
    update.outline().unwrap().reads.unwrap()
}

/// Adds and deletes a few triples. Returns how many other facts are found to be out of their reach.
fn check(case: &Case) -> Result<usize, String> {
    let (mut random, rules) = (fastrand::Rng::with_seed(case.seed), case.rule_set());
    let mut triples = Vec::from_iter(BTreeSet::from_iter(case.triples()));
    random.shuffle(&mut triples);
    let changed = triples.split_off(triples.len().saturating_sub(random.usize(1..4)));
    let (deleted, added) = changed.split_at(random.usize(..=changed.len()));
    let [before, after] = [deleted, added].map(|own| [&triples[..], own].concat());
    let lines = [&before, &after].map(|triples| {
        let case = Case { increments: vec![triples.clone()], ..case.clone() };
        BTreeSet::from_iter(case.closure().sorted_lines(Form::Expanded))
    });
    let closure = Setting::usual(1).finish(&rules, &Checkpoint::empty(2), &[vec![chunk(&before)]])?.closure();
    let mut influence = Influence::new(&closure, &rules).unwrap();
    for two in changed.chunks(2) {
        influence.note(&closure, &Vec::from_iter(two.chunks(1).map(chunk))).unwrap();
    }
    let mut is_unreached = |line: &&String| !influence.may_reach(&closure, &footprint(line)).unwrap();
    match lines[0].symmetric_difference(&lines[1]).take(40).find(&mut is_unreached) {
        Some(line) => Err(format!("deleting {deleted:?} and adding {added:?} changes {line}")),
        None => Ok(lines[0].iter().take(5).filter(is_unreached).count()),
    }
}

#[test]
fn every_fact_that_changes_is_within_reach() {
    let kinds: [fn(u64) -> Case; 7] = [
        Case::random,
        |seed| Case::random(seed).with_helpers(),
        |seed| Case::random(seed).with_value_tests(),
        Case::random_owl,
        Case::random_stratified,
        Case::random_cliques,
        Case::random_literal_predicates,
    ];
    let unreached = AtomicUsize::new(0);
    for draw in kinds {
        check_cases(draw, 0..60, |case| check(case).map(|count| _ = unreached.fetch_add(count, Relaxed)));
    }
    assert!(unreached.into_inner() > 200, "it gives up too often for this test to mean much");
}
