//! A share of a node's memory, which requests take parts of in the order in which they ask.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Room for so many bytes. Its clones are the same room. Whoever wants more than there is gets all of it, and so goes alone.
#[derive(Clone)]
pub struct Room {
    free_kib: Arc<Semaphore>,
    all_kib: u32,
}

impl Room {
    /// One that is all free.
    pub fn new(bytes: u64) -> Self {
        let all_kib = (bytes >> 10).clamp(1, u32::MAX.into()) as u32;
        Self { free_kib: Arc::new(Semaphore::new(all_kib as usize)), all_kib }
    }

    /// Waits for so many bytes, which are taken until the permit is dropped.
    pub async fn take(&self, bytes: u64) -> OwnedSemaphorePermit {
        self.free_kib.clone().acquire_many_owned(self.kib(bytes)).await.expect("nobody closes it")
    }

    /// The same, if they are free now.
    pub fn try_take(&self, bytes: u64) -> Option<OwnedSemaphorePermit> {
        self.free_kib.clone().try_acquire_many_owned(self.kib(bytes)).ok()
    }

    /// Whether there is another clone of it, or a permit.
    pub fn is_in_use(&self) -> bool {
        Arc::strong_count(&self.free_kib) > 1
    }

    fn kib(&self, bytes: u64) -> u32 {
        bytes.div_ceil(1 << 10).min(self.all_kib.into()) as u32
    }
}

#[test]
fn what_is_larger_than_the_room_goes_alone() {
    let room = Room::new(4 << 10);
    let small = room.try_take(1).unwrap();
    assert!(room.is_in_use() && room.try_take(u64::MAX).is_none() && room.try_take(3 << 10).is_some());
    drop(small);
    let large = room.try_take(u64::MAX).unwrap();
    assert!(room.try_take(1).is_none());
    drop(large);
    assert!(!room.is_in_use());
}
