//! Settles what an attempt leaves to audits. That cannot change once it has begun, so an audit may have to wait for its end.
//! A large replacement borrows an audit's room.
//!
//! A waiting audit holds its permit, so the next attempt leaves it room, however soon that begins.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};

use crate::MemoryShares;
use crate::memory::AUDITS_MAX;

/// How long a borrower waits for an attempt to end, and how often it looks.
const WAIT_MAX: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_millis(10);

/// What the attempt under way has left of reasoning's share, if there is one.
#[derive(Default)]
pub struct Loans(watch::Sender<Option<u64>>);

/// One attempt's memory. Drop it once the reasoning process has ended.
pub struct AttemptMemory<'a> {
    /// How much it is.
    pub bytes: u64,
    loans: &'a Loans,
}

impl Loans {
    /// For one attempt at a time. `audits` has the permits that no audit holds.
    pub fn begin_attempt(&self, shares: MemoryShares, audits: &Semaphore) -> AttemptMemory<'_> {
        let mut left = 0;
        // Under the lock, so that each audit is either counted or finds that it must wait.
        self.0.send_modify(|unused| {
            left = shares.left_to_audits(AUDITS_MAX - audits.available_permits());
            *unused = Some(left);
        });
        AttemptMemory { bytes: shares.reasoning_beside(0) - left, loans: self }
    }

    /// Takes an audit's permit, and gives the bytes that go with it. Blocks for a few seconds if an attempt has those.
    pub fn borrow(
        &self,
        shares: MemoryShares,
        audits: &Arc<Semaphore>,
    ) -> Option<(OwnedSemaphorePermit, u64)> {
        let (permit, began) = (audits.clone().try_acquire_owned().ok()?, Instant::now());
        let lent = || shares.left_to_audits(AUDITS_MAX - audits.available_permits());
        while self.0.borrow().is_some_and(|left| left < lent()) {
            (began.elapsed() < WAIT_MAX).then(|| std::thread::sleep(LOOK_EVERY))?;
        }
        Some((permit, shares.reasoning_beside(0) - shares.reasoning_beside(1)))
    }

    /// Returns once an audit that holds its permit may make checks.
    pub async fn room_for_check(&self) {
        drop(self.0.subscribe().wait_for(|left| *left != Some(0)).await);
    }
}

impl Drop for AttemptMemory<'_> {
    fn drop(&mut self) {
        self.loans.0.send_replace(None);
    }
}

#[test]
fn an_audit_waits_for_one_attempt_at_most() {
    use futures::FutureExt;
    let (loans, audits, shares) = (Loans::default(), Semaphore::new(AUDITS_MAX), MemoryShares::of(1 << 30));
    let first = loans.begin_attempt(shares, &audits);
    let (_permit, mut room) = (audits.try_acquire().unwrap(), Box::pin(loans.room_for_check()));
    assert_eq!((first.bytes >> 20, (&mut room).now_or_never()), (512, None));
    drop(first);
    let second = loans.begin_attempt(shares, &audits);
    assert_eq!((second.bytes >> 20, room.now_or_never()), (256, Some(())));
}
