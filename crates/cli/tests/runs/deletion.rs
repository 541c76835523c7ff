//! Runs that take triples away.

use std::fs;

use tessera_generate::Part;

use crate::failures::{
    FAILPOINTS, assert_an_attempt_ended_by, assert_few_rounds_redone, await_failpoint, restart_a_member,
};
use crate::graphs::PATCH;
use crate::{Site, sorted_lines};

const TYPE: &str = "<http://www.w3.org/1999/02/22-rdf-syntax-ns#type>";
const SUBCLASS_OF: &str = "<http://www.w3.org/2000/01/rdf-schema#subClassOf>";

impl Site {
    /// Saves a patch that takes the `deleted` lines from `input`. Returns the closure of the rest.
    fn delete(&self, input: &str, deleted: impl Fn(usize, &str) -> bool) -> Vec<String> {
        let (gone, left): (Vec<_>, Vec<_>) =
            input.lines().enumerate().partition(|&(n, line)| deleted(n, line));
        let patch = String::from_iter(gone.iter().map(|(_, line)| format!("D {line}\n")));
        assert_eq!(self.put("patch", PATCH, &patch).status, 201);
        let file = self.copy_of("left");
        fs::write(&file, String::from_iter(left.iter().map(|(_, line)| format!("{line}\n")))).unwrap();
        sorted_lines(&self.tessera(&["reference", "--canonical", file.to_str().unwrap()]))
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
    assert!(report.rebuild && site.export(2) == expected, "{report:?}");
    assert_an_attempt_ended_by(&report, "a rebuild is cheaper");
}
