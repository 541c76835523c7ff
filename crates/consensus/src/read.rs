//! Lets many callers share one linearizable read.
//!
//! A read is good for a caller only if it began after the caller arrived. So those who find every slot
//! busy all wait for the next read in one of them, and however many they are, one read for each slot is in flight.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use serde::{Deserialize, Serialize};
use tessera_catalog::Catalog;
use tokio::runtime::Handle;
use tokio::sync::Mutex;

use crate::Error;
use crate::replica::Position;

/// What a read learns from the leader.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Committed {
    pub position: Position,
    /// The latest version at that position or after it, if there is one to read.
    pub version: Option<u64>,
    /// Those of the catalog that has this version.
    pub access_changes: u64,
}

/// The latest version, unless the cluster is not yet created or restored, or has lost history.
pub fn readable_version(catalog: &Catalog) -> Option<u64> {
    (catalog.check_serving().is_ok() && !catalog.is_restoring()).then(|| catalog.latest().version)
}

pub struct SharedRead<T>(Vec<Slot<T>>);

struct Slot<T> {
    begun: AtomicU64,
    finished: Arc<Mutex<Option<Finished<T>>>>,
}

/// The number and result of a read.
type Finished<T> = (u64, Result<T, Error>);

impl<T: Clone + Send + 'static> SharedRead<T> {
    pub fn new(slots: usize) -> Self {
        Self((0..slots).map(|_| Slot { begun: 0.into(), finished: Arc::default() }).collect())
    }

    /// A read that has begun keeps its slot until it ends, even if its caller gives up. So a silent node is not dialled over and over.
    pub async fn join(
        &self,
        runtime: &Handle,
        read: impl Future<Output = Result<T, Error>> + Send + 'static,
    ) -> Result<T, Error> {
        let slot = self.0.iter().find(|slot| slot.finished.try_lock().is_ok()).unwrap_or(&self.0[0]);
        let begun_before = slot.begun.load(Ordering::SeqCst);
        let mut finished = slot.finished.clone().lock_owned().await;
        if let Some((_, result)) = finished.as_ref().filter(|(number, _)| *number > begun_before) {
            return result.clone();
        }
        let number = slot.begun.fetch_add(1, Ordering::SeqCst) + 1;
        let read = runtime.spawn(async move { finished.insert((number, read.await)).1.clone() });
        read.await.map_err(Error::unavailable)?
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn those_who_find_every_slot_busy_share_the_next_read() {
        for (slots, expected) in [(1, [1, 2, 2, 2]), (2, [1, 2, 3, 3])] {
            let (shared, reads, runtime) =
                (SharedRead::new(slots), Arc::new(AtomicU64::new(1)), Handle::current());
            let read = |reads: Arc<AtomicU64>| async move { Ok(reads.fetch_add(1, Ordering::SeqCst)) };
            let joined = (0..4).map(|_| shared.join(&runtime, read(reads.clone())));
            assert_eq!(futures::future::try_join_all(joined).await.unwrap(), expected);
        }
    }
}
