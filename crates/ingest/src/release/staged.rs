//! The files that this node has staged. They are in its memory and in scratch files, so a restart or a purge leaves nothing of them.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tessera_difference::{SealedPart, Share};
use tessera_node::Error;

use super::Name;
use super::senders::Sender;
use super::staging::Screen;
use crate::Uploads;
use crate::distinct::Distinct;
use crate::sieve::Sieve;

/// A release is forgotten once no request has named it for so long.
const IDLE_TIME_MAX: Duration = Duration::from_millis(tessera_api::PARTS_WAIT_MS);
const TIDY_EVERY: Duration = Duration::from_secs(60);
/// Beyond these, the releases that have been idle longest are forgotten. Each file with rows is an open file.
const RELEASES_MAX: usize = 256;
const FILES_MAX: usize = 2000;

#[derive(Default)]
pub(crate) struct Staged {
    releases: Mutex<HashMap<Name, Release>>,
    /// Gives each release a key that no sender knows.
    keys: RandomState,
    /// This node's shares in the comparisons under way.
    pub(super) shares: Mutex<HashMap<u64, Arc<Share>>>,
    pub(super) scopes: Mutex<super::dealing::KnownScopes>,
}

pub(super) struct Release {
    used: Instant,
    pub files: HashMap<String, Arc<File>>,
    /// Those that have staged all their files, by their numbers.
    pub senders: BTreeMap<u32, Sender>,
    /// Held for a whole comparison, so that two requests do not both make it.
    pub turn: Arc<tokio::sync::Mutex<()>>,
}

pub(super) struct File {
    pub key: [u8; 16],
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

impl Staged {
    /// What this node would choose for a release that has none yet.
    pub(super) fn key_for(&self, name: &Name) -> [u8; 16] {
        let [high, low] = [0, 1].map(|half| u128::from(self.keys.hash_one((name, half))));
        (high << 64 | low).to_le_bytes()
    }

    pub(super) fn with<T>(&self, name: &Name, work: impl FnOnce(&mut Release) -> T) -> T {
        let mut releases = self.releases.lock();
        let release = releases.entry(name.clone()).or_insert_with(|| Release {
            used: Instant::now(),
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
            idle.map(|it| it.0.clone()).and_then(|idle| releases.remove(&idle));
        }
        outcome
    }

    pub(super) fn insert(&self, name: &Name, file_name: &str, file: File) -> Result<(), Error> {
        let mut releases = self.releases.lock();
        while releases.values().map(Release::open_files).sum::<usize>() >= FILES_MAX {
            let others = releases.iter().filter(|(other, it)| *other != name && it.open_files() > 0);
            let idle = others.min_by_key(|it| it.1.used).map(|it| it.0.clone()).ok_or_else(|| {
                Error::bad_input(format!(
                    "a node takes {FILES_MAX} files of a release. Send them to more nodes"
                ))
            })?;
            releases.remove(&idle);
        }
        drop(releases);
        self.with(name, |release| release.files.insert(file_name.to_owned(), file.into()));
        Ok(())
    }
}

impl Release {
    fn open_files(&self) -> usize {
        self.files.values().filter(|it| it.rows.is_some()).count()
    }

    pub fn drop_rows(&mut self) {
        self.files.values_mut().for_each(|it| *it = Arc::new(File { rows: None, ..**it }));
    }
}

pub(super) async fn keep_tidy(uploads: Arc<Uploads>) {
    let mut catalogs = uploads.node.consensus.watch();
    loop {
        let purged = catalogs.borrow().inputs.last_purge().version;
        let purge = async { drop(catalogs.wait_for(|now| now.inputs.last_purge().version != purged).await) };
        let has_purged = tokio::time::timeout(TIDY_EVERY, purge).await.is_ok();
        let mut releases = uploads.staged.releases.lock();
        releases.retain(|_, it| it.used.elapsed() < IDLE_TIME_MAX);
        releases.values_mut().filter(|_| has_purged).for_each(Release::drop_rows);
    }
}
