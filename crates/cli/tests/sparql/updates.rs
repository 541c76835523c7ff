//! Updates and the graph store as a client sees them: batches, versions, retries and conditions.

use serde_json::json;
use tessera_testkit::cluster::{Answer, Cluster, request, retried, wait_until};

use crate::{BINARY, rows};

pub const PREFIXES: &str = "PREFIX : <e:> PREFIX rdfs: <http://www.w3.org/2000/01/rdf-schema#> \
    PREFIX owl: <http://www.w3.org/2002/07/owl#> ";
const COUNT: &str =
    "DELETE { ?c <e:is> ?n } INSERT { ?c <e:is> ?next } WHERE { ?c <e:is> ?n BIND(?n + 1 AS ?next) }";

pub fn update(cluster: &Cluster, parameters: &str, headers: &[(&str, &str)], text: &str) -> Answer {
    let headers = [headers, &[("content-type", "application/sparql-update")]].concat();
    retried(|| request("POST", &cluster.url(1, &format!("/sparql?{parameters}")), &headers, text.as_bytes()))
}

pub fn apply(cluster: &Cluster, text: &str) -> Answer {
    let answer = update(cluster, "", &[], &format!("{PREFIXES}{text}"));
    assert_eq!(answer.status, 200, "{text}: {}", answer.text);
    answer
}

pub fn found(cluster: &Cluster, pattern: &str) -> String {
    rows(cluster, 2, "", &format!("{PREFIXES} SELECT * {{ {pattern} }}")).join(", ").replace('\t', " ")
}

#[test]
fn an_update_is_one_batch_whose_consequences_are_seen_at_once() {
    let cluster = Cluster::start(BINARY, 3);
    let answer = apply(
        &cluster,
        "INSERT DATA { :Gene rdfs:subClassOf :Locus . GRAPH :g { :tp53 a :Gene ; :ec :1.1.1.1 } } ;
        PREFIX h: <e:h> INSERT DATA { GRAPH h: { :tp53 a :Gene ; owl:sameAs :p53 . :typo a :Gene } } ;
        DELETE DATA { GRAPH h: { :typo a :Gene } }",
    );
    let id = answer.headers["tessera-batch"].to_str().unwrap();
    assert_eq!(cluster.get(0, "/versions/1").json()["batches"], json!([id]));
    assert_eq!(found(&cluster, "?x a :Locus"), "<e:p53>, <e:tp53>");
    assert_eq!(found(&cluster, "GRAPH ?g { ?x a ?c }"), "<e:g> <e:tp53> <e:Gene>, <e:h> <e:tp53> <e:Gene>");
    assert_eq!(found(&cluster, "?x a :Locus GRAPH :g { ?x :ec ?n }"), "<e:tp53> <e:1.1.1.1>");

    let proof = cluster.get(0, "/explain?s=%3Ce:tp53%3E&p=%3Chttp://www.w3.org/1999/02/22-rdf-syntax-ns%23type%3E&o=%3Ce:Locus%3E").json();
    let mut graphs =
        Vec::from_iter(proof["premises"].as_array().unwrap().iter().map(|it| it["graphs"].to_string()));
    graphs.sort();
    assert_eq!(graphs, [r#"["e:g","e:h"]"#, "[null]"]);

    // A WHERE sees what is inferred, but only what is asserted can be deleted, and only in the graph that is named.
    apply(
        &cluster,
        "DELETE { ?x a :Locus GRAPH :other { ?x a :Gene } } INSERT { GRAPH :loci { ?x :is [] } } WHERE { ?x a :Locus }",
    );
    assert_eq!(rows(&cluster, 0, "", "SELECT ?x FROM <e:loci> { ?x ?p ?o }"), ["<e:p53>", "<e:tp53>"]);
    apply(&cluster, "DELETE WHERE { GRAPH :loci { :p53 :is ?blank } } ; DROP GRAPH :g");
    assert_eq!(rows(&cluster, 0, "default-graph-uri=e:loci", "SELECT ?x { ?x ?p ?o }"), ["<e:tp53>"]);
    assert_eq!(found(&cluster, "?x a :Locus"), "<e:p53>, <e:tp53>");
    apply(&cluster, "COPY DEFAULT TO :copy");
    assert_eq!(found(&cluster, "GRAPH :copy { ?s ?p :Locus }").split(' ').next(), Some("<e:Gene>"));
    assert_eq!(found(&cluster, "GRAPH :copy { ?s a ?c }"), "");

    let dropped = apply(&cluster, "DROP GRAPH :h");
    assert_eq!(found(&cluster, "?x a :Locus"), "");
    cluster.tessera(&["withdraw", dropped.headers["tessera-batch"].to_str().unwrap()]);
    cluster.tessera(&["run"]);
    assert_eq!(found(&cluster, "?x a :Locus"), "<e:p53>, <e:tp53>");
}

#[test]
fn a_deletion_that_names_no_graph_is_from_every_graph_at_its_place_in_the_order() {
    let cluster = Cluster::start(BINARY, 3);
    let graphs = || found(&cluster, "GRAPH ?g { :d :age 7 }");
    let withdraw = |answer: Answer| {
        cluster.tessera(&["withdraw", answer.headers["tessera-batch"].to_str().unwrap()]);
        cluster.tessera(&["run"]);
    };
    apply(&cluster, "INSERT DATA { :d :age 7 GRAPH :site { :d :age 7 ; :sex :f } GRAPH :old { :d :age 7 } }");
    let dropped = apply(&cluster, "DROP GRAPH :old");
    update(&cluster, "default-graph=unnamed", &[], "DELETE WHERE { <e:d> ?p ?o }");
    apply(&cluster, "WITH :other DELETE { :d :age 7 } WHERE {} ; CLEAR DEFAULT");
    assert_eq!(graphs(), "<e:site>");

    // No version has this graph when the deletion is saved.
    update(&cluster, "wait=false", &[], "INSERT DATA { GRAPH <e:new> { <e:d> <e:age> 7 } }");
    let deleted = apply(&cluster, "DELETE WHERE { :d ?p ?o }");
    assert_eq!(found(&cluster, ":d ?p ?o"), "");
    withdraw(dropped);
    assert_eq!(found(&cluster, ":d ?p ?o"), "");
    withdraw(deleted);
    assert_eq!(graphs(), "<e:new>, <e:old>, <e:site>");

    apply(&cluster, "DELETE DATA { :d :age 7 ; :sex :f }");
    let again = apply(&cluster, "INSERT DATA { GRAPH :later { :d :age 7 } }");
    let age = "%227%22%5E%5E%3Chttp://www.w3.org/2001/XMLSchema%23integer%3E";
    for command in [&["verify"][..], &["run", "--rebuild"], &["admin", "purge"]] {
        cluster.tessera(command);
        assert_eq!((graphs(), found(&cluster, ":d :sex ?sex")), ("<e:later>".into(), String::new()));
        let proof = retried(|| cluster.get(0, &format!("/explain?s=%3Ce:d%3E&p=%3Ce:age%3E&o={age}")));
        assert_eq!(proof.json()["batch"], again.json()["batch"]);
    }
}

#[test]
fn an_answer_says_what_came_what_went_and_what_still_holds() {
    let cluster = Cluster::start(BINARY, 3);
    let counts = |answer: &Answer| ["added", "deleted", "still_holding"].map(|it| answer.json()[it].as_u64());
    // (an update that is only saved first, the update, its counts)
    let cases = [
        (
            "",
            "INSERT DATA { :A rdfs:subClassOf :B . :a a :A ; :p 1, 1 ; owl:sameAs :b GRAPH :g { :a :p 1, 2 } }",
            [6, 0, 0],
        ),
        ("", "INSERT DATA { :a :p 1, 3 }", [1, 0, 0]),
        ("", "DELETE DATA { :a a :B ; :p 9 . :b :p 3 }", [0, 0, 2]),
        ("", "DELETE DATA { GRAPH :g { :a :p 1, 2 } }", [0, 2, 1]),
        ("INSERT DATA { GRAPH :h { :a :p 1, 4 } }", "DELETE DATA { :a :p 1 }", [0, 2, 0]),
        ("DELETE DATA { :a :p 3 }", "DELETE DATA { :a :p 3 } ; INSERT DATA { :a :p 3 }", [1, 0, 0]),
        ("", "DELETE { :a :p ?n } INSERT { :a :p 3 } WHERE { :a :p ?n }", [0, 1, 0]),
        ("", "CLEAR DEFAULT ; INSERT DATA { :a :p 3, 5 }", [1, 3, 0]),
        ("", "INSERT DATA { GRAPH :from { :m :p 1, 2 } GRAPH :to { :m :p 1, 3 } :m :p 2, 3 }", [6, 0, 0]),
        ("", "MOVE :from TO :to", [1, 3, 1]),
        ("", "MOVE :to TO DEFAULT", [1, 5, 0]),
    ];
    let send = |number: usize, text| {
        update(&cluster, "", &[("tessera-batch", &number.to_string())], &format!("{PREFIXES}{text}"))
    };
    for (number, (saved, text, expected)) in cases.into_iter().enumerate() {
        if !saved.is_empty() {
            assert_eq!(
                counts(&update(&cluster, "wait=false", &[], &format!("{PREFIXES}{saved}"))),
                [None; 3]
            );
        }
        assert_eq!(counts(&send(number, text)), expected.map(Some), "{text}");
    }
    // Its version has been dropped by now.
    assert_eq!(counts(&send(3, cases[3].1)), cases[3].2.map(Some));

    // More than a partition counts at once.
    let many: String = (0..300_000).map(|n| format!("<e:{}> <e:p> <e:{}> .\n", n / 600, n % 600)).collect();
    let put = |text| retried(|| cluster.send(0, "PUT", "/store?graph=e:many", "application/n-triples", text));
    assert_eq!(counts(&put(&many[..])), [300_000, 0, 0].map(Some));
    assert_eq!(counts(&put("<e:0> <e:p> <e:0> .")), [0, 299_999, 0].map(Some));
}

#[test]
fn the_command_line_updates_and_shows_what_a_batch_contained() {
    let cluster = Cluster::start(BINARY, 1);
    let status = |arguments: &[&str]| cluster.command(arguments).output().unwrap().status.code();
    let first = "INSERT DATA { <e:a> <e:p> <e:b> GRAPH <e:g> { <e:a> <e:p> <e:b> } }";
    assert!(cluster.tessera(&["update", first, "--id=first"]).ends_with("version 1: 2 added, 0 deleted\n"));
    let told = cluster.tessera(&["update", "DELETE DATA { <e:a> <e:p> <e:b> }", "--only-unnamed"]);
    assert!(told.contains("0 added, 1 deleted\n1 of the triples to delete still hold"), "{told}");
    assert_eq!(status(&["update", "CLEAR ALL", "--if-version=1"]), Some(1));
    assert_eq!(status(&["update", "oops"]), Some(2));

    let last = "DROP GRAPH <e:h> ; DELETE DATA { <e:a> <e:p> <e:b> GRAPH <e:g> { <e:a> <e:p> 'c' } }";
    assert_eq!(
        cluster.tessera(&["update", last, "--id=last", "--no-wait"]),
        "batch last is saved, for version 3\n"
    );
    assert_eq!(
        cluster.tessera(&["batches", "first"]),
        "A <e:a> <e:p> <e:b> .\nA <e:a> <e:p> <e:b> <e:g> .\n"
    );
    assert_eq!(
        cluster.tessera(&["batches", "last"]),
        "# clears <e:h>\nD <e:a> <e:p> <e:b> . # from every graph\nD <e:a> <e:p> \"c\" <e:g> .\n"
    );
    cluster.tessera(&["admin", "purge"]);
    assert_eq!(
        ["first", "last"].map(|id| cluster.get(0, &format!("/batches/{id}/content")).status),
        [410; 2]
    );
}

#[test]
fn batches_and_withdrawals_take_a_condition_too() {
    let cluster = Cluster::start(BINARY, 3);
    let send = |method, id, version| {
        let headers = [("content-type", "text/turtle"), ("if-match", version)];
        retried(|| request(method, &cluster.url(0, &format!("/batches/{id}")), &headers, b"<e:a> <e:p> 1 ."))
            .status
    };
    assert_eq!([send("PUT", "a", "\"0\""), send("PUT", "a", "\"0\"")], [201, 200]);
    assert_eq!(
        [send("PUT", "b", "\"0\""), send("DELETE", "a", "\"0\""), send("PUT", "b", "any")],
        [412, 412, 400]
    );
    cluster.tessera(&["run"]);
    assert_eq!(
        [send("DELETE", "a", "\"1\""), send("DELETE", "a", "\"1\""), send("PUT", "b", "\"1\"")],
        [202, 202, 412]
    );
}

#[test]
fn only_one_of_those_who_would_create_a_graph_does() {
    let cluster = Cluster::start(BINARY, 3);
    let create = |graph: &str, writer: usize| {
        let (id, body) = (format!("{graph}-{writer}"), format!("<e:a> <e:by> {writer} ."));
        let headers = [("content-type", "text/turtle"), ("if-none-match", "*"), ("tessera-batch", &id)];
        let url = cluster.url(writer % 3, &format!("/store?graph=e:{graph}"));
        retried(|| request("PUT", &url, &headers, body.as_bytes())).status
    };
    let statuses = std::thread::scope(|scope| {
        let writers = [("g", 0), ("g", 1), ("g", 2), ("h", 3), ("i", 4)];
        writers.map(|(graph, writer)| scope.spawn(move || create(graph, writer))).map(|it| it.join().unwrap())
    });
    let winner = statuses.iter().position(|status| *status == 201).unwrap();
    assert_eq!(
        statuses,
        [0, 1, 2, 3, 4].map(|writer| if writer == winner || writer > 2 { 201 } else { 412 })
    );
    assert_eq!(found(&cluster, "GRAPH :g { :a :by ?writer }"), winner.to_string());
    assert_eq!(create("g", winner), 201, "a retry");

    update(&cluster, "wait=false", &[], "DROP GRAPH <e:g> ; INSERT DATA { GRAPH <e:j> { <e:a> <e:p> 1 } }");
    assert_eq!([create("j", 5), create("g", 5)], [412, 201]);
}

#[test]
fn the_unnamed_graph_is_copied_and_moved_under_each_of_its_names() {
    let cluster = Cluster::start(BINARY, 3);
    let names = ["DEFAULT", "<urn:tessera:unnamed>", "<urn:x-arq:DefaultGraph>"];
    apply(&cluster, "INSERT DATA { :a :p :b }");
    for from in names {
        for (verb, to) in ["COPY", "MOVE"].into_iter().flat_map(|verb| names.map(|to| (verb, to))) {
            apply(&cluster, &format!("{verb} {from} TO {to}"));
            assert_eq!(found(&cluster, "?s :p ?o"), "<e:a> <e:b>", "{verb} {from} TO {to}");
        }
        apply(&cluster, &format!("MOVE {from} TO :g"));
        assert_eq!(found(&cluster, "GRAPH ?g { :a :p :b }"), "<e:g>", "{from}");
        apply(&cluster, &format!("MOVE :g TO {from}"));
        assert_eq!(found(&cluster, "GRAPH ?g { :a :p :b }"), "", "{from}");
    }
    assert_eq!(found(&cluster, "?s :p ?o"), "<e:a> <e:b>");
}

#[test]
fn a_retry_takes_no_effect_and_a_condition_sees_what_is_only_saved() {
    let cluster = Cluster::start(BINARY, 3);
    apply(&cluster, "INSERT DATA { :counter :is 0 }");
    let blank = "INSERT DATA { [] <e:has> [] }";
    for (id, text) in [("count", COUNT), ("blank", blank)] {
        let [first, second] = [(); 2].map(|()| update(&cluster, "", &[("tessera-batch", id)], text));
        assert_eq!((first.status, &first.text), (200, &second.text));
    }
    assert_eq!(found(&cluster, ":counter :is ?n"), "1");
    assert_eq!(rows(&cluster, 0, "", "SELECT * { ?x <e:has> ?y }").len(), 1);
    assert_eq!(update(&cluster, "", &[("tessera-batch", "blank")], "CLEAR DEFAULT").status, 409);

    assert_eq!(update(&cluster, "", &[("if-match", "\"2\"")], COUNT).status, 412);
    assert_eq!(update(&cluster, "wait=false", &[("if-match", "W/\"3\"")], COUNT).status, 202);
    assert_eq!(update(&cluster, "", &[("if-match", "\"3\"")], COUNT).status, 412);
    assert_eq!(found(&cluster, ":counter :is ?n"), "1");
    cluster.tessera(&["run"]);
    assert_eq!(found(&cluster, ":counter :is ?n"), "2");
}

#[test]
fn writers_at_the_same_time_each_see_their_own_write() {
    let cluster = Cluster::start(BINARY, 3);
    std::thread::scope(|scope| {
        for (writer, cluster) in (0..4).zip([&cluster; 4]) {
            scope.spawn(move || {
                for step in 1..=3 {
                    let (old, new) = (step - 1, step);
                    apply(
                        cluster,
                        &format!(
                            "DELETE DATA {{ :w{writer} :at {old} }} ; INSERT DATA {{ :w{writer} :at {new} }}"
                        ),
                    );
                    assert_eq!(found(cluster, &format!(":w{writer} :at ?step")), new.to_string());
                }
            });
        }
    });
}

#[test]
fn an_update_that_fails_saves_nothing() {
    let cluster = Cluster::start(BINARY, 3);
    apply(
        &cluster,
        &format!("INSERT DATA {{ {} }}", (0..300).map(|n| format!(":s{n} :p {n} . ")).collect::<String>()),
    );
    let endless = "INSERT { ?a <e:q> [] } WHERE { ?a ?p ?b . ?c ?p ?d . ?e ?p ?f . ?g ?p ?h }";
    let refusals = [
        ("", "INSERT DATA { <e:a> <e:p> 1 } ;\n  INSERT DATA { <e:a> <e:p> }", 400, "at 2:"),
        ("", "LOAD <http://e/>", 400, "LOAD is not supported"),
        ("timeout=1", endless, 422, "timeout=SECONDS"),
    ];
    for (parameters, text, status, why) in refusals {
        let answer = update(&cluster, parameters, &[], text);
        assert!(answer.status == status && answer.text.contains(why), "{text}: {answer:?}");
    }
    // What a page of another site sends through a browser has the role `read`.
    assert_eq!(update(&cluster, "", &[("sec-fetch-site", "cross-site")], "CLEAR ALL").status, 403);
    assert_eq!(update(&cluster, "", &[("origin", "http://127.0.0.1:1")], "CLEAR ALL").status, 403);
    assert_eq!(cluster.get(0, "/status").json()["batches"], 1);
}

#[test]
fn an_update_takes_effect_once_though_its_node_crashes_around_the_saving() {
    let mut cluster = Cluster::start(BINARY, 4);
    apply(&cluster, "INSERT DATA { :counter :is 0 }");
    for (count, moment) in [(1, "upload-before-save"), (2, "upload-after-save")] {
        cluster.kill(3);
        cluster.start_node(3, &[("TESSERA_FAILPOINTS", &format!("{moment}=crash"))]);
        cluster.wait_ready();
        let headers = [("tessera-batch", moment), ("content-type", "application/sparql-update")];
        wait_until("the node crashes", || {
            request("POST", &cluster.url(3, "/sparql"), &headers, COUNT.as_bytes()).status == 0
        });
        cluster.wait_for_exit(3);
        // If the first try was saved, the retry now finds another number than it did.
        cluster.tessera(&["run"]);
        assert_eq!(update(&cluster, "", &headers[..1], COUNT).status, 200);
        assert_eq!(found(&cluster, ":counter :is ?n"), count.to_string(), "{moment}");
        cluster.start_node(3, &[]);
    }
}

#[test]
fn an_update_whose_run_is_cancelled_is_only_saved() {
    let mut cluster = Cluster::stopped(BINARY, 3);
    (0..3).for_each(|node| {
        cluster.start_node(node, &[("TESSERA_FAILPOINTS", "before-publication=sleep:600000")])
    });
    cluster.init();
    std::thread::scope(|scope| {
        let waiting = scope.spawn(|| update(&cluster, "", &[], "INSERT DATA { <e:a> <e:p> 1 }"));
        wait_until("the run is under way", || cluster.status(0)["run"] == 1);
        cluster.tessera(&["run", "--cancel"]);
        assert_eq!(waiting.join().unwrap().status, 202);
    });
    assert_eq!(cluster.status(0)["pending_batches"], 1);
}

#[test]
fn changes_of_many_chunks_keep_deletions_before_additions() {
    let cluster = Cluster::start(BINARY, 3);
    let padding = "x".repeat(2000);
    let ring: String =
        (0..5000).map(|n| format!("<e:{n}{padding}> <e:p> <e:{}{padding}> .\n", (n + 1) % 5000)).collect();
    let both_ways = "INSERT { GRAPH :g { ?s :p ?o . ?o :p ?s } } WHERE { ?s :p ?o }";
    assert_eq!(
        retried(|| cluster.send(0, "PUT", "/store?default", "application/n-triples", &ring)).status,
        201
    );
    apply(&cluster, both_ways);
    apply(&cluster, "WITH :g DELETE { ?s :p ?o } INSERT { ?o :p ?s } WHERE { ?s :p ?o }");
    assert_eq!(rows(&cluster, 0, "", "SELECT (COUNT(*) AS ?n) FROM <e:g> { ?s ?p ?o }"), ["10000"]);
}
