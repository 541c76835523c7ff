//! Values on disk, each with a format version and a checksum.

use std::io;

use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

const FORMAT: u8 = 1;

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = postcard::to_extend(value, vec![FORMAT]).expect("the catalog's types can be encoded");
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    bytes
}

/// Damage is `InvalidData`; an intact value of another format is `Unsupported`.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    let intact = bytes.split_last_chunk().filter(|(body, sum)| xxh3_64(body).to_le_bytes() == **sum);
    let unsupported = || io::Error::new(io::ErrorKind::Unsupported, "written by another version of tessera");
    match intact {
        Some(([FORMAT, body @ ..], _)) => postcard::from_bytes(body).map_err(|_| unsupported()),
        Some(_) => Err(unsupported()),
        None => Err(io::Error::new(io::ErrorKind::InvalidData, "the checksum does not match")),
    }
}
