//! Somebody may put back a file from before the last purge while the node runs, with erased sectors that had strayed into it.
//!
//! Invariant: `/readyz` answers only after the node has dealt with each such write that the system has told it of. In case the system does not
//! tell, the node also looks at the times of those files now and then.

use std::collections::{BTreeSet, HashMap};
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use tessera_catalog::{Catalog, Content, FileId};
use tessera_disk as disk;

use super::store::{DAMAGED, FILES};
use super::{FileError, FileStore, Readers, between_listings};
use crate::{Node, now_ms};

const LOOK_EVERY: Duration = Duration::from_secs(10);

/// What is known of such writes.
#[derive(Default)]
pub(super) struct PutBack {
    /// It begins with the first look after a purge.
    watch: parking_lot::Mutex<Option<disk::Watch>>,
    /// The files that have yet to be dealt with.
    open: tokio::sync::Mutex<BTreeSet<FileId>>,
    /// The copies that the node itself has just fetched, and so has checked.
    fetched: parking_lot::Mutex<HashMap<FileId, (u64, i64, i64)>>,
    readers: std::sync::OnceLock<std::sync::Weak<dyn Readers>>,
}

fn is_old(catalog: &Catalog, id: FileId) -> bool {
    id.job < catalog.inputs.last_purge().next_job && catalog.inputs.last_purge().version > 0
}

fn last_write(file: fs::Metadata) -> (u64, i64, i64) {
    (file.ino(), file.mtime(), file.mtime_nsec())
}

impl Node {
    /// Rids the files that have been put back of what was purged. Returns one for which that cannot be done.
    pub async fn erase_in_files_put_back(&self) -> Option<FileId> {
        let (state, catalog) = (self.files.store.put_back.clone(), self.consensus.local());
        let mut open = state.open.lock().await;
        let names = state.watch.lock().as_ref().map(disk::Watch::written).unwrap_or_default();
        open.extend(names.iter().filter_map(|name| name.parse().ok()).filter(|id| is_old(&catalog, *id)));
        // The erasing itself sees to all that it finds.
        self.consensus.holder().filter(|me| !catalog.must_erase(me.node))?;
        for id in open.clone() {
            let catalog = catalog.clone();
            if self.files.on_disk(move |store| store.erase_strays(id, &catalog)).await.is_ok() {
                open.remove(&id);
            }
        }
        open.first().copied()
    }
}

impl FileStore {
    /// To be called just before a copy that has been checked gets its name.
    pub(super) fn note_fetched(&self, id: FileId, file: &fs::File) {
        if self.catalog().is_some_and(|catalog| is_old(&catalog, id)) {
            self.put_back.fetched.lock().extend(file.metadata().map(|it| (id, last_write(it))));
        }
    }

    /// A damaged segment goes once it is closed, unless a tag may need it. A damaged chunk loses its strays, and goes once repair has fetched a good copy.
    fn erase_strays(&self, id: FileId, catalog: &Catalog) -> Result<(), FileError> {
        // The collector sees to the others.
        let Some(label) = catalog.label(id) else { return Ok(()) };
        let found = disk::watched(|| self.path(FILES, id).metadata()).ok().map(last_write);
        let is_chunk = catalog.files.recorded()[&id].content == Content::Chunk;
        if found.is_some() && self.put_back.fetched.lock().get(&id) != found.as_ref() {
            match self.verify(label) {
                Ok(()) | Err(FileError::Corrupt(_) | FileError::Missing(_)) => {}
                Err(error) => return Err(error),
            }
        }
        match self.fault_of_copy(id)? {
            Some(_) if is_chunk => self.blank_strays(label)?,
            Some(fault) if !super::stray::may_serve_a_tag(catalog, id, fault) => {
                self.put_back.readers.get().and_then(|it| it.upgrade()).inspect(|it| it.close_segments());
                if self.is_open(DAMAGED, id) || !self.has(id) && self.is_open(FILES, id) {
                    return Err(FileError::Corrupt(id));
                }
                self.remove_damaged(id, false)?;
            }
            _ => {}
        }
        Ok(())
    }

    /// Takes the hashes of the chunks that lack them, and lists the files that have changed `since`. Nothing, until the purge has been seen to.
    fn look_for_changes(&self, since: (i64, i64), catalog: &Catalog) -> io::Result<Vec<FileId>> {
        let Some(time) = self.checked_at(catalog) else { return Ok(Vec::new()) };
        let here = self.list()?;
        self.put_back.fetched.lock().retain(|id, _| here.contains(id));
        let mut changed = self.changed_since(FILES, time.max(since), catalog)?;
        let (noted, is_changed) = (self.noted_sectors()?, BTreeSet::from_iter(changed.clone()));
        for (id, file) in catalog.files.recorded().iter().filter(|(id, _)| is_old(catalog, **id)) {
            if file.content == Content::Chunk
                && here.contains(id)
                && (!noted.contains(id) || is_changed.contains(id))
            {
                _ = self.note_sectors(file.label(*id));
            }
        }
        changed.extend(self.changed_since(DAMAGED, time.max(since), catalog)?);
        Ok(changed)
    }

    /// Also follows a folder that has been replaced.
    pub(super) fn watch_for_files_put_back(&self) {
        let mut watch = self.put_back.watch.lock();
        *watch = watch.take().or_else(disk::Watch::new);
        watch.iter().for_each(|watch| [FILES, DAMAGED].iter().for_each(|it| watch.add(&self.folder(it))));
    }
}

pub(super) async fn keep_looking(node: Arc<Node>, readers: Arc<dyn Readers>) {
    let state = node.files.store.put_back.clone();
    state.readers.get_or_init(|| Arc::downgrade(&readers));
    _ = node.consensus.watch().wait_for(|catalog| catalog.inputs.last_purge().version > 0).await;
    let heed = async {
        loop {
            tokio::time::sleep(LOOK_EVERY / 50).await;
            node.erase_in_files_put_back().await;
        }
    };
    let look = async {
        let now = || ((now_ms() / 1000).cast_signed() - 1, 0);
        let mut since = now();
        loop {
            tokio::time::sleep(between_listings(LOOK_EVERY, &node.consensus.local())).await;
            let (catalog, began) = (node.consensus.local(), now());
            let changed = node.files.on_disk(move |store| {
                store.watch_for_files_put_back();
                Ok(store.look_for_changes(since, &catalog)?)
            });
            if let Ok(changed) = changed.await {
                state.open.lock().await.extend(changed);
                since = began;
            }
        }
    };
    tokio::join!(heed, look);
}
