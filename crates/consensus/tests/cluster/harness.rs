//! Nodes that are only consensus, in one process, with real sockets and disks.

use std::fs;
use std::net::SocketAddr;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use futures::future::BoxFuture;
use tempfile::TempDir;
use tessera_catalog::{Checkpoint, InputCommand, Outcome, Placement, Purpose, Refusal, Rules, RunCommand};
use tessera_consensus::{Config, Consensus, Error};
use tessera_peer::{Call, Network};
use tokio::net::{TcpListener, TcpSocket};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

pub struct Cluster {
    dir: TempDir,
    /// Bound and never listened on, so that nobody else gets a node's port while it is down.
    ports: Vec<TcpSocket>,
    running: Vec<Option<(Consensus, JoinHandle<()>, Network)>>,
    saved: Vec<String>,
    /// How often each node has been given another disk.
    replacements: Vec<usize>,
    /// How often each has been started.
    starts: Vec<usize>,
    /// The seeds of the nodes that are started from now on.
    pub seeds: Vec<usize>,
    /// Their machine, unless each has its own.
    pub machine: Option<&'static str>,
}

pub async fn eventually(what: &str, mut condition: impl FnMut() -> bool) {
    let waiting = async {
        while !condition() {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(Duration::from_secs(90), waiting).await.unwrap_or_else(|_| panic!("never saw {what}"));
}

fn bind(port: u16) -> TcpSocket {
    let socket = TcpSocket::new_v4().unwrap();
    if port != 0 {
        socket.set_reuseport(true).unwrap();
    }
    socket.bind(([127, 0, 0, 1], port).into()).unwrap();
    socket.set_reuseport(true).unwrap();
    socket
}

fn copy_dir(from: &Path, to: &Path) {
    fs::remove_dir_all(to).ok();
    fs::create_dir(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        // A killed node's last write runs to its end, as the process lives on, and may rename its draft meanwhile.
        let copied = fs::copy(entry.path(), to.join(entry.file_name()));
        assert!(copied.is_ok() || entry.path().extension().is_some_and(|it| it == "draft"), "{copied:?}");
    }
}

impl Cluster {
    /// Room for so many nodes, none of them started.
    pub fn new(nodes: usize) -> Self {
        let filter = tracing_subscriber::EnvFilter::from_default_env();
        tracing_subscriber::fmt().with_env_filter(filter).with_test_writer().try_init().ok();
        Self {
            dir: tempfile::tempdir().unwrap(),
            ports: (0..nodes).map(|_| bind(0)).collect(),
            running: (0..nodes).map(|_| None).collect(),
            saved: Vec::new(),
            replacements: vec![0; nodes],
            starts: vec![0; nodes],
            seeds: vec![0],
            machine: None,
        }
    }

    pub async fn created(nodes: usize) -> Self {
        let mut cluster = Self::new(nodes);
        cluster.create(0..nodes).await;
        cluster
    }

    /// Starts these nodes, and makes a cluster of them.
    pub async fn create(&mut self, nodes: impl IntoIterator<Item = usize>) {
        let nodes = Vec::from_iter(nodes);
        self.start(nodes.clone()).await;
        self.node(nodes[nodes.len() - 1]).init(nodes.len(), Rules::default()).await.unwrap();
        self.ready().await;
    }

    pub fn node(&self, index: usize) -> &Consensus {
        &self.running[index].as_ref().expect("the node is running").0
    }

    fn nodes(&self) -> impl Iterator<Item = &Consensus> {
        self.running.iter().flatten().map(|(node, ..)| node)
    }

    /// The running nodes that vote, as the first running node sees it.
    pub fn voters(&self) -> Vec<usize> {
        let voters = self.nodes().next().unwrap().status().voters;
        let votes = |node: &Consensus| node.holder().is_some_and(|holder| voters.contains(&holder.node));
        (0..self.running.len())
            .filter(|index| self.running[*index].as_ref().is_some_and(|it| votes(&it.0)))
            .collect()
    }

    pub fn disk(&self, index: usize) -> PathBuf {
        self.dir.path().join(format!("{index}-{}", self.replacements[index]))
    }

    /// The link by which a node reaches its disk until it is killed. Its blocking work outlives it, as the process lives on,
    /// and must not rename files under its successor.
    fn mount(&self, index: usize) -> PathBuf {
        self.dir.path().join(format!("mount-{index}-{}", self.starts[index]))
    }

    fn peer_port(&self, index: usize) -> u16 {
        self.ports[index].local_addr().unwrap().port()
    }

    pub fn address(&self, index: usize) -> String {
        format!("127.0.0.1:{}", self.peer_port(index) - 1)
    }

    pub async fn start(&mut self, nodes: impl IntoIterator<Item = usize>) {
        for index in nodes {
            self.start_unreachable(index).await;
            self.reopen_port(index);
        }
    }

    /// Starts a node that no other can call.
    pub async fn start_unreachable(&mut self, index: usize) {
        self.starts[index] += 1;
        fs::create_dir_all(self.disk(index)).unwrap();
        symlink(self.disk(index), self.mount(index)).unwrap();
        let config = Config {
            dir: self.mount(index),
            history: self.mount(index).join("history"),
            address: self.address(index),
            seeds: self.seeds.iter().map(|seed| self.address(*seed)).collect(),
            machine: self.machine.map_or(format!("machine-{index}"), String::from),
            zone: String::new(),
            workers: 1,
            room_bytes: None,
            read_file: Arc::new(|_, _| Box::pin(async { None })),
            gone_after: Duration::from_secs(3),
            holds: Arc::new(|_| true),
            unknown_chunks: Arc::new(|_| Ok(Vec::new())),
            mark_saved: Arc::new(|_| {}),
        };
        let network = Network::new(None);
        let node = Consensus::start(config, network.clone()).await.unwrap();
        self.running[index] = Some((node, tokio::spawn(async {}), network));
    }

    pub async fn kill(&mut self, nodes: impl IntoIterator<Item = usize>) {
        let killed = Vec::from_iter(nodes.into_iter().map(|it| (it, self.running[it].take().unwrap())));
        killed.iter().for_each(|(_, (_, server, _))| server.abort());
        for (index, (node, server, _)) in killed {
            server.await.ok();
            node.shutdown().await;
            fs::remove_file(self.mount(index)).unwrap();
        }
    }

    /// The node can still call the others, but they cannot call it.
    pub fn close_port(&self, index: usize) {
        self.running[index].as_ref().unwrap().1.abort();
    }

    pub fn reopen_port(&mut self, index: usize) {
        let listener = bind(self.peer_port(index)).listen(1024).unwrap();
        let (_, server, network) = self.running[index].as_mut().unwrap();
        *server = tokio::spawn(network.clone().serve(listener));
    }

    /// Has a node also take the calls to the address of a stopped one.
    pub fn answer_for(&self, index: usize, stopped: usize) {
        let listener = bind(self.peer_port(stopped)).listen(1024).unwrap();
        tokio::spawn(self.running[index].as_ref().unwrap().2.clone().serve(listener));
    }

    /// Moves the node's calls to another port. Returns a listener at the old one, and where to pass its connections on to.
    pub async fn intercept(&mut self, index: usize) -> (TcpListener, SocketAddr) {
        let (outer, inner) = (bind(self.peer_port(index)), bind(0).listen(1024).unwrap());
        let (address, (_, server, network)) =
            (inner.local_addr().unwrap(), self.running[index].as_mut().unwrap());
        let before = std::mem::replace(server, tokio::spawn(network.clone().serve(inner)));
        before.abort();
        before.await.ok();
        (outer.listen(1024).unwrap(), address)
    }

    /// Has every running node answer calls of this type with `reply`, and waits until there have been so many `calls`.
    pub async fn replace_handler<C: Call>(&self, reply: fn() -> BoxFuture<'static, C::Reply>, calls: u32) {
        let called = Arc::new(AtomicU32::new(0));
        for (.., network) in self.running.iter().flatten() {
            let called = called.clone();
            network.handle(move |_: C| {
                called.fetch_add(1, Relaxed);
                reply()
            });
        }
        eventually("the calls", || called.load(Relaxed) >= calls).await;
    }

    /// The node that leads, once one does. All must be running.
    pub async fn leader(&self) -> usize {
        let mut leader = None;
        eventually("a leader", || {
            leader = (0..self.running.len()).find(|it| self.node(*it).leadership().borrow().is_some());
            leader.is_some()
        })
        .await;
        leader.unwrap()
    }

    /// The follower with the highest number, which has a relay if any has.
    pub fn last_in_the_tree(&self) -> usize {
        let followers = (0..self.running.len()).filter(|it| self.node(*it).leadership().borrow().is_none());
        followers.max_by_key(|index| self.node(*index).holder().map(|holder| holder.node)).unwrap()
    }

    pub fn back_up(&self, index: usize) {
        copy_dir(&self.disk(index), &self.disk(index).with_extension("old"));
    }

    pub fn roll_back(&self, index: usize) {
        copy_dir(&self.disk(index).with_extension("old"), &self.disk(index));
    }

    /// Gives a stopped node a copy of that disk, in a new folder, where its last write cannot land.
    pub fn replace_disk(&mut self, index: usize, disk: &Path) {
        self.replacements[index] += 1;
        copy_dir(disk, &self.disk(index));
    }

    /// Gives a stopped node the disk that was last [backed up](Self::back_up).
    pub fn restore(&mut self, index: usize) {
        self.replace_disk(index, &self.disk(index).with_extension("old"));
    }

    pub fn knows_of_loss(&self, index: usize) -> bool {
        matches!(self.node(index).local().check_serving(), Err(Refusal::LostHistory { .. }))
    }

    /// Waits until the node says that it is waiting for this, and checks that it neither reads nor writes.
    pub async fn check_refuses(&self, index: usize, reason: &str) {
        let node = self.node(index);
        eventually(reason, || node.status().waiting_for.is_some_and(|it| it.contains(reason))).await;
        let (read, write) =
            tokio::join!(node.read(), node.propose(RunCommand::StartRun { rebuild: true, at_ms: 0 }.into()));
        assert!(matches!((read, write), (Err(Error::Unavailable(_)), Err(Error::Unavailable(_)))));
    }

    pub fn wipe(&self, index: usize) {
        fs::remove_dir_all(self.disk(index)).unwrap();
    }

    pub async fn ready(&self) {
        eventually("every node ready", || self.nodes().all(Consensus::is_ready)).await;
    }

    /// Saves an empty batch, trying until it is acknowledged.
    pub async fn save(&mut self, through: usize) {
        let (node, batch) = (self.node(through), format!("batch-{:04}", self.saved.len()));
        retry(async || {
            let job = node.open(Purpose::Write).await?;
            let (batch, content_hash) = (batch.clone(), [0; 32]);
            let upload = tessera_catalog::Upload { content_hash, ..Default::default() }.into();
            let saved = node.propose(InputCommand::SaveBatch { job: job.id(), batch, upload }.into()).await;
            // With too few machines up, no client is told that it is saved. Once they all have it, it must not be lost even so.
            let catalog = node.local();
            let up = catalog.machines_up(catalog.members.nodes().keys().copied());
            match saved {
                Err(Error::Unavailable(why)) if why.contains(&format!("files of only {up} of")) => Ok(()),
                saved => saved.map(drop),
            }
        })
        .await;
        self.saved.push(batch);
    }

    /// Publishes a version of one empty partition, which lies with the voters.
    pub async fn publish(&self, through: usize) {
        let node = self.node(through);
        node.propose(RunCommand::StartRun { rebuild: true, at_ms: 0 }.into()).await.unwrap();
        let (term, run) = (node.local().runs.term(), node.local().runs.main().run.as_ref().unwrap().id);
        let placement = Placement { homes: vec![node.status().voters] };
        let start =
            RunCommand::StartAttempt { term, run, placement, keepers: None, afresh: true, at_ms: 0 }.into();
        let Ok(Outcome::Job(attempt)) = node.propose(start).await else { panic!("no attempt") };
        let checkpoint = Checkpoint { changesets_taken: 1, fixpoint: true, ..Checkpoint::default() };
        for command in [
            RunCommand::NextChangeset { term, attempt, changeset: 0 }.into(),
            RunCommand::Checkpoint { term, attempt, checkpoint }.into(),
            RunCommand::Publish { term, attempt, triples: 0, details: String::new(), at_ms: 0 }.into(),
        ] {
            node.propose(command).await.unwrap();
        }
    }

    /// The first answer of every running node shows everything that was acknowledged.
    pub async fn check_nothing_lost(&self) {
        for node in self.nodes() {
            let catalog = retry(async || node.read().await).await;
            assert_eq!(Vec::from_iter(catalog.inputs.batches().keys().cloned()), self.saved);
        }
    }

    /// Every running node refuses to answer, and says what it lacks.
    pub async fn check_waiting_for_voters(&self) {
        let waits = |node: &Consensus| node.status().waiting_for.is_some_and(|it| it.contains("override"));
        eventually("every node waiting for voters", || self.nodes().all(waits)).await;
        let reads = futures::future::join_all(self.nodes().map(Consensus::read)).await;
        assert!(reads.iter().all(|read| matches!(read, Err(Error::Unavailable(_)))));
    }
}

pub async fn retry<T>(request: impl AsyncFn() -> Result<T, Error>) -> T {
    let trying = async {
        loop {
            match request().await {
                Ok(answer) => return answer,
                Err(error) => assert!(error.retry_may_help(), "{error}"),
            }
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(Duration::from_secs(90), trying).await.expect("the cluster answers in the end")
}
