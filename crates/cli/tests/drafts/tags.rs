//! Tags, dates, and versions that stay because they were named.

use tessera_testkit::cluster::{Cluster, wait_until};

use crate::{Site, TESSERA};

impl Site {
    fn publish_numbers(&self, numbers: impl Iterator<Item = u64>) {
        numbers.for_each(|number| _ = self.update("", &format!("INSERT DATA {{ :a :is {number} }}")));
    }

    fn date_of(&self, version: u64) -> String {
        self.json("GET", &format!("/versions/{version}"))["published_at"].as_str().unwrap().to_owned()
    }
}

#[test]
fn a_tag_keeps_its_version_and_a_time_never_means_a_neighbour() {
    let site = Site::start(3);
    site.publish_numbers(1..=2);
    site.ok("tag study --version 1", "");
    assert!(site.fails("tag study", "").contains("tag of version 1"));
    ["tag 7", "tag latest", "tag a/b", "tag far --version 9"]
        .into_iter()
        .for_each(|it| _ = site.fails(it, ""));
    site.publish_numbers(3..=7);
    assert_eq!(site.select("--version study", ":a :is ?x"), "1");
    assert_eq!(site.ask("GET", "/versions/study/triples", "", "").text.lines().count(), 1);
    assert_eq!(site.ask("GET", "/versions/latest/changes?since=study", "", "").text.lines().count(), 6);

    let read = |parameter: String| {
        let answer = site.ask("GET", &format!("/sparql?query=ASK%7B%7D&{parameter}"), "", "");
        answer
            .headers
            .get("tessera-version")
            .map_or(answer.status, |it| it.to_str().unwrap().parse().unwrap())
    };
    assert_eq!(
        [1, 2, 4, 5, 7].map(|version| read(format!("at={}", site.date_of(version)))),
        [1, 410, 410, 5, 7]
    );
    let others = [
        "at=2999-01-01T00:00:00+02:00",
        "at=1999-01-01T00:00:00Z",
        "at=yesterday",
        "version=study",
        "version=other",
    ];
    assert_eq!(others.map(|it| read(it.to_owned())), [7, 404, 400, 1, 404]);
    assert_eq!(site.select(&format!("--at {}", site.date_of(5)), ":a :is ?x"), "1 2 3 4 5");

    site.ok("tag recent", "");
    site.ok("tag study --delete", "");
    // A read of it, above, may still hold it for a moment.
    wait_until("version 1 is dropped", || read("version=1".into()) == 410);
    assert!(site.fails("admin purge", "").contains("--drop-tags"));
    site.ok("admin purge --keep-tags", "");
    assert_eq!(site.select("--version recent", ":a :is ?x"), "1 2 3 4 5 6 7");
    site.ok("admin purge --drop-tags", "");
    assert_eq!((site.ok("tag --json", "").trim(), site.select("", ":a :is ?x").len()), ("{}", 13));

    let (backup, new) = (site.directory().join("backup").display().to_string(), Site::start(1));
    site.ok("backup", &backup);
    new.ok("restore --last-seen 20", &backup);
    assert_eq!(new.date_of(3), site.date_of(3));
}

#[test]
fn a_version_stays_after_a_request_has_named_it_even_if_that_node_goes() {
    let mut site = Site(Cluster::stopped(TESSERA, 4));
    site.environment.push(("TESSERA_KEEP_NAMED".into(), "10min".into()));
    site.start_all();
    site.init();
    site.publish_numbers(1..=2);
    assert_eq!(site.select(&format!("--version 1 --url {}", site.url(3, "")), ":a :is ?x"), "1");
    site.kill(3);
    site.publish_numbers(3..=6);
    assert_eq!(site.select("--version 1", ":a :is ?x"), "1");
    assert_eq!(site.ask("GET", "/versions/2/triples", "", "").status, 410);
}
