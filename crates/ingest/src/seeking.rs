//! Has the holders of a head's chunks find some structures of blank nodes in them, for a [purge](crate::remembering).

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessera_api::HashedMasks;
use tessera_catalog::{Batch, Catalog, Chunk as Stored};
use tessera_difference::{Age, Labels, Search, parts, scopes};
use tessera_node::Error;
use tessera_peer::Call;
use tessera_rdf::{Chunk, PackedChunk};
use tessera_writes::Masks;
use tokio::task::spawn_blocking;

use crate::Uploads;
use crate::holders::Holders;
use crate::release::chunks_of;

const SURVEYS_AT_ONCE: usize = 4;

/// Is answered with the scopes of a chunk's blank nodes.
#[derive(Serialize, Deserialize)]
struct Survey(Stored);

impl Call for Survey {
    const NAME: &'static str = "structures.survey";
    type Reply = Result<BTreeSet<u64>, String>;
}

/// Is answered with the rows of the structures in one part that have a masked row, or one of the labels.
#[derive(Serialize, Deserialize)]
struct Seek {
    part: Vec<(Stored, Age)>,
    masks: Vec<HashedMasks>,
    labels: Labels,
}

impl Call for Seek {
    const NAME: &'static str = "structures.seek";
    type Reply = Result<Vec<Bytes>, String>;
}

pub(crate) fn start(uploads: &Arc<Uploads>) {
    let (surveyor, seeker) = (uploads.clone(), uploads.clone());
    uploads.node.network.handle(move |Survey(chunk)| {
        let uploads = surveyor.clone();
        async move { survey(&uploads, chunk).await.map_err(|it| it.to_string()) }
    });
    uploads.node.network.handle(move |request: Seek| {
        let uploads = seeker.clone();
        async move { seek(&uploads, request).await.map_err(|it| it.to_string()) }
    });
}

async fn survey(uploads: &Uploads, chunk: Stored) -> Result<BTreeSet<u64>, Error> {
    let bytes = uploads.node.read_chunk(chunk).await.map_err(Error::unavailable)?;
    let found = spawn_blocking(move || scopes(&PackedChunk::decode(&bytes).ok()?)).await;
    found.map_err(Error::internal)?.ok_or_else(|| Error::internal("a chunk makes no sense"))
}

async fn seek(uploads: &Uploads, Seek { part, masks: records, labels }: Seek) -> Result<Vec<Bytes>, Error> {
    let (node, mut masks) = (&uploads.node, Masks::default());
    records.iter().for_each(|it| masks.add(it));
    // No attempt runs before the batches are rewritten, so the memory for reasoning is free.
    let (mut search, sought) =
        (Search::new(&node.config.data, node.reasoning_bytes() as usize / 4), Arc::new((masks, labels)));
    for (chunk, age) in part {
        let sought = sought.clone();
        let push = move |chunk| {
            let terms = terms_in(&chunk, &sought.0, &sought.1);
            search.push(chunk, age, terms).map(|()| search)
        };
        search = uploads.with_chunk(&chunk, push).await?.map_err(Error::unavailable)?;
    }
    let finish = || search.finish().map(|found| found.iter().map(|it| it.encode().into()).collect());
    spawn_blocking(finish).await.map_err(Error::internal)?.map_err(Error::unavailable)
}

/// The positions of the terms of a `chunk` that are among the `labels`, or are ends of rows that the `masks` hide.
pub(crate) fn terms_in(chunk: &Chunk, masks: &Masks, labels: &Labels) -> Vec<u32> {
    let hides = masks.hides_in(chunk);
    let rows = chunk.changes().flat_map(|(_, graph, rows)| rows.iter().map(move |it| (graph, *it)));
    let masked = rows.filter(|&(graph, row)| hides(graph, row)).flat_map(|(_, row)| [row[0], row[2]]);
    masked.chain((0..).zip(chunk.terms.iter()).filter(|it| labels.has(it.1)).map(|it| it.0)).collect()
}

/// The rows of the structures of such terms in a `head`, and the scopes of all its blank nodes. Only the parts of which a scope `is_sought` are searched.
pub(crate) async fn find(
    (uploads, catalog): (&Uploads, &Catalog),
    head: &[(String, Arc<Batch>)],
    (masks, labels): (&Masks, &Labels),
    is_sought: impl Fn(&u64) -> bool,
) -> Result<(Vec<Chunk>, BTreeSet<u64>), Error> {
    let (stored, nodes) = (chunks_of(head), Vec::from_iter(uploads.node.consensus.local().usable_nodes()));
    let holders = |at_once| Holders { node: &uploads.node, catalog, nodes: &nodes, at_once };
    let tasks = stored.iter().map(|(chunk, _)| (chunk.file, chunk.triples)).collect();
    let all = holders(SURVEYS_AT_ONCE).ask_any(tasks, |at| Survey(stored[at].0)).await?;
    let parts =
        parts(all.iter()).into_iter().filter(|part| part.iter().any(|at| all[*at].iter().any(&is_sought)));
    let parts = Vec::from_iter(parts.map(|part| Vec::from_iter(part.into_iter().map(|at| stored[at]))));
    let tasks = parts.iter().map(|part| (part[0].0.file, part.iter().map(|it| it.0.triples).sum())).collect();
    let masks = masks.to_record();
    let request = |at: usize| Seek { part: parts[at].clone(), masks: masks.clone(), labels: labels.clone() };
    let found = holders(1).ask_any(tasks, request).await?;
    let found = found.iter().flatten().map(|it| Chunk::decode(it).map_err(Error::internal));
    Ok((found.collect::<Result<_, _>>()?, all.into_iter().flatten().collect()))
}
