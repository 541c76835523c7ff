//! `tessera ingest`
//!
//! Each file becomes one batch, and the same command again sends only what is missing: see [`ids`].

mod digest;
mod dropped;
mod ids;
mod named;
mod parsed;
mod parts;
mod refill;
mod release;
mod repeat;
mod spool;
mod stamp;
mod tenth;

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use tessera_api::{Batch, Problem};
use tessera_client::{Client, Saved, Target};
use tessera_rdf::{BadLines, Chunk, Compression, Format, Imports, Scope, Source, UNNAMED_GRAPH};

use self::ids::Choice;
use self::parsed::Parsed;
use self::spool::{BUFFER_BYTES, Spool};
use self::stamp::Stamp;
use self::tenth::{Judged, Tally};
use crate::connection::{ReadConnection, destination};
use crate::exit::bad_input;
use crate::imports;
use crate::output::print;
use crate::parallel::in_parallel;
use crate::progress::Progress;
use crate::units::{count, size};

/// A smaller file is saved in about the time that it takes to find a free node.
const LARGE_BYTES: u64 = 1 << 20;
/// How often a file is judged anew, because a fault or another command has come between its steps.
const TRIES_MAX: usize = 20;

#[derive(clap::Args)]
pub struct Args {
    /// Files (.nt, .ttl, .nq, .trig, .rdf, .jsonld, .owl, .ofn, .owx, .omn, .obo or .sssom.tsv) or patches (.rdfp), perhaps .gz,
    /// .zst, .bz2 or .xz, or - for N-Triples on stdin.
    /// Stdin is kept, compressed, in the temporary folder until it is saved, in case it must be sent again
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    /// The id of the one batch; stdin needs it [default: from the file's name and content]
    #[arg(long)]
    id: Option<String>,
    /// The graph for the triples that name none [default: the unnamed graph]
    #[arg(long, value_name = "IRI")]
    graph: Option<String>,
    /// Make the graph hold exactly what the one file has. Each of its imports replaces the graph of its own IRI,
    /// and one that it no longer has is emptied
    #[arg(long, requires = "graph")]
    replace: bool,
    /// Replace even if under a tenth of the graph's triples would be left, which is otherwise taken for a failed download
    #[arg(long, requires = "replace")]
    force: bool,
    /// Apply a file that has been saved before anew, over the edits, corrections and erasures since
    #[arg(long, conflicts_with = "id")]
    again: bool,
    /// As --again for this file alone, but not over an erasure. The Python package sends the graphs of a program so
    #[arg(long, hide = true, conflicts_with = "id")]
    over_edits: Vec<PathBuf>,
    /// Stdin is an RDF Patch, and not N-Triples
    #[arg(long, conflicts_with_all = ["replace", "skip_bad_lines"])]
    patch: bool,
    /// How many files to send at once. If any is a patch, they go one by one, in order
    #[arg(short, long, value_name = "N", default_value_t = 4)]
    jobs: usize,
    /// Leave out and list the bad lines of N-Triples and N-Quads, rather than refuse the file
    #[arg(long)]
    skip_bad_lines: bool,
    /// Print each acknowledgement as a line of JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    imports: imports::Options,
    #[command(flatten)]
    connection: ReadConnection,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    Source::open(&args.files, BadLines::Refuse)?;
    if args.id.is_some() && args.files.len() > 1 {
        return Err(bad_input("--id names one batch, and each file is a batch: give one file, or no --id"));
    }
    if args.id.is_none() && args.files.iter().any(|path| file_bytes(path).is_none()) {
        return Err(bad_input("a batch from stdin or a pipe needs a name: give one with --id"));
    }
    if args.patch && args.files != [Path::new("-")] {
        return Err(bad_input("--patch is for stdin alone: a file is a patch if its name ends in .rdfp"));
    }
    if args.replace && args.files.len() > 1 {
        return Err(bad_input("each file is a batch, and would replace the one before: give one file"));
    }
    Scope::of_file(0).in_graph(args.graph.as_deref()).map_err(|error| error.in_file("--graph"))?;
    let jobs = if args.files.iter().any(|path| is_patch(path)) { 1 } else { args.jobs };
    let uploads = uploads(&args)?;
    let client = args.connection.client()?;
    let ingest = Ingest {
        client,
        progress: Progress::start(),
        total_bytes: uploads.iter().map(|upload| file_bytes(&upload.path)).sum(),
        done_bytes: AtomicU64::new(0),
        has_drafted: AtomicBool::new(false),
        unchanged_release: OnceLock::new(),
        args,
        uploads,
    };
    if !ingest.refill_lost()? {
        match ingest.args.replace {
            true => ingest.save_release()?,
            false => in_parallel(&ingest.uploads, jobs, |upload| ingest.save(upload))?,
        }
    }
    // The job's later steps name the draft, even if no file has changed.
    if let Some(name) = ingest.client.draft().filter(|_| !ingest.has_drafted.load(Relaxed)) {
        ingest.client.create_draft(name)?;
    }
    Ok(())
}

/// A file that becomes a batch.
#[derive(Default)]
struct Upload {
    /// Its place among the command's.
    position: usize,
    path: PathBuf,
    stamp: Stamp,
    /// The one that the user gave.
    id: Option<String>,
    graph: Option<String>,
    /// Whether it is an import that replaces the graph of its own IRI.
    is_import: bool,
    /// The graphs that the command's other files replace, if it is what imports them.
    imports: Vec<String>,
    /// The imports that have no file here, if it is what imports them.
    missing_imports: Vec<String>,
    derived_id: OnceLock<String>,
    /// What it must come up to, if it is a replacement that can be read only once.
    tally_of_pipe: OnceLock<Tally>,
}

/// The imports come first, so that a patch among the files may change them.
fn uploads(args: &Args) -> anyhow::Result<Vec<Upload>> {
    let stamps = Vec::from_iter(args.files.iter().map(|path| Stamp::of(path)));
    let Imports { found, missing } = args.imports.follow(&args.files)?;
    let imports = Vec::from_iter(found.iter().filter(|_| args.replace).map(|(iri, _)| iri.clone()));
    let imported = found.into_iter().map(|(iri, path)| {
        let graph = if args.replace { Some(iri) } else { args.graph.clone() };
        Upload { stamp: Stamp::of(&path), path, graph, is_import: args.replace, ..Upload::default() }
    });
    let named = args.files.iter().cloned().zip(stamps).map(|(path, stamp)| {
        let (id, graph, imports) = (args.id.clone(), args.graph.clone(), imports.clone());
        let missing_imports = missing.iter().map(|(iri, _)| iri.clone()).collect();
        Upload { path, stamp, id, graph, imports, missing_imports, ..Upload::default() }
    });
    Ok(imported.chain(named).zip(0..).map(|(upload, position)| Upload { position, ..upload }).collect())
}

struct Ingest {
    args: Args,
    uploads: Vec<Upload>,
    client: Client,
    progress: Progress,
    total_bytes: Option<u64>,
    done_bytes: AtomicU64,
    /// Whether any of the files is in the draft.
    has_drafted: AtomicBool,
    /// The id of the file that replaces its graph, if that was in force already.
    unchanged_release: OnceLock<String>,
}

impl Ingest {
    fn save(&self, upload: &Upload) -> anyhow::Result<()> {
        until_undisturbed(|| {
            let saved = match self.choose_id(upload)? {
                choice @ Choice::Send(..) => self.send(upload, choice.id(), choice.repeats())?,
                Choice::InForce(batch) => self.pass_over(upload, &batch.batch)?,
            };
            self.report(upload, &saved).map(|()| true)
        })
    }

    fn pass_over(&self, upload: &Upload, id: &str) -> anyhow::Result<Saved> {
        self.done_bytes.fetch_add(file_bytes(&upload.path).unwrap_or(0), Relaxed);
        // The command that sent it may have got a 503.
        self.confirm(upload, id)
    }

    fn send(&self, upload: &Upload, id: &str, repeats: Option<(&str, u64)>) -> anyhow::Result<Saved> {
        // What was not undone of it is still there, and must not be doubled. A replacement leaves nothing of that.
        let first = upload.id.as_ref().or(upload.derived_id.get());
        let again = first.map(String::as_str).filter(|first| *first != id && !self.args.replace);
        let has_lines = self.has_lines(upload)?;
        // Filtering gives blank nodes other labels, so the file must go the way that it first went.
        let first_way = match again.filter(|_| has_lines) {
            Some(first) => self.filtering_of(upload, self.target(upload, first))?,
            None => None,
        };
        let is_filtered = first_way.unwrap_or(self.args.skip_bad_lines && has_lines);
        self.send_to(Target { again, repeats, ..self.target(upload, id) }, upload, is_filtered)
    }

    /// Whether the saved batch `target` has the file without its bad lines, or as it is; unless it has neither.
    fn filtering_of(&self, upload: &Upload, target: Target<'_>) -> anyhow::Result<Option<bool>> {
        let has_lines = self.has_lines(upload)?;
        let is_filtered = self.args.skip_bad_lines && has_lines;
        if is_same_content(self.send_to(target, upload, is_filtered))? {
            return Ok(Some(is_filtered));
        }
        let went_the_other_way = has_lines
            && match self.send_to(target, upload, !is_filtered) {
                Err(error) if error.is::<tessera_rdf::Error>() => false,
                outcome => is_same_content(outcome)?,
            };
        Ok(went_the_other_way.then_some(!is_filtered))
    }

    fn target<'a>(&self, Upload { path, graph, imports, .. }: &'a Upload, id: &'a str) -> Target<'a> {
        let is_large = file_bytes(path).is_none_or(|bytes| bytes >= LARGE_BYTES);
        Target { id, graph: graph.as_deref(), replace: self.args.replace, imports, is_large, ..id.into() }
    }

    fn format_of(&self, upload: &Upload) -> anyhow::Result<(Format, Compression)> {
        Ok(if self.args.patch { (Format::Patch, Compression::None) } else { Format::of_path(&upload.path)? })
    }

    fn has_lines(&self, upload: &Upload) -> anyhow::Result<bool> {
        Ok(matches!(self.format_of(upload)?, (Format::NTriples | Format::NQuads, _)))
    }

    fn send_to(&self, target: Target<'_>, upload: &Upload, is_filtered: bool) -> anyhow::Result<Saved> {
        let (path, (format, compression)) = (&upload.path, self.format_of(upload)?);
        let outcome = match file_bytes(path) {
            _ if is_filtered => return self.send_good_lines(target, upload),
            Some(_) => self.send_file(target, upload, format, compression),
            None if path == Path::new("-") => self.send_stream(target, upload, io::stdin(), format),
            None => self.send_stream(target, upload, compression.unpack(File::open(path)?), format),
        };
        if let Ok(Saved { batch: Batch { left_out: Some(what), .. }, .. }) = &outcome {
            self.progress.line(format!("left out of {}: {what}", path.display()));
        }
        outcome.map_err(|error| explain(error, path, format))
    }

    fn send_file(
        &self,
        target: Target<'_>,
        upload: &Upload,
        format: Format,
        packed: Compression,
    ) -> SendResult {
        let mut file = Metered::new(File::open(&upload.path)?, self);
        if let Some(saved) = self.send_parsed(target, upload, (format, packed), &mut file)? {
            return Ok(saved);
        }
        // HTTP has no encoding for the others, and they would take a node far longer.
        let goes_as_it_is = matches!(packed, Compression::Gzip | Compression::Zstd);
        let copy = |body: &mut dyn Write| {
            file.rewind()?;
            let content = if goes_as_it_is { Compression::None } else { packed }.unpack(&mut file);
            io::copy(&mut BufReader::with_capacity(BUFFER_BYTES, content), body)?;
            upload.stamp.check(&file.reader)
        };
        if goes_as_it_is {
            self.client.upload(target, (format, packed), copy)
        } else {
            self.client.upload_text(target, format, copy)
        }
    }

    fn send_stream(
        &self,
        target: Target<'_>,
        upload: &Upload,
        text: impl Read + Send,
        format: Format,
    ) -> SendResult {
        let mut text = BufReader::new(text);
        // `diff` writes nothing if nothing has changed.
        if format != Format::Patch && file_bytes(&upload.path).is_none() && text.fill_buf()?.is_empty() {
            let message = "nothing has come through the pipe, so its writer may have failed. To save an empty batch, send a line with only #";
            return Err(io::Error::from(tessera_rdf::Error::Unusable {
                file: String::new(),
                message: message.into(),
            })
            .into());
        }
        let reader = Judged::new(text, format, upload);
        let (mut text, mut start) = (Metered::new(reader, self), Vec::new());
        if let Some(encoder) = self.client.line_encoder(target, format)
            && parsed::is_large(&mut text, &mut start)?
        {
            let mut spool = Spool::new(Parsed::new(start.chain(text), encoder));
            return self.client.upload_chunks(target, |body| spool.write_from_start(body));
        }
        let mut spool = Spool::new(spool::compressed(start.chain(text))?);
        self.client.upload(target, (format, Compression::Zstd), |body| spool.write_from_start(body))
    }

    fn send_good_lines(&self, target: Target<'_>, upload: &Upload) -> anyhow::Result<Saved> {
        let path = &upload.path;
        let source = Source::open(&[path.to_owned()], BadLines::Skip)?.in_graph(target.graph)?;
        let unnamed = target.graph.map(|_| format!("<{UNNAMED_GRAPH}>")).unwrap_or_default();
        let good_lines = GoodLines { source: &source, upload, unnamed, unread: io::Cursor::default() };
        let saved = self.send_stream(target, upload, good_lines, Format::NQuads);
        source.notices().iter().for_each(|notice| self.progress.line(notice));
        saved.map_err(|error| explain(error, path, Format::NTriples))
    }

    fn check_not_withdrawn(&self, upload: &Upload, id: &str) -> anyhow::Result<()> {
        if self.client.withdrawal(id)?.is_some() {
            let (name, advice) =
                (upload.path.display(), "To have its triples back, ingest it under a new --id");
            return Err(bad_input(format!("{name}: its batch {id} has been withdrawn, for good. {advice}")));
        }
        Ok(())
    }

    fn report(
        &self,
        upload @ Upload { path, id, .. }: &Upload,
        Saved { batch, already }: &Saved,
    ) -> anyhow::Result<()> {
        if *already {
            self.check_not_withdrawn(upload, &batch.batch)?;
        }
        if *already && id.is_some() && (self.args.replace || self.args.patch || is_patch(path)) {
            let advice =
                "it took effect when it was first saved. To apply it after later changes, give a new --id";
            self.progress.line(format!("{}: {advice}", path.display()));
        }
        self.has_drafted.fetch_or(batch.version == 0, Relaxed);
        if self.args.json {
            return print(serde_json::to_string(batch)?);
        }
        let (saved, triples) = (if *already { "already saved" } else { "saved" }, count(batch.triples));
        let (name, id, place) = (path.display(), &batch.batch, destination(&self.client, batch.version));
        print(format!("{name}: {saved} as batch {id}, {triples} triples, for {place}"))
    }
}

type SendResult = Result<Saved, tessera_client::Error>;

/// Makes an `attempt` until it says that it is done, and no condition of its batches has failed.
fn until_undisturbed(mut attempt: impl FnMut() -> anyhow::Result<bool>) -> anyhow::Result<()> {
    for _ in 0..TRIES_MAX {
        match attempt() {
            Ok(true) => return Ok(()),
            Err(error) if error.downcast_ref().and_then(tessera_client::Error::status) != Some(412) => {
                return Err(error);
            }
            _ => {}
        }
    }
    anyhow::bail!(
        "other commands keep changing the graphs of a file or its imports. Run this one again, after `tessera run`"
    )
}

/// Under a used id a file takes no effect, and the cluster only compares it. This reads the outcome.
fn is_same_content(outcome: anyhow::Result<Saved>) -> anyhow::Result<bool> {
    match outcome {
        Err(error) if error.downcast_ref().and_then(tessera_client::Error::status) == Some(409) => Ok(false),
        outcome => outcome.map(|_| true),
    }
}

fn is_patch(path: &Path) -> bool {
    matches!(Format::of_path(path), Ok((Format::Patch, _)))
}

/// `None` for stdin and pipes, which can be read only once.
fn file_bytes(path: &Path) -> Option<u64> {
    let file = path.metadata().ok().filter(|found| found.is_file() && path != Path::new("-"));
    file.map(|file| file.len())
}

/// Puts the file's name where the cluster could only say "batch".
fn explain(error: tessera_client::Error, path: &Path, format: Format) -> anyhow::Error {
    let name = if path == Path::new("-") { "stdin".into() } else { path.display().to_string() };
    match error {
        tessera_client::Error::Refused(Problem {
            line: Some(line), column: Some(column), detail, ..
        }) => {
            let message = detail.trim_start_matches(&format!("batch:{line}:{column}: ")).to_owned();
            tessera_rdf::Error::Syntax { file: name, line, column, message }.with_advice(format).into()
        }
        tessera_client::Error::Local(error) => match error.downcast::<tessera_rdf::Error>() {
            Ok(error) => error.in_file(&name).with_advice(format).into(),
            Err(error) => anyhow::Error::from(error).context(name),
        },
        other => anyhow::Error::from(other).context(name),
    }
}

/// Shows how much has been read. What is read again for a retry does not count twice.
struct Metered<'a, R> {
    reader: R,
    ingest: &'a Ingest,
    position: u64,
    furthest: u64,
    /// A terminal would wait if it were read again.
    has_ended: bool,
}

impl Metered<'_, File> {
    fn rewind(&mut self) -> io::Result<()> {
        (self.position, self.has_ended) = (0, false);
        io::Seek::rewind(&mut self.reader)
    }
}

impl<R: Read> Read for Metered<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let read = if self.has_ended { 0 } else { self.reader.read(buffer)? };
        self.has_ended |= read == 0 && !buffer.is_empty();
        self.reach(self.position + read as u64);
        Ok(read)
    }
}

impl<'a, R> Metered<'a, R> {
    fn new(reader: R, ingest: &'a Ingest) -> Self {
        Self { reader, ingest, position: 0, furthest: 0, has_ended: false }
    }

    fn reach(&mut self, position: u64) {
        self.position = position;
        let gained = self.position.saturating_sub(self.furthest);
        self.furthest += gained;
        let Ingest { done_bytes, total_bytes, progress, .. } = self.ingest;
        let done = done_bytes.fetch_add(gained, Relaxed) + gained;
        let fraction = total_bytes.map(|total| (done as f64 / total.max(1) as f64).min(1.0));
        progress.show(format!("sent {}", size(done)), fraction);
    }
}

/// The triples of a source as N-Quads.
struct GoodLines<'a> {
    source: &'a Source,
    upload: &'a Upload,
    /// What to write for the unnamed graph, where no name would mean another graph.
    unnamed: String,
    unread: io::Cursor<Vec<u8>>,
}

impl Read for GoodLines<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.unread.fill_buf()?.is_empty() {
            match self.source.next_chunk()? {
                Some(chunk) => self.unread = io::Cursor::new(quads(&chunk, self.unnamed.as_bytes())),
                None => self.upload.stamp.check_path(&self.upload.path)?,
            }
        }
        self.unread.read(buffer)
    }
}

fn quads(chunk: &Chunk, unnamed: &[u8]) -> Vec<u8> {
    let mut text = Vec::new();
    for (_, graph, triples) in chunk.changes() {
        for triple in triples {
            let terms = triple.iter().map(|&term| chunk.terms.get(term as usize));
            for term in terms.chain([chunk.graph(graph).unwrap_or(unnamed)]).filter(|term| !term.is_empty()) {
                text.extend_from_slice(term);
                text.push(b' ');
            }
            text.extend_from_slice(b".\n");
        }
    }
    text
}
