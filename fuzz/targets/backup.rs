//! The history in a backup is refused or restored, and no commands after that crash the catalog.
#![no_main]

use tessera_api::Restore;
use tessera_catalog::Command;
use tessera_ingest::backup::records_of;

// The first line is the request to restore, and the rest are commands.
libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let (json, commands) = bytes.split_at(bytes.iter().position(|&it| it == b'\n').map_or(0, |end| end + 1));
    let Ok(Restore { backup, last_seen, history, accept_data_loss }) = serde_json::from_slice(json) else {
        return;
    };
    let Ok(history) = records_of(history) else { return };
    let restore = Command::Restore { backup, last_seen, history, parts: None, accept_loss: accept_data_loss };
    tessera_fuzz::apply_commands(Some(restore), commands);
});
