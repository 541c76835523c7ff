//! Deletes the files that nothing needs: those of failed uploads and attempts, of dropped versions,
//! and copies that have moved elsewhere.
//!
//! Whether a file may go is the catalog's word, and needs no clock. A long reader keeps its version
//! in the catalog, and an open segment outlives its name. The delay here only spares a short query
//! the retry that it would need if a segment went between its looking at the catalog and opening it.
//!
//! That word does not cover the chunks of a job that the catalog never opened. It may have gone back in time, and then they
//! may be the last copies of a batch. Nor does it cover another cluster's chunks. And a spare copy of a chunk that is on record goes
//! only once the copies that count have been read. The files from which a pack was made stay while that is short of copies.
//!
//! A restore closes the jobs of a lost history. But if this node has no record of such a chunk's batch, a member that is away may have one,
//! even if it has been removed meanwhile. And so may a node that only the lost history knew. So only a purge deletes it, and only once some node has claimed it.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io};

use tessera_catalog::{Catalog, Content, Event, FileId, JobId, NodeId};
use tessera_disk as disk;

use super::store::{DAMAGED, FILES, UNCLAIMED, remove_if_present};
use super::stored::{may_be_chunk, read_trailer};
use super::{FileError, FileStore, between_listings};
use crate::Node;

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// A transfer that has not moved for this long has lost its sender.
const STALLED_AFTER: Duration = Duration::from_secs(120);

/// Other nodes' disks hold up a collection for no longer.
const CHECK_TIME_MAX: Duration = Duration::from_secs(60);

/// A disk is short of room if it has less than this many times what its garbage takes. The garbage then waits no longer than
/// the second, so that it is gone before a run is stopped for filling the disks.
const ROOM_PER_GARBAGE_BYTE: u64 = 16;
const DELAY_WHEN_SHORT: Duration = Duration::from_secs(2);

/// Since when each file has been garbage.
pub(super) type GarbageSince = HashMap<FileId, Instant>;

pub(super) async fn keep_collecting(node: Arc<Node>) {
    let mut condemned = GarbageSince::new();
    loop {
        tokio::time::sleep(between_listings(LOOK_EVERY, &node.consensus.local())).await;
        let me = node.consensus.ready().await.node;
        let (known, mut delay) = (node.consensus.local(), node.config.collect_after);
        node.files.store.crowding.set(known.bytes_held_by(me) > node.config.memory_bytes);
        if delay > DELAY_WHEN_SHORT && !condemned.is_empty() {
            let garbage = Vec::from_iter(condemned.keys().copied());
            if let Ok(true) = node.files.on_disk(move |store| Ok(store.is_short_of_room(&garbage))).await {
                delay = DELAY_WHEN_SHORT;
            }
        }
        let due = condemned.iter().filter(|(id, since)| since.elapsed() >= delay && is_chunk(&known, **id));
        let check = node.sound_elsewhere(me, due.map(|(id, _)| *id).collect());
        let checked = tokio::time::timeout(CHECK_TIME_MAX, check).await.unwrap_or_default();
        let checked = HashSet::from_iter(checked.into_iter().map(|(id, _)| id));
        let _collecting = node.files.collecting.lock().await;
        let Some(catalog) = node.consensus.compared() else { continue };
        if tessera_failpoints::planted("unerased-old-disk") && catalog.inputs.last_purge().version > 0 {
            continue;
        }
        let compared = node.consensus.compared_jobs();
        let collected = node.files.on_disk(move |store| {
            if let Err(error) = collect(store, &catalog, me, &compared, &mut condemned, &checked, delay) {
                tracing::warn!(%error, "cannot collect files");
            }
            Ok(condemned)
        });
        condemned = collected.await.unwrap_or_default();
    }
}

fn is_chunk(catalog: &Catalog, id: FileId) -> bool {
    catalog.files.recorded().get(&id).is_some_and(|file| file.content == Content::Chunk)
}

pub(super) fn may_another_report(catalog: &Catalog, me: NodeId) -> bool {
    !catalog.yet_to_report(me).is_empty()
}

/// Of the chunks that are on record, deletes only those whose other copies have been `checked`. What is not due yet stays `condemned`, even after an error.
pub(super) fn collect(
    store: &FileStore,
    catalog: &Catalog,
    me: NodeId,
    compared: &BTreeSet<JobId>,
    condemned: &mut GarbageSince,
    checked: &HashSet<FileId>,
    delay: Duration,
) -> Result<(), FileError> {
    // A damaged copy may still be the best there is.
    let is_short = |id: FileId| {
        let file = catalog.files.recorded().get(&id);
        file.is_some_and(|file| {
            catalog.machines_up(file.holders.iter().copied()) < catalog.copies_needed(file)
        })
    };
    let is_any_silent = may_another_report(catalog, me);
    let may_be_reported = |folder, id: FileId| {
        is_any_silent
            && catalog.is_of_other_history(id.job)
            && !compared.contains(&id.job)
            && !catalog.is_claimed(id.job)
            && may_be_chunk(&store.path(folder, id))
    };
    let is_claimed_and_purged = |id: FileId| catalog.is_claimed(id.job) && catalog.is_purged(id);
    let is_unclaimed = |folder, id: FileId| {
        catalog.is_of_other_history(id.job)
            && catalog.lacks(&Event::Uploaded { job: id.job })
            && !compared.contains(&id.job)
            && !is_claimed_and_purged(id)
            && may_be_chunk(&store.path(folder, id))
    };
    let in_danger = catalog.last_pack_in_danger();
    let may_be_last = |id: FileId| {
        Some(id.job) < in_danger && !catalog.is_purged(id) && may_be_chunk(&store.path(FILES, id))
    };
    // A run that was stopped may have left the disk too full for the next.
    let (before, abandoned) = (std::mem::take(condemned), catalog.abandoned_attempts());
    // One file that cannot be read, moved or deleted must not keep the others.
    let mut removed = Ok(());
    for id in store.list()?.into_iter().filter(|id| catalog.is_garbage(*id, me)) {
        let since = before.get(&id).copied().unwrap_or_else(Instant::now);
        let is_due = match is_chunk(catalog, id) {
            true => checked.contains(&id),
            false => {
                (since.elapsed() >= delay && !may_be_last(id))
                    || abandoned.contains(&id.job)
                    || catalog.is_purged(id)
            }
        };
        let is_kept = match may_be_reported(FILES, id) || store.is_unknown_chunk(catalog, FILES, id) {
            false if is_due || !before.contains_key(&id) => store.is_foreign(FILES, id),
            is_kept => Ok(is_kept),
        };
        let Ok(is_kept) = is_kept else {
            removed = removed.and(is_kept.map(drop));
            continue;
        };
        if is_kept {
            if !before.contains_key(&id) {
                tracing::error!(file = %id, "keeping a chunk of another cluster, or of a history that was lost");
            }
            condemned.insert(id, since);
        } else if is_due && is_unclaimed(FILES, id) {
            let what = "a chunk of a lost history that no node has claimed";
            removed = removed.and(store.move_to(UNCLAIMED, FILES, id, what));
        } else if is_due {
            removed = removed.and(store.delete(FILES, id));
        } else {
            condemned.insert(id, since);
        }
    }
    store.restore_folders()?;
    store.clear_staging(|id| catalog.is_closed(id.job))?;
    let is_unreported = |id| {
        catalog.files.recorded().get(&id).is_some_and(|file| file.holders.contains(&me)) && !store.has(id)
    };
    let is_needed = |id| {
        catalog.is_incomplete()
            || is_short(id)
            || is_unreported(id)
            || store.is_unknown_chunk(catalog, DAMAGED, id)
            || may_be_reported(DAMAGED, id)
            || is_unclaimed(DAMAGED, id)
            // Without its name, the purge would not know to wait for it.
            || (catalog.must_erase(me) && !catalog.is_purged(id) && store.is_open(DAMAGED, id))
    };
    store.clear_unclaimed(is_claimed_and_purged)?;
    store.clear_incoming(STALLED_AFTER)?;
    store.clear_transfers(|id| catalog.is_purged(id))?;
    store.clear_damaged(|id| !is_needed(id), |id| catalog.is_purged(id))?;
    Ok(removed?)
}

impl FileStore {
    /// Its error names the file.
    pub(super) fn delete(&self, folder: &str, id: FileId) -> io::Result<()> {
        remove_if_present(&self.path(folder, id))
            .map_err(|error| io::Error::new(error.kind(), format!("cannot delete {folder}/{id}: {error}")))
    }

    /// The chunks here, set aside or not, that were written for this cluster by jobs that its catalog knows nothing of, or not the end.
    /// Each with whether its trailer says so. One that has lost that may be this cluster's too.
    pub(crate) fn unknown_chunks(&self, catalog: &Catalog) -> io::Result<Vec<(FileId, bool)>> {
        let mut unknown = Vec::new();
        for folder in [FILES, DAMAGED].into_iter().filter(|it| *it == FILES || self.folder(it).exists()) {
            let if_ours = |id: FileId| {
                let path = self.path(folder, id);
                let has_trailer = match disk::open(&path).and_then(|file| read_trailer(id, &file)) {
                    Ok(Some((_, cluster))) if cluster == catalog.cluster => true,
                    Ok(None) => false,
                    Err(error)
                        if disk::is_damage(&error) && error.kind() != io::ErrorKind::PermissionDenied =>
                    {
                        false
                    }
                    _ => return None,
                };
                may_be_chunk(&path).then_some((id, has_trailer))
            };
            let is_unknown = |id: &FileId| {
                catalog.is_of_other_history(id.job)
                    || catalog.was_interrupted(id.job) && self.is_marked_saved(folder, *id)
            };
            unknown.extend(self.list_folder(folder)?.into_iter().filter(is_unknown).filter_map(if_ours));
        }
        Ok(unknown)
    }

    /// The chunks of a lost history that are here, sound or not, although the last purge should have erased them.
    pub(super) fn spared_chunks(&self, catalog: &Catalog) -> io::Result<Vec<FileId>> {
        let mut spared = Vec::new();
        let is_lost = |id: FileId| catalog.is_of_other_history(id.job) && catalog.is_purged(id);
        for folder in [FILES, DAMAGED] {
            for id in self.list_folder(folder)? {
                if is_lost(id) && may_be_chunk(&self.path(folder, id)) && !self.is_foreign(folder, id)? {
                    spared.push(id);
                }
            }
        }
        spared.extend(self.list_unclaimed()?.into_iter().map(|(id, _)| id).filter(|id| is_lost(*id)));
        spared.sort();
        Ok(spared)
    }

    /// Without those that were set aside when the disk was another cluster's. A second file of one id has an extension.
    fn list_unclaimed(&self) -> io::Result<Vec<(FileId, PathBuf)>> {
        let mut listed = Vec::new();
        if self.folder(UNCLAIMED).is_dir() {
            for entry in fs::read_dir(self.folder(UNCLAIMED))? {
                let path = entry?.path();
                let Some(id) = path.file_stem().and_then(|name| name.to_str()?.parse().ok()) else {
                    continue;
                };
                if !self.is_foreign(UNCLAIMED, id)? {
                    listed.push((id, path));
                }
            }
        }
        Ok(listed)
    }

    fn clear_unclaimed(&self, may_go: impl Fn(FileId) -> bool) -> io::Result<()> {
        let mut due = self.list_unclaimed()?.into_iter().filter(|(id, _)| may_go(*id));
        due.try_for_each(|(_, path)| remove_if_present(&path))
    }

    fn is_short_of_room(&self, garbage: &[FileId]) -> bool {
        let bytes = garbage.iter().filter_map(|id| self.path(FILES, *id).metadata().ok()).map(|it| it.len());
        self.room_bytes().is_ok_and(|room| room / ROOM_PER_GARBAGE_BYTE < bytes.sum())
    }

    fn is_unknown_chunk(&self, catalog: &Catalog, folder: &str, id: FileId) -> bool {
        let is_settled = catalog.is_claimed(id.job) && catalog.is_purged(id);
        catalog.never_opened(id.job) && !is_settled && may_be_chunk(&self.path(folder, id))
    }
}
