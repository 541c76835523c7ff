use std::sync::Arc;

use crate::fourth::api::SettingKind;
use serde::{Deserialize, Serialize};

use crate::fourth::{Catalog, Refusal};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveState {
    pub place: String,
    pub is_awaited: bool,
    pub backup: Option<String>,
    pub version: u64,
    pub behind_since_ms: Option<u64>,
    pub error: Option<String>,
    pub erased: u64,
    pub late_writes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ArchiveNote {
    GoOn,
    Behind { since_ms: u64, error: Option<String> },
    Written { backup: Option<String>, version: u64, behind_since_ms: Option<u64> },
    Erased { version: u64, late_writes: u64 },
    LateWrite,
}

impl ArchiveState {
    #[must_use]
    pub fn after(&self, note: &ArchiveNote) -> Self {
        let same = self.clone();
        match note.clone() {
            ArchiveNote::GoOn => Self { is_awaited: false, ..same },
            ArchiveNote::Behind { since_ms, error } => {
                Self { behind_since_ms: self.behind_since_ms.or(Some(since_ms)), error, ..same }
            }
            ArchiveNote::Written { backup, version, behind_since_ms } => {
                Self { backup, version, behind_since_ms, error: None, ..same }
            }
            ArchiveNote::Erased { version, late_writes } if late_writes == self.late_writes => {
                Self { erased: version, ..same }
            }
            ArchiveNote::Erased { .. } => same,
            ArchiveNote::LateWrite => Self { erased: 0, late_writes: self.late_writes + 1, ..same },
        }
    }
}

impl Catalog {
    pub fn unerased_archive(&self, version: u64) -> Option<&ArchiveState> {
        self.archive.as_deref().filter(|state| state.erased < version)
    }

    pub fn awaited_archive(&self) -> Option<&ArchiveState> {
        self.archive.as_deref().filter(|state| state.is_awaited)
    }

    pub fn await_archive(&mut self) {
        self.archive.iter_mut().for_each(|state| Arc::make_mut(state).is_awaited = true);
    }

    pub fn follow_archive(&mut self) {
        let place = self.setting(SettingKind::Archive, &self.cluster.to_string());
        if place != self.archive.as_ref().map(|state| state.place.as_str()) {
            self.archive =
                place.map(|it| Arc::new(ArchiveState { place: it.to_owned(), ..ArchiveState::default() }));
        }
    }

    pub fn note_archive(&mut self, place: &str, term: u64, note: &ArchiveNote) -> Result<(), Refusal> {
        let is_current = term == self.term || *note == ArchiveNote::LateWrite;
        let state = self
            .archive
            .as_mut()
            .filter(|state| is_current && state.place == place)
            .ok_or(Refusal::Superseded)?;
        *state = Arc::new(state.after(note));
        Ok(())
    }
}
