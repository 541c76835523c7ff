//! The real catalog, plans and coordinator, driven by a simulated cluster in an order that a seed decides.
//!
//! Nodes act on stale copies of the catalog. Commands arrive late, or never. Processes pause, and restart on
//! old or empty disks. Coordinators and attempts go on long after they were superseded. Runs are cancelled, some would never end,
//! and some are purges. Files have contents, so [`promises`] can tell a wrong closure from a right one without asking the catalog.
//!
//! `TESSERA_SEEDS=FROM..TO` chooses the seeds.

mod attempt;
mod datasets;
mod drafts;
mod folds;
mod leader;
mod ledger;
mod node;
mod outside;
mod planted;
mod promises;
mod purge;
mod world;

use std::ops::Range;

use planted::PLANTED;
pub use planted::planted;
use world::{Broken, Sim};

const STEPS_WITH_FAULTS: usize = 12_000;
const STEPS_TO_SETTLE_MAX: usize = 200_000;

/// Faults; then only a steady stream of batches, which must not keep runs from ending; then quiet.
fn simulate(mut sim: Sim) -> Result<u64, Broken> {
    (0..STEPS_WITH_FAULTS).try_for_each(|_| sim.step())?;

    sim.world.stop_faults();
    let version = sim.world.catalog().latest().version;
    sim.run_until("progress", STEPS_TO_SETTLE_MAX, |world| world.catalog().latest().version > version + 1)?;

    sim.world.stop_clients();
    sim.run_until("settling", STEPS_TO_SETTLE_MAX, promises::is_settled)?;
    Ok(version)
}

fn seeds() -> Range<u64> {
    let Ok(range) = std::env::var("TESSERA_SEEDS") else { return 0..150 };
    let (from, to) = range.split_once("..").expect("TESSERA_SEEDS is FROM..TO");
    from.parse().unwrap()..to.parse().unwrap()
}

#[test]
fn no_order_of_events_breaks_a_promise() {
    explore(|seed| Sim::new(seed, false));
}

#[test]
fn no_order_of_events_with_slowness_that_moves_breaks_a_promise() {
    fn new(seed: u64) -> Sim {
        let sim = Sim::with_drafts(seed, seed.is_multiple_of(4), false);
        let (turns_max, starting_turns) = [(1, 20), (40, 0)][seed as usize % 2];
        sim.world.state().starting_turns = starting_turns;
        sim.world.spawn(None, outside::relieve_in_turn(sim.world.clone(), turns_max));
        sim
    }
    explore(new);
    PLANTED.set("moves-without-a-budget");
    assert!((0..100).any(|seed| simulate(new(seed)).is_err_and(|it| it.promise == "progress")));
}

#[test]
fn no_order_of_events_with_purges_breaks_a_promise() {
    explore(|seed| Sim::new(seed, true));
}

#[test]
fn no_order_of_events_with_kept_changes_breaks_a_promise() {
    explore(|seed| {
        let sim = Sim::new(seed, seed % 2 == 0);
        sim.world.spawn(None, outside::keep_changes(sim.world.clone()));
        sim
    });
}

#[test]
fn no_order_of_events_with_sealed_records_breaks_a_promise() {
    explore(|seed| Sim::with_volumes(seed, seed % 2 == 0));
}

#[test]
fn no_order_of_events_with_drafts_breaks_a_promise() {
    explore(|seed| Sim::with_drafts(seed, seed % 2 == 0, seed % 3 == 0));
    println!("{} drafts were published", drafts::PUBLISHED.get());
    assert!(drafts::PUBLISHED.get() >= seeds().count() / 10, "drafts must get as far as being published");
}

#[test]
fn no_order_of_events_with_drafts_that_catch_up_breaks_a_promise() {
    fn new(seed: u64) -> Sim {
        let sim = Sim::with_drafts(seed, seed.is_multiple_of(4), seed % 2 == 1);
        sim.world.spawn(None, drafts::catch_up(sim.world.clone()));
        sim
    }
    explore(new);
    explore(|seed| {
        let sim = new(seed);
        sim.world.state().has_slow_curators = true;
        sim
    });
    println!("{} closures that had caught up were checked", drafts::CAUGHT_UP.get());
    assert!(drafts::CAUGHT_UP.get() >= seeds().count() / 3, "drafts must get as far as catching up");
}

#[test]
fn no_order_of_events_with_datasets_breaks_a_promise() {
    explore(Sim::with_datasets);
    println!("{} closures of datasets were published", datasets::CHECKED.get());
    assert!(datasets::CHECKED.get() >= seeds().count(), "datasets must get as far as being published");
    PLANTED.set("dataset-keeps-withdrawn");
    assert!((0..1000).any(|seed| simulate(Sim::with_datasets(seed)).is_err_and(|it| it.promise == "exact")));
}

#[test]
fn no_order_of_events_with_drafts_that_wait_for_datasets_breaks_a_promise() {
    explore(|seed| {
        let sim = Sim::with_drafts(seed, seed.is_multiple_of(4), seed % 2 == 1);
        sim.world.spawn(None, datasets::operate(sim.world.clone()));
        sim.world.spawn(None, drafts::catch_up(sim.world.clone()));
        sim.world.state().has_slow_curators = !seed.is_multiple_of(3);
        sim
    });
    let counts = drafts::WAITED.get();
    println!("of the drafts that waited, {} stayed drafts and {} were published", counts[0], counts[1]);
    assert!(counts.iter().all(|count| *count >= seeds().count() / 10), "both ends must be reached");
}

#[test]
fn no_order_of_events_with_parts_of_drafts_breaks_a_promise() {
    explore(|seed| {
        let sim = Sim::with_drafts(seed, seed.is_multiple_of(4), seed % 2 == 1);
        sim.world.spawn(None, datasets::operate(sim.world.clone()));
        sim.world.spawn(None, drafts::catch_up(sim.world.clone()));
        sim.world.spawn(None, drafts::run_parts(sim.world.clone()));
        sim.world.state().has_slow_curators = !seed.is_multiple_of(3);
        sim
    });
    println!("{} closures of datasets were taken over", drafts::TAKEN_OVER.get());
    assert!(drafts::TAKEN_OVER.get() >= seeds().count() / 50, "parts must get as far as being published");
}

#[test]
fn no_order_of_events_with_folds_breaks_a_promise() {
    explore(Sim::with_releases);
    // In these a release explodes after it has become a base.
    [264, 356].into_iter().for_each(|seed| _ = simulate(Sim::with_releases(seed)).unwrap());
    let [collected, rewritten] = folds::FOLDED.get();
    println!("{collected} releases were collected, and {rewritten} rewritten");
    assert!(collected.min(rewritten) >= seeds().count() / 2, "releases must get as far as being folded");
}

#[test]
fn planted_bugs_of_folding_are_caught() {
    for bug in ["collect-kept-release", "withdrawn-base", "fold-during-load"] {
        PLANTED.set(bug);
        let is_caught = |seed| simulate(Sim::with_releases(seed)).is_err_and(|it| it.promise == "folded");
        assert!((0..1000).any(is_caught), "{bug} went unnoticed");
    }
}

#[test]
fn planted_bugs_of_sealing_are_caught() {
    for bug in ["stale-seal", "unchecked-sealed-id"] {
        PLANTED.set(bug);
        let is_caught = |seed| simulate(Sim::with_volumes(seed, false)).is_err_and(|it| it.promise == "kept");
        assert!((0..1000).any(is_caught), "{bug} went unnoticed");
    }
}

fn explore(new: fn(u64) -> Sim) {
    let published =
        seeds().map(|seed| simulate(new(seed)).unwrap_or_else(|broken| panic!("seed {seed}: {broken:?}")));
    let published: u64 = published.sum();
    println!("{published} versions were published amid faults");
    assert!(published >= seeds().count() as u64, "the faults must leave room for something to happen");
}

#[test]
fn planted_bugs_are_caught() {
    // (bug, the promise that it breaks)
    let bugs = [
        ("superseded-publication", "exact"),
        ("superseded-checkpoint", "exact"),
        ("omitted-batch", "exact"),
        ("resume-without-delta", "exact"),
        ("checkpoint-without-a-member", "exact"),
        ("shared-out-anew", "exact"),
        ("early-acknowledgement", "copies"),
        ("stand-in-counts-as-whole", "copies"),
        ("unchecked-disk", "copies"),
        ("collect-while-open", "copies"),
        ("fetch-without-job", "copies"),
        ("unpinned-reader", "reader"),
        ("unclosed-job", "settling"),
        ("cancelled-run-goes-on", "cancelled"),
        ("unwatched-disks", "progress"),
    ];
    let bugs_of_purges = [
        ("ready-before-erasing", "erased"),
        ("late-copy-after-purge", "erased"),
        ("purge-without-copies", "remains"),
    ];
    for (bug, promise) in bugs.into_iter().chain(bugs_of_purges) {
        let has_purges = bugs_of_purges.contains(&(bug, promise));
        PLANTED.set(bug);
        let caught = (0..1000).find(|seed| {
            simulate(Sim::new(*seed, has_purges)).is_err_and(|broken| broken.promise == promise)
        });
        println!("{bug}: caught with seed {caught:?}");
        assert!(caught.is_some(), "{bug} went unnoticed");
    }
}
