//! A large load goes in portions, and a failure loses only the last few.

use tessera_api::Run;
use tessera_generate::Part;
use tessera_testkit::cluster::{Cluster, wait_until};

use crate::failures::FAILPOINTS;
use crate::{Site, TESSERA};

const PARTS: usize = 32;

const IN_PORTIONS: (&str, &str) = ("TESSERA_PORTION_TRIPLES", "1");
/// One of two workers stays in its sixth round.
const HELD_UP: [(&str, &str); 2] = [IN_PORTIONS, (FAILPOINTS, "worker-after-round=sleep:600000@11")];

/// Three nodes that load any changeset in portions.
fn site() -> Site {
    let mut cluster = Cluster::stopped(TESSERA, 3);
    (0..3).for_each(|node| cluster.start_node(node, &[IN_PORTIONS]));
    cluster.init();
    Site::of(cluster)
}

/// Saves a night in parts, and starts a run that the last node holds up. Returns it once a checkpoint has some of those parts.
fn load_some(site: &mut Site, night: u32) -> u64 {
    for (number, part) in Part::all(PARTS as u32).enumerate() {
        let mut text = Vec::new();
        site.graph.write(night, part, &mut text).unwrap();
        site.save(&format!("{night}-{number}"), &text);
    }
    site.kill(2);
    site.start_node(2, &HELD_UP);
    site.wait_ready();
    site.await_full_copies();
    let run = site.start_run(false);
    let is_loading = |report: Run| {
        let loading = report.loading.filter(|_| report.rounds.len() >= 3);
        loading.is_some_and(|it| {
            it.triples == site.graph.triples(night) && (1..it.triples).contains(&it.loaded_triples)
        })
    };
    wait_until("the report says that some portions are loaded", || is_loading(site.report(run)));
    run
}

#[test]
fn a_first_run_and_a_night_go_on_from_their_last_portion_without_one_node() {
    for night in 0..2 {
        let mut site = site();
        if night == 1 {
            site.save_night(0);
            site.run(false);
        }
        let run = load_some(&mut site, night);
        site.save("late", b"<x:late> <x:p> <x:o> .\n");
        site.kill(2);
        let report = site.await_publication(run);
        assert!(report.attempts.last().unwrap().from_round >= 3 && report.loading.is_none(), "{report:?}");
        site.assert_exact(report.version, night as usize + PARTS + 1);
    }
}

#[test]
fn a_batch_that_is_withdrawn_after_its_portion_was_saved_is_left_out() {
    let mut site = site();
    let run = load_some(&mut site, 0);
    site.ask("DELETE", "/batches/0-1", &[]);
    site.kill(2);
    site.assert_exact(site.await_publication(run).version, PARTS - 1);
}
