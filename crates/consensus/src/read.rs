//! Lets many callers share one linearizable read.
//!
//! A read is good for a caller only if it began after the caller arrived. So those who find every slot
//! busy all wait for the next read, and however many they are, one read for each slot is in flight.
//!
//! No caller depends on another, whose runtime may be busy: the end of one read begins the next, and all get its result at once.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tessera_catalog::Catalog;
use tokio::runtime::Handle;
use tokio::sync::watch;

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

pub struct SharedRead<T>(Arc<Mutex<Slots<T>>>);

struct Slots<T> {
    free: usize,
    /// It begins when a slot comes free.
    next: Option<Read<T>>,
}

struct Read<T> {
    work: BoxFuture<'static, Result<T, Error>>,
    result: watch::Sender<Option<Result<T, Error>>>,
}

impl<T> Slots<T> {
    /// The next read for a slot, which is free if nobody waits for one.
    fn take_next(&mut self) -> Option<Read<T>> {
        let next = self.next.take().filter(|read| !read.result.is_closed());
        self.free += usize::from(next.is_none());
        next
    }
}

impl<T: Clone + Send + Sync + 'static> SharedRead<T> {
    pub fn new(slots: usize) -> Self {
        Self(Arc::new(Mutex::new(Slots { free: slots, next: None })))
    }

    /// A read that has begun keeps its slot until it ends, even if its caller gives up. So a silent node is not dialled over and over.
    pub async fn join(
        &self,
        runtime: &Handle,
        read: impl Future<Output = Result<T, Error>> + Send + 'static,
    ) -> Result<T, Error> {
        let (mut result, mut begun) = {
            let slots = &mut *self.0.lock();
            let new = || Read { work: read.boxed(), result: watch::Sender::new(None) };
            let result = slots.next.get_or_insert_with(new).result.subscribe();
            let begun = slots.next.take_if(|_| slots.free > 0);
            slots.free -= usize::from(begun.is_some());
            (result, begun)
        };
        if begun.is_some() {
            let slots = self.0.clone();
            runtime.spawn(async move {
                while let Some(Read { work, result }) = begun {
                    let outcome = work.await;
                    begun = slots.lock().take_next();
                    result.send_replace(Some(outcome));
                }
            });
        }
        let outcome = result.wait_for(Option::is_some).boxed().await.map_err(Error::unavailable)?;
        outcome.clone().expect("it was waited for")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn those_who_find_every_slot_busy_share_the_next_read() {
        for (slots, expected) in [(1, [1, 2, 2, 2]), (2, [1, 2, 3, 3])] {
            let (shared, runtime) = (SharedRead::new(slots), Handle::current());
            let joined = (1..=4).map(|caller| shared.join(&runtime, async move { Ok(caller) }));
            assert_eq!(futures::future::try_join_all(joined).await.unwrap(), expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn nobody_waits_for_a_caller_whose_runtime_does_not_get_to_it() {
        let (shared, runtime) = (SharedRead::new(1), Handle::current());
        let mut callers = [1, 2, 3].map(|caller| Box::pin(shared.join(&runtime, async move { Ok(caller) })));
        for caller in &mut callers {
            assert!(futures::poll!(caller).is_pending());
        }
        let last = tokio::time::timeout(crate::commit::PATIENCE, &mut callers[2]).await;
        assert_eq!(last.unwrap().unwrap(), 2);
    }
}
