//! Bytes in memory or in a file, read a checksummed block at a time.
//!
//! A block of a file is copied, and the copy is checked, each time it is read. So damage is noticed however late it happens.

mod ahead;
mod bytes;
mod hot;
mod mapping;

use std::{
    borrow::Cow,
    fs::File,
    io::{self, Write},
    ops::Range,
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex, OnceLock, PoisonError,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Instant,
};

use tessera_disk as disk;
use tessera_rdf::prefetch_bytes;

pub(crate) use self::{ahead::ReadAhead, bytes::BlockBytes};
use self::{
    ahead::{CACHED_READ_TIME_MAX, SEEK_BYTES},
    hot::HotBlocks,
    mapping::Mapping,
};
use crate::{Error, Table, contents::Contents, scratch, table::Finger};

/// Blocks go to a file, and are copied from one, so many bytes at a time. A call costs as much as writing 4 KiB.
const PIECE_BYTES: usize = 256 << 10;

/// At most so much is fetched for one [announcement](Blocks::announce), lest it be evicted before it is read.
const ANNOUNCED_BYTES_MAX: u64 = 8 << 20;

/// No more of a block is prefetched.
const PREFETCHED_BYTES_MAX: u64 = 4 << 10;

type Ends = Finger<(u64, u32)>;

/// XXH3, from the library that chooses its vector instructions at run time.
#[inline]
fn checksum_of(block: &[u8]) -> u32 {
    twox_hash::XxHash3_64::oneshot(block) as u32
}

/// Where a block lies in its list.
#[derive(Clone, Copy, Debug)]
pub(crate) struct BlockPlace {
    pub index: usize,
    start: u64,
    end: u64,
    checksum: u32,
}

/// An open file that knows its name.
#[derive(Debug)]
pub(crate) struct OpenFile {
    pub file: File,
    pub path: PathBuf,
    /// Where another list of blocks may begin, if this is a [scratch] file, and nobody is writing to it.
    end: Mutex<Option<u64>>,
    /// The ends of some stretches that were lately fetched around pages of tables.
    fetched: [AtomicU64; 16],
    /// If its blocks may be copied from a mapping.
    mapping: OnceLock<Mapping>,
}

impl OpenFile {
    pub fn new(file: File, path: &Path) -> Arc<Self> {
        let (end, fetched, mapping) = Default::default();
        Arc::new(Self { file, path: path.to_owned(), end, fetched, mapping })
    }

    pub fn nameless(directory: &Path) -> Result<Arc<Self>, Error> {
        match disk::watched(|| tempfile::tempfile_in(directory)) {
            Ok(file) => Ok(Self::new(file, directory)),
            Err(source) => Err(Error::Io { path: directory.to_owned(), source }),
        }
    }

    /// The offset from which the caller alone may now write, unless someone else holds it.
    pub fn take_end(&self) -> Option<u64> {
        self.end.lock().unwrap_or_else(PoisonError::into_inner).take()
    }

    fn give_back_end(&self, end: u64) {
        *self.end.lock().unwrap_or_else(PoisonError::into_inner) = Some(end);
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> Result<(), Error> {
        disk::write(&self.file, offset, bytes).map_err(|error| self.failed(error))
    }

    pub fn read(&self, offset: u64, bytes: usize) -> Result<Vec<u8>, Error> {
        disk::read(&self.file, offset, bytes).map_err(|error| self.unreadable(error))
    }

    /// The same for a page of a table, whose neighbours come from the disk with it.
    pub fn read_page(&self, offset: u64, bytes: usize) -> Result<Vec<u8>, Error> {
        let around = 2 * SEEK_BYTES;
        let (start, known) = (offset - offset % around, &self.fetched);
        let end = start.saturating_add(around);
        if known[(offset / around) as usize % known.len()].swap(end, Relaxed) != end {
            disk::fetch(&self.file, start..end);
        }
        self.read(offset, bytes)
    }

    #[inline]
    fn mapped(&self) -> Option<&disk::Mapped> {
        self.mapping.get()?.in_use(&self.file)
    }

    /// Notes whether a read that `began` then, of a block with this `end`, has had to wait.
    #[inline]
    fn note_time(&self, began: Instant, end: u64, ahead: &mut ReadAhead) {
        if began.elapsed() > CACHED_READ_TIME_MAX && disk::has_slept() {
            ahead.has_waited |= *ahead.fetched.get_or_insert(0) < end;
            self.mapping.get().inspect(|it| it.note_wait());
        }
    }

    fn unreadable(&self, error: io::Error) -> Error {
        match error.kind() {
            io::ErrorKind::UnexpectedEof => self.corrupt("it is cut short"),
            _ => self.failed(error),
        }
    }

    pub fn failed(&self, source: io::Error) -> Error {
        Error::Io { path: self.path.clone(), source }
    }

    /// The table of contents passes its checksums, but makes no sense.
    pub fn misfit(&self) -> Error {
        self.corrupt("its table of contents does not fit it")
    }

    pub fn corrupt(&self, problem: &'static str) -> Error {
        Error::Corrupt { path: self.path.clone(), problem }
    }
}

#[derive(Clone, Debug)]
enum Backing {
    Memory(Vec<u8>),
    File {
        source: Arc<OpenFile>,
        offset: u64,
        /// While the list may grow: its last blocks, which are not in the file yet.
        unwritten: Option<Vec<u8>>,
    },
}

impl Default for Backing {
    fn default() -> Self {
        Self::Memory(Vec::new())
    }
}

/// A list of blocks.
#[derive(Clone, Debug, Default)]
pub struct Blocks {
    /// Where each block ends, and its checksum.
    ends: Table<(u64, u32)>,
    place: Backing,
    hot: OnceLock<Arc<HotBlocks>>,
}

impl Blocks {
    /// The table of contents alone, for [`Blocks::attach`].
    pub(crate) fn listed_in(contents: &mut impl Contents) -> Option<Self> {
        let ends: Table<(u64, u32)> = contents.table(|ends| ends.is_sorted_by_key(|(end, _)| *end))?;
        Some(Self { ends, ..Self::default() })
    }

    pub(crate) fn ends(&self) -> &Table<(u64, u32)> {
        &self.ends
    }

    /// None yet, with room for `bytes`.
    pub(crate) fn with_capacity(bytes: usize) -> Self {
        Self { place: Backing::Memory(Vec::with_capacity(bytes)), ..Self::default() }
    }

    /// No blocks yet. With a `scratch` directory, they will go to a nameless file there.
    pub fn new(scratch: Option<&Path>) -> Self {
        let in_file = |directory| scratch::place_in(directory).unwrap_or_else(|error| error.raise());
        let place = scratch.map(in_file).map(|(source, offset)| Backing::File {
            source,
            offset,
            unwritten: Some(Vec::new()),
        });
        Self { place: place.unwrap_or_default(), ..Self::default() }
    }

    /// Adds a block. A failed write unwinds to [`guarded`](crate::guarded).
    pub fn push(&mut self, block: &[u8]) {
        let start = self.bytes();
        match &mut self.place {
            Backing::Memory(bytes) => bytes.extend_from_slice(block),
            Backing::File { source, offset, unwritten } => {
                let unwritten = unwritten.as_mut().expect("a complete list does not grow");
                let write =
                    |offset, bytes: &[u8]| source.write(offset, bytes).unwrap_or_else(|error| error.raise());
                if unwritten.len() + block.len() > PIECE_BYTES {
                    write(*offset + start - unwritten.len() as u64, unwritten);
                    unwritten.clear();
                }
                match unwritten.is_empty() && block.len() >= PIECE_BYTES / 8 {
                    true => write(*offset + start, block),
                    false => unwritten.extend_from_slice(block),
                }
            }
        }
        self.ends.push((start + block.len() as u64, checksum_of(block)));
    }

    /// Says that the list is complete. This writes what is left to write, and gives back the room that was kept for more.
    pub fn shrink_to_fit(&mut self) {
        self.ends.shrink_to_fit();
        let bytes = self.bytes();
        match &mut self.place {
            Backing::Memory(bytes) => bytes.shrink_to_fit(),
            Backing::File { source, offset, unwritten } => {
                let Some(last) = unwritten else { return };
                source.write(*offset + bytes - last.len() as u64, last).unwrap_or_else(|error| error.raise());
                source.give_back_end(*offset + bytes);
                *unwritten = None;
            }
        }
    }

    /// One block. If it is damaged, this unwinds to [`guarded`](crate::guarded).
    pub fn get(&self, index: usize) -> Cow<'_, [u8]> {
        let block = self.get_next(index, &mut ReadAhead::default());
        block.into()
    }

    /// The same for a reader that keeps `ahead` between calls.
    #[inline]
    pub(crate) fn get_next<'a>(&'a self, index: usize, ahead: &mut ReadAhead) -> BlockBytes<'a> {
        self.get_at(self.place_of(index, ahead), ahead)
    }

    #[inline]
    pub(crate) fn place_of(&self, index: usize, ReadAhead { ends, .. }: &mut ReadAhead) -> BlockPlace {
        let (start, (end, checksum)) = (self.start(index, ends), self.ends.at_with(ends, index));
        BlockPlace { index, start, end, checksum }
    }

    /// Starts to bring a block that will soon be read into the core's cache, and makes the reader's own guesses needless.
    #[inline]
    pub(crate) fn prefetch(&self, BlockPlace { start, end, .. }: BlockPlace, ahead: &mut ReadAhead) {
        ahead.prefetched = end;
        self.prefetch_range(start..end);
    }

    #[inline]
    fn prefetch_range(&self, Range { start, end }: Range<u64>) {
        let address = match &self.place {
            Backing::Memory(bytes) => Some(bytes.as_ptr().wrapping_add(start as usize)),
            Backing::File { source, offset, .. } => source.mapped().map(|it| it.place(offset + start)),
        };
        address.inspect(|&it| prefetch_bytes(it, (end - start).min(PREFETCHED_BYTES_MAX) as usize));
    }

    pub(crate) fn get_at<'a>(&'a self, place: BlockPlace, ahead: &mut ReadAhead) -> BlockBytes<'a> {
        let BlockPlace { index, start, end, checksum } = place;
        let within = |offset: u64| (start - offset) as usize..(end - offset) as usize;
        let (source, offset) = match &self.place {
            Backing::Memory(bytes) => {
                // Each of its columns would otherwise be waited for in turn.
                if !(1..=PREFETCHED_BYTES_MAX * 8).contains(&ahead.prefetched.wrapping_sub(start)) {
                    self.prefetch_range(start..end);
                }
                return BlockBytes::Borrowed(&bytes[within(0)]);
            }
            Backing::File { source, offset, .. } => (source, offset),
        };
        if let Some(hot) = self.hot.get() {
            if ahead.cached.as_ref().is_none_or(|extent| !extent.blocks.contains(&index)) {
                ahead.cached = hot.get((index, self.len()), &mut ahead.group, |blocks, bytes| {
                    self.read(blocks, bytes, &mut ahead.ends)
                });
            }
            if let Some(extent) = &ahead.cached {
                return BlockBytes::Shared(extent.bytes.clone(), within(extent.offset));
            }
        }
        let (copied_end, fetched) = ahead.plan(start..end);
        fetched.inspect(|bytes| self.fetch(bytes.clone()));
        let is_copied = ahead.copied.start <= start && end <= ahead.copied.end;
        if let Some(mapped) = source.mapped().filter(|_| !is_copied) {
            ahead.guess(end, copied_end).inspect(|bytes| self.prefetch_range(bytes.clone()));
            let began = ahead.is_due_for_timing().then(Instant::now);
            let block = ahead.room_for(start..end);
            mapped.copy(offset + start, block);
            if checksum_of(block) == checksum {
                began.inspect(|began| source.note_time(*began, end, ahead));
                return ahead.share(within(start));
            }
            source.mapping.get().inspect(|it| it.give_up());
        }
        if !is_copied {
            let (began, wanted) = (Instant::now(), start..copied_end.min(self.bytes()));
            self.read_unchecked(wanted.clone(), ahead.room_for(wanted.clone()));
            source.mapping.get().inspect(|it| it.note_plain_read());
            source.note_time(began, end, ahead);
            ahead.copied = wanted;
        }
        let block = ahead.share(within(ahead.copied.start));
        self.checked(&block, checksum);
        block
    }

    /// If the reader has had to wait, has the disk fetch all at once the rising `blocks` that it will want next.
    #[inline]
    pub(crate) fn announce(&self, blocks: impl Iterator<Item = usize>, ahead: &mut ReadAhead) {
        let Some(fetched) = ahead.fetched.as_mut().filter(|_| std::mem::take(&mut ahead.has_waited)) else {
            return;
        };
        *fetched = self.fetch_each(blocks).max(*fetched);
    }

    /// Returns where it stopped.
    #[cold]
    fn fetch_each(&self, blocks: impl Iterator<Item = usize>) -> u64 {
        let (mut request, mut bytes, ends) = (0..0, 0, &mut Ends::default());
        for block in blocks {
            let (start, end) = (self.start(block, ends), self.ends.at_with(ends, block).0);
            if request.is_empty() || start > request.end + SEEK_BYTES {
                bytes += request.end - request.start;
                self.fetch(std::mem::replace(&mut request, start..end));
            }
            request.end = end;
            if bytes + (end - request.start) >= ANNOUNCED_BYTES_MAX {
                break;
            }
        }
        self.fetch(request.clone());
        request.end
    }

    fn fetch(&self, Range { start, end }: Range<u64>) {
        if let Some((source, offset)) = self.file() {
            disk::fetch(&source.file, offset + start..offset + end.min(self.bytes()));
        }
    }

    pub(crate) fn leave_page_cache(&self) {
        if let Some((source, offset)) = self.file() {
            source
                .mapping
                .get()
                .and_then(Mapping::made)
                .inspect(|it| it.let_go(offset..offset + self.bytes()));
            disk::forget_cached_part(&source.file, offset..offset + self.bytes());
        }
    }

    /// Reads some `blocks` from the file, and checks them. Returns where they start.
    fn read(&self, blocks: Range<usize>, bytes: &mut Vec<u8>, ends: &mut Ends) -> u64 {
        let (offset, mut start) = (self.start(blocks.start, ends), 0);
        let last_end = self.start(blocks.end, ends);
        bytes.resize((last_end - offset) as usize, 0);
        self.read_unchecked(offset..last_end, bytes);
        for (end, checksum) in blocks.map(|index| self.ends.at_with(ends, index)) {
            start += self.checked(&bytes[start..(end - offset) as usize], checksum).len();
        }
        offset
    }

    fn read_unchecked(&self, Range { start, end }: Range<u64>, bytes: &mut [u8]) {
        let Backing::File { source, offset, unwritten } = &self.place else {
            unreachable!("the blocks are in memory")
        };
        let unwritten = unwritten.as_deref().unwrap_or_default();
        let written = self.bytes() - unwritten.len() as u64;
        let (in_file, others) = bytes.split_at_mut((end.min(written) - start.min(written)) as usize);
        let outcome = disk::read_into(&source.file, offset + start, in_file);
        outcome.unwrap_or_else(|error| source.unreadable(error).raise());
        others.copy_from_slice(&unwritten[start.saturating_sub(written) as usize..][..others.len()]);
    }

    fn checked<'a>(&self, block: &'a [u8], checksum: u32) -> &'a [u8] {
        if checksum_of(block) != checksum {
            self.refuse("a block fails its checksum");
        }
        block
    }

    #[inline]
    fn start(&self, index: usize, ends: &mut Ends) -> u64 {
        index.checked_sub(1).map_or(0, |before| self.ends.at_with(ends, before).0)
    }

    pub(crate) fn cache_when_hot(&self) {
        self.hot.get_or_init(Arc::default);
    }

    /// Lets the blocks of the whole file be copied from a mapping.
    pub(crate) fn allow_mapping(&self) {
        self.file().map(|(source, _)| source.mapping.get_or_init(Mapping::default));
    }

    /// Reports a block that is damaged, or makes no sense.
    pub(crate) fn refuse(&self, problem: &'static str) -> ! {
        match &self.place {
            Backing::Memory(_) => panic!("{problem}"),
            Backing::File { source, .. } => source.corrupt(problem).raise(),
        }
    }

    /// How many blocks there are.
    #[expect(clippy::len_without_is_empty, reason = "nobody asks")]
    pub fn len(&self) -> usize {
        self.ends.len()
    }

    /// Their size.
    pub fn bytes(&self) -> u64 {
        self.ends.last().map_or(0, |(end, _)| end)
    }

    /// How much [`Blocks::spill`] would free.
    pub fn memory_bytes(&self) -> u64 {
        if matches!(self.place, Backing::Memory(_)) { self.bytes() } else { 0 }
    }

    pub(crate) fn write_to(&self, out: &mut impl Write) -> io::Result<()> {
        match &self.place {
            Backing::Memory(bytes) => {
                // The file's checksum is computed from these bytes. Check them first, or it would vouch for a bit that had
                // flipped in memory.
                assert!(self.are_sound(), "a block in memory fails its checksum");
                out.write_all(bytes)
            }
            Backing::File { .. } => {
                let (mut first, mut bytes, ends) = (0, Vec::new(), &mut Ends::default());
                while first < self.len() {
                    let enough = self.start(first, ends) + PIECE_BYTES as u64;
                    let blocks = first..self.ends.partition_point_from(first + 1, |(end, _)| end <= enough);
                    self.read(blocks.clone(), &mut bytes, ends);
                    out.write_all(&bytes)?;
                    first = blocks.end;
                }
                Ok(())
            }
        }
    }

    fn are_sound(&self) -> bool {
        (0..self.len()).all(|index| checksum_of(&self.get(index)) == self.ends.at(index).1)
    }

    /// Says that the blocks are in `source`, from `offset` on.
    pub(crate) fn attach(&mut self, source: Arc<OpenFile>, offset: u64) {
        self.place = Backing::File { source, offset, unwritten: None };
    }

    /// The file that has all the blocks, and their offset there, unless they are in memory or have no bytes.
    pub(crate) fn file(&self) -> Option<(&Arc<OpenFile>, u64)> {
        match &self.place {
            Backing::File { source, offset, unwritten: None } if self.bytes() > 0 => Some((source, *offset)),
            _ => None,
        }
    }

    /// Moves the blocks to a nameless file in `directory`.
    pub fn spill(&mut self, directory: &Path) -> Result<(), Error> {
        if let Backing::Memory(bytes) = &self.place
            && !bytes.is_empty()
        {
            let (source, offset) = scratch::place_in(directory)?;
            // Each block keeps its checksum, so a bit that has flipped in memory is noticed when it is read.
            source.write(offset, bytes)?;
            source.give_back_end(offset + self.bytes());
            self.attach(source, offset);
        }
        Ok(())
    }
}
