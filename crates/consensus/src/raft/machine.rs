//! openraft's state machine: a [`Replica`], published together with its latest entries for the followers.

use std::io;

use futures::{Stream, TryStreamExt};
use openraft::EntryPayload;
use openraft::alias::{SnapshotMetaOf, SnapshotOf};
use openraft::storage::{EntryResponder, RaftSnapshotBuilder, RaftStateMachine};
use tokio::sync::watch;

use super::log::Log;
use crate::entry::{Entry, LogId, StoredMembership, Types};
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
        SnapshotMetaOf::<Types> { last_log_id: replica.applied, last_membership: replica.membership.clone() };
    SnapshotOf::<Types, _> { meta, snapshot: replica }
}

fn may_quote_terms(entry: &Entry) -> bool {
    matches!(&entry.payload, EntryPayload::Normal(proposal) if proposal.command.may_quote_terms())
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

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        let replica = &self.applied.borrow().replica;
        Ok((replica.applied, replica.membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            let mut applied = self.applied.borrow().clone();
            let (before, quotes_terms) = (applied.replica.catalog.clone(), may_quote_terms(&entry));
            let verdict = applied.apply(entry);
            // Earlier entries may quote what a purge erases, and so may a report that comes too late. A snapshot takes
            // their place before anyone hears of the purge, so that no new instance is sent them either.
            let now = &applied.replica.catalog;
            let is_late =
                quotes_terms && now.revision == before.revision && now.inputs.last_purge().version > 0;
            let has_drafts_back =
                now.inputs.last_purge().version > 0 && before.awaits_drafts() && !now.awaits_drafts();
            if now.inputs.last_purge() != before.inputs.last_purge() || has_drafts_back || is_late {
                // Waiting for the write would let the leader's disk hold up every read and change in the cluster.
                // A node waits for it before it says that it has erased, and the next write tells of a failure.
                drop(self.log.save_snapshot(applied.replica.clone()));
            }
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
    use std::sync::Arc;

    use openraft::StorageError;
    use openraft::storage::RaftLogStorageExt;
    use openraft::testing::log::{StoreBuilder, Suite};
    use tempfile::TempDir;
    use tessera_catalog::RunCommand;
    use tessera_catalog::{Batch, JobId};

    use super::*;
    use crate::entry::Proposal;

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

    #[tokio::test]
    async fn the_larger_the_catalog_the_fewer_snapshots_are_taken() {
        for (batches, snapshots) in [(0, 3), (10_000, 0)] {
            let ((_dir, mut log, _), mut replica) = (Builder.build().await.unwrap(), Replica::default());
            let catalog = Arc::make_mut(&mut replica.catalog);
            catalog
                .inputs
                .stage_batches()
                .extend((0..batches).map(|id: u32| (id.to_string(), Arc::<Batch>::default())));
            log.save_snapshot(replica).await.unwrap();
            let blank =
                |index| Entry { log_id: LogId::new_term_index(1, index), payload: EntryPayload::Blank };
            let mut due = 0;
            for first in (0..3_000).step_by(500) {
                log.blocking_append((first..first + 500).map(blank)).await.unwrap();
                due += usize::from(log.take_snapshot_due());
            }
            assert_eq!(due, snapshots);
        }
    }

    #[tokio::test]
    async fn a_report_that_comes_after_a_purge_does_not_stay_in_the_file() {
        let commands = [
            RunCommand::NoteChanges { run: 1, changes: "a donor".into(), contradictions: [].into() }.into(),
            RunCommand::EndAttempt { term: 0, attempt: JobId(7), reason: "a donor".into() }.into(),
        ];
        for command in commands {
            let (_dir, mut log, _) = Builder.build().await.unwrap();
            let mut replica = Replica::default();
            let catalog = Arc::make_mut(&mut replica.catalog);
            catalog.runs.stage_main().versions.insert(0, Arc::default());
            *catalog.inputs.stage_last_purge() =
                tessera_catalog::LastPurge { version: 2, next_job: JobId(8) };
            log.save_snapshot(replica).await.unwrap();
            let payload = EntryPayload::Normal(Proposal::new(0, command));
            let entry = Entry { log_id: LogId::new_term_index(1, 0), payload };
            log.blocking_append([entry.clone()]).await.unwrap();
            let is_quoted = || std::fs::read(&log.path).unwrap().windows(5).any(|word| word == b"donor");
            assert!(is_quoted());
            Machine::new(log.clone()).apply(futures::stream::iter([Ok((entry, None))])).await.unwrap();
            log.flush().await.unwrap();
            assert!(!is_quoted());
        }
    }
}
