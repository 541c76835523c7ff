//! What every subsystem of a node shares.

use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use tessera_catalog::{Catalog, Command, NodeId, Outcome};
use tessera_consensus::Consensus;
use tessera_peer::Network;
use tokio_util::sync::CancellationToken;

use crate::Config;
use crate::Error;
use crate::counters::Counters;
use crate::files::{FileError, Files};
use crate::read::Reads;

/// A running node.
pub struct Node {
    /// Its settings.
    pub config: Config,
    /// The way to its peers.
    pub network: Network,
    /// Its copy of the catalog, and the way to change it.
    pub consensus: Consensus,
    /// Its files, and the way to others'.
    pub files: Files,
    pub(crate) reads: Reads,
    pub(crate) counters: Counters,
    pub(crate) stopped: CancellationToken,
}

impl Node {
    /// Runs a task until it ends or the node stops. If it panics, the process ends: a node that
    /// had silently lost its repair or its coordinator would be worse than one that is down.
    pub fn spawn(&self, name: &'static str, task: impl Future<Output = ()> + Send + 'static) {
        self.spawn_boxed(name, task.boxed());
    }

    fn spawn_boxed(&self, name: &'static str, task: BoxFuture<'static, ()>) {
        let task = self.stopped.clone().run_until_cancelled_owned(task);
        tokio::spawn(async move {
            if AssertUnwindSafe(task).catch_unwind().await.is_err() {
                tracing::error!(task = name, "a task panicked; stopping the node");
                std::process::exit(1);
            }
        });
    }

    /// The catalog, with everything that was agreed anywhere before this call.
    pub async fn catalog(&self) -> Result<Arc<Catalog>, Error> {
        let catalog = self.consensus.read().await?;
        catalog.check_serving()?;
        Ok(catalog)
    }

    /// Changes the catalog.
    pub async fn propose(&self, command: Command) -> Result<Outcome, Error> {
        Ok(self.consensus.propose(command).await?)
    }

    /// Waits for `work` on another node, but only as long as the catalog holds that node to be up.
    pub async fn while_up<T>(&self, other: NodeId, work: impl Future<Output = T>) -> Result<T, FileError> {
        let mut catalog = self.consensus.watch();
        let down = async { drop(catalog.wait_for(|catalog| !catalog.is_up(other)).await) };
        tokio::select! {
            done = work => Ok(done),
            () = down => Err(FileError::Peer(format!("{} is down", self.consensus.local().name(other)))),
        }
    }
}
