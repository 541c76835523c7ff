//! Stores and transfers, between two directories over real sockets.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tempfile::TempDir;
use tessera_catalog::{
    Catalog, Command, Content, File, FileId, Health, InputCommand, JobId, Label, NodeId, Profile,
};
use tessera_peer::{Addressee, Call, Network, ProcessName};
use tessera_store::{Entry, Id, Segment};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::collect::{collect, may_another_report};
use super::stored::{PART_BYTES_MAX, write_trailer};
use super::transfer::{Read, Write};
use super::{FileError, FileStore, Files, label_of};

/// A node's files, and how others call it.
struct Served {
    files: Files,
    address: Addressee,
}

impl std::ops::Deref for Served {
    type Target = Files;

    fn deref(&self) -> &Files {
        &self.files
    }
}

async fn node(reserve_bytes: u64) -> (Served, TempDir) {
    node_knowing(&[], reserve_bytes).await
}

/// A node whose catalog has these `labels` on record.
async fn node_knowing(labels: &[Label], reserve_bytes: u64) -> (Served, TempDir) {
    let mut catalog = Catalog::default();
    catalog.runs.stage_main().versions.insert(0, Arc::default());
    for &Label { id, bytes, checksums } in labels {
        catalog
            .files
            .stage_recorded()
            .insert(id, File { content: Content::Chunk, bytes, checksums, holders: Vec::new() });
    }
    node_with(catalog, reserve_bytes).await
}

async fn node_with(catalog: Catalog, reserve_bytes: u64) -> (Served, TempDir) {
    let catalog = tokio::sync::watch::channel(Arc::new(catalog)).1;
    let (directory, network) = (TempDir::new().unwrap(), Network::new(None));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = format!("127.0.0.1:{}", listener.local_addr().unwrap().port() - 1);
    let name = ProcessName { incarnation: fastrand::u64(..), ..ProcessName::default() };
    network.answer_to(move |called| called == name);
    tokio::spawn(network.clone().serve(listener));
    let store = FileStore::open(directory.path(), Some(reserve_bytes)).unwrap();
    (
        Served { files: Files::new(store, network, catalog, 1 << 20), address: Addressee { address, name } },
        directory,
    )
}

pub(super) fn file(bytes: u64) -> (Label, Bytes) {
    let content: Bytes = (0..bytes).map(|at| (at % 251) as u8).collect();
    (label_of(FileId { job: JobId(1), number: bytes }, &content), content)
}

/// Another cluster's file with the same name and size.
fn namesake(of: &(Label, Bytes)) -> (Label, Bytes) {
    let content: Bytes = [&[0xff], &of.1[1..]].concat().into();
    (label_of(of.0.id, &content), content)
}

pub(super) fn stage(store: &FileStore, files: &[(Label, Bytes)]) -> Vec<Label> {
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

pub(super) fn edit(path: &Path, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    change(&mut bytes);
    fs::write(path, bytes).unwrap();
}

#[tokio::test]
async fn files_of_any_size_arrive_whole_by_every_way() {
    for has_room in [true, false] {
        let ((a, _a), (b, _b), (c, _c), (d, _d)) =
            (node(0).await, node(0).await, node(0).await, node(0).await);
        if !has_room {
            [&a, &b, &c].iter().for_each(|node| node.sending.try_take(u64::MAX).unwrap().forget());
        }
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
}

#[tokio::test]
async fn readers_that_take_nothing_hold_little_memory_and_keep_nobody_out() {
    let ((holder, _holder), (other, _other)) = (node(0).await, node(0).await);
    let (label, content) = file(PART_BYTES_MAX);
    holder.put(&holder.address, label, content.clone()).await.unwrap();
    let read = Read { id: label.id, offset: 0, transfer: 0 };
    let message = postcard::to_stdvec(&(0u8, 2u64, Read::NAME, Some(holder.address.name), read)).unwrap();
    let (mut readers, mut unread_bytes) = (Vec::new(), 0);
    for _ in 0..12 {
        let (socket, mut greeting) = (tokio::net::TcpSocket::new_v4().unwrap(), [0; 9]);
        socket.set_recv_buffer_size(4096).unwrap();
        let address = tessera_peer::offset_port(&holder.address.address, 1).unwrap();
        let mut reader = socket.connect(address.parse().unwrap()).await.unwrap();
        reader.read_exact(&mut greeting).await.unwrap();
        let length = (message.len() as u32).to_be_bytes();
        reader.write_all(&[&greeting[..], &length, &message].concat()).await.unwrap();
        unread_bytes += u64::from(reader.read_u32().await.unwrap());
        readers.push(reader);
    }
    assert!(unread_bytes < 3 * PART_BYTES_MAX, "{unread_bytes}");
    assert!(other.get(&holder.address, label).await.unwrap() == content);
}

/// Every way in which the holder of a file, or another node, comes to read it.
const WAYS: [&str; 5] = ["read", "verify", "get", "fetch", "copy"];

/// Reading `holder`'s bad copy must fail, have it set aside, and leave nothing on the `other` node.
async fn assert_refused(way: &str, label: Label, holder: &Served, other: &Served) {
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

#[test]
fn a_file_that_was_set_aside_is_put_back_only_if_it_reads_well() {
    let directory = TempDir::new().unwrap();
    let store = FileStore::open(directory.path(), Some(0)).unwrap();
    for damage in damages().map(Some).into_iter().chain([None]) {
        let label = stage(&store, &[file(1000)])[0];
        store.adopt(&[label]).unwrap();
        store.discard_corrupt(label.id);
        damage.inspect(|damage| edit(&store.path("damaged", label.id), damage));
        store.recover_damaged(|_| Some(label)).unwrap();
        assert_eq!(store.has(label.id), damage.is_none());
    }
}

#[test]
fn a_purge_spares_lost_chunks_only_for_another_member_that_is_away() {
    let profile = |n: u64| {
        let name = n.to_string();
        Profile {
            address: name.clone(),
            machine: name,
            zone: String::new(),
            workers: 1,
            disk: n,
            room_bytes: None,
            incarnation: n,
        }
    };
    let mut catalog = Catalog::default();
    catalog.apply(&Command::Create { nodes: vec![profile(1), profile(2)], rules: Arc::default() }).unwrap();
    catalog.inputs.stage_last_purge().version = 1;
    assert!(!may_another_report(&catalog, NodeId(0)));
    Arc::make_mut(catalog.members.stage_nodes().get_mut(&NodeId(0)).unwrap()).health = Health::Down;
    assert_eq!([0, 1].map(|me| may_another_report(&catalog, NodeId(me))), [false, true]);
}

#[tokio::test]
async fn a_chunk_that_may_be_the_last_of_a_batch_outlasts_a_failure_to_read_it() {
    let mut catalog = Catalog::default();
    catalog.runs.stage_main().versions.insert(0, Arc::default());
    catalog.apply(&Command::Recovered { jobs_skipped: 1 }).unwrap();
    let (node, _directory) = node_with(catalog.clone(), 0).await;
    let collect =
        || collect(&node.store, &catalog, NodeId(0), &[].into(), &mut [].into(), &[].into(), Duration::ZERO);

    let (id, content) = (FileId { job: JobId(7), number: 0 }, &tessera_rdf::Chunk::MAGIC[..]);
    node.store.adopt(&stage(&node.store, &[(label_of(id, content), content.into())])).unwrap();
    node.store.discard_corrupt(id);
    collect().unwrap();
    assert!(node.store.path("damaged", id).exists());
    assert_eq!(node.store.unknown_chunks(&catalog).unwrap(), [(id, true)]);

    // It holds up a purge even without its trailer.
    let mut purged = catalog.clone();
    purged.apply(&InputCommand::PassOver { jobs: vec![id.job], known: Vec::new() }.into()).unwrap();
    purged.inputs.stage_last_purge().next_job = JobId(8);
    edit(&node.store.path("damaged", id), |stored| stored.truncate(content.len()));
    assert_eq!(node.store.spared_chunks(&purged).unwrap(), [id]);

    // And once it has been set aside, whichever cluster did that.
    node.store.move_to("unclaimed", "damaged", id, "a chunk").unwrap();
    super::collect::collect(
        &node.store,
        &purged,
        NodeId(0),
        &[].into(),
        &mut [].into(),
        &[].into(),
        Duration::ZERO,
    )
    .unwrap();
    assert_eq!(node.store.spared_chunks(&purged).unwrap(), [id]);

    // Not even root may read this. So nothing tells whether it is another cluster's.
    let denied = Path::new("/proc/sys/vm/drop_caches");
    if fs::File::open(denied).is_err_and(|error| error.kind() == std::io::ErrorKind::PermissionDenied) {
        let id = FileId { number: 1, ..id };
        std::os::unix::fs::symlink(denied, node.store.path("damaged", id)).unwrap();
        node.store.clear_damaged(|_| true, |_| false).unwrap();
        assert!(node.store.path("damaged", id).exists());
        assert!(node.store.clear_damaged(|_| true, |_| true).is_err(), "a purge must not pass it over");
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

#[tokio::test]
async fn only_an_old_file_under_the_name_of_a_live_one_is_erased_as_misnamed() {
    let [live, other, old] = [1000, 1001, 1002].map(file);
    let mut catalog = Catalog::default();
    for Label { id, bytes, checksums } in [live.0, other.0] {
        catalog
            .files
            .stage_recorded()
            .insert(id, File { content: Content::Chunk, bytes, checksums, holders: Vec::new() });
    }
    let (node, _directory) = node(0).await;
    let stored = |file: &(Label, Bytes)| {
        node.store.adopt(&stage(&node.store, std::slice::from_ref(file))).unwrap();
        fs::read(node.store.path("files", file.0.id)).unwrap()
    };
    let mut kept = vec![stored(&live), stored(&other), stored(&(label_of(live.0.id, &old.1), old.1.clone()))];
    let rot: [fn(&mut Vec<u8>); 1] = [|stored| stored[999] ^= 1];
    for damage in damages().into_iter().chain(rot) {
        kept.push(stored(&live));
        damage(kept.last_mut().unwrap());
    }
    let old = stored(&old);
    for path in ["files", "damaged"].map(|folder| node.store.path(folder, live.0.id)) {
        let stays = |bytes: &[u8], catalog: &Catalog| {
            fs::write(&path, bytes).unwrap();
            node.store.clear_misnamed(catalog).unwrap();
            path.exists()
        };
        assert!(kept.iter().all(|bytes| stays(bytes, &catalog)));
        let mut foreign = catalog.clone();
        foreign.cluster += 1;
        assert!(stays(&old, &foreign) && !stays(&old, &catalog));
    }
}

#[tokio::test]
async fn a_good_copy_that_replaces_a_misnamed_file_is_not_erased_in_its_stead() {
    let (live, mut catalog) = (file(1000), Catalog::default());
    let Label { id, bytes, checksums } = live.0;
    catalog
        .files
        .stage_recorded()
        .insert(id, File { content: Content::Chunk, bytes, checksums, holders: Vec::new() });
    let (node, _directory) = node(0).await;
    let (store, path) = (&node.store, node.store.path("files", id));
    // It takes a while to read, but no room.
    let old = Label { bytes: 128 << 20, ..file(1).0 };
    write_trailer(&fs::File::create(&path).unwrap(), old, catalog.cluster).unwrap();
    let (labels, path) = (stage(store, &[live]), path.canonicalize().unwrap());
    let is_open = || {
        let mut open = fs::read_dir("/proc/self/fd").unwrap().flatten();
        open.any(|it| fs::read_link(it.path()).is_ok_and(|target| target == path))
    };
    std::thread::scope(|scope| {
        let clearing = scope.spawn(|| store.clear_misnamed(&catalog).unwrap());
        while !clearing.is_finished() && !is_open() {
            std::thread::yield_now();
        }
        store.adopt(&labels).unwrap();
    });
    store.verify(labels[0]).unwrap();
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
    for files in [vec![file(1000)], vec![file(1000), file(10)], vec![file(1 << 20), file(10)]] {
        for damage in damages() {
            let labels = stage(&store, &files);
            edit(&store.path("staging", labels[0].id), damage);
            assert!(matches!(store.adopt(&labels), Err(FileError::Io(_))) && !store.has(labels[0].id));
        }
    }
}

#[tokio::test]
async fn a_bad_copy_of_a_staged_file_is_blamed_on_the_disk_that_spoilt_it() {
    let ((a, _a), (b, _b)) = (node(0).await, node(0).await);
    let labels = stage(&a.store, &[file(1000)]);
    let id = labels[0].id;
    b.network.handle(move |_: Write| async move { Err(FileError::Corrupt(id)) });
    let outcome = a.copy(&b.address, labels.clone()).await;
    assert!(matches!(outcome, Err(FileError::Io(_))), "{outcome:?}");

    edit(&a.store.path("staging", id), |staged| staged[7] ^= 1);
    assert!(matches!(a.copy(&b.address, labels).await, Err(FileError::Corrupt(_))));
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

#[tokio::test]
async fn a_copy_for_another_node_is_neither_taken_nor_confirmed() {
    let ((sender, _a), (meant, _b), (stranger, _c)) = (node(0).await, node(0).await, node(0).await);
    let (label, content) = file(10);
    for reached in [&stranger, &sender] {
        let misdirected = Addressee { name: meant.address.name, ..reached.address.clone() };
        assert!(
            sender.put(&misdirected, label, content.clone()).await.is_err() && !reached.store.has(label.id)
        );
    }
}

#[tokio::test]
async fn chunks_and_segments_are_checked_on_the_disk_and_not_in_the_cache() {
    let (node, directory) = node(0).await;
    let read_from_disk = || -> Option<u64> {
        let counts = fs::read_to_string("/proc/thread-self/io").ok()?;
        counts.lines().find_map(|line| line.strip_prefix("read_bytes: ")?.parse().ok())
    };
    for (number, start) in [(0, &tessera_rdf::Chunk::MAGIC[..]), (1, b"a segment")] {
        let id = FileId { job: JobId(1), number };
        let content = Bytes::from([start, &[7; 4 << 20]].concat());
        let labels = stage(&node.store, &[(label_of(id, &content), content)]);
        node.store.adopt(&labels).unwrap();
        let (path, at_first) = (directory.path().join(format!("files/{id}")), read_from_disk());
        tessera_disk::forget_cached(&fs::File::open(&path).unwrap());
        fs::read(&path).unwrap();
        let when_cached = read_from_disk();
        node.store.verify(labels[0]).unwrap();
        // Not every file system has a disk, or counts what it reads.
        assert!(when_cached == at_first || read_from_disk() > when_cached, "file {id}");

        // The scrub reads the disk too, but brings no file into the cache, where it would displace others.
        let is_read = |work: &dyn Fn()| {
            let before = read_from_disk();
            work();
            read_from_disk() > before
        };
        let (scrub, read) = (|| node.store.scrub(labels[0]).unwrap(), || drop(fs::read(&path).unwrap()));
        let when_in_cache = is_read(&scrub);
        tessera_disk::forget_cached(&fs::File::open(&path).unwrap());
        scrub();
        assert!(when_cached == at_first || (when_in_cache && is_read(&read)), "file {id}");
    }
}
