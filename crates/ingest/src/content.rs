//! What happens to the chunks of a batch between being parsed and being saved, by the kind of batch.
//!
//! A whole replacement begins with a chunk that clears its graph.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use tessera_api::{BatchKind, source_of_quads};
use tessera_node::Error;
use tessera_rdf::{Action, Chunk, ChunkBuilder, UNNAMED_GRAPH, imports_in};
use tessera_writes::Survivors;

use crate::sieve::Sieve;

/// Bounds the memory of the imports that are noted for a replacement's record.
const IMPORTS_BYTES_MAX: usize = 16 << 10;

/// Of a release of quads, since its record names them all. One more is noted, so that it can be refused.
pub(crate) const GRAPHS_MAX: usize = 1000;

/// Clears the `graphs` with these IRIs.
pub(crate) fn clearing<'a>(graphs: impl Iterator<Item = &'a str>) -> Chunk {
    let mut chunk = ChunkBuilder::default();
    for iri in graphs {
        chunk.clear(Some(format!("<{iri}>").as_bytes()).filter(|_| iri != UNNAMED_GRAPH));
    }
    chunk.finish()
}

fn check_graphs(chunk: &Chunk) -> Result<(), Error> {
    for graph in BTreeSet::from_iter(chunk.changes().filter_map(|it| it.1)) {
        let iri = chunk.graph_iri(Some(graph));
        if source_of_quads(&iri).is_some() {
            return Err(Error::bad_input(format!(
                "<{iri}> stands for a source, and cannot be a graph of a release"
            )));
        }
        crate::record::check_graph(&iri)?;
    }
    Ok(())
}

pub(crate) struct Content {
    pub kind: BatchKind,
    /// The graph that the request named, as a term.
    pub graph: Option<Vec<u8>>,
    /// Whether all its triples must be in that graph.
    pub has_one_graph: bool,
    /// Whether it is a replacement that comes as a patch.
    pub is_patch: bool,
    /// What a replacement says that it imports. A release of quads imports nothing, and has its graphs here.
    imports: Mutex<BTreeSet<String>>,
    /// If it is a release of quads, the graphs that it clears, once those are known.
    cleared: Option<Mutex<Chunk>>,
    /// Of a restored batch that this cluster has purged too, what that left.
    pub survivors: Option<Survivors>,
    /// Of a release, unless it has nothing to lose.
    pub sieve: Option<Arc<Sieve>>,
}

impl Content {
    pub fn new(kind: BatchKind, graph: Option<&[u8]>) -> Self {
        Self {
            kind,
            graph: graph.map(<[u8]>::to_vec),
            has_one_graph: kind == BatchKind::Replace,
            is_patch: false,
            imports: Mutex::default(),
            cleared: None,
            survivors: None,
            sieve: None,
        }
    }

    /// For a request or a record that names this `graph`, which may stand for a source of quads.
    pub fn of(kind: BatchKind, graph: Option<&str>) -> Self {
        match graph.and_then(source_of_quads).filter(|_| kind == BatchKind::Replace) {
            Some(_) => {
                Self { has_one_graph: false, cleared: Some(Mutex::default()), ..Self::new(kind, None) }
            }
            None => Self::new(kind, graph.map(|iri| format!("<{iri}>")).as_ref().map(String::as_bytes)),
        }
    }

    /// Those of the rows so far, if it is a release of quads.
    pub fn named_graphs(&self) -> BTreeSet<String> {
        self.imports.lock().clone()
    }

    /// Has a release of quads open by clearing these `graphs`.
    pub fn clear_graphs<'a>(&self, graphs: impl Iterator<Item = &'a String>) {
        if let Some(cleared) = &self.cleared {
            *cleared.lock() = clearing(graphs.map(String::as_str));
        }
    }

    /// The chunks to save before those that were sent.
    pub fn opening(&self) -> Vec<Chunk> {
        if let Some(cleared) = &self.cleared {
            return Vec::from_iter(
                Some(cleared.lock().clone()).filter(|it| !it.is_empty() && !self.is_patch),
            );
        }
        let mut clearing = ChunkBuilder::default();
        clearing.clear(self.graph.as_deref());
        Vec::from_iter((self.kind == BatchKind::Replace && !self.is_patch).then(|| clearing.finish()))
    }

    /// Checks that a chunk that was sent suits its batch.
    pub fn check(&self, chunk: &Chunk) -> Result<(), Error> {
        for (action, graph, _) in chunk.changes() {
            if self.kind != BatchKind::Patch && !self.is_patch && action != Action::Add {
                return Err(Error::bad_input("only a patch may delete"));
            }
            if self.has_one_graph && chunk.graph(graph) != self.graph.as_deref() {
                let other = chunk.graph(graph).map_or("the unnamed graph".into(), String::from_utf8_lossy);
                let what = if self.kind == BatchKind::Replace { "a replacement" } else { "the request" };
                let advice = if self.kind == BatchKind::Replace {
                    ". Send a release of several with --source NAME"
                } else {
                    ""
                };
                return Err(Error::bad_input(format!(
                    "{what} is of one graph, but has a quad in {other}{advice}"
                )));
            }
        }
        if self.cleared.is_some() { check_graphs(chunk) } else { Ok(()) }
    }

    /// The same, and returns what is to be saved of it.
    pub fn admit(&self, chunk: Chunk) -> Result<Chunk, Error> {
        self.check(&chunk)?;
        self.sift(chunk).inspect(|chunk| self.note_imports(chunk))
    }

    pub fn note_imports(&self, chunk: &Chunk) {
        if self.cleared.is_some() {
            let graphs = BTreeSet::from_iter(chunk.changes().map(|it| it.1));
            graphs.into_iter().for_each(|it| self.note_import(chunk.graph_iri(it).into_owned()));
        } else if self.kind == BatchKind::Replace {
            imports_in(chunk).for_each(|iri| self.note_import(iri));
        }
    }

    pub fn note_import(&self, iri: String) {
        let mut imports = self.imports.lock();
        let bytes = || imports.iter().chain([&iri]).map(|it| size_of::<String>() + it.len()).sum::<usize>();
        if if self.cleared.is_some() { imports.len() <= GRAPHS_MAX } else { bytes() <= IMPORTS_BYTES_MAX } {
            imports.insert(iri);
        }
    }

    pub fn take_imports(&self) -> BTreeSet<String> {
        std::mem::take(&mut *self.imports.lock())
    }

    /// The rows of a chunk that its sieve passes at first sight.
    pub fn sift(&self, chunk: Chunk) -> Result<Chunk, Error> {
        match &self.sieve {
            Some(sieve) => sieve.sift(chunk),
            None => Ok(chunk),
        }
    }

    /// What its sieve has left out.
    pub fn filtered(&self) -> Option<tessera_api::Filtered> {
        self.sieve.as_ref()?.filtered()
    }

    /// The imports that the request has `named`, and then the others that its triples have.
    pub fn imports(&self, mut named: Vec<String>) -> Vec<String> {
        let mut others = self.take_imports();
        others.retain(|iri| !named.contains(iri) && self.cleared.is_none());
        named.extend(others);
        named
    }

    /// What is to be saved of a chunk from a backup.
    pub fn admit_restored(&self, chunk: Chunk) -> Result<Chunk, Error> {
        Ok(self.survivors.as_ref().map(|survivors| survivors.among(&chunk)).unwrap_or(chunk))
    }
}
