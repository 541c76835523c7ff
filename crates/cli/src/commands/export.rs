//! `tessera export` and `tessera diff`

use std::cell::RefCell;
use std::io::{self, BufRead, Write};
use std::path::{Path, PathBuf};

use clap::ValueEnum;
use tessera_api::{GraphPatterns, PatchForm};
use tessera_client::{Client, Form, Stream};
use tessera_query::{Exported, Syntax};
use tessera_tables::Rows;

use super::catch_up::OwnCopy;
use super::follow::{are_gone, broke_off, without_copy};
use crate::connection::ReadConnection;
use crate::exit::bad_input;
use crate::output::{Content, Output, can_be_taken_back};
use crate::progress::Progress;
use crate::units::size;
use crate::which_version::WhichVersion;

/// How often a file is begun. What has gone down a pipe cannot be taken back, so a pipe gets one try.
const FILE_TRIES: usize = 4;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    version: WhichVersion,
    /// Write each clique of equal terms as one member, not as all of them
    #[arg(long)]
    canonical: bool,
    /// A file or s3://BUCKET/NAME, compressed if the name ends in .gz, .zst, .bz2 or .xz. It appears only once it is whole
    #[arg(short, long, value_name = "FILE", default_value = "-")]
    output: PathBuf,
    #[command(flatten)]
    connection: ReadConnection,
}

#[derive(clap::Args)]
pub struct ExportArgs {
    #[command(flatten)]
    part: Part,
    /// [default: what the file's name says; else nquads for what is asserted, and ntriples]
    #[arg(long)]
    format: Option<Format>,
    #[command(flatten)]
    args: Args,
}

/// Which part of a closure is exported.
#[derive(clap::Args)]
pub struct Part {
    /// Write only what is asserted, as it was written and with its graphs
    #[arg(long, conflicts_with = "canonical")]
    pub asserted: bool,
    /// Write only what is inferred, and not asserted
    #[arg(long, conflicts_with_all = ["canonical", "asserted", "graphs"])]
    pub inferred: bool,
    /// As --asserted, for these graphs. Each is an IRI, or the start of one followed by *. The unnamed graph is urn:tessera:unnamed
    #[arg(long, value_name = "PATTERN", num_args = 1.., conflicts_with = "canonical")]
    pub graphs: Vec<String>,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Format {
    Ntriples,
    Nquads,
    Trig,
    Parquet,
}

impl Format {
    fn content(self) -> Content {
        match self {
            Self::Ntriples => Content::Triples,
            Self::Nquads => Content::Quads,
            Self::Trig => Content::TriG,
            Self::Parquet => Content::Parquet(Rows::Quads),
        }
    }
}

impl Part {
    fn is_asserted(&self) -> bool {
        self.asserted || !self.graphs.is_empty()
    }

    /// What is to be written to `path`.
    fn content(&self, format: Option<Format>, path: &Path) -> anyhow::Result<Content> {
        let named = Format::value_variants().iter().copied().find(|it| it.content().is_named_by(path));
        match format.or(named).unwrap_or(if self.is_asserted() { Format::Nquads } else { Format::Ntriples }) {
            Format::Nquads | Format::Trig if !self.is_asserted() => Err(bad_input(
                "only what is asserted has graphs. Export that with --asserted, or write the closure as .nt or .parquet",
            )),
            format => Ok(format.content()),
        }
    }

    /// Writes it from a closure in this process.
    pub fn write(
        self,
        lines: tessera_query::Form,
        path: &Path,
        dump: impl FnOnce(&Exported, &mut Output) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let content = self.content(None, path)?;
        let what = match self.is_asserted() {
            true => Exported::Asserted(GraphPatterns(self.graphs), syntax_of(content).1),
            false if self.inferred => Exported::Inferred,
            false => Exported::Closure(lines),
        };
        let mut output = Output::create(path, content)?;
        dump(&what, &mut output)?;
        output.finish()
    }
}

/// That of the lines from which `content` is made, with its media type.
fn syntax_of(content: Content) -> (&'static str, Syntax) {
    match content {
        Content::Triples => ("application/n-triples", Syntax::NTriples),
        Content::TriG => ("application/trig", Syntax::TriG),
        _ => ("application/n-quads", Syntax::NQuads),
    }
}

#[derive(clap::Args)]
pub struct DiffArgs {
    /// The version to start from [default: the one before]
    #[arg(long, value_name = "M")]
    since: Option<u64>,
    /// Go on with each new version, as a transaction of its own. It starts from the latest, unless there is --since
    #[arg(long, conflicts_with_all = ["version", "at", "draft", "output"])]
    follow: bool,
    /// Your own copy of the triples at --since, as N-Triples. If the changes are gone, the patch leads from this file. With --follow, keep it up to date
    #[arg(long, value_name = "FILE", requires = "since", conflicts_with_all = ["asserted", "inferred", "draft"])]
    copy: Option<PathBuf>,
    /// Write only what was asserted and deleted, as it was written and with its graphs
    #[arg(long, conflicts_with_all = ["canonical", "follow"])]
    asserted: bool,
    /// Write only what came and went by inference
    #[arg(long, conflicts_with_all = ["canonical", "follow", "asserted"])]
    inferred: bool,
    #[command(flatten)]
    args: Args,
}

impl Args {
    fn form(&self) -> Form {
        if self.canonical { Form::Canonical } else { Form::Expanded }
    }

    fn form_of(&self, asserted: bool, inferred: bool) -> PatchForm {
        match self.form() {
            _ if asserted => PatchForm::Asserted,
            _ if inferred => PatchForm::Inferred,
            Form::Canonical => PatchForm::Canonical,
            Form::Expanded => PatchForm::Expanded,
        }
    }
}

pub fn run(ExportArgs { part, format, args }: ExportArgs) -> anyhow::Result<()> {
    let (content, form) =
        (part.content(format, &args.output)?, args.form_of(part.is_asserted(), part.inferred));
    download(args, content, |client, version, sink| {
        sink.copy(super::tag::noting_redaction(client.dump(
            version,
            form,
            &part.graphs,
            syntax_of(content).0,
        )?))
    })
}

pub fn diff(DiffArgs { since, follow, copy, asserted, inferred, args }: DiffArgs) -> anyhow::Result<()> {
    let (copy, lines) = (RefCell::new(copy.map(OwnCopy)), args.form());
    if follow {
        return super::follow::follow(&args.connection.client()?, since, lines, copy.take());
    }
    let form = args.form_of(asserted, inferred);
    download(args, Content::Patch, |client, version, sink| match client.changes(since, version, form) {
        Err(error) if are_gone(&error) && since.is_some() && !asserted && !inferred => {
            let own = copy.take().ok_or_else(|| without_copy(error))?;
            copy.replace(Some(own.clone()).filter(OwnCopy::is_file));
            let read = own.read()?;
            read.patch_to(client.export(Some(version), lines)?, &mut |row| sink.write(row))
        }
        patch => sink.copy(patch?),
    })
}

fn download(
    args: Args,
    content: Content,
    fill: impl Fn(&Client, u64, &mut Sink) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    content.compression_in(&args.output)?;
    let client = args.connection.client()?;
    let named = args.version.number(&client)?;
    let write = |show: &dyn Fn(u64, u64)| {
        // What was the latest when an earlier try began may be gone.
        let version = match client.draft() {
            Some(name) => named.unwrap_or(client.find_draft(name)?.base),
            None => client.version_number(named)?,
        };
        let show = &|bytes| show(version, bytes);
        let mut sink = Sink { output: Output::create(&args.output, content)?, written: 0, show };
        fill(&client, version, &mut sink)?;
        sink.output.finish()
    };
    if !can_be_taken_back(&args.output) {
        return write(&|_, _| {});
    }
    let progress = Progress::start();
    let show = |version, bytes| progress.show(format!("version {version}: {}", size(bytes)), None);
    for _ in 1..FILE_TRIES {
        match write(&show) {
            Err(error) if broke_off(&error) => {
                progress.line(format!("starting again: {error}"));
            }
            outcome => return outcome,
        }
    }
    write(&show)
}

/// An output whose progress is shown.
struct Sink<'a> {
    output: Output,
    written: u64,
    show: &'a dyn Fn(u64),
}

impl Sink<'_> {
    fn write(&mut self, text: &[u8]) -> io::Result<()> {
        self.written += text.len() as u64;
        (self.show)(self.written);
        self.output.write_all(text)
    }

    fn copy(&mut self, mut answer: Stream) -> anyhow::Result<()> {
        while let text @ [_, ..] = answer.fill_buf()? {
            self.write(text)?;
            let bytes = text.len();
            answer.consume(bytes);
        }
        Ok(())
    }
}
