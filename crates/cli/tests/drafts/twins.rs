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

#[test]
fn a_withdrawal_takes_it_out_of_the_draft_before_a_purge_can_carry_it_out() {
    for option in ["", "--draft undo"] {
        let site = Site::start(1);
        site.update("--draft trial", "INSERT DATA { GRAPH :g { :note :is :here } }");
        let release = site.file("release.ttl", ":bad :is :here .");
        for draft in ["--draft trial", ""] {
            site.ok(&format!("ingest --id bad --replace --graph x:g {draft}"), &release);
        }
        site.ok("run", "");
        site.ok(&format!("withdraw bad {option}"), "");
        (!option.is_empty()).then(|| site.ok("draft publish undo", ""));
        assert_eq!(site.select("--draft trial", "?x :is :here"), "note");
        site.ok("admin purge", "");
        site.ok("draft publish trial", "");
        assert_eq!(site.select("", "?x :is :here"), "note");
    }
}

#[test]
fn a_withdrawal_after_that_purge_stops_the_draft_if_it_has_lost_triples() {
    for graph in ["g", "other"] {
        let site = Site::start(1);
        site.update("--draft trial", &format!("INSERT DATA {{ GRAPH :{graph} {{ :note :is :here }} }}"));
        (graph == "g").then(|| site.update("--draft trial", "DELETE DATA { GRAPH :g { :typo :is :here } }"));
        let release = site.file("release.ttl", ":bad :is :here .");
        let send = |draft| site.ok(&format!("ingest --id bad --replace --graph x:g {draft}"), &release);
        send("--draft trial");
        site.ok("admin purge", "");
        send("");
        site.ok("run", "");
        site.ok("withdraw bad", "");
        if graph == "g" {
            for _ in 0..2 {
                assert!(site.fails("draft publish trial", "").contains("a purge may have erased"));
                site.ok("admin purge", "");
            }
        } else {
            site.ok("draft publish trial", "");
            assert_eq!(site.select("", "?x :is :here"), "note");
        }
    }
}

#[test]
fn its_withdrawal_before_a_purge_stops_no_draft_that_has_corrected_itself() {
    let site = Site::start(1);
    site.update("--draft trial", "INSERT DATA { GRAPH :g { :note :is :here . :typo :is :here } }");
    site.update("--draft trial", "DELETE DATA { GRAPH :g { :typo :is :here } }");
    for draft in ["--draft trial", ""] {
        site.update(&format!("--id bad {draft}"), "DELETE DATA { GRAPH :g { :note :is :here } }");
    }
    site.ok("withdraw bad", "");
    site.ok("admin purge", "");
    site.ok("draft publish trial", "");
    assert_eq!(site.select("", "?x :is :here"), "note");
}

#[test]
fn after_a_purge_a_release_is_still_not_applied_again_for_that_of_another_graph() {
    let site = Site::start(1);
    let send = |name: &str, draft: &str| {
        let file = site.file("release.ttl", &format!(":{name} :is :here ."));
        site.ok(&format!("ingest --id {name} --replace --graph x:{name} {draft}"), &file);
    };
    ["notes", "lab"].into_iter().for_each(|name| send(name, "--draft night"));
    site.ok("admin purge", "");
    send("lab", "");
    site.update("", "DELETE DATA { :lab :is :here }");
    site.ok("draft publish night", "");
    assert_eq!(site.select("", "?x :is :here"), "notes");
}

#[test]
fn it_takes_effect_if_the_draft_has_corrected_a_blank_node_that_the_live_one_lacks() {
    for is_overtaken in [false, true] {
        let site = Site::start(1);
        let send = |id: &str, dose: u8, draft: &str| {
            let file =
                site.file("release.ttl", &format!(":release :is :{id} . :drug :has [ :dose {dose} ] ."));
            site.ok(&format!("ingest --id {id} --replace --graph x:g {draft}"), &file);
            site.ok("run", "");
        };
        send("first", 1, "");
        send("next", 1, "--draft night");
        let node = site.select("--draft night", ":drug :has ?x");
        let patch = site.directory().join("fix.rdfp");
        std::fs::write(&patch, format!("A {node} <x:unit> <x:mg> .\n")).unwrap();
        site.ok("ingest --draft night --graph x:g", patch.to_str().unwrap());
        is_overtaken.then(|| send("between", 2, ""));
        send("next", 1, "");
        site.update("", "DELETE DATA { :release :is :next }");
        site.ok("draft publish night", "");
        assert_eq!(site.select("", ":drug :has [ :dose 1 ; :unit ?x ]"), "mg");
        // With the same nodes it is not needed, and leaves the later edit alone.
        assert_eq!(site.select("", ":release :is ?x"), if is_overtaken { "next" } else { "" });
    }
}

#[test]
fn a_purge_erases_from_it_what_has_been_deleted_live() {
    let site = Site::start(1);
    let file = site.file("file.ttl", ":ben :has :gout . :ann :has :flu .");
    for option in ["--draft trial", ""] {
        site.ok(&format!("ingest --id delivery {option}"), &file);
    }
    site.update("--no-wait", "DELETE DATA { :ben :has :gout }");
    site.ok("admin purge", "");
    assert_eq!(site.select("--draft trial", "?x :has []"), "ann");
    site.ok("draft publish trial", "");
    for listed in site.json("GET", "/batches").as_array().unwrap() {
        let path = format!("/batches/{}/content", listed["batch"].as_str().unwrap());
        assert!(!site.ask("GET", &path, "", "").text.contains("gout"), "{path}");
    }
}

#[test]
fn a_withdrawal_takes_it_even_if_another_draft_has_left_the_batch_out() {
    let site = Site::start(1);
    let file = site.file("file.ttl", ":ben :is :here .");
    for draft in ["first", "second"] {
        site.ok(&format!("ingest --id delivery --draft {draft}"), &file);
    }
    site.ok("withdraw delivery --draft first", "");
    site.ok("draft publish first", "");
    assert_eq!(site.select("--draft second", "?x :is :here"), "ben");
    site.ok("withdraw delivery", "");
    site.ok("draft publish second", "");
    assert_eq!(site.select("", "?x :is :here"), "");
}

#[test]
fn the_longest_id_has_twins_like_any_other() {
    let site = Site::start(1);
    let [withdrawn, deleted, needed] = ["withdrawn", "deleted", "needed"].map(|name| {
        (name == "needed").then(|| site.update("--draft night", "DELETE DATA { :needed :is :here }"));
        let (id, file) = (format!("{name:x>255}"), site.file("file.ttl", &format!(":{name} :is :here .")));
        for option in ["--draft night", ""] {
            site.ok(&format!("ingest --id {id} {option}"), &file);
        }
        id
    });
    site.ok("withdraw", &withdrawn);
    site.update("", "DELETE DATA { :deleted :is :here }");
    let restored = |site: &Site| {
        let (backup, new) = (site.directory().join("backup").display().to_string(), Site::start(1));
        site.ok("backup", &backup);
        new.ok(&format!("restore --last-seen {}", site.latest()), &backup);
        new
    };
    let site = restored(&site);
    site.ok("draft publish night", "");
    assert_eq!(site.select("", "?x :is :here"), "needed");
    let site = restored(&site);
    site.ok(&format!("withdraw {deleted} {needed}"), "");
    site.ok("run", "");
    assert_eq!(site.select("", "?x :is :here"), "");
}

#[test]
fn a_draft_keeps_its_order_in_whichever_its_batches_have_gone_live() {
    let site = Site::start(1);
    for order in ["012", "021", "102", "120", "201", "210", "10", "21", "2"] {
        let send = |draft: &str, number: char| {
            let (verb, rows) = match number {
                '0' => ("INSERT", ":a :is 1 . :b :is 1 . :c :is 1"),
                '1' => ("DELETE", ":b :is 1 . :c :is 1"),
                _ => ("INSERT", ":c :is 1"),
            };
            site.update(
                &format!("{draft} --no-wait --id {order}-{number}"),
                &format!("{verb} DATA {{ GRAPH :g{order} {{ {rows} }} }}"),
            );
        };
        "012".chars().for_each(|number| send("--draft night", number));
        order.chars().for_each(|number| send("", number));
        // Batches that are live in the draft's order take no effect again.
        let is_idle = order == "012";
        is_idle.then(|| site.update("", "DELETE DATA { :c :is 1 }"));
        site.ok("draft publish night", "");
        let left = site.select("", &format!("GRAPH :g{order} {{ ?x :is 1 }}"));
        assert_eq!(left, if is_idle { "a" } else { "a c" }, "{order}");
    }
}

#[test]
fn a_lost_publication_that_has_left_out_a_purged_twin_comes_back() {
    let common = |site: &Site| {
        let send = |name: &str, draft: &str| {
            let file = site.file("release.ttl", &format!(":{name} :is :here ."));
            site.ok(&format!("ingest --id {name} --replace --graph x:g {draft}"), &file);
        };
        send("first", "--draft night");
        site.ok("admin purge", "");
        send("next", "--draft night");
        send("first", "");
        site.ok("run", "");
    };
    let (site, place) = Site::forked(common, |site| _ = site.ok("draft publish night", ""), |_| {});
    site.ok(crate::restores::TAKE_BACK, &place);
    assert_eq!(site.select("", "?x :is :here"), "next");
}
