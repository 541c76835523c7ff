//! `tessera validate`

use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use anyhow::ensure;
use tessera_engine::StoredClosure;
use tessera_query::{Closure, View};
use tessera_rdf::{BadLines, Source, file_iri};
use tessera_rules::{RuleFile, RuleSet};
use tessera_shacl::{ReportWriter, Shapes, Summary, Threads};

use super::machine::{Machine, engine_error};
use crate::connection::ReadConnection;
use crate::exit::bad_input;
use crate::output::{Content, Output, even_if_unread, tell};
use crate::progress::Progress;
use crate::{host, imports, shapes};

#[derive(clap::Args)]
pub struct Args {
    /// Files of data, in any format that `reason` reads [default: the data of a cluster]
    #[arg(value_name = "FILE", requires = "shapes", conflicts_with_all = ["version", "at", "draft", "dataset"])]
    paths: Vec<PathBuf>,
    /// A file of SHACL shapes; may be repeated [default: the cluster's, from `admin shapes`]
    #[arg(long, value_name = "FILE")]
    shapes: Vec<PathBuf>,
    /// Validate the canonical form of the closure, and not just what is asserted
    #[arg(long)]
    infer: bool,
    /// The rules by which files are closed, as for `reason`; may be repeated
    #[arg(long, value_name = "RULES", default_value = "owl-horst", requires = "infer", requires = "paths")]
    rules: Vec<String>,
    #[command(flatten)]
    version: crate::which_version::WhichVersion,
    /// Where to write the report, as Turtle
    #[arg(short, long, value_name = "FILE", default_value = "-")]
    output: PathBuf,
    #[command(flatten)]
    machine: Machine,
    #[command(flatten)]
    imports: imports::Options,
    #[command(flatten)]
    pipes: crate::pipes::Options,
    #[command(flatten)]
    connection: ReadConnection,
}

pub fn run(mut args: Args) -> anyhow::Result<()> {
    args.paths = args.pipes.inputs(&args.paths)?;
    let workers = args.machine.prepare()?;
    let output = Some(Output::create(&args.output, Content::Turtle)?);
    let mut report = Report { output, summary: Vec::new(), line_start: None };
    if args.paths.is_empty() {
        let shapes = (!args.shapes.is_empty())
            .then(|| shapes::read_with(&args.imports, &args.shapes, &[]))
            .transpose()?;
        let client = args.connection.client()?;
        io::copy(
            &mut client.validation(args.version.number(&client)?, args.infer, shapes.as_deref())?,
            &mut report,
        )?;
    } else {
        validate_files(&args, workers, &mut report)?;
    }
    even_if_unread(report.output.map_or(Ok(()), Output::finish))?;
    let summary = String::from_utf8_lossy(&report.summary);
    let summary = Vec::from_iter(summary.lines().map(|line| line.trim_start_matches("# "))).join("\n");
    tell(&summary);
    ensure!(summary == Summary::CONFORMS, "the data does not conform");
    Ok(())
}

fn validate_files(args: &Args, threads: usize, out: &mut Report) -> anyhow::Result<()> {
    let imported = args.imports.follow(&args.paths)?.found.into_iter().map(|(_, file)| file);
    let files = Vec::from_iter(args.paths.iter().cloned().chain(imported));
    let shapes =
        &Shapes::parse(&shapes::read_with(&args.imports, &args.shapes, &files)?).map_err(bad_input)?;
    // The process ends soon after, which frees the closure faster than dropping it would.
    let closure = &std::mem::ManuallyDrop::new(load(args, &files, threads)?);
    let memory_bytes = args.machine.memory.unwrap_or_else(host::memory_budget_bytes) as usize / 2;
    let view = if args.infer { View::Canonical } else { View::Asserted };
    match (Threads { shapes, closure, view, threads, memory_bytes }).report(ReportWriter::start(out)?) {
        Err(tessera_query::Error::BadQuery(why)) => Err(bad_input(why)),
        outcome => Ok(outcome?),
    }
}

/// The triples that name no graph go to one that is named after their file, so that a result can say where they are.
fn load(args: &Args, files: &[PathBuf], workers: usize) -> anyhow::Result<Closure> {
    let rules = if args.infer { RuleFile::resolve_all(&args.rules).map_err(bad_input)? } else { Vec::new() };
    let open = |(position, file): (usize, &PathBuf)| {
        let source = Source::open(std::slice::from_ref(file), BadLines::Refuse)?.without_patches()?;
        let source = source.with_piping(args.pipes.piping());
        Ok(args.machine.fit(
            source.after_files(position).at_own_addresses().in_graph(file_iri(file).as_deref())?,
            workers,
        ))
    };
    let sources = files.iter().enumerate().map(open).collect::<anyhow::Result<Vec<_>>>()?;
    let (finished, progress) = (AtomicUsize::new(0), Progress::start());
    let input = || {
        for (position, source) in sources.iter().enumerate().skip(finished.load(Relaxed)) {
            if let Some(chunk) = source.next_chunk()? {
                progress.show(format!("reading {}", files[position].display()), source.fraction_read());
                return Ok(Some(chunk));
            }
            finished.fetch_max(position + 1, Relaxed);
        }
        Ok(None)
    };
    let empty =
        StoredClosure::empty(args.machine.partitions(sources.iter().map(Source::bytes).sum(), workers));
    let rules = RuleSet::parse(&rules).map_err(bad_input)?;
    let stored =
        empty.extend(&rules, workers, args.machine.tuning(), input, |_, _, _| {}).map_err(engine_error)?;
    sources.iter().flat_map(Source::notices).for_each(|notice| progress.line(notice));
    Ok(Closure::local(stored.header.layout, stored.partitions))
}

/// Passes a report on, and keeps its comments, which are its summary.
struct Report {
    /// `None` once nobody reads it. The rest is still needed for the exit status.
    output: Option<Output>,
    summary: Vec<u8>,
    /// The first byte of the line that has been begun.
    line_start: Option<u8>,
}

impl Write for Report {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        for part in bytes.split_inclusive(|&byte| byte == b'\n') {
            if *self.line_start.get_or_insert(part[0]) == b'#' {
                self.summary.extend(part);
            }
            self.line_start.take_if(|_| part.ends_with(b"\n"));
        }
        if let Some(Err(error)) = self.output.as_mut().map(|output| output.write_all(bytes)) {
            self.output = None;
            even_if_unread(Err(error.into())).map_err(io::Error::other)?;
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
