//! Every call between nodes, and its reply, decodes or is refused; and what decodes can be sent on.
//! The calls are those that a real node answers, consensus's included, so a new one is never left out.
#![no_main]

use std::net::TcpListener;
use std::sync::LazyLock;
use std::time::Duration;

use tessera_node::Config;
use tessera_peer::fuzzing::{DECODERS, Decoder};

static CALLS: LazyLock<Vec<Decoder>> = LazyLock::new(|| {
    let data = tempfile::tempdir().unwrap();
    let is_free = |port: &u16| (0..2).all(|offset| TcpListener::bind(("127.0.0.1", port + offset)).is_ok());
    let address = format!("127.0.0.1:{}", (61_000..65_000).find(is_free).unwrap());
    let never = Duration::from_secs(1000);
    let config = Config {
        data: data.path().into(),
        listen: address.clone(),
        advertise: address,
        seeds: Vec::new(),
        machine: String::new(),
        workers: 1,
        memory_bytes: 1 << 30,
        link_bytes_per_second: None,
        secret_file: None,
        tls: None,
        disk_reserve_bytes: None,
        gone_after: never,
        collect_after: never,
        grid_from: 32,
        allowed_hosts: Vec::new(),
        allowed_services: Vec::new(),
        cors_origins: Vec::new(),
        scrub_every: never,
        wait_for_voters: never,
        run_every: None,
    };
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
