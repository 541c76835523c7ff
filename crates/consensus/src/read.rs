//! Lets many callers share one linearizable read.
//!
//! A read is good for a caller only if it began after the caller arrived. So those who find every slot
//! busy all wait for the next read in one of them, and however many they are, one read for each slot is in flight.

use std::sync::atomic::{AtomicU64, Ordering};

use serde::{Deserialize, Serialize};
use tessera_catalog::Catalog;
use tokio::sync::Mutex;

use crate::Error;
use crate::replica::Position;

/// What a read learns from the leader.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Committed {
    pub position: Position,
    /// The latest version at that position or after it, if there is one to read.
    pub version: Option<u64>,
}

/// The latest version, unless the cluster is not yet created or restored, or has lost history.
pub fn readable_version(catalog: &Catalog) -> Option<u64> {
    (catalog.check_serving().is_ok() && !catalog.is_restoring()).then(|| catalog.latest().version)
}

pub struct SharedRead(Vec<Slot>);

impl SharedRead {
    pub fn new(slots: usize) -> Self {
        Self((0..slots).map(|_| Slot::default()).collect())
    }

    pub async fn join(
        &self,
        read: impl Future<Output = Result<Committed, Error>>,
    ) -> Result<Committed, Error> {
        let free = self.0.iter().find(|slot| slot.finished.try_lock().is_ok());
        free.unwrap_or(&self.0[0]).join(read).await
    }
}

#[derive(Default)]
struct Slot {
    begun: AtomicU64,
    /// The number and result of the last read that was finished.
    finished: Mutex<Option<(u64, Result<Committed, Error>)>>,
}

impl Slot {
    async fn join(&self, read: impl Future<Output = Result<Committed, Error>>) -> Result<Committed, Error> {
        let begun_before = self.begun.load(Ordering::SeqCst);
        let mut finished = self.finished.lock().await;
        if let Some((_, result)) = finished.as_ref().filter(|(number, _)| *number > begun_before) {
            return result.clone();
        }
        let number = self.begun.fetch_add(1, Ordering::SeqCst) + 1;
        let result = read.await;
        *finished = Some((number, result.clone()));
        result
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test]
    async fn those_who_find_every_slot_busy_share_the_next_read() {
        for (slots, expected) in [(1, [1, 2, 2, 2]), (2, [1, 2, 3, 3])] {
            let (shared, reads) = (SharedRead::new(slots), Cell::new(0));
            let read = || async {
                reads.set(reads.get() + 1);
                let index = reads.get();
                tokio::task::yield_now().await;
                Ok(Committed { position: Position { index, ..Position::default() }, version: None })
            };
            let results = futures::future::join_all((0..4).map(|_| shared.join(read()))).await;
            assert_eq!(
                Vec::from_iter(results.into_iter().map(|result| result.unwrap().position.index)),
                expected
            );
        }
    }
}
