//! `tessera export` and `tessera diff`

use std::io::{self, BufRead, Write};
use std::path::PathBuf;

use tessera_api::PatchForm;
use tessera_client::{Client, Error, Form, Stream};

use crate::connection::ReadConnection;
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
    /// Where to write it, compressed if the name ends in .gz, .zst, .bz2 or .xz; a file appears only once it is whole
    #[arg(short, long, value_name = "FILE", default_value = "-")]
    output: PathBuf,
    #[command(flatten)]
    connection: ReadConnection,
}

#[derive(clap::Args)]
pub struct DiffArgs {
    /// The version to start from [default: the one before]
    #[arg(long, value_name = "M")]
    since: Option<u64>,
    /// Go on with each new version, as a transaction of its own. It starts from the latest, unless there is --since
    #[arg(long, conflicts_with_all = ["version", "at", "draft", "output"])]
    follow: bool,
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
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let form = args.form();
    download(args, Content::Triples, |client, version| client.export(version, form))
}

pub fn diff(DiffArgs { since, follow, asserted, inferred, args }: DiffArgs) -> anyhow::Result<()> {
    if follow {
        return super::follow::follow(&args.connection.client()?, since, args.form());
    }
    let form = match args.form() {
        _ if asserted => PatchForm::Asserted,
        _ if inferred => PatchForm::Inferred,
        Form::Canonical => PatchForm::Canonical,
        Form::Expanded => PatchForm::Expanded,
    };
    download(args, Content::Patch, |client, version| client.changes(since, version, form))
}

fn download(
    args: Args,
    content: Content,
    open: impl Fn(&Client, u64) -> Result<Stream<'_>, Error>,
) -> anyhow::Result<()> {
    content.compression_in(&args.output)?;
    let client = args.connection.client()?;
    let named = args.version.number(&client)?;
    let write = |show: &dyn Fn(u64, u64)| {
        // What was the latest when an earlier try began may be gone.
        let version = match client.draft() {
            Some(name) => named.unwrap_or(client.find_draft(name)?.base),
            None => client.version(named)?.version,
        };
        copy(open(&client, version)?, Output::create(&args.output, content)?, &|bytes| show(version, bytes))
    };
    if !can_be_taken_back(&args.output) {
        return write(&|_, _| {});
    }
    let progress = Progress::start();
    let show = |version, bytes| progress.show(format!("version {version}: {}", size(bytes)), None);
    let broke_off = |error: &io::Error| error.kind() == io::ErrorKind::ConnectionAborted;
    for _ in 1..FILE_TRIES {
        match write(&show) {
            Err(error) if error.downcast_ref().is_some_and(broke_off) => {
                progress.line(format!("starting again: {error}"));
            }
            outcome => return outcome,
        }
    }
    write(&show)
}

fn copy(mut triples: Stream, mut output: Output, show: &dyn Fn(u64)) -> anyhow::Result<()> {
    let mut written = 0;
    while let text @ [_, ..] = triples.fill_buf()? {
        output.write_all(text)?;
        let bytes = text.len();
        triples.consume(bytes);
        written += bytes as u64;
        show(written);
    }
    output.finish()
}
