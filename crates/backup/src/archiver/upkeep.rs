//! The leader mends and prunes the archive. It lists and reads beside the backups, which wait only while it writes or deletes.
//!
//! Invariant: files are deleted only just after a backup, and before the next begins. Whatever that one takes to be there is then in a manifest.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tessera_catalog::ArchiveNote;
use tessera_failpoints::failpoint;
use tokio::sync::MutexGuard;
use tokio::time::sleep;

use super::leader::{LOOK_EVERY, Leader, Memory, PAUSE};
use super::without_keys;
use super::writer::{Known, read_page};
use crate::store::if_readable;
use crate::{Archive, StoredChunk};

const TIDY_EVERY: Duration = Duration::from_secs(3600);
/// A write that has failed may still reach the place, with what a purge has erased. So that is erased again after this long, and then
/// after twice as long each time.
const ERASE_AGAIN_AFTER: Duration = Duration::from_secs(30);
/// An hour's, if the cluster never rests.
const BACKUPS_KEPT: usize = 720;
/// Clients that wait for the archive have backups made far more often. Those are deleted once there are so many.
const PASSING_BACKUPS_MAX: usize = 1000;
const SCRUBBED_BYTES_PER_SECOND: f64 = 8e6;
/// A request counts as so many bytes.
const REQUEST_BYTES: u64 = 256 << 10;
/// The pause after a scrub is this many times as long as the scrub: a week for 100 GB.
const PAUSE_OVER_SCRUB: u32 = 49;

impl Leader {
    pub(super) async fn keep_tidying(&self) {
        let (mut pause, mut tidied_after) = (TIDY_EVERY, 0);
        loop {
            sleep(LOOK_EVERY).await;
            let state = self.archiver.node.consensus.local().settings.archive().clone().unwrap_or_default();
            let memory = self.memory.lock().await;
            let is_unerased = state.erased < memory.known.index.purge.version;
            let collections = memory.known.index.collections;
            let is_due = is_unerased
                || collections != tidied_after
                || memory.passing.len() > PASSING_BACKUPS_MAX
                || memory.tidied_at.is_none_or(|at| at.elapsed() > pause);
            drop(memory);
            if is_due && self.is_writing() {
                let outcome = self.tidy(state.late_writes, pause < TIDY_EVERY).await;
                *self.untidy.lock() = outcome.as_ref().err().map(without_keys);
                if let Err(error) = outcome {
                    self.note_failure(&error).await;
                    sleep(PAUSE).await;
                } else {
                    tidied_after = collections;
                    pause = if is_unerased { ERASE_AGAIN_AFTER } else { TIDY_EVERY.min(2 * pause) };
                }
            }
        }
    }

    /// Writes again what the last backup has lost. Then deletes the old backups, and all from before the last purge.
    async fn tidy(&self, late_writes: u64, is_soon_after_purge: bool) -> anyhow::Result<()> {
        let archive = &self.archiver.open(&self.place).await?;
        let memory = self.memory.lock().await;
        let (index, mut passing) = (memory.known.index.clone(), memory.passing.clone());
        passing.retain(|name| Some(name) != memory.last.as_ref());
        drop(memory);
        let (purge, passed) = (index.purge, passing.clone());
        if !archive.with(move |it| it.unsound_files(&index, &HashSet::new())).await?.is_empty() {
            self.mend(archive, HashSet::new()).await?;
        }
        let must_erase = self.archiver.node.consensus.local().unerased_archive(purge.version).is_some();
        let garbage = archive.with(move |archive| {
            failpoint("archive-while-tidying");
            archive.garbage_of_archive(BACKUPS_KEPT, &passing, purge, must_erase)
        });
        let garbage = garbage.await?;

        let mut memory = self.just_after_a_backup(archive).await?;
        let last = memory.last.clone();
        let garbage = archive.with(move |it| it.without_later_backups(garbage, last.as_deref())).await?;
        // What was listed while this node led cannot be the unfinished work of a later leader.
        self.catalog().await?;
        let deleted = archive.with(move |archive| {
            failpoint("archive-before-pruning");
            archive.delete_garbage(&garbage)
        });
        deleted.await?;
        memory.tidied_at = Some(Instant::now());
        memory.passing.retain(|name| !passed.contains(name));
        drop(memory);
        if must_erase || is_soon_after_purge {
            archive.with(Archive::delete_old_versions).await?;
        }
        self.note(ArchiveNote::Erased { version: purge.version, late_writes }).await
    }

    async fn just_after_a_backup(&self, archive: &Arc<Archive>) -> anyhow::Result<MutexGuard<'_, Memory>> {
        let mut memory = self.memory.lock().await;
        self.hold(archive).await?;
        self.compare(archive, &mut memory).await?;
        self.add_backup(archive, &mut memory).await.map(|()| memory)
    }

    /// Writes the `rotten` chunks again, and all else that is amiss. Should that fail, no backup is complete until it has been done.
    async fn mend(&self, archive: &Arc<Archive>, rotten: HashSet<String>) -> anyhow::Result<()> {
        let mut memory = self.just_after_a_backup(archive).await?;
        let index = memory.known.index.clone();
        let (unsound, index) =
            archive.with(move |it| Ok((it.unsound_files(&index, &rotten)?, index))).await?;
        tracing::warn!(
            files = unsound.len(),
            "files of the archive are missing or damaged; writing them again"
        );
        memory.known = Known::read(archive, index, unsound).await?;
        self.add_backup(archive, &mut memory).await
    }

    /// Reads all of the last backup now and then, so that decay is found while the cluster has good copies.
    pub(super) async fn keep_scrubbing(&self) {
        loop {
            sleep(LOOK_EVERY).await;
            if self.is_writing() {
                match self.scrub().await {
                    Ok(time) => {
                        sleep(self.archiver.node.config.scrub_every.max(PAUSE_OVER_SCRUB * time)).await
                    }
                    Err(error) => {
                        self.note_failure(&error).await;
                        sleep(self.archiver.node.config.scrub_every.max(PAUSE)).await;
                    }
                }
            }
        }
    }

    /// Returns the time for which it has paused. It takes the pages in any order, so all are reached even if no node leads for long.
    async fn scrub(&self) -> anyhow::Result<Duration> {
        let archive = &self.archiver.open(&self.place).await?;
        let mut memory = self.memory.lock().await;
        let (last, mut places) = (memory.last.clone(), Vec::from_iter(0..memory.known.index.pages.len()));
        if archive
            .with(move |it| if_readable(it.last_sound_index(last.as_slice())))
            .await?
            .flatten()
            .is_none()
        {
            memory.is_last_damaged = true;
            self.add_backup(archive, &mut memory).await?;
        }
        drop(memory);
        fastrand::shuffle(&mut places);
        let mut time = Duration::ZERO;
        let mut pause_for = |bytes: u64| {
            let pause = Duration::from_secs_f64((bytes + REQUEST_BYTES) as f64 / SCRUBBED_BYTES_PER_SECOND);
            time += pause;
            sleep(pause)
        };
        for place in places {
            let Some(page) = self.memory.lock().await.known.index.pages.get(place).cloned() else { continue };
            let files = if_readable(read_page(archive, &page).await)?.flatten().map(|it| {
                HashSet::<_>::from_iter(it.chunks.into_values().flatten().map(|it| (it.checksum, it.bytes)))
            });
            let (is_page_sound, mut rotten) = (files.is_some(), HashSet::new());
            pause_for(0).await;
            for (checksum, bytes) in files.unwrap_or_default() {
                let whole = StoredChunk { checksum: checksum.clone(), bytes, part: None };
                if !archive.with(move |it| it.is_sound(&whole)).await? {
                    rotten.insert(checksum);
                }
                pause_for(bytes).await;
            }
            if !is_page_sound || !rotten.is_empty() {
                self.mend(archive, rotten).await?;
            }
        }
        Ok(time)
    }
}
