//! Reads the segments of releases 0.2 and 0.3. A merge writes them in the present format.
//!
//! Such a file is the blocks of six parts, then one table of contents, then the footer. The table is the fields of all parts, one
//! after another, and each part has coding 0. It must be read whole, though a piece at a time, since it may be larger than the
//! memory.

use std::{ops::Range, sync::Arc};

use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::Xxh3;

use crate::{
    Blocks, Dictionary, Error, QuadRun, Segment, SortedRun, Table, TableItem,
    blocks::OpenFile,
    contents::{Contents, Footer},
    guarded,
    table::{PAGE_ITEMS, stored::PageCheck, unpack},
    with_own_scratch,
};

const FORMAT: u32 = 9;
const PIECE_BYTES: usize = 64 << 10;
/// No item of a table takes more in a file, and no other value.
const ITEM_BYTES_MAX: usize = 64;

/// A file of any other format is refused, if it is not just damaged.
pub(crate) fn read(source: &Arc<OpenFile>, footer: &Footer) -> Result<Segment, Error> {
    let hasher = Xxh3::with_seed(footer.format.into());
    let mut fields = Fields { source, unread: footer.directory.clone(), piece: Vec::new(), taken: 0, hasher };
    let list = || (footer.format == FORMAT).then(|| fields.segment()).flatten();
    let segment = guarded(|| with_own_scratch(list))?;
    if guarded(|| fields.checksum())? != footer.checksum {
        return Err(source.corrupt("its table of contents fails its checksum"));
    }
    if footer.format != FORMAT {
        return Err(Error::Format { path: source.path.clone(), found: footer.format });
    }

    let mut segment = segment.ok_or_else(|| source.misfit())?;
    let Segment { by_subject, by_object, dictionary, quads, ranges, .. } = &mut segment;
    let mut offset = 0_u64;
    for part in [
        &mut by_subject.blocks,
        &mut by_object.blocks,
        &mut dictionary.index.blocks,
        &mut dictionary.text,
        &mut quads.blocks,
        &mut ranges.blocks,
    ] {
        part.attach(source.clone(), offset);
        offset = offset.saturating_add(part.bytes());
    }
    if offset == footer.directory.start { Ok(segment) } else { Err(source.misfit()) }
}

struct Fields<'a> {
    source: &'a Arc<OpenFile>,
    unread: Range<u64>,
    /// The bytes before those, and how many of them have been taken.
    piece: Vec<u8>,
    taken: usize,
    hasher: Xxh3,
}

impl Contents for Fields<'_> {
    fn coding(&mut self, _: u8) -> Option<u8> {
        Some(0)
    }

    fn value<T: DeserializeOwned>(&mut self) -> Option<T> {
        let (value, rest) = postcard::take_from_bytes(self.next_page()).ok()?;
        let left = rest.len();
        self.taken = self.piece.len() - left;
        Some(value)
    }

    fn table<T: TableItem>(&mut self, check: PageCheck<T>) -> Option<Table<T>> {
        let (mut left, mut table, mut items) = (self.value::<usize>()?, Table::default(), Vec::new());
        while left > 0 {
            // The last item of the page before is checked with this one.
            let known = items.len().min(1);
            items.drain(..items.len() - known);
            let bytes = unpack(self.next_page(), left.min(PAGE_ITEMS), &mut items)?;
            check(&items).then_some(())?;
            let (items, rest) = (&items[known..], &self.piece[self.taken..]);
            (left, self.taken) = (left - items.len(), self.taken + bytes);
            match left {
                0 => table.extend(items.iter().copied()),
                _ => {
                    table.push_page(items, &rest[..bytes], self.source, self.unread.start - rest.len() as u64)
                }
            }
        }
        table.shrink_to_fit();
        Some(table)
    }

    fn blocks(&mut self) -> Option<Blocks> {
        Blocks::listed_in(self)
    }
}

impl Fields<'_> {
    fn segment(&mut self) -> Option<Segment> {
        let mut segment = Segment {
            by_subject: SortedRun::listed_in(self)?,
            by_object: SortedRun::listed_in(self)?,
            dictionary: Dictionary::listed_in(self)?,
            quads: QuadRun::listed_in(self)?,
            ranges: SortedRun::listed_in(self)?,
            generation: self.value()?,
            retracts: self.value()?,
            ..Segment::default()
        };
        // Release 0.3 ended the table with one more byte.
        segment.dictionary.unlisted = self.is_at_end().then(Arc::default);
        Some(segment)
    }

    fn is_at_end(&mut self) -> bool {
        self.next_page().is_empty()
    }

    /// The checksum of all the bytes, whether they were taken or not.
    fn checksum(mut self) -> u64 {
        while !self.is_at_end() {
            self.taken = self.piece.len();
        }
        self.hasher.digest()
    }

    /// The bytes that come next: enough for a page, or all.
    fn next_page(&mut self) -> &[u8] {
        if self.piece.len() - self.taken < PAGE_ITEMS * ITEM_BYTES_MAX && !self.unread.is_empty() {
            let bytes = (self.unread.end - self.unread.start).min(PIECE_BYTES as u64);
            let more = self.source.read(self.unread.start, bytes as usize).unwrap_or_else(|it| it.raise());
            self.hasher.update(&more);
            self.piece.drain(..std::mem::take(&mut self.taken));
            self.piece.extend(more);
            self.unread.start += bytes;
        }
        &self.piece[self.taken..]
    }
}
