//! A publication overwrites no change that its draft has not seen.

use tessera_testkit::cluster::wait_until;

use crate::Site;

impl Site {
    /// Each step is `[draft] VERB NAME`, for the graph `x:lab`. A release and a row each say that one name is here.
    /// A `late` update goes to the draft, and waits for no run.
    fn play(&self, steps: &str) {
        for (number, step) in steps.split(", ").enumerate() {
            let (to, step) = match step.split_once(' ') {
                Some(("draft", step)) => ("--draft review", step),
                Some(("late", step)) => ("--draft review --no-wait", step),
                _ => ("", step),
            };
            let (verb, name) = step.split_once(' ').unwrap_or((step, ""));
            let (options, row) = (format!("{to} --id {name}{number}"), format!(":{name} :is :here ."));
            match verb {
                "release" => {
                    self.ok(&format!("ingest --replace --graph x:lab {options}"), &self.file("lab.ttl", &row))
                }
                "note" => {
                    self.update(&options, &format!("INSERT DATA {{ GRAPH :notes {{ :{name} a :Note }} }}"))
                }
                "add" => self.update(&options, &format!("INSERT DATA {{ GRAPH :lab {{ {row} }} }}")),
                "delete" => self.update(&options, &format!("DELETE DATA {{ GRAPH :lab {{ {row} }} }}")),
                "delete-everywhere" => self.update(&options, &format!("DELETE DATA {{ {row} }}")),
                "drop" => self.update(&options, "DROP SILENT GRAPH :lab"),
                "withdraw" => self.ok(&format!("withdraw {to}"), name),
                "refused" => self.fails("draft publish review", ""),
                _ => self.ok(&format!("{step} {to}"), ""),
            };
        }
    }
}

#[test]
fn a_release_is_not_published_over_one_that_its_draft_has_not_seen() {
    for (steps, is_published, left) in [
        ("release mon, run, draft release tue, release wed", false, "wed"),
        ("draft release tue, release wed, run, admin purge", false, "wed"),
        ("release mon, run, draft note a, release tue, run, draft drop", false, "tue"),
        ("release mon, release tue, run, draft release wed, withdraw tue1", false, "mon"),
        ("release mon, run, draft release tue, drop", false, ""),
        ("release mon, run, draft drop, release tue", false, "tue"),
        ("release mon, release tue, run, draft withdraw tue1, release wed", false, "wed"),
        // What waited for a run has been seen, and so has the head that a release was compared with.
        ("release mon, run, draft note a, release tue, run, draft release wed", true, "wed"),
        ("release mon, draft note a, draft release tue", true, "tue"),
        ("release mon, release tue, run, withdraw tue1, draft release wed", true, "wed"),
        // The live head is as it was, or is the draft's.
        ("release mon, run, draft release tue, release wed, run, withdraw wed3", true, "tue"),
        // Two ids do not tell that their differences are the same.
        ("release mon, run, draft release tue, release tue", false, "tue"),
        ("release mon, run, draft drop, drop", true, ""),
        ("draft release mon, release tue, refused, draft withdraw mon0, draft release wed", true, "wed"),
    ] {
        let site = Site::start(1);
        site.play(steps);
        match is_published {
            true => _ = site.ok("draft publish review", ""),
            false => {
                let refusal = site.fails("draft publish review", "");
                assert!(refusal.contains("<x:lab>") || refusal.contains("wed"), "{steps}: {refusal}");
            }
        }
        assert_eq!(site.in_the_lab(), left, "{steps}");
    }
}

#[test]
fn an_edit_is_not_published_over_one_that_its_draft_has_not_seen() {
    for (steps, is_published, left) in [
        ("add ann, draft add ann, delete ann", false, ""),
        ("add ann, draft note a, delete ann, draft add ann", false, ""),
        ("add ann, draft add ann, withdraw ann0", false, ""),
        ("add ann, draft add ann, drop", false, ""),
        ("add ann, draft add ann, delete-everywhere ann", false, ""),
        ("release ann, run, draft delete ann, add ann", false, "ann"),
        ("draft delete ann, add ann", false, "ann"),
        ("add ann, draft drop, add ben", false, "ann ben"),
        ("draft release ann, add ben", false, "ben"),
        ("add ann, delete ann, draft drop, withdraw ann1", false, "ann"),
        // A purge erases the rows of either side.
        ("add ann, draft add ann, delete ann, admin purge, admin purge", false, ""),
        ("draft delete ann, admin purge, add ann", false, "ann"),
        ("release ben, run, draft delete ann, admin purge, release ann", false, "ann"),
        ("add ann, draft add ben, delete ann, admin purge", true, "ben"),
        ("draft delete ann, admin purge, add ben", true, "ben"),
        // The live edit is as it was, or is the draft's.
        ("add ann, draft delete ann, delete ann, add ann", true, ""),
        ("add ann, draft delete ann, delete ann", true, ""),
        ("add ann, add ben, draft drop, delete ann", true, ""),
        ("add ann, draft add ann, delete ann, refused, draft add ann", true, "ann"),
        // A night and the curators never meet.
        ("release ann, run, draft release ben, delete ben, add cy, admin purge", true, "cy"),
        ("release ann, run, draft delete ben, draft add cy, release ben", true, "cy"),
    ] {
        let site = Site::start(1);
        site.play(steps);
        match is_published {
            true => _ = site.ok("draft publish review", ""),
            false => assert!(site.fails("draft publish review", "").contains("has not seen"), "{steps}"),
        }
        assert_eq!(site.in_the_lab(), left, "{steps}");
    }
}

#[test]
fn an_edit_that_comes_while_a_purge_runs_is_compared_like_any_other() {
    for (late, is_published, left) in [
        ("late note b", true, "cy"),
        ("late add ben, late delete cy", true, "ben"),
        ("late delete ann", true, "cy"),
        ("late add ann", false, "cy"),
        ("late add ben, late add ann, late note b", false, "cy"),
    ] {
        let mut site = Site::start(1);
        site.play("note y, note z, add cy, add ann, draft note a, delete ann");
        site.restart(0, "purge-before-rewrite=sleep:600000");
        let purge = site.json("POST", "/admin/purge")["run"].clone();
        wait_until("the purge has compared the draft", || site.log(0).contains("failpoint purge-before"));
        site.play(late);
        site.restart(0, "");
        wait_until("the purge ends", || site.json("GET", &format!("/runs/{purge}"))["state"] == "published");
        match is_published {
            true => _ = site.ok("draft publish review", ""),
            false => assert!(site.fails("draft publish review", "").contains("batch ann"), "{late}"),
        }
        assert_eq!(site.in_the_lab(), left, "{late}");
    }
}

#[test]
fn a_draft_is_read_only_on_the_head_that_its_release_was_compared_with() {
    for (steps, shown) in [
        ("release mon, run, release tue, draft release wed", Some("wed")),
        ("release mon, run, draft note a, release tue, run, draft release wed", Some("wed")),
        ("release mon, release tue, run, withdraw tue1, draft release wed", Some("wed")),
        ("release mon, run, draft release tue, release wed, run", Some("tue")),
        ("release mon, run, draft release tue, release wed, run, draft run", Some("tue")),
        ("release mon, run, draft release tue, release wed, admin purge", None),
    ] {
        let site = Site::start(1);
        site.play(steps);
        match shown {
            Some(name) => {
                assert_eq!(site.select("--draft review", "?x :is :here"), name, "{steps}");
                site.ok("run --draft review", "");
                assert_eq!(site.select("--draft review", "?x :is :here"), name, "{steps}");
                let run = &site.json("GET", "/drafts/review")["run"];
                let changes =
                    &site.json("GET", &format!("/runs/{run}?wait_for=changes&wait_ms=60000"))["changes"];
                assert_eq!(changes["removed"], 1, "{steps}");
            }
            None => {
                for command in ["diff", "run", "report"] {
                    let problem = site.fails(&format!("{command} --draft review"), "");
                    assert!(problem.contains("has not seen"), "{steps}");
                }
            }
        }
    }
}
