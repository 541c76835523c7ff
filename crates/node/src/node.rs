//! What every subsystem of a node shares.

use std::panic::AssertUnwindSafe;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use tessera_catalog::{Catalog, Command, NodeId, Outcome};
use tessera_consensus::Consensus;
use tessera_peer::Network;
use tokio::sync::{Semaphore, SetOnce};
use tokio_util::sync::CancellationToken;

use crate::counters::Counters;
use crate::files::{FileError, FileStore, Files};
use crate::ledger::Volumes;
use crate::memory::{AUDITS_MAX, RoomForHistories};
use crate::{Config, Error, Loans, MemoryShares, data_directory};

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
    pub(crate) clock: crate::clock::Clock,
    pub(crate) volumes: Volumes,
    pub(crate) failures: crate::crew::Failures,
    pub(crate) disk_hangs: AtomicBool,
    /// The attempt under way, and the memory of the open records when it was first seen.
    pub(crate) at_attempt: parking_lot::Mutex<Option<(tessera_catalog::JobId, u64)>>,
}

impl Node {
    /// Opens a data directory that has been [claimed](data_directory::claim), and joins the cluster.
    pub async fn open(config: Config, network: Network) -> anyhow::Result<Arc<Self>> {
        config.link_bytes_per_second.inspect(|&speed| network.throttle.set_link(speed));
        crate::ledger::backlog::check_room_to_start(&config, &network).await?;
        let store = FileStore::open(&config.data, config.disk_reserve_bytes)?;
        store.clear_incoming(Duration::ZERO)?;
        let (disk, listed, marked) = (store.clone(), store.clone(), store.clone());
        let opened = Arc::new(SetOnce::<Weak<Self>>::new());
        let reader = opened.clone();
        let read_file = move |catalog: Arc<Catalog>, label| {
            let reader = reader.clone();
            async move { reader.wait().await.upgrade()?.read_from_anyone(&catalog, label).await }.boxed()
        };
        let membership = tessera_consensus::Config {
            dir: config.data.join(data_directory::CATALOG),
            history: config.data.join(data_directory::HISTORY),
            address: config.advertise.clone(),
            seeds: config.seeds.clone(),
            machine: config.machine.clone(),
            zone: config.zone.clone(),
            workers: config.workers.try_into()?,
            room_bytes: Some(config.memory().open_records()),
            gone_after: config.gone_after,
            holds: Arc::new(move |label| disk.holds(label)),
            unknown_chunks: Arc::new(move |catalog| listed.unknown_chunks(catalog)),
            mark_saved: Arc::new(move |id| marked.mark_saved(id)),
            read_file: Arc::new(read_file),
        };
        let room = config.memory().histories();
        network.handle(move |RoomForHistories| async move { room });
        let consensus = Consensus::start(membership, network.clone()).await?;
        let files = Files::new(store, network.clone(), consensus.watch(), config.memory().copies());
        let (audits, counters) = (Arc::new(Semaphore::new(AUDITS_MAX)), Counters::default());
        let node = Arc::new(Self {
            clock: crate::clock::Clock::start(&network),
            config,
            network,
            consensus,
            files,
            audits,
            loans: Loans::default(),
            counters,
            stopped: CancellationToken::new(),
            volumes: Volumes::default(),
            failures: Default::default(),
            disk_hangs: AtomicBool::new(false),
            at_attempt: Default::default(),
        });
        node.tell_weight_of_catalog();
        node.answer_who_is_silent();
        node.spawn("clock", node.clone().keep_time());
        _ = opened.set(Arc::downgrade(&node));
        Ok(node)
    }

    /// The shares of its memory, less what the catalog has borrowed.
    pub fn memory(&self) -> MemoryShares {
        self.config.memory().beside_catalog(self.catalog_bytes())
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
        let catalog = self.consensus.read().boxed().await?;
        catalog.check_serving()?;
        Ok(catalog)
    }

    /// Fails while its disk hangs.
    pub fn check_disk(&self) -> Result<(), Error> {
        if self.disk_hangs.load(Relaxed) { Err(Error::unavailable("this node's disk hangs")) } else { Ok(()) }
    }

    /// Changes the catalog.
    pub async fn propose(&self, command: Command) -> Result<Outcome, Error> {
        Ok(self.consensus.propose(command).boxed().await?)
    }

    /// Makes a call whose reply may be an error in words. It waits its turn there, and gives up once that node is down, out of reach, or silent for `silence_max`.
    pub async fn call_while_up<C, T>(
        &self,
        to: NodeId,
        request: &C,
        silence_max: Duration,
    ) -> Result<T, Error>
    where
        C: tessera_peer::Call<Reply = Result<T, String>>,
    {
        let catalog = self.consensus.local();
        catalog.members.nodes().get(&to).ok_or_else(|| Error::unavailable("a node has been removed"))?;
        let addressee = tessera_consensus::addressee(&catalog, to);
        drop(catalog);
        let reply =
            self.while_reachable(to, self.network.call_patiently(&addressee, request, silence_max)).await?;
        reply.map_err(Error::unavailable)?.map_err(Error::unavailable)
    }

    /// Has a method of some `state` answer such calls.
    pub fn answer<S, C, T, F>(&self, state: &Arc<S>, handler: fn(Arc<S>, C) -> F)
    where
        S: Send + Sync + 'static,
        C: tessera_peer::Call<Reply = Result<T, String>>,
        F: Future<Output = Result<T, Error>> + Send + 'static,
    {
        let state = state.clone();
        self.network.handle(move |request| {
            let reply = handler(state.clone(), request);
            async move { reply.await.map_err(|error| error.to_string()) }
        });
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
