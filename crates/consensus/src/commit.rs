//! The requests that any node makes of the leader: to commit a proposal in its [turn](crate::turns), and to say how far the log is committed.

use std::sync::Arc;
use std::time::Duration;

use openraft::ReadPolicy;
use openraft::impls::ProgressResponder;
use openraft::vote::leader_id_std::CommittedLeaderId;
use serde::{Deserialize, Serialize};
use tessera_catalog::{Command, MemberCommand, Outcome, Refusal, policy};
use tokio::time::{Instant, sleep, timeout};

use crate::Consensus;
use crate::Error;
use crate::calls::Request;
use crate::entry::{Proposal, Verdict};
use crate::heartbeat::Leader;
use crate::raft::Instance;
use crate::read::{Committed, readable_version};
use crate::replica::{Position, Replica};
use crate::turns::{Line, Ordering, Turn, clients_turn, has_client_left, is_an_operators};

/// Long enough to outlast an election.
pub const PATIENCE: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(50);

fn instance_in(cluster: u64, node: &Consensus) -> Result<Arc<Instance>, Error> {
    node.instance()
        .filter(|instance| instance.epoch.cluster == cluster)
        .ok_or(Error::unavailable("the leader has stepped down"))
}

/// The term in which the instance takes itself for the leader.
fn term_of(instance: &Instance) -> Result<u64, Error> {
    Ok(instance.raft.as_leader().map_err(Error::unavailable)?.leader_id().term)
}

/// An operator stops a node as soon as it has been removed. By then no quorum may depend on it.
async fn until_only_members_vote(instance: &Instance) -> Result<(), Error> {
    let mut applied = instance.applied.clone();
    match timeout(PATIENCE, applied.wait_for(|it| it.replica.only_members_vote())).await {
        Ok(Ok(_)) => Ok(()),
        _ => Err(Error::unavailable("the removed node still has its vote; do not stop it yet")),
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct TakeTurn {
    cluster: u64,
    line: Line,
    is_reserved: bool,
}

impl Request for TakeTurn {
    const NAME: &'static str = "catalog.turn";
    type Reply = Turn;

    async fn answer(self, node: Consensus) -> Result<Turn, Error> {
        let instance = instance_in(self.cluster, &node)?;
        let (epoch, term) = (instance.epoch, term_of(&instance)?);
        Ok(Turn { epoch, term, number: node.0.turns.give_out(self.line, self.is_reserved).await })
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Propose {
    cluster: u64,
    proposal: Proposal,
    /// For a command that has an [`Ordering`].
    turn: Option<Turn>,
    /// That which the client took before it sent its request.
    clients_turn: Option<Turn>,
}

impl Request for Propose {
    const NAME: &'static str = "catalog.propose";
    /// `None` if its turn is over.
    type Reply = Option<(Position, Verdict)>;

    async fn answer(self, node: Consensus) -> Result<Self::Reply, Error> {
        let instance = instance_in(self.cluster, &node)?;
        if let Command::Members(MemberCommand::Join { profile })
        | Command::Members(MemberCommand::Reclaim { profile }) = &*self.proposal.command
        {
            let replica = instance.applied.borrow().replica.clone();
            // An original that cannot be called would never be up, and its copy would give way for nothing.
            if let Some(copy) = replica.catalog.copy_in_place_of(profile)
                && !node.identify(&profile.address).await.is_ok_and(|it| it.profile == *profile)
            {
                return Ok(Some((Position::default(), Some(Err(Refusal::DiskInUse(copy))))));
            }
            if let Err(refusal) = node.check_may_grow(&replica, profile).await {
                return Ok(Some((Position::default(), Some(Err(refusal)))));
            }
        }
        let (epoch, term, command) = (instance.epoch, term_of(&instance)?, self.proposal.command.clone());
        let admitted =
            match (Ordering::of(&command), self.turn.filter(|it| (it.epoch, it.term) == (epoch, term))) {
                (None, _) => None,
                (Some(_), None) => return Ok(None),
                (Some(ordering), Some(turn)) => {
                    let Some(admitted) = node.0.turns.admit(ordering, turn.number).await else {
                        return Ok(None);
                    };
                    Some(admitted)
                }
            };
        let is_removal = matches!(*command, Command::Members(MemberCommand::Remove { .. }));
        let sent_in = self.clients_turn.or(self.turn).filter(|_| is_an_operators(&command));
        if let Some(sent_in) = sent_in {
            let taken = self.turn.map_or(0, |turn| turn.number);
            let is_given_out = (sent_in.epoch, sent_in.term) == (epoch, term) && sent_in.number <= taken;
            if !(is_given_out && node.0.turns.is_latest_operator(sent_in.number)) {
                return Ok(Some((Position::default(), Some(Err(Refusal::TurnIsOver)))));
            }
            // A removal is tried every second, perhaps for hours. It ends other turns only when it succeeds.
            if !is_removal {
                node.0.turns.admit_operator(sent_in.number);
            }
        }
        if let Command::Members(MemberCommand::Remove { node: leaving }) = *command {
            let replica = instance.applied.borrow().replica.clone();
            let voters = replica.voters().into_keys().collect();
            if !policy::keeps_quorum_without(&replica.catalog, leaving, &voters, &node.answering()) {
                return Ok(Some((replica.position(), Some(Err(Refusal::NeededForQuorum(leaving))))));
            }
        }
        let (responder, written) = ProgressResponder::complete_only();
        let write = instance.raft.write(self.proposal).with_leader(CommittedLeaderId::new(term));
        write.responder(responder).await.map_err(Error::unavailable)?;
        // The next removal must be judged with this one applied.
        let admitted = admitted.filter(|_| is_removal);
        let written = written.await.map_err(Error::unavailable)?.map_err(Error::unavailable)?;
        if let (true, Some(sent_in), Some(Ok(_))) = (is_removal, sent_in, &written.data) {
            node.0.turns.admit_operator(sent_in.number);
        }
        drop(admitted);
        // One that finds no such node may be the retry of one that was told to wait.
        if is_removal && matches!(written.data, Some(Ok(_) | Err(Refusal::UnknownNode(_)))) {
            until_only_members_vote(&instance).await?;
        }
        Ok(Some((Position { epoch, index: written.log_id.index }, written.data)))
    }
}

/// A node that is short of CPU holds each of its reads back for so long, so that more callers share the next.
const SHARING_TIME: Duration = Duration::from_millis(30);

/// How far the log is committed, confirmed by a quorum after the request arrived. No lease is trusted.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReadIndex {
    pub cluster: u64,
}

impl Request for ReadIndex {
    const NAME: &'static str = "catalog.read";
    type Reply = Committed;

    async fn answer(self, node: Consensus) -> Result<Committed, Error> {
        node.check_cluster(self.cluster)?;
        let leader = node.clone();
        let read = async move {
            let instance = instance_in(self.cluster, &leader)?;
            let read =
                instance.raft.ensure_linearizable(ReadPolicy::ReadIndex).await.map_err(Error::unavailable)?;
            // Followers may have committed more. What they did in earlier terms lies before this term's first entry.
            let passed_on = instance.log.passed_on().filter(|last| last > read.log_id());
            let position = Position {
                epoch: instance.epoch,
                index: passed_on.map_or(0, |it| it.index).max(read.index()),
            };
            let applied = &instance.applied.borrow().replica;
            let version = readable_version(&applied.catalog).filter(|_| applied.position() >= position);
            Ok(Committed { position, version, access_changes: applied.catalog.settings.access_changes() })
        };
        node.0.reads_as_leader.join(&node.0.network.urgent_runtime(), read).await
    }
}

impl Consensus {
    /// A turn for an operator's client to send its next request [in](crate::in_turn).
    pub async fn take_turn(&self) -> Result<Turn, Error> {
        self.ask_leader(|leader| async move {
            let take = TakeTurn { cluster: leader.epoch.cluster, line: Line::Clients, is_reserved: false };
            self.call(&leader.address, take, PATIENCE).await
        })
        .await
    }

    pub(crate) async fn propose_after(&self, after: Position, command: Command) -> Result<Outcome, Error> {
        self.submit(Proposal::new(after.index, command)).await
    }

    pub(crate) async fn submit(&self, proposal: Proposal) -> Result<Outcome, Error> {
        let is_join = matches!(
            *proposal.command,
            Command::Members(MemberCommand::Join { .. }) | Command::Members(MemberCommand::Reclaim { .. })
        );
        let (position, verdict) = self.ask_leader(|leader| self.propose_to(leader, &proposal)).await?;
        let result = verdict.ok_or(Error::unavailable("this node's copy is too far behind"))?;
        // Nothing is pushed to a node that was turned away.
        if !(is_join && result.is_err()) {
            self.catch_up(position).await?;
        }
        Ok(result?)
    }

    pub(crate) async fn propose_to(
        &self,
        leader: Leader,
        proposal: &Proposal,
    ) -> Result<(Position, Verdict), Error> {
        let (cluster, line) = (leader.epoch.cluster, Ordering::of(&proposal.command).map(|it| it.line));
        for is_reserved in [false, true] {
            let turn = match line.clone() {
                Some(line) => {
                    Some(self.call(&leader.address, TakeTurn { cluster, line, is_reserved }, PATIENCE).await?)
                }
                None => None,
            };
            if turn.is_some() && has_client_left() {
                return Err(Error::unavailable(
                    "the request has waited so long that its client may have given it up",
                ));
            }
            let propose = Propose { cluster, proposal: proposal.clone(), turn, clients_turn: clients_turn() };
            if let Some(written) = self.call(&leader.address, propose, PATIENCE).await? {
                return Ok(written);
            }
        }
        Err(Error::unavailable("later changes keep reaching the leader first"))
    }

    /// Tells a client why this node is not ready.
    pub fn why_waiting(&self) -> String {
        let lead_in = if self.is_cut_off() { "this node has no quorum, and is " } else { "" };
        format!("{lead_in}waiting for {}", self.0.waiting_for.lock())
    }

    pub(crate) fn waiting(&self) -> Error {
        Error::unavailable(self.why_waiting())
    }

    /// How a call to a leader has failed matters only while that leader is heard from.
    fn unless_cut_off(&self, failure: Option<Error>) -> Error {
        failure.filter(|_| !self.is_cut_off()).unwrap_or_else(|| self.waiting())
    }

    /// Whether this node is of a cluster, and hears from no leader of it. One that is turned away gets no heartbeats either.
    fn is_cut_off(&self) -> bool {
        let is_turned_away = self.holder().is_none() && self.0.leader.borrow().is_some();
        self.identity().cluster.is_some() && self.recent_leader().is_none() && !is_turned_away
    }

    /// Waits until this node's copy has all that is committed.
    pub(crate) async fn synchronise(&self) -> Result<(), Error> {
        self.catch_up(self.committed().await?.position).await
    }

    /// Says that the node has more readers than it can answer. For this long, they ask the leader less often.
    pub fn share_reads_for(&self, time: Duration) {
        *self.0.sharing_until.lock() = Instant::now() + time;
    }

    /// Whether it is short of CPU, for either reason.
    pub(crate) fn shares_reads(&self) -> bool {
        self.is_relieved() || Instant::now() < *self.0.sharing_until.lock()
    }

    /// How far the log is committed.
    pub(crate) async fn committed(&self) -> Result<Committed, Error> {
        let (node, runtime) = (self.clone(), self.0.network.urgent_runtime());
        let read = self.0.reads.join(&runtime, async move {
            let node = &node;
            if node.shares_reads() {
                sleep(SHARING_TIME).await;
            }
            node.ask_leader(|leader| async move {
                node.call(&leader.address, ReadIndex { cluster: leader.epoch.cluster }, PATIENCE).await
            })
            .await
        });
        let silence = || self.unless_cut_off(Some(Error::unavailable("no leader answers")));
        timeout(self.0.network.stretched(PATIENCE), read).await.unwrap_or_else(|_| Err(silence()))
    }

    pub(crate) async fn wait_for_copy(&self, will_do: impl Fn(&Replica) -> bool) -> Result<(), Error> {
        let mut copy = self.0.copy.subscribe();
        let reached =
            timeout(self.0.network.stretched(PATIENCE), copy.wait_for(|copy| will_do(&copy.replica))).await;
        reached.map(drop).map_err(|_| Error::unavailable("this node's copy is behind"))
    }

    async fn catch_up(&self, position: Position) -> Result<(), Error> {
        self.wait_for_copy(|replica| replica.position() >= position).await
    }

    /// Repeats a request until a leader answers, turning to a new leader as soon as there is one.
    async fn ask_leader<T, F: Future<Output = Result<T, Error>>>(
        &self,
        ask: impl Fn(Leader) -> F,
    ) -> Result<T, Error> {
        let (mut leaders, mut failure) = (self.0.leader.subscribe(), None);
        let asking = async {
            loop {
                let leader = leaders.borrow_and_update().clone();
                let attempt = async {
                    if let Some(leader) = leader {
                        match ask(leader).await {
                            Ok(reply) => return Some(reply),
                            Err(error) => failure = Some(error),
                        }
                    }
                    sleep(RETRY_PAUSE).await;
                    None
                };
                tokio::select! {
                    reply = attempt => if let Some(reply) = reply { return reply },
                    _ = leaders.changed() => {}
                }
            }
        };
        let reply = timeout(self.0.network.stretched(PATIENCE), asking).await;
        reply.map_err(|_| self.unless_cut_off(failure))
    }
}
