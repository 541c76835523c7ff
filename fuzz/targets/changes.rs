//! Any rows in the change log are refused or can be added up, and a step that is then undone leaves nothing.
#![no_main]

use std::io::{self, Write};
use std::sync::Arc;

use tessera_catalog::{ChangeStep, PackedRows, StepRows};
use tessera_query::Form;
use tessera_read::NetChanges;

libfuzzer_sys::fuzz_target!(init: xxhash_rust::use_real_hashes(), |bytes: &[u8]| {
    let packed = zstd::encode_all(bytes, 1).unwrap();
    for (form, is_reversed) in [(Form::Expanded, false), (Form::Canonical, true)] {
        let _ = add_up(bytes, form, is_reversed, b"");
        let _ = add_up(&packed, form, is_reversed, bytes);
    }

    let rows = Vec::from_iter(bytes.split_inclusive(|&byte| byte == b'\n'));
    if rows.len() <= i8::MAX as usize && rows.iter().all(|row| row.len() > 1 && row.ends_with(b"\n")) {
        assert_eq!(add_up(&packed, Form::Expanded, true, bytes).unwrap(), b"");
    }
});

/// One step, and then a patch that arrives in pieces.
fn add_up(packed: &[u8], form: Form, is_reversed: bool, patch: &[u8]) -> io::Result<Vec<u8>> {
    let rows = StepRows::Small(PackedRows { bytes: packed.into(), ..PackedRows::default() });
    let (steps, mut sum) = ([Arc::new(ChangeStep { since: 0, version: 1, at_ms: 0, rows, datasets: Vec::new() })], Vec::new());
    let mut changes = NetChanges::new(&steps, form, is_reversed, &mut sum)?;
    patch.chunks(7).try_for_each(|piece| changes.write_all(piece))?;
    changes.finish()?;
    Ok(sum)
}
