//! What all the tables of a process share: room in memory, scratch files, and a cache of the pages that are in files.

use std::{
    any::Any,
    cell::RefCell,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex, OnceLock, PoisonError, Weak,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
};

use super::PAGE_ITEMS;
use tessera_disk as disk;

use crate::blocks::OpenFile;

/// One part in so many of the memory is for the cache.
const CACHE_PART: usize = 4;
/// No item is larger.
const PAGE_BYTES_MAX: usize = 32 * PAGE_ITEMS;
/// A page has so many places in the cache, which it takes from the one that was used longest ago.
const WAYS: usize = 8;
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
    leased_max: usize,
    scratch: PathBuf,
    file: Mutex<NewestFile>,
    /// In each set, the page that was used last comes first.
    cache: Vec<Mutex<Vec<CachedPage>>>,
}

/// A table's key and the page's number, and its items.
type CachedPage = ((u64, usize), Arc<dyn Any + Send + Sync>);

/// Has the [tables](super::Table) of this process take no more than `memory_bytes` together, apart from a few pages each.
/// The rest goes to nameless files in `scratch`. Until the first call they are all in memory, and later calls do nothing.
pub fn limit_tables(memory_bytes: u64, scratch: &Path) {
    let memory_bytes = usize::try_from(memory_bytes).unwrap_or(usize::MAX);
    let cache_bytes = memory_bytes / CACHE_PART;
    LIMIT.get_or_init(|| Limit {
        leased_max: memory_bytes - cache_bytes,
        scratch: scratch.to_owned(),
        file: Mutex::default(),
        cache: (0..=cache_bytes / PAGE_BYTES_MAX / WAYS).map(|_| Mutex::default()).collect(),
    });
}

/// Bytes of the room, which are given back when it is dropped.
#[derive(Debug, Default)]
pub(super) struct Lease(usize);

impl Lease {
    /// Takes more `bytes`, if they are left.
    pub fn extend(&mut self, bytes: usize) -> bool {
        let leased_max = LIMIT.get().map_or(usize::MAX, |limit| limit.leased_max);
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

/// Tells the pages of one table from all others. A clone gets a new one, since it may grow in another way.
#[derive(Debug)]
pub(super) struct CacheKey(u64);

impl Default for CacheKey {
    fn default() -> Self {
        static NEXT: AtomicU64 = AtomicU64::new(0);
        Self(NEXT.fetch_add(1, Relaxed))
    }
}

impl Clone for CacheKey {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl CacheKey {
    /// The page with this `number`, from the cache or else from `read`, which may ask for others.
    pub fn cached<P: Any + Send + Sync>(&self, number: usize, read: impl FnOnce() -> P) -> Arc<P> {
        let (key, cache) = ((self.0, number), &limit().cache);
        let set =
            &cache[((self.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as usize + number) % cache.len()];
        let lock = || set.lock().unwrap_or_else(PoisonError::into_inner);
        let mut pages = lock();
        if let Some(way) = pages.iter().position(|page| page.0 == key) {
            pages[..=way].rotate_right(1);
            return pages[0].1.clone().downcast().expect("a table has one type of page");
        }
        drop(pages);
        let (page, mut pages) = (Arc::new(read()), lock());
        pages.truncate(WAYS - 1);
        pages.insert(0, (key, page.clone()));
        page
    }
}
