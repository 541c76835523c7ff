//! Versions that are kept because of their names: a tag, or a request that has named one lately.

use crate::{Catalog, Refusal};

/// The catalog lists the segments of each kept version. Beyond so many, those go first that were named longest ago.
const NAMED_MAX: usize = 128;

impl Catalog {
    /// Whether a version is kept for a tag, or since a request has named it.
    pub(crate) fn is_kept_by_name(&self, version: u64) -> bool {
        self.named_until.contains_key(&version) || self.tags.values().any(|tagged| *tagged == version)
    }

    /// The time until which a version is kept because requests have named it.
    pub fn named_until(&self, version: u64) -> u64 {
        self.named_until.get(&version).copied().unwrap_or(0)
    }

    pub(crate) fn keep_named(&mut self, version: u64, until_ms: u64) -> Result<(), Refusal> {
        self.check_readable(version)?;
        self.named_until.insert(version, until_ms.max(self.named_until(version)));
        if self.named_until.len() > NAMED_MAX {
            let first = self.named_until.iter().min_by_key(|(_, until)| **until).map(|(version, _)| *version);
            self.named_until.retain(|version, _| Some(*version) != first);
            self.drop_old_versions();
        }
        Ok(())
    }

    /// A study may have cited a tag, so one never moves.
    pub(crate) fn set_tag(&mut self, name: &str, version: Option<u64>) -> Result<(), Refusal> {
        let Some(version) = version else {
            self.tags.remove(name).ok_or_else(|| Refusal::UnknownTag(name.to_owned()))?;
            self.drop_old_versions();
            return Ok(());
        };
        if self.purge.is_some() {
            return Err(Refusal::TagDuringPurge);
        }
        self.check_readable(version)?;
        match *self.tags.entry(name.to_owned()).or_insert(version) {
            other if other != version => Err(Refusal::TagInUse { tag: name.to_owned(), version: other }),
            _ => Ok(()),
        }
    }

    /// Refuses a purge that would drop tagged versions.
    pub(crate) fn check_untagged(&self) -> Result<(), Refusal> {
        if self.tags.is_empty() {
            Ok(())
        } else {
            Err(Refusal::Tagged(crate::lost::summary(self.tags.keys())))
        }
    }

    fn check_readable(&self, version: u64) -> Result<(), Refusal> {
        if self.is_readable(version) { Ok(()) } else { Err(Refusal::VersionDropped(version)) }
    }
}
