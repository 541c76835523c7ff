//! A follower commits what its leader has left half sent. Until somebody does, no reader can tell whether those entries count.
//!
//! The follower sends the other followers the very message that the leader would send, with the leader's vote and a part of the
//! leader's log. Raft allows for repeated and late messages. And it applies the leader's own rule: an entry is committed once a
//! quorum has stored it in the term in which it was made. Every later leader then has it, whether or not the first ever heard of that quorum.
//! The leader is not counted, since its own copy may not have reached its disk.
//!
//! A leader that lives would still confirm reads at its old index. So each follower notes such an entry *before* it acknowledges
//! it, and tells the leader in every reply. The quorum that confirms a read shares a follower with the one that has committed.

use std::collections::BTreeSet;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::EntryPayload;

use super::Instance;
use crate::entry::{Entry, is_quorum};
use crate::replica::Replica;

/// How many committed entries a follower may lack, and still be brought up to date in this way.
const LAG_MAX: u64 = 32;

impl Instance {
    /// Commits and returns the entries that follow on a `committed` state. A change of voters is left to a leader.
    ///
    /// No entry is passed on again by a follower that has already sent or been sent it so, since each such message puts off an election.
    pub async fn commit_for_leader(&self, committed: &Replica) -> Option<Vec<Entry>> {
        let (index, voters) = (committed.position().index, committed.membership.membership());
        let message = self.log.as_sent_by_leader(index).filter(|_| committed.epoch == self.epoch)?;
        let (leader, last) = (message.vote.leader_id.voted_for, message.entries.last()?.log_id);
        if leader == self.id
            || message.prev_log_id != committed.applied
            || message.entries.iter().any(|entry| matches!(entry.payload, EntryPayload::Membership(_)))
            || !self.log.note_passed_on(Some(last))
        {
            return None;
        }
        let message = &message;
        let longer = self.log.as_sent_by_leader(index.saturating_sub(LAG_MAX));
        let longer = &longer.filter(|it| it.vote == message.vote)?;
        let store = |id| async move {
            if id == self.id {
                return self.log.flush().await.is_ok().then_some(id);
            }
            let link = self.transport.link(id, voters.get_node(&id)?);
            (link.pass_on(message).await? || link.pass_on(longer).await?).then_some(id)
        };
        let mut answers: FuturesUnordered<_> =
            voters.voter_ids().filter(|id| *id != leader).map(store).collect();
        let mut holders = BTreeSet::new();
        while !is_quorum(voters, |id| holders.contains(id)) {
            holders.extend(answers.next().await?);
        }
        Some(message.entries.clone())
    }
}
