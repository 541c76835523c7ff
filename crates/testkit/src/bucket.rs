//! An S3 server, as `moto` plays it, with one bucket that is called `bucket`.

use std::process::{Child, Command, Stdio};

use crate::cluster::{Cluster, request, retried};

/// It runs until it is dropped.
pub struct Bucket {
    server: Child,
    /// It listens at the address of this cluster's node 0, which is never started.
    pub ports: Cluster,
}

impl Bucket {
    /// The variables that lead a command to it.
    pub fn environment(&self) -> [(String, String); 4] {
        environment(&self.ports.address(0))
    }

    /// `None` if the calling test has to be skipped.
    pub fn start() -> Option<Self> {
        let (mut moto, ports) = (Command::new(crate::python()?), Cluster::stopped("unused", 1));
        moto.args([
            "-m",
            "moto.server",
            "-H",
            "127.0.0.1",
            "-p",
            &ports.address(0).replace("127.0.0.1:", ""),
        ]);
        let bucket =
            Self { server: moto.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap(), ports };
        assert_eq!(retried(|| request("PUT", &bucket.ports.url(0, "/bucket"), &[], &[])).status, 200);
        Some(bucket)
    }
}

impl Drop for Bucket {
    fn drop(&mut self) {
        let _ = self.server.kill().and_then(|()| self.server.wait());
    }
}

/// The variables that lead a command to an S3 server at `address`.
pub fn environment(address: &str) -> [(String, String); 4] {
    [
        ("AWS_ENDPOINT", format!("http://{address}").as_str()),
        ("AWS_ALLOW_HTTP", "true"),
        ("AWS_ACCESS_KEY_ID", "hush-id"),
        ("AWS_SECRET_ACCESS_KEY", "hush-key"),
    ]
    .map(|(name, value)| (name.to_owned(), value.to_owned()))
}
