//! Reads that do without the leader. A node asks the voters once the leader is late, and takes whichever answer comes first.
//! A node without a vote asks three followers first, and the leader only once those are late: in a large cluster, reads would otherwise take much of the leader's core.
//!
//! Invariant: a copy at index *p* has all that was committed before a read began, if a quorum of **that copy's** voters, asked
//! after the read began, have live instances whose logs end at *p* or before. No clock is trusted.
//!
//! 1. Suppose that entry *p* + 1 had been committed. Raft changes its voters one step at a time, always through a joint entry, so
//!    the first quorum to commit it had a majority of one of the copy's sets of voters. The read has heard a majority of each set.
//!    So one instance is in both, and its log cannot end before *p* + 1: an instance drops a committed entry only for a snapshot, which counts from its arrival.
//! 2. An instance ends with its process, and the request names its group and id. So no old or empty disk can answer for it.
//! 3. A later group is founded only after enough instances were fenced to leave no quorum, and a fenced instance answers no more.
//!    Only an operator's override founds one beside a live quorum, which could then also elect a leader and answer through that.
//!
//! The copy takes in only entries that are committed, which the voters send along. If the leader has left some half sent, the voters
//! first [commit them in its place](crate::raft::Instance::commit_for_leader), and a leader that still lives learns of that before it confirms a read.
//!
//! So these reads see the whole catalog in the same order as those through the leader. Versions only rise, tags and drafts are
//! current, and a node that is cut off from the majority answers nothing, not even from a version that it has, which may have been purged.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::calls::Request;
use crate::commit::PATIENCE;
use crate::entry::is_quorum;
use crate::read::SharedRead;
use crate::recovery::{Epoch, InstanceId};
use crate::replica::{CatchUp, Position, Replica};
use crate::{Consensus, Error};

/// A leader that is well answers sooner, at less cost to the voters.
const LEADER_IS_LATE: Duration = Duration::from_millis(25);
/// By then the other voters have had time to stand in for a follower that is silent.
const FOLLOWERS_ARE_LATE: Duration = Duration::from_millis(100);
/// A leader that is well commits an entry within this time of sending it, unless the disks are slow.
const COMMIT_IS_LATE: Duration = Duration::from_millis(15);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(25);

/// Asks an instance where its log ends.
#[derive(Clone, Serialize, Deserialize)]
pub struct ShowLogEnd {
    instance: InstanceId,
    /// That of the asker's copy. It names the instance's group.
    position: Position,
    /// Only then is it worth committing in the leader's place.
    is_leader_late: bool,
}

impl Request for ShowLogEnd {
    const NAME: &'static str = "catalog.end";
    const IS_TRANSFER: bool = true;
    /// The index, and committed entries that the asker lacks.
    type Reply = (u64, CatchUp);

    async fn answer(self, node: Consensus) -> Result<Self::Reply, Error> {
        let epoch = self.position.epoch;
        let instance =
            node.instance().filter(|it| (it.epoch, it.id) == (epoch, self.instance) && !node.has_given_way());
        let instance = instance.ok_or(Error::unavailable("that instance has stopped"))?;
        let end = Position { epoch, index: instance.log.last_index() };
        let applied = instance.applied.borrow().since(node.position());
        node.take_in(epoch, CatchUp::Entries(applied.unwrap_or_default()));
        let committed = timeout(COMMIT_IS_LATE, node.wait_for_copy(|copy| copy.position() >= end)).await;
        if committed.is_err() && self.is_leader_late {
            let copy = node.0.copy.borrow().replica.clone();
            if let Some(committed) = instance.commit_for_leader(&copy).await {
                node.take_in(epoch, CatchUp::Entries(committed));
            }
        }
        let news = node.0.copy.borrow().since(self.position);
        Ok((end.index, CatchUp::Entries(news.unwrap_or_default())))
    }
}

impl Consensus {
    /// Returns once the voters have shown that this node's copy has all that was committed before the call, or once `through_leader` ends.
    pub(crate) async fn confirm_copy(
        &self,
        through_leader: impl Future<Output = Result<(), Error>>,
    ) -> Result<(), Error> {
        // A node that is short of CPU is mostly late itself, and five more calls would not help.
        let is_short = self.shares_reads();
        let followers = self.followers_to_ask_first().filter(|_| !is_short).unwrap_or_default();
        let through_voters = async {
            if followers.is_empty() {
                sleep(if is_short { 10 * LEADER_IS_LATE } else { LEADER_IS_LATE }).await;
            }
            loop {
                let copy = self.0.copy.borrow().replica.clone();
                if self.is_confirmed_by_voters_of(&copy, &followers).await {
                    return;
                }
            }
        };
        let through_leader = async {
            if !followers.is_empty() {
                sleep(FOLLOWERS_ARE_LATE).await;
            }
            through_leader.await
        };
        tokio::select! {
            biased;
            read = through_leader => read,
            () = through_voters.boxed() => Ok(()),
        }
    }

    /// A quorum without the leader and the relieved, drawn at random, if this node has no vote.
    fn followers_to_ask_first(&self) -> Option<Vec<InstanceId>> {
        let (leader, copy) = (self.recent_leader().filter(|_| self.is_ready())?, self.0.copy.borrow());
        let voters = copy.replica.membership.membership();
        let address = |id: &InstanceId| voters.get_node(id).map(|it| &it.address);
        if voters.voter_ids().any(|id| address(&id) == Some(&self.0.profile.address)) {
            return None;
        }
        let members = &copy.replica.catalog.members;
        let relieved =
            members.relieved().keys().filter_map(|node| Some(&members.nodes().get(node)?.profile.address));
        let spared = Vec::from_iter(relieved.chain([&leader.address]).map(Some));
        let followers = voters.voter_ids().filter(|id| !spared.contains(&address(id)));
        let drawn = fastrand::choose_multiple(followers, voters.voter_ids().count() / 2 + 1);
        is_quorum(voters, |id| drawn.contains(id)).then_some(drawn)
    }

    /// False once the copy has other voters than it had at `first`. If some are `preferred`, the others are asked only when those are late.
    async fn is_confirmed_by_voters_of(&self, first: &Replica, preferred: &[InstanceId]) -> bool {
        let (voters, mut copy) = (first.membership.membership(), self.0.copy.subscribe());
        self.0
            .log_ends
            .lock()
            .retain(|(epoch, id), _| *epoch == first.epoch && voters.get_node(id).is_some());
        let ask = |id: InstanceId, is_late: bool| async move {
            if is_late {
                sleep(ASK_AGAIN_AFTER).await;
            }
            let address = voters.get_node(&id).expect("a voter has a location").address.clone();
            (id, self.log_end_of((first.epoch, id), address, is_late || preferred.is_empty()).await)
        };
        let mut answers: FuturesUnordered<_> = voters
            .voter_ids()
            .map(|id| ask(id, !(preferred.is_empty() || preferred.contains(&id))))
            .collect();
        let mut ends = BTreeMap::new();
        loop {
            let index = {
                let now = &copy.borrow_and_update().replica;
                if (now.epoch, now.membership.log_id()) != (first.epoch, first.membership.log_id()) {
                    return false;
                }
                now.position().index
            };
            if is_quorum(voters, |id| ends.get(id).is_some_and(|end| *end <= index)) {
                return true;
            }
            tokio::select! {
                Some((id, end)) = answers.next() => {
                    if let Ok(end) = end {
                        ends.entry(id).and_modify(|least: &mut u64| *least = end.min(*least)).or_insert(end);
                    }
                    if ends.get(&id).is_none_or(|end| *end > self.position().index) {
                        answers.push(ask(id, true));
                    }
                }
                _ = copy.changed() => {}
            }
        }
    }

    /// However many read, each voter owes this node at most one answer.
    async fn log_end_of(
        &self,
        (epoch, instance): (Epoch, InstanceId),
        address: String,
        is_leader_late: bool,
    ) -> Result<u64, Error> {
        let new = || Arc::new(SharedRead::new(1));
        let (shared, node) =
            (self.0.log_ends.lock().entry((epoch, instance)).or_insert_with(new).clone(), self.clone());
        let ask = async move {
            let position = Position { epoch, ..node.position() };
            let (end, news) =
                node.call(&address, ShowLogEnd { instance, position, is_leader_late }, PATIENCE).await?;
            node.take_in(epoch, news);
            Ok(end)
        };
        shared.join(&self.0.network.urgent_runtime(), ask).await
    }
}
