//! Settles what an attempt leaves to audits. That cannot change once it has begun, so an audit may have to wait for its end.
//!
//! A waiting audit holds its permit, so the next attempt leaves it room, however soon that begins.

use tokio::sync::{Semaphore, SemaphorePermit, watch};

use crate::MemoryShares;
use crate::memory::AUDITS_MAX;

/// How reasoning's share is divided.
pub struct Loans {
    /// What each attempt under way has left of it to audits.
    left: watch::Sender<Vec<u64>>,
    /// One permit for each half of the rest.
    halves: Semaphore,
}

/// One attempt's memory. Drop it once the reasoning process has ended.
pub struct AttemptMemory<'a> {
    /// How much it is.
    pub bytes: u64,
    left: u64,
    loans: &'a Loans,
    _halves: SemaphorePermit<'a>,
}

impl Default for Loans {
    fn default() -> Self {
        Self { left: watch::Sender::default(), halves: Semaphore::new(2) }
    }
}

impl Loans {
    /// An attempt that `is_beside` another gets half. It waits only while the process of an attempt that has ended is being stopped.
    /// `audits` has the permits that no audit holds.
    pub async fn begin_attempt(
        &self,
        shares: MemoryShares,
        audits: &Semaphore,
        is_beside: bool,
    ) -> AttemptMemory<'_> {
        let (count, mut left) = (if is_beside { 1 } else { 2 }, 0);
        let halves = self.halves.acquire_many(count).await.expect("it is never closed");
        // Under the lock, so that each audit is either counted or finds that it must wait.
        self.left.send_modify(|unused| {
            left = shares.left_to_audits(AUDITS_MAX - audits.available_permits());
            unused.push(left);
        });
        let bytes = (shares.reasoning_beside(0) - left) * u64::from(count) / 2;
        AttemptMemory { bytes, left, loans: self, _halves: halves }
    }

    /// Returns once an audit that holds its permit may make checks.
    pub async fn room_for_check(&self) {
        drop(self.left.subscribe().wait_for(|left| !left.contains(&0)).await);
    }
}

impl Drop for AttemptMemory<'_> {
    fn drop(&mut self) {
        self.loans.left.send_modify(|all| {
            all.swap_remove(all.iter().position(|left| *left == self.left).expect("it was noted"));
        });
    }
}

#[test]
fn an_audit_waits_for_one_attempt_at_most() {
    use futures::FutureExt;
    let (loans, audits, shares) = (Loans::default(), Semaphore::new(AUDITS_MAX), MemoryShares::of(1 << 30));
    let first = loans.begin_attempt(shares, &audits, false).now_or_never().unwrap();
    let (_permit, mut room) = (audits.try_acquire().unwrap(), Box::pin(loans.room_for_check()));
    assert_eq!((first.bytes >> 20, (&mut room).now_or_never()), (512, None));
    drop(first);
    let second = loans.begin_attempt(shares, &audits, false).now_or_never().unwrap();
    assert_eq!((second.bytes >> 20, room.now_or_never()), (256, Some(())));
}

#[test]
fn two_attempts_have_no_more_than_one() {
    use futures::FutureExt;
    let (loans, audits, shares) = (Loans::default(), Semaphore::new(AUDITS_MAX), MemoryShares::of(1 << 30));
    let begin = |is_beside| loans.begin_attempt(shares, &audits, is_beside).now_or_never();
    let (live, side) = (begin(true).unwrap(), begin(true).unwrap());
    assert_eq!([live.bytes >> 20, side.bytes >> 20], [256, 256]);
    drop(live);
    assert!(begin(false).is_none());
    drop(side);
    let alone = begin(false).unwrap();
    assert!(alone.bytes >> 20 == 512 && begin(true).is_none());
}
