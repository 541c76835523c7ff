//! Gives up copies that are not needed.
//!
//! Invariant: a copy is given up only once all the other holders that are up have read theirs and found them sound. The catalog's
//! word is as old as the last scrub. It is told who they were, or two holders could each go on the word of the other.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use futures::{StreamExt, stream};
use tessera_catalog::{Catalog, FileCommand, FileId, NodeId};
use tokio::sync::watch;

use crate::Node;

const FILES_AT_ONCE: usize = 8;
/// No further file is begun after this long, so that what has been read is still fresh when it is acted on.
const TURN_TIME_MAX: Duration = Duration::from_secs(2);
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// The copies that repair found to be spare at its last look, by their holder.
pub(super) type Spare = Vec<(NodeId, Vec<FileId>)>;

/// A file, and the holders that have read their copies.
type Checked = (FileId, Vec<NodeId>);

/// Apart from repair, which must not wait for other nodes' disks.
pub(super) async fn keep_releasing(node: Arc<Node>, mut spare: watch::Receiver<Spare>) {
    while spare.changed().await.is_ok() {
        let due = spare.borrow_and_update().clone();
        for (holder, mut files) in due.into_iter().filter(|(_, files)| !files.is_empty()) {
            let catalog = node.consensus.local();
            files.retain(|id| {
                catalog.files.recorded().get(id).is_some_and(|file| file.holders.contains(&holder))
            });
            let files = node.sound_elsewhere(holder, files).await;
            if files.is_empty() {
                tokio::time::sleep(RETRY_AFTER).await;
            } else if let Err(error) = node.propose(FileCommand::Release { node: holder, files }.into()).await
            {
                tracing::warn!(%error, "cannot give up spare copies");
            }
        }
    }
}

impl Node {
    /// Some of the files whose copies on other nodes than `holder` have just been read, and are sound. A bad one is set aside.
    pub(super) async fn sound_elsewhere(&self, holder: NodeId, mut files: Vec<FileId>) -> Vec<Checked> {
        // Or a few that are slow to fail could hold up the rest for ever.
        fastrand::shuffle(&mut files);
        let (catalog, started) = (&self.consensus.local(), Instant::now());
        let in_time = files.into_iter().take_while(move |_| started.elapsed() < TURN_TIME_MAX);
        let checks = stream::iter(in_time).map(|id| self.check_others(catalog, holder, id));
        checks.buffer_unordered(FILES_AT_ONCE).filter_map(std::future::ready).collect().await
    }

    async fn check_others(&self, catalog: &Catalog, holder: NodeId, id: FileId) -> Option<Checked> {
        let file = catalog.files.recorded().get(&id).filter(|file| catalog.can_spare(file, holder))?;
        let others =
            Vec::from_iter(file.holders.iter().copied().filter(|it| *it != holder && catalog.is_up(*it)));
        let verify = |other: NodeId| async move {
            let to = self.consensus.latest_addressee(catalog, other);
            self.while_up(other, self.files.verify(&to, id)).await?
        };
        try_join_all(others.iter().copied().map(verify)).await.ok()?;
        Some((id, others))
    }
}
