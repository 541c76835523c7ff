//! The immutable file that is at once engine state, checkpoint, unit of copying and query index.
//!
//! A file is the blocks of its six parts, then a table of contents, then a footer: the table's length and
//! checksum, the format version, and a magic word. Opening it reads only the table, and keeps of that
//! what [there is room for](crate::Table).

use std::{
    fs::File,
    io::{self, Write},
    path::Path,
    sync::Arc,
};

use serde::Serialize;
use tessera_disk as disk;

use crate::{
    CacheRoom, Dictionary, Error, Flags, Order, QuadReader, QuadRun, Reader, SortedRun, SortedRunWriter,
    Span,
    blocks::{Blocks, OpenFile},
    contents::{self, Contents},
    guarded,
    sorted_run::births,
    with_own_scratch,
};

const MAGIC: [u8; 4] = *b"TSEG";
const FORMAT: u32 = 9;
/// Ends the table of contents, unless release 0.2 made the index of values.
const LISTS_LONG_NUMBERS: u8 = 1;
const FOOTER_BYTES: u64 = 24;
const ITEMS_BETWEEN_PAUSES: usize = 1 << 16;

/// What one step of reasoning added to one partition, or several such steps merged.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Segment {
    /// The entries in [`Order::BySubject`].
    pub by_subject: SortedRun,
    /// The entries in [`Order::ByObject`].
    pub by_object: SortedRun,
    /// The new terms.
    pub dictionary: Dictionary,
    /// Changes to which graphs hold which triples.
    pub quads: QuadRun,
    /// The entries of indexes that the engine keeps for its rules. They are merged, and mean nothing here.
    pub ranges: SortedRun,
    /// The round that made it, counted over the closure's whole life, by which the delta is recognised.
    pub generation: u64,
    /// Whether it may take [`Flags::ASSERTED`] away from a triple.
    pub retracts: bool,
}

impl Segment {
    /// The entries in `order`.
    pub fn run(&self, order: Order) -> &SortedRun {
        match order {
            Order::BySubject => &self.by_subject,
            Order::ByObject => &self.by_object,
        }
    }

    /// One segment that can stand in for `segments`, which follow one another in a partition. If they
    /// are more than `memory_bytes` together, it is built in nameless files in `scratch`.
    pub fn merge(segments: &[Arc<Self>], memory_bytes: u64, scratch: &Path) -> Self {
        Self::merge_with_pauses(segments, memory_bytes, scratch, &|| {})
    }

    /// The same, but that `pause` is called every few milliseconds.
    pub fn merge_with_pauses(
        segments: &[Arc<Self>],
        memory_bytes: u64,
        scratch: &Path,
        pause: &dyn Fn(),
    ) -> Self {
        let pause_after = |items: usize| items.is_multiple_of(ITEMS_BETWEEN_PAUSES).then(pause);
        let bytes: u64 = segments.iter().map(|segment| segment.bytes()).sum();
        let scratch = (bytes > memory_bytes).then_some(scratch);
        let retracts = segments.iter().any(|segment| segment.retracts);
        // A partition has no entry before it has a term.
        let is_oldest = segments.first().is_some_and(|first| first.dictionary.sequences().contains(&0));
        let retracts = retracts && !is_oldest;
        let merged = |order| {
            let (mut writer, mut entries) = (SortedRunWriter::new(scratch), 0);
            births::merge(segments.iter().map(|it| (it.run(order), it.generation)), |entry, birth| {
                entries += 1;
                pause_after(entries);
                // A retired triple is worth keeping only as input, or to override an older entry.
                let overrides = retracts || entry.flags().has(Flags::AMENDS);
                if entry.is_live() || entry.flags().has(Flags::ASSERTED) || overrides {
                    writer.push_born(entry, birth);
                }
            });
            writer.finish()
        };
        let mut ranges =
            SortedRunWriter::new(scratch.filter(|_| segments.iter().any(|it| !it.ranges.is_empty())));
        Reader::new(segments.iter().map(|it| &it.ranges)).for_each(Span::ALL, |entry| ranges.push(entry));
        let quads = QuadReader::new(segments.iter().map(|it| &it.quads)).enumerate();
        let dictionaries: Vec<_> = segments.iter().map(|segment| &segment.dictionary).collect();
        Self {
            by_subject: merged(Order::BySubject),
            by_object: merged(Order::ByObject),
            dictionary: Dictionary::concatenate(&dictionaries, scratch),
            quads: QuadRun::of_sorted(quads.inspect(|it| _ = pause_after(it.0)).map(|it| it.1), scratch),
            ranges: ranges.finish(),
            generation: segments.last().map_or(0, |newest| newest.generation),
            retracts,
        }
    }

    /// The segment without its entries, as one of generation 0, unless nothing would be left.
    pub fn terms_and_quads(&self) -> Option<Self> {
        let (dictionary, quads) = (self.dictionary.clone(), self.quads.clone());
        Some(Self { dictionary, quads, ..Self::default() }).filter(|rest| rest.bytes() > 0)
    }

    /// The size of the blocks, which is nearly that of the file.
    pub fn bytes(&self) -> u64 {
        self.parts().iter().map(|part| part.bytes()).sum()
    }

    /// How much of [`Segment::bytes`] is in memory.
    pub fn memory_bytes(&self) -> u64 {
        self.parts().iter().map(|part| part.memory_bytes()).sum()
    }

    /// Writes the file. Making it durable is the caller's business.
    pub fn write_to(&self, out: &mut impl Write) -> io::Result<()> {
        let write = || {
            self.parts().iter().try_for_each(|part| part.write_to(out))?;
            match self.dictionary.unlisted {
                Some(_) => contents::write(self, FORMAT.into(), out),
                None => contents::write(&(self, LISTS_LONG_NUMBERS), FORMAT.into(), out),
            }
        };
        let (contents_bytes, checksum) = guarded(write).map_err(io::Error::other)??;
        out.write_all(&contents_bytes.to_le_bytes())?;
        out.write_all(&checksum.to_le_bytes())?;
        out.write_all(&FORMAT.to_le_bytes())?;
        out.write_all(&MAGIC)
    }

    /// Opens a file and keeps it open, so the segment stays readable even if the file is removed.
    pub fn open(path: &Path) -> Result<Self, Error> {
        let failed = |source| Error::Io { path: path.to_owned(), source };
        let file = File::open(path).map_err(failed)?;
        let file_bytes = file.metadata().map_err(failed)?.len();
        Self::from_file(file, path, file_bytes)
    }

    /// The segment in the first `file_bytes` of `file`, which errors call `path`.
    pub fn from_file(file: File, path: &Path, file_bytes: u64) -> Result<Self, Error> {
        Self::read(&Arc::new(OpenFile { file, path: path.to_owned() }), file_bytes)
    }

    /// The segment whose file would hold `content`. It is kept in a nameless file in `scratch`.
    pub fn from_bytes(content: &[u8], scratch: &Path) -> Result<Self, Error> {
        let source = OpenFile::nameless(scratch)?;
        disk::watched(|| (&source.file).write_all(content)).map_err(|error| source.failed(error))?;
        Self::read(&source, content.len() as u64)
    }

    fn read(source: &Arc<OpenFile>, file_bytes: u64) -> Result<Self, Error> {
        let before =
            |end: u64, bytes| end.checked_sub(bytes).ok_or_else(|| source.corrupt("it is cut short"));

        let footer_start = before(file_bytes, FOOTER_BYTES)?;
        let footer = source.read(footer_start, FOOTER_BYTES as usize)?;
        let word = |at: usize| u64::from_le_bytes(footer[at..at + 8].try_into().expect("eight bytes"));
        let (contents_bytes, checksum, format) = (word(0), word(8), word(16) as u32);
        if !footer.ends_with(&MAGIC) {
            return Err(source.corrupt("it does not end like a segment"));
        }
        let blocks_bytes = before(footer_start, contents_bytes)?;
        let mut contents = Contents::new(source, blocks_bytes..footer_start, format.into());
        let (segment, found) =
            guarded(|| (with_own_scratch(|| Self::listed_in(&mut contents)), contents.checksum()))?;
        if found != checksum {
            return Err(source.corrupt("its table of contents fails its checksum"));
        }
        if format != FORMAT {
            return Err(Error::Format { path: source.path.clone(), found: format });
        }

        let mut segment = guarded(|| segment.filter(|segment| segment.describes(blocks_bytes)))?
            .ok_or_else(|| source.corrupt("its table of contents does not fit it"))?;
        let Self { by_subject, by_object, dictionary, quads, ranges, .. } = &mut segment;
        let mut offset = 0;
        for part in [
            &mut by_subject.blocks,
            &mut by_object.blocks,
            &mut dictionary.index.blocks,
            &mut dictionary.text,
            &mut quads.blocks,
            &mut ranges.blocks,
        ] {
            part.attach(source.clone(), offset);
            offset += part.bytes();
        }
        Ok(segment)
    }

    /// Here and in its parts, the fields are read in the order in which they are declared, and so written.
    fn listed_in(contents: &mut Contents) -> Option<Self> {
        let mut segment = Self {
            by_subject: SortedRun::listed_in(contents)?,
            by_object: SortedRun::listed_in(contents)?,
            dictionary: Dictionary::listed_in(contents)?,
            quads: QuadRun::listed_in(contents)?,
            ranges: SortedRun::listed_in(contents)?,
            generation: contents.value()?,
            retracts: contents.value()?,
        };
        segment.dictionary.unlisted = contents.is_at_end().then(Arc::default);
        Some(segment)
    }

    /// Has the segment keep in memory the blocks that are read often, while there is `room`. They are not checked again.
    pub fn cache_in(&self, room: &CacheRoom) {
        self.parts().iter().for_each(|part| part.cache_in(room));
    }

    /// Reads every block, and so checks it.
    pub fn verify(&self) -> Result<(), Error> {
        guarded(|| {
            self.parts().iter().for_each(|part| (0..part.len()).for_each(|block| drop(part.get(block))))
        })
    }

    /// The parts in the order in which they lie in the file.
    fn parts(&self) -> [&Blocks; 6] {
        [
            &self.by_subject.blocks,
            &self.by_object.blocks,
            &self.dictionary.index.blocks,
            &self.dictionary.text,
            &self.quads.blocks,
            &self.ranges.blocks,
        ]
    }

    fn describes(&self, blocks_bytes: u64) -> bool {
        self.parts().iter().all(|part| part.is_ordered() && part.bytes() <= blocks_bytes)
            && self.bytes() == blocks_bytes
            && self.by_subject.is_consistent()
            && self.by_object.is_consistent()
            && self.dictionary.is_consistent()
            && self.quads.is_consistent()
            && self.ranges.is_consistent()
    }
}
