//! A chunk gets the sticky bit once its node has seen it on record. Its bytes are those of an upload that broke off, and a catalog
//! that has gone back to the middle of the upload takes it for that. So if the history file is lost too, only the bit tells.
//!
//! The bit is not synced by itself, but is set just before the history file is. A chunk without it raises no alarm.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use tessera_catalog::FileId;
use tessera_disk as disk;

use super::FileStore;
use super::store::FILES;

const STICKY: u32 = 0o1000;

impl FileStore {
    pub(crate) fn mark_saved(&self, id: FileId) {
        if let Some(mode) = self.mode(FILES, id).filter(|mode| mode & STICKY == 0) {
            _ = disk::watched(|| {
                fs::set_permissions(self.path(FILES, id), Permissions::from_mode(mode | STICKY))
            });
        }
    }

    pub(super) fn is_marked_saved(&self, folder: &str, id: FileId) -> bool {
        self.mode(folder, id).is_some_and(|mode| mode & STICKY != 0)
    }

    fn mode(&self, folder: &str, id: FileId) -> Option<u32> {
        disk::watched(|| fs::metadata(self.path(folder, id))).ok().map(|it| it.permissions().mode())
    }
}
