//! A link that a curator has deleted shows nothing about whose a node is, whether or not a purge has hashed its mask yet.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use tessera_catalog::Catalog;
use tessera_node::Error;
use tessera_rdf::{Action, Band, Chunk, ChunkBuilder, Kind};
use tessera_writes::belonging::{Known, is_link};
use tessera_writes::{Masks, Sources, Standings};

use crate::Uploads;
use crate::filter::View;

const CHUNKS_AT_ONCE: usize = 16;

/// The rows of edits that delete such links or add them again, in order, each with the sequence of its batch.
#[derive(Default)]
pub(crate) struct Corrections(Sources, Vec<(u64, Chunk)>);

impl Corrections {
    /// Those that lie over the next release of a `source`, in a `draft` or live. Erasures do not count: their links were true.
    pub async fn of(
        uploads: &Uploads,
        (catalog, draft): (&Arc<Catalog>, Option<&str>),
        source: &str,
        view: &View,
    ) -> Result<Self, Error> {
        let (sources, mut all) = (uploads.sources(catalog, draft).await?, Vec::new());
        let mut pages = uploads.node.pages(catalog.clone().with_draft(draft), sources.last_reset(source));
        let graphs = sources.graphs_of(source, u64::MAX).chain([source.to_owned()]);
        let graphs = tessera_api::GraphPatterns(graphs.collect());
        while let Some(mut page) = pages.next().await? {
            page.retain(|(id, it)| {
                (it.band(id), it.withdrawn) == (Band::Edit, None)
                    && it.may_reach(&graphs)
                    && !(it.source.traces.is_plain || it.is_erasure(id) || catalog.is_batch_lost(it))
            });
            // Additions matter only after a deletion.
            for removes in [true, false] {
                let chunks = page.iter().flat_map(|(_, batch)| {
                    let own = batch
                        .chunks
                        .iter()
                        .enumerate()
                        .filter(move |it| batch.may_remove_in(it.1) == removes);
                    own.map(|(number, chunk)| ((batch.sequence, number), *chunk))
                });
                let read = |(place, chunk)| {
                    let view = view.clone();
                    async move { uploads.with_chunk(&chunk, move |it| (place, links_in(&it, &view))).await }
                };
                let chunks = Vec::from_iter(chunks.filter(|_| removes || !all.is_empty()));
                let mut each = stream::iter(chunks).map(read).buffer_unordered(CHUNKS_AT_ONCE);
                while let Some(links) = each.try_next().await? {
                    all.extend(Some(links).filter(|it| !it.1.is_empty()));
                }
            }
        }
        all.sort_by_key(|it| it.0);
        Ok(Self(sources, all.into_iter().map(|((sequence, _), links)| (sequence, links)).collect()))
    }

    /// Some `rows` of the release, without those that are masked.
    pub fn unmasked(&self, rows: Vec<Chunk>) -> Vec<Chunk> {
        if self.1.is_empty() {
            return rows;
        }
        let (key, mut masks) = (fastrand::u64(..), Masks::default());
        let mut standings = Standings::new(key);
        self.1.iter().for_each(|it| standings.follow(&it.1, |action| action != Action::Add));
        rows.iter().for_each(|it| standings.replay(it, Band::Release, 0));
        self.1.iter().for_each(|(sequence, links)| standings.replay(links, Band::Edit, *sequence));
        let standing = standings.masks().filter(|it| self.0.is_correction(it.0, it.1));
        standing.for_each(|(_, graph, triple)| masks.insert(key, graph, triple));
        rows.into_iter().map(|it| masks.sift(&it).unwrap_or(it)).collect()
    }
}

/// The rows of a `chunk` that may be steps, equalities or parts of keys, that lead to a blank node, or that have a term of the filter.
fn links_in(chunk: &Chunk, view: &View) -> Chunk {
    let (known, mut links) = (view.of_operators(), ChunkBuilder::default());
    let entries = known.entries_in(&chunk.terms);
    let mut predicates = BTreeSet::from_iter(chunk.triples.iter().map(|it| it[1]));
    predicates.retain(|it| is_link(&known, chunk.terms.get(*it as usize)));
    links.append(chunk, |at, _| {
        predicates.contains(&chunk.triples[at][1])
            || Kind::of(chunk.terms.get(chunk.triples[at][2] as usize)) == Kind::Blank
            || chunk.triples[at].iter().any(|it| entries.contains_key(it))
    });
    links.finish()
}
