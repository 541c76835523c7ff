//! A file gets the format that its name promises, or is not written.

use std::path::Path;

use tessera_rdf::{Compression, Format};
use tessera_tables::Rows;

use crate::exit::bad_input;

/// The endings of formats and archives that tessera does not read. Any other, such as `.txt`, `.tmp` or a date, promises nothing.
const FOREIGN: &str = "7z arrow avro br brf csv db feather hdt htm html ipc jelly json-ld jsonl lz lz4 gzip bzip2 lzma n3 ndjson nquads \
    nqs ntriples orc parquet pq rar rj sqlite srj srx tar tbz2 tgz trigs trix turtle txz xls xlsx xml yaml yml z zip zstd";

/// What a command writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Content {
    /// N-Triples, which is Turtle too.
    Triples,
    /// N-Quads.
    Quads,
    /// TriG.
    TriG,
    /// A report of SHACL, or the graph of a query.
    Turtle,
    /// An RDF Patch.
    Patch,
    /// A report, or an answer.
    Json,
    /// An answer.
    Xml,
    /// An answer.
    Csv,
    /// An answer.
    Tsv,
    /// Lines that become a table on their way.
    Parquet(Rows),
    /// A number or a fingerprint on each line.
    Figures,
}

/// How the name of `path` asks for it to be compressed, and its ending before that, if that promises a format.
fn promise_of(path: &Path) -> (Compression, Option<String>) {
    let name = path.file_name().unwrap_or_default().to_string_lossy().to_ascii_lowercase();
    let (compression, name) = Compression::of_name(&name);
    let promises_format = |ending: &&str| {
        Format::of_path(Path::new(name)).is_ok()
            || Compression::of_name(name).0 != Compression::None
            || FOREIGN.split(' ').any(|it| it == *ending)
    };
    (compression, name.rsplit_once('.').map(|it| it.1).filter(promises_format).map(str::to_owned))
}

impl Content {
    /// Whether a command may read it again.
    pub fn is_rdf(self) -> bool {
        matches!(self, Self::Triples | Self::Quads | Self::TriG | Self::Turtle | Self::Patch)
    }

    fn name_and_endings(self) -> (&'static str, &'static [&'static str]) {
        match self {
            Self::Triples => ("N-Triples, without graphs,", &["nt", "ttl", "n3", "ntriples", "turtle"]),
            Self::Quads => ("N-Quads", &["nq", "nquads"]),
            Self::TriG => ("TriG", &["trig"]),
            Self::Turtle => ("Turtle", &["ttl", "n3", "turtle"]),
            Self::Patch => ("an RDF Patch", &["rdfp"]),
            Self::Json => ("JSON", &["json", "srj"]),
            Self::Xml => ("XML", &["xml", "srx", "rdf"]),
            Self::Csv => ("CSV", &["csv"]),
            Self::Tsv => ("tab-separated values", &["tsv"]),
            Self::Parquet(_) => ("Parquet", &["parquet", "pq"]),
            Self::Figures => ("plain text", &["txt", "csv", "tsv"]),
        }
    }

    /// Whether the name of `path` promises this.
    pub fn is_named_by(self, path: &Path) -> bool {
        promise_of(path).1.is_some_and(|ending| self.name_and_endings().1.contains(&&*ending))
    }

    /// The compression that the name of `path` asks for. Fails if that name promises other content.
    pub fn compression_in(self, path: &Path) -> anyhow::Result<Compression> {
        let ((what, endings), name) = (self.name_and_endings(), path.display());
        match promise_of(path) {
            (_, Some(ending)) if !endings.contains(&&*ending) => Err(bad_input(format!(
                "cannot write {name}: this writes {what} and not .{ending}. End the name in .{}, and then in .gz, .zst, .bz2 or .xz \
                 to compress it",
                endings[0]
            ))),
            (compression, _) if compression != Compression::None && matches!(self, Self::Parquet(_)) => {
                Err(bad_input(format!(
                    "cannot write {name}: Parquet is compressed already, so end the name in .parquet"
                )))
            }
            (compression, _) => Ok(compression),
        }
    }
}
