//! What becomes of a document: what is left out of it is said, and its blank nodes tell nothing of other graphs.

use std::fs;

use tessera_testkit::cluster::{Answer, Cluster, retried};

use crate::TESSERA;

fn put(cluster: &Cluster, path: &str, kind: &str, text: &str) -> Answer {
    retried(|| cluster.send(0, "PUT", path, kind, text))
}

#[test]
fn what_a_syntax_leaves_out_is_said() {
    let cluster = Cluster::start(TESSERA, 1);
    let json = r#"{"@context": {"name": "x:name", "note": null}, "@id": "x:ann", "name": "Ann", "note": 1, "consnet": false}"#;
    let table = "subject_id\tpredicate_id\tobject_id\tobject_type\nowl:a\tskos:exactMatch\towl:b\t\n\
        owl:a\tskos:exactMatch\t\trdfs literal\n";
    for (name, kind, text, expected) in [
        ("a.jsonld", "application/ld+json", json, Some("define: `consnet`")),
        ("b.jsonld", "application/ld+json", &json.replace("consnet", "x:consent"), None),
        ("c.sssom.tsv", "text/sssom+tsv", table, Some("of literals: 1")),
    ] {
        let file = cluster.directory().join(name);
        fs::write(&file, text).unwrap();
        let told = ["ingest", "reason"].map(|command| {
            let output = cluster.command(&[command]).arg(&file).output().unwrap();
            assert!(output.status.success(), "{output:?}");
            String::from_utf8(output.stderr)
                .unwrap()
                .lines()
                .find(|it| it.starts_with("left out"))
                .map(str::to_owned)
        });
        let answered = [&format!("/batches/{name}"), "/store?graph=x:g"]
            .map(|path| put(&cluster, path, kind, text).json()["left_out"].as_str().map(str::to_owned));
        for said in told.into_iter().chain(answered) {
            assert_eq!(
                said.as_ref().map(|it| it.ends_with(expected.unwrap_or_default())),
                expected.map(|_| true),
                "{name}: {said:?}"
            );
        }
    }
}

#[test]
fn a_node_refuses_what_leaves_under_a_tenth_if_it_is_asked_to() {
    let cluster = Cluster::start(TESSERA, 1);
    let status = |triples: usize| {
        let text = String::from_iter((0..triples).map(|number| format!("<x:s> <x:p> {number} .\n")));
        put(&cluster, &format!("/batches/{triples}?graph=x:g&replace=true&tenth=true"), "text/turtle", &text)
            .status
    };
    assert_eq!([1, 100, 0, 9, 1, 10].map(status), [201, 201, 409, 409, 200, 201]);
    assert_eq!(status(50), 201);
    let repeated = |path: &str| {
        put(
            &cluster,
            &format!("/batches/{path}&replace=true&tenth=true"),
            "text/turtle",
            &"<x:s> <x:p> 1 .\n".repeat(50),
        )
        .status
    };
    assert_eq!(["a?graph=x:g", "b?graph=x:g&draft=night"].map(repeated), [409, 201]);
    assert!(!cluster.command(&["draft", "publish", "night"]).status().unwrap().success());
}

#[test]
fn the_label_of_a_blank_node_does_not_count_those_of_other_graphs() {
    let labels = [1, 5].map(|hidden| {
        let cluster = Cluster::start(TESSERA, 1);
        let cases = "[] a <x:Case> . ".repeat(hidden);
        let trig = format!("<x:hidden> {{ {cases} }} <x:study> {{ [] a <x:Summary> }} [] a <x:Summary> .\n").repeat(2);
        let cases = vec![r#"{"@type": "x:Case"}"#; hidden].join(",");
        let json = format!(r#"[{{"@id": "x:hidden", "@graph": [{cases}]}}, {{"@id": "x:study", "@graph": [{{"@type": "x:Summary"}}]}}]"#);
        for (id, kind, text) in [("a", "application/trig", &trig), ("b", "application/ld+json", &json)] {
            assert_eq!([0; 2].map(|_| put(&cluster, &format!("/batches/{id}"), kind, text).status), [201, 200]);
        }
        cluster.tessera(&["run"]);
        cluster.tessera(&["query", "SELECT * { ?s a <x:Summary> } ORDER BY ?s"])
    });
    assert_eq!((labels[0].matches("_:").count(), &labels[0]), (5, &labels[1]));
}

#[test]
fn a_file_that_an_earlier_release_has_saved_gets_its_old_labels_again() {
    let cluster = Cluster::start(TESSERA, 1);
    put(&cluster, "/batches/a", "application/trig", "");
    let cluster = crate::collisions::as_of_0_2_with(cluster, |_| {});
    let again = |_| {
        put(&cluster, "/batches/a-2?first=a", "application/trig", "<x:g> { [] a <x:A> } <x:h> { [] a <x:B> }")
    };
    assert_eq!([0; 2].map(again).map(|it| it.status), [201, 200]);
    assert!(cluster.tessera(&["batches", "a-2"]).contains("_:tsrba96faf705af16834e6c632b6-1 "));
}

#[test]
fn a_misspelt_keyword_of_json_ld_is_named() {
    let text = r#"{"@id": "x:a", "@Type": "x:C", "x:p": {"@type": "@json", "@value": {"@Kept": 1}}}"#;
    let saved = put(&Cluster::start(TESSERA, 1), "/batches/a", "application/ld+json", text).json();
    assert_eq!(saved["left_out"], "the keys that its context does not define: `@Type`");
}

#[test]
fn an_obo_file_that_an_earlier_release_has_saved_can_be_sent_again() {
    let (first, cluster) = (Cluster::start(TESSERA, 1), Cluster::start(TESSERA, 1));
    let text = "format-version: 1.2\nontology: x\n\n[Term]\nid: X:1\nrelationship: part_of Y:2\n";
    assert_eq!(put(&first, "/batches/old", "text/turtle", "").status, 201);
    let upgraded = crate::collisions::as_of_0_2_with(first, |_| {});
    let triples = |cluster, path| put(cluster, path, "text/obo", text).json()["triples"].as_u64().unwrap();
    // That release did not declare the relation's target.
    assert_eq!(triples(&upgraded, "/batches/old-2?first=old") + 1, triples(&cluster, "/batches/new"));
}

#[test]
fn data_of_an_earlier_release_keeps_the_classes_of_its_obo_file_until_the_operator_says_otherwise() {
    let obo = "ontology: x\n\n[Term]\nid: HLA:A*01:01\nis_a: HLA:A\n";
    let [former, current] =
        [":01", "%3A01"].map(|it| format!("<http://purl.obolibrary.org/obo/HLA_A*01{it}>"));
    let send = |cluster: &Cluster, id: &str| {
        put(cluster, &format!("/batches/{id}?graph=x:hla&replace=true"), "application/rdf+xml", obo)
    };
    let carriers = |cluster: &Cluster| {
        cluster.tessera(&["run"]);
        let rows = cluster.tessera(&["query", "SELECT ?s { ?s a <http://purl.obolibrary.org/obo/HLA_A> }"]);
        ["x:ann", "x:bo"].map(|it| rows.contains(it))
    };
    let [first, new] = [0; 2].map(|_| Cluster::start(TESSERA, 1));
    for cluster in [&first, &new] {
        put(cluster, "/batches/people", "text/turtle", &format!("<x:ann> a {former} . <x:bo> a {current} ."));
    }
    assert_eq!((send(&new, "a").status, carriers(&new)), (201, [false, true]));

    let upgraded = crate::collisions::as_of_0_2_with(first, |_| {});
    assert_eq!(put(&upgraded, "/batches/plain", "text/obo", "[Term]\nid: GO:1\n").status, 201);
    let refusal = send(&upgraded, "a");
    assert!(refusal.status == 400 && refusal.json()["detail"].as_str().unwrap().contains("admin obo-iris"));
    for (choice, expected) in [("former", [true, true]), ("current", [false, true])] {
        upgraded.tessera(&["admin", "obo-iris", choice]);
        assert_eq!((send(&upgraded, choice).status, carriers(&upgraded)), (201, expected), "{choice}");
    }
}
