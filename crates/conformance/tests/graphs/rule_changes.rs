//! Histories in which the rules change too.

use std::ops::Range;

use fastrand::Rng;
use tessera_conformance::engine::{Checkpoint, Setting};
use tessera_conformance::history::{History, union};
use tessera_conformance::{Case, check_cases};
use tessera_engine::Header;
use tessera_reference::Form;
use tessera_rules::RuleSet;

use super::common::for_many_matches;
use super::{
    check, cramped, dataset, in_portions, run_night, take_a_few_steps, tangled, under_owl_el_and_owl_rl,
    upper, varied, workers,
};

/// Some of the case's rules, which differ from the `last` ones in a few. Now and then their order changes, and with it the
/// numbers of their relations.
fn next_rules(case: &Case, last: &[String], rng: &mut Rng) -> Vec<String> {
    let (mut rules, count) = (last.to_vec(), rng.usize(..4));
    for rule in rng.choose_multiple(&case.rules, count) {
        match rules.iter().position(|it| it == rule) {
            // Most built-in sets bring equality, which takes a rebuild.
            Some(_) if !rule.contains('{') && rng.u8(..4) > 0 => {}
            Some(position) => _ = rules.remove(position),
            None => rules.insert(rng.usize(..=rules.len()), rule.clone()),
        }
    }
    let next = Case { rules, ..case.clone() };
    if RuleSet::parse(&next.rule_files()).is_ok() { next.rules } else { last.to_vec() }
}

/// Each night changes the rules, and most change the data too. A night may lose its workers after any round, and may have a
/// second changeset. It must not need a rebuild unless equality has come or gone.
fn check_changing_rules(case: &Case) -> Result<(), String> {
    let (mut rng, mut history) = (Rng::with_seed(!case.seed), History::new(case.triples(), case.seed));
    let (mut closure, mut now) = (Checkpoint::empty(rng.usize(1..6)), case.clone());
    history.add_all();
    for night in 0..7 {
        let earlier = now.rule_set();
        now.rules = next_rules(case, &now.rules, &mut rng);
        let rules = now.rule_set();
        closure = closure.leaving(earlier.clone());
        if night == 0 || !earlier.stores_like(&rules) {
            assert!(night == 0 || cramped(case, 1, &mut rng).run(&rules, &closure, &[]).is_err());
            (closure.header, closure.earlier_rules) = (Header::empty(closure.partitions.len()), None);
        }
        let changesets = Vec::from_iter((0..rng.usize(usize::from(night == 0)..3)).flat_map(|_| {
            take_a_few_steps(&mut history, 7, &mut rng);
            in_portions(history.changeset(), rng.u64(..))
        }));
        // Without one of the rules of equality, the others are plain rules, which write out all that cliques stood for.
        // A few nights would then take an exchange for each of millions of matches. A trial with the usual limits finds those.
        let swells = !rules.equality && case.closure().count(Form::Expanded) > 2500 && {
            let mut trial = Setting::usual(1);
            trial.tuning.deletion_work_max = f64::INFINITY;
            let rounds = trial.run_changesets(&rules, &closure, &changesets)?;
            let matches = rounds.iter().skip(1).map(|it| it.statistics.derived).sum::<u64>();
            matches > 1_000_000
        };
        let draw = |rng: &mut Rng| {
            let setting = cramped(case, workers(rng), rng);
            if swells { for_many_matches(setting) } else { setting }
        };
        let setting = run_night(&rules, &mut closure, changesets, draw, &mut rng)?;
        assert_eq!(dataset(&closure), history.replay(), "night {night}");
        now.increments = vec![Vec::from_iter(union(&history.replay()))];
        check(&now, &setting, &closure)
            .map_err(|error| format!("night {night}, {:#?}: {error}", now.rules))?;
    }
    Ok(())
}

fn check_the_lower_layer(seeds: Range<u64>) {
    const KINDS: &[fn(u64) -> Case] = &[
        varied,
        varied,
        tangled,
        tangled,
        Case::random_wide,
        Case::random_cliques,
        Case::random_different_values,
    ];
    check_cases(|seed| KINDS[seed as usize % KINDS.len()](seed), seeds, check_changing_rules);
}

fn check_the_upper_layer(seeds: Range<u64>) {
    const KINDS: &[fn(u64) -> Case] = &[
        Case::random_stratified,
        Case::random_stratified,
        upper::seldom_stratified,
        upper::tangled_above,
        upper::with_shared_conclusions,
        upper::grouped_by_value,
        upper::with_named_nodes,
    ];
    check_cases(|seed| KINDS[seed as usize % KINDS.len()](seed), seeds, check_changing_rules);
}

#[test]
fn the_lower_layer_follows_its_rules() {
    check_the_lower_layer(0..70);
    check_cases(under_owl_el_and_owl_rl, 0..2, check_changing_rules);
}

/// In this history a removed rule derives a triple of a clique, which the input loses in the same night.
#[test]
fn a_lost_triple_that_a_removed_rule_derives_is_no_longer_asserted() {
    check_the_lower_layer(10_160..10_161);
}

#[test]
fn the_upper_layer_follows_its_rules() {
    check_the_upper_layer(0..70);
}

#[test]
#[ignore = "takes minutes"]
fn hundreds_more() {
    check_the_lower_layer(10_000..10_500);
    check_the_upper_layer(10_000..10_500);
}
