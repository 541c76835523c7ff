//! Erasures that an earlier release has made, which may have blocked nothing.

use std::fs;

use tessera_testkit::cluster::{Cluster, retried, wait_until};

use crate::{TESSERA, back_up, files, refused, save};

/// A cluster in which a correction was followed by an erasure without a block or a purge, whose record lacks these `traces`.
fn restored_without(traces: &[&str]) -> Cluster {
    let [old, new] = [1, 1].map(|nodes| Cluster::start(TESSERA, nodes));
    save(
        &old,
        "donors",
        "<x:ada> <x:has> <x:flu> .\n<x:ada> <x:has> <x:gout> .\n<x:ben> <x:has> <x:flu> .\n",
    );
    old.tessera(&["update", "--id", "correction", "DELETE DATA { <x:ada> <x:has> <x:flu> }"]);
    let patch = "D <x:ada> <x:has> <x:gout> .";
    retried(|| old.send(0, "PUT", "/batches/erase-1?erasure=true", "application/rdf-patch", patch));
    old.tessera(&["run"]);
    let folder = old.directory().join("backup");
    back_up(&old, &[&folder.display().to_string()]);
    let path = files(folder.join("manifests")).remove(0);
    let mut text = fs::read_to_string(&path).unwrap();
    for trace in traces {
        text = regex::Regex::new(&format!(r#""{trace}":\s*true"#))
            .unwrap()
            .replace_all(&text, format!(r#""{trace}":false"#))
            .into();
    }
    let name = format!("000002.0-version-2-{:032x}.json", xxhash_rust::xxh3::xxh3_128(text.as_bytes()));
    fs::write(path.with_file_name(name), text).unwrap();
    new.tessera(&["restore", &folder.display().to_string(), "--last-seen", "9"]);
    new
}

#[test]
fn one_of_0_4_is_not_undone_by_a_withdrawal() {
    let cluster = restored_without(&["follows_block", "is_erasure", "numbers_by_graph"]);
    for id in ["correction", "erase-1"] {
        refused(&cluster, &["withdraw", id], 2, "erased since");
    }
}

#[test]
fn they_are_named_until_they_have_been_repeated_and_repeating_one_purges() {
    let mut cluster = restored_without(&["follows_block"]);
    wait_until("the status tells", || cluster.tessera(&["status"]).contains("has made 1 erasures"));
    cluster.tessera(&["admin", "purge"]);
    // The very first answer after a start must tell, too.
    cluster.kill(0);
    cluster.start_node(0, &[]);
    assert_eq!(retried(|| cluster.get(0, "/status")).json()["erasures_to_repeat"], 1);
    let version = || cluster.status(0)["version"].as_u64().unwrap();
    let before = version();
    refused(&cluster, &["erase", "--yes", "<x:ada>"], 2, "has been purged");
    assert_eq!((version(), cluster.put_batch(0, "back", "<x:ada> <x:p> <x:o> .").status), (before + 1, 400));

    cluster.tessera(&["admin", "erasures-repeated"]);
    assert_eq!(cluster.status(0)["erasures_to_repeat"], 0);
    refused(&cluster, &["erase", "--yes", "<x:misspelt>"], 2, "Nothing was erased");
    assert_eq!(version(), before + 1);
}
