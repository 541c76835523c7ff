//! An erasure carries one set of names and records through the latest version, the drafts, the tags and the kept versions.

use tessera_testkit::cluster::{Cluster, retried};

use super::erase::{assert_ends, save};
use super::erase_releases::{asserted, release};
use super::{TESSERA, sorted_lines};

const OWL: &str = "PREFIX owl: <http://www.w3.org/2002/07/owl#> :number a owl:InverseFunctionalProperty .";
const BEN: [&str; 3] = ["--grace", "0s", "<x:ben>"];

fn night(cluster: &Cluster, id: &str, text: &str) -> String {
    release(cluster, &format!("{id}?graph=x:ward"), &format!("{OWL} {text} :night :is '{id}' ."));
    asserted(cluster, &[]).concat()
}

fn answer(cluster: &Cluster, choice: &str) {
    assert_ends(cluster, &[&BEN[..], &["--unclear", choice]].concat(), 0, "erased:");
}

#[test]
fn a_key_finds_the_person_under_a_name_that_only_a_tag_has() {
    let cluster = Cluster::start(TESSERA, 1);
    night(&cluster, "1", ":old :number 7 ; :says 'canary' .");
    cluster.tessera(&["tag", "paper"]);
    night(&cluster, "2", ":ben :number 7 .");
    assert_ends(&cluster, &BEN, 2, "links these terms with <x:old>");
    answer(&cluster, "erase");
    assert!(!cluster.tessera(&["export", "--version", "paper"]).contains("canary"));
}

#[test]
fn a_wrong_key_in_a_tag_blocks_nobody_who_is_away() {
    let (cluster, cem) = (Cluster::start(TESSERA, 1), ":cem :number 8 ; :says 'kept' .");
    night(&cluster, "1", &format!(":ben :number 8 . {cem}"));
    cluster.tessera(&["tag", "paper"]);
    night(&cluster, "2", ":ben :number 7 .");
    answer(&cluster, "keep");
    assert!(cluster.tessera(&["export", "--version", "paper"]).contains("kept"));
    assert!(night(&cluster, "3", cem).contains("kept"));
}

#[test]
fn an_old_alias_is_unclear_although_both_people_are_gone() {
    let (cluster, cem) = (Cluster::start(TESSERA, 1), ":cem :says 'kept' .");
    for (tag, link) in [("merged", "; owl:sameAs :cem"), ("study", "")] {
        night(&cluster, tag, &format!(":ben :says 'canary' {link} . {cem}"));
        cluster.tessera(&["tag", tag]);
    }
    night(&cluster, "3", "");
    assert_ends(&cluster, &BEN, 2, "links these terms with <x:cem>");
    answer(&cluster, "keep");
    let study = cluster.tessera(&["export", "--version", "study"]);
    assert!(study.contains("kept") && !study.contains("canary"), "{study}");
    assert!(night(&cluster, "4", cem).contains("kept"));
}

#[test]
fn a_visit_that_is_kept_for_somebody_else_in_one_tag_is_not_blocked_by_another() {
    let cluster = Cluster::start(TESSERA, 1);
    cluster.tessera(&["admin", "owns", "^<x:patient>"]);
    for (tag, patient) in [("january", ":ben"), ("february", ":ann")] {
        night(&cluster, tag, &format!(":ben :age 1 . :visit :patient {patient} ; :ward 3 ."));
        cluster.tessera(&["tag", tag]);
    }
    night(&cluster, "3", ":ben :age 1 .");
    assert_ends(&cluster, &[&BEN[..], &["--unclear", "keep"]].concat(), 0, "");
    assert!(!cluster.tessera(&["export", "--version", "january"]).contains("<x:ben>"));
    assert!(night(&cluster, "4", ":visit :says 'kept' .").contains("kept"));
}

#[test]
fn a_link_that_a_curator_has_deleted_leads_nowhere_unless_the_whole_person_is_gone() {
    let cluster = Cluster::start(TESSERA, 1);
    cluster.tessera(&["admin", "owns", "^<x:patient>"]);
    let delete = |pattern: &str| {
        cluster.tessera(&["update", &format!("DELETE WHERE {{ GRAPH <x:ward> {{ {pattern} }} }}")])
    };
    night(
        &cluster,
        "1",
        ":ben :age 1 ; owl:sameAs :cem . :cem :says 'kept' . :test :patient :ann ; :says 'canary' .",
    );
    delete("<x:ben> ?p <x:cem> . ?test <x:patient> <x:ann>");
    assert_ends(&cluster, &["<x:ann>"], 2, "\"canary\"");
    answer(&cluster, "erase");
    assert!(asserted(&cluster, &[]).concat().contains("kept"));
}

#[test]
fn a_shared_record_that_the_operator_has_had_erased_stays_out_unattended() {
    let cluster = Cluster::start(TESSERA, 1);
    cluster.tessera(&["admin", "owns", "<x:address>"]);
    let text = ":ben :address :home . :ann :address :home . :home :says 'canary' .";
    night(&cluster, "1", text);
    assert_ends(&cluster, &BEN, 2, "\"canary\"");
    assert_ends(&cluster, &[&BEN[..], &["--unclear", "erase"]].concat(), 0, "purged:");
    assert!(!night(&cluster, "2", text).contains("canary"));
}

#[test]
fn a_node_that_others_only_link_to_is_unclear() {
    let cluster = Cluster::start(TESSERA, 1);
    night(&cluster, "1", ":ben :gave :tube . :result :of :tube .");
    assert_ends(&cluster, &BEN, 2, "<x:tube>\n");
}

#[test]
fn a_tag_with_an_upper_layer_that_lacks_the_person_is_kept_and_is_found_by_its_date() {
    let cluster = Cluster::start(TESSERA, 1);
    let rules = cluster.directory().join("consent.srl");
    std::fs::write(
        &rules,
        "PREFIX : <x:> RULE :consent { ?p a :Usable } WHERE { ?p :age ?a NOT { ?p :left ?w } }",
    )
    .unwrap();
    cluster.tessera(&["admin", "rules", "owl-horst", rules.to_str().unwrap()]);
    cluster.tessera(&["dataset", "create", "all", "--graphs", "x:ward"]);
    night(&cluster, "1", ":ann :age 1 .");
    cluster.tessera(&["tag", "paper"]);
    let date = cluster.get(0, "/versions/paper").json()["published_at"].as_str().unwrap().to_owned();
    let before = cluster.tessera(&["export", "--canonical"]);
    night(&cluster, "2", ":ann :age 1 . :ben :age 2 .");
    assert_ends(&cluster, &BEN, 0, "erased:");
    assert!(before.contains("Usable") && !cluster.tessera(&["tag"]).contains("redacted"));
    for version in [["--version", "paper"], ["--at", &date]] {
        let after = cluster.tessera(&[&["export", "--canonical"], &version[..]].concat());
        assert_eq!(sorted_lines(&after), sorted_lines(&before));
    }
    let said = cluster.command(&["export", "--dataset", "all", "--version", "paper"]).output().unwrap();
    assert!(String::from_utf8_lossy(&said.stderr).contains("not kept"), "{said:?}");
}

#[test]
fn an_erasure_without_a_purge_bars_the_tags_of_old_versions_and_reaches_an_overtaken_draft() {
    let cluster = Cluster::start(TESSERA, 1);
    save(&cluster, "ann", "<x:ann> <x:says> 'canary' .");
    night(&cluster, "1", ":ben :age 1 .");
    night(&cluster, "2", "");
    assert_ends(&cluster, &["--no-purge", "<x:ben>"], 0, "deleted");
    let late = cluster.command(&["tag", "late", "--version", "1"]).output().unwrap();
    assert!(String::from_utf8_lossy(&late.stderr).contains("has since been erased"), "{late:?}");

    release(&cluster, "refused?graph=x:ward&draft=night", ":cem :age 1 .");
    cluster.tessera(&["run", "--draft", "night"]);
    night(&cluster, "3", "");
    assert_ends(&cluster, &["--no-purge", "<x:ann>"], 0, "deleted");
    let found = retried(|| {
        cluster.send(0, "POST", "/admin/mentions?draft=night", "application/json", r#"["<x:ann>"]"#)
    });
    assert_eq!(found.json()["quads"], serde_json::json!([]));
}

#[test]
fn each_record_is_filed_under_its_own_person() {
    let cluster = Cluster::start(TESSERA, 1);
    night(&cluster, "1", ":ann :age 1 . :letter :about :ben ; owl:sameAs :scan . :scan :says 'canary' .");
    assert_ends(&cluster, &["--grace", "0s", "--unclear", "erase", "<x:ann>", "<x:ben>"], 0, "erased:");
    cluster.tessera(&["admin", "block", "--undo", "<x:ann>"]);
    assert!(!night(&cluster, "2", ":scan :says 'canary' .").contains("canary"));
}

#[test]
fn erasures_side_by_side_all_reach_a_tag() {
    let mut cluster = Cluster::stopped(TESSERA, 1);
    cluster.start_node(0, &[("TESSERA_PURGE_GRACE", "0s")]);
    cluster.init();
    night(&cluster, "1", &String::from_iter((10..40).map(|it| format!(":p{it} :says 'canary' ."))));
    cluster.tessera(&["tag", "paper"]);
    let erase = |it| assert_ends(&cluster, &["--grace", "0s", &format!("<x:p{it}>")], 0, "erased:");
    std::thread::scope(|scope| {
        for first in [10, 20, 30] {
            scope.spawn(move || (first..first + 10).for_each(erase));
        }
    });
    assert!(!cluster.tessera(&["export", "--version", "paper"]).contains("canary"));
}
