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
        (":ann :has :gout, :asthma .", "age applies, flu conflict"),
    ] {
        site.hand_in("", head);
        assert_eq!(site.states(""), states, "{head}");
    }
    site.ok("run --rebuild", "");
    assert_eq!(site.states("--state conflict"), "flu conflict");
    assert_eq!(site.json("GET", "/corrections?limit=1")["next"], "age");
    assert_eq!(
        site.json("GET", "/corrections?after=age")["corrections"][0]["rows"][0]["rival"][2],
        "<x:asthma>"
    );
    assert_eq!(site.json("GET", "/sources?corrections=true")[0]["corrections"]["conflict"], 1);
    site.update("--id asthma", "DELETE DATA { GRAPH :lab { :ann :has :asthma, :flu } }");
    assert_eq!(site.states(""), "age applies, asthma applies");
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
fn a_reason_comes_through_a_backup_and_goes_with_a_purge_which_makes_its_correction_final() {
    let (old, site, reason) = (Site::start(1), Site::start(1), "Åse Lindqvist's letter: 100% sure");
    old.hand_in("", ":ann :age 7 .");
    old.tessera(&["update", "--id", "age", "--reason", reason, &format!("{}{FIX}", crate::PREFIXES)]);
    old.ok(
        "ingest --edit --graph x:lab --id more --reason Lindqvist",
        &old.file("more.ttl", ":ben :age 3 ."),
    );
    old.ok("update --draft fix --reason Lindqvist", "INSERT DATA { GRAPH <x:lab> { <x:cy> <x:age> 4 } }");
    assert!(
        old.fails(&format!("update --reason {}", "x".repeat(1001)), "INSERT DATA {}").contains("1000 bytes")
    );
    let place = old.path("backup");
    old.ok("backup", &place);
    site.ok("restore --last-seen 9", &place);
    site.ok("run", "");
    assert_eq!(
        Vec::from_iter(site.corrections("").iter().map(|it| it["reason"].clone())),
        [reason, "Lindqvist"]
    );

    site.ok("admin purge", "");
    assert_eq!(crate::keeping::files_with(&site.data(0), "Lindqvist"), [] as [std::path::PathBuf; 0]);
    assert_eq!(site.corrections("")[0]["purged_masks"], 1);
    site.hand_in("", ":ann :age 71 .");
    assert_eq!(site.states(""), "age conflict, more applies");
    assert!(site.fails("corrections retire age", "").contains("final"));
}
