//! Stops the other workers of a process when one has failed.

use std::{
    panic,
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};

/// How often a waiting worker looks whether another of its process has failed.
pub(super) const ABANDON_CHECK: Duration = Duration::from_millis(50);

/// What a worker unwinds with when another of its process has failed.
pub(crate) struct Abandoned;

#[inline]
pub(crate) fn unwind_if(abandoned: &AtomicBool) {
    if abandoned.load(Ordering::Relaxed) {
        panic::resume_unwind(Box::new(Abandoned));
    }
}
