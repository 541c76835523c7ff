//! A write that names a dataset changes only its graphs.

use tessera_testkit::cluster::Cluster;

use crate::{PREFIXES, Site, TESSERA};

#[test]
fn a_write_to_a_dataset_reaches_no_other_graph() {
    let mut site = Site(Cluster::stopped(TESSERA, 1));
    site.start_node(0, &[]);
    site.init();
    site.ok("dataset create lab --graphs x:lab*", "");
    site.update("--id both", "INSERT DATA { GRAPH <x:lab> { :a :is 1 } GRAPH <x:ward> { :a :is 1, 2 } }");
    for text in [
        "INSERT DATA { :a :is 3 }",
        "DROP GRAPH <x:ward>",
        "MOVE <x:lab> TO <x:ward>",
        "DELETE DATA { GRAPH <x:ward> { :a :is 2 } }",
        "INSERT DATA { GRAPH <x:lab> { :a :is 3 } } ; INSERT { GRAPH <x:ward> { :a :is ?x } } WHERE { :a :is ?x }",
    ] {
        let said = site.fails("update --dataset lab", &format!("{PREFIXES}{text}"));
        assert!(said.contains("is not in the dataset lab"), "{text}: {said}");
    }
    for (method, path, media_type, body) in [
        ("PUT", "/store?graph=x:ward", "text/turtle", "<x:a> <x:is> 3 ."),
        ("DELETE", "/store?graph=x:ward", "text/plain", ""),
        ("PUT", "/batches/new?graph=x:lab", "application/trig", "<x:ward> { <x:a> <x:is> 3 }"),
        ("PUT", "/batches/new", "application/rdf-patch", "D <x:a> <x:is> <x:b> .\n"),
        ("DELETE", "/batches/both", "text/plain", ""),
    ] {
        let answer = site.ask(method, &format!("/datasets/lab{path}"), media_type, body);
        assert!(
            answer.status == 400 && answer.text.contains("is not in the dataset lab"),
            "{path}: {answer:?}"
        );
    }
    assert_eq!(site.ask("DELETE", "/datasets/none/store?graph=x:ward", "", "").status, 404);
    site.update("--dataset lab", "DELETE DATA { :a :is 1, 2 }");
    assert_eq!(
        site.ask("POST", "/datasets/lab/store?graph=x:lab/2", "text/turtle", "<x:a> <x:is> 4 .").status,
        201
    );
    assert_eq!(site.select("", "GRAPH <x:ward> { :a :is ?x }"), "1 2");
    assert_eq!(site.select("--dataset lab", ":a :is ?x"), "4");
}
