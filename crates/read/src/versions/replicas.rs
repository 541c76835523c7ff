//! Sends a read's requests to the nodes that hold their partitions, one call to each node.
//!
//! A node that fails is passed over at once. If one is slow, the request is hedged to another copy, and
//! the first reply counts.
//! Either is avoided for a while, so few reads pay for finding out. Of the others, the copy that owes this node the
//! fewest replies is asked, which takes work off a machine that is merely slower. A look-up fails if no copy of a partition
//! answers for some time. A heavier read waits its turn, and fails only if every copy keeps failing.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tessera_catalog::{Catalog, NodeId, Slot};
use tessera_consensus::addressee;
use tessera_failpoints::is_armed;
use tessera_query::{Error, Reply, Request, Shards};
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use super::ask::{Ask, Replies, Unanswered, call};
use super::cache::{CachedVersion, Routes, Versions};
use super::counts::KnownCounts;
use super::owner::answer_at_once;
use super::reader::in_words;
use crate::admission::{Weight, heavy_permits};

struct Timeouts {
    /// After this, a second copy is asked as well.
    slow: Duration,
    /// After this, the read fails. For a heavy one it begins only when there is no copy left to ask.
    limit: Duration,
    /// For each [`call`].
    call: Duration,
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
        let limit = Duration::from_secs(limit_s);
        let call = if weight >= Weight::Heavy { limit / 3 } else { limit };
        Self { slow: Duration::from_millis(slow_ms), limit, call }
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

/// The copies of a version, as one read asks them.
pub(crate) struct Replicas {
    pub versions: Arc<Versions>,
    pub version: Arc<CachedVersion>,
    /// The task that keeps the version from being dropped, if the read has one.
    pub hold: Mutex<Option<AbortOnDropHandle<()>>>,
    runtime: Handle,
    weight: Mutex<Weight>,
    /// Whether the read all but stops while an attempt is under way.
    pub yields_to_runs: AtomicBool,
    /// What the read has cost the owners so far, in the units of [`Reply::work`].
    pub work: AtomicUsize,
    pub cancelled: CancellationToken,
    /// When a query stops waiting for the owners, and its time limit.
    pub deadline: Mutex<Option<(Instant, Duration)>>,
}

/// The error of a query that has used up its time.
pub(crate) fn too_late(limit: Duration) -> Error {
    Error::OverLimit(format!(
        "the query took more than {limit:?}: make it more selective, or ask for longer with timeout=SECONDS"
    ))
}

/// One request on its way.
struct PendingRequest {
    sent: Arc<(usize, Request)>,
    reply: Option<Reply>,
    /// Under which the reply is to be [remembered](KnownCounts).
    key: Option<u128>,
    asked: Vec<NodeId>,
    /// How many of those have yet to answer.
    awaited: usize,
}

impl Shards for Replicas {
    fn changed_since(&self, other: u64) -> Option<Vec<usize>> {
        let catalog = self.versions.node.consensus.local();
        let [ours, theirs] = [self.version.number, other].map(|it| catalog.kept_closure(it));
        let (ours, theirs) = (&ours?.partitions, &theirs?.partitions);
        (ours.len() == theirs.len()).then(|| (0..ours.len()).filter(|&it| ours[it] != theirs[it]).collect())
    }

    fn ask(&self, requests: Vec<(usize, Request)>) -> Result<Vec<Reply>, Error> {
        // Other reads must wait for their owners' permits, or have their requests answered at a lower priority than their own.
        let may_answer = matches!(*self.weight.lock(), Weight::Light | Weight::Audit)
            && requests.len() <= LIGHT_REQUESTS_MAX
            && !(self.cancelled.is_cancelled()
                || self.yields_to_runs.load(Relaxed)
                || is_armed("owner-before-answer"));
        let replies =
            match may_answer.then(|| answer_at_once(&self.versions, &self.version, &requests)).flatten() {
                Some(replies) => replies,
                None => self.wait_for(requests)?,
            };
        self.work.fetch_add(replies.iter().map(|reply| REQUEST_WORK + reply.work()).sum(), Relaxed);
        Ok(replies)
    }
}

impl Replicas {
    fn wait_for(&self, requests: Vec<(usize, Request)>) -> Result<Vec<Reply>, Error> {
        let gather = async {
            if self.yields_to_runs.load(Relaxed) {
                let mut catalogs = self.versions.node.consensus.watch();
                drop(
                    timeout(YIELD_FOR, catalogs.wait_for(|catalog| catalog.attempt(Slot::Live).is_none()))
                        .await,
                );
            }
            let Some((deadline, limit)) = *self.deadline.lock() else { return self.gather(requests).await };
            timeout_at(deadline, self.gather(requests)).await.map_err(|_| too_late(limit))?
        };
        self.runtime.block_on(self.cancelled.run_until_cancelled(gather)).ok_or(Error::Cancelled)?
    }

    pub fn new(versions: Arc<Versions>, version: Arc<CachedVersion>) -> Self {
        let (weight, work, cancelled) = (Weight::Light.into(), 0.into(), versions.node.stopped.child_token());
        Self {
            versions,
            version,
            hold: Mutex::default(),
            runtime: Handle::current(),
            weight,
            yields_to_runs: false.into(),
            work,
            cancelled,
            deadline: Mutex::default(),
        }
    }

    pub fn is_heavy(&self) -> bool {
        *self.weight.lock() >= Weight::Heavy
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
        timeouts.slow = timeouts.slow.max(self.versions.pace.slow());
        let (catalog, counts) = (self.versions.node.consensus.local(), &self.versions.counts);
        let unsent = move |request| {
            let key = KnownCounts::key(&catalog, &self.version, &request, self.yields_to_runs.load(Relaxed));
            let reply = key.map_or_else(|| self.known_reply(&catalog, &request), |key| counts.get(key));
            let key = key.filter(|_| reply.is_none());
            PendingRequest { reply, key, sent: Arc::new(request), asked: Vec::new(), awaited: 0 }
        };
        let mut pending: Vec<PendingRequest> = requests.into_iter().map(unsent).collect();
        let (started, mut calls) = (Instant::now(), FuturesUnordered::new());
        let (mut overdue_at, mut awaited_max, mut tries) = (started + timeouts.slow, 0, 0);
        let (mut trouble, mut limit_begins) = (None, (weight < Weight::Heavy).then_some(started));
        while let Some(open) = pending.iter().find(|request| request.reply.is_none()) {
            let (routes, partition, version) = (self.routes()?, open.sent.0, self.version.number);
            let is_lost = || {
                routes
                    .catalog
                    .kept_closure(version)
                    .is_none_or(|it| routes.catalog.is_any_lost(&it.partitions[partition]))
            };
            let is_hopeless = (!matches!(weight, Weight::Heavy | Weight::Task) && tries == LOOK_UP_TRIES_MAX)
                || (tries > 0 && is_lost());
            let is_overdue = limit_begins.is_some_and(|it| it.elapsed() > timeouts.limit);
            let failure = |request: &PendingRequest| {
                let awaited = request.asked.last().filter(|_| request.awaited > 0);
                let late =
                    awaited.map(|server| format!("{}: no reply in time", routes.catalog.name(*server)));
                let why = late.or(trouble.clone()).unwrap_or("no node that is up holds it".to_owned());
                Error::Unavailable(format!(
                    "cannot read partition {} of {}: {why}",
                    request.sent.0,
                    in_words(version)
                ))
            };
            if is_hopeless || (is_overdue && weight < Weight::Heavy) {
                return Err(failure(open));
            }
            for ((server, _, is_hedge), positions) in self.assign(&routes, &mut pending, awaited_max) {
                let requests = positions.iter().map(|&position| pending[position].sent.clone()).collect();
                let ask = Ask { version: self.version.number, weight, is_hedge, requests };
                let to = addressee(&routes.catalog, server);
                let replies = call(self.versions.clone(), to, ask, timeouts.call);
                let token = self.versions.pending_calls.lock().entry(server).or_default().clone();
                let (versions, asked) = (self.versions.clone(), Instant::now());
                calls.push(async move {
                    let (_until_answered, replies) = (token, replies.await);
                    if weight == Weight::Light && replies.is_ok() {
                        versions.pace.note(asked.elapsed());
                    }
                    (server, positions, replies)
                });
            }
            if let Some(stranded) = pending.iter().find(|it| it.reply.is_none() && it.awaited == 0) {
                limit_begins.get_or_insert_with(Instant::now);
                if is_overdue {
                    return Err(failure(stranded));
                }
            }
            awaited_max = 0;
            if calls.is_empty() {
                sleep(RETRY_AFTER).await;
                pending.iter_mut().for_each(|request| request.asked.clear());
                tries += 1;
                continue;
            }
            tokio::select! {
                Some((server, positions, replies)) = calls.next() => {
                    if let Err(why) = deliver(&mut pending, server, &positions, replies) {
                        self.versions.avoid([server]);
                        trouble = Some(format!("{}: {why}", routes.catalog.name(server)));
                    }
                }
                () = sleep_until(overdue_at) => {
                    let open = pending.iter().filter(|request| request.reply.is_none());
                    self.versions.avoid(open.filter_map(|request| request.asked.first().copied()));
                    (overdue_at, awaited_max) = (Instant::now() + timeouts.slow * 4, usize::MAX);
                    pending.iter_mut().filter(|request| request.awaited == 0).for_each(|request| request.asked.clear());
                }
            }
        }
        // Until the loser of a hedge has answered, it counts as owing a reply.
        if weight == Weight::Light && !calls.is_empty() {
            self.runtime.spawn(calls.count());
        }
        for (key, reply) in pending.iter().filter_map(|request| request.key.zip(request.reply.as_ref())) {
            counts.insert(key, reply);
        }
        Ok(pending.into_iter().filter_map(|request| request.reply).collect())
    }

    /// An edit leaves most partitions with the same segments. Nobody need compare those, or ask what the version's batches did there.
    fn known_reply(&self, catalog: &Catalog, (partition, request): &(usize, Request)) -> Option<Reply> {
        if let Request::Effect(_) = request {
            let segments = |version| catalog.runs.main().closures.get(&version)?.partitions.get(*partition);
            let is_unchanged = segments(self.version.number)? == segments(self.version.number - 1)?;
            return is_unchanged.then(|| Reply::Effect(Default::default()));
        }
        let (other, reply) = request.compared()?;
        let segments = |version| catalog.kept_closure(version)?.partitions.get(*partition);
        (segments(self.version.number)? == segments(other)?).then_some(reply)
    }

    /// Picks one more server for each open request that awaits no more than `awaited_max` replies. Returns the requests of
    /// each call, and whether that is a hedge. Long ones are dealt out to as many calls as a server has threads for, and this node is not preferred for them.
    fn assign(
        &self,
        routes: &Routes,
        pending: &mut [PendingRequest],
        awaited_max: usize,
    ) -> BTreeMap<(NodeId, usize, bool), Vec<usize>> {
        let (mut assigned, mut dealt) = (BTreeMap::<_, Vec<usize>>::new(), HashMap::<NodeId, usize>::new());
        let (me, now) = (self.versions.node.consensus.holder().map(|holder| holder.node), Instant::now());
        let avoided = self.versions.avoided.lock().clone();
        // A slow node gains nothing by asking others for what it has.
        let mut slow = self.versions.node.consensus.slow_nodes();
        slow.retain(|node| Some(*node) != me);
        let is_avoided =
            |server| slow.contains(&server) || avoided.get(&server).is_some_and(|&until| until > now);
        let awaited = |(&server, token): (&NodeId, &Arc<()>)| (server, Arc::strong_count(token) - 1);
        let awaited: HashMap<_, _> = self.versions.pending_calls.lock().iter().map(awaited).collect();
        let nearness = |server| (Some(server) != me, awaited.get(&server).copied().unwrap_or(0));
        for (position, request) in pending.iter_mut().enumerate() {
            if request.reply.is_none() && request.awaited <= awaited_max {
                let is_long = request.sent.1.is_long();
                let rank = |&server: &NodeId| (is_avoided(server), (!is_long).then(|| nearness(server)));
                let servers = routes.servers(self.version.number, request.sent.0).iter().copied();
                if let Some(server) =
                    servers.filter(|server| !request.asked.contains(server)).min_by_key(rank)
                {
                    request.asked.push(server);
                    request.awaited += 1;
                    let dealt = dealt.entry(server).or_default();
                    *dealt += usize::from(is_long);
                    let threads =
                        heavy_permits(routes.catalog.members.nodes()[&server].profile.workers as usize);
                    assigned
                        .entry((server, *dealt % threads, request.awaited > 1))
                        .or_default()
                        .push(position);
                }
            }
        }
        assigned
    }

    pub fn routes(&self) -> Result<Arc<Routes>, Error> {
        let (catalog, number) = (self.versions.node.consensus.local(), self.version.number);
        let dropped =
            || Error::Unavailable(format!("{} was dropped while it was being read", in_words(number)));
        let partitions = catalog.closure(number).ok_or_else(dropped)?.partitions.len();
        let mut routes = self.version.routes.lock();
        if routes.catalog.revision < catalog.revision {
            *routes = Arc::new(Routes::new(catalog, partitions));
        }
        Ok(routes.clone())
    }
}

impl Versions {
    pub(crate) fn avoid(&self, servers: impl IntoIterator<Item = NodeId>) {
        let until = Instant::now() + AVOID_FOR;
        self.avoided.lock().extend(servers.into_iter().map(|server| (server, until)));
    }

    /// One of the nodes that are up, and neither slow nor avoided.
    pub(crate) fn any_quick_node(&self, catalog: &Catalog) -> Option<NodeId> {
        let (slow, now, avoided) = (self.node.consensus.slow_nodes(), Instant::now(), self.avoided.lock());
        let is_avoided = |node: &NodeId| slow.contains(node) || avoided.get(node).is_some_and(|it| *it > now);
        fastrand::choice(Vec::from_iter(catalog.usable_nodes().into_iter().filter(|it| !is_avoided(it))))
    }
}

/// Files the replies of one call. Fails if any is missing.
fn deliver(
    pending: &mut [PendingRequest],
    server: NodeId,
    positions: &[usize],
    replies: Result<Replies, Unanswered>,
) -> Result<(), String> {
    positions.iter().for_each(|&position| pending[position].awaited -= 1);
    let replies = match replies {
        Ok(replies) => replies,
        Err(Unanswered::Failed(why)) => return Err(why),
        Err(Unanswered::Busy) => {
            positions.iter().for_each(|&position| pending[position].asked.retain(|it| *it != server));
            return Ok(());
        }
    };
    let mut outcome = Ok(());
    for (&position, reply) in positions.iter().zip(replies) {
        match reply {
            Ok(reply) => pending[position].reply = Some(reply),
            Err(why) => outcome = Err(why),
        }
    }
    outcome
}
