//! The file `checked` names the last purge after which this disk had no damaged file. Later damage holds nothing that it
//! erased, so a restart neither reads all again nor waits for a good copy.
//!
//! That holds only for the files that were here then. So the note bears the time that the folder `files` had. A folder with an
//! earlier time is an old one that has been put back, and a file that has changed since may be. A wrong clock or a copied directory
//! looks the same, so such files are read, but a damaged chunk only loses its [strays](super::sectors).

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

use tessera_catalog::{Catalog, FileId, LastPurge};
use tessera_disk as disk;

use super::FileStore;
use super::store::{DAMAGED, FILES};

const CHECKED: &str = "checked";

/// Seconds and nanoseconds, by the file system's clock.
type Time = (i64, i64);

impl FileStore {
    /// If the note is lost, the files are only read again.
    pub(super) fn note_checked(&self, purge: (u32, LastPurge)) -> io::Result<()> {
        let time = disk::watched(|| fs::metadata(self.folder(FILES))?.modified())?;
        self.sync_names()?;
        disk::sync_folder(&self.folder(DAMAGED))?;
        let (path, new) = (self.root.join(CHECKED), self.root.join(CHECKED).with_extension("new"));
        _ = disk::watched(|| {
            let mut file = disk::create(File::options().truncate(true), &new)?;
            file.write_all(note(purge).as_bytes())?;
            file.set_modified(time)?;
            fs::rename(&new, path)
        });
        Ok(())
    }

    /// Makes all files of an old folder count as changed. To be called before anything changes the folder.
    pub(super) fn backdate_check_of_newer_folder(&self) -> io::Result<()> {
        let path = self.root.join(CHECKED);
        if modified(&self.folder(FILES))? < modified(&path)? {
            let backdate = |file: File| disk::watched(|| file.set_modified(UNIX_EPOCH).and(file.sync_all()));
            // Only its owner may set a file's time.
            disk::open(&path).and_then(backdate).or_else(|_| disk::watched(|| fs::remove_file(&path)))?;
            disk::sync_folder(&self.root)?;
        }
        Ok(())
    }

    /// `None` unless this disk has been checked after the last purge.
    pub(super) fn checked_at(&self, catalog: &Catalog) -> Option<Time> {
        let path = self.root.join(CHECKED);
        let noted = disk::open(&path).and_then(|file| disk::watched(|| io::read_to_string(file))).ok()?;
        modified(&path).ok().filter(|_| noted == note((catalog.cluster, catalog.inputs.last_purge())))
    }

    /// The files from before the last purge that have been put into `folder`, or written to, since `time`.
    pub(super) fn changed_since(
        &self,
        folder: &str,
        time: Time,
        catalog: &Catalog,
    ) -> io::Result<Vec<FileId>> {
        // Unlike the other times of a file, a program that copies it cannot keep this one.
        let has_changed = |id: &FileId| {
            let found = disk::watched(|| fs::metadata(self.path(folder, *id)));
            found.map_or(true, |it| (it.ctime(), it.ctime_nsec()) >= time)
        };
        let ids = if self.folder(folder).exists() { self.list_folder(folder)? } else { Default::default() };
        Ok(ids
            .into_iter()
            .filter(|id| id.job < catalog.inputs.last_purge().next_job)
            .filter(has_changed)
            .collect())
    }
}

fn modified(path: &Path) -> io::Result<Time> {
    disk::watched(|| fs::metadata(path)).map(|it| (it.mtime(), it.mtime_nsec()))
}

fn note((cluster, LastPurge { version, next_job }): (u32, LastPurge)) -> String {
    format!("{cluster:x} {version} {}\n", next_job.0)
}

#[test]
fn a_check_does_not_count_for_what_has_been_put_back() {
    let (directory, mut catalog) = (tempfile::tempdir().unwrap(), Catalog::default());
    let store = FileStore::open(directory.path(), Some(0)).unwrap();
    let [old, new] = [1, 2].map(|job| FileId { job: tessera_catalog::JobId(job), number: 0 });
    *catalog.inputs.stage_last_purge() = LastPurge { version: 1, next_job: new.job };
    store.note_checked((catalog.cluster, catalog.inputs.last_purge())).unwrap();
    let time_after_restart = || {
        store.backdate_check_of_newer_folder().unwrap();
        store.checked_at(&catalog)
    };
    let time = time_after_restart().unwrap();
    let age = |path: &Path| File::open(path).unwrap().set_modified(UNIX_EPOCH).unwrap();

    for path in [old, new].map(|id| store.path(FILES, id)) {
        fs::write(&path, "").unwrap();
        age(&path);
    }
    assert_eq!(time_after_restart(), Some(time));
    assert_eq!(store.changed_since(FILES, time, &catalog).unwrap(), [old]);
    assert_eq!(store.changed_since(FILES, (time.0 + 1_000_000, 0), &catalog).unwrap(), []);

    age(&store.folder(FILES));
    assert_eq!(time_after_restart(), Some((0, 0)));
}
