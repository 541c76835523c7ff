//! Sends a read's requests to the nodes that hold their partitions, one call to each node.
//!
//! A node that fails is passed over at once. One that is slow gets a competitor, and the first reply counts.
//! Either is avoided for a while, so few reads pay for finding out. Only if no copy of a partition answers for
//! some time does the read fail.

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
use tessera_peer::Call;
use tessera_query::{Error, Reply, Request, Shards};
use tokio::{
    runtime::Handle,
    time::{Instant, sleep, sleep_until},
};
use tokio_util::sync::CancellationToken;

use super::{
    Version,
    owner::{self, Ask},
};
use crate::Node;

struct Patience {
    /// After this, a second copy is asked as well.
    slow: Duration,
    /// After this, the read fails.
    limit: Duration,
}

/// A client can retry a look-up at no cost, but would lose much by restarting an export.
const FOR_LOOK_UPS: Patience = Patience { slow: Duration::from_millis(40), limit: Duration::from_secs(10) };
const FOR_HEAVY_READS: Patience = Patience { slow: Duration::from_secs(1), limit: Duration::from_secs(30) };
const AVOID_FOR: Duration = Duration::from_secs(1);
const RETRY_AFTER: Duration = Duration::from_millis(100);
/// How often a look-up goes through all copies of a partition that refuse it, before it gives up early.
const LOOK_UP_TRIES_MAX: usize = 10;

/// What any request costs, in the units of [`Reply::work`].
const REQUEST_WORK: usize = 100;

/// The nodes that have lately failed or been slow, and until when to avoid them.
#[derive(Default)]
pub(super) struct Suspects(Mutex<HashMap<NodeId, Instant>>);

/// Which nodes serve each partition, by one state of the catalog.
#[derive(Default)]
pub(super) struct Routes {
    catalog: Arc<Catalog>,
    servers: Vec<OnceLock<Vec<NodeId>>>,
}

/// The way from one read to the copies of its version.
pub(super) struct Replicas {
    node: Arc<Node>,
    version: Arc<Version>,
    runtime: Handle,
    heavy: AtomicBool,
    /// What the read has cost the owners so far, in the units of [`Reply::work`].
    pub work: AtomicUsize,
    pub cancelled: CancellationToken,
}

/// One request on its way.
struct Errand {
    request: Arc<(usize, Request)>,
    reply: Option<Reply>,
    asked: Vec<NodeId>,
    /// How many of those have yet to answer.
    awaited: usize,
}

impl Shards for Replicas {
    fn ask(&self, requests: Vec<(usize, Request)>) -> Result<Vec<Reply>, Error> {
        let gathered = self.runtime.block_on(self.cancelled.run_until_cancelled(self.gather(requests)));
        let replies = gathered.ok_or(Error::Cancelled)??;
        self.work.fetch_add(replies.iter().map(|reply| REQUEST_WORK + reply.work()).sum(), Relaxed);
        Ok(replies)
    }
}

impl Replicas {
    pub fn new(node: Arc<Node>, version: Arc<Version>) -> Self {
        let (heavy, work, cancelled) = (false.into(), 0.into(), node.stopped.child_token());
        Self { node, version, runtime: Handle::current(), heavy, work, cancelled }
    }

    pub fn mark_heavy(&self) {
        self.heavy.store(true, Relaxed);
    }

    async fn gather(&self, requests: Vec<(usize, Request)>) -> Result<Vec<Reply>, Error> {
        let heavy = self.heavy.load(Relaxed);
        let patience = if heavy { FOR_HEAVY_READS } else { FOR_LOOK_UPS };
        let errand =
            |request| Errand { request: Arc::new(request), reply: None, asked: Vec::new(), awaited: 0 };
        let mut errands: Vec<Errand> = requests.into_iter().map(errand).collect();
        let (started, mut calls) = (Instant::now(), FuturesUnordered::new());
        let (mut overdue_at, mut awaited_max, mut tries) = (started + patience.slow, 0, 0);
        let mut trouble = "no node that is up holds it".to_owned();
        while let Some(open) = errands.iter().find(|errand| errand.reply.is_none()) {
            if started.elapsed() > patience.limit || (!heavy && tries == LOOK_UP_TRIES_MAX) {
                let (partition, version) = (open.request.0, self.version.number);
                return Err(Error::Unavailable(format!(
                    "cannot read partition {partition} of version {version}: {trouble}"
                )));
            }
            let routes = self.routes()?;
            for (server, positions) in self.assign(&routes, &mut errands, awaited_max) {
                let requests = positions.iter().map(|&position| errands[position].request.clone()).collect();
                let ask = Ask { version: self.version.number, heavy, requests };
                let address = routes.catalog.nodes[&server].profile.address.clone();
                calls
                    .push(async move { (server, positions, self.call(&address, ask, patience.limit).await) });
            }
            awaited_max = 0;
            if calls.is_empty() {
                sleep(RETRY_AFTER).await;
                errands.iter_mut().for_each(|errand| errand.asked.clear());
                tries += 1;
                continue;
            }
            tokio::select! {
                Some((server, positions, replies)) = calls.next() => {
                    if let Err(why) = deliver(&mut errands, &positions, replies) {
                        self.suspect([server]);
                        trouble = format!("node {server}: {why}");
                    }
                }
                () = sleep_until(overdue_at) => {
                    let open = errands.iter().filter(|errand| errand.reply.is_none());
                    self.suspect(open.filter_map(|errand| errand.asked.first().copied()));
                    (overdue_at, awaited_max) = (Instant::now() + patience.slow * 4, usize::MAX);
                    errands.iter_mut().filter(|errand| errand.awaited == 0).for_each(|errand| errand.asked.clear());
                }
            }
        }
        Ok(errands.into_iter().filter_map(|errand| errand.reply).collect())
    }

    /// Picks one more server for each open errand that awaits no more than `awaited_max` replies.
    fn assign(
        &self,
        routes: &Routes,
        errands: &mut [Errand],
        awaited_max: usize,
    ) -> BTreeMap<NodeId, Vec<usize>> {
        let mut assigned = BTreeMap::<NodeId, Vec<usize>>::new();
        let (me, now) = (self.node.consensus.holder().map(|holder| holder.node), Instant::now());
        let suspects = self.node.reads.suspects.0.lock().clone();
        // A slow node gains nothing by asking others for what it has.
        let mut slow = self.node.consensus.slow_nodes();
        slow.retain(|node| Some(*node) != me);
        let is_avoided =
            |server| slow.contains(&server) || suspects.get(&server).is_some_and(|&until| until > now);
        let rank = |&server: &NodeId| (is_avoided(server), Some(server) != me);
        for (position, errand) in errands.iter_mut().enumerate() {
            if errand.reply.is_none() && errand.awaited <= awaited_max {
                let servers = routes.servers(self.version.number, errand.request.0).iter().copied();
                if let Some(server) = servers.filter(|server| !errand.asked.contains(server)).min_by_key(rank)
                {
                    errand.asked.push(server);
                    errand.awaited += 1;
                    assigned.entry(server).or_default().push(position);
                }
            }
        }
        assigned
    }

    async fn call(&self, address: &str, ask: Ask, time_limit: Duration) -> <Ask as Call>::Reply {
        if address == self.node.config.advertise {
            return owner::answer(self.node.clone(), ask).await;
        }
        self.node.network.call(address, &ask, time_limit).await.map_err(|error| error.to_string())?
    }

    fn suspect(&self, servers: impl IntoIterator<Item = NodeId>) {
        let until = Instant::now() + AVOID_FOR;
        self.node.reads.suspects.0.lock().extend(servers.into_iter().map(|server| (server, until)));
    }

    fn routes(&self) -> Result<Arc<Routes>, Error> {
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
    fn servers(&self, version: u64, partition: usize) -> &[NodeId] {
        self.servers[partition]
            .get_or_init(|| self.catalog.servers(&self.catalog.closures[&version], partition as u32))
    }
}

/// Files the replies of one call. Fails if any is missing.
fn deliver(errands: &mut [Errand], positions: &[usize], replies: <Ask as Call>::Reply) -> Result<(), String> {
    positions.iter().for_each(|&position| errands[position].awaited -= 1);
    let mut outcome = Ok(());
    for (&position, reply) in positions.iter().zip(replies?) {
        match reply {
            Ok(reply) => errands[position].reply = Some(reply),
            Err(why) => outcome = Err(why),
        }
    }
    outcome
}
