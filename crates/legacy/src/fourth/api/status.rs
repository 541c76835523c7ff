use std::fmt;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct LostBatches {
    pub count: u64,
    pub batches: Vec<String>,
    pub ways_out: String,
}

impl LostBatches {
    pub fn new(count: u64, batches: Vec<String>) -> Self {
        let ways_out = "start a node that has a copy; or send the same content again under the same id, as the same \
            `tessera ingest` does; or `tessera restore` a backup into this cluster; or give it up with `tessera withdraw ID`";
        Self { count, batches, ways_out: ways_out.to_owned() }
    }
}

impl fmt::Display for LostBatches {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Self { count, batches, ways_out }, named) = (self, self.batches.join(", "));
        match count.saturating_sub(batches.len() as u64) {
            _ if *count == 1 => write!(formatter, "the lost batch {named}: {ways_out}"),
            0 => write!(formatter, "the lost batches {named}. For each, {ways_out}"),
            more => write!(formatter, "the lost batches {named} and {more} more. For each, {ways_out}"),
        }
    }
}
