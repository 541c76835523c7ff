//! Standing settings. The history files, the alarm of lost history, salvage, backup and restore carry every [`SettingKind`] alike.
//!
//! Of two changes of one name the higher number wins, so a removal stays on record too. A number is no less than the time of its
//! change: between the sides of a fork the clocks decide.
//!
//! A new kind needs only its variant: [`Command::Set`](crate::Command::Set) changes it, and [`Catalog::setting`] reads it. If other
//! state follows from it, its own command calls `note_setting`, and it has an arm in `take_effect`.

use std::sync::Arc;

use imbl::OrdMap;
use tessera_api::{Setting, SettingKind};
use xxhash_rust::xxh3::xxh3_128;

use crate::refusal::require;
use crate::{Catalog, Event, Refusal};

/// The last change of each setting, by its kind and the hash of its name.
pub type Settings = OrdMap<(SettingKind, String), Arc<Setting>>;

fn hash(name: &str) -> String {
    format!("{:032x}", xxh3_128(name.as_bytes()))
}

fn key(setting: &Setting) -> (SettingKind, String) {
    (setting.kind, if setting.value.is_some() { hash(&setting.name) } else { setting.name.clone() })
}

/// Whether `settings` have this change, or a later one of the same setting.
pub fn has_setting(settings: &Settings, change: &Setting) -> bool {
    settings.get(&key(change)).is_some_and(|last| last.number >= change.number)
}

/// What stands after all these changes, in whatever order they come.
pub fn last_settings<'a>(changes: impl IntoIterator<Item = &'a Setting>) -> Settings {
    let mut settings = Settings::new();
    changes.into_iter().for_each(|change| _ = take_if_later(&mut settings, change));
    settings
}

fn take_if_later(settings: &mut Settings, change: &Setting) -> bool {
    let is_later = !has_setting(settings, change);
    if is_later {
        settings.insert(key(change), Arc::new(change.clone()));
    }
    is_later
}

impl crate::Command {
    /// Whether it says what clients may do. That must be as durable as a batch.
    pub fn changes_a_guard(&self) -> bool {
        use SettingKind::{Blocked, Grant, Protected, Revoked};
        matches!(
            self,
            Self::Set { kind: Grant | Revoked | Blocked | Protected, .. }
                | Self::Protect { .. }
                | Self::SetShapes { .. }
        )
    }
}

impl Catalog {
    /// The value of a setting.
    pub fn setting(&self, kind: SettingKind, name: &str) -> Option<&str> {
        self.settings.get(&(kind, hash(name))).filter(|it| it.name == name)?.value.as_deref()
    }

    /// The names and values of all settings of one kind, in no useful order.
    pub fn settings_of(&self, kind: SettingKind) -> impl Iterator<Item = (&str, &str)> {
        let of_kind = self.settings.range((kind, String::new())..).take_while(move |(key, _)| key.0 == kind);
        of_kind.filter_map(|(_, it)| Some((it.name.as_str(), it.value.as_deref()?)))
    }

    /// Records that a setting has this value, or none. If it has that already, nothing changes.
    pub(crate) fn note_setting(&mut self, kind: SettingKind, name: &str, value: Option<String>, at_ms: u64) {
        if self.setting(kind, name) != value.as_deref() {
            let key = (kind, hash(name));
            let number = at_ms.max(self.settings.get(&key).map_or(0, |last| last.number) + 1);
            let name = if value.is_some() { name.to_owned() } else { key.1.clone() };
            self.settings.insert(key, Arc::new(Setting { kind, name, number, value }));
        }
    }

    pub(crate) fn change_settings(
        &mut self,
        kind: SettingKind,
        changes: &[(String, Option<String>)],
        at_ms: u64,
    ) -> Result<(), Refusal> {
        self.check_serving()?;
        let before = self.settings.clone();
        changes.iter().for_each(|(name, value)| self.note_setting(kind, name, value.clone(), at_ms));
        let may_forbid = matches!(kind, SettingKind::Grant | SettingKind::Revoked | SettingKind::Blocked);
        if may_forbid && !before.ptr_eq(&self.settings) {
            // A draft that waits for datasets must be checked again.
            self.give_up_publication(at_ms);
            if kind == SettingKind::Blocked && changes.iter().any(|(_, value)| value.is_some()) {
                self.last_block = Some(self.new_link_of_job());
            }
        }
        self.take_effect(kind)
    }

    /// Makes the state that follows from the settings of one kind agree with them.
    pub(crate) fn take_effect(&mut self, kind: SettingKind) -> Result<(), Refusal> {
        match kind {
            SettingKind::Dataset => self.follow_datasets()?,
            SettingKind::Protected => self.follow_protected(),
            SettingKind::Archive => self.follow_archive(),
            SettingKind::Tag => self.follow_tags(),
            SettingKind::Option => self.follow_options()?,
            SettingKind::Grant | SettingKind::Revoked | SettingKind::Blocked => self.access_changes += 1,
        }
        Ok(())
    }

    /// Takes the settings of a backup that are later than the cluster's. Returns their kinds, which have yet to take effect.
    pub(crate) fn restore_settings(&mut self, changes: &[Event]) -> Result<Vec<SettingKind>, Refusal> {
        let mut kinds = Vec::new();
        for change in changes.iter().filter_map(Event::setting) {
            require(change.number < 1 << 53, "a number that JSON can carry")?;
            if take_if_later(&mut self.settings, change) && !kinds.contains(&change.kind) {
                kinds.push(change.kind);
            }
        }
        Ok(kinds)
    }

    /// A catalog that was stored before there were settings has only what follows from them.
    pub(crate) fn note_older_settings(&mut self) {
        if self.settings.is_empty() {
            let patterns = self.protection.patterns.iter().map(|it| (SettingKind::Protected, it.clone()));
            let tags = self.tags.iter().map(|(tag, it)| (SettingKind::Tag, self.tag_setting(tag, *it)));
            for (kind, name) in Vec::from_iter(patterns.chain(tags)) {
                self.note_setting(kind, &name, Some(String::new()), 0);
            }
        }
    }
}
