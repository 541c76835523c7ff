//! Corrections, their reasons and their states.

use serde_json::Value;
use tessera_testkit::cluster::wait_until;

use crate::Site;
use crate::repeats::REPLACE;

const FIX: &str = "DELETE DATA { GRAPH :lab { :ann :age 7 } }; INSERT DATA { GRAPH :lab { :ann :age 70 } }";

impl Site {
    fn hand_in(&self, options: &str, turtle: &str) {
        self.ok(&format!("{REPLACE} {options}"), &self.file("lab.ttl", &format!(":lab a :Lab . {turtle}")));
        self.ok(&format!("run {options}"), "");
    }

    fn full_report(&self, options: &str) -> String {
        let report = || self.ok(&format!("report {options}"), "");
        wait_until("the report is whole", || !report().contains("not been worked out yet"));
        report()
    }

    fn corrections(&self, options: &str) -> Vec<Value> {
        self.ok(&format!("corrections --json {options}"), "").lines().map(|it| it.parse().unwrap()).collect()
    }

    fn states(&self, options: &str) -> String {
        let state =
            |it: &Value| format!("{} {}", it["batch"].as_str().unwrap(), it["state"].as_str().unwrap());
        Vec::from_iter(self.corrections(options).iter().map(state)).join(", ")
    }
}

#[test]
fn a_corrections_state_follows_the_head() {
    let site = Site::sealing(3);
    site.hand_in("", ":ann :age 7 ; :has :flu, :gout .");
    site.update("--id age", FIX);
    site.update("--id flu", "DELETE DATA { :ann :has :flu }");
    site.update("--id note", "INSERT DATA { GRAPH :notes { :ann :age 1 } }");
    for (head, states) in [
        (":ann :age 7 ; :has :flu, :gout, :cold .", "age applies, flu applies"),
        (":ann :age 71 ; :has :flu, :gout .", "age conflict, flu applies"),
        // An older value is one of several.
        (":ann :age 70 ; :has :gout .", "age agreed, flu agreed"),
        // The source had agreed with the new age.
        (":ann :has :gout, :asthma .", "age conflict, flu conflict"),
    ] {
        site.hand_in("", head);
        assert_eq!(site.states(""), states, "{head}");
    }
    site.ok("run --rebuild", "");
    site.update("--id again", "INSERT DATA { GRAPH :lab { :ann :age 70 } }");
    assert_eq!(site.states("--state conflict"), "flu conflict");
    assert_eq!(site.json("GET", "/corrections?limit=1")["next"], "age");
    assert_eq!(
        site.json("GET", "/corrections?after=age")["corrections"][0]["rows"][0]["rival"][2],
        "<x:asthma>"
    );
    assert_eq!(site.json("GET", "/sources?corrections=true")[0]["corrections"]["conflict"], 1);
    site.update("--id asthma", "DELETE DATA { GRAPH :lab { :ann :has :asthma, :flu } }");
    assert_eq!(site.states(""), "age agreed, again applies, asthma applies");
    assert!(site.fails("corrections retire note", "").contains("no correction"));
    site.ok(&format!("{REPLACE} --again"), &site.file("lab.ttl", ":ann :age 7 ."));
    site.ok("run", "");
    assert_eq!(site.states(""), "");
}

#[test]
fn a_new_conflict_is_reported_and_stops_a_draft_until_it_is_settled() {
    let settlements = [
        ("corrections retire age", "", "71"),
        ("update", "DELETE DATA { GRAPH <x:lab> { <x:ann> <x:age> 71 } }", "70"),
    ];
    for (command, last, age) in settlements {
        let site = Site::start(1);
        site.hand_in("", ":ann :age 7 .");
        site.update("--id age", FIX);
        site.hand_in("--draft night", ":ann :age 71 .");
        assert!(site.full_report("--draft night").contains("1 new CONFLICTS"));
        assert_eq!([site.states(""), site.states("--draft night")], ["age applies", "age conflict"]);
        assert!(site.fails("draft publish night", "").contains("Correction age deletes <x:ann> <x:age>"));
        site.ok(&format!("{command} --draft night"), last);
        site.ok("draft publish night", "");
        assert_eq!(site.select("", ":ann :age ?x"), age);
    }

    // The curator's draft comes second, and a conflict that is live already stops nothing.
    let site = Site::start(1);
    site.hand_in("", ":ann :age 7 .");
    site.update("--id age --draft fix", FIX);
    site.hand_in("", ":ann :age 71 .");
    assert!(site.fails("draft publish fix", "").contains("1 new conflict"));
    site.ok("draft publish fix --force", "");
    assert!(site.full_report("").contains("1 new CONFLICTS"));
    site.hand_in("--draft night", ":ann :age 71 . :ben :age 3 .");
    site.ok("draft publish night", "");
    assert_eq!(site.states(""), "age conflict");
}

#[test]
fn a_masked_row_that_is_back_in_a_changed_structure_is_a_conflict() {
    let site = Site::start(1);
    site.hand_in("", ":ann :gave [ :ml 5 ; :at :oslo ] . :ben :gave [ :ml 5 ] .");
    site.update("--id ml", "DELETE { GRAPH :lab { ?it :ml 5 } } WHERE { :ann :gave ?it }");
    site.hand_in("", ":ann :gave [ :ml 5 ; :at :bergen ] . :ben :gave [ :ml 5 ] .");
    let is_back = !site.select("", ":ann :gave [ :ml ?x ]").is_empty();
    assert_eq!(site.states(""), if is_back { "ml conflict" } else { "ml applies" });
    site.hand_in("", ":ben :gave [ :ml 5 ] .");
    assert_eq!(site.states(""), "ml agreed");
    site.hand_in("", ":ann :gave [ :ml 5 ; :at :bodo ] . :ben :gave [ :ml 5 ] .");
    assert_eq!(site.states(""), "ml conflict");
}

#[test]
fn a_reason_outlives_backups_and_purges_until_an_erasure() {
    let (old, site, reason) = (Site::start(1), Site::start(1), "Form 12: 100% sure, Åse");
    old.hand_in("", ":ann :age 7 . :ben :name 'Lindqvist' . :cy :age 3 ; :knows :ben .");
    old.tessera(&["update", "--id", "age", "--reason", reason, &format!("{}{FIX}", crate::PREFIXES)]);
    old.ok(
        "ingest --edit --graph x:lab --id named --reason LINDQVIST's",
        &old.file("more.ttl", ":cy :age 4 ."),
    );
    old.update("--id about --reason Secretive", "INSERT DATA { GRAPH :lab { :ben :age 4 . :dee :age 4 } }");
    old.update("--draft fix --id kept --reason Typo", "INSERT DATA { GRAPH :lab { :eve :age 4 } }");
    old.update("--draft fix --id iri --reason see(x:ben)", "INSERT DATA { GRAPH :lab { :flo :age 4 } }");
    assert!(
        old.fails(&format!("update --reason {}", "x".repeat(1001)), "INSERT DATA {}").contains("1000 bytes")
    );
    let place = old.path("backup");
    old.ok("backup", &place);
    site.ok("restore --last-seen 9", &place);
    site.ok("run", "");
    let reasons = || {
        let all = site.corrections("--draft fix");
        Vec::from_iter(all.iter().map(|it| it["reason"].as_str().unwrap_or("-").to_owned()))
    };
    site.ok("admin purge", "");
    assert_eq!(reasons(), [reason, "LINDQVIST's", "Secretive", "Typo", "see(x:ben)"]);
    site.ok("erase --yes --grace 0s --unclear keep", "<x:ben>");
    assert_eq!(reasons(), ["-"; 5]);
    for text in ["LINDQVIST", "Secretive", "x:ben"] {
        assert_eq!(site.on_disk(text), [] as [std::path::PathBuf; 0]);
    }
}

#[test]
fn an_erasure_takes_the_earlier_reasons_even_if_it_finds_no_row() {
    let site = Site::start(1);
    site.hand_in("", ":ann :age 7 . :ben :name 'Lindqvist' ; :has :flu .");
    site.update("--id own --reason Negative", "DELETE DATA { GRAPH :lab { :ben :has :flu } }");
    site.update("--id other --reason Lindqvist", FIX);
    site.ok("admin purge", "");
    site.hand_in("", ":ann :age 7 .");
    site.ok("erase --yes --grace 0s --unclear keep", "<x:ben>");
    for text in ["Negative", "Lindqvist"] {
        assert_eq!(site.on_disk(text), [] as [std::path::PathBuf; 0]);
    }
    site.update("--id later --reason Typo", "INSERT DATA { GRAPH :lab { :cy :age 4 } }");
    site.ok("admin purge", "");
    let all = site.corrections("");
    assert_eq!(Vec::from_iter(all.iter().filter_map(|it| it["reason"].as_str())), ["Typo"]);
}

#[test]
fn an_unchanged_file_brings_back_what_a_retired_purged_correction_had_deleted() {
    let (site, rows) = (Site::sealing(1), ":ann :age 7 . :ben :age 1 . :cy :age 2 .");
    site.hand_in("", rows);
    site.update("--id age", FIX);
    site.update("--id ben", "DELETE DATA { GRAPH :lab { :ben :age 1 } }");
    site.update("--id cy", "DELETE DATA { GRAPH :lab { :cy :age 2 } }");
    site.ok("admin purge", "");
    site.ok("corrections retire age", "");
    site.ok("admin purge", "");
    site.hand_in("", rows);
    assert_eq!(site.select("", "[] :age ?x"), "7");
    // This head has lost its rows as it came in.
    site.ok("corrections retire ben --draft night", "");
    site.hand_in("--draft night", rows);
    site.ok("draft publish night", "");
    assert_eq!(site.select("", "[] :age ?x"), "1 7");
}

#[test]
fn a_purged_correction_is_retired_under_the_usual_guards_and_stays_so() {
    let site = Site::sealing(3);
    site.hand_in("", ":ann :age 7 . :ben :age 1 . :cy :age 2 .");
    site.update("--id age", FIX);
    site.update("--id ben", "DELETE DATA { GRAPH :lab { :ben :age 1 } }");
    site.update("--id cy", "DELETE DATA { GRAPH :lab { :cy :age 2 } }");
    site.update("--id back", "INSERT DATA { GRAPH :lab { :cy :age 2 } }");
    site.ok("admin purge", "");
    assert_eq!(site.corrections("")[0]["purged_masks"], 1);
    assert!(site.fails("withdraw age", "").contains("purge"));
    assert!(site.fails("corrections retire back --draft night", "").contains("rebuild"));
    site.ok("corrections retire back", "");
    site.ok("admin protect x:lab", "");
    assert!(site.fails("corrections retire ben", "").contains("protected"));
    site.ok("corrections retire age ben --draft night", "");
    site.hand_in("--draft night", ":ann :age 71 . :ben :age 1 . :cy :age 2 .");
    site.ok("draft publish night", "");
    assert_eq!([site.states(""), site.select("", "[] :age ?x")], ["", "1 2 71"]);
    site.ok("verify", "");
    for (place, new) in site.restored_both_ways() {
        assert_eq!(new.select("", "[] :age ?x"), "1 2 71", "{place}");
    }
}

#[test]
fn a_purge_keeps_the_states_that_rest_on_what_it_erases() {
    let site = Site::start(1);
    site.hand_in("", ":ann :age 7 . :ben :age 1 . :cy :age 2 .");
    site.update("--id age --draft fix", FIX);
    site.update("--id ben", "DELETE DATA { GRAPH :lab { :ben :age 1 } }");
    site.update("--id cy", "DELETE DATA { GRAPH :lab { :cy :age 2 } }");
    site.hand_in("", ":ann :age 71 . :ben :age 1 . :cy :age 2 .");
    site.ok("draft publish fix --force", "");
    site.hand_in("--draft night", ":ann :age 71 . :ben :age 11 . :cy :age 2 .");
    for command in ["admin purge", "run --rebuild"] {
        site.ok(command, "");
        assert_eq!(site.states(""), "ben applies, cy applies, age conflict");
        assert_eq!(site.states("--draft night"), "ben conflict, cy applies, age conflict");
    }
    assert!(site.fails("draft publish night", "").contains("Correction ben deletes <x:ben> <x:age>"));
    site.ok("draft discard night", "");
    // The stored head lacks that row, but the source still sends it.
    site.update("--id back", "INSERT DATA { GRAPH :lab { :cy :age 2 } }");
    assert_eq!(site.states(""), "ben applies, age conflict, back agreed");
}

#[test]
fn only_a_corrections_own_place_counts_however_many_rows_are_like_it() {
    let site = Site::start(1);
    let axiom = |class: usize, filler: &str| {
        format!(":c{class} rdfs:subClassOf [ a owl:Restriction ; :some {filler} ] .")
    };
    let others = String::from_iter((2..1100).map(|it| axiom(it, ":leg") + &format!(":all :has {it} .")));
    let record = |id: &str, value: u8| format!("[ a :Sample ; :id '{id}' ; :ml {value} ] .");
    let rest = format!("{others} {} {}", record("s2", 5), axiom(1, ":toe"));
    site.hand_in("", &format!("{rest} {} {} :all :has 0 .", axiom(0, ":leg"), record("s1", 5)));
    site.update("--id axiom", "DELETE WHERE { GRAPH :lab { :c0 rdfs:subClassOf ?it . ?it ?p ?o } }");
    site.update("--id ml", "WITH :lab DELETE { ?it :ml 5 } WHERE { ?it :id 's1' }");
    site.update("--id member", "DELETE DATA { GRAPH :lab { :all :has 0 } }");
    for (head, states) in [
        (format!("{} {}", axiom(1100, ":leg"), record("s3", 5)), "axiom agreed, ml agreed, member agreed"),
        (
            format!("{} {} :all :has 9999 .", axiom(0, ":arm"), record("s1", 6)),
            "axiom conflict, ml conflict, member conflict",
        ),
    ] {
        site.hand_in("", &format!("{rest} {head}"));
        assert_eq!(site.states(""), states);
    }
}

#[test]
fn a_draft_with_a_large_correction_is_stopped_by_its_last_row() {
    let (site, count) = (Site::start(1), 100_001);
    let rows = |last: u8| {
        String::from_iter(
            (1..=count).map(|it| format!("<x:{it}> <x:is> \"{}\" .\n", if it < count { 1 } else { last })),
        )
    };
    site.hand_in("", &rows(1));
    let patch = site.path("all.rdfp");
    std::fs::write(&patch, String::from_iter(rows(1).lines().map(|it| format!("D {it}\n")))).unwrap();
    site.ok("ingest --draft fix --graph x:lab", &patch);
    site.hand_in("", &rows(2));
    assert!(site.fails("draft publish fix", "").contains("1 new conflict"));
}

#[test]
fn a_plain_file_is_a_correction_once_a_source_of_quads_has_gained_its_graph() {
    let site = Site::start(1);
    let release = |more: &str| {
        site.ok(
            "ingest --replace --source registry",
            &site.file("all.trig", &format!(":donors {{ :ann :age 7 }} {more}")),
        );
        site.ok("run", "");
    };
    release("");
    site.ok("ingest --id old --graph x:trials", &site.file("old.ttl", ":t1 :phase 1 ."));
    release(":trials { :t1 :phase 2 }");
    assert_eq!(site.states(""), "old applies");
    site.ok("corrections retire old", "");
    site.ok("run", "");
    assert_eq!(site.select("", ":t1 :phase ?x"), "2");
}
