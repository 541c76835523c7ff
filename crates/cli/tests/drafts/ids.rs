//! An id lives in one place, and a file that two drafts have undoes no edit.

use crate::Site;

#[test]
fn a_drafts_id_is_refused_elsewhere_until_that_draft_has_ended() {
    let site = Site::start(1);
    let put = |id: &str, to: &str| {
        site.ask("PUT", &format!("/batches/{id}{to}"), "text/turtle", &format!("<x:{id}> <x:is> <x:here> ."))
    };
    for (id, end, then) in [("published", "publish", 200), ("discarded", "discard", 201)] {
        assert_eq!([(); 2].map(|()| put(id, "?draft=trial").status), [201, 200]);
        for to in ["", "?draft=other"] {
            let answer = put(id, to);
            assert!(answer.status == 409 && answer.text.contains("is in draft trial"), "{answer:?}");
        }
        let update = format!("INSERT DATA {{ <x:{id}> <x:is> <x:here> }}");
        assert!(site.fails(&format!("update --id {id}"), &update).contains("Publish or discard"));
        site.ok(&format!("draft {end} trial"), "");
        assert_eq!(put(id, "").status, then);
        assert_eq!(put(id, "?draft=other").status, 200);
    }
    site.ok("run", "");
    assert_eq!(site.select("", "?x :is :here"), "discarded published");
    assert!(!site.ok("batches --draft other", "").contains("again"));
}

#[test]
fn a_file_that_waits_in_a_draft_does_not_go_live_beside_it_even_after_a_purge() {
    for options in ["", "--replace"] {
        let site = Site::start(1);
        let (file, ingest) =
            (site.file("lab.ttl", ":ben :has :gout ."), format!("ingest --graph x:lab {options}"));
        site.ok(&format!("{ingest} --draft work"), &file);
        site.ok("admin purge", "");
        assert!(site.fails(&ingest, &file).contains("is in draft work"));
        site.ok("draft publish work", "");
        site.ok(&ingest, &file);
        assert_eq!(site.json("GET", "/batches").as_array().unwrap().len(), 1);
    }
}

#[test]
fn a_draft_that_was_left_open_holds_up_no_later_night_and_undoes_no_later_edit() {
    let events = ["nothing", "other edit", "withdrawal", "edit", "purged edit"];
    for (options, event) in ["", "--replace"].into_iter().flat_map(|it| events.map(|event| (it, event))) {
        let site = Site::start(1);
        let file = site.file("lab.ttl", ":ben :has :gout . :ann :has [ :is :flu ] .");
        let deliver = |night| site.ok(&format!("ingest --graph x:lab {options} --draft {night}"), &file);
        ["monday", "tuesday", "wednesday"].into_iter().for_each(|night| _ = deliver(night));
        site.ok("draft publish wednesday", "");
        site.ok("draft discard monday", "");
        // Its id now has a number, although the first is free again.
        deliver("thursday");
        site.ok("draft publish thursday", "");
        let listed = site.json("GET", "/batches");
        assert_eq!(listed.as_array().unwrap().len(), 1);
        match event {
            "nothing" => {}
            "other edit" => _ = site.update("", "INSERT DATA { GRAPH :notes { :a :b :c } }"),
            "withdrawal" => _ = site.ok("withdraw", listed[0]["batch"].as_str().unwrap()),
            _ => _ = site.update("", "DELETE DATA { GRAPH :lab { :ben :has :gout } }"),
        }
        (event == "purged edit").then(|| site.ok("admin purge", ""));
        if events[..3].contains(&event) {
            site.ok("draft publish tuesday", "");
        } else {
            assert!(site.fails("draft publish tuesday", "").contains("has not seen"), "{options} {event}");
            assert_eq!(site.select("", "?x :has :gout"), "");
            site.ok("draft publish tuesday --force", "");
        }
        assert_eq!(site.select("", "?x :has []"), "ann ben", "{options} {event}");
    }
}

/// Release 0.5 gave such ids to the batches of a draft that had gone live too.
#[test]
fn a_renamed_batch_is_not_published_after_a_purge_that_it_took_part_in() {
    let site = Site::start(1);
    site.update("--draft cut", "INSERT DATA { GRAPH :g { :note :is :here . :typo :is :here } }");
    site.update("--draft cut", "DELETE DATA { GRAPH :g { :typo :is :here } }");
    site.update("--draft cut --id bad-again-9-1", "DELETE DATA { GRAPH :g { :note :is :here } }");
    site.ok("withdraw bad-again-9-1 --draft cut", "");
    site.ok("admin purge", "");
    assert!(site.fails("draft publish cut", "").contains("a purge may have erased"));
    site.ok(&format!("draft publish cut --if-match {}", site.latest()), "");
}
