//! Backups in S3, as `moto` serves it.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::thread;
use std::time::Duration;

pub use tessera_testkit::bucket::{Bucket, environment};
use tessera_testkit::cluster::Cluster;

use crate::{TESSERA, back_up, save, there_and_back};

#[test]
fn a_backup_in_s3_restores_into_a_cluster_of_another_size() {
    let Some(bucket) = Bucket::start() else { return };
    there_and_back("s3://bucket/some/prefix", &environment(&bucket.ports.address(0)));
}

/// The address of a stand-in for `server`, whose connections `relay` serves.
fn in_front_of(server: String, relay: fn(TcpStream, TcpStream) -> io::Result<()>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let Ok(far) = TcpStream::connect(&server) else { return };
            thread::spawn(move || relay(near, far));
        }
    });
    address
}

/// Leaves the version out of each answer, as a bucket does for new objects once its versioning is suspended. `moto` gets that state wrong.
pub fn as_if_suspended(server: String) -> String {
    in_front_of(server, |mut near, far| {
        let (mut from, mut to) = (near.try_clone()?, far.try_clone()?);
        thread::spawn(move || io::copy(&mut from, &mut to));
        // It closes the connection after each answer.
        let (mut answer, mut line) = (BufReader::new(far), Vec::new());
        while answer.read_until(b'\n', &mut line)? > 0 {
            if !line.starts_with(b"x-amz-version-id:") {
                near.write_all(&line)?;
            }
            line.clear();
        }
        near.shutdown(Shutdown::Write)
    })
}

/// Passes on 4 kB a second to `server`, and its answers at once.
fn slow_uplink(server: String) -> String {
    in_front_of(server, |mut near, mut far| {
        let (mut from, mut to, mut piece) = (far.try_clone()?, near.try_clone()?, [0; 400]);
        thread::spawn(move || io::copy(&mut from, &mut to).and_then(|_| to.shutdown(Shutdown::Write)));
        while let read @ 1.. = near.read(&mut piece)? {
            far.write_all(&piece[..read])?;
            thread::sleep(Duration::from_millis(100));
        }
        Ok(())
    })
}

#[test]
fn a_chunk_may_take_longer_than_half_a_minute_to_reach_the_bucket() {
    let Some(bucket) = Bucket::start() else { return };
    let mut cluster = Cluster::start(TESSERA, 1);
    let noise = |n: u64| xxhash_rust::xxh3::xxh3_128(&n.to_le_bytes());
    save(
        &cluster,
        "noise",
        String::from_iter((0..8_000).map(|n| format!("<x:s> <x:p> \"{:x}\" .\n", noise(n)))),
    );
    let bytes = cluster.get(0, "/batches").json()[0]["bytes"].as_u64().unwrap();
    assert!(bytes > 31 * 4_000, "the chunk has only {bytes} bytes");
    cluster.environment.extend(environment(&slow_uplink(bucket.ports.address(0))));
    assert!(back_up(&cluster, &["s3://bucket"]).contains("copied 1 of 1"));
}
