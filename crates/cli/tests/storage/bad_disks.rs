//! A copy that is bad or out of reach does not count, and nothing in a data directory keeps its node from mending it.

use std::fs;
use std::os::unix::fs::{FileTypeExt, symlink};
use std::path::Path;

use rustix::fs::{CWD, Mode, mkfifoat};
use tessera_testkit::cluster::{Cluster, Signal, retried, wait_until};

use crate::{TESSERA, await_three_copies, copies_on_disk, lines, save_batches};

fn spoil(path: &Path) {
    let mut stored = fs::read(path).unwrap();
    stored[20] ^= 1;
    fs::write(path, stored).unwrap();
}

#[test]
fn a_copy_that_goes_bad_during_an_upload_is_replaced_before_the_acknowledgement() {
    let mut cluster = Cluster::stopped(TESSERA, 3);
    cluster.environment.push(("TESSERA_SCRUB_EVERY".into(), "1h".into()));
    // A thread runs on for a moment after it has stopped its process.
    cluster
        .start_node(0, &[("TESSERA_FAILPOINTS", "upload-after-chunk=stop@1,upload-before-save=sleep:500")]);
    cluster.start_all();
    cluster.init();
    std::thread::scope(|scope| {
        let upload = scope.spawn(|| retried(|| cluster.put_batch(0, "batch", lines(0..1000))));
        wait_until("the chunk is written", || cluster.log(0).contains("failpoint upload-after-chunk"));
        cluster.files(1).iter().for_each(|path| spoil(path));
        cluster.files(2).iter().for_each(|path| fs::remove_file(path).unwrap());
        wait_until("the upload ends", || {
            cluster.signal(0, Signal::CONT);
            upload.is_finished()
        });
        assert_eq!(upload.join().unwrap().status, 201);
    });
    // If its node was called down meanwhile, the upload was repeated, and the first try's chunk comes first.
    let copies =
        copies_on_disk(&cluster).into_iter().max_by_key(|(name, _)| (name.len(), name.clone())).unwrap().1;
    assert!(copies.len() == 3 && copies.iter().all(|copy| *copy == copies[0]));
}

#[test]
fn a_copy_is_replaced_whatever_the_error_and_even_if_it_cannot_be_set_aside() {
    let cluster = Cluster::start(TESSERA, 3);
    save_batches(&cluster, "batch", 1);
    await_three_copies(&cluster, 1);
    let [looping, stuck] = [1, 2].map(|node| cluster.files(node).remove(0));
    let name = stuck.file_name().unwrap();

    symlink(name, cluster.data(1).join("link")).unwrap();
    fs::rename(cluster.data(1).join("link"), &looping).unwrap();
    await_three_copies(&cluster, 1);

    fs::create_dir(cluster.data(2).join("damaged").join(name)).unwrap();
    spoil(&stuck);
    await_three_copies(&cluster, 1);
}

#[test]
fn a_node_whose_folder_of_files_becomes_a_file_stops_and_its_copies_are_restored() {
    let mut cluster = Cluster::start(TESSERA, 4);
    save_batches(&cluster, "batch", 10);
    cluster.signal(3, Signal::STOP);
    fs::rename(cluster.data(3).join("files"), cluster.directory().join("gone")).unwrap();
    fs::write(cluster.data(3).join("files"), "junk").unwrap();
    cluster.signal(3, Signal::CONT);
    assert!(!cluster.wait_for_exit(3).success());
    await_three_copies(&cluster, 10);
}

#[test]
fn a_node_starts_with_files_in_the_place_of_folders_and_the_reverse() {
    let mut cluster = Cluster::start(TESSERA, 3);
    save_batches(&cluster, "batch", 1);
    let disk = cluster.data(2);
    let all = [
        "FORMAT files incoming staging damaged history catalog/identity catalog/history.copy",
        "catalog/identity.copy",
        "catalog",
    ];
    for names in all {
        cluster.kill(2);
        let entries =
            Vec::from_iter(names.split(' ').map(|name| (disk.join(name), disk.join(name).is_dir())));
        for (path, is_folder) in &entries {
            match is_folder {
                true => fs::remove_dir_all(path).and_then(|()| fs::write(path, "junk")).unwrap(),
                false => fs::remove_file(path).and_then(|()| fs::create_dir(path)).unwrap(),
            }
        }
        cluster.start_all();
        cluster.wait_ready();
        wait_until(names, || {
            entries.iter().all(|(path, is_folder)| path.exists() && path.is_dir() == *is_folder)
        });
        await_three_copies(&cluster, 1);
    }
}

#[test]
fn no_pipe_in_the_place_of_a_file_holds_up_a_node() {
    let mut cluster = Cluster::start(TESSERA, 3);
    save_batches(&cluster, "batch", 1);
    let (disk, pipe) = (cluster.data(2), cluster.directory().join("pipe"));
    let all = [
        "FORMAT probe checked history.end history.draft catalog/identity catalog/identity.draft",
        "history checked.new catalog/identity.copy",
    ];
    for names in all {
        cluster.kill(2);
        let paths = Vec::from_iter(names.split(' ').map(|name| disk.join(name)));
        for path in &paths {
            mkfifoat(CWD, &pipe, Mode::RWXU).unwrap();
            fs::rename(&pipe, path).unwrap();
        }
        cluster.start_all();
        cluster.wait_ready();
        // Only a purge makes a node read and write `checked`.
        cluster.tessera(&["admin", "purge"]);
        wait_until(names, || {
            !paths.iter().any(|path| path.metadata().is_ok_and(|it| it.file_type().is_fifo()))
        });
    }
}
