//! Places for some kind of work, shared fairly among those who send it.
//!
//! A sender may take half of the places that the others leave, and half of what they leave of the queue. So however much one sends, the next
//! finds room at once. A place that comes free goes to the waiting sender who holds the fewest.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::timeout;

/// Whose work it is. The default stands for everybody whose requests do not say.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct SenderId(pub u64);

pub(crate) struct Gate(Arc<Mutex<State>>);

struct State {
    places: usize,
    queue_length_max: usize,
    /// Only those who hold a place, wait for one or are restrained.
    senders: HashMap<SenderId, Tally>,
    held: usize,
    waiting: usize,
    arrivals: u64,
    /// The last two senders who came, the latest first, and when each last did.
    latest: [Option<(SenderId, Instant)>; 2],
}

#[derive(Default)]
struct Tally {
    held: usize,
    /// Each with its number in the order of arrival.
    waiting: VecDeque<(u64, oneshot::Sender<()>)>,
    /// Since when the first of those has been the first.
    first_since: Option<Instant>,
    /// How many places it may hold at most, and until when.
    restraint: Option<(usize, Instant)>,
}

/// A place, or at first a turn in the queue. Dropping it gives up either.
pub(crate) struct Place {
    state: Arc<Mutex<State>>,
    sender: SenderId,
    arrival: u64,
}

impl Gate {
    /// A sender who is alone may hold `places`, and have `queue_length` more waiting. All together may have twice that.
    pub fn new(places: usize, queue_length: usize) -> Self {
        let (places, queue_length_max) = (2 * places, queue_length.saturating_mul(2));
        let state = State {
            places,
            queue_length_max,
            senders: HashMap::new(),
            held: 0,
            waiting: 0,
            arrivals: 0,
            latest: [None; 2],
        };
        Self(Arc::new(state.into()))
    }

    /// `None` if there is no place within `patience`. That is said at once if the sender's queue is full, or moves too slowly.
    pub async fn enter(&self, sender: SenderId, patience: Duration) -> Option<Place> {
        let (arrival, admitted) = self.0.lock().arrive(sender, patience)?;
        let place = Place { state: self.0.clone(), sender, arrival };
        timeout(patience, admitted).await.is_ok().then_some(place)
    }

    /// Whether anybody but `sender` has asked for a place within this `time`.
    pub fn has_had_others(&self, sender: SenderId, time: Duration) -> bool {
        self.0.lock().latest.iter().flatten().any(|(who, when)| *who != sender && when.elapsed() < time)
    }

    /// Gives `sender` no place beyond so many for a `time`.
    pub fn restrain(&self, sender: SenderId, places: usize, time: Duration) {
        self.0.lock().senders.entry(sender).or_default().restraint = Some((places, Instant::now() + time));
    }
}

/// Whether one who has `own` of the `taken` is below half of what the others leave of `all`.
fn is_within_share(own: usize, taken: usize, all: usize) -> bool {
    own < (all - (taken - own)).div_ceil(2)
}

impl State {
    fn arrive(&mut self, sender: SenderId, patience: Duration) -> Option<(u64, oneshot::Receiver<()>)> {
        let (now, (admit, admitted)) = (Instant::now(), oneshot::channel());
        if let Some(other) = self.latest[0].replace((sender, now)).filter(|(who, _)| *who != sender) {
            self.latest[1] = Some(other);
        }
        let (ahead, first_since) =
            self.senders.get(&sender).map_or((0, None), |tally| (tally.waiting.len(), tally.first_since));
        let expected = first_since.map_or(Duration::ZERO, |since| (now - since) * ahead as u32);
        if expected > patience || !is_within_share(ahead, self.waiting, self.queue_length_max) {
            return None;
        }
        let tally = self.senders.entry(sender).or_default();
        self.arrivals += 1;
        self.waiting += 1;
        tally.waiting.push_back((self.arrivals, admit));
        tally.first_since.get_or_insert(now);
        self.admit(now);
        Some((self.arrivals, admitted))
    }

    fn admit(&mut self, now: Instant) {
        self.senders.retain(|_, tally| {
            tally.restraint.take_if(|(_, until)| *until <= now);
            tally.held > 0 || !tally.waiting.is_empty() || tally.restraint.is_some()
        });
        loop {
            let may_enter = |tally: &&mut Tally| {
                !tally.waiting.is_empty()
                    && is_within_share(tally.held, self.held, self.places)
                    && tally.restraint.is_none_or(|(places, _)| tally.held < places)
            };
            let next =
                self.senders.values_mut().filter(may_enter).min_by_key(|it| (it.held, it.waiting[0].0));
            let Some(tally) = next else { return };
            // If it has just given up, its `Place` is about to be dropped.
            _ = tally.waiting.pop_front().expect("it waits").1.send(());
            tally.first_since = (!tally.waiting.is_empty()).then_some(now);
            tally.held += 1;
            (self.held, self.waiting) = (self.held + 1, self.waiting - 1);
        }
    }
}

impl Place {
    pub fn sender(&self) -> SenderId {
        self.sender
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let state = &mut *self.state.lock();
        let tally = state.senders.get_mut(&self.sender).expect("it holds a place or waits");
        match tally.waiting.binary_search_by_key(&self.arrival, |(arrival, _)| *arrival) {
            Ok(position) => {
                tally.waiting.remove(position);
                tally.first_since.take_if(|_| tally.waiting.is_empty());
                state.waiting -= 1;
            }
            Err(_) => (tally.held, state.held) = (tally.held - 1, state.held - 1),
        }
        state.admit(Instant::now());
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const PATIENCE: Duration = Duration::from_secs(3600);

    fn take_all(gate: &Gate, sender: u64) -> Vec<Place> {
        std::iter::from_fn(|| gate.enter(SenderId(sender), PATIENCE).now_or_never()?).collect()
    }

    #[tokio::test]
    async fn each_sender_gets_half_of_what_the_others_leave() {
        let gate = Gate::new(4, 2);
        let held = [1, 2, 3, 4, 5].map(|sender| take_all(&gate, sender));
        assert_eq!(held.each_ref().map(Vec::len), [4, 2, 1, 1, 0]);
        assert!([1, 5].iter().all(|sender| gate.has_had_others(SenderId(*sender), PATIENCE)));
        drop(held);
        assert!(gate.0.lock().senders.is_empty());

        gate.restrain(SenderId(1), 1, PATIENCE);
        assert_eq!(take_all(&gate, 1).len(), 1);
    }

    #[tokio::test]
    async fn a_full_queue_refuses_at_once_and_a_free_place_goes_to_whoever_holds_the_fewest() {
        let gate = Gate::new(2, 2);
        let (mut first, _others) = (take_all(&gate, 1), [2, 3].map(|sender| take_all(&gate, sender)));
        let mut queue = [1, 1, 1, 4].map(|sender| Box::pin(gate.enter(SenderId(sender), PATIENCE)));
        let mut look = |at: usize| queue[at].as_mut().now_or_never();
        assert!(matches!([0, 1, 2, 3].map(&mut look), [None, None, Some(None), None]));
        first.pop();
        assert!(matches!([0, 1, 3].map(&mut look), [None, None, Some(Some(_))]));
    }

    #[tokio::test]
    async fn a_queue_that_moves_too_slowly_for_a_newcomer_refuses_it_at_once() {
        let (gate, patience) = (Gate::new(1, 9), Duration::from_millis(5));
        let (_held, mut first) = (take_all(&gate, 1), Box::pin(gate.enter(SenderId(1), PATIENCE)));
        assert!(!gate.has_had_others(SenderId(1), PATIENCE));
        assert!(timeout(2 * patience, &mut first).await.is_err());
        assert!(matches!(gate.enter(SenderId(1), patience).now_or_never(), Some(None)));
    }
}
