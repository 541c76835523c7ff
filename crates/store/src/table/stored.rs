//! A table in a segment's file, which is read a page at a time, when that page is first needed.
//!
//! The pages form a tree. A leaf has items, and any other page has the first item, the place and the checksum of each of its
//! children. The top of the tree is in the segment's directory, with the table's first and last items. A page leaves out its own
//! first item, which its parent has.
//!
//! A page that has been read lies on a [shelf](crate::cache) of its parent. A reader keeps a [`Finger`] on its last leaf.

use std::{
    io::{self, Write},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use serde::{Deserialize, Serialize};
use tessera_rdf::prefetch_bytes;
use xxhash_rust::xxh3::xxh3_64;

use super::{PAGE_ITEMS, Table, TableItem};
use crate::{blocks::OpenFile, cache::Shelf, gallop};

const PAGE_BITS: u32 = PAGE_ITEMS.ilog2();
/// The most items in the top of a tree, which is read with every opening.
const TOP_ITEMS_MAX: usize = 16;
/// No table has more items, so no arithmetic on a forged length overflows.
const ITEMS_MAX: usize = 1 << 48;

/// Whether some consecutive items of a table make sense, as they do unless the file is forged.
pub(crate) type PageCheck<T> = fn(&[T]) -> bool;

/// A table as it is in a directory.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Top<T> {
    Items(Vec<T>),
    Tree { len: usize, first: T, last: T, root: PackedPage<T> },
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct PackedPage<T> {
    /// All but the first.
    items: Vec<T>,
    children: Vec<Place>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Place {
    offset: u64,
    bytes: u16,
    #[serde(with = "postcard::fixint::le")]
    checksum: u32,
}

/// A file that is being written, and its length.
pub(crate) struct PageWriter<'a> {
    pub out: &'a mut dyn Write,
    pub offset: u64,
}

impl PageWriter<'_> {
    /// Writes all that is below the page for the next `count` items. Returns that page and its first item.
    fn tree<T: TableItem>(
        &mut self,
        items: &mut impl Iterator<Item = T>,
        count: usize,
        shift: u32,
    ) -> io::Result<(T, PackedPage<T>)> {
        let mut page = PackedPage { items: Vec::with_capacity(PAGE_ITEMS), children: Vec::new() };
        if shift == 0 {
            page.items.extend(items.take(count));
        } else {
            for start in (0..count).step_by(1 << shift) {
                let (first, child) = self.tree(items, (count - start).min(1 << shift), shift - PAGE_BITS)?;
                page.items.push(first);
                page.children.push(self.write(&child)?);
            }
        }
        Ok((page.items.remove(0), page))
    }

    fn write(&mut self, page: &PackedPage<impl TableItem>) -> io::Result<Place> {
        let packed = postcard::to_stdvec(page).map_err(io::Error::other)?;
        let bytes = packed.len().try_into().expect("items are small");
        let place = Place { offset: self.offset, bytes, checksum: xxh3_64(&packed) as u32 };
        self.offset += u64::from(bytes);
        self.out.write_all(&packed).map(|()| place)
    }
}

/// The [`Page::shift`] of the top of a tree with so many items.
fn top_shift(count: usize) -> u32 {
    let fits = |shift: &u32| count.div_ceil(1 << shift) <= TOP_ITEMS_MAX;
    (0..).step_by(PAGE_BITS as usize).find(fits).expect("some height is enough")
}

impl<T: TableItem> Table<T> {
    pub(crate) fn write_pages(&self, out: &mut PageWriter) -> io::Result<Top<T>> {
        let (len, Some(last)) = (self.len(), self.last().filter(|_| self.len() > TOP_ITEMS_MAX + 1)) else {
            return Ok(Top::Items(self.iter().collect()));
        };
        let (first, root) = out.tree(&mut self.iter(), len - 1, top_shift(len - 1))?;
        Ok(Top::Tree { len, first, last, root })
    }

    /// The table whose pages are in `file`, unless its `top` makes no sense.
    pub(crate) fn stored(top: Top<T>, file: &Arc<OpenFile>, check: PageCheck<T>) -> Option<Self> {
        match top {
            Top::Items(items) => check(&items).then(|| Self { head: items, ..Self::default() }),
            Top::Tree { len, first, last, root } => {
                let count = len.checked_sub(1).filter(|&count| count < ITEMS_MAX)?;
                let root = Page::new(root, [first, last], count, top_shift(count), check)?;
                static OPENED: AtomicU64 = AtomicU64::new(0);
                let stored = Stored {
                    root: Arc::new(root),
                    check,
                    file: file.clone(),
                    number: OPENED.fetch_add(1, Relaxed),
                };
                Some(Self { stored: Some(Arc::new(stored)), ..Self::default() })
            }
        }
    }
}

#[derive(Debug)]
pub(super) struct Stored<T> {
    /// It covers all items but the last, which is its bound.
    root: Arc<Page<T>>,
    check: PageCheck<T>,
    file: Arc<OpenFile>,
    /// No other table has it.
    number: u64,
}

/// The leaf that a reader has used last. Its items are at hand without a lock, even if the cache evicts it.
#[derive(Debug)]
pub(crate) struct Finger<T> {
    table: u64,
    /// The index of its first item.
    first: usize,
    leaf: Option<Arc<Page<T>>>,
}

impl<T> Default for Finger<T> {
    fn default() -> Self {
        Self { table: 0, first: 0, leaf: None }
    }
}

impl<T> Finger<T> {
    /// The leaf's items and its bound, or none if it is not of this `table`.
    #[inline]
    fn items(&self, table: &Stored<T>) -> &[T] {
        self.leaf.as_ref().filter(|_| self.table == table.number).map_or(&[], |leaf| &leaf.items)
    }
}

#[derive(Debug)]
struct Page<T> {
    /// Its own, and then its *bound*: the first item after all that it covers.
    items: Box<[T]>,
    children: Option<(Box<[Place]>, Shelf<Self>)>,
    /// How many items of the table it covers. Each of its own stands for `1 << shift` of those.
    count: usize,
    shift: u32,
}

impl<T: TableItem> Page<T> {
    fn new(
        packed: PackedPage<T>,
        ends: [T; 2],
        count: usize,
        shift: u32,
        check: PageCheck<T>,
    ) -> Option<Self> {
        let (own, items) = (count.div_ceil(1 << shift), [&ends[..1], &packed.items, &ends[1..]].concat());
        let places = packed.children.into_boxed_slice();
        let fits = items.len() == own + 1 && places.len() == if shift == 0 { 0 } else { own };
        let children = (fits && shift > 0).then(|| (places, Shelf::new(own)));
        (fits && check(&items)).then(|| Self { items: items.into(), children, count, shift })
    }

    fn bytes(&self) -> usize {
        let children =
            self.children.as_ref().map_or(0, |(places, shelf)| size_of_val(&**places) + shelf.bytes());
        size_of_val(&*self.items) + children
    }

    /// The child in which the items stop being `below`. Its first item must be, and its bound must not.
    #[inline]
    fn last_below(&self, below: impl Fn(T) -> bool) -> usize {
        self.items[1..self.items.len() - 1].partition_point(|&item| below(item))
    }
}

impl<T: TableItem> Stored<T> {
    pub fn len(&self) -> usize {
        self.root.count + 1
    }

    pub fn last(&self) -> T {
        self.root.items[self.root.items.len() - 1]
    }

    #[inline]
    pub fn get(&self, finger: &mut Finger<T>, index: usize) -> Option<T> {
        let at_hand = finger.items(self).get(index.wrapping_sub(finger.first)).copied();
        at_hand.or_else(|| self.get_elsewhere(finger, index))
    }

    #[inline(never)]
    fn get_elsewhere(&self, finger: &mut Finger<T>, index: usize) -> Option<T> {
        match index {
            0 => Some(self.root.items[0]),
            _ if index < self.root.count => {
                *finger = self.leaf_of(index);
                Some(finger.items(self)[index % PAGE_ITEMS])
            }
            _ => (index == self.root.count).then(|| self.last()),
        }
    }

    pub fn iter_from(&self, start: usize) -> impl Iterator<Item = T> {
        let mut finger = Finger::default();
        (start..self.len()).map_while(move |index| self.get(&mut finger, index))
    }

    pub fn partition_point(
        &self,
        finger: &mut Finger<T>,
        start: usize,
        below: impl Fn(T) -> bool + Copy,
    ) -> usize {
        if !matches!(finger.items(self), &[first, .., bound] if below(first) && !below(bound)) {
            match (below(self.root.items[0]), below(self.last())) {
                (false, _) => return start,
                (true, true) => return self.len().max(start),
                (true, false) => *finger = self.descend(|page| page.last_below(below)),
            }
        }
        let items = finger.items(self);
        let within = match start.checked_sub(finger.first) {
            Some(from) if start > 0 => gallop(from, items.len(), |index| below(items[index])),
            _ => items.partition_point(|&item| below(item)),
        };
        finger.first + within
    }

    fn leaf_of(&self, index: usize) -> Finger<T> {
        self.descend(|page| (index >> page.shift) % PAGE_ITEMS)
    }

    /// Goes from the top to a leaf, through the children that `choose` names.
    fn descend(&self, choose: impl Fn(&Page<T>) -> usize) -> Finger<T> {
        let (mut first, mut reached) = (0, None::<Arc<Page<T>>>);
        loop {
            let parent = reached.as_ref().unwrap_or(&self.root);
            let Some((places, shelf)) = &parent.children else {
                // Its items are read in no order that the processor could foresee.
                prefetch_bytes(parent.items.as_ptr().cast(), size_of_val(&*parent.items));
                return Finger {
                    table: self.number,
                    first,
                    leaf: reached.or_else(|| Some(self.root.clone())),
                };
            };
            let number = choose(parent);
            first += number << parent.shift;
            reached = Some(shelf.get_or_read(number, || {
                let count = (parent.count - (number << parent.shift)).min(1 << parent.shift);
                let ends = [parent.items[number], parent.items[number + 1]];
                let page = self.read(places[number], ends, count, parent.shift - PAGE_BITS);
                (page.bytes(), page)
            }));
        }
    }

    #[cold]
    fn read(&self, place: Place, ends: [T; 2], count: usize, shift: u32) -> Page<T> {
        let packed =
            self.file.read_page(place.offset, place.bytes.into()).unwrap_or_else(|error| error.raise());
        if xxh3_64(&packed) as u32 != place.checksum {
            self.file.corrupt("a page of its table of contents fails its checksum").raise();
        }
        let page =
            postcard::from_bytes(&packed).ok().and_then(|it| Page::new(it, ends, count, shift, self.check));
        page.unwrap_or_else(|| self.file.misfit().raise())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn through_file(items: &[usize]) -> Option<Table<usize>> {
        let file = OpenFile::nameless(&std::env::temp_dir()).unwrap();
        let top = Table::from_iter(items.iter().copied())
            .write_pages(&mut PageWriter { out: &mut &file.file, offset: 0 });
        Table::stored(top.unwrap(), &file, <[_]>::is_sorted)
    }

    #[test]
    fn a_stored_table_agrees_with_a_vector() {
        let mut random = fastrand::Rng::with_seed(1);
        // Around the lengths at which a page fills, or the tree grows.
        for len in [0, 1, 17, 18, 128, 129, 130, 257, 2049, 2050, 16_385, 16_386, 262_145, 262_146, 300_000] {
            let mut model = Vec::from_iter((0..len).map(|_| random.usize(..=len)));
            model.sort_unstable();
            let table = through_file(&model).unwrap();
            assert_eq!((table.len(), table.is_empty(), table.last()), (len, len == 0, model.last().copied()));
            let finger = &mut Finger::default();
            let ends = (0..3).flat_map(|it| [it.min(len), len.saturating_sub(it)]);
            for start in Vec::from_iter(ends.chain((0..2000).map(|_| random.usize(..=len)))) {
                assert_eq!(table.get(start), model.get(start).copied());
                assert_eq!(table.get_with(finger, start), model.get(start).copied());
                assert!(table.iter_from(start).take(200).eq(model[start..].iter().copied().take(200)));
                for bound in [random.usize(..=len + 1), start + random.usize(..300)] {
                    let point = model.partition_point(|&it| it < bound);
                    assert_eq!(table.partition_point(|it| it < bound), point);
                    assert_eq!(table.partition_point_from(start, |it| it < bound), point.max(start));
                    assert_eq!(table.partition_point_with(finger, start, |it| it < bound), point.max(start));
                }
            }
            assert!(table.iter().eq(model));
        }
    }

    #[test]
    fn items_out_of_order_are_refused_wherever_pages_end() {
        for place in [1, 127, 128, 129, 1000, 2998, 2999] {
            let mut items = Vec::from_iter(0..3000);
            items.swap(place - 1, place);
            let read = crate::guarded(|| through_file(&items).map(|table| table.iter().count()));
            assert!(matches!(read, Ok(None) | Err(crate::Error::Corrupt { .. })), "{place}: {read:?}");
        }
    }
}
