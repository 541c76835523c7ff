//! Patches and supplements beside a file that is sent again.

use crate::Site;
use crate::repeats::REPLACE;

const ADD: &str = "ingest --graph x:lab";

impl Site {
    fn opt_out(&self, name: &str) -> String {
        let path = self.directory().join(format!("{name}.rdfp"));
        std::fs::write(&path, format!("D <x:{name}> <x:is> <x:here> .\n")).unwrap();
        path.display().to_string()
    }

    fn people(&self, file: &str, names: &str) -> String {
        self.file(file, &String::from_iter(names.split(' ').map(|it| format!(":{it} :is :here ."))))
    }
}

#[test]
fn a_replacement_undoes_no_patch_of_its_own_token() {
    for first in ["", "--draft first"] {
        let ((site, other), is_live) = (Site::with_a_job(), first.is_empty());
        let (file, patch) = (site.people("lab.ttl", "ann ben"), site.opt_out("ann"));
        site.ok(&format!("{REPLACE} {first}"), &file);
        site.ok(&format!("{ADD} {first}"), &patch);
        if !is_live {
            site.ok("draft publish first", "");
        }
        assert!(site.fails(REPLACE, &file).contains("a token of another name"));
        if is_live {
            site.ok(&format!("{REPLACE} --draft night"), &file);
            site.ok("draft publish night", "");
        } else {
            assert!(site.fails(&format!("{REPLACE} --draft night"), &file).contains("--again"));
        }
        assert_eq!(site.in_the_lab(), "ben");

        // With that advice the job goes on, and no quiet night brings her back between its steps.
        for (names, between) in [("ann ben", "ben"), ("ann cy", "ann cy"), ("ann cy", "cy")] {
            site.ok(&format!("{REPLACE} {other}"), &site.people("lab.ttl", names));
            assert_eq!(site.in_the_lab(), between);
            site.ok(ADD, &patch);
            assert_eq!(site.in_the_lab(), names.replace("ann ", ""));
        }
    }
}

#[test]
fn a_replacement_in_a_draft_undoes_no_file_that_was_added_live() {
    for site in [Site::with_a_job().0, Site::start(1)] {
        let file = site.people("lab.ttl", "ann");
        site.ok(REPLACE, &file);
        site.ok(ADD, &site.people("supplement.ttl", "ben"));
        assert!(site.fails(&format!("{REPLACE} --draft night"), &file).contains("may have been an edit"));
    }
}

#[test]
fn a_standing_patch_is_not_passed_over_once_a_delivery_has_undone_it() {
    let (site, curator) = Site::with_a_job();
    let (patching, patch) = (format!("{ADD} {curator}"), site.opt_out("ann"));
    site.ok(ADD, &site.people("1.ttl", "ann"));
    site.ok(&patching, &patch);
    site.ok(ADD, &site.people("2.ttl", "ben"));
    site.ok(&patching, &patch);
    let deliveries: [&dyn Fn() -> String; 3] = [
        &|| site.ok(ADD, &site.people("3.ttl", "ann ben")),
        &|| {
            site.update("", "DROP GRAPH :lab; INSERT DATA { GRAPH :lab { :ann :is :here . :ben :is :here } }")
        },
        &|| {
            site.update("", "INSERT DATA { GRAPH :new { :ann :is :here } }")
                + &site.update("", "ADD :new TO :lab")
        },
    ];
    for deliver in deliveries {
        deliver();
        assert!(site.fails(&patching, &patch).contains("--again"));
        site.ok(&format!("{patching} --again"), &patch);
        assert_eq!(site.in_the_lab(), "ben");
    }
    site.update("", "INSERT DATA { GRAPH :lab { :ann :is :here } }");
    site.ok(&patching, &patch);
    assert_eq!(site.in_the_lab(), "ann ben");
}
