//! Who follows the changes, and how far they have read, so that a purge can let them read a deletion before it erases that.
//!
//! No follower is registered. A node takes a client for one if it waits for changes, or asks again from where it was left.
//! It is expected back only at the pace that it has shown, so one that has stopped holds up no purge for long.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tessera_peer::{Call, Network};

use crate::Node;

/// A follower that has not asked for this long is forgotten, and no purge waits longer.
const PAUSE_MAX: Duration = Duration::from_secs(600);
/// What even the quickest follower is given to ask again.
const PAUSE_MIN: Duration = Duration::from_secs(5);
/// Each return earns a follower this much more, so that a person who has asked twice delays little.
const PAUSE_PER_RETURN: Duration = Duration::from_secs(60);
const PLACES_PER_SENDER_MAX: usize = 64;
const CALL_TIME_MAX: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(250);

/// What one node knows of followers.
#[derive(Default)]
pub struct Followers(Mutex<Known>);

#[derive(Default)]
struct Known {
    /// Those between two requests, by their senders.
    pausing: HashMap<String, Vec<Place>>,
    /// Those that are being answered.
    reading: Vec<Place>,
}

/// How far one client has read.
#[derive(Clone, Copy, PartialEq)]
struct Place {
    version: u64,
    answered_at: Instant,
    waits: bool,
    returns: u32,
    longest_pause: Duration,
    /// Several clients that poll with one token look like one. So the version that it had before counts until this time.
    shared: Option<(u64, Instant)>,
}

/// A request for changes that is being answered.
pub struct Following {
    followers: Arc<Followers>,
    sender: String,
    place: Place,
    reached: Option<u64>,
}

/// Whether the node has any follower, or with `before`, one that it expects to read on to that version.
#[derive(Serialize, Deserialize)]
struct HasFollowers {
    before: Option<u64>,
}

impl Call for HasFollowers {
    const NAME: &'static str = "read.has_followers";
    type Reply = bool;
}

impl Place {
    fn follows(&self) -> bool {
        self.waits || self.returns > 0
    }

    fn expected_until(&self) -> Instant {
        self.answered_at + PAUSE_MIN + (2 * self.longest_pause).min(PAUSE_PER_RETURN * self.returns)
    }
}

impl Followers {
    pub(crate) fn start(network: &Network) -> Arc<Self> {
        let followers = Arc::<Self>::default();
        let asked = followers.clone();
        network.handle(move |HasFollowers { before }| std::future::ready(asked.has(before, Instant::now())));
        followers
    }

    /// Notes a request for the changes `since` a version, which `waits` for a later one or not.
    pub fn note(self: &Arc<Self>, sender: String, since: u64, waits: bool) -> Following {
        let (mut known, now) = (self.0.lock(), Instant::now());
        known.pausing.retain(|_, places| {
            places.retain(|it| now < it.answered_at + PAUSE_MAX);
            !places.is_empty()
        });
        let earlier = known.pausing.get_mut(&sender).and_then(|places| {
            let fitting =
                places.iter().enumerate().filter(|(_, it)| it.version <= since && it.waits == waits);
            Some(places.remove(fitting.max_by_key(|(_, it)| it.version)?.0))
        });
        let place = Place {
            version: since,
            answered_at: now,
            waits,
            returns: earlier.map_or(0, |it| it.returns.saturating_add(1)),
            longest_pause: earlier.map_or(Duration::ZERO, |it| it.longest_pause.max(now - it.answered_at)),
            shared: earlier.and_then(|it| it.shared),
        };
        known.reading.push(place);
        Following { followers: self.clone(), sender, place, reached: Some(since) }
    }

    fn has(&self, before: Option<u64>, now: Instant) -> bool {
        let known = self.0.lock();
        let pausing = known.pausing.values().flatten().filter(|it| now < it.answered_at + PAUSE_MAX);
        let pausing = pausing.map(|it| (it, now < it.expected_until()));
        pausing.chain(known.reading.iter().map(|it| (it, true))).any(|(place, is_expected)| {
            let shared = place.shared.filter(|(_, until)| now < *until).map(|(version, _)| version);
            let oldest = shared.or(is_expected.then_some(place.version));
            place.follows() && before.is_none_or(|version| oldest.is_some_and(|it| it < version))
        })
    }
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
        let (mut known, before) = (self.followers.0.lock(), self.place);
        if let Some(position) = known.reading.iter().position(|it| *it == before) {
            known.reading.swap_remove(position);
        }
        let Some(version) = self.reached else { return };
        let has_left = !before.waits && before.follows() && version > before.version;
        let shared = has_left.then(|| (before.version, before.expected_until())).or(before.shared);
        let places = known.pausing.entry(std::mem::take(&mut self.sender)).or_default();
        places.push(Place { version, answered_at: Instant::now(), shared, ..before });
        places.drain(..places.len().saturating_sub(PLACES_PER_SENDER_MAX));
    }
}

impl Node {
    /// Whether any node that answers has lately had a follower.
    pub async fn is_followed(&self) -> bool {
        self.ask_all(&HasFollowers { before: None }).await
    }

    /// Waits until the followers have read `version`, or are overdue.
    pub async fn wait_for_followers(&self, version: u64) {
        let (question, started) = (HasFollowers { before: Some(version) }, Instant::now());
        let mut has_said_so = false;
        while self.ask_all(&question).await {
            if started.elapsed() > PAUSE_MAX {
                return tracing::warn!(version, "the purge goes on, although a follower is still behind");
            } else if !std::mem::replace(&mut has_said_so, true) {
                tracing::info!(version, "the purge waits for followers to read the latest version");
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    async fn ask_all(&self, question: &HasFollowers) -> bool {
        let catalog = self.consensus.local();
        let replies = catalog.nodes.keys().filter(|id| catalog.is_up(**id)).map(async |id| {
            let to = tessera_consensus::addressee(&catalog, *id);
            self.network.call(&to, question, CALL_TIME_MAX).await.unwrap_or(false)
        });
        join_all(replies).await.contains(&true)
    }
}

#[test]
fn only_a_follower_that_is_behind_and_not_overdue_is_waited_for() {
    let followers = Arc::<Followers>::default();
    let (start, ask) = (Instant::now(), |since, waits| followers.note("index".into(), since, waits));
    let late = start + PAUSE_MAX / 2;
    ask(1, false).reach(2);
    ask(1, false).reach(2);
    ask(1, true).forget();
    assert!(!followers.has(None, start), "nobody has gone on from an answer");

    let reading = ask(2, true);
    assert!(followers.has(Some(3), late) && !followers.has(Some(2), start));
    reading.reach(3);
    assert!(!followers.has(Some(3), start) && followers.has(Some(4), start));
    assert!(!followers.has(Some(4), late) && followers.has(None, late));

    ask(2, false).reach(3);
    assert!(followers.has(Some(3), start) && !followers.has(Some(3), late), "another may poll beside it");
}
