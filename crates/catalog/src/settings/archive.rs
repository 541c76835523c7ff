//! How far the cluster's archive has come. Its place is a standing setting under the cluster's number, so a cluster that is
//! restored from it does not write there.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tessera_api::{Setting, SettingKind};

use crate::{Catalog, Refusal};

/// What the leader has last said of the archive.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveState {
    /// A folder or a bucket.
    pub place: String,
    /// The voters were restarted, perhaps on old disks, and no client is answered until the archive has been compared.
    pub is_awaited: bool,
    /// The name of the last backup.
    pub backup: Option<String>,
    /// The latest version that it has.
    pub version: u64,
    /// Since when it has lacked something.
    pub behind_since_ms: Option<u64>,
    /// Why the last try failed, if it did.
    pub error: Option<String>,
    /// It has nothing from before the purge of this version. What release 0.5 stored as `erased` is not read, since a bucket may have kept old versions.
    #[serde(default, rename = "erased_with_versions")]
    pub erased: u64,
    /// How many [late writes](ArchiveNote::LateWrite) there have been.
    pub late_writes: u64,
    /// Whether this cluster may write there.
    #[serde(default)]
    pub claim: ArchiveClaim,
    /// The text of the file that tells the place from others with its path. Release 0.4 did not record it.
    #[serde(default)]
    pub mark: Option<String>,
    /// Those of the members at the first recovery. They stand in for the claim that release 0.4 did not make.
    #[serde(default)]
    pub first_addresses: BTreeSet<String>,
    /// While it is awaited: the revocations and grants that it has, and the catalog lacks.
    #[serde(default)]
    pub(crate) lacked_rights: Vec<Setting>,
}

/// Clusters that were started from copies of the same disks have the same archive, and only one of them may write to it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ArchiveClaim {
    /// The voters are new, or an operator has just named the place.
    #[default]
    Due,
    /// It is this cluster's.
    Held,
    /// It is another's, until an operator names the place again.
    Refused,
}

/// A change to that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are those of `ArchiveState`")]
pub enum ArchiveNote {
    /// It has been compared.
    GoOn,
    /// It has these revocations and grants, which the catalog lacks.
    LackedRights(Vec<Setting>),
    /// The claim has been decided.
    Claim(ArchiveClaim),
    /// It has this mark, unless one is on record.
    Marked(String),
    /// It lacks something.
    Behind { since_ms: u64, error: Option<String> },
    /// A backup is complete.
    Written { backup: Option<String>, version: u64, behind_since_ms: Option<u64> },
    /// All from before a purge has been deleted. That counts unless another late write has come meanwhile.
    Erased { version: u64, late_writes: u64 },
    /// A node may have written a chunk after the purge that has erased it.
    LateWrite,
}

impl ArchiveState {
    /// What clients are told of an archive that is awaited.
    pub(crate) fn place_and_trouble(&self) -> String {
        let advice =
            "To go on without it, and risk serving an old version, run `tessera admin archive --off`";
        self.error
            .as_ref()
            .map_or_else(|| self.place.clone(), |why| format!("{}, but {why}. {advice}", self.place))
    }

    /// The state after a note.
    #[must_use]
    pub fn after(&self, note: &ArchiveNote) -> Self {
        let same = self.clone();
        match note.clone() {
            ArchiveNote::GoOn => Self { is_awaited: false, lacked_rights: Vec::new(), ..same },
            ArchiveNote::LackedRights(lacked_rights) => Self { lacked_rights, ..same },
            ArchiveNote::Claim(claim) => Self { claim, ..same },
            ArchiveNote::Marked(mark) => Self { mark: same.mark.clone().or(Some(mark)), ..same },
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
    /// The archive, if it may still have what the purge of `version` has erased.
    pub fn unerased_archive(&self, version: u64) -> Option<&ArchiveState> {
        self.settings.archive.as_deref().filter(|state| state.erased < version)
    }

    /// The name of the option by which changes are acknowledged only once the archive has them. Like the place, it is this cluster's alone.
    pub fn archive_wait_option(&self) -> String {
        format!("archive-wait-{}", self.cluster)
    }

    /// Whether there is an archive, and that option is set.
    pub fn waits_for_archive(&self) -> bool {
        self.settings.archive.is_some()
            && self.setting(SettingKind::Option, &self.archive_wait_option()).is_some()
    }

    pub(crate) fn awaited_archive(&self) -> Option<&ArchiveState> {
        self.settings.archive.as_deref().filter(|state| state.is_awaited)
    }

    /// An operator may give up an archive, or say where it has moved to, even while the cluster waits for it. No timer ends that wait.
    pub fn check_may_set_archive(&self) -> Result<(), Refusal> {
        if self.awaited_archive().is_some() { Ok(()) } else { self.check_serving() }
    }

    pub(crate) fn await_archive(&mut self) {
        if let Some(state) = self.settings.archive.as_mut().map(Arc::make_mut) {
            (state.is_awaited, state.error) = (true, None);
            if state.first_addresses.is_empty() {
                state.first_addresses =
                    self.members.nodes().values().map(|it| it.profile.address.clone()).collect();
            }
        }
        self.claim_archive_again(ArchiveClaim::Held);
    }

    pub(crate) fn set_archive(
        &mut self,
        place: Option<String>,
        mark: Option<String>,
        at_ms: u64,
    ) -> Result<(), Refusal> {
        self.check_may_set_archive()?;
        let moved = self.awaited_archive().filter(|it| Some(&it.place) != place.as_ref()).cloned();
        if place.is_none() {
            self.note_setting(SettingKind::Option, &self.archive_wait_option(), None, at_ms);
        }
        self.note_setting(SettingKind::Archive, &self.cluster.to_string(), place, at_ms);
        self.follow_archive();
        self.claim_archive_again(ArchiveClaim::Refused);
        if let Some(state) = &mut self.settings.archive {
            let state = Arc::make_mut(state);
            state.mark = mark;
            state.backup.take_if(|_| state.is_awaited);
            if let Some(ArchiveState { backup, .. }) = moved {
                (state.is_awaited, state.backup) = (true, backup);
            }
        }
        Ok(())
    }

    fn claim_archive_again(&mut self, if_it_is: ArchiveClaim) {
        if let Some(state) = self.settings.archive.as_mut().filter(|it| it.claim == if_it_is) {
            Arc::make_mut(state).claim = ArchiveClaim::Due;
        }
    }

    pub(crate) fn follow_archive(&mut self) {
        let place = self.setting(SettingKind::Archive, &self.cluster.to_string()).map(str::to_owned);
        let before = self.settings.archive.as_ref().map(|state| state.place.clone());
        // A restored cluster also has the setting of the one that it comes from.
        let named = Vec::from_iter(self.settings_of(SettingKind::Archive).map(|(_, it)| it.to_owned()));
        let all = named.into_iter().chain(before.clone()).chain(self.settings.former_archives.clone());
        self.settings.former_archives =
            all.filter(|it| Some(Path::new(it)) != place.as_deref().map(Path::new)).collect();
        if place != before {
            self.settings.archive =
                place.map(|place| Arc::new(ArchiveState { place, ..ArchiveState::default() }));
        }
    }

    pub(crate) fn note_archive(&mut self, place: &str, term: u64, note: &ArchiveNote) -> Result<(), Refusal> {
        let is_current = term == self.runs.term() || *note == ArchiveNote::LateWrite;
        let state = self
            .settings
            .archive
            .as_mut()
            .filter(|state| is_current && state.place == place)
            .ok_or(Refusal::Superseded)?;
        *state = Arc::new(state.after(note));
        Ok(())
    }
}
