//! Protected graphs.

use crate::Site;

const UPDATE: &str = "application/sparql-update";

#[test]
fn a_protected_graph_changes_only_by_a_draft_or_an_erasure() {
    let site = Site::start(3);
    site.update("--id before", "INSERT DATA { GRAPH <x:onto/a> { :a :is :kept, :leaver } }");
    site.update("--id free", "INSERT DATA { GRAPH :free { :a :is :loose } }");
    assert!(site.fails("admin protect onto", "").contains("neither"));
    site.ok("admin protect x:onto/*", "");
    assert_eq!(site.ok("admin protect x:one", ""), "x:one\nx:onto/*\n");
    let (triple, quad) = ("<x:s> <x:p> <x:o> .", "<x:s> <x:p> <x:o> <x:one> .");
    let cases = [
        ("PUT /batches/b?graph=x:one", "text/turtle", triple, 403),
        ("PUT /batches/b?graph=x:onto/new&replace=true", "text/turtle", "", 403),
        ("PUT /batches/b?graph=x:free", "application/n-quads", quad, 403),
        ("PUT /batches/b", "application/rdf-patch", "D <x:a> <x:is> <x:kept> <x:onto/a> .", 403),
        ("POST /store?graph=x:one", "text/turtle", triple, 403),
        ("DELETE /store?graph=x:onto/a", "", "", 403),
        ("DELETE /batches/before", "", "", 403),
        ("POST /sparql", UPDATE, "DELETE DATA { <x:a> <x:is> <x:kept> }", 403),
        ("POST /sparql", UPDATE, "DELETE WHERE { <x:a> <x:is> ?any }", 403),
        ("POST /sparql", UPDATE, "COPY <x:free> TO <x:one>", 403),
        ("POST /sparql", UPDATE, "DROP GRAPH <x:onto/a>", 403),
        ("POST /sparql", UPDATE, "CLEAR ALL", 403),
        ("POST /sparql", UPDATE, "DELETE DATA { <x:a> <x:is> <x:loose> }", 200),
        ("PUT /batches/b?graph=x:one-more", "text/turtle", triple, 201),
        ("DELETE /batches/free", "", "", 202),
    ];
    for (request, content_type, body, status) in cases {
        let (method, path) = request.split_once(' ').unwrap();
        assert_eq!(site.ask(method, path, content_type, body).status, status, "{request} {body}");
    }
    // A file of this size is parsed by the client.
    let large = site.directory().join("large.nq");
    let lines = (0..300_000).map(|number| format!("<x:s{number}> <x:p> <x:o> <x:free> .\n"));
    std::fs::write(&large, String::from_iter(lines) + quad).unwrap();
    assert!(site.fails("ingest", large.to_str().unwrap()).contains("protected"));

    site.update("--draft edit --id drafted", "INSERT DATA { GRAPH :one { :a :is :new } }");
    site.ok("draft publish edit", "");
    assert!(site.fails("withdraw drafted", "").contains("protected"));
    site.ok("erase --yes --unclear keep <x:leaver>", "");
    assert_eq!(site.select("", ":a :is ?x"), "kept new");

    let (backup, new) = (site.directory().join("backup").display().to_string(), Site::start(1));
    site.ok("backup", &backup);
    new.ok("restore --last-seen 20", &backup);
    assert_eq!(new.ok("admin protect --remove x:one", ""), "x:onto/*\n");
    new.update("", "DROP GRAPH :one");
}
