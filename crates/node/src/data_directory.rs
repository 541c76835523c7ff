//! Claims a data directory: one node at a time, and only in a format that this build understands.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use anyhow::{bail, ensure};

use crate::files::EIO;

const LOOK_EVERY: Duration = Duration::from_millis(500);

/// Raised whenever anything under the data directory changes its encoding.
const FORMAT: &str = "tessera data format 8";

/// The file in which a node keeps the records of batches and versions, apart from the catalog.
pub(crate) const HISTORY: &str = "history";
/// The folder of the catalog's files.
pub(crate) const CATALOG: &str = "catalog";

/// Creates the directory if need be, and locks it for as long as the returned file is open.
pub(crate) fn claim(directory: &Path) -> anyhow::Result<File> {
    fs::create_dir_all(directory)?;
    let mut file = File::options().read(true).append(true).create(true).open(directory.join("FORMAT"))?;
    match file.try_lock() {
        Err(TryLockError::WouldBlock) => bail!("another node is using it"),
        locked => locked?,
    }
    let mut found = Vec::new();
    file.read_to_end(&mut found)?;
    let found = String::from_utf8_lossy(&found);
    let other_format =
        found.strip_prefix("tessera data format ").is_some_and(|number| number.trim().parse::<u32>().is_ok());
    if found.trim_end() != FORMAT {
        ensure!(!other_format, "it holds {:?}, but this build reads {FORMAT:?}", found.trim_end());
        // New, or torn by a power loss. Everything else here is checked when it is read.
        file.set_len(0)?;
        file.write_all(format!("{FORMAT}\n").as_bytes())?;
        file.sync_all()?;
    }
    for made in directory.canonicalize()?.ancestors().take(2) {
        File::open(made)?.sync_all()?;
    }
    Ok(file)
}

/// Returns once the directory has vanished, been replaced or failed. The node must then stop: for as long as it
/// answers, the others count on its copies and its vote.
pub(crate) async fn until_lost(directory: &Path, claim: &File) -> io::Error {
    let claimed = claim.metadata().map(|it| (it.dev(), it.ino())).ok();
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let look = async {
            tokio::fs::read_dir(directory.join("files")).await?.next_entry().await?;
            tokio::fs::metadata(directory.join(CATALOG)).await?;
            tokio::fs::metadata(directory.join("FORMAT")).await
        };
        match look.await {
            Ok(found) if Some((found.dev(), found.ino())) != claimed => {
                return io::Error::other("it was replaced");
            }
            Err(error) if error.kind() == ErrorKind::NotFound || error.raw_os_error() == Some(EIO) => {
                return error;
            }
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
    assert!(refusal().contains("format 99"));
}
