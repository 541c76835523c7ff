//! Makes several small files durable with one wait for the disk.
//!
//! A round leaves a segment in every partition, and most are tiny and soon merged away. So their contents are synced
//! together as one *bundle*, and the files themselves are written without a sync. Those that still exist a little
//! later are synced then, and the bundle goes.
//!
//! Invariant: a file in `files/` is either synced or in a synced bundle, from which a starting node writes it again.
//! So a bundle stays until all its files have been restored and synced, even if it no longer says which they are.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use tessera_catalog::FileId;
use tessera_store::disk;

use super::store::{BUNDLES, FILES, is_damage, leave_unsynced, remove_if_present, side_by_side, sync_file};
use super::stored::{Part, has_content, label_of, read_label};
use super::{FileError, FileStore};

/// Marks a bundle whose files have all been written.
const UNPACKED: &str = "unpacked";

impl FileStore {
    /// Makes whole `files` durable as a bundle, and only then has `install` give each its name.
    pub(super) fn bundle(
        &self,
        files: &[Part],
        install: impl Fn(&Part) -> Result<(), FileError>,
    ) -> Result<(), FileError> {
        if files.is_empty() {
            return Ok(());
        }
        if let Some(bad) = files.iter().find(|it| !it.is_intact()) {
            return Err(FileError::Corrupt(bad.label.id));
        }
        let path = self.folder(BUNDLES).join(format!("{:x}", fastrand::u64(..)));
        let content = postcard::to_stdvec(files).map_err(io::Error::other)?;
        if let Err(error) = fs::write(&path, content).and_then(|()| self.sync_bundle(&path)) {
            remove_if_present(&path)?;
            return Err(error.into());
        }
        let installed = files.iter().try_for_each(install);
        fs::rename(&path, path.with_extension(UNPACKED))?;
        installed
    }

    /// Syncs the files of the bundles that have reached `age`, and removes those bundles.
    pub(super) fn settle_bundles(&self, age: Duration) -> Result<(), FileError> {
        // Settling would take a file that has yet to be restored for one that was merged away.
        let unrestored = self.restore_the_rest();
        let mut bundles = self.older_than(BUNDLES, age)?;
        bundles.retain(|it| is_unpacked(it) && !unrestored.contains(it) && succeeds(it, self.settle(it)));
        if !bundles.is_empty() {
            self.sync_names()?;
        }
        bundles.iter().for_each(|it| _ = succeeds(it, fs::remove_file(it).map_err(FileError::from)));
        Ok(())
    }

    /// Waits for the writes under way, and returns once none of the bundles made up to then is left.
    pub(super) fn settle_present_bundles(&self) -> Result<(), FileError> {
        let present = {
            let _no_writes = self.writes.write();
            self.older_than(BUNDLES, Duration::ZERO)?
        };
        // A write that has failed may have left its bundle unfinished, as a crash would.
        self.unrestored.lock().extend(present.iter().filter(|bundle| !is_unpacked(bundle)).cloned());
        self.settle_bundles(Duration::ZERO)?;
        match present.iter().find(|bundle| bundle.exists() || bundle.with_extension(UNPACKED).exists()) {
            Some(left) => Err(FileError::Io(format!("cannot remove {}", left.display()))),
            None => Ok(()),
        }
    }

    fn settle(&self, bundle: &Path) -> Result<(), FileError> {
        let Contents { files, is_whole } = Contents::of(bundle)?;
        side_by_side(&files, |part| match disk::open(&self.path(FILES, part.label.id)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            // A sync that has failed once may pass the next time without writing anything.
            Ok(file) if self.is_sound(part.label.id) && sync_file(&file).is_ok() => Ok(()),
            _ => self.write_part(part, sync_file),
        })?;
        if is_whole { Ok(()) } else { self.sync_every_file() }
    }

    /// Writes again whatever a power loss may have taken. Only for a node that is starting.
    /// It leaves syncing those files for later, since a slow disk must not keep the node from starting.
    pub(crate) fn restore_from_bundles(&self) -> io::Result<()> {
        *self.unrestored.lock() = self.older_than(BUNDLES, Duration::ZERO)?;
        self.restore_the_rest();
        Ok(())
    }

    /// Returns the bundles that still could not be restored, as for lack of room.
    fn restore_the_rest(&self) -> Vec<PathBuf> {
        let mut bundles = self.unrestored.lock();
        bundles.retain(|bundle| bundle.exists() && !succeeds(bundle, self.restore(bundle)));
        bundles.clone()
    }

    fn restore(&self, bundle: &Path) -> Result<(), FileError> {
        let files = Contents::of(bundle)?.files;
        if !is_unpacked(bundle) {
            if files.is_empty() {
                // It was cut short before anyone relied on it.
                return Ok(fs::remove_file(bundle)?);
            }
            // Its writer may have died before the sync.
            disk::sync(&File::open(bundle)?)?;
            disk::sync_folder(&self.folder(BUNDLES))?;
        }
        let mut torn = files.iter().filter(|part| !self.is_sound(part.label.id));
        torn.try_for_each(|part| self.write_part(part, leave_unsynced))?;
        Ok(fs::rename(bundle, bundle.with_extension(UNPACKED))?)
    }

    /// Whether a file matches its own trailer. If so it is never written over, as the bundle may be another cluster's.
    fn is_sound(&self, id: FileId) -> bool {
        let check = |file| read_label(id, &file)?.map_or(Ok(false), |label| has_content(&file, label));
        disk::open(&self.path(FILES, id)).and_then(check).unwrap_or(false)
    }

    fn sync_bundle(&self, path: &Path) -> io::Result<()> {
        sync_file(&File::open(path)?)?;
        disk::sync_folder(&self.folder(BUNDLES))
    }
}

/// One bad bundle must not hold up the others.
fn succeeds(bundle: &Path, outcome: Result<(), FileError>) -> bool {
    outcome
        .inspect_err(|error| tracing::warn!(%error, bundle = %bundle.display(), "cannot use a bundle"))
        .is_ok()
}

fn is_unpacked(bundle: &Path) -> bool {
    bundle.extension().is_some_and(|extension| extension == UNPACKED)
}

/// What can be read of a bundle.
#[derive(Default)]
struct Contents {
    files: Vec<Part>,
    /// If not, it may have held any other file too.
    is_whole: bool,
}

impl Contents {
    fn of(bundle: &Path) -> io::Result<Self> {
        let read_all = |file: File| disk::read(&file, 0, file.metadata()?.len() as usize);
        let bytes = match disk::open(bundle).and_then(read_all) {
            Err(error) if is_damage(&error) => Vec::new(),
            read => read?,
        };
        let Ok((parts, rest)) = postcard::take_from_bytes::<Vec<Part>>(&bytes) else {
            return Ok(Self::default());
        };
        let (files, damaged): (Vec<_>, Vec<_>) = parts.into_iter().partition(Part::is_intact);
        Ok(Self { files, is_whole: damaged.is_empty() && rest.is_empty() })
    }
}

impl Part {
    /// Whether this is a whole file, as its label describes it.
    fn is_intact(&self) -> bool {
        self.offset == 0 && label_of(self.label.id, &self.bytes) == self.label
    }
}
