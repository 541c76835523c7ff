//! What a replacement would take the place of: all that its graph holds at its place in the order, published or not.

use std::collections::HashMap;
use std::hash::BuildHasher;
use std::sync::Arc;

use tessera_api::{BatchKind, GraphPatterns, Part, Source};
use tessera_catalog::{Batch, Catalog};
use tessera_node::Error;
use tessera_rdf::{Action, Chunk, UNNAMED_GRAPH};

use super::chunks::with_chunk;
use super::origins::Batches;

/// So many triples that were added by hand are followed, to see whether all have been deleted again.
const FOLLOWED_MAX: usize = 100_000;

/// A graph at a place in the order.
pub struct Prospect<'a> {
    /// The live records.
    pub catalog: &'a Arc<Catalog>,
    /// The draft whose changes come after those.
    pub draft: Option<&'a str>,
    /// Its IRI, unless it is the unnamed graph.
    pub graph: Option<&'a str>,
    /// The sequence of the first batch that does not count.
    pub before: u64,
    /// If the asker may not read the graph, the only batches that count.
    pub only: Option<&'a (dyn Fn(&Source) -> bool + Sync)>,
}

impl Prospect<'_> {
    fn view(&self) -> Arc<Catalog> {
        self.catalog.clone().with_draft(self.draft)
    }

    fn term(&self) -> Option<Vec<u8>> {
        self.graph.map(|iri| format!("<{iri}>").into_bytes())
    }

    fn is_reached_by(&self, batch: &Batch) -> bool {
        let is_named = match batch.source.kind {
            BatchKind::Replace => batch.source.graph.as_deref() == self.graph,
            _ => batch.may_reach(&GraphPatterns(vec![self.graph.unwrap_or(UNNAMED_GRAPH).to_owned()])),
        };
        is_named && batch.sequence < self.before && self.only.is_none_or(|counts| counts(&batch.source))
    }

    fn counts(&self, batch: &Batch) -> bool {
        batch.withdrawn.is_none() && self.is_reached_by(batch)
    }

    /// The last version whose batches need not be read, since the latest version shows what they have left.
    fn shown_through(&self, view: &Catalog) -> u64 {
        let mut withdrawn = view.pending_batches().filter(|(_, it)| it.withdrawn.is_some());
        let is_shown = self.only.is_none() && !withdrawn.any(|(_, it)| self.is_reached_by(it));
        if is_shown { view.latest().version } else { 0 }
    }
}

fn stored_triples(batch: &Batch) -> u64 {
    batch.chunks.iter().map(|chunk| chunk.triples).sum()
}

impl Batches {
    /// The last batch that has replaced the graph, with its id.
    pub async fn last_replacement(&self, at: &Prospect<'_>) -> Result<Option<(String, Arc<Batch>)>, Error> {
        self.last_where(at, |it| it.source.kind == BatchKind::Replace).await
    }

    async fn last_where(
        &self,
        at: &Prospect<'_>,
        is_wanted: fn(&Batch) -> bool,
    ) -> Result<Option<(String, Arc<Batch>)>, Error> {
        let (mut pages, mut last) =
            (self.versions.node.pages(at.view(), 0).only_from(|it| it.has_replacements), None);
        while let Some(page) = pages.next().await? {
            last = page.into_iter().rfind(|(_, it)| is_wanted(it) && at.counts(it)).or(last);
        }
        Ok(last)
    }

    /// See [`tessera_api::Holdings::triples`]. If the records show that it has no more than `few`, it may give their bound.
    pub async fn size(&self, at: &Prospect<'_>, few: u64) -> Result<u64, Error> {
        let (view, last) = (at.view(), self.last_replacement(at).await?);
        if at.only.is_some() {
            return self.size_as_sent(at, last.map(|it| it.1)).await;
        }
        let stored = |it: &Batch| if it.is_difference() { u64::MAX } else { stored_triples(it) };
        let (of_release, since) =
            last.as_ref().map_or((0, 0), |(_, it)| (stored(it).min(it.distinct_triples()), it.sequence));
        let of_quads = Vec::from_iter(last.iter().flat_map(|it| it.1.source.graphs_of_quads()).cloned());
        let mut base = of_release;
        let (shown, mut is_base_outdated, mut added) = (at.shown_through(&view), false, 0);
        let mut pages = self.versions.node.pages(view, since);
        while let Some(page) = pages.next().await? {
            for (_, batch) in page.iter().filter(|(_, it)| at.counts(it)) {
                if batch.version <= shown {
                    (base, is_base_outdated) = (base + stored_triples(batch), true);
                    continue;
                }
                for chunk in &batch.chunks {
                    let (term, mut is_cleared) = (at.term(), false);
                    let count = move |chunk: Chunk| {
                        for (action, _, triples) in
                            chunk.changes().filter(|it| chunk.graph(it.1) == term.as_deref())
                        {
                            match action {
                                Action::Add => added += triples.len() as u64,
                                Action::Clear | Action::End => (added, is_cleared) = (0, true),
                                Action::Delete | Action::DeleteEverywhere => {}
                            }
                        }
                        (added, is_cleared)
                    };
                    (added, is_cleared) = with_chunk(&self.versions.node, *chunk, count).await?;
                    if is_cleared {
                        (base, is_base_outdated) = (0, false);
                    }
                }
            }
        }
        if is_base_outdated && base + added > few {
            let (reader, graph) = (self.versions.open_in(at.catalog, None)?, at.graph.map(str::to_owned));
            let _permit = self.versions.admission.export().await?;
            reader.mark_heavy();
            // No graph has the IRI of a source of quads. Its release counts for as long as any of its graphs holds anything.
            let size = move |closure: &tessera_query::Closure| {
                for iri in &of_quads {
                    if closure.holds_any_in(Some(iri.as_str()).filter(|it| *it != UNNAMED_GRAPH))? {
                        return Ok(of_release);
                    }
                }
                closure.size_of(graph.as_deref())
            };
            base = reader.run(size).await?;
        }
        Ok(base + added)
    }

    /// For an asker who may not read the graph. What a purge has left of its batches would tell what others have deleted.
    async fn size_as_sent(&self, at: &Prospect<'_>, last: Option<Arc<Batch>>) -> Result<u64, Error> {
        let (mut size, since) = last.map_or((0, 0), |it| (it.distinct_triples(), it.sequence));
        let mut pages = self.versions.node.pages(at.view(), since);
        while let Some(mut page) = pages.next().await? {
            page.retain(|(_, it)| at.counts(it) && it.source.kind == BatchKind::Add);
            size += page
                .iter()
                .filter(|it| it.1.source.graph.as_deref() == at.graph)
                .map(|it| it.1.triples())
                .sum::<u64>();
        }
        Ok(size)
    }

    /// A batch other than an import, of which the graph holds a triple.
    pub async fn by_hand(&self, at: &Prospect<'_>) -> Result<Option<(String, Arc<Batch>)>, Error> {
        let (view, last) = (at.view(), self.last_where(at, Batch::is_whole_replacement).await?);
        let (since, shown) = (last.as_ref().map_or(0, |(_, it)| it.sequence - 1), at.shown_through(&view));
        let (mut pages, mut held, mut is_filled) =
            (self.versions.node.pages(view, since), Held::default(), None);
        while let Some(mut page) = pages.next().await? {
            page.retain(|(id, it)| at.counts(it) && it.source.part(id) == Part::Own);
            for batch in page.into_iter().map(Arc::new) {
                if batch.1.version <= shown {
                    if is_filled.is_none() {
                        let reader = self.versions.open_in(at.catalog, None)?;
                        is_filled = Some(reader.has_graph(at.graph.map(str::to_owned)).await?);
                    }
                    if is_filled == Some(false) {
                        continue;
                    }
                }
                for chunk in &batch.1.chunks {
                    let (term, batch) = (at.term(), batch.clone());
                    let follow = move |chunk: Chunk| held.after(&chunk, term.as_deref(), &batch);
                    held = with_chunk(&self.versions.node, *chunk, follow).await?;
                }
            }
        }
        let adders = held.triples.into_values().chain(held.beyond);
        Ok(adders.min_by_key(|it| it.1.sequence).map(Arc::unwrap_or_clone))
    }
}

type Adder = Arc<(String, Arc<Batch>)>;

/// The triples of a graph, by their hashes.
#[derive(Default)]
struct Held {
    triples: HashMap<u64, Adder>,
    /// The first batch whose triples there was no room for.
    beyond: Option<Adder>,
}

impl Held {
    fn after(mut self, chunk: &Chunk, graph: Option<&[u8]>, batch: &Adder) -> Self {
        let hasher = self.triples.hasher().clone();
        for (action, named, triples) in chunk.changes() {
            let hashes = triples.iter().map(|it| hasher.hash_one(it.map(|at| chunk.terms.get(at as usize))));
            match action {
                _ if action != Action::DeleteEverywhere && chunk.graph(named) != graph => {}
                Action::Delete | Action::DeleteEverywhere => {
                    hashes.for_each(|it| drop(self.triples.remove(&it)))
                }
                Action::Add if self.triples.len() + triples.len() > FOLLOWED_MAX => {
                    self.beyond.get_or_insert_with(|| batch.clone());
                }
                Action::Add => self.triples.extend(hashes.map(|it| (it, batch.clone()))),
                Action::Clear | Action::End => {
                    self.triples.clear();
                    self.beyond = None;
                }
            }
        }
        self
    }
}
