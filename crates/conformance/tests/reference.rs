//! The reference reasoner against the definition, and the random cases against being dull.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tessera_conformance::{Case, check_cases, check_random_cases, chunk, compare, naive};
use tessera_reference::{Form, Reasoner, ReferenceClosure};
use tessera_rules::{Rule, RuleSet, SAME_AS};

fn check_both_forms(case: &Case, expanded: &[String]) -> Result<(), String> {
    let closure = case.closure();
    compare("expanded", expanded, &closure.sorted_lines(Form::Expanded))?;
    let canonical = if case.rule_set().equality { &naive::canonical(expanded) } else { expanded };
    compare("canonical", canonical, &closure.sorted_lines(Form::Canonical))
}

#[test]
fn the_reference_equals_naive_evaluation() {
    let (tried, compared) = (AtomicUsize::new(0), AtomicUsize::new(0));
    check_random_cases(0..2000, |case| {
        tried.fetch_add(1, Relaxed);
        let case = &if case.seed % 8 == 0 { case.with_helpers() } else { case.clone() };
        let rules = case.rule_file().rules().unwrap();
        let Some(expanded) = naive::closure(&rules, &case.triples(), 200) else { return Ok(()) };
        compared.fetch_add(1, Relaxed);
        check_both_forms(case, &expanded)
    });
    assert!(compared.load(Relaxed) * 2 >= tried.load(Relaxed), "only {compared:?} cases were small enough");
}

#[test]
fn the_reference_equals_naive_evaluation_with_wide_helper_relations() {
    check_cases(Case::random_wide, 0..100, |case| {
        let rules = Vec::from_iter(case.rule_files().iter().flat_map(|file| file.rules().unwrap()));
        naive::closure(&rules, &case.triples(), 400)
            .map_or(Ok(()), |expanded| check_both_forms(case, &expanded))
    });
}

#[test]
fn the_reference_equals_naive_evaluation_with_tests_on_values() {
    let (passing, failing) = (AtomicUsize::new(0), AtomicUsize::new(0));
    check_random_cases(0..500, |plain| {
        let case = plain.with_value_tests();
        let mut rules = case.rule_file().rules().unwrap();
        let Some(expanded) = naive::closure(&rules, &case.triples(), 200) else { return Ok(()) };
        let differs_with = |rules: &[Rule]| {
            usize::from(naive::closure(rules, &case.triples(), 200).as_ref() != Some(&expanded))
        };
        passing.fetch_add(differs_with(&rules[..plain.rules.len()]), Relaxed);
        rules[plain.rules.len()..].iter_mut().for_each(|rule| rule.tests.clear());
        failing.fetch_add(differs_with(&rules), Relaxed);
        check_both_forms(&case, &expanded)
    });
    let counts = format!("a test that passes matters in {passing:?} cases, one that fails in {failing:?}");
    assert!(passing.into_inner() > 100 && failing.into_inner() > 100, "{counts}");
}

/// This reaches the cases whose cliques are too big for naive evaluation.
#[test]
fn rewriting_equals_applying_the_four_rules_of_equality() {
    check_random_cases(0..1000, |case| {
        // When nearly all terms are equal, the four rules take seconds.
        if case.closure().count(Form::Expanded) > 600 {
            return Ok(());
        }
        let as_written = RuleSet { rules: case.rule_file().rules().unwrap(), ..RuleSet::default() };
        let plain = ReferenceClosure::of(&as_written, [&chunk(&case.triples())]);
        check_both_forms(case, &plain.sorted_lines(Form::Expanded))
    });
}

#[test]
fn random_cases_derive_deeply_merge_late_and_rename_the_vocabulary() {
    let (mut deep, mut merging_late, mut renaming, mut collapsing) = (0, 0, 0, 0);
    for case in (0..1000).map(Case::random) {
        let (rules, triples) = (case.rule_set(), chunk(&case.triples()));
        let mut reasoner = Reasoner::new(&rules);
        reasoner.load(&triples);
        let mut rounds = 0;
        let closure = reasoner.close(|_| rounds += 1).unwrap();
        let members = |closure: &ReferenceClosure| {
            let mut lines = closure.sorted_lines(Form::Canonical);
            lines.retain(
                |line| matches!(naive::terms(line), [x, SAME_AS, y] if x != y && !y.starts_with('"')),
            );
            lines
        };
        let asserted = members(&ReferenceClosure::of(&RuleSet { rules: Vec::new(), ..rules }, [&triples]));
        let members = if rules.equality { members(&closure) } else { Vec::new() };
        deep += usize::from(rounds >= 4);
        merging_late += usize::from(members.len() > asserted.len());
        renaming += usize::from(members.iter().any(|line| line.matches("www.w3.org").count() > 1));
        collapsing += usize::from(members.len() * 2 > triples.terms.len());
    }
    let counts =
        format!("{deep} deep, {merging_late} merging late, {renaming} renaming, {collapsing} collapsing");
    assert!(deep > 400 && merging_late > 150 && renaming > 50 && collapsing < 200, "{counts}");
}

/// With any work for each pair of members this would not end.
#[test]
fn fifty_thousand_terms_that_share_a_key_are_one_clique() {
    let rules = RuleSet::parse(&tessera_rules::RuleFile::resolve("owl-horst").unwrap()).unwrap();
    let key = |member| [format!("<x:{member}>"), "<x:key>".into(), "\"1\"".into()];
    let mut triples: Vec<_> = (0..50_000).map(key).collect();
    let unique = "<http://www.w3.org/2002/07/owl#InverseFunctionalProperty>";
    triples.push(["<x:key>", "<http://www.w3.org/1999/02/22-rdf-syntax-ns#type>", unique].map(String::from));
    // The schema, the key, the canonical member's equality with itself, and the other members.
    assert_eq!(ReferenceClosure::of(&rules, [&chunk(&triples)]).count(Form::Canonical), 3 + 49_999);
}

/// The rules that are too costly for the reference are left out of these cases. Enough must remain, and fire.
#[test]
fn large_cases_have_bodies_of_every_length_that_match() {
    let (mut rules, mut fired) = (0, [0; 11]);
    for case in (0..36).map(Case::random_large) {
        let closure = case.closure().sorted_lines(Form::Expanded).concat();
        let set = case.rule_set();
        rules += set.rules.len();
        for rule in set.rules {
            let tessera_rules::Slot::Constant(own) = &rule.head[0][1] else { continue };
            fired[rule.body.len()] += usize::from(own.starts_with("<o:") && closure.contains(own));
        }
    }
    assert!(rules > 36 * 150 && fired[3..].iter().all(|&rules| rules >= 3), "{rules} rules, {fired:?}");
}
