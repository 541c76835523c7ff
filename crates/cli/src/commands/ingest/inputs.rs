//! What a command's files are to become: a batch each, or all together one release.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use tessera_api::source_of_quads;
use tessera_rdf::{BadLines, Error, Imports, OboIris, Source, UNNAMED_GRAPH, means_unnamed_graph};

use super::Args;
use super::stamp::Stamp;
use super::tenth::Tally;
use crate::places::Listings;

/// A file or a pipe.
pub(super) struct Input {
    pub path: PathBuf,
    pub stamp: Stamp,
    pub hashes: OnceLock<[Vec<blake3::Hash>; 2]>,
}

/// What becomes one batch.
#[derive(Default)]
pub(super) struct Upload {
    /// Its place among the command's.
    pub position: usize,
    /// The path of the first file that was named.
    pub name: PathBuf,
    /// Only a release has several.
    pub files: Vec<Input>,
    /// If it is a release, the folders that they are from.
    pub listings: Option<Arc<Listings>>,
    /// Whether those share their blank node labels.
    pub is_one_scope: bool,
    /// The one that the user gave.
    pub id: Option<String>,
    pub graph: Option<String>,
    /// Whether it is an import that replaces the graph of its own IRI.
    pub is_import: bool,
    /// Whether it is a patch that makes a release.
    pub is_of_source: bool,
    /// The graphs that the command's other files replace, if it is what imports them.
    pub imports: Vec<String>,
    /// The imports that have no file here, if it is what imports them.
    pub missing_imports: Vec<String>,
    /// How the cluster reads OBO, once that has been asked.
    pub obo_iris: OnceLock<OboIris>,
    pub derived_id: OnceLock<String>,
    /// What it must come up to, if it is a replacement that can be read only once.
    pub tally_of_pipe: OnceLock<Tally>,
}

impl Input {
    fn new(path: PathBuf) -> Self {
        Self { stamp: Stamp::of(&path), path, hashes: OnceLock::new() }
    }
}

impl Upload {
    fn of(files: Vec<Input>, graph: Option<String>) -> Self {
        Self { name: files[0].path.clone(), files, graph, ..Self::default() }
    }

    /// Its graph as the record of its batch has it.
    pub fn named_graph(&self) -> Option<&str> {
        self.graph.as_deref().filter(|iri| !means_unnamed_graph(iri))
    }

    pub fn graph_iri(&self) -> &str {
        self.named_graph().unwrap_or(UNNAMED_GRAPH)
    }

    /// `None` if any of it is a pipe.
    pub fn bytes(&self) -> Option<u64> {
        self.files.iter().map(|it| file_bytes(&it.path)).sum()
    }

    /// What it is called in messages.
    pub fn title(&self) -> String {
        match self.files.len() {
            1 => self.name.display().to_string(),
            count => format!("{} and {} more", self.name.display(), count - 1),
        }
    }

    /// To be called once all of it has been read.
    pub fn check_unchanged(&self) -> io::Result<()> {
        self.listings.iter().try_for_each(|it| it.check_unchanged())?;
        self.files.iter().try_for_each(|it| it.stamp.check_path(&it.path))
    }

    /// Its rows, parsed here.
    pub fn source(&self, args: &Args, bad_lines: BadLines) -> Result<Source, Error> {
        let paths = Vec::from_iter(self.files.iter().map(|it| it.path.clone()));
        let source = Source::open(&paths, bad_lines)?.with_piping(args.pipes.piping());
        let source = source.with_obo_iris(*self.obo_iris.get().unwrap_or(&OboIris::Current));
        if self.is_one_scope { source.in_one_scope() } else { source }
            .in_graph(self.graph.as_deref().filter(|it| source_of_quads(it).is_none()))
    }
}

/// The imports come first, so that a patch among the files may change them.
pub(super) fn uploads(args: &Args) -> anyhow::Result<Vec<Upload>> {
    let files = Vec::from_iter(args.files.iter().cloned().map(Input::new));
    let is_of_quads = args.graph.as_deref().and_then(source_of_quads).is_some();
    let Imports { found, missing } = args.imports.follow(if is_of_quads { &[] } else { &args.files })?;
    let imports = Vec::from_iter(found.iter().filter(|_| args.replace).map(|(iri, _)| iri.clone()));
    let imported = found.into_iter().map(|(iri, path)| {
        let graph = if args.replace { Some(iri) } else { args.graph.clone() };
        Upload { is_import: args.replace, ..Upload::of(vec![Input::new(path)], graph) }
    });
    let mut uploads = Vec::from_iter(imported);
    for files in if args.replace { vec![files] } else { files.into_iter().map(|it| vec![it]).collect() } {
        let mut upload = Upload {
            is_one_scope: args.one_scope && files.len() > 1,
            is_of_source: args.source.is_some(),
            id: args.id.clone(),
            listings: args.replace.then(|| args.listings.clone()),
            imports: imports.clone(),
            missing_imports: missing.iter().map(|(iri, _)| iri.clone()).collect(),
            ..Upload::of(files, args.graph.clone())
        };
        // A blank node's label has the place of its file, which must depend neither on the names nor on their order.
        if upload.files.len() > 1 && upload.bytes().is_some() {
            upload.files.iter().try_for_each(|it| it.hashes().map(drop))?;
            upload
                .files
                .sort_by_key(|it| it.hashes.get().and_then(|it| it[0].first()).map(|it| *it.as_bytes()));
        }
        uploads.push(upload);
    }
    uploads.iter_mut().zip(0..).for_each(|(upload, position)| upload.position = position);
    Ok(uploads)
}

/// `None` for stdin and pipes, which can be read only once.
pub(super) fn file_bytes(path: &Path) -> Option<u64> {
    let file = path.metadata().ok().filter(|found| found.is_file() && path != Path::new("-"));
    file.map(|file| file.len())
}
