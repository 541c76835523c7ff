//! Runs the scripts that use the console in headless Chromium.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use tessera_testkit::cluster::{Cluster, Signal};

use crate::{cluster_with_a_secret, token};

/// The command for a script of this folder, or `None` if the test has to be skipped.
pub fn script(name: &str) -> Option<Command> {
    let mut script = Command::new(tessera_testkit::python()?);
    script.arg(format!("{}/tests/web/{name}", env!("CARGO_MANIFEST_DIR"))).arg(tessera_testkit::chromium()?);
    Some(script)
}

/// Pauses and resumes the node `paused` when the script asks for that.
fn run(script: &mut Command, cluster: &Cluster, paused: usize) {
    let mut script = script.stdout(Stdio::piped()).spawn().unwrap();
    for wish in BufReader::new(script.stdout.take().unwrap()).lines() {
        cluster.signal(paused, if wish.unwrap() == "pause a node" { Signal::STOP } else { Signal::CONT });
    }
    assert!(script.wait().unwrap().success(), "the script failed, as it says above");
}

#[test]
fn the_console_works_in_a_browser() {
    let Some(mut script) = script("console.py") else { return };
    let cluster = cluster_with_a_secret();
    cluster.tessera(&["init", "--nodes", "3", "--rules", "owl-horst", "--rules", "consistency"]);
    script.arg(cluster.url(1, "/")).args(["read", "write", "admin"].map(|role| token(&cluster, role)));
    run(&mut script, &cluster, 2);
}

#[test]
fn without_a_secret_the_console_edits_what_it_shows() {
    let Some(mut script) = script("editing.py") else { return };
    let cluster = Cluster::start(env!("CARGO_BIN_EXE_tessera"), 1);
    run(script.arg(cluster.url(0, "/")), &cluster, 0);
}

#[test]
fn windows_that_stay_open_keep_their_queries_and_show_nothing_stale() {
    let Some(mut script) = script("windows.py") else { return };
    let mut cluster = Cluster::stopped(env!("CARGO_BIN_EXE_tessera"), 1);
    cluster.start_all();
    cluster.tessera(&["init", "--nodes", "1", "--rules", "owl-horst", "--rules", "consistency"]);
    run(script.arg(cluster.url(0, "/")), &cluster, 0);
}

#[test]
fn drafts_and_edits_are_shown_before_they_are_published() {
    let Some(mut script) = script("drafts.py") else { return };
    let cluster = Cluster::start(env!("CARGO_BIN_EXE_tessera"), 1);
    cluster.tessera(&["admin", "rules", "owl-horst", "consistency"]);
    cluster.tessera(&["run"]);
    run(script.arg(cluster.url(0, "/")), &cluster, 0);
}

#[test]
fn what_is_asserted_is_shown_apart_from_what_follows() {
    let Some(mut script) = script("previews.py") else { return };
    let cluster = Cluster::start(env!("CARGO_BIN_EXE_tessera"), 1);
    cluster.tessera(&["admin", "rules", "owl-rl"]);
    cluster.tessera(&["ingest", concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/drugs.ttl")]);
    cluster.tessera(&["run"]);
    run(script.arg(cluster.url(0, "/")), &cluster, 0);
}

#[test]
fn the_command_tells_what_a_draft_asserts_and_discards_only_what_was_seen() {
    let cluster = Cluster::start(env!("CARGO_BIN_EXE_tessera"), 1);
    let schema = "<e:A> <http://www.w3.org/2000/01/rdf-schema#subClassOf> <e:B>";
    cluster.tessera(&["update", &format!("INSERT DATA {{ {schema} . <e:x> a <e:A>, <e:B> }}")]);
    for update in ["DELETE DATA { <e:x> a <e:B> }", "INSERT DATA { GRAPH <e:g> { <e:y> a <e:A> } }"] {
        cluster.tessera(&["update", "--draft", "d", update]);
    }
    let diff = |part| {
        let patch = cluster.tessera(&["diff", "--draft", "d", part]);
        patch.replace("<http://www.w3.org/1999/02/22-rdf-syntax-ns#type>", "a")
    };
    assert_eq!(
        diff("--asserted"),
        "D <e:x> a <e:B> <urn:tessera:unnamed> . # still follows\nA <e:y> a <e:A> <e:g> .\n"
    );
    assert_eq!(diff("--inferred"), "A <e:y> a <e:B> .\n");
    for action in ["discard", "publish"] {
        let refused = cluster.command(&["draft", action, "d", "--if-changes", "1"]).output().unwrap();
        assert!(String::from_utf8_lossy(&refused.stderr).contains("has had more changes"), "{refused:?}");
    }
    cluster.tessera(&["draft", "publish", "d", "--if-changes", "2"]);
    // A withdrawal has no rows of its own.
    cluster.tessera(&["update", "--id", "slip", "INSERT DATA { GRAPH <e:h> { <e:y> a <e:A> } }"]);
    cluster.tessera(&["withdraw", "--draft", "d", "slip"]);
    assert_eq!(diff("--asserted"), "D <e:y> a <e:A> <e:h> . # still asserted in another graph\n");
}

#[test]
fn the_console_does_what_it_says() {
    let Some(mut script) = script("outcomes.py") else { return };
    let cluster = crate::created_cluster(1);
    for name in ["a", "b"] {
        cluster.tessera(&["dataset", "create", name, "--graphs", &format!("x:{name}")]);
    }
    script
        .env("WRITER", token(&cluster, "write"))
        .env("READER", token(&cluster, "read --dataset a --dataset b"));
    run(script.arg(cluster.url(0, "/")), &cluster, 0);
}

#[test]
fn over_https_the_console_shows_how_far_the_archive_is() {
    let Some(mut script) = script("archive.py") else { return };
    let mut cluster = Cluster::stopped(env!("CARGO_BIN_EXE_tessera"), 1);
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let [pem, folder] =
        ["node.pem", "archive"].map(|name| format!("{}/{name}", cluster.directory().display()));
    std::fs::write(&pem, made.cert.pem() + &made.signing_key.serialize_pem()).unwrap();
    cluster.start_node(0, &[("TESSERA_TLS_CERT", &pem), ("TESSERA_TLS_KEY", &pem)]);
    let url = format!("https://{}/", cluster.address(0));
    cluster.tessera(&["init", "--nodes", "1", "--url", &url, "--ca-file", &pem]);
    cluster.tessera(&["admin", "archive", &folder, "--url", &url, "--ca-file", &pem]);
    run(script.args([url, folder]), &cluster, 0);
}
