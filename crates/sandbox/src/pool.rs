//! Sandboxes that are used again, and share an amount of memory.
//!
//! Whenever they have more than that together, some are killed: the idle first, then those whose tasks are waiting
//! their turn, and then the largest. So a crowd of large tasks cannot keep a small one out.
//!
//! They are started one at a time, and the more seldom the longer that takes. Tasks that queue for lack of CPU would only be later for more starts.

use std::cmp::Reverse;
use std::collections::{HashMap, VecDeque};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use rustix::process::{Pid, Signal, kill_process};
use serde::Serialize;

use crate::{Ended, Message, Sandbox, Task, Usage};

/// A start costs as much as several small queries, so a burst of those had better wait for each other.
const START_EVERY: Duration = Duration::from_millis(10);
/// A start is over once the sandbox speaks, or has worked for the first of these times. The next waits for that no longer than the second.
const START_TIME_MAX: (Duration, Duration) = (Duration::from_millis(20), Duration::from_secs(1));
/// What the allocator keeps to itself saves page faults, but counts against the task. So it keeps freed memory for a millisecond
/// for so much of the task's room.
const ROOM_BYTES_PER_MS: usize = 6 << 20;
/// In a smaller pool it keeps nothing. It would give that back only when it is next called, and a task that waits for others does not call it.
const CRAMPED_BYTES: usize = 128 << 20;

/// See the module's description.
pub struct Pool {
    bytes_max: usize,
    task_bytes_max: usize,
    members: Mutex<Members>,
    has_idle: Condvar,
}

#[derive(Default)]
struct Members {
    /// The one that was used last, and so has the warmest caches, is at the back.
    idle: VecDeque<(Sandbox, Instant)>,
    /// Of all that have not been killed.
    sizes: HashMap<Pid, (State, usize)>,
    bytes: usize,
    next_start: Option<Instant>,
}

/// In the order in which they are killed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum State {
    Idle,
    Waiting,
    Working,
}

/// A sandbox of a pool, for one task.
pub struct Lease<'a> {
    pool: &'a Pool,
    id: Pid,
    sandbox: Mutex<Option<Sandbox>>,
    /// When its start began, until that is over.
    starting: Mutex<Option<Instant>>,
    is_spoilt: AtomicBool,
    /// Its sandbox may be another task's then.
    is_done: AtomicBool,
}

impl Pool {
    /// All may have `bytes_max` together, and one task `task_bytes_max`.
    pub fn new(bytes_max: usize, task_bytes_max: usize) -> Self {
        Self { bytes_max, task_bytes_max, members: Mutex::default(), has_idle: Condvar::new() }
    }

    /// An idle sandbox, or else a new one.
    pub fn lease(&self) -> Result<Lease<'_>, Ended> {
        let kept_ms = match self.bytes_max {
            ..CRAMPED_BYTES => 0,
            _ => (self.task_bytes_max / ROOM_BYTES_PER_MS).clamp(10, 100),
        };
        let idle = self.take_idle();
        let starting = idle.is_none().then(Instant::now);
        let sandbox = idle.map_or_else(|| Sandbox::keeping_freed_memory(kept_ms), Ok);
        let sandbox = sandbox.inspect_err(|_| self.end_start(starting))?;
        self.members.lock().sizes.entry(sandbox.id()).or_insert((State::Working, 0));
        Ok(Lease {
            pool: self,
            id: sandbox.id(),
            sandbox: Mutex::new(Some(sandbox)),
            starting: starting.into(),
            is_spoilt: false.into(),
            is_done: false.into(),
        })
    }

    /// Ends the sandboxes that have had no task for this long, but for one.
    pub fn end_unused(&self, time: Duration) {
        let mut members = self.members.lock();
        let count = members.idle.partition_point(|(_, since)| since.elapsed() >= time);
        let count = count.min(members.idle.len().saturating_sub(1));
        let unused = Vec::from_iter(members.idle.drain(..count));
        unused.iter().for_each(|(sandbox, _)| members.forget(sandbox.id()));
        drop(members);
    }

    /// Waits for one, or for the turn to start one.
    fn take_idle(&self) -> Option<Sandbox> {
        let mut members = self.members.lock();
        loop {
            if let Some((sandbox, _)) = members.idle.pop_back() {
                let Some((state, _)) = members.sizes.get_mut(&sandbox.id()) else { continue };
                *state = State::Working;
                return Some(sandbox);
            }
            let Some(next_start) = members.next_start.filter(|&next| next > Instant::now()) else {
                members.next_start = Some(Instant::now() + START_TIME_MAX.1);
                return None;
            };
            self.has_idle.wait_until(&mut members, next_start);
        }
    }

    /// Sets the time of the next start, if one `began`.
    fn end_start(&self, began: Option<Instant>) {
        if let Some(began) = began {
            self.members.lock().next_start = Some(began + time_between_starts(began.elapsed()));
            self.has_idle.notify_all();
        }
    }

    fn note(&self, id: Pid, bytes: usize) {
        let members = &mut *self.members.lock();
        if let Some((_, size)) = members.sizes.get_mut(&id) {
            members.bytes = members.bytes - std::mem::replace(size, bytes) + bytes;
        }
        while members.bytes > self.bytes_max {
            let victim = members.sizes.iter().min_by_key(|(_, (state, bytes))| (*state, Reverse(*bytes)));
            let victim = *victim.expect("the bytes are some member's").0;
            let _ = kill_process(victim, Signal::KILL);
            members.forget(victim);
        }
    }
}

/// A start that has `taken` long is followed by a pause of nearly as long.
fn time_between_starts(taken: Duration) -> Duration {
    (taken + taken.saturating_sub(START_EVERY)).clamp(START_EVERY, START_TIME_MAX.1)
}

impl Members {
    /// It must come before the sandbox is dropped, after which its id may be another process's.
    fn forget(&mut self, id: Pid) {
        self.bytes -= self.sizes.remove(&id).map_or(0, |(_, bytes)| bytes);
    }

    fn set(&mut self, id: Pid, state: State) {
        self.sizes.entry(id).and_modify(|size| size.0 = state);
    }
}

impl Lease<'_> {
    /// Does `task`. `watch` is as for [`Sandbox::next`], and `answer` replies to the task's calls.
    pub fn run<T: Task, R: Serialize, E: From<Ended>>(
        &self,
        task: &T,
        mut watch: impl FnMut(Usage) -> Result<(), E>,
        mut answer: impl FnMut(T::Call) -> Result<R, E>,
    ) -> Result<T::Outcome, E> {
        let (Self { pool, id, .. }, mut leased) = (self, self.sandbox.lock());
        let sandbox = leased.as_mut().expect("a lease is for one task");
        let mut watch = |usage: Usage| {
            usage.check(Duration::MAX, pool.task_bytes_max)?;
            pool.note(*id, usage.memory_bytes);
            pool.end_start(self.starting.lock().take_if(|_| usage.cpu_time >= START_TIME_MAX.0));
            watch(usage)
        };
        sandbox.begin(task)?;
        let outcome = loop {
            let message = sandbox.next::<T, E>(&mut watch)?;
            pool.end_start(self.starting.lock().take());
            match message {
                Message::Call(call) => sandbox.reply(&answer(call)?)?,
                Message::Done(outcome) => break outcome,
            }
        };
        self.is_done.store(true, Relaxed);
        // What it has kept would count against the next task.
        let bytes = sandbox.memory_bytes();
        if bytes <= pool.task_bytes_max / 4 && !self.is_spoilt.load(Relaxed) {
            pool.note(*id, bytes);
            let mut members = pool.members.lock();
            members.set(*id, State::Idle);
            members.idle.extend(leased.take().map(|sandbox| (sandbox, Instant::now())));
            drop(members);
            pool.has_idle.notify_one();
        }
        Ok(outcome)
    }

    /// For a `watch` that makes a lasting `change` to the process, which then gets no other task.
    pub fn spoil(&self, change: impl FnOnce(Pid)) {
        self.is_spoilt.store(true, Relaxed);
        change(self.id);
    }

    /// For a `watch` that holds the task up: during `wait`, little is lost if it is killed.
    pub fn while_waiting<T>(&self, wait: impl FnOnce() -> T) -> T {
        if self.is_done.load(Relaxed) {
            return wait();
        }
        self.pool.members.lock().set(self.id, State::Waiting);
        let outcome = wait();
        self.pool.members.lock().set(self.id, State::Working);
        outcome
    }

    /// Whether it has been killed to make room for others, before the end of its task.
    pub fn is_evicted(&self) -> bool {
        !self.is_done.load(Relaxed) && !self.pool.members.lock().sizes.contains_key(&self.id)
    }
}

impl Drop for Lease<'_> {
    fn drop(&mut self) {
        self.pool.end_start(self.starting.get_mut().take());
        if self.sandbox.get_mut().is_some() {
            self.pool.members.lock().forget(self.id);
        }
    }
}

#[test]
fn no_sandbox_is_started_while_another_is_starting() {
    let pool = Pool::new(0, 0);
    let began = Instant::now();
    assert!(pool.take_idle().is_none());
    assert!(pool.members.lock().next_start >= Some(began + START_TIME_MAX.1));
    // (the milliseconds that a start took, those from its beginning to the next)
    for (taken, expected) in [(2, 10), (10, 10), (60, 110), (5_000, 1_000)] {
        assert_eq!(time_between_starts(Duration::from_millis(taken)).as_millis(), expected);
    }
}
