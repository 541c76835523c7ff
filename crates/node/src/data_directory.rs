//! Claims a data directory: one node at a time, and only in a format that this build understands.

use std::fs::{self, File, TryLockError};
use std::io::{Read, Write};
use std::path::Path;

use anyhow::{bail, ensure};

/// Raised whenever anything under the data directory changes its encoding.
const FORMAT: &str = "tessera data format 2";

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
