//! A batch that is in a draft, and has gone live too.

use crate::Site;

#[test]
fn a_purge_neither_stops_its_draft_nor_lets_it_outlast_a_withdrawal() {
    let site = Site::start(1);
    for (name, is_needed) in [("idle", false), ("needed", true)] {
        let file = site.file("file.ttl", &format!(":{name} :is :here ."));
        is_needed.then(|| {
            site.ok("ingest --draft night --replace --graph x:g", &site.file("g.ttl", ":g :is 1 ."))
        });
        let ingest = |option| site.ok(&format!("ingest --graph x:g --id {name} {option}"), &file);
        ingest("--draft night");
        site.ok("admin purge", "");
        ingest("");
        site.ok("draft publish night", "");
        let is_withdrawn = site.command(&["withdraw", name]).output().unwrap().status.success();
        site.ok("run", "");
        assert_eq!(
            (is_withdrawn, &*site.select("", "?x :is :here")),
            (!is_needed, if is_needed { name } else { "" })
        );
    }
}

#[test]
fn a_draft_on_the_latest_version_shows_it_no_longer_than_that_does() {
    let site = Site::start(1);
    for (name, words, last) in
        [("a", "withdraw", "a"), ("b", "update", "DELETE DATA { <x:b> <x:is> <x:here> }")]
    {
        let file = site.file("file.ttl", &format!(":{name} :is :here ."));
        ["--draft night", ""]
            .iter()
            .for_each(|option| drop(site.ok(&format!("ingest --id {name} {option}"), &file)));
        site.ok(words, last);
        ["", "--draft=night"].iter().for_each(|option| drop(site.ok("run", option)));
        assert_eq!(site.select("--draft night", "?x :is :here"), "");
    }
}
