//! Finds the batches that asserted triples came from.
//!
//! A closure marks a triple as asserted but does not say by whom, which would cost every run something. So
//! the nodes read the batches instead, each an equal share of those that it holds.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use serde::{Deserialize, Serialize};
use tessera_catalog::{Catalog, FileId, NodeId};
use tessera_peer::Call;
use tessera_proof::{Fact, audit::Wanted};
use tessera_rdf::Chunk;

use crate::{Node, files::FileError, http::Problem};

const TIME_MAX: Duration = Duration::from_secs(3600);

#[derive(Serialize, Deserialize)]
struct Find {
    facts: Arc<[Fact]>,
    files: Vec<FileId>,
}

impl Call for Find {
    const NAME: &'static str = "read.find";
    /// For each file, the positions of the facts that it has.
    type Reply = Result<Vec<Vec<usize>>, FileError>;
}

pub(super) fn start(node: &Arc<Node>) {
    let holder = node.clone();
    node.network.handle(move |request| find(holder.clone(), request));
}

/// The earliest batch of `version` that has each of `facts`, if any has.
pub(super) async fn batches(
    node: &Node,
    version: u64,
    facts: Arc<[Fact]>,
) -> Result<HashMap<Fact, String>, Problem> {
    if facts.is_empty() {
        return Ok(HashMap::new());
    }
    let catalog = node.consensus.local();
    let mut shares = BTreeMap::<NodeId, (Vec<&String>, Vec<FileId>)>::new();
    for (batch, file) in chunks(&catalog, version) {
        let load = |holder: &NodeId| shares.get(holder).map_or(0, |(_, files)| files.len());
        let holder = holders_up(&catalog, file).min_by_key(load);
        let holder =
            holder.ok_or_else(|| Problem::retry(format!("no node that is up has all of batch {batch}")))?;
        let (batches, files) = shares.entry(holder).or_default();
        batches.push(batch);
        files.push(file);
    }
    let searches = shares.into_iter().map(async |(holder, (batches, files))| {
        let request = Find { facts: facts.clone(), files };
        let call = node.network.call(&catalog.nodes[&holder].profile.address, &request, TIME_MAX);
        Ok::<_, FileError>(batches.into_iter().zip(node.while_up(holder, call).await???))
    });
    let mut found: Vec<_> =
        try_join_all(searches).await.map_err(Problem::retry)?.into_iter().flatten().collect();
    found.sort_by_key(|&(batch, _)| (catalog.batches[batch].version, batch));
    let mut earliest = HashMap::new();
    for (batch, positions) in found {
        for position in positions {
            earliest.entry(facts[position].clone()).or_insert_with(|| batch.clone());
        }
    }
    Ok(earliest)
}

/// The files of the batches in `version`, each with its batch.
pub(super) fn chunks(catalog: &Catalog, version: u64) -> Vec<(&String, FileId)> {
    let batches = catalog.batches.iter();
    let held =
        batches.filter(|(_, batch)| (batch.version..batch.withdrawn.unwrap_or(u64::MAX)).contains(&version));
    held.flat_map(|(id, batch)| batch.chunks.iter().map(move |chunk| (id, chunk.file))).collect()
}

pub(super) fn holders_up(catalog: &Catalog, file: FileId) -> impl Iterator<Item = NodeId> {
    let holders = catalog.files.get(&file).into_iter().flat_map(|file| &file.holders);
    holders.copied().filter(|&holder| catalog.is_up(holder))
}

/// A part of a batch, from this node's disk or else from another holder's.
pub(super) async fn read_chunk(node: &Node, file: FileId) -> Result<Chunk, FileError> {
    let catalog = node.consensus.local();
    let sources: Vec<_> =
        holders_up(&catalog, file).map(|holder| catalog.nodes[&holder].profile.address.clone()).collect();
    let bytes = node.files.get(file, &sources).await?;
    node.files.on_disk(move |_| Chunk::decode(&bytes).map_err(|_| FileError::Corrupt(file))).await
}

async fn find(node: Arc<Node>, Find { facts, files }: Find) -> <Find as Call>::Reply {
    let wanted = Arc::new(Wanted::new(&facts));
    let search = |file| {
        let (node, wanted) = (node.clone(), wanted.clone());
        async move {
            let _turn = node.reads.admission.owner_turn(super::owner::Weight::Heavy).await;
            let chunk = read_chunk(&node, file).await?;
            node.files.on_disk(move |_| Ok(wanted.within(&chunk))).await
        }
    };
    stream::iter(files).map(search).buffered(node.config.workers).try_collect().await
}
