//! Releases with their imports, among drafts, withdrawals and edits. `TESSERA_SEEDS=FROM..TO` chooses the seeds.

use std::fs;

use fastrand::Rng;
use tessera_testkit::cluster::Cluster;

use crate::histories::seeds;
use crate::{Site, TESSERA};

impl Site {
    /// `<x:NAME>` is imported from `NAME.ttl`, and `upper` imports `deep`. Records are soon sealed.
    fn with_imports() -> Self {
        let mut site = Self(Cluster::stopped(TESSERA, 1));
        site.environment.push(("TESSERA_VOLUME_RECORDS".into(), "3".into()));
        let secret = site.file("secret", "");
        site.environment.push(("TESSERA_SECRET_FILE".into(), secret));
        let admin = site.ok("token --role admin", "").trim().to_owned();
        site.environment.push(("TESSERA_TOKEN".into(), admin));
        site.start_all();
        site.ok("init --nodes 1", "");
        let entries =
            ["upper", "deep", "units", "module"].map(|it| format!("<uri name='x:{it}' uri='{it}.ttl'/>"));
        fs::write(
            site.directory().join("catalog-v001.xml"),
            format!("<catalog>{}</catalog>", entries.concat()),
        )
        .unwrap();
        site.upper("upper");
        site.file("deep.ttl", ":deep :is :here .");
        site.file("units.ttl", ":units :is :here ; owl:versionIRI :units-1 .");
        site
    }

    fn upper(&self, name: &str) {
        self.file("upper.ttl", &format!(":{name} :is :here . :upper owl:imports :deep ."));
    }

    /// The command that replaces a `graph` by a release with this `name`.
    fn releasing(&self, graph: &str, name: &str, imports: &str) -> String {
        let imports = String::from_iter(imports.split_whitespace().map(|it| format!("; owl:imports :{it} ")));
        let file = self.file(&format!("{graph}.ttl"), &format!(":{name} :is :here {imports}."));
        format!("ingest --json --replace --graph x:{graph} {file}")
    }

    /// Gives the id of its own batch.
    #[track_caller]
    fn ontology(&self, graph: &str, name: &str, imports: &str, option: &str) -> String {
        last_id(&self.ok(&self.releasing(graph, name, imports), option))
    }

    fn here(&self) -> String {
        self.ok("run", "");
        self.select("", "?x :is :here")
    }
}

fn last_id(output: &str) -> String {
    let last: serde_json::Value = serde_json::from_str(output.lines().last().unwrap()).unwrap();
    last["batch"].as_str().unwrap().to_owned()
}

#[test]
fn withdrawing_a_release_brings_back_the_imports_of_the_one_before() {
    let site = Site::with_imports();
    site.ontology("a", "a1", "upper units", "");
    for (name, option) in [("a2", ""), ("a3", "--draft=night")] {
        site.upper("bad");
        let bad = site.ontology("a", name, "upper", option);
        site.ok("run", "");
        site.ok(&format!("withdraw {bad}"), option);
        assert_eq!(site.here(), "a1 deep units upper");
    }
    site.ok("draft publish night", "");
    assert_eq!(site.here(), "a1 deep units upper");
    site.ontology("a", "a2", "upper", "");
    assert_eq!(site.here(), "a2 bad deep");
    site.ontology("a", "a4", "", "");
    assert_eq!(site.here(), "a4");
}

#[test]
fn a_refused_release_leaves_its_imports_as_they_were() {
    let site = Site::with_imports();
    site.ontology("a", "a1", "upper", "");
    site.ok("admin protect x:a", "");
    site.upper("new");
    site.fails(&site.releasing("a", "a2", "upper units"), "");
    assert_eq!(site.here(), "a1 deep upper");
    site.ontology("a", "a2", "upper units", "--draft=night");
    site.ok("draft publish night", "");
    assert_eq!(site.here(), "a2 deep new units");
}

#[test]
fn a_draft_is_judged_again_when_it_is_published() {
    let site = Site::with_imports();
    site.ontology("a", "a1", "upper units", "");
    site.ontology("a", "a2", "", "--draft=night");
    site.ontology("b", "b1", "upper", "");
    site.update("", "INSERT DATA { GRAPH :units { :mine :is :here } }");
    site.ok("draft publish night", "");
    assert_eq!(site.here(), "a2 b1 deep mine units upper");

    site.ontology("c", "c1", "upper", "--draft=night");
    site.ontology("b", "b2", "", "");
    site.ok("draft publish night", "");
    assert_eq!(site.here(), "a2 b2 c1 deep mine units upper");

    site.upper("new");
    site.ontology("c", "c2", "upper", "--draft=night");
    site.update("--id hers", "INSERT DATA { GRAPH :upper { :hers :is :here } }");
    assert!(site.fails("draft publish night", "").contains("batch hers"));
    site.update("", "DELETE DATA { :hers :is :here }");
    site.ok("draft publish night", "");

    site.ok("ingest --draft night --replace --graph x:lab", &site.file("lab.ttl", ""));
    site.ontology("lab", "lab", "", "");
    assert!(site.fails("draft publish night", "").contains("under a tenth"));
}

#[test]
fn an_import_stays_however_it_is_needed() {
    let site = Site::with_imports();
    site.ontology("a", "a1", "upper units", "");
    site.ontology("a", "a2", "module", "");
    assert_eq!(site.here(), "a2 deep units upper", "the module that is not found may import them");
    site.ontology("a", "a3", "upper", "--no-imports");
    site.update("", "MOVE :a TO :moved");
    site.ontology("b", "b1", "units-1", "--no-imports");
    site.ontology("a", "a4", "", "");
    assert_eq!(site.here(), "a3 a4 b1 deep units upper");

    site.ok("ingest --replace --graph x:mine", &site.file("owl_imports_mine.ttl", ":mine :is :here ."));
    site.ontology("c", "c1", "mine", "");
    site.ontology("c", "c2", "", "");
    assert!(site.here().contains("mine"));
}

#[test]
fn an_import_that_is_not_found_costs_no_triples() {
    let site = Site::with_imports();
    site.ontology("a", "a1", "units", "");
    site.update("", "INSERT DATA { GRAPH :a { :edit :is :here } }");
    site.ok(&site.releasing("b", "b1", "deep").replace("--replace", ""), "");
    ["units.ttl", "deep.ttl"].iter().for_each(|it| fs::remove_file(site.directory().join(it)).unwrap());
    site.ontology("a", "a1", "units", "");
    assert!(site.fails(&site.releasing("b", "b2", "deep"), "").contains("--force"));
    assert_eq!(site.here(), "a1 b1 deep edit units");
}

#[test]
fn a_confined_token_is_held_to_what_others_have_saved() {
    let site = Site::with_imports();
    site.ok("dataset create study --graphs x:a x:units x:lab", "");
    site.ok("run", "");
    let confined =
        &format!("--token={}", site.ok("token --role write --name job --dataset study", "").trim());
    site.ok("ingest --graph x:lab", &site.file("first.ttl", ":lab :is :here ."));
    for _ in 0..2 {
        let command = format!("ingest --replace --graph x:lab {}", site.file("lab.ttl", ""));
        assert!(site.fails(&command, confined).contains("under a tenth"));
        site.ok("run", "");
    }
    site.ontology("a", "a1", "units", confined);
    site.ontology("hidden", "hidden", "units", "");
    site.ontology("a", "a2", "", confined);
    assert_eq!(site.here(), "a2 hidden lab units");
    site.update("", "INSERT DATA { GRAPH :units { :hers :is :here } }");
    site.ontology("a", "a3", "", confined);
    site.file("units.ttl", ":new :is :here .");
    assert!(site.fails(&site.releasing("a", "a4", "units"), confined).contains("somebody else"));
    assert_eq!(site.here(), "a3 hers hidden lab units");
}

#[test]
fn each_import_that_is_asserted_has_its_triples_and_no_edit_goes() {
    for seed in seeds() {
        let (site, mut random) = (Site::with_imports(), Rng::with_seed(seed));
        let (mut releases, mut edits) = (Vec::new(), 0);
        for step in 0..30 {
            let place = *random.choice(&["", "", "--draft=one", "--draft=two"]).unwrap();
            let command = match random.u8(..10) {
                0..5 => {
                    let imports = Vec::from_iter(
                        ["upper", "deep", "units"].into_iter().filter(|_| random.u8(..3) == 0),
                    );
                    site.file("units.ttl", &format!(":units :is :here ; :edition {} .", random.u8(..2)));
                    format!(
                        "{} {place}",
                        site.releasing(
                            ["a", "b"][random.usize(..2)],
                            &format!("r{step}"),
                            &imports.join(" ")
                        )
                    )
                }
                5 | 6 if let Some(id) = random.choice(&releases) => format!("withdraw {id} {place}"),
                7 if step > 15 => {
                    edits += 1;
                    let graph = ["upper", "deep", "units"][random.usize(..3)];
                    format!(
                        "ingest --edit --graph x:{graph} {}",
                        site.file("edit.ttl", &format!(":e{step} a :Edit ."))
                    )
                }
                _ => format!("draft publish {}", ["one", "two"][random.usize(..2)]),
            };
            let output = site.command(&Vec::from_iter(command.split_whitespace())).output().unwrap();
            println!("seed {seed}: {command}: {output:?}");
            assert!(matches!(output.status.code(), Some(0 | 2)));
            if output.status.success() && command.contains("--replace") {
                releases.push(last_id(str::from_utf8(&output.stdout).unwrap()));
            }
            site.ok("run", "");
            assert_eq!(site.select("", "VALUES ?g { :a :b } GRAPH ?g { ?it owl:imports ?first } ?first owl:imports* ?x FILTER NOT EXISTS { ?x :is :here }"), "");
            assert_eq!(site.select("", "?x a :Edit").split_whitespace().count(), edits);
        }
    }
}

#[test]
fn a_withdrawal_leaves_the_imports_that_others_count_on_until_those_go_too() {
    let site = Site::with_imports();
    let first = site.ontology("a", "a1", "upper", "");
    site.update("", "COPY :a TO :copy");
    site.ok("withdraw", &first);
    assert_eq!(site.here(), "a1 deep upper");

    site.ontology("a", "a2", "upper units", "");
    site.upper("bad");
    let bad = ["a3", "a4"].map(|name| site.ontology("a", name, "upper", ""));
    site.ok(&format!("withdraw {} {}", bad[1], bad[0]), "");
    assert_eq!(site.here(), "a1 a2 deep units upper");

    site.upper("new");
    let bad = site.ontology("a", "a5", "upper", "");
    site.ontology("a", "a6", "upper", "--draft=mend");
    site.ok("withdraw", &bad);
    site.fails("draft publish mend", "");
    site.ok("draft discard mend", "");
    site.ontology("a", "a6", "upper", "");
    assert!(site.here().contains("a6 deep new"));

    site.file("module.ttl", ":module :is :here .");
    site.ok("withdraw --draft night", &site.ontology("b", "b1", "module", ""));
    site.ontology("c", "c1", "module", "");
    assert!(site.fails("draft publish night", "").contains("has come to need"));
}

#[test]
fn a_draft_is_judged_by_its_own_changes_and_not_by_those_of_another() {
    let site = Site::with_imports();
    let [id, _] = ["--draft=one", "--draft=two"].map(|draft| site.ontology("a", "a1", "units", draft));
    site.ok("withdraw --draft one", &id);
    ["one", "two"].iter().for_each(|draft| drop(site.ok("draft publish", draft)));
    assert_eq!(site.here(), "a1 units");

    site.update("", "INSERT DATA { GRAPH :deep { :mine :is :here } }");
    site.update("--draft one", "MOVE :deep TO :mine");
    site.ontology("b", "b1", "deep", "--draft=one");
}

#[test]
fn no_import_is_sent_again_over_another_edition() {
    let site = Site::with_imports();
    for _ in 0..2 {
        for graph in ["a", "b"] {
            site.upper(&format!("of-{graph}"));
            site.ontology(graph, graph, "upper", "");
        }
    }
    assert_eq!(site.ok("batches --json", "").matches(r#""batch":"owl-imports-upper"#).count(), 2);
}

#[test]
fn an_import_goes_back_although_its_bad_edition_came_with_an_earlier_release() {
    let site = Site::with_imports();
    for (release, upper) in [("a1", "good"), ("a1", "bad"), ("a2", "bad"), ("a2", "good")] {
        site.upper(upper);
        site.ontology("a", release, "upper", "");
    }
    assert_eq!(site.here(), "a2 deep good");
}

#[test]
fn an_erasure_stops_no_patch_that_only_deletes() {
    let site = Site::with_imports();
    let patch = site.directory().join("fix.rdfp");
    fs::write(&patch, "D <x:wrong> <x:is> <x:here> .\n").unwrap();
    for name in ["a1", "a2"] {
        site.ok(
            "ingest --replace --graph x:a",
            &site.file("a.ttl", &format!(":{name} :is :here . :wrong :is :here .")),
        );
        site.ok("ingest --again --graph x:a", patch.to_str().unwrap());
        site.update("", "INSERT DATA { GRAPH :ward { :ben :bed 3 } }");
        site.ok("erase --yes <x:ben>", "");
        site.ok("admin block --undo <x:ben>", "");
        assert_eq!(site.here(), name);
    }
}

#[test]
fn the_import_of_an_import_goes_with_the_edition_that_has_it() {
    let site = Site::with_imports();
    site.ontology("a", "a1", "upper", "");
    site.file("upper.ttl", ":upper :is :here .");
    site.ontology("a", "a1", "upper", "");
    assert_eq!(site.here(), "a1 upper");
    site.upper("bad");
    site.ok("withdraw", &site.ontology("a", "a2", "upper", ""));
    assert_eq!(site.here(), "a1 upper");
}

#[test]
fn a_dated_name_is_no_change_although_an_import_is_not_found() {
    let site = Site::with_imports();
    let release =
        |name| format!("ingest --replace --graph x:a {}", site.file(name, ":a owl:imports :units ."));
    site.ok(&release("a-1.ttl"), "");
    site.update("", "INSERT DATA { GRAPH :a { :edit :is :here } }");
    fs::remove_file(site.directory().join("units.ttl")).unwrap();
    site.ok(&release("a-2.ttl"), "");
    assert_eq!(site.here(), "edit units");
}

#[test]
fn a_release_is_not_published_with_the_import_of_another() {
    let site = Site::with_imports();
    for (release, upper, option) in
        [("a1", "good", ""), ("a2", "bad", "--draft=one"), ("a3", "good", "--draft=two")]
    {
        site.upper(upper);
        site.ontology("a", release, "upper", option);
    }
    site.ok("draft publish one", "");
    assert!(site.fails("draft publish two", "").contains("<x:a>"));
    site.ok("draft discard two", "");
    site.ontology("a", "a3", "upper", "--draft=two");
    site.ok("draft publish two", "");
    assert_eq!(site.here(), "a3 deep good");
}

#[test]
fn what_another_ontology_once_imported_neither_keeps_an_import_nor_its_edition() {
    let site = Site::with_imports();
    let night = |of_a| {
        site.ontology("a", "a", of_a, "");
        site.ontology("b", "b", "upper", "");
        site.here()
    };
    night("upper");
    site.file("upper.ttl", ":bad :is :here .");
    assert_eq!(night("upper"), "a b bad");
    site.upper("upper");
    assert_eq!(night(""), "a b deep upper");
}

#[test]
fn an_import_goes_back_although_the_withdrawn_release_had_emptied_it_for_a_while() {
    let site = Site::with_imports();
    site.ontology("a", "a1", "deep", "");
    site.file("upper.ttl", ":upper :is :here .");
    site.ontology("a", "a2", "upper", "");
    site.upper("upper");
    site.file("deep.ttl", ":bad :is :here .");
    site.ok("withdraw", &site.ontology("a", "a2", "upper", ""));
    assert_eq!(site.here(), "a1 deep");
}

#[test]
fn an_import_whose_graph_was_dropped_comes_back_with_the_next_release() {
    let site = Site::with_imports();
    site.ontology("a", "a1", "units", "");
    site.update("", "DROP GRAPH :units");
    site.ontology("a", "a1", "units", "");
    assert_eq!(site.here(), "a1 units");
}

#[test]
fn an_import_that_was_kept_for_another_goes_on_the_night_after_that() {
    let site = Site::with_imports();
    site.ontology("a", "a1", "deep units", "");
    site.ontology("b", "b1", "deep", "--draft=other");
    site.ontology("c", "c1", "units", "");
    site.ontology("a", "a2", "", "");
    assert_eq!(site.here(), "a2 c1 deep units");
    site.ok("draft discard other", "");
    site.update("", "DROP GRAPH :c");
    site.ontology("a", "a2", "", "");
    assert_eq!(site.here(), "a2");
}

#[test]
fn what_the_job_has_written_to_the_graph_of_an_import_stays() {
    let site = Site::with_imports();
    let patch = site.directory().join("out.rdfp");
    fs::write(&patch, "D <x:units> <x:is> <x:here> .\n").unwrap();
    let nights = |expected: &str| {
        for name in ["a1", "a2", "a1"] {
            site.ontology("a", name, "units", "");
            assert_eq!(site.here(), format!("{name} {expected}"));
        }
    };
    site.ontology("a", "a1", "units", "");
    site.ok("ingest --edit --graph x:units", &site.file("more.ttl", ":more :is :here ."));
    site.ok("ingest --graph x:units", patch.to_str().unwrap());
    nights("more");
    site.update(
        "",
        "DELETE WHERE { GRAPH :units { ?s ?p ?o } }; INSERT DATA { GRAPH :units { :put :is :here } }",
    );
    nights("put");
    for update in
        ["COPY :units TO :work", "INSERT DATA { GRAPH :work { :moved :is :here } }", "MOVE :work TO :units"]
    {
        site.update("", update);
    }
    nights("moved put");
}

#[test]
fn an_import_stays_while_a_source_of_quads_imports_it() {
    let site = Site::with_imports();
    site.ontology("a", "a1", "units", "");
    fs::write(site.path("lab.nq"), "<x:lab> <http://www.w3.org/2002/07/owl#imports> <x:units> <x:lab> .\n")
        .unwrap();
    site.ok("ingest --replace --source lab", &site.path("lab.nq"));
    site.ontology("a", "a2", "deep", "");
    assert_eq!(site.here(), "a2 deep units");
}
