//! The corrections of blank nodes outlive purges, and releases that lack their structure.

use crate::Site;
use crate::repeats::REPLACE;

const ANN: &str = ":ann :weight [ :value 7 ; :unit :kg ; :by [ :name 'secret' ] ] .";
const BEN: &str = ":ben :weight [ :value 7 ; :unit :kg ] .";
const FIX: &str = "WITH :lab DELETE { ?it :value 7 } INSERT { ?it :value 70 } WHERE { :ann :weight ?it }";

impl Site {
    /// Sends a release, and says which weights there then are.
    fn weigh(&self, options: &str, structures: &[&str]) -> String {
        let file = self.file("lab.ttl", &format!(":lab a :Lab . {}", structures.join("\n")));
        self.ok(&format!("{REPLACE} {options}"), &file);
        self.ok(&format!("run {options}"), "");
        self.select(options, "[] :weight [ :value ?x ; :unit :kg ]")
    }
}

#[test]
fn a_corrected_structure_keeps_its_labels_through_purges_and_gaps_in_any_order() {
    for steps in
        ["purge", "gap", "purge gap", "gap purge", "gap back purge gap back purge", "purge gap purge"]
    {
        let site = Site::start(1);
        site.weigh("", &[ANN, BEN]);
        site.update("", FIX);
        site.update("", "DELETE WHERE { GRAPH :lab { ?it :name 'secret' } }");
        let before = site.lines("export");
        for step in steps.split(' ') {
            match step {
                "purge" => drop(site.ok("admin purge", "")),
                "gap" => assert_eq!(site.weigh("", &[BEN]), "7", "{steps}"),
                _ => assert_eq!(site.weigh("", &[BEN, ANN]), "7 70", "{steps}"),
            }
        }
        assert_eq!(site.weigh("", &[BEN, ANN]), "7 70", "{steps}");
        assert_eq!(site.lines("export"), before, "{steps}");
        // The same rows change nothing, and an equal structure is another one.
        let version = site.latest();
        assert_eq!((site.weigh("", &[ANN, BEN]), site.latest()), ("7 70".into(), version), "{steps}");
        assert_eq!(site.weigh("", &[ANN, ANN]), "7 70", "{steps}");
        site.ok("run --rebuild", "");
        assert_eq!(site.weigh("", &[ANN, BEN, ANN]), "7 7 70", "{steps}");
        site.ok("verify", "");
        site.ok(&format!("{REPLACE} --again"), &site.file("lab.ttl", ANN));
        assert_eq!(site.weigh("", &[ANN]), "7", "{steps}");
    }
}

#[test]
fn what_is_remembered_holds_in_a_draft_and_is_in_a_backup_and_a_salvage_but_shows_no_text() {
    let site = Site::sealing(3);
    let [ann, ben] = [":ann :weight _:Lindqvist . _:Lindqvist :value 7 ; :unit :kg ; :by :secret .", BEN];
    site.weigh("", &[ann, ben]);
    site.update("", "DELETE WHERE { GRAPH :lab { :ann :weight ?it . ?it ?p ?o } }");
    site.update("--draft fix", &FIX.replace(":ann", ":ben"));
    site.ok("admin purge", "");
    assert_eq!(site.weigh("--draft fix", &[ben, ann]), "70");
    site.ok("draft publish fix", "");
    assert_eq!(site.weigh("", &[ann, ":cy :weight [ :value 1 ; :unit :kg ] ."]), "1");
    site.ok("admin purge", "");
    for text in ["x:secret", "Lindqvist"] {
        assert_eq!(site.on_disk(text), Vec::<std::path::PathBuf>::new());
    }
    for (place, new) in site.restored_both_ways() {
        // The restore had this file, so a return to it needs an id.
        let file = new.file("lab.ttl", &format!(":lab a :Lab . {ben}\n{ann}"));
        new.ok(&format!("{REPLACE} --id back"), &file);
        new.ok("run", "");
        assert_eq!(new.select("", "[] :weight [ :value ?x ; :unit :kg ]"), "70", "{place}");
    }
}

#[test]
fn an_erasure_keeps_out_a_record_that_only_an_edit_has_linked_and_undoes_no_correction() {
    let site = Site::start(1);
    let release = [
        ":cy a :Donor . [ :value 9 ; :by [ :name 'secret' ] ] .",
        ANN,
        ":dee :weight [ :value 5 ; :unit :kg ; :seen :cy ] .",
    ];
    site.weigh("", &release);
    site.update("", FIX);
    site.update("", "WITH :lab DELETE { ?it :value 5 } INSERT { ?it :value 50 } WHERE { :dee :weight ?it }");
    site.update("", "INSERT { GRAPH :notes { ?it :of :cy } } WHERE { ?it :value 9 }");
    site.ok("admin owns", "^<x:of>");
    site.ok("erase --yes --grace 0s --unclear keep", "<x:cy>");
    assert_eq!(site.weigh("", &release), "50 70");
    assert_eq!(site.select("", "[] :value ?x"), "50 70");
    assert_eq!(site.select("", "[] :name ?x"), "\"secret\"");
    let again = format!("{REPLACE} --again");
    for before in ["CLEAR GRAPH :other", "DROP GRAPH :lab"] {
        site.update("", before);
        site.ok(&again, &site.file("lab.ttl", &release.join("\n")));
        site.ok("admin purge", "");
        assert_eq!(site.select("", "[] :value ?x"), "5 7", "{before}");
    }
}

#[test]
fn a_purged_correction_is_in_conflict_while_its_row_is_back_in_a_changed_structure() {
    let (site, changed) = (Site::start(1), ANN.replace("secret", "other"));
    let state = |options: &str| {
        let listed: serde_json::Value =
            site.ok(&format!("corrections --json {options}"), "").parse().unwrap();
        listed["state"].as_str().unwrap().to_owned()
    };
    site.weigh("", &[ANN, BEN]);
    site.update("", "DELETE { GRAPH :lab { ?it :value 7 } } WHERE { :ann :weight ?it }");
    for draft in ["early", "late"] {
        site.weigh(&format!("--draft {draft}"), &[&changed, BEN]);
        site.ok("admin purge", "");
        assert!(site.fails(&format!("draft publish {draft}"), "").contains("1 new conflict"), "{draft}");
        assert_eq!([state(""), state(&format!("--draft {draft}"))], ["applies", "conflict"]);
        site.ok(&format!("draft discard {draft}"), "");
    }
    for (structures, expected) in [
        (&[BEN][..], "agreed"),
        (&[&changed, BEN], "conflict"),
        (&[&changed], "conflict"),
        (&[BEN], "agreed"),
        // The source goes back on that.
        (&[ANN, BEN], "conflict"),
    ] {
        site.weigh("", structures);
        assert_eq!(state(""), expected, "{structures:?}");
    }
}

#[test]
fn a_row_that_was_deleted_and_added_again_leaves_its_structure_its_labels_after_a_purge() {
    let site = Site::start(1);
    site.weigh("", &[ANN, BEN]);
    site.update("", "DELETE { GRAPH :lab { ?it :value 7 } } WHERE { :ann :weight ?it }");
    site.update("", "INSERT { GRAPH :lab { ?it :value 7 } } WHERE { :ann :weight ?it }");
    site.ok("admin purge", "");
    let before = site.lines("export");
    for structures in [[BEN, ANN], [ANN, BEN]] {
        assert_eq!((site.weigh("", &structures), site.lines("export")), ("7 7".into(), before.clone()));
    }
    site.ok("verify", "");
}

#[test]
fn a_correction_holds_however_its_structure_has_left_the_head() {
    for way in ["a draft", "a draft and a purge", "a withdrawal"] {
        let site = Site::start(1);
        site.weigh("", &[BEN]);
        site.ok(
            &format!("{REPLACE} --id tuesday"),
            &site.file("lab.ttl", &format!(":lab a :Lab . {ANN} {BEN}")),
        );
        site.ok("run", "");
        if way == "a withdrawal" {
            site.update("", FIX);
            site.ok("withdraw tuesday", "");
        } else {
            site.weigh("--draft night", &[BEN]);
            site.update("", FIX);
            site.ok("draft publish night", "");
        }
        site.ok(if way.ends_with("purge") { "admin purge" } else { "run" }, "");
        assert_eq!(site.weigh("--draft next", &[ANN, BEN, ":cy a :Donor ."]), "7 70", "{way}");
        site.ok("draft publish next", "");
    }
}
