//! Updates in a dataset whose later operations read.

use tessera_testkit::cluster::{Cluster, wait_until};

use crate::steps::COUNT;
use crate::{PREFIXES, Site, TESSERA};

#[test]
fn a_later_operation_sees_only_the_datasets_graphs_under_its_rules() {
    let site = Site::biobank(3);
    let rules = site.directory().join("own.n3");
    std::fs::write(&rules, "{ ?x a <x:Donor> } => { ?x a <x:Giver> } .").unwrap();
    site.ok("dataset create own --graphs x:open/* --rules", rules.to_str().unwrap());
    // The datasets' closures are older than the version that the updates read.
    site.update("", "INSERT DATA { GRAPH :secret { :Donor rdfs:subClassOf :Hidden } }");
    site.update("", "INSERT DATA { GRAPH :secret { :other a :Donor } GRAPH :elsewhere { :new a :Unseen } }");
    for (dataset, classes) in [("public", "Donor Person"), ("own", "Donor Giver")] {
        let graph = format!("<x:open/{dataset}>");
        let text = format!(
            "INSERT DATA {{ GRAPH <x:open/new> {{ :new a :Donor }} }} ;
            INSERT {{ GRAPH {graph} {{ ?x :was ?class }} }} WHERE {{ ?x a ?class }} ; DELETE WHERE {{ :new a :Donor }}"
        );
        site.update(&format!("--dataset {dataset}"), &text);
        assert_eq!(site.select("", &format!("GRAPH {graph} {{ :new :was ?x }}")), classes);
        assert_eq!(site.select("", &format!("GRAPH {graph} {{ ?x :was [] }}")), "donor donor new new");
        assert_eq!(site.select("", ":new a ?x"), "Unseen");
    }
    site.ok("verify --dataset public", "");
}

#[test]
fn they_are_serializable_amid_hidden_writes_and_crashes() {
    let mut site = Site::sealing(4);
    site.ok("dataset create counters --graphs urn:tessera:unnamed", "");
    site.update("", "INSERT DATA { :a :is 0 . :b :is 0 . GRAPH :hidden { :a :is 100 } }");
    let text = format!("{PREFIXES}{COUNT}");
    for round in 0..4 {
        let counters =
            [(); 2].map(|()| site.command(&["update", "--dataset", "counters", &text]).spawn().unwrap());
        site.update("", "INSERT DATA { GRAPH :hidden { [] :p 1 } }");
        site.kill(round);
        site.start_all();
        assert_eq!(counters.map(|mut it| it.wait().unwrap().success()), [true; 2]);
    }
    assert_eq!(site.select("--dataset counters", "[] :is ?x"), "8 8");
}

#[test]
fn nothing_is_saved_if_the_dataset_is_dropped_between_them() {
    let mut site = Site(Cluster::stopped(TESSERA, 1));
    site.start_node(0, &[("TESSERA_FAILPOINTS", "update-after-step=sleep:1000")]);
    site.init();
    site.ok("dataset create gone --graphs urn:tessera:unnamed", "");
    site.update("", "INSERT DATA { :a :is 0 . :b :is 0 }");
    std::thread::scope(|scope| {
        let update = scope
            .spawn(|| site.fails("update --dataset gone", &format!("{PREFIXES}{}", [COUNT; 15].join(";"))));
        wait_until("a step is saved", || site.log(0).contains("failpoint update-after-step"));
        site.json("DELETE", "/admin/datasets/gone");
        let said = update.join().unwrap();
        assert!(said.contains("dataset gone"), "{said}");
    });
    assert_eq!(site.select("", "[] :is ?x"), "0 0");
}
