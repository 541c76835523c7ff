//! Edits outlive releases, and purges.

use crate::Site;
use crate::repeats::REPLACE;

impl Site {
    /// Sends a release that has these people, and says who is then in the lab.
    fn deliver_people(&self, options: &str, people: &str) -> String {
        let rows = String::from_iter(people.split(' ').map(|it| format!(":{it} :is :here . ")));
        self.ok(&format!("{REPLACE} {options}"), &self.file("lab.ttl", &rows));
        self.in_the_lab()
    }

    /// New clusters from a backup and from a salvage of this one, each with the path of that.
    pub fn restored_both_ways(mut self) -> [(String, Self); 2] {
        let (places, last) = (["backup", "salvage"].map(|it| self.path(it)), self.latest());
        self.ok("backup", &places[0]);
        self.running().into_iter().for_each(|node| self.kill(node));
        self.salvage(&places[1]);
        places.map(|place| {
            let new = Self::start(1);
            new.ok(&format!("restore --last-seen {last}"), &place);
            (place, new)
        })
    }
}

#[test]
fn each_kind_of_deletion_outlives_releases_before_and_after_a_purge() {
    let site = Site::start(1);
    let deletions = [
        ("DELETE DATA { GRAPH :lab { :secret :is :here } }", "ann "),
        ("DELETE DATA { :secret :is :here }", "ann "),
        ("DELETE WHERE { GRAPH :lab { ?s ?p ?o } }", ""),
        ("INSERT DATA { GRAPH :copy { :ann :is :here } } ; COPY :copy TO :lab ; DROP GRAPH :copy", "ann "),
    ];
    for (deletion, left) in deletions {
        assert_eq!(site.deliver_people("--again", "ann secret"), "ann secret");
        site.update("", &format!("{deletion} ; INSERT DATA {{ GRAPH :lab {{ :zoe :is :here }} }}"));
        assert_eq!(site.deliver_people("", "ann ben"), format!("{left}ben zoe"), "{deletion}");
        assert_eq!(site.deliver_people("", "ann cy secret"), format!("{left}cy zoe"), "{deletion}");
        site.ok("verify", "");
        site.ok("admin purge", "");
        assert_eq!(site.deliver_people("", "ann dee secret"), format!("{left}dee zoe"), "{deletion}");
        assert_eq!(site.on_disk("x:secret"), Vec::<std::path::PathBuf>::new(), "{deletion}");
    }
    assert_eq!(site.deliver_people("--again", "ann secret"), "ann secret");
}

#[test]
fn a_purged_mask_holds_for_a_draft_and_is_in_a_backup_and_a_salvage() {
    let site = Site::sealing(3);
    site.deliver_people("", "ann secret");
    site.update("", "DELETE DATA { GRAPH :lab { :secret :is :here } }");
    site.deliver_people("--draft night", "ann ben cy secret");
    site.update("--draft night", "DELETE DATA { GRAPH :lab { :cy :is :here } }");
    site.ok("admin purge", "");
    assert_eq!(site.select("--draft night", "GRAPH :lab { ?x :is :here }"), "ann ben");
    site.ok("draft publish night", "");
    for (place, new) in site.restored_both_ways() {
        assert_eq!(new.deliver_people("", "ann cy dee secret"), "ann dee", "{place}");
    }
}

#[test]
fn a_proof_names_the_correction_and_not_a_later_release() {
    let site = Site::start(1);
    site.deliver_people("", "ann");
    site.update("--id correction", "INSERT DATA { GRAPH :lab { :zoe :is :here } }");
    site.deliver_people("--id tuesday", "ann ben");
    for (triple, batch) in [("<x:zoe> <x:is> <x:here>", "correction"), ("<x:ben> <x:is> <x:here>", "tuesday")]
    {
        let proof = site.ok(&format!("explain {triple}"), "");
        assert!(proof.contains(batch), "{proof}");
    }
}

#[test]
fn what_makes_a_graph_equal_some_content_edits_only_the_rows_that_differ() {
    let (site, content) = (Site::start(1), ":ann :is :here . :ben :is :here . :zoe :is :here .");
    let put = |id: &str, query: &str, rows: &str| {
        let (url, body) =
            (site.url(0, &format!("/store?graph=x:lab{query}")), format!("{}{rows}", crate::PREFIXES));
        let headers = [("content-type", "text/turtle"), (tessera_api::BATCH_HEADER, id)];
        tessera_testkit::cluster::request("PUT", &url, &headers, body.as_bytes()).status
    };
    let ways: [&dyn Fn(); 3] = [
        &|| {
            assert_eq!(
                [put("put", "", content), put("put", "", content), put("put", "", "")],
                [200, 200, 409]
            )
        },
        &|| {
            assert_eq!(put("drafted", "&draft=d", content), 200);
            site.ok("draft publish d", "");
        },
        &|| {
            drop(
                site.update("", &format!("INSERT DATA {{ GRAPH :new {{ {content} }} }} ; MOVE :new TO :lab")),
            )
        },
    ];
    for make_equal in ways {
        site.deliver_people("--again", "ann ben cy");
        make_equal();
        assert_eq!(site.in_the_lab(), "ann ben zoe");
        assert_eq!(site.deliver_people("", "ann cy dee"), "ann dee zoe");
    }
}

#[test]
fn a_deletion_without_a_graph_holds_although_the_release_beneath_it_is_withdrawn() {
    let site = Site::start(1);
    site.deliver_people("--id monday", "ann");
    site.deliver_people("--id tuesday", "ann ben");
    site.update("", "DELETE DATA { :ben :is :here }");
    assert!(site.fails("withdraw", "monday").contains("withdraw tuesday first"));
    site.ok("withdraw", "tuesday");
    assert_eq!(site.deliver_people("--id wednesday", "ann ben cy"), "ann cy");
    site.update("", "DROP GRAPH :lab");
    assert!(site.fails("withdraw", "wednesday").contains("dropped since"));
}

#[test]
fn a_publishers_patch_moves_the_head_beneath_the_corrections() {
    let site = Site::start(1);
    let patch = |name: &str, rows: &str| {
        let row = |it: &str| format!("{} <x:{}> <x:is> <x:here> .\n", &it[..1], &it[1..]);
        std::fs::write(site.path(name), String::from_iter(rows.split(' ').map(row))).unwrap();
        site.path(name)
    };
    let (send, one) =
        ("ingest --source x:lab", patch("one.rdfp", "Dben Aben Acy Dcy Dann Dnobody Adee Asecret Azoe"));
    assert!(site.fails(send, &one).contains("has no release"));
    site.deliver_people("", "ann ann ben zoe");
    site.update(
        "",
        "DELETE DATA { GRAPH :lab { :secret :is :here } } ; INSERT DATA { GRAPH :lab { :zoe :is :here } }",
    );
    let two = patch("two.rdfp", "Dzoe Aeve");
    for said in [": saved as", "already saved"] {
        assert_eq!(site.ok(&format!("{send} {one}"), &two).matches(said).count(), 2);
        assert_eq!(site.in_the_lab(), "ben dee eve zoe");
    }
    assert!(site.fails(send, &one).contains("--again"));
    std::fs::write(site.path("blank.rdfp"), "D _:b <x:is> <x:here> .\n").unwrap();
    assert!(site.fails(send, &site.path("blank.rdfp")).contains("blank nodes"));
    let all = patch("all.rdfp", "Dben Ddee Deve Dsecret Dzoe");
    assert!(site.fails(send, &all).contains("under a tenth"));
    site.ok(&format!("{send} --force --draft unused"), &all);
    // A whole release is compared with what the patches have left.
    assert_eq!(site.deliver_people("", "ann ben cy nobody secret"), "ann ben cy nobody zoe");

    site.ok("admin purge", "");
    let three = patch("three.rdfp", "Asecret Dcy");
    (0..2).for_each(|_| drop(site.ok(&format!("{send} --draft night --id three"), &three)));
    site.ok("draft publish night", "");
    assert_eq!(site.in_the_lab(), "ann ben nobody zoe");
    site.ok("withdraw three", "");
    assert_eq!(site.in_the_lab(), "ann ben cy nobody zoe");
    site.ok("verify", "");
}
