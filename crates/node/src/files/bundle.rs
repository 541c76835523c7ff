//! Makes several small files durable with one wait for the disk.
//!
//! A round leaves a segment in every partition, and most are tiny and soon merged away. So their contents are synced
//! together as one *bundle*, and the files themselves are written without a sync. Those that still exist a little
//! later are synced then, and the bundle goes.
//!
//! Invariant: a file in `files/` is either synced or in a synced bundle, from which a starting node writes it again.

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use super::store::{BUNDLES, FILES, leave_unsynced, remove_if_present, side_by_side, sync_file};
use super::stored::{Label, Part};
use super::{FileError, FileStore};
use crate::Node;

/// A larger file takes longer to write twice than to sync.
pub(super) const BUNDLED_BYTES_MAX: u64 = 128 << 10;
const SETTLE_AFTER: Duration = Duration::from_secs(2);
/// Marks a bundle whose files have all been written.
const UNPACKED: &str = "unpacked";

pub(super) async fn keep_settling(node: Arc<Node>) {
    loop {
        tokio::time::sleep(SETTLE_AFTER).await;
        if let Err(error) = node.files.on_disk(|store| store.settle_bundles(SETTLE_AFTER)).await {
            tracing::warn!(%error, "cannot sync small files");
        }
    }
}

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
        let mut bundles = self.older_than(BUNDLES, age)?;
        bundles.retain(|bundle| is_unpacked(bundle) && succeeds(bundle, self.settle(bundle)));
        if !bundles.is_empty() {
            self.sync_names()?;
        }
        Ok(bundles.iter().try_for_each(fs::remove_file)?)
    }

    fn settle(&self, bundle: &Path) -> Result<(), FileError> {
        side_by_side(&files_in(bundle)?, |part| match File::open(self.path(FILES, part.label.id)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            // A sync that has failed once may pass the next time without writing anything.
            Ok(file) if self.holds_as_sent(part) && sync_file(&file).is_ok() => Ok(()),
            _ => self.write_part(part, sync_file),
        })
    }

    /// Writes again whatever a power loss may have taken. Only for a node that is starting.
    /// It leaves syncing those files for later, since a slow disk must not keep the node from starting.
    pub(crate) fn restore_from_bundles(&self) -> io::Result<()> {
        for bundle in self.older_than(BUNDLES, Duration::ZERO)? {
            // If this fails, settling mends a torn file, and repair fetches a missing one.
            succeeds(&bundle, self.restore(&bundle));
        }
        Ok(())
    }

    fn restore(&self, bundle: &Path) -> Result<(), FileError> {
        let unpacked = bundle.with_extension(UNPACKED);
        if !is_unpacked(bundle) {
            // Its writer may have died before the sync.
            File::open(bundle)?.sync_data()?;
            File::open(self.folder(BUNDLES))?.sync_all()?;
            fs::rename(bundle, &unpacked)?;
        }
        let mut torn = files_in(&unpacked)?.into_iter().filter(|part| !self.holds_as_sent(part));
        torn.try_for_each(|part| self.write_part(&part, leave_unsynced))
    }

    fn holds_as_sent(&self, part: &Part) -> bool {
        File::open(self.path(FILES, part.label.id)).is_ok_and(|file| {
            let Label { id, bytes, .. } = part.label;
            Label::read(id, &file).is_ok_and(|label| label == Some(part.label))
                && Label::of_file(id, &file, bytes).is_ok_and(|label| label == part.label)
        })
    }

    fn sync_bundle(&self, path: &Path) -> io::Result<()> {
        sync_file(&File::open(path)?)?;
        File::open(self.folder(BUNDLES))?.sync_all()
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

/// What is unreadable was cut short before anyone relied on it, or is damaged like any other copy.
fn files_in(bundle: &Path) -> io::Result<Vec<Part>> {
    let files: Vec<Part> = postcard::from_bytes(&fs::read(bundle)?).unwrap_or_default();
    Ok(files.into_iter().filter(Part::is_intact).collect())
}

impl Part {
    /// Whether this is a whole file, as its label describes it.
    fn is_intact(&self) -> bool {
        self.offset == 0 && Label::of_content(self.label.id, &self.bytes) == self.label
    }
}
