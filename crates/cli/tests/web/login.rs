//! The tokens of a real OpenID provider, grants, and revocation.

use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use serde_json::json;
use tessera_testkit::cluster::{Cluster, Signal, request, retried, wait_until};

use crate::{Holder, guarded_cluster};

struct Provider {
    process: Child,
    url: String,
}

impl Provider {
    /// On the port of a `node` that the cluster lacks. `None` if the test has to be skipped.
    fn start(cluster: &Cluster, node: usize) -> Option<Self> {
        let mut command = Command::new(tessera_testkit::program("node")?);
        command.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/web/provider.mjs"));
        command.arg(tessera_testkit::oidc_provider()?).args([cluster.address(node), cluster.url(0, "/")]);
        let provider =
            Self { process: command.stdin(Stdio::piped()).spawn().unwrap(), url: cluster.url(node, "") };
        retried(|| request("GET", &format!("{}/jwks", provider.url), &[], &[]));
        Some(provider)
    }

    fn token(&self, client: &str, audience: &str, seconds: u32) -> String {
        let form = format!(
            "grant_type=client_credentials&client_id={client}&client_secret=secret&resource=urn:{audience}:{seconds}"
        );
        let headers = [("content-type", "application/x-www-form-urlencoded")];
        let answer = request("POST", &format!("{}/token", self.url), &headers, form.as_bytes());
        answer.json()["access_token"].as_str().expect(&answer.text).to_owned()
    }
}

impl Drop for Provider {
    fn drop(&mut self) {
        // That closes its stdin.
        self.process.wait().unwrap();
    }
}

fn cluster_with_a_provider() -> Option<(Cluster, Provider)> {
    let mut cluster = guarded_cluster(1);
    let provider = Provider::start(&cluster, 1)?;
    cluster.start_node(0, &[("TESSERA_OIDC_ISSUER", &provider.url), ("TESSERA_OIDC_AUDIENCE", "tessera")]);
    cluster.tessera(&["init", "--nodes", "1"]);
    cluster.tessera(&["admin", "grant", "readers", "--role", "read"]);
    Some((cluster, provider))
}

#[test]
fn groups_have_what_they_are_granted() {
    let Some((cluster, provider)) = cluster_with_a_provider() else { return };
    let [lims, guest] = ["lims", "guest"].map(|it| Holder::of(&cluster, provider.token(it, "tessera", 600)));
    let write = |graph| lims.update(&format!("INSERT DATA {{ GRAPH <{graph}> {{ <x:s> <x:p> 1 }} }}")).status;
    assert_eq!(
        [lims.query("ASK {}").status, guest.query("ASK {}").status, write("x:lab/a")],
        [200, 403, 403]
    );

    cluster.tessera(&["admin", "grant", "lab/curators", "--role", "write", "--graphs", "x:lab/*"]);
    assert_eq!([write("x:lab/a"), write("x:clinic")], [200, 403]);
    let who = lims.get("/whoami").json();
    assert_eq!(json!([who["name"], who["role"], who["graphs"]]), json!(["oidc:lims", "write", ["x:lab/*"]]));
    assert!(cluster.tessera(&["batches"]).contains("oidc:lims"));

    assert!(!cluster.tessera(&["admin", "grant", "lab/curators", "--remove"]).contains("lab"));
    assert_eq!(write("x:lab/a"), 403);
    assert!(cluster.tessera(&["admin", "grant"]).contains("readers"));
    for bad in [["read", "--graphs", "x:a"], ["admin", "--graphs", "x:a"], ["write", "--graphs", "no IRI"]] {
        let refused = cluster.command(&["admin", "grant", "g", "--role"]).args(bad).output().unwrap();
        assert_eq!(refused.status.code(), Some(2), "{bad:?}");
    }
    cluster.tessera(&["admin", "revoke", "oidc:lims"]);
    assert_eq!(lims.query("ASK {}").status, 401);
}

#[test]
fn only_current_tokens_of_the_issuer_for_this_audience_are_accepted() {
    let Some((cluster, provider)) = cluster_with_a_provider() else { return };
    let status = |token: &str| Holder::of(&cluster, token.to_owned()).get("/status").status;
    let (good, brief) = (provider.token("lims", "tessera", 600), provider.token("lims", "tessera", 1));
    assert_eq!(status(&good), 200);
    assert_eq!(status(&provider.token("lims", "another", 600)), 401);
    assert_eq!(status(&Provider::start(&cluster, 2).unwrap().token("lims", "tessera", 600)), 401);
    let mixed = format!("{}.{}", good.rsplit_once('.').unwrap().0, brief.rsplit_once('.').unwrap().1);
    assert_eq!(status(&mixed), 401);
    wait_until("the brief token has expired", || status(&brief) == 401);

    drop(provider);
    assert_eq!(status(&good), 200, "the provider need not be up");
    let with_a_new_key = Provider::start(&cluster, 1).unwrap();
    assert_eq!(status(&with_a_new_key.token("lims", "tessera", 600)), 200);
    assert_eq!(status(&good), 401, "its key has been withdrawn");
}

#[test]
fn the_console_signs_in_at_the_provider() {
    let Some(mut script) = crate::console::script("login.py") else { return };
    let Some((cluster, _provider)) = cluster_with_a_provider() else { return };
    cluster.tessera(&["update", "INSERT DATA { GRAPH <x:lab/samples> { <x:s> <x:p> 1 } }"]);
    assert!(
        script.arg(cluster.url(0, "/")).status().unwrap().success(),
        "the script failed, as it says above"
    );
    assert!(cluster.log(0).contains("oidc:ada"));
}

#[test]
fn a_node_that_has_missed_a_revocation_does_not_take_the_token() {
    let cluster = crate::created_cluster(3);
    // With three copies, nothing is acknowledged while one of three nodes is paused.
    cluster.tessera(&["admin", "copies", "--batch", "2"]);
    let (busy, is_over) = (Holder::new(&cluster, "write"), AtomicBool::new(false));
    std::thread::scope(|scope| {
        let _end = scopeguard::guard((), |()| is_over.store(true, SeqCst));
        scope.spawn(|| {
            for number in (0..).take_while(|_| !is_over.load(SeqCst)) {
                assert_eq!(busy.update(&format!("INSERT DATA {{ <x:s> <x:p> {number} }}")).status, 200);
            }
        });
        for name in ["a", "b", "c"] {
            let leader = busy.get("/status").json()["nodes"]
                .as_array()
                .unwrap()
                .iter()
                .find(|it| it["leader"] == true)
                .cloned();
            let node = (0..3)
                .rfind(|&it| leader.as_ref().is_none_or(|leader| leader["address"] != cluster.address(it)))
                .unwrap();
            let holder = Holder { node, ..Holder::new(&cluster, &format!("write --name {name}")) };
            assert_eq!(holder.query("ASK {}").status, 200);
            cluster.signal(node, Signal::STOP);
            cluster.tessera(&["admin", "revoke", name, "--url", &cluster.url((node + 1) % 3, "")]);
            std::thread::scope(|scope| {
                scope.spawn(|| assert_eq!(holder.query("ASK {}").status, 401));
                scope.spawn(|| assert_eq!(holder.update("INSERT DATA { <x:late> <x:p> 1 }").status, 401));
                scope.spawn(|| assert_eq!(holder.send("PUT /batches/late", "text/turtle", "").status, 401));
                cluster.signal(node, Signal::CONT);
            });
        }
    });
}

#[test]
fn grants_and_revocations_come_back_from_a_backup_and_from_a_salvage() {
    let mut cluster = crate::created_cluster(1);
    cluster.tessera(&["update", "INSERT DATA { <x:s> <x:p> 1 }"]);
    let grants = cluster.tessera(&["admin", "grant", "lab", "--role", "write", "--graphs", "x:lab/*"]);
    for arguments in [&["mallory"][..], &["alice"], &["alice", "--undo"]] {
        cluster.tessera(&[&["admin", "revoke"], arguments].concat());
    }
    let [backup, salvaged] =
        ["backup", "salvaged"].map(|it| cluster.directory().join(it).display().to_string());
    cluster.tessera(&["backup", &backup]);
    cluster.kill(0);
    cluster.tessera(&["salvage", "--accept-old-disks", cluster.data(0).to_str().unwrap(), "--to", &salvaged]);
    for source in [backup, salvaged] {
        let new = crate::created_cluster(1);
        new.tessera(&["restore", &source, "--last-seen", "10"]);
        assert_eq!(new.tessera(&["admin", "grant"]), grants);
        let status = |name| Holder::new(&new, &format!("read --name {name}")).query("ASK {}").status;
        assert_eq!(["mallory", "alice"].map(status), [401, 200], "{source}");
    }
}

#[test]
fn many_tokens_of_one_name_leave_connections_to_others() {
    use std::io::{Read, Write};

    rlimit::increase_nofile_limit(u64::MAX).unwrap();
    let (cluster, mut held) = (crate::created_cluster(1), Vec::new());
    for hours in 1..=2 {
        let token = crate::token(&cluster, &format!("read --name greedy --expires-in {hours}h"));
        held.extend(std::iter::from_fn(|| {
            let (mut stream, mut status) = (std::net::TcpStream::connect(cluster.address(0)).ok()?, [0; 12]);
            let head = "POST /sparql HTTP/1.1\r\nhost: x\r\ncontent-type: application/sparql-query\r\ncontent-length: 9";
            let head = format!("{head}\r\nexpect: 100-continue\r\nauthorization: Bearer {token}\r\n\r\n");
            stream.write_all(head.as_bytes()).and_then(|()| stream.read_exact(&mut status)).ok()?;
            status.ends_with(b"100").then_some(stream)
        }));
    }
    assert!((1..=2048).contains(&held.len()), "{} of 4,096", held.len());
}

#[test]
fn a_grant_to_read_opens_no_drafts_to_the_writer_of_a_dataset() {
    let Some((cluster, provider)) = cluster_with_a_provider() else { return };
    cluster.tessera(&["dataset", "create", "study", "--graphs", "x:study/*"]);
    cluster.tessera(&["admin", "grant", "lab/curators", "--role", "write", "--dataset", "study"]);
    let lims = Holder::of(&cluster, provider.token("lims", "tessera", 600));
    let put =
        |rest: &str| lims.send(&format!("PUT /batches/{rest}"), "text/turtle", "<x:s> <x:p> 1 .").status;
    assert_eq!([put("a?graph=x:study/a&draft=own"), lims.get("/drafts").status], [403, 403]);

    // A grant that does open drafts opens them for its own graphs alone.
    cluster.tessera(&["admin", "grant", "readers", "--role", "write", "--graphs", "x:lab/*"]);
    assert_eq!(put("a?graph=x:study/a&draft=own"), 403);
    let form = "draft=own&update=INSERT DATA { GRAPH <x:study/a> { <x:s> <x:p> 1 } }";
    assert_eq!(lims.send("POST /sparql", "application/x-www-form-urlencoded", form).status, 403);
    assert!(put("b?graph=x:lab/a&draft=own") < 300 && put("c?graph=x:study/a") < 300);
}

#[test]
fn a_name_that_was_changed_on_its_way_is_refused() {
    let cluster = crate::created_cluster(1);
    let (admin, rights) = (Holder::new(&cluster, "admin"), r#"{"role": "read"}"#);
    admin.expect(&[
        ("PUT /admin/grants/lab?sent-name=%2Flab", "application/json", rights, 400),
        ("PUT /admin/grants/%2Flab?sent-name=%2Flab", "application/json", rights, 200),
        ("DELETE /admin/grants/lab?sent-name=%2Flab", "", "", 400),
        ("PUT /admin/revoked/ann?sent-name=%2Fann", "", "", 400),
    ]);
    assert_eq!(Vec::from_iter(admin.get("/admin/grants").json().as_object().unwrap().keys()), ["/lab"]);
}
