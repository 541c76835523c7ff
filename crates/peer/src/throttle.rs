//! Keeps a node's bulk traffic from filling its link while queries need it.
//!
//! TCP sends faster until a queue builds up somewhere, and then each small answer waits in that queue. So while a node
//! is being queried, all that it sends in bulk takes turns at a rate below that of its link, and waits here instead.
//! Senders share the rate in proportion to the size of their turns. Only time is at stake.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// The rest is for the packets' headers, for small messages, and for the moments when many send to one.
const SHARE_OF_LINK: f64 = 0.7;
/// A turn goes out at the link's full speed, so it is as long as the queue that it makes.
const TURN: Duration = Duration::from_millis(2);
const TURN_BYTES_MIN: usize = 16 << 10;
/// So much may be sent ahead of time, which makes up for oversleeping.
const BURST: Duration = Duration::from_millis(5);
/// A query counts for this long, one after the other, so that a stray one does not slow a run.
const QUERY_COUNTS_FOR: Duration = Duration::from_millis(200);
/// The throttle is on while they count for longer than this. They never do for more than twice as long.
const COUNTED_MIN: Duration = Duration::from_secs(1);

/// One for each node. It holds nothing back until it is told the link's speed.
#[derive(Default)]
pub struct Throttle(Mutex<State>);

#[derive(Default)]
struct State {
    bytes_per_second: Option<f64>,
    queries_count_until: Option<Instant>,
    /// When the turns that have been given out will be over.
    due: Option<Instant>,
}

impl Throttle {
    /// Says how fast the node can send.
    pub fn set_link(&self, bytes_per_second: u64) {
        self.0.lock().bytes_per_second = Some(bytes_per_second as f64 * SHARE_OF_LINK);
    }

    /// A small query, or a part of one, has come to this node.
    pub fn note_query(&self) {
        self.0.lock().note_query(Instant::now());
    }

    /// Takes a turn to send some of `bytes`. Returns how many, and how long it is until then.
    pub fn take_turn(&self, bytes: usize) -> (usize, Duration) {
        self.0.lock().take_turn(bytes, Instant::now())
    }

    /// Waits for a turn to send some of `bytes`, and returns how many.
    pub async fn turn(&self, bytes: usize) -> usize {
        let (bytes, pause) = self.take_turn(bytes);
        if !pause.is_zero() {
            tokio::time::sleep(pause).await;
        }
        bytes
    }
}

impl State {
    fn note_query(&mut self, now: Instant) {
        let until = now.max(self.queries_count_until.unwrap_or(now)) + QUERY_COUNTS_FOR;
        self.queries_count_until = Some(until.min(now + 2 * COUNTED_MIN));
    }

    fn take_turn(&mut self, bytes: usize, now: Instant) -> (usize, Duration) {
        let is_queried = self.queries_count_until.is_some_and(|until| until > now + COUNTED_MIN);
        let Some(rate) = self.bytes_per_second.filter(|_| is_queried) else { return (bytes, Duration::ZERO) };
        let bytes = bytes.min(TURN_BYTES_MIN.max((rate * TURN.as_secs_f64()) as usize));
        let begins = now.max(self.due.unwrap_or(now));
        self.due = Some(begins + Duration::from_secs_f64(bytes as f64 / rate));
        (bytes, begins.saturating_duration_since(now + BURST))
    }
}

#[test]
fn bulk_takes_turns_only_beside_many_queries() {
    // (case, queries at the start, seconds until 101 turns are taken, the last one's bytes and pause in ms)
    let cases = [
        ("no queries", 0, 0, (1_000_000, 0)),
        ("a few", 3, 0, (1_000_000, 0)),
        ("many", 1000, 0, (200_000, 195)),
        ("many, a while ago", 1000, 2, (1_000_000, 0)),
    ];
    for (case, queries, seconds, expected) in cases {
        let (mut state, start) = (State { bytes_per_second: Some(1e8), ..State::default() }, Instant::now());
        (0..queries).for_each(|_| state.note_query(start));
        let [.., (bytes, pause)] =
            [(); 101].map(|()| state.take_turn(1_000_000, start + Duration::from_secs(seconds)));
        assert_eq!((bytes, pause.as_millis()), expected, "{case}");
    }
}
