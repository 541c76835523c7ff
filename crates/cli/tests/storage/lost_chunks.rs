//! What becomes of the chunks of a lost history, with a record of their batch and without.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use rustix::process::Signal;
use tessera_catalog::{FileId, JobId};
use tessera_testkit::cluster::{Cluster, retried, wait_until};

use crate::TESSERA;
use crate::catalog::{assert_says, copy_folder, metric, salvage, salvaged};
use crate::forks::{KNOWING, chunk_terms, forked_by, id_of, save};

#[test]
fn the_chunks_of_a_lost_history_go_after_its_restore_however_high_their_ids() {
    let theirs = |cluster: &Cluster| save(cluster, "lost", &["lost"]);
    let mut cluster = forked_by(|cluster| save(cluster, "base", &["kept"]), theirs, |_| {});
    // As if the lost side had been through restores of its own.
    cluster.kill(KNOWING);
    let chunk = cluster.files(KNOWING).into_iter().find(|it| !chunk_terms(it).is_empty()).unwrap();
    let path = copy_chunk(&chunk, JobId(1 << 50));
    let reports = |cluster: &Cluster| {
        cluster.log(KNOWING).matches("ERROR tessera_consensus::history::keep: the cluster has lost").count()
    };
    let before = reports(&cluster);
    cluster.start_all();
    wait_until("it reports again", || reports(&cluster) > before);

    assert_says(salvage(&cluster, &[KNOWING], &["--partial"]), true, "salvaged 2 of 2");
    cluster.tessera(&["restore", &salvaged(&cluster), "--last-seen", "5"]);
    wait_until("the chunk is deleted", || !path.exists());
}

/// The holder of a chunk may have been killed before it heard of the batch, whose record is then on other machines.
/// Returns a cluster that was restored while node 3 was away, a lost chunk with a record, and one without.
fn restored_without_a_member() -> (Cluster, PathBuf, PathBuf) {
    let theirs = |cluster: &Cluster| save(cluster, "lost", &["lost"]);
    let mut cluster = forked_by(|cluster| save(cluster, "base", &["kept"]), theirs, |_| {});
    let is_lost = |path: &PathBuf| chunk_terms(path).iter().any(|term| term == "\"lost\"");
    let recorded = cluster.files(KNOWING).into_iter().find(is_lost).unwrap();
    let unrecorded = copy_chunk(&recorded, JobId(id_of(&recorded).job.0 + 1000));
    fs::copy(&recorded, cluster.directory().join("recorded")).unwrap();
    cluster.kill(3);
    wait_until("the member is missed", || metric(&cluster, 0, "nodes_up") == 4);

    assert_says(salvage(&cluster, &[KNOWING], &["--partial"]), true, "salvaged 2 of 2");
    cluster.tessera(&["restore", &salvaged(&cluster), "--last-seen", "5"]);
    (cluster, recorded, unrecorded)
}

/// Starts a purge, which must come to wait for `what`. Returns the path of its report.
#[track_caller]
fn purge_until(cluster: &Cluster, what: &str) -> String {
    let started = retried(|| cluster.send(0, "POST", "/admin/purge", "text/plain", ""));
    let path = format!("/runs/{}", started.json()["run"]);
    await_waiting(cluster, &path, what);
    path
}

#[track_caller]
fn await_waiting(cluster: &Cluster, report: &str, what: &str) {
    wait_until("the purge says what it waits for", || {
        let report = retried(|| cluster.get(0, report)).json();
        assert_eq!(report["state"], "running");
        report["waiting_for"].as_str().is_some_and(|it| it.contains(what))
    });
}

/// Waits until a chunk has moved to `unclaimed/`, and returns its path there.
#[track_caller]
fn set_aside(cluster: &Cluster, chunk: &Path) -> PathBuf {
    let aside = cluster.data(KNOWING).join("unclaimed").join(chunk.file_name().unwrap());
    wait_until("the chunk has left its place", || !chunk.exists());
    assert!(aside.exists());
    aside
}

#[track_caller]
fn await_refusal(cluster: &Cluster, node: usize) {
    wait_until("the node says what it waits for", || {
        let answer = cluster.get(node, "/readyz");
        assert_ne!(answer.status, 200);
        answer.text.contains("the last of a lost batch")
    })
}

fn is_done(cluster: &Cluster, report: &str) -> bool {
    retried(|| cluster.get(0, report)).json()["state"] == "published"
}

#[test]
fn a_lost_chunk_without_a_record_stays_while_a_member_that_may_have_one_is_away() {
    let (mut cluster, recorded, unrecorded) = restored_without_a_member();
    let purge = purge_until(&cluster, &cluster.address(3));
    assert!(!recorded.exists() && unrecorded.exists());
    cluster.kill(KNOWING);
    cluster.start_node(KNOWING, &[]);
    cluster.wait_ready();
    assert!(unrecorded.exists() && !is_done(&cluster, &purge));

    cluster.start_all();
    let aside = set_aside(&cluster, &unrecorded);
    await_waiting(&cluster, &purge, "a node that knows of them");
    fs::remove_file(aside).unwrap();
    wait_until("the purge is done", || is_done(&cluster, &purge));
}

#[test]
fn a_lost_chunk_without_a_record_stays_if_that_member_is_removed() {
    let (cluster, _, unrecorded) = restored_without_a_member();
    cluster.tessera(&["admin", "remove", &cluster.address(3)]);
    let purge = purge_until(&cluster, &cluster.address(3));
    fs::remove_file(unrecorded).unwrap();
    wait_until("the purge is done", || is_done(&cluster, &purge));
}

/// The record may be on a node that joined only in the lost history.
#[test]
fn a_purge_erases_a_lost_chunk_only_if_some_node_has_had_its_record() {
    let (mut cluster, recorded, unrecorded) = restored_without_a_member();
    let elsewhere = cluster.data(3).join("files").join(recorded.file_name().unwrap());
    fs::copy(cluster.directory().join("recorded"), &elsewhere).unwrap();
    cluster.start_all();
    cluster.wait_ready();
    wait_until("the chunk that was taken back is deleted", || !recorded.exists());
    let aside = set_aside(&cluster, &unrecorded);

    let purge = purge_until(&cluster, &cluster.address(KNOWING));
    fs::remove_file(aside).unwrap();
    wait_until("the purge is done", || is_done(&cluster, &purge));
    let aside = cluster.data(3).join("unclaimed").join(recorded.file_name().unwrap());
    wait_until("the node without the record has erased its copy", || !elsewhere.exists() && !aside.exists());
}

/// With no record of its batch on any disk there is no alarm, and no restore.
#[test]
fn a_chunk_of_a_history_that_nobody_reports_holds_up_a_purge_or_else_its_node() {
    let mut cluster = Cluster::start(TESSERA, 4);
    save(&cluster, "base", &["kept"]);
    let chunk = (0..4).flat_map(|node| cluster.files(node)).find(|it| !chunk_terms(it).is_empty()).unwrap();
    let original = cluster.directory().join("chunk");
    fs::copy(chunk, &original).unwrap();
    let return_with = |cluster: &mut Cluster, job| {
        if cluster.running().contains(&3) {
            cluster.kill(3);
        }
        let lost = copy_chunk(&original, JobId(job));
        let path = cluster.data(3).join("files").join(lost.file_name().unwrap());
        fs::copy(&lost, &path).unwrap();
        cluster.start_all();
        path
    };
    let path = return_with(&mut cluster, 1 << 50);
    cluster.wait_ready();
    let purge = purge_until(&cluster, &cluster.address(3));
    fs::remove_file(&path).unwrap();
    wait_until("the purge is done", || is_done(&cluster, &purge));

    return_with(&mut cluster, 1 << 50);
    await_refusal(&cluster, 3);
    fs::remove_file(&path).unwrap();
    cluster.wait_ready();

    // This one is later than the purge, which the node has seen.
    let path = return_with(&mut cluster, 1 << 51);
    cluster.wait_ready();
    cluster.kill(3);
    fs::remove_file(path).unwrap();

    // The next is not, whatever its id says, and however often the node starts.
    cluster.tessera(&["admin", "purge"]);
    let [_, path] = [(); 2].map(|()| {
        let path = return_with(&mut cluster, 1 << 52);
        await_refusal(&cluster, 3);
        path
    });
    fs::remove_file(path).unwrap();
    cluster.wait_ready();
}

/// Gives a stopped node a chunk of a lost history, with a high id and no trailer.
fn add_cut_chunk(cluster: &Cluster) -> PathBuf {
    let chunk = cluster.files(0).into_iter().find(|it| !chunk_terms(it).is_empty()).unwrap();
    let (stored, folder) = (fs::read(chunk).unwrap(), cluster.data(0).join("damaged"));
    let path = folder.join(FileId { job: JobId(1 << 50), number: 0 }.to_string());
    fs::create_dir_all(folder).unwrap();
    fs::write(&path, &stored[..stored.len() - 1]).unwrap();
    path
}

#[test]
fn a_lost_chunk_with_a_high_id_holds_up_a_purge_even_without_its_trailer() {
    let mut cluster = Cluster::start(TESSERA, 1);
    save(&cluster, "base", &["kept"]);
    cluster.kill(0);
    let path = add_cut_chunk(&cluster);
    cluster.start_all();
    cluster.wait_ready();
    let purge = purge_until(&cluster, &cluster.address(0));
    fs::remove_file(path).unwrap();
    wait_until("the purge is done", || is_done(&cluster, &purge));
}

#[test]
fn a_lost_chunk_is_older_than_a_purge_of_0_2_unless_its_node_has_seen_that() {
    for has_seen in [true, false] {
        let mut cluster = Cluster::stopped(TESSERA, 1);
        copy_folder(Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data-0.2")), &cluster.data(0));
        let path = add_cut_chunk(&cluster);
        if !has_seen {
            for copy in ["history", "catalog/history.copy"] {
                fs::remove_file(cluster.data(0).join(copy)).unwrap();
            }
        }
        cluster.start_all();
        if !has_seen {
            await_refusal(&cluster, 0);
            fs::remove_file(path).unwrap();
        }
        cluster.wait_ready();
    }
}

/// The others take its being up as its word that it has no record left to report.
#[test]
fn a_member_is_not_up_before_it_has_compared_its_history() {
    let mut cluster = Cluster::start(TESSERA, 3);
    cluster.kill(2);
    wait_until("the member is missed", || metric(&cluster, 0, "nodes_up") == 2);
    let started = Instant::now();
    cluster.start_node(2, &[("TESSERA_FAILPOINTS", "history-before-comparing=sleep:5000@1")]);
    wait_until("it is back", || metric(&cluster, 0, "nodes_up") == 3);
    assert!(started.elapsed() >= Duration::from_secs(5));
}

/// Puts the same content beside `chunk`, as if `job` had written it.
fn copy_chunk(chunk: &Path, job: JobId) -> PathBuf {
    let (id, mut stored) = (FileId { job, number: 0 }, fs::read(chunk).unwrap());
    let (end, path) = (stored.len(), chunk.with_file_name(id.to_string()));
    let checksum = tessera_node::files::label_of(id, &stored[..end - 16]).checksums.whole;
    stored[end - 8..].copy_from_slice(&checksum.to_le_bytes());
    fs::write(&path, stored).unwrap();
    path
}

#[test]
fn chunks_without_a_record_raise_the_alarm_only_if_the_upload_that_the_old_catalog_knows_was_saved() {
    for is_saved in [true, false] {
        let mut cluster = Cluster::stopped(TESSERA, 1);
        cluster.start_node(0, &[("TESSERA_FAILPOINTS", "upload-before-save=stop@1")]);
        cluster.init();
        let (data, old) = (cluster.data(0), cluster.directory().join("old"));
        std::thread::scope(|scope| {
            let upload = scope.spawn(|| cluster.put_batch(0, "long", "<x:s> <x:p> <x:o> .\n").status);
            wait_until("the chunk is written", || cluster.log(0).contains("failpoint upload-before-save"));
            copy_folder(&data.join("catalog"), &old);
            wait_until("the upload has ended", || {
                cluster.signal(0, if is_saved { Signal::CONT } else { Signal::KILL });
                upload.is_finished()
            });
            assert_eq!(upload.join().unwrap() == 201, is_saved);
        });
        cluster.kill(0);
        fs::remove_dir_all(data.join("catalog")).unwrap();
        fs::rename(old, data.join("catalog")).unwrap();
        for name in ["history", "history.end", "catalog/history.copy"] {
            _ = fs::remove_file(data.join(name));
        }
        cluster.start_all();
        wait_until("the loss is reported, if there is one", || {
            let answer = cluster.get(0, "/batches/long");
            let verdicts = [answer.status == 404, answer.text.contains("the upload in the files")];
            assert!(!verdicts[usize::from(!is_saved)], "{answer:?}");
            verdicts[usize::from(is_saved)]
        });
        if is_saved {
            // The node reports the loss first.
            wait_until("the node has written its history file anew", || {
                let said = salvage(&cluster, &[0], &["--partial"]).stderr;
                _ = fs::remove_dir_all(salvaged(&cluster));
                !String::from_utf8_lossy(&said).contains("has a history file")
            });
            assert_says(salvage(&cluster, &[0], &["--partial"]), true, "salvaged 0 of 0");
            cluster.tessera(&["restore", &salvaged(&cluster), "--last-seen", "5", "--accept-data-loss"]);
        }
        wait_until("the chunk is gone", || cluster.files(0).iter().all(|it| chunk_terms(it).is_empty()));
        assert!(!data.join("unclaimed").exists());
    }
}
