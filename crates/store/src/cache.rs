//! The one cache of a process, for the pages of tables and for the blocks that are read again and again.
//!
//! An item lies on a [`Shelf`] that its owner holds. So finding it takes no hashing and no lock that other files share, and
//! closing a segment frees all that was cached of it. When room is short, a clock hand goes round all items, and evicts those
//! that have not been used since it last passed.

use std::{
    collections::VecDeque,
    fmt,
    sync::{
        Arc, Mutex, MutexGuard, PoisonError, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use crate::table;

/// What it takes to keep an item, beside the item.
const OVERHEAD_BYTES: usize = 96;
/// Enough for the pages on the way to one block.
const ROOM_BYTES_MIN: usize = 64 << 10;

static CACHED_BYTES: AtomicUsize = AtomicUsize::new(0);
static CACHED_ITEMS: AtomicUsize = AtomicUsize::new(0);
static OWN_ROOM_BYTES: AtomicUsize = AtomicUsize::new(0);
/// Each item's shelf and place, from the hand on. Some of the shelves are gone.
static CLOCK: Mutex<VecDeque<(Weak<dyn Evicts>, usize)>> = Mutex::new(VecDeque::new());

/// Gives the cache so many `bytes` beside what is left of the [room for tables](crate::limit_tables). What no longer fits is
/// evicted at once.
pub fn set_cache_room(bytes: u64) {
    OWN_ROOM_BYTES.store(usize::try_from(bytes).unwrap_or(usize::MAX), Relaxed);
    make_room();
}

/// How much memory the cache holds.
pub fn cached_bytes() -> u64 {
    CACHED_BYTES.load(Relaxed) as u64
}

fn make_room() {
    let room = OWN_ROOM_BYTES.load(Relaxed).saturating_add(table::spare_bytes()).max(ROOM_BYTES_MIN);
    let mut clock = lock(&CLOCK);
    while CACHED_BYTES.load(Relaxed) > room
        && let Some((shelf, place)) = clock.pop_front()
    {
        if shelf.upgrade().is_some_and(|shelf| !shelf.evict_unless_used(place)) {
            clock.push_back((shelf, place));
        }
    }
    if clock.len() > 2 * CACHED_ITEMS.load(Relaxed) {
        clock.retain(|(shelf, _)| shelf.strong_count() > 0);
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Numbered places for items that can be read again. An item may have shelves of its own.
pub(crate) struct Shelf<T>(Arc<Places<T>>);

struct Places<T>(Box<[Mutex<Option<Kept<T>>>]>);

struct Kept<T> {
    item: Arc<T>,
    bytes: usize,
    is_used: bool,
}

impl<T> Drop for Kept<T> {
    fn drop(&mut self) {
        CACHED_BYTES.fetch_sub(self.bytes, Relaxed);
        CACHED_ITEMS.fetch_sub(1, Relaxed);
    }
}

trait Evicts: Send + Sync {
    fn evict_unless_used(&self, place: usize) -> bool;
}

impl<T: Send + Sync> Evicts for Places<T> {
    fn evict_unless_used(&self, place: usize) -> bool {
        lock(&self.0[place]).take_if(|kept| !std::mem::take(&mut kept.is_used)).is_some()
    }
}

impl<T> Shelf<T> {
    pub fn new(places: usize) -> Self {
        Self(Arc::new(Places((0..places).map(|_| Mutex::new(None)).collect())))
    }

    /// What it takes while it is empty.
    pub fn bytes(&self) -> usize {
        size_of_val(&*self.0.0)
    }
}

impl<T: Send + Sync + 'static> Shelf<T> {
    #[inline]
    pub fn get(&self, place: usize) -> Option<Arc<T>> {
        lock(&self.0.0[place]).as_mut().map(|kept| {
            kept.is_used = true;
            kept.item.clone()
        })
    }

    /// The item at `place`, or else the one that `read` returns after the bytes that it owns. `read` may ask for others.
    #[inline]
    pub fn get_or_read(&self, place: usize, read: impl FnOnce() -> (usize, T)) -> Arc<T> {
        self.get(place).unwrap_or_else(|| self.put(place, read()))
    }

    #[cold]
    fn put(&self, place: usize, (bytes, item): (usize, T)) -> Arc<T> {
        let (item, bytes) = (Arc::new(item), bytes + size_of::<T>() + OVERHEAD_BYTES);
        match &mut *lock(&self.0.0[place]) {
            Some(_) => return item,
            empty => {
                CACHED_BYTES.fetch_add(bytes, Relaxed);
                CACHED_ITEMS.fetch_add(1, Relaxed);
                *empty = Some(Kept { item: item.clone(), bytes, is_used: false });
            }
        }
        lock(&CLOCK).push_back((Arc::<Places<T>>::downgrade(&self.0), place));
        make_room();
        item
    }
}

impl<T> fmt::Debug for Shelf<T> {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.debug_struct("Shelf").finish_non_exhaustive()
    }
}
