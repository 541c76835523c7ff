//! Tokens that may change only some graphs, on every way of writing.

use crate::{Holder, created_cluster};

const QUADS: &str = "application/n-quads";
const PATCH: &str = "application/rdf-patch";
const UPDATE: &str = "application/sparql-update";
const THEIRS: &str = "<x:s> <x:p> <x:o> <x:theirs> .\n<x:s> <x:p> <x:unnamed> .\n";
const OWN: &str = "<x:s> <x:p> <x:own> <x:lab/a> .\n";

#[test]
fn no_way_of_writing_reaches_another_graph() {
    let cluster = created_cluster(1);
    let (admin, curator) = (Holder::new(&cluster, "admin"), Holder::new(&cluster, "write --graphs x:lab/*"));
    let mixed = format!("{OWN}{THEIRS}");
    admin.expect(&[
        ("PUT /batches/theirs", QUADS, THEIRS, 201),
        ("PUT /batches/mixed", QUADS, &mixed, 201),
        ("PUT /batches/emptied?graph=x:empty&replace=true", QUADS, "", 201),
        ("PUT /batches/drafted?draft=shared", QUADS, THEIRS, 201),
        ("DELETE /batches/theirs?draft=withdrawing", "", "", 202),
    ]);
    let everywhere = format!(
        "DELETE /batches/{}",
        admin.update("DELETE DATA { <x:a> <x:b> <x:c> }").json()["batch"].as_str().unwrap()
    );
    let before = admin.get("/batches").text;
    curator.expect(&[
        ("PUT /batches/b", QUADS, THEIRS, 403),
        ("PUT /batches/b?graph=x:lab/a", QUADS, &mixed, 403),
        ("PUT /batches/b", "text/turtle", "<x:s> <x:p> 1 .", 403),
        ("PUT /batches/b?graph=x:lab", "text/turtle", "<x:s> <x:p> 1 .", 403),
        (
            "PUT /batches/b?graph=x:lab/a",
            "application/trig",
            "<urn:x-arq:DefaultGraph> { <x:s> <x:p> 1 }",
            403,
        ),
        (
            "PUT /batches/b",
            "application/ld+json",
            r#"{"@id": "x:theirs", "@graph": {"@id": "x:s", "x:p": 1}}"#,
            403,
        ),
        ("PUT /batches/b?graph=x:theirs&replace=true", QUADS, "", 403),
        ("PUT /batches/b?graph=urn:tessera:unnamed&replace=true", QUADS, "", 403),
        ("PUT /batches/b?graph=x:lab/a", PATCH, "D <x:s> <x:p> <x:o> <x:theirs> .", 403),
        ("PUT /batches/erase-1", PATCH, "D <x:s> <x:p> <x:unnamed> .", 403),
        ("PUT /batches/theirs", QUADS, THEIRS, 403),
        ("PUT /batches/theirs", QUADS, OWN, 409),
        ("DELETE /batches/theirs", "", "", 403),
        ("DELETE /batches/mixed", "", "", 403),
        ("DELETE /batches/emptied", "", "", 403),
        (&everywhere, "", "", 403),
        ("GET /batches/theirs/content", "", "", 403),
        ("PUT /store?graph=x:theirs", "text/turtle", "", 403),
        ("POST /store", QUADS, &mixed, 403),
        ("POST /store?default", "text/turtle", "<x:s> <x:p> 1 .", 403),
        ("DELETE /store?default", "", "", 403),
        ("POST /sparql", UPDATE, "DROP ALL", 403),
        ("POST /sparql", UPDATE, "CLEAR NAMED", 403),
        ("POST /sparql", UPDATE, "CLEAR DEFAULT", 403),
        ("POST /sparql", UPDATE, "DROP SILENT GRAPH <x:lab/a>; DROP SILENT GRAPH <x:theirs>", 403),
        ("POST /sparql", UPDATE, "MOVE <x:theirs> TO <x:lab/b>", 403),
        ("POST /sparql", UPDATE, "COPY <x:lab/a> TO <x:theirs>", 403),
        ("POST /sparql", UPDATE, "DELETE DATA { <x:s> <x:p> <x:o> }", 403),
        ("POST /sparql", UPDATE, "DELETE WHERE { ?s ?p ?o }", 403),
        ("POST /sparql", UPDATE, "INSERT { GRAPH ?g { ?s ?p 1 } } WHERE { GRAPH ?g { ?s ?p ?o } }", 403),
        ("POST /sparql?draft=mine", UPDATE, "DELETE WHERE { ?s ?p ?o }", 403),
        ("PUT /batches/b?draft=mine", QUADS, THEIRS, 403),
        ("DELETE /batches/theirs?draft=mine", "", "", 403),
        ("DELETE /batches/drafted?draft=shared", "", "", 403),
        ("POST /drafts/shared/publish", "", "", 403),
        ("POST /drafts/withdrawing/publish", "", "", 403),
        ("DELETE /drafts/shared", "", "", 403),
        ("POST /runs?rebuild=true", "", "", 403),
    ]);
    assert_eq!(admin.get("/batches").text, before);
    assert_eq!(admin.get("/drafts").json().as_array().unwrap().len(), 2);
}

#[test]
fn every_way_of_writing_reaches_its_own_graphs() {
    let cluster = created_cluster(1);
    let curator = Holder::new(&cluster, "write --graphs x:lab/* --graphs x:notes");
    cluster.tessera(&["update", "INSERT DATA { <x:p> <http://www.w3.org/2000/01/rdf-schema#domain> <x:C> }"]);
    curator.expect(&[
        ("PUT /batches/a", QUADS, OWN, 201),
        ("PUT /batches/a", QUADS, OWN, 200),
        ("GET /batches/a/content", "", "", 200),
        ("PUT /batches/b?graph=x:notes", PATCH, "A <x:s> <x:p> <x:note> .", 201),
        ("DELETE /batches/b", "", "", 202),
        ("PUT /store?graph=x:lab/b", "text/turtle", "<x:s> <x:p> 1 .", 201),
        ("POST /sparql", UPDATE, "MOVE <x:lab/b> TO <x:lab/c>", 200),
        ("POST /sparql?draft=mine", UPDATE, "DELETE DATA { <x:s> <x:p> 1 }", 200),
        ("POST /drafts/mine/publish", "", "", 200),
        ("DELETE /batches/a?draft=other", "", "", 202),
        ("DELETE /drafts/other", "", "", 200),
        (
            "PUT /batches/unpublished",
            QUADS,
            "<x:t> <x:p> <x:o> <x:lab/a> .\n<x:t> <x:p> <x:o> <x:notes> .",
            201,
        ),
    ]);
    let effect = curator.update("DELETE DATA { <x:t> <x:p> <x:o> . <x:s> a <x:C> }").json();
    assert_eq!([&effect["deleted"], &effect["still_holding"]], [2, 1]);
    assert_eq!(curator.query("SELECT ?g ?o { GRAPH ?g { ?s ?p ?o } }").text, "g,o\r\nx:lab/a,x:own\r\n");

    // The command makes the chunks of a large file itself.
    let file = cluster.directory().join("large.nq");
    let own = String::from_iter((0..400_000).map(|it| {
        format!("<http://example.org/a/rather/long/name/of/sample/{it}> <x:q> \"{it}\" <x:lab/large> .\n")
    }));
    for (last, is_saved) in [(THEIRS, false), (OWN, true)] {
        std::fs::write(&file, format!("{own}{last}")).unwrap();
        let output = curator.command(&["ingest", file.to_str().unwrap()]).output().unwrap();
        assert_eq!(output.status.success(), is_saved, "{output:?}");
    }
}

#[test]
fn what_a_confined_source_shows_holds_in_its_own_graphs_until_an_erasure_is_repeated() {
    let cluster = created_cluster(1);
    let [admin, lab] = ["admin", "write --name lab --graphs x:lab*"].map(|it| Holder::new(&cluster, it));

    let (turtle, result) = ("text/turtle", "<x:visit> <x:result> <x:r> . <x:r> <x:says> 'canary' .");
    cluster.tessera(&["admin", "owns", "^<x:patient>", "^<x:patient>/<x:result>"]);
    admin.expect(&[("PUT /batches/ben", turtle, "<x:ben> <x:age> 1 .", 201)]);
    cluster.tessera(&["erase", "--yes", "--grace", "0s", "<x:ben>"]);
    lab.expect(&[
        (
            "PUT /batches/link?graph=x:lab&replace=true",
            turtle,
            "<x:visit> <x:patient> <x:ben> ; <x:in> 1 .",
            201,
        ),
        ("PUT /batches/own?graph=x:lab/notes", turtle, result, 400),
    ]);
    admin.expect(&[("PUT /batches/others?graph=x:ward", turtle, result, 201)]);
    cluster.tessera(&["erase", "--yes", "--grace", "0s", "--unclear", "erase", "<x:ben>"]);
    assert!(!cluster.tessera(&["export"]).contains("canary"));
    admin.expect(&[("PUT /batches/later?graph=x:ward", turtle, "<x:visit> <x:result> <x:new> .", 400)]);
}
