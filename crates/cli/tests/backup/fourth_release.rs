//! What release 0.4 has left behind opens whole, and nothing is built on its closures. `data-0.4/make.py` tells the stories.

use std::collections::BTreeSet;
use std::fs;

use tessera_testkit::cluster::{Cluster, retried, wait_until};

use crate::third_release::{answers, assert_answers, last_closure, old, start, unpacked_from};
use crate::{TESSERA, get, refused};

const LAPSED: &str = "<http://example.org/Lapsed>";
/// The `owl-el` of 0.3 misses it.
const PAIR: &str =
    "<http://example.org/A> <http://www.w3.org/2000/01/rdf-schema#subClassOf> <http://example.org/B>";

/// The draft becomes the version that 0.4 has shown for it.
pub fn assert_publishes_the_draft(cluster: &Cluster, source: &Cluster) {
    cluster.tessera(&["draft", "publish", "open"]);
    let preview = answers(source)["/versions/latest/triples?draft=open"].clone();
    assert_answers(cluster, [("/versions/latest/triples".to_owned(), preview)]);
    cluster.tessera(&["verify"]);
    cluster.tessera(&["verify", "--dataset", "genes"]);
}

#[test]
fn drafts_datasets_tags_and_sealed_records_are_found_and_again_after_a_restart() {
    let mut cluster = unpacked_from("0.4", "curated", 3);
    let mut expected = answers(&cluster);
    // Backups now also have what `admin keep-changes` has set.
    let history = &mut expected.get_mut("/admin/backup").unwrap().1;
    let mut parsed: serde_json::Value = history.parse().unwrap();
    let kept = serde_json::json!({"kind": "option", "name": "keep-changes", "value": "6311520000000"});
    parsed["settings"].as_array_mut().unwrap().push(kept);
    *history = parsed.to_string();
    for _ in 0..2 {
        cluster.running().into_iter().for_each(|node| cluster.kill(node));
        start(&mut cluster);
        assert_answers(&cluster, expected.clone());
    }
    assert_publishes_the_draft(&cluster, &cluster);
    assert_answers(&cluster, answers(&cluster).into_iter().filter(|(path, _)| path.contains("cited")));
}

#[test]
fn its_backup_its_archive_and_a_salvage_of_its_directories_are_restored() {
    let source = unpacked_from("0.4", "curated", 3);
    let mut salvage = source.command(&["salvage", "--accept-old-disks", "--to", &old(&source, "salvaged")]);
    assert!(salvage.args((0..3).map(|node| source.data(node))).status().unwrap().success());
    for place in ["backup", "archive", "salvaged"] {
        let new = Cluster::start(TESSERA, 1);
        new.tessera(&["restore", &old(&source, place), "--last-seen", "20"]);
        let is_kept = |path: &String| path.starts_with("/batches/") || path.contains("/latest/triples");
        assert_answers(&new, answers(&source).into_iter().filter(|(path, _)| is_kept(path)));
        assert_answers(&new, last_closure(&source));
        assert_publishes_the_draft(&new, &source);
    }
}

#[test]
fn a_draft_that_was_purged_comes_back_onto_its_old_disks() {
    let mut cluster = unpacked_from("0.4", "stale", 1);
    let place = old(&cluster, "archive");
    start(&mut cluster);
    cluster.tessera(&["admin", "archive", &place]);
    cluster.copy_disks(&[0]);
    cluster.tessera(&["admin", "purge"]);
    cluster.start_on_copied_disks(&[0]);
    crate::archive_faults::wait_for_refusal(&cluster, "tessera restore");
    cluster.tessera(&["restore", &place, "--last-seen", "9"]);
}

#[test]
fn whatever_makes_the_first_version_builds_on_neither_the_old_closure_nor_the_old_rules() {
    let deletion = format!("DELETE {{ ?sample ?p ?c }} WHERE {{ ?sample ?p ?c . ?c a {LAPSED} }}");
    let in_steps = format!("INSERT DATA {{ <a:s> <a:p> <a:o> }}; {deletion}");
    let firsts: [&[&str]; 6] = [
        &["run"],
        &["update", &deletion],
        &["update", &in_steps],
        &["draft", "publish", "night"],
        &["admin", "purge"],
        &["restore"],
    ];
    for first in firsts {
        let mut cluster = unpacked_from("0.4", "stale", 1);
        start(&mut cluster);
        if first == ["restore"] {
            let (new, place) = (Cluster::start(TESSERA, 1), old(&cluster, "backup"));
            cluster.tessera(&["backup", &place]);
            new.tessera(&["restore", &place, "--last-seen", "1"]);
            cluster = new;
        } else {
            cluster.tessera(first);
        }
        let export = cluster.tessera(&["export"]);
        assert!(
            export.contains(PAIR) && export.contains("/sample>") && !export.contains(LAPSED),
            "{first:?}"
        );
        let changes = retried(|| cluster.get(0, "/versions/2/changes?since=1"));
        assert!(changes.status == 410 || changes.text.contains(PAIR), "{first:?}: {changes:?}");
        refused(&cluster, &["draft", "publish", "lapsed"], 2, "its update");
        cluster.tessera(&["verify"]);
        let version = get(&cluster, "/versions/latest");
        cluster.kill(0);
        start(&mut cluster);
        cluster.tessera(&["run"]);
        assert_eq!(get(&cluster, "/versions/latest"), version, "one rebuild is enough");
    }
}

#[test]
fn before_that_a_draft_is_reasoned_anew_and_the_checks_of_the_old_version_name_the_cause() {
    let mut cluster = unpacked_from("0.4", "stale", 1);
    start(&mut cluster);
    let preview = retried(|| cluster.get(0, "/versions/latest/triples?draft=night")).text;
    assert!(preview.contains(PAIR) && !preview.contains(LAPSED));
    refused(&cluster, &["verify"], 1, "an earlier release");
    let class = "<http://www.w3.org/1999/02/22-rdf-syntax-ns#type>";
    refused(&cluster, &["explain", "<http://example.org/consent>", class, LAPSED], 2, "an earlier release");
}

#[test]
fn its_cliques_of_blank_nodes_keep_their_names_until_a_patch_renames_them() {
    let mut cluster = unpacked_from("0.4", "cliques", 1);
    start(&mut cluster);
    assert_answers(&cluster, answers(&cluster));
    let export = || {
        std::collections::BTreeSet::from_iter(
            cluster.tessera(&["export", "--canonical"]).lines().map(str::to_owned),
        )
    };
    let mut copy = export();
    for command in [&["run"][..], &["admin", "purge"]] {
        cluster.tessera(command);
        let patch = cluster.tessera(&["diff", "--canonical"]);
        assert_eq!(patch.is_empty(), command != ["run"]);
        for row in patch.lines() {
            assert!(if row.starts_with('A') { copy.insert(row[2..].into()) } else { copy.remove(&row[2..]) });
        }
        assert_eq!(copy, export());
    }
}

#[test]
fn a_draft_mends_the_data_for_which_the_rebuild_fails() {
    let mut cluster = unpacked_from("0.4", "overlong", 1);
    start(&mut cluster);
    let genes =
        || BTreeSet::from_iter(cluster.tessera(&["export", "--dataset", "genes"]).lines().map(str::to_owned));
    let before = genes();
    refused(&cluster, &["run"], 1, "digits");
    let reading = "DELETE WHERE { GRAPH <x:doses> { <http://example.org/bob> ?p ?o } }";
    cluster.tessera(&["update", "--draft", "mend", reading]);
    refused(&cluster, &["draft", "publish", "mend"], 2, "--if-match 1");
    cluster.tessera(&["draft", "publish", "mend", "--if-match", "1"]);
    assert_eq!(cluster.tessera(&["export"]).matches("/twice>").count(), 1);
    assert_eq!(genes(), before);
    let reports = (1..20).map(|run| cluster.get(0, &format!("/runs/{run}")).json());
    let mut of_genes = reports.filter(|it| it["dataset"] == "genes" && it["version"] == 2);
    assert_eq!(of_genes.next().unwrap()["from_batches"], true);
    cluster.tessera(&["verify"]);
}

#[test]
fn that_draft_takes_along_the_live_changes_that_wait_for_the_rebuild() {
    let mut cluster = unpacked_from("0.4", "overlong", 1);
    start(&mut cluster);
    let dose = |who, dose: &str| format!("<http://example.org/{who}> <http://example.org/dose> {dose}");
    for who in ["cy", "slip"] {
        let edit = format!("INSERT DATA {{ GRAPH <http://example.org/genes> {{ {} }} }}", dose(who, "4"));
        assert!(cluster.tessera(&["update", "--no-wait", "--id", who, &edit]).contains("version 2"));
    }
    cluster.tessera(&["withdraw", "slip"]);
    let mend = format!("DELETE DATA {{ GRAPH <x:doses> {{ {} }} }}", dose("bob", &"9".repeat(1200)));
    cluster.tessera(&["update", "--draft", "mend", &mend]);
    assert!(!cluster.tessera(&["export", "--draft", "mend"]).contains("/cy>"));
    assert!(cluster.tessera(&["draft", "publish", "mend", "--patience", "30"]).contains("version 2"));
    assert_eq!(get(&cluster, "/versions/2")["batches"][0], "cy");
    let exports = || {
        [&["export"][..], &["export", "--dataset", "genes"]]
            .map(|it| BTreeSet::from_iter(cluster.tessera(it).lines().map(str::to_owned)))
    };
    let published = exports();
    let count = |text| published.each_ref().map(|all| all.iter().filter(|it| it.contains(text)).count());
    assert_eq!(["/twice>", "/dose> \"4", "/slip>"].map(count), [[2, 0], [1, 1], [0, 0]]);
    cluster.tessera(&["verify"]);
    cluster.tessera(&["run", "--rebuild"]);
    assert_eq!(exports(), published);
}

#[test]
fn its_drafts_undo_no_later_live_change() {
    for (is_restored, is_overtaken) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut cluster = unpacked_from("0.4", "tidying", 1);
        start(&mut cluster);
        if is_overtaken {
            cluster.tessera(&[
                "update",
                "INSERT DATA { GRAPH <x:a> { <x:edit> <x:p> 1 } GRAPH <x:b> { <x:edit> <x:p> 1 } }",
            ]);
            let rows = String::from_iter((0..30).map(|n| format!("<x:s> <x:holds> {n} . ")));
            cluster.tessera(&["update", &format!("INSERT DATA {{ GRAPH <x:d> {{ {rows} }} }}")]);
            cluster.tessera(&["admin", "rules", "rdfs"]);
        }
        if is_restored {
            let (new, place) = (Cluster::start(TESSERA, 1), old(&cluster, "backup"));
            cluster.tessera(&["backup", &place]);
            new.tessera(&["restore", &place, "--last-seen", "99"]);
            cluster = new;
        }
        refused(&cluster, &["draft", "publish", "overtaken"], 2, "<x:c>");
        for (draft, why) in [
            ("drop", "<x:a>"),
            ("clear", "<x:b>"),
            ("rules", "its rules"),
            ("stub", "<x:d>"),
            ("notes", "another effect"),
        ] {
            match is_overtaken {
                true => refused(&cluster, &["draft", "publish", draft], 2, why),
                false => drop(cluster.tessera(&["draft", "publish", draft])),
            }
        }
        if is_overtaken {
            let seen = get(&cluster, "/versions/latest")["version"].to_string();
            refused(&cluster, &["draft", "publish", "stub", "--if-match", &seen], 2, "under a tenth");
        }
    }
}

fn open_drafts(cluster: &Cluster) -> Vec<String> {
    let drafts = get(cluster, "/drafts");
    drafts.as_array().unwrap().iter().map(|it| it["draft"].as_str().unwrap().to_owned()).collect()
}

#[test]
fn a_withdrawal_or_rules_that_its_drafts_were_published_without_raise_the_alarm_and_come_back() {
    take_back_changes_of_published_drafts(0);
}

#[test]
fn they_do_so_even_once_the_versions_and_the_batch_are_sealed() {
    take_back_changes_of_published_drafts(16);
}

#[test]
fn lost_rules_raise_the_alarm_even_if_their_draft_was_published_with_others() {
    let mut cluster = unpacked_from("0.4", "forked", 3);
    cluster.set_seeds(2);
    (0..2).for_each(|node| cluster.start_node(node, &[]));
    // The second is as a retry after a lost answer.
    for _ in 0..2 {
        cluster.tessera(&["admin", "rules", "owl-horst", "--draft", "rules"]);
    }
    cluster.tessera(&["draft", "publish", "rules"]);
    cluster.start_node(2, &[]);
    wait_until("the alarm is raised", || cluster.get(0, "/status").text.contains("of draft rules"));
}

fn take_back_changes_of_published_drafts(later_versions: usize) {
    let mut cluster = unpacked_from("0.4", "forked", 3);
    cluster.set_seeds(2);
    cluster.environment.extend((later_versions > 0).then(|| ("TESSERA_VOLUME_RECORDS".into(), "3".into())));
    (0..2).for_each(|node| cluster.start_node(node, &[]));
    cluster.tessera(&["draft", "publish", "rules"]);
    for number in 0..later_versions {
        cluster.tessera(&["update", &format!("INSERT DATA {{ <x:later> <x:p> {number} }}")]);
    }
    wait_until("the early records are sealed", || {
        let metrics = cluster.get(0, "/metrics").text;
        let sealed = metrics.lines().find_map(|it| it.strip_prefix("tessera_sealed_batches ")?.parse().ok());
        sealed >= Some(later_versions * 3 / 4)
    });
    cluster.start_node(2, &[]);
    wait_until("the alarm is raised", || cluster.get(0, "/status").text.contains("change 2 of draft"));
    let place = old(&cluster, "salvaged");
    let mut salvage = cluster.command(&["salvage", "--accept-old-disks", "--to", &place]);
    assert!(salvage.args((0..3).map(|node| cluster.data(node))).status().unwrap().success());
    cluster.tessera(&["restore", &place, "--last-seen", "40"]);
    let drafts = open_drafts(&cluster);
    assert_eq!(drafts.len(), 2);
    for draft in drafts {
        assert_eq!(get(&cluster, &format!("/drafts/{draft}"))["changes"].as_array().unwrap().len(), 1);
        cluster.tessera(&["draft", "publish", &draft]);
    }
    (0..3).for_each(|node| cluster.kill(node));
    start(&mut cluster);
    assert!(!cluster.tessera(&["export"]).contains("mistake"));
    assert_eq!(get(&cluster, "/versions/latest")["rules"], serde_json::json!(["rdfs"]));
}

#[test]
fn a_lost_publication_from_its_archive_ends_the_draft() {
    let mut cluster = unpacked_from("0.4", "behind", 1);
    cluster.start_all();
    // The alarm may come before its answer.
    let mut moving = cluster.command(&["admin", "archive", &old(&cluster, "archive")]).spawn().unwrap();
    crate::archive_faults::wait_for_refusal(&cluster, "tessera restore");
    moving.kill().and_then(|()| moving.wait()).unwrap();
    cluster.tessera(&["restore", &old(&cluster, "archive"), "--last-seen", "20"]);
    assert_eq!(open_drafts(&cluster), ["stale"]);
    let export = cluster.tessera(&["export"]);
    assert!(export.contains("/s9>") && !export.contains("mistake"));
    assert_eq!(get(&cluster, "/versions/latest")["rules"][1], "consistency");
}

#[test]
fn its_draft_does_not_undo_a_return_to_the_rules_that_it_began_with() {
    let mut cluster = unpacked_from("0.4", "behind", 1);
    cluster.start_all();
    cluster.tessera(&["admin", "archive", "--off"]);
    refused(&cluster, &["draft", "publish", "stale"], 2, "its rules");
    cluster.tessera(&["admin", "rules", "owl-rl", "consistency", "--draft", "stale"]);
    cluster.tessera(&["draft", "publish", "stale"]);
}

#[test]
fn its_place_takes_the_backups_of_a_cluster_that_was_salvaged_from_it() {
    ["publish", "discard"].into_iter().for_each(back_up_after_a_salvage);
}

fn back_up_after_a_salvage(end_of_draft: &str) {
    let first = unpacked_from("0.4", "behind", 1);
    let [salvaged, place] = ["salvaged", "place"].map(|it| old(&first, it));
    for to in [&salvaged, &place] {
        first.tessera(&["salvage", "--accept-old-disks", first.data(0).to_str().unwrap(), "--to", to]);
    }
    // A backup of 0.4 is like that salvage, but names its cluster.
    let manifest = fs::read_to_string(&crate::files(format!("{place}/manifests"))[0]).unwrap();
    let mut manifest: serde_json::Value = serde_json::from_str(&manifest).unwrap();
    manifest["history"]["cluster"] = 7.into();
    let checksum = xxhash_rust::xxh3::xxh3_128(manifest.to_string().as_bytes());
    fs::write(format!("{place}/manifests/000002-{checksum:032x}.json"), manifest.to_string()).unwrap();
    let new = Cluster::start(TESSERA, 1);
    new.tessera(&["restore", &salvaged, "--last-seen", "20"]);
    new.tessera(&["draft", end_of_draft, "night"]);
    new.tessera(&["admin", "purge"]);
    new.tessera(&["backup", &place, "--keep", "1"]);
    assert_eq!(crate::files(format!("{place}/manifests")).len(), 1);
}
