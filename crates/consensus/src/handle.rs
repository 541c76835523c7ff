//! What the rest of a node sees of consensus.
//!
//! An `async fn` is compiled again in each crate that awaits it. Those that reach the catalog's encoding return a boxed future instead.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use tessera_catalog::{
    Catalog, Command, DraftCommand, Holder, InputCommand, NodeId, Outcome, Refusal, RunCommand,
    SettingCommand, Slot,
};
use tessera_failpoints::planted;
use tokio::time::{Instant, sleep_until, timeout};

use crate::Consensus;
use crate::Error;
use crate::commit::PATIENCE;
use crate::entry::Proposal;
use crate::guards::{is_guarded, last_cancellation, these_guards};
use crate::heartbeat::Leader;
use crate::read::{Committed, readable_version};
use crate::replica::Replica;

/// Whoever has waited this long for a seal or guard, without a checkpoint, gives up. To end the attempt instead would
/// let a stream of batches keep a run with long rounds from ever ending.
const SEAL_PATIENCE: Duration = Duration::from_secs(60);

/// How consensus looks from one node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    /// The leader, if it has just been heard from.
    pub leader: Option<NodeId>,
    /// The nodes that vote.
    pub voters: Vec<NodeId>,
    /// Why the node is not ready, if it is not.
    pub waiting_for: Option<String>,
}

impl Consensus {
    /// Has a command applied, at most once, and returns when this node's copy shows it. A command that
    /// a seal or guard holds back waits until that is lifted. A client's change is then [confirmed](Self::confirm_history) too.
    pub fn propose(&self, command: Command) -> BoxFuture<'_, Result<Outcome, Error>> {
        Box::pin(self.commit_and_confirm(command))
    }

    async fn commit_and_confirm(&self, command: Command) -> Result<Outcome, Error> {
        let outcome = self.commit(&command).await?;
        match &command {
            Command::Inputs(InputCommand::SaveBatch { upload, .. }) if upload.hold.is_some() => {}
            Command::Inputs(InputCommand::SaveBatch { batch, .. })
            | Command::Inputs(InputCommand::RefillBatch { batch, .. }) => {
                self.confirm_history(Some(batch)).await?
            }
            Command::Inputs(InputCommand::SaveBatches { pack, batches, .. }) => {
                self.confirm_group(pack.label.id, batches).await?
            }
            Command::Inputs(InputCommand::Withdraw { .. }) | Command::Runs(RunCommand::SetRules { .. }) => {
                self.confirm_history(None).await?
            }
            Command::Drafts(DraftCommand::SaveInDraft { .. })
            | Command::Drafts(DraftCommand::WithdrawInDraft { .. })
            | Command::Drafts(DraftCommand::SetRulesInDraft { .. })
            | Command::Drafts(DraftCommand::DiscardDraft { .. })
            | Command::Drafts(DraftCommand::PublishDraft { .. }) => self.confirm_history(None).await?,
            _ if command.changes_a_guard() => self.confirm_history(None).await.map_err(|error| {
                Error::unavailable(format!("the setting is in force, but old disks could undo it: {error}"))
            })?,
            Command::Inputs(InputCommand::Purge { .. })
            | Command::Settings(SettingCommand::Set { .. })
            | Command::Settings(SettingCommand::SetCopies { .. })
            | Command::Settings(SettingCommand::SetPartitions { .. })
            | Command::Settings(SettingCommand::KeepVersions { .. })
            | Command::Settings(SettingCommand::KeepChanges { .. })
            | Command::Settings(SettingCommand::SetArchive { .. })
            | Command::Drafts(DraftCommand::CreateDraft { .. })
            | Command::Settings(SettingCommand::SetTag { .. })
            | Command::Runs(RunCommand::CreateDataset { .. })
            | Command::Runs(RunCommand::DropDataset { .. }) => self.confirm_on_most().await?,
            _ => {}
        }
        Ok(outcome)
    }

    async fn commit(&self, command: &Command) -> Result<Outcome, Error> {
        let check =
            |catalog: Arc<Catalog>| these_guards()(&catalog).map(|()| catalog.settings.access_changes());
        loop {
            self.check_in_touch()?;
            let access_changes = is_guarded(command).then(|| check(self.local())).transpose()?;
            let proposal = Proposal {
                access_changes,
                last_cancellation: last_cancellation(),
                ..Proposal::new(self.position().index, command.clone())
            };
            match self.submit(proposal).await {
                Err(Error::Refused(Refusal::GuardsChanged)) => {}
                Err(Error::Refused(it @ Refusal::Sealed)) => self.outwait(it, Catalog::is_sealed).await?,
                Err(Error::Refused(it @ Refusal::Guarded)) => {
                    self.outwait(it, |now| now.guard().is_some()).await?
                }
                Err(Error::Refused(it @ Refusal::Publishing(_))) => self.outwait_publication(it).await?,
                result => return result,
            }
        }
    }

    /// The catalog, with everything that was committed before this call. That takes a majority of the voters, but no leader.
    pub fn read(&self) -> BoxFuture<'_, Result<Arc<Catalog>, Error>> {
        Box::pin(self.read_after(self.synchronise()))
    }

    /// A catalog with every version and [guard](crate::guarded) from before this call. It may lack other changes, so a reader of
    /// the latest version does not wait while checkpoints and merges are on their way to this node.
    pub fn read_latest_version(&self) -> BoxFuture<'_, Result<Arc<Catalog>, Error>> {
        Box::pin(self.read_after(async {
            let Committed { position, version, access_changes } = self.committed().await?;
            let has_it = |replica: &Replica| {
                replica.epoch == position.epoch
                    && version.is_some()
                    && replica.catalog.settings.access_changes() >= access_changes
                    && readable_version(&replica.catalog) >= version
            };
            self.wait_for_copy(|replica| has_it(replica) || replica.position() >= position).await
        }))
    }

    async fn read_after(&self, wait: impl Future<Output = Result<(), Error>>) -> Result<Arc<Catalog>, Error> {
        if planted("stale-read") && self.local().is_created() {
            return Ok(self.local());
        }
        let read = async {
            self.confirm_copy(wait).await?;
            let compared = timeout(PATIENCE, self.until_compared()).await;
            compared
                .map_err(|_| Error::unavailable("this node has yet to compare its history with the catalog"))
        };
        tokio::select! {
            biased;
            () = self.until_lost() => Err(self.waiting()),
            read = read => read,
        }
    }

    /// The random number of the group of voters that this node follows. Each start after a full stop makes a new group.
    pub fn group(&self) -> u64 {
        self.position().epoch.nonce
    }

    /// Whether this node has joined, caught up and checked its files, and is in touch with a leader.
    pub fn is_ready(&self) -> bool {
        self.0.ready.borrow().is_some()
    }

    /// Waits until this node is ready.
    pub async fn ready(&self) -> Holder {
        let ready = self.0.ready.subscribe().wait_for(Option::is_some).await.map(|ready| *ready);
        ready.ok().flatten().expect("the sender lives as long as the node")
    }

    /// How things look from here.
    pub fn status(&self) -> Status {
        let replica = self.0.copy.borrow().replica.clone();
        let at = |leader: Leader| {
            replica.catalog.members.nodes().iter().find(|(_, it)| it.profile.address == leader.address)
        };
        Status {
            leader: self.recent_leader().and_then(at).map(|(id, _)| *id),
            voters: replica.voters().into_keys().collect(),
            waiting_for: (!self.is_ready()).then(|| self.0.waiting_for.lock().clone()),
        }
    }

    /// A node that has been without a leader for longer than an election takes says so at once, so that
    /// clients move on to another.
    fn check_in_touch(&self) -> Result<(), Error> {
        let since = self.0.pushed_at.lock().unwrap_or(self.0.started_at);
        if since.elapsed() < self.paced(PATIENCE) { Ok(()) } else { Err(self.waiting()) }
    }

    async fn until_lost(&self) {
        let lost_at = || *self.0.lost_at.lock();
        while Instant::now() < lost_at() {
            sleep_until(lost_at()).await;
        }
    }

    async fn outwait_publication(&self, refusal: Refusal) -> Result<(), Error> {
        let job = |catalog: &Catalog| catalog.publication().map(|(job, _)| job);
        let (before, mut catalog) = (job(&self.local()), self.watch());
        let ended = timeout(SEAL_PATIENCE, catalog.wait_for(|now| before.is_none() || job(now) != before));
        Ok(ended.await.map(drop).map_err(|_| refusal)?)
    }

    async fn outwait(&self, refusal: Refusal, holds_back: fn(&Catalog) -> bool) -> Result<(), Error> {
        let progress = |catalog: &Catalog| {
            catalog.run(Slot::Live).filter(|_| holds_back(catalog)).map(|it| (it.id, it.round))
        };
        let mut catalog = self.watch();
        while let Some(before) = progress(&self.local()) {
            let moved = timeout(SEAL_PATIENCE, catalog.wait_for(|now| progress(now) != Some(before)));
            moved.await.map(drop).map_err(|_| refusal.clone())?;
        }
        Ok(())
    }
}
