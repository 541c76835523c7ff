//! No request to a real node makes it panic or answer 500. The node keeps what it is sent, so a find may need earlier inputs too.
#![no_main]

use std::sync::LazyLock;
use std::time::Duration;

use tessera_fuzz::node::{send, send_until_ok, start};

static ADDRESS: LazyLock<String> = LazyLock::new(|| {
    let address = start(None);
    send_until_ok(&address, r#"POST /admin/init|Content-Type: application/json||{"nodes":1,"rules":[]}"#);
    address
});

libfuzzer_sys::fuzz_target!(init: { LazyLock::force(&ADDRESS); }, |request: &str| {
    // The node would write to whatever folder or bucket the fuzzer has made up.
    if request.contains("archive") {
        return;
    }
    let answer = send(&ADDRESS, request.trim_end(), Duration::from_millis(100));
    assert!(!answer.starts_with("HTTP/1.1 500"), "{answer}");
});
