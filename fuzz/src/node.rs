//! A real node in the fuzzer's process, and requests to it.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;
use std::{env, fs, future, process, thread};

/// Starts a node that belongs to no cluster yet, and returns its address. It starts this program again for its child
/// processes, in which this does not return.
pub fn start(secret: Option<&str>) -> String {
    xxhash_rust::use_real_hashes();
    tessera_sandbox::use_executable(tessera_sandbox::own_executable().unwrap());
    match env::args().nth(1).as_deref() {
        Some("attempt") => process::exit(tessera_run::reason_for_parent().is_err().into()),
        Some("sandbox") => process::exit(tessera_server::serve_as_sandbox().is_err().into()),
        _ => {}
    }
    let folder = tempfile::tempdir().unwrap().keep();
    let mut config = crate::lone_node(&folder.join("data"));
    if let Some(secret) = secret {
        fs::write(config.secret_file.insert(folder.join("secret")), secret).unwrap();
    }
    let address = config.listen.clone();
    let run = || tessera_server::run_until(config, Box::pin(future::pending()));
    thread::spawn(|| tokio::runtime::Runtime::new().unwrap().block_on(run()).unwrap());
    send_until_ok(&address, "GET /healthz");
    address
}

/// Repeats a request until it is answered with 200.
pub fn send_until_ok(address: &str, request: &str) {
    while !send(address, request, Duration::from_secs(10)).starts_with("HTTP/1.1 200") {
        thread::sleep(Duration::from_millis(50));
    }
}

/// Sends `METHOD PATH|HEADER|HEADER||BODY`, and returns what has been answered when the node hangs up or pauses.
pub fn send(address: &str, request: &str, pause_max: Duration) -> String {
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
