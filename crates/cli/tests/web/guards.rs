//! Each guard against each way of writing: set before the request, during it, and between a draft and its publication.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::thread;

use tessera_testkit::cluster::{Cluster, wait_until};

use crate::{Holder, created_cluster, guarded_cluster};

const TURTLE: &str = "text/turtle";
const PATCH: &str = "application/rdf-patch";
const UPDATE: &str = "application/sparql-update";

/// Node 1 pauses after the checks of each change.
fn cluster_with_a_slow_node() -> Cluster {
    let mut cluster = guarded_cluster(2);
    let pauses = ["upload-before-save", "withdrawal-before-save", "draft-before-publication"];
    cluster.start_node(1, &[("TESSERA_FAILPOINTS", &pauses.map(|it| format!("{it}=sleep:700")).join(","))]);
    cluster.start_all();
    cluster.tessera(&["init", "--nodes", "2"]);
    cluster
}

#[test]
fn nothing_that_a_guard_forbids_takes_effect_once_it_is_set() {
    let cluster = cluster_with_a_slow_node();
    let admin = Holder::new(&cluster, "admin");
    // `%` stands for the number of the case.
    let revoke = ("PUT /admin/revoked/w%", "", "");
    let protect = ("PUT /admin/protected", "application/json", r#"["x:g%"]"#);
    let block = ("POST /admin/block", "application/json", r#"["<x:s%>"]"#);
    let shape =
        "@prefix sh: <http://www.w3.org/ns/shacl#> . <x:S> sh:targetSubjectsOf <x:p%> ; sh:class <x:C> .";
    let shapes = ("PUT /admin/shapes", TURTLE, shape);
    let ways = [
        (("PUT /batches/b%?graph=x:g%", TURTLE, "<x:s%> <x:p%> 1 ."), vec![revoke, protect, block]),
        (("PUT /store?graph=x:g%", TURTLE, "<x:s%> <x:p%> 1 ."), vec![revoke, protect, block]),
        (
            ("POST /sparql", UPDATE, "INSERT { GRAPH <x:g%> { <x:s%> <x:p%> 1 } } WHERE {}"),
            vec![revoke, protect, block],
        ),
        (("DELETE /batches/deleted%", "", ""), vec![revoke, protect, block]),
        (("POST /drafts/adds%/publish", "", ""), vec![revoke, block, shapes]),
        (("POST /drafts/undoes%/publish", "", ""), vec![block, shapes]),
    ];
    let cases = ways.iter().flat_map(|(way, guards)| guards.iter().map(move |guard| (*way, *guard)));
    for (number, (way, guard)) in cases.enumerate() {
        let send = |holder: &Holder, (case, media_type, body): (&str, &str, &str)| {
            let numbered = |text: &str| text.replace('%', &number.to_string());
            holder.send(&numbered(case), media_type, &numbered(body)).status
        };
        let is_written = || {
            cluster.tessera(&["run"]);
            admin.query(&format!("SELECT * {{ <x:s{number}> ?p ?o }}")).text.contains("x:p")
        };
        for scene in [
            ("PUT /batches/added%?graph=x:g%", TURTLE, "<x:s%> <x:p%> 1 ."),
            ("PUT /batches/deleted%?graph=x:g%", PATCH, "D <x:s%> <x:p%> 1 ."),
            ("PUT /batches/drafted%?graph=x:g%&draft=adds%", TURTLE, "<x:s%> <x:p%> 1 ."),
            ("DELETE /batches/deleted%?draft=undoes%", "", ""),
        ] {
            assert_eq!(send(&admin, scene) / 100, 2, "{scene:?}");
        }
        let writer = Holder { node: 1, ..Holder::new(&cluster, &format!("write --name w{number}")) };
        let pauses = || cluster.log(1).matches("failpoint").count();
        thread::scope(|scope| {
            let (before, request) = (pauses(), scope.spawn(|| send(&writer, way)));
            wait_until("the change has been checked", || pauses() > before || request.is_finished());
            assert_eq!(send(&admin, guard) / 100, 2, "{guard:?}");
            // On a busy machine the change may have come first.
            if !is_written() {
                for status in [request.join().unwrap(), send(&writer, way)] {
                    assert!(status / 100 == 4 && !is_written(), "{way:?} got {status} after {guard:?}");
                }
            }
        });
    }
}

#[test]
fn a_draft_may_be_published_once_it_has_deleted_the_blocked_term_again() {
    let cluster = created_cluster(1);
    Holder::new(&cluster, "admin").expect(&[
        ("PUT /batches/a?draft=d", TURTLE, "<x:ada> <x:p> 1 . <x:ben> <x:p> 1 .", 201),
        ("POST /admin/block", "application/json", r#"["<x:ada>"]"#, 200),
        ("POST /drafts/d/publish?force=true", "", "", 409),
        ("POST /sparql?draft=d", UPDATE, "DELETE DATA { <x:ada> <x:p> 1 }", 200),
        ("POST /drafts/d/publish", "", "", 200),
    ]);
}

/// Sends the head of a request.
fn begin(holder: &Holder, case: &str, headers: &str) -> BufReader<TcpStream> {
    let mut stream = TcpStream::connect(holder.cluster.address(0)).unwrap();
    let token = &holder.token;
    write!(
        stream,
        "{case} HTTP/1.1\r\nhost: x\r\nconnection: close\r\nauthorization: Bearer {token}\r\n{headers}\r\n"
    )
    .unwrap();
    BufReader::new(stream)
}

fn next_status(answer: &mut impl BufRead) -> String {
    answer.lines().map(Result::unwrap).find(|line| line.starts_with("HTTP/")).unwrap()[9..12].to_owned()
}

#[test]
fn a_revoked_administrator_changes_no_setting_through_an_open_request() {
    let cluster = created_cluster(1);
    let (leaver, body) = (Holder::new(&cluster, "admin --name leaver"), r#"{"role":"admin"}"#);
    let headers = "expect: 100-continue\r\ncontent-type: application/json\r\ncontent-length: 16\r\n";
    let mut open = begin(&leaver, "PUT /admin/grants/friends", headers);
    assert_eq!(next_status(&mut open), "100");
    leaver.expect(&[("PUT /admin/revoked/leaver", "", "", 200)]);
    open.get_mut().write_all(body.as_bytes()).unwrap();
    assert_eq!(next_status(&mut open), "401");
    assert!(!cluster.tessera(&["admin", "grant"]).contains("friends"));
}

fn save_more_than_sockets_hold(cluster: &Cluster) {
    let text = "a".repeat(1000);
    let triples = String::from_iter((0..60_000).map(|it| format!("<x:s{it}> <x:p> \"{text}\" .\n")));
    Holder::new(cluster, "write").expect(&[("PUT /store?graph=x:g", "application/n-triples", &triples, 201)]);
}

#[test]
fn an_export_is_logged_when_it_begins_and_ends_with_its_token() {
    let cluster = created_cluster(1);
    save_more_than_sockets_hold(&cluster);
    let reader = Holder::new(&cluster, "read --name rita");
    let mut export = begin(&reader, "GET /versions/1/triples", "");
    assert_eq!(next_status(&mut export), "200");
    wait_until("the export is logged", || cluster.log(0).contains("rita"));

    let wait = "GET /versions/latest/changes?since=1&wait=60";
    let waits = [&reader, &Holder::new(&cluster, "read --expires-in 3s")].map(|it| begin(it, wait, ""));
    cluster.tessera(&["admin", "revoke", "rita"]);
    let mut got = Vec::new();
    _ = export.read_to_end(&mut got);
    assert!(!got.ends_with(b"\r\n0\r\n\r\n"), "{} bytes", got.len());
    assert_eq!(waits.map(|mut it| next_status(&mut it)), ["401", "401"]);
}

#[test]
fn nobody_can_name_the_scratch_draft_of_an_update() {
    let mut cluster = guarded_cluster(1);
    cluster.start_node(0, &[("TESSERA_FAILPOINTS", "update-after-step=sleep:600000")]);
    cluster.tessera(&["init", "--nodes", "1"]);
    cluster.tessera(&["dataset", "create", "lab", "--graphs", "x:lab"]);
    cluster.tessera(&["update", "INSERT DATA { GRAPH <x:other> { <x:s> <x:p> 1 } }"]);
    let writer = Holder::new(&cluster, "write --graphs x:lab");
    let update = "INSERT DATA { GRAPH <x:lab> { <x:a> <x:p> 1 } }; INSERT { GRAPH <x:lab> { ?s ?p 2 } } WHERE { ?s ?p 1 }";
    let headers = format!("content-type: {UPDATE}\r\ncontent-length: {}\r\n", update.len());
    let mut open = begin(&writer, "POST /datasets/lab/sparql", &headers);
    open.get_mut().write_all(update.as_bytes()).unwrap();
    wait_until("the update has its draft", || cluster.log(0).contains("failpoint"));
    // The draft is named after a job shortly before that of the newest file.
    let job_of =
        |file: &std::path::PathBuf| file.file_name()?.to_str()?.split_once('-')?.0.parse::<u64>().ok();
    let last = cluster.files(0).iter().filter_map(job_of).max().unwrap();
    for job in last.saturating_sub(10)..=last {
        let cases = ["GET /drafts/~%", "POST /drafts/~%/publish", "DELETE /drafts/~%"];
        cases.iter().for_each(|it| writer.expect(&[(&it.replace('%', &job.to_string()), "", "", 404)]));
    }
}

#[test]
fn only_an_erasure_passes_protection_and_no_writer_takes_it_back() {
    let cluster = created_cluster(1);
    let (admin, writer) = (Holder::new(&cluster, "admin"), Holder::new(&cluster, "write"));
    writer.expect(&[("PUT /batches/a?graph=x:g", TURTLE, "<x:ada> <x:p> 1 . <x:ben> <x:p> 1 .", 201)]);
    cluster.tessera(&["admin", "protect", "x:g"]);
    // No version has the graph yet.
    writer.expect(&[
        ("POST /sparql", UPDATE, "DELETE DATA { <x:ben> <x:p> 1 }", 403),
        ("PUT /batches/e?graph=x:g&erasure=true", PATCH, "D <x:ben> <x:p> 1 .", 403),
    ]);
    admin.expect(&[
        ("PUT /batches/erase-obsolete?graph=x:g", PATCH, "D <x:ben> <x:p> 1 .", 403),
        ("PUT /batches/e?graph=x:g&erasure=true", PATCH, "A <x:cem> <x:p> 1 .", 400),
        ("PUT /batches/e?graph=x:g&erasure=true&replace=true", TURTLE, "", 400),
    ]);
    let mut erase = cluster.command(&["erase", "--yes", "--no-purge", "<x:ada>"]);
    assert!(erase.output().unwrap().status.success());
    let patch = admin.get("/batches").json()[0]["batch"].as_str().unwrap().to_owned();
    writer.expect(&[(&format!("DELETE /batches/{patch}"), "", "", 403)]);
}

#[test]
fn a_deletion_that_a_rollback_has_made_reach_a_protected_graph_stays() {
    let cluster = created_cluster(1);
    let writer = Holder::new(&cluster, "write");
    writer.expect(&[
        ("PUT /batches/first?graph=x:g", TURTLE, "<x:old> <x:p> 1 .", 201),
        // Not a release: beside a source, an update deletes only from the graphs that hold the triple then.
        ("PUT /batches/second?graph=x:g", PATCH, "D <x:old> <x:p> 1 .", 201),
    ]);
    cluster.tessera(&["admin", "protect", "x:g"]);
    let deletion = writer.update("DELETE DATA { <x:old> <x:p> 1 }").json()["batch"].clone();
    writer.expect(&[
        ("DELETE /batches/second?draft=back", "", "", 202),
        ("POST /drafts/back/publish", "", "", 200),
        (&format!("DELETE /batches/{}", deletion.as_str().unwrap()), "", "", 403),
    ]);
}

#[test]
fn beside_a_source_a_deletion_reaches_only_the_graphs_that_held_its_triple() {
    let cluster = created_cluster(1);
    let writer = Holder::new(&cluster, "write");
    writer.expect(&[
        ("PUT /batches/first?graph=x:g", TURTLE, "<x:old> <x:p> 1 .", 201),
        ("PUT /batches/second?graph=x:g&replace=true", TURTLE, "<x:new> <x:p> 1 .", 201),
    ]);
    cluster.tessera(&["admin", "protect", "x:g"]);
    let deletion = writer.update("DELETE DATA { <x:old> <x:p> 1 }").json()["batch"].clone();
    writer.expect(&[
        ("DELETE /batches/second?draft=back", "", "", 202),
        ("POST /drafts/back/publish", "", "", 200),
    ]);
    let rolled_back = cluster.tessera(&["export"]);
    assert!(rolled_back.contains("<x:old>"), "{rolled_back}");
    writer.expect(&[(&format!("DELETE /batches/{}", deletion.as_str().unwrap()), "", "", 202)]);
    cluster.tessera(&["run"]);
    assert_eq!(cluster.tessera(&["export"]), rolled_back);
}

#[test]
fn a_confined_writer_deletes_beside_a_protected_graph_and_lists_tags() {
    let cluster = created_cluster(1);
    cluster.tessera(&["admin", "protect", "x:a"]);
    let writer = Holder::new(&cluster, "write --graphs x:a x:b");
    writer.expect(&[("POST /sparql", UPDATE, "DELETE DATA { <x:in> <x:no> <x:graph> }", 200)]);
    assert!(writer.command(&["tag"]).output().unwrap().status.success());
}

#[test]
fn commands_that_protect_at_once_lose_no_pattern() {
    let cluster = created_cluster(1);
    let protect = |number| cluster.command(&["admin", "protect", &format!("x:{number}")]).output().unwrap();
    thread::scope(|scope| {
        (0..16).for_each(|number| _ = scope.spawn(move || assert!(protect(number).status.success())))
    });
    assert_eq!(cluster.tessera(&["admin", "protect"]).lines().count(), 16);
}

#[test]
fn a_holder_keeps_its_own_ids_beside_replacements_and_under_other_rights() {
    let cluster = created_cluster(1);
    cluster.tessera(&["dataset", "create", "lab", "--graphs", "x:lab"]);
    let (admin, own) = (Holder::new(&cluster, "admin"), "PUT /batches/night?graph=x:lab&edit=true");
    admin.expect(&[("PUT /batches/night?graph=x:lab&replace=true", TURTLE, "<x:a> <x:p> 1 .", 201)]);
    Holder::new(&cluster, "write --dataset lab --name lims").expect(&[(own, TURTLE, "[] <x:p> 2 .", 201)]);
    Holder::new(&cluster, "write --name lims").expect(&[("DELETE /batches/night", "", "", 409)]);
    let promoted = Holder::new(&cluster, "admin --name lims");
    assert!(
        promoted.get("/batches").text.contains("night~")
            && promoted.get("/batches/night").json()["sequence"] == 1
    );
    Holder::new(&cluster, "write --graphs x:lab --name lims")
        .expect(&[(own, TURTLE, "[] <x:p> 2 .", 200), ("DELETE /batches/night", "", "", 202)]);
    assert_eq!(admin.get("/batches/night/withdrawal").status, 404);
}

#[test]
fn a_revocation_on_two_disks_is_in_force_but_not_acknowledged() {
    let mut cluster = created_cluster(3);
    cluster.kill(2);
    let (admin, leaver) = (Holder::new(&cluster, "admin"), Holder::new(&cluster, "read --name leaver"));
    wait_until("the revocation has been made", || {
        let answer = std::io::read_to_string(begin(&admin, "PUT /admin/revoked/leaver", "")).unwrap();
        assert!(answer.starts_with("HTTP/1.1 503"), "{answer}");
        answer.contains("is in force")
    });
    leaver.expect(&[("GET /status", "", "", 401)]);
}

#[test]
fn a_revocation_refuses_neither_what_has_been_saved_nor_the_next_token() {
    let mut cluster = guarded_cluster(1);
    let pauses = "upload-after-save=sleep:1500@1,draft-before-publication=sleep:1500@1";
    cluster.start_node(0, &[("TESSERA_FAILPOINTS", pauses)]);
    cluster.tessera(&["init", "--nodes", "1"]);
    let [first, second, third] = [1, 2, 3].map(|it| Holder::new(&cluster, &format!("write --name job~{it}")));
    let revoke_at = |failpoint, name| {
        wait_until(failpoint, || cluster.log(0).contains(failpoint));
        cluster.tessera(&["admin", "revoke", name]);
    };
    thread::scope(|scope| {
        scope.spawn(|| revoke_at("failpoint upload-after-save", "job~1"));
        first.expect(&[("POST /sparql", UPDATE, "INSERT DATA { <x:s> <x:p> 1 }", 200)]);
    });
    second.expect(&[("PUT /batches/night?draft=d", TURTLE, "<x:s> <x:p> 2 .", 201)]);
    let publish =
        format!("POST /drafts/d/publish?id={}", second.get("/drafts/d").json()["id"].as_str().unwrap());
    let _open = begin(&second, &publish, "");
    revoke_at("failpoint draft-before-publication", "job~2");
    third.expect(&[(&publish, "", "", 200)]);
}

#[test]
fn an_export_outlasts_a_gain_of_rights() {
    let cluster = created_cluster(1);
    cluster.tessera(&["dataset", "create", "a", "--graphs", "x:g"]);
    save_more_than_sockets_hold(&cluster);
    let reader = Holder::new(&cluster, "read --dataset a --dataset b");
    let mut export = begin(&reader, "GET /datasets/a/versions/1/triples", "");
    assert_eq!(next_status(&mut export), "200");
    cluster.tessera(&["dataset", "create", "b", "--graphs", "x:other"]);
    assert!(std::io::read_to_string(export).unwrap().ends_with("\r\n0\r\n\r\n"));
}
