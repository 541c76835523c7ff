//! An erasure takes just what was meant, and succeeds only if that is gone.

use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use tessera_testkit::cluster::{Cluster, Signal, request, retried, wait_until};

use super::TESSERA;
use super::purge::files_with;

pub fn save(cluster: &Cluster, target: &str, text: &str) {
    let answer = retried(|| cluster.send(0, "PUT", &format!("/batches/{target}"), "text/turtle", text));
    assert_eq!(answer.status / 100, 2, "{answer:?}");
}

pub fn erase(cluster: &Cluster, arguments: &[&str]) -> Command {
    let mut command = cluster.command(&["erase", "--yes"]);
    command.args(arguments);
    command
}

#[track_caller]
pub fn assert_ends(cluster: &Cluster, arguments: &[&str], status: i32, expected: &str) {
    let output = erase(cluster, arguments).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(
        output.status.code() == Some(status) && said.contains(expected),
        "{arguments:?}: {}: {said}",
        output.status
    );
}

#[test]
fn a_name_means_only_what_the_command_is_told() {
    let cluster = Cluster::start(TESSERA, 1);
    save(
        &cluster,
        "theirs",
        "@prefix : <x:theirs/> . :7 <x:age> 7 ; a <http://purl.obolibrary.org/obo/DONOR_7> .",
    );
    save(&cluster, "ours", "@prefix : <x:ours/> . :7 <x:age> 8 .");
    for name in [":7", "DONOR:7", "7", "a"] {
        assert_ends(&cluster, &[name], 2, "could mean several things");
    }
    assert_ends(&cluster, &[":7", "--prefix", "=x:ours/"], 0, "erased");
    let export = cluster.tessera(&["export"]);
    assert!(export.matches("<x:theirs/7>").count() == 2 && !export.contains("ours"), "{export}");
}

#[test]
fn a_term_that_no_batch_has_starts_no_purge() {
    let cluster = Cluster::start(TESSERA, 1);
    save(&cluster, "donors", "<x:donor-7> <x:name> 'Ada' .");
    assert_ends(&cluster, &["<x:donnor-7>"], 2, "Check the spelling");
    assert_ends(&cluster, &["<x:donor-7>", "<x:donnor-8>"], 2, "with <x:donnor-8>.");
    cluster.tessera(&["withdraw", "donors"]);

    // No version has the term now, but a batch does.
    cluster.tessera(&["run", "--rebuild"]);
    assert_ends(&cluster, &["<x:donor-7>"], 0, "erased");
    assert_eq!(files_with(&cluster.data(0), "donor-7"), [] as [PathBuf; 0]);
}

#[test]
fn an_erasure_that_is_interrupted_after_its_purge_can_be_repeated() {
    let cluster = Cluster::start(TESSERA, 1);
    save(&cluster, "donors", "<x:donor-7> <x:name> 'Ada' .");
    let killed =
        erase(&cluster, &["<x:donor-7>"]).env("TESSERA_FAILPOINTS", "erase-after-purge=crash").output();
    assert_eq!(killed.unwrap().status.code(), None);
    assert_ends(&cluster, &["<x:donor-7>"], 0, "erased");
    let version = cluster.status(0)["version"].clone();
    assert_ends(&cluster, &["<x:donor-7>"], 0, "erased");
    assert_ne!(cluster.status(0)["version"], version);
}

#[test]
fn a_purge_whose_answer_was_lost_is_not_made_twice() {
    let cluster = Cluster::start(TESSERA, 1);
    let ask = |number| {
        let headers = [("tessera-request", number)];
        retried(|| request("POST", &cluster.url(0, "/admin/purge"), &headers, b"")).json()["run"].clone()
    };
    let run = ask("7");
    wait_until("the purge is done", || {
        cluster.get(0, &format!("/runs/{run}")).text.contains("\"published\"")
    });
    save(&cluster, "later", "<x:a> <x:p> 1 .");
    assert_eq!(ask("7"), run);
    cluster.tessera(&["withdraw", "later"]);
    assert_ne!(ask("8"), run);
}

#[test]
fn a_name_that_stays_in_a_record_is_not_called_erased() {
    let cluster = Cluster::start(TESSERA, 1);
    save(&cluster, "consent?graph=x:donor-7", "<x:donor-7> <x:name> 'Ada' . <x:donor-8> <x:name> 'Bob' .");
    let rules = cluster.directory().join("earlier.n3");
    std::fs::write(&rules, "@prefix : <x:> . { :donor-8 :name ?n } => { :a :p ?n } .").unwrap();
    for rules in [rules.to_str().unwrap(), "rdfs"] {
        cluster.tessera(&["admin", "rules", rules]);
        cluster.tessera(&["run"]);
    }
    assert_ends(&cluster, &["<x:donor-8>"], 1, "the name stays in the rules");
    assert_ends(&cluster, &["<x:donor-7>"], 1, "the name stays in the record of batch consent");
    assert!(!cluster.tessera(&["export"]).contains("donor"));
}

#[test]
fn a_term_is_erased_where_it_is_a_datatype_too() {
    let cluster = Cluster::start(TESSERA, 1);
    let text = "<x:donor-7> <http://www.w3.org/2002/07/owl#sameAs> <x:donor-alias> .
        <x:s> <x:p> '1'^^<x:donor-7>, '2'^^<x:donor-alias>, '3'^^<x:donor-8>, '4'^^<x:n3>, '4'^^<x:srl>,
        'kept'^^<x:kept> .";
    save(&cluster, "donors", text);
    for term in ["<x:donor-7>", "<x:donor-8>"] {
        assert_ends(&cluster, &[term, "--unclear", "keep"], 0, "erased");
    }
    assert_eq!(files_with(&cluster.data(0), "x:donor"), [] as [PathBuf; 0]);

    for (name, text) in [
        ("n3", r#"@prefix : <x:> . { ?s :q "5"^^:n3 } => { ?s :r ?s } ."#),
        ("srl", r#"PREFIX : <x:> RULE { ?s :r ?s } WHERE { ?s :q "5"^^:srl }"#),
    ] {
        let rules = cluster.directory().join(format!("typed.{name}"));
        std::fs::write(&rules, text).unwrap();
        cluster.tessera(&["admin", "rules", rules.to_str().unwrap()]);
        assert_ends(
            &cluster,
            &[&format!("<x:{name}>"), "--unclear", "keep"],
            1,
            "the name stays in the rules",
        );
    }
    assert_eq!(cluster.tessera(&["export"]).trim(), r#"<x:s> <x:p> "kept"^^<x:kept> ."#);
}

#[test]
fn all_literals_of_a_datatype_are_erased_at_once() {
    for nodes in [1, 3] {
        let cluster = Cluster::start(TESSERA, nodes);
        // Each batch has more than a node sends at once, and a part of them is in both.
        let long = "a".repeat(100 << 10);
        for (batch, numbers) in [("spring", 0..90), ("autumn", 80..130)] {
            let text = numbers.map(|n| format!("<x:s{n}> <x:p> '{n}{long}'^^<x:donor> ."));
            save(&cluster, batch, &String::from_iter(text));
        }
        save(&cluster, "other", "<x:s> <x:p> 'kept'^^<x:kept> . [] <x:p> '1'^^<x:donor> ; <x:note> 1 .");
        let output = erase(&cluster, &["<x:donor>", "--unclear", "erase"]).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        assert_eq!(str::from_utf8(&output.stdout).unwrap().lines().count(), 132);
        assert_eq!(cluster.tessera(&["export"]).trim(), r#"<x:s> <x:p> "kept"^^<x:kept> ."#);
    }
}

#[test]
fn a_datatype_with_too_many_triples_is_refused_before_anything_is_deleted() {
    let cluster = Cluster::start(TESSERA, 1);
    let literal = |n| format!("'{n:040}'^^<x:donor>");
    save(
        &cluster,
        "many",
        &String::from_iter((0..=200_000).map(|n| format!("<x:s> <x:p> {} .", literal(n)))),
    );
    assert_ends(&cluster, &["<x:donor>"], 2, "triples or aliases are concerned");
    assert_eq!(cluster.tessera(&["export"]).lines().count(), 200_001);
}

#[test]
fn more_is_erased_than_a_node_holds_at_once() {
    let mut cluster = Cluster::stopped(TESSERA, 1);
    cluster.start_node(0, &[("TESSERA_MEMORY", "1GiB")]);
    cluster.init();
    // The list repeats the long name, and so has 40 MiB.
    let donor = format!("<x:donor-{}>", "7".repeat(20 << 10));
    for (batch, visits) in [("spring", 0..1000), ("autumn", 1000..2000)] {
        let text = visits.map(|visit| format!("<x:visit> [ <x:secret> {visit} ] ;"));
        save(&cluster, batch, &format!("{donor} {} .", String::from_iter(text)));
    }
    save(&cluster, "other", "<x:s> <x:p> <x:o> .");
    let output = erase(&cluster, &[&donor, "--unclear", "erase"]).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr).replace(&donor, "DONOR");
    assert!(output.status.success(), "{said}");
    let senders =
        Vec::from_iter(said.split_whitespace().filter(|it| ["spring", "autumn", "other"].contains(it)));
    assert_eq!(senders, ["spring", "autumn"]);
    let shown = Vec::from_iter(str::from_utf8(&output.stdout).unwrap().lines());
    assert!(shown.len() == 4000 && shown.is_sorted(), "{} lines", shown.len());
    assert_eq!(cluster.tessera(&["export"]).trim(), "<x:s> <x:p> <x:o> .");
}

#[test]
fn an_erasure_checks_more_aliases_than_fit_one_request() {
    let cluster = Cluster::start(TESSERA, 1);
    let long = "a".repeat(300 << 10);
    let aliases =
        (0..9).map(|n| format!("<x:donor-7> <http://www.w3.org/2002/07/owl#sameAs> <x:donor-{n}{long}> ."));
    save(&cluster, "donors", &String::from_iter(aliases));
    assert_ends(&cluster, &["<x:donor-7>"], 0, "erased");
    assert_eq!(files_with(&cluster.data(0), "x:donor"), [] as [PathBuf; 0]);
}

#[test]
fn long_aliases_are_checked_one_at_a_time_or_said_not_to_be() {
    let cluster = Cluster::start(TESSERA, 1);
    for (donor, lengths, status, said) in
        [(7, [1_000_000, 1_100_000], 0, "erased"), (8, [10, 3_000_000], 1, "purged, but an alias")]
    {
        let aliases = lengths.map(|length| format!("<x:donor-{donor}{}>", "a".repeat(length))).join(", ");
        let text = format!("<x:donor-{donor}> <http://www.w3.org/2002/07/owl#sameAs> {aliases} .");
        save(&cluster, &format!("batch-{donor}"), &text);
        assert_ends(&cluster, &[&format!("<x:donor-{donor}>")], status, said);
        assert_eq!(files_with(&cluster.data(0), "x:donor"), [] as [PathBuf; 0]);
    }
}

#[test]
fn a_purge_erases_the_chunks_of_an_upload_whose_node_has_died() {
    let mut cluster = Cluster::stopped(TESSERA, 4);
    cluster.environment.push(("TESSERA_GONE_AFTER".into(), "1h".into()));
    cluster.start_node(3, &[("TESSERA_FAILPOINTS", "upload-before-save=crash")]);
    cluster.start_all();
    cluster.init();
    assert_eq!(cluster.put_batch(3, "donors", "<x:donor-7> <x:name> \"Ada\" .\n").status, 0);
    cluster.wait_for_exit(3);
    let left = || Vec::from_iter((0..3).flat_map(|node| files_with(&cluster.data(node), "donor-7")));
    assert!(!left().is_empty());
    // The node is not even known to be down yet.
    cluster.tessera(&["admin", "purge"]);
    assert_eq!(left(), [] as [PathBuf; 0]);
}

#[test]
fn a_purge_erases_a_chunk_that_a_disk_has_put_under_the_name_of_another() {
    let mut cluster = Cluster::stopped(TESSERA, 3);
    cluster.environment.push(("TESSERA_SCRUB_EVERY".into(), "1h".into()));
    cluster.start_all();
    cluster.init();
    save(&cluster, "stays", "<x:donor-6> <x:name> \"Charles\" .");
    save(&cluster, "goes", "<x:donor-7> <x:name> \"Ada\" .");
    // A purge reads only one good copy of a chunk.
    let with = |node, word| files_with(&cluster.data(node).join("files"), word);
    for node in [1, 2] {
        std::fs::copy(&with(node, "donor-7")[0], &with(node, "donor-6")[0]).unwrap();
    }
    cluster.tessera(&["withdraw", "goes"]);
    cluster.tessera(&["admin", "purge"]);
    cluster.wait_ready();
    let left = Vec::from_iter((0..3).flat_map(|node| files_with(&cluster.data(node), "donor-7")));
    assert_eq!(left, [] as [PathBuf; 0]);
    assert!(cluster.tessera(&["export"]).contains("Charles"));
}

#[test]
fn a_purge_names_a_file_that_cannot_be_deleted_and_deletes_the_others() {
    ["files", "damaged"].into_iter().for_each(check_purge_names_undeletable_file_in);
}

fn check_purge_names_undeletable_file_in(folder: &str) {
    let mut cluster = unscrubbed(1);
    cluster.start_all();
    cluster.init();
    let words = Vec::from_iter((0..6).map(|number| format!("goes-{number}")));
    let chunks = Vec::from_iter(words.iter().map(|word| chunk_of_new_batch(&cluster, word)));
    words.iter().for_each(|word| _ = cluster.tessera(&["withdraw", word]));
    let stuck = |folder: &str| cluster.data(0).join(folder).join(&chunks[3]);
    _ = std::fs::remove_file(stuck(folder));
    std::fs::create_dir(stuck(folder)).unwrap();
    let run = retried(|| cluster.send(0, "POST", "/admin/purge", "", "")).json()["run"].clone();
    let report = || retried(|| cluster.get(0, &format!("/runs/{run}"))).json();
    wait_until("the purge says why it waits", || {
        report()["waiting_for"].as_str().is_some_and(|it| it.contains(chunks[3].to_str().unwrap()))
    });
    assert_eq!(files_with(&cluster.data(0).join("files"), "goes-"), [] as [PathBuf; 0]);
    // It may have been set aside.
    std::fs::remove_dir(stuck("files")).or_else(|_| std::fs::remove_dir(stuck("damaged"))).unwrap();
    wait_until("the purge is done", || report()["state"] == "published");
}

#[test]
fn a_file_that_cannot_be_deleted_keeps_no_later_garbage() {
    let mut cluster = unscrubbed(1);
    cluster.start_all();
    cluster.init();
    let files = cluster.data(0).join("files");
    let stuck = files.join(chunk_of_new_batch(&cluster, "purged"));
    cluster.tessera(&["withdraw", "purged"]);
    cluster.tessera(&["admin", "purge"]);
    std::fs::create_dir(stuck).unwrap();
    wait_until("the node has tried", || cluster.log(0).contains("cannot collect files"));
    save(&cluster, "drafted?draft=d", "<x:s> <x:p> 'discarded' .");
    assert!(!files_with(&files, "discarded").is_empty());
    cluster.tessera(&["draft", "discard", "d"]);
    wait_until("the draft's chunk is gone", || files_with(&files, "discarded").is_empty());
}

/// A stopped cluster whose scrub finds nothing in time.
pub fn unscrubbed(nodes: usize) -> Cluster {
    let mut cluster = Cluster::stopped(TESSERA, nodes);
    cluster.environment.push(("TESSERA_SCRUB_EVERY".into(), "1h".into()));
    cluster
}

/// The chunk of a new batch, by its name.
pub fn chunk_of_new_batch(cluster: &Cluster, word: &str) -> PathBuf {
    save(cluster, word, &format!("<x:donor-6> <x:name> \"{word}\" ."));
    let mut found = files_with(&cluster.data(0).join("files"), word);
    found.pop().unwrap().file_name().unwrap().into()
}

/// Leaves the file's beginning and its trailer as they are.
pub fn write_stray_sector(path: &Path) {
    std::fs::File::options().write(true).open(path).unwrap().write_all_at(b"donor-7", 8).unwrap();
}

#[test]
fn a_purge_erases_what_has_strayed_into_files_that_stay() {
    let mut cluster = unscrubbed(3);
    cluster.start_all();
    cluster.init();
    save(&cluster, "goes", "<x:donor-7> <x:name> \"Ada\" .");
    let words = Vec::from_iter((0..9).map(|number| format!("stays-{number}")));
    for (number, word) in words.iter().enumerate() {
        let name = chunk_of_new_batch(&cluster, word);
        write_stray_sector(&cluster.data(number % 3).join("files").join(name));
    }
    cluster.tessera(&["withdraw", "goes"]);
    cluster.tessera(&["admin", "purge"]);
    cluster.wait_ready();
    let left = Vec::from_iter((0..3).flat_map(|node| files_with(&cluster.data(node), "donor-7")));
    assert_eq!(left, [] as [PathBuf; 0]);
    let export = cluster.tessera(&["export"]);
    assert!(words.iter().all(|word| export.contains(word)));
}

#[test]
fn a_damaged_last_copy_is_kept_and_holds_up_only_a_node_that_has_yet_to_erase() {
    let mut cluster = unscrubbed(1);
    cluster.start_node(0, &[("TESSERA_FAILPOINTS", "purge-before-erasing=sleep:1000000")]);
    cluster.init();
    let name = chunk_of_new_batch(&cluster, "Charles");
    let [live, set_aside] = ["files", "damaged"].map(|folder| cluster.data(0).join(folder).join(&name));
    let good = cluster.data(0).join("good");
    std::fs::copy(&live, &good).unwrap();
    retried(|| cluster.send(0, "POST", "/admin/purge", "text/plain", ""));
    wait_until("the node is about to erase", || cluster.log(0).contains("failpoint"));
    cluster.kill(0);
    write_stray_sector(&live);
    cluster.start_node(0, &[]);
    wait_until("the node says why it waits", || cluster.log(0).contains("no good copy"));
    assert_eq!(files_with(&cluster.data(0), "donor-7"), std::slice::from_ref(&set_aside));

    std::fs::rename(good, &live).unwrap();
    wait_until("the damaged copy is gone", || !set_aside.exists());
    cluster.wait_ready();
    wait_until("the node has noted that", || {
        cluster.data(0).join("checked").metadata().is_ok_and(|it| it.len() > 0)
    });
    cluster.kill(0);
    write_stray_sector(&live);
    cluster.start_node(0, &[]);
    cluster.wait_ready();

    // As if the clock had been set back, or the directory copied without its times.
    cluster.kill(0);
    std::fs::File::open(live.parent().unwrap()).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    cluster.start_node(0, &[]);
    cluster.wait_ready();
    assert!(set_aside.exists());
}

#[test]
fn a_damaged_segment_is_erased_and_computed_again() {
    let mut cluster = unscrubbed(1);
    cluster.start_node(0, &[("TESSERA_FAILPOINTS", "purge-before-erasing=stop@1")]);
    cluster.init();
    let chunk = chunk_of_new_batch(&cluster, "Charles");
    let run = retried(|| cluster.send(0, "POST", "/admin/purge", "text/plain", "")).json()["run"].clone();
    wait_until("the node is about to erase", || cluster.log(0).contains("failpoint"));
    let files = files_with(&cluster.data(0).join("files"), "TSEG");
    assert!(!files.is_empty() && !files.iter().any(|it| it.ends_with(&chunk)));
    files.iter().for_each(|it| write_stray_sector(it));
    // It may have yet to stop.
    wait_until("the node goes on", || {
        cluster.signal(0, Signal::CONT);
        cluster.log(0).contains("reading all files")
    });
    wait_until("the purge is done", || {
        cluster.get(0, &format!("/runs/{run}")).text.contains("\"published\"")
    });
    assert_eq!(files_with(&cluster.data(0), "donor-7"), [] as [PathBuf; 0]);
    wait_until("the closure is back", || {
        String::from_utf8_lossy(&cluster.command(&["export"]).output().unwrap().stdout).contains("Charles")
    });
}

#[test]
fn a_purge_spares_an_upload_that_is_under_way() {
    let cluster = Cluster::start(TESSERA, 3);
    let mut upload = std::net::TcpStream::connect(cluster.address(1)).unwrap();
    let text = "<x:donor-7> <x:name> \"Ada\" .\n";
    let head = format!(
        "PUT /batches/slow HTTP/1.1\r\nhost: {}\r\nexpect: 100-continue\r\ncontent-type: application/n-triples\r\ncontent-length: {}\r\n\r\n",
        cluster.address(1),
        text.len()
    );
    upload.write_all(head.as_bytes()).unwrap();
    let mut answer = BufReader::new(upload.try_clone().unwrap())
        .lines()
        .map(Result::unwrap)
        .filter(|line| !line.is_empty());
    assert!(answer.next().unwrap().contains("100"));
    cluster.tessera(&["admin", "purge"]);
    upload.write_all(text.as_bytes()).unwrap();
    assert!(answer.next().unwrap().contains("201"));
}
