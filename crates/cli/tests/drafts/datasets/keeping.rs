//! Datasets in purges, backups and salvages, in merges and portions, and after the loss of files.

use std::fs;
use std::path::PathBuf;

use tessera_testkit::cluster::{Cluster, wait_until};

use super::changes::{Change, GRAPHS, Row, replay};
use crate::{Site, TESSERA};

#[test]
fn a_purge_erases_from_datasets_and_takes_the_graphs_of_rows_out_of_the_records() {
    let site = Site::biobank(3);
    site.update("", "INSERT DATA { GRAPH <x:open/named-word> { :leaver :is 'erased-word' } }");
    assert_eq!(site.select("--dataset public", "?x :is []"), "leaver");
    site.ok("erase --yes <x:leaver>", "");
    for word in ["leaver", "erased-word", "named-word"] {
        assert_eq!(site.on_disk(word), [] as [PathBuf; 0], "{word}");
    }
    assert_eq!(site.select("--dataset public", "[] a ?x"), "Donor Person");
}

#[test]
fn datasets_outlast_a_restart_and_come_back_from_a_backup_and_from_a_salvage() {
    let mut site = Site::biobank(3);
    site.ok("dataset create gone --graphs *", "");
    site.ok("dataset drop gone", "");
    site.ok("dataset create unpublished --graphs * --rules equality", "");
    site.ok("backup", &site.path("backup"));
    (0..3).for_each(|node| site.kill(node));
    site.salvage(&site.path("salvage"));
    site.start_all();
    site.ok("run", "");
    let check = |site: &Site| {
        let found =
            ["public", "unpublished"].map(|name| site.select(&format!("--dataset {name}"), ":donor a ?x"));
        assert_eq!(found, ["Donor Person", "Donor Patient"]);
        assert!(site.dataset("gone").is_null());
    };
    check(&site);
    ["backup", "salvage"].into_iter().for_each(|place| check(&Site::restored_from(&site.path(place))));
}

#[test]
fn the_files_of_a_dataset_are_merged_computed_again_if_lost_and_deleted_with_it() {
    let mut site = Site::biobank(1);
    let before = site.files(0);
    site.ok("dataset create second --graphs x:secret", "");
    site.ok("run", "");
    let own = Vec::from_iter(site.files(0).into_iter().filter(|file| !before.contains(file)));
    assert!(!own.is_empty());
    site.kill(0);
    own.iter().for_each(|file| _ = fs::remove_file(file));
    site.start_all();
    wait_until("the dataset is computed again", || site.dataset("second")["computed_in"] == 3);
    assert_eq!(site.select("--dataset second", ":donor a ?x"), "Patient");
    site.ok("dataset drop second", "");
    wait_until("its files are deleted", || site.files(0).len() <= before.len());

    let small = site.dataset("public")["bytes"].as_u64().unwrap();
    (0..40).for_each(|number| {
        _ = site.update("", &format!("INSERT DATA {{ GRAPH <x:open/a> {{ :a :is {number} }} }}"))
    });
    wait_until("its segments are merged", || site.dataset("public")["bytes"].as_u64().unwrap() < 4 * small);
}

#[test]
fn datasets_that_old_disks_lack_or_still_have_raise_the_alarm_and_are_put_right() {
    let mut site = Site::biobank(3);
    site.ok("dataset create gone --graphs *", "");
    site.lose(|site| {
        site.ok("dataset drop gone", "");
        site.ok("dataset create late --graphs x:secret", "");
        site.update("", "INSERT DATA { GRAPH <x:open/more> { :donor a :Adult } }");
    });
    wait_until("the alarm is raised", || site.get(0, "/admin/datasets").text.contains("has lost"));
    site.salvage(&site.path("salvage"));
    site.ok("restore --last-seen 5", &site.path("salvage"));
    let found = ["public", "late"].map(|name| site.select(&format!("--dataset {name}"), ":donor a ?x"));
    assert_eq!(
        (found, site.dataset("gone").is_null()),
        (["Adult Donor Person", "Patient"].map(String::from), true)
    );
}

#[test]
fn a_dataset_is_loaded_in_portions_with_deletions_from_every_graph_among_them() {
    let mut site = Site(Cluster::stopped(TESSERA, 3));
    site.environment.push(("TESSERA_PORTION_TRIPLES".into(), "50".into()));
    site.start_all();
    site.init();
    site.ok("dataset create open --graphs x:open/*", "");
    let mut changes = Vec::new();
    for batch in 0..18 {
        let row = |number: usize| {
            let triple = format!("<x:s{}> <x:p> <x:o{}>", number % 7, number * (batch + 1) % 900);
            if batch % 3 == 1 { Row::DeleteEverywhere(triple) } else { Row::Add(triple, GRAPHS[number % 4]) }
        };
        changes.push(Change::Batch(format!("batch-{batch}"), (0..300).map(row).collect()));
        site.save(&changes[batch], "");
        if batch % 9 == 8 {
            site.ok("run", "");
            assert_eq!(site.quads("--dataset open"), replay(&changes, "x:open/*"));
            site.ok("verify --dataset open", "");
        }
    }
    let run = site.json("GET", "/runs/4");
    let loading = run["rounds"].as_array().unwrap().iter().filter(|it| it["derived"] != 0 && it["new"] == 0);
    assert!(run["dataset"] == "open" && loading.count() > 2, "{run}");
}
