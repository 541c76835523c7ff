//! The leader has the [holders](super::holder) write a release whole, from the chain of differences that ends in it. It reads no chunk itself.
//!
//! Invariant: the result is recorded only if it has as many rows as the chain adds, less those that it deletes. A publisher's
//! patch may delete what is not there, so its chain is not held to that.

use std::time::Duration;

use futures::future::join_all;
use tessera_catalog::{Catalog, FileId, Fold, NodeId, Purpose, Refusal, Remaining, Rewritten};
use tessera_failpoints::failpoint;
use tessera_node::{Error, Node};
use tessera_rdf::UNNAMED_GRAPH;

use super::holder::{self, Placed, Scatter, Sift, Spare, Work};
use super::rows::{Pass, Survey};
use crate::Uploads;
use crate::content::clearing;
use crate::holders::{Holders, call};
use crate::placing::Places;

/// Chunks are put together up to this size in memory.
const CHUNK_BYTES: u64 = 4 << 20;
const TRY_AGAIN_AFTER: Duration = Duration::from_millis(500);

/// If an earlier try `has_failed`, it does without the nodes that may be to blame.
pub(super) async fn rewrite(
    uploads: &Uploads,
    graph: Option<&str>,
    mut fold: Fold,
    has_failed: bool,
) -> Result<(), Error> {
    let node = &uploads.node;
    // A purge closes it, so the chunks must be listed after it was opened.
    let job = node.consensus.open(Purpose::Merge).await?;
    let catalog = node.catalog().await?;
    let mut chain = uploads.head_batches(&catalog, None, graph).await?;
    chain.truncate(chain.iter().position(|(id, _)| *id == fold.base.0).map_or(0, |place| place + 1));
    if chain.len() < 2 || chain.len() > u16::MAX.into() || chain[0].1.is_difference() {
        return Err(Error::unavailable("its releases are no chain from a whole one"));
    }
    let placed =
        (0..).zip(&chain).flat_map(|(place, (_, it))| it.chunks.iter().map(move |chunk| (place, *chunk)));
    let chunks = Vec::from_iter(placed.filter(|(_, chunk)| chunk.triples > 0));
    let went: u64 = chain
        .iter()
        .filter_map(|(_, it)| Some(it.triples().saturating_sub(it.source.difference()?.came)))
        .sum();
    let versions = chain[0].1.version..chain[chain.len() - 1].1.version;
    let does_chain_stay = catalog.versions_in_use().iter().any(|it| versions.contains(it));
    check_room(node, &catalog, (&chunks, went), Spare { does_chain_stay }).await?;
    let owners =
        if has_failed { node.sound_nodes(&catalog).await } else { Vec::from_iter(catalog.usable_nodes()) };
    let pass @ Pass { count, .. } = Pass::first(went, owners.len(), node.config.memory().uploads / 4);
    let mut work = Work { job: job.id(), pass, owners };
    let (surveys, mut sent) = scatter(node, &catalog, &work, &chunks).await?;
    let deleting =
        Vec::from_iter(chunks.iter().zip(&surveys).filter(|(_, it)| it.deletions > 0).map(|it| *it.0));
    let groups =
        groups(&surveys).into_iter().map(|group| Vec::from_iter(group.into_iter().map(|at| chunks[at])));
    let groups = Vec::from_iter(groups);
    let mut left = sift(node, &catalog, &work, sent, &groups).await?;
    for number in 1..count {
        work.pass.number = number;
        (_, sent) = scatter(node, &catalog, &work, &deleting).await?;
        left = sift(node, &catalog, &work, sent, &groups).await?;
    }

    let rows: u64 = left.iter().map(Remaining::triples).sum();
    let (added, deleted) =
        surveys.iter().fold((0, 0), |sum, it| (sum.0 + it.additions, sum.1 + it.deletions));
    let is_exact = !chain.iter().any(|(_, it)| it.source.is_patch_of_source());
    if rows > added || (is_exact && rows + deleted != added) {
        return Err(Error::internal(format!("{rows} rows are left of {added}, but {deleted} were deleted")));
    }
    let base = &chain[chain.len() - 1].1.source;
    let opening = match base.released_graphs() {
        Some(_) => clearing(base.graphs_of_quads().map(String::as_str)),
        None => clearing([graph.unwrap_or(UNNAMED_GRAPH)].into_iter()),
    };
    let file =
        Places::new(&catalog, FileId { job: job.id(), number: 0 }).file(groups.len() as u64, &[], None);
    left.insert(0, holder::write(uploads, file, opening).await?);
    let from = chain.iter().map(|(id, batch)| (id.clone(), catalog.digest_of_chunks(batch))).collect();
    tracing::info!(
        graph,
        rows,
        deleted,
        before = chunks.len(),
        chunks = left.len(),
        passes = count,
        "wrote a release whole"
    );
    fold.rewritten = Some(Rewritten { job: job.id(), from, chunks: left });
    drop((catalog, chain));
    record(uploads, fold).await
}

/// So much work is worth waiting for, and so are the copies that a node has taken with it meanwhile.
async fn record(uploads: &Uploads, mut fold: Fold) -> Result<(), Error> {
    let node = &uploads.node;
    failpoint("fold-before-commit");
    loop {
        _ = node.consensus.watch().wait_for(|it| it.check_may_fold().is_ok()).await;
        let catalog = node.consensus.local();
        let new = fold.rewritten.iter_mut().flat_map(|it| &mut it.chunks).filter_map(|chunk| match chunk {
            Remaining::New(new) => Some(&mut new.file),
            Remaining::Kept(_) | Remaining::Packed(_) => None,
        });
        let short =
            new.filter(|file| !crate::copies::are_enough(&catalog, &crate::copies::counted(&catalog, file)));
        uploads.read_back(short.collect()).await?;
        match super::commit(uploads, fold.clone()).await {
            Err(Error::Refused(Refusal::Busy | Refusal::ShortOfCopies(_))) => {
                tokio::time::sleep(TRY_AGAIN_AFTER).await
            }
            outcome => return outcome.inspect(|()| failpoint("fold-after-commit")),
        }
    }
}

/// Fails unless most disks can take their share of what is left of the `chunks`, of which so many rows `went`. Full ones are passed over.
async fn check_room(
    node: &Node,
    catalog: &Catalog,
    (chunks, went): (&[Placed], u64),
    question: Spare,
) -> Result<(), Error> {
    let (bytes, rows) = (chunks.iter())
        .fold((0, 0), |(bytes, rows), (_, chunk)| (bytes + catalog.chunk_bytes(chunk), rows + chunk.triples));
    let left_bytes = (bytes as f64 * rows.saturating_sub(2 * went) as f64 / rows.max(1) as f64) as u64;
    let (nodes, copies) = (catalog.usable_nodes(), catalog.settings.copies().batch as u64);
    let ask = |to: &NodeId| call(node, *to, &question);
    let mut spare =
        Vec::from_iter(join_all(Vec::from_iter(nodes.iter().map(ask))).await.into_iter().flatten());
    spare.sort_unstable();
    match spare.get(spare.len() / 2).is_some_and(|median| median * nodes.len() as u64 >= left_bytes * copies)
    {
        true => Ok(()),
        false => Err(Error::unavailable("the disks lack the room to write a release whole")),
    }
}

/// Says what each chunk has, and how many deletions each owner has been sent.
pub(crate) async fn scatter(
    node: &Node,
    catalog: &Catalog,
    work: &Work,
    chunks: &[Placed],
) -> Result<(Vec<Survey>, Vec<u64>), Error> {
    let tasks = Vec::from_iter(chunks.iter().map(std::slice::from_ref));
    let replies = on_holders(node, catalog, work, &tasks, |at| Scatter(work.clone(), chunks[at])).await?;
    let sent = (0..work.owners.len()).map(|owner| replies.iter().map(|it| it.1[owner]).sum()).collect();
    Ok((replies.into_iter().map(|it| it.0).collect(), sent))
}

async fn sift(
    node: &Node,
    catalog: &Catalog,
    work: &Work,
    sent: Vec<u64>,
    groups: &[Vec<Placed>],
) -> Result<Vec<Remaining>, Error> {
    let tasks = Vec::from_iter(groups.iter().map(Vec::as_slice));
    // A chunk stays with those of its part.
    let places = Places::new(catalog, FileId { job: work.job, number: 0 });
    let holders =
        |at: usize| catalog.files.recorded().get(&groups[at][0].1.file).map_or(&[][..], |it| &it.holders);
    let request = |at: usize| Sift {
        work: work.clone(),
        sent: sent.clone(),
        chunks: groups[at].clone(),
        number: places.file(at as u64, holders(at), None).number,
    };
    Ok(on_holders(node, catalog, work, &tasks, request).await?.into_iter().flatten().collect())
}

/// Gives each task to the holder of its first chunk that has had the fewest rows so far. Each node has one task at a time.
async fn on_holders<C, T>(
    node: &Node,
    catalog: &Catalog,
    work: &Work,
    tasks: &[&[Placed]],
    request: impl Fn(usize) -> C,
) -> Result<Vec<T>, Error>
where
    C: tessera_peer::Call<Reply = Result<T, String>>,
{
    let tasks = tasks.iter().map(|task| (task[0].1.file, task.iter().map(|(_, it)| it.triples).sum()));
    Holders { node, catalog, nodes: &work.owners, at_once: 1 }.ask(tasks.collect(), request).await
}

/// The chunks with additions, in groups that each become one chunk.
///
/// One node has to compare all the chunks that scopes of blank nodes link. So two such sets share a chunk only if both fit into it whole.
fn groups(surveys: &[Survey]) -> Vec<Vec<usize>> {
    let sets = tessera_difference::parts(surveys.iter().map(|it| &it.scopes)).into_iter().map(|part| {
        let adding = part.into_iter().filter(|at| surveys[*at].additions > 0);
        put_together(adding.map(|at| (surveys[at].bytes, vec![at])).collect())
    });
    let (small, large): (Vec<_>, Vec<_>) = sets.partition(|set| set.len() == 1);
    large.into_iter().flatten().chain(put_together(small.concat())).map(|(_, group)| group).collect()
}

/// Joins each of some lists, which come with their sizes, to the last that was left at most half full. A fuller one may well stay as it is.
fn put_together(lists: Vec<(u64, Vec<usize>)>) -> Vec<(u64, Vec<usize>)> {
    let (mut joined, mut open) = (Vec::new(), (0, Vec::new()));
    for (bytes, list) in lists {
        if bytes > CHUNK_BYTES / 2 {
            joined.push((bytes, list));
            continue;
        }
        open.0 += bytes;
        open.1.extend(list);
        if open.0 > CHUNK_BYTES / 2 {
            joined.push(std::mem::take(&mut open));
        }
    }
    joined.extend(Some(open).filter(|it| !it.1.is_empty()));
    joined
}

#[test]
fn small_chunks_are_put_together_and_large_sets_of_scopes_stay_apart() {
    // (eighths of a full chunk, scopes)
    let chunks: [(u64, &[u64]); 9] =
        [(8, &[1]), (1, &[1]), (8, &[2]), (1, &[2]), (1, &[3]), (1, &[]), (0, &[]), (1, &[1, 4]), (1, &[3])];
    let surveys = chunks.map(|(eighths, scopes)| Survey {
        additions: eighths,
        deletions: 1,
        bytes: eighths * CHUNK_BYTES / 8,
        scopes: scopes.iter().copied().collect(),
    });
    let mut groups = groups(&surveys);
    groups.iter_mut().for_each(|group| group.sort_unstable());
    groups.sort();
    assert_eq!(groups, [&[0][..], &[1, 7], &[2], &[3], &[4, 5, 8]]);
}
