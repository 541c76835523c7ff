//! An erased person stays out of every later release, which passes unattended.

use std::path::PathBuf;

use tessera_testkit::cluster::{Cluster, retried, wait_until};

use super::erase::{assert_ends, erase, save};
use super::erase_unsettled::assert_unsettled;
use super::purge::files_with;
use super::{TESSERA, sorted_lines};

const NEW: &str =
    "records of such a term are new: repeat its `tessera erase` for what other graphs have of them";

/// Sends some Turtle as the release `id`, and gives what the answer says was left out.
pub fn release(cluster: &Cluster, id: &str, text: &str) -> String {
    let (target, text) = (format!("/batches/{id}&replace=true"), format!("PREFIX : <x:> {text}"));
    let answer = retried(|| cluster.send(0, "PUT", &target, "text/turtle", &text));
    assert_eq!(answer.status / 100, 2, "{answer:?}");
    answer.json()["left_out"].as_str().unwrap_or_default().to_owned()
}

pub fn asserted(cluster: &Cluster, options: &[&str]) -> Vec<String> {
    cluster.tessera(&[&["run"], options].concat());
    sorted_lines(&cluster.tessera(&[&["export"], options].concat()))
}

#[test]
fn a_release_loses_what_the_erasure_took() {
    let cluster = Cluster::start(TESSERA, 1);
    let text = ":ada :number 7 ; :lives [ :at ( 'High' [ :flat 1 ] ) ] . :tube :donor :ada ; :label [ :says 7 ] .
        [] :about :ada ; :says 'well' . :freezer :holds :tube . :study :order ( :ada :ben ) . :ben :code '1'^^:ada .";
    for (choice, filtered) in [("keep", 6), ("erase", 15)] {
        let text = format!("{} :night :is '{choice}' .", text.replace(":ada", &format!(":ada-{choice}")));
        assert_eq!(release(&cluster, &format!("{choice}?graph=x:g"), &text), "");
        assert_ends(
            &cluster,
            &["--no-purge", "--unclear", choice, &format!("<x:ada-{choice}>")],
            0,
            "deleted",
        );
        let erased = asserted(&cluster, &[]);
        for (target, options) in [("graph=x:g", &[][..]), ("graph=x:g&draft=d", &["--draft", "d"])] {
            let id = format!("{choice}-{}?{target}", options.len());
            let text = format!("{text} {}", ":night :is :again . ".repeat(1 + options.len()));
            // The second is a retry.
            for said in [(); 2].map(|()| release(&cluster, &id, &text)) {
                assert_eq!(said, format!("{filtered} triples about erased or blocked terms"));
            }
            let mut found = asserted(&cluster, options);
            found.retain(|line| !line.contains("<x:again>"));
            assert_eq!(found, erased, "{id}");
        }
        cluster.tessera(&["draft", "discard", "d"]);
    }
}

#[test]
fn later_records_follow_the_answer_and_erased_ones_need_no_link() {
    let cluster = Cluster::start(TESSERA, 1);
    release(&cluster, "first?graph=x:g", ":ada :age 1 . :ben :age 2 . :tube :donor :ada ; :says 'ada' .");
    assert_ends(&cluster, &["--no-purge", "<x:ada>"], 2, "<x:tube> <x:says> \"ada\" <x:g> .");
    assert_ends(&cluster, &["--no-purge", "--unclear", "erase", "<x:ada>"], 0, "deleted");
    assert_ends(&cluster, &["--no-purge", "<x:ben>"], 0, "deleted");
    let text = ":tube :says 'ada' . :new :says 'ada' ; :donor :ada . :visit :says 'kept' ; :of :ben .
        :ben :lives [ :at [ :flat 'ben' ] ], _:home . :cem :lives _:home . _:home :at [ :flat 'kept' ] .";
    assert_unsettled(&cluster, "second?graph=x:g", text, &["<x:visit>", "--unclear keep|erase '<x:ben>'"]);
    cluster.tessera(&["admin", "block", "--unclear", "keep", "<x:ben>"]);
    let said = release(&cluster, "second?graph=x:g", text);
    assert_eq!(said, format!("6 triples about erased or blocked terms. 1 {NEW}"));
    let left = asserted(&cluster, &[]).join("\n");
    assert!(left.lines().count() == 6 && !left.contains("ada") && !left.contains("<x:ben>"), "{left}");
    assert_eq!(cluster.put_batch(0, "edit", "<x:tube> <x:says> \"ada\" .").status, 400);

    cluster.tessera(&["admin", "block", "--undo", "<x:ada>", "<x:ben>"]);
    assert_eq!(release(&cluster, "third?graph=x:g", &format!("{text} :night :is 3 .")), "");
}

#[test]
fn an_iri_that_only_the_person_links_to_is_unclear_now_and_in_later_releases() {
    let cluster = Cluster::start(TESSERA, 1);
    let text = |night: u8| {
        format!(
            ":ada a :Rare ; :has :gout, :code ; :at :clinic, :ward ; :gave :tube, :tube{night} ; :number :bare .
             :Rare :says 'kept' . :gout a <http://www.w3.org/2002/07/owl#Class> . :clinic :says 'kept' .
             :code a <http://www.w3.org/2004/02/skos/core#Concept> .
             :ward <http://www.w3.org/2002/07/owl#sameAs> :unit . :cem :at :clinic, :unit . :freezer :holds :tube .
             :tube :says 'canary' . :tube{night} :says [ :it 'canary' ] ; :by :nurse . :nurse :says 'listed' .
             :ben :gave :vial{night} . :night :is {night} . {}",
            if night > 1 { format!(":vial{night} :says 'counted' .") } else { String::new() }
        )
    };
    release(&cluster, "1?graph=x:g", &text(1));
    let stopped = erase(&cluster, &["--no-purge", "<x:ada>"]).output().unwrap();
    let said = String::from_utf8_lossy(&stopped.stderr);
    assert_eq!((stopped.status.code(), said.matches(" <x:g> .").count()), (Some(2), 4), "{said}");
    assert_ends(
        &cluster,
        &["--no-purge", "--unclear", "erase", "<x:ada>"],
        0,
        "<x:nurse> <x:says> \"listed\"",
    );
    assert_ends(&cluster, &["--no-purge", "<x:ben>"], 0, "deleted");
    let erased = asserted(&cluster, &[]);
    assert!(
        !erased.concat().contains("canary") && erased.concat().matches("kept").count() == 2,
        "{erased:?}"
    );

    // The new tube follows Ada's answer. There is none for Ben's vial.
    assert_unsettled(&cluster, "2?graph=x:g", &text(2), &["whether <x:vial2> belongs to <x:ben>"]);
    assert!(release(&cluster, "2?graph=x:g&tenth=false", &text(2)).contains(". 1 nodes that"));
    let left = asserted(&cluster, &[]);
    assert!(!left.concat().contains("canary") && left.len() == erased.len() + 1, "{left:?}");
    assert_eq!(cluster.put_batch(0, "edit", "<x:tube> <x:says> \"canary\" .").status, 400);
}

#[test]
fn a_record_that_a_correction_has_given_to_another_outlives_the_erasure() {
    let cluster = Cluster::start(TESSERA, 1);
    let text = |night: u8| {
        format!(":ben :name 'canary' . :visit :patient :ben ; :says 'kept' . :night :is {night} .")
    };
    cluster.tessera(&["admin", "owns", "^<x:patient>"]);
    release(&cluster, "1?graph=x:g", &text(1));
    cluster.tessera(&[
        "update",
        "DELETE DATA { GRAPH <x:g> { <x:visit> <x:patient> <x:ben> } } ; INSERT DATA { GRAPH <x:g> { <x:visit> <x:patient> <x:ann> } }",
    ]);
    assert_ends(&cluster, &["<x:ben>"], 0, "erased");
    release(&cluster, "2?graph=x:g", &text(2));
    let left = asserted(&cluster, &[]).concat();
    assert!(left.contains("kept") && left.contains("<x:ann>") && !left.contains("<x:ben>"), "{left}");
}

#[test]
fn a_blank_node_that_a_key_shows_to_be_the_person_stays_out() {
    let cluster = Cluster::start(TESSERA, 1);
    let text = |night: u8| {
        format!(
            "PREFIX owl: <http://www.w3.org/2002/07/owl#>
             :number a owl:InverseFunctionalProperty . :donor a owl:FunctionalProperty .
             _:a :name 'Ada {night}' ; :sex 'f' . :ada :number '4711' ; :sex 'f' . :tube :donor :ada, [ :name 'Ada' ] .
             {} _:a :number '4711' . [] :number '4712' ; :sex 'f' ; :room '4711' . :night :is {night} .",
            // Its key is in another chunk than its name.
            String::from_iter((0..u32::from(night - 1) * 100_000).map(|it| format!(":many :is {it} . ")))
        )
    };
    release(&cluster, "1?graph=x:g", &text(1));
    assert_ends(&cluster, &["--no-purge", "--unclear", "keep", "<x:ada>"], 0, "deleted");
    assert_eq!(release(&cluster, "2?graph=x:g", &text(2)), "8 triples about erased or blocked terms");
    let left = asserted(&cluster, &[]).concat();
    assert!(!left.contains("Ada") && left.contains("4712"));
    let edit = || cluster.put_batch(0, "edit", "_:b <x:number> \"4711\" .").status;
    assert_eq!(edit(), 400);
    cluster.tessera(&["admin", "block", "--undo", "<x:ada>"]);
    assert_eq!(edit(), 201);
}

#[test]
fn an_erasure_and_later_releases_follow_the_paths_of_records() {
    let cluster = Cluster::start(TESSERA, 3);
    let records = |number| {
        ":part# :in :tube# ; :says 'canary' . :bit# :in :part# ; :says 'canary' . :tube# :says 'canary' ; :in :visit# .
         :lab# :says [ :it 'canary' ] . :visit# :result :lab#, 7 ; :patient :ada . :ada :lives [ :at 'canary' ] ."
            .replace('#', number)
    };
    let others =
        ":ben :knows :ada ; :lives [ :at 'kept' ] . :own :patient :ben ; :result :his . :his :says 'kept' .";
    release(&cluster, "first?graph=x:g", &format!("{} {others}", records("1")));
    let paths = cluster.tessera(&[
        "admin",
        "owns",
        "--prefix",
        "=x:",
        "^:patient",
        "^:patient/:result",
        "^:patient/^<x:in>+",
        ":lives",
        ":knows",
    ]);
    assert!(paths.contains("^<x:patient>/^<x:in>+\n"), "{paths}");
    assert_eq!(cluster.tessera(&["admin", "owns", "--remove", "<x:knows>"]).lines().count(), 4);
    let said = erase(&cluster, &["<x:ada>"]).output().unwrap().stderr;
    assert_eq!(String::from_utf8_lossy(&said).matches(" <x:g> .").count(), 2, "only Ben is unclear");
    assert_ends(&cluster, &["--grace", "0s", "--unclear", "keep", "<x:ada>"], 0, "erased:");
    let erased = asserted(&cluster, &[]);
    assert_eq!(erased.len(), 5);

    // An erased visit has a new result, and an erased tube has lost its link.
    let more = "PREFIX me: <x:ada> :visit1 :result :lab3 ; :patient me: . :lab3 :says 'canary' . :tube1 :says 'canary' .";
    let said = release(&cluster, "second?graph=x:g", &format!("{more} {} {others}", records("2")));
    assert_eq!(
        (said, asserted(&cluster, &[])),
        (format!("18 triples about erased or blocked terms. 6 {NEW}"), erased)
    );
    for (node, word) in (0..3).flat_map(|node| ["canary", "x:ada"].map(|word| (node, word))) {
        assert_eq!(files_with(&cluster.data(node), word), [] as [PathBuf; 0]);
    }
}

#[test]
fn a_person_with_more_triples_than_a_small_node_lists_is_erased_by_a_larger_one() {
    let mut cluster = Cluster::stopped(TESSERA, 1);
    cluster.start_node(0, &[("TESSERA_MEMORY", "4GiB")]);
    cluster.init();
    let record = |it| format!(":record{it} :of :ada ; :has 1, 2, 3, 4, 5, 6, 7, 8, 9 .\n");
    let text = String::from_iter((0..15_000).map(record));
    release(&cluster, "first?graph=x:g", &text);
    cluster.tessera(&["admin", "owns", "^<x:of>"]);
    assert_ends(&cluster, &["--grace", "0s", "<x:ada>"], 0, "erased:");
    let unlinked = text.replace(":of :ada ;", "") + ":ben :has 1 .";
    assert!(release(&cluster, "second?graph=x:g", &unlinked).starts_with("135000 triples"));
    assert_eq!(asserted(&cluster, &[]).len(), 1);
}

#[test]
fn a_record_is_found_in_any_chunk_of_a_large_file() {
    let mut cluster = Cluster::stopped(TESSERA, 1);
    // So small a node cannot hold back all the blank nodes.
    cluster.start_node(0, &[("TESSERA_MEMORY", "1GiB")]);
    cluster.init();
    save(&cluster, "first", "<x:ada> <x:age> 1 .");
    assert_ends(&cluster, &["--grace", "0s", "--unclear", "erase", "<x:ada>"], 0, "erased");
    let row =
        |it| format!("_:sample-{it} <http://example.org/a/rather/long/name/of/a/number> \"{it:050}\" .\n");
    let [early, late] = [0..300_000, 300_000..600_000].map(|numbers| String::from_iter(numbers.map(row)));
    let text = format!(
        "_:deep <x:says> \"canary\" .\n<x:tube> <x:says> \"canary\" .\n{early}_:top <x:has> _:deep .\n{late}\
         <x:tube> <x:has> _:top .\n<x:tube> <x:donor> <x:ada> .\n"
    );
    // The command makes the chunks of the first itself.
    for (name, more) in [("dump.nt", ""), ("dump.ttl", "<x:ada> <x:age> 2 .")] {
        let file = cluster.directory().join(name);
        std::fs::write(&file, format!("{text}{more}")).unwrap();
        let output = cluster.command(&["ingest", "--replace", "--graph", "x:g"]).arg(&file).output().unwrap();
        let (said, filtered) = (String::from_utf8_lossy(&output.stderr), 5 + usize::from(!more.is_empty()));
        assert!(
            output.status.success() && said.contains(&format!(": {filtered} triples about erased")),
            "{said}"
        );
        assert_eq!(cluster.tessera(&["run", "--json"]).matches("published").count(), 1);
        assert_eq!(cluster.status(0)["triples"], 600_000);
        wait_until("no disk has the record", || files_with(&cluster.data(0), "canary").is_empty());
    }
}

#[test]
fn a_filtered_release_is_refilled_and_restored_as_it_was_saved() {
    let [cluster, new] = [1, 1].map(|nodes| Cluster::start(TESSERA, nodes));
    save(&cluster, "first", "<x:ada> <x:age> 1 .");
    assert_ends(&cluster, &["--grace", "0s", "--unclear", "erase", "<x:ada>"], 0, "erased");
    let text = ":ada :age 2 . :tube :says 'canary' ; :donor :ada . :ben :says 'soon-lost' . :cem :age 3 .";
    release(&cluster, "night?graph=x:g", text);
    let (before, place) = (asserted(&cluster, &[]), cluster.directory().join("backup").display().to_string());
    cluster.tessera(&["backup", &place]);
    let lose = || {
        let is_chunk =
            |it: &PathBuf| std::fs::read(it).is_ok_and(|it| it.starts_with(tessera_rdf::Chunk::MAGIC));
        let files = files_with(&cluster.data(0).join("files"), "soon-lost");
        files.into_iter().filter(is_chunk).for_each(|it| std::fs::remove_file(it).unwrap());
        wait_until("the release is lost", || cluster.get(0, "/status").text.contains("ways_out"));
    };
    lose();
    cluster.tessera(&["admin", "block", "<x:stranger>"]);
    release(&cluster, "night?graph=x:g", text);
    cluster.tessera(&["run", "--rebuild"]);
    assert_eq!(asserted(&cluster, &[]), before);

    lose();
    cluster.tessera(&["admin", "block", "--undo", "<x:ada>"]);
    let (target, whole) = ("/batches/night?graph=x:g&replace=true", format!("PREFIX : <x:> {text}"));
    assert_eq!(retried(|| cluster.send(0, "PUT", target, "text/turtle", &whole)).status, 410);
    cluster.tessera(&["restore", &place]);
    cluster.tessera(&["run", "--rebuild"]);
    new.tessera(&["restore", &place, "--last-seen", "50"]);
    assert_eq!([asserted(&cluster, &[]), asserted(&new, &[])], [before.clone(), before]);
    assert!(release(&new, "next?graph=x:g", &format!("{text} :night :is 2 .")).starts_with("3 triples"));
}

#[test]
fn a_file_that_only_a_draft_had_brings_nobody_back_after_two_erasures() {
    let cluster = Cluster::start(TESSERA, 1);
    save(&cluster, "first", "<x:zed> <x:age> 1 .");
    for (draft, person, end) in [("a", "<x:zed>", "discard"), ("b", "<x:ann>", "publish")] {
        release(&cluster, &format!("old-{draft}?graph=x:g&draft={draft}"), ":ann :age 2 . :cy :age 3 .");
        release(&cluster, &format!("new-{draft}?graph=x:g&draft={draft}"), ":cy :age 4 .");
        assert_ends(&cluster, &["--no-purge", person], 0, "deleted");
        cluster.tessera(&["draft", end, draft]);
    }
    assert!(release(&cluster, "old?graph=x:g", ":ann :age 2 . :cy :age 3 .").starts_with("1 triples"));
    assert_eq!(asserted(&cluster, &[]).len(), 1);
}

#[test]
fn a_release_that_follows_an_erasure_can_be_withdrawn_before_the_purge() {
    let cluster = Cluster::start(TESSERA, 1);
    release(&cluster, "first?graph=x:g", ":ada :age 1 . :ben :age 1 .");
    assert_ends(&cluster, &["--no-purge", "<x:ada>"], 0, "deleted");
    let erased = asserted(&cluster, &[]);
    release(&cluster, "second?graph=x:g", ":ada :age 2 . :ben :age 2 .");
    cluster.tessera(&["withdraw", "second"]);
    assert_eq!(asserted(&cluster, &[]), erased);
}

#[test]
fn the_filter_is_in_place_before_anything_is_deleted() {
    let cluster = Cluster::start(TESSERA, 1);
    release(&cluster, "first?graph=x:g", ":ada :age 1 . :ben :age 1 .");
    let killed = erase(&cluster, &["<x:ada>"]).env("TESSERA_FAILPOINTS", "erase-after-block=crash").output();
    assert_eq!((killed.unwrap().status.code(), asserted(&cluster, &[]).len()), (None, 2));
    assert!(release(&cluster, "second?graph=x:g", ":ada :age 2 . :ben :age 2 .").starts_with("1 triples"));
    assert_ends(&cluster, &["--grace", "0s", "<x:ada>"], 0, "erased");
    assert_eq!(files_with(&cluster.data(0), "x:ada"), [] as [PathBuf; 0]);
}

#[test]
fn any_number_of_terms_can_be_blocked() {
    let cluster = Cluster::start(TESSERA, 1);
    for start in (0..150_000).step_by(50_000) {
        let terms = serde_json::json!(Vec::from_iter((start..start + 50_000).map(|it| format!("<x:{it}>"))));
        let answer =
            retried(|| cluster.send(0, "POST", "/admin/block", "application/json", terms.to_string()));
        assert_eq!(answer.json(), start + 50_000);
    }
    assert_eq!(cluster.tessera(&["admin", "block", "--undo", "<x:7>"]).trim(), "149,999 terms are blocked");
    assert!(
        release(&cluster, "night?graph=x:g", ":6 :p 1 . :7 :p 1 . :149999 :p 1 .").starts_with("2 triples")
    );
}
