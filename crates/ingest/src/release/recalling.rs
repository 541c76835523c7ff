//! The leader's part in giving [corrected structures](Memory) their labels back. These few are the only rows that it handles.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use tessera_api::HashedMasks;
use tessera_catalog::{Catalog, NewChunk};
use tessera_difference::{Gather, Labels, Memory, Settled, Watch, scopes};
use tessera_node::Error;
use tessera_rdf::{Chunk, UNNAMED_GRAPH};
use tokio::task::spawn_blocking;

use super::Name;
use crate::Uploads;
use crate::remembering::{edited_labels, memory_of, news_of};
use crate::sieve::Sieve;
use crate::upload::UploadState;

pub(super) struct Recall {
    /// With the batches of the release's draft.
    catalog: Arc<Catalog>,
    graph: String,
    /// The later edits are corrections. There are none for a release that ends them.
    last_reset: Option<u64>,
    memory: Memory,
    /// The ids of the purged corrections that are in conflict so far.
    conflicts: BTreeSet<String>,
}

impl Recall {
    pub async fn of(uploads: &Uploads, name: &Name, state: &UploadState) -> Result<Self, Error> {
        let (catalog, draft) = (uploads.node.consensus.local(), name.draft.as_deref());
        let (sources, graph) =
            (uploads.sources(&catalog, draft).await?, name.graph.as_deref().unwrap_or(UNNAMED_GRAPH));
        let left = state.content.sieve.as_ref().map(|it| it.recognised()).unwrap_or_default();
        Ok(Self {
            catalog: catalog.with_draft(draft),
            graph: graph.to_owned(),
            last_reset: (!name.resets).then(|| sources.last_reset(graph)),
            memory: memory_of(&sources, graph, (name.resets, true), &left)?,
            conflicts: sources.purged_conflicts().into_iter().cloned().collect(),
        })
    }

    pub fn remembers_any(&self) -> bool {
        !self.memory.is_empty()
    }

    /// No edit is read for a head that `has_blank_nodes` nowhere.
    pub async fn watch(&self, uploads: &Uploads, has_blank_nodes: bool) -> Result<Arc<Watch>, Error> {
        Ok(Arc::new(self.memory.watch(match self.last_reset.filter(|_| has_blank_nodes) {
            Some(after) => edited_labels(uploads, &self.catalog, after, Some(&self.graph), None).await?,
            None => Labels::default(),
        })))
    }

    /// Adds to the release's `chunks` what becomes of those that the nodes have set `aside`. Gives what its record is to remember.
    pub async fn settle(
        mut self,
        uploads: &Uploads,
        state: &UploadState,
        (aside, cut): ([Vec<NewChunk>; 2], BTreeSet<u64>),
        chunks: &mut [Vec<NewChunk>; 2],
    ) -> Result<Option<HashedMasks>, Error> {
        if aside.iter().all(Vec::is_empty) && cut.is_empty() {
            return Ok(None);
        }
        let mut read = [Vec::new(), Vec::new()];
        for (read, aside) in read.iter_mut().zip(aside) {
            for chunk in aside {
                read.push(Chunk::decode(&uploads.read_new(&chunk.file).await?).map_err(Error::internal)?);
            }
        }
        let sieve = state.content.sieve.clone();
        let settle = move || {
            let mut in_head = Labels::default();
            read[1].iter().for_each(|it| in_head.merge(Labels::of(it)));
            let sift = |rows| sifted(sieve.as_deref(), rows, &in_head).map_err(io::Error::other);
            let Settled { came, went, mut conflicts } =
                self.memory.settle([&read[0], &read[1]], cut, sift)?;
            conflicts.retain(|id, is| *is != self.conflicts.contains(id));
            Ok::<_, io::Error>((
                [encoded(came)?, encoded(went)?],
                news_of(&mut self.memory, &self.graph, conflicts.into_iter().collect())?,
            ))
        };
        let (contents, news) =
            spawn_blocking(settle).await.map_err(Error::internal)?.map_err(Error::internal)?;
        for (chunks, contents) in chunks.iter_mut().zip(contents) {
            for (triples, content) in contents {
                chunks.push(NewChunk { file: uploads.write_chunk(state, content).await?, triples });
            }
        }
        Ok(news)
    }
}

/// Under their old labels, masks and the filter may know some `rows`.
fn sifted(sieve: Option<&Sieve>, rows: Chunk, in_head: &Labels) -> Result<Chunk, Error> {
    match sieve {
        Some(sieve) => sieve.sift_relabelled(rows, in_head),
        None => Ok(rows),
    }
}

/// Each with its number of rows. A chunk with the blank nodes of two parts of the head would make them one part for good.
fn encoded(structures: Vec<Chunk>) -> io::Result<Vec<(u64, Bytes)>> {
    let (mut by_scopes, mut all) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
    structures
        .into_iter()
        .for_each(|it| by_scopes.entry(scopes(&it.clone().pack(false))).or_default().push(it));
    let mut gather = Gather::new(|chunk| {
        all.push((chunk.triples.len() as u64, chunk.encode().into()));
        Ok(())
    });
    for same in by_scopes.into_values() {
        same.into_iter().try_for_each(|it| gather.push(it)).and_then(|()| gather.cut())?;
    }
    Ok(all)
}
