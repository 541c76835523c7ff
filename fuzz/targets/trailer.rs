//! Any file in a node's store is refused, or gives the content before its trailer, whatever size the catalog expects.
#![no_main]

use std::fs;
use std::sync::LazyLock;

use tessera_catalog::Label;
use tessera_node::files::FileStore;

const TRAILER_BYTES: usize = 16;

static FOLDER: LazyLock<tempfile::TempDir> = LazyLock::new(|| tempfile::tempdir().unwrap());
static STORE: LazyLock<FileStore> = LazyLock::new(|| FileStore::open(FOLDER.path(), Some(0)).unwrap());

libfuzzer_sys::fuzz_target!(|input: (u64, &[u8])| {
    let ((other_size, bytes), store, id) = (input, &*STORE, "1-1".parse().unwrap());
    // A file that is refused is also discarded.
    let write = || fs::write(FOLDER.path().join("files/1-1"), bytes).unwrap();
    write();
    let Ok(claimed) = store.claimed_label(id) else {
        return assert!(!bytes.ends_with(&[0; TRAILER_BYTES]), "with no checksums, that is a sound trailer");
    };
    for label in [claimed, Label { bytes: other_size, ..claimed }] {
        write();
        let is_sound = store.verify(label).is_ok();
        write();
        let content = store.read(label).ok();
        assert_eq!(content.as_deref(), is_sound.then(|| &bytes[..bytes.len() - TRAILER_BYTES]));
        write();
        let _ = store.open_segment(label);
    }
});
