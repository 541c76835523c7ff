//! Purges. Every byte of every disk and backup is searched for what they must erase.

use std::fs;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::process::Command;

use tessera_api::RunState;
use tessera_store::{Id, Partition, Segment};
use tessera_testkit::cluster::{Cluster, Signal, request, retried, wait_until};

use super::graphs::{PATCH, QUADS};
use super::memory::{await_long_run, long_run};
use super::{Site, TESSERA};

/// Each is in one term, which is withdrawn, replaced, deleted, cleared, or was in a clique that a report names.
const ERASED: [&str; 5] =
    ["withdrawn-donor", "replaced-donor", "deleted-donor", "cleared-donor", "aliased-donor"];
const KEPT: &str = "consenting-donor";
const SAME_AS: &str = "<http://www.w3.org/2002/07/owl#sameAs>";
const ZSTD_MAGIC: [u8; 4] = [0x28, 0xb5, 0x2f, 0xfd];

/// The terms of a chunk or a segment, which may lie in pieces in its bytes.
fn terms_of(file: &[u8]) -> Vec<Vec<u8>> {
    let mut terms = Vec::new();
    // A node adds 16 bytes to a file, and a backup none.
    for content in [file, &file[..file.len().saturating_sub(16)]] {
        // A pack has many chunks, one after another.
        let starts = (0..content.len()).filter(|at| content[*at..].starts_with(tessera_rdf::Chunk::MAGIC));
        let ends = Vec::from_iter(starts.chain([content.len()]));
        for chunk in ends.windows(2).flat_map(|ends| tessera_rdf::Chunk::decode(&content[ends[0]..ends[1]])) {
            terms.extend(chunk.terms.iter().map(<[u8]>::to_vec));
        }
        if let Ok(segment) = Segment::from_bytes(content, &std::env::temp_dir()) {
            let id = |sequence| Id::new(tessera_rdf::Kind::Iri, 0, sequence);
            let ids = Vec::from_iter(segment.dictionary.sequences().map(id));
            Partition::new(0, vec![segment.into()]).texts(&ids, |_, text| terms.push(text.to_vec()));
        }
    }
    terms
}

/// Whether `bytes`, their terms, or any compressed frame that begins anywhere in them, hold `word`.
fn holds(bytes: &[u8], word: &str) -> bool {
    let unpacked = |at: usize| {
        let mut text = Vec::new();
        let frame = zstd::Decoder::with_buffer(&bytes[at..]).unwrap();
        _ = std::io::copy(&mut frame.single_frame(), &mut text);
        text
    };
    let has_word = |text: &[u8]| text.windows(word.len()).any(|window| window == word.as_bytes());
    has_word(bytes)
        || terms_of(bytes).iter().any(|term| has_word(term))
        || (0..bytes.len()).any(|at| bytes[at..].starts_with(&ZSTD_MAGIC) && has_word(&unpacked(at)))
}

/// The files anywhere under `path` that hold `word`.
pub fn files_with(path: &Path, word: &str) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().flat_map(|entry| files_with(&entry.path(), word)).collect(),
        Err(_) => {
            Vec::from_iter(fs::read(path).is_ok_and(|bytes| holds(&bytes, word)).then(|| path.to_owned()))
        }
    }
}

#[track_caller]
fn assert_erased(path: &Path) {
    for word in ERASED {
        assert_eq!(files_with(path, word), [] as [PathBuf; 0], "{word}");
    }
}

pub fn copy_folder(from: &Path, to: &Path) {
    _ = fs::remove_dir_all(to);
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

/// The ids, with their parameters, media types and texts.
fn batches() -> Vec<(&'static str, &'static str, String)> {
    // Enough of them that chunks are really compressed. So few terms are stored as they are.
    let filler =
        String::from_iter((0..300).map(|number| format!("<x:sample-{number}> <x:of> <x:{KEPT}> .\n")));
    let release = |donor| format!("{filler}<x:{donor}> <x:has> _:b .\n_:kept <x:size> \"7\" .\n");
    vec![
        ("consent", QUADS, format!("{filler}<x:a> <x:name> \"withdrawn-donor\" .\n")),
        (
            "alias",
            QUADS,
            // A report names a clique by any one of its members.
            [2, 3].map(|other| format!("<x:aliased-donor> {SAME_AS} <x:aliased-donor-{other}> .\n")).concat(),
        ),
        ("first?graph=x:source&replace=true&again=true&tenth=false", QUADS, release("replaced-donor")),
        (
            "mixed",
            QUADS,
            format!(
                "{filler}<x:deleted-donor> <x:p> _:n .\n_:n <x:p> <x:{KEPT}> .\n<x:cleared-donor> <x:p> <x:o> <x:g> .\n<x:s> <x:p> <x:again> .\n"
            ),
        ),
        ("second?graph=x:source&replace=true&again=true&tenth=false", QUADS, release(KEPT)),
        ("emptied?graph=x:g&replace=true&again=true&tenth=false", QUADS, String::new()),
        ("back-and-forth", PATCH, "D <x:s> <x:p> <x:again> .\nA <x:s> <x:p> <x:again> .\n".into()),
    ]
}

impl Site {
    /// A cluster whose latest version asserts none of [`ERASED`], and the acknowledgements of its batches.
    fn with_a_past(nodes: usize) -> (Self, Vec<serde_json::Value>) {
        let mut cluster = Cluster::stopped(TESSERA, nodes);
        // So that only the purge can have erased anything.
        cluster.environment.push(("TESSERA_COLLECT_AFTER".into(), "1h".into()));
        cluster.start_all();
        cluster.init();
        let site = Self::of(cluster);
        let save = |(id, media_type, text): &(&str, &str, String)| site.put(id, media_type, text).json();
        let mut saved = Vec::from_iter(batches()[..4].iter().map(save));
        site.await_changes(site.run(false).run);
        saved.extend(batches()[4..].iter().map(save));
        let deleted = site.lines().into_iter().find(|line| line.contains("deleted-donor")).unwrap();
        assert_eq!(site.put("deletion", PATCH, &format!("D {deleted}\n")).status, 201);
        for batch in ["consent", "alias"] {
            site.ask("DELETE", &format!("/batches/{batch}"), &[]);
        }
        site.await_changes(site.run(false).run);
        (site, saved)
    }

    fn await_changes(&self, run: u64) {
        wait_until("the report says what changed", || self.report(run).changes.is_some());
    }

    fn quads(&self) -> String {
        self.tessera(&["query", "SELECT * { GRAPH ?g { ?s ?p ?o } } ORDER BY ?g ?s ?p ?o"])
    }

    pub fn start_purge(&self) -> u64 {
        self.ask("POST", "/admin/purge", &[])["run"].as_u64().unwrap()
    }

    fn status_of(&self, method: &str, path: &str) -> u16 {
        retried(|| self.send(self.running()[0], method, path, QUADS, "")).status
    }

    fn snapshot(&self, node: usize) -> PathBuf {
        let copy = self.directory().join(format!("old-{node}"));
        self.signal(node, Signal::STOP);
        copy_folder(&self.data(node), &copy);
        self.signal(node, Signal::CONT);
        copy
    }

    fn assert_retries_change_nothing(&self, saved: &[serde_json::Value]) {
        for ((id, media_type, text), first) in batches().iter().zip(saved) {
            let again = self.put(id, media_type, text);
            assert_eq!((again.status, &again.json()), (200, first));
        }
        assert_eq!(self.put("mixed", QUADS, "<x:other> <x:p> <x:o> .").status, 409);
        assert_eq!(self.status_of("DELETE", "/batches/mixed"), 409);
        assert_eq!(self.status_of("DELETE", "/batches/consent"), 202);
    }
}

/// A new cluster with what `backup` holds.
fn restored(backup: &Path) -> Site {
    let site = Site::start(1);
    site.tessera(&["restore", backup.to_str().unwrap(), "--last-seen", "50"]);
    site
}

#[test]
fn a_purge_erases_from_disks_and_later_backups_and_loses_nothing() {
    let (site, saved) = Site::with_a_past(3);
    let (lines, quads, backup) = (site.lines(), site.quads(), site.directory().join("backup"));
    site.tessera(&["backup", backup.to_str().unwrap()]);
    for word in ERASED {
        assert!(!lines.concat().contains(word));
        assert!(
            !files_with(&site.data(0).join("files"), word).is_empty()
                && !files_with(&backup, word).is_empty()
        );
    }
    assert!(!files_with(&site.data(0).join("catalog"), "aliased-donor").is_empty(), "a report quotes it");
    let chunk =
        site.files(0).into_iter().find(|path| !files_with(path, "withdrawn-donor").is_empty()).unwrap();
    let name = chunk.file_name().unwrap().to_str().unwrap();
    fs::copy(&chunk, site.data(0).join(format!("incoming/{name}.1"))).unwrap();

    let sender = |site: &Site| {
        site.ask("GET", "/explain?s=%3Cx:s%3E&p=%3Cx:p%3E&o=%3Cx:again%3E", &[])["batch"].clone()
    };
    assert_eq!(sender(&site), "mixed");
    site.tessera(&["admin", "purge"]);
    (0..3).for_each(|node| assert_erased(&site.data(node)));
    (0..3).for_each(|node| assert!(!files_with(&site.data(node), KEPT).is_empty()));
    assert_eq!((site.lines(), site.quads()), (lines.clone(), quads.clone()));
    assert_eq!(site.status_of("GET", "/versions/2/triples"), 410);
    assert_eq!(site.status_of("GET", "/versions/2/changes"), 410);
    assert_eq!(site.tessera(&["diff"]), "");
    site.assert_retries_change_nothing(&saved);
    site.tessera(&["verify"]);
    assert_eq!(sender(&site), "mixed");

    site.tessera(&["backup", backup.to_str().unwrap(), "--keep", "2"]);
    assert!(!files_with(&backup, ERASED[0]).is_empty(), "the older backup is whole");
    site.tessera(&["backup", backup.to_str().unwrap(), "--keep", "2"]);
    assert_erased(&backup);
    let new = restored(&backup);
    assert_eq!((new.lines(), new.quads()), (lines, quads));
    new.assert_retries_change_nothing(&saved);
    // Only the last addition is left in the batches.
    assert_eq!(sender(&new), "back-and-forth");
}

#[test]
fn nodes_that_were_away_or_have_an_old_disk_erase_before_they_are_ready() {
    let (mut site, _) = Site::with_a_past(5);
    let (lines, old) = (site.lines(), site.snapshot(2));
    site.kill(0);
    site.signal(1, Signal::STOP);
    let run = retried(|| site.send(2, "POST", "/admin/purge", QUADS, "")).json()["run"].clone();
    wait_until("the purge is done", || site.get(2, &format!("/runs/{run}")).text.contains("\"published\""));
    (2..5).for_each(|node| assert_erased(&site.data(node)));

    let await_erased = |site: &Site, node| {
        assert_eq!(retried(|| site.get(node, "/readyz")).status, 200);
        assert_erased(&site.data(node));
    };
    let has_any =
        |site: &Site, node| ERASED.iter().any(|word| !files_with(&site.data(node), word).is_empty());
    assert!(has_any(&site, 0) && has_any(&site, 1));
    site.signal(1, Signal::CONT);
    await_erased(&site, 1);
    site.start_node(0, &[]);
    await_erased(&site, 0);

    site.kill(2);
    copy_folder(&old, &site.data(2));
    assert!(has_any(&site, 2));
    site.start_node(2, &[]);
    await_erased(&site, 2);
    assert_eq!(site.lines(), lines);

    // An old disk among those that are salvaged brings nothing back either.
    site.await_full_copies();
    (0..5).for_each(|node| site.kill(node));
    let salvaged = site.directory().join("salvaged");
    let paths =
        [old].into_iter().chain((0..5).map(|node| site.data(node))).map(|it| it.display().to_string());
    let paths = Vec::from_iter(paths);
    let arguments = ["salvage", "--accept-old-disks", "--to", salvaged.to_str().unwrap()].into_iter();
    site.tessera(&Vec::from_iter(arguments.chain(paths.iter().map(String::as_str))));
    assert_erased(&salvaged);
    assert_eq!(restored(&salvaged).lines(), lines);
}

#[test]
fn a_purge_waits_for_copies_can_be_cancelled_and_keeps_later_batches_in_order() {
    let (mut site, _) = Site::with_a_past(3);
    let lines = site.lines();
    site.kill(2);
    wait_until("the node is down", || site.status(0)["under_replicated"] != 0);
    let cancelled = site.start_purge();
    assert_eq!(site.status_of("DELETE", "/batches/second"), 409);
    wait_until("the purge is held up", || (0..2).any(|node| site.log(node).contains("cannot rewrite")));
    assert_eq!(site.ask("DELETE", &format!("/runs/{cancelled}"), &[])["state"], "cancelled");
    assert_eq!(site.status_of("GET", "/versions/1/triples"), 200);
    assert!(ERASED.iter().all(|word| !files_with(&site.data(0), word).is_empty()));

    site.start_node(2, &[]);
    site.restart(|_| vec![("TESSERA_FAILPOINTS", "before-publication=sleep:1000")]);
    let (earlier, purge) = (site.start_run(true), site.start_purge());

    let during =
        site.put("during", QUADS, "<x:a> <x:name> \"returning\" .\n<x:s> <x:p> <x:again> .\n").json();
    let held_back = site.put("held-back", PATCH, "D <x:s> <x:p> <x:again> .\n").json();
    let (earlier, purge) = (site.await_publication(earlier), site.await_publication(purge));
    assert_eq!((purge.state, purge.version), (RunState::Published, earlier.version + 1));
    assert!(during["sequence"].as_u64() < held_back["sequence"].as_u64());
    assert_eq!(held_back["version"], purge.version + 1);
    assert_eq!(site.status_of("DELETE", &format!("/runs/{}", purge.run)), 409);
    (0..3).for_each(|node| assert_erased(&site.data(node)));

    site.run(false);
    let has = |word| site.lines().concat().contains(word);
    assert!(has("returning") && !has("<x:again>"));
    for batch in ["during", "held-back"] {
        site.ask("DELETE", &format!("/batches/{batch}"), &[]);
    }
    site.run(false);
    assert_eq!(site.lines(), lines);
}

#[test]
fn a_purge_ends_only_when_no_erased_segment_is_open() {
    let mut site = Site::start(1);
    site.restart(|_| vec![("TESSERA_FAILPOINTS", "merge-before-sync=sleep:5000@1")]);
    // The segments of the last two nights are of a size, and so are merged.
    for night in 0..3 {
        site.save_night(night);
        site.run(false);
    }
    wait_until("a merge has segments open", || site.log(0).contains("failpoint"));
    site.tessera(&["withdraw", "night-0"]);
    site.await_publication(site.start_purge());
    assert_eq!(site.deleted_but_open(0), [] as [PathBuf; 0]);
}

/// The summaries of chunks are such files. A search for the senders of a term makes them.
#[test]
fn no_scratch_file_outlives_a_purge() {
    let mut site = Site::start(1);
    site.restart(|_| vec![("TESSERA_MEMORY", "384MiB"), ("TESSERA_WORKERS", "1")]);
    let save = |batch: &str| {
        let text = String::from_iter((0..120_000).map(|n| format!("<x:s> <x:{batch}-{n}> <x:o> .\n")));
        site.save(batch, text.as_bytes());
    };
    let erased = ["first", "second"];
    erased.into_iter().for_each(save);
    long_run(&site);
    let search = || site.send(0, "POST", "/admin/mentions", "application/json", r#"["<x:first-1>"]"#);
    assert_eq!(retried(search).status, 200);
    let scratch_files = || {
        let descriptors = fs::read_dir(format!("/proc/{}/fd", site.family(0)[0].id)).unwrap().flatten();
        let is_scratch = |path: PathBuf| path.parent() == Some(&site.data(0)) && !path.exists();
        let scratch = descriptors.map(|it| it.path()).filter(|it| fs::read_link(it).is_ok_and(is_scratch));
        let opened = scratch.flat_map(fs::File::open);
        // A descriptor may have gone to another file meanwhile.
        let name = |file: &fs::File| fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd())).unwrap();
        Vec::from_iter(opened.map(|file| (name(&file), file)).filter(|it| is_scratch(it.0.clone())))
    };
    // While they are held open here, no other file gets their names.
    let mut before = Vec::new();
    wait_until("the node has scratch files", || {
        before = scratch_files();
        !before.is_empty()
    });
    // Only now, as the summary of its chunk would be a scratch file too, and rightly stay.
    save("kept");
    for batch in erased {
        site.tessera(&["withdraw", batch]);
    }
    await_long_run(&site, site.start_purge());
    wait_until("they are closed", || scratch_files().iter().all(|it| before.iter().all(|old| old.0 != it.0)));
}

#[test]
fn a_purge_erases_what_an_update_wrote_just_before_it_was_refused() {
    let (site, _) = Site::with_a_past(3);
    let headers = [("content-type", "application/sparql-update"), ("if-match", "\"1\"")];
    let update = b"INSERT DATA { <x:a> <x:name> 'withdrawn-donor' }";
    assert_eq!(retried(|| request("POST", &site.url(0, "/sparql"), &headers, update)).status, 412);
    site.tessera(&["admin", "purge"]);
    (0..3).for_each(|node| assert_erased(&site.data(node)));
}

#[test]
fn a_node_that_was_away_erases_a_prefix_before_it_is_ready() {
    let mut site = Site::start(5);
    let declaration = format!("@prefix donor: <x:{}> .", ERASED[0]);
    assert_eq!(site.put("consent", "text/turtle", &format!("{declaration} donor: <x:p> 1 .")).status, 201);
    site.run(false);
    wait_until("the node has the prefix", || {
        !files_with(&site.data(4).join("catalog"), ERASED[0]).is_empty()
    });
    site.kill(4);
    site.tessera(&["withdraw", "consent"]);
    site.tessera(&["admin", "purge"]);
    site.start_node(4, &[]);
    assert_eq!(retried(|| site.get(4, "/readyz")).status, 200);
    assert_erased(&site.data(4));
}

#[test]
fn a_purge_erases_a_term_that_a_prefix_spelled_out() {
    let site = Site::start(3);
    let declaration = format!("@prefix donor: <x:{}> .", ERASED[0]);
    assert_eq!(site.put("consent", "text/turtle", &format!("{declaration} donor: <x:p> 1 .")).status, 201);
    site.run(false);
    assert!(site.ask("GET", "/prefixes", &[])["donor"].is_string());
    site.ask("DELETE", "/batches/consent", &[]);
    site.tessera(&["admin", "purge"]);
    (0..3).for_each(|node| assert_erased(&site.data(node)));
    assert!(site.ask("GET", "/prefixes", &[])["donor"].is_null());

    assert_eq!(site.put("prefixes", "text/turtle", "@prefix donor: <x:other/> .").status, 201);
    assert_eq!(site.ask("GET", "/prefixes", &[])["donor"], "x:other/");
}

#[test]
fn one_command_erases_a_person_under_every_name_and_nobody_else() {
    let cluster = tessera_testkit::cluster::Cluster::start(crate::TESSERA, 3);
    let send = |target: &str, text: &str| {
        let text = format!("PREFIX : <x:> PREFIX owl: <http://www.w3.org/2002/07/owl#> {text}");
        let path = format!("/batches/{target}");
        assert_eq!(retried(|| cluster.send(0, "PUT", &path, "application/trig", &text)).status, 201);
    };
    send("schema", ":mail a owl:InverseFunctionalProperty . :other :lives [ :in 'kept-town' ] .");
    send(
        "clinic?graph=x:clinic",
        ":gone-donor :mail 'gone-mail' ; :lives [ :at ( 'gone-street' [ :flat 'gone-flat' ] ) ] .
         :friend :knows :gone-donor . :other :lists ( :gone-donor :kept-donor ) .
         [] :about :gone-donor ; :says 'gone-note' .",
    );
    send(
        "mirror?graph=x:mirror",
        ":gone-donor :mail 'gone-mail' . [] :mail 'gone-mail' ; :has 'gone-gene' .",
    );
    cluster.tessera(&["run"]);
    send("waiting", ":gone-alias owl:sameAs :gone-donor . :lab { :sample :from :gone-alias }");

    let asked = cluster.command(&["erase", "<x:gone-donor>", "--unclear", "erase"]).output().unwrap();
    let [shown, told] = [&asked.stdout, &asked.stderr].map(|text| String::from_utf8_lossy(text));
    assert_eq!((asked.status.code(), shown.lines().count()), (Some(2), 17), "{shown}{told}");
    assert!(
        ["x:clinic", "x:mirror", "waiting"].iter().all(|it| told.contains(it)) && !told.contains("schema")
    );
    assert!(cluster.tessera(&["export"]).contains("gone-gene"));

    assert_eq!(cluster.tessera(&["erase", "<x:gone-donor>", "--unclear", "erase", "--yes"]), shown);
    let export = cluster.tessera(&["export"]);
    assert!(
        !export.contains("gone-") && export.contains("kept-town") && export.contains("kept-donor"),
        "{export}"
    );
    for node in 0..3 {
        assert_eq!(files_with(&cluster.data(node), "gone-"), [] as [PathBuf; 0]);
        assert!(!cluster.log(node).contains("gone-"));
    }
    // The name of a graph stays, and the command must not say otherwise.
    assert_eq!(cluster.command(&["erase", "<x:clinic>", "--yes"]).output().unwrap().status.code(), Some(1));
}
