//! No try of a command undoes a cancellation that came after the command began.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;

use tessera_testkit::cluster::{Cluster, Signal, request, retried, wait_until};

use crate::{Site, TESSERA};

const PUBLISHER: usize = 3;

#[test]
fn a_cancelled_publication_is_not_begun_again_when_its_node_fails() {
    let mut site = Site(Cluster::stopped(TESSERA, 4));
    (0..PUBLISHER).for_each(|node| site.start_node(node, &[]));
    site.start_node(PUBLISHER, &[("TESSERA_FAILPOINTS", "draft-before-publication=stop@1")]);
    site.init();
    site.update("--draft edit", "INSERT DATA { :a :p 1 }");
    let urls = [PUBLISHER, 0].map(|node| site.url(node, "")).join(",");
    let mut command = site.command(&["draft", "publish", "edit", "--url", &urls]);
    let publisher = std::thread::spawn(move || command.output().unwrap());
    wait_until("the draft has been checked", || site.log(PUBLISHER).contains("failpoint draft-before"));
    site.ok("run --cancel --draft edit --url", &site.url(0, ""));
    site.kill(PUBLISHER);
    let ended = publisher.join().unwrap();
    assert!(!ended.status.success() && String::from_utf8_lossy(&ended.stderr).contains("cancelled"));
    assert_eq!(site.latest(), 0);
    site.ok("draft publish edit", "");
}

/// One node, on which no run ends unless it is cancelled.
fn site_with_endless_runs() -> Site {
    let mut site = Site(Cluster::stopped(TESSERA, 1));
    site.start_node(0, &[("TESSERA_FAILPOINTS", "worker-after-round=sleep:3600000")]);
    site.init();
    site.update("--draft edit --no-wait", "INSERT DATA { :a :p 1 }");
    site
}

#[test]
fn a_command_that_waits_for_a_cancelled_run_does_not_start_it_again() {
    let site = site_with_endless_runs();
    site.update("--no-wait", "INSERT DATA { :b :p 1 }");
    for words in [&["draft", "publish", "edit"][..], &["update", "DELETE WHERE { ?s <x:p> 1 }"]] {
        let mut command = site.command(words).spawn().unwrap();
        let is_running = || site.json("GET", "/status")["run"].is_u64();
        wait_until("the command has started a run", is_running);
        site.ok("run --cancel", "");
        wait_until("the command has ended or gone on", || {
            command.try_wait().unwrap().is_some() || is_running()
        });
        command.kill().unwrap();
        assert!(!command.wait().unwrap().success() && !is_running(), "{words:?}");
    }
}

#[test]
fn nor_does_a_plain_write_that_came_before_the_cancellation() {
    let site = site_with_endless_runs();
    site.update("--no-wait", "INSERT DATA { :b :p 1 }");
    site.json("POST", "/runs");
    let (mut socket, triple) =
        (TcpStream::connect(&site.url(0, "")["http://".len()..]).unwrap(), "<x:c> <x:p> 1 .");
    let head = "POST /store?default HTTP/1.1\r\nHost: localhost\r\nContent-Type: text/turtle\r\nExpect: 100-continue";
    write!(socket, "{head}\r\nContent-Length: {}\r\n\r\n", triple.len()).unwrap();
    let mut lines = BufReader::new(socket.try_clone().unwrap()).lines().map(Result::unwrap);
    assert_eq!(lines.next().unwrap(), "HTTP/1.1 100 Continue");
    site.ok("run --cancel", "");
    socket.write_all(triple.as_bytes()).unwrap();
    let answer = std::thread::spawn(move || lines.nth(1));
    let is_running = || site.json("GET", "/status")["run"].is_u64();
    wait_until("the write has ended or gone on", || answer.is_finished() || is_running());
    assert!(!is_running());
    assert_eq!(answer.join().unwrap().unwrap(), "HTTP/1.1 202 Accepted");
}

#[test]
fn nor_does_the_reader_of_a_draft_whose_node_fails() {
    let mut site = Site(Cluster::stopped(TESSERA, 4));
    site.environment.push(("TESSERA_FAILPOINTS".into(), "worker-after-round=sleep:3600000".into()));
    site.start_all();
    site.init();
    site.update("--draft edit --no-wait", "INSERT DATA { :a :p 1 }");
    let urls = [3, 0].map(|node| site.url(node, "")).join(",");
    let mut reader = site.command(&["query", "--draft", "edit", "--url", &urls, "ASK {}"]).spawn().unwrap();
    let is_running = |site: &Site| retried(|| site.get(0, "/drafts/edit")).json()["running"][0].is_u64();
    wait_until("the reader has started a run", || is_running(&site));
    site.signal(3, Signal::STOP);
    site.ok("run --cancel --draft edit --url", &site.url(0, ""));
    site.kill(3);
    wait_until("the reader has ended or gone on", || {
        reader.try_wait().unwrap().is_some() || is_running(&site)
    });
    reader.kill().unwrap();
    assert!(!reader.wait().unwrap().success() && !is_running(&site));
}

#[test]
fn a_repeated_request_starts_nothing_that_has_been_cancelled_since_its_first_try() {
    let site = site_with_endless_runs();
    let last = || site.json("GET", "/runs/last-cancellation").to_string();
    let send = |path: &str, last: &str| {
        retried(|| request("POST", &site.url(0, path), &[("tessera-last-cancellation", last)], b""))
    };
    let cancel = |run: &serde_json::Value| site.json("DELETE", &format!("/runs/{run}"));
    let at_first = last();
    for path in ["/runs?draft=edit", "/runs?rebuild=true", "/runs", "/admin/purge"] {
        if path == "/runs" {
            site.update("--no-wait", "INSERT DATA { :b :p 1 }");
        }
        // Neither the draft's run nor the rebuild was to publish that change.
        let before = if path == "/runs" { at_first.clone() } else { last() };
        cancel(&send(path, &before).json()["run"]);
        assert_eq!(send(path, &before).status, 409, "{path}");
        assert_eq!(send("/drafts/edit/publish", &at_first).status, 409);
    }
    site.update("--draft other --no-wait", "INSERT DATA { :c :p 1 }");
    assert_eq!(send("/runs?draft=other", &at_first).status, 202);
}
