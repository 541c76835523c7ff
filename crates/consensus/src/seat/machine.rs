//! openraft's state machine: a [`Replica`], published together with its latest entries for the followers.

use std::io;

use futures::{Stream, TryStreamExt};
use openraft::alias::{SnapshotMetaOf, SnapshotOf};
use openraft::storage::{EntryResponder, RaftSnapshotBuilder, RaftStateMachine};
use tokio::sync::watch;

use super::{Log, LogId, Seating, Types};
use crate::replica::{Applied, Replica};

#[derive(Clone)]
pub struct Machine {
    applied: watch::Sender<Applied>,
    log: Log,
}

impl Machine {
    pub fn new(log: Log) -> Self {
        let applied = Applied::new(log.snapshot().unwrap_or_default());
        Self { applied: watch::Sender::new(applied), log }
    }

    pub fn watch(&self) -> watch::Receiver<Applied> {
        self.applied.subscribe()
    }
}

pub fn snapshot(replica: Replica) -> SnapshotOf<Types, Replica> {
    let meta =
        SnapshotMetaOf::<Types> { last_log_id: replica.applied, last_membership: replica.seating.clone() };
    SnapshotOf::<Types, _> { meta, snapshot: replica }
}

impl RaftSnapshotBuilder<Types> for Machine {
    type SnapshotData = Replica;

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, Replica>> {
        let replica = self.applied.borrow().replica.clone();
        self.log.save_snapshot(replica.clone()).await?;
        Ok(snapshot(replica))
    }
}

impl RaftStateMachine<Types> for Machine {
    type SnapshotData = Replica;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, Seating)> {
        let replica = &self.applied.borrow().replica;
        Ok((replica.applied, replica.seating.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            let mut applied = self.applied.borrow().clone();
            let verdict = applied.apply(entry);
            self.applied.send_replace(applied);
            if let Some(responder) = responder {
                responder.send(verdict);
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, _: &SnapshotMetaOf<Types>, replica: Replica) -> io::Result<()> {
        self.log.save_snapshot(replica.clone()).await?;
        self.applied.send_replace(Applied::new(replica));
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<Types, Replica>>> {
        Ok(self.log.snapshot().map(snapshot))
    }
}

#[cfg(test)]
mod tests {
    use openraft::StorageError;
    use openraft::testing::log::{StoreBuilder, Suite};
    use tempfile::TempDir;

    use super::*;

    struct Builder;

    impl StoreBuilder<Types, Log, Machine, TempDir> for Builder {
        async fn build(&self) -> Result<(TempDir, Log, Machine), StorageError<Types>> {
            let dir = tempfile::tempdir().unwrap();
            let log = Log::create(dir.path().join("seat")).await.unwrap();
            Ok((dir, log.clone(), Machine::new(log)))
        }
    }

    #[tokio::test]
    async fn the_stores_pass_the_suite_of_openraft() {
        Suite::test_all(Builder).await.unwrap();
    }
}
