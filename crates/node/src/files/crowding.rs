//! Keeps the page cache for the partitions that a node works on, once its files have outgrown its memory.
//!
//! Half of what a run writes is copies of other nodes' segments, and it reads each chunk once. Both then go around the cache.
//! Such a copy is checked as it arrives, since reading it back would take the disk. See journal/around-the-cache.md.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use tessera_catalog::Label;
use tessera_disk as disk;

use super::stored::{Labelling, Part, begins_like_chunk};

/// A smaller file is not worth a wait for the disk.
const UNCACHED_BYTES_MIN: u64 = 256 << 10;

#[derive(Default)]
pub(super) struct Crowding {
    is_crowded: AtomicBool,
    /// What has arrived of each file that is being written around the cache.
    arriving: Mutex<HashMap<PathBuf, Labelling<io::Sink>>>,
}

impl Crowding {
    pub fn set(&self, is_crowded: bool) {
        self.is_crowded.store(is_crowded, Relaxed);
    }

    pub fn keeps_out(&self, label: Label) -> bool {
        label.bytes >= UNCACHED_BYTES_MIN && self.is_crowded.load(Relaxed)
    }

    /// All of the `file` with this `label`.
    pub fn read(&self, file: File, label: Label) -> io::Result<Vec<u8>> {
        if !self.keeps_out(label) {
            return disk::read(&file, 0, label.bytes as usize);
        }
        let mut content = Vec::with_capacity(label.bytes as usize);
        disk::read_around_cache(file, label.bytes, |piece| content.extend_from_slice(piece)).map(|()| content)
    }

    /// Writes a `part` to the `file` at `path`. Returns whether that is now known to be whole, and to fit its label.
    /// What could not be computed again is always left to be read back.
    pub fn write(&self, part: &Part, file: &File, path: &Path) -> io::Result<bool> {
        let earlier = self.arriving.lock().remove(path).filter(|it| it.label().bytes == part.offset);
        let begins = part.offset == 0 && self.keeps_out(part.label) && !begins_like_chunk(&part.bytes);
        let Some(mut arrived) = earlier.or_else(|| begins.then(|| Labelling::new(part.label.id, io::sink())))
        else {
            return file.write_all_at(&part.bytes, part.offset).map(|()| false);
        };
        disk::write_around_cache(file, part.offset, &part.bytes)?;
        arrived.write_all(&part.bytes)?;
        let is_sound = arrived.label() == part.label;
        if !part.is_last() {
            self.arriving.lock().insert(path.to_owned(), arrived);
        }
        Ok(is_sound)
    }

    /// Forgets the transfers whose files have been removed.
    pub fn forget_abandoned(&self) {
        let paths = Vec::from_iter(self.arriving.lock().keys().cloned());
        paths.iter().filter(|path| !path.exists()).for_each(|path| drop(self.arriving.lock().remove(path)));
    }
}

#[test]
fn a_copy_that_goes_around_the_cache_counts_only_if_it_has_arrived_whole() {
    use super::{FileStore, label_of};

    let folder = tempfile::tempdir().unwrap();
    let store = FileStore::open(folder.path(), Some(0)).unwrap();
    store.crowding.set(true);
    let content = bytes::Bytes::from_iter((0..900_000_u32).map(|at| (at % 251) as u8));
    let label = label_of(tessera_catalog::FileId { job: tessera_catalog::JobId(1), number: 0 }, &content);
    // (where in the file each part belongs and where its bytes are from, in thirds; whether that makes a copy)
    let cases: [(&[(usize, usize)], _); 4] = [
        (&[(0, 0), (1, 1), (2, 2)], true),
        (&[(0, 0), (1, 1), (1, 1), (2, 2)], true),
        (&[(0, 0), (1, 1), (1, 0), (2, 2)], false),
        (&[(0, 0), (1, 2), (2, 2)], false),
    ];
    for (parts, is_copy) in cases {
        for &(to, from) in parts {
            let bytes = content.slice(from * 300_000..(from + 1) * 300_000);
            _ = store.write(&[Part { label, transfer: 0, offset: to as u64 * 300_000, bytes }]);
        }
        assert_eq!(store.has(label.id), is_copy, "{parts:?}");
        assert!(store.read(label).ok() == is_copy.then(|| content.clone()), "{parts:?}");
        assert!(store.crowding.arriving.lock().is_empty());
        store.remove(label.id).unwrap();
    }
}
