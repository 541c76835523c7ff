//! Listing and cancelling the queries that are running, from any node.

use std::process::{Child, Stdio};

use serde_json::Value;
use tessera_testkit::cluster::{Cluster, request, retried, wait_until};

use crate::{BINARY, service::Scripted};

/// A command that is sent to one node with a token, and runs until it is stopped.
fn start(cluster: &Cluster, node: usize, token: &str, arguments: &[&str]) -> Child {
    let mut command = cluster.command(arguments);
    command.env("TESSERA_URL", cluster.url(node, "")).env("TESSERA_TOKEN", token);
    command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap()
}

fn complaint_of(child: Child) -> String {
    let output = child.wait_with_output().unwrap();
    assert!(!output.status.success());
    String::from_utf8(output.stderr).unwrap()
}

#[test]
fn a_query_is_seen_and_cancelled_by_its_sender_or_an_administrator_and_ends_at_a_purge() {
    let (endpoint, mut cluster) = (Scripted::start(), Cluster::stopped(BINARY, 3));
    let secret = cluster.directory().join("secret");
    std::fs::write(&secret, "a secret that is long enough").unwrap();
    cluster.environment.push(("TESSERA_SECRET_FILE".into(), secret.display().to_string()));
    let [root, alice, bob] = [("admin", "root"), ("read", "alice"), ("write", "bob")]
        .map(|(role, name)| cluster.tessera(&["token", "--role", role, "--name", name]).trim().to_owned());
    cluster.environment.push(("TESSERA_TOKEN".into(), root.clone()));
    cluster.environment.push(("TESSERA_ALLOW_SERVICE".into(), endpoint.url.clone()));
    cluster.start_all();
    cluster.tessera(&["init", "--nodes", "3"]);
    cluster.tessera(&[
        "update",
        &format!(
            "INSERT DATA {{ <e:s> <e:p> {} }}",
            Vec::from_iter((0..999).map(|n| n.to_string())).join(",")
        ),
    ]);

    let send = |method: &str, path: &str, token: &str| {
        retried(|| {
            request(method, &cluster.url(0, path), &[("authorization", &format!("Bearer {token}"))], &[])
        })
    };
    let listed = |token: &str| send("GET", "/queries", token).json()["queries"].as_array().unwrap().clone();
    let path_of = |query: &Value| format!("/queries/{}", query["id"].as_str().unwrap());

    let busy = "SELECT (SUM(?a * ?b * ?c * ?d) AS ?n) { ?s <e:p> ?a, ?b, ?c, ?d }";
    let stalled = format!("{{ SERVICE <{}/stalled> {{ ?x a 'Jane Doe' }} }}", endpoint.url);
    let query = start(&cluster, 1, &alice, &["query", "--timeout", "600", busy]);
    let update = start(&cluster, 2, &bob, &["update", &format!("INSERT {{ ?x a 1 }} WHERE {stalled}")]);
    wait_until("both are listed", || listed(&root).len() == 2);
    let ([of_alice], [of_bob]) = (&listed(&alice)[..], &listed(&bob)[..]) else { panic!("one each") };
    assert_eq!((&of_alice["text"], &of_alice["node"]), (&busy.into(), &cluster.address(1).into()));
    assert!(cluster.tessera(&["queries"]).contains("bob at 127.0.0.1"));

    assert_eq!(send("DELETE", &path_of(of_alice), &bob).status, 404);
    assert_eq!(send("DELETE", &path_of(of_alice), &alice).json()["id"], of_alice["id"]);
    assert!(complaint_of(query).contains("cancelled by alice"));
    cluster.tessera(&["queries", "--cancel", of_bob["id"].as_str().unwrap()]);
    assert!(complaint_of(update).contains("cancelled by root"));
    wait_until("both have gone", || listed(&root).is_empty());
    assert_eq!(cluster.tessera(&["batches", "--json"]).lines().count(), 1);

    let update = start(&cluster, 2, &bob, &["update", &format!("INSERT {{ ?x a 1 }} WHERE {stalled}")]);
    wait_until("it is listed", || listed(&root).len() == 1);
    cluster.tessera(&["admin", "revoke", "bob"]);
    assert!(complaint_of(update).contains("revoked"), "an update ends with its token");

    let outdated = start(
        &cluster,
        1,
        &alice,
        &["query", "--version", "1", "--timeout", "600", &format!("ASK {stalled}")],
    );
    wait_until("it is listed", || listed(&root).len() == 1);
    cluster.tessera(&["admin", "purge"]);
    assert!(listed(&root).is_empty());
    assert!(complaint_of(outdated).contains("dropped"));
    assert!((0..3).all(|node| !cluster.log(node).contains("Jane")));
}

#[test]
fn an_update_that_is_cancelled_at_its_very_end_saves_nothing() {
    let mut cluster = Cluster::stopped(BINARY, 1);
    cluster.start_node(0, &[("TESSERA_FAILPOINTS", "update-evaluated=sleep:2000")]);
    cluster.init();
    std::thread::scope(|scope| {
        let (url, form) = (cluster.url(0, "/sparql"), [("content-type", "application/sparql-update")]);
        let sender = scope
            .spawn(move || retried(|| request("POST", &url, &form, b"INSERT { <e:s> <e:p> 1 } WHERE {}")));
        wait_until("it has been evaluated", || cluster.log(0).contains("failpoint update-evaluated"));
        let listed = retried(|| cluster.get(0, "/queries")).json();
        let cancel = |id| request("DELETE", &cluster.url(0, &format!("/queries/{id}")), &[], &[]);
        let is_cancelled =
            listed["queries"][0]["id"].as_str().is_some_and(|id| retried(|| cancel(id)).status == 200);
        assert_eq!(sender.join().unwrap().status, if is_cancelled { 422 } else { 200 });
        assert_eq!(cluster.tessera(&["batches", "--json"]).lines().count(), usize::from(!is_cancelled));
    });
}

#[test]
fn an_update_of_several_steps_begins_again_if_a_purge_drops_its_version() {
    let mut cluster = Cluster::stopped(BINARY, 1);
    cluster.start_node(
        0,
        &[("TESSERA_FAILPOINTS", "update-before-steps=sleep:3000"), ("TESSERA_PURGE_GRACE", "0s")],
    );
    cluster.init();
    cluster.tessera(&["update", "INSERT DATA { <e:s> <e:p> 1 }"]);
    std::thread::scope(|scope| {
        let (url, form) = (cluster.url(0, "/sparql"), [("content-type", "application/sparql-update")]);
        let text = b"INSERT DATA { <e:s> <e:p> 2 } ; INSERT { ?s <e:q> 2 } WHERE { ?s <e:p> 2 }";
        let sender = scope.spawn(move || retried(|| request("POST", &url, &form, text)));
        wait_until("it has its version", || cluster.log(0).contains("failpoint update-before-steps"));
        cluster.tessera(&["admin", "purge"]);
        let answer = sender.join().unwrap();
        assert_eq!(answer.status, 200, "{}", answer.text);
    });
}
