//! Places that spoil what is written, or that hold more than one cluster's backups.

use std::fs;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::process::{Pid, Resource, Rlimit, Signal, WaitOptions, kill_process, prlimit, waitpid};
use tessera_testkit::cluster::{Cluster, retried};

use crate::{
    FACTS, MISTAKE, TESSERA, back_up, crash_at, exported, files, refused, restored, resume, save, stopped_at,
    stopped_backup,
};

/// A cluster with one batch, and a place for its backups.
fn with_a_batch() -> (Cluster, PathBuf, String) {
    let cluster = Cluster::start(TESSERA, 1);
    save(&cluster, "facts", FACTS);
    let folder = cluster.directory().join("backup");
    (cluster, folder.clone(), folder.display().to_string())
}

fn spoil_last(folder: &Path) -> PathBuf {
    let path = files(folder).pop().unwrap();
    fs::write(&path, Vec::from_iter(fs::read(&path).unwrap().into_iter().rev())).unwrap();
    path
}

#[test]
fn a_chunk_that_is_spoilt_as_it_is_salvaged_is_in_no_backup() {
    let (cluster, folder, place) = with_a_batch();
    let arguments = ["salvage", "--accept-old-disks", &cluster.data(0).display().to_string(), "--to", &place];
    let salvage = stopped_at(&cluster, "backup-after-write=stop@1", &arguments);
    spoil_last(&folder.join("chunks"));
    // The stop may have reached the writing thread only after it had read the chunk back. Then the last check finds it.
    if !resume(salvage).status.success() {
        assert!(!folder.join("manifests").exists());
        cluster.tessera(&arguments);
    }
    assert_eq!(exported(&restored(&place)).len(), 2);
}

#[test]
fn a_backup_does_not_take_a_draft_that_is_published_meanwhile_for_a_discarded_one() {
    let (cluster, _folder, place) = with_a_batch();
    let file = cluster.directory().join("release.ttl");
    fs::write(&file, "<x:drug> <x:has> [ <x:dose> 1 ] .").unwrap();
    let release = ["ingest", "--replace", "--graph=x:drugs", file.to_str().unwrap()];
    // The backup stops at the older draft.
    cluster.tessera(&["update", "--draft=first", "INSERT DATA { <x:a> <x:b> <x:c> }"]);
    cluster.tessera(&[&release[..], &["--draft=night"]].concat());
    let backup = stopped_at(&cluster, "backup-after-write=stop@1", &["backup", &place]);
    cluster.tessera(&["draft", "publish", "night"]);
    if !resume(backup).status.success() {
        back_up(&cluster, &[&place]);
    }
    let cluster = restored(&place);
    let (drafts, batches) = (cluster.tessera(&["draft", "list"]), cluster.tessera(&["batches"]));
    assert!(drafts.contains("night") || batches.contains("release.ttl"), "{drafts}{batches}");
}

#[test]
fn a_sound_chunk_is_never_written_again() {
    let (cluster, folder, place) = with_a_batch();
    back_up(&cluster, &[&place]);
    // The link keeps the inode's number from being used again.
    let link = folder.join("link");
    fs::hard_link(files(folder.join("chunks")).remove(0), &link).unwrap();
    cluster.tessera(&["admin", "purge"]);
    back_up(&cluster, &[&place]);
    cluster.tessera(&["salvage", "--accept-old-disks", cluster.data(0).to_str().unwrap(), "--to", &place]);
    assert_eq!(fs::metadata(link).unwrap().nlink(), 2);
}

#[test]
fn a_manifest_that_is_spoilt_as_it_is_written_leaves_the_backup_before_it_the_last() {
    let (cluster, folder, place) = with_a_batch();
    back_up(&cluster, &[&place]);
    let backup = stopped_at(&cluster, "backup-after-write=stop@1", &["backup", &place]);
    spoil_last(&folder.join("manifests"));
    assert!(!resume(backup).status.success());
    assert_eq!(exported(&restored(&place)).len(), 2);
}

#[test]
fn a_manifest_that_cannot_be_read_back_leaves_the_backup_before_it_the_last() {
    let (cluster, folder, place) = with_a_batch();
    back_up(&cluster, &[&place]);
    let backup = stopped_at(&cluster, "backup-after-write=stop@1", &["backup", &place]);
    // A link to itself cannot be opened.
    let manifest = files(folder.join("manifests")).pop().unwrap();
    fs::remove_file(&manifest).and_then(|()| symlink(&manifest, &manifest)).unwrap();
    assert!(!resume(backup).status.success());
    assert!(!manifest.is_symlink());
    assert_eq!(exported(&restored(&place)).len(), 2);
}

#[test]
fn a_backup_that_can_read_nothing_for_a_moment_leaves_the_manifest_that_another_relies_on() {
    let (cluster, _folder, place) = with_a_batch();
    let other = stopped_at(&cluster, "backup-before-manifest=stop@1", &["backup", &place]);
    // The first write is that of the manifest, since the chunk is there.
    let failing = stopped_at(&cluster, "backup-after-write=stop@1", &["backup", &place]);
    assert!(resume(other).status.success());
    let no_files = Rlimit { current: Some(0), maximum: Some(0) };
    prlimit(Some(Pid::from_child(&failing)), Resource::Nofile, no_files).unwrap();
    resume(failing);
    assert_eq!(exported(&restored(&place)).len(), 2);
}

#[test]
fn a_backup_that_cannot_read_one_manifest_leaves_it_to_another_that_relies_on_it() {
    for is_unreadable in [true, false] {
        let (cluster, folder, place) = with_a_batch();
        let other = stopped_at(&cluster, "backup-before-manifest=stop@1", &["backup", &place]);
        let failing = stopped_at(&cluster, "backup-after-write=stop@1", &["backup", &place]);
        assert!(resume(other).status.success());
        // For as long as it runs, it gets an error or wrong bytes.
        let manifests = files(folder.join("manifests"));
        let text = fs::read(&manifests[0]).unwrap();
        for path in &manifests {
            fs::remove_file(path).unwrap();
            if is_unreadable { symlink(path, path) } else { fs::write(path, "wrong") }.unwrap();
        }
        assert!(!resume(failing).status.success());
        fs::remove_file(&manifests[0]).expect("the manifest is still there");
        fs::write(&manifests[0], text).unwrap();
        assert_eq!(exported(&restored(&place)).len(), 2);
    }
}

#[test]
fn a_chunk_that_cannot_be_mended_is_neither_deleted_nor_trusted() {
    let (cluster, folder, place) = with_a_batch();
    back_up(&cluster, &[&place]);
    let chunk = spoil_last(&folder.join("chunks"));
    let failing = stopped_at(&cluster, "backup-after-write=stop", &["backup", &place, "--verify"]);
    for _ in 0..2 {
        spoil_last(&folder.join("chunks"));
        kill_process(Pid::from_child(&failing), Signal::CONT).unwrap();
        waitpid(Some(Pid::from_child(&failing)), WaitOptions::UNTRACED).unwrap();
    }
    spoil_last(&folder.join("chunks"));
    assert!(!resume(failing).status.success());
    // The fault may have been in the reading.
    assert!(chunk.exists());
    back_up(&cluster, &[&place]);
    assert_eq!(exported(&restored(&place)).len(), 2);
}

#[test]
fn pruning_deletes_the_drafts_of_backups_that_broke_off() {
    let (cluster, folder, place) = with_a_batch();
    crash_at(&cluster, "backup-after-write", &["backup", &place]);
    back_up(&cluster, &[&place]);
    crash_at(&cluster, "backup-after-write", &["backup", &place]);
    save(&cluster, "more", MISTAKE);
    back_up(&cluster, &[&place, "--keep", "1"]);
    assert_eq!(["manifests", "chunks"].map(|name| files(folder.join(name)).len()), [1, 2]);
}

#[test]
fn pruning_deletes_what_was_half_written_or_spoilt_and_nobody_elses_files() {
    let (cluster, folder, place) = with_a_batch();
    back_up(&cluster, &[&place]);
    let listed = || [files(folder.join("chunks")), files(folder.join("manifests"))].concat();
    let (name, draft) = ("a".repeat(32), format!("unchecked-{}", "b".repeat(32)));
    for others in ["chunks/notes#1".into(), format!("chunks/{name}#old"), "manifests/notes.json#1".into()] {
        fs::write(folder.join(others), FACTS).unwrap();
    }
    let before = listed();
    let left = [
        // By backups of this release and of 0.2 that were killed as they wrote.
        format!("chunks/{draft}-{name}#1"),
        format!("chunks/{name}#2"),
        format!("manifests/{draft}-000001.0-version-0-{name}.json#1"),
        // By one that could not mend a chunk whose first bytes are spoilt.
        format!("chunks/{name}"),
        format!("chunks/{draft}-{name}"),
    ];
    left.iter().for_each(|path| fs::write(folder.join(path), FACTS).unwrap());
    back_up(&cluster, &[&place, "--keep", "2"]);
    let mut after = listed();
    after.pop_if(|path| path.ends_with("notes.json#1")).expect("it is not a backup's");
    after.pop().expect("the new manifest");
    assert_eq!(after, before[..before.len() - 1]);
}

#[test]
fn a_damaged_manifest_stops_no_backup_and_is_not_passed_over_unasked() {
    let ((cluster, folder, place), empty) = (with_a_batch(), Cluster::start(TESSERA, 1));
    let first = cluster.tessera(&["backup", &place]);
    save(&cluster, "more", MISTAKE);
    back_up(&cluster, &[&place]);
    let damaged = spoil_last(&folder.join("manifests"));
    refused(&empty, &["restore", &place, "--last-seen", "5"], 1, &format!("`--backup {}`", first.trim()));
    refused(&empty, &["backup", &place], 2, "another place");

    assert!(back_up(&cluster, &[&place]).contains("is damaged; passing over it"));
    refused(&cluster, &["backup", &place, "--keep", "1"], 1, "nothing was deleted");
    fs::remove_file(damaged).unwrap();
    back_up(&cluster, &[&place, "--keep", "1"]);
    cluster.tessera(&["run"]);
    assert_eq!(exported(&restored(&place)), exported(&cluster));
}

#[test]
fn pruning_deletes_only_what_a_backup_wrote() {
    let (cluster, folder, place) = with_a_batch();
    let hash = "0123456789abcdef0123456789abcdef";
    let names = [
        "chunks/part.nt",
        &format!("chunks/{hash}"),
        &format!("chunks/a/{}", hash.replace('0', "1")),
        "manifests/0-notes.json",
    ];
    let own = names.map(|name| folder.join(name));
    for path in &own {
        fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, FACTS)).unwrap();
    }
    let left_over = folder.join("chunks").join(hash.replace('0', "2"));
    fs::write(&left_over, tessera_rdf::Chunk::default().encode()).unwrap();
    back_up(&cluster, &[&place, "--keep", "1"]);
    assert!(own.iter().all(|path| path.exists()) && !left_over.exists());
}

#[test]
fn the_chunks_of_another_cluster_with_a_purge_of_the_same_number_are_not_taken() {
    let ((old, _, place), new) = (with_a_batch(), Cluster::start(TESSERA, 1));
    save(&old, "other", MISTAKE);
    save(&old, "pair", "<a:z> <a:p> <a:1> .\n<a:z> <a:p> <a:2> .\n");
    old.tessera(&["run"]);
    back_up(&old, &[&place]);
    new.tessera(&["restore", &place, "--last-seen", "1"]);
    old.tessera(&["run", "--rebuild"]);
    retried(|| new.send(0, "PUT", "/batches/patch", "application/rdf-patch", "D <a:z> <a:p> <a:1> .\n"));
    for cluster in [&old, &new] {
        cluster.tessera(&["withdraw", "other"]);
        cluster.tessera(&["admin", "purge"]);
        assert_eq!(cluster.status(0)["version"], 3);
        back_up(cluster, &[&place, "--keep", "1"]);
    }
    assert_ne!(exported(&old), exported(&new));
    assert_eq!(exported(&restored(&place)), exported(&new));
}

#[test]
fn another_clusters_backup_neither_stands_for_one_that_it_overlaps_nor_is_buried_by_it() {
    let ((young, _, place), old) = (with_a_batch(), Cluster::start(TESSERA, 1));
    (0..5).for_each(|number| drop(save(&old, &format!("batch-{number}"), MISTAKE)));
    for (slow, quick, place) in [(&young, &old, format!("{place}/a")), (&old, &young, format!("{place}/b"))] {
        let overtaken = stopped_backup(slow, &[&place, "--keep", "1"]);
        back_up(quick, &[&place]);
        let output = resume(overtaken);
        assert!(
            !output.status.success()
                && String::from_utf8_lossy(&output.stderr).contains("not of this cluster"),
            "{output:?}"
        );
        assert_eq!(files(format!("{place}/manifests")).len(), 1);
    }
}

#[test]
fn neither_old_disks_nor_a_cluster_restored_from_them_bury_a_later_backup() {
    let ((cluster, _, place), disk) = (with_a_batch(), tempfile::tempdir().unwrap());
    let disk = disk.path().to_str().unwrap();
    let changes: [(&dyn Fn(), _); 3] = [
        (&|| drop(save(&cluster, "more", MISTAKE)), "a batch more"),
        (&|| drop(cluster.tessera(&["withdraw", "more"])), "the withdrawal of batch more"),
        (&|| drop(cluster.tessera(&["admin", "purge"])), "a purge of batch more"),
    ];
    for (number, (change, complaint)) in changes.into_iter().enumerate() {
        let (old_disk, salvaged) = (format!("{disk}/{number}"), format!("{disk}/{number}-salvaged"));
        fs::create_dir_all(format!("{old_disk}/files")).unwrap();
        fs::copy(cluster.data(0).join("history"), format!("{old_disk}/history")).unwrap();
        for path in cluster.files(0) {
            fs::copy(&path, Path::new(&old_disk).join("files").join(path.file_name().unwrap())).unwrap();
        }
        cluster.tessera(&["salvage", "--accept-old-disks", &old_disk, "--to", &salvaged]);
        change();
        back_up(&cluster, &[&place]);
        refused(&cluster, &["salvage", "--accept-old-disks", &old_disk, "--to", &place], 2, complaint);
        refused(&restored(&salvaged), &["backup", &place, "--keep", "1"], 2, complaint);
        assert_eq!(files(format!("{place}/manifests")).len(), number + 1);
    }

    // Nor does a salvage that is refused leave there what the purge has erased.
    back_up(&cluster, &[&place, "--keep", "1"]);
    let chunks = files(format!("{place}/chunks"));
    refused(
        &cluster,
        &["salvage", "--accept-old-disks", &format!("{disk}/2"), "--to", &place],
        2,
        "a purge of batch more",
    );
    assert_eq!(files(format!("{place}/chunks")), chunks);
}

#[test]
fn a_cluster_that_lacks_only_a_change_of_rules_buries_no_backup() {
    let (cluster, _, place) = with_a_batch();
    back_up(&cluster, &[&place]);
    let poorer = restored(&place);
    cluster.tessera(&["admin", "rules", "rdfs"]);
    back_up(&cluster, &[&place]);
    refused(&poorer, &["backup", &place, "--keep", "1"], 2, "a change of rules");
    poorer.tessera(&["admin", "rules", "owl-rl"]);
    refused(&poorer, &["backup", &place, "--keep", "1"], 2, "a change of rules");

    // One that was restored with the change may go on to other rules.
    let heir = restored(&place);
    heir.tessera(&["admin", "rules", "owl-rl"]);
    back_up(&heir, &[&place, "--keep", "1"]);
}

#[test]
fn a_cluster_that_began_with_a_restore_is_not_salvaged_as_one_that_has_forked() {
    let delete_and_purge = |cluster: &Cluster, object: &str| {
        let (path, patch) = (format!("/batches/{object}"), format!("D <a:x> <a:p> <a:{object}> .\n"));
        retried(|| cluster.send(0, "PUT", &path, "application/rdf-patch", &patch));
        cluster.tessera(&["admin", "purge"]);
    };
    let mut old = Cluster::stopped(TESSERA, 1);
    old.start_all();
    old.tessera(&["init", "--nodes", "1", "--rules", "rdfs"]);
    save(&old, "facts", ["first", "second", "kept"].map(|it| format!("<a:x> <a:p> <a:{it}> .\n")).concat());
    delete_and_purge(&old, "first");
    let place = old.directory().join("backup").display().to_string();
    back_up(&old, &[&place]);

    // A node that died before the next purge, and held none of the chunks.
    let cluster = restored(&place);
    let dead = cluster.directory().join("dead");
    fs::create_dir(&dead).unwrap();
    fs::copy(cluster.data(0).join("history"), dead.join("history")).unwrap();
    delete_and_purge(&cluster, "second");
    let [alive, dead, to] =
        [cluster.data(0), dead.clone(), dead.join("to")].map(|it| it.display().to_string());
    cluster.tessera(&["salvage", "--accept-old-disks", &alive, &dead, "--to", &to]);
    let new = Cluster::start(TESSERA, 1);
    new.tessera(&["restore", &to, "--last-seen", "30"]);
    assert_eq!(exported(&new), exported(&cluster));
}

/// The calls by which a command syncs and deletes, each with its path.
fn traced(cluster: &Cluster, arguments: &[&str]) -> Option<String> {
    let (mut strace, trace) =
        (Command::new(tessera_testkit::program("strace")?), cluster.directory().join("trace"));
    strace.args(["-f", "-y", "-e", "trace=fsync,unlink,unlinkat", "-o"]).arg(&trace).arg(TESSERA);
    strace.args(arguments).env("TESSERA_URL", cluster.url(0, "")).output().unwrap();
    Some(fs::read_to_string(trace).unwrap())
}

#[test]
fn pruning_syncs_the_deletion_of_manifests_before_that_of_chunks() {
    let (cluster, _, place) = with_a_batch();
    back_up(&cluster, &[&place]);
    cluster.tessera(&["withdraw", "facts"]);
    cluster.tessera(&["admin", "purge"]);
    let Some(trace) = traced(&cluster, &["backup", &place, "--keep", "1"]) else { return };
    let last_calls = ["/manifests/", "/manifests>", "/chunks/", "/chunks>"].map(|path| trace.rfind(path));
    assert!(last_calls.is_sorted() && last_calls[0].is_some(), "{trace}");
}

#[test]
fn every_level_of_a_new_data_directory_is_synced() {
    let cluster = Cluster::start(TESSERA, 1);
    let data = cluster.directory().canonicalize().unwrap().join("a/b/c");
    // It ends at once, since the address is in use.
    let (address, path) = (cluster.address(0), data.display().to_string());
    let Some(trace) = traced(&cluster, &["node", "--data", &path, "--listen", &address, "--seeds", &address])
    else {
        return;
    };
    assert!(data.ancestors().take(4).all(|it| trace.contains(&format!("<{}>", it.display()))), "{trace}");
}
