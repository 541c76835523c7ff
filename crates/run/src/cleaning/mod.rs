//! The leader has the holders of a closure [clean](tessera_store::Partition::cleaned) it for a purge. It reads no segment itself.
//!
//! Each partition has one worker. The workers first note which terms their partitions use, then each fetches from all others what they
//! know of its own terms, and writes its partitions. A worker that fails starts the closure again, without that node.

mod worker;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tessera_catalog::{Catalog, Cleaned, ClosureFiles, FileId, InputCommand, NodeId, Purpose, ToClean};
use tessera_node::{Error, Node};
use tessera_peer::Call;
use tessera_rules::RuleSet;

use self::worker::{Columns, Fetch, Note, NoteColumns, Share, Write, call};

const RETRY_AFTER: Duration = Duration::from_secs(1);
/// After so many failures the purge rebuilds its own closure, for which it needs no old segment.
const TRIES_MAX: u32 = 3;

pub fn start(node: &Arc<Node>) {
    worker::start(node);
    node.spawn("cleaning", keep_cleaning(node.clone()));
}

/// What is due is read off the catalog, so a new leader simply starts again.
async fn keep_cleaning(node: Arc<Node>) {
    let (mut catalogs, mut leadership) = (node.consensus.watch(), node.consensus.leadership());
    let mut failures = None;
    loop {
        _ = catalogs.wait_for(|catalog| catalog.closure_to_clean().is_some()).await;
        _ = leadership.wait_for(Option::is_some).await;
        let Some(what) = node.consensus.local().closure_to_clean() else { continue };
        let tries = failures.filter(|(of, _)| *of == what).map_or(0, |(_, count)| count);
        let work = async {
            let job = node.consensus.open(Purpose::Merge).await?;
            let cleaned = match tries < TRIES_MAX || what.is_for_tag {
                true => Some(clean(&node, &*node.catalog().await?, (what, tries > 0), job.id()).await?),
                false => None,
            };
            tessera_failpoints::failpoint("purge-after-cleaning");
            node.propose(InputCommand::NoteCleaned { what, cleaned }.into()).await.map(drop)
        };
        let outcome = tokio::select! {
            outcome = work => outcome,
            () = async { _ = catalogs.wait_for(|now| now.closure_to_clean() != Some(what)).await } => Ok(()),
            () = async { _ = leadership.wait_for(Option::is_none).await } => Ok(()),
        };
        if let Err(error) = outcome {
            tracing::warn!(run = what.run, for_tag = what.is_for_tag, %error, "cannot clean a closure for a purge yet");
            failures = Some((what, tries + 1));
            tokio::time::sleep(RETRY_AFTER).await;
        }
    }
}

/// The workers of one closure.
struct Workers<'a> {
    node: &'a Node,
    shares: Vec<Share>,
    /// The node for each partition.
    workers: Vec<NodeId>,
}

impl Workers<'_> {
    /// Makes a call for each partition, and gives the replies in their order.
    async fn for_each<C, T>(&self, request: impl Fn(Share) -> C) -> Result<Vec<T>, Error>
    where
        C: Call<Reply = Result<T, String>>,
    {
        let (node, tasks) = (self.node, Vec::from_iter(self.workers.iter().map(|it| vec![*it])));
        let ask = |at: usize, to| {
            let request = request(self.shares[at].clone());
            async move { call(node, to, &request).await }
        };
        node.share_all((node.config.workers, &tasks), ask).await
    }

    /// Has each worker learn from all others which of its terms are in use.
    async fn gather(&self) -> Result<(), Error> {
        let all = BTreeSet::from_iter(self.workers.iter().copied());
        let from = |partition| all.iter().map(|it| (*it, partition)).collect();
        self.for_each(|share| Fetch { job: share.job, from: from(share.partition) }).await.map(drop)
    }

    /// And then from those which of all terms are.
    async fn spread(&self) -> Result<(), Error> {
        let fetch = Fetch { job: self.shares[0].job, from: self.workers.iter().copied().zip(0..).collect() };
        let tasks = Vec::from_iter(BTreeSet::from_iter(&self.workers).into_iter().map(|it| vec![*it]));
        self.node.share_all((1, &tasks), |_, to| call(self.node, to, &fetch)).await.map(drop)
    }
}

/// If a try `has_failed`, it does without the nodes that may be to blame.
async fn clean(
    node: &Node,
    catalog: &Catalog,
    (what, has_failed): (ToClean, bool),
    job: tessera_catalog::JobId,
) -> Result<Cleaned, Error> {
    let closure =
        catalog.kept_closure(what.closure).ok_or_else(|| Error::unavailable("it has been dropped"))?;
    let (count, mut loads) = (closure.partitions.len(), BTreeMap::<NodeId, usize>::new());
    let (mut shares, mut keepers, mut apart) = (Vec::new(), Vec::new(), BTreeSet::new());
    if has_failed {
        let sound = node.sound_nodes(catalog).await;
        apart.extend(catalog.usable_nodes().into_iter().filter(|it| !sound.contains(it)));
    }
    for (partition, segments) in closure.partitions.iter().enumerate() {
        let segments = segments.iter().filter_map(|id| catalog.label(*id)).collect();
        shares.push(Share { job, partition, partitions: count, segments });
        keepers.push(choose_keepers((node, catalog), closure, partition, &apart, &mut loads)?);
    }
    let workers = Workers { node, shares, workers: keepers.iter().map(|it| it[0]).collect() };
    let columns = Arc::new(BTreeSet::from_iter(workers.for_each(Columns).await?.into_iter().flatten()));
    let (rules, layout) = (closure.rules.clone(), tessera_store::Layout::new(count));
    // Nothing is built on a closure whose rules this release refuses.
    let list =
        move || RuleSet::parse(&rules).map(|it| tessera_engine::constants(&it, count)).unwrap_or_default();
    let all = tokio::task::spawn_blocking(list).await.map_err(Error::internal)?;
    let mut constants = vec![tessera_rdf::Terms::default(); count];
    all.iter().for_each(|term| constants[layout.partition_of(term)].push(term));
    workers
        .for_each(|share| Note {
            constants: constants[share.partition].clone(),
            columns: columns.clone(),
            share,
        })
        .await?;
    workers.gather().await?;
    while !columns.is_empty() {
        workers.spread().await?;
        if !workers.for_each(|share| NoteColumns(share, columns.clone())).await?.contains(&true) {
            break;
        }
        workers.gather().await?;
    }
    let write = |share: Share| Write {
        id: FileId { job, number: share.partition as u64 },
        keepers: keepers[share.partition].iter().filter_map(|it| catalog.holder(*it)).collect(),
        columns: columns.clone(),
        share,
    };
    let segments = workers.for_each(write).await?;
    let header = match crate::header::decode(&closure.header) {
        Ok(header) => crate::header::encode(&tessera_engine::Header { range_indexes: Vec::new(), ..header }),
        Err(_) => closure.header.to_vec(),
    };
    tracing::info!(for_tag = what.is_for_tag, nodes = loads.len(), "cleaned a closure");
    Ok(Cleaned { job, segments, header })
}

/// The worker of a `partition`, and then the nodes that are to have its other copies, in the order in which they are tried. `loads` counts each worker's partitions.
/// The nodes that are `apart` get a copy only if it takes them.
fn choose_keepers(
    (node, catalog): (&Node, &Catalog),
    closure: &ClosureFiles,
    partition: usize,
    apart: &BTreeSet<NodeId>,
    loads: &mut BTreeMap<NodeId, usize>,
) -> Result<Vec<NodeId>, Error> {
    let (mut keepers, slow) = (catalog.servers(closure, partition as u32), node.consensus.slow_nodes());
    if keepers.iter().any(|it| !apart.contains(it)) {
        keepers.retain(|it| !apart.contains(it));
    }
    let share = closure.partitions.len().div_ceil(catalog.usable_nodes().len().max(1));
    // Its owner comes first among equals, and has it in its page cache.
    keepers.sort_by_key(|it| (slow.contains(it), loads.get(it).map_or(0, |load| load / share)));
    let worker =
        keepers.first().ok_or_else(|| Error::unavailable("no node that is up has a whole partition"))?;
    *loads.entry(*worker).or_default() += 1;
    let mut others = Vec::from_iter(catalog.usable_nodes().into_iter().filter(|it| !keepers.contains(it)));
    let turn = partition % others.len().max(1);
    others.rotate_left(turn);
    others.sort_by_key(|it| apart.contains(it));
    keepers.extend(others);
    Ok(keepers)
}
