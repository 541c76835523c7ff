//! Claims a data directory: one node at a time, and only in a format that this build understands.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use anyhow::bail;

use crate::files::EIO;

const LOOK_EVERY: Duration = Duration::from_millis(500);

/// Raised whenever anything under the data directory changes its encoding.
const FORMAT: &str = "tessera data format 13";
const FORMAT_OF_FIRST_RELEASE: u32 = 7;

/// The file in which a node keeps the records of batches and versions, apart from the catalog.
pub const HISTORY: &str = "history";
/// The folder of the catalog's files.
pub const CATALOG: &str = "catalog";

/// Creates the directory if need be, and locks it for as long as the returned file is open.
pub fn claim(directory: &Path) -> anyhow::Result<File> {
    fs::create_dir_all(directory)?;
    let mut file = File::options().read(true).append(true).create(true).open(directory.join("FORMAT"))?;
    match file.try_lock() {
        Err(TryLockError::WouldBlock) => {
            bail!("another node is using it. Stop that one, or give this one a --data of its own")
        }
        locked => locked?,
    }
    let mut found = Vec::new();
    file.read_to_end(&mut found)?;
    let found = String::from_utf8_lossy(&found);
    if found.trim_end() != FORMAT {
        if let Some(other) = number_of(&found) {
            bail!("it holds {:?}, but this build reads {FORMAT:?}. {}", found.trim_end(), way_on(other));
        }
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

fn number_of(format: &str) -> Option<u32> {
    format.strip_prefix("tessera data format ")?.trim().parse().ok()
}

/// What to do with a directory of another `format`.
fn way_on(format: u32) -> String {
    let release = match format {
        FORMAT_OF_FIRST_RELEASE => "release 0.1",
        _ if Some(format) < number_of(FORMAT) => "the earlier build that wrote it",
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
    assert!(refusal().contains("format 99") && refusal().contains("later build"));
    fs::write(directory.path().join("FORMAT"), "tessera data format 7\n").unwrap();
    assert!(refusal().contains("release 0.1") && refusal().contains("tessera restore"));
}
