//! Who follows the changes, and how far they have read, so that a purge can let them read a deletion before it erases that.
//!
//! No follower is registered. Each node notes its recent requests for changes, and a purge puts those of all nodes together.
//! A sender is a follower if it waits for changes, or nearly always asks again from where an answer left it. It is expected back only at the pace
//! that it has shown, so one that has stopped holds up no purge for long.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tessera_catalog::Holder;
use tessera_peer::{Call, Network};

use crate::Node;

/// A request is forgotten after this long, and no purge waits longer.
const PAUSE_MAX: Duration = Duration::from_secs(600);
/// What even the quickest follower is given to ask again.
const PAUSE_MIN: Duration = Duration::from_secs(5);
/// Beyond this, the busiest sender's oldest request is forgotten.
const REQUESTS_MAX: usize = 8192;
/// So many clients may poll by turns under one name. A sender that goes back further in its requests is looking around, and has not paused.
const TURNS_MAX: usize = 16;
/// Beside a tenth of the others, so many of a poller's requests may begin where no answer has left it.
const BEGINNINGS_MAX: usize = 4;
/// How long a client whose node has fallen silent may take to turn to another.
const FAILOVER_TIME: Duration = Duration::from_secs(30);
const CALL_TIME_MAX: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(500);

/// The requests for changes that one node has had lately.
#[derive(Default)]
pub struct Followers(Mutex<Noted>);

#[derive(Default)]
struct Noted {
    by_sender: HashMap<Sender, BTreeMap<u64, Request<Instant>>>,
    last_number: u64,
}

/// A name, and whether the requests wait for a later version. Several clients may share one.
type Sender = (String, bool);

/// Between nodes, its times are how long ago.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Request<Time> {
    since: u64,
    reached: u64,
    began: Time,
    ended: Option<Time>,
}

/// A request for changes that is being answered.
pub struct Following {
    followers: Arc<Followers>,
    sender: Sender,
    number: u64,
    reached: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct ListRequests;

impl Call for ListRequests {
    const NAME: &'static str = "followers.list_requests";
    type Reply = Vec<(Sender, Vec<Request<Duration>>)>;
}

impl Followers {
    pub(crate) fn start(network: &Network) -> Arc<Self> {
        let followers = Arc::<Self>::default();
        let asked = followers.clone();
        network.handle(move |ListRequests| std::future::ready(asked.list()));
        followers
    }

    /// Notes a request for the changes `since` a version, which `waits` for a later one or not.
    pub fn note(self: &Arc<Self>, name: String, since: u64, waits: bool) -> Following {
        let (Noted { by_sender, last_number }, sender) = (&mut *self.0.lock(), (name, waits));
        by_sender.retain(|_, requests| requests.values().rev().any(is_recent));
        if by_sender.values().map(BTreeMap::len).sum::<usize>() >= REQUESTS_MAX {
            by_sender.values_mut().max_by_key(|it| it.len()).and_then(BTreeMap::pop_first);
        }
        *last_number += 1;
        let request = Request { since, reached: since, began: Instant::now(), ended: None };
        by_sender.entry(sender.clone()).or_default().insert(*last_number, request);
        Following { followers: self.clone(), sender, number: *last_number, reached: Some(since) }
    }

    fn list(&self) -> <ListRequests as Call>::Reply {
        let (noted, now) = (self.0.lock(), Instant::now());
        let aged = |&Request { since, reached, began, ended }: &Request<Instant>| Request {
            since,
            reached,
            began: now - began,
            ended: ended.map(|at| now - at),
        };
        let senders = noted.by_sender.iter();
        senders
            .map(|(sender, all)| {
                (sender.clone(), all.values().filter(|it| is_recent(it)).map(aged).collect())
            })
            .collect()
    }
}

fn is_recent(request: &Request<Instant>) -> bool {
    request.ended.is_none_or(|at| at.elapsed() < PAUSE_MAX)
}

impl Following {
    /// The client has been sent all changes up to `version`.
    pub fn reach(mut self, version: u64) {
        self.reached = Some(version);
    }

    /// The client cannot go on from where it is.
    pub fn forget(mut self) {
        self.reached = None;
    }
}

impl Drop for Following {
    fn drop(&mut self) {
        if let Some(requests) = self.followers.0.lock().by_sender.get_mut(&self.sender)
            && let Some((request, reached)) = requests.remove(&self.number).zip(self.reached)
        {
            requests.insert(self.number, Request { reached, ended: Some(Instant::now()), ..request });
        }
    }
}

/// `None` unless the sender of these `requests` follows. Otherwise the oldest version from which it is expected to go on, or `u64::MAX`.
fn expected_from(waits: bool, mut requests: Vec<Request<Duration>>) -> Option<u64> {
    requests.sort_by_key(|it| std::cmp::Reverse(it.began));
    // For each version, how many clients were left there, how long ago the last, and by which request.
    let mut left_at = BTreeMap::<u64, (u32, Duration, usize)>::new();
    let (mut returns, mut longest_pause) = (0, Duration::ZERO);
    for (turn, &Request { since, reached, began, ended }) in requests.iter().enumerate() {
        if let Some((clients @ 1.., age, left_by)) = left_at.get_mut(&since)
            && (waits || turn - *left_by <= TURNS_MAX)
        {
            (*clients, returns) = (*clients - 1, returns + 1);
            longest_pause = longest_pause.max(age.saturating_sub(began));
        }
        if let Some(ended) = ended {
            let (clients, age, left_by) = left_at.entry(reached).or_insert((0, ended, turn));
            (*clients, *age, *left_by) = (*clients + 1, ended.min(*age), turn);
        }
    }
    let patience = PAUSE_MIN + 2 * longest_pause;
    // Clients that poll by turns look like one, so their count proves nothing.
    let pausing =
        left_at.into_iter().filter(|(_, (clients, age, _))| (*clients > 0 || !waits) && *age < patience);
    let reading = requests.iter().filter(|it| it.ended.is_none()).map(|it| it.since);
    // Each client of a follower begins once, and seldom again.
    let goes_on = returns > 0 && requests.len() - returns <= BEGINNINGS_MAX + returns / 10;
    (waits || goes_on).then(|| pausing.map(|(version, _)| version).chain(reading).min().unwrap_or(u64::MAX))
}

/// What each process last answered, and when. A node that pauses or restarts does not take its followers with it.
#[derive(Default)]
struct Answers(HashMap<Option<Holder>, (Instant, <ListRequests as Call>::Reply)>);

impl Answers {
    /// Says whether every node that is up has answered.
    async fn renew(&mut self, node: &Node) -> bool {
        let catalog = node.consensus.local();
        let replies = catalog.nodes.keys().filter(|id| catalog.is_up(**id)).map(async |id| {
            let to = tessera_consensus::addressee(&catalog, *id);
            let reply = node.network.call(&to, &ListRequests, CALL_TIME_MAX).await.ok()?;
            Some((catalog.holder(*id), (Instant::now(), reply)))
        });
        let replies = join_all(replies).await;
        let is_whole = replies.iter().all(Option::is_some);
        self.0.extend(replies.into_iter().flatten());
        is_whole
    }

    /// The least of [`expected_from`] over all senders.
    fn oldest_expected(&self) -> Option<u64> {
        let mut by_sender = HashMap::<_, Vec<_>>::new();
        for (at, reply) in self.0.values() {
            let age = at.elapsed();
            let aged = |it: &Request<Duration>| Request {
                began: it.began.saturating_add(age),
                ended: it.ended.map(|ago| ago.saturating_add(age)).or(age.checked_sub(FAILOVER_TIME)),
                ..*it
            };
            for (sender, requests) in reply {
                by_sender.entry(sender).or_default().extend(requests.iter().map(aged));
            }
        }
        by_sender.into_iter().filter_map(|((_, waits), requests)| expected_from(*waits, requests)).min()
    }
}

impl Node {
    /// Whether a node that is up has lately had a follower, or does not say.
    pub async fn is_followed(&self) -> bool {
        let mut answers = Answers::default();
        !answers.renew(self).await || answers.oldest_expected().is_some()
    }

    /// Waits until the followers have read `version`, or are overdue.
    pub async fn wait_for_followers(&self, version: u64) {
        let (started, mut answers, mut has_said_so) = (Instant::now(), Answers::default(), false);
        while !answers.renew(self).await || answers.oldest_expected().is_some_and(|oldest| oldest < version) {
            if started.elapsed() > PAUSE_MAX {
                return tracing::warn!(version, "the purge goes on, although a follower is still behind");
            } else if !std::mem::replace(&mut has_said_so, true) {
                tracing::info!(version, "the purge waits for followers to read the latest version");
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }
}

#[test]
fn a_follower_is_expected_back_at_the_pace_that_it_has_shown() {
    const NOT_EXPECTED: Option<u64> = Some(u64::MAX);
    // (case, whether it waits, its requests as [since, reached, seconds ago], from where it is expected)
    let looking_around = [&[[0, 1, 91], [1, 2, 20]][..], &[[0, 2, 19]; BEGINNINGS_MAX]].concat();
    let looking_back = [&[[0, 1, 91], [0, 2, 20]][..], &[[2, 2, 20]; TURNS_MAX], &[[1, 2, 19]]].concat();
    let cases: [(_, _, &[[u64; 3]], _); 10] = [
        ("one that looks around", false, &looking_around, None),
        ("one that looks back once", false, &looking_back, NOT_EXPECTED),
        ("one question twice", false, &[[1, 2, 9], [1, 2, 1]], None),
        ("a poller", false, &[[1, 2, 70], [2, 2, 40]], Some(2)),
        ("a slow one", false, &[[1, 2, 590], [2, 2, 300]], Some(2)),
        ("one that has stopped", false, &[[1, 2, 100], [2, 2, 70]], NOT_EXPECTED),
        ("one beside which another may poll", false, &[[2, 2, 30], [2, 3, 1]], Some(2)),
        ("one that waits", true, &[[1, 2, 2], [2, 3, 1]], Some(3)),
        ("two, of which one is behind", true, &[[1, 2, 2], [1, 2, 2], [2, 3, 1]], Some(2)),
        ("one that was killed", true, &[[1, 2, 7], [2, 2, 7]], NOT_EXPECTED),
    ];
    for (case, waits, requests, expected) in cases {
        let requests = requests.iter().map(|&[since, reached, seconds]| {
            let began = Duration::from_secs(seconds);
            Request { since, reached, began, ended: Some(began) }
        });
        assert_eq!(expected_from(waits, requests.collect()), expected, "{case}");
    }
    assert_eq!(
        expected_from(true, vec![Request { since: 1, reached: 1, began: PAUSE_MAX, ended: None }]),
        Some(1)
    );
}
