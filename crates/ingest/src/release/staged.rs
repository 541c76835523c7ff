//! The files that this node has staged. They are in its memory and in scratch files, so a restart or a purge leaves nothing of them.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tessera_difference::SealedPart;
use tessera_node::{Error, Node};
use tessera_peer::Room;

use super::Name;
use super::room::{Lack, REFUSAL_LASTS, places_for_files};
use super::senders::Sender;
use super::staging::Screen;
use super::transfers::Inbox;
use crate::Uploads;
use crate::distinct::Distinct;
use crate::sieve::Sieve;

/// A release is forgotten once no request has named it for so long.
const IDLE_TIME_MAX: Duration = Duration::from_millis(tessera_api::PARTS_WAIT_MS);
const TIDY_EVERY: Duration = Duration::from_secs(5);
/// Beyond these, the releases that have been idle longest are forgotten. Each file with rows is an open file.
const RELEASES_MAX: usize = 256;
const FILES_MAX: usize = 2000;

/// That of the hashes of a release's rows.
pub(super) type Key = [u8; 16];

pub(crate) struct Staged {
    releases: Mutex<HashMap<Name, Release>>,
    /// Gives each release a key that no sender knows.
    keys: RandomState,
    /// This node's shares in the comparisons under way.
    pub(super) shares: Mutex<HashMap<u64, Arc<Inbox>>>,
    /// For those shares.
    pub(super) memory: Room,
    /// For the files that are coming in.
    pub(super) places: Arc<tokio::sync::Semaphore>,
    pub(super) helping: Mutex<super::helping::Helping>,
    pub(super) scopes: Mutex<super::dealing::KnownScopes>,
    pub(super) kept: super::keeping::KeptSums,
}

pub(super) struct Release {
    /// When a request last named it, and when this node began to stage the files that have rows.
    pub used: Instant,
    pub began: Instant,
    /// The key that the nodes had in common when a file last needed one.
    pub key: Option<Key>,
    /// The first that any node has proposed.
    pub choice: Option<Key>,
    /// When this node has found that it cannot compare it.
    pub left: Option<(Instant, Lack)>,
    pub files: HashMap<String, Arc<File>>,
    /// Those that have staged all their files, by their numbers.
    pub senders: BTreeMap<u32, Sender>,
    /// Held for a whole comparison, so that two requests do not both make it.
    pub turn: Arc<tokio::sync::Mutex<()>>,
}

pub(super) struct File {
    pub key: Key,
    /// The name of the token that has sent it.
    pub token: Option<String>,
    pub sent: Sent,
    /// They are dropped once the release is saved. What was `sent` is enough to know a retry.
    pub rows: Option<Rows>,
}

/// Of the rows of some files, before the filter.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Sent {
    pub rows: u64,
    /// Of their keyed hashes.
    pub sum: u64,
}

pub(super) struct Rows {
    pub part: Arc<SealedPart>,
    pub distinct: Distinct,
    pub imports: BTreeSet<String>,
    pub screen: Screen,
    /// With what it has found in this file alone.
    pub sieve: Option<Arc<Sieve>>,
}

impl Sent {
    pub fn add(&mut self, other: Self) {
        (self.rows, self.sum) = (self.rows + other.rows, self.sum.wrapping_add(other.sum));
    }
}

impl std::iter::Sum for Sent {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), |mut sum, it| (sum.add(it), sum).1)
    }
}

/// Closing a scratch file waits for the disk, which may hang.
pub(super) fn discard(files: impl Send + 'static) {
    tokio::task::spawn_blocking(move || drop(files));
}

impl Staged {
    pub fn new(node: &Node) -> Self {
        let (releases, keys, shares, scopes, helping, kept) = Default::default();
        Self {
            releases,
            keys,
            shares,
            scopes,
            helping,
            kept,
            memory: Room::new(node.config.memory().uploads),
            places: places_for_files(node),
        }
    }

    pub(crate) fn has_rows(&self) -> bool {
        self.releases.lock().values().any(|it| it.open_files() > 0)
    }

    /// What all its files take of the disk.
    pub(super) fn bytes(&self) -> u64 {
        let releases = self.releases.lock();
        releases
            .values()
            .flat_map(|it| it.files.values())
            .filter_map(|it| Some(it.rows.as_ref()?.part.bytes()))
            .sum()
    }

    /// Whether it is comparing no release, and has not lately had to leave one.
    pub(super) fn may_help(&self) -> bool {
        let has_left = |it: &Release| it.left.is_some_and(|it| it.0.elapsed() < REFUSAL_LASTS);
        !self.releases.lock().values().any(|it| it.is_compared() || has_left(it))
    }

    /// Whether no other release has rows here, or is being compared.
    pub(super) fn is_alone(&self, name: &Name) -> bool {
        let is_other =
            |(other, it): (&Name, &Release)| other != name && (it.open_files() > 0 || it.is_compared());
        !self.releases.lock().iter().any(is_other)
    }

    /// Whether [`Self::take_rows`] would take any.
    pub(super) fn has_any(&self, is_spare: impl Fn(&Name, &Release) -> bool) -> bool {
        self.releases.lock().iter().any(|(name, it)| it.has_idle_rows() && is_spare(name, it))
    }

    /// Takes the rows from the releases that are spare, and are not being compared.
    pub(super) fn take_rows(&self, is_spare: impl Fn(&Name, &Release) -> bool) -> Vec<Arc<File>> {
        let mut releases = self.releases.lock();
        let spare = releases.iter_mut().filter(|(name, it)| it.has_idle_rows() && is_spare(name, it));
        let take = |(name, release): (&Name, &mut Release)| {
            tracing::info!(batch = name.id, "dropping the staged files of an unsaved release, to make room");
            release.take_rows()
        };
        spare.flat_map(take).collect()
    }

    /// When the latest release of each [source](Name::source) began.
    pub(super) fn latest_beginnings(&self) -> HashMap<(Option<String>, Option<String>), Instant> {
        let mut all = Vec::from_iter(self.releases.lock().iter().map(|(name, it)| (name.source(), it.began)));
        all.sort_by_key(|it| it.1);
        all.into_iter().collect()
    }

    /// What this node would choose for a release that has none yet.
    pub(super) fn key_for(&self, name: &Name) -> Key {
        let [high, low] = [0, 1].map(|half| u128::from(self.keys.hash_one((name, half))));
        super::keeping::dated((high << 64 | low).to_le_bytes())
    }

    pub(super) fn with<T>(&self, name: &Name, work: impl FnOnce(&mut Release) -> T) -> T {
        let mut releases = self.releases.lock();
        let release = releases.entry(name.clone()).or_insert_with(|| Release {
            used: Instant::now(),
            began: Instant::now(),
            key: None,
            choice: None,
            left: None,
            files: HashMap::new(),
            senders: BTreeMap::new(),
            turn: Arc::default(),
        });
        release.used = Instant::now();
        let outcome = work(release);
        if releases.len() > RELEASES_MAX {
            // Most have no rows any more.
            let idle = releases
                .iter()
                .filter(|it| it.0 != name)
                .min_by_key(|(_, it)| (it.open_files() > 0, it.used));
            discard(idle.map(|it| it.0.clone()).and_then(|idle| releases.remove(&idle)));
        }
        outcome
    }

    pub(super) fn insert(&self, name: &Name, file_name: &str, file: File) -> Result<(), Error> {
        let mut releases = self.releases.lock();
        while releases.values().map(Release::open_files).sum::<usize>() >= FILES_MAX {
            let others = releases.iter().filter(|(other, it)| *other != name && it.open_files() > 0);
            // The other senders of a part that waits may have ended, so that nobody would send it again.
            let idle = others.min_by_key(|(_, it)| (it.is_compared(), !it.senders.is_empty(), it.used));
            let idle = idle.map(|it| it.0.clone()).ok_or_else(|| {
                Error::bad_input(format!(
                    "a node takes {FILES_MAX} files of a release. Send them to more nodes"
                ))
            })?;
            discard(releases.remove(&idle));
        }
        drop(releases);
        let replaced = self.with(name, |release| release.files.insert(file_name.to_owned(), file.into()));
        replaced.into_iter().for_each(discard);
        Ok(())
    }
}

impl Release {
    fn open_files(&self) -> usize {
        self.files.values().filter(|it| it.rows.is_some()).count()
    }

    fn has_idle_rows(&self) -> bool {
        self.open_files() > 0 && !self.is_compared()
    }

    fn is_compared(&self) -> bool {
        Arc::strong_count(&self.turn) > 1
    }

    /// Gives up all its files. With a `lack` it takes no others for a while.
    pub fn leave(
        &mut self,
        name: &Name,
        lack: Option<Lack>,
        why: &dyn std::fmt::Display,
    ) -> HashMap<String, Arc<File>> {
        self.left = lack.map(|it| (Instant::now(), it)).or(self.left);
        if !self.files.is_empty() {
            tracing::warn!(batch = name.id, %why, files = self.files.len(), "giving up the staged files of a release");
        }
        std::mem::take(&mut self.files)
    }

    /// Notes that a file is about to be staged.
    pub fn begin_file(&mut self) {
        if self.open_files() == 0 {
            self.began = self.used;
        }
    }

    /// Gives the files as they were.
    pub fn take_rows(&mut self) -> Vec<Arc<File>> {
        let without_rows = |it: &mut Arc<File>| {
            let left = File { rows: None, token: it.token.clone(), ..**it };
            std::mem::replace(it, left.into())
        };
        self.files.values_mut().filter(|it| it.rows.is_some()).map(without_rows).collect()
    }
}

pub(super) async fn keep_tidy(uploads: Arc<Uploads>) {
    let mut catalogs = uploads.node.consensus.watch();
    let mut purged = catalogs.borrow().inputs.last_purge().version;
    loop {
        let purge = async { drop(catalogs.wait_for(|now| now.inputs.last_purge().version != purged).await) };
        _ = tokio::time::timeout(TIDY_EVERY, purge).await;
        let has_purged =
            std::mem::replace(&mut purged, catalogs.borrow().inputs.last_purge().version) != purged;
        let mut old = Vec::new();
        uploads.staged.releases.lock().retain(|_, it| {
            let is_kept = it.used.elapsed() < IDLE_TIME_MAX;
            old.extend((has_purged || !is_kept).then(|| it.take_rows()));
            is_kept
        });
        old.into_iter().for_each(discard);
        // It must not hold up the next purge.
        _ = tokio::time::timeout(TIDY_EVERY / 10, uploads.make_room()).await;
    }
}
