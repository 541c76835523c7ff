//! Converts what releases 0.2 and 0.3 stored of the catalog (data format 13) to format 14. **It is frozen:** mend it only where it
//! misreads an old disk.
//!
//! Each function takes values that have passed their checksums, and gives the bytes that format 14 has for the same. Later formats
//! only add to that one, so this crate needs to know nothing of the live types. `None` means that the bytes are not of format 13.
//!
//! An old log ends in commands, and does not say which of them were refused. Only the state machine that wrote it can tell, so
//! `catalog` is a copy of that. Later releases fold their logs when they stop, and need none. See `journal/catalog-format.md`.

mod catalog;
mod log;

use std::sync::Arc;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::catalog::{Batch, Event, Label, Rules, Version};
pub use crate::log::log;

#[derive(Serialize, Deserialize)]
struct Epoch {
    count: u64,
    nonce: u64,
    cluster: u64,
}

#[derive(Serialize, Deserialize)]
struct Identity {
    disk: u64,
    cluster: Option<u64>,
    promised: Epoch,
    voters: Vec<String>,
}

#[derive(Serialize, Deserialize)]
struct Record {
    at: (Epoch, (u64, u64)),
    item: Item,
}

#[derive(Serialize, Deserialize)]
enum Item {
    Batch(String, Arc<Batch>, Vec<Label>),
    Version(Version),
    Rules(Rules),
    RuleSet(Rules),
    Change(Event),
}

/// A node's identity.
pub fn identity(old: &[u8]) -> Option<Vec<u8>> {
    by_name(&by_position::<Identity>(old)?)
}

/// One record of a history file.
pub fn history_record(old: &[u8]) -> Option<Vec<u8>> {
    by_name(&by_position::<Record>(old)?)
}

/// The note of where a history file ends.
pub fn history_end(old: &[u8]) -> Option<Vec<u8>> {
    by_name(&by_position::<[u8; 16]>(old)?)
}

fn by_position<T: DeserializeOwned>(old: &[u8]) -> Option<T> {
    postcard::from_bytes(old).ok()
}

fn by_name(value: &impl Serialize) -> Option<Vec<u8>> {
    rmp_serde::to_vec_named(value).ok()
}
