//! The backups that the nodes write by themselves.

use std::fs;
use std::path::Path;

use serde_json::Value;
use tessera_generate::{Graph, Part};
use tessera_testkit::cluster::{Cluster, retried, wait_until};

use crate::buckets::Bucket;
use crate::{FACTS, MISTAKE, TESSERA, files, get, refused, save};

/// A few batches fill one of its volumes.
fn cluster(nodes: usize, environment: &[(String, String)]) -> Cluster {
    let mut cluster = Cluster::stopped(TESSERA, nodes);
    cluster.environment.extend_from_slice(environment);
    cluster.environment.push(("TESSERA_VOLUME_RECORDS".into(), "4".into()));
    cluster.start_all();
    cluster.init();
    cluster
}

/// A cluster, and the folder that it archives to.
pub fn archiving(nodes: usize) -> (Cluster, String) {
    let cluster = cluster(nodes, &[]);
    let place = cluster.directory().join("archive").display().to_string();
    cluster.tessera(&["admin", "archive", &place]);
    (cluster, place)
}

/// Publishes a version, and waits until the archive has that, and so all before it.
pub fn catch_up(cluster: &Cluster) {
    cluster.tessera(&["update", "INSERT DATA { <a:clock> <a:tick> [] }"]);
    wait_until("the archive has caught up", || {
        let status = cluster.status(cluster.running()[0]);
        status["archive"]["version"] == status["version"] && status["archive"]["lag_seconds"] == 0
    });
}

/// Batches of all sizes and kinds, some of them sealed, and a draft.
pub fn fill(cluster: &Cluster) {
    let mut generated = Vec::new();
    Graph::new(60_000, 0).write(0, Part::WHOLE, &mut generated).unwrap();
    save(cluster, "generated", generated);
    save(cluster, "mistake", MISTAKE);
    save(cluster, "empty", "");
    save(cluster, "replacement?replace=true&graph=a:graph", FACTS);
    cluster.tessera(&["update", "--draft", "edit", "INSERT DATA { <a:only> <a:in> <a:draft> }"]);
    for number in 0..8 {
        cluster.tessera(&["update", &format!("DELETE {{ <a:s> <a:n> ?n }} INSERT {{ <a:s> <a:n> {number} }} WHERE {{ OPTIONAL {{ <a:s> <a:n> ?n }} }}")]);
    }
    catch_up(cluster);
}

pub fn assert_restores_alike(old: &Cluster, place: &str) -> Cluster {
    let new = cluster(1, &old.environment);
    new.tessera(&["restore", place, "--last-seen", "99"]);
    let fingerprint = |it: &Cluster| it.tessera(&["verify", "--fingerprint-only"]);
    assert_eq!(fingerprint(&new), fingerprint(old));
    new
}

fn follows_and_restores(place: &str, environment: &[(String, String)]) {
    let mut old = cluster(3, environment);
    save(&old, "before", "<a:saved> <a:before> <a:archive> .\n");
    old.tessera(&["admin", "archive", place]);
    fill(&old);
    let leader = old.leader();
    old.kill(leader);
    old.start_all();
    old.tessera(&["withdraw", "mistake"]);
    old.tessera(&["admin", "protect", "a:graph"]);
    old.tessera(&["admin", "rules", "rdfs", "equality"]);
    catch_up(&old);

    let new = assert_restores_alike(&old, place);
    for path in
        ["/versions/1", "/versions/7", "/versions/10", "/batches/mistake/withdrawal", "/admin/protected"]
    {
        assert_eq!(get(&new, path), get(&old, path), "{path}");
    }
    assert!(new.tessera(&["diff", "--draft", "edit"]).contains("<a:only>"));
    assert_eq!(new.status(0)["archive"], Value::Null);
    refused(&new, &["admin", "archive", place], 2, "another cluster");
    refused(&old, &["backup", place], 2, "only its nodes write");
    refused(&old, &["admin", "archive", "s3://hush-id:hush-key@bucket/more"], 2, "environment");

    old.tessera(&["admin", "purge"]);
    assert_restores_alike(&old, place);
    let shown = [old.get(0, "/admin/backup").text, old.tessera(&["status", "--json"])];
    assert!(!shown.into_iter().chain((0..3).map(|node| old.log(node))).any(|text| text.contains("hush")));
}

#[test]
fn a_folder_follows_the_cluster_and_restores_into_another() {
    // Should the place with keys in it ever be let through, it leads nowhere.
    let nowhere = Cluster::stopped(TESSERA, 1);
    follows_and_restores(
        nowhere.directory().join("archive").to_str().unwrap(),
        &crate::buckets::environment(&nowhere.address(0)),
    );
}

#[test]
fn so_does_a_bucket() {
    let Some(bucket) = Bucket::start() else { return };
    follows_and_restores("s3://bucket/some/prefix", &bucket.environment());
}

#[test]
fn batches_that_no_disk_has_are_refilled() {
    let (mut cluster, _) = archiving(3);
    fill(&cluster);
    let before = cluster.tessera(&["verify", "--fingerprint-only"]);
    (0..3).for_each(|node| cluster.kill(node));
    for file in (0..3).flat_map(|node| cluster.files(node)) {
        if fs::read(&file).unwrap().starts_with(tessera_rdf::Chunk::MAGIC) {
            fs::remove_file(file).unwrap();
        }
    }
    cluster.start_all();
    cluster.tessera(&["run", "--rebuild"]);
    assert_eq!(cluster.tessera(&["verify", "--fingerprint-only"]), before);
    assert!(cluster.tessera(&["diff", "--draft", "edit"]).contains("<a:only>"));
    assert!((0..3).any(|node| cluster.log(node).contains("refilled a batch")));
}

#[test]
fn a_cluster_whose_disks_are_all_old_answers_nobody_until_it_is_restored() {
    let (mut cluster, place) = archiving(3);
    save(&cluster, "shared", "<a:on> <a:all> <a:disks> .\n");
    cluster.copy_disks(&[0, 1, 2]);
    cluster.tessera(&["withdraw", "shared"]);
    cluster.tessera(&["admin", "protect", "a:consent"]);
    fill(&cluster);
    let before = cluster.tessera(&["verify", "--fingerprint-only"]);

    cluster.start_on_copied_disks(&[0, 1, 2]);
    wait_until("the alarm is raised", || {
        let answer = cluster.get(1, "/versions/latest");
        assert_ne!(answer.status, 200, "{}", answer.text);
        answer.text.contains(&format!("tessera restore {place}"))
    });
    refused(&cluster, &["restore", &place, "--last-seen", "1"], 2, "at least 10");
    cluster.tessera(&["restore", &place, "--last-seen", "10"]);
    assert_eq!(cluster.tessera(&["verify", "--fingerprint-only"]), before);
    assert_eq!(cluster.tessera(&["admin", "protect"]).trim(), "a:consent");
    catch_up(&cluster);
    (0..3).for_each(|node| cluster.kill(node));
    cluster.start_all();
    cluster.wait_ready();
    assert_restores_alike(&cluster, &place);
}

fn holds(place: &str, text: &str) -> bool {
    let mut all =
        ["chunks", "pages", "manifests"].into_iter().flat_map(|it| files(Path::new(place).join(it)));
    all.any(|file| fs::read(file).unwrap_or_default().windows(text.len()).any(|it| it == text.as_bytes()))
}

#[test]
fn a_place_that_is_away_is_reported_holds_up_only_a_purge_and_is_mended_and_erased_when_it_returns() {
    let (cluster, place) = archiving(1);
    save(&cluster, "kept", FACTS);
    save(&cluster, "consent", "<a:x> <a:gave> <Zq8:Wv3Jk> .\n");
    cluster.tessera(&["update", "--draft", "edit", "DELETE WHERE { <Zq8:Wv3Jk> ?p ?o }"]);
    catch_up(&cluster);
    save(&cluster, "later", MISTAKE);
    let first = files(format!("{place}/chunks"));
    catch_up(&cluster);
    assert!(holds(&place, "Wv3Jk"));
    let later = files(format!("{place}/chunks")).into_iter().filter(|file| !first.contains(file));

    let away = format!("{place}-away");
    fs::rename(&place, &away).unwrap();
    fs::create_dir(&place).unwrap();
    later.for_each(|file| {
        fs::remove_file(Path::new(&away).join("chunks").join(file.file_name().unwrap())).unwrap()
    });
    cluster.tessera(&["withdraw", "consent"]);
    let run = retried(|| cluster.send(0, "POST", "/admin/purge", "", "")).json()["run"].clone();
    let report = || get(&cluster, &format!("/runs/{run}"));
    wait_until("the purge waits", || {
        report()["waiting_for"].as_str().is_some_and(|it| it.contains("archive"))
    });
    wait_until("the status says why", || cluster.tessera(&["status"]).contains("mount it"));
    assert!(!cluster.get(0, "/metrics").text.contains("tessera_archive_lag_seconds 0"));
    assert!(files(&place).is_empty());

    fs::rename(&away, &place).unwrap();
    wait_until("the purge is done", || report()["state"] == "published");
    assert!(!holds(&place, "Wv3Jk"));
    assert_restores_alike(&cluster, &place);
}

#[test]
fn files_that_the_archive_has_lost_are_written_again_and_a_crash_loses_none() {
    let (mut cluster, place) = archiving(1);
    fill(&cluster);
    cluster.kill(0);
    files(format!("{place}/chunks")).iter().for_each(|file| fs::write(file, "cut").unwrap());
    files(format!("{place}/pages")).iter().step_by(2).for_each(|file| fs::remove_file(file).unwrap());
    for failpoint in ["chunk", "manifest", "pruning"] {
        cluster.start_node(0, &[("TESSERA_FAILPOINTS", &format!("archive-before-{failpoint}=crash"))]);
        // Files that are mended get their old names, so only a change needs a new manifest.
        wait_until("the node crashes", || {
            cluster.put_batch(0, failpoint, MISTAKE);
            cluster.log(0).contains(&format!("failpoint archive-before-{failpoint}"))
        });
        cluster.wait_for_exit(0);
    }
    cluster.start_all();
    catch_up(&cluster);
    assert_restores_alike(&cluster, &place);
}

#[test]
fn unfit_places_are_refused() {
    let cluster = cluster(1, &[]);
    let [backups, file] =
        ["backups", "file"].map(|name| cluster.directory().join(name).display().to_string());
    cluster.tessera(&["backup", &backups]);
    fs::write(&file, "").unwrap();
    for (place, complaint) in [
        ("", "absolute"),
        ("archive", "absolute"),
        ("tape://archive", "expected a directory"),
        (&backups, "has backups"),
        (&file, "cannot use"),
        (cluster.data(0).join("archive").to_str().unwrap(), "data directory"),
    ] {
        refused(&cluster, &["admin", "archive", place], 2, complaint);
    }
    cluster.tessera(&["admin", "archive", &format!("{backups}-archive")]);
    cluster.tessera(&["admin", "archive", "--off"]);
    assert_eq!(cluster.status(0)["archive"], Value::Null);
}

#[test]
fn a_purge_says_that_it_waits_for_a_full_archive_and_goes_on_once_there_is_room() {
    let cluster = cluster(1, &[]);
    let disk = cluster.directory().join("small");
    let Some(_mounted) = tessera_testkit::cluster::SmallDisk::mount(&disk, "1m") else { return };
    cluster.tessera(&["admin", "archive", disk.join("archive").to_str().unwrap()]);
    save(&cluster, "mistake", MISTAKE);
    catch_up(&cluster);
    fs::write(disk.join("filling"), vec![1; 1 << 20]).unwrap_err();
    cluster.tessera(&["withdraw", "mistake"]);
    let run = retried(|| cluster.send(0, "POST", "/admin/purge", "", "")).json()["run"].clone();
    let report = || cluster.get(0, &format!("/runs/{run}")).json();
    wait_until("the report names the archive and the cause", || {
        report()["waiting_for"]
            .as_str()
            .is_some_and(|it| it.contains("archive") && it.contains("No space left"))
    });
    fs::remove_file(disk.join("filling")).unwrap();
    wait_until("the purge is done", || report()["state"] == "published");
}
