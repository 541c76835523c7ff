//! What belongs to an erased person stays out, whichever write brings it, and also where it has no name.

use std::path::PathBuf;

use tessera_testkit::cluster::{Cluster, wait_until};

use super::TESSERA;
use super::erase::{assert_ends, erase, save};
use super::erase_releases::{asserted, release};
use super::erase_unsettled::assert_unsettled;
use super::purge::files_with;

const OWL: &str = "PREFIX owl: <http://www.w3.org/2002/07/owl#>";

fn assert_only_kept(cluster: &Cluster, kept: usize) {
    let left = asserted(cluster, &[]);
    let left = Vec::from_iter(left.into_iter().filter(|it| !it.starts_with("<x:many>"))).join("\n");
    assert!(!left.contains("canary") && left.matches("kept").count() == kept, "{left}");
}

#[test]
fn a_blank_node_stays_out_by_the_rows_that_rules_have_equated_it_by() {
    let cluster = Cluster::start(TESSERA, 1);
    let rules = cluster.directory().join("same.n3");
    let same = "=> { ?a <http://www.w3.org/2002/07/owl#sameAs> ?b } .";
    let text = format!(
        "{{ ?a <x:number> ?n . ?b <x:former> ?n }} {same}
         {{ ?a <x:number> ?n . ?b <x:id> ?i . ?i <x:value> ?n . ?i <x:system> <x:ours> }} {same}"
    );
    std::fs::write(&rules, text).unwrap();
    cluster.tessera(&["admin", "rules", "owl-rl", &rules.display().to_string()]);
    cluster.tessera(&["admin", "owns", "^<x:donor>"]);
    let text = |night: u32| {
        format!(
            "{OWL} :Person owl:hasKey ( :born :town ) . :night :is {night} .
             :ada a :Person ; :number 7 ; :born 1815 ; :town :london . :tube :donor :ada ; :number 8 .
             [] :former 7 ; :says 'canary {night}' . [] :former 8 ; :says 'canary {night}' .
             _:a a :Person ; :born 1815 ; :says 'canary {night}' . _:b :id _:id ; :says 'canary {night}' . _:id :system :ours .
             {} _:a :town :london . _:id :value 7 .
             [] :former 9 ; :room 7 ; :says 'kept' . [] :id [ :value 7 ; :system :theirs ] ; :says 'kept' .
             [] a :Person ; :born 1815 ; :town :paris ; :says 'kept' . [] a :Person ; :born 1816 ; :town :london ; :says 'kept' .",
            // The rows of a key are in several chunks.
            String::from_iter((0..(night - 1) * 100_000).map(|it| format!(":many :is {it} . ")))
        )
    };
    release(&cluster, "1?graph=x:g", &text(1));
    assert_ends(&cluster, &["--grace", "0s", "--unclear", "erase", "<x:ada>"], 0, "erased:");
    release(&cluster, "2?graph=x:g", &text(2));
    assert_only_kept(&cluster, 4);
    let edit =
        || cluster.put_batch(0, "edit", "_:b <x:former> \"7\"^^<http://www.w3.org/2001/XMLSchema#integer> .");
    assert_eq!(edit().status, 400);
    cluster.tessera(&["admin", "block", "--undo", "<x:ada>"]);
    assert_eq!(edit().status, 201);
}

#[test]
fn a_blank_node_without_a_key_is_unclear_and_is_never_called_erased() {
    let cluster = Cluster::start(TESSERA, 1);
    release(&cluster, "1?graph=x:g", "[] :says 'canary' . :ben :says 'kept' .");
    let rows = asserted(&cluster, &[]);
    let export = cluster.tessera(&["export"]);
    let label = export.split_whitespace().find(|it| it.starts_with("_:")).unwrap();
    assert_ends(&cluster, &[label], 2, "unclear whether the person would stay out");
    assert_eq!(asserted(&cluster, &[]), rows);
    assert_ends(&cluster, &["--grace", "0s", "--unclear", "erase", label], 0, "purged:");
    assert_only_kept(&cluster, 1);
}

#[test]
fn a_record_that_one_release_shows_stays_out_of_all_other_writes() {
    let cluster = Cluster::start(TESSERA, 3);
    cluster.tessera(&[
        "admin",
        "owns",
        "^<x:patient>",
        "^<x:patient>/<x:result>/<x:value>",
        "^<x:patient>/^<x:in>+",
    ]);
    release(&cluster, "ward-1?graph=x:ward", ":ben :age 1 . :old :patient :ben . :ann :says 'kept' .");
    assert_ends(&cluster, &["--grace", "0s", "<x:ben>"], 0, "erased:");
    // Nothing is left of the new rows, and yet the release is saved.
    let ward = format!("{OWL} :visit :patient :ben ; owl:sameAs :alias . :ann :says 'kept' .");
    assert!(release(&cluster, "ward-2?graph=x:ward", &ward).contains(". 2 records of such"));
    let lab = ":visit :says 'canary' ; :result :r1 . :old :result :r2 . :r2 :value :v2 . :v2 :says 'canary' .
        :alias :says 'canary' . :tube :in :alias . :part :in :visit ; :says 'canary' . :other :says 'kept' .";
    release(&cluster, "lab?graph=x:lab", lab);
    let store =
        ":r1 :value :v1 . :v1 :says 'canary' . :tube :says 'canary' . :bit :in :part ; :says 'canary' .
        :other :value :v3 . :v3 :says 'kept' .";
    release(&cluster, "store?graph=x:store", store);
    let patch = cluster.directory().join("night.rdfp");
    std::fs::write(&patch, "A <x:v1> <x:says> \"canary 2\" .\nA <x:v3> <x:says> \"kept 2\" .\n").unwrap();
    cluster.tessera(&["ingest", "--source", "x:lab", &patch.display().to_string()]);
    assert_only_kept(&cluster, 4);
    let edit = |id: &str| cluster.put_batch(0, id, format!("<x:{id}> <x:says> \"again\" .")).status;
    assert_eq!(["visit", "alias", "v1", "bit"].map(edit), [400; 4]);
    assert_eq!(cluster.tessera(&["admin", "block", "--undo", "<x:ben>"]).trim(), "0 terms are blocked");
    assert_eq!(["visit", "alias", "v1", "bit"].map(edit), [201; 4]);
}

#[test]
fn what_a_release_shows_holds_where_its_sender_could_write_until_it_is_lifted() {
    let cluster = Cluster::start(TESSERA, 1);
    cluster.tessera(&["admin", "owns", "^<x:patient>", "^<x:patient>/<x:result>"]);
    release(&cluster, "first?graph=x:ward", ":ann :age 1 . :ben :age 2 .");
    assert_ends(&cluster, &["--grace", "0s", "<x:ann>"], 0, "erased:");
    let night = std::cell::Cell::new(0);
    let send = |target: &str, text: &str| {
        night.set(night.get() + 1);
        release(
            &cluster,
            &format!("{}?graph={target}", night.get()),
            &format!("{text} :night :is {} .", night.get()),
        )
    };
    let is_whole = |target| send(target, ":visit :result :r . :r :says 1 .").is_empty();
    let lift = || cluster.tessera(&["admin", "block", "--undo", "<x:visit>", "<x:r>"]);
    let link = ":visit :patient :ann .";

    send("x:ward&draft=d", link);
    assert!(is_whole("x:lab") && !is_whole("x:lab&draft=d"));
    cluster.tessera(&["draft", "discard", "d"]);
    assert!(is_whole("x:lab") && is_whole("x:lab&draft=d"));
    send("x:ward&draft=d", link);
    cluster.tessera(&["draft", "publish", "d"]);
    assert!(!is_whole("x:lab"));
    lift();
    assert!(is_whole("x:lab"));

    send("x:ward", link);
    cluster.tessera(&["withdraw", &night.get().to_string()]);
    // The ward drops the person, as it has been told to.
    send("x:ward", ":freezer :holds :visit .");
    cluster.tessera(&["admin", "protect", "x:safe"]);
    assert!(!is_whole("x:lab") && is_whole("x:safe&draft=e"));
    assert_ends(&cluster, &["--no-purge", "<x:ann>"], 0, "deleted");
    assert!(!is_whole("x:safe&draft=e"));
}

#[test]
fn an_unchanged_release_has_all_its_rows_once_the_block_of_a_wrong_record_is_lifted() {
    let (cluster, folder) = (Cluster::start(TESSERA, 1), tempfile::tempdir().unwrap());
    cluster.tessera(&["admin", "owns", "^<x:patient>"]);
    release(&cluster, "first?graph=x:ward", ":ann :age 1 . :ben :age 2 .");
    assert_ends(&cluster, &["--grace", "0s", "<x:ann>"], 0, "erased:");
    let ingest = |options: &[&str], name: &str, text: &str| {
        let path = folder.path().join(name);
        std::fs::write(&path, text).unwrap();
        cluster.tessera(&[&["ingest", path.to_str().unwrap()], options].concat());
    };
    let has_visit = || {
        let values = "<x:visit> <x:says> \"bens\" .\n<x:z> <x:z> <x:z> .\n";
        ingest(&["--replace", "--graph", "x:lab"], "lab.nt", values);
        cluster.tessera(&["run"]);
        cluster.tessera(&["export"]).contains("bens")
    };
    ingest(&["--source", "x:ward"], "wrong.rdfp", "A <x:visit> <x:patient> <x:ann> .\n");
    assert!(!has_visit());
    ingest(&["--source", "x:ward"], "right.rdfp", "D <x:visit> <x:patient> <x:ann> .\n");
    assert!(!has_visit());
    cluster.tessera(&["admin", "block", "--undo", "<x:visit>"]);
    assert!(has_visit());
}

#[test]
fn what_came_before_the_link_leaves_with_the_next_release_even_if_its_files_are_the_same() {
    let cluster = Cluster::start(TESSERA, 1);
    cluster.tessera(&["admin", "owns", "^<x:patient>"]);
    release(&cluster, "ward-1?graph=x:ward", ":ben :age 1 . :ann :says 'kept' .");
    assert_ends(&cluster, &["--grace", "0s", "<x:ben>"], 0, "erased:");
    let files = [
        ("lab.nt", "<x:visit> <x:says> \"canary\" .\n<x:other> <x:says> \"kept\" .\n"),
        ("store.nq", "<x:visit> <x:has> \"canary\" <x:store> .\n<x:other> <x:has> \"kept\" <x:store> .\n"),
    ];
    let [lab, store] = files.map(|(name, text)| {
        std::fs::write(cluster.directory().join(name), text).unwrap();
        cluster.directory().join(name).display().to_string()
    });
    let night = || {
        cluster.tessera(&["ingest", "--replace", "--graph", "x:lab", &lab]);
        cluster.tessera(&["ingest", "--replace", "--source", "store", &store]);
    };
    night();
    release(&cluster, "ward-2?graph=x:ward", ":visit :patient :ben . :ann :says 'kept' .");
    night();
    assert_only_kept(&cluster, 3);
    cluster.tessera(&["admin", "purge"]);
    assert_eq!(files_with(&cluster.data(0), "canary"), [] as [PathBuf; 0]);
}

#[test]
fn a_publishers_patch_deletes_what_the_head_has_of_a_blocked_term_and_stores_nothing_erased() {
    let cluster = Cluster::start(TESSERA, 1);
    let patch = |name: &str, rows: &[&str]| {
        let path = cluster.directory().join(format!("{name}.rdfp"));
        std::fs::write(&path, String::from_iter(rows.iter().map(|it| format!("{it} .\n")))).unwrap();
        cluster.tessera(&["ingest", "--source", "x:lab", path.to_str().unwrap()]);
    };
    let others = ":ann :says 'kept 1', 'kept 2', 'kept 3' .";
    release(
        &cluster,
        "1?graph=x:lab",
        &format!("{others} :ben :says 'published', 'kept' . :cem :says 'canary' ."),
    );
    assert_ends(&cluster, &["--grace", "0s", "<x:cem>"], 0, "erased:");
    patch("first", &["A <x:ben> <x:says> \"waiting\""]);
    cluster.tessera(&["admin", "block", "<x:ben>"]);
    let deleted = ["published", "waiting", "absent canary"].map(|it| format!("D <x:ben> <x:says> \"{it}\""));
    patch("second", &[&deleted[0], &deleted[1], &deleted[2], "D <x:cem> <x:says> \"canary\""]);
    assert_only_kept(&cluster, 4);
    let rows = asserted(&cluster, &[]);
    assert_eq!(rows.iter().filter(|it| it.contains("<x:says>")).count(), 4, "{rows:?}");
    assert_eq!(files_with(&cluster.data(0), "canary"), [] as [PathBuf; 0]);

    let (backup, new) =
        (cluster.directory().join("backup").display().to_string(), Cluster::start(TESSERA, 1));
    cluster.tessera(&["backup", &backup]);
    new.tessera(&["restore", "--last-seen", "20", &backup]);
    assert_eq!(asserted(&new, &[]), rows);
}

#[test]
fn no_edit_adds_to_a_blank_record_between_the_search_and_the_deletion() {
    let cluster = Cluster::start(TESSERA, 1);
    cluster.tessera(&["admin", "owns", "<x:address>"]);
    let people = ":ann :address [ :zip 'kept' ] . [] :about :ben ; :zip 'kept too' .
        :ben :address [ :zip 'canary' ; :flat [ :zip 'canary below' ] ] . :cem :address [ :zip 'canary' ] .";
    release(&cluster, "1?graph=x:lab", people);
    cluster.tessera(&["run"]);
    let arguments = ["--grace", "0s", "--unclear", "keep", "<x:ben>", "<x:cem>"];
    let killed =
        erase(&cluster, &arguments).env("TESSERA_FAILPOINTS", "erase-after-redaction=crash").output();
    assert_eq!(killed.unwrap().status.code(), None);
    let edit = |pattern: &str| {
        let text = format!("WITH <x:lab> INSERT {{ ?it <x:note> 1 }} WHERE {{ {pattern} }}");
        cluster.command(&["update", &text]).output().unwrap().status.code().unwrap()
    };
    let nodes = [
        "<x:ben> <x:address> ?it",
        "[] <x:flat> ?it",
        "<x:cem> <x:address> ?it",
        "<x:ann> <x:address> ?it",
        "?it <x:about> []",
    ];
    assert_eq!(nodes.map(edit), [2, 2, 2, 0, 0]);
    cluster.tessera(&["admin", "block", "--undo", "<x:cem>"]);
    assert_eq!([nodes[0], nodes[2]].map(edit), [2, 0]);
    assert_ends(&cluster, &arguments, 0, "erased:");
    assert_only_kept(&cluster, 2);
    assert_eq!(asserted(&cluster, &[]).concat().matches("<x:note>").count(), 2);
}

#[test]
fn nobody_is_called_erased_while_a_correction_has_outlived_its_record() {
    let cluster = Cluster::start(TESSERA, 1);
    cluster.tessera(&["admin", "owns", "<x:address>", "^<x:patient>"]);
    let ann = ":ann :address [ :street 'anns' ] . :stays :patient :ann ; :says 'anns' . :a :b 1, 2, 3 .";
    let ben = ":ben :address [ :street 'typo' ], [ :flat 1 ] . :visit :patient :ben ; :says 'typo' .";
    release(&cluster, "1?graph=x:lab", &format!("{ann} {ben}"));
    let edit =
        |id: &str, text: &str| cluster.tessera(&["update", "--id", id, &format!("WITH <x:lab> {text}")]);
    let change =
        |old, new| format!("DELETE {{ ?s ?p '{old}' }} INSERT {{ ?s ?p '{new}' }} WHERE {{ ?s ?p '{old}' }}");
    edit("bens", &change("typo", "canary"));
    edit("phone", "INSERT { ?s <x:phone> 'canary' } WHERE { ?s <x:flat> 1 }");
    edit("anns", &change("anns", "kept"));
    edit("own", "INSERT { <x:new> <x:says> 'kept' . [] <x:about> <x:new> } WHERE {}");
    assert!(!cluster.tessera(&["corrections", "--orphaned"]).contains("canary"));
    release(&cluster, "2?graph=x:lab", &format!("{ann} :ben :address [ :street 'other' ] ."));
    assert_ends(&cluster, &["<x:ben>"], 2, "only an earlier version links");
    for id in ["empty", "empty-too"] {
        save(&cluster, id, "");
        cluster.tessera(&["run"]);
    }

    // The refused erasure has read the last version with the links, which stays until that hold has ended.
    wait_until("only the last three versions are kept", || {
        let found = cluster.send(0, "POST", "/admin/mentions", "application/json", r#"["<x:ben>"]"#).json();
        found["earlier"].as_array().unwrap().len() == 2
    });
    // The second time, a purge has taken what the corrections deleted.
    for _ in 0..2 {
        let output = erase(&cluster, &["--grace", "0s", "<x:ben>"]).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success() && said.contains("purged: ") && !said.contains("kept"), "{said}");
        assert_eq!(said.matches("\"canary\"").count(), 3, "{said}");
    }
    assert_eq!(cluster.tessera(&["corrections", "--orphaned"]).matches("\"canary\"").count(), 3);
    edit("gone", "DELETE { ?s ?p 'canary' } WHERE { ?s ?p 'canary' }");
    assert_ends(&cluster, &["--grace", "0s", "<x:ben>"], 0, "erased:");
    assert_only_kept(&cluster, 3);
    assert_eq!(files_with(&cluster.data(0), "canary"), [] as [PathBuf; 0]);
}

#[test]
fn a_repeated_erasure_takes_what_came_before_the_link() {
    let cluster = Cluster::start(TESSERA, 3);
    cluster.tessera(&["admin", "owns", "^<x:patient>", "^<x:patient>/<x:result>"]);
    release(&cluster, "ward-1?graph=x:ward", ":ben :age 1 . :ann :says 'kept' .");
    assert_ends(&cluster, &["--grace", "0s", "<x:ben>"], 0, "erased:");
    release(
        &cluster,
        "lab?graph=x:lab",
        ":visit :says 'canary' ; :result :r . :r :says 'canary' . :other :says 'kept' .",
    );
    release(&cluster, "ward-2?graph=x:ward", ":visit :patient :ben . :ann :says 'kept' .");
    assert_ends(&cluster, &["--grace", "0s", "<x:ben>"], 0, "erased:");
    assert_only_kept(&cluster, 2);
    (0..3).for_each(|node| assert_eq!(files_with(&cluster.data(node), "canary"), [] as [PathBuf; 0]));
    assert_unsettled(
        &cluster,
        "ward-3?graph=x:ward",
        ":visit :patient :ann . :ann :says 'kept' .",
        &["<x:visit>"],
    );
    assert_eq!(cluster.put_batch(0, "edit", "<x:r> <x:says> \"again\" .").status, 400);
    assert_eq!(cluster.tessera(&["admin", "block", "--undo", "<x:ben>"]).trim(), "0 terms are blocked");
}
