//! Refuses a replacement that would leave under a tenth of its graph, as a failed download would.
//!
//! Only as much of a file is parsed here as shows that it has enough. Files are judged before anything is saved, and a pipe as
//! it is sent. See `journal/broken-downloads.md`.

use std::collections::{HashSet, VecDeque};
use std::fs::File;
use std::hash::BuildHasher;
use std::io::{self, Read};
use std::path::Path;
use std::sync::{Arc, Mutex};

use anyhow::Context;
use tessera_api::leaves_a_tenth;
use tessera_rdf::{
    BadLines, Budget, Chunk, Compression, Error, Format, Pieces, Scope, Source, UNNAMED_GRAPH,
};

use super::inputs::file_bytes;
use super::{Ingest, Upload};
use crate::exit::bad_input;
use crate::units::count;

const PIECE_BYTES: usize = 256 << 10;
const HASHES_MAX: usize = 3_000_000;

/// The triples that a replacement has been seen to bring, against those that it takes the place of.
#[derive(Clone, Default)]
pub struct Tally {
    held: u64,
    found: u64,
    /// Of the first triples, so that a repeat of one does not count.
    hashes: HashSet<u64>,
}

impl Tally {
    fn against(held: u64) -> Self {
        Self { held, ..Self::default() }
    }

    fn add(&mut self, chunk: &Chunk) {
        for (graph, triple) in
            chunk.changes().flat_map(|(_, graph, all)| all.iter().map(move |it| (graph, it)))
        {
            let terms = triple.map(|at| chunk.terms.get(at as usize));
            let hash = || self.hashes.hasher().hash_one((chunk.graph(graph), terms));
            self.found += u64::from(self.hashes.len() >= HASHES_MAX || self.hashes.insert(hash()));
        }
    }

    fn is_enough(&self) -> bool {
        leaves_a_tenth(self.found, self.held)
    }

    /// For when all has been read. `holder` is what is replaced.
    fn check(&self, holder: &str) -> Result<(), Error> {
        if self.is_enough() {
            return Ok(());
        }
        let (found, held) = (count(self.found), count(self.held));
        let message = format!(
            "it would leave {found} triples in place of the {held} of {holder}, which is under a tenth. \
             Is it a failed download? If it is meant, pass --force"
        );
        Err(Error::Unusable { file: String::new(), message })
    }
}

impl Ingest {
    /// Judges each file of a release that is `due` against its own graph, and all files against their graphs together with the `dropped` imports.
    pub(super) fn check_tenths(
        &self,
        file: &Upload,
        due: &[&Upload],
        dropped: &[&str],
    ) -> anyhow::Result<()> {
        for upload in due {
            // The other files may well make up a tenth.
            if (upload.files.len() > 1 || self.args.part.is_some())
                && let Some(empty) = upload.files.iter().find(|it| is_empty(&it.path))
            {
                return Err(bad_input(format!(
                    "{} is empty. Is it a failed download? If it is meant, leave it out or pass --force",
                    empty.path.display()
                )));
            }
            // The nodes count the triples of staged files.
            if self.is_staged(upload) && !self.args.skip_bad_lines {
                continue;
            }
            let tally = Tally::against(self.size_of(upload.named_graph())?);
            match upload.bytes() {
                Some(_) => self.check_files(&[upload], tally, &name_of(upload))?,
                None => _ = upload.tally_of_pipe.set(tally),
            }
        }
        if !dropped.is_empty() && !due.is_empty() && file.bytes().is_some() {
            let graphs =
                self.uploads.iter().map(Upload::named_graph).chain(dropped.iter().copied().map(Some));
            let held = graphs.map(|graph| self.size_of(graph)).sum::<anyhow::Result<_>>()?;
            let holder = format!("{} and its imports", name_of(file));
            self.check_files(&Vec::from_iter(&self.uploads), Tally::against(held), &holder)?;
        }
        Ok(())
    }

    fn size_of(&self, graph: Option<&str>) -> anyhow::Result<u64> {
        let holdings = self.client.holdings(graph.unwrap_or(UNNAMED_GRAPH), false);
        Ok(holdings
            .context("cannot count the triples that would be replaced. To do without, pass --force")?
            .triples)
    }

    /// The error names the last of the `uploads`.
    fn check_files(&self, uploads: &[&Upload], mut tally: Tally, holder: &str) -> anyhow::Result<()> {
        let paths = Vec::from_iter(uploads.iter().flat_map(|it| &it.files).map(|it| it.path.clone()));
        let bad_lines = if self.args.skip_bad_lines { BadLines::Skip } else { BadLines::Refuse };
        let source = Source::open(&paths, bad_lines)?.with_piece_bytes(PIECE_BYTES);
        while !tally.is_enough()
            && let Some(chunk) = source.next_chunk()?
        {
            tally.add(&chunk);
        }
        let name = uploads.last().map(|it| it.title()).unwrap_or_default();
        Ok(tally.check(holder).map_err(|error| error.in_file(&name))?)
    }
}

/// Also once it is unpacked. A file that cannot be read is refused when it is sent.
fn is_empty(path: &Path) -> bool {
    let (compression, _) = Compression::of_name(&path.to_string_lossy().to_lowercase());
    let first_byte = || compression.unpack(File::open(path)?).read(&mut [0]);
    file_bytes(path).is_some_and(|bytes| bytes == 0 || matches!(first_byte(), Ok(0)))
}

fn name_of(upload: &Upload) -> String {
    format!("<{}>", upload.graph_iri())
}

fn pieces<'a>(text: impl Read + Send + 'a, format: Format) -> Pieces<'a> {
    Pieces::new(text, format, Compression::None, Scope::of_file(0), &Budget::unlimited())
        .with_piece_bytes(PIECE_BYTES)
}

/// The text of a pipe, which fails instead of ending if it has too few triples.
pub struct Judged<'a, R> {
    text: Tee<R>,
    pieces: Pieces<'a>,
    tally: Tally,
    holder: String,
}

impl<'a, R: Read + Send + 'a> Judged<'a, R> {
    pub fn new(text: R, format: Format, upload: &Upload) -> Self {
        let text = Tee(Arc::new(Mutex::new((text, VecDeque::new()))));
        let tally = upload.tally_of_pipe.get().cloned().unwrap_or_default();
        Self { pieces: pieces(Tee(text.0.clone()), format), text, tally, holder: name_of(upload) }
    }
}

impl<R: Read> Read for Judged<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while !self.tally.is_enough() && self.text.with(|_, parsed| parsed.is_empty()) {
            match self.pieces.next() {
                Some(piece) => self.tally.add(&piece?.parse()?),
                None => self.tally.check(&self.holder)?,
            }
        }
        self.text.with(|rest, parsed| parsed.chain(rest).read(buffer))
    }
}

/// A text, and a copy of what the parser has read of it and nobody else has yet.
struct Tee<R>(Arc<Mutex<(R, VecDeque<u8>)>>);

impl<R> Tee<R> {
    fn with<T>(&self, action: impl FnOnce(&mut R, &mut VecDeque<u8>) -> T) -> T {
        let (rest, parsed) = &mut *self.0.lock().expect("no panic while reading");
        action(rest, parsed)
    }
}

impl<R: Read> Read for Tee<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.with(|rest, parsed| rest.read(buffer).inspect(|&read| parsed.extend(&buffer[..read])))
    }
}
