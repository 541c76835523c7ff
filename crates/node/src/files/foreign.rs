//! Chunks that were written for another cluster. They may be the last copies of its batches, so no node deletes one.
//!
//! Such a chunk stays in `files/` until this cluster needs its name, and then moves to `foreign/`, where salvage finds it.

use std::{fs, io};

use tessera_catalog::FileId;
use tessera_store::disk;

use super::FileStore;
use super::is_damage;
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
            Err(error) if error.kind() == io::ErrorKind::NotFound || is_damage(&error) => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// Moves such a chunk out of `folder`. Any other file stays.
    pub(super) fn make_way(&self, folder: &str, id: FileId) -> io::Result<()> {
        if !self.is_foreign(folder, id)? {
            return Ok(());
        }
        let mut to = self.path(FOREIGN, id);
        if to.exists() {
            to.set_extension(format!("{:x}", fastrand::u64(..)));
        }
        fs::create_dir_all(self.folder(FOREIGN))?;
        disk::sync_folder(&self.folder(""))?;
        fs::rename(self.path(folder, id), &to)?;
        tracing::error!(to = %to.display(), "moved a chunk of another cluster out of the way");
        disk::sync_folder(&self.folder(FOREIGN))
    }
}
