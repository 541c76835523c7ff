//! Does the same thing to several items at once.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// Calls `work` for each item, on up to `threads` threads. After an error no further item is begun.
pub fn in_parallel<T: Sync>(
    items: &[T],
    threads: usize,
    work: impl Fn(&T) -> anyhow::Result<()> + Sync,
) -> anyhow::Result<()> {
    let (next, failure) = (AtomicUsize::new(0), OnceLock::new());
    std::thread::scope(|scope| {
        for _ in 0..threads.max(1).min(items.len()) {
            scope.spawn(|| {
                while let (None, Some(item)) = (failure.get(), items.get(next.fetch_add(1, Relaxed))) {
                    let _ = work(item).map_err(|error| failure.set(error));
                }
            });
        }
    });
    failure.into_inner().map_or(Ok(()), Err)
}
