//! Versions that are kept because of their names, until a purge drops their closures.

use super::change_log::ChangeLog;
use crate::{Catalog, Purpose, Refusal};

/// The catalog lists the segments of each kept version. Beyond so many, those go first that were named longest ago.
const NAMED_MAX: usize = 128;

impl Catalog {
    /// Whether a version is kept for a tag, or since a request has named it.
    pub(crate) fn is_kept_by_name(&self, version: u64) -> bool {
        self.runs.named_until.contains_key(&version)
            || self.settings.tags().values().any(|tagged| *tagged == version)
    }

    /// The time until which a version is kept because requests have named it.
    pub fn named_until(&self, version: u64) -> u64 {
        self.runs.named_until.get(&version).copied().unwrap_or(0)
    }

    pub(crate) fn keep_named(&mut self, version: u64, until_ms: u64) -> Result<(), Refusal> {
        self.check_readable(version)?;
        self.runs.named_until.insert(version, until_ms.max(self.named_until(version)));
        if self.runs.named_until.len() > NAMED_MAX {
            let first =
                self.runs.named_until.iter().min_by_key(|(_, until)| **until).map(|(version, _)| *version);
            self.runs.named_until.retain(|version, _| Some(*version) != first);
            self.drop_old_versions();
        }
        Ok(())
    }

    pub(crate) fn drop_closures_before(&mut self, version: u64) {
        // A merge would write old terms into a new file.
        let is_of_a_version =
            |purpose: &Purpose| matches!(purpose, Purpose::Read(_) | Purpose::Merge | Purpose::Holding(_));
        self.files.close_all(is_of_a_version);
        self.drafts.open().clone().keys().for_each(|name| self.rebase(name));
        self.runs.named_until.clear();
        while let Some(earlier) = self.runs.main.closures.first_entry().filter(|entry| *entry.key() < version)
        {
            let closure = earlier.remove();
            self.drop_closure(Some(closure));
        }
        self.keep_only_stand_ins_of(version);
        self.runs.main.change_log = ChangeLog::starting_at(version);
    }
}
