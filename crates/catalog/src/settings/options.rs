//! The numbers that an operator sets for the whole cluster. Each is also a standing setting, so that backups and salvages carry it.

use tessera_api::SettingKind;

use crate::refusal::require;
use crate::runs::change_log::CHANGES_KEPT_MS;
use crate::runs::versions::VERSIONS_KEPT;
use crate::{Catalog, Copies, Refusal};

pub(crate) const COPIES: Copies = Copies { batch: 3, segment: 2 };
/// From so many machines on, some two are too often down at once. The simulation has only a few.
const SPARE_COPY_FROM_MACHINES: usize = if cfg!(test) { 6 } else { 64 };

pub(crate) const BATCH_COPIES: &str = "batch-copies";
pub(crate) const SEGMENT_COPIES: &str = "segment-copies";
pub(crate) const KEEP_VERSIONS: &str = "keep-versions";
pub(crate) const KEEP_CHANGES: &str = "keep-changes";
pub(crate) const PARTITIONS: &str = "partitions";

impl super::Settings {
    /// Gives a new cluster the defaults.
    pub(crate) fn create(&mut self) {
        (self.copies_wanted, self.versions_kept, self.changes_kept_ms) =
            (COPIES, VERSIONS_KEPT, CHANGES_KEPT_MS);
    }
}

impl Catalog {
    /// How many homes a partition should have. Unless an operator has named the copies, a large cluster has one more than a version needs.
    /// It then publishes without copying while a machine is down, and rebuilds nothing if two are lost. See journal/spare-copy.md.
    pub fn homes_wanted(&self) -> usize {
        let has_spare = self.members.nodes().len() >= SPARE_COPY_FROM_MACHINES
            && self.machines_staying() >= SPARE_COPY_FROM_MACHINES
            && self.setting(SettingKind::Option, SEGMENT_COPIES).is_none();
        self.settings.copies.segment + usize::from(has_spare)
    }

    pub(crate) fn keep_versions(&mut self, count: u64) -> Result<(), Refusal> {
        require(count >= 2, "at least two versions, so that the latest can be compared with the one before")?;
        self.settings.versions_kept = count;
        self.drop_old_versions();
        Ok(())
    }

    pub(crate) fn set_partitions(&mut self, count: usize) -> Result<(), Refusal> {
        require((1..=crate::PARTITIONS_MAX).contains(&count), "1 to 4,096 partitions")?;
        self.settings.partitions = Some(count);
        Ok(())
    }

    pub(crate) fn keep_changes(&mut self, kept_ms: u64) {
        self.settings.changes_kept_ms = kept_ms;
        if kept_ms == 0 {
            self.runs.forget_changes_before(self.latest().version);
        }
        self.drop_old_versions();
    }

    pub(crate) fn set_copies(&mut self, batch: Option<usize>, segment: Option<usize>) -> Result<(), Refusal> {
        require(batch != Some(0) && segment != Some(0), "at least one copy")?;
        for copies in [&mut self.settings.copies, &mut self.settings.copies_wanted] {
            *copies =
                Copies { batch: batch.unwrap_or(copies.batch), segment: segment.unwrap_or(copies.segment) };
        }
        self.check_enough_machines()
    }

    /// The name of each, its value, and its default.
    fn options(&self) -> [(&'static str, u64, u64); 5] {
        [
            (BATCH_COPIES, self.settings.copies_wanted.batch as u64, COPIES.batch as u64),
            (SEGMENT_COPIES, self.settings.copies_wanted.segment as u64, COPIES.segment as u64),
            (KEEP_VERSIONS, self.settings.versions_kept, VERSIONS_KEPT),
            (KEEP_CHANGES, self.settings.changes_kept_ms, CHANGES_KEPT_MS),
            (PARTITIONS, self.settings.partitions.unwrap_or(0) as u64, 0),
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
                BATCH_COPIES => {
                    copies(&mut self.settings.copies_wanted.batch, &mut self.settings.copies.batch)?
                }
                SEGMENT_COPIES => {
                    copies(&mut self.settings.copies_wanted.segment, &mut self.settings.copies.segment)?
                }
                KEEP_VERSIONS => self.keep_versions(value)?,
                KEEP_CHANGES => self.keep_changes(value),
                _ => self.set_partitions(value as usize)?,
            }
        }
        Ok(())
    }
}
