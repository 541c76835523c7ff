//! Runs `console.py`, which uses the console in headless Chromium.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use tessera_testkit::cluster::{Cluster, Signal};

use crate::{cluster_with_a_secret, token};

#[test]
fn the_console_works_in_a_browser() {
    let (Some(python), Some(chromium)) = (tessera_testkit::python(), tessera_testkit::chromium()) else {
        return;
    };
    let cluster = cluster_with_a_secret();
    cluster.tessera(&["init", "--nodes", "3", "--rules", "owl-horst", "--rules", "consistency"]);
    let mut script = Command::new(python);
    script.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/web/console.py")).arg(chromium);
    script.arg(cluster.url(1, "/")).args(["read", "write", "admin"].map(|role| token(&cluster, role)));
    let mut script = script.stdout(Stdio::piped()).spawn().unwrap();
    for wish in BufReader::new(script.stdout.take().unwrap()).lines() {
        cluster.signal(2, if wish.unwrap() == "pause a node" { Signal::STOP } else { Signal::CONT });
    }
    assert!(script.wait().unwrap().success(), "the script failed, as it says above");
}

#[test]
fn without_a_secret_the_console_edits_what_it_shows() {
    let (Some(python), Some(chromium)) = (tessera_testkit::python(), tessera_testkit::chromium()) else {
        return;
    };
    let cluster = Cluster::start(env!("CARGO_BIN_EXE_tessera"), 1);
    let mut script = Command::new(python);
    script
        .arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/web/editing.py"))
        .arg(chromium)
        .arg(cluster.url(0, "/"));
    assert!(script.status().unwrap().success(), "the script failed, as it says above");
}
