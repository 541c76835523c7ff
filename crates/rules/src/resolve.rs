//! Finds the files that `--rules` arguments name.

use crate::{RuleError, RuleFile, srl};

impl RuleFile {
    /// The files that one `--rules` argument stands for: the name of a built-in set, or a path and what that imports.
    pub fn resolve(argument: &str) -> Result<Vec<Self>, RuleError> {
        if let Some(files) = Self::built_in_set(argument) {
            return Ok(files);
        }
        let text = std::fs::read_to_string(argument)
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
