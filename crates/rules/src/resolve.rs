//! Finds the files that `--rules` arguments name.

use std::os::unix::fs::FileTypeExt;
use std::{fs, io};

use tessera_rdf::END_LINE;

use crate::{RuleError, RuleFile, srl};

/// A pipe must show that its writer has not died after some of the rules.
fn read_whole(path: &str) -> io::Result<String> {
    let (kind, text) = (fs::metadata(path)?.file_type(), fs::read_to_string(path)?);
    if kind.is_fifo() && text.trim_end().lines().next_back() != Some(END_LINE) {
        return Err(io::Error::other(format!(
            "the pipe does not end in a line `{END_LINE}`, so its writer may have failed"
        )));
    }
    Ok(text)
}

impl RuleFile {
    /// The files that one `--rules` argument stands for: the name of a built-in set, or a path and what that imports.
    pub fn resolve(argument: &str) -> Result<Vec<Self>, RuleError> {
        if let Some(files) = Self::built_in_set(argument) {
            return Ok(files);
        }
        let text = read_whole(argument)
            .map_err(|cause| RuleError::Unreadable { name: argument.to_owned(), cause })?;
        srl::with_imports(Self { name: argument.to_owned(), text })
    }

    /// The files for all `--rules` arguments, each once. No arguments mean `owl-horst`.
    pub fn resolve_all(arguments: &[impl AsRef<str>]) -> Result<Vec<Self>, RuleError> {
        if arguments.is_empty() {
            return Self::resolve("owl-horst");
        }
        let mut files = Vec::new();
        for argument in arguments {
            for file in Self::resolve(argument.as_ref())? {
                if !files.contains(&file) {
                    files.push(file);
                }
            }
        }
        if arguments.iter().any(|argument| Self::built_in_set(argument.as_ref()).is_none()) {
            Self::check_cost(&files, usize::MAX)?;
            Self::check_none_idle(&files)?;
        }
        Ok(files)
    }
}
