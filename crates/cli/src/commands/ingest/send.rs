//! Sends the files of one batch, as they are or parsed.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;

use tessera_api::{ListedBatch, Problem};
use tessera_client::{Flight, Saved, Target};
use tessera_rdf::{BadLines, Chunk, Compression, Format, Opening, Source, UNNAMED_GRAPH};

use super::inputs::{Input, file_bytes};
use super::parsed::{self, Parsed};
use super::spool::{self, BUFFER_BYTES, Spool};
use super::tenth::Judged;
use super::{Ingest, Upload};
use crate::units::size;

/// A smaller file is saved in about the time that it takes to find a free node.
pub(super) const LARGE_BYTES: u64 = 1 << 20;
/// So much fits in a request beside its other parameters.
const PREFIXES_BYTES_MAX: usize = 4 << 10;

type SendResult = Result<Saved, tessera_client::Error>;

impl Ingest {
    /// A file keeps its blank nodes under a later id, since what was not undone of it must not be doubled. A release leaves nothing of that.
    pub(super) fn target<'a>(&self, upload: &'a Upload, id: &'a str) -> Target<'a> {
        Target {
            graph: upload.graph.as_deref(),
            replace: self.args.replace,
            is_of_source: upload.is_of_source,
            is_edit: self.args.edit,
            again: self.args.again && self.args.replace,
            first: upload
                .derived_id
                .get()
                .map(String::as_str)
                .filter(|first| *first != id && !self.args.replace && !upload.is_of_source),
            imports: &upload.imports,
            is_large: upload.bytes().is_none_or(|bytes| bytes >= LARGE_BYTES),
            ..id.into()
        }
    }

    /// Saves a new batch. Filtering gives blank nodes other labels, so a file must go the way that its `earlier` batch went.
    pub(super) fn send(
        &self,
        upload: &Upload,
        target: Target<'_>,
        earlier: Option<&ListedBatch>,
    ) -> anyhow::Result<Saved> {
        let is_filtered = match earlier.filter(|_| target.first.is_some()) {
            Some(it) if self.has_lines(upload)? => {
                self.send_either_way(upload, self.target(upload, &it.batch.batch))?.1
            }
            _ => self.args.skip_bad_lines && self.has_lines(upload)?,
        };
        self.send_to(target, upload, is_filtered)
    }

    /// Sends a file under a used id, where the cluster only compares it. Also says whether it was saved without its bad lines.
    pub(super) fn send_either_way(
        &self,
        upload: &Upload,
        target: Target<'_>,
    ) -> anyhow::Result<(Saved, bool)> {
        let is_filtered = self.args.skip_bad_lines && self.has_lines(upload)?;
        let outcome = self.send_to(target, upload, is_filtered);
        if status_of(&outcome) == Some(409) && self.has_lines(upload)? && upload.bytes().is_some() {
            match self.send_to(target, upload, !is_filtered) {
                Err(error) if error.is::<tessera_rdf::Error>() => {}
                other => return Ok((other?, !is_filtered)),
            }
        }
        Ok((outcome?, is_filtered))
    }

    fn format_of(&self, file: &Input) -> Result<(Format, Compression), tessera_rdf::Error> {
        if self.args.patch { Ok((Format::Patch, Compression::None)) } else { Format::of_path(&file.path) }
    }

    fn has_any(&self, upload: &Upload, is_wanted: impl Fn(Format) -> bool) -> anyhow::Result<bool> {
        let formats = upload.files.iter().map(|it| self.format_of(it)).collect::<Result<Vec<_>, _>>()?;
        Ok(formats.into_iter().any(|it| is_wanted(it.0)))
    }

    fn has_lines(&self, upload: &Upload) -> anyhow::Result<bool> {
        self.has_any(upload, |it| matches!(it, Format::NTriples | Format::NQuads))
    }

    /// Whether only the cluster can tell that a file has the rows of its saved batch: its syntax is mapped to RDF, or its id has a weak hash.
    pub(super) fn may_read_otherwise(&self, upload: &Upload) -> anyhow::Result<bool> {
        let is_rdf =
            |it: Format| it.is_line_based() || matches!(it, Format::Turtle | Format::TriG | Format::JsonLd);
        let hash = self.first_id(upload)?.rsplit('-').next().unwrap_or_default();
        Ok(hash.len() == super::digest::DIGITS_OF_0_2 || self.has_any(upload, |it| !is_rdf(it))?)
    }

    fn send_to(&self, target: Target<'_>, upload: &Upload, is_filtered: bool) -> anyhow::Result<Saved> {
        let saved = match &upload.files[..] {
            _ if !is_filtered && self.is_staged(upload) => {
                self.send_staged(target, upload)?.expect("it has no other sender")
            }
            [file] => self.send_one(target, upload, file, is_filtered)?,
            _ => self.send_several(target, upload, is_filtered)?,
        };
        if let Some(what) = &saved.batch.left_out {
            self.progress.line(format!("left out of {}: {what}", upload.title()));
        }
        Ok(saved)
    }

    pub(super) fn send_one(
        &self,
        target: Target<'_>,
        upload: &Upload,
        file: &Input,
        is_filtered: bool,
    ) -> anyhow::Result<Saved> {
        let (path, (format, compression)) = (&file.path, self.format_of(file)?);
        let outcome = match file_bytes(path) {
            _ if is_filtered => self.send_as_lines(target, upload, BadLines::Skip),
            Some(_) => self.send_file(target, upload, file, (format, compression)),
            None => (self.args.pipes.piping().open(path, format).map_err(Into::into))
                .and_then(|text| self.send_stream(target, upload, text, format)),
        };
        outcome.map_err(|error| explain(error, path, format))
    }

    /// The files of a release that cannot be staged are parsed here, and go in one request. So the cluster saves all of them or none.
    fn send_several(&self, target: Target<'_>, upload: &Upload, is_filtered: bool) -> anyhow::Result<Saved> {
        if self.has_any(upload, Format::may_be_obo)? {
            _ = upload.obo_iris.set(self.client.get(&["obo-iris"])?);
        }
        let prefixes = prefixes_of(upload)?;
        let target = Target { prefixes: Some(&*prefixes).filter(|it| !it.is_empty()), ..target };
        let send = || match upload.bytes().filter(|_| !is_filtered) {
            Some(bytes)
                if let Some(saved) =
                    self.send_parsed(target, upload, bytes, &mut Metered::new((), self))? =>
            {
                Ok(saved)
            }
            _ => self.send_as_lines(
                target,
                upload,
                if is_filtered { BadLines::Skip } else { BadLines::Refuse },
            ),
        };
        // A parser's error names its own file.
        send().map_err(|error| match error {
            tessera_client::Error::Local(error) => match error.downcast::<tessera_rdf::Error>() {
                Ok(error) => error.into(),
                Err(error) => anyhow::Error::from(error).context(upload.title()),
            },
            other => anyhow::Error::from(other).context(upload.title()),
        })
    }

    fn send_file(
        &self,
        target: Target<'_>,
        upload: &Upload,
        Input { path, stamp, .. }: &Input,
        (format, packed): (Format, Compression),
    ) -> SendResult {
        let mut file = Metered { flight: target.flight, ..Metered::new(File::open(path)?, self) };
        if let (Some(bytes @ parsed::FILE_BYTES_MIN..), Format::NTriples | Format::NQuads, Compression::None) =
            (upload.bytes(), format, packed)
            && target.file.is_none()
            && let Some(saved) = self.send_parsed(target, upload, bytes, &mut file)?
        {
            return Ok(saved);
        }
        // HTTP has no encoding for the others, and they would take a node far longer.
        let goes_as_it_is = matches!(packed, Compression::Gzip | Compression::Zstd);
        let copy = |body: &mut dyn Write| {
            file.rewind()?;
            let content = if goes_as_it_is { Compression::None } else { packed }.unpack(&mut file);
            io::copy(&mut BufReader::with_capacity(BUFFER_BYTES, content), body)?;
            stamp.check(&file.reader)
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
        if format != Format::Patch && upload.bytes().is_none() && text.fill_buf()?.is_empty() {
            let message = "nothing has come through the pipe, so its writer may have failed. To save an empty batch, send a line `# end`";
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

    fn send_as_lines(&self, target: Target<'_>, upload: &Upload, bad_lines: BadLines) -> SendResult {
        let source = upload.source(&self.args, bad_lines).map_err(io::Error::from)?;
        let unnamed = target.graph.map(|_| format!("<{UNNAMED_GRAPH}>")).unwrap_or_default();
        let lines = GoodLines { source: &source, upload, unnamed, unread: io::Cursor::default() };
        let saved = self.send_stream(target, upload, lines, Format::NQuads);
        source.notices().iter().for_each(|notice| self.progress.line(notice));
        saved
    }
}

/// The declarations at the starts of its files.
pub(super) fn prefixes_of(upload: &Upload) -> anyhow::Result<String> {
    let mut prefixes = String::new();
    for file in upload.files.iter().filter(|it| file_bytes(&it.path).is_some()) {
        for (prefix, namespace) in Opening::of_file(&file.path)?.prefixes() {
            let line = format!("@prefix {prefix}: <{namespace}>\n");
            if !prefixes.contains(&line) && prefixes.len() + line.len() <= PREFIXES_BYTES_MAX {
                prefixes += &line;
            }
        }
    }
    Ok(prefixes)
}

/// That of the cluster's refusal.
pub(super) fn status_of<T>(outcome: &anyhow::Result<T>) -> Option<u16> {
    outcome.as_ref().err()?.downcast_ref().and_then(tessera_client::Error::status)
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
pub(super) struct Metered<'a, R> {
    reader: R,
    ingest: &'a Ingest,
    flight: Option<&'a Flight>,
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
        Self { reader, ingest, flight: None, position: 0, furthest: 0, has_ended: false }
    }

    pub fn reach(&mut self, position: u64) {
        self.position = position;
        self.flight.inspect(|it| it.read_bytes.store(position, Relaxed));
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
                None => self.upload.check_unchanged()?,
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
