//! What can go wrong while reading, with bad input told apart from failed I/O.

use std::io;

use serde::{Deserialize, Serialize};

/// Why input could not be read. `file` is what a person would call it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[expect(missing_docs, reason = "the fields are those of the messages")]
pub enum Error {
    /// The text is not valid in its syntax, or is beyond a limit. Lines and columns count from 1.
    #[error("{file}:{line}:{column}: {message}")]
    Syntax { file: String, line: u64, column: u64, message: String },
    /// The input as a whole cannot be used: it is missing, of no known format, or a damaged archive.
    #[error("{file}: {message}")]
    Unusable { file: String, message: String },
    /// Reading failed, through no fault of the content. Trying again may help.
    #[error("{file}: reading failed: {message}")]
    Io { file: String, message: String },
}

impl Error {
    /// Whether the input is at fault, so that trying again with the same input cannot help.
    pub fn is_bad_input(&self) -> bool {
        !matches!(self, Self::Io { .. })
    }

    pub(crate) fn syntax(line: u64, column: u64, message: impl ToString) -> Self {
        Self::Syntax { file: UNNAMED.into(), line, column, message: message.to_string() }
    }

    /// The input as a whole cannot be used.
    pub fn unusable(message: impl ToString) -> Self {
        Self::Unusable { file: UNNAMED.into(), message: message.to_string() }
    }

    /// For a file that cannot be opened.
    pub(crate) fn unopened(path: &std::path::Path, error: &std::io::Error) -> Self {
        let is_scheme = |it: &str| it.len() > 1 && it.bytes().all(|byte| byte.is_ascii_alphanumeric());
        match path.to_string_lossy().split_once("://").is_some_and(|(start, _)| is_scheme(start)) {
            true => {
                Self::unusable("it is a URL, and tessera fetches nothing. Download it, and name the file")
            }
            false => Self::unusable(format!("cannot open it: {error}. Check its name and permissions")),
        }
    }

    /// The same error, in the file `name`.
    #[must_use]
    pub fn in_file(mut self, name: &str) -> Self {
        let (Self::Syntax { file, .. } | Self::Unusable { file, .. } | Self::Io { file, .. }) = &mut self;
        name.clone_into(file);
        self
    }

    /// The same error, in text that had `lines` more lines before it.
    pub(crate) fn after_lines(mut self, lines: u64) -> Self {
        if let Self::Syntax { line, .. } = &mut self {
            *line += lines;
        }
        self
    }
}

const UNNAMED: &str = "input";

/// A reader that finds fault with its input passes the error up inside an I/O error.
impl From<Error> for io::Error {
    fn from(error: Error) -> Self {
        Self::other(error)
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        error.downcast().unwrap_or_else(|error| Self::Io { file: UNNAMED.into(), message: error.to_string() })
    }
}
