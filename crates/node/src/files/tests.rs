//! Stores and transfers, between two directories over real sockets.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tempfile::TempDir;
use tessera_catalog::{Catalog, Content, File, FileId, JobId, Label};
use tessera_peer::Network;
use tessera_store::{Entry, Id, Segment};

use super::stored::PART_BYTES_MAX;
use super::{FileError, FileStore, Files, label_of};

async fn node(reserve_bytes: u64) -> (Files, TempDir) {
    node_knowing(&[], reserve_bytes).await
}

/// A node whose catalog has these `labels` on record.
async fn node_knowing(labels: &[Label], reserve_bytes: u64) -> (Files, TempDir) {
    let mut catalog = Catalog::default();
    catalog.versions.insert(0, Arc::default());
    for &Label { id, bytes, checksums } in labels {
        catalog.files.insert(id, File { content: Content::Chunk, bytes, checksums, holders: Vec::new() });
    }
    node_with(catalog, reserve_bytes).await
}

async fn node_with(catalog: Catalog, reserve_bytes: u64) -> (Files, TempDir) {
    let catalog = tokio::sync::watch::channel(Arc::new(catalog)).1;
    let (directory, network) = (TempDir::new().unwrap(), Network::new(None));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = format!("127.0.0.1:{}", listener.local_addr().unwrap().port() - 1);
    tokio::spawn(network.clone().serve(listener));
    let store = FileStore::open(directory.path(), Some(reserve_bytes)).unwrap();
    (Files::new(store, network, catalog, address, 1 << 20), directory)
}

fn file(bytes: u64) -> (Label, Bytes) {
    let content: Bytes = (0..bytes).map(|at| (at % 251) as u8).collect();
    (label_of(FileId { job: JobId(1), number: bytes }, &content), content)
}

/// Another cluster's file with the same name and size.
fn namesake(of: &(Label, Bytes)) -> (Label, Bytes) {
    let content: Bytes = [&[0xff], &of.1[1..]].concat().into();
    (label_of(of.0.id, &content), content)
}

fn stage(store: &FileStore, files: &[(Label, Bytes)]) -> Vec<Label> {
    let stage =
        |(label, content): &(Label, Bytes)| store.stage(label.id, label.bytes, |out| out.write_all(content));
    files.iter().map(|file| stage(file).unwrap()).collect()
}

fn damages() -> [fn(&mut Vec<u8>); 4] {
    [
        |stored| stored[7] ^= 1,
        |stored| *stored.last_mut().unwrap() ^= 1,
        |stored| stored.truncate(500),
        Vec::clear,
    ]
}

fn edit(path: &Path, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    change(&mut bytes);
    fs::write(path, bytes).unwrap();
}

#[tokio::test]
async fn files_of_any_size_arrive_whole_by_every_way() {
    let ((a, _a), (b, _b), (c, _c), (d, _d)) = (node(0).await, node(0).await, node(0).await, node(0).await);
    let files = [0, 1, PART_BYTES_MAX, 2 * PART_BYTES_MAX + 1, 1000].map(file);
    let labels = stage(&a.store, &files);
    a.store.adopt(&labels).unwrap();
    a.copy(&b.address, labels).await.unwrap();
    for (label, content) in files {
        assert!(c.get(&b.address, label).await.unwrap() == content);
        assert!(!c.store.has(label.id));
        c.fetch(&b.address, label).await.unwrap();
        c.put(&d.address, label, content.clone()).await.unwrap();
        assert!([&a, &b, &c, &d].iter().all(|node| node.store.read(label).unwrap() == content));
    }
}

/// Every way in which the holder of a file, or another node, comes to read it.
const WAYS: [&str; 5] = ["read", "verify", "get", "fetch", "copy"];

/// Reading `holder`'s bad copy must fail, have it set aside, and leave nothing on the `other` node.
async fn assert_refused(way: &str, label: Label, holder: &Files, other: &Files) {
    let outcome = match way {
        "read" => holder.store.read(label).map(drop),
        "verify" => other.verify(&holder.address, label.id).await.map(drop),
        "get" => other.get(&holder.address, label).await.map(drop),
        "fetch" => other.fetch(&holder.address, label).await,
        _ => holder.copy(&other.address, vec![label]).await,
    };
    assert!(matches!(outcome, Err(FileError::Corrupt(_))), "{way}: {outcome:?}");
    assert!(!holder.store.has(label.id) && !other.store.has(label.id), "{way}");
}

#[tokio::test]
async fn a_damaged_file_is_never_passed_on_and_is_set_aside() {
    let ((a, _a), (b, _b)) = (node(0).await, node(0).await);
    let (label, content) = file(1000);
    let lengthen: fn(&mut Vec<u8>) = |stored| stored.push(0);
    for damage in damages().into_iter().chain([lengthen]) {
        for way in WAYS {
            a.put(&a.address, label, content.clone()).await.unwrap();
            edit(&a.store.path("files", label.id), damage);
            assert_refused(way, label, &a, &b).await;
        }
    }
}

#[tokio::test]
async fn a_sound_file_of_another_cluster_is_never_passed_on_and_is_set_aside() {
    let (ours, theirs) = (file(1000), namesake(&file(1000)));
    let ((a, _a), (b, _b)) = (node_knowing(&[ours.0], 0).await, node(0).await);
    for way in WAYS {
        a.put(&a.address, theirs.0, theirs.1.clone()).await.unwrap();
        assert_refused(way, ours.0, &a, &b).await;
    }

    // A node of the other cluster cannot make this one discard its own file.
    a.put(&a.address, ours.0, ours.1).await.unwrap();
    assert!(b.fetch(&a.address, theirs.0).await.is_err() && a.store.holds(ours.0));
}

#[test]
fn a_segment_opens_only_if_it_is_the_one_on_record_even_under_the_right_trailer() {
    let directory = TempDir::new().unwrap();
    let (store, id) = (FileStore::open(directory.path(), Some(0)).unwrap(), file(0).0.id);
    let save = |object| {
        let entry = Entry::new(Id::from_bits(1), Id::from_bits(2), Id::from_bits(object));
        let segment = Segment { by_subject: [entry].into_iter().collect(), ..Segment::default() };
        let label = store.stage(id, 0, |mut out| segment.write_to(&mut out)).unwrap();
        store.adopt(&[label]).unwrap();
        assert!(store.open_segment(label).is_ok());
        (label, fs::read(store.path("files", id)).unwrap())
    };
    let ((ours, our_bytes), (theirs, their_bytes)) = (save(4), save(5));
    assert_eq!(ours.bytes, theirs.bytes);
    let end = ours.bytes as usize;
    for stored in [their_bytes.clone(), [&their_bytes[..end], &our_bytes[end..]].concat()] {
        fs::write(store.path("files", id), stored).unwrap();
        assert!(matches!(store.open_segment(ours), Err(FileError::Corrupt(_))) && !store.has(id));
    }
}

#[test]
fn a_file_that_is_damaged_in_staging_is_not_adopted() {
    let directory = TempDir::new().unwrap();
    let store = FileStore::open(directory.path(), Some(0)).unwrap();
    // Alone, in a bundle, and too large for one.
    for files in [vec![file(1000)], vec![file(1000), file(10)], vec![file(1 << 20), file(10)]] {
        for damage in damages() {
            let labels = stage(&store, &files);
            edit(&store.path("staging", labels[0].id), damage);
            assert!(matches!(store.adopt(&labels), Err(FileError::Io(_))) && !store.has(labels[0].id));
        }
    }
}

#[tokio::test]
async fn a_bundle_of_another_cluster_replaces_no_sound_file() {
    let ((a, _a), ours) = (node(0).await, file(1000));
    a.store.adopt(&stage(&a.store, &[namesake(&ours), file(10)])).unwrap();
    a.put(&a.address, ours.0, ours.1).await.unwrap();
    a.store.restore_from_bundles().unwrap();
    a.store.settle_bundles(Duration::ZERO).unwrap();
    a.store.verify(ours.0).unwrap();
}

#[tokio::test]
async fn small_files_that_were_not_synced_yet_are_written_again_after_a_power_loss() {
    let ((a, at_a), (b, at_b)) = (node(0).await, node(0).await);
    let files = [10, 2000, 30_000].map(file);
    let (labels, ids) = (stage(&a.store, &files), files.each_ref().map(|(label, _)| label.id));
    a.store.adopt(&labels).unwrap();
    a.copy(&b.address, labels.clone()).await.unwrap();
    for (node, directory) in [(&a, &at_a), (&b, &at_b)] {
        fs::remove_file(directory.path().join(format!("files/{}", ids[0]))).unwrap();
        fs::write(directory.path().join(format!("files/{}", ids[1])), "torn").unwrap();
        fs::write(directory.path().join("bundles/cut-short"), [200; 3]).unwrap();
        node.store.restore_from_bundles().unwrap();
        assert!(files.iter().all(|(label, content)| node.store.read(*label).unwrap() == content));
        node.store.settle_bundles(Duration::ZERO).unwrap();
        assert_eq!(fs::read_dir(directory.path().join("bundles")).unwrap().count(), 0);
    }

    // A bundle whose writer may not have finished is left alone.
    a.copy(&b.address, labels.clone()).await.unwrap();
    fs::write(at_b.path().join("bundles/being-written"), []).unwrap();
    // So is one that cannot be read, and a file that is still torn is mended before its bundle goes.
    fs::create_dir(at_b.path().join("bundles/unreadable.unpacked")).unwrap();
    fs::write(at_b.path().join(format!("files/{}", ids[1])), "torn").unwrap();
    b.store.settle_bundles(Duration::ZERO).unwrap();
    assert!(b.store.read(labels[1]).unwrap() == files[1].1);
    fs::remove_dir(at_b.path().join("bundles/unreadable.unpacked")).unwrap();
    let left = fs::read_dir(at_b.path().join("bundles")).unwrap().map(|entry| entry.unwrap().file_name());
    assert_eq!(Vec::from_iter(left), ["being-written"]);
}

/// A store with two files in one bundle, and the path of that bundle.
fn bundled(directory: &Path) -> (FileStore, [(Label, Bytes); 2], PathBuf) {
    let (store, files) = (FileStore::open(directory, Some(0)).unwrap(), [10, 2000].map(file));
    store.adopt(&stage(&store, &files)).unwrap();
    (store, files, fs::read_dir(directory.join("bundles")).unwrap().next().unwrap().unwrap().path())
}

#[test]
fn a_bundle_is_kept_until_its_files_could_be_restored() {
    let directory = TempDir::new().unwrap();
    let (store, [(label, content), _], bundle) = bundled(directory.path());
    store.remove(label.id).unwrap();
    // Nothing can be written without this folder.
    fs::remove_dir(store.folder("incoming")).unwrap();
    store.restore_from_bundles().unwrap();
    store.settle_bundles(Duration::ZERO).unwrap();
    assert!(bundle.exists());

    fs::create_dir(store.folder("incoming")).unwrap();
    store.settle_bundles(Duration::ZERO).unwrap();
    assert!(store.read(label).unwrap() == content && !bundle.exists());
}

#[test]
fn a_damaged_bundle_is_kept_until_every_file_that_it_may_have_held_is_synced() {
    let damages: [fn(&mut Vec<u8>); 3] =
        [|bundle| bundle.truncate(500), |bundle| bundle[0] = 1, |bundle| bundle[500] ^= 1];
    for damage in damages {
        let directory = TempDir::new().unwrap();
        let (store, [_, (Label { id, .. }, _)], bundle) = bundled(directory.path());
        edit(&bundle, damage);
        // A sync shows only by failing, as that of a device does.
        let (path, aside) = (store.path("files", id), directory.path().join("aside"));
        fs::rename(&path, &aside).unwrap();
        std::os::unix::fs::symlink("/dev/null", &path).unwrap();
        store.settle_bundles(Duration::ZERO).unwrap();
        assert!(bundle.exists());

        fs::rename(&aside, &path).unwrap();
        store.settle_bundles(Duration::ZERO).unwrap();
        assert!(!bundle.exists());
    }
}

#[tokio::test]
async fn the_reserve_is_left_free() {
    let ((a, _a), (full, _full)) = (node(0).await, node(u64::MAX).await);
    let (label, content) = file(10);
    assert!(matches!(a.put(&full.address, label, content).await, Err(FileError::Full)));
}

#[tokio::test]
async fn a_node_takes_no_copy_before_it_knows_its_cluster() {
    let ((sender, _a), (starting, _b)) = (node(0).await, node_with(Catalog::default(), 0).await);
    let (label, content) = file(10);
    assert!(sender.put(&starting.address, label, content).await.is_err() && !starting.store.has(label.id));
}
