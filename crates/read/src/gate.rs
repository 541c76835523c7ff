//! Places for some kind of work, shared fairly among those who send it.
//!
//! A sender may take half of the places that the others leave, and half of what they leave of the queue. So however much one sends, the next
//! finds room at once. A place that comes free goes to the waiting sender who holds the fewest.
//!
//! A gate may also have a budget of CPU time. A sender then holds no more places than its recent work would fit into that.
//!
//! A queue is for bursts and stalls. One that stands although it moves only makes every answer late, so a gate may [shed](Gate::with_shedding) such load.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tessera_failpoints::planted;
use tokio::sync::oneshot;
use tokio::time::timeout;

/// Whose work it is. The default stands for everybody whose requests do not say.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct SenderId(pub u64);

tokio::task_local!(static SENDER: SenderId);

impl SenderId {
    /// That of the request which this task is answering.
    pub fn current() -> Self {
        SENDER.try_get().unwrap_or_default()
    }

    pub fn scope<F: Future>(self, work: F) -> impl Future<Output = F::Output> {
        SENDER.scope(self, work)
    }
}

/// A sender has this many times the budget, if no other has come for so long.
const ALONE: (u32, Duration) = (8, Duration::from_secs(3));
/// About so many of a sender's latest pieces of work make up its average.
const AVERAGED: u32 = 8;

/// Until a request has waited for so long, a queue that does not move may only have stalled, which says nothing of its pace.
const STALL_MAX: Duration = Duration::from_secs(1);

/// A sender overloads a gate if its requests wait so long, and the wait has not shrunk while so many have got their places, over so much time.
/// What a stall has left in the queue waits less and less, and so is not refused.
const STANDING: (Duration, u32, Duration) = (Duration::from_millis(400), 32, Duration::from_millis(200));
/// Its queue is then kept to this.
const QUEUE_TIME_UNDER_OVERLOAD: Duration = Duration::from_millis(40);
/// The overload is over once nothing has been refused for so long.
const OVERLOAD_LASTS: Duration = Duration::from_millis(500);

pub(crate) struct Gate(Arc<Mutex<State>>);

struct State {
    places: usize,
    queue_length_max: usize,
    budget: Option<Duration>,
    /// If it sheds load: the most places of a sender who overloads it, and when it last refused such a sender.
    shedding: Option<usize>,
    shed_at: Option<Instant>,
    /// Only those who hold a place, wait for one, or overload the gate.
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
    /// Each with its number in the order of arrival, and when it came.
    waiting: VecDeque<(u64, oneshot::Sender<()>, Instant)>,
    /// How many in a row have had to wait long, when the first of them got its place, and how long that one had waited.
    late: Option<(u32, Instant, Duration)>,
    overloads_until: Option<Instant>,
    /// Since when the first of those has been the first.
    first_since: Option<Instant>,
    average_cost: Option<Duration>,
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
            budget: None,
            shedding: None,
            shed_at: None,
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

    /// A sender whose queue stands then has that kept short, and gets only so many `places`. More would only compete for the cores.
    pub fn with_shedding(self, places: usize) -> Self {
        self.0.lock().shedding = Some(places);
        self
    }

    /// Whether the sender's next request would be shed, which then counts as done.
    pub fn sheds(&self, sender: SenderId) -> bool {
        self.0.lock().sheds(sender, Instant::now())
    }

    /// Whether any has been shed lately.
    pub fn is_overloaded(&self) -> bool {
        self.0.lock().shed_at.is_some_and(|at| at.elapsed() < OVERLOAD_LASTS)
    }

    pub fn with_budget(self, budget: Duration) -> Self {
        self.0.lock().budget = Some(budget);
        self
    }
}

/// Whether one who has `own` of the `taken` is below half of what the others leave of `all`.
fn is_within_share(own: usize, taken: usize, all: usize) -> bool {
    own < (all - (taken - own)).div_ceil(2)
}

impl Tally {
    fn overloads(&self, now: Instant) -> bool {
        self.overloads_until.is_some_and(|until| now < until)
    }

    /// Whether a newcomer would wait for longer than `patience`, at the pace at which the queue now moves.
    fn is_too_slow(&self, patience: Duration, now: Instant) -> bool {
        self.waiting.front().zip(self.first_since).is_some_and(|((_, _, came), first_since)| {
            now - *came >= STALL_MAX.min(patience)
                && (now - first_since) * self.waiting.len() as u32 > patience
        })
    }

    fn note_wait(&mut self, came: Instant, now: Instant) {
        let (count, since, first_wait) = self.late.unwrap_or((0, now, now - came));
        self.late = (now - came >= STANDING.0).then_some((count + 1, since, first_wait));
        if count >= STANDING.1
            && now - since >= STANDING.2
            && self.late.take().is_some()
            && now - came >= first_wait
        {
            self.overloads_until = Some(now + OVERLOAD_LASTS);
        }
    }
}

impl State {
    fn sheds(&mut self, sender: SenderId, now: Instant) -> bool {
        if planted("shed-every-sender")
            && self.senders.iter().any(|(it, tally)| *it != sender && tally.overloads(now))
        {
            return true;
        }
        let Some(tally) = self.senders.get_mut(&sender).filter(|it| it.overloads(now)) else { return false };
        let is_full = tally.waiting.front().is_some_and(|first| now - first.2 >= QUEUE_TIME_UNDER_OVERLOAD);
        if is_full {
            (tally.overloads_until, self.shed_at) = (Some(now + OVERLOAD_LASTS), Some(now));
        }
        is_full
    }

    fn arrive(&mut self, sender: SenderId, patience: Duration) -> Option<(u64, oneshot::Receiver<()>)> {
        let (now, (admit, admitted)) = (Instant::now(), oneshot::channel());
        if let Some(other) = self.latest[0].replace((sender, now)).filter(|(who, _)| *who != sender) {
            self.latest[1] = Some(other);
        }
        let (ahead, is_too_slow) = self
            .senders
            .get(&sender)
            .map_or((0, false), |it| (it.waiting.len(), it.is_too_slow(patience, now)));
        if is_too_slow
            || !is_within_share(ahead, self.waiting, self.queue_length_max)
            || self.sheds(sender, now)
        {
            return None;
        }
        let tally = self.senders.entry(sender).or_default();
        self.arrivals += 1;
        self.waiting += 1;
        tally.waiting.push_back((self.arrivals, admit, now));
        tally.first_since.get_or_insert(now);
        self.admit(now);
        Some((self.arrivals, admitted))
    }

    fn admit(&mut self, now: Instant) {
        self.senders.retain(|_, tally| tally.held > 0 || !tally.waiting.is_empty() || tally.overloads(now));
        let is_alone = self.latest[1].is_none_or(|(_, when)| now - when > ALONE.1);
        let budget = self.budget.map(|budget| if is_alone { budget * ALONE.0 } else { budget });
        loop {
            let may_enter = |tally: &&mut Tally| {
                !tally.waiting.is_empty()
                    && is_within_share(tally.held, self.held, self.places)
                    && self.shedding.is_none_or(|places| tally.held < places || !tally.overloads(now))
                    && budget
                        .zip(tally.average_cost)
                        .is_none_or(|(budget, cost)| cost * (tally.held as u32) < budget)
            };
            let next =
                self.senders.values_mut().filter(may_enter).min_by_key(|it| (it.held, it.waiting[0].0));
            let Some(tally) = next else { return };
            // If it has just given up, its `Place` is about to be dropped.
            let (_, admit, came) = tally.waiting.pop_front().expect("it waits");
            _ = admit.send(());
            if self.shedding.is_some() {
                tally.note_wait(came, now);
            }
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

    /// Whether its sender holds no other.
    pub fn is_the_only_one(&self) -> bool {
        self.state.lock().senders[&self.sender].held == 1
    }

    /// Gives it up, and says what the work in it has cost.
    pub fn leave(self, cost: Duration) {
        if let Some(Tally { average_cost, .. }) = self.state.lock().senders.get_mut(&self.sender) {
            *average_cost = Some((average_cost.unwrap_or(cost) * (AVERAGED - 1) + cost) / AVERAGED);
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let state = &mut *self.state.lock();
        let tally = state.senders.get_mut(&self.sender).expect("it holds a place or waits");
        match tally.waiting.binary_search_by_key(&self.arrival, |it| it.0) {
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
    use tokio::task::unconstrained;

    use super::*;

    const PATIENCE: Duration = Duration::from_secs(3600);

    fn take_all(gate: &Gate, sender: u64) -> Vec<Place> {
        std::iter::from_fn(|| unconstrained(gate.enter(SenderId(sender), PATIENCE)).now_or_never()?).collect()
    }

    #[tokio::test]
    async fn each_sender_gets_half_of_what_the_others_leave() {
        let gate = Gate::new(4, 2);
        let held = [1, 2, 3, 4, 5].map(|sender| take_all(&gate, sender));
        assert_eq!(held.each_ref().map(Vec::len), [4, 2, 1, 1, 0]);
        drop(held);
        assert!(gate.0.lock().senders.is_empty());
    }

    #[tokio::test]
    async fn the_more_a_senders_work_costs_the_fewer_places_it_gets() {
        // (milliseconds that each costs, whether another sender has come, places)
        for (cost_ms, has_company, expected) in [(0, true, 64), (15, true, 2), (50, true, 1), (50, false, 4)]
        {
            let gate = Gate::new(64, 9).with_budget(Duration::from_millis(25));
            let mut held = take_all(&gate, 1);
            held.drain(1..).for_each(|place| place.leave(Duration::from_millis(cost_ms)));
            drop(has_company.then(|| take_all(&gate, 2)));
            assert_eq!(1 + take_all(&gate, 1).len(), expected, "{cost_ms} ms");
        }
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

    #[test]
    fn only_a_queue_that_stands_while_it_moves_is_shed() {
        // (case, how many get their places, the milliseconds between those, how long the first has waited and the last, whether the next is shed)
        let cases = [
            ("an overload", 400, 1, (450, 650), true),
            ("a short queue", 400, 1, (100, 100), false),
            ("what a stall has left", 1000, 1, (1900, 900), false),
            ("a few slow queries", 20, 100, (1000, 1500), false),
        ];
        for (case, count, apart_ms, (first_ms, last_ms), is_shed) in cases {
            let (gate, mut now) = (Gate::new(1, 9).with_shedding(1), Instant::now());
            let (state, waited) = (&mut *gate.0.lock(), Duration::from_millis(last_ms));
            let tally = state.senders.entry(SenderId(1)).or_default();
            for done in 0..count {
                now += Duration::from_millis(apart_ms);
                let wait_ms = (first_ms * (count - done) + last_ms * done) / count;
                tally.note_wait(now + waited - Duration::from_millis(wait_ms), now + waited);
            }
            tally.waiting.push_back((1, oneshot::channel().0, now));
            assert_eq!(state.sheds(SenderId(1), now + waited), is_shed, "{case}");
            assert!(!state.sheds(SenderId(2), now + waited), "{case}: another sender");
            assert!(!state.sheds(SenderId(1), now + waited + OVERLOAD_LASTS), "{case}: later");
        }
    }

    #[test]
    fn a_stall_is_not_taken_for_the_pace_of_a_queue() {
        // (case, how many wait, the milliseconds since the first of them came and since it has been the first, whether the next is refused)
        let cases = [
            ("a stall of a busy node", 64, (250, 250), false),
            ("what a longer one has left", 300, (1200, 2), false),
            ("a queue that crawls", 64, (1200, 100), true),
            ("one that stands still", 2, (1200, 1200), true),
        ];
        for (case, waiting, (came_ms, first_ms), is_refused) in cases {
            let now = Instant::now() + Duration::from_secs(2);
            let ago = |ms| now - Duration::from_millis(ms);
            let waiting = (0..waiting).map(|arrival| (arrival, oneshot::channel().0, ago(came_ms))).collect();
            let tally = Tally { waiting, first_since: Some(ago(first_ms)), ..Tally::default() };
            assert_eq!(tally.is_too_slow(Duration::from_secs(2), now), is_refused, "{case}");
        }
    }

    #[tokio::test]
    async fn a_queue_that_moves_too_slowly_for_a_newcomer_refuses_it_at_once() {
        let (gate, patience) = (Gate::new(1, 9), Duration::from_millis(5));
        let (_held, mut first) = (take_all(&gate, 1), Box::pin(gate.enter(SenderId(1), PATIENCE)));
        assert!(timeout(2 * patience, &mut first).await.is_err());
        assert!(matches!(gate.enter(SenderId(1), patience).now_or_never(), Some(None)));
    }
}
