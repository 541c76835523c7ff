//! Which imports are needed: those that some graph asserts an `owl:imports` of, however that triple came there.
//!
//! The graph of an import counts for that only while it is needed itself, or has been added to. An import also goes by its `owl:versionIRI`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tessera_api::{BatchKind, Part};
use tessera_catalog::{Batch, Catalog, is_scratch_draft};
use tessera_node::Error;
use tessera_rdf::{Action, Band, Chunk, Standing, UNNAMED_GRAPH, graph_iri};

use super::chunks::with_chunk;
use super::origins::Batches;

const IMPORTS: &[u8] = b"<http://www.w3.org/2002/07/owl#imports>";
const VERSION_IRI: &[u8] = b"<http://www.w3.org/2002/07/owl#versionIRI>";

/// What one graph says.
#[derive(Default)]
struct Header {
    /// The predicate, the object's IRI and the subject of each such triple.
    triples: BTreeMap<(&'static [u8], String, Vec<u8>), Standing>,
    /// That of its last replacement, unless an import has been added to since.
    part: Part,
}

impl Header {
    fn objects(&self, predicate: &[u8]) -> impl Iterator<Item = &String> {
        self.triples
            .iter()
            .filter(move |(it, standing)| it.0 == predicate && standing.is_asserted())
            .map(|(it, _)| &it.1)
    }

    fn clear(&mut self, band: Band) {
        self.triples.values_mut().for_each(|it| *it = it.after(band, Action::Clear));
    }
}

/// By the IRIs of the graphs.
#[derive(Default)]
struct Headers(BTreeMap<String, Header>);

impl Headers {
    fn after(mut self, chunk: &Chunk, band: Band, is_replacement: bool) -> Self {
        let term = |at: u32| chunk.terms.get(at as usize);
        let predicates = Vec::from_iter(
            [IMPORTS, VERSION_IRI].into_iter().filter(|it| chunk.terms.iter().any(|term| term == *it)),
        );
        for (action, graph, triples) in chunk.changes() {
            let graph = graph_iri(chunk.graph(graph)).to_string();
            if let Some(header) = self.0.get_mut(&graph).filter(|_| !is_replacement) {
                match action {
                    Action::Clear => header.clear(band),
                    Action::End => header.clear(Band::Reset),
                    Action::Add if header.part == Part::Import => header.part = Part::Own,
                    _ => {}
                }
            }
            for &predicate in &predicates {
                for &[subject, _, object] in triples.iter().filter(|it| term(it[1]) == predicate) {
                    let iri = String::from_utf8_lossy(term(object)).trim_matches(['<', '>']).to_owned();
                    let triple = (predicate, iri, term(subject).to_vec());
                    if action != Action::DeleteEverywhere {
                        self.0.entry(graph.clone()).or_default().triples.entry(triple.clone()).or_default();
                    }
                    let reached =
                        self.0.iter_mut().filter(|it| action == Action::DeleteEverywhere || *it.0 == graph);
                    reached
                        .filter_map(|(_, it)| it.triples.get_mut(&triple))
                        .for_each(|it| *it = it.after(band, action));
                }
            }
        }
        self
    }

    /// What the graphs that are no imports import directly.
    fn roots(&self) -> impl Iterator<Item = &String> {
        self.0.values().filter(|it| it.part == Part::Own).flat_map(|it| it.objects(IMPORTS))
    }

    fn needed<'a>(&'a self, more: impl Iterator<Item = &'a String>) -> BTreeSet<String> {
        let (mut unread, mut needed) = (Vec::from_iter(self.roots().chain(more)), BTreeSet::new());
        while let Some(iri) = unread.pop() {
            if needed.insert(iri.clone()) {
                let own = self.0.get(iri);
                unread.extend(own.into_iter().flat_map(|it| it.objects(IMPORTS)));
                let namesakes =
                    self.0.iter().filter(|(_, it)| it.objects(VERSION_IRI).any(|name| name == iri));
                unread.extend(
                    namesakes.map(|it| it.0).filter(|_| own.is_none_or(|it| it.part != Part::Import)),
                );
            }
        }
        needed
    }
}

/// The batches of each draft that a `view` does not have among its own, less those that are withdrawn there.
pub(super) fn outside(view: &Catalog) -> impl Iterator<Item = Vec<(&String, &Arc<Batch>)>> {
    view.drafts.open().iter().filter(|(name, _)| !is_scratch_draft(name)).map(|(_, draft)| {
        let mut contents = draft.contents();
        contents
            .batches
            .retain(|(id, _)| !contents.withdrawn.contains(id) && !view.inputs.batches().contains_key(*id));
        contents.batches
    })
}

impl Batches {
    /// The graphs that are imported once the changes of a `draft` have taken effect, or that another draft counts on.
    pub async fn needed_imports(
        &self,
        catalog: &Arc<Catalog>,
        draft: Option<&str>,
    ) -> Result<BTreeSet<String>, Error> {
        self.needed_by(&catalog.clone().with_draft(draft), |_, _| true).await
    }

    /// The same, if only some batches `stay`.
    pub(super) async fn needed_by(
        &self,
        view: &Arc<Catalog>,
        stay: impl Fn(&str, &Batch) -> bool,
    ) -> Result<BTreeSet<String>, Error> {
        let mut others = Vec::new();
        for draft in Vec::from_iter(outside(view)) {
            let mut headers = Headers::default();
            for (id, batch) in draft {
                if stay(id, batch) {
                    headers = self.read_header(headers, id, batch).await?;
                }
            }
            others.extend(headers.needed(std::iter::empty()));
        }
        Ok(self.headers(view.clone(), 0, stay).await?.needed(others.iter()))
    }

    /// Whether a batch after `sequence` imports anything.
    pub async fn imports_after(&self, catalog: &Arc<Catalog>, sequence: u64) -> Result<bool, Error> {
        let headers = self.headers(catalog.clone(), sequence, |_, _| true).await?;
        Ok(headers.0.values().any(|it| it.objects(IMPORTS).next().is_some()))
    }

    /// An import that has been dropped keeps its header, which tells what it needs if it comes back.
    async fn headers(
        &self,
        view: Arc<Catalog>,
        after: u64,
        stay: impl Fn(&str, &Batch) -> bool,
    ) -> Result<Headers, Error> {
        let _permit = self.versions.admission.export().await?;
        let counts = |id: &str, batch: &Batch| batch.withdrawn.is_none() && stay(id, batch);
        let fills = |id: &str, it: &Batch| it.is_whole_replacement() && it.source.part(id) != Part::Dropped;
        let mut pages = self.versions.node.pages(view.clone(), after).only_from(|it| it.has_replacements);
        let mut last = BTreeMap::new();
        while let Some(mut page) = pages.next().await? {
            page.retain(|(id, it)| counts(id, it) && fills(id, it));
            last.extend(page.iter().map(|(_, it)| (it.source.graph.clone(), it.sequence)));
        }
        let (mut pages, mut headers) = (self.versions.node.pages(view, after), Headers::default());
        while let Some(mut page) = pages.next().await? {
            page.retain(|(id, it)| counts(id, it));
            for (id, batch) in &page {
                let is_superseded =
                    fills(id, batch) && last.get(&batch.source.graph) != Some(&batch.sequence);
                let without_rows = is_superseded.then(|| Batch { chunks: Vec::new(), ..Batch::clone(batch) });
                headers = self.read_header(headers, id, without_rows.as_ref().unwrap_or(batch)).await?;
            }
        }
        Ok(headers)
    }

    async fn read_header(&self, mut headers: Headers, id: &str, batch: &Batch) -> Result<Headers, Error> {
        let (source, part, band) = (&batch.source, batch.source.part(id), batch.band(id));
        let is_replacement = source.kind == BatchKind::Replace;
        if is_replacement {
            let header =
                headers.0.entry(source.graph.as_deref().unwrap_or(UNNAMED_GRAPH).to_owned()).or_default();
            header.part = part;
            if part == Part::Dropped {
                return Ok(headers);
            }
            // Release 0.2 recorded only those that the request named, and a purge takes some off the record. A release of quads records none.
            let are_recorded = source.traces.keyed_hash.is_some()
                && batch.purged.is_none()
                && source.released_graphs().is_none();
            // A record that has any also has what those imported at the time.
            let has_none = part == Part::Own && are_recorded && source.imports.is_empty();
            if has_none || !batch.is_difference() {
                header.clear(band);
            }
            if has_none {
                return Ok(headers);
            }
        }
        for chunk in &batch.chunks {
            let read = move |chunk: Chunk| headers.after(&chunk, band, is_replacement);
            headers = with_chunk(&self.versions.node, *chunk, read).await?;
        }
        Ok(headers)
    }
}
