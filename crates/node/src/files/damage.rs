//! Copies that cannot be read, or are not what they should be.
//!
//! Invariant: from the moment that a copy is found bad, it no longer counts as being here, even if it cannot be moved out of the way.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use tessera_catalog::{Catalog, FileId, Label};
use tessera_consensus::is_passing;
use tessera_disk as disk;

use super::store::{DAMAGED, FILES, remove_if_present};
use super::stored::{has_content, read_trailer};
use super::{FileError, FileStore};

/// A file that cannot be read, is cut short or is none, is as bad as a wrong checksum. File systems have many ways of saying so.
pub(crate) fn is_damage(error: &io::Error) -> bool {
    error.raw_os_error().is_some() && !is_passing(error)
        || matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof)
}

impl FileStore {
    /// Sets a corrupt file aside, so that the node fetches a good copy. Returns the error to report.
    pub fn discard_corrupt(&self, id: FileId) -> FileError {
        let moved = self.make_way(DAMAGED, id).and_then(|()| self.set_aside(id));
        if moved.is_err() {
            self.stuck.lock().insert(id);
        }
        tracing::error!(file = %id, set_aside = moved.is_ok(), "a file is corrupt, or not the one on record");
        FileError::Corrupt(id)
    }

    /// Removes the damaged files for which `replaced` holds. One that may be another cluster's stays, which is an error if it is `purged`.
    pub(super) fn clear_damaged(
        &self,
        replaced: impl Fn(FileId) -> bool,
        purged: impl Fn(FileId) -> bool,
    ) -> io::Result<()> {
        let mut outcome = Ok(());
        for id in self.list_folder(DAMAGED)?.into_iter().filter(|id| replaced(*id)) {
            match self.make_way(DAMAGED, id) {
                Ok(()) => outcome = outcome.and(self.delete(DAMAGED, id)),
                Err(error) if purged(id) => outcome = Err(error),
                Err(_) => {}
            }
        }
        outcome
    }

    /// Removes this cluster's files that are no longer on record, but lie under the name of one that is. They may hold what was purged.
    ///
    /// What may be a damaged copy of the file on record stays, and so does a file that was written under that name.
    pub(super) fn clear_misnamed(&self, catalog: &Catalog) -> io::Result<()> {
        let is_misnamed = |file: &File, due: Label| {
            let Some((found, cluster)) = read_trailer(due.id, file)? else { return Ok(false) };
            let (has, should) = (found.checksums, due.checksums);
            io::Result::Ok(
                cluster == catalog.cluster
                    && has.whole != should.whole
                    && has.tail != should.tail
                    && catalog.files.recorded().values().all(|other| other.checksums.whole != has.whole)
                    && !has_content(file, found)?,
            )
        };
        // In this order, since a file may be set aside meanwhile.
        for folder in [FILES, DAMAGED] {
            for due in self.list_folder(folder)?.into_iter().filter_map(|id| catalog.label(id)) {
                let path = self.path(folder, due.id);
                if let Ok(file) = disk::open(&path)
                    && is_misnamed(&file, due).unwrap_or(false)
                {
                    tracing::error!(file = %due.id, "erasing an old file that lies under this one's name");
                    self.remove_unless_replaced(&path, &file)?;
                }
            }
        }
        Ok(())
    }

    /// Deletes `file`, which was opened at `path`. A good copy may have taken that name since.
    fn remove_unless_replaced(&self, path: &Path, file: &File) -> io::Result<()> {
        let _no_writes = self.writes.write();
        match disk::watched(|| Ok(fs::metadata(path)?.ino() == file.metadata()?.ino())) {
            Ok(true) => remove_if_present(path),
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => Ok(()),
        }
    }

    /// Every file that is here, and not known to be bad.
    pub(super) fn list_sound(&self) -> io::Result<HashSet<FileId>> {
        let mut ids = self.list()?;
        self.stuck.lock().retain(|id| ids.remove(id));
        Ok(ids)
    }

    pub(super) fn unreadable(&self, id: FileId, error: io::Error) -> FileError {
        match error.kind() {
            io::ErrorKind::NotFound => FileError::Missing(id),
            _ if is_damage(&error) => self.discard_corrupt(id),
            _ => error.into(),
        }
    }
}
