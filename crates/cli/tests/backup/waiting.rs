//! Under `admin archive --wait`, the archive has whatever has been acknowledged.

use std::fs;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use serde_json::Value;
use tessera_backup::Archive;
use tessera_testkit::cluster::{Cluster, request, wait_until};

use crate::archive::archiving;
use crate::{FACTS, MISTAKE, TESSERA, get, refused, save};

fn waiting(nodes: usize) -> (Cluster, String) {
    let (cluster, place) = archiving(nodes);
    assert!(cluster.tessera(&["admin", "archive", "--wait"]).contains("Writes wait for it"));
    (cluster, place)
}

/// All of a history but its versions, in one order.
fn acknowledged(mut history: Value) -> Value {
    history["batches"].as_array_mut().unwrap().sort_by_key(|it| it["sequence"].as_u64());
    history.as_object_mut().unwrap().retain(|name, _| name != "versions" && name != "revision");
    history
}

fn archived(place: &str) -> Value {
    let archive = Archive::open(place, false).unwrap();
    let last = archive.manifest(archive.backups().unwrap().last().unwrap()).unwrap();
    acknowledged(serde_json::to_value(last.history).unwrap())
}

fn restored(place: &str) -> Cluster {
    let new = Cluster::start(TESSERA, 1);
    new.tessera(&["restore", place, "--last-seen", "9999"]);
    new
}

#[test]
fn each_kind_of_change_is_in_the_archive_when_it_is_acknowledged() {
    let (mut cluster, place) = waiting(3);
    let [facts, mistake] = [("facts.nt", FACTS), ("mistake.nt", MISTAKE)].map(|(name, text)| {
        fs::write(cluster.directory().join(name), text).unwrap();
        cluster.directory().join(name).display().to_string()
    });
    let changes: [&[&str]; 14] = [
        &["ingest", &facts],
        &["ingest", &mistake, "--id", "mistake"],
        &["withdraw", "mistake"],
        &["update", "INSERT DATA { <x:ada> <x:has> <x:gout> . <x:bob> <x:has> <x:flu> }"],
        &["update", "--draft", "kept", "INSERT DATA { <x:in> <x:a> <x:draft> }"],
        &["update", "--draft", "published", "INSERT DATA { <x:from> <x:a> <x:draft> }"],
        &["draft", "publish", "published"],
        &["update", "--draft", "discarded", "INSERT DATA { <x:never> <x:a> <x:fact> }"],
        &["draft", "discard", "discarded"],
        &["admin", "rules", "rdfs"],
        &["admin", "keep-versions", "7"],
        &["admin", "revoke", "mallory"],
        &["admin", "block", "<x:eve>"],
        &["erase", "<x:ada>", "--no-purge", "--yes"],
    ];
    for change in changes {
        let before = archived(&place);
        cluster.tessera(change);
        let after = archived(&place);
        assert_ne!(after, before, "{change:?}");
        assert_eq!(after, acknowledged(get(&cluster, "/admin/backup")), "{change:?}");
    }
    cluster.tessera(&["update", "DELETE DATA { <x:bob> <x:has> <x:flu> }"]);
    (0..3).for_each(|node| cluster.kill(node));
    let new = restored(&place);
    let triples = new.tessera(&["export"]);
    assert!(triples.contains("<x:from>") && !triples.contains("<x:ada>") && !triples.contains("<x:flu>"));
    assert!(new.tessera(&["diff", "--draft", "kept"]).contains("<x:in>"));
    refused(&new, &["admin", "archive", "--wait"], 2, "no archive");
}

#[test]
fn no_acknowledged_batch_is_lost_with_every_disk_while_leaders_fail() {
    let (mut cluster, place) = waiting(3);
    let (urls, saved) = ([0, 1, 2].map(|node| cluster.url(node, "/batches")), Mutex::new(Vec::new()));
    let is_over = AtomicBool::new(false);
    /// Ends the writers even if the test fails.
    struct End<'a>(&'a AtomicBool);
    impl Drop for End<'_> {
        fn drop(&mut self) {
            self.0.store(true, Relaxed);
        }
    }
    std::thread::scope(|scope| {
        let (_end, urls, saved, is_over) = (End(&is_over), &urls, &saved, &is_over);
        for writer in 0..4 {
            scope.spawn(move || {
                // A batch that gets no acknowledgement is repeated on the next node.
                let mut number = 0;
                for url in urls.iter().cycle().skip(writer).take_while(|_| !is_over.load(Relaxed)) {
                    let id = format!("{writer}-{number}");
                    let (headers, text) =
                        ([("content-type", "application/n-triples")], format!("<x:{id}> <x:p> <x:o> .\n"));
                    if let 200 | 201 =
                        request("PUT", &format!("{url}/{id}"), &headers, text.as_bytes()).status
                    {
                        saved.lock().unwrap().push(id);
                        number += 1;
                    }
                }
            });
        }
        let go_on = || {
            let wanted = saved.lock().unwrap().len() + 20;
            wait_until("more batches are acknowledged", || saved.lock().unwrap().len() >= wanted)
        };
        for fault in ["crash", "crash before a manifest", "stop of all"] {
            go_on();
            let leader = cluster.leader();
            match fault {
                "crash" => cluster.kill(leader),
                _ => (0..3).for_each(|node| cluster.kill(node)),
            }
            if fault == "crash before a manifest" {
                let failpoint = [("TESSERA_FAILPOINTS", "archive-before-manifest=crash@3")];
                (0..3).for_each(|node| cluster.start_node(node, &failpoint));
                let has_crashed = |node: &usize| cluster.log(*node).contains("failpoint archive-before");
                wait_until("a leader crashes", || (0..3).any(|node| has_crashed(&node)));
                (0..3).for_each(|node| cluster.kill(node));
            }
            cluster.start_all();
        }
        go_on();
        assert_eq!(cluster.status(0)["archive"]["wait"], true);
        (0..3).for_each(|node| cluster.kill(node));
    });
    let triples = restored(&place).tessera(&["export"]);
    let lost = Vec::from_iter(
        saved.into_inner().unwrap().into_iter().filter(|id| !triples.contains(&format!("<x:{id}>"))),
    );
    assert_eq!(lost, [""; 0]);
}

#[test]
fn a_hung_archive_gives_503_to_writes_and_their_retries_until_an_operator_ends_the_waiting() {
    for way_out in ["--no-wait", "--off"] {
        let (mut cluster, place) = waiting(1);
        cluster.kill(0);
        cluster.start_node(0, &[("TESSERA_FAILPOINTS", "archive-before-chunk=sleep:3600000")]);
        cluster.wait_ready();
        let answer = cluster.put_batch(0, "facts", FACTS);
        assert!(answer.status == 503 && answer.text.contains("--no-wait"), "{answer:?}");
        std::thread::scope(|scope| {
            let retry = scope.spawn(|| cluster.put_batch(0, "facts", FACTS).status);
            assert_eq!([cluster.get(0, "/batches/facts").status, retry.join().unwrap()], [503; 2]);
        });
        cluster.tessera(&["run"]);
        assert!(cluster.tessera(&["query", "ASK { <a:x> ?p ?o }"]).contains("true"));
        assert!(!cluster.tessera(&["admin", "archive", way_out]).contains("Writes wait"));
        assert_eq!(save(&cluster, "facts", FACTS).0, 200);
        assert!(cluster.tessera(&["admin", "archive", &place]).contains("Writes do not wait"));
    }
}
