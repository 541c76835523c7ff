//! Knows which files are still in use. An open file outlives its name, so a purge has to wait for those.

use std::sync::Arc;

use tessera_catalog::FileId;

use super::{FileError, FileStore};

impl FileStore {
    /// Counts a file as in use for as long as `user` lives, which has it open or keeps a part of it on the disk.
    /// Refuses if the file has been purged.
    pub fn track<T: Send + Sync + 'static>(&self, id: FileId, user: T) -> Result<Arc<T>, FileError> {
        let user = Arc::new(user);
        {
            let mut users = self.in_use.lock();
            if users.len() == users.capacity() {
                users.retain(|(_, user)| user.strong_count() > 0);
            }
            users.push((id, Arc::<T>::downgrade(&user)));
        }
        // In this order, so that a purge either finds the user or is seen here.
        self.check_unpurged([id]).map(|()| user)
    }

    /// Whether any file for which `is_meant` holds is in use.
    pub(super) fn is_any_in_use(&self, is_meant: impl Fn(FileId) -> bool) -> bool {
        self.in_use.lock().iter().any(|(id, user)| user.strong_count() > 0 && is_meant(*id))
    }
}
