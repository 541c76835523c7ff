//! Bounds the memory that large requests of one kind take, however many peers send them at once.
//!
//! A request waits in its socket until there is room for it. A sender that then stalls must not keep the others out,
//! so it loses its room, and waits for it again once the request has arrived. Only such requests exceed the quota.

use std::io;
use std::pin::pin;
use std::time::Duration;

use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

/// So much of any request is read without asking, which is all of most, and tells the kind of the others.
pub(crate) const FREE_BYTES: usize = 64 << 10;
const ARRIVAL_TIME_MAX: Duration = Duration::from_secs(1);

pub(crate) struct Quota {
    room: Semaphore,
    bytes: u32,
}

impl Quota {
    pub fn new(bytes: u64) -> Self {
        let bytes = bytes.try_into().unwrap_or(u32::MAX);
        Self { room: Semaphore::new(bytes as usize), bytes }
    }

    /// Lets a request of `bytes` finish its `arrival`. It takes up room until the permit is dropped.
    pub async fn admit(
        &self,
        bytes: usize,
        arrival: impl Future<Output = io::Result<()>>,
    ) -> io::Result<SemaphorePermit<'_>> {
        let room =
            async || self.room.acquire_many(self.bytes.min(bytes as u32)).await.expect("it is never closed");
        let (permit, mut arrival) = (room().await, pin!(arrival));
        if let Ok(arrived) = timeout(ARRIVAL_TIME_MAX, &mut arrival).await {
            return arrived.map(|()| permit);
        }
        drop(permit);
        arrival.await?;
        Ok(room().await)
    }
}
