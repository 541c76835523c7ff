//! What all the tables of a process share: room in memory, and scratch files.

use std::{
    cell::RefCell,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex, OnceLock, PoisonError, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use tessera_disk as disk;

use crate::blocks::OpenFile;

/// One part in so many of the memory is left to the [cache](crate::cache).
const CACHE_PART: usize = 4;
/// A scratch file goes with its last page, so it must not have too many.
const FILE_BYTES_MAX: u64 = 16 << 20;

static LIMIT: OnceLock<Limit> = OnceLock::new();
/// The bytes of all leases.
static LEASED: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    /// Takes the place of the shared one during [`with_own_scratch`].
    static OWN_FILE: RefCell<Option<NewestFile>> = const { RefCell::new(None) };
}

/// The scratch file that is being filled, and its length.
#[derive(Default)]
struct NewestFile(Weak<OpenFile>, u64);

impl NewestFile {
    /// A file and an offset for so many `bytes`.
    fn place_for(&mut self, bytes: usize) -> Option<(Arc<OpenFile>, u64)> {
        let (file, offset) = match self.0.upgrade().filter(|_| self.1 < FILE_BYTES_MAX) {
            Some(file) => (file, self.1),
            None => (OpenFile::nameless(&limit().scratch).ok()?, 0),
        };
        *self = Self(Arc::downgrade(&file), offset + bytes as u64);
        Some((file, offset))
    }
}

struct Limit {
    memory_bytes: usize,
    scratch: PathBuf,
    file: Mutex<NewestFile>,
}

/// Has the [tables](super::Table) of this process take no more than `memory_bytes` together, apart from a few pages each.
/// The rest goes to nameless files in `scratch`. Until the first call they are all in memory, and later calls do nothing.
pub fn limit_tables(memory_bytes: u64, scratch: &Path) {
    let memory_bytes = usize::try_from(memory_bytes).unwrap_or(usize::MAX);
    LIMIT.get_or_init(|| Limit { memory_bytes, scratch: scratch.to_owned(), file: Mutex::default() });
}

/// The directory that [`limit_tables`] was given.
pub fn scratch_directory() -> Option<&'static Path> {
    LIMIT.get().map(|limit| &*limit.scratch)
}

/// What no table has leased.
pub(crate) fn spare_bytes() -> usize {
    LIMIT.get().map_or(usize::MAX, |limit| limit.memory_bytes.saturating_sub(LEASED.load(Relaxed)))
}

/// Bytes of the room, which are given back when it is dropped.
#[derive(Debug, Default)]
pub(super) struct Lease(usize);

impl Lease {
    /// Takes more `bytes`, if they are left.
    pub fn extend(&mut self, bytes: usize) -> bool {
        let leased_max =
            LIMIT.get().map_or(usize::MAX, |limit| limit.memory_bytes - limit.memory_bytes / CACHE_PART);
        let more = |leased: usize| Some(leased + bytes).filter(|&more| more <= leased_max);
        LEASED.fetch_update(Relaxed, Relaxed, more).map(|_| self.0 += bytes).is_ok()
    }
}

impl Clone for Lease {
    /// Takes as much again, even if that is not left.
    fn clone(&self) -> Self {
        LEASED.fetch_add(self.0, Relaxed);
        Self(self.0)
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        if self.0 > 0 {
            LEASED.fetch_sub(self.0, Relaxed);
        }
    }
}

fn limit() -> &'static Limit {
    LIMIT.get().expect("only a limit puts pages in files")
}

/// The tables that `work` builds on this thread share no scratch file with others. So their pages leave the disk when they are
/// dropped, as those of erased segments must.
pub fn with_own_scratch<T>(work: impl FnOnce() -> T) -> T {
    struct Restore(Option<NewestFile>);
    impl Drop for Restore {
        fn drop(&mut self) {
            OWN_FILE.set(self.0.take());
        }
    }
    let _restore = Restore(OWN_FILE.replace(Some(NewestFile::default())));
    work()
}

/// Puts `bytes` in a scratch file, if the disk takes them. Returns the file and their offset.
pub(super) fn write(bytes: &[u8]) -> Option<(Arc<OpenFile>, u64)> {
    let (file, offset) = OWN_FILE.with_borrow_mut(|own| match own {
        Some(own) => own.place_for(bytes.len()),
        None => limit().file.lock().unwrap_or_else(PoisonError::into_inner).place_for(bytes.len()),
    })?;
    disk::watched(|| file.file.write_all_at(bytes, offset)).ok()?;
    Some((file, offset))
}
