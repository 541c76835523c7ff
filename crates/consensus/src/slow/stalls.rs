//! Notices that this process keeps being stopped, as on a machine that swaps or is paused. Its own timers show that plainly.
//!
//! Waiting for a core does not count, since [relief](super::relief) sees to that. On a crowded machine it is the leader that waits
//! longest, so each verdict would only make another node slow. See journal/epochs.md.

use std::collections::VecDeque;
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use crate::Consensus;

const NAP: Duration = Duration::from_millis(50);
/// So often it also times a task, for the [strain](super::strain).
const NAPS_PER_TASK: u64 = 5;
/// A busy machine wakes a sleeper sooner than this.
const STALL_MIN: Duration = Duration::from_millis(150);
/// One long pause counts for no more than this: it is over by the time that it is noticed.
const STALL_MAX: Duration = Duration::from_millis(800);
const WINDOW: Duration = Duration::from_secs(6);
/// So much of the window must be lost for the verdict, and it stands until less than the second is.
const LOST_MIN: (Duration, Duration) = (Duration::from_secs(3), Duration::from_secs(1));

#[derive(Default)]
struct Stalls {
    /// When each ended, and how long it was.
    recent: VecDeque<(Instant, Duration)>,
    are_too_many: bool,
}

impl Stalls {
    fn woke(&mut self, now: Instant, slept: Duration) -> bool {
        if slept > NAP + STALL_MIN {
            self.recent.push_back((now, (slept - NAP).min(STALL_MAX)));
        }
        self.recent.retain(|(ended, _)| now - *ended < WINDOW);
        let lost: Duration = self.recent.iter().map(|(_, length)| *length).sum();
        self.are_too_many = lost >= if self.are_too_many { LOST_MIN.1 } else { LOST_MIN.0 };
        self.are_too_many
    }
}

pub(super) const THIS_THREAD: &str = "/proc/thread-self";

/// For how long the `thread` with that folder has been ready and has not run, where the system says.
pub(super) fn time_without_a_core(thread: impl AsRef<Path>) -> Duration {
    let text = std::fs::read_to_string(thread.as_ref().join("schedstat")).unwrap_or_default();
    Duration::from_nanos(text.split(' ').nth(1).and_then(|it| it.parse().ok()).unwrap_or(0))
}

impl Consensus {
    pub(crate) async fn watch_for_stalls(self) {
        let alive = Arc::new(self);
        let node = Arc::downgrade(&alive);
        let watch = move || {
            let (mut stalls, mut before) =
                (Stalls::default(), (Instant::now(), time_without_a_core(THIS_THREAD)));
            for turn in 0_u64.. {
                thread::sleep(NAP);
                let (then, waited) =
                    std::mem::replace(&mut before, (Instant::now(), time_without_a_core(THIS_THREAD)));
                let waited = before.1.saturating_sub(waited);
                let slept = (before.0 - then).saturating_sub(waited);
                let (is_stalling, Some(node)) = (stalls.woke(before.0, slept), node.upgrade()) else {
                    return;
                };
                node.note_delay(waited);
                if turn % NAPS_PER_TASK == 0 {
                    let (node, spawned) = (Consensus::clone(&node), Instant::now());
                    node.0.network.urgent_runtime().spawn(async move {
                        // To the end of the queue.
                        tokio::task::yield_now().await;
                        node.note_delay(spawned.elapsed());
                    });
                }
                if !std::mem::replace(&mut node.0.fitness.lock().is_stalling, is_stalling) && is_stalling {
                    tracing::warn!("this process keeps being stopped; the others will work around it");
                }
            }
        };
        if let Err(error) = thread::Builder::new().name("stalls".into()).spawn(watch) {
            tracing::warn!(%error, "cannot watch for stalls");
        }
        std::future::pending().await
    }
}

#[test]
fn only_repeated_stalls_count() {
    // (case, how often a nap took how many milliseconds, the verdict at the end)
    let cases: [(_, &[(usize, u64)], _); 5] = [
        ("a busy machine", &[(100, 120)], false),
        ("one long pause", &[(1, 60_000)], false),
        ("a stutter", &[(8, 505)], true),
        ("a short relief", &[(8, 505), (40, 50)], true),
        ("recovery", &[(8, 505), (120, 50)], false),
    ];
    for (case, naps, verdict) in cases {
        let (mut stalls, mut now) = (Stalls::default(), Instant::now());
        for slept in naps.iter().flat_map(|(times, ms)| vec![Duration::from_millis(*ms); *times]) {
            now += slept;
            stalls.woke(now, slept);
        }
        assert_eq!(stalls.are_too_many, verdict, "{case}");
    }
}
