//! Parameters and headers are obeyed, or else a write is refused.

use tessera_testkit::cluster::{Cluster, request};

use crate::BINARY;
use crate::updates::{apply, found, update};

const FORM: &str = "application/x-www-form-urlencoded";
const JSON: &str = "application/json";
const TRIPLE: &str = "<e:a> <e:p> 2 .";

#[test]
fn a_write_with_a_parameter_that_would_be_ignored_changes_nothing() {
    let cluster = Cluster::start(BINARY, 3);
    let id =
        apply(&cluster, "INSERT DATA { GRAPH :g { :a :p 1 } }").json()["batch"].as_str().unwrap().to_owned();
    let before = cluster.status(0);
    for (parameters, text) in [
        ("default-graph-uri=e:scratch", "DELETE WHERE { ?s ?p ?o }"),
        ("named-graph-uri=e:scratch", "DELETE WHERE { GRAPH ?g { ?s ?p ?o } }"),
        ("using-graph-uri=e:scratch", "CLEAR ALL"),
        ("using-graph-uri=e:scratch", "DELETE DATA { <e:a> <e:p> 1 }"),
        ("dry-run=true", "DELETE WHERE { ?s ?p ?o }"),
        ("version=1", "DELETE WHERE { ?s ?p ?o }"),
        ("plan=true", "DELETE WHERE { ?s ?p ?o }"),
        ("default-graph=unnamed&default-graph=all", "DELETE WHERE { ?s ?p ?o }"),
    ] {
        assert_eq!(update(&cluster, parameters, &[], text).status, 400, "{parameters}");
        let form = format!("{parameters}&update={text}");
        assert_eq!(cluster.send(0, "POST", "/sparql", FORM, &form).status, 400, "{form}");
    }
    let withdrawal = format!("/batches/{id}");
    for (method, path, media_type, body) in [
        ("PUT", "/store?graph=e:g&dry-run=true", "text/turtle", TRIPLE),
        ("PUT", "/store?graph=e:g&version=1", "text/turtle", TRIPLE),
        ("PUT", "/store?default=false", "text/turtle", TRIPLE),
        ("POST", "/store?grpah=e:g", "application/n-quads", "<e:a> <e:p> <e:b> ."),
        ("DELETE", "/store?graph=e:g&dry-run", "text/plain", ""),
        ("DELETE", "/store?graph=e:g", FORM, "dry-run=true"),
        ("PUT", "/batches/new?dry-run=true", "text/turtle", TRIPLE),
        ("DELETE", &format!("{withdrawal}?dry-run=true"), "text/plain", ""),
        ("DELETE", &withdrawal, FORM, "dry-run=true"),
        ("POST", "/runs?rebuild=true&dry-run=true", "text/plain", ""),
        ("POST", "/runs", FORM, "rebuild=true"),
        ("DELETE", "/runs/1?force", "text/plain", ""),
        ("POST", "/admin/purge?graph=e:g", "text/plain", ""),
        ("POST", "/admin/purge", JSON, r#"{"dry_run": true}"#),
        ("POST", "/runs", JSON, r#"{"rebuild": true}"#),
        ("DELETE", "/store?graph=e:g", "text/turtle", TRIPLE),
        ("POST", "/admin/purge", FORM, "dry-run=true"),
        ("PUT", "/admin/rules?dry-run=true", JSON, r#"[{"name": "rdfs"}]"#),
        ("PUT", "/admin/nodes/2/drain?dry-run=true", "text/plain", ""),
    ] {
        let answer = cluster.send(0, method, path, media_type, body);
        assert_eq!(answer.status, 400, "{method} {path} {body}: {answer:?}");
    }
    assert_eq!(cluster.send(0, "PUT", "/admin/copies", JSON, r#"{"batch": 1, "dry_run": true}"#).status, 422);
    assert_eq!(cluster.send(0, "PUT", "/admin/rules", JSON, r#"[{"name": "rdfs", "txet": ""}]"#).status, 422);
    for (method, path, condition) in [
        ("POST", "/admin/purge", ("if-match", "\"0\"")),
        ("PUT", "/batches/new?graph=e:g&replace=true", ("if-none-match", "*")),
        ("DELETE", "/store?graph=e:g", ("if-unmodified-since", "Sat, 29 Oct 1994 19:43:31 GMT")),
    ] {
        let answer =
            request(method, &cluster.url(0, path), &[condition, ("content-type", "text/turtle")], b"");
        assert_eq!(answer.status, 400, "{path}: {answer:?}");
    }
    assert_eq!(update(&cluster, "", &[("if-none-match", "*")], "CLEAR ALL").status, 400);
    cluster.tessera(&["run"]);
    assert_eq!(cluster.status(0)["version"], before["version"]);

    // These name only the format of the answer, or the graph that is meant anyway.
    let harmless = "format=json&output=json&results=json&default-graph-uri=";
    assert_eq!(update(&cluster, harmless, &[], "INSERT DATA { <e:a> <e:p> 3 }").status, 200);
    assert_eq!(cluster.send(0, "POST", "/store?format=json&default", "text/turtle", TRIPLE).status, 200);
    assert_eq!(cluster.send(0, "POST", "/runs", FORM, "").status, 202);
    assert_eq!(found(&cluster, ":a :p ?n"), "1, 2, 3");
}

#[test]
fn every_line_of_a_repeated_header_counts() {
    let cluster = Cluster::start(BINARY, 3);
    let ask =
        |headers: &[(&str, &str)]| request("GET", &cluster.url(0, "/sparql?query=ASK%7B%7D"), headers, b"");
    let answer =
        ask(&[("accept", "application/x-other"), ("accept", "application/sparql-results+xml;q=0.8")]);
    assert!(answer.text.contains("<boolean>true"), "{answer:?}");
    let tag = ask(&[]).headers["etag"].to_str().unwrap().to_owned();
    assert_eq!(ask(&[("if-none-match", "\"9\""), ("if-none-match", &tag)]).status, 304);
    for (headers, status) in [
        ([("tessera-batch", "one"), ("tessera-batch", "other")], 400),
        ([("content-type", "application/n-triples"), ("accept", "*/*")], 400),
        ([("content-encoding", "identity"), ("content-encoding", "br")], 415),
    ] {
        let headers = [&headers[..], &[("content-type", "text/turtle")]].concat();
        let answer = request("PUT", &cluster.url(0, "/store?default"), &headers, TRIPLE.as_bytes());
        assert_eq!(answer.status, status, "{headers:?}: {answer:?}");
    }
}

#[test]
fn a_name_for_the_default_graph_counts_beside_another_graph() {
    let cluster = Cluster::start(crate::BINARY, 2);
    crate::updates::update(
        &cluster,
        "",
        &[],
        "INSERT DATA { <e:a> <e:p> 1 GRAPH <e:g> { <e:b> <e:p> 1 } GRAPH <e:h> { <e:c> <e:p> 1 } }",
    );
    let subjects = |more| {
        crate::rows(
            &cluster,
            0,
            &format!("default-graph-uri=urn:x-arq:DefaultGraph{more}"),
            "SELECT ?s { ?s <e:p> 1 }",
        )
    };
    assert_eq!(subjects("&default-graph-uri=e:g"), ["<e:a>", "<e:b>"]);
    assert_eq!(subjects("").len(), 3);
}

#[test]
fn a_read_with_a_parameter_that_would_be_ignored_is_refused() {
    let cluster = Cluster::start(BINARY, 3);
    apply(&cluster, "INSERT DATA { GRAPH :g { :a :p 1 } }");
    for (parameters, status) in [
        ("dataset=public", 400),
        ("graph=e:g", 400),
        ("using-graph-uri=e:g", 400),
        ("default-graph=unnamed", 400),
        ("infer=true&infer=false", 400),
        ("timeout=5&timeout=6", 400),
        ("version=latest&version=0", 400),
        ("%24s=%3Ce:a%3E", 400),
        ("queryLn=serql", 400),
        ("should-sponge=grab-all", 400),
        ("maxrows=1", 400),
        ("infer=false&infer=false&default-graph-uri=e:g&default-graph-uri=e:h", 200),
        ("format=json&output=json&results=json", 200),
        ("queryLn=SPARQL&infer=true", 200),
        ("default-graph-uri=&should-sponge=&timeout=0&debug=on&signal_void=on&run=+Run+Query+", 200),
        ("_=1800000000&noCache=1&0.25&", 200),
    ] {
        let all = format!("query=ASK%7B%3Fs%3Fp%3Fo%7D&{parameters}");
        for answer in [
            cluster.get(0, &format!("/sparql?{all}")),
            cluster.send(0, "POST", "/sparql", FORM, &all),
            cluster.send(
                0,
                "POST",
                &format!("/sparql?{parameters}"),
                "application/sparql-query",
                "ASK { ?s ?p ?o }",
            ),
        ] {
            assert_eq!(answer.status, status, "{parameters}: {answer:?}");
        }
    }
    assert_eq!(cluster.send(0, "POST", "/sparql?infer=true", FORM, "query=ASK{}&infer=false").status, 400);
    assert_eq!(cluster.send(0, "GET", "/versions/1/triples", FORM, "graph=e:g").status, 400);
    for (target, status) in [
        ("/versions/latest/triples?graph=e:g", 400),
        ("/versions/latest/triples?since=1", 400),
        ("/versions/latest/changes?since=0&since=1", 400),
        ("/versions/latest?at=2999-01-01T00:00:00Z", 400),
        ("/store?graph=e:g&infer=true", 400),
        ("/store?graph=e:g&graph=e:g&_=1", 200),
        ("/sparql?_=1", 200),
        ("/metrics?format=prometheus&name[]=up", 200),
        ("/?code=1&state=2", 200),
    ] {
        assert_eq!(cluster.get(0, target).status, status, "{target}");
    }
}
