//! What release 0.2 and the builds before it have left behind, some with rules that only they accepted.

use std::fs;
use std::process::Command;

use tessera_testkit::cluster::{Cluster, retried, wait_until};

use crate::{FACTS, TESSERA, back_up, crash_at, exported, files, get, refused, save};

fn rule(pattern: &str) -> String {
    format!("RULE {{ ?s <a:q> ?o }} WHERE {{ ?s <a:p> ?o FILTER(REGEX(STR(?o), '{pattern}')) }}")
}

/// The node was killed after a patch and a purge, while a batch and a withdrawal waited for a run.
#[test]
fn a_data_directory_of_the_second_release_opens_and_runs_once_its_rules_are_mended() {
    let mut cluster = Cluster::stopped(TESSERA, 1);
    let written = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data-0.2");
    assert!(Command::new("cp").args(["-rT", written]).arg(cluster.data(0)).status().unwrap().success());
    cluster.start_all();
    cluster.wait_ready();
    assert_eq!(exported(&cluster), ["<a:x> <a:p> <a:y> ."]);
    let proof = retried(|| cluster.get(0, "/explain?s=%3Ca:x%3E&p=%3Ca:p%3E&o=%3Ca:y%3E"));
    assert!(proof.status == 400 && proof.text.contains("tessera admin rules"), "{proof:?}");
    let version = get(&cluster, "/versions/latest")["version"].clone();
    let audit = retried(|| {
        cluster.send(0, "POST", &format!("/versions/{version}/verify?progress=true"), "text/plain", "")
    });
    assert!(audit.status == 400 && audit.text.contains("tessera admin rules"), "{audit:?}");

    let run = retried(|| cluster.send(0, "POST", "/runs", "text/plain", "")).json()["run"].clone();
    let report = || get(&cluster, &format!("/runs/{run}"));
    wait_until("the run fails", || report()["state"] == "failed");
    assert!(report().to_string().contains("tessera admin rules"));
    let mended = cluster.directory().join("mended.srl");
    fs::write(&mended, rule("y")).unwrap();
    cluster.tessera(&["admin", "rules", mended.to_str().unwrap()]);
    cluster.tessera(&["run"]);
    assert_eq!(exported(&cluster), ["<a:x> <a:p> <a:y> .", "<a:x> <a:q> <a:y> .", "<a:z> <a:p> <a:z> ."]);
}

#[test]
fn a_backup_whose_rules_are_no_longer_accepted_restores_with_mended_ones() {
    let [cluster, new] = [1, 1].map(|nodes| Cluster::start(TESSERA, nodes));
    let folder = cluster.directory().join("backup");
    let place = folder.display().to_string();
    save(&cluster, "facts", FACTS);
    cluster.tessera(&["run"]);
    back_up(&cluster, &[&place]);
    // Release 0.2 took a back-reference.
    let rules = serde_json::json!([
        {"name": "old.srl", "text": rule(r"(y)\\1") + " PREFIX e: <e:> DATA { e:one e:name 'Ada' }"},
        {"name": "old.n3", "text": "@prefix : <e:> . { :two :p ?o } => { ?o :p ?o } ."},
    ]);
    let path = files(folder.join("manifests")).remove(0);
    let mut manifest: serde_json::Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    manifest["history"]["rules"] = rules.clone();
    manifest["history"]["versions"][0]["rules"] = rules;
    let (text, mended) = (manifest.to_string(), folder.join("mended.srl"));
    let name = format!("000002.0-version-1-{:032x}.json", xxhash_rust::xxh3::xxh3_128(text.as_bytes()));
    fs::write(path.with_file_name(name), text).unwrap();
    fs::write(&mended, rule("y")).unwrap();

    refused(&new, &["restore", &place, "--last-seen", "1"], 2, "restore --rules");
    new.tessera(&["restore", &place, "--last-seen", "1", "--rules", mended.to_str().unwrap()]);
    assert_eq!(exported(&new).len(), 3);

    // The refused rules are still on record, with all that they name.
    for (term, records) in [("<e:one>", 1), ("<e:two>", 1), ("\"Ada\"", 1), ("<e:three>", 0)] {
        let asked = serde_json::json!([term]).to_string();
        let found = retried(|| new.send(0, "POST", "/admin/mentions", "application/json", &asked)).json();
        assert_eq!(found["records"].as_array().unwrap().len(), records, "{term}: {found}");
    }
}

#[test]
fn the_rules_of_a_repeated_restore_apply_unless_it_has_published_under_others() {
    let [cluster, new] = [1, 1].map(|nodes| Cluster::start(TESSERA, nodes));
    let place = cluster.directory().join("backup").display().to_string();
    save(&cluster, "facts", FACTS);
    back_up(&cluster, &[&place]);
    let restore = |rules| ["restore", &place, "--last-seen", "1", "--rules", rules];
    crash_at(&new, "restore-after-batch", &restore("")[..4]);
    for _ in 0..2 {
        new.tessera(&restore("rdfs"));
        assert_eq!(get(&new, "/versions/2")["rules"], serde_json::json!(["rdfs"]));
    }
    refused(&new, &restore("owl-rl"), 2, "under other rules");
}

/// The folder was written at 29ef0f3, between releases 0.1 and 0.2, after `<x:ada>` had been deleted and purged.
/// A second release of `<x:genes>`, a withdrawal and a quad were waiting for a run.
#[test]
fn a_backup_of_data_format_8_restores() {
    let cluster = Cluster::start(TESSERA, 1);
    let written = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/backup-format-8");
    cluster.tessera(&["restore", written, "--last-seen", "3"]);
    cluster.tessera(&["verify"]);
    let quads = cluster.tessera(&["export", "--asserted"]);
    let quads = regex::Regex::new(r"_:\S+").unwrap().replace_all(&quads, "_:");
    let mut quads = Vec::from_iter(quads.lines().filter(|line| !line.starts_with('#')));
    quads.sort_unstable();
    let expected = [
        "<x:New> <http://www.w3.org/2000/01/rdf-schema#subClassOf> <x:Gene> <x:genes> .",
        "<x:bob> <x:home> _: <x:people> .",
        "<x:bob> <x:name> \"Bob\" <x:people> .",
        "<x:gene> <http://www.w3.org/1999/02/22-rdf-syntax-ns#type> <x:New> <x:genes> .",
        "<x:late> <x:p> <x:o> <x:other> .",
        "_: <x:town> \"Ely\" <x:people> .",
    ];
    assert_eq!(quads, expected);
    let inferred_and_joined = "ASK { <x:gene> a <x:Gene> . <x:bob> <x:home>/<x:town> 'Ely' }";
    assert_eq!(cluster.tessera(&["query", inferred_and_joined]).trim(), "true");
}
