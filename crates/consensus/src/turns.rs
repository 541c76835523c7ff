//! Keeps a proposal whose sender has given up from taking effect after a later one.
//!
//! A proposal may lie in a socket for minutes. Its client is told 503, succeeds on another node, and goes on to other changes, which the
//! old proposal would undo. So a command that is not safe to apply late belongs to a [`Line`]. Its sender first takes a *turn* from the
//! leader, and the leader writes it to the log only in the same term, and only if no later turn of that line has overtaken it.
//!
//! Whatever begins after a sender has given up gets a later turn, or a later term. So the old proposal is in the log before it, or never.
//! No clock is involved. A sender that is overtaken and still waiting takes another turn, and has that reserved, so that it does not starve.
//!
//! The client's request may be late too, as when its node was paused. So with the turn in hand, the sender checks that the client is still there.
//!
//! Behind a proxy, a client that has left may seem to be there. So an operator's client takes a turn of its own before each try, and
//! the leader refuses the request once an operator's request of a later turn has been let in.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tessera_catalog::{
    Command as C, Command, DraftCommand as D, FileCommand as F, InputCommand as I, MemberCommand as M,
    NodeId, RunCommand as R, SettingCommand as S,
};
use tokio::sync::{OwnedMutexGuard, watch};
use tokio::time::{Instant, timeout_at};

use crate::recovery::Epoch;

/// No turn is given out after a reserved one whose proposal has not arrived, until this long after it was asked for.
/// So nobody waits longer for a turn, however many senders before it have left.
const RESERVED_FOR: Duration = Duration::from_secs(2);

/// Says whether a client has left.
pub type HasLeft = Arc<dyn Fn() -> bool + Send + Sync>;

tokio::task_local! {
    static HAS_CLIENT_LEFT: HasLeft;
    static CLIENTS_TURN: Option<Turn>;
}

/// Runs the `work` of a request whose client may have [taken a turn](crate::Consensus::take_turn) before sending it.
pub fn in_turn<F: Future>(turn: Option<Turn>, work: F) -> impl Future<Output = F::Output> {
    CLIENTS_TURN.scope(turn, work)
}

/// The turn that this task works [in](in_turn).
pub fn clients_turn() -> Option<Turn> {
    CLIENTS_TURN.try_with(|turn| *turn).ok().flatten()
}

/// Runs the `work` of a client's request. Once the client `has_left`, it proposes nothing that is unsafe to apply late.
pub fn for_client<F: Future>(
    has_left: impl Fn() -> bool + Send + Sync + 'static,
    work: F,
) -> impl Future<Output = F::Output> {
    HAS_CLIENT_LEFT.scope(Arc::new(has_left), work)
}

/// Of the client that this task works [for](for_client), so that another task can propose in its place.
pub fn this_client() -> HasLeft {
    HAS_CLIENT_LEFT.try_with(Arc::clone).unwrap_or_else(|_| Arc::new(|| false))
}

/// Whether this task works [for a client](for_client) that has left.
pub fn has_client_left() -> bool {
    HAS_CLIENT_LEFT.try_with(|has_left| has_left()).unwrap_or(false)
}

/// Commands whose order matters to each other.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Line {
    /// All that clients ask for.
    Clients,
    /// What a node says about its own copies.
    Copies(NodeId),
    /// The processes that join at an address.
    Joins(String),
}

/// Where a command stands.
pub struct Ordering {
    pub line: Line,
    /// Such commands may overtake each other.
    pub only_adds: bool,
}

impl Ordering {
    /// `None` for a command that is safe however late it comes.
    pub fn of(command: &Command) -> Option<Self> {
        let (line, only_adds) = match command {
            C::Inputs(I::SaveBatch { upload, .. }) | C::Drafts(D::SaveInDraft { upload, .. }) => {
                (Line::Clients, upload.only_adds())
            }
            C::Inputs(I::SaveBatches { batches, .. }) => {
                (Line::Clients, batches.iter().all(|(_, it)| it.only_adds()))
            }
            C::Runs(R::StartRun { rebuild, .. }) => (Line::Clients, !rebuild),
            C::Drafts(
                D::StartDraftRun { rebase: true, .. } | D::CatchUpDraft { .. } | D::CreateDraft { .. },
            ) => (Line::Clients, true),
            C::Inputs(I::Withdraw { .. } | I::Purge { .. } | I::Restore { .. })
            | C::Drafts(
                D::WithdrawInDraft { .. }
                | D::SetRulesInDraft { .. }
                | D::PublishDraft { .. }
                | D::DiscardDraft { .. }
                | D::CancelDraft { .. },
            )
            | C::Runs(
                R::CreateDataset { .. } | R::DropDataset { .. } | R::CancelRun { .. } | R::SetRules { .. },
            )
            | C::Settings(
                S::SetCopies { .. }
                | S::KeepVersions { .. }
                | S::SetPartitions { .. }
                | S::KeepChanges { .. }
                | S::Set { .. }
                | S::SetArchive { .. }
                | S::SetTag { .. }
                | S::Protect { .. }
                | S::SetShapes { .. },
            )
            | C::Members(M::Drain { .. } | M::Remove { .. }) => (Line::Clients, false),
            C::Members(M::Ready { holder, .. }) | C::Files(F::Lost { holder, .. }) => {
                (Line::Copies(holder.node), false)
            }
            C::Files(F::Release { node, .. }) => (Line::Copies(*node), false),
            C::Members(M::Join { profile } | M::Reclaim { profile }) => {
                (Line::Joins(profile.address.clone()), false)
            }
            // These are written by a founder or by the leader itself, and never sent.
            C::Create { .. }
            | C::Recovered { .. }
            | C::Runs(R::Elected { .. })
            | C::Members(M::Overridden | M::Silent { .. } | M::Relieve { .. })
            | C::Settings(S::RaiseCopies { .. }) => return None,
            // These name a job, term, run or version, and the catalog refuses or ignores them once that is over.
            C::InTurn(_)
            | C::Files(F::Close { .. } | F::Fetched { .. } | F::Merge { .. })
            | C::Drafts(
                D::OpenScratchDraft { .. }
                | D::OpenRedaction { .. }
                | D::Redact { .. }
                | D::OpenDraftPart { .. }
                | D::PassDatasets { .. }
                | D::RestoreInDraft { .. }
                | D::NoteRefusal { .. }
                | D::NoteSeen { .. }
                | D::NoteConflict { .. }
                | D::RewriteDrafts { .. },
            )
            | C::Settings(S::NoteArchive { .. })
            | C::Inputs(I::NoteKeyedHashes { .. } | I::NoteMasks { .. } | I::RewriteBatches { .. })
            | C::Inputs(I::RestorePart { .. } | I::RefillBatch { .. } | I::Fold(_) | I::Collect { .. })
            | C::Inputs(I::Seal { .. } | I::Reopen { .. } | I::Repack { .. } | I::NoteCleaned { .. })
            | C::Runs(R::StartAttempt { .. } | R::EndAttempt { .. } | R::MoveWork { .. })
            | C::Runs(R::NextChangeset { .. } | R::Checkpoint { .. })
            | C::Runs(
                R::TurnToRebuild { .. }
                | R::DoublePartitions { .. }
                | R::LiftGuard { .. }
                | R::Publish { .. }
                | R::FailRun { .. }
                | R::StopRunaway { .. }
                | R::RecordStep { .. },
            ) => return None,
            // These state what stays true, or can only cost time.
            C::Inputs(
                I::Erased { .. }
                | I::Spared { .. }
                | I::CannotErase { .. }
                | I::NoteEffect { .. }
                | I::Parts { .. }
                | I::NoteFollowers { .. }
                | I::NoteGrace { .. }
                | I::ReportLost { .. }
                | I::PassOver { .. },
            )
            | C::Runs(
                R::NoteRound { .. }
                | R::KeepNamed { .. }
                | R::NoteChanges { .. }
                | R::Place { .. }
                | R::FreeLargeSteps { .. }
                | R::FreeReadVersions
                | R::FreeOldVersions,
            )
            | C::Drafts(D::StartDraftRun { rebase: false, .. })
            | C::Files(F::Open { .. })
            | C::Members(M::NoteSpeeds { .. } | M::NoteRoom { .. }) => return None,
        };
        Some(Self { line, only_adds })
    }
}

/// Whether only an operator asks for it.
pub fn is_an_operators(command: &Command) -> bool {
    let is_a_writers = matches!(
        command,
        C::Inputs(I::SaveBatch { .. } | I::SaveBatches { .. } | I::Withdraw { .. })
            | C::Runs(R::StartRun { .. } | R::CancelRun { .. })
            | C::Drafts(
                D::CancelDraft { .. }
                    | D::SaveInDraft { .. }
                    | D::WithdrawInDraft { .. }
                    | D::CreateDraft { .. }
                    | D::StartDraftRun { .. }
                    | D::PublishDraft { .. }
                    | D::DiscardDraft { .. }
            )
            | C::Settings(S::SetTag { .. })
    );
    !is_a_writers && Ordering::of(command).is_some_and(|it| it.line == Line::Clients)
}

/// A place in a line of one leader.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Turn {
    pub(crate) epoch: Epoch,
    pub(crate) term: u64,
    pub(crate) number: u64,
}

/// The turns that this process has given out as a leader.
#[derive(Default)]
pub struct Turns(Mutex<BTreeMap<Line, Arc<LineState>>>);

#[derive(Default)]
struct LineState {
    given_out: Arc<tokio::sync::Mutex<u64>>,
    writing: Arc<tokio::sync::Mutex<()>>,
    admitted: watch::Sender<Admitted>,
    /// The latest turn in which an operator's request was sent and then let in.
    operators: AtomicU64,
}

/// The latest turns whose proposals were let into the log.
#[derive(Clone, Copy, Default)]
struct Admitted {
    any: u64,
    not_only_adding: u64,
}

impl Turns {
    fn line(&self, line: Line) -> Arc<LineState> {
        self.0.lock().entry(line).or_default().clone()
    }

    /// The number of the next turn.
    pub async fn give_out(&self, line: Line, is_reserved: bool) -> u64 {
        let (line, deadline) = (self.line(line), Instant::now() + RESERVED_FOR);
        let mut given_out = line.given_out.clone().lock_owned().await;
        *given_out += 1;
        let (number, mut admitted) = (*given_out, line.admitted.subscribe());
        if is_reserved {
            tokio::spawn(async move {
                _ = timeout_at(deadline, admitted.wait_for(|admitted| admitted.any >= number)).await;
                drop(given_out);
            });
        }
        number
    }

    /// Whether an operator's request that was sent in this turn is the latest so far. Its proposal must have been admitted.
    pub fn is_latest_operator(&self, number: u64) -> bool {
        self.line(Line::Clients).operators.load(SeqCst) <= number
    }

    /// Ends the earlier turns of operators. The guard of this one's admission must still be held.
    pub fn admit_operator(&self, number: u64) {
        self.line(Line::Clients).operators.fetch_max(number, SeqCst);
    }

    /// `None` if the turn has been overtaken. Otherwise no other is admitted until the guard is dropped, by when its proposal must be on its way into the log.
    pub async fn admit(&self, ordering: Ordering, number: u64) -> Option<OwnedMutexGuard<()>> {
        let line = self.line(ordering.line);
        let writing = line.writing.clone().lock_owned().await;
        let Admitted { any, not_only_adding } = *line.admitted.borrow();
        if number < if ordering.only_adds { not_only_adding } else { any } {
            return None;
        }
        let not_only_adding = if ordering.only_adds { not_only_adding } else { number };
        line.admitted.send_replace(Admitted { any: any.max(number), not_only_adding });
        Some(writing)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn of_clients(only_adds: bool) -> Ordering {
        Ordering { line: Line::Clients, only_adds }
    }

    #[tokio::test]
    async fn only_additions_may_overtake_each_other() {
        for (earlier_adds, later_adds) in [(true, true), (true, false), (false, true), (false, false)] {
            let turns = Turns::default();
            let earlier = turns.give_out(Line::Clients, false).await;
            let later = turns.give_out(Line::Clients, false).await;
            assert!(turns.admit(of_clients(later_adds), later).await.is_some());
            assert_eq!(
                turns.admit(of_clients(earlier_adds), earlier).await.is_some(),
                earlier_adds && later_adds
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_reserved_turns_of_senders_that_have_left_do_not_add_up() {
        let (turns, started) = (Turns::default(), Instant::now());
        futures::future::join_all((0..20).map(|_| turns.give_out(Line::Clients, true))).await;
        turns.give_out(Line::Clients, false).await;
        assert!(started.elapsed() < 2 * RESERVED_FOR, "{:?}", started.elapsed());
    }

    #[tokio::test]
    async fn a_reserved_turn_holds_up_only_its_own_line_and_not_for_good() {
        let turns = Turns::default();
        let reserved = turns.give_out(Line::Clients, true).await;
        assert!(turns.give_out(Line::Clients, false).now_or_never().is_none());
        assert!(turns.give_out(Line::Copies(NodeId(0)), false).now_or_never().is_some());
        assert!(turns.give_out(Line::Clients, false).await > reserved);
    }
}
