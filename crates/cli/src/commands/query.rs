//! `tessera query`

use std::io::{self, BufRead, IsTerminal, Write};
use std::path::{Path, PathBuf};
use std::time::Instant;

use tessera_api::Prefixes;
use tessera_client::{Client, Form, PlanDetail, Query, Stream};
use tessera_rdf::Piping;
use tessera_tables::Rows;

use crate::connection::ReadConnection;
use crate::exit::bad_input;
use crate::output::{Content, Output, print};
use crate::table::table;
use crate::units::count;
use crate::which_version::WhichVersion;

pub const TSV: &str = "text/tab-separated-values";
/// A long answer is shown as one table after another, so that it needs no more memory than this.
const TABLE_ROWS: usize = 1000;

#[derive(clap::Args)]
pub struct Args {
    /// The text of the query, or - to read it from stdin
    #[arg(required_unless_present = "file")]
    query: Option<String>,
    /// Read the query from a file
    #[arg(short, long, conflicts_with = "query")]
    file: Option<PathBuf>,
    /// Write the answer to a file or to s3://BUCKET/NAME, in the format that the name says. It appears only once it is whole
    #[arg(short, long, value_name = "FILE", conflicts_with_all = ["plan", "analyze"])]
    output: Option<PathBuf>,
    /// [default: a table on a terminal; otherwise tsv, or ntriples for CONSTRUCT and DESCRIBE]
    #[arg(long)]
    format: Option<Format>,
    #[command(flatten)]
    version: WhichVersion,
    /// See only asserted triples
    #[arg(long)]
    no_infer: bool,
    /// See each clique of equal terms as one member
    #[arg(long)]
    canonical: bool,
    /// Show how the query would be evaluated, instead of its answer
    #[arg(long, conflicts_with = "format")]
    plan: bool,
    /// Run the query, and show its plan with the expected and the real number of solutions of each step
    #[arg(long, conflicts_with = "format")]
    analyze: bool,
    /// The time limit [default: 60]
    #[arg(long, value_name = "SECONDS")]
    timeout: Option<u32>,
    #[command(flatten)]
    connection: ReadConnection,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Format {
    Table,
    Json,
    Xml,
    Csv,
    Tsv,
    Turtle,
    Ntriples,
    Parquet,
}

/// Where an answer goes, and in which format.
pub struct Destination<'a> {
    path: &'a Path,
    format: Option<Format>,
}

impl<'a> Destination<'a> {
    /// In the format that its name says.
    pub fn new(path: &'a Path) -> Self {
        let contents = [
            (Format::Json, Content::Json),
            (Format::Xml, Content::Xml),
            (Format::Csv, Content::Csv),
            (Format::Tsv, Content::Tsv),
            (Format::Turtle, Content::Turtle),
            (Format::Ntriples, Content::Triples),
            (Format::Parquet, Content::Parquet(Rows::Solutions)),
        ];
        Self { path, format: contents.into_iter().find(|it| it.1.is_named_by(path)).map(|it| it.0) }
    }

    /// The media types that will do.
    pub fn accept(&self) -> &'static str {
        accept(self.format)
    }

    /// For an answer of this `media_type`.
    pub fn open(&self, media_type: &str) -> anyhow::Result<Output> {
        let content = match (media_type, self.format) {
            (TSV, Some(Format::Parquet)) => Content::Parquet(Rows::Solutions),
            (_, Some(Format::Parquet)) => Content::Parquet(Rows::Quads),
            (_, Some(Format::Json)) => Content::Json,
            (_, Some(Format::Xml)) => Content::Xml,
            ("application/n-triples", _) => Content::Triples,
            ("text/turtle", _) => Content::Turtle,
            ("text/csv", _) => Content::Csv,
            _ => Content::Tsv,
        };
        Output::create(self.path, content)
    }

    fn copy(&self, mut answer: Stream) -> anyhow::Result<()> {
        let (mut output, mut last) = (self.open(answer.media_type())?, b'\n');
        while let piece @ [.., end] = answer.fill_buf()? {
            output.write_all(piece)?;
            let length;
            (last, length) = (*end, piece.len());
            answer.consume(length);
        }
        // The formats of results have no line end after a boolean, or after their last bracket.
        if last != b'\n' {
            writeln!(output)?;
        }
        output.finish()
    }
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let client = args.connection.client()?;
    let query = Query {
        query: read_text(args.file.as_deref(), args.query, &Piping { is_unframed: true, writer: None })?,
        version: args.version.number(&client)?,
        infer: args.no_infer.then_some(false),
        same_as: args.canonical.then_some(Form::Canonical),
        plan: args.analyze.then_some(PlanDetail::Found).or(args.plan.then_some(PlanDetail::Expected)),
        timeout: args.timeout,
    };
    let named = Destination::new(args.output.as_deref().unwrap_or("-".as_ref()));
    let is_seen = args.output.is_none() && io::stdout().is_terminal();
    match args.format.or(named.format).or(is_seen.then_some(Format::Table)) {
        Some(Format::Table) if args.output.is_some() => Err(bad_input("--format table is for the terminal")),
        Some(Format::Table) => show(&client, &query),
        format => Destination { format, ..named }
            .copy(super::tag::noting_redaction(client.query(&query, accept(format))?)),
    }
}

/// The text of a query or an update, which is in a file, in an argument, or on stdin. It need not declare the well-known prefixes.
pub fn read_text(file: Option<&Path>, argument: Option<String>, piping: &Piping) -> anyhow::Result<String> {
    let text = match (file, argument) {
        (None, Some(text)) if text != "-" && piping.writer.is_none() => Ok(text),
        (None, Some(text)) if text != "-" => return Err(bad_input("give the update, or --exec")),
        // SPARQL has the comments of Turtle.
        _ => piping
            .open(file.unwrap_or("-".as_ref()), tessera_rdf::Format::Turtle)
            .and_then(io::read_to_string),
    };
    let text = text.map_err(|error| bad_input(format!("cannot read the SPARQL: {error}")))?;
    Ok(Prefixes::well_known().declare_in(&text))
}

/// Prints the answer to `query` for a person.
pub fn show(client: &Client, query: &Query) -> anyhow::Result<()> {
    show_timed_from(Instant::now(), client, query)
}

/// The same, for the last of several queries.
pub fn show_timed_from(started: Instant, client: &Client, query: &Query) -> anyhow::Result<()> {
    let answer = super::tag::noting_redaction(client.query(query, accept(None))?);
    if answer.media_type() != TSV {
        return copy(answer);
    }
    let draft = client.draft().map_or(String::new(), |name| format!("draft {name} on "));
    let part = client.dataset().map_or(draft, |name| format!("dataset {name} of "));
    let version = answer.version().map_or(String::new(), |version| format!(" from {part}version {version}"));
    let mut lines = answer.lines();
    let headings = lines.next().transpose()?.unwrap_or_default();
    if matches!(headings.as_str(), "true" | "false") {
        return print(headings);
    }
    let (headings, mut prefixes) = (Vec::from_iter(headings.split('\t')), client.prefixes()?);
    prefixes.learn_from(&query.query);
    let cells = |line: &String| line.split('\t').map(|term| prefixes.shorten(term)).collect();
    let (mut output, mut rows) = (Output::stdout(), 0);
    loop {
        let page: Vec<String> = lines.by_ref().take(TABLE_ROWS).collect::<Result<_, _>>()?;
        if page.is_empty() && rows > 0 {
            break;
        }
        writeln!(output, "{}", table(&headings, page.iter().map(cells)))?;
        output.flush()?;
        rows += page.len() as u64;
        if page.len() < TABLE_ROWS {
            break;
        }
    }
    let (plural, milliseconds) = (if rows == 1 { "" } else { "s" }, started.elapsed().as_millis());
    Ok(writeln!(io::stderr(), "{} row{plural}{version} in {milliseconds} ms", count(rows))?)
}

/// Writes an answer to stdout as it is.
pub fn copy(answer: Stream) -> anyhow::Result<()> {
    Destination::new("-".as_ref()).copy(answer)
}

fn accept(format: Option<Format>) -> &'static str {
    match format {
        None | Some(Format::Table) => "text/tab-separated-values, application/n-triples, */*;q=0.1",
        Some(Format::Parquet) => "text/tab-separated-values, application/n-triples",
        Some(Format::Json) => "application/sparql-results+json",
        Some(Format::Xml) => "application/sparql-results+xml, application/rdf+xml",
        Some(Format::Csv) => "text/csv",
        Some(Format::Tsv) => TSV,
        Some(Format::Turtle) => "text/turtle",
        Some(Format::Ntriples) => "application/n-triples",
    }
}
