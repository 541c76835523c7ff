//! `tessera export` and `tessera diff`

use std::cell::RefCell;
use std::io::{self, BufRead, Write};
use std::path::PathBuf;

use tessera_api::PatchForm;
use tessera_client::{Client, Form, Stream};

use super::catch_up::OwnCopy;
use super::follow::{are_gone, broke_off, without_copy};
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
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let form = args.form();
    download(args, Content::Triples, |client, version, sink| sink.copy(client.export(Some(version), form)?))
}

pub fn diff(DiffArgs { since, follow, copy, asserted, inferred, args }: DiffArgs) -> anyhow::Result<()> {
    let (copy, lines) = (RefCell::new(copy.map(OwnCopy)), args.form());
    if follow {
        return super::follow::follow(&args.connection.client()?, since, lines, copy.take());
    }
    let form = match args.form() {
        _ if asserted => PatchForm::Asserted,
        _ if inferred => PatchForm::Inferred,
        Form::Canonical => PatchForm::Canonical,
        Form::Expanded => PatchForm::Expanded,
    };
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
            None => client.version(named)?.version,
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
