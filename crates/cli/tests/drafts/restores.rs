//! What restores and salvages make of drafts, and of the order of batches.

use serde_json::json;
use tessera_testkit::cluster::wait_until;

use crate::Site;
use crate::forked_histories::Steps;

pub const TAKE_BACK: &str = "restore --last-seen 20";

impl Site {
    /// Two disks of three lose some changes, and go on with others. The third then raises the alarm, and all are salvaged.
    pub fn forked(common: impl Fn(&Self), lost: impl Fn(&Self), since: impl Fn(&Self)) -> (Self, String) {
        Self::fork(Self::start(3), &common, &lost, &since)
    }

    pub fn fork(mut site: Self, common: Steps, lost: Steps, since: Steps) -> (Self, String) {
        common(&site);
        site.copy_disks(&[0, 1]);
        lost(&site);
        site.start_on_copied_disks(&[0, 1]);
        site.go_on_without(2);
        site.ok("admin copies --batch 2", "");
        since(&site);
        site.start_node(2, &[]);
        wait_until("the alarm is raised", || site.get(0, "/status").text.contains("has lost"));
        let place = site.path("salvage");
        site.salvage(&place);
        (site, place)
    }

    pub fn add_gene(&self, options: &str, name: &str) {
        self.update(
            &format!("{options} --id {name}"),
            &format!("INSERT DATA {{ GRAPH :g {{ :{name} a :Gene }} }}"),
        );
    }

    fn release(&self, options: &str, name: &str, more_triples: usize) {
        let more = String::from_iter((0..more_triples).map(|number| format!(":s{number} :p {number} .\n")));
        let file = self.file("release.ttl", &format!(":{name} a :Gene .\n{more}"));
        self.ok(&format!("ingest {options} --replace --graph x:g --id {name}"), &file);
    }

    /// Deletes the chunks with this word from the one node's disk.
    pub fn lose_batch(&mut self, id: &str, word: &str) {
        self.kill(0);
        let chunks = crate::keeping::files_with(&self.data(0).join("files"), word)
            .into_iter()
            .filter(|path| tessera_node::files::may_be_chunk(path));
        chunks.for_each(|path| std::fs::remove_file(path).unwrap());
        self.start_all();
        wait_until("the batch is named", || self.status(0)["lost_batches"]["batches"] == json!([id]));
    }

    fn genes(&self, options: &str) -> String {
        self.select(options, "?x a :Gene")
    }

    pub fn draft_names(&self) -> Vec<String> {
        let drafts = self.json("GET", "/drafts");
        drafts.as_array().unwrap().iter().map(|it| it["draft"].as_str().unwrap().to_owned()).collect()
    }
}

#[test]
fn a_restore_publishes_nothing_until_its_drafts_are_back() {
    let (old, new) = (Site::start(1), Site::start(1));
    old.add_gene("", "live");
    (0..20).for_each(|number| old.add_gene("--draft night --no-wait", &format!("part-{number}")));
    old.ok("backup", &old.path("backup"));
    let mut restore = new.command(&["restore", &old.path("backup"), "--last-seen", "20"]);
    restore.env("TESSERA_FAILPOINTS", "restore-after-batch=crash");
    assert!(!restore.output().unwrap().status.success());
    assert_eq!(new.send(0, "POST", "/runs", "", "").status, 503);
    assert_eq!(new.get(0, "/drafts/night").status, 503);

    new.ok(TAKE_BACK, &old.path("backup"));
    assert_eq!(new.genes("--draft night"), old.genes("--draft night"));
    // The same command still succeeds once the place has a later backup.
    new.ok("draft discard night", "");
    new.ok("backup", &old.path("backup"));
    new.ok(TAKE_BACK, &old.path("backup"));
    assert_eq!(new.json("GET", "/drafts"), json!([]));
}

#[test]
fn a_draft_that_ended_in_lost_history_keeps_only_what_it_got_since() {
    let lost = |site: &Site| {
        site.add_gene("--draft brief", "brief");
        for command in ["publish night", "discard bad", "publish brief"] {
            site.ok(&format!("draft {command}"), "");
        }
        site.update("", "DELETE DATA { GRAPH :g { :night a :Gene . :brief a :Gene } }");
    };
    let common =
        |site: &Site| ["night", "bad"].into_iter().for_each(|it| site.add_gene(&format!("--draft {it}"), it));
    let (site, place) = Site::forked(common, lost, |site| site.add_gene("--draft bad", "since"));
    site.ok(TAKE_BACK, &place);
    assert_eq!((site.draft_names(), site.genes("--draft bad")), (vec!["bad".into()], "since".into()));
}

#[test]
fn the_archive_shows_that_a_draft_was_discarded() {
    let mut site = Site::start(1);
    site.ok("admin archive", &site.path("archive"));
    site.add_gene("--draft night", "bad");
    let await_drafts_in_archive = |site: &Site, count: usize| {
        let archive = tessera_backup::Archive::open(&site.path("archive"), false).unwrap();
        wait_until("the archive has caught up", || {
            let last = archive.backups().unwrap().pop();
            last.is_some_and(|name| archive.manifest(&name).unwrap().history.drafts.len() == count)
        });
    };
    site.copy_disks(&[0]);
    await_drafts_in_archive(&site, 1);
    site.ok("draft discard night", "");
    await_drafts_in_archive(&site, 0);
    site.start_on_copied_disks(&[0]);
    wait_until("the alarm is raised", || site.get(0, "/status").text.contains("the end of draft night"));
    site.ok(TAKE_BACK, &site.path("archive"));
    assert_eq!(site.json("GET", "/drafts"), json!([]));
}

#[test]
fn lost_changes_of_a_draft_go_before_those_made_since() {
    let common = |site: &Site| ["bad", "late"].into_iter().for_each(|it| site.add_gene("--draft edit", it));
    let lost = |site: &Site| {
        site.ok("withdraw --draft edit bad", "");
        site.release("--draft edit", "lost", 0);
    };
    let since = |site: &Site| {
        site.ok("withdraw --draft edit late", "");
        site.add_gene("--draft edit", "since");
    };
    let (site, place) = Site::forked(common, lost, since);
    site.ok(TAKE_BACK, &place);
    assert_eq!(site.json("GET", "/drafts/edit")["changes"].as_array().unwrap().len(), 6);
    site.ok("draft publish edit", "");
    assert_eq!(site.genes(""), "lost since");
    assert!(Site::start(1).fails(TAKE_BACK, &place).contains("both sides of a forked history"));
}

#[test]
fn lost_changes_of_a_draft_that_has_ended_since_come_back_apart() {
    let (site, place) = Site::forked(
        |site| site.add_gene("--draft night", "published"),
        |site| site.add_gene("--draft night", "lost"),
        |site| {
            site.ok("draft publish night", "");
            site.update("", "DELETE DATA { GRAPH :g { :published a :Gene } }");
        },
    );
    site.ok(TAKE_BACK, &place);
    let [name] = &site.draft_names()[..] else { panic!("{:?}", site.draft_names()) };
    assert!(name.starts_with("night-"));
    assert_eq!(site.genes(&format!("--draft {name}")), "lost");
}

#[test]
fn a_lost_erasure_reaches_a_draft_again_even_if_that_has_been_published() {
    for (is_published, options) in [(false, "--draft intake"), (true, "")] {
        let (site, place) = Site::forked(
            |site| drop(site.update("--draft intake", "INSERT DATA { :leaver a :Gene . :stayer a :Gene }")),
            |site| drop(site.ok("erase --yes <x:leaver>", "")),
            |site| drop(is_published.then(|| site.ok("draft publish intake", ""))),
        );
        site.ok(TAKE_BACK, &place);
        assert_eq!(site.genes(options), "stayer");
        wait_until("no disk has the term", || site.on_disk("leaver").is_empty());
    }
}

#[test]
fn a_lost_batch_of_a_draft_passes_an_erasure_only_on_request() {
    let (site, place) = Site::forked(
        |site| site.add_gene("", "leaver"),
        |site| drop(site.update("--draft night --id lost", "INSERT DATA { :leaver a :Gene }")),
        |site| drop(site.ok("erase --yes <x:leaver>", "")),
    );
    assert!(site.fails(TAKE_BACK, &place).contains("the lost batch lost may hold triples"));
    site.ok(&format!("{TAKE_BACK} --accept-data-loss"), &place);
    assert_eq!(site.genes("--draft night"), "");
}

#[test]
fn a_lost_release_goes_before_its_correction_whatever_began_the_fork() {
    let lost = |site: &Site| {
        site.add_gene("--draft night", "resent");
        site.release("--draft night", "wrong", 12_000);
        site.ok("draft publish night", "");
    };
    let since = |site: &Site| {
        site.update("", "DELETE DATA { GRAPH :g { :wrong a :Gene } }");
        ["right", "mistake", "resent"].into_iter().for_each(|name| site.add_gene("", name));
        site.ok("withdraw mistake", "");
        site.ok("run", "");
    };
    let (mut site, place) = Site::forked(|site| site.add_gene("", "first"), lost, since);
    site.ok(TAKE_BACK, &place);
    assert_eq!(site.genes(""), "right");

    let new = Site::start(1);
    assert!(new.fails(TAKE_BACK, &place).contains("both sides of a forked history"));
    new.ok(&format!("{TAKE_BACK} --keep-lost-batches"), &place);
    assert_eq!(new.genes(""), "right");

    // From now on it is one history, whose records outlast a backup and a salvage.
    site.ok("admin copies --batch 3", "");
    site.add_gene("", "last");
    site.add_gene("--no-wait --draft sync", "recorded-after-it");
    let records = |site: &Site| {
        [1, 2, 3, 4, 5, 6, 21, 22].map(|it| site.json("GET", &format!("/versions/{it}"))["batches"].take())
    };
    let before = records(&site);
    site.ok("backup", &site.path("backup"));
    (0..3).for_each(|node| site.kill(node));
    site.salvage(&site.path("again"));
    for place in ["backup", "again"] {
        let new = Site::start(1);
        new.ok("restore --last-seen 30", &site.path(place));
        assert_eq!(records(&new), before, "{place}");
    }
}

#[test]
fn a_release_that_one_side_has_withdrawn_and_the_other_purged_takes_a_decision() {
    let withdraw: fn(&Site) = |site| drop(site.ok("withdraw second", ""));
    let purge: fn(&Site) = |site| drop(site.ok("admin purge", ""));
    for (lost, since, held) in [(withdraw, purge, "second"), (purge, withdraw, "first")] {
        let common = |site: &Site| ["first", "second"].into_iter().for_each(|name| site.release("", name, 0));
        let (site, place) = Site::forked(common, lost, since);
        assert!(site.fails(TAKE_BACK, &place).contains("has withdrawn second"));
        site.ok(&format!("{TAKE_BACK} --accept-data-loss"), &place);
        assert_eq!(site.genes(""), held);
    }
}

#[test]
fn a_backup_buries_no_shapes_and_nothing_of_a_draft() {
    type Change = fn(&Site);
    let changes: [(Change, &str); 4] = [
        (|site| site.add_gene("--draft edit", "more"), "a change of draft edit"),
        (|site| site.add_gene("--draft other", "more"), "a change of draft other"),
        (|site| drop(site.ok("draft discard edit", "")), "the end of a draft"),
        (
            |site| {
                let shapes =
                    "PREFIX sh: <http://www.w3.org/ns/shacl#> :S sh:targetClass :Gene ; sh:nodeKind sh:IRI .";
                site.ok("admin shapes", &site.file("shapes.ttl", shapes));
            },
            "a change of shapes",
        ),
    ];
    for (change, lacking) in changes {
        let old = Site::start(1);
        old.add_gene("--draft edit", "first");
        old.ok("backup", &old.path("place"));
        let new = Site::restored_from(&old.path("place"));
        change(&old);
        old.ok("backup", &old.path("place"));
        assert!(new.fails("backup --keep 1", &old.path("place")).contains(lacking), "{lacking}");
    }
}

#[test]
fn a_backup_refills_a_batch_of_a_draft_before_and_after_its_publication() {
    let mut site = Site::start(1);
    let file = site.file("lab.ttl", ":lab a :Gene ; :has [ :is 'only-in-the-chunk' ] .");
    site.ok("ingest --draft night --replace --graph x:g --id lab", &file);
    site.ok("backup", &site.path("backup"));
    let refill = |site: &mut Site| {
        site.lose_batch("lab", "only-in-the-chunk");
        assert!(site.ok("restore", &site.path("backup")).contains("refilled 1 of 1"));
    };
    refill(&mut site);
    site.ok("draft publish night", "");
    // From here on, other labels would be refused.
    site.update("", "INSERT { ?node :is :checked } WHERE { :lab :has ?node }");
    refill(&mut site);
    site.ok("run --rebuild", "");
    assert_eq!(site.select("", "?x :has [ :is :checked ]"), "lab");
}

#[test]
fn a_batch_that_was_given_up_does_not_pass_for_an_empty_one() {
    let mut site = Site::start(1);
    site.update("--id lab", "INSERT DATA { :lab :is 'only-in-the-chunk' }");
    site.lose_batch("lab", "only-in-the-chunk");
    site.ok("withdraw lab", "");
    assert!(site.fails("verify --version 1", "").contains("lab has lost the chunks"));
    assert_eq!(site.ask("GET", "/batches/lab/content", "", "").status, 410);
}

#[test]
fn a_backup_is_not_given_the_chunks_of_another_batch_with_the_same_id() {
    let site = Site::start(1);
    site.add_gene("--draft night", "delivery");
    let record = site.json("GET", "/admin/backup")["drafts"][0]["changes"][0]["record"].take();
    let [key, checksum] = [&record["batch"], &record["checksums"][0]].map(|it| it.as_str().unwrap());
    let path = format!("/admin/backup/batches/{}/0?checksum={checksum}", key.replace('\u{1f}', "%1F"));
    site.ok("draft discard night", "");
    site.update("--id delivery", "INSERT DATA { :other a :Gene }");
    assert_eq!(site.ask("GET", &path, "", "").status, 404);
}

#[test]
fn a_restore_keeps_copies_retention_and_empty_drafts() {
    let mut old = Site::start(3);
    for setting in ["copies --segment 3", "keep-versions 9", "keep-changes 30days"] {
        old.ok(&format!("admin {setting}"), "");
    }
    old.json("PUT", "/drafts/ended");
    old.ok("draft discard ended", "");
    old.json("PUT", "/drafts/quiet");
    old.add_gene("", "first");
    old.ok("backup", &old.path("backup"));
    (0..3).for_each(|node| old.kill(node));
    old.salvage(&old.path("salvage"));
    let settings = |site: &Site| {
        ["segment_copies", "versions_kept", "changes_kept_seconds"].map(|name| site.status(0)[name].take())
    };
    let same = Site::start(3);
    let restored = same.command(&["restore", &old.path("backup"), "--last-seen", "1"]).output().unwrap();
    assert!(restored.status.success() && String::from_utf8_lossy(&restored.stderr).contains("revocations"));
    assert_eq!(settings(&same), [3, 9, 30 * 86_400]);
    assert_eq!(same.draft_names(), ["quiet"]);

    let smaller = Site::start(1);
    smaller.ok("admin keep-versions 3", "");
    smaller.ok(TAKE_BACK, &old.path("salvage"));
    assert_eq!(settings(&smaller), [1, 3, 30 * 86_400]);
    assert_eq!(smaller.draft_names(), ["quiet"]);
}

#[test]
fn a_chunk_that_a_lost_purge_had_erased_holds_up_no_later_purge() {
    let chunk = std::cell::OnceCell::new();
    let lost = |site: &Site| {
        site.update("--id mistake --no-wait", "INSERT DATA { :donor :is 'a-mistake' }");
        let path = crate::keeping::files_with(&site.data(2).join("files"), "a-mistake").remove(0);
        chunk.set((path.file_name().unwrap().to_owned(), std::fs::read(path).unwrap())).unwrap();
        site.ok("withdraw mistake", "");
        site.ok("admin purge", "");
        site.add_gene("", "recorded-after-it");
    };
    let since = |site: &Site| {
        let (name, bytes) = chunk.get().unwrap();
        std::fs::write(site.data(0).join("files").join(name), bytes).unwrap();
    };
    let (site, place) = Site::forked(|site| site.add_gene("", "first"), lost, since);
    site.ok(TAKE_BACK, &place);
    wait_until("no disk has the chunk", || site.on_disk("a-mistake").is_empty());
    site.ok("admin purge", "");
}

#[test]
fn a_lost_batch_passes_an_unpurged_erasure_or_a_block_only_on_request() {
    for command in ["erase --yes --no-purge <x:leaver>", "admin block <x:leaver>"] {
        let (site, place) = Site::forked(
            |site| site.add_gene("", "leaver"),
            |site| drop(site.update("--id lost", "INSERT DATA { :leaver :is :ill }")),
            |site| drop(site.ok(command, "")),
        );
        assert!(site.fails(TAKE_BACK, &place).contains("since been erased or blocked"), "{command}");
        site.ok(&format!("{TAKE_BACK} --accept-data-loss"), &place);
        assert_eq!(site.select("", "?x :is :ill"), "");
    }
}

#[test]
fn a_restored_draft_does_not_undo_later_rules() {
    let old = Site::start(1);
    old.ok("admin rules --draft edit rdfs", "");
    old.ok("admin rules rdfs equality", "");
    old.ok("backup", &old.path("backup"));
    let new = Site::restored_from(&old.path("backup"));
    assert!(new.fails("draft publish edit", "").contains("would undo a later change of the live rules"));
}

#[test]
fn a_cluster_that_has_done_nothing_since_gets_the_records_of_lost_versions_back() {
    let records = |site: &Site| {
        ["versions/2", "versions/3", "batches/lost"].map(|it| site.json("GET", &format!("/{it}")))
    };
    let before = std::cell::OnceCell::new();
    let common = |site: &Site| {
        site.ok("admin block <x:stranger>", "");
        site.add_gene("", "first");
    };
    let lost = |site: &Site| {
        site.add_gene("", "lost");
        site.ok("withdraw first", "");
        site.add_gene("", "last");
        before.set(records(site)).unwrap();
        site.add_gene("--draft sync --no-wait", "recorded-after-it");
    };
    let (site, place) = Site::forked(common, lost, |_| {});
    site.ok(TAKE_BACK, &place);
    assert_eq!(Some(&records(&site)), before.get());
    assert_eq!(site.genes(""), "last lost");
    site.ok("verify", "");
    assert!(site.ok("diff --since 1", "").contains("x:lost"));
}
