//! To keep the labels of a graph's blank nodes never joins the nodes of two files.

use crate::Site;

const NOTE: &str = "INSERT { GRAPH :consents { ?s :donor :ada } } WHERE { ?s a :Sample }";

impl Site {
    fn deliver(&self, options: &str, day: u8) {
        let file = self.file("lab.ttl", &format!(":delivery :day {day} . [] a :Sample ."));
        self.ok(&format!("ingest --replace --graph x:lab {options}"), &file);
        self.ok("run", "");
    }

    fn donors_in_the_lab(&self) -> String {
        self.select("", "GRAPH :lab { ?s a :Sample } ?s :donor ?x")
    }
}

#[test]
fn a_graph_outside_a_dataset_speaks_only_of_the_release_that_it_was_about() {
    let site = Site::start(1);
    site.ok("dataset create public --graphs x:lab", "");
    site.deliver("", 1);
    site.update("", NOTE);
    assert_eq!(site.donors_in_the_lab(), "ada");
    site.deliver("", 2);
    assert_eq!(site.donors_in_the_lab(), "");
}
