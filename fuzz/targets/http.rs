//! No request to a real node makes it panic or answer 500. The node keeps what it is sent, so a find may need earlier inputs too.
#![no_main]

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::LazyLock;
use std::time::Duration;
use std::{env, future, process, thread};

static ADDRESS: LazyLock<String> = LazyLock::new(|| {
    let config = tessera_fuzz::lone_node(&tempfile::tempdir().unwrap().keep());
    let address = config.listen.clone();
    let run = || tessera_server::run_until(config, Box::pin(future::pending()));
    thread::spawn(|| tokio::runtime::Runtime::new().unwrap().block_on(run()).unwrap());
    let init = r#"POST /admin/init|Content-Type: application/json||{"nodes":1,"rules":[]}"#;
    while !send(&address, init, Duration::from_secs(10)).starts_with("HTTP/1.1 200") {
        thread::sleep(Duration::from_millis(50));
    }
    address
});

/// The node starts this program again for its child processes.
fn start() {
    xxhash_rust::use_real_hashes();
    tessera_sandbox::use_executable(tessera_sandbox::own_executable().unwrap());
    match env::args().nth(1).as_deref() {
        Some("attempt") => process::exit(tessera_run::reason_for_parent().is_err().into()),
        Some("sandbox") => process::exit(tessera_server::serve_as_sandbox().is_err().into()),
        _ => _ = LazyLock::force(&ADDRESS),
    }
}

libfuzzer_sys::fuzz_target!(init: start(), |request: &str| {
    let answer = send(&ADDRESS, request.trim_end(), Duration::from_millis(100));
    assert!(!answer.starts_with("HTTP/1.1 500"), "{answer}");
});

/// Sends `METHOD PATH|HEADER|HEADER||BODY`, and returns what has been answered when the node hangs up or pauses.
fn send(address: &str, request: &str, pause_max: Duration) -> String {
    let (head, body) = request.split_once("||").unwrap_or((request, ""));
    let head = format!("{head}|Connection: close|Content-Length: {}||", body.len());
    let request = head.replacen('|', " HTTP/1.1|", 1).replace('|', "\r\n") + body;
    let mut answer = Vec::new();
    let _ = TcpStream::connect(address).and_then(|mut socket| {
        socket.set_read_timeout(Some(pause_max))?;
        socket.write_all(request.as_bytes())?;
        socket.read_to_end(&mut answer)
    });
    String::from_utf8_lossy(&answer).into()
}
