//! The connections to one peer, and when another is made. A late peer never gets more to do for being late.
//!
//! In each lane the small calls share one connection, and a large one has one to itself while it lasts. Calls that find none wait for
//! the few dials that are under way, and a dial goes on when its caller has left. While the peer is [behind](Health::Behind),
//! nothing is sent to it and nothing is dialled. See journal/late-peers.md.

use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use crate::dial::GREETING_TIME_MAX;
use crate::lanes::Lane;
use crate::link::{Health, Link, RECEIPT_TIME};
use crate::{Network, PeerError};

/// To one peer in one lane, for large calls.
const DIALS_MAX: usize = 4;
/// After this long the spare connections of a burst are closed.
const IDLE_TIME_MAX: Duration = Duration::from_secs(60);

/// All connections to one address: by lane, the shared one and those for large calls.
#[derive(Default)]
pub(crate) struct Peer([[Arc<Pool>; 2]; Lane::ALL.len()]);

#[derive(Default)]
struct Pool {
    state: Mutex<State>,
    changed: Arc<Notify>,
}

#[derive(Default)]
struct State {
    /// The oldest first. A [`Lease`] has the only other references.
    links: Vec<Arc<Link>>,
    dials: usize,
    callers_waiting: usize,
    last_failure: Option<FailedDial>,
}

struct FailedDial {
    began: Instant,
    ended: Instant,
    error: PeerError,
}

/// The use of a connection for one call.
pub(crate) struct Lease {
    link: Option<Arc<Link>>,
    pool: Arc<Pool>,
}

/// Counts in one of a pool's numbers until it is dropped.
struct Counted(Arc<Pool>, fn(&mut State) -> &mut usize);

impl Peer {
    /// Waits for a connection that takes a call now. A call that `is_alone` shares it with no other.
    pub async fn lease(
        &self,
        network: &Network,
        address: &str,
        lane: Lane,
        is_alone: bool,
    ) -> Result<Lease, PeerError> {
        let (pool, arrived) = (&self.0[lane as usize][usize::from(is_alone)], Instant::now());
        let mut waiting = None;
        loop {
            let changed = pool.changed.notified();
            let behind_max = network.stretched(lane.behind_max());
            if pool.drop_lost(behind_max) {
                self.probe();
            }
            let dial = {
                let mut state = pool.state.lock();
                let is_usable = |link: &&Arc<Link>| match link.health(behind_max) {
                    Health::Sound if is_alone => Arc::strong_count(link) == 1 && link.is_drained(),
                    health => !is_alone && matches!(health, Health::Sound | Health::Asked),
                };
                if let Some(link) = state.links.iter().find(is_usable) {
                    return Ok(Lease { link: Some(link.clone()), pool: pool.clone() });
                }
                // A dial that began earlier may have met a fault that is over.
                let is_patience_over = arrived.elapsed() >= network.stretched(GREETING_TIME_MAX);
                if let Some(FailedDial { began, ended, error }) = &state.last_failure
                    && arrived <= if is_patience_over { *ended } else { *began }
                {
                    return Err(error.duplicate());
                }
                waiting.get_or_insert_with(|| Counted::new(pool, &mut state, |it| &mut it.callers_waiting));
                let dials_max = if is_alone { DIALS_MAX.min(state.callers_waiting) } else { 1 };
                (state.dials < dials_max
                    && state.links.iter().all(|it| it.health(behind_max) == Health::Sound))
                .then(|| Counted::new(pool, &mut state, |it| &mut it.dials))
            };
            if let Some(dial) = dial {
                network.runtimes.of(lane).spawn(add_link(dial, network.clone(), address.to_owned(), lane));
            }
            _ = timeout(RECEIPT_TIME / 2, changed).await;
        }
    }

    /// When one connection to a peer has trouble, the others may be dead too.
    fn probe(&self) {
        for pool in self.0.as_flattened() {
            pool.state.lock().links.iter().for_each(|link| link.probe());
        }
    }

    /// Closes the spare connections that have long been unused. The first of each kind stays.
    pub fn close_unused(&self) {
        for pool in self.0.as_flattened() {
            let mut is_first = true;
            pool.take_out(|link| {
                !std::mem::take(&mut is_first)
                    && Arc::strong_count(link) == 1
                    && link.heard().elapsed() >= IDLE_TIME_MAX
            });
        }
    }
}

async fn add_link(dial: Counted, network: Network, address: String, lane: Lane) {
    let (pool, began) = (&dial.0, Instant::now());
    match network.dial(&address, lane).await {
        Ok(connection) => {
            let link = Link::new(connection, lane, network.throttle.clone(), pool.changed.clone());
            pool.state.lock().links.push(Arc::new(link));
        }
        Err(error) => {
            pool.state.lock().last_failure = Some(FailedDial { began, ended: Instant::now(), error })
        }
    }
    let changed = pool.changed.clone();
    drop(dial);
    changed.notify_waiters();
}

impl Pool {
    /// Returns whether there were any.
    fn drop_lost(&self, behind_max: Duration) -> bool {
        self.take_out(|link| link.health(behind_max) == Health::Lost)
    }

    /// Gives no more calls to those links, and returns whether there were any. Each closes when its calls have ended.
    fn take_out(&self, mut is_meant: impl FnMut(&Arc<Link>) -> bool) -> bool {
        let taken = Vec::from_iter(self.state.lock().links.extract_if(.., |link| is_meant(link)));
        !taken.is_empty()
    }
}

impl Lease {
    /// Has later calls take another connection.
    pub fn retire(&self) {
        self.pool.take_out(|link| std::ptr::eq(&**link, &**self));
    }
}

impl Deref for Lease {
    type Target = Link;

    fn deref(&self) -> &Link {
        self.link.as_ref().expect("it is there until the lease is dropped")
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.link = None;
        self.pool.changed.notify_waiters();
    }
}

impl Counted {
    fn new(pool: &Arc<Pool>, state: &mut State, number: fn(&mut State) -> &mut usize) -> Self {
        *number(state) += 1;
        Self(pool.clone(), number)
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        *self.1(&mut self.0.state.lock()) -= 1;
    }
}

#[tokio::test(start_paused = true)]
async fn unused_connections_are_closed_but_for_one() {
    for (unused, used, expected) in [(9, 0, 1), (9, 3, 4), (0, 0, 0)] {
        let peer = Peer::default();
        let pool = &peer.0[0][1];
        let add = |_| {
            let connection: crate::wire::Connection = Box::new(tokio::io::duplex(1).0);
            let link = Link::new((connection, -1), Lane::Ordinary, Arc::default(), Arc::default());
            pool.state.lock().links.push(Arc::new(link));
        };
        (0..unused).for_each(add);
        tokio::time::advance(IDLE_TIME_MAX).await;
        (0..used).for_each(add);
        peer.close_unused();
        assert_eq!(pool.state.lock().links.len(), expected);
    }
}
