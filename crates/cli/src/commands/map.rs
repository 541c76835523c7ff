//! `tessera map`, and the mapping of `ingest --map`

use std::io::{BufWriter, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use tempfile::TempDir;
use tessera_tables::{Findings, Mapping, Rows, Settings};

use crate::exit::bad_input;
use crate::output::{Content, Output, tell};
use crate::places::{self, Finder};

#[derive(clap::Args)]
pub struct Args {
    /// An RML mapping, in Turtle
    mapping: PathBuf,
    /// The folder or address in which its tables lie [default: where the mapping says]
    tables: Option<PathBuf>,
    /// Map only the first rows of each table
    #[arg(long, value_name = "ROWS")]
    limit: Option<u64>,
    /// A file or s3://BUCKET/NAME: .nt, or .nq if the mapping has graphs, perhaps .gz, .zst, .bz2 or .xz; or .parquet
    #[arg(short, long, value_name = "FILE", default_value = "-")]
    output: PathBuf,
    /// Take a table from a pipe, or from a server that does not mark its end, for whole
    #[arg(long)]
    unframed: bool,
    #[command(flatten)]
    places: places::Options,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let mapping = Mapping::read(&args.mapping)?;
    let named =
        [Content::Quads, Content::Parquet(Rows::Quads)].into_iter().find(|it| it.is_named_by(&args.output));
    let content = named.unwrap_or(if mapping.has_graphs() { Content::Quads } else { Content::Triples });
    let mut output = Output::create(&args.output, content)?;
    let mut finder =
        Finder::new(&args.places, format!("map {:?}", std::path::absolute(&args.mapping)?), args.unframed);
    let settings = Settings { threads: crate::host::cores(), limit: args.limit, compress: false };
    apply(&mapping, args.tables.as_deref(), &mut finder, settings, &mut output)?;
    output.finish()
}

/// The triples of a mapping, in a temporary folder. The same tables give the same bytes, so `ingest` knows them again.
/// It fails if a table has no rows, unless that `may_be_empty`.
pub fn to_file(
    path: &Path,
    tables: &[PathBuf],
    finder: &mut Finder,
    may_be_empty: impl Fn(&String) -> bool,
) -> anyhow::Result<(TempDir, PathBuf)> {
    if tables.len() > 1 {
        return Err(bad_input(
            "the mapping names its tables. With --map, give only the folder or address in which they lie",
        ));
    }
    let (mapping, folder) =
        (Mapping::read(path)?, tempfile::Builder::new().prefix("tessera-map-").tempdir()?);
    let name = path.file_stem().unwrap_or_default().to_string_lossy();
    let file = folder.path().join(format!("{name}.{}.zst", if mapping.has_graphs() { "nq" } else { "nt" }));
    let mut output =
        BufWriter::new(std::fs::File::options().write(true).create_new(true).mode(0o600).open(&file)?);
    // Without any frame, it would be an archive that is cut short.
    output.write_all(&zstd::bulk::compress(&[], 1)?)?;
    let settings = Settings { threads: crate::host::cores(), limit: None, compress: true };
    let empty = apply(&mapping, tables.first().map(PathBuf::as_path), finder, settings, &mut output)?;
    if let Some(name) = empty.iter().find(|it| !may_be_empty(it)) {
        return Err(bad_input(format!(
            "the table {name} is taken for a failed download, so nothing is saved. If it has no rows by right, pass --may-be-empty {name}"
        )));
    }
    output.flush()?;
    Ok((folder, file))
}

/// Gives the names of the tables that have no rows.
fn apply(
    mapping: &Mapping,
    root: Option<&Path>,
    finder: &mut Finder,
    settings: Settings,
    out: &mut (impl Write + Send),
) -> anyhow::Result<Vec<String>> {
    let (places, mut files) = (mapping.places(root), Vec::<Vec<PathBuf>>::new());
    for place in &places {
        let earlier = places.iter().zip(&files).find(|it| it.0 == place).map(|it| it.1.clone());
        files.push(earlier.map_or_else(|| finder.tables_at(place), Ok)?);
    }
    finder.finish()?;
    let Findings { notices, empty } = mapping.apply(&files, settings, out)?;
    finder.listings.check_unchanged()?;
    notices.iter().for_each(|notice| tell(format_args!("warning: {notice}")));
    empty.iter().for_each(|name| tell(format_args!("warning: {name} has no rows")));
    Ok(empty)
}
