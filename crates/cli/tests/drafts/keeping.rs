//! Drafts in purges, backups and salvages, and after restarts.

use std::fs;
use std::path::{Path, PathBuf};

use serde_json::json;
use tessera_testkit::cluster::wait_until;

use crate::Site;

/// So few terms are stored as they are.
pub fn files_with(path: &Path, word: &str) -> Vec<PathBuf> {
    let holds = |bytes: Vec<u8>| bytes.windows(word.len()).any(|window| window == word.as_bytes());
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().flat_map(|entry| files_with(&entry.path(), word)).collect(),
        Err(_) => Vec::from_iter(fs::read(path).is_ok_and(holds).then(|| path.to_owned())),
    }
}

impl Site {
    pub fn path(&self, name: &str) -> String {
        self.directory().join(name).display().to_string()
    }

    pub fn on_disk(&self, word: &str) -> Vec<PathBuf> {
        self.running().into_iter().flat_map(|node| files_with(&self.data(node), word)).collect()
    }

    pub fn salvage(&self, to: &str) {
        let directories = Vec::from_iter((0..3).map(|node| self.data(node).display().to_string()));
        self.ok(&format!("salvage {} --accept-old-disks --to", directories.join(" ")), to);
    }

    /// Has the cluster go on from two disks that lack some `changes`, and then starts the third node.
    pub fn lose(&mut self, changes: impl FnOnce(&Self)) {
        (0..3).for_each(|node| self.kill(node));
        for node in 0..2 {
            let copy = std::process::Command::new("cp")
                .arg("-a")
                .arg(self.data(node))
                .arg(self.path(&format!("old-{node}")))
                .status();
            assert!(copy.unwrap().success());
        }
        self.start_all();
        changes(self);
        (0..3).for_each(|node| self.kill(node));
        for node in 0..2 {
            fs::remove_dir_all(self.data(node)).unwrap();
            fs::rename(self.path(&format!("old-{node}")), self.data(node)).unwrap();
            self.start_node(node, &[]);
        }
        self.go_on_without(2);
        self.start_node(2, &[]);
    }

    pub fn restored_from(backup: &str) -> Self {
        let site = Self::start(1);
        site.ok("restore --last-seen 20", backup);
        site
    }
}

#[test]
fn a_purge_erases_from_drafts_and_they_still_do_the_same() {
    let site = Site::start(3);
    site.update(
        "--id first",
        "INSERT DATA { :a :is 'deleted-twice', :stays, :goes . GRAPH :g { :b :is :replaced } }",
    );
    site.update("--draft gone", "INSERT DATA { :a :is 'discarded-word' }");
    site.update("--draft edit --id wrong", "INSERT DATA { :a :is 'withdrawn-word' }");
    site.ok("withdraw --draft edit wrong", "");
    site.ok("ingest --draft edit --replace --graph x:g", &site.file("g.ttl", ":b :is :new, 'undone-word' ."));
    site.update("--draft edit", "DELETE DATA { :b :is 'undone-word' . :a :is 'deleted-twice', :goes }");
    site.update(
        "--draft edit",
        "INSERT { :c :is :read } WHERE { FILTER NOT EXISTS { ?s ?p 'quoted-word' } }",
    );
    site.ok("withdraw --draft late first", "");
    site.ok("draft discard gone", "");
    site.update("", "DELETE DATA { :a :is 'deleted-twice' }");
    let words = ["deleted-twice", "withdrawn-word", "undone-word", "quoted-word"];
    words.iter().for_each(|word| assert!(!site.on_disk(word).is_empty(), "{word}"));

    site.ok("admin purge", "");
    site.ok("backup", &site.path("purged"));
    for word in words.into_iter().chain(["discarded-word"]) {
        assert_eq!(
            [site.on_disk(word), files_with(site.path("purged").as_ref(), word)].concat(),
            [] as [PathBuf; 0],
            "{word}"
        );
    }
    assert_eq!(site.select("--draft edit", "[] :is ?x"), "new read stays");
    assert_eq!(
        Site::restored_from(&site.path("purged")).select("--draft edit", "[] :is ?x"),
        "new read stays"
    );
    assert!(site.fails("draft publish late", "").contains("before a purge"));
    assert!(site.fails("draft publish edit", "").contains("--if-match 3"));
    site.ok("draft publish edit --if-match 3", "");

    site.ok("backup", &site.path("published"));
    assert_eq!(Site::restored_from(&site.path("published")).select("", "[] :is ?x"), "new read stays");
    site.ok("admin purge", "");
    assert_eq!(site.select("", "[] :is ?x"), "new read stays");
}

#[test]
fn erase_finds_a_term_in_drafts() {
    let site = Site::start(3);
    site.update("", "INSERT DATA { :leaver :is 'live-secret' . :a :is :kept }");
    site.update(
        "--draft one",
        "INSERT DATA { :leaver owl:sameAs :alias . :alias :has [ :is 'draft-secret' ] . :b :is :new }",
    );
    site.update(
        "--draft two --no-wait",
        "DELETE DATA { :leaver :is 'live-secret' }; INSERT DATA { :newcomer :is 'other-secret' }",
    );
    assert!(site.ok("erase --yes --unclear erase <x:leaver>", "").contains("draft-secret"));
    site.ok("erase --yes <x:newcomer>", "");
    for word in ["leaver", "newcomer", "-secret"] {
        assert_eq!(site.on_disk(word), [] as [PathBuf; 0], "{word}");
    }
    ["one", "two"].into_iter().for_each(|name| _ = site.ok("draft publish", name));
    assert_eq!(site.select("", "[] :is ?x"), "kept new");
}

#[test]
fn drafts_outlast_a_restart_and_come_back_from_a_backup_and_from_a_salvage() {
    let mut site = Site::start(3);
    site.update("--id old", "INSERT DATA { :old a :Gene }");
    site.update("", "INSERT DATA { :Gene rdfs:subClassOf :Locus . :a a :Gene }");
    site.ok("withdraw --draft night old", "");
    site.update("--draft night", "INSERT { :copy a ?class } WHERE { :a a ?class }");
    site.ok("admin rules --draft night rdfs", "");
    site.update("--draft gone", "INSERT DATA { :gone a :Gene }");
    site.ok("backup", &site.path("backup"));
    site.ok("draft discard gone", "");
    site.ok("ingest --draft night --replace --graph x:g", &site.file("g.ttl", ":b a :Gene ; :has [] ."));
    site.ok("backup --keep 1", &site.path("backup"));
    let (closure, changes) =
        (site.lines("export --draft night"), site.json("GET", "/drafts/night")["changes"].clone());

    (0..3).for_each(|node| site.kill(node));
    site.salvage(&site.path("salvage"));
    site.start_all();
    assert_eq!(site.lines("export --draft night"), closure);
    for place in ["backup", "salvage"] {
        let new = Site::restored_from(&site.path(place));
        assert_eq!(new.lines("export --draft night"), closure);
        assert_eq!(new.json("GET", "/drafts/night")["changes"], changes);
        assert_eq!(new.select("", "?x a :Locus"), "a old");
        new.update("", "INSERT DATA { :c a :Other }");
        new.ok("draft publish night", "");
        new.ok("restore --last-seen 20", &site.path(place));
        assert_eq!(
            (new.select("", "?x a :Locus").as_str(), new.json("GET", "/drafts")),
            ("a b copy", json!([]))
        );
    }
}

#[test]
fn changes_of_drafts_that_old_disks_lack_raise_the_alarm_and_are_taken_back() {
    let mut site = Site::start(3);
    site.update("--draft early", "INSERT DATA { :a a :Gene }");
    site.lose(|site| {
        site.update("--draft early", "INSERT DATA { :b a :Gene }");
        site.update("--draft late", "INSERT DATA { :c a :Gene }");
    });
    wait_until("the alarm is raised", || site.get(0, "/drafts").text.contains("change 2 of draft early"));

    site.salvage(&site.path("salvage"));
    site.ok("restore --last-seen 5", &site.path("salvage"));
    assert_eq!(
        ["early", "late"].map(|name| site.select(&format!("--draft {name}"), "?x a :Gene")),
        ["a b", "c"]
    );
}

#[test]
fn a_draft_can_be_read_after_a_purge_has_overruled_its_withdrawal_among_sealed_batches() {
    let mut site = Site(tessera_testkit::cluster::Cluster::stopped(crate::TESSERA, 1));
    site.environment.push(("TESSERA_VOLUME_RECORDS".into(), "3".into()));
    site.start_all();
    site.init();
    site.ask("PUT", "/batches/first?replace=true&graph=x:g", "text/turtle", "<x:a> <x:is> <x:old> .");
    (0..12).for_each(|number| drop(site.update("", &format!("INSERT DATA {{ :b :is {number} }}"))));
    site.ok("withdraw --draft edit first", "");
    assert_eq!(site.select("--draft edit", ":a :is ?x"), "");
    site.ok("admin purge", "");
    assert_eq!(site.select("--draft edit", ":a :is ?x"), "old");
}

#[test]
fn sealing_a_batch_that_was_purged_in_its_draft_makes_no_other_batch_final() {
    let mut site = Site(tessera_testkit::cluster::Cluster::stopped(crate::TESSERA, 1));
    site.environment.push(("TESSERA_VOLUME_RECORDS".into(), "3".into()));
    site.start_all();
    site.init();
    let put = |path: &str| assert_eq!(site.ask("PUT", path, "text/turtle", "<x:a> <x:is> 1 .").status, 201);
    put("/batches/first");
    put("/batches/drafted?draft=edit");
    site.ok("admin purge", "");
    put("/batches/later");
    site.ok("draft publish edit", "");
    (0..12).for_each(|number| put(&format!("/batches/more-{number}")));
    site.ok("run", "");
    tessera_testkit::cluster::wait_until("the draft's batch is sealed", || {
        let metrics = site.ask("GET", "/metrics", "", "").text;
        let sealed = metrics.lines().find_map(|line| line.strip_prefix("tessera_sealed_batches "));
        sealed.is_some_and(|count| count.parse::<u64>().unwrap() >= 3)
    });
    site.ok("withdraw later", "");
    assert_eq!(site.json("GET", "/status")["unfinished_purge"], false);
}
