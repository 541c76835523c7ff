//! Each module of the engine uses only those below it in the table on the crate's front page.

use std::{fs, path::Path};

/// The code of all files in `folder` and below, without comments.
fn code_in(folder: &Path) -> String {
    let code = |path: &Path| match fs::read_to_string(path) {
        Ok(text) => text.lines().filter(|line| !line.trim_start().starts_with("//")).collect(),
        Err(_) => code_in(path),
    };
    fs::read_dir(folder).unwrap().map(|entry| code(&entry.unwrap().path())).collect()
}

#[test]
fn imports_go_in_one_direction() {
    let rows = include_str!("../src/lib.rs").lines().filter_map(|line| line.strip_prefix("//! | `"));
    let modules = Vec::from_iter(rows.filter_map(|row| row.split('`').next()));
    assert!(modules.contains(&"plan"), "the table has moved");
    for (position, module) in modules.iter().enumerate() {
        let code = code_in(&Path::new(env!("CARGO_MANIFEST_DIR")).join("src").join(module));
        for import in code.split("use crate::").skip(1).filter_map(|rest| rest.split(';').next()) {
            for above in &modules[..position] {
                let mut paths = import.split(['{', ',', ' ']);
                assert!(!paths.any(|path| path.starts_with(&format!("{above}::"))), "{module} uses {above}");
            }
        }
    }
}
