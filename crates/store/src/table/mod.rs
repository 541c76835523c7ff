//! Lists that grow with the data, such as the columns of a table of contents.
//!
//! A list is in memory for as long as the process has [room](limit_tables) for it. The rest lies in files, in checksummed
//! pages. The list of those pages is such a list too. A list that comes from a segment's file is [read when it is needed](stored).

mod room;
pub(crate) mod stored;

use std::sync::Arc;

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::xxh3_64;

pub use self::room::{limit_tables, scratch_directory, with_own_scratch};
use self::{room::Lease, stored::Stored};
pub(crate) use self::{room::spare_bytes, stored::Finger};
use crate::{blocks::OpenFile, cache::Shelf, gallop};

pub(crate) const PAGE_ITEMS: usize = 128;

/// What a [`Table`] can hold.
pub trait TableItem: Copy + Send + Sync + Serialize + DeserializeOwned + 'static {}

impl<T: Copy + Send + Sync + Serialize + DeserializeOwned + 'static> TableItem for T {}

/// A list that may be larger than the memory.
///
/// A page that cannot be read unwinds to [`guarded`](crate::guarded). The first and the last item are always at hand.
#[derive(Clone, Debug)]
pub struct Table<T> {
    /// The first items. If there are others, these are whole pages, and at least one.
    head: Vec<T>,
    lease: Lease,
    rest: Option<Box<Rest<T>>>,
    /// If it came from a segment's file, this has all the items, and it takes no more.
    stored: Option<Arc<Stored<T>>>,
}

#[derive(Clone, Debug)]
struct Rest<T> {
    /// The first item of each page in a file, and where that page is.
    firsts: Table<T>,
    places: Table<Place>,
    files: Vec<Arc<OpenFile>>,
    cached: CachedPages<T>,
    /// The items after those pages, of which there is at least one.
    tail: Vec<T>,
}

/// For each [`PAGE_ITEMS`] pages, a place for the shelf that has those.
#[derive(Debug)]
struct CachedPages<T>(Vec<Shelf<Shelf<Vec<T>>>>);

impl<T> Clone for CachedPages<T> {
    /// A clone shares none, since it may grow in another way.
    fn clone(&self) -> Self {
        Self(self.0.iter().map(|_| Shelf::new(1)).collect())
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Place {
    offset: u64,
    bytes: u32,
    file: u32,
    checksum: u64,
}

impl<T> Default for Table<T> {
    fn default() -> Self {
        Self { head: Vec::new(), lease: Lease::default(), rest: None, stored: None }
    }
}

impl<T: TableItem> Table<T> {
    /// The number of items.
    #[inline]
    pub fn len(&self) -> usize {
        if let Some(stored) = &self.stored {
            return stored.len();
        }
        self.head.len() + self.rest.as_ref().map_or(0, |rest| rest.paged() + rest.tail.len())
    }

    /// Whether there is none.
    pub fn is_empty(&self) -> bool {
        self.head.is_empty() && self.stored.is_none()
    }

    /// The item at `index`, unless that is beyond the end.
    #[inline]
    pub fn get(&self, index: usize) -> Option<T> {
        self.get_with(&mut Finger::default(), index)
    }

    /// The same for a reader that keeps its `finger` between calls.
    #[inline]
    pub(crate) fn get_with(&self, finger: &mut Finger<T>, index: usize) -> Option<T> {
        self.head.get(index).copied().or_else(|| match &self.stored {
            Some(stored) => stored.get(finger, index),
            None => self.rest.as_ref()?.get(index - self.head.len()),
        })
    }

    /// The item at `index`, which must be there.
    #[inline]
    pub fn at(&self, index: usize) -> T {
        self.at_with(&mut Finger::default(), index)
    }

    #[inline]
    pub(crate) fn at_with(&self, finger: &mut Finger<T>, index: usize) -> T {
        self.get_with(finger, index).expect("an index within the table")
    }

    /// The last item.
    #[inline]
    pub fn last(&self) -> Option<T> {
        let last = self.rest.as_ref().map_or(&self.head, |rest| &rest.tail).last().copied();
        last.or_else(|| Some(self.stored.as_ref()?.last()))
    }

    /// The items from `start` on.
    pub fn iter_from(&self, start: usize) -> impl Iterator<Item = T> {
        let rest = self.rest.iter().flat_map(move |it| it.iter_from(start.saturating_sub(self.head.len())));
        let stored = self.stored.iter().flat_map(move |it| it.iter_from(start));
        self.head.iter().skip(start).copied().chain(rest).chain(stored)
    }

    /// All items.
    pub fn iter(&self) -> impl Iterator<Item = T> {
        self.iter_from(0)
    }

    /// The index of the first item that is not `below`. Those that are must come before all others.
    #[inline]
    pub fn partition_point(&self, below: impl Fn(T) -> bool + Copy) -> usize {
        if let Some(stored) = &self.stored {
            return stored.partition_point(&mut Finger::default(), 0, below);
        }
        match self.rest_if_head_is(below) {
            Some(rest) => self.head.len() + rest.partition_point(below),
            None => self.head.partition_point(|&item| below(item)),
        }
    }

    /// The same among the items from `start` on. It is quickest if that item is near.
    #[inline]
    pub fn partition_point_from(&self, start: usize, below: impl Fn(T) -> bool + Copy) -> usize {
        self.partition_point_with(&mut Finger::default(), start, below)
    }

    #[inline]
    pub(crate) fn partition_point_with(
        &self,
        finger: &mut Finger<T>,
        start: usize,
        below: impl Fn(T) -> bool + Copy,
    ) -> usize {
        if let Some(stored) = &self.stored {
            return stored.partition_point(finger, start, below);
        }
        if start == 0 {
            return self.partition_point(below);
        }
        match self.rest_if_head_is(below) {
            Some(rest) if self.get(start).is_some_and(below) => self.head.len() + rest.partition_point(below),
            Some(_) => start,
            None => gallop(start, self.head.len(), |index| below(self.head[index])),
        }
    }

    #[inline]
    fn rest_if_head_is(&self, below: impl Fn(T) -> bool) -> Option<&Rest<T>> {
        self.rest.as_deref().filter(|_| below(self.head[self.head.len() - 1]))
    }

    /// Appends an item. If no scratch file takes a page, it stays in memory, so that reads go on when the disk is full.
    #[inline]
    pub fn push(&mut self, item: T) {
        if self.rest.is_none() && (!self.head.len().is_multiple_of(PAGE_ITEMS) || self.may_hold_a_page()) {
            return self.head.push(item);
        }
        let rest = self.rest.get_or_insert_with(Rest::new);
        if rest.tail.len().is_multiple_of(PAGE_ITEMS) {
            rest.spill();
        }
        rest.tail.push(item);
    }

    /// Appends a page of `items`, which lie in `file` as these `bytes` from `offset` on. Only such pages may have come
    /// before, and an item must follow.
    pub(crate) fn push_page(&mut self, items: &[T], bytes: &[u8], file: &Arc<OpenFile>, offset: u64) {
        if self.rest.is_none() && self.may_hold_a_page() {
            return self.head.extend_from_slice(items);
        }
        self.rest.get_or_insert_with(Rest::new).add_page(items[0], bytes, file, offset);
    }

    fn may_hold_a_page(&mut self) -> bool {
        assert!(self.stored.is_none(), "a stored table does not grow");
        self.head.is_empty() || self.lease.extend(PAGE_ITEMS * size_of::<T>())
    }

    /// Gives back the memory that was kept for more.
    pub fn shrink_to_fit(&mut self) {
        self.head.shrink_to_fit();
    }
}

impl<T: TableItem> Rest<T> {
    fn new() -> Box<Self> {
        let (firsts, places, files, tail) = Default::default();
        Box::new(Self { firsts, places, files, cached: CachedPages(Vec::new()), tail })
    }

    /// How many items are in files.
    fn paged(&self) -> usize {
        self.places.len() * PAGE_ITEMS
    }

    #[cold]
    fn get(&self, index: usize) -> Option<T> {
        match index.checked_sub(self.paged()) {
            Some(index) => self.tail.get(index).copied(),
            None => Some(self.page(index / PAGE_ITEMS)[index % PAGE_ITEMS]),
        }
    }

    fn iter_from(&self, start: usize) -> impl Iterator<Item = T> {
        let pages = (start / PAGE_ITEMS..self.places.len()).flat_map(move |number| {
            let (page, first) = (self.page(number), start.saturating_sub(number * PAGE_ITEMS));
            (first..PAGE_ITEMS).map(move |index| page[index])
        });
        pages.chain(self.tail.iter().skip(start.saturating_sub(self.paged())).copied())
    }

    #[cold]
    fn partition_point(&self, below: impl Fn(T) -> bool + Copy) -> usize {
        if below(self.tail[0]) {
            return self.paged() + self.tail.partition_point(|&item| below(item));
        }
        let Some(number) = self.firsts.partition_point(below).checked_sub(1) else { return 0 };
        number * PAGE_ITEMS + self.page(number).partition_point(|&item| below(item))
    }

    fn page(&self, number: usize) -> Arc<Vec<T>> {
        let shelf = self.cached.0[number / PAGE_ITEMS].get_or_read(0, || {
            let shelf = Shelf::new(PAGE_ITEMS);
            (shelf.bytes(), shelf)
        });
        shelf.get_or_read(number % PAGE_ITEMS, || {
            let place = self.places.at(number);
            let file = &self.files[place.file as usize];
            let bytes =
                file.read_page(place.offset, place.bytes as usize).unwrap_or_else(|error| error.raise());
            if xxh3_64(&bytes) != place.checksum {
                file.corrupt("a page of its table of contents fails its checksum").raise();
            }
            let mut items = Vec::with_capacity(PAGE_ITEMS);
            unpack(&bytes, PAGE_ITEMS, &mut items).expect("a page that has been packed, or unpacked before");
            (size_of_val(&items[..]), items)
        })
    }

    /// Moves the tail, which is whole pages, to a scratch file, as far as that goes.
    fn spill(&mut self) {
        while let Some(items) = self.tail.get(..PAGE_ITEMS) {
            let bytes = items.iter().try_fold(Vec::new(), |bytes, item| postcard::to_extend(item, bytes));
            let bytes = bytes.expect("a vector takes any item");
            let Some((file, offset)) = room::write(&bytes) else { return };
            self.add_page(self.tail[0], &bytes, &file, offset);
            self.tail.drain(..PAGE_ITEMS);
        }
    }

    fn add_page(&mut self, first: T, bytes: &[u8], file: &Arc<OpenFile>, offset: u64) {
        if self.files.last().is_none_or(|last| !Arc::ptr_eq(last, file)) {
            self.files.push(file.clone());
        }
        let (file, checksum) = (self.files.len() as u32 - 1, xxh3_64(bytes));
        self.cached.0.resize_with(self.places.len() / PAGE_ITEMS + 1, || Shelf::new(1));
        self.places.push(Place { offset, bytes: bytes.len() as u32, file, checksum });
        self.firsts.push(first);
    }
}

/// Appends the first `count` items in `bytes` to `items`. Returns how many bytes they took.
pub(crate) fn unpack<T: TableItem>(bytes: &[u8], count: usize, items: &mut Vec<T>) -> Option<usize> {
    let mut rest = bytes;
    for _ in 0..count {
        let item;
        (item, rest) = postcard::take_from_bytes(rest).ok()?;
        items.push(item);
    }
    Some(bytes.len() - rest.len())
}

impl<T: TableItem> Extend<T> for Table<T> {
    fn extend<I: IntoIterator<Item = T>>(&mut self, items: I) {
        items.into_iter().for_each(|item| self.push(item));
    }
}

impl<T: TableItem> FromIterator<T> for Table<T> {
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        let mut table = Self::default();
        table.extend(items);
        table.shrink_to_fit();
        table
    }
}
