//! What can happen to the runs.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Catalog, Checkpoint, Guard, JobId, LayoutId, Outcome, Placement, Refusal, Rules};

/// A request to change the [`Runs`](crate::Runs). [`Command`](crate::Command) says what holds for all.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "fields are explained with their command")]
pub enum RunCommand {
    /// A leader has begun its term, and goes on with the attempt of the one before. From now on only its own
    /// [term](crate::Command::term) is accepted.
    Elected { term: u64 },
    /// Changes the rules from the next version on, which is the [`Outcome::Version`]. Waits for a seal or guard.
    SetRules { rules: Rules, at_ms: u64 },
    /// Creates a dataset, from the next version on. Waits for a seal.
    CreateDataset { definition: Arc<crate::DatasetDefinition>, at_ms: u64 },
    /// Takes a dataset out of all versions.
    DropDataset { name: String, at_ms: u64 },
    /// Gives the partitions of a layout new homes. Repair then moves the files.
    Place { layout: LayoutId, placement: Placement },
    /// Starts a run, or names the one in progress. Yields [`Outcome::Run`].
    StartRun { rebuild: bool, at_ms: u64 },
    /// The leader of `term` starts an attempt, ending any other. It goes on from the run's checkpoint,
    /// or builds from nothing if there is none or `afresh` says so. Its `keepers` are given unless they are the homes. Yields [`Outcome::Job`].
    StartAttempt {
        term: u64,
        run: u64,
        placement: Placement,
        keepers: Option<Placement>,
        afresh: bool,
        at_ms: u64,
    },
    /// At the fixpoint of changeset `changeset - 1`: is there a changeset `changeset`? Everyone who asks gets the same
    /// [`Outcome::Changeset`]. The log of batches is sealed with the last changeset, or when there is none.
    NextChangeset { term: u64, attempt: JobId, changeset: u32 },
    /// Records the state after a round.
    Checkpoint { term: u64, attempt: JobId, checkpoint: Checkpoint },
    /// A changeset has taken a triple from its last graph. Ends the attempt, and has the next one build from nothing.
    TurnToRebuild { term: u64, attempt: JobId },
    /// A partition is full of terms. Ends the attempt, and has the next one build from the batches, in at least twice as many partitions.
    DoublePartitions { term: u64, attempt: JobId },
    /// Lets deletions, withdrawals and changes of rules set the run back again, if this guard is still on it.
    LiftGuard { guard: Guard },
    /// Ends an attempt, lifting its seal.
    EndAttempt { term: u64, attempt: JobId, reason: String },
    /// The same, only so that the next is quicker. Its `cost` goes to the run's budget for that.
    MoveWork { term: u64, attempt: JobId, reason: String, cost: std::time::Duration },
    /// Adds to the report of an attempt, open or not, that it got as far as this round.
    NoteRound { attempt: JobId, round: u32 },
    /// Makes the last checkpoint the next [`Outcome::Version`], or else the closure of its draft. `triples` counts the canonical form;
    /// `details` is JSON for the run's report.
    Publish { term: u64, attempt: JobId, triples: u64, details: String, at_ms: u64 },
    /// Adds to a run's report what it changed, as JSON.
    NoteChanges { run: u64, changes: String, contradictions: BTreeMap<String, u64> },
    /// Gives up a run that retrying cannot help.
    FailRun { term: u64, run: u64, reason: String, at_ms: u64 },
    /// Ends a run at any stage, unless it has published. One that has ended otherwise stays as it is.
    CancelRun { run: u64, at_ms: u64 },
    /// Ends the run of this attempt, which is about to fill the disks.
    StopRunaway { term: u64, attempt: JobId, reason: String, at_ms: u64 },
    /// A request has named this version, so no publication before this time drops it.
    KeepNamed { version: u64, until_ms: u64 },
    /// Records what changed in the [next step](crate::Catalog::next_step).
    RecordStep { step: std::sync::Arc<crate::ChangeStep> },
    /// A disk needs the room of the versions that only readers and their changes keep.
    FreeOldVersions,
    /// A disk needs the room of the old versions that only readers keep.
    FreeReadVersions,
    /// A disk needs the room of the large steps that start before this version.
    FreeLargeSteps { before: u64 },
}

impl RunCommand {
    pub(crate) fn term(&self) -> Option<u64> {
        match *self {
            Self::StartAttempt { term, .. }
            | Self::NextChangeset { term, .. }
            | Self::Checkpoint { term, .. }
            | Self::TurnToRebuild { term, .. }
            | Self::DoublePartitions { term, .. }
            | Self::EndAttempt { term, .. }
            | Self::MoveWork { term, .. }
            | Self::Publish { term, .. }
            | Self::FailRun { term, .. }
            | Self::StopRunaway { term, .. } => Some(term),
            _ => None,
        }
    }

    pub(crate) fn needs_whole_history(&self) -> bool {
        matches!(self, Self::SetRules { .. } | Self::StartRun { .. })
    }

    pub(crate) fn needs_zones(&self) -> bool {
        matches!(self, Self::SetRules { .. } | Self::CreateDataset { .. } | Self::DropDataset { .. })
    }

    pub(crate) fn may_quote_terms(&self) -> bool {
        matches!(
            self,
            Self::RecordStep { .. }
                | Self::Publish { .. }
                | Self::NoteChanges { .. }
                | Self::EndAttempt { .. }
                | Self::FailRun { .. }
                | Self::StopRunaway { .. }
        )
    }
}

impl Catalog {
    pub(crate) fn apply_to_runs(&mut self, command: &RunCommand) -> Result<Outcome, Refusal> {
        use RunCommand as C;
        match command {
            C::Elected { term } => self.elected(*term),
            C::SetRules { rules, at_ms } => return self.set_rules(rules, *at_ms).map(Outcome::Version),
            C::CreateDataset { definition, at_ms } => self.create_dataset(definition, *at_ms)?,
            C::DropDataset { name, at_ms } => self.drop_dataset(name, *at_ms)?,
            C::Place { layout, placement } => self.place(*layout, placement)?,
            C::StartRun { .. } if self.awaits_any() => return Err(Refusal::Restoring),
            C::StartRun { rebuild, at_ms } => return Ok(Outcome::Run(self.start_run(*rebuild, *at_ms))),
            C::StartAttempt { run, placement, keepers, afresh, at_ms, .. } => {
                let places = (placement, keepers.as_ref().unwrap_or(placement));
                return self.start_attempt(*run, places, *afresh, *at_ms).map(Outcome::Job);
            }
            C::NextChangeset { attempt, changeset, .. } => {
                return self.next_changeset(*attempt, *changeset).map(Outcome::Changeset);
            }
            C::Checkpoint { attempt, checkpoint, .. } => self.checkpoint(*attempt, checkpoint)?,
            C::TurnToRebuild { attempt, .. } => self.turn_to_rebuild(*attempt)?,
            C::DoublePartitions { attempt, .. } => self.double_partitions(*attempt)?,
            C::LiftGuard { guard } => self.lift_guard(*guard),
            C::EndAttempt { attempt, reason, .. } => self.give_up(*attempt, reason)?,
            C::MoveWork { attempt, reason, cost, .. } => self.move_work(*attempt, reason, *cost)?,
            C::NoteRound { attempt, round } => self.note_round(*attempt, *round),
            C::Publish { attempt, triples, details, at_ms, .. } => {
                return self.publish(*attempt, *triples, details, *at_ms);
            }
            C::NoteChanges { run, changes, contradictions } => {
                self.note_changes(*run, changes, contradictions)?
            }
            C::FailRun { run, reason, at_ms, .. } => self.fail_run(*run, reason, *at_ms)?,
            C::CancelRun { run, at_ms } => self.cancel_run(*run, *at_ms)?,
            C::StopRunaway { attempt, reason, at_ms, .. } => self.stop_runaway(*attempt, reason, *at_ms)?,
            C::KeepNamed { version, until_ms } => self.keep_named(*version, *until_ms)?,
            C::RecordStep { step } => self.record_step(step)?,
            C::FreeOldVersions => self.free_old_versions(),
            C::FreeReadVersions => self.free_read_versions(),
            C::FreeLargeSteps { before } => self.free_large_steps(*before),
        }
        Ok(Outcome::Done)
    }
}
