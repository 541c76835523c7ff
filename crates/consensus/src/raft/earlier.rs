//! The logs that this node's earlier instances left on its disk. Only the best of them is kept.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use super::disk;
use crate::record_file;
use crate::recovery::Epoch;
use crate::replica::Replica;
use crate::system::random;

/// What a node knows of its logs. Whoever starts or stops an instance holds its lock throughout.
pub struct InstanceLogs {
    /// The best log of an earlier instance, with all its entries applied.
    pub earlier: Option<Replica>,
    /// False if that log's last entries never reached the disk, which is then not damaged for lacking them.
    pub is_stored: bool,
    /// The one group that the node may help to found. A restart or a new instance takes the offer back.
    pub fenced_for: Option<Epoch>,
    /// Whether the logs that the live instance has superseded have been deleted.
    pub is_tidy: bool,
    /// Whether the node is shutting down, so that no instance may start.
    pub is_stopped: bool,
}

impl InstanceLogs {
    pub fn load(dir: &Path) -> io::Result<Self> {
        files_ending(dir, record_file::DRAFT)?.into_iter().try_for_each(fs::remove_file)?;
        Ok(Self {
            earlier: best_log(dir)?,
            is_stored: true,
            fenced_for: None,
            is_tidy: false,
            is_stopped: false,
        })
    }
}

pub fn instance_files(dir: &Path) -> io::Result<Vec<PathBuf>> {
    files_ending(dir, "seat")
}

pub fn new_instance_file(dir: &Path) -> PathBuf {
    dir.join(format!("{:016x}.seat", random()))
}

fn files_ending(dir: &Path, extension: &str) -> io::Result<Vec<PathBuf>> {
    let paths = fs::read_dir(dir)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    Ok(paths.into_iter().filter(|path| path.extension().is_some_and(|ending| ending == extension)).collect())
}

/// Deletes the logs that are no better. A damaged log counts as the one stale disk that recovery allows for.
pub fn best_log(dir: &Path) -> io::Result<Option<Replica>> {
    let mut logs = Vec::new();
    for path in instance_files(dir)? {
        match disk::load(&path) {
            Ok(replica) => logs.push((replica, path)),
            Err(error) if error.kind() == io::ErrorKind::Unsupported => return Err(error),
            Err(error) => tracing::error!(%error, path = %path.display(), "cannot read a log of the catalog"),
        }
    }
    logs.sort_by_key(|(replica, _)| replica.as_ref().map(|replica| (replica.epoch, replica.applied)));
    let best = logs.pop().and_then(|(replica, _)| replica);
    logs.into_iter().try_for_each(|(_, path)| fs::remove_file(path))?;
    Ok(best)
}

/// Fails if an earlier release was killed on the catalog in this folder, so that only it can read its log. Changes nothing.
pub fn check_logs(dir: &Path) -> io::Result<()> {
    instance_files(dir).unwrap_or_default().iter().try_for_each(|path| disk::check_replayable(path))
}

/// For a node that has stopped for good.
pub fn fold_logs(dir: &Path) -> io::Result<()> {
    instance_files(dir)?.iter().map(|path| disk::fold(path)).fold(Ok(()), Result::and)
}

/// If no file but the `live` one holds the log of an earlier instance any more, puts a good one in their place.
/// The outer error is for files that could not be checked.
pub fn scrub_earlier_log(
    dir: &Path,
    live: Option<PathBuf>,
    earlier: Replica,
) -> io::Result<Option<io::Result<()>>> {
    let mut files = instance_files(dir)?;
    files.retain(|path| Some(path) != live.as_ref());
    for path in &files {
        match disk::load(path) {
            Ok(Some(log)) if (log.epoch, log.applied) >= (earlier.epoch, earlier.applied) => return Ok(None),
            Err(error) if tessera_disk::is_passing(&error) => return Err(error),
            _ => {}
        }
    }
    let saved = disk::save(&new_instance_file(dir), earlier);
    Ok(Some(saved.and_then(|()| files.iter().try_for_each(fs::remove_file))))
}

/// Leaves no file but the `live` one with anything that the purge of `version` erased. The log of an earlier instance stays as good
/// as it was, for recovery: only its reports and prefixes change.
pub fn erase_earlier_log(
    dir: &Path,
    live: Option<PathBuf>,
    earlier: Option<Replica>,
    version: u64,
) -> io::Result<()> {
    let mut files = instance_files(dir)?;
    files.retain(|path| Some(path) != live.as_ref() && !disk::starts_after_purge(path, version));
    if let Some(earlier) = earlier.filter(|_| !files.is_empty()) {
        disk::save(&new_instance_file(dir), earlier)?;
    }
    files.iter().try_for_each(fs::remove_file)
}
