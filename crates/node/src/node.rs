//! What every subsystem of a node shares.

use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tessera_catalog::{Catalog, Command, NodeId, Outcome};
use tessera_consensus::Consensus;
use tessera_peer::Network;
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;

use crate::catalog_room::Weighings;
use crate::counters::Counters;
use crate::files::{FileError, FileStore, Files};
use crate::memory::{AUDITS_MAX, RoomForHistories};
use crate::{Config, Error, Loans, data_directory};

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
    /// One permit for each audit that it may take part in. An audit borrows its memory from reasoning.
    pub audits: Arc<Semaphore>,
    /// What its attempt has left to those.
    pub loans: Loans,
    /// What it has done so far.
    pub counters: Counters,
    /// Cancelled when it stops.
    pub stopped: CancellationToken,
    pub(crate) weighings: Mutex<Weighings>,
}

impl Node {
    /// Opens a data directory that has been [claimed](data_directory::claim), and joins the cluster.
    pub async fn open(config: Config, network: Network) -> anyhow::Result<Arc<Self>> {
        config.link_bytes_per_second.inspect(|&speed| network.throttle.set_link(speed));
        let store = FileStore::open(&config.data, config.disk_reserve_bytes)?;
        store.clear_incoming(Duration::ZERO)?;
        let (disk, listed) = (store.clone(), store.clone());
        let membership = tessera_consensus::Config {
            dir: config.data.join(data_directory::CATALOG),
            history: config.data.join(data_directory::HISTORY),
            address: config.advertise.clone(),
            seeds: config.seeds.clone(),
            machine: config.machine.clone(),
            zone: config.zone.clone(),
            workers: config.workers.try_into()?,
            catalog_room_bytes: config.memory().catalog(),
            rooms: Some(config.data.join(data_directory::ROOMS)),
            gone_after: config.gone_after,
            holds: Arc::new(move |label| disk.holds(label)),
            unknown_chunks: Arc::new(move |catalog| listed.unknown_chunks(catalog)),
        };
        let room = config.memory().histories();
        network.handle(move |RoomForHistories| async move { room });
        let consensus = Consensus::start(membership, network.clone()).await?;
        let files = Files::new(store, network.clone(), consensus.watch(), config.memory().copies());
        let (audits, counters) = (Arc::new(Semaphore::new(AUDITS_MAX)), Counters::default());
        Ok(Arc::new(Self {
            config,
            network,
            consensus,
            files,
            audits,
            loans: Loans::default(),
            counters,
            stopped: CancellationToken::new(),
            weighings: Mutex::default(),
        }))
    }

    /// The memory for reasoning, less what the catalog and the audits under way have borrowed.
    pub fn reasoning_bytes(&self) -> u64 {
        self.memory().reasoning_beside(AUDITS_MAX - self.audits.available_permits())
    }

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
