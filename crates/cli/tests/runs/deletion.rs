//! Runs that take triples away.

use std::collections::HashSet;
use std::fs;

use tessera_generate::{Deletion, Graph, Hard, Part, Release};

use crate::failures::{
    FAILPOINTS, assert_an_attempt_ended_by, assert_few_rounds_redone, await_failpoint, restart_a_member,
};
use crate::graphs::PATCH;
use crate::{Site, TRIPLES, sorted_lines};

const TYPE: &str = "<http://www.w3.org/1999/02/22-rdf-syntax-ns#type>";
const SUBCLASS_OF: &str = "<http://www.w3.org/2000/01/rdf-schema#subClassOf>";

impl Site {
    /// Saves a patch that takes the `deleted` lines from `input`. Returns the closure of the rest.
    fn delete(&self, input: &str, deleted: impl Fn(usize, &str) -> bool) -> Vec<String> {
        let (gone, left): (Vec<_>, Vec<_>) =
            input.lines().enumerate().partition(|&(n, line)| deleted(n, line));
        let patch = String::from_iter(gone.iter().map(|(_, line)| format!("D {line}\n")));
        assert_eq!(self.put("patch", PATCH, &patch).status, 201);
        self.closure_of(left.into_iter().map(|(_, line)| line))
    }

    fn closure_of<'a>(&self, lines: impl Iterator<Item = &'a str>) -> Vec<String> {
        let file = self.copy_of("left");
        fs::write(&file, String::from_iter(lines.map(|line| format!("{line}\n")))).unwrap();
        sorted_lines(&self.tessera(&["reference", "--canonical", file.to_str().unwrap()]))
    }

    fn ingest_stdin(&self, options: &[&str], text: &str) {
        let file = self.copy_of("stdin");
        fs::write(&file, text).unwrap();
        let mut ingest = self.command(&[&["ingest", "-"], options].concat());
        let output = ingest.stdin(fs::File::open(file).unwrap()).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
}

#[test]
fn a_crash_in_the_middle_of_a_deletion_costs_few_rounds() {
    for returns in [false, true] {
        let (mut site, mut input) = (Site::start(3), Vec::new());
        site.graph.write(0, Part::WHOLE, &mut input).unwrap();
        site.save("base", &input);
        site.run(false);
        let is_deleted = |number, line: &str| number % 50 == 7 && !line.contains("_:");
        let expected = site.delete(str::from_utf8(&input).unwrap(), is_deleted);

        restart_a_member(&mut site, (FAILPOINTS, "round-5=crash"));
        let run = site.start_run(false);
        let crashed = await_failpoint(&site);
        site.wait_for_exit(crashed);
        if returns {
            site.start_all();
        }
        let report = site.await_publication(run);
        assert_few_rounds_redone(&report);
        assert!(site.export(2) == expected, "version 2 is not the closure of what is left");
        let resumed = report.attempts.last().unwrap().from_round as usize;
        assert!(!report.rebuild && resumed > 0 && report.rounds[resumed].retired > 0, "{report:?}");
        site.start_all();
        site.wait_ready();
        site.await_full_copies();
        site.tessera(&["verify"]);
    }
}

/// Each layer has a rule that spreads a class along a path, a step in each round. The change turns both round.
#[test]
fn a_change_of_rules_needs_no_rebuild_whichever_round_a_node_crashes_in() {
    let (mut site, mut ends) = (Site::start(3), ["?x", "?y"]);
    let path = (0..6).map(|it| format!("<e:{it}> <e:to> <e:{}> .\n", it + 1));
    let input = String::from_iter(path.chain([format!("<e:3> {TYPE} <e:On> .\n")]));
    let files = ["input.nt", "lower.n3", "upper.srl"].map(|it| site.copy_of("rules").with_file_name(it));
    let [data, lower, upper] = files.each_ref().map(|it| it.to_str().unwrap());
    fs::write(data, &input).unwrap();
    site.save("base", input.as_bytes());
    for (version, round) in (1..).zip([None, Some(2), Some(5), None]) {
        ends.reverse();
        let [from, to] = ends;
        fs::write(lower, format!("{{ {from} a <e:On> . ?x <e:to> ?y }} => {{ {to} a <e:On> }} .")).unwrap();
        let rules = format!(
            "RULE {{ {from} a <e:Last> }} WHERE {{ {from} a <e:On> NOT {{ ?x <e:to> ?y }} }}
             RULE {{ <e:all> <e:last> ?n }} WHERE {{ GROUP {{ ?x a <e:On> }} [ ?n := MAX(?x) ] }}"
        );
        fs::write(upper, rules).unwrap();
        site.tessera(&["admin", "rules", "owl-horst", lower, upper]);
        round
            .iter()
            .for_each(|it| _ = restart_a_member(&mut site, (FAILPOINTS, &format!("round-{it}=crash"))));
        let run = site.start_run(false);
        if round.is_some() {
            let crashed = await_failpoint(&site);
            site.wait_for_exit(crashed);
            site.start_all();
        }
        let report = site.await_publication(run);
        assert!(version == 1 || (!report.rebuild && report.rounds[0].retired > 0), "{report:?}");
        let sets = ["--rules", "owl-horst", "--rules", lower, "--rules", upper];
        let expected = site.tessera(&[&["reference", "--canonical", data], &sets[..]].concat());
        assert_eq!(site.export(version), sorted_lines(&expected), "version {version}");
        site.wait_ready();
    }
    site.await_full_copies();
    site.tessera(&["verify"]);
}

/// All 2,000 things lose 300 classes with one link.
#[test]
fn a_deletion_that_takes_most_of_the_closure_turns_to_a_rebuild() {
    let things = (0..2000).map(|thing| format!("<e:{thing}> {TYPE} <e:kind> .\n"));
    let classes = (0..300).map(|class| format!("<e:link> {SUBCLASS_OF} <c:{class}> .\n"));
    let input = String::from_iter(
        [format!("<e:kind> {SUBCLASS_OF} <e:link> .\n")].into_iter().chain(things).chain(classes),
    );
    let site = Site::start(1);
    site.save("base", input.as_bytes());
    site.run(false);
    let expected = site.delete(&input, |number, _| number == 0);
    let report = site.run(false);
    assert!(report.rebuild && !report.from_batches && site.export(2) == expected, "{report:?}");
    assert_an_attempt_ended_by(&report, "a rebuild is cheaper");
}

/// Every night adds and deletes at random. In turn it also makes one of the other deletions, replaces a source by its
/// next release, or withdraws the night before.
#[test]
fn thirty_nights_that_also_take_away_are_incremental_and_equal_the_reference() {
    use Deletion::{Link, Random, Schema, Sources, Triple};
    let mut graph = Graph::new(TRIPLES, 3).with_hard_night(4, Hard::Merge).with_hard_night(9, Hard::Ontology);
    for (night, other) in (1..=30).zip([Link, Schema, Triple, Link, Sources, Triple].into_iter().cycle()) {
        graph = graph.with_deletion(night, Random).with_deletion(night, other);
    }
    let site = Site::start(3);
    // Each night's additions and patch, unless they were withdrawn.
    let (mut nights, mut source) = (Vec::new(), String::new());
    for night in 0..=30 {
        let added = written(|out| graph.write(night, Part::WHOLE, out));
        let patch = written(|out| graph.write_deletions(night, Part::WHOLE, out));
        let withdraws = night % 7 == 6;
        if withdraws {
            nights.pop();
            for batch in ["night", "patch"] {
                site.ask("DELETE", &format!("/batches/{batch}-{}", night - 1), &[]);
            }
        }
        site.save(&format!("night-{night}"), added.as_bytes());
        site.ingest_stdin(&["--id", &format!("patch-{night}"), "--patch"], &patch);
        nights.push((added, patch));
        if night % 3 == 0 {
            let graph = graph.clone().with_release(Release { triples: 3_000, number: night / 3 });
            source = written(|out| graph.write_release(Part::WHOLE, out));
            site.ingest_stdin(
                &["--id", &format!("release-{night}"), "--graph", "urn:source", "--replace"],
                &source,
            );
        }

        let report = site.run(false);
        assert!(night == 0 || !report.rebuild, "night {night}: {:?}", report.attempts);
        let deleted: HashSet<_> =
            nights.iter().flat_map(|(_, patch)| patch.lines()).map(|row| &row[2..]).collect();
        let asserted = nights.iter().map(|(added, _)| added).chain([&source]).flat_map(|text| text.lines());
        let expected = site.closure_of(asserted.filter(|line| !deleted.contains(line)));
        assert!(
            site.export(report.version) == expected,
            "night {night} is not the closure of what is asserted"
        );
    }
    site.tessera(&["verify"]);
}

fn written(write: impl FnOnce(&mut Vec<u8>) -> std::io::Result<()>) -> String {
    let mut text = Vec::new();
    write(&mut text).unwrap();
    String::from_utf8(text).unwrap()
}
