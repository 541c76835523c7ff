//! Divides the turns for uploads among their senders, and breaks off a slow upload that keeps others waiting.
//!
//! A client may be as slow as it likes, within the limits on any request, for as long as nobody waits for what it holds.
//! Senders that have all the turns between them give one up to a sender that has none.

use std::collections::HashMap;
use std::io::{self, Read};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tessera_node::Error;
use tessera_rdf::Room;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// How long to wait for a turn.
const QUEUE_TIME_MAX: Duration = Duration::from_secs(30);
/// An upload is slow once it is this far behind a rate.
const LAG_MAX: Duration = Duration::from_secs(10);
/// In bytes a second, for keeping a turn, and for keeping the memory that only one upload at a time may have.
const RATES_MIN: [u32; 2] = [1_000, 64_000];
const LOOK_EVERY: Duration = Duration::from_millis(250);

pub(crate) struct Turns {
    all: Arc<Semaphore>,
    /// A sender waits here first, so that it can fill neither the turns nor the queue for them.
    by_sender: Mutex<HashMap<String, Weak<Semaphore>>>,
    each_max: usize,
    /// Only one upload of the senders that have others is in the queue for `all`, so a new sender is soon at its head.
    further: Semaphore,
    waiting: AtomicUsize,
    /// How many senders have no turn, and have long waited for one.
    kept_out: AtomicUsize,
    /// The uploads of text with their senders, oldest first.
    texts: Mutex<Vec<(String, Pace)>>,
}

/// Given back when dropped.
pub(crate) type Turn = [OwnedSemaphorePermit; 2];

impl Turns {
    pub fn new(count: usize) -> Self {
        let (by_sender, waiting, kept_out, texts) = Default::default();
        let (all, further) = (Arc::new(Semaphore::new(count)), Semaphore::new(1));
        Self { all, by_sender, each_max: count - count / 4, further, waiting, kept_out, texts }
    }

    pub async fn take(&self, sender: &str) -> Result<Turn, Error> {
        let (own, is_first) = self.of_sender(sender);
        let _waiting = counted_in(&self.waiting);
        let turn = async {
            let own = own.acquire_owned().await.ok()?;
            let _queued = if is_first { None } else { self.further.acquire().await.ok() };
            Some([own, self.all.clone().acquire_owned().await.ok()?])
        };
        let time_is_up = async {
            tokio::time::sleep(LAG_MAX).await;
            let _kept_out = is_first.then(|| counted_in(&self.kept_out));
            tokio::time::sleep(QUEUE_TIME_MAX - LAG_MAX).await;
        };
        tokio::select! {
            biased;
            Some(turn) = turn => Ok(turn),
            () = time_is_up => Err(Error::unavailable("this node is busy with other uploads")),
        }
    }

    /// Also says whether the sender has no other upload.
    fn of_sender(&self, sender: &str) -> (Arc<Semaphore>, bool) {
        let mut by_sender = self.by_sender.lock();
        by_sender.retain(|_, own| own.strong_count() > 0);
        if let Some(own) = by_sender.get(sender).and_then(Weak::upgrade) {
            return (own, false);
        }
        let own = Arc::new(Semaphore::new(self.each_max));
        by_sender.insert(sender.to_owned(), Arc::downgrade(&own));
        (own, true)
    }

    /// Returns once the upload that has this `pace` and `room` must give way to others.
    pub async fn until_in_the_way(&self, sender: String, pace: &Pace, room: Room) -> Error {
        self.texts.lock().push((sender, pace.clone()));
        let _listed = scopeguard::guard((), |()| self.texts.lock().retain(|(_, other)| !other.is(pace)));
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            let [is_stalled, is_slow] = pace.0.lock().are_behind();
            if (is_stalled && self.waiting.load(Relaxed) > 0) || (is_slow && room.keeps_others_waiting()) {
                return Error::unavailable(
                    "the upload comes too slowly, and others are waiting for its place",
                );
            }
            if self.kept_out.load(Relaxed) > 0 && self.next_to_go().is_some_and(|next| next.is(pace)) {
                return Error::unavailable(
                    "the upload is slow or one of several from its sender, and another sender is waiting for its first",
                );
            }
        }
    }

    /// Of the uploads that wait for their clients, the newest of the sender with the most. If none has several, the newest slow
    /// one, but only if older slow ones have as many turns as one sender may. Those go on, so senders cannot break off each
    /// other's for ever.
    fn next_to_go(&self) -> Option<Pace> {
        let (texts, mut counts) = (self.texts.lock(), HashMap::new());
        let waiting = texts.iter().filter(|(_, pace)| pace.0.lock().waiting_since.is_some());
        let numbered = waiting
            .map(|(sender, pace)| (*counts.entry(sender).and_modify(|it| *it += 1).or_insert(1), pace));
        let (count, pace) = numbered.max_by_key(|(count, _)| *count)?;
        if count > 1 {
            return Some(pace.clone());
        }
        let slow = texts.iter().filter(|(_, pace)| matches!(pace.0.lock().are_behind(), [_, true]));
        slow.skip(self.each_max).last().map(|(_, pace)| pace.clone())
    }
}

/// Adds one to `count` until it is dropped.
fn counted_in(count: &AtomicUsize) -> impl Drop {
    count.fetch_add(1, Relaxed);
    scopeguard::guard((), |()| _ = count.fetch_sub(1, Relaxed))
}

/// How long a client has kept this node waiting. Time in which the node does not ask for more is not counted.
#[derive(Clone, Default)]
pub(crate) struct Pace(Arc<Mutex<Lags>>);

impl Pace {
    fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

#[derive(Default)]
struct Lags {
    /// Behind each of [`RATES_MIN`]. A client cannot be ahead.
    behind: [Duration; 2],
    waiting_since: Option<Instant>,
}

impl Lags {
    fn waited(&self) -> Duration {
        self.waiting_since.map_or(Duration::ZERO, |since| since.elapsed())
    }

    fn are_behind(&self) -> [bool; 2] {
        self.behind.map(|lag| self.waiting_since.is_some() && lag + self.waited() > LAG_MAX)
    }
}

/// A body whose reads are timed.
pub(crate) struct Timed<R>(pub R, pub Pace);

impl<R: Read> Read for Timed<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Self(body, Pace(lags)) = self;
        lags.lock().waiting_since = Some(Instant::now());
        let bytes = body.read(buffer)?;
        let mut lags = lags.lock();
        let waited = lags.waited();
        for (lag, rate) in lags.behind.iter_mut().zip(RATES_MIN) {
            // An old pause is soon made up for.
            *lag = (*lag + waited).min(2 * LAG_MAX).saturating_sub(Duration::from_secs(bytes as u64) / rate);
        }
        lags.waiting_since = None;
        Ok(bytes)
    }
}

#[test]
fn one_sender_leaves_turns_to_others() {
    use futures::FutureExt;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    let (_entered, turns) = (runtime.enter(), Turns::new(8));
    let take_all = |sender| Vec::from_iter(std::iter::from_fn(|| turns.take(sender).now_or_never()));
    for _ in 0..2 {
        assert_eq!(["a", "a", "b"].map(take_all).each_ref().map(Vec::len), [6, 0, 2]);
    }
}

#[test]
fn of_senders_with_one_upload_each_only_the_newest_slow_ones_go() {
    // (the uploads from the oldest on, each slow or fast; which is next to go)
    let cases = [("ssssssss", Some(7)), ("sssssssf", Some(6)), ("ffssssss", None), ("fffffffs", None)];
    for (uploads, expected) in cases {
        let turns = Turns::new(8);
        let paces = Vec::from_iter(uploads.chars().map(|speed| {
            let behind = [Duration::ZERO, if speed == 's' { 2 * LAG_MAX } else { Duration::ZERO }];
            // A wait that has not begun adds no lag, however long this takes.
            let waiting_since = Some(Instant::now() + Duration::from_secs(3600));
            Pace(Arc::new(Mutex::new(Lags { behind, waiting_since })))
        }));
        turns.texts.lock().extend((0..).map(|sender: u8| sender.to_string()).zip(paces.clone()));
        let next = turns.next_to_go().and_then(|next| paces.iter().position(|it| it.is(&next)));
        assert_eq!(next, expected, "{uploads}");
    }
}
