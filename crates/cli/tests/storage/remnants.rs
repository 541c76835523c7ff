//! A bad bit or an old disk costs no batch that some disk still has, and changes none.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::FileExt;

use tessera_rdf::Chunk;
use tessera_testkit::cluster::{Cluster, retried, wait_until};

use crate::catalog::{metric, stop_all};
use crate::sealed::{exported, files, start};
use crate::{TESSERA, lines, save_batches};

/// Has the first 8 of 12 batches sealed, and waits until their own files are gone.
fn seal(cluster: &Cluster) {
    cluster.tessera(&["run"]);
    wait_until("there is one pack", || files(cluster, Chunk::MAGIC).len() == 3 * (1 + 4));
}

#[test]
fn old_disks_give_back_the_batches_of_a_pack_that_they_lack() {
    let mut cluster = start(3, "8");
    save_batches(&cluster, "b", 12);
    let loose =
        Vec::from_iter(files(&cluster, Chunk::MAGIC).into_iter().map(|it| (fs::read(&it).unwrap(), it)));
    seal(&cluster);
    let (before, packed) = (exported(&cluster), files(&cluster, Chunk::MAGIC));
    stop_all(&mut cluster);
    packed.iter().for_each(|path| fs::remove_file(path).unwrap());
    loose.iter().for_each(|(content, path)| fs::write(path, content).unwrap());
    cluster.environment.push(("TESSERA_COLLECT_AFTER".into(), "0s".into()));
    cluster.start_all();
    assert_rebuilds(&cluster);
    assert_eq!(exported(&cluster), before);
}

fn assert_rebuilds(cluster: &Cluster) {
    wait_until("a batch of the pack is read", || {
        cluster.get(0, "/batches/b-1/content").text.contains("example")
    });
    cluster.tessera(&["run", "--rebuild"]);
}

#[test]
fn of_a_pack_whose_copies_are_all_damaged_only_the_batch_is_lost_that_none_has() {
    let mut cluster = start(3, "8");
    save_batches(&cluster, "b", 12);
    seal(&cluster);
    let mut packs = files(&cluster, Chunk::MAGIC);
    packs.sort_by_key(|path| std::cmp::Reverse(path.metadata().unwrap().len()));
    stop_all(&mut cluster);
    for (quarter, path) in (1..4).zip(packs) {
        let mut bytes = fs::read(&path).unwrap();
        [20, bytes.len() * quarter / 4].into_iter().for_each(|at| bytes[at] ^= 1);
        fs::write(path, bytes).unwrap();
    }
    cluster.start_all();
    cluster.wait_ready();
    wait_until("one batch is lost", || cluster.status(0)["lost_batches"]["count"] == 1);
    cluster.tessera(&["withdraw", "b-0"]);
    assert_rebuilds(&cluster);
    assert_eq!(exported(&cluster), lines(10..120).lines().map(str::to_owned).collect());
}

#[test]
fn the_retry_of_a_drafts_batch_is_confirmed_by_three_machines_although_other_batches_are_sealed() {
    let mut cluster = start(3, "8");
    save_batches(&cluster, "b", 12);
    seal(&cluster);
    assert!(metric(&cluster, 0, "sealed_batches") > 0);
    assert!(retried(|| cluster.put_batch(0, "new?draft=night", lines(0..1))).status < 300);
    cluster.kill(2);
    wait_until("the retry asks for the third history file", || {
        let answer = cluster.put_batch(0, "new?draft=night", lines(0..1));
        assert_ne!(answer.status, 200);
        answer.text.contains("history files")
    });
}

#[test]
fn an_upload_that_is_damaged_while_it_waits_for_its_turn_is_not_saved() {
    let cluster = Cluster::start(TESSERA, 1);
    let body = lines(0..2_000);
    let begin = |id: usize, start: &str| {
        let mut socket = TcpStream::connect(cluster.address(0)).unwrap();
        let head = format!(
            "Host: {}\r\nContent-Type: application/n-triples\r\nContent-Length: {}",
            cluster.address(0),
            body.len()
        );
        write!(socket, "PUT /batches/{id} HTTP/1.1\r\n{head}\r\n\r\n{start}").unwrap();
        socket
    };
    let spool = || {
        let open = fs::read_dir(format!("/proc/{}/fd", cluster.family(0)[0].id))
            .unwrap()
            .flatten()
            .map(|it| it.path());
        let mut own = open
            .filter(|it| it.is_file() && fs::read_link(it).is_ok_and(|to| to.starts_with(cluster.data(0))));
        own.find(|path| fs::read(path).is_ok_and(|it| it == body.trim_end().as_bytes()))
    };
    let mut uploads = Vec::new();
    wait_until("an upload finds no turn", || {
        uploads.push(begin(uploads.len(), body.trim_end()));
        let file = spool().and_then(|path| fs::File::options().write(true).open(path).ok());
        file.is_some_and(|file| file.write_all_at(b"8", 25).is_ok())
    });
    uploads.iter_mut().for_each(|socket| _ = socket.write_all(b"\n"));
    uploads.iter_mut().for_each(|socket| _ = socket.read_exact(&mut [0; 12]));
    cluster.tessera(&["run"]);
    assert!(exported(&cluster) == body.lines().map(str::to_owned).collect());
}

#[test]
fn a_tag_comes_back_with_a_segment_that_only_seemed_lost() {
    let cluster = Cluster::start(TESSERA, 1);
    cluster.tessera(&["dataset", "create", "all", "--graphs", "urn:tessera:unnamed"]);
    save_batches(&cluster, "b", 1);
    cluster.tessera(&["run"]);
    cluster.tessera(&["tag", "cited"]);
    cluster.tessera(&["run", "--rebuild"]);
    let (chunks, mut segments) = (files(&cluster, Chunk::MAGIC), cluster.files(0));
    let away = |path: &std::path::PathBuf| cluster.directory().join(path.file_name().unwrap());
    segments.retain(|path| !chunks.contains(path) && fs::rename(path, away(path)).is_ok());
    let (whole, of_dataset) = ("/versions/cited/triples", "/datasets/all/versions/cited/triples");
    let read = || cluster.get(0, whole);
    wait_until("the tag is lost", || {
        let status = read().status;
        assert!(matches!(status, 0 | 200 | 503), "{status}");
        status == 503 && cluster.get(0, "/lost-tags").text.contains("cited")
    });
    for path in [whole, of_dataset, "/versions/1/triples", "/versions/cited/changes"] {
        wait_until("it says why", || {
            let answer = cluster.get(0, path);
            assert_eq!(answer.status, 503, "{path}");
            answer.text.contains("no node can read")
        });
    }
    cluster.tessera(&["tag", "another"]);
    segments.iter().for_each(|path| fs::rename(away(path), path).unwrap());
    for path in [of_dataset, whole] {
        let read = || cluster.get(0, path);
        wait_until("the tag is back", || read().status == 200);
        assert_eq!(retried(read).text.lines().count(), 10, "{path}");
    }
}

#[test]
fn the_scrub_gets_through_many_small_files_during_a_run() {
    let mut cluster = Cluster::stopped(TESSERA, 1);
    cluster.start_node(0, &[("TESSERA_FAILPOINTS", "before-publication=sleep:3600000")]);
    cluster.init();
    save_batches(&cluster, "b", 300);
    retried(|| cluster.send(0, "POST", "/runs", "", ""));
    wait_until("the run is held", || cluster.log(0).contains("failpoint before-publication"));
    for path in files(&cluster, Chunk::MAGIC) {
        fs::File::options().write(true).open(path).unwrap().write_all_at(b"decay", 20).unwrap();
    }
    wait_until("all damage is found", || cluster.status(0)["lost_batches"]["count"] == 300);
}
