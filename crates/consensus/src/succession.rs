//! Keeps the time without a leader short, when one falls silent and when a node is told to stop. Only speed rests on this.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures::future::BoxFuture;
use openraft::async_runtime::WatchReceiver;
use tessera_catalog::{Health, MemberCommand};
use tokio::time::{sleep, timeout};

use crate::Consensus;
use crate::raft::LEASE_MS;

/// At random, so that two voters seldom stand at once.
const STAND_EVERY_MS: std::ops::Range<u64> = 100..300;
/// The others may be stopping too, and then nobody answers.
const STEP_TIME_MAX: Duration = Duration::from_secs(1);

impl Consensus {
    /// Stands for election as soon as the leader's lease is over, where Raft would first wait for a timeout. The voters are only
    /// asked whether they would vote, so this cannot depose a leader that most of them hear. Any further round is left to Raft's timers.
    pub(crate) async fn stand_when_leader_is_silent(self) {
        let lease = Duration::from_millis(LEASE_MS);
        loop {
            sleep(Duration::from_millis(fastrand::u64(STAND_EVERY_MS))).await;
            // Raft's own timers know nothing of strain.
            let is_unstrained = self.0.network.strain() == 1.0;
            let may_stand = is_unstrained || !self.was_pushed_within(2 * lease);
            self.instance().inspect(|it| it.raft.runtime_config().elect(may_stand));
            if !self.was_pushed_within(lease)
                && self.was_pushed_within(2 * lease)
                && let Some(instance) = self.instance()
                && { instance.raft.metrics().borrow_watched().vote.committed }
            {
                instance.raft.trigger().elect(true).await.ok();
            }
        }
    }

    /// Has the next voter lead, if this node still does in this `term`. One that has just done so waits for a while.
    pub fn pass_on_the_lead(&self, term: u64) {
        *self.0.unfit_in_term.lock() = Some(term);
    }

    /// The first step of an orderly stop: if this node leads, another takes over.
    pub fn hand_over(&self) -> BoxFuture<'_, ()> {
        Box::pin(async {
            self.0.is_leaving.store(true, SeqCst);
            let (mut leaders, own) = (self.0.leader.subscribe(), &self.0.profile.address);
            let replaced = leaders.wait_for(|leader| leader.as_ref().is_none_or(|it| it.address != *own));
            if self.others_can_go_on() {
                _ = timeout(STEP_TIME_MAX, replaced).await;
            }
        })
    }

    /// The second: has this node called down, so that no run, copy or query waits to find that out.
    pub fn sign_off(&self) -> BoxFuture<'_, ()> {
        Box::pin(async {
            if let Some(holder) = self.holder().filter(|_| self.others_can_go_on()) {
                _ = timeout(
                    STEP_TIME_MAX,
                    self.propose(MemberCommand::Silent { holder, health: Health::Down }.into()),
                )
                .await;
            }
        })
    }

    pub(crate) fn is_leaving(&self) -> bool {
        self.0.is_leaving.load(SeqCst)
    }

    fn others_can_go_on(&self) -> bool {
        self.recent_leader().is_some() && (self.instance().is_none() || self.status().voters.len() > 2)
    }
}
