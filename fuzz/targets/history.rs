//! Any bytes as the history files of two nodes are refused, or can be salvaged.
#![no_main]

use std::collections::BTreeMap;
use std::sync::LazyLock;

use tessera_consensus::history::Record;
use tessera_ingest::salvage::{Copied, Disks};

static FOLDERS: LazyLock<[tempfile::TempDir; 2]> =
    LazyLock::new(|| [(); 2].map(|()| tempfile::tempdir().unwrap()));

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    salvage(bytes);

    // The same behind the framing: the number of a format, and then one record after another.
    let Some((&format, mut rest)) = bytes.split_first() else { return };
    let mut file = Vec::new();
    while let Ok((record, after)) = postcard::take_from_bytes::<Record>(rest) {
        file.extend(postcard::to_stdvec_cobs(&(format, record, [0_u8; 8])).unwrap());
        rest = after;
    }
    salvage(&file);
});

fn salvage(bytes: &[u8]) {
    let folders = FOLDERS.each_ref().map(|folder| folder.path().to_owned());
    std::fs::write(folders[0].join("history"), bytes).unwrap();
    std::fs::write(folders[1].join("history"), &bytes[bytes.len() / 2..]).unwrap();
    if let Ok(disks) = Disks::read(&folders) {
        let copied = |id| (id, Copied { chunks: vec![()], triples: 0, may_hold_purged: false });
        disks.last_version();
        let _ = disks.history(&BTreeMap::from_iter(disks.batches().into_iter().map(copied)));
    }
}
