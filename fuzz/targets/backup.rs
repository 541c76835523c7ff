//! The history in a backup is refused or restored, and no commands after that crash the catalog.
#![no_main]

use tessera_api::Restore;
use tessera_catalog::InputCommand;
use tessera_ingest::backup::{changes_of, records_of, rule_files};

// The first line is the request to restore, and the rest are commands.
libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let (json, commands) = bytes.split_at(bytes.iter().position(|&it| it == b'\n').map_or(0, |end| end + 1));
    let Ok(Restore {
        backup,
        last_seen,
        history,
        accept_data_loss,
        keep_lost_batches: keep_lost,
        rules,
        part,
    }) = serde_json::from_slice(json)
    else {
        return;
    };
    let (changes, rules, accept_loss) = (changes_of(&history), rules.map(rule_files), accept_data_loss);
    let Ok(history) = records_of(history) else { return };
    let restore = InputCommand::Restore {
        part,
        backup,
        last_seen,
        history: Box::new(history),
        parts: None,
        accept_loss,
        keep_lost,
        changes,
        rules,
        at_ms: 0,
    }
    .into();
    tessera_fuzz::apply_commands(Some(restore), commands);
});
