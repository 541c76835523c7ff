//! Keeps a command that began before a cancellation from starting again what was cancelled.
//!
//! Cancellations have rising numbers. A client learns the last one before its first try, and names it in every try.

use serde::{Deserialize, Serialize};

use crate::{Catalog, Command, DraftCommand, InputCommand, Refusal, RunCommand};

/// The numbers of the last cancellations, or 0. Each draft has that of its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cancellations {
    /// Of anything.
    pub last: u64,
    /// Of a live run or a purge.
    pub live: u64,
    /// Of a run for which changes were waiting, with the version that they wait for.
    waiting: (u64, u64),
}

impl Catalog {
    /// Refuses a `command` that would undo a cancellation after the one that its client has `seen`.
    pub fn check_not_cancelled(&self, seen: u64, command: &Command) -> Result<(), Refusal> {
        let (waiting, version) = self.runs.cancellations.waiting;
        let last = match command {
            // Once somebody else has published those changes, there is nothing left to undo.
            Command::Runs(RunCommand::StartRun { rebuild: false, .. }) if version == self.next_version() => {
                waiting
            }
            Command::Runs(RunCommand::StartRun { rebuild: true, .. })
            | Command::Inputs(InputCommand::Purge { .. }) => self.runs.cancellations.live,
            Command::Drafts(DraftCommand::StartDraftRun { draft, .. }) => self.last_cancellation_of(draft),
            Command::Drafts(DraftCommand::PublishDraft { draft, .. }) => {
                self.last_cancellation_of(&draft.name)
            }
            _ => 0,
        };
        if last > seen { Err(Refusal::Cancelled) } else { Ok(()) }
    }

    /// That of a draft, or of the draft that it is a part of.
    pub fn last_cancellation_of(&self, name: &str) -> u64 {
        let of =
            |it: &crate::Draft| it.whole().map_or(it.last_cancellation, |it| self.last_cancellation_of(it));
        self.draft(name).map_or(0, of)
    }

    /// The numbers follow the clock, so that they count nothing, and still rise in a cluster that has been restored.
    fn new_cancellation(&mut self, at_ms: u64) -> u64 {
        self.runs.cancellations.last = at_ms.max(self.runs.cancellations.last + 1);
        self.runs.cancellations.last
    }

    pub(crate) fn note_cancelled_draft(&mut self, name: &str, at_ms: u64) {
        self.draft_mut(name).last_cancellation = self.new_cancellation(at_ms);
    }

    /// For a `run` that has not ended yet.
    pub(crate) fn note_cancelled_run(&mut self, run: u64, at_ms: u64) {
        let own = self.draft_of_run(run).map(|(name, it)| it.whole().unwrap_or(name));
        let draft = own.or(self.runs.main.next_draft.as_ref().map(|it| &it.name));
        if let Some(name) = draft.filter(|it| self.drafts.open().contains_key(*it)).cloned() {
            return self.note_cancelled_draft(&name, at_ms);
        }
        self.runs.cancellations.live = self.new_cancellation(at_ms);
        if self.has_news() {
            self.runs.cancellations.waiting = (self.runs.cancellations.live, self.next_version());
        }
    }
}
