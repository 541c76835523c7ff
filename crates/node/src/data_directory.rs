//! Claims a data directory: one node at a time, and only in a format that this build understands.

use std::ffi::OsStr;
use std::fs::{self, DirBuilder, File, Permissions, TryLockError};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, bail};
use tessera_disk as disk;
use tessera_release::{DATA_FORMAT, DATA_FORMATS_OPENED, FIRST_DATA_FORMAT};

use crate::files::{FOLDERS, FOLDERS_WITH_COPIES};

const LOOK_EVERY: Duration = Duration::from_millis(500);

const FORMAT_PREFIX: &str = "tessera data format ";

/// The file in which a node keeps the records of batches and versions, apart from the catalog.
pub const HISTORY: &str = "history";
/// The folder of the catalog's files.
pub const CATALOG: &str = "catalog";

/// Creates the directory if need be, and locks it for as long as the returned file is open.
pub fn claim(directory: &Path) -> anyhow::Result<File> {
    DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
    set_aside_if(&directory.join("FORMAT"), Path::is_dir)?;
    let mut file = disk::create(File::options().read(true).append(true), &directory.join("FORMAT"))?;
    match file.try_lock() {
        Err(TryLockError::WouldBlock) => {
            bail!("another node is using it. Stop that one, or give this one a --data of its own")
        }
        locked => locked?,
    }
    let mut found = Vec::new();
    match file.read_to_end(&mut found) {
        Err(error) if !disk::is_damage(&error) => return Err(error).context("cannot read the file FORMAT"),
        _ => {}
    }
    let found = String::from_utf8_lossy(&found);
    match number_of(&found) {
        Some(DATA_FORMAT) => {}
        Some(other) if !DATA_FORMATS_OPENED.contains(&other) => {
            let (found, way_on) = (found.trim_end(), way_on(other));
            bail!("it holds {found:?}, but this build reads \"{FORMAT_PREFIX}{DATA_FORMAT}\". {way_on}")
        }
        // Of an earlier release, new, torn by a power loss, or unreadable. Everything else here is checked when it is read.
        _ => {
            // Once that release is shut out, it can no longer fold its log.
            tessera_consensus::check_logs(&directory.join(CATALOG))
                .context("nothing in it has been changed")?;
            shut_out_earlier_releases(&file)?
        }
    }
    set_aside_misplaced(directory)?;
    sync_ancestors(&directory.canonicalize()?)?;
    if let Err(error) = shut_out_others(directory) {
        tracing::warn!(%error, "every user of this machine can read the data directory: run `chmod o= DIRECTORY`");
    }
    Ok(file)
}

fn shut_out_earlier_releases(mut claim: &File) -> io::Result<()> {
    claim.set_len(0)?;
    claim.write_all(format!("{FORMAT_PREFIX}{DATA_FORMAT}\n").as_bytes())?;
    claim.sync_all()
}

/// Takes away the rights of other users from a directory that an operator or an earlier release has made. Its group may be meant to read it.
pub fn shut_out_others(directory: &Path) -> io::Result<()> {
    const OTHERS: u32 = 0o007;
    const STICKY: u32 = 0o1000;
    match directory.metadata()?.mode() {
        mode if mode & OTHERS == 0 => Ok(()),
        mode if mode & STICKY != 0 => Err(io::Error::other("it is one that all users share")),
        mode => fs::set_permissions(directory, Permissions::from_mode(mode & !OTHERS)),
    }
}

/// Any of them may be new, if only from a start that crashed. One that cannot be read was not made by a node.
fn sync_ancestors(directory: &Path) -> io::Result<()> {
    let device = directory.metadata()?.dev();
    for folder in directory.ancestors().take_while(|it| it.metadata().is_ok_and(|it| it.dev() == device)) {
        match File::open(folder) {
            Err(error) if error.kind() == ErrorKind::PermissionDenied && folder != directory => break,
            opened => opened?.sync_all()?,
        }
    }
    Ok(())
}

/// With a file in the place of a folder, or the reverse, the node could not make anew what belongs there.
fn set_aside_misplaced(directory: &Path) -> io::Result<()> {
    for name in FOLDERS.into_iter().chain(FOLDERS_WITH_COPIES).chain([CATALOG]) {
        set_aside_if(&directory.join(name), |path| path.exists() && !path.is_dir())?;
    }
    let entries = [directory, &directory.join(CATALOG)].map(fs::read_dir);
    for path in entries.into_iter().flatten().flatten().flatten().map(|entry| entry.path()) {
        let is_any =
            |part: Option<&OsStr>, names: &[&str]| names.iter().any(|name| part == Some(name.as_ref()));
        if is_any(path.file_name(), &[HISTORY, "identity", "probe"])
            || is_any(path.extension(), &["copy", "draft", "seat"])
        {
            set_aside_if(&path, Path::is_dir)?;
        }
    }
    Ok(())
}

fn set_aside_if(path: &Path, is_misplaced: fn(&Path) -> bool) -> io::Result<()> {
    if is_misplaced(path) {
        let to = path.with_added_extension(format!("misplaced-{:08x}", fastrand::u32(..)));
        fs::rename(path, &to)?;
        tracing::error!(to = %to.display(), "set aside a file in the place of a folder, or the reverse");
    }
    Ok(())
}

fn number_of(format: &str) -> Option<u32> {
    format.strip_prefix(FORMAT_PREFIX)?.trim().parse().ok()
}

/// What to do with a directory of another `format`.
fn way_on(format: u32) -> String {
    let release = match format {
        FIRST_DATA_FORMAT => "release 0.1",
        _ if format < DATA_FORMAT => "the earlier build that wrote it",
        _ => "the later build that wrote it",
    };
    format!(
        "Nothing in it has been changed. Go on with {release}, or move the data to this build:
  1. Start the cluster again with {release}, and stop its writers.
  2. With that same binary, run `tessera backup FOLDER`, and note the version that `tessera status` shows.
  3. Stop it. Start this build on every node with a new, empty --data, and run `tessera init --nodes N`.
     (`tessera up --data NEW` does both.)
  4. Run `tessera restore FOLDER --last-seen VERSION`. Keep the old directories until it has finished."
    )
}

/// Returns once the directory has vanished, been replaced or failed. The node must then stop: for as long as it
/// answers, the others count on its copies and its vote.
pub async fn until_lost(directory: &Path, claim: &File) -> io::Error {
    let claimed = claim.metadata().map(|it| (it.dev(), it.ino())).ok();
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let look = async {
            tokio::fs::read_dir(directory.join("files")).await?.next_entry().await?;
            drop(tokio::fs::read_dir(directory.join(CATALOG)).await?);
            tokio::fs::metadata(directory.join("FORMAT")).await
        };
        match look.await {
            Ok(found) if Some((found.dev(), found.ino())) != claimed => {
                return io::Error::other("it was replaced");
            }
            Err(error) if disk::is_damage(&error) => return error,
            // Running out of descriptors, say, is no fault of the disk.
            _ => {}
        }
    }
}

#[test]
fn a_directory_in_use_or_of_another_format_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let refusal = || claim(directory.path()).unwrap_err().to_string();
    let first = claim(directory.path()).unwrap();
    assert!(refusal().contains("another node"));
    drop(first);
    claim(directory.path()).unwrap();
    fs::write(directory.path().join("FORMAT"), "tessera data format 99\n").unwrap();
    assert!(refusal().contains("format 99") && refusal().contains("later build"));
    fs::write(directory.path().join("FORMAT"), "tessera data format 7\n").unwrap();
    assert!(refusal().contains("release 0.1") && refusal().contains("tessera restore"));
}
