//! The file of a [`Volume`](tessera_catalog::Volume).
//!
//! It has [`MAGIC`], the number of its batches in four bytes, and the [hash](hash_of_id) of each one's id in eight, all little-endian.
//! The rest is its [`Records`], encoded as those of the history file are, and compressed with zstd.

use std::io;
use std::ops::Range;

use tessera_catalog::Records;
use xxhash_rust::xxh3::xxh3_64;

use crate::checked;

/// How the file begins.
pub const MAGIC: &[u8; 4] = b"TSVL";
const COMPRESSION_LEVEL: i32 = 1;

/// By which a node finds the volume that has a batch, without reading any records.
pub fn hash_of_id(id: &str) -> u64 {
    xxh3_64(id.as_bytes())
}

/// The content of the file, and where the hashes are in it.
pub fn encode(records: &Records) -> (Vec<u8>, Range<usize>) {
    let mut bytes = [*MAGIC, (records.batches.len() as u32).to_le_bytes()].concat();
    let start = bytes.len();
    bytes.extend(records.batches.iter().flat_map(|(id, _)| hash_of_id(id).to_le_bytes()));
    let hashes = start..bytes.len();
    zstd::stream::copy_encode(&*checked::encode(records), &mut bytes, COMPRESSION_LEVEL)
        .expect("writing to memory does not fail");
    (bytes, hashes)
}

/// The records in a file that has been checked against its label.
pub fn decode(bytes: &[u8]) -> io::Result<Records> {
    let counted = bytes.strip_prefix(MAGIC).and_then(<[u8]>::split_first_chunk);
    let records = counted.and_then(|(count, rest)| rest.get(8 * u32::from_le_bytes(*count) as usize..));
    checked::decode(&zstd::decode_all(records.ok_or(io::ErrorKind::InvalidData)?)?, |_| None)
}
