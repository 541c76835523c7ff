//! Finds out which of some rows a source's head has. The latest version is asked, and only the batches that it does not show are read.

use std::collections::HashMap;
use std::sync::Arc;

use tessera_catalog::{Batch, Catalog};
use tessera_node::Error;
use tessera_node::priority::spawn_in_background;
use tessera_rdf::{Action, Chunk, ChunkBuilder};

use super::kinds::shown_of;
use super::origins::Batches;

type Row<'a> = (Option<&'a [u8]>, [&'a [u8]; 3]);

fn rows_of(chunk: &Chunk) -> impl Iterator<Item = (Action, Row<'_>)> {
    chunk.changes().flat_map(move |(action, graph, triples)| {
        triples
            .iter()
            .map(move |it| (action, (chunk.graph(graph), it.map(|at| chunk.terms.get(at as usize)))))
    })
}

fn hash_of((graph, [subject, predicate, object]): Row<'_>, seed: u64) -> u128 {
    let text = [graph.unwrap_or_default(), subject, predicate, object].join(&b' ');
    xxhash_rust::xxh3::xxh3_128_with_seed(&text, seed)
}

impl Batches {
    /// Those of the `rows` that the `head` has, or has had since the latest version. The `catalog` is as its draft sees it.
    pub async fn rows_in_head(
        &self,
        catalog: &Catalog,
        head: &[(String, Arc<Batch>)],
        rows: Chunk,
    ) -> Result<Chunk, Error> {
        let (rows, shown, seed) = (Arc::new(rows), shown_of(catalog, head), fastrand::u64(..));
        let mut found = Vec::new();
        if shown > 0 {
            let (reader, rows) = (self.versions.open_in(catalog, None)?, rows.clone());
            reader.mark_heavy();
            found = reader.run(move |closure| closure.supplied(&rows)).await?;
        }
        let own = rows.clone();
        let index =
            move || HashMap::<_, usize>::from_iter(rows_of(&own).map(|it| hash_of(it.1, seed)).zip(0..));
        let positions = Arc::new(spawn_in_background(index).await.map_err(Error::internal)?);
        for chunk in Vec::from_iter(head[shown..].iter().flat_map(|it| it.1.chunks.iter().copied())) {
            let (bytes, positions) = (self.versions.node.read_chunk(chunk).await?, positions.clone());
            let search = move |chunk: Chunk| {
                let added = rows_of(&chunk).filter(|it| it.0 == Action::Add);
                Vec::from_iter(added.filter_map(|it| positions.get(&hash_of(it.1, seed)).copied()))
            };
            let more = spawn_in_background(move || Chunk::decode(&bytes).map(search)).await;
            found.extend(more.map_err(Error::internal)?.map_err(Error::internal)?);
        }
        let pick = move || {
            let mut held = ChunkBuilder::default();
            found.sort_unstable();
            let rows = rows_of(&rows).enumerate().filter(|(at, _)| found.binary_search(at).is_ok());
            rows.for_each(|(_, (action, (graph, terms)))| held.push(action, graph, terms));
            held.finish()
        };
        spawn_in_background(pick).await.map_err(Error::internal)
    }
}
