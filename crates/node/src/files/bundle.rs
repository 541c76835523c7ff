//! Makes several small files durable with one wait for the disk.
//!
//! A round leaves a segment in every partition, and most are tiny and soon merged away. So their contents are synced
//! together as one *bundle*, and the files themselves are written without a sync. Those that still exist a little
//! later are synced then, and the bundle goes.
//!
//! Invariant: a file in `files/` is either synced or in a synced bundle, from which a starting node writes it again.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use super::store::{BUNDLES, FILES, side_by_side};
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
        if let Some(bad) = files.iter().find(|it| !it.is_intact()) {
            return Err(FileError::Corrupt(bad.label.id));
        }
        let folder = self.folder(BUNDLES);
        let path = folder.join(format!("{:x}", fastrand::u64(..)));
        let mut bundle = File::create_new(&path)?;
        let mut write = || {
            bundle.write_all(&postcard::to_stdvec(files).map_err(io::Error::other)?)?;
            bundle.sync_data()?;
            File::open(&folder)?.sync_all()?;
            files.iter().try_for_each(&install)
        };
        let outcome = write();
        fs::rename(&path, path.with_extension(UNPACKED))?;
        outcome
    }

    /// Syncs the files of the bundles that have reached `age`, and removes those bundles.
    pub(super) fn settle_bundles(&self, age: Duration) -> Result<(), FileError> {
        let mut bundles = self.older_than(BUNDLES, age)?;
        bundles.retain(|bundle| bundle.extension().is_some_and(|it| it == UNPACKED));
        self.dissolve(&bundles, |part| match File::open(self.path(FILES, part.label.id)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            file => Ok(file?.sync_data()?),
        })
    }

    /// Writes again whatever a power loss may have taken. Only for a node that is starting.
    pub(crate) fn restore_from_bundles(&self) -> Result<(), FileError> {
        self.dissolve(&self.older_than(BUNDLES, Duration::ZERO)?, |part| {
            self.write_part(part, File::sync_data)
        })
    }

    fn dissolve(
        &self,
        bundles: &[PathBuf],
        make_durable: impl Fn(&Part) -> Result<(), FileError> + Sync,
    ) -> Result<(), FileError> {
        for bundle in bundles {
            // One that is unreadable was cut short before anyone relied on it, or is damaged like any other copy.
            let mut files: Vec<Part> = postcard::from_bytes(&fs::read(bundle)?).unwrap_or_default();
            files.retain(Part::is_intact);
            side_by_side(&files, &make_durable)?;
        }
        if !bundles.is_empty() {
            self.sync_names()?;
        }
        Ok(bundles.iter().try_for_each(fs::remove_file)?)
    }
}

impl Part {
    /// Whether this is a whole file, as its label describes it.
    fn is_intact(&self) -> bool {
        self.offset == 0 && Label::of_content(self.label.id, &self.bytes) == self.label
    }
}
