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

    // The same behind the framing: each record between the number of its encoding and its checksum.
    let (mut rest, mut file) = (bytes, Vec::new());
    while let Ok((record, after)) = postcard::take_from_bytes::<Record>(rest) {
        let body = rmp_serde::to_vec_named(&record).unwrap();
        file.extend(cobs::encode_vec(&[&[2][..], &body, &[0; 8]].concat()).into_iter().chain([0]));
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
