//! Erased sectors that have strayed into another file do not outlast a purge because that file is open, or comes back.

use std::fs;
use std::io::Write;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

use rustix::fs::{Mode, OFlags};
use tessera_testkit::cluster::{Cluster, Signal, wait_until};

use super::Site;
use super::erase::{chunk_of_new_batch, save, unscrubbed, write_stray_sector};
use super::purge::{copy_folder, files_with};

/// The node has time to open the purge's segments. If it does not, a test shows less, but still passes.
const BEFORE_ERASING: &str = "purge-before-erasing=sleep:3000@1,purge-before-erasing=stop@1";

/// Purges a cluster of one node, and does `harm` to each of its new segments before it reads them.
fn purge_with(failpoints: &str, once_published: fn(&Site), harm: fn(&Path)) -> Site {
    let mut cluster = unscrubbed(1);
    cluster.start_node(0, &[("TESSERA_FAILPOINTS", failpoints)]);
    cluster.init();
    let site = Site::of(cluster);
    save(&site, "stays", "<x:a> <x:p> 1 .");
    let run = site.start_purge();
    wait_until("the purge has published", || site.log(0).contains("failpoint purge-before-erasing"));
    std::thread::scope(|scope| {
        scope.spawn(|| once_published(&site));
        wait_until("the node has stopped", || site.family(0)[0].is_stopped);
        files_with(&site.data(0).join("files"), "TSEG").iter().for_each(|it| harm(it));
        site.signal(0, Signal::CONT);
    });
    site.await_publication(run);
    site
}

/// With a name or without, in any of the node's processes.
fn open_with_stray_sector(site: &Site) -> Vec<PathBuf> {
    let folders = ["files", "damaged"].map(|folder| site.data(0).join(folder));
    let is_stored = |path: &PathBuf| folders.iter().any(|folder| path.parent() == Some(folder));
    let lists = site.family(0).into_iter().flat_map(|it| fs::read_dir(format!("/proc/{}/fd", it.id)));
    let named = lists.flatten().flatten().filter_map(|it| {
        let name = fs::read_link(it.path()).ok().filter(is_stored)?;
        // A descriptor may go to a pipe meanwhile, which must not be read.
        let handle = rustix::fs::open(it.path(), OFlags::PATH, Mode::empty()).ok()?;
        let path = PathBuf::from(format!("/proc/self/fd/{}", handle.as_raw_fd()));
        (path.is_file() && !files_with(&path, "donor-7").is_empty()).then_some(name)
    });
    named.collect()
}

#[test]
fn a_purge_closes_the_segments_that_are_kept_open() {
    let replace_damaged = |path: &Path| {
        let good = path.parent().unwrap().with_file_name("good");
        fs::copy(path, &good).unwrap();
        // Where no reader looks, as one that fails closes the segment too.
        fs::File::options().append(true).open(path).unwrap().write_all(b"donor-7").unwrap();
        fs::rename(good, path).unwrap();
    };
    let site = purge_with(BEFORE_ERASING, |_| (), replace_damaged);
    wait_until("they are closed", || open_with_stray_sector(&site).is_empty());
}

#[test]
fn a_purge_waits_for_a_run_that_has_a_damaged_segment_open() {
    let start_run = |site: &Site| {
        save(site, "later", "<x:b> <x:p> 2 .");
        site.start_run(false);
    };
    let failpoints = format!("{BEFORE_ERASING},worker-after-round=sleep:6000@1");
    let site = purge_with(&failpoints, start_run, write_stray_sector);
    assert_eq!(open_with_stray_sector(&site), [] as [PathBuf; 0]);
    assert_eq!(files_with(&site.data(0), "donor-7"), [] as [PathBuf; 0]);
}

#[test]
fn a_damaged_file_that_is_put_back_is_erased_before_its_node_is_ready() {
    let mut cluster = unscrubbed(3);
    cluster.start_all();
    cluster.init();
    let chunk = chunk_of_new_batch(&cluster, "Charles");
    let (files, old) = (cluster.data(0).join("files"), cluster.directory().join("old"));
    cluster.kill(0);
    copy_folder(&files, &old);
    write_stray_sector(&old.join(&chunk));
    cluster.start_node(0, &[]);
    cluster.wait_ready();
    cluster.tessera(&["admin", "purge"]);

    let restart_after = |cluster: &mut Cluster, put_back: &dyn Fn()| {
        cluster.wait_ready();
        wait_until("the node has noted the purge", || cluster.data(0).join("checked").exists());
        cluster.kill(0);
        put_back();
        cluster.start_node(0, &[]);
        cluster.wait_ready();
        assert_eq!(files_with(&cluster.data(0), "donor-7"), [] as [PathBuf; 0]);
    };
    restart_after(&mut cluster, &|| _ = fs::copy(old.join(&chunk), files.join(&chunk)).unwrap());
    restart_after(&mut cluster, &|| {
        fs::remove_dir_all(&files).unwrap();
        fs::rename(&old, &files).unwrap();
    });
    write_stray_sector(&files.join(&chunk));
    wait_until("the running node has replaced it", || files_with(&cluster.data(0), "donor-7").is_empty());
    assert!(cluster.tessera(&["export"]).contains("Charles"));
}

#[test]
fn a_damaged_last_copy_that_is_put_back_loses_its_strays_and_keeps_the_rest() {
    let mut cluster = unscrubbed(1);
    cluster.start_all();
    cluster.init();
    let text = String::from_iter((0..400).map(|_| format!("<x:s> <x:p> \"{:x}\" .\n", fastrand::u128(..))));
    save(&cluster, "stays", &text);
    let data = cluster.data(0);
    let name = fs::read_dir(data.join("files")).unwrap().next().unwrap().unwrap().file_name();
    let [live, aside] = ["files", "damaged"].map(|folder| data.join(folder).join(&name));
    let good = fs::read(&live).unwrap();
    let with_sector = |sector: &[u8]| [&good[..1024], sector, &good[1536..]].concat();
    let (old, blanked) = (with_sector(&b"donor-7 ".repeat(64)), with_sector(&[0; 512]));
    cluster.tessera(&["admin", "purge"]);

    for (is_running, path) in [(true, &live), (false, &live), (true, &aside), (false, &aside)] {
        if !is_running {
            cluster.kill(0);
        }
        fs::write(path, &old).unwrap();
        cluster.start_all();
        cluster.wait_ready();
        assert_eq!(files_with(&data, "donor-7"), [] as [PathBuf; 0], "{is_running} {path:?}");
        assert!(fs::read(&aside).unwrap() == blanked, "{is_running} {path:?}");
    }

    // Nothing tells the strays any more.
    fs::remove_dir_all(data.join("sectors")).unwrap();
    fs::write(&aside, &old).unwrap();
    assert_eq!(cluster.get(0, "/readyz").status, 503);
    cluster.kill(0);
    cluster.start_all();
    wait_until("the node says why it waits", || cluster.log(0).contains("no good copy"));
    fs::write(&live, &good).unwrap();
    cluster.wait_ready();
    assert_eq!(files_with(&data, "donor-7"), [] as [PathBuf; 0]);
}
