//! Clients that write during a restore, or repeat their commands after one.

use std::fs;

use tessera_testkit::cluster::Cluster;

use crate::{FACTS, TESSERA, back_up, crash_at, exported, refused, restored};

fn file(cluster: &Cluster, name: &str, text: &str) -> String {
    let path = cluster.directory().join(name);
    fs::write(&path, text).unwrap();
    path.display().to_string()
}

fn release(path: &str) -> Vec<&str> {
    vec!["ingest", "--replace", "--graph", "x:lab", path]
}

#[test]
fn no_write_gets_in_until_the_restore_has_published() {
    let [old, new] = [1, 1].map(|nodes| Cluster::start(TESSERA, nodes));
    let place = old.directory().join("backup").display().to_string();
    old.tessera(&release(&file(&old, "monday.nt", FACTS)));
    back_up(&old, &[&place]);
    let (restore, chunks) = (["restore", &place, "--last-seen", "4"], format!("{place}/chunks"));
    let is_refused = |method, path| {
        let answer = new.send(0, method, path, "text/turtle", if method == "PUT" { FACTS } else { "" });
        answer.status == 503 && answer.text.contains("a restore has not finished")
    };
    let writes = || ["/batches/new", "/batches/new?graph=x:lab&replace=true"].map(|it| is_refused("PUT", it));

    fs::rename(&chunks, format!("{place}/away")).unwrap();
    refused(&new, &restore, 1, "cannot read");
    assert_eq!((writes(), is_refused("GET", "/sources")), ([true; 2], true));
    fs::rename(format!("{place}/away"), &chunks).unwrap();
    crash_at(&new, "restore-after-batch", &restore);
    assert_eq!(writes(), [true; 2]);
    new.tessera(&restore);
    assert_eq!(writes(), [false; 2]);
}

#[test]
fn a_file_that_the_restore_had_is_applied_anew_only_on_request() {
    let old = Cluster::start(TESSERA, 1);
    let place = old.directory().join("backup").display().to_string();
    let [good, bad, next] = ["good", "bad", "next"]
        .map(|name| file(&old, &format!("{name}.nt"), &format!("<x:ann> <x:is> <x:{name}> .\n")));
    let patch = file(&old, "1.rdfp", "A <x:ben> <x:is> <x:new> <x:lab> .\n");
    let again = [release(&good), vec!["--again"]].concat();
    old.tessera(&again);
    let earlier = file(&old, "0.rdfp", "A <x:ann> <x:is> <x:good> <x:lab> .\n");
    let earlier = vec!["ingest", "--source", "x:lab", &earlier];
    old.tessera(&earlier);
    old.tessera(&["ingest", "--source", "x:lab", &patch]);
    let saved: serde_json::Value =
        serde_json::from_str(&old.tessera(&[release(&bad), vec!["--json"]].concat())).unwrap();
    old.tessera(&["withdraw", saved["batch"].as_str().unwrap()]);
    old.tessera(&["update", "INSERT DATA { GRAPH <x:lab> { <x:ann> <x:is> <x:corrected> } }"]);
    back_up(&old, &[&place]);

    let new = restored(&place);
    for command in [again, earlier, release(&good), release(&bad)] {
        refused(&new, &command, 2, "before the cluster was restored");
    }
    new.tessera(&["ingest", "--source", "x:lab", &patch]);
    new.tessera(&["run"]);
    assert_eq!(exported(&new), exported(&old));

    new.tessera(&release(&next));
    new.tessera(&release(&good));
    refused(&new, &release(&bad), 2, "has been withdrawn");
    new.tessera(&[release(&bad), vec!["--id", "on-purpose"]].concat());
    new.tessera(&["run"]);
    assert_eq!(exported(&new), ["<x:ann> <x:is> <x:bad> .", "<x:ann> <x:is> <x:corrected> ."]);
}

#[test]
fn a_refused_return_is_told_where_the_restore_ends() {
    let old = Cluster::start(TESSERA, 1);
    let place = old.directory().join("backup").display().to_string();
    let [good, bad] = ["good", "bad"]
        .map(|name| file(&old, &format!("{name}.nt"), &format!("<x:ann> <x:is> <x:{name}> .\n")));
    let patch = file(&old, "1.rdfp", "A <x:ben> <x:is> <x:new> <x:lab> .\n");
    let patch = ["ingest", "--source", "x:lab", &patch];
    old.tessera(&release(&good));
    old.tessera(&[release(&bad), vec!["--id", "tuesday"]].concat());
    back_up(&old, &[&place]);
    for command in [&release(&good)[..], &patch, &["run"]] {
        old.tessera(command);
    }

    let new = restored(&place);
    new.tessera(&["update", "INSERT DATA {}"]);
    refused(&new, &release(&good), 2, "The restore ends with batch tuesday, saved at 2");
    refused(&new, &release(&good), 2, "give it a new --id before you send anything that follows it");
    for command in [&[release(&good), vec!["--id", "anew"]].concat()[..], &patch, &["run"]] {
        new.tessera(command);
    }
    assert_eq!(exported(&new), exported(&old));
}
