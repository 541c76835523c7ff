//! Chunks that were written for another cluster. They may be the last copies of its batches, so no node deletes one.
//!
//! Such a chunk stays in `files/` until this cluster needs its name, and then moves to `foreign/`, where salvage finds it.

use std::{fs, io};

use tessera_catalog::FileId;
use tessera_disk as disk;

use super::FileStore;
use super::stored::{may_be_chunk, read_trailer};

pub(super) const FOREIGN: &str = "foreign";

impl FileStore {
    /// Whether a file is a chunk whose trailer names another cluster than this node's.
    pub(super) fn is_foreign(&self, folder: &str, id: FileId) -> io::Result<bool> {
        let (path, Some(own)) = (self.path(folder, id), self.cluster()) else { return Ok(false) };
        match disk::open(&path).and_then(|file| read_trailer(id, &file)) {
            Ok(trailer) => Ok(trailer.is_some_and(|(_, cluster)| cluster != own) && may_be_chunk(&path)),
            // It is likely to be sound, and another user's files may well be another cluster's.
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                Err(io::Error::new(error.kind(), format!("{}: {error}", path.display())))
            }
            Err(error) if disk::is_damage(&error) => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// Moves such a chunk out of `folder`. Any other file stays.
    pub(super) fn make_way(&self, folder: &str, id: FileId) -> io::Result<()> {
        match self.is_foreign(folder, id)? {
            true => self.move_to(FOREIGN, folder, id, "a chunk of another cluster"),
            false => Ok(()),
        }
    }

    /// Moves a file from `folder` to the folder `aside`, where it replaces none.
    pub(super) fn move_to(&self, aside: &str, folder: &str, id: FileId, what: &str) -> io::Result<()> {
        let mut to = self.path(aside, id);
        if to.exists() {
            to.set_extension(format!("{:x}", fastrand::u64(..)));
        }
        fs::create_dir_all(self.folder(aside))?;
        disk::sync_folder(&self.folder(""))?;
        fs::rename(self.path(folder, id), &to)?;
        tracing::error!(to = %to.display(), "moved {what} out of the way");
        disk::sync_folder(&self.folder(aside))
    }
}
