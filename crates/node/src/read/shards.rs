//! Sends a read's requests to the nodes that hold their partitions, one call to each node.
//!
//! A node that fails is passed over at once. One that is slow gets a competitor, and the first reply counts.
//! Either is avoided for a while, so few reads pay for finding out. Of the others, the copy that owes this node the
//! fewest replies is asked, which takes work off a machine that is merely slower. Only if no copy of a partition
//! answers for some time does the read fail.

use std::{
    collections::{BTreeMap, HashMap},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tessera_catalog::{Catalog, NodeId};
use tessera_query::{Error, Reply, Request, Shards};
use tessera_store::Span;
use tokio::{
    runtime::Handle,
    time::{Instant, sleep, sleep_until, timeout},
};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use super::{
    Version,
    admission::heavy_turns,
    owner::{self, Ask, Replies, Weight},
};
use crate::Node;

struct Timeouts {
    /// After this, a second copy is asked as well.
    slow: Duration,
    /// After this, the read fails.
    limit: Duration,
}

impl Timeouts {
    /// A client can retry a look-up at no cost, but would lose much by restarting an export.
    fn with(weight: Weight) -> Self {
        let (slow_ms, limit_s) = match weight {
            Weight::Light => (20, 10),
            Weight::Wide => (250, 10),
            Weight::Heavy | Weight::Task => (1000, 30),
            Weight::Audit => (10_000, 120),
        };
        Self { slow: Duration::from_millis(slow_ms), limit: Duration::from_secs(limit_s) }
    }
}

/// More requests than this at once are [`Weight::Wide`].
const LIGHT_REQUESTS_MAX: usize = 32;
const LONG_IS_SLOW_AFTER: Duration = Duration::from_secs(3);
const AVOID_FOR: Duration = Duration::from_secs(1);
const RETRY_AFTER: Duration = Duration::from_millis(100);
/// How often a look-up goes through all copies of a partition that refuse it, before it gives up early.
const LOOK_UP_TRIES_MAX: usize = 10;
/// How long each step of a read that yields to runs waits for one to end. So it ends even if they never do.
const YIELD_FOR: Duration = Duration::from_secs(2);

/// What any request costs, in the units of [`Reply::work`].
const REQUEST_WORK: usize = 100;

/// The nodes that have lately failed or been slow, and until when to avoid them.
#[derive(Default)]
pub(super) struct Suspects(Mutex<HashMap<NodeId, Instant>>);

/// For each node, a token of which every call to it holds a clone.
#[derive(Default)]
pub(super) struct PendingCalls(Mutex<HashMap<NodeId, Arc<()>>>);

impl PendingCalls {
    fn note(&self, server: NodeId) -> Arc<()> {
        self.0.lock().entry(server).or_default().clone()
    }

    fn replies(&self) -> HashMap<NodeId, usize> {
        self.0.lock().iter().map(|(&server, token)| (server, Arc::strong_count(token) - 1)).collect()
    }
}

/// Which nodes serve each partition, by one state of the catalog.
#[derive(Default)]
pub(super) struct Routes {
    pub catalog: Arc<Catalog>,
    servers: Vec<OnceLock<Vec<NodeId>>>,
}

/// The way from one read to the copies of its version.
pub(super) struct Replicas {
    pub node: Arc<Node>,
    pub version: Arc<Version>,
    /// The task that keeps the version from being dropped, if the read has one.
    pub hold: Mutex<Option<AbortOnDropHandle<()>>>,
    runtime: Handle,
    weight: Mutex<Weight>,
    /// Whether the read all but stops while an attempt is under way.
    pub yields_to_runs: AtomicBool,
    /// What the read has cost the owners so far, in the units of [`Reply::work`].
    pub work: AtomicUsize,
    pub cancelled: CancellationToken,
}

/// One request on its way.
struct Task {
    request: Arc<(usize, Request)>,
    reply: Option<Reply>,
    asked: Vec<NodeId>,
    /// How many of those have yet to answer.
    awaited: usize,
}

impl Shards for Replicas {
    fn ask(&self, requests: Vec<(usize, Request)>) -> Result<Vec<Reply>, Error> {
        let gather = async {
            if self.yields_to_runs.load(Relaxed) {
                let mut catalogs = self.node.consensus.watch();
                drop(timeout(YIELD_FOR, catalogs.wait_for(|catalog| catalog.attempt().is_none())).await);
            }
            self.gather(requests).await
        };
        let replies =
            self.runtime.block_on(self.cancelled.run_until_cancelled(gather)).ok_or(Error::Cancelled)??;
        self.work.fetch_add(replies.iter().map(|reply| REQUEST_WORK + reply.work()).sum(), Relaxed);
        Ok(replies)
    }
}

impl Replicas {
    pub fn new(node: Arc<Node>, version: Arc<Version>) -> Self {
        let (weight, work, cancelled) = (Weight::Light.into(), 0.into(), node.stopped.child_token());
        Self {
            node,
            version,
            hold: Mutex::default(),
            runtime: Handle::current(),
            weight,
            yields_to_runs: false.into(),
            work,
            cancelled,
        }
    }

    /// The least weight of its requests from now on.
    pub fn weigh(&self, weight: Weight) {
        let mut least = self.weight.lock();
        *least = weight.max(*least);
    }

    async fn gather(&self, requests: Vec<(usize, Request)>) -> Result<Vec<Reply>, Error> {
        let are_long = requests.iter().any(|(_, request)| request.is_long());
        let by_kind = match requests.len() {
            _ if are_long => Weight::Heavy,
            ..=LIGHT_REQUESTS_MAX => Weight::Light,
            _ => Weight::Wide,
        };
        let weight = by_kind.max(*self.weight.lock());
        let mut timeouts = Timeouts::with(weight);
        if are_long {
            timeouts.slow = timeouts.slow.max(LONG_IS_SLOW_AFTER);
        }
        let task = |request| Task {
            reply: self.known_reply(&request),
            request: Arc::new(request),
            asked: Vec::new(),
            awaited: 0,
        };
        let mut tasks: Vec<Task> = requests.into_iter().map(task).collect();
        let (started, mut calls) = (Instant::now(), FuturesUnordered::new());
        let (mut overdue_at, mut awaited_max, mut tries) = (started + timeouts.slow, 0, 0);
        let mut trouble = "no node that is up holds it".to_owned();
        while let Some(open) = tasks.iter().find(|task| task.reply.is_none()) {
            let (routes, partition, version) = (self.routes()?, open.request.0, self.version.number);
            let is_lost =
                || routes.catalog.is_any_lost(&routes.catalog.closures[&version].partitions[partition]);
            let is_hopeless = (!matches!(weight, Weight::Heavy | Weight::Task) && tries == LOOK_UP_TRIES_MAX)
                || (tries > 0 && is_lost());
            if started.elapsed() > timeouts.limit || is_hopeless {
                return Err(Error::Unavailable(format!(
                    "cannot read partition {partition} of version {version}: {trouble}"
                )));
            }
            for ((server, _), positions) in self.assign(&routes, &mut tasks, awaited_max) {
                let requests = positions.iter().map(|&position| tasks[position].request.clone()).collect();
                let ask = Ask { version: self.version.number, weight, requests };
                let address = routes.catalog.nodes[&server].profile.address.clone();
                let replies = call(self.node.clone(), address, ask, timeouts.limit);
                let pending = self.node.reads.pending_calls.note(server);
                calls.push(async move {
                    let _until_answered = pending;
                    (server, positions, replies.await)
                });
            }
            awaited_max = 0;
            if calls.is_empty() {
                sleep(RETRY_AFTER).await;
                tasks.iter_mut().for_each(|task| task.asked.clear());
                tries += 1;
                continue;
            }
            tokio::select! {
                Some((server, positions, replies)) = calls.next() => {
                    if let Err(why) = deliver(&mut tasks, &positions, replies) {
                        self.suspect([server]);
                        trouble = format!("{}: {why}", routes.catalog.name(server));
                    }
                }
                () = sleep_until(overdue_at) => {
                    let open = tasks.iter().filter(|task| task.reply.is_none());
                    self.suspect(open.filter_map(|task| task.asked.first().copied()));
                    (overdue_at, awaited_max) = (Instant::now() + timeouts.slow * 4, usize::MAX);
                    tasks.iter_mut().filter(|task| task.awaited == 0).for_each(|task| task.asked.clear());
                }
            }
        }
        // A call that is dropped takes its connection with it, and the next read would have to dial.
        if weight == Weight::Light && !calls.is_empty() {
            self.runtime.spawn(calls.count());
        }
        Ok(tasks.into_iter().filter_map(|task| task.reply).collect())
    }

    /// An edit leaves most partitions with the same segments, and then nobody need compare them.
    fn known_reply(&self, (partition, request): &(usize, Request)) -> Option<Reply> {
        let &Request::Compare(other, span) = request else { return None };
        let catalog = self.node.consensus.local();
        let segments = |version| catalog.closures.get(&version)?.partitions.get(*partition);
        (segments(self.version.number)? == segments(other)?)
            .then(|| Reply::Scan(Vec::new(), Span { start: span.end, ..span }))
    }

    /// Picks one more server for each open task that awaits no more than `awaited_max` replies. Returns the tasks of
    /// each call. Long ones are dealt out to as many calls as a server has threads for, and this node is not preferred for them.
    fn assign(
        &self,
        routes: &Routes,
        tasks: &mut [Task],
        awaited_max: usize,
    ) -> BTreeMap<(NodeId, usize), Vec<usize>> {
        let (mut assigned, mut dealt) = (BTreeMap::<_, Vec<usize>>::new(), HashMap::<NodeId, usize>::new());
        let (me, now) = (self.node.consensus.holder().map(|holder| holder.node), Instant::now());
        let suspects = self.node.reads.suspects.0.lock().clone();
        // A slow node gains nothing by asking others for what it has.
        let mut slow = self.node.consensus.slow_nodes();
        slow.retain(|node| Some(*node) != me);
        let is_avoided =
            |server| slow.contains(&server) || suspects.get(&server).is_some_and(|&until| until > now);
        let pending_calls = self.node.reads.pending_calls.replies();
        let nearness = |server| (Some(server) != me, pending_calls.get(&server).copied().unwrap_or(0));
        for (position, task) in tasks.iter_mut().enumerate() {
            if task.reply.is_none() && task.awaited <= awaited_max {
                let is_long = task.request.1.is_long();
                let rank = |&server: &NodeId| (is_avoided(server), (!is_long).then(|| nearness(server)));
                let servers = routes.servers(self.version.number, task.request.0).iter().copied();
                if let Some(server) = servers.filter(|server| !task.asked.contains(server)).min_by_key(rank) {
                    task.asked.push(server);
                    task.awaited += 1;
                    let dealt = dealt.entry(server).or_default();
                    *dealt += usize::from(is_long);
                    let threads = heavy_turns(routes.catalog.nodes[&server].profile.workers as usize);
                    assigned.entry((server, *dealt % threads)).or_default().push(position);
                }
            }
        }
        assigned
    }

    fn suspect(&self, servers: impl IntoIterator<Item = NodeId>) {
        let until = Instant::now() + AVOID_FOR;
        self.node.reads.suspects.0.lock().extend(servers.into_iter().map(|server| (server, until)));
    }

    pub fn routes(&self) -> Result<Arc<Routes>, Error> {
        let (catalog, number) = (self.node.consensus.local(), self.version.number);
        let dropped = || Error::Unavailable(format!("version {number} was dropped while it was being read"));
        let partitions = catalog.closure(number).ok_or_else(dropped)?.partitions.len();
        let mut routes = self.version.routes.lock();
        if routes.catalog.revision < catalog.revision {
            *routes = Arc::new(Routes { catalog, servers: vec![OnceLock::new(); partitions] });
        }
        Ok(routes.clone())
    }
}

impl Routes {
    /// None in version 0.
    pub fn partitions(&self) -> usize {
        self.servers.len()
    }

    pub fn servers(&self, version: u64, partition: usize) -> &[NodeId] {
        self.servers[partition]
            .get_or_init(|| self.catalog.servers(&self.catalog.closures[&version], partition as u32))
    }
}

async fn call(node: Arc<Node>, address: String, ask: Ask, time_limit: Duration) -> Result<Replies, String> {
    if address == node.config.advertise {
        return owner::answer(node, ask, |replies| replies).await;
    }
    let encoded =
        node.network.call(&address, &ask, time_limit).await.map_err(|error| error.to_string())??;
    postcard::from_bytes(&encoded).map_err(|error| error.to_string())
}

/// Files the replies of one call. Fails if any is missing.
fn deliver(tasks: &mut [Task], positions: &[usize], replies: Result<Replies, String>) -> Result<(), String> {
    positions.iter().for_each(|&position| tasks[position].awaited -= 1);
    let mut outcome = Ok(());
    for (&position, reply) in positions.iter().zip(replies?) {
        match reply {
            Ok(reply) => tasks[position].reply = Some(reply),
            Err(why) => outcome = Err(why),
        }
    }
    outcome
}
