//! Reads a command's input files, on as many threads as ask for chunks.
//!
//! A thread holds a file's lock only to claim its next part, and parses that part without it. A plain
//! file of lines is claimed by offset, so that even the reading is parallel.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, OnceLock, mpsc};

use crate::compression::Counted;
use crate::line_ends::LineFeeds;
use crate::{
    Budget, Chunk, ChunkBuilder, Compression, Error, Format, LeftOut, Piece, Pieces, Piping, Scope, lines,
};

/// The text behind one chunk. The choice is measured in `journal/parsing.md`.
const PIECE_BYTES: usize = 8 << 20;
/// Small enough to be still in the core's cache when it is parsed.
const BUFFER_BYTES: usize = 128 << 10;
/// Beyond this many, skipped lines are only counted.
const LISTED_LINES_MAX: usize = 10_000;

/// What to do about a bad line of N-Triples or N-Quads. An error in another format is always refused,
/// since it leaves the meaning of what follows in doubt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BadLines {
    /// Stop, with its position.
    Refuse,
    /// Leave it out, and list it among the notices.
    Skip,
}

/// Files being read. Blank nodes are scoped by the position of their file in the list.
pub struct Source {
    inputs: Vec<Input>,
    bad_lines: BadLines,
    piping: Piping,
    piece_bytes: usize,
    /// Every input before this one has been claimed to its end.
    first_unfinished: AtomicUsize,
    bytes_read: Arc<AtomicU64>,
    failure: OnceLock<Error>,
    /// The numbers of the parts that are being parsed, in the order of their claims.
    busy: (Mutex<BTreeSet<u64>>, Condvar),
}

/// A part's place among those that are being parsed.
struct Turn<'a>(&'a Source, u64);

impl<'a> Turn<'a> {
    fn last_of(source: &'a Source) -> Self {
        let mut busy = lock(&source.busy.0);
        let number = busy.last().map_or(0, |last| last + 1);
        busy.insert(number);
        Self(source, number)
    }

    /// One mistake in Turtle can make errors of the text after it, so an earlier part's error must come first.
    fn await_earlier(&self) {
        let (busy, changed) = &self.0.busy;
        drop(changed.wait_while(lock(busy), |busy| busy.first() != Some(&self.1)));
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        lock(&self.0.busy.0).remove(&self.1);
        self.0.busy.1.notify_all();
    }
}

struct Input {
    path: PathBuf,
    format: Format,
    compression: Compression,
    scope: Scope,
    /// Unknown for a pipe.
    bytes: Option<u64>,
    unclaimed: Mutex<Unclaimed>,
    /// The number of lines before some offsets. They are counted only when a line is bad.
    lines_before: Mutex<BTreeMap<u64, u64>>,
    skipped: Mutex<Skipped>,
}

enum Unclaimed {
    Unopened,
    Offsets(Range<u64>),
    Stream(Box<Pieces<'static>>),
    Nothing,
}

enum Part {
    Offsets(Range<u64>),
    Piece(Piece),
}

#[derive(Default)]
struct Skipped {
    count: u64,
    listed: BTreeMap<u64, String>,
    by_syntax: LeftOut,
}

impl Source {
    /// Checks that each of `paths` is there and of a known format. `-` is stdin.
    pub fn open(paths: &[PathBuf], bad_lines: BadLines) -> Result<Self, Error> {
        let open = |(index, path): (usize, &PathBuf)| Input::new(path, Scope::of_file(index));
        Ok(Self {
            inputs: paths.iter().enumerate().map(open).collect::<Result<_, _>>()?,
            bad_lines,
            piping: Piping::default(),
            piece_bytes: PIECE_BYTES,
            first_unfinished: AtomicUsize::new(0),
            bytes_read: Arc::default(),
            failure: OnceLock::new(),
            busy: Default::default(),
        })
    }

    /// The file at `path` as the chunks that a node would make of it, for a batch with this `scope`.
    pub fn of_batch(path: &Path, scope: Scope) -> Result<Self, Error> {
        let inputs = vec![Input::new(path, scope)?];
        Ok(Self { inputs, piece_bytes: crate::piece::PIECE_BYTES, ..Self::open(&[], BadLines::Refuse)? })
    }

    /// Keeps the blank nodes apart from those of so many `earlier` files. It must come before [`Source::in_graph`].
    #[must_use]
    pub fn after_files(mut self, earlier: usize) -> Self {
        for (input, index) in self.inputs.iter_mut().zip(earlier..) {
            input.scope = Scope::of_file(index);
        }
        self
    }

    /// Gives the ids of OBO files these IRIs. It must come after [`Source::after_files`].
    #[must_use]
    pub fn with_obo_iris(mut self, iris: crate::OboIris) -> Self {
        self.inputs.iter_mut().for_each(|input| input.scope.obo_iris = iris);
        self
    }

    /// Reads its pipes in this way.
    #[must_use]
    pub fn with_piping(self, piping: Piping) -> Self {
        Self { piping, ..self }
    }

    /// Has a label mean the same blank node in all files. It must come after [`Source::after_files`].
    #[must_use]
    pub fn in_one_scope(mut self) -> Self {
        self.inputs.iter_mut().for_each(|input| input.scope = input.scope.clone().sharing_labels());
        self
    }

    /// Gives the chunks that a node would make of all the files' rows, if those were sent as one batch with this `scope`.
    #[must_use]
    pub fn as_one_batch(mut self, scope: &Scope) -> Self {
        self.inputs.iter_mut().for_each(|input| input.scope = input.scope.clone().within(scope));
        Self { piece_bytes: crate::piece::PIECE_BYTES, ..self }
    }

    /// Takes each file's own address as its base, for a reader that stores nothing. It must come after [`Source::after_files`].
    #[must_use]
    pub fn at_own_addresses(mut self) -> Self {
        self.inputs.iter_mut().for_each(|input| input.scope = input.scope.clone().at(&input.path));
        self
    }

    /// Puts the triples that name no graph in this one.
    pub fn in_graph(mut self, iri: Option<&str>) -> Result<Self, Error> {
        for input in &mut self.inputs {
            input.scope = input.scope.clone().in_graph(iri)?;
        }
        Ok(self)
    }

    /// Refuses patches, for a reader that takes every triple as added and keeps no order.
    pub fn without_patches(self) -> Result<Self, Error> {
        match self.inputs.iter().find(|input| input.format == Format::Patch) {
            Some(patch) => Err(Error::unusable("a patch changes a cluster: use `tessera ingest`")
                .in_file(&name(&patch.path))),
            None => Ok(self),
        }
    }

    /// Makes each chunk of about `bytes` of N-Triples, rather than 8 MiB.
    #[must_use]
    pub fn with_piece_bytes(self, bytes: usize) -> Self {
        Self { piece_bytes: bytes.max(1), ..self }
    }

    /// Parses some of the input on this thread. `None` says that the rest is with other threads, which may
    /// yet fail. Once any call has failed, every later one gives that error.
    pub fn next_chunk(&self) -> Result<Option<Chunk>, Error> {
        let parse = |input: &Input, part| {
            let chunk = match part {
                Part::Piece(piece) => piece.parse_with(|error| self.on_bad_line(input, error))?,
                Part::Offsets(offsets) => self.parse(input, offsets, None)?.finish(),
            };
            Ok(Some(chunk).filter(|chunk| !chunk.triples.is_empty()))
        };
        Ok(self.next_in_turn(parse, Error::with_advice)?.map(|(chunk, _)| chunk))
    }

    /// Parses all of the input on so many `threads`, which also [encode](Chunk::encode_to_send) the chunks. This thread gets them in
    /// order, until `take` fails. As in a node's answer, an error comes without [advice](Error::with_advice).
    pub fn for_each_to_send(
        &self,
        threads: usize,
        take: impl FnMut(Vec<u8>) -> io::Result<()>,
    ) -> io::Result<()> {
        let (prepared, in_order) = mpsc::sync_channel(threads);
        let work = |prepared: mpsc::SyncSender<Vec<u8>>| {
            let mut builder = None;
            let mut parse = |input: &Input, part| match part {
                Part::Piece(piece) => Ok(Some(piece.parse()?.encode_to_send())),
                Part::Offsets(offsets) => {
                    let filled = self.parse(input, offsets, builder.take())?;
                    Ok(builder.insert(filled).take_to_send())
                }
            };
            while let Ok(Some((item, turn))) = self.next_in_turn(&mut parse, |error, _| error) {
                turn.await_earlier();
                if prepared.send(item).is_err() {
                    break;
                }
            }
        };
        std::thread::scope(|scope| {
            vec![prepared; threads].into_iter().for_each(|prepared| _ = scope.spawn(|| work(prepared)));
            in_order.into_iter().try_for_each(take)
        })?;
        self.failure.get().map_or(Ok(()), |error| Err(error.clone().into()))
    }

    /// What `parse` makes of the next part of which it makes anything.
    fn next_in_turn<T>(
        &self,
        mut parse: impl FnMut(&Input, Part) -> Result<Option<T>, Error>,
        explain: fn(Error, Format) -> Error,
    ) -> Result<Option<(T, Turn<'_>)>, Error> {
        loop {
            if let Some(error) = self.failure.get() {
                return Err(error.clone());
            }
            let Some((input, mut unclaimed)) = self.unfinished_input() else { return Ok(None) };
            let part = self.claim(input, &mut unclaimed);
            let turn = Turn::last_of(self);
            drop(unclaimed);
            match part.and_then(|part| part.map_or(Ok(None), |part| parse(input, part))) {
                Ok(Some(chunk)) => return Ok(Some((chunk, turn))),
                Ok(None) => {}
                Err(error) => {
                    turn.await_earlier();
                    drop(self.failure.set(explain(error.in_file(&name(&input.path)), input.format)))
                }
            }
        }
    }

    /// The size of the files, unless some of the input comes from a pipe.
    pub fn bytes(&self) -> Option<u64> {
        self.inputs.iter().map(|input| input.bytes).sum()
    }

    /// How much of the input has been read, unless some of it comes from a pipe.
    pub fn fraction_read(&self) -> Option<f64> {
        Some(self.bytes_read.load(Relaxed) as f64 / self.bytes()?.max(1) as f64)
    }

    /// What the user must be told, once all is read: the lines that were skipped, and what a syntax has left out.
    pub fn notices(&self) -> Vec<String> {
        let mut notices = Vec::new();
        for input in &self.inputs {
            let (name, skipped) = (name(&input.path), lock(&input.skipped));
            notices.extend(skipped.listed.values().map(|error| format!("skipped {error}")));
            notices.extend(skipped.by_syntax.get().map(|what| format!("left out of {name}: {what}")));
            if skipped.count > 0 {
                notices.push(format!("{name}: bad lines skipped: {}", skipped.count));
            }
        }
        notices
    }

    /// The first input that has more and that no other thread is at; failing that, waits for one.
    fn unfinished_input(&self) -> Option<(&Input, MutexGuard<'_, Unclaimed>)> {
        let has_more = |(_, unclaimed): &(_, MutexGuard<_>)| !matches!(**unclaimed, Unclaimed::Nothing);
        loop {
            let first = self.first_unfinished.load(Relaxed);
            let inputs = &self.inputs[first..];
            let mut free = inputs.iter().filter_map(|input| Some((input, input.unclaimed.try_lock().ok()?)));
            if let Some(found) = free.find(has_more) {
                return Some(found);
            }
            let awaited = (inputs.first()?, lock(&inputs[0].unclaimed));
            if has_more(&awaited) {
                return Some(awaited);
            }
            self.first_unfinished.fetch_max(first + 1, Relaxed);
        }
    }

    fn claim(&self, input: &Input, unclaimed: &mut Unclaimed) -> Result<Option<Part>, Error> {
        match unclaimed {
            Unclaimed::Unopened => *unclaimed = self.start(input)?,
            Unclaimed::Offsets(rest) if !rest.is_empty() => {
                let cut = rest.end.min(rest.start + self.piece_bytes as u64);
                let end = cut + BufReader::new(input.read(cut..rest.end)?).skip_until(b'\n')? as u64;
                return Ok(Some(Part::Offsets(std::mem::replace(&mut rest.start, end)..end)));
            }
            Unclaimed::Stream(pieces) => match pieces.next() {
                Some(piece) => return Ok(Some(Part::Piece(piece?))),
                None => *unclaimed = Unclaimed::Nothing,
            },
            _ => *unclaimed = Unclaimed::Nothing,
        }
        Ok(None)
    }

    fn start(&self, input: &Input) -> Result<Unclaimed, Error> {
        let (reader, compression): (Box<dyn Read + Send>, _) = match input.bytes {
            // The transactions of a patch are followed from its start.
            Some(bytes)
                if matches!(input.format, Format::NTriples | Format::NQuads)
                    && input.compression == Compression::None =>
            {
                return Ok(Unclaimed::Offsets(0..bytes));
            }
            Some(_) => (Box::new(File::open(&input.path)?), input.compression),
            None => (self.piping.open(&input.path, input.format)?, Compression::None),
        };
        let stream = Counted { reader, bytes: self.bytes_read.clone() };
        let pieces =
            Pieces::new(stream, input.format, compression, input.scope.clone(), &Budget::unlimited());
        lock(&input.skipped).by_syntax = pieces.left_out.clone();
        Ok(Unclaimed::Stream(Box::new(pieces.with_piece_bytes(self.piece_bytes))))
    }

    fn on_bad_line(&self, input: &Input, error: Error) -> Result<(), Error> {
        match self.bad_lines {
            BadLines::Refuse => Err(error),
            BadLines::Skip => {
                lock(&input.skipped).add(error.in_file(&name(&input.path)));
                Ok(())
            }
        }
    }

    /// Parses the lines at some `offsets`, into an empty `builder` if there is one.
    fn parse(
        &self,
        input: &Input,
        offsets: Range<u64>,
        builder: Option<ChunkBuilder>,
    ) -> Result<ChunkBuilder, Error> {
        let bytes = offsets.end - offsets.start;
        self.bytes_read.fetch_add(bytes, Relaxed);
        let builder = builder.unwrap_or_else(|| ChunkBuilder::for_text(self.piece_bytes.min(bytes as usize)));
        let text = BufReader::with_capacity(BUFFER_BYTES, input.read(offsets.clone())?);
        lines::parse_into(builder, text, input.format, &input.scope, |error| {
            self.on_bad_line(input, error.after_lines(input.count_lines_before(offsets.start)?))
        })
    }
}

impl Input {
    fn new(path: &Path, scope: Scope) -> Result<Self, Error> {
        let unusable = |message: String| Error::unusable(message).in_file(&name(path));
        let cannot_open = |error| Error::unopened(path, &error).in_file(&name(path));
        let bytes = match (!is_stdin(path)).then(|| path.metadata()).transpose().map_err(cannot_open)? {
            Some(found) if found.is_dir() => {
                return Err(unusable("it is a folder. Name the files in it".into()));
            }
            Some(found) if found.is_file() => {
                Some(File::open(path).map(|_| found.len()).map_err(cannot_open)?)
            }
            _ => None,
        };
        let (format, compression) = Format::of_path(path)?;
        Ok(Self {
            path: path.to_owned(),
            format,
            compression,
            scope,
            bytes,
            unclaimed: Mutex::new(Unclaimed::Unopened),
            lines_before: Mutex::new([(0, 0)].into()),
            skipped: Mutex::default(),
        })
    }

    fn read(&self, offsets: Range<u64>) -> io::Result<impl Read + use<>> {
        let mut file = File::open(&self.path)?;
        file.seek(SeekFrom::Start(offsets.start))?;
        Ok(LineFeeds::new(file.take(offsets.end - offsets.start)))
    }

    fn count_lines_before(&self, offset: u64) -> io::Result<u64> {
        let mut known = lock(&self.lines_before);
        let (&start, &(mut lines)) = known.range(..=offset).next_back().expect("offset 0 is known");
        if start < offset {
            let mut text = BufReader::with_capacity(BUFFER_BYTES, self.read(start..offset)?);
            while text.skip_until(b'\n')? > 0 {
                lines += 1;
            }
            known.insert(offset, lines);
        }
        Ok(lines)
    }
}

impl Skipped {
    /// Keeps the first lines of the file, in whatever order they are found.
    fn add(&mut self, error: Error) {
        self.count += 1;
        if let Error::Syntax { line, .. } = error {
            self.listed.insert(line, error.to_string());
        }
        if self.listed.len() > LISTED_LINES_MAX {
            self.listed.pop_last();
        }
    }
}

fn is_stdin(path: &Path) -> bool {
    path == Path::new("-")
}

fn name(path: &Path) -> String {
    if is_stdin(path) { "stdin".into() } else { path.display().to_string() }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no thread panicked while reading")
}
