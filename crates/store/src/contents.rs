//! Writes and reads a segment's table of contents a piece at a time, since it may be larger than the memory.

use std::{
    io::{self, Write},
    ops::Range,
    sync::Arc,
};

use postcard::ser_flavors::Flavor;
use serde::{Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::Xxh3;

use crate::{
    Table, TableItem,
    blocks::OpenFile,
    table::{PAGE_ITEMS, unpack},
};

const PIECE_BYTES: usize = 64 << 10;
/// No item of a table takes more in a file, and no other value.
const ITEM_BYTES_MAX: usize = 64;

/// Writes `contents` to `out`. Returns their length and their checksum.
pub(crate) fn write(contents: &impl Serialize, seed: u64, out: &mut impl Write) -> io::Result<(u64, u64)> {
    let writer = Writer { out, piece: Vec::new(), hasher: Xxh3::with_seed(seed), written: Ok(0) };
    postcard::serialize_with_flavor(contents, writer).map_err(io::Error::other)?
}

struct Writer<W> {
    out: W,
    piece: Vec<u8>,
    hasher: Xxh3,
    /// Postcard would not pass on what kind of error it was.
    written: io::Result<u64>,
}

impl<W: Write> Writer<W> {
    fn write_piece(&mut self) {
        self.hasher.update(&self.piece);
        if let Ok(written) = self.written {
            self.written = self.out.write_all(&self.piece).map(|()| written + self.piece.len() as u64);
        }
        self.piece.clear();
    }
}

impl<W: Write> Flavor for Writer<W> {
    type Output = io::Result<(u64, u64)>;

    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.piece.extend_from_slice(bytes);
        if self.piece.len() >= PIECE_BYTES {
            self.write_piece();
        }
        Ok(())
    }

    fn finalize(mut self) -> postcard::Result<Self::Output> {
        self.write_piece();
        Ok(self.written.map(|written| (written, self.hasher.digest())))
    }
}

/// Reads what [`write()`] wrote, field by field. `None` means that the bytes are something else. A failed read unwinds to
/// [`guarded`](crate::guarded).
pub(crate) struct Contents<'a> {
    source: &'a Arc<OpenFile>,
    unread: Range<u64>,
    /// The bytes before those, and how many of them have been taken.
    piece: Vec<u8>,
    taken: usize,
    hasher: Xxh3,
}

impl<'a> Contents<'a> {
    pub fn new(source: &'a Arc<OpenFile>, place: Range<u64>, seed: u64) -> Self {
        Self { source, unread: place, piece: Vec::new(), taken: 0, hasher: Xxh3::with_seed(seed) }
    }

    pub fn value<T: DeserializeOwned>(&mut self) -> Option<T> {
        let (value, rest) = postcard::take_from_bytes(self.next_page()).ok()?;
        let left = rest.len();
        self.taken = self.piece.len() - left;
        Some(value)
    }

    pub fn table<T: TableItem>(&mut self) -> Option<Table<T>> {
        let (mut left, mut table, mut items) = (self.value::<usize>()?, Table::default(), Vec::new());
        while left > 0 {
            items.clear();
            let bytes = unpack(self.next_page(), left.min(PAGE_ITEMS), &mut items)?;
            let rest = &self.piece[self.taken..];
            (left, self.taken) = (left - items.len(), self.taken + bytes);
            match left {
                0 => table.extend(items.iter().copied()),
                _ => table.push_page(
                    &items,
                    &rest[..bytes],
                    self.source,
                    self.unread.start - rest.len() as u64,
                ),
            }
        }
        table.shrink_to_fit();
        Some(table)
    }

    pub fn is_at_end(&mut self) -> bool {
        self.next_page().is_empty()
    }

    /// The checksum of all the bytes, whether they were taken or not.
    pub fn checksum(mut self) -> u64 {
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
