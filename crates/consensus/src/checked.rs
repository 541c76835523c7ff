//! Values on disk, each with the number of its encoding and a checksum. They are MessagePack, with the names of fields and variants.

use std::io;

use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

/// The encoding of data format 13.
const LEGACY: u8 = 1;
const NAMED: u8 = 2;

/// A value that has passed its checksum.
pub enum Sound<'a> {
    Current(&'a [u8]),
    Legacy(&'a [u8]),
}

/// One of the functions of [`tessera_legacy`].
pub type Convert = fn(&[u8]) -> Option<Vec<u8>>;

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = vec![NAMED];
    rmp_serde::encode::write_named(&mut bytes, value).expect("the catalog's types can be encoded");
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    bytes
}

/// Damage is `InvalidData`. Here and below, an intact value that this build cannot read is `Unsupported`.
pub fn check(bytes: &[u8]) -> io::Result<Sound<'_>> {
    match bytes.split_last_chunk().filter(|(body, sum)| xxh3_64(body).to_le_bytes() == **sum) {
        Some(([NAMED, body @ ..], _)) => Ok(Sound::Current(body)),
        Some(([LEGACY, body @ ..], _)) => Ok(Sound::Legacy(body)),
        Some(_) => Err(unsupported("its encoding is unknown")),
        None => Err(io::Error::new(io::ErrorKind::InvalidData, "the checksum does not match")),
    }
}

/// Reads a value of either encoding.
pub fn decode<T: DeserializeOwned>(bytes: &[u8], convert: Convert) -> io::Result<T> {
    match check(bytes)? {
        Sound::Current(body) => parse(body),
        Sound::Legacy(body) => parse_converted(convert(body)),
    }
}

pub fn parse<T: DeserializeOwned>(body: &[u8]) -> io::Result<T> {
    rmp_serde::from_slice(body).map_err(unsupported)
}

pub fn parse_converted<T: DeserializeOwned>(body: Option<Vec<u8>>) -> io::Result<T> {
    parse(&body.ok_or_else(|| unsupported("it is not of the data format that it claims"))?)
}

pub fn unsupported(why: impl std::fmt::Display) -> io::Error {
    io::Error::new(io::ErrorKind::Unsupported, format!("written by another version of tessera: {why}"))
}
