//! Only one upload at a time may have much memory, and a parser's state cannot wait on the disk. So that upload is broken off if its
//! client is slow while others wait for the memory.

use std::io::{self, Read};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tessera_node::Error;
use tessera_rdf::Room;

/// An upload is slow once it is this far behind so many bytes a second.
const LAG_MAX: Duration = Duration::from_secs(10);
const RATE_MIN: u32 = 64_000;
const LOOK_EVERY: Duration = Duration::from_millis(250);

/// How long a client has kept this node waiting. Time in which the node does not ask for more is not counted.
#[derive(Clone, Default)]
pub(crate) struct Pace(Arc<Mutex<Lag>>);

#[derive(Default)]
struct Lag {
    /// A client cannot be ahead.
    behind: Duration,
    waiting_since: Option<Instant>,
    /// Of all reads that have ended.
    bytes: u64,
    waited: Duration,
}

impl Pace {
    /// Returns once the upload that has this `room` must give it up.
    pub async fn until_in_the_way(&self, room: Room) -> Error {
        while !(self.is_slow() && room.keeps_others_waiting()) {
            tokio::time::sleep(LOOK_EVERY).await;
        }
        Error::unavailable("the upload comes too slowly, and others are waiting for its memory")
    }

    /// How many bytes have come, and how long this node has waited for them.
    pub fn so_far(&self) -> (u64, Duration) {
        let lag = self.0.lock();
        (lag.bytes, lag.waited + lag.waiting_since.map_or(Duration::ZERO, |it| it.elapsed()))
    }

    fn is_slow(&self) -> bool {
        let lag = self.0.lock();
        lag.waiting_since.is_some_and(|since| lag.behind + since.elapsed() > LAG_MAX)
    }
}

/// A body whose reads are timed.
pub(crate) struct Timed<R>(pub R, pub Pace);

impl<R: Read> Read for Timed<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let (Self(body, Pace(lag)), since) = (self, Instant::now());
        lag.lock().waiting_since = Some(since);
        let bytes = body.read(buffer)?;
        let mut lag = lag.lock();
        // An old pause is soon made up for.
        let behind = (lag.behind + since.elapsed()).min(2 * LAG_MAX);
        *lag = Lag {
            behind: behind.saturating_sub(Duration::from_secs(bytes as u64) / RATE_MIN),
            waiting_since: None,
            bytes: lag.bytes + bytes as u64,
            waited: lag.waited + since.elapsed(),
        };
        Ok(bytes)
    }
}
