//! Refuses a replacement that would leave under a tenth of its graph, as a failed download would.
//!
//! Only as much of a file is parsed here as shows that it has enough. Files are judged before anything is saved, and a pipe as
//! it is sent. See `journal/broken-downloads.md`.

use std::collections::{HashSet, VecDeque};
use std::hash::BuildHasher;
use std::io::{self, Read};
use std::sync::{Arc, Mutex};

use anyhow::Context;
use tessera_api::{BatchKind, ListedBatch};
use tessera_client::Method;
use tessera_rdf::{
    Action, BadLines, Budget, Chunk, Compression, Error, Format, Pieces, Scope, Source, UNNAMED_GRAPH,
};

use super::{Ingest, Upload, file_bytes};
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
        for triple in &chunk.triples {
            let hash = || self.hashes.hasher().hash_one(triple.map(|at| chunk.terms.get(at as usize)));
            self.found += u64::from(self.hashes.len() >= HASHES_MAX || self.hashes.insert(hash()));
        }
    }

    fn is_enough(&self) -> bool {
        self.found >= self.held.div_ceil(10)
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
    /// Judges each file of a release against its own graph, and all of them against those graphs together with the `dropped` imports.
    pub(super) fn check_tenths(
        &self,
        file: &Upload,
        imports: &[&Upload],
        dropped: &[&str],
    ) -> anyhow::Result<()> {
        if self.args.force {
            return Ok(());
        }
        // Under a used id nothing takes effect.
        if file.id.as_ref().map(|id| self.client.batch(id)).transpose()?.flatten().is_some() {
            return Ok(());
        }
        let sizes = Sizes::new(self)?;
        let (uploads, mut held_by_all) = ([imports, &[file]].concat(), 0);
        for upload in &uploads {
            let tally = Tally::against(sizes.of(upload.named_graph())?);
            held_by_all += tally.held;
            match file_bytes(&upload.path) {
                Some(_) => self.check_files(&[upload], tally, &name_of(upload))?,
                None => _ = upload.tally_of_pipe.set(tally),
            }
        }
        if !dropped.is_empty() {
            for graph in dropped {
                held_by_all += sizes.of(Some(graph))?;
            }
            let holder = format!("{} and its imports", name_of(file));
            self.check_files(&uploads, Tally::against(held_by_all), &holder)?;
        }
        Ok(())
    }

    /// The error names the last of the `uploads`.
    fn check_files(&self, uploads: &[&Upload], mut tally: Tally, holder: &str) -> anyhow::Result<()> {
        let paths = Vec::from_iter(uploads.iter().map(|upload| upload.path.clone()));
        let bad_lines = if self.args.skip_bad_lines { BadLines::Skip } else { BadLines::Refuse };
        let source = Source::open(&paths, bad_lines)?.with_piece_bytes(PIECE_BYTES);
        while !tally.is_enough()
            && let Some(chunk) = source.next_chunk()?
        {
            tally.add(&chunk);
        }
        let name = paths.last().map(|path| path.display().to_string()).unwrap_or_default();
        Ok(tally.check(holder).map_err(|error| error.in_file(&name))?)
    }
}

fn name_of(upload: &Upload) -> String {
    format!("<{}>", upload.named_graph().unwrap_or(UNNAMED_GRAPH))
}

/// How many triples graphs hold, with the batches that no version has yet.
struct Sizes<'a> {
    ingest: &'a Ingest,
    version: u64,
    /// In order.
    batches: Vec<ListedBatch>,
}

impl<'a> Sizes<'a> {
    fn new(ingest: &'a Ingest) -> anyhow::Result<Self> {
        // In this order, so that each batch is either in the version or known to wait.
        let version = ingest.client.status()?.version;
        let mut batches = ingest.client.batches(usize::MAX)?;
        batches.sort_by_key(|it| it.batch.sequence);
        Ok(Self { ingest, version, batches })
    }

    /// Repeats count, and deletions that still wait may not, so this can be too many.
    fn of(&self, graph: Option<&str>) -> anyhow::Result<u64> {
        let client = &self.ingest.client;
        let replaces = |it: &ListedBatch| it.source.kind == BatchKind::Replace;
        let may_change = |it: &&ListedBatch| !replaces(it) || it.source.graph.as_deref() == graph;
        let relevant = Vec::from_iter(self.batches.iter().filter(may_change));
        let mut live = Vec::from_iter(relevant.iter().copied().filter(|it| it.withdrawn.is_none()));
        let mut later = live.split_off(live.iter().rposition(|it| replaces(it)).map_or(0, |last| last + 1));
        let last = live.last().map(|it| &it.batch);
        let mut triples = last.map_or(0, |it| it.triples);

        let builds_on_version = last.is_none_or(|it| it.version <= self.version)
            && relevant.iter().all(|it| it.withdrawn.is_none_or(|version| version <= self.version));
        if builds_on_version && later.iter().any(|it| it.batch.version <= self.version) {
            triples = client
                .graph_size(graph.unwrap_or(UNNAMED_GRAPH))
                .context("cannot count the triples that would be replaced. To do without, pass --force")?;
            later.retain(|it| it.batch.version > self.version);
        }
        if let (Some(graph), Some(first)) = (graph, later.first()) {
            let adding = client.adding_to(&[graph], first.batch.sequence - 1)?;
            later.retain(|it| adding.iter().any(|other| other.batch == it.batch));
        }
        for listed in later {
            let is_all_for_it =
                listed.source.kind == BatchKind::Add && listed.source.graph.as_deref() == graph;
            triples += match listed.purged {
                Some(purged) => purged.triples_left,
                None if is_all_for_it => listed.batch.triples,
                None => self.added_by(&listed.batch.batch, graph)?,
            };
        }
        Ok(triples)
    }

    /// A quad may name any graph, so only the rows of a batch tell.
    fn added_by(&self, id: &str, graph: Option<&str>) -> anyhow::Result<u64> {
        let rows = self.ingest.client.open(Method::GET, &["batches", id, "content"], |request| request)?;
        let (name, mut added) = (graph.map(|iri| format!("<{iri}>").into_bytes()), 0);
        for piece in pieces(rows, Format::Patch) {
            let chunk = piece?.parse()?;
            for (action, graph, triples) in chunk.changes() {
                if action == Action::Add && chunk.graph(graph) == name.as_deref() {
                    added += triples.len() as u64;
                }
            }
        }
        Ok(added)
    }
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
