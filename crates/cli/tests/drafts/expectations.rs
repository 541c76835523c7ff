//! The limit of loss, and the metrics of an unattended job.

use tessera_testkit::cluster::wait_until;

use crate::Site;
use crate::repeats::REPLACE;

impl Site {
    /// The file of a hospital that has so many diagnoses and notes, beside far more readings.
    fn hospital(&self, diagnoses: usize, notes: usize) -> String {
        let rows = |count, kind| (0..count).map(move |it| format!(":{kind}{it} a :{kind} ; :of :ann . "));
        let notes = (0..notes).map(|it| format!(":ann :note {it} . "));
        self.file(
            "lab.ttl",
            &String::from_iter(rows(diagnoses, "Diagnosis").chain(rows(4000, "Reading")).chain(notes)),
        )
    }

    fn has_metric(&self, line: &str) -> bool {
        self.get(0, "/metrics").text.lines().any(|it| it == format!("tessera_{line}"))
    }
}

#[test]
fn a_release_that_lacks_most_of_one_class_is_refused_however_small_that_is_beside_the_rest() {
    let (old, site) = (Site::start(1), Site::start(1));
    old.ok("admin expect x:* --max-loss 90%", "");
    old.ok("admin expect x:lab --max-loss 5%", "");
    old.ok("backup", &old.path("backup"));
    site.ok("restore --last-seen 9", &old.path("backup"));
    site.ok(REPLACE, &site.hospital(100, 50));
    for (step, options) in [("status", ""), ("run", ""), ("run", "--again")] {
        site.ok(step, "");
        let refusal = site.fails(&format!("{REPLACE} {options}"), &site.hospital(12, 50));
        assert!(refusal.contains("88 of the 100 members of <x:Diagnosis>"), "{refusal}");
    }
    // Just the limit, and all of a predicate that has few triples.
    site.ok(REPLACE, &site.hospital(95, 0));
    site.ok(REPLACE, &site.hospital(200, 100));
    assert!(site.fails(REPLACE, &site.hospital(200, 94)).contains("6 of the 100 triples with <x:note>"));

    site.ok(&format!("{REPLACE} --draft night --id cut"), &site.hospital(24, 100));
    assert!(site.fails("draft publish night", "").contains("176 of the 200 members"));
    assert!(site.has_metric(r#"refused_draft{draft="night"} 1"#));
    site.ok("withdraw --draft night cut", "");
    assert!(!site.has_metric(r#"refused_draft{draft="night"} 1"#));
    site.ok(&format!("{REPLACE} --draft night --force"), &site.hospital(24, 100));
    site.ok("draft publish night", "");

    site.ok("admin expect x:lab --max-loss 0% --min-triples 100000", "");
    assert!(site.fails(REPLACE, &site.hospital(24, 99)).contains("1 of the 8148 triples"));
    site.ok("admin expect x:lab --remove", "");
    site.ok(REPLACE, &site.hospital(24, 99));
    assert!(site.fails("admin expect x:lab --max-loss 0.05", "").contains("5%"));
}

#[test]
fn neither_repeats_nor_rows_that_change_nothing_count() {
    let site = Site::start(1);
    let rows = |name: &str, ranges: &[(&str, std::ops::Range<usize>)]| {
        let rows = ranges.iter().flat_map(|(action, range)| range.clone().map(move |it| (action, it)));
        let rows = rows.map(|(action, it)| format!("{action}<x:s{it}> <x:tissue> \"liver\" .\n"));
        std::fs::write(site.path(name), String::from_iter(rows)).unwrap();
        site.path(name)
    };
    site.ok("admin expect x:lab --max-loss 5%", "");
    site.ok(REPLACE, &rows("whole.nt", &[("", 0..200), ("", 100..200)]));
    let (twice, patch) =
        (rows("twice.nt", &[("", 0..100), ("", 0..100), ("", 0..100)]), "ingest --source x:lab");
    let hiding = rows("hiding.rdfp", &[("A ", 0..100), ("D ", 100..200)]);
    for step in ["status", "run"] {
        site.ok(step, "");
        for (command, file) in [(REPLACE, &twice), (&format!("{REPLACE} --again"), &twice), (patch, &hiding)]
        {
            assert!(site.fails(command, file).contains("100 of the 200 triples"), "{command}");
            site.ok(&format!("{command} --draft night"), file);
            assert!(site.fails("draft publish night", "").contains("100 of the 200 triples"), "{command}");
            site.ok("draft discard night", "");
        }
    }
    site.update("", r#"DELETE DATA { GRAPH :lab { :s0 :tissue "liver" } } ; INSERT DATA { GRAPH :lab { :s200 :tissue "liver" } }"#);
    site.ok("run", "");
    // Each patch finds the one before it unpublished.
    for (added, deleted, said) in
        [(0..203, 300..900, "203 triples"), (1..205, 0..1, "204 triples"), (1..2, 0..1, "204 triples")]
    {
        let output = site.ok(patch, &rows("night.rdfp", &[("A ", added), ("D ", deleted)]));
        assert!(output.contains(said), "{output}");
    }
    assert!(site.ok("sources", "").contains("+0 -0"));
    site.ok(&format!("{REPLACE} --again"), &rows("last.nt", &[("", 0..200)]));
}

#[test]
fn the_metrics_tell_of_an_overdue_source_and_of_a_conflict() {
    let site = Site::start(1);
    site.ok("admin expect x:lab x:never --every 1h", "");
    site.ok(REPLACE, &site.file("lab.ttl", ":ann :age 7 ."));
    site.update("", "DELETE DATA { GRAPH :lab { :ann :age 7 } }");
    for line in
        [r#"source_overdue{source="x:lab"} 0"#, r#"source_overdue{source="x:never"} 1"#, "conflicts 0"]
    {
        assert!(site.has_metric(line), "{line}");
    }
    site.ok(REPLACE, &site.file("lab.ttl", ":ann :age 71 ."));
    site.ok("run", "");
    site.ok("admin expect x:lab --every 1s", "");
    wait_until("both show", || {
        site.has_metric(r#"source_overdue{source="x:lab"} 1"#) && site.has_metric("conflicts 1")
    });
    assert!(site.ok("sources", "").contains("OVERDUE"));
}
