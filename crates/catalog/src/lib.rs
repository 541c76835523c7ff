//! The catalog: what the cluster has agreed on, as a state machine that refuses any command that would break
//! one of the README's promises. It does no I/O and reads no clock. Commands carry times, but only for reports, to expire old changes,
//! and to order changes of rules that were lost apart.
//!
//! [`Catalog::apply`] is the only way to change it, [`Command`] lists all that can happen,
//! [`policy`] decides what follows from the state alone, and [`coordinator`] what a run does next.
//! A clone shares its structure with the original, so every reader can have a snapshot of its own.
//!
//! On disk, fields and variants go by their names. So a struct can gain a field anywhere, if that is an `Option` or is marked
//! `#[serde(default)]`, and an enum can gain a variant. A name that a release has stored stays, or becomes a `#[serde(alias)]`.
//! Commands are free to change, since no release replays another's log. Between nodes, which all run one build, fields go by
//! position: `skip_serializing_if`, `flatten` and `untagged` do not work there.

mod archive;
mod batches;
mod branch;
mod cancellations;
mod change_log;
mod changes;
mod changesets;
mod checkpoints;
mod command;
pub mod coordinator;
mod datasets;
mod doubts;
mod drafts;
mod edition;
mod files;
mod followers;
mod fork;
mod ids;
mod inventory;
mod jobs;
mod ledger;
mod loading;
mod lost;
mod lost_purges;
mod lost_versions;
mod nodes;
mod options;
mod partition_count;
pub mod policy;
mod protection;
mod publication;
mod purge;
mod purge_step;
mod quotes;
mod refill;
mod refusal;
mod report;
mod restore;
mod rivals;
mod rule_sets;
mod runs;
mod sequences;
mod setbacks;
mod settings;
mod shapes;
mod sides;
#[cfg(test)]
mod simulation;
mod slots;
mod state;
mod stored;
mod tags;
mod unclaimed;
mod versions;
mod weight;
mod zones;

#[cfg(test)]
use simulation::planted;
#[cfg(not(test))]
use tessera_failpoints::planted;

pub use archive::{ArchiveClaim, ArchiveNote, ArchiveState};
pub use batches::{Batch, Chunk, HeldBatch, NewChunk, Part, Position, Upload, texts_bytes};
pub use branch::Branch;
pub use cancellations::Cancellations;
pub use change_log::{ChangeRoute, ChangeStep, PackedRows, RowsKind, StepRows};
pub use changes::ChangeOfRules;
pub use changesets::{Changeset, SealedChanges};
pub use checkpoints::{Bundle, Change, Checkpoint, Patch};
pub use command::{Command, Outcome};
pub use datasets::{Dataset, DatasetDefinition};
pub use drafts::{
    AwaitedInDraft, BackedUpChange, Draft, DraftBatchKey, DraftChange, DraftContents, DraftPart, DraftRecord,
    DraftUpdate, Preview, PublishedDraft, ToDraft, is_preview, is_scratch_draft, public_draft_id,
    scratch_draft,
};
pub use edition::EDITION;
pub use files::{Checksums, Content, File, Label, NewFile};
pub use followers::Followers;
pub use ids::{FileId, Holder, JobId, LayoutId, NodeId};
pub use jobs::{EndedJobs, Job, Purpose};
pub use ledger::{Bounds, Ledger, Records, Seal, Volume};
pub use loading::{Loaded, Loading};
pub use lost::{Event, LostHistory};
pub use nodes::{Copies, Health, Members, Node, Profile};
pub use partition_count::PARTITIONS_MAX;
pub use protection::Protection;
pub use purge::{LastPurge, Purge, Remaining, RewrittenVolumes};
pub use refill::Refilled;
pub use refusal::Refusal;
pub use report::{AttemptReport, Report, Round, RuleCounts, RunState};
pub use restore::{History, Restore};
pub use rule_sets::{RuleSets, Rules, RulesId};
pub use runs::{Attempt, EarlierRules, Run};
pub use sequences::Sequences;
pub use setbacks::Guard;
pub use settings::{Settings, has_setting, last_settings, overruled_settings};
pub use shapes::StandingShapes;
pub use slots::Slot;
pub use state::Catalog;
pub use stored::read_map;
pub use tessera_api::DraftIds;
pub use versions::{ClosureFiles, Placement, Version};
pub use weight::Weight;
