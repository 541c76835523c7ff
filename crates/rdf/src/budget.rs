//! Bounds the memory of all the streams that a process reads at once.
//!
//! Whatever grows with the input asks for [`Room`] first, and waits if there is none. If all streams could
//! wait while holding some, none might ever finish. So they share only a quarter of the budget freely, and the
//! rest is for one of them at a time. A piece that has been cut asks for no more, so its room will come back.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::Duration;

use crate::Error;

/// Room is granted in steps, so that few requests take the lock.
const STEP_BYTES: usize = 64 << 10;
const WAIT_TIME_MAX: Duration = Duration::from_secs(30);

/// Memory for reading. Clones share it.
#[derive(Clone, Debug)]
pub struct Budget(Arc<Pool>);

#[derive(Debug)]
struct Pool {
    bytes: usize,
    usage: Mutex<Usage>,
    changed: Condvar,
}

#[derive(Debug, Default)]
struct Usage {
    held_bytes: usize,
    /// The part of that which may yet grow. Without the favoured stream's, it is within what is shared.
    growing_bytes: usize,
    /// The stream that may go beyond what is shared freely.
    favoured: Option<Stream>,
    /// How many streams wait for room.
    waiting: usize,
}

impl Usage {
    /// What counts against the part that is shared.
    fn shared_bytes(&self) -> usize {
        self.growing_bytes - self.favoured.as_ref().map_or(0, |stream| stream.load(Relaxed))
    }
}

/// Counts what one stream's rooms hold together, and is its identity.
type Stream = Arc<AtomicUsize>;

/// A part of a [`Budget`], given back when dropped.
#[derive(Debug)]
pub struct Room {
    pool: Arc<Pool>,
    stream: Stream,
    bytes: usize,
    may_grow: bool,
}

impl Budget {
    /// One stream may take three quarters of `bytes`, and is refused if it needs more.
    pub fn new(bytes: usize) -> Self {
        Self(Arc::new(Pool { bytes, usage: Mutex::default(), changed: Condvar::new() }))
    }

    /// For input that the user chose.
    pub fn unlimited() -> Self {
        Self::new(usize::MAX)
    }

    /// The first room of a new stream.
    pub(crate) fn room(&self) -> Room {
        Room { pool: self.0.clone(), stream: Stream::default(), bytes: 0, may_grow: true }
    }
}

impl Pool {
    fn shared_bytes(&self) -> usize {
        self.bytes / 4
    }

    fn stream_bytes_max(&self) -> usize {
        self.bytes - self.shared_bytes()
    }

    fn lock(&self) -> MutexGuard<'_, Usage> {
        self.usage.lock().expect("no panic while counting")
    }
}

impl Room {
    /// An empty room for the same stream.
    pub(crate) fn another(&self) -> Self {
        Self { pool: self.pool.clone(), stream: self.stream.clone(), bytes: 0, may_grow: true }
    }

    /// Whether this is of the favoured stream, and another is waiting.
    pub fn keeps_others_waiting(&self) -> bool {
        let usage = self.pool.lock();
        usage.waiting > 0 && usage.favoured.as_ref().is_some_and(|it| Arc::ptr_eq(it, &self.stream))
    }

    /// The size at which a piece should end, to leave some room for a long line.
    pub(crate) fn ample_bytes(&self) -> usize {
        let elsewhere = self.stream.load(Relaxed) - self.bytes;
        (self.pool.stream_bytes_max() - elsewhere) / 4 * 3
    }

    /// Makes the room at least `bytes` large. An error names it as for `what`.
    #[inline]
    pub(crate) fn grow_to(&mut self, bytes: usize, what: &str) -> Result<(), Error> {
        if bytes <= self.bytes {
            Ok(())
        } else {
            self.take(bytes.next_multiple_of(STEP_BYTES) - self.bytes, what)
        }
    }

    fn take(&mut self, more: usize, what: &str) -> Result<(), Error> {
        let (pool, stream) = (&self.pool, &self.stream);
        if stream.load(Relaxed) + more > pool.stream_bytes_max() {
            return Err(Error::unusable(format!(
                "{what} would expand beyond the {} MiB that an upload may use. Split the file, or give the \
                 node more --memory",
                pool.stream_bytes_max() >> 20
            )));
        }
        let must_wait = |usage: &mut Usage| {
            let needs_favour = usage.shared_bytes() + more > pool.shared_bytes();
            (needs_favour && !Arc::ptr_eq(usage.favoured.get_or_insert_with(|| stream.clone()), stream))
                || usage.held_bytes + more > pool.bytes
        };
        let mut usage = pool.lock();
        usage.waiting += 1;
        let waited = pool.changed.wait_timeout_while(usage, WAIT_TIME_MAX, must_wait);
        let (mut usage, wait) = waited.expect("no panic while counting");
        usage.waiting -= 1;
        if wait.timed_out() {
            return Err(io::Error::other("the node's memory is taken by other uploads").into());
        }
        usage.held_bytes += more;
        usage.growing_bytes += more;
        stream.fetch_add(more, Relaxed);
        self.bytes += more;
        Ok(())
    }

    /// Parts the room from its stream. It must not grow again.
    pub(crate) fn detach(&mut self) {
        self.give_back(0, self.bytes);
        self.may_grow = false;
    }

    /// Gives back what is beyond `bytes`.
    pub fn shrink_to(&mut self, bytes: usize) {
        let less = self.bytes.saturating_sub(bytes);
        self.give_back(less, if self.may_grow { less } else { 0 });
        self.bytes -= less;
    }

    fn give_back(&self, held_bytes: usize, growing_bytes: usize) {
        let mut usage = self.pool.lock();
        self.stream.fetch_sub(growing_bytes, Relaxed);
        usage.held_bytes -= held_bytes;
        usage.growing_bytes -= growing_bytes;
        if usage.growing_bytes <= self.pool.shared_bytes() {
            usage.favoured = None;
        }
        self.pool.changed.notify_all();
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}

#[test]
fn streams_that_each_need_most_of_the_budget_all_finish_within_it() {
    let budget = Budget::new(16 << 20);
    std::thread::scope(|scope| {
        for _ in 0..8 {
            scope.spawn(|| {
                let mut parser = budget.room();
                for mebibytes in 1..12 {
                    let mut piece = parser.another();
                    parser.grow_to(mebibytes << 20, "a parser").unwrap();
                    std::thread::sleep(Duration::from_millis(1));
                    piece.grow_to((12 - mebibytes) << 20, "a piece").unwrap();
                    assert!(budget.0.lock().held_bytes <= 16 << 20);
                    assert!(parser.grow_to((mebibytes + 1) << 20, "more").unwrap_err().is_bad_input());
                    piece.detach();
                }
            });
        }
    });
    assert_eq!(budget.0.lock().held_bytes, 0);
}

#[test]
fn a_stream_with_most_of_the_budget_leaves_the_shared_part_to_others() {
    let budget = Budget::new(16 << 20);
    let (mut large, mut small) = (budget.room(), budget.room());
    large.grow_to(12 << 20, "a window").unwrap();
    small.grow_to(4 << 20, "a line").unwrap();
}
