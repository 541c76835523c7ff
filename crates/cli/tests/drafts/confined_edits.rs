//! An edit, also through a dataset, does to the sources only what its rows do.

use crate::{PREFIXES, Site};

const LAB: &str = "ingest --replace --graph x:lab";

impl Site {
    fn update_in_study(&self, text: &str) {
        let answer = self.ask(
            "POST",
            "/datasets/study/sparql",
            "application/sparql-update",
            &format!("{PREFIXES}{text}"),
        );
        assert_eq!(answer.status, 200, "{answer:?}");
    }
}

#[test]
fn no_graph_outside_the_dataset_is_taken_from_its_source() {
    let (site, start) = (Site::start(1), "https://biobank.example.org/graphs/of/all/the/sites");
    let (graphs, staff) =
        (Vec::from_iter((0..60).map(|it| format!("{start}/{it}/samples"))), format!("{start}/7/staff"));
    site.ok(&format!("dataset create study --graphs {}", graphs.join(" ")), "");
    site.ok(&format!("ingest --replace --graph {staff}"), &site.file("staff.ttl", ":ann a :Nurse ."));
    let rows = String::from_iter(graphs.iter().map(|it| format!("GRAPH <{it}> {{ :tube a :Sample }} ")));
    site.update("", &format!("INSERT DATA {{ {rows} }}"));
    for text in [format!("MOVE SILENT <{staff}> TO <{}>", graphs[0]), "DROP ALL".into()] {
        site.update_in_study(&text);
        assert_eq!(site.json("GET", "/sources")[0]["source"], staff, "{text}");
    }
    assert_eq!(site.select("", "?x a :Sample"), "");
}

#[test]
fn a_deletion_without_a_graph_masks_just_what_is_held_at_its_place_in_the_request() {
    let site = Site::start(1);
    site.ok("dataset create study --graphs x:lab x:notes", "");
    site.ok(LAB, &site.file("monday.ttl", ":ann :is :here ."));
    site.ok("run", "");
    site.update_in_study(
        "INSERT DATA { GRAPH :notes { :cy :is :here } } ; DELETE DATA { :cy :is :here . :ben :is :here }",
    );
    site.ok(LAB, &site.file("tuesday.ttl", ":ann :is :here . :ben :is :here ."));
    site.ok("run", "");
    assert_eq!(site.select("", "?x :is :here"), "ann ben");
}

#[test]
fn a_put_to_a_sources_graph_says_what_it_has_left_out() {
    let site = Site::start(1);
    site.ok(LAB, &site.file("monday.ttl", ":ann :group 'A' ."));
    let document = r#"{"@context": {"group": "x:group"}, "@id": "x:ann", "group": "B", "alergy": "none"}"#;
    let answer = site.ask("PUT", "/store?graph=x:lab", "application/ld+json", document).json();
    assert!(answer["left_out"].as_str().is_some_and(|it| it.contains("alergy")), "{answer}");
}
