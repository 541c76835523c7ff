//! The catalog: what the cluster has agreed on, as a state machine that refuses any command that would break
//! one of the README's promises. It does no I/O and reads no clock. Commands carry times, but only for reports, to expire old changes,
//! and to order changes of rules that were lost apart.
//!
//! [`Catalog::apply`] is the only way to change it, [`Command`] lists all that can happen,
//! [`policy`] decides what follows from the state alone, and [`coordinator`] what a run does next.
//! The state has six parts, each a module with private fields and commands of its own: [`Members`], [`Files`], [`Inputs`], [`Drafts`],
//! [`Runs`] and [`Settings`].
//! A clone shares its structure with the original, so every reader can have a snapshot of its own.
//!
//! On disk, fields and variants go by their names. So a struct can gain a field anywhere, if that is an `Option` or is marked
//! `#[serde(default)]`, and an enum can gain a variant. A name that a release has stored stays, or becomes a `#[serde(alias)]`.
//! Commands are free to change, since no release replays another's log. Between nodes, which all run one build, fields go by
//! position: `skip_serializing_if`, `flatten` and `untagged` do not work there.

mod command;
pub mod coordinator;
mod drafts;
mod files;
mod ids;
mod inputs;
mod members;
pub mod policy;
mod refusal;
mod runs;
mod settings;
#[cfg(test)]
mod simulation;
mod state;
mod stored;

#[cfg(test)]
use simulation::planted;
#[cfg(not(test))]
use tessera_failpoints::planted;

pub use command::{Command, Outcome};
pub use drafts::{
    AwaitedInDraft, BackedUpChange, Draft, DraftBatchKey, DraftChange, DraftContents, DraftPart, DraftRecord,
    DraftUpdate, Preview, PublishedDraft, ToDraft, ToRewrite, is_preview, is_scratch_draft, public_draft_id,
    scratch_draft,
};
pub use drafts::{DraftCommand, Drafts};
pub use files::census::{Holding, Holdings};
pub use files::holders::{Checksums, Content, File, Label, NewFile};
pub use files::jobs::{EndedJobs, Job, Purpose};
pub use files::{Files, command::FileCommand};
pub use ids::{FileId, Holder, JobId, LayoutId, NodeId};
pub use inputs::batches::{Batch, Chunk, HeldBatch, NewChunk, Part, Position, Upload, texts_bytes};
pub use inputs::cleaning::{Cleaned, ToClean};
pub use inputs::fold::{Fold, Rewritten};
pub use inputs::followers::Followers;
pub use inputs::ledger::{Bounds, Ledger, Records, Seal, Volume};
pub use inputs::lost::{Event, LostHistory};
pub use inputs::parts::{Parts, PartsChange};
pub use inputs::purge::{LastPurge, Purge, Remaining, RewrittenVolumes};
pub use inputs::refill::Refilled;
pub use inputs::restore::{History, Restore};
pub use inputs::sequences::Sequences;
pub use inputs::weight::Weight;
pub use inputs::{Inputs, command::InputCommand};
pub use members::nodes::{Copies, Health, Node, Profile, Roster, Shortage};
pub use members::{Members, command::MemberCommand};
pub use refusal::Refusal;
pub use runs::attempts::{Attempt, EarlierRules, Run};
pub use runs::branch::Branch;
pub use runs::cancellations::Cancellations;
pub use runs::change_log::{ChangeRoute, ChangeStep, PackedRows, RowsKind, StepRows};
pub use runs::changes::ChangeOfRules;
pub use runs::changesets::{Changeset, SealedChanges};
pub use runs::checkpoints::{Bundle, Change, Checkpoint, Patch};
pub use runs::datasets::{Dataset, DatasetDefinition};
pub use runs::loading::{Loaded, Loading};
pub use runs::partition_count::PARTITIONS_MAX;
pub use runs::report::{AttemptReport, Report, Round, RuleCounts, RunState};
pub use runs::rule_sets::{RuleSets, Rules, RulesId};
pub use runs::setbacks::Guard;
pub use runs::slots::Slot;
pub use runs::versions::{ClosureFiles, Placement, Version};
pub use runs::{Runs, command::RunCommand};
pub use settings::archive::{ArchiveClaim, ArchiveNote, ArchiveState};
pub use settings::lists::DRAFT_OF_LIST;
pub use settings::protection::Protection;
pub use settings::redaction::{ForTag, redaction_batch};
pub use settings::shapes::StandingShapes;
pub use settings::standing::{StandingSettings, has_setting, last_settings, overruled_settings};
pub use settings::{Settings, command::SettingCommand};
pub use state::Catalog;
pub use stored::read_map;
pub use tessera_api::DraftIds;
