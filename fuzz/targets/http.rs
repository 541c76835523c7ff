//! No request to a real node makes it panic or answer 500. The node keeps what it is sent, so a find may need earlier inputs too.
#![no_main]

use std::path::PathBuf;
use std::sync::LazyLock;
use std::time::Duration;

use tessera_fuzz::node::{send, send_until_ok, start};

static ADDRESS: LazyLock<String> = LazyLock::new(|| {
    let address = start(None);
    send_until_ok(&address, r#"POST /admin/init|Content-Type: application/json||{"nodes":1,"rules":[]}"#);
    address
});

static ARCHIVES: LazyLock<PathBuf> = LazyLock::new(|| tempfile::tempdir().unwrap().keep());

/// The node would write to whatever folder or bucket the fuzzer has made up. So the body of a request about the archive only
/// chooses among a few temporary folders, and none.
fn confined(request: &str) -> String {
    match request.split_once("||").unwrap_or((request, "")) {
        _ if !request.contains("archive") => request.to_owned(),
        (head, body) => {
            let place = (body.len() % 4).checked_sub(1).map(|number| ARCHIVES.join(number.to_string()));
            // With line ends of its own, the head could bring another body.
            format!("{}||{}", head.replace(['\r', '\n'], "_").trim_end_matches('|'), serde_json::json!(place))
        }
    }
}

libfuzzer_sys::fuzz_target!(init: { LazyLock::force(&ADDRESS); }, |request: &str| {
    let answer = send(&ADDRESS, &confined(request.trim_end()), Duration::from_millis(100));
    assert!(!answer.starts_with("HTTP/1.1 500"), "{answer}");
});
