//! A process follows one history. All that it keeps in memory rests on that: its number, the versions that it has cached, the ids
//! of attempts. So if the cluster has gone on without some of what the process has seen, it stops serving, and must *start afresh*.
//! Its successor finds the history file, and reports what the cluster lacks, as after any restart.

use std::collections::BTreeSet;

use futures::future::BoxFuture;

use crate::Consensus;

impl Consensus {
    /// Returns once this process has to be replaced by a new one on the same disk, and has left that what it knows.
    pub fn until_restart_is_due(&self) -> BoxFuture<'_, ()> {
        Box::pin(async {
            let mut due = self.0.restart_for.subscribe();
            let leader = due.wait_for(Option::is_some).await.ok().and_then(|leader| leader.clone());
            let leader = leader.expect("the sender lives as long as the node");
            if self.local().is_created() {
                self.until_recorded().await.ok();
            }
            // They are its claim to join an only voter again.
            self.remember_voters().await;
            // What a full disk has not taken is only in memory.
            if self.0.history_progress.borrow().failure.is_some() {
                self.meet(&leader, &mut BTreeSet::new()).await.ok();
            }
        })
    }
}
