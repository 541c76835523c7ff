use std::sync::Arc;

use crate::fourth::api::{Setting, SettingKind};
use imbl::OrdMap;
use xxhash_rust::xxh3::xxh3_128;

use crate::fourth::refusal::require;
use crate::fourth::{Catalog, Event, Refusal};

pub type Settings = OrdMap<(SettingKind, String), Arc<Setting>>;

fn hash(name: &str) -> String {
    format!("{:032x}", xxh3_128(name.as_bytes()))
}

fn key(setting: &Setting) -> (SettingKind, String) {
    (setting.kind, if setting.value.is_some() { hash(&setting.name) } else { setting.name.clone() })
}

pub fn has_setting(settings: &Settings, change: &Setting) -> bool {
    settings.get(&key(change)).is_some_and(|last| last.number >= change.number)
}

fn take_if_later(settings: &mut Settings, change: &Setting) -> bool {
    let is_later = !has_setting(settings, change);
    if is_later {
        settings.insert(key(change), Arc::new(change.clone()));
    }
    is_later
}

impl Catalog {
    pub fn setting(&self, kind: SettingKind, name: &str) -> Option<&str> {
        self.settings.get(&(kind, hash(name))).filter(|it| it.name == name)?.value.as_deref()
    }

    pub fn settings_of(&self, kind: SettingKind) -> impl Iterator<Item = (&str, &str)> {
        let of_kind = self.settings.range((kind, String::new())..).take_while(move |(key, _)| key.0 == kind);
        of_kind.filter_map(|(_, it)| Some((it.name.as_str(), it.value.as_deref()?)))
    }

    pub fn note_setting(&mut self, kind: SettingKind, name: &str, value: Option<String>, at_ms: u64) {
        if self.setting(kind, name) != value.as_deref() {
            let key = (kind, hash(name));
            let number = at_ms.max(self.settings.get(&key).map_or(0, |last| last.number) + 1);
            let name = if value.is_some() { name.to_owned() } else { key.1.clone() };
            self.settings.insert(key, Arc::new(Setting { kind, name, number, value }));
        }
    }

    pub fn change_settings(
        &mut self,
        kind: SettingKind,
        changes: &[(String, Option<String>)],
        at_ms: u64,
    ) -> Result<(), Refusal> {
        self.check_serving()?;
        changes.iter().for_each(|(name, value)| self.note_setting(kind, name, value.clone(), at_ms));
        self.take_effect(kind)
    }

    pub fn take_effect(&mut self, kind: SettingKind) -> Result<(), Refusal> {
        match kind {
            SettingKind::Dataset => self.follow_datasets()?,
            SettingKind::Protected => self.follow_protected(),
            SettingKind::Archive => self.follow_archive(),
            SettingKind::Tag => self.follow_tags(),
            SettingKind::Grant | SettingKind::Revoked => self.access_changes += 1,
            SettingKind::Blocked => {}
        }
        Ok(())
    }

    pub fn restore_settings(&mut self, changes: &[Event]) -> Result<Vec<SettingKind>, Refusal> {
        let mut kinds = Vec::new();
        for change in changes.iter().filter_map(Event::setting) {
            require(change.number < 1 << 53, "a number that JSON can carry")?;
            if take_if_later(&mut self.settings, change) && !kinds.contains(&change.kind) {
                kinds.push(change.kind);
            }
        }
        Ok(kinds)
    }

    pub fn note_older_settings(&mut self) {
        if self.settings.is_empty() {
            let patterns = self.protection.patterns.iter().map(|it| (SettingKind::Protected, it.clone()));
            let tags = self.tags.iter().map(|(tag, it)| (SettingKind::Tag, self.tag_setting(tag, *it)));
            for (kind, name) in Vec::from_iter(patterns.chain(tags)) {
                self.note_setting(kind, &name, Some(String::new()), 0);
            }
        }
    }
}
