//! Updates whose later operations read what the earlier ones have done.

use tessera_testkit::cluster::wait_until;

use super::{PREFIXES, Site};

#[test]
fn each_operation_sees_what_follows_from_the_earlier_ones_and_all_are_one_batch() {
    let site = Site::start(3);
    site.update("", "INSERT DATA { :Gene rdfs:subClassOf :Locus . GRAPH :g { :old a :Gene } }");
    let text = "INSERT DATA { GRAPH :h { :new a :Gene ; :has [] } } ; DELETE WHERE { :none ?p ?o } ; DELETE WHERE { :old ?p ?o } ;
        INSERT { ?x :is :seen ; :has [] } WHERE { ?x a :Locus } ; INSERT { ?b :of ?x } WHERE { ?x :has ?b } ; MOVE :h TO :moved";
    let (before, first) = (site.lines("export"), site.update("--id all", text));
    assert_eq!(site.update("--id all", text), first);
    assert_eq!(site.get(0, "/versions/latest").json()["batches"], serde_json::json!(["all"]));
    assert_eq!(site.select("", "?x :is :seen"), "new");
    assert_eq!(site.select("", "?x :has ?b . ?b :of ?x"), "new new");
    assert_eq!(site.select("", "GRAPH ?x { :new a :Gene }"), "moved");
    site.ok("withdraw all", "");
    site.ok("run", "");
    let failing = format!("{PREFIXES} CLEAR GRAPH :g ; COPY :g TO :h");
    assert!(site.fails("update", &failing).contains("nothing was changed"));
    site.ok("run", "");
    assert_eq!(site.lines("export"), before);
}

#[test]
fn in_a_draft_they_see_that_too_and_are_tried_again_on_a_later_base() {
    let site = Site::start(1);
    let text = "INSERT DATA { :second a :Gene } ; INSERT { ?x :is :seen } WHERE { ?x a :Locus }";
    for name in ["kept", "outdated"] {
        site.update(
            &format!("--draft {name}"),
            "INSERT DATA { :Gene rdfs:subClassOf :Locus . :first a :Gene }",
        );
        site.update(&format!("--draft {name}"), text);
    }
    assert_eq!(site.select("--draft kept", "?x :is :seen"), "first second");
    assert_eq!(site.get(0, "/drafts").json().as_array().unwrap().len(), 2);
    site.update("", "INSERT DATA { :other :p 1 }");
    site.ok("draft publish kept", "");
    site.ok("run --rebuild", "");
    assert_eq!(site.select("", "?x :is :seen"), "first second");
    site.update("", "INSERT DATA { :third a :Locus }");
    assert!(site.fails("draft publish outdated", "").contains("another effect"));
    site.update("--draft alone", text);
    site.update("", "INSERT DATA { :other :p 2 }");
    site.ok("draft publish alone", "");
    assert_eq!(site.select("", "?x :is :seen"), "first second third");
}

/// Two counters that only a whole request leaves equal.
pub const COUNT: &str = "DELETE { :a :is ?n } INSERT { :a :is ?m } WHERE { :a :is ?n BIND(?n + 1 AS ?m) } ;
    DELETE { :b :is ?n } INSERT { :b :is ?m } WHERE { :b :is ?n . :a :is ?m }";

#[test]
fn they_are_serializable_amid_other_writes_and_purges() {
    let site = Site::start(3);
    site.update("", "INSERT DATA { :a :is 0 . :b :is 0 }");
    std::thread::scope(|scope| {
        let site = &site;
        let count = |node| {
            move || (0..4).for_each(|_| _ = site.update(&format!("--url {}", site.url(node, "")), COUNT))
        };
        let counters = [0, 1, 2].map(|node| scope.spawn(count(node)));
        scope.spawn(|| site.ok("admin purge", ""));
        while !counters.iter().all(|it| it.is_finished()) {
            site.update("", "INSERT DATA { [] :p 1 }");
            assert_eq!(site.select("", ":a :is ?x . :b :is ?y FILTER(?x != ?y)"), "");
        }
    });
    assert_eq!(site.select("", ":b :is ?x"), "12");
}

#[test]
fn a_crash_between_them_leaves_nothing() {
    let mut site = Site::start(1);
    site.kill(0);
    site.start_node(0, &[("TESSERA_FAILPOINTS", "update-after-step=crash")]);
    site.wait_ready();
    site.send(
        0,
        "POST",
        "/sparql",
        "application/sparql-update",
        format!("{PREFIXES} INSERT DATA {{ :a :is 0 }} ; {COUNT}"),
    );
    site.wait_for_exit(0);
    assert!(!site.files(0).is_empty());
    site.start_all();
    wait_until("the step's chunk is gone", || site.files(0).is_empty());
    assert_eq!(site.status(0)["batches"], 0);
}
