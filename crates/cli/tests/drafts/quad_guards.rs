//! Guards, protection and purges see all the graphs of a source of quads.

use std::ops::Range;

use tessera_testkit::cluster::{Cluster, wait_until};

use crate::{Site, TESSERA};

const FEED: &str = "ingest --replace --source feed";

impl Site {
    /// The same rows in each of some graphs.
    fn code_lists(&self, graphs: Range<u32>, codes: Range<u32>) -> String {
        let lines =
            |graph| codes.clone().map(move |code| format!("<x:c{code}> <x:is> <x:valid> <x:g{graph}> .\n"));
        std::fs::write(self.path("codes.nq"), String::from_iter(graphs.flat_map(lines))).unwrap();
        self.path("codes.nq")
    }
}

#[test]
fn guards_count_a_triple_in_each_of_its_graphs_from_the_first_release_on() {
    let site = Site::start(1);
    site.ok("ingest", &site.code_lists(0..20, 0..100));
    assert!(site.fails(FEED, &site.code_lists(0..2, 0..3)).contains("under a tenth"));
    site.ok(FEED, &site.code_lists(0..20, 0..100));
    site.ok("run", "");
    site.ok(FEED, &site.code_lists(0..20, 0..101));
    site.ok("admin expect x:g* --max-loss 5%", "");
    site.fails(FEED, &site.code_lists(0..12, 0..101));
}

#[test]
fn a_patch_without_rows_for_a_protected_graph_of_its_source_needs_a_draft_too() {
    let site = Site::start(1);
    site.ok(FEED, &site.code_lists(0..2, 0..3));
    site.ok("admin protect x:g1", "");
    for rows in ["", "A <x:c9> <x:is> <x:valid> <x:g0> .\n"] {
        let answer = site.ask("PUT", "/batches/night?source=feed", "application/rdf-patch", rows);
        assert_eq!(answer.status, 403, "{answer:?}");
    }
}

#[test]
fn two_releases_follow_a_base_and_a_purge_empties_those_that_it_covers() {
    let mut site = Site(Cluster::stopped(TESSERA, 1));
    site.environment.push(("TESSERA_CHAIN_RELEASES".into(), "2".into()));
    site.start_all();
    site.init();
    let night = |options: &str, graphs, number: u32| {
        site.ok(
            &format!("{FEED} --id night-{number} {options}"),
            &site.code_lists(graphs, number..number + 3),
        );
        site.ok("run", "");
    };
    let record = |number: u32| {
        let all = site.json("GET", "/batches");
        all.as_array().unwrap().iter().find(|it| it["batch"] == format!("night-{number}")).unwrap().clone()
    };
    night("", 0..2, 0);
    site.ok("tag first", "");
    (1..3).for_each(|number| night("", 0..1, number));
    (3..6).for_each(|number| night("--again", 0..1, number));
    (0..3).for_each(|_| drop(site.update("", "INSERT DATA {}")));
    wait_until("the release that emptied a graph is collected", || {
        record(2)["folded"]["triples_left"] == 0 && record(1)["folded"]["triples_left"] == 0
    });
    site.ok("withdraw night-5", "");
    site.ok("withdraw night-4", "");
    site.ok("admin purge --drop-tags", "");
    assert_eq!(record(0)["purged"]["triples_left"], 0);
    site.ok("verify", "");
}
