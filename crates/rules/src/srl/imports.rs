//! `IMPORTS` names another file of the same rule set. Whoever has the paths reads those, and nothing is fetched.

use std::path::{Component, Path, PathBuf};

use super::terms::TokenReader;
use super::tokens::{LocatedError, TokenKind};
use crate::{RuleError, RuleFile, SrlError};

/// `file`, and the local files that it imports, directly or not.
pub(crate) fn with_imports(file: RuleFile) -> Result<Vec<RuleFile>, RuleError> {
    let (mut files, mut done) = (vec![file], 0);
    while let Some(importer) = files.get(done).cloned() {
        done += 1;
        for (target, offset) in imports(&importer).map_err(|error| error.in_file(&importer))? {
            let name = name_of(&importer, &target);
            // What is not read here may still be given separately.
            if is_remote(&name) || is_among(&name, &files) {
                continue;
            }
            let text = std::fs::read_to_string(&name).map_err(|cause| {
                LocatedError { offset, cause: SrlError::Invalid("import", format!("{name}: {cause}")) }
                    .in_file(&importer)
            })?;
            files.push(RuleFile { name, text });
        }
    }
    Ok(files)
}

/// Reads only the declarations, since this runs in no sandbox.
fn imports(file: &RuleFile) -> Result<Vec<(String, usize)>, LocatedError> {
    let mut reader = TokenReader::new(&file.text);
    while file.is_upper() && reader.next.kind != TokenKind::End {
        if !reader.accept_declaration()? {
            reader.take();
        }
    }
    Ok(reader.imports)
}

/// The name of the file that `importer` means by `target`.
pub(super) fn name_of(importer: &RuleFile, target: &str) -> String {
    let path = target.strip_prefix("file://").unwrap_or(target);
    if is_remote(path) {
        return target.to_owned();
    }
    let path = percent_encoding::percent_decode_str(path).decode_utf8_lossy();
    without_dots(&Path::new(&importer.name).with_file_name(&*path)).to_string_lossy().into_owned()
}

pub(super) fn is_among(name: &str, files: &[RuleFile]) -> bool {
    files.iter().any(|file| without_dots(file.name.as_ref()) == without_dots(name.as_ref()))
}

fn is_remote(name: &str) -> bool {
    oxiri::Iri::parse(name).is_ok()
}

fn without_dots(path: &Path) -> PathBuf {
    let mut plain = PathBuf::new();
    for component in path.components() {
        match component {
            Component::CurDir => {}
            Component::ParentDir if plain.file_name().is_some() => drop(plain.pop()),
            other => plain.push(other),
        }
    }
    plain
}
