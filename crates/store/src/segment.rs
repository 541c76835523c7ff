//! The immutable file that is at once engine state, checkpoint, unit of copying and query index.
//!
//! Each of its parts is a section of the [container](crate::contents), and an empty part has none. Opening a file takes the
//! same short time whatever its size.

use std::{
    fs::File,
    io::{self, Write},
    path::Path,
    sync::Arc,
};

use tessera_disk as disk;

use crate::{
    Dictionary, Endings, Error, Order, QuadRun, Reader, SharedScratch, SortedRun, SortedRunWriter, Span,
    Table,
    blocks::{Blocks, OpenFile},
    contents::{Contents, Directory, FORMAT, Footer, SectionWriter},
    format_9, guarded, scratch, with_own_scratch,
};

/// The names of the sections.
const ROUND: &str = "round";
const BY_SUBJECT: &str = "by subject";
const BY_OBJECT: &str = "by object";
const TERMS: &str = "terms";
const QUADS: &str = "quads";
const RANGES: &str = "ranges";
const PREDICATE_SIZES: &str = "predicate sizes";
/// It has no fields, and says that release 0.2 made the index of values.
const LONG_NUMBERS_UNLISTED: &str = "long numbers unlisted";
/// It has no fields either.
const PENDING: &str = "pending";

/// With more blocks than this, a run's predicates are counted once, and not by everyone who opens it.
const UNCOUNTED_BLOCKS_MAX: usize = 16;

/// What one step of reasoning added to one partition, or several such steps merged.
#[derive(Clone, Debug, Default)]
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
    /// Whether it may take [`Flags::ASSERTED`](crate::Flags::ASSERTED) away from a triple.
    pub retracts: bool,
    /// Whether its quads and ranges are the engine's notes on changes that have not taken effect. No version has such a segment.
    pub is_pending: bool,
    /// Indexes that queries have made of it.
    pub derived: crate::Derived,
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
    /// are more than `memory_bytes` together, it is built in a nameless file in `scratch`.
    pub fn merge(segments: &[Arc<Self>], memory_bytes: u64, scratch: &Path) -> Self {
        Self::merge_with_pauses((segments, Endings::default()), memory_bytes, scratch, &|| {})
    }

    /// The same, but that `pause` is called every few milliseconds. There may be `endings` only if the segments are the oldest.
    pub fn merge_with_pauses(
        (segments, endings): (&[Arc<Self>], Endings),
        memory_bytes: u64,
        scratch: &Path,
        pause: &dyn Fn(),
    ) -> Self {
        assert!(segments.iter().all(|segment| !segment.is_pending), "pending changes are not merged");
        let bytes: u64 = segments.iter().map(|segment| segment.bytes()).sum();
        let scratch = (bytes > memory_bytes).then_some(scratch);
        let left = (!endings.final_releases.is_empty()).then(|| {
            [Arc::new(Self { quads: endings.leave_of(segments, scratch, pause), ..Self::default() })]
        });
        let with_quads = left.as_ref().map_or(segments, |it| it);
        SharedScratch::default().fill(|| Self::merged(segments, with_quads, scratch, pause))
    }

    fn merged(
        segments: &[Arc<Self>],
        with_quads: &[Arc<Self>],
        scratch: Option<&Path>,
        pause: &dyn Fn(),
    ) -> Self {
        let retracts = segments.iter().any(|segment| segment.retracts);
        // A partition has no entry before it has a term.
        let is_oldest = segments.first().is_some_and(|first| first.dictionary.sequences().contains(&0));
        let retracts = retracts && !is_oldest;
        let merged = |order| {
            let runs = segments.iter().map(|it| (it.run(order), it.generation));
            SortedRun::merged(runs, retracts, scratch, pause)
        };
        let mut ranges =
            SortedRunWriter::new(scratch.filter(|_| segments.iter().any(|it| !it.ranges.is_empty())));
        Reader::new(segments.iter().map(|it| &it.ranges)).for_each(Span::ALL, |entry| ranges.push(entry));
        let ranges = ranges.finish();
        let by_subject = merged(Order::BySubject);
        let quads = QuadRun::merged(with_quads, &by_subject, scratch, pause);
        let dictionaries: Vec<_> = segments.iter().map(|segment| &segment.dictionary).collect();
        Self {
            by_subject,
            by_object: merged(Order::ByObject),
            dictionary: Dictionary::concatenate(&dictionaries, scratch),
            quads,
            ranges,
            generation: segments.last().map_or(0, |newest| newest.generation),
            retracts,
            ..Self::default()
        }
    }

    /// The segment without its entries, as one of generation 0, unless nothing would be left. Its quads can be read, but must
    /// be packed anew to be saved.
    pub fn terms_and_quads(&self) -> Option<Self> {
        let (dictionary, mut quads) = (self.dictionary.clone(), self.quads.clone());
        if quads.bytes() > 0 {
            quads.lender.get_or_insert_with(|| self.by_subject.clone());
        }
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
        guarded(|| self.list_in(SectionWriter::new(out))).map_err(io::Error::other)?
    }

    /// A nameless file that holds the first bytes that [`Segment::write_to`] writes, and their number. Only the first caller gets
    /// it, and may write the rest after them.
    pub fn beginning(&self) -> Option<(&File, u64)> {
        let leading = scratch::leading(&self.parts());
        let (source, bytes) = (leading.first()?.file()?.0, leading.iter().map(|part| part.bytes()).sum());
        (source.take_end()? == bytes).then_some((&source.file, bytes))
    }

    fn list_in<'a>(&'a self, mut out: SectionWriter<'a>) -> io::Result<()> {
        scratch::leading(&self.parts()).into_iter().try_for_each(|part| out.lead_with(part))?;
        out.required(ROUND).coding(0);
        out.value(&(self.generation, self.retracts));
        for (name, run) in
            [(BY_SUBJECT, &self.by_subject), (BY_OBJECT, &self.by_object), (RANGES, &self.ranges)]
        {
            if !run.is_empty() {
                run.list_in(out.required(name))?;
            }
        }
        if self.by_subject.blocks.len() > UNCOUNTED_BLOCKS_MAX {
            out.optional(PREDICATE_SIZES).coding(0);
            out.table(&with_own_scratch(|| Table::from_iter(self.by_subject.predicate_sizes())))?;
        }
        if self.dictionary.text.len() > 0 {
            self.dictionary.list_in(out.required(TERMS))?;
        }
        if self.dictionary.unlisted.is_some() {
            out.required(LONG_NUMBERS_UNLISTED);
        }
        if self.quads.bytes() > 0 {
            self.quads.list_in(out.required(QUADS))?;
        }
        if self.is_pending {
            out.required(PENDING);
        }
        out.finish()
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
        Self::read(&OpenFile::new(file, path), file_bytes)
    }

    /// The segment whose file would hold `content`. It is kept in a nameless file in `scratch`.
    pub fn from_bytes(content: &[u8], scratch: &Path) -> Result<Self, Error> {
        let source = OpenFile::nameless(scratch)?;
        disk::write(&source.file, 0, content).map_err(|error| source.failed(error))?;
        Self::read(&source, content.len() as u64)
    }

    fn read(source: &Arc<OpenFile>, file_bytes: u64) -> Result<Self, Error> {
        let footer = Footer::read(source, file_bytes)?;
        let segment = match footer.format {
            FORMAT => Self::listed_in(Directory::read(source, &footer)?)?,
            _ => format_9::read(source, &footer)?,
        };
        disk::stop_reading_ahead(&source.file);
        if segment.is_consistent() { Ok(segment) } else { Err(source.misfit()) }
    }

    fn listed_in(mut directory: Directory) -> Result<Self, Error> {
        let (generation, retracts) =
            directory.take(ROUND, |it| it.coding(0).and_then(|_| it.value()))?.unwrap_or_default();
        let mut segment = Self {
            by_subject: directory.take(BY_SUBJECT, |it| SortedRun::listed_in(it))?.unwrap_or_default(),
            by_object: directory.take(BY_OBJECT, |it| SortedRun::listed_in(it))?.unwrap_or_default(),
            dictionary: directory.take(TERMS, |it| Dictionary::listed_in(it))?.unwrap_or_default(),
            quads: directory.take(QUADS, |it| QuadRun::listed_in(it))?.unwrap_or_default(),
            ranges: directory.take(RANGES, |it| SortedRun::listed_in(it))?.unwrap_or_default(),
            generation,
            retracts,
            is_pending: directory.take(PENDING, |_| Some(()))?.is_some(),
            ..Self::default()
        };
        segment.by_subject.predicate_sizes = directory.take(PREDICATE_SIZES, |it| {
            it.coding(0)?;
            it.table(|sizes| sizes.is_sorted())
        })?;
        segment.dictionary.unlisted = directory.take(LONG_NUMBERS_UNLISTED, |_| Some(Arc::default()))?;
        directory.finish().map(|()| segment)
    }

    /// Has the segment put the blocks that are read often in the [cache](crate::set_cache_room). They are not checked again.
    pub fn cache_blocks(&self) {
        self.parts().iter().for_each(|part| part.cache_when_hot());
    }

    /// Lets the segment copy its blocks from a mapping of its file, which is nearly as quick as a cache, and takes no memory of the
    /// process's own. The system counts the mapped pages as resident all the same.
    pub fn map_blocks(&self) {
        self.parts().iter().for_each(|part| part.allow_mapping());
    }

    /// Reads every block and every page, and so checks it.
    pub fn verify(&self) -> Result<(), Error> {
        guarded(|| self.list_in(SectionWriter::new(&mut io::sink())).expect("a sink takes anything"))
    }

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

    /// Whether the tables of each part belong together. This reads no page.
    fn is_consistent(&self) -> bool {
        self.by_subject.is_consistent()
            && self.by_object.is_consistent()
            && self.dictionary.is_consistent()
            && self.quads.is_consistent()
            && self.ranges.is_consistent()
    }
}
