//! Standing settings. The history files, the alarm of lost history, salvage, backup and restore carry every [`SettingKind`] alike.
//!
//! Of two changes of one name the higher number wins, so a removal stays on record too. A number is no less than the time of its
//! change. For changes on two sides of a fork, see `rivals`.
//!
//! A new kind needs only its variant: [`SettingCommand::Set`](crate::SettingCommand::Set) changes it, and [`Catalog::setting`] reads it. If other
//! state follows from it, its own command calls `note_setting`, and it has an arm in `take_effect`.

use std::sync::Arc;

use imbl::OrdMap;
use tessera_api::{Expectation, GraphPatterns, Overruled, Setting, SettingKind};
use xxhash_rust::xxh3::xxh3_128;

use crate::inputs::rivals::Winner;
use crate::refusal::require;
use crate::{Catalog, Event, Refusal};

/// The last change of each setting, by its kind and the hash of its name.
pub type StandingSettings = OrdMap<(SettingKind, String), Arc<Setting>>;

fn hash(name: &str) -> String {
    format!("{:032x}", xxh3_128(name.as_bytes()))
}

pub(crate) fn key(setting: &Setting) -> (SettingKind, String) {
    (setting.kind, if setting.value.is_some() { hash(&setting.name) } else { setting.name.clone() })
}

/// What to call the setting that has had these changes.
pub(crate) fn name_of(changes: [&Setting; 2]) -> String {
    let (kind, named) = (changes[0].kind, changes.into_iter().find(|it| it.value.is_some()));
    named.map_or_else(|| format!("a {kind}"), |it| format!("the {kind} {}", it.name))
}

/// Whether `settings` have this change, or a later one of the same setting.
pub fn has_setting(settings: &StandingSettings, change: &Setting) -> bool {
    settings.get(&key(change)).is_some_and(|last| last.number >= change.number)
}

/// What stands after all these changes, in whatever order they come.
pub fn last_settings<'a>(changes: impl IntoIterator<Item = &'a Setting>) -> StandingSettings {
    let mut settings = StandingSettings::new();
    for change in changes {
        if !has_setting(&settings, change) {
            settings.insert(key(change), Arc::new(change.clone()));
        }
    }
    settings
}

/// Those of these changes which give way to another value, although the change to that never knew of them.
pub fn overruled_settings<'a>(changes: impl Iterator<Item = &'a Setting> + Clone) -> Vec<Overruled> {
    let mut all = std::collections::BTreeMap::<_, Vec<_>>::new();
    changes.clone().for_each(|it| all.entry(key(it)).or_default().push((it, it.seen.or_of(it.number))));
    let rivals = last_settings(changes).into_iter().filter_map(|(key, last)| {
        let (mut earlier, mut seen) = (all.remove(&key)?, last.seen.or_of(last.number));
        earlier.sort_by_key(|(it, _)| std::cmp::Reverse(it.number));
        let (rival, _) = earlier.into_iter().find(|(it, its)| {
            let is_rival = it.value != last.value && !seen.covers(its);
            seen = seen.with(its);
            is_rival
        })?;
        Some(Overruled::Setting { kind: key.0, name: key.1, number: rival.number })
    });
    rivals.collect()
}

impl crate::Command {
    /// Whether it says what clients may do. That must be as durable as a batch.
    pub fn changes_a_guard(&self) -> bool {
        use crate::SettingCommand::{Protect, Set, SetShapes};
        use SettingKind::{Blocked, Expectation, Grant, Owns, Protected, Revoked};
        matches!(
            self,
            Self::Settings(
                Set { kind: Grant | Revoked | Blocked | Owns | Protected | Expectation, .. }
                    | Protect { .. }
                    | SetShapes { .. }
            )
        )
    }
}

impl Catalog {
    /// The value of a setting.
    pub fn setting(&self, kind: SettingKind, name: &str) -> Option<&str> {
        self.settings.standing.get(&(kind, hash(name))).filter(|it| it.name == name)?.value.as_deref()
    }

    /// Whether the token with this `name` has been revoked.
    pub fn is_revoked(&self, name: &str) -> bool {
        self.known_values(SettingKind::Revoked, name).any(|it| it.is_some())
    }

    /// Whether a setting has a value, or has been removed.
    pub fn has_had_setting(&self, kind: SettingKind, name: &str) -> bool {
        self.settings.standing.contains_key(&(kind, hash(name)))
    }

    /// The value of a revocation or a grant, and its last one in any history that the cluster is known to lack. An operator decides
    /// what becomes of that history, and must be one by both.
    pub fn known_values(&self, kind: SettingKind, name: &str) -> impl Iterator<Item = Option<&str>> {
        let lost = self
            .inputs
            .lost()
            .events
            .range(Event::ShapesSet { number: u64::MAX }..)
            .filter_map(Event::setting);
        let lacked = lost.chain(self.awaited_archive().into_iter().flat_map(|it| &it.lacked_rights));
        let lacked = lacked.filter(move |it| it.kind == kind && key(it).1 == hash(name));
        let last = lacked.max_by_key(|it| it.number).map(|it| it.value.as_deref());
        last.into_iter().chain([self.setting(kind, name)])
    }

    /// The names and values of all settings of one kind, in no useful order.
    pub fn settings_of(&self, kind: SettingKind) -> impl Iterator<Item = (&str, &str)> {
        let of_kind =
            self.settings.standing.range((kind, String::new())..).take_while(move |(key, _)| key.0 == kind);
        of_kind.filter_map(|(_, it)| Some((it.name.as_str(), it.value.as_deref()?)))
    }

    /// The paths from a person to that person's records, in the order of their texts.
    pub fn owning_paths(&self) -> Vec<tessera_api::OwningPath> {
        let texts = std::collections::BTreeSet::from_iter(self.settings_of(SettingKind::Owns).map(|it| it.0));
        texts.into_iter().filter_map(|text| tessera_api::OwningPath::parse(text, |_| None).ok()).collect()
    }

    /// What is expected of the sources of graphs, by the patterns of those.
    pub fn expectations(&self) -> impl Iterator<Item = (&str, Expectation)> {
        self.settings_of(SettingKind::Expectation)
            .filter_map(|(name, it)| Some((name, serde_json::from_str(it).ok()?)))
    }

    /// That of the most exact pattern that covers the graph with this IRI.
    pub fn expectation_of(&self, graph: &str) -> Option<Expectation> {
        let covering = self.expectations().filter(|(pattern, _)| GraphPatterns::matches(pattern, graph));
        covering.max_by_key(|(pattern, _)| (!pattern.ends_with('*'), pattern.len())).map(|it| it.1)
    }

    /// Records that a setting has this value, or none. If it has that already, this counts only once after each recovery, since it
    /// overrules what may have been lost.
    pub(crate) fn note_setting(&mut self, kind: SettingKind, name: &str, value: Option<String>, at_ms: u64) {
        let key = (kind, hash(name));
        let last = self.settings.standing.get(&key).map(|it| (it.number, it.seen.or_of(it.number)));
        let (last, seen) = last.unwrap_or_default();
        let is_repeated = self.setting(kind, name) == value.as_deref();
        if !is_repeated || (last > 0 && !seen.covers(&self.vector_of(last))) {
            let number = at_ms.max(last + 1);
            let name = if value.is_some() { name.to_owned() } else { key.1.clone() };
            let seen = seen.with(&self.vector_of(number));
            self.settings.standing.insert(key, Arc::new(Setting { kind, name, number, value, seen }));
        }
    }

    pub(crate) fn change_settings(
        &mut self,
        kind: SettingKind,
        changes: &[(String, Option<String>)],
        at_ms: u64,
    ) -> Result<(), Refusal> {
        self.check_serving()?;
        let is_change = changes.iter().any(|(name, value)| self.setting(kind, name) != value.as_deref());
        changes.iter().for_each(|(name, value)| self.note_setting(kind, name, value.clone(), at_ms));
        let may_forbid = matches!(kind, SettingKind::Grant | SettingKind::Revoked | SettingKind::Blocked);
        if may_forbid && is_change {
            // A draft that waits for datasets must be checked again.
            self.give_up_publication(at_ms);
            if kind == SettingKind::Blocked && changes.iter().any(|(_, value)| value.is_some()) {
                let link = self.new_link_of_job();
                self.drafts.note_block(link);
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
            SettingKind::Expectation => {}
            SettingKind::Option => self.follow_options()?,
            SettingKind::Grant | SettingKind::Revoked | SettingKind::Blocked | SettingKind::Owns => {
                self.settings.access_changes += 1
            }
        }
        Ok(())
    }

    /// Takes the settings of a backup that are later than the cluster's. Returns their kinds, which have yet to take effect.
    pub(crate) fn restore_settings(
        &mut self,
        changes: &[Event],
        winner: Winner,
        questions: &mut crate::inputs::doubts::Questions,
    ) -> Result<Vec<SettingKind>, Refusal> {
        let mut kinds = Vec::new();
        for theirs in changes.iter().filter_map(Event::setting) {
            require(theirs.number < (1 << 53) - 1, "a number that JSON can carry")?;
            if has_setting(&self.settings.standing, theirs) {
                continue;
            }
            let mut kept = theirs.clone();
            if let Some(ours) = self.settings.standing.get(&key(theirs)) {
                let [own, other] = [&**ours, theirs].map(|it| it.seen.or_of(it.number));
                kept.seen = own.with(&other);
                if ours.value != theirs.value
                    && !winner
                        .is_backup([&own, &other], || name_of([ours, theirs]))
                        .map_err(|it| questions.extend([it]))
                        .unwrap_or(false)
                {
                    let number = theirs.number + 1;
                    kept = Setting {
                        number,
                        seen: kept.seen.with(&self.vector_of(number)),
                        ..Setting::clone(ours)
                    };
                }
            }
            self.settings.standing.insert(key(theirs), Arc::new(kept));
            if !kinds.contains(&theirs.kind) {
                kinds.push(theirs.kind);
            }
        }
        Ok(kinds)
    }

    /// A catalog that was stored before there were settings has only what follows from them.
    pub(crate) fn note_older_settings(&mut self) {
        if self.settings.standing.is_empty() {
            let patterns =
                self.settings.protection.patterns.iter().map(|it| (SettingKind::Protected, it.clone()));
            let tags =
                self.settings.tags.iter().map(|(tag, it)| (SettingKind::Tag, self.tag_setting(tag, *it)));
            for (kind, name) in Vec::from_iter(patterns.chain(tags)) {
                self.note_setting(kind, &name, Some(String::new()), 0);
            }
        }
    }
}
