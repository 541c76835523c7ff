//! Starts and stops this node's Raft instances, when the leader or [`recovery`](crate::recovery) asks.
//!
//! Invariants: a node has at most one live instance. The log of an earlier one is deleted only once the node
//! has a later log on disk, so the best log that it can show never lacks what it helped to commit. Or else that
//! log is of a history that the cluster has lost, and the node has reported what it knows of it.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use serde::{Deserialize, Serialize};
use tessera_failpoints::failpoint;

use crate::calls::Request;
use crate::raft::Instance;
use crate::raft::earlier::{
    InstanceLogs, best_log, erase_earlier_log, instance_files, new_instance_file, scrub_earlier_log,
};
use crate::recovery::{Epoch, InstanceId, LogEnd};
use crate::replica::Replica;
use crate::system::{blocking, random};
use crate::{Consensus, Damage, Error};

impl Consensus {
    /// Returns once this node's logs of the catalog quote nothing that the purge of `version` erased.
    pub async fn erase_logs(&self, version: u64) -> Result<(), Error> {
        let (mut kept, instance) = (self.0.logs.lock().await, self.instance());
        if let Some(instance) = &instance {
            if instance.log.snapshot().is_none_or(|snapshot| !snapshot.catalog.is_rid_of(version)) {
                return Err(Error::unavailable("this node's log has not reached the purge"));
            }
            instance.log.flush().await?;
        }
        if let Some(earlier) = kept.earlier.as_mut().filter(|it| !it.catalog.is_rid_of(version)) {
            Arc::make_mut(&mut earlier.catalog).erase_terms(&self.local());
        }
        let (dir, live) = (self.0.config.dir.clone(), instance.map(|instance| instance.log.path.clone()));
        let earlier = kept.earlier.clone();
        Ok(blocking(move || erase_earlier_log(&dir, live, earlier, version)).await??)
    }

    /// Deletes a log that outranks the group of `epoch`, if that group has a quorum all the same. It has then gone on from old
    /// disks. Such a log would keep this node from voting, and take the cluster back to the lost history at its next recovery.
    pub(crate) async fn drop_lost_log(&self, epoch: Epoch) -> Result<(), Error> {
        let outranking = |kept: &InstanceLogs| self.latest_epoch(kept).filter(|latest| *latest > epoch);
        let Some(lost) = outranking(&*self.0.logs.lock().await) else { return Ok(()) };
        // Had the later group succeeded this one, its founders would have been fenced, and no quorum would answer.
        let is_live = self.committed().await?.position.epoch == epoch;
        let mut kept = self.0.logs.lock().await;
        if is_live && outranking(&kept) == Some(lost) && self.instance().is_none() {
            tracing::warn!("dropping this node's log of the catalog, as the cluster has gone on without it");
            let dir = self.0.config.dir.clone();
            blocking(move || instance_files(&dir)?.into_iter().try_for_each(fs::remove_file)).await??;
            kept.earlier = None;
        }
        Ok(())
    }

    /// That of the largest replica that this node has.
    pub(crate) async fn transfer_time(&self) -> Duration {
        let earlier = self.0.logs.lock().await.earlier.as_ref().map(Replica::transfer_time);
        self.0.copy.borrow().replica.transfer_time().max(earlier.unwrap_or_default())
    }

    /// The best log that this node has.
    pub(crate) async fn log_end(&self) -> Option<LogEnd> {
        self.best_log_end(&*self.0.logs.lock().await)
    }

    /// Stops an instance that has failed or whose group has been succeeded, has a snapshot taken if one is due, and deletes superseded logs.
    pub(crate) async fn tend_instance(&self) -> Result<(), Error> {
        let mut kept = self.0.logs.lock().await;
        let Some(instance) = self.instance() else { return Ok(()) };
        if instance.raft.metrics().borrow_watched().running_state.is_err()
            || instance.epoch < self.position().epoch
        {
            return self.stop_instance(&mut kept).await;
        }
        if instance.log.take_snapshot_due() {
            instance.raft.trigger().snapshot().await.map_err(Error::unavailable)?;
        }
        if !kept.is_tidy
            && let Some(log_end) = instance.log.log_end()
            && kept.earlier.as_ref().is_none_or(|earlier| LogEnd::of(earlier).rank() <= log_end.rank())
        {
            instance.log.flush().await?;
            let others = instance_files(&self.0.config.dir)?
                .into_iter()
                .filter(move |path| *path != instance.log.path);
            blocking(|| others.into_iter().try_for_each(fs::remove_file)).await??;
            (kept.earlier, kept.is_stored, kept.is_tidy) = (None, true, true);
        }
        Ok(())
    }

    /// Checks the files of the live instance and of the best earlier one.
    pub(crate) async fn scrub_logs(&self) -> Vec<Damage> {
        let mut repairs = Vec::new();
        // Outside the lock, so that a slow disk does not keep a voter from answering a survey.
        if let Some(instance) = self.instance() {
            repairs.extend(instance.log.scrub().await);
        }
        let mut kept = self.0.logs.lock().await;
        if let Some(earlier) = kept.earlier.clone() {
            let (dir, live) =
                (self.0.config.dir.clone(), self.instance().map(|instance| instance.log.path.clone()));
            match blocking(move || scrub_earlier_log(&dir, live, earlier)).await.flatten() {
                Ok(repair) if kept.is_stored => repairs.extend(repair),
                Ok(repair) => kept.is_stored = repair.is_none_or(|written| written.is_ok()),
                Err(error) => tracing::debug!(%error, "cannot check the earlier log now"),
            }
        }
        repairs.into_iter().map(|repair| Damage::new("the catalog's log", repair)).collect()
    }

    pub(crate) async fn leave_for_good(&self) {
        let mut kept = self.0.logs.lock().await;
        kept.is_stopped = true;
        if let Some(instance) = self.0.instance.send_replace(None) {
            instance.stop().await;
        }
    }

    fn best_log_end(&self, kept: &InstanceLogs) -> Option<LogEnd> {
        let live = self.instance().and_then(|instance| instance.log.log_end());
        kept.earlier.iter().map(LogEnd::of).chain(live).max_by_key(LogEnd::rank)
    }

    /// The latest group in which this node has or had an instance.
    fn latest_epoch(&self, kept: &InstanceLogs) -> Option<Epoch> {
        self.instance().map(|instance| instance.epoch).max(kept.earlier.as_ref().map(|earlier| earlier.epoch))
    }

    async fn stop_instance(&self, kept: &mut InstanceLogs) -> Result<(), Error> {
        if kept.is_stopped {
            return Err(Error::unavailable("the node is stopping"));
        }
        if let Some(instance) = self.0.instance.send_replace(None) {
            kept.is_stored &= instance.stop().await;
            // Memory holds all that the file does, and needs neither room nor a healthy disk to be read.
            let logs = kept.earlier.take().into_iter().chain(instance.log.replay());
            kept.earlier = logs.max_by_key(|replica| (replica.epoch, replica.applied));
        }
        Ok(())
    }

    async fn start_instance(
        &self,
        kept: &mut InstanceLogs,
        instance: (Epoch, InstanceId),
        state: Option<Replica>,
    ) -> Result<(), Error> {
        self.stop_instance(kept).await?;
        (kept.fenced_for, kept.is_tidy) = (None, false);
        self.check_cluster(instance.0.cluster)?;
        let dir = self.0.config.dir.clone();
        let path = new_instance_file(&dir);
        // Keeps the files of instances that fail one after another from piling up.
        if instance_files(&dir)?.len() > 1 {
            blocking(move || best_log(&dir)).await??;
        }
        let log = Instance::store(path, instance.1, state).await?;
        // Only now: nodes that belong to a cluster of which none has a log could neither go on, nor create another.
        if let Err(error) = self.belong_to(instance.0.cluster).await {
            log.close().await;
            blocking(move || fs::remove_file(&log.path)).await??;
            return Err(error);
        }
        let instance = Instance::start(log, instance, self.0.network.clone()).await?;
        tracing::info!(epoch = instance.epoch.count, "started a Raft instance");
        self.0.instance.send_replace(Some(Arc::new(instance)));
        Ok(())
    }
}

/// The leader asks a node for an instance in its group. The reply is the node's live instance, or a new, empty one.
#[derive(Clone, Serialize, Deserialize)]
pub struct StartInstance {
    pub epoch: Epoch,
    /// The process that is meant, so that the instance is where the leader thinks.
    pub incarnation: u64,
}

impl Request for StartInstance {
    const NAME: &'static str = "raft.start";
    type Reply = InstanceId;

    async fn answer(self, node: Consensus) -> Result<InstanceId, Error> {
        let mut kept = node.0.logs.lock().await;
        node.check_cluster(self.epoch.cluster)?;
        if self.incarnation != node.0.profile.incarnation || node.latest_epoch(&kept) > Some(self.epoch) {
            return Err(Error::unavailable("the request is out of date"));
        }
        if let Some(instance) = node.instance().filter(|instance| instance.epoch == self.epoch) {
            return Ok(instance.id);
        }
        let id = random();
        let started = node.start_instance(&mut kept, (self.epoch, id), None).await;
        if let Err(Error::Storage(why)) = &started {
            node.wait_for(format!("its disk to take the catalog, so that it can vote: {why}"));
        }
        started?;
        failpoint("raft-instance-started");
        Ok(id)
    }
}

/// The leader has no more use for an instance.
#[derive(Clone, Serialize, Deserialize)]
pub struct StopInstance(pub Epoch, pub InstanceId);

impl Request for StopInstance {
    const NAME: &'static str = "raft.stop";
    type Reply = ();

    async fn answer(self, node: Consensus) -> Result<(), Error> {
        let mut kept = node.0.logs.lock().await;
        if node.instance().is_some_and(|instance| (instance.epoch, instance.id) == (self.0, self.1)) {
            node.stop_instance(&mut kept).await?;
        }
        Ok(())
    }
}

/// Stop any instance, promise to found nothing below this epoch, and say where your best log ends.
#[derive(Clone, Serialize, Deserialize)]
pub struct Fence {
    pub epoch: Epoch,
    /// The process that was surveyed.
    pub incarnation: u64,
}

impl Request for Fence {
    const NAME: &'static str = "raft.fence";
    type Reply = Option<LogEnd>;

    async fn answer(self, node: Consensus) -> Result<Self::Reply, Error> {
        let mut kept = node.0.logs.lock().await;
        node.check_cluster(self.epoch.cluster)?;
        let bound = node.latest_epoch(&kept).max(Some(node.identity().promised)).max(kept.fenced_for);
        if self.incarnation != node.0.profile.incarnation || bound >= Some(self.epoch) {
            return Err(Error::unavailable("another node is founding the group"));
        }
        if let Err(error) = node.remember(|identity| identity.promised = self.epoch).await {
            // Its log is evidence all the same. Once this process has ended, no group is founded without the others' promises.
            node.identity().cluster.ok_or(error.clone())?;
            tracing::warn!(%error, "cannot store a promise");
        }
        node.stop_instance(&mut kept).await?;
        kept.fenced_for = Some(self.epoch);
        failpoint("recovery-fenced");
        Ok(kept.earlier.as_ref().map(LogEnd::of))
    }
}

/// Send the log that ends here.
#[derive(Clone, Serialize, Deserialize)]
pub struct SendLog(pub LogEnd);

impl Request for SendLog {
    const NAME: &'static str = "raft.log";
    const IS_TRANSFER: bool = true;
    type Reply = Replica;

    async fn answer(self, node: Consensus) -> Result<Replica, Error> {
        let log = node.0.logs.lock().await.earlier.clone();
        log.filter(|log| LogEnd::of(log) == self.0)
            .ok_or(Error::unavailable("the node has another log by now"))
    }
}

/// Start an instance in the group that you were fenced for, starting from this state.
#[derive(Clone, Serialize, Deserialize)]
pub struct Found(pub Replica);

impl Request for Found {
    const NAME: &'static str = "raft.found";
    const IS_TRANSFER: bool = true;
    type Reply = ();

    async fn answer(self, node: Consensus) -> Result<(), Error> {
        // Only `init` founds a group on a log that has never had a leader, and may take a node whose seeds say nothing yet.
        let (cluster, (_, (term, _))) = (self.0.epoch.cluster, self.0.rank());
        let is_empty = node.identity().cluster.is_none();
        if is_empty && term > 0 {
            node.confirm_cluster(cluster, &self.0.catalog.roster()).await?;
        }
        let mut kept = node.0.logs.lock().await;
        if kept.fenced_for != Some(self.0.epoch) {
            return Err(Error::unavailable("another node is founding the group"));
        }
        if is_empty && term == 0 {
            node.0.site.lock().make_first();
        }
        node.start_instance(&mut kept, (self.0.epoch, node.0.profile.incarnation), Some(self.0)).await?;
        if is_empty {
            node.accept_cluster(cluster).await?;
        }
        failpoint("recovery-founded");
        Ok(())
    }
}
