//! Settles what an attempt leaves to audits. That cannot change once it has begun, so an audit may have to wait for its end.
//!
//! A waiting audit holds its permit, so the next attempt leaves it room, however soon that begins.

use tokio::sync::{Semaphore, watch};

use crate::MemoryShares;
use crate::memory::AUDITS_MAX;

/// Whether an attempt has all of reasoning's share.
#[derive(Default)]
pub struct Loans(watch::Sender<bool>);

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
        self.0.send_modify(|has_all| {
            left = shares.left_to_audits(AUDITS_MAX - audits.available_permits());
            *has_all = left == 0;
        });
        AttemptMemory { bytes: shares.reasoning_beside(0) - left, loans: self }
    }

    /// Returns once an audit that holds its permit may make checks.
    pub async fn room_for_check(&self) {
        drop(self.0.subscribe().wait_for(|has_all| !has_all).await);
    }
}

impl Drop for AttemptMemory<'_> {
    fn drop(&mut self) {
        self.loans.0.send_replace(false);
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
