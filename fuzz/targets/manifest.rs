//! A backup's folder with any manifest, under any name, is refused or can be read, added to and pruned.
#![no_main]

use std::fs;
use std::sync::LazyLock;

use tessera_backup::{Archive, Place};

static FOLDER: LazyLock<tempfile::TempDir> = LazyLock::new(|| tempfile::tempdir().unwrap());
static ARCHIVE: LazyLock<Archive> =
    LazyLock::new(|| Archive::open(FOLDER.path().to_str().unwrap(), true).unwrap());

// The start of the manifest's name, a space, and its content.
libfuzzer_sys::fuzz_target!(|text: &str| {
    let Some((name, content)) = text.split_once(' ').filter(|it| !it.0.contains('/')) else { return };
    let manifests = FOLDER.path().join("manifests");
    fs::create_dir(&manifests).unwrap();
    if fs::write(manifests.join(format!("{name}-{:032}.json", 0)), content).is_ok() {
        let _ = back_up_again();
    }
    fs::remove_dir_all(manifests).unwrap();
});

fn back_up_again() -> anyhow::Result<()> {
    let Some(last) = ARCHIVE.backups()?.pop() else { return Ok(()) };
    let manifest = ARCHIVE.manifest(&last)?;
    ARCHIVE.add_chunk("chunk".into()).unwrap();
    for chunk in manifest.chunks.values().flatten() {
        assert!(ARCHIVE.chunk(chunk).ok().is_none_or(|bytes| bytes == "chunk"));
    }
    let added =
        ARCHIVE.add_manifest(Place::after(Some(&last), manifest.history.revision)?, &manifest).unwrap();
    ARCHIVE.prune(1).unwrap();
    assert_eq!(ARCHIVE.backups().unwrap(), [added]);
    Ok(())
}
