//! Everything that can happen to the catalog. Each part lists its own commands.

use serde::{Deserialize, Serialize};

use crate::{
    DraftCommand, FileCommand, InputCommand, JobId, MemberCommand, NodeId, Profile, Rules, RunCommand,
    SettingCommand,
};

/// A request to change the catalog. Each yields [`Outcome::Done`] unless it says otherwise.
/// `at_ms` is Unix time, for reports, and for the [number](crate::ChangeOfRules::number) of a change of rules.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "fields are explained with their command")]
pub enum Command {
    Members(MemberCommand),
    Files(FileCommand),
    Inputs(InputCommand),
    Drafts(DraftCommand),
    Runs(RunCommand),
    Settings(SettingCommand),
    /// Creates the cluster, at version 0. The nodes are numbered in this order, from 0.
    Create {
        nodes: Vec<Profile>,
        rules: Rules,
    },
    /// A new group of voters has taken over, which ends the attempt. It skips so many job ids, drawn at random, so that no file is named like one
    /// from a part of the history that was lost.
    Recovered {
        jobs_skipped: u64,
    },
    /// Applies commands in turn for the price of one commit, until one is refused. It yields what the last that was accepted does,
    /// and is refused only if the first is. Each must be safe to apply late.
    InTurn(Vec<Command>),
}

macro_rules! commands_of {
    ($($part:ident: $commands:ty),*) => {$(
        impl From<$commands> for Command {
            fn from(command: $commands) -> Self {
                Self::$part(command)
            }
        }
    )*};
}
commands_of!(Members: MemberCommand, Files: FileCommand, Inputs: InputCommand, Drafts: DraftCommand, Runs: RunCommand, Settings: SettingCommand);

impl Command {
    /// The term of the coordinator that sends it, if it decides anything about an attempt. It is refused in any other term.
    pub fn term(&self) -> Option<u64> {
        if let Self::Runs(command) = self { command.term() } else { None }
    }

    /// The time, if it ends a run that has not finished.
    pub(crate) fn end_of_run_ms(&self) -> Option<u64> {
        match *self {
            Self::Runs(RunCommand::FailRun { at_ms, .. } | RunCommand::StopRunaway { at_ms, .. }) => {
                Some(at_ms)
            }
            _ => None,
        }
    }

    /// Whether it brings changes or text for a report, which may quote terms.
    pub fn may_quote_terms(&self) -> bool {
        match self {
            Self::InTurn(commands) => commands.iter().any(Self::may_quote_terms),
            Self::Inputs(command) => matches!(command, InputCommand::Reopen { .. }),
            Self::Runs(command) => command.may_quote_terms(),
            _ => false,
        }
    }

    /// Whether it must wait while the cluster has lost history, or has yet to compare itself with its archive.
    pub(crate) fn needs_whole_history(&self) -> bool {
        match self {
            Self::Inputs(command) => command.needs_whole_history(),
            Self::Drafts(command) => command.needs_whole_history(),
            Self::Runs(command) => command.needs_whole_history(),
            _ => false,
        }
    }

    /// Whether it must wait while only one zone is up.
    pub(crate) fn needs_zones(&self) -> bool {
        match self {
            Self::Inputs(command) => command.needs_zones(),
            Self::Drafts(command) => command.needs_zones(),
            Self::Runs(command) => command.needs_zones(),
            Self::Settings(command) => command.needs_zones(),
            _ => false,
        }
    }
}

/// What an accepted command yields.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// Nothing more to say.
    Done,
    /// The node that joined.
    Node(NodeId),
    /// The job or attempt that was opened.
    Job(JobId),
    /// The batch is saved.
    Saved {
        /// False if it had been saved before, with the same content.
        created: bool,
        /// How many triples it has.
        triples: u64,
        /// The first version that holds it.
        version: u64,
        /// Its place in the order of batches.
        sequence: u64,
    },
    /// The run in progress.
    Run(u64),
    /// Whether there is the changeset that was asked for. If not, the attempt has had its last.
    Changeset(bool),
    /// The version that was published, or the first in which the command has effect.
    Version(u64),
}
