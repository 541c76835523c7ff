//! Every call between nodes, and its reply, decodes or is refused; and what decodes can be sent on.
//! The calls are those that a real node answers, consensus's included, so a new one is never left out.
#![no_main]

use std::sync::LazyLock;

use tessera_peer::fuzzing::{DECODERS, Decoder};

static CALLS: LazyLock<Vec<Decoder>> = LazyLock::new(|| {
    let data = tempfile::tempdir().unwrap();
    let config = tessera_fuzz::lone_node(data.path());
    tokio::runtime::Runtime::new()
        .unwrap()
        .block_on(tessera_server::run_until(config, Box::pin(async {})))
        .unwrap();
    let decoders = DECODERS.lock().unwrap();
    eprintln!("{} calls: {:?}", decoders.len(), decoders.keys());
    decoders.values().flatten().copied().collect()
});

libfuzzer_sys::fuzz_target!(init: { LazyLock::force(&CALLS); }, |bytes: &[u8]| {
    if let Some((&choice, message)) = bytes.split_first() {
        CALLS[usize::from(choice) % CALLS.len()](message);
    }
});
