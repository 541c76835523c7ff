//! What the reasoning processes send each other opens, or ends the attempt with a panic that says so.
#![no_main]

use std::panic;

use tessera_engine::Envelopes;

/// Nothing can be done with a damaged message but to stop. Any other panic, an abort or a hang is a find.
fn allow_refusals() {
    let report_find = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        if !panic.payload_as_str().is_some_and(|message| message.contains(" encoded")) {
            report_find(panic);
        }
    }));
}

libfuzzer_sys::fuzz_target!(init: allow_refusals(), |bytes: &[u8]| {
    // The first is timely's encoding. In the second, which is denser, a fuzzer gets to the messages sooner.
    for envelopes in [bincode::deserialize::<Envelopes>(bytes).ok(), postcard::from_bytes(bytes).ok()].into_iter().flatten() {
        let _ = panic::catch_unwind(panic::AssertUnwindSafe(|| envelopes.open()));
    }
    let _ = postcard::from_bytes::<tessera_engine::Header>(bytes);
});
