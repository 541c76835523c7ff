//! Data comes in and goes out as people have it: from folders, addresses and tables, and as quads and Parquet.

mod dumps;
mod places;

use std::collections::BTreeSet;

use tessera_testkit::cluster::Cluster;

const TESSERA: &str = env!("CARGO_BIN_EXE_tessera");

/// Writes a file in the cluster's folder, and gives its path.
fn file(cluster: &Cluster, name: &str, content: impl AsRef<[u8]>) -> String {
    let path = cluster.directory().join(name);
    std::fs::create_dir_all(path.parent().unwrap()).unwrap();
    std::fs::write(&path, content).unwrap();
    path.display().to_string()
}

/// The lines that a command prints, none of which may come twice.
#[track_caller]
fn lines(cluster: &Cluster, arguments: &[&str]) -> BTreeSet<String> {
    let printed = cluster.tessera(arguments);
    let lines = BTreeSet::from_iter(printed.lines().map(str::to_owned));
    assert_eq!(lines.len(), printed.lines().count(), "{arguments:?} repeats a line");
    lines
}

/// Runs a command that must fail with `status`, and gives what it said.
#[track_caller]
fn refused(cluster: &Cluster, arguments: &[&str], status: i32, complaint: &str) -> String {
    let output = cluster.command(arguments).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(status) && said.contains(complaint), "{}: {said}", output.status);
    said.into()
}
