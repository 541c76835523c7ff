//! The last step of a purge: each node erases what the catalog no longer has, and says so.
//!
//! Any restart may be an old disk, so every process of a cluster that has ever been purged does this before it is ready.
//! Work from before the purge may still be on its way, such as a paused node's copy of a segment. The store refuses such files.
//! The chunks of an upload are spared only if its node says that it is still under way.
//! A chunk that may be the last of a lost batch is spared too, and then the node has not erased. Nor has it while it
//! keeps a damaged copy, into which erased sectors may have strayed.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tessera_catalog::{Catalog, FileCommand, FileId, Holder, InputCommand, JobId};
use tessera_failpoints::{failpoint, planted};
use tessera_peer::Call;

use super::between_listings;
use super::collect::{GarbageSince, collect, may_another_report};
use super::stray::{self, Reading};
use crate::{Error, Node};

const RETRY_AFTER: Duration = Duration::from_millis(200);
const LOOK_EVERY: Duration = Duration::from_secs(1);
const ANSWER_TIME_MAX: Duration = Duration::from_secs(5);

/// Is this process still at work on this job?
#[derive(Serialize, Deserialize)]
struct IsUnderWay(Holder, JobId);

impl Call for IsUnderWay {
    const NAME: &'static str = "files.under_way";
    type Reply = bool;
}

/// Those on this node who read versions, and so may keep what a purge has dropped.
pub trait Readers: Send + Sync {
    /// Stops the queries on the versions before this one.
    fn stop_before(&self, version: u64);

    /// Closes the segments that are kept open, as some may be damaged.
    fn close_segments(&self);

    /// Lets go of what has been kept of dropped versions and files, and says whether some of that is still on the disk.
    fn release_dropped(&self) -> bool;
}

pub(super) async fn keep_erasing(node: Arc<Node>, readers: Arc<dyn Readers>) {
    let consensus = node.consensus.clone();
    node.network.handle(move |IsUnderWay(owner, job)| {
        let consensus = consensus.clone();
        async move { consensus.holder() == Some(owner) && consensus.holds_job(job).await }
    });
    let mut catalogs = node.consensus.watch();
    loop {
        let catalog = catalogs.borrow_and_update().clone();
        if catalog.inputs.last_purge().version == 0
            || node.consensus.holder().is_none_or(|me| !catalog.must_erase(me.node))
        {
            _ = catalogs.changed().await;
        } else if let Err(error) = erase(&node, &*readers).await {
            tracing::warn!(%error, "cannot erase what was purged yet");
            let (error, catalog) = (error.to_string(), node.consensus.local());
            let is_news = |me: &Holder| catalog.erasing_error(me.node).is_none_or(|it| !it.ends_with(&error));
            if let Some(holder) = node.consensus.holder().filter(is_news) {
                _ = node.propose(InputCommand::CannotErase { holder, error }.into()).await;
            }
            tokio::time::sleep(RETRY_AFTER).await;
        }
    }
}

async fn erase(node: &Node, readers: &dyn Readers) -> Result<(), Error> {
    failpoint("purge-before-erasing");
    let before = node.consensus.local();
    close_broken_uploads(node, &before).await?;
    let reading = stray::read_through(node, &before).await?;
    if reading != Reading::None {
        readers.stop_before(before.inputs.last_purge().version);
        wait_until_damaged_are_closed(node, readers).await?;
    }
    let collecting = node.files.collecting.lock().await;
    let catalog = node.consensus.until_recorded().await?;
    let is_due = |me: &Holder| {
        catalog.must_erase(me.node) && catalog.inputs.last_purge() == before.inputs.last_purge()
    };
    let Some(holder) = node.consensus.holder().filter(is_due) else {
        return Ok(());
    };
    let version = catalog.inputs.last_purge().version;
    readers.stop_before(version);
    let mut spared = Vec::new();
    // As if a disk that was away had nothing to erase.
    if catalog.is_up(holder.node) || !planted("unerased-old-disk") {
        let (compared, known) = (node.consensus.compared_jobs(), catalog.clone());
        let files = node.files.on_disk(move |store| {
            store.wait_for_writes();
            collect(
                store,
                &known,
                holder.node,
                &compared,
                &mut GarbageSince::new(),
                &HashSet::new(),
                Duration::MAX,
            )?;
            Ok(store.clear_misnamed(&known)?)
        });
        files.await?;
        spared = spared_chunks(node, &catalog).await?;
        failpoint("purge-while-erasing");
        node.consensus.erase_logs(version).await?;
    }
    drop(collecting);
    // A merge or a request that is under way may still have old segments open, and a query what it has spilled.
    while readers.release_dropped() || is_purged_file_in_use(node) {
        tokio::time::sleep(RETRY_AFTER).await;
    }
    let damaged = stray::erase_damaged(node, &catalog, reading).await?;
    if spared.is_empty() && damaged.is_empty() {
        return node.propose(InputCommand::Erased { holder, version }.into()).await.map(drop);
    }
    for (ids, which) in [(&damaged, "are damaged, with no good copy"), (&spared, "may be of a lost batch")] {
        if !ids.is_empty() {
            let files = Vec::from_iter(ids.iter().map(FileId::to_string)).join(" ");
            let why = catalog.why_unerased(holder.node);
            tracing::error!(
                files,
                folders = "files damaged unclaimed",
                "these files {which}, so the purge waits for {why}"
            );
        }
    }
    node.propose(InputCommand::Spared { holder, version }.into()).await?;
    let state = |catalog: &Catalog| (catalog.inputs.last_purge(), may_another_report(catalog, holder.node));
    loop {
        tokio::time::sleep(between_listings(LOOK_EVERY, &catalog)).await;
        let now = node.consensus.local();
        let is_same = now.has_spared(holder.node) && state(&now) == state(&catalog);
        if !is_same
            || spared_chunks(node, &now).await? != spared
            || !damaged.is_empty() && stray::erase_damaged(node, &catalog, reading).await?.is_empty()
        {
            return Ok(());
        }
    }
}

/// A request, a merge or a run that is under way would keep such a segment, with its stray sectors, after it is deleted.
async fn wait_until_damaged_are_closed(node: &Node, readers: &dyn Readers) -> Result<(), Error> {
    let mut is_said = false;
    loop {
        readers.close_segments();
        if !node.files.on_disk(|store| Ok(store.is_any_damaged_open()?)).await? {
            return Ok(());
        }
        if !std::mem::replace(&mut is_said, true) {
            tracing::warn!("the purge waits for a request, merge or run that has a damaged segment open");
        }
        tokio::time::sleep(RETRY_AFTER).await;
    }
}

async fn spared_chunks(node: &Node, catalog: &Arc<Catalog>) -> Result<Vec<FileId>, Error> {
    let catalog = catalog.clone();
    Ok(node.files.on_disk(move |store| Ok(store.spared_chunks(&catalog)?)).await?)
}

/// The catalog would close the jobs of a dead node only once it is gone. Closing one too many costs its client a retry.
async fn close_broken_uploads(node: &Node, catalog: &Catalog) -> Result<(), Error> {
    let close_if_broken = async |(job, owner): (JobId, Holder)| {
        let (to, question) = (node.consensus.latest_addressee(catalog, owner.node), IsUnderWay(owner, job));
        let answer = node.while_up(owner.node, node.network.call(&to, &question, ANSWER_TIME_MAX)).await;
        match answer {
            Ok(Ok(true)) => Ok(()),
            _ => node.propose(FileCommand::Close { job }.into()).await.map(drop),
        }
    };
    let jobs = Vec::from_iter(catalog.spared_jobs());
    try_join_all(jobs.into_iter().map(close_if_broken)).await.map(drop)
}

fn is_purged_file_in_use(node: &Node) -> bool {
    let catalog = node.consensus.local();
    node.files.store.is_any_in_use(|id| catalog.is_purged(id))
}
