use std::collections::BTreeMap;

use crate::fourth::api::SettingKind::Tag;

use crate::fourth::{Catalog, Refusal};

const NAMED_MAX: usize = 128;

impl Catalog {
    pub fn is_kept_by_name(&self, version: u64) -> bool {
        self.named_until.contains_key(&version) || self.tags.values().any(|tagged| *tagged == version)
    }

    pub fn named_until(&self, version: u64) -> u64 {
        self.named_until.get(&version).copied().unwrap_or(0)
    }

    pub fn keep_named(&mut self, version: u64, until_ms: u64) -> Result<(), Refusal> {
        self.check_readable(version)?;
        self.named_until.insert(version, until_ms.max(self.named_until(version)));
        if self.named_until.len() > NAMED_MAX {
            let first = self.named_until.iter().min_by_key(|(_, until)| **until).map(|(version, _)| *version);
            self.named_until.retain(|version, _| Some(*version) != first);
            self.drop_old_versions();
        }
        Ok(())
    }

    fn kept_for(&self, tag: &str) -> Option<u64> {
        self.tags.get(tag).copied().filter(|version| self.is_readable(*version))
    }

    pub fn tag_setting(&self, tag: &str, version: u64) -> String {
        format!("{tag}@{}", self.tag(version).unwrap_or_else(|| format!("{version}-")))
    }

    fn tag_settings(&self) -> impl Iterator<Item = (&str, u64, &str)> {
        self.settings_of(Tag).filter_map(|(name, _)| {
            let (tag, version) = name.rsplit_once('@')?;
            Some((tag, version.split_once('-')?.0.parse().ok()?, name))
        })
    }

    pub fn follow_tags(&mut self) {
        let mut tags = BTreeMap::new();
        for (tag, version, name) in self.tag_settings() {
            let is_here = self.closure(version).is_some() && self.tag_setting(tag, version) == name;
            tags.entry(tag.to_owned()).and_modify(|it| *it = None).or_insert(is_here.then_some(version));
        }
        self.tags = tags.into_iter().filter_map(|(tag, version)| Some((tag, version?))).collect();
        self.drop_old_versions();
    }

    pub fn set_tag(&mut self, tag: &str, version: Option<u64>, at_ms: u64) -> Result<(), Refusal> {
        self.check_serving()?;
        let taken = self.tag_settings().find(|it| it.0 == tag).map(|it| it.1);
        let Some(version) = version else {
            taken.ok_or_else(|| Refusal::UnknownTag(tag.to_owned()))?;
            self.forget_tag(tag, at_ms);
            self.drop_old_versions();
            return Ok(());
        };
        if self.purge.is_some() {
            return Err(Refusal::TagDuringPurge);
        }
        self.check_readable(version)?;
        match taken.filter(|_| self.kept_for(tag) != Some(version)) {
            Some(other) => Err(Refusal::TagInUse { tag: tag.to_owned(), version: other }),
            None => {
                self.change_settings(Tag, &[(self.tag_setting(tag, version), Some(String::new()))], at_ms)
            }
        }
    }

    pub fn forget_tag(&mut self, tag: &str, at_ms: u64) {
        for name in Vec::from_iter(self.tag_settings().filter(|it| it.0 == tag).map(|it| it.2.to_owned())) {
            self.note_setting(Tag, &name, None, at_ms);
        }
        self.tags.remove(tag);
    }

    pub fn check_untagged(&self) -> Result<(), Refusal> {
        if self.tags.is_empty() {
            Ok(())
        } else {
            Err(Refusal::Tagged(crate::fourth::lost::summary(self.tags.keys())))
        }
    }

    fn check_readable(&self, version: u64) -> Result<(), Refusal> {
        if self.is_readable(version) { Ok(()) } else { Err(Refusal::VersionDropped(version)) }
    }
}
