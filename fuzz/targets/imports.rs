//! Any bytes as a `catalog-v001.xml` are refused as bad input, or say of the one import whether it was found.
#![no_main]

use std::sync::LazyLock;

use tessera_rdf::Imports;

static FOLDER: LazyLock<tempfile::TempDir> = LazyLock::new(|| {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("a.ofn"), "Ontology(<e:a> Import(<e:b>))").unwrap();
    std::fs::write(folder.path().join("b.ofn"), "Ontology(<e:b> Import(<e:a>))").unwrap();
    folder
});

libfuzzer_sys::fuzz_target!(init: tessera_owl::install(), |bytes: &[u8]| {
    std::fs::write(FOLDER.path().join("catalog-v001.xml"), bytes).unwrap();
    match Imports::of(&[FOLDER.path().join("a.ofn")], &[]) {
        Ok(Imports { found, missing }) => assert!(found.len() + missing.len() <= 1),
        Err(error) => assert!(error.is_bad_input(), "{error}"),
    }
});
