//! Knows which files are still in use. An open file outlives its name, so a purge has to wait for those.

use std::fs::{File, TryLockError};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use tessera_catalog::FileId;
use tessera_disk as disk;

use super::store::{DAMAGED, FILES};
use super::{FileError, FileStore};

/// Shows to [`FileStore::is_open`] in every process that this very copy is open, whatever becomes of its name.
pub(super) fn mark_open(file: File) -> File {
    _ = disk::watched(|| Ok(file.try_lock_shared()));
    file
}

impl FileStore {
    /// Counts a file as in use for as long as `user` lives, which has it open or keeps a part of it on the disk.
    /// Refuses if the file has been purged.
    pub fn track<T: Send + Sync + 'static>(&self, id: FileId, user: T) -> Result<Arc<T>, FileError> {
        let user = Arc::new(user);
        {
            let mut users = self.in_use.lock();
            if users.len() == users.capacity() {
                users.retain(|(_, user)| user.strong_count() > 0);
            }
            users.push((id, Arc::<T>::downgrade(&user)));
        }
        // In this order, so that a purge either finds the user or is seen here.
        self.check_unpurged([id]).map(|()| user)
    }

    /// Tells the copy that has this name now from any that had it before, and from itself before it was written to.
    pub fn stamp(&self, id: FileId) -> Option<(u64, i64, i64)> {
        let file = disk::watched(|| self.path(FILES, id).metadata()).ok()?;
        Some((file.ino(), file.ctime(), file.ctime_nsec()))
    }

    /// Whether some process has this copy of a segment open.
    pub(super) fn is_open(&self, folder: &str, id: FileId) -> bool {
        let tried = disk::open(&self.path(folder, id)).and_then(|file| disk::watched(|| Ok(file.try_lock())));
        matches!(tried, Ok(Err(TryLockError::WouldBlock)))
    }

    /// The same of any copy that has been found bad.
    pub(super) fn is_any_damaged_open(&self) -> io::Result<bool> {
        self.restore_folders()?;
        let stuck = self.stuck.lock().clone();
        Ok(stuck.into_iter().any(|id| self.is_open(FILES, id))
            || self.list_folder(DAMAGED)?.into_iter().any(|id| self.is_open(DAMAGED, id)))
    }

    /// Whether any file for which `is_meant` holds is in use.
    pub(super) fn is_any_in_use(&self, is_meant: impl Fn(FileId) -> bool) -> bool {
        self.in_use.lock().iter().any(|(id, user)| user.strong_count() > 0 && is_meant(*id))
    }
}

#[test]
fn a_damaged_segment_keeps_its_name_while_it_is_open_and_its_node_has_yet_to_erase() {
    use tessera_catalog::{Catalog, Command, Content, JobId, NodeId, Profile};

    let directory = tempfile::tempdir().unwrap();
    // They share as little as two processes do.
    let [store, other] = [(); 2].map(|()| FileStore::open(directory.path(), Some(0)).unwrap());
    let (id, me, mut catalog) = (FileId { job: JobId(0), number: 0 }, NodeId(0), Catalog::default());
    // An empty one would not keep its file open.
    let by_subject = [tessera_store::Entry::default()].into_iter().collect();
    let label =
        store.stage_segment(id, &tessera_store::Segment { by_subject, ..Default::default() }).unwrap();
    store.adopt(&[label]).unwrap();
    let profile = |n: u64| Profile {
        address: n.to_string(),
        machine: n.to_string(),
        zone: String::new(),
        workers: 1,
        disk: n,
        room_bytes: None,
        incarnation: n,
    };
    catalog
        .apply(&Command::Create { nodes: Vec::from_iter((1..5).map(profile)), rules: Arc::default() })
        .unwrap();
    let (bytes, checksums, holders) = (label.bytes, label.checksums, Vec::from_iter((1..4).map(NodeId)));
    catalog
        .files
        .stage_recorded()
        .insert(id, tessera_catalog::File { content: Content::Chunk, bytes, checksums, holders });

    let _segment = other.open_segment(label).unwrap();
    assert!(!store.is_any_damaged_open().unwrap());
    store.discard_corrupt(id);
    for (version, stays) in [(1, true), (0, false)] {
        catalog.inputs.stage_last_purge().version = version;
        let delay = std::time::Duration::ZERO;
        super::collect::collect(&store, &catalog, me, &[].into(), &mut [].into(), &[].into(), delay).unwrap();
        assert_eq!([store.path(DAMAGED, id).exists(), store.is_any_damaged_open().unwrap()], [stays; 2]);
    }
}
