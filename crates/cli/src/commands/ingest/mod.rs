//! `tessera ingest`
//!
//! Each file becomes one batch, or with `--replace` all become one [`release`]. The same command again sends only what is missing: see [`ids`].

mod digest;
mod dropped;
mod gather;
mod ids;
mod inputs;
mod parsed;
mod patches;
mod refill;
mod release;
mod repeat;
mod send;
mod sharing;
mod spool;
mod staged;
mod stamp;
mod tenth;

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use tessera_client::{Client, Saved};
use tessera_rdf::{BadLines, Format, Scope, Source};

use self::inputs::Upload;
use crate::connection::{ReadConnection, destination};
use crate::exit::bad_input;
use crate::output::print;
use crate::parallel::in_parallel;
use crate::progress::Progress;
use crate::units::count;
use crate::{imports, pipes};

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("makes_release").multiple(true)), group(clap::ArgGroup::new("target").args(["graph", "source"])))]
pub struct Args {
    /// Files (.nt, .ttl, .nq, .trig, .rdf, .jsonld, .owl, .ofn, .owx, .omn, .obo or .sssom.tsv) or patches (.rdfp), perhaps .gz,
    /// .zst, .bz2 or .xz, or - for N-Triples on stdin. A folder, https://, http:// or s3:// stands for the files that lie there.
    /// Stdin is kept, compressed, in the temporary folder until it is saved, in case it must be sent again
    #[arg(required_unless_present_any = ["exec", "map"], value_name = "FILE")]
    files: Vec<PathBuf>,
    /// Send the triples that this RML mapping makes of its tables. FILE is then the folder or address in which those lie
    #[arg(long, value_name = "MAPPING", conflicts_with_all = ["exec", "patch", "skip_bad_lines"])]
    map: Option<PathBuf>,
    /// Take the release even if the table with this file name has no rows; may be repeated
    #[arg(long, value_name = "NAME", requires_all = ["map", "replace"])]
    may_be_empty: Vec<String>,
    /// The id of the one batch; stdin needs it [default: from the file's name and content]
    #[arg(long)]
    id: Option<String>,
    /// The graph for the triples that name none [default: the unnamed graph]
    #[arg(long, value_name = "IRI")]
    graph: Option<String>,
    /// The files together are the new release of the source that owns the graph. Each of their imports replaces the graph
    /// of its own IRI, and one that they no longer have is emptied
    #[arg(long, requires = "target", group = "makes_release")]
    replace: bool,
    /// Replace even if under a tenth of the graph's triples would be left, more is lost than `admin expect` allows, or a node may be an erased person's
    #[arg(long, requires = "makes_release")]
    force: bool,
    /// Have a blank node's label mean the same node in all files of the release
    #[arg(long, requires = "replace")]
    one_scope: bool,
    /// The id of a release that several commands send, each with its --part
    #[arg(long, value_name = "ID", requires_all = ["replace", "part"], conflicts_with_all = ["id", "one_scope", "skip_bad_lines"])]
    release: Option<String>,
    /// This command sends part I of K of that release, counted from 0. The last to finish saves it
    #[arg(long, value_name = "I/K", requires = "release")]
    part: Option<tessera_api::SenderNumber>,
    /// With --replace, the files are quads, and the source of this name owns each graph that they have. Otherwise they are the
    /// source's own patches, each of which makes its next release. A graph's IRI names the source of that one graph
    #[arg(long, value_name = "NAME", group = "makes_release", conflicts_with = "edit")]
    source: Option<String>,
    /// The files are edits, and so may add to the graph of a source
    #[arg(long, conflicts_with = "replace")]
    edit: bool,
    /// Why these edits or patches are sent. `tessera corrections` shows that
    #[arg(long, value_name = "TEXT", conflicts_with = "replace")]
    reason: Option<String>,
    /// Apply a file that has been saved before anew. With --replace, end the edits of the graph
    #[arg(long)]
    again: bool,
    /// As --again for this file alone. The Python package sends the graphs of a program so
    #[arg(long, hide = true, conflicts_with_all = ["id", "replace"])]
    again_for: Vec<PathBuf>,
    /// The pipe is an RDF Patch, and not N-Triples
    #[arg(long, conflicts_with_all = ["replace", "skip_bad_lines"])]
    patch: bool,
    /// How many files to send at once. Of a release, each node gets at least one, and no more than it can parse. If any is a patch, they go one by one, in order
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
    places: crate::places::Options,
    #[arg(skip)]
    listings: std::sync::Arc<crate::places::Listings>,
    #[command(flatten)]
    pipes: pipes::Options,
    #[command(flatten)]
    connection: ReadConnection,
}

pub fn run(mut args: Args) -> anyhow::Result<()> {
    let _files_last = gather::gather(&mut args)?;
    args.files = args.pipes.inputs(&args.files)?;
    args.id = args.release.clone().or(args.id);
    args.graph =
        args.source.as_deref().map(tessera_api::source_iri).transpose().map_err(bad_input)?.or(args.graph);
    args.source.take_if(|_| args.replace);
    let is_patch = |path: &PathBuf| args.patch || Format::of_path(path).is_ok_and(|it| it.0 == Format::Patch);
    let source = Source::open(&args.files, BadLines::Refuse)?;
    let (has_pipe, has_several) = (source.bytes().is_none(), args.files.len() > 1);
    let has_patch = source.without_patches().is_err();
    let faults = [
        (
            args.id.is_some() && has_several && !args.replace,
            "--id names one batch, and each file is a batch: give one file, or no --id",
        ),
        (args.id.is_none() && has_pipe, "a batch from stdin or a pipe needs a name: give one with --id"),
        (
            args.id.is_some() && args.again && !args.replace,
            "an id takes effect only once: give a new --id, or --again without one",
        ),
        (
            args.patch && (has_several || !has_pipe),
            "--patch is for one pipe alone: a file is a patch if its name ends in .rdfp",
        ),
        (
            args.source.is_some() && !args.files.iter().all(is_patch),
            "--source is for patches (.rdfp, or a pipe with --patch). Send a whole release with --replace",
        ),
        (args.source.is_some() && args.skip_bad_lines, "--skip-bad-lines is not for the patches of a source"),
        (args.replace && has_patch, "a patch cannot replace a graph"),
    ];
    faults.into_iter().find(|it| it.0).map_or(Ok(()), |it| Err(bad_input(it.1)))?;
    Scope::of_file(0).in_graph(args.graph.as_deref()).map_err(|error| error.in_file("--graph"))?;
    let jobs = if has_patch { 1 } else { args.jobs };
    let uploads = inputs::uploads(&args)?;
    let client = args.connection.client()?.with_reason(args.reason.clone());
    let ingest = Ingest {
        client,
        progress: Progress::start(),
        total_bytes: uploads.iter().map(Upload::bytes).sum(),
        done_bytes: AtomicU64::new(0),
        has_drafted: AtomicBool::new(false),
        args,
        uploads,
    };
    if let Some(id) = &ingest.args.release {
        ingest.send_part(id)?;
    } else if !ingest.refill_lost()? {
        match ingest.args.replace {
            true => ingest.save_release()?,
            false if ingest.args.source.is_some() => {
                ingest.uploads.iter().try_for_each(|it| ingest.save_patch_of_source(it))?
            }
            false => in_parallel(&ingest.uploads, jobs, |upload| ingest.save(upload))?,
        }
    }
    // The job's later steps name the draft, even if no file has changed.
    if let Some(name) = ingest.client.draft().filter(|_| !ingest.has_drafted.load(Relaxed)) {
        ingest.client.create_draft(name)?;
    }
    Ok(())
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
}

impl Ingest {
    fn pass_over(&self, upload: &Upload, id: &str) -> anyhow::Result<Saved> {
        self.done_bytes.fetch_add(upload.bytes().unwrap_or(0), Relaxed);
        // The command that sent it may have got a 503.
        self.confirm(upload, id)
    }

    fn report(&self, upload: &Upload, Saved { batch, already }: &Saved) -> anyhow::Result<()> {
        self.has_drafted.fetch_or(batch.version == 0, Relaxed);
        if self.args.json {
            return print(serde_json::to_string(batch)?);
        }
        let (saved, triples) = (if *already { "already saved" } else { "saved" }, count(batch.triples));
        let (name, id, place) = (upload.title(), &batch.batch, destination(&self.client, batch.version));
        print(format!("{name}: {saved} as batch {id}, {triples} triples, for {place}"))
    }
}
