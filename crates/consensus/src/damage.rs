//! What a scrub finds in the catalog's files.

use std::io;

use serde::{Deserialize, Serialize};

/// A file that was found damaged.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Damage {
    /// What the file is for.
    pub file: String,
    /// Why it could not be written again, if it could not.
    pub unrepaired: Option<String>,
}

impl Damage {
    pub(crate) fn new(file: &str, repair: io::Result<()>) -> Self {
        Self { file: file.to_owned(), unrepaired: repair.err().map(|error| error.to_string()) }
    }
}

impl std::fmt::Display for Damage {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match &self.unrepaired {
            None => write!(formatter, "{} was damaged, and has been written again", self.file),
            Some(why) => write!(formatter, "{} is damaged, and cannot be written again: {why}", self.file),
        }
    }
}

/// What the scrubs of this process have found.
#[derive(Clone, Debug, Default)]
pub struct ScrubReport {
    /// How many files were written again.
    pub repairs: u64,
    /// The files that were still damaged after the last scrub.
    pub unrepaired: Vec<Damage>,
}
