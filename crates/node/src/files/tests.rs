//! Stores and transfers, between two directories over real sockets.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
use tempfile::TempDir;
use tessera_catalog::{FileId, JobId};
use tessera_peer::Network;

use super::stored::PART_BYTES_MAX;
use super::{FileError, FileStore, Files};

async fn node(reserve_bytes: u64) -> (Files, TempDir) {
    let (directory, network) = (TempDir::new().unwrap(), Network::new(None));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = format!("127.0.0.1:{}", listener.local_addr().unwrap().port() - 1);
    tokio::spawn(network.clone().serve(listener));
    let store = FileStore::open(directory.path(), Some(reserve_bytes)).unwrap();
    (Files::new(store, network, address, 1 << 20), directory)
}

fn file(bytes: u64) -> (FileId, Bytes) {
    (FileId { job: JobId(1), number: bytes }, (0..bytes).map(|at| (at % 251) as u8).collect())
}

#[tokio::test]
async fn files_of_any_size_arrive_whole_by_every_way() {
    let ((a, _a), (b, _b), (c, _c), (d, _d)) = (node(0).await, node(0).await, node(0).await, node(0).await);
    let files = [0, 1, PART_BYTES_MAX, 2 * PART_BYTES_MAX + 1, 1000].map(file);
    let ids: Vec<_> = files.iter().map(|(id, _)| *id).collect();
    for (id, content) in &files {
        fs::write(a.store.staging_path(*id), content).unwrap();
    }
    a.store.adopt(&ids).unwrap();
    a.copy(&b.address, ids).await.unwrap();
    for (id, content) in files {
        assert!(c.get(id, std::slice::from_ref(&b.address)).await.unwrap() == content);
        assert!(!c.store.has(id));
        c.fetch(&b.address, id).await.unwrap();
        c.put(&d.address, id, content.clone()).await.unwrap();
        assert!([&a, &b, &c, &d].iter().all(|node| node.store.read(id).unwrap() == content));
    }
}

#[tokio::test]
async fn a_damaged_file_is_never_passed_on_and_is_set_aside() {
    let damages: [fn(&mut Vec<u8>); 5] = [
        |stored| stored[7] ^= 1,
        |stored| *stored.last_mut().unwrap() ^= 1,
        |stored| stored.truncate(500),
        |stored| stored.push(0),
        Vec::clear,
    ];
    let ((a, directory), (b, _b)) = (node(0).await, node(0).await);
    let (id, content) = file(1000);
    let path = directory.path().join(format!("files/{id}"));
    for damage in damages {
        for way in ["read", "verify", "get", "fetch", "copy"] {
            a.put(&a.address, id, content.clone()).await.unwrap();
            let mut stored = fs::read(&path).unwrap();
            damage(&mut stored);
            fs::write(&path, stored).unwrap();
            let outcome = match way {
                "read" => a.store.read(id).map(drop),
                "verify" => b.verify(&a.address, id).await.map(drop),
                "get" => b.get(id, std::slice::from_ref(&a.address)).await.map(drop),
                "fetch" => b.fetch(&a.address, id).await,
                _ => a.copy(&b.address, vec![id]).await,
            };
            assert!(matches!(outcome, Err(FileError::Corrupt(_))), "{way}: {outcome:?}");
            assert!(!a.store.has(id) && !b.store.has(id), "{way}");
        }
    }
}

#[tokio::test]
async fn small_files_that_were_not_synced_yet_are_written_again_after_a_power_loss() {
    let ((a, at_a), (b, at_b)) = (node(0).await, node(0).await);
    let files = [10, 2000, 30_000].map(file);
    let ids = files.each_ref().map(|(id, _)| *id);
    files.iter().for_each(|(id, content)| fs::write(a.store.staging_path(*id), content).unwrap());
    a.store.adopt(&ids).unwrap();
    a.copy(&b.address, ids.to_vec()).await.unwrap();
    for (node, directory) in [(&a, &at_a), (&b, &at_b)] {
        fs::remove_file(directory.path().join(format!("files/{}", ids[0]))).unwrap();
        fs::write(directory.path().join(format!("files/{}", ids[1])), "torn").unwrap();
        fs::write(directory.path().join("bundles/cut-short"), [200; 3]).unwrap();
        node.store.restore_from_bundles().unwrap();
        assert!(files.iter().all(|(id, content)| node.store.read(*id).unwrap() == content));
        node.store.settle_bundles(Duration::ZERO).unwrap();
        assert_eq!(fs::read_dir(directory.path().join("bundles")).unwrap().count(), 0);
    }

    // A bundle whose writer may not have finished is left alone.
    a.copy(&b.address, ids.to_vec()).await.unwrap();
    fs::write(at_b.path().join("bundles/being-written"), []).unwrap();
    // So is one that cannot be read, and a file that is still torn is mended before its bundle goes.
    fs::create_dir(at_b.path().join("bundles/unreadable.unpacked")).unwrap();
    fs::write(at_b.path().join(format!("files/{}", ids[1])), "torn").unwrap();
    b.store.settle_bundles(Duration::ZERO).unwrap();
    assert!(b.store.read(ids[1]).unwrap() == files[1].1);
    fs::remove_dir(at_b.path().join("bundles/unreadable.unpacked")).unwrap();
    let left = fs::read_dir(at_b.path().join("bundles")).unwrap().map(|entry| entry.unwrap().file_name());
    assert_eq!(Vec::from_iter(left), ["being-written"]);
}

/// A store with two files in one bundle, and the path of that bundle.
fn bundled(directory: &Path) -> (FileStore, [(FileId, Bytes); 2], PathBuf) {
    let (store, files) = (FileStore::open(directory, Some(0)).unwrap(), [10, 2000].map(file));
    files.iter().for_each(|(id, content)| fs::write(store.staging_path(*id), content).unwrap());
    store.adopt(&files.each_ref().map(|(id, _)| *id)).unwrap();
    (store, files, fs::read_dir(directory.join("bundles")).unwrap().next().unwrap().unwrap().path())
}

#[test]
fn a_bundle_is_kept_until_its_files_could_be_restored() {
    let directory = TempDir::new().unwrap();
    let (store, [(id, content), _], bundle) = bundled(directory.path());
    store.remove(id).unwrap();
    // Nothing can be written without this folder.
    fs::remove_dir(store.folder("incoming")).unwrap();
    store.restore_from_bundles().unwrap();
    store.settle_bundles(Duration::ZERO).unwrap();
    assert!(bundle.exists());

    fs::create_dir(store.folder("incoming")).unwrap();
    store.settle_bundles(Duration::ZERO).unwrap();
    assert!(store.read(id).unwrap() == content && !bundle.exists());
}

#[test]
fn a_damaged_bundle_is_kept_until_every_file_that_it_may_have_held_is_synced() {
    let damages: [fn(&mut Vec<u8>); 3] =
        [|bundle| bundle.truncate(500), |bundle| bundle[0] = 1, |bundle| bundle[500] ^= 1];
    for damage in damages {
        let directory = TempDir::new().unwrap();
        let (store, [_, (id, _)], bundle) = bundled(directory.path());
        let mut bytes = fs::read(&bundle).unwrap();
        damage(&mut bytes);
        fs::write(&bundle, bytes).unwrap();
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
    let (id, content) = file(10);
    assert!(matches!(a.put(&full.address, id, content).await, Err(FileError::Full)));
}
