//! Versions that are kept because of their names: a tag, or a request that has named one lately.
//!
//! Invariant: a tag reads the very version that it was given to, or none. If that version has not come through a restore, or the
//! sides of a fork have given the tag to different versions, the tag is *lost*. Its name stays taken until the tag is deleted.

use std::collections::BTreeMap;

use tessera_api::SettingKind::Tag;

use crate::{Catalog, Refusal};

impl Catalog {
    /// The version that a tag reads.
    pub fn tagged(&self, tag: &str) -> Result<u64, Refusal> {
        if let Some(&version) = self.settings.tags.get(tag) {
            return self.check_readable(version).map(|()| version);
        }
        Err(match self.lost_tags().remove_entry(tag) {
            Some((tag, version)) => Refusal::TagLost { tag, version },
            None => Refusal::UnknownTag(tag.to_owned()),
        })
    }

    /// The tags that read no version any more, each with the number that its version had.
    pub fn lost_tags(&self) -> BTreeMap<String, u64> {
        let lost = self.tag_settings().filter(|(tag, ..)| self.kept_for(tag).is_none());
        lost.map(|(tag, version, _)| (tag.to_owned(), version)).collect()
    }

    /// The tags that keep a version here, less those that a restore has just found to be deleted.
    pub(crate) fn tags_in_force(&self) -> Vec<String> {
        let kept =
            self.tag_settings().filter(|(tag, version, _)| self.settings.tags.get(*tag) == Some(version));
        kept.map(|(tag, ..)| tag.to_owned()).collect()
    }

    fn kept_for(&self, tag: &str) -> Option<u64> {
        self.settings.tags.get(tag).copied().filter(|version| self.check_readable(*version).is_ok())
    }

    /// The name of the setting that gives a version this tag.
    pub(crate) fn tag_setting(&self, tag: &str, version: u64) -> String {
        format!("{tag}@{}", self.tag(version).unwrap_or_else(|| format!("{version}-")))
    }

    /// The tag, the number of the version, and the name of each such setting.
    fn tag_settings(&self) -> impl Iterator<Item = (&str, u64, &str)> {
        self.settings_of(Tag).filter_map(|(name, _)| {
            let (tag, version) = name.rsplit_once('@')?;
            Some((tag, version.split_once('-')?.0.parse().ok()?, name))
        })
    }

    pub(crate) fn follow_tags(&mut self) {
        let mut tags = BTreeMap::new();
        for (tag, version, name) in self.tag_settings() {
            let is_here = (version == 0
                || self.runs.main().closures.contains_key(&version)
                || self.outlived(version).is_some())
                && self.tag_setting(tag, version) == name;
            tags.entry(tag.to_owned()).and_modify(|it| *it = None).or_insert(is_here.then_some(version));
        }
        self.settings.tags = tags.into_iter().filter_map(|(tag, version)| Some((tag, version?))).collect();
        self.drop_old_versions();
    }

    /// A study may have cited a tag, so one never moves.
    pub(crate) fn set_tag(&mut self, tag: &str, version: Option<u64>, at_ms: u64) -> Result<(), Refusal> {
        self.check_serving()?;
        let taken = self.tag_settings().find(|it| it.0 == tag).map(|it| it.1);
        let Some(version) = version else {
            taken.ok_or_else(|| Refusal::UnknownTag(tag.to_owned()))?;
            self.forget_tag(tag, at_ms);
            self.drop_old_versions();
            return Ok(());
        };
        if self.inputs.purge().is_some() {
            return Err(Refusal::TagDuringPurge);
        }
        self.check_readable(version)?;
        if (1..self.runs.last_erasure()).contains(&version) && !self.is_tagged(version) {
            return Err(Refusal::TagBeforeErasure(version));
        }
        match taken.filter(|_| self.kept_for(tag) != Some(version)) {
            Some(other) => Err(Refusal::TagInUse { tag: tag.to_owned(), version: other }),
            None => {
                self.change_settings(Tag, &[(self.tag_setting(tag, version), Some(String::new()))], at_ms)
            }
        }
    }

    pub(crate) fn forget_tag(&mut self, tag: &str, at_ms: u64) {
        for name in Vec::from_iter(self.tag_settings().filter(|it| it.0 == tag).map(|it| it.2.to_owned())) {
            self.note_setting(Tag, &name, None, at_ms);
        }
        self.settings.tags.remove(tag);
    }

    /// Says why clients cannot read a version that has been published.
    pub fn check_readable(&self, version: u64) -> Result<(), Refusal> {
        let outlived = self.outlived(version).filter(|_| self.is_tagged(version));
        if outlived.and_then(|it| self.kept_closure(it)).is_some_and(|it| self.is_beyond_repair(it)) {
            return Err(Refusal::VersionUnreadable(version));
        }
        match self.is_readable(version) || outlived.is_some() {
            true => Ok(()),
            false if self.runs.broken_versions().contains(&version) => {
                Err(Refusal::VersionUnreadable(version))
            }
            false => Err(Refusal::VersionDropped(version)),
        }
    }
}
