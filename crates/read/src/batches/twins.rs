//! A replacement gets its labels when it is saved. So its twin in a draft may have other blank nodes than the live batch.

use std::collections::HashSet;

use tessera_catalog::Batch;
use tessera_node::{Error, Node};
use tessera_rdf::{Chunk, Kind};
use xxhash_rust::xxh3::xxh3_64;

use super::chunks::with_chunk;

/// Whether the `later` batches of a draft name a blank node that the `twin` has, and the `live` batch lacks.
pub async fn name_nodes_of_twin(
    node: &Node,
    later: &[&Batch],
    twin: &Batch,
    live: &Batch,
) -> Result<bool, Error> {
    let nodes = |chunk: Chunk| {
        Vec::from_iter(chunk.terms.iter().filter(|term| Kind::of(term) == Kind::Blank).map(xxh3_64))
    };
    let (mut named, mut lacking) = (HashSet::new(), HashSet::new());
    for &chunk in later.iter().flat_map(|batch| &batch.chunks) {
        named.extend(with_chunk(node, chunk, nodes).await?);
    }
    for &chunk in twin.chunks.iter().filter(|_| !named.is_empty()) {
        lacking.extend(with_chunk(node, chunk, nodes).await?.into_iter().filter(|it| named.contains(it)));
    }
    for &chunk in live.chunks.iter().rev() {
        if !lacking.is_empty() {
            with_chunk(node, chunk, nodes).await?.iter().for_each(|it| _ = lacking.remove(it));
        }
    }
    Ok(!lacking.is_empty())
}
