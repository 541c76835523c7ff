//! `tessera validate`, on files and on a cluster with standing shapes.

use std::process::Command;

use tessera_testkit::cluster::{Cluster, retried, wait_until};

use crate::stages::{armed, metric};
use crate::{BINARY, publish};

const SHAPES: &str = "@prefix sh: <http://www.w3.org/ns/shacl#> .
    <e:S> sh:targetClass <e:Sample> ; sh:property [ sh:path <e:from> ; sh:minCount 1 ; sh:class <e:Patient> ] ;
        sh:sparql [ sh:message 'No consent from {?value}' ; sh:select 'SELECT $this ?value { $this <e:from> ?value . ?value <e:consents> false }' ] .";
const SOUND: &str = "<e:s1> a <e:Sample> ; <e:from> <e:ann> . <e:ann> a <e:Patient> .";
const RANGE: &str = "<e:from> <http://www.w3.org/2000/01/rdf-schema#range> <e:Patient> .";

fn file(cluster: &Cluster, name: &str, text: &str) -> String {
    let path = cluster.directory().join(name);
    std::fs::write(&path, text).unwrap();
    path.display().to_string()
}

/// Runs a command that must end with `status`, and gives all that it has printed.
#[track_caller]
fn printed(mut command: Command, status: i32) -> String {
    let output = command.output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert_eq!(output.status.code(), Some(status), "{text}");
    text
}

#[track_caller]
fn assert_has(text: &str, parts: &[&str]) {
    assert!(parts.iter().all(|part| text.contains(part)), "{parts:?} are not all in {text}");
}

#[test]
fn files_are_validated_together_and_each_result_names_its_file() {
    let place = Cluster::stopped(BINARY, 1);
    let [shapes, sound] =
        [("shapes.ttl", SHAPES), ("sound.ttl", &[SOUND, RANGE].concat())].map(|it| file(&place, it.0, it.1));
    let faulty = file(&place, "a delivery.trig", "<e:s2> a <e:Sample> ; <e:from> <e:ann>, <e:bob> .");
    let validate =
        |more: &[&str], status| printed(place.command(&[&["validate", &sound], more].concat()), status);
    assert_has(&validate(&["--shapes", &shapes], 0), &["sh:conforms true", "The data conforms."]);
    let report = validate(&[&faulty, "--shapes", &shapes], 1);
    assert_has(&report, &["sh:value <e:bob>", "/a%20delivery.trig>", "Results: 1."]);
    validate(&[&faulty, "--shapes", &shapes, "--infer"], 0);
    let [empty, aimless] =
        [("empty.ttl", "# nothing"), ("aimless.ttl", RANGE)].map(|it| file(&place, it.0, it.1));
    assert_has(&validate(&["--shapes", &aimless], 2), &["no shape has a target"]);
    assert_has(&validate(&["--shapes", &shapes, "--shapes", &empty], 2), &["empty.ttl holds no shapes"]);
    let misspelt = file(&place, "misspelt.ttl", &SHAPES.replace("minCount", "mincount"));
    assert_has(&validate(&["--shapes", &misspelt], 2), &["sh:mincount"]);
    validate(&[&file(&place, "broken.ttl", "<e:a> oops"), "--shapes", &shapes], 2);
}

#[test]
fn shapes_have_all_that_they_import_or_are_refused() {
    let place = Cluster::stopped(BINARY, 1);
    ["lab", "common"].iter().for_each(|it| std::fs::create_dir(place.directory().join(it)).unwrap());
    let [core, lab] = [
        ("common/core.ttl", "<e:core> a owl:Ontology ; sh:declare [ sh:prefix 'ex' ; sh:namespace 'e:' ] ."),
        ("lab/lab.ttl", "<e:lab> a owl:Ontology ; owl:imports <e:core> . <e:core> a owl:Ontology .
            <e:S> sh:targetNode <e:s1> ; sh:sparql [ sh:prefixes <e:lab> ; sh:select 'SELECT $this { $this ex:from [] }' ] ."),
    ].map(|(name, text)| {
        let prefixes = "PREFIX sh: <http://www.w3.org/ns/shacl#> PREFIX owl: <http://www.w3.org/2002/07/owl#>";
        file(&place, name, &format!("{prefixes} {text}"))
    });
    let (data, common) = (file(&place, "data.ttl", SOUND), core.trim_end_matches("core.ttl"));
    let validate = |more: &[&str], status| {
        printed(place.command(&[&["validate", &data, "--shapes", &lab], more].concat()), status)
    };
    assert_has(&validate(&[], 2), &["import <e:core>"]);
    assert_has(&validate(&["--shapes", &core], 1), &["Results: 1."]);
    file(
        &place,
        "lab/catalog-v001.xml",
        r#"<catalog><uri name="e:core" uri="../common/core.ttl"/></catalog>"#,
    );
    assert_has(&validate(&["--imports-from", common], 1), &["Results: 1."]);
    assert_has(&validate(&["--no-imports"], 2), &["import <e:core>"]);
}

#[test]
fn a_local_file_is_its_own_base() {
    let place = Cluster::start(BINARY, 1);
    let rdf = "xmlns:r='http://www.w3.org/1999/02/22-rdf-syntax-ns#' xmlns:e='e:'";
    for (name, text) in [
        ("a.ttl", "<> <e:p> <#x> .".to_owned()),
        ("deep.ttl", format!("<> <e:p> <#x> ; {} <e:q> 1 {} .", "<e:q> [".repeat(200), "]".repeat(200))),
        (
            "a.rdf",
            format!("<r:RDF {rdf}><r:Description r:about=''><e:p r:resource='#x'/></r:Description></r:RDF>"),
        ),
        ("a.jsonld", r##"{"@id": "", "e:p": {"@id": "#x"}}"##.to_owned()),
    ] {
        let path = file(&place, name, &text);
        assert_has(
            &printed(place.command(&["reason", &path]), 0),
            &[&format!("<file://{path}> <e:p> <file://{path}#x>")],
        );
        let shapes = format!(
            "PREFIX sh: <http://www.w3.org/ns/shacl#> <#S> sh:targetNode <{name}> ; sh:path <e:p> ; sh:maxCount 0 ."
        );
        let validate = place.command(&["validate", &path, "--shapes", &file(&place, "shapes.ttl", &shapes)]);
        assert_has(&printed(validate, 1), &["Results: 1."]);
        printed(place.command(&["ingest", &path]), 2);
    }
}

#[test]
fn a_report_follows_the_changes_and_outlasts_a_leader_a_purge_and_a_restore() {
    let mut cluster = Cluster::start(BINARY, 3);
    let shapes = file(&cluster, "shapes.ttl", SHAPES);
    assert_eq!(retried(|| cluster.get(0, "/validation")).status, 404);
    printed(cluster.command(&["admin", "shapes", &file(&cluster, "data.ttl", SOUND)]), 2);
    cluster.tessera(&["admin", "shapes", &shapes]);
    printed(cluster.command(&["validate"]), 0);
    publish(&cluster, "sound", SOUND);
    let total = |cluster: &Cluster, name| (0..3).map(|node| metric(cluster, node, name)).sum::<u64>();
    wait_until("the first version has been validated", || total(&cluster, "whole_validations_total") > 0);
    printed(cluster.command(&["validate"]), 0);

    publish(&cluster, "delivery?graph=e:lab", "<e:secret> a <e:Sample> . <e:ann> <e:consents> false .");
    wait_until("its changes have been validated", || total(&cluster, "validations_of_changes_total") > 0);
    let report = printed(cluster.command(&["validate"]), 1);
    let origin = r#"tessera:graph <e:lab> ; tessera:batch "delivery""#;
    assert_has(&report, &["Results: 2.", "sh:focusNode <e:secret>", origin, "No consent from <e:ann>"]);
    printed(cluster.command(&["validate", "--version", "1"]), 0);
    assert_has(&printed(cluster.command(&["validate", "--shapes", &shapes]), 1), &["Results: 2."]);

    let (leader, report) = (cluster.leader(), retried(|| cluster.get(0, "/validation")).text);
    cluster.kill(leader);
    cluster
        .running()
        .into_iter()
        .for_each(|node| assert_eq!(retried(|| cluster.get(node, "/validation")).text, report));
    cluster.start_all();
    cluster.wait_ready();

    cluster.tessera(&["update", "DELETE WHERE { GRAPH ?g { <e:secret> ?p ?o } }"]);
    cluster.tessera(&["admin", "purge"]);
    let mentions =
        retried(|| cluster.send(0, "POST", "/admin/mentions", "application/json", r#"["<e:Patient>"]"#));
    assert_has(&mentions.text, &["the shapes"]);
    let report = printed(cluster.command(&["validate"]), 1);
    assert!(report.contains("Results: 1.") && !report.contains("secret"), "{report}");

    let (backup, restored) =
        (cluster.directory().join("backup").display().to_string(), Cluster::start(BINARY, 1));
    cluster.tessera(&["backup", &backup]);
    restored.tessera(&["restore", &backup, "--last-seen", "10"]);
    assert_has(&printed(restored.command(&["validate"]), 1), &["Results: 1.", "No consent from <e:ann>"]);
    restored.tessera(&["admin", "shapes", "--clear"]);
    assert_eq!(restored.get(0, "/validation").status, 404);
}

#[test]
fn a_node_that_fails_while_it_validates_changes_no_report() {
    for fault in ["query-before-task=crash@2", "query-before-task=stop@2"] {
        let cluster = armed(["", "", fault]);
        publish(
            &cluster,
            "samples",
            &String::from_iter((0..3000).map(|it| format!("<e:s{it}> a <e:Sample> ."))),
        );
        assert_eq!(retried(|| cluster.send(0, "PUT", "/admin/shapes", "text/turtle", SHAPES)).status, 200);
        wait_until("the fault has struck", || {
            let report = retried(|| cluster.get(0, "/validation?infer=true")).text;
            assert_eq!(report.matches("sh:focusNode").count(), 3000, "{fault}: {report:.300}");
            assert_eq!(retried(|| cluster.get(1, "/validation")).text, report);
            cluster.log(2).contains("failpoint")
        });
    }
}

#[test]
fn a_draft_is_validated_by_its_changes_and_only_a_new_violation_holds_it_back() {
    let cluster = Cluster::start(BINARY, 1);
    let warning =
        "<e:W> sh:targetClass <e:Patient> ; sh:path <e:born> ; sh:minCount 1 ; sh:severity sh:Warning .";
    publish(&cluster, "old", &[SOUND, "<e:old> a <e:Sample> ."].concat());
    cluster.tessera(&["admin", "shapes", &file(&cluster, "shapes.ttl", &[SHAPES, warning].concat())]);
    // The two drafts may give the same new ids to their terms.
    for (draft, triples) in
        [("bad", "<e:new> a <e:Sample>"), ("fine", "<e:bob> a <e:Patient> . <e:old> a <e:Kept>")]
    {
        cluster.tessera(&[
            "update",
            "--draft",
            draft,
            "--id",
            draft,
            &format!("INSERT DATA {{ {triples} }}"),
        ]);
    }
    let report = |more: &[&str]| printed(cluster.command(&[&["validate"], more].concat()), 1);
    assert_has(
        &report(&["--draft", "bad"]),
        &["Results: 3. Violations among them: 2.", r#"tessera:batch "bad""#],
    );
    assert_has(&report(&["--draft", "fine"]), &["Results: 3. Violations among them: 1."]);
    assert_has(&report(&[]), &["Results: 2."]);
    assert_eq!(metric(&cluster, 0, "whole_validations_total"), 1);

    let refusal = retried(|| cluster.send(0, "POST", "/drafts/bad/publish", "", ""));
    assert_eq!(refusal.status, 409, "{refusal:?}");
    assert_has(&refusal.text, &["<e:new> fails sh:MinCountConstraintComponent", "batch bad"]);
    assert!(!refusal.text.contains("<e:old>"), "{refusal:?}");
    cluster.tessera(&["draft", "publish", "fine"]);
    assert_has(&report(&[]), &["Results: 3. Violations among them: 1."]);
}

#[test]
fn shapes_that_old_disks_lack_raise_the_alarm_and_come_back_from_a_salvage() {
    let mut cluster = Cluster::start(BINARY, 3);
    publish(&cluster, "sample", "<e:s> a <e:Sample> .");
    cluster.copy_disks(&[0, 1]);
    cluster.tessera(&["admin", "shapes", &file(&cluster, "shapes.ttl", SHAPES)]);
    assert_has(&retried(|| cluster.get(2, "/validation")).text, &["sh:conforms false"]);
    cluster.start_on_copied_disks(&[0, 1]);
    cluster.go_on_without(2);
    assert_eq!(retried(|| cluster.get(0, "/validation")).status, 404);

    cluster.start_node(2, &[]);
    wait_until("the alarm is raised", || cluster.get(0, "/validation").text.contains("a change of shapes"));
    let salvaged = cluster.directory().join("salvaged").display().to_string();
    cluster.tessera(&["salvage", "--accept-old-disks", cluster.data(2).to_str().unwrap(), "--to", &salvaged]);
    cluster.tessera(&["restore", &salvaged, "--last-seen", "10"]);
    assert_has(&printed(cluster.command(&["validate"]), 1), &["Results: 1."]);
}
