//! What a dataset shows, and what it costs.

use std::fs;

use serde_json::json;

use crate::Site;

const PUBLIC: &str = "--dataset public";

#[test]
fn every_command_that_reads_sees_only_the_graphs_of_the_dataset() {
    let site = Site::biobank(3);
    assert_eq!(site.select("", ":donor a ?x"), "Donor Patient Person");
    assert_eq!(site.select(PUBLIC, ":donor a ?x"), "Donor Person");
    let shapes = site.file(
        "shapes.ttl",
        "[] <http://www.w3.org/ns/shacl#targetClass> :Patient ; <http://www.w3.org/ns/shacl#in> () .",
    );
    // (command, its last argument, what it shows)
    let cases = [
        ("export", "", "<x:Person>"),
        ("diff", "", "A <x:donor>"),
        ("graphs", "", "x:open/donors"),
        ("search", "Kim", "x:donor"),
        ("explain <x:donor> a", "<x:Person>", "open"),
        ("report", "", "subClassOf"),
        ("validate --shapes", &shapes, "conforms true"),
    ];
    for (command, last, shown) in cases {
        let text = site.ok(&format!("{command} {last} {PUBLIC}"), "");
        assert!(text.contains(shown), "{command}: {text}");
        assert!(!["secret", "x:case", "Patient"].iter().any(|word| text.contains(word)), "{command}: {text}");
    }
    assert_ne!(site.ok("verify --dataset public", ""), site.ok("verify", ""));
    let prefixes = site.json("GET", "/datasets/public/prefixes");
    assert_eq!([&prefixes["both"], &prefixes["ward"]], [&json!("x:open/"), &json!(null)]);
    let record = site.json("GET", "/datasets/public/versions/1");
    assert_eq!([&record["triples"], &record["batches"]], [&json!(4), &json!([])]);

    // (path, status)
    let cases = [
        ("public/store?graph=x:open/donors", 200),
        ("public/store?graph=x:secret", 404),
        ("public/versions/0/triples", 404),
        ("public/versions/2/triples", 404),
        ("public/graphs?draft=edit", 400),
        ("public/versions/latest/changes?draft=edit", 400),
        ("public/batches", 404),
        ("public/datasets/public/graphs", 404),
        ("other/graphs", 404),
        ("other/prefixes", 404),
    ];
    for (path, status) in cases {
        assert_eq!(site.ask("GET", &format!("/datasets/{path}"), "", "").status, status, "{path}");
    }
    assert_eq!(site.ask("DELETE", "/datasets/public/store?graph=x:secret", "", "").status, 400);
    let [whole, part] =
        ["", "/datasets/public"].map(|it| site.ask("GET", &format!("{it}/sparql?query=ASK%7B%7D"), "", ""));
    assert_ne!(whole.headers["etag"], part.headers["etag"]);
    assert_eq!(part.headers["tessera-dataset"], "public");
}

#[test]
fn an_update_reads_and_counts_only_the_dataset() {
    let site = Site::biobank(1);
    site.update("--no-wait", "INSERT DATA { GRAPH <x:open/more> { :donor a :Adult } }");
    site.update(PUBLIC, "INSERT { GRAPH <x:open/copy> { :copy :is ?class } } WHERE { :donor a ?class }");
    assert_eq!(site.select("", ":copy :is ?x"), "Adult Donor Person");
    let told = site.update("--dataset public --json", "DELETE DATA { :case a :Patient . :donor a :Adult }");
    assert_eq!(serde_json::from_str::<serde_json::Value>(&told).unwrap()["deleted"], 1);
}

#[test]
fn a_run_that_touches_none_of_its_graphs_leaves_a_dataset_alone() {
    let site = Site::biobank(1);
    site.update("--id more", "INSERT DATA { :a :is :b . GRAPH :secret { :case :has :c, :d, :e } }");
    site.update("", "DELETE DATA { :case :has :c }");
    site.update("", "DELETE WHERE { ?s :has :d }");
    assert_eq!(
        site.ask("PUT", "/batches/patch", "application/rdf-patch", "D <x:case> <x:has> <x:e> <x:secret> .")
            .status,
        201
    );
    site.ok("withdraw more", "");
    site.ok("ingest --replace --force --graph x:secret", &site.file("new.ttl", ":case a :Other ."));
    site.update("--draft edit", "INSERT DATA { :a :is :c }");
    site.ok("draft publish edit", "");
    assert_eq!((site.latest(), &site.dataset("public")["computed_in"]), (6, &json!(1)));
    assert_eq!(site.ok("diff --dataset public --since 1", ""), "");

    site.update("", "DELETE DATA { :donor a :Donor }");
    assert_eq!(
        (site.select(PUBLIC, ":donor a ?x").as_str(), &site.dataset("public")["computed_in"]),
        ("", &json!(7))
    );
    assert_eq!(site.select("--dataset public --version 6", ":donor a ?x"), "Donor Person");
}

#[test]
fn a_dataset_has_its_own_rules_or_the_clusters_without_the_upper_layer() {
    let site = Site::biobank(1);
    let rules = site.path("healthy.srl");
    fs::write(&rules, "PREFIX : <x:> RULE { ?x :is :healthy } WHERE { ?x a :Donor NOT { ?x a :Patient } }")
        .unwrap();
    site.ok("admin rules owl-horst", &rules);
    site.ok("dataset create own --graphs x:open/* --rules", &rules);
    assert!(site.fails("export --dataset own", "").contains("the next version"));
    site.ok("run", "");
    let found = ["", PUBLIC, "--dataset own"].map(|options| site.select(options, ":donor a|:is ?x"));
    assert_eq!(found, ["Donor Patient Person", "Donor Person", "Donor healthy"]);
    assert_eq!(site.dataset("public")["computed_in"], 1);
}

#[test]
fn a_dataset_is_never_redefined_and_one_of_the_same_name_has_nothing_of_it() {
    let site = Site::biobank(1);
    site.ok("dataset create public --graphs x:open/*", "");
    // (arguments, the error)
    let cases = [
        ("create public --graphs x:*", "exists already"),
        ("create a/b --graphs x:*", "the name of a dataset"),
        ("create new --graphs open", "neither the IRI"),
        ("create new --graphs x:* --rules nonsense", "nonsense"),
        ("drop new", "no dataset new"),
    ];
    for (arguments, error) in cases {
        assert!(site.fails(&format!("dataset {arguments}"), "").contains(error), "{arguments}");
    }
    site.ok("dataset drop public", "");
    assert!(site.fails("export --dataset public", "").contains("no dataset public"));
    site.ok("dataset create public --graphs x:secret", "");
    site.ok("run", "");
    assert_eq!(site.select(PUBLIC, ":donor a ?x"), "Patient");
    assert!(site.fails("export --dataset public --version 1", "").contains("begins with version 2"));
    assert!(site.fails("diff --dataset public --since 1", "").contains("no longer kept"));
}
