//! What a purge has erased stays out of the archive.

use std::fs;

use tessera_testkit::cluster::{Cluster, request, wait_until};

use crate::buckets::Bucket;
use crate::{TESSERA, save};

fn archive_a_person(cluster: &Cluster, place: &str) {
    save(cluster, "person", "<x:ada> <x:diagnosis> \"rare\" .\n");
    cluster.tessera(&["run"]);
    cluster.tessera(&["admin", "archive", place]);
    wait_until("the person is archived", || cluster.status(0)["archive"]["version"] == 1);
    cluster.tessera(&["withdraw", "person"]);
}

#[test]
fn a_purge_and_then_keep_delete_the_old_versions_of_the_backups_objects_and_of_no_others() {
    for case in ["versioning is on", "it is suspended", "only a proxy reaches the bucket"] {
        let Some(bucket) = Bucket::start() else { return };
        let ask = |method, target: &str, body: &str| {
            let signed = "AWS4-HMAC-SHA256 Credential=id/20270101/us-east-1/s3/aws4_request, SignedHeaders=host, Signature=0";
            let headers = [("authorization", signed), ("content-type", "application/xml")];
            request(method, &bucket.ports.url(0, target), &headers, body.as_bytes()).text
        };
        let count = |prefix| {
            ask("GET", &format!("/bucket?versions&prefix={prefix}"), "").matches("<Version>").count()
        };
        let (mut cluster, nowhere) = (Cluster::stopped(TESSERA, 1), Cluster::stopped(TESSERA, 1));
        let address = match case {
            "versioning is on" => bucket.ports.address(0),
            "it is suspended" => crate::buckets::as_if_suspended(bucket.ports.address(0)),
            _ => {
                cluster.environment.push(("AWS_PROXY_URL".into(), bucket.ports.url(0, "")));
                nowhere.address(0)
            }
        };
        cluster.environment.extend(crate::buckets::environment(&address));
        cluster.start_all();
        cluster.init();
        ask(
            "PUT",
            "/bucket?versioning",
            "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>",
        );
        let notes = ["archive/notes", "backups/chunks/notes"];
        for (key, text) in notes.into_iter().flat_map(|key| [(key, "old"), (key, "new")]) {
            ask("PUT", &format!("/bucket/{key}"), text);
        }
        archive_a_person(&cluster, "s3://bucket/archive");
        cluster.tessera(&["backup", "s3://bucket/backups"]);
        assert_eq!(["archive/chunks/", "backups/chunks/"].map(count), [1, 3]);
        cluster.tessera(&["admin", "purge"]);
        cluster.tessera(&["backup", "s3://bucket/backups", "--keep", "1"]);
        let left =
            ["archive/chunks/", "backups/chunks/", notes[0], notes[1], "backups/manifests/"].map(count);
        assert_eq!(left, [0, 2, 2, 2, 1], "{case}");
        assert!(count("archive/manifests/") > 0);
    }
}

#[test]
fn a_chunk_that_reaches_the_archive_after_the_purge_is_deleted_again() {
    let cluster = Cluster::start(TESSERA, 1);
    let place = cluster.directory().join("archive");
    archive_a_person(&cluster, place.to_str().unwrap());
    let chunk = fs::read_dir(place.join("chunks")).unwrap().next().unwrap().unwrap().path();
    let content = fs::read(&chunk).unwrap();
    cluster.tessera(&["admin", "purge"]);
    assert!(!chunk.exists());
    fs::write(&chunk, content).unwrap();
    wait_until("the late chunk is gone", || !chunk.exists());
}

#[test]
fn a_purge_that_comes_back_from_the_archive_erases_the_text_of_a_drafts_update() {
    let (mut cluster, place) = crate::archive::archiving(1);
    save(&cluster, "people", "<x:bob> <x:gave> <x:vial> .\n");
    cluster.tessera(&["run"]);
    let update = "INSERT { ?it a <x:Sample> } WHERE { ?who <x:gave> ?it FILTER(?who != <x:lovelace>) }";
    cluster.tessera(&["update", "--draft", "edit", update]);
    cluster.copy_disks(&[0]);
    cluster.tessera(&["admin", "purge"]);
    cluster.start_on_copied_disks(&[0]);
    crate::archive_faults::wait_for_refusal(&cluster, "tessera restore");
    let is_quoted = || {
        let mut files = crate::files(cluster.data(0).join("catalog")).into_iter().flat_map(fs::read);
        files.any(|bytes| bytes.windows(8).any(|word| word == b"lovelace"))
    };
    assert!(is_quoted());
    cluster.tessera(&["restore", &place, "--last-seen", "9"]);
    wait_until("no file of the catalog has the term", || !is_quoted());
}

#[test]
fn a_salvage_of_old_disks_is_refused_if_their_archive_has_a_later_withdrawal() {
    let mut cluster = Cluster::start(TESSERA, 1);
    let [place, to, old, new] = ["archive", "salvaged", "node-0.old", "node-0"]
        .map(|it| cluster.directory().join(it).display().to_string());
    save(&cluster, "person", "<x:ada> <x:diagnosis> \"rare\" .\n");
    cluster.tessera(&["admin", "archive", &place]);
    cluster.copy_disks(&[0]);
    cluster.tessera(&["withdraw", "person"]);
    cluster.tessera(&["admin", "purge"]);
    cluster.kill(0);
    crate::refused(&cluster, &["salvage", &old, "--to", &to], 1, "the withdrawal of batch person");
    cluster.tessera(&["salvage", &old, "--partial", "--to", &to]);
    cluster.tessera(&["salvage", &old, &new, "--to", &to]);
}

#[test]
fn so_it_is_if_no_archive_can_show_that_nothing_came_later() {
    let mut cluster = Cluster::start(TESSERA, 1);
    let [place, moved, to, old, new] = ["archive", "moved", "salvaged", "node-0.old", "node-0"]
        .map(|it| cluster.directory().join(it).display().to_string());
    let refused = |cluster: &Cluster, arguments: &[&str], status, complaint| {
        crate::refused(cluster, &[&["salvage", "--to", &to], arguments].concat(), status, complaint);
        assert!(crate::files(&to).is_empty());
    };
    save(&cluster, "person", "<x:ada> <x:diagnosis> \"rare\" .\n");
    cluster.copy_disks(&[0]);
    refused(&cluster, &[&old], 1, "--accept-old-disks");
    cluster.tessera(&["admin", "archive", &place, "--wait"]);
    refused(&cluster, &[&old, "--archive", &place, "--accept-old-disks"], 1, "which these directories lack");
    let (other, others_place) = crate::archive::archiving(1);
    crate::archive::catch_up(&other);
    refused(&cluster, &[&new, "--archive", &others_place], 2, "another cluster");

    cluster.kill(0);
    fs::rename(&place, &moved).unwrap();
    refused(&cluster, &[&new], 1, "--accept-old-disks");
    cluster.tessera(&["salvage", &new, "--archive", &moved, "--to", &format!("{to}-checked")]);
    fs::rename(&moved, &place).unwrap();

    cluster.start_all();
    fs::remove_dir_all(&old).unwrap();
    cluster.copy_disks(&[0]);
    crate::archive::catch_up(&cluster);
    cluster.tessera(&["admin", "archive", "--off"]);
    cluster.tessera(&["withdraw", "person"]);
    cluster.tessera(&["admin", "purge"]);
    refused(&cluster, &[&old], 1, "has gone on without it");
}

#[test]
fn so_it_is_if_the_cluster_has_left_its_archive_just_after_a_restart() {
    let (mut cluster, place) = crate::archive::archiving(1);
    save(&cluster, "person", "<x:ada> <x:diagnosis> \"rare\" .\n");
    crate::archive::catch_up(&cluster);
    let claim = || fs::read(format!("{place}/writer.json")).unwrap();
    let before = claim();
    cluster.copy_disks(&[0]);
    wait_until("the new process asks for the archive", || claim() != before);
    cluster.tessera(&["admin", "archive", "--off"]);
    let old = cluster.data(0).with_extension("old").display().to_string();
    let salvage = ["salvage", &old, "--to", &format!("{place}-salvaged")];
    crate::refused(&cluster, &salvage, 1, "has gone on without it");
}

#[test]
fn so_it_is_if_the_archive_could_not_be_written_when_the_cluster_left_it() {
    let (mut cluster, place) = crate::archive::archiving(1);
    save(&cluster, "person", "<x:ada> <x:diagnosis> \"rare\" .\n");
    cluster.copy_disks(&[0]);
    crate::archive::catch_up(&cluster);
    let away = format!("{place}-unmounted");
    fs::rename(&place, &away).unwrap();
    cluster.tessera(&["admin", "archive", "--off"]);
    cluster.kill(0);
    cluster.start_all();
    cluster.tessera(&["withdraw", "person"]);
    fs::rename(&away, &place).unwrap();
    let claim = || fs::read_to_string(format!("{place}/writer.json")).unwrap();
    wait_until("the archive has been told", || claim().contains("has_left"));
    let old = cluster.data(0).with_extension("old").display().to_string();
    let salvage = ["salvage", &old, "--to", &format!("{place}-salvaged")];
    crate::refused(&cluster, &salvage, 1, "has gone on without it");
}

#[test]
fn so_it_is_if_a_draft_has_been_discarded_and_purged_since() {
    let (mut cluster, place) = crate::archive::archiving(1);
    save(&cluster, "person?draft=night", "<x:ada> <x:diagnosis> \"rare\" .\n");
    cluster.copy_disks(&[0]);
    cluster.tessera(&["draft", "discard", "night"]);
    cluster.tessera(&["admin", "purge"]);
    let old = cluster.data(0).with_extension("old").display().to_string();
    crate::refused(
        &cluster,
        &["salvage", &old, "--to", &format!("{place}-salvaged")],
        1,
        "the purge of version",
    );
}

#[test]
fn so_it_is_for_any_other_change_that_only_the_archive_has() {
    let changes: [(&[&str], _); 2] = [
        (&["erase", "<x:ada>", "--no-purge", "--yes"], "has a batch"),
        (&["admin", "keep-versions", "7"], "a change of a setting"),
    ];
    for (change, complaint) in changes {
        let (mut cluster, _) = crate::archive::archiving(1);
        save(&cluster, "person", "<x:ada> <x:diagnosis> \"rare\" .\n");
        crate::archive::catch_up(&cluster);
        cluster.copy_disks(&[0]);
        cluster.tessera(change);
        let [old, new, to] =
            ["old", "", "salvaged"].map(|it| cluster.data(0).with_extension(it).display().to_string());
        wait_until(complaint, || {
            let output = cluster.command(&["salvage", &old, "--to", &to]).output().unwrap();
            !output.status.success() && String::from_utf8_lossy(&output.stderr).contains(complaint)
        });
        cluster.kill(0);
        cluster.tessera(&["salvage", &old, &new, "--to", &to]);
    }
}

/// A new leader erases once, and then not for an hour. The chunk that is put back stands for what the write brings.
#[test]
fn a_write_that_was_given_up_has_the_archive_erased_again_when_it_ends() {
    let mut cluster = Cluster::start(TESSERA, 1);
    let place = cluster.directory().join("archive");
    archive_a_person(&cluster, place.to_str().unwrap());
    let chunk = fs::read_dir(place.join("chunks")).unwrap().next().unwrap().unwrap().path();
    let content = fs::read(&chunk).unwrap();
    cluster.tessera(&["admin", "purge"]);
    cluster.kill(0);
    fs::write(&chunk, &content).unwrap();
    cluster.start_node(0, &[("TESSERA_FAILPOINTS", "backup-while-writing-chunk=sleep:15000@1")]);
    wait_until("the new leader has erased", || !chunk.exists());
    fs::write(&chunk, content).unwrap();
    save(&cluster, "slow", "<x:s> <x:p> <x:o> .\n");
    wait_until("the late chunk is gone", || !chunk.exists());
}
