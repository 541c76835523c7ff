//! Copies that cannot be read, or are not what they should be.
//!
//! Invariant: from the moment that a copy is found bad, it no longer counts as being here, even if it cannot be moved out of the way.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use tessera_catalog::{Catalog, FileId, Label};
use tessera_disk::{self as disk, is_damage};

use super::store::{DAMAGED, FILES, remove_if_present};
use super::stored::{has_content, read_trailer};
use super::{FileError, FileStore};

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

    /// The error to report for a segment that has failed its reader. If the file here is at fault, it is set aside.
    ///
    /// The failure may have passed, or the file under that name may be a repaired one by now. So it is read again first.
    pub fn judge_segment(&self, error: &tessera_store::Error) -> FileError {
        use tessera_store::Error::{Corrupt, Format, Io, Section};
        let (Corrupt { path, .. } | Io { path, .. } | Section { path, .. } | Format { path, .. }) = error;
        let id = path
            .file_name()
            .and_then(|name| name.to_str()?.parse().ok())
            .filter(|id| *path == self.path(FILES, *id));
        let verdict = id.and_then(|id| self.open_by_name(id).and_then(|(_, label)| self.verify(label)).err());
        verdict.unwrap_or_else(|| FileError::Io(error.to_string()))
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

#[test]
fn a_segment_that_fails_its_reader_is_set_aside_only_if_it_fails_again() {
    let directory = tempfile::tempdir().unwrap();
    let store = FileStore::open(directory.path(), Some(0)).unwrap();
    let label = super::tests::stage(&store, &[super::tests::file(100_000)])[0];
    store.adopt(&[label]).unwrap();
    let path = store.path(FILES, label.id);
    let error = tessera_store::Error::Io { path: path.clone(), source: io::Error::from_raw_os_error(5) };
    assert!(matches!(store.judge_segment(&error), FileError::Io(_)) && store.has(label.id));
    super::tests::edit(&path, |stored| stored[50_000] ^= 1);
    assert!(matches!(store.judge_segment(&error), FileError::Corrupt(_)) && !store.has(label.id));
}
