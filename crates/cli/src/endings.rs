//! A file gets the format that its name promises, or is not written.

use std::path::Path;

use tessera_rdf::{Compression, Format};

use crate::exit::bad_input;

/// The endings of formats and archives that tessera does not read. Any other, such as `.txt`, `.tmp` or a date, promises nothing.
const FOREIGN: &str = "7z arrow avro br brf csv db feather hdt htm html ipc jelly json-ld jsonl lz lz4 gzip bzip2 lzma n3 ndjson nquads \
    nqs ntriples orc parquet pq rar rj sqlite srj srx tar tbz2 tgz trigs trix turtle txz xls xlsx xml yaml yml z zip zstd";

/// What a command writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Content {
    /// N-Triples, which is Turtle too.
    Triples,
    /// A report of SHACL.
    Turtle,
    /// An RDF Patch.
    Patch,
    /// A report.
    Json,
    /// A number or a fingerprint on each line.
    Figures,
}

impl Content {
    /// Whether a command may read it again.
    pub fn is_rdf(self) -> bool {
        matches!(self, Self::Triples | Self::Turtle | Self::Patch)
    }

    /// The compression that the name of `path` asks for. Fails if that name promises other content.
    pub fn compression_in(self, path: &Path) -> anyhow::Result<Compression> {
        let name = path.file_name().unwrap_or_default().to_string_lossy().to_ascii_lowercase();
        let (compression, name) = Compression::of_name(&name);
        let Some((_, ending)) = name.rsplit_once('.') else { return Ok(compression) };
        let (what, endings): (_, &[&str]) = match self {
            Self::Triples => ("N-Triples, without graphs,", &["nt", "ttl", "n3", "ntriples", "turtle"]),
            Self::Turtle => ("Turtle", &["ttl", "n3", "turtle"]),
            Self::Patch => ("an RDF Patch", &["rdfp"]),
            Self::Json => ("JSON", &["json"]),
            Self::Figures => ("plain text", &["txt", "csv", "tsv"]),
        };
        let promises_format = Format::of_path(Path::new(name)).is_ok()
            || Compression::of_name(name).0 != Compression::None
            || FOREIGN.split(' ').any(|it| it == ending);
        if promises_format && !endings.contains(&ending) {
            return Err(bad_input(format!(
                "cannot write {}: this writes {what} and not .{ending}. End the name in .{}, and then in .gz, .zst, .bz2 or .xz \
                 to compress it",
                path.display(),
                endings[0]
            )));
        }
        Ok(compression)
    }
}
