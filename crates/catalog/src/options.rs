//! The numbers that an operator sets for the whole cluster. Each is also a standing setting, so that backups and salvages carry it.

use tessera_api::SettingKind;

use crate::change_log::CHANGES_KEPT_MS;
use crate::refusal::require;
use crate::versions::VERSIONS_KEPT;
use crate::{Catalog, Copies, Refusal};

pub(crate) const COPIES: Copies = Copies { batch: 3, segment: 2 };

pub(crate) const BATCH_COPIES: &str = "batch-copies";
pub(crate) const SEGMENT_COPIES: &str = "segment-copies";
pub(crate) const KEEP_VERSIONS: &str = "keep-versions";
pub(crate) const KEEP_CHANGES: &str = "keep-changes";
pub(crate) const PARTITIONS: &str = "partitions";

impl Catalog {
    /// The name of each, its value, and its default.
    fn options(&self) -> [(&'static str, u64, u64); 5] {
        [
            (BATCH_COPIES, self.copies_wanted.batch as u64, COPIES.batch as u64),
            (SEGMENT_COPIES, self.copies_wanted.segment as u64, COPIES.segment as u64),
            (KEEP_VERSIONS, self.versions_kept, VERSIONS_KEPT),
            (KEEP_CHANGES, self.changes_kept_ms, CHANGES_KEPT_MS),
            (PARTITIONS, self.partitions.unwrap_or(0) as u64, 0),
        ]
    }

    /// Records that an operator has just set this one.
    pub(crate) fn note_option(&mut self, name: &str, at_ms: u64) {
        let value = self.options().into_iter().find(|it| it.0 == name).map(|it| it.1.to_string());
        self.note_setting(SettingKind::Option, name, value, at_ms);
    }

    /// Release 0.4 stored only their values.
    pub(crate) fn note_older_options(&mut self) {
        for (name, value, default) in self.options() {
            if value != default && self.is_created() && self.setting(SettingKind::Option, name).is_none() {
                self.note_option(name, 0);
            }
        }
    }

    /// For a restore. Copies for which there are too few machines follow as those are added.
    pub(crate) fn follow_options(&mut self) -> Result<(), Refusal> {
        let machines = self.machines(self.usable_nodes());
        for (name, own, _) in self.options() {
            let Some(text) = self.setting(SettingKind::Option, name) else { continue };
            let value: u64 =
                text.parse().map_err(|_| Refusal::Invalid(format!("expected a number for {name}")))?;
            let copies = |wanted: &mut usize, now: &mut usize| {
                (*wanted, *now) = (value as usize, machines.max(*now).min(value as usize));
                require(value > 0, "at least one copy")
            };
            match name {
                _ if value == own => {}
                BATCH_COPIES => copies(&mut self.copies_wanted.batch, &mut self.copies.batch)?,
                SEGMENT_COPIES => copies(&mut self.copies_wanted.segment, &mut self.copies.segment)?,
                KEEP_VERSIONS => self.keep_versions(value)?,
                KEEP_CHANGES => self.keep_changes(value),
                _ => self.set_partitions(value as usize)?,
            }
        }
        Ok(())
    }
}
