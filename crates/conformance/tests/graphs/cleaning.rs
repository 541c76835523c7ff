//! A closure that is cleaned for a purge has no term that a rebuild would lack, and the nights after it go on as before.

use std::collections::BTreeSet;
use std::sync::Arc;

use fastrand::Rng;
use tessera_conformance::engine::{Checkpoint, Setting};
use tessera_conformance::history::{History, union};
use tessera_conformance::{Case, check_cases};
use tessera_rdf::{ChunkBuilder, Kind};
use tessera_rules::RuleSet;
use tessera_store::{HOLE, Id, Segment, Usage};

use super::common::{check, cramped, workers};
use super::{dataset, run_night};

fn clean(closure: &mut Checkpoint, rules: &RuleSet, memory_bytes: u64) {
    let (partitions, scratch) = (&mut closure.partitions, std::env::temp_dir());
    let columns = BTreeSet::from_iter(partitions.iter().flat_map(|it| it.columns()));
    let (mut usage, constants) =
        (Usage::new(partitions.len()), tessera_engine::constants(rules, partitions.len()));
    for partition in &*partitions {
        partition.note_usage(&columns, |ids| _ = usage.note(ids));
        usage.note(&Vec::from_iter(partition.ids(&constants).into_iter().flatten()));
    }
    while partitions.iter().filter(|it| it.note_columns(&columns, &mut usage)).count() > 0 {}
    for partition in partitions {
        let mut file = Vec::new();
        partition.cleaned(&usage, &columns, (memory_bytes, &scratch)).write_to(&mut file).unwrap();
        partition.segments = vec![Arc::new(Segment::from_bytes(&file, &scratch).unwrap())];
    }
    closure.header.range_indexes.clear();
}

/// The label of a tuple has only numbers.
fn terms(closure: &Checkpoint) -> BTreeSet<String> {
    let mut terms = BTreeSet::new();
    for partition in &closure.partitions {
        let ids =
            Vec::from_iter((0..partition.term_count()).map(|it| Id::new(Kind::Iri, partition.index, it)));
        partition.texts(&ids, |_, text| {
            terms.extend(
                (text != HOLE && !text.starts_with(b"_: ")).then(|| String::from_utf8(text.into()).unwrap()),
            );
        });
    }
    terms
}

fn check_purges(case: &Case) -> Result<(), String> {
    let (rules, mut rng) = (case.rule_set(), Rng::with_seed(!case.seed));
    let (mut history, mut closure) =
        (History::new(case.triples(), case.seed), Checkpoint::empty(rng.usize(1..6)));
    for night in 0..7 {
        match night % 3 {
            0 => _ = history.add_all(),
            _ if rng.bool() => _ = history.delete_some(),
            _ => history.flip_some(60),
        }
        let draw = |rng: &mut Rng| cramped(case, workers(rng), rng);
        let setting = run_night(&rules, &mut closure, vec![history.changeset()], draw, &mut rng)?;
        if night % 3 > 0 {
            clean(&mut closure, &rules, [0, u64::MAX][rng.usize(..2)]);
            let mut rows = ChunkBuilder::default();
            for (graph, triple) in history.replay() {
                let graph = graph.as_deref().map(str::as_bytes);
                rows.push(tessera_rdf::Action::Add, graph, triple.each_ref().map(String::as_bytes));
            }
            let empty = Checkpoint::empty(closure.partitions.len());
            let rebuilt = Setting::usual(1).finish(&rules, &empty, &[vec![rows.finish()]])?;
            let left = &terms(&closure) - &terms(&rebuilt);
            left.is_empty().then_some(()).ok_or(format!("night {night}: {left:?} are left"))?;
        }
        assert_eq!(dataset(&closure), history.replay(), "night {night}");
        let asserted = Case { increments: vec![Vec::from_iter(union(&history.replay()))], ..case.clone() };
        check(&asserted, &setting, &closure).map_err(|error| format!("night {night}: {error}"))?;
    }
    Ok(())
}

#[test]
fn a_cleaned_closure_has_no_dead_term_and_goes_on() {
    check_cases(super::varied, 0..10, check_purges);
    check_cases(Case::random_cliques, 0..5, check_purges);
    check_cases(super::with_hubs, 0..2, check_purges);
    check_cases(Case::random_data_ranges, 0..4, check_purges);
}

/// An upper layer is rebuilt: it fails this with seed 18 of `Case::random_stratified`.
#[test]
fn so_has_one_with_tuples() {
    check_cases(Case::random_wide, 0..6, check_purges);
}
