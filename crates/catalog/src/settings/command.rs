//! What can happen to the settings.

use serde::{Deserialize, Serialize};

use super::options;
use crate::{Catalog, Holder, Outcome, Refusal};

/// A request to change the [`Settings`](crate::Settings). [`Command`](crate::Command) says what holds for all.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "fields are explained with their command")]
pub enum SettingCommand {
    /// Gives [standing settings](crate::Settings) of one kind these values, by their names. `None` removes one.
    Set { kind: tessera_api::SettingKind, changes: Vec<(String, Option<String>)>, at_ms: u64 },
    /// An operator changes the numbers of copies. One that is left out stays as it is, and goes on growing with the machines.
    SetCopies { batch: Option<usize>, segment: Option<usize>, at_ms: u64 },
    /// These processes all answer the leader, so the copies grow to [what their machines allow](crate::Catalog::copies_with).
    RaiseCopies { answering: Vec<Holder> },
    /// An operator changes how many of the latest versions keep their files.
    KeepVersions { count: u64, at_ms: u64 },
    /// An operator changes how long the changes between versions are kept.
    KeepChanges { kept_ms: u64, at_ms: u64 },
    /// An operator says how many partitions a closure gets when it is next built from the batches.
    SetPartitions { count: usize, at_ms: u64 },
    /// Gives a version a tag, which keeps it. Without a version, deletes the tag.
    SetTag { name: String, version: Option<u64>, at_ms: u64 },
    /// An operator says which graphs are [protected](crate::Protection).
    Protect { patterns: Vec<String>, at_ms: u64 },
    /// An operator changes the standing shapes.
    SetShapes { shapes: crate::StandingShapes },
    /// An operator names the place of the archive, in which all nodes have found this `mark`, or none.
    SetArchive { place: Option<String>, mark: Option<String>, at_ms: u64 },
    /// The leader of `term` says how far the archive in `place` has come.
    NoteArchive { place: String, term: u64, note: crate::ArchiveNote },
}

impl SettingCommand {
    pub(crate) fn needs_zones(&self) -> bool {
        matches!(self, Self::SetTag { .. } | Self::KeepVersions { .. } | Self::KeepChanges { .. })
    }
}

impl Catalog {
    pub(crate) fn apply_to_settings(&mut self, command: &SettingCommand) -> Result<Outcome, Refusal> {
        use SettingCommand as C;
        match command {
            C::Set { kind, changes, at_ms } => self.change_settings(*kind, changes, *at_ms)?,
            C::SetCopies { batch, segment, at_ms } => {
                self.set_copies(*batch, *segment)?;
                batch.inspect(|_| self.note_option(options::BATCH_COPIES, *at_ms));
                segment.inspect(|_| self.note_option(options::SEGMENT_COPIES, *at_ms));
            }
            C::RaiseCopies { answering } => self.settings.copies = self.copies_with(answering),
            C::KeepVersions { count, at_ms } => {
                self.keep_versions(*count)?;
                self.note_option(options::KEEP_VERSIONS, *at_ms)
            }
            C::KeepChanges { kept_ms, at_ms } => {
                self.keep_changes(*kept_ms);
                self.note_option(options::KEEP_CHANGES, *at_ms)
            }
            C::SetPartitions { count, at_ms } => {
                self.set_partitions(*count)?;
                self.note_option(options::PARTITIONS, *at_ms)
            }
            C::SetTag { name, version, at_ms } => self.set_tag(name, *version, *at_ms)?,
            C::Protect { patterns, at_ms } => self.protect(patterns, *at_ms)?,
            C::SetShapes { shapes } => self.set_shapes(shapes)?,
            C::SetArchive { place, mark, at_ms } => self.set_archive(place.clone(), mark.clone(), *at_ms)?,
            C::NoteArchive { place, term, note } => self.note_archive(place, *term, note)?,
        }
        Ok(Outcome::Done)
    }
}
