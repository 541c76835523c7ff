//! An erasure reaches those who follow the changes, and the next delivery does not undo it.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, Lines};
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use tempfile::NamedTempFile;
use tessera_testkit::cluster::{Cluster, retried, wait_until};

const BINARY: &str = env!("CARGO_BIN_EXE_tessera");
const DONORS: &str = "INSERT DATA { <x:gave> <http://www.w3.org/2000/01/rdf-schema#domain> <x:Donor> .
    <x:ada> <x:gave> <x:s1> ; <http://www.w3.org/2002/07/owl#sameAs> <x:lovelace> . <x:bob> <x:gave> <x:s2> . <x:cy> <x:gave> <x:s3> }";

/// A copy of the closure that `tessera diff --follow` keeps.
struct Follower {
    process: Child,
    log: NamedTempFile,
    /// The file that it keeps up to date.
    file: Option<PathBuf>,
    lines: Lines<BufReader<ChildStdout>>,
    options: &'static [&'static str],
    version: u64,
    triples: BTreeSet<String>,
}

impl Follower {
    fn start(cluster: &Cluster, options: &'static [&'static str]) -> Self {
        Self::with_copy(cluster, options, None)
    }

    /// Its copy begins empty.
    fn with_copy(cluster: &Cluster, options: &'static [&'static str], copy: Option<&Path>) -> Self {
        copy.inspect(|file| std::fs::write(file, "").unwrap());
        let log = NamedTempFile::new().unwrap();
        let mut process = cluster
            .command(&["diff", "--follow", "--since", "0"])
            .args(options)
            .args(copy.map(|file| format!("--copy={}", file.display())))
            .stderr(log.reopen().unwrap())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        Self {
            lines: BufReader::new(process.stdout.take().unwrap()).lines(),
            process,
            log,
            file: None,
            options,
            version: 0,
            triples: BTreeSet::new(),
        }
    }

    fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.process), signal).unwrap();
    }

    fn save(&self) {
        let text = || String::from_iter(self.triples.iter().map(|it| format!("{it}\n")));
        self.file.iter().for_each(|file| std::fs::write(file, text()).unwrap());
    }

    fn said(&self) -> String {
        std::fs::read_to_string(&self.log).unwrap()
    }

    /// Reads on to the latest version, and checks the copy against it.
    #[track_caller]
    fn catch_up(&mut self, cluster: &Cluster) {
        let latest = cluster.status(cluster.running()[0])["version"].as_u64().unwrap();
        let (mut version, mut triples) = (self.version, self.triples.clone());
        while self.version < latest {
            let line = self.lines.next().unwrap_or_else(|| panic!("it has ended: {}", self.said())).unwrap();
            match line.split_once(' ').unwrap() {
                ("H", header) => version = header.split(' ').nth(1).unwrap().parse().unwrap(),
                ("TX" | "TA", _) => triples.clone_from(&self.triples),
                ("TC", _) => {
                    (self.version, self.triples) = (version, triples.clone());
                    self.save();
                }
                ("A", triple) => assert!(triples.insert(triple.to_owned()), "{line}"),
                (_, triple) => assert!(triples.remove(triple), "{line}"),
            }
        }
        assert_eq!(
            self.triples,
            cluster.tessera(&[&["export"], self.options].concat()).lines().map(str::to_owned).collect()
        );
    }
}

impl Drop for Follower {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}

#[test]
fn a_follower_gets_each_erasure_and_goes_on_across_purges_and_failures() {
    let mut cluster = Cluster::start(BINARY, 3);
    let mut follower = Follower::start(&cluster, &[]);
    cluster.tessera(&["update", DONORS]);
    follower.catch_up(&cluster);
    cluster.kill(0);
    cluster.start_node(0, &[]);
    for donor in ["<x:ada>", "<x:bob>"] {
        cluster.tessera(&["erase", "--yes", "--no-purge", donor]);
    }
    follower.catch_up(&cluster);
    assert!(!follower.triples.iter().any(|it| it.contains("lovelace") || it.contains("bob")));
    assert!(cluster.tessera(&["diff", "--since", "1"]).contains("D <x:ada>"), "nothing has been purged");

    let found = follower.version;
    cluster.tessera(&["admin", "purge"]);
    let changes =
        |since: u64| retried(|| cluster.get(1, &format!("/versions/latest/changes?since={since}&wait=0.1")));
    assert_eq!([found - 1, found, found + 1].map(|it| changes(it).status), [410, 200, 200]);
    assert_eq!(changes(found).text, "");
    follower.catch_up(&cluster);
    cluster.tessera(&["update", "INSERT DATA { <x:dee> <x:gave> <x:s4> }"]);
    follower.catch_up(&cluster);
    assert_eq!(changes(found).text.lines().count(), 2);

    cluster.tessera(&["erase", "--yes", "--grace", "15s", "<x:cy>"]);
    follower.catch_up(&cluster);
}

#[test]
fn a_follower_that_pauses_through_an_erasure_gets_the_deletion_from_its_own_copy() {
    let cluster = Cluster::start(BINARY, 3);
    cluster.tessera(&["dataset", "create", "donors", "--graphs", "urn:tessera:unnamed"]);
    let options: [&[&str]; 3] = [&[], &["--canonical"], &["--dataset", "donors"]];
    let files = [0, 1, 2].map(|it| cluster.directory().join(format!("copy-{it}.nt")));
    let mut followers = [0, 1, 2].map(|it| Follower::with_copy(&cluster, options[it], Some(&files[it])));
    // So many rows are kept only as two closures.
    let records = String::from_iter((0..25_000).map(|it| format!("<x:ada> <x:result> \"{it}\" .\n")));
    assert_eq!(retried(|| cluster.put_batch(0, "records", &records)).status, 201);
    cluster.tessera(&["update", DONORS]);
    followers.iter_mut().for_each(|it| it.catch_up(&cluster));

    let found = followers[0].version.to_string();
    followers.iter().for_each(|it| it.signal(Signal::STOP));
    cluster.tessera(&["update", "INSERT DATA { <x:dee> <x:gave> [] }"]);
    cluster.tessera(&["erase", "--yes", "<x:ada>"]);
    followers.iter().for_each(|it| it.signal(Signal::CONT));
    for (follower, file) in followers.iter_mut().zip(&files) {
        // The copy lags at first, and a patch from that would delete nothing.
        wait_until("the follower is late", || follower.said().contains("your copy is compared"));
        follower.file = Some(file.clone());
        follower.save();
        let once = ["diff", "--since", &found, "--copy", file.to_str().unwrap()];
        let once = cluster.tessera(&[&once, follower.options].concat());
        assert!(once.lines().filter(|it| it.starts_with("D <x:")).count() > 25_000);
        follower.catch_up(&cluster);
        assert!(!follower.triples.iter().any(|it| it.contains("x:ada") || it.contains("lovelace")));
    }
    cluster.tessera(&["update", "INSERT DATA { <x:eve> <x:gave> <x:s5> }"]);
    followers.iter_mut().for_each(|it| it.catch_up(&cluster));
    (0..3).for_each(|node| assert!(crate::purge::files_with(&cluster.data(node), "lovelace").is_empty()));

    let without = cluster.command(&["diff", "--follow", "--since", &found]).output().unwrap();
    assert!(!without.status.success() && String::from_utf8_lossy(&without.stderr).contains("--copy FILE"));
}

#[test]
fn followers_go_on_across_a_purge_whose_version_adds_triples() {
    let cluster = Cluster::start(BINARY, 3);
    cluster.tessera(&["dataset", "create", "donors", "--graphs", "urn:tessera:unnamed"]);
    cluster.tessera(&["dataset", "create", "idle", "--graphs", "x:idle"]);
    cluster.tessera(&["update", DONORS]);
    let options: [&[&str]; 4] = [&[], &["--canonical"], &["--dataset", "donors"], &["--dataset", "idle"]];
    let mut followers = options.map(|options| Follower::start(&cluster, options));
    let mut number = 0;
    let mut add = || {
        number += 1;
        let text = format!(
            "<x:n{number}> <x:gave> <x:s> .\n<x:cy> <http://www.w3.org/2002/07/owl#sameAs> <x:a{}> .",
            number % 9
        );
        let saved = retried(|| cluster.put_batch(0, &format!("b{number}"), &text));
        assert!([200, 201].contains(&saved.status), "{saved:?}");
    };
    for (donor, adds_first) in [("<x:ada>", true), ("<x:bob>", false)] {
        cluster.tessera(&["erase", "--yes", "--no-purge", donor]);
        followers.iter_mut().for_each(|it| it.catch_up(&cluster));
        let found = followers[0].version;
        adds_first.then(&mut add);
        let run = retried(|| cluster.send(0, "POST", "/admin/purge", "", "")).json()["run"].clone();
        wait_until("the purge has ended", || {
            add();
            retried(|| cluster.get(0, &format!("/runs/{run}"))).json()["state"] == "published"
        });
        followers.iter_mut().for_each(|it| it.catch_up(&cluster));
        assert_eq!(retried(|| cluster.get(0, &format!("/versions/{found}/triples"))).status, 410);

        let across = || retried(|| cluster.get(1, &format!("/versions/{}/changes", found + 1)));
        let rows = across().text.lines().count();
        assert!(rows > 0 || !adds_first);
        (0..4)
            .for_each(|it| _ = cluster.tessera(&["update", &format!("INSERT DATA {{ <x:s> <x:p> {it} }}")]));
        assert_eq!(
            (across().status, across().text.lines().count()),
            (200, rows),
            "the step outlasts its version"
        );
    }
    (0..3).for_each(|node| assert!(crate::purge::files_with(&cluster.data(node), "lovelace").is_empty()));
    cluster.tessera(&["verify"]);
}

#[test]
fn a_follower_gets_whatever_was_waiting_when_a_purge_came() {
    let cluster = Cluster::start(BINARY, 3);
    cluster.tessera(&["update", "--id", "donors", DONORS]);
    let mut follower = Follower::start(&cluster, &[]);
    let send = |method, target: &str, media_type, body| {
        retried(|| cluster.send(1, method, target, media_type, body))
    };
    let (release, larger) = ("<x:zed> <x:gave> 1 .", "<x:zed> <x:gave> 1, 2 .");
    // (method, target, media type, body, whether it deletes)
    let cases = [
        ("PUT", "/batches/a", "application/rdf-patch", "D <x:bob> <x:gave> <x:s2> .", true),
        ("PUT", "/batches/b", "application/rdf-patch", "A <x:eve> <x:gave> <x:s2> .", false),
        ("PUT", "/batches/c?graph=x:g&replace=true&again=true&tenth=false", "text/turtle", larger, false),
        ("PUT", "/batches/d?graph=x:g&replace=true&again=true&tenth=false", "text/turtle", "", true),
        ("DELETE", "/batches/release-4", "", "", true),
        ("PUT", "/admin/rules", "application/json", r#"[{"name": "rdfs"}]"#, true),
    ];
    for (number, (method, target, media_type, body, deletes)) in cases.into_iter().enumerate() {
        send(
            "PUT",
            &format!("/batches/release-{number}?graph=x:g&replace=true&again=true&tenth=false"),
            "text/turtle",
            release,
        );
        cluster.tessera(&["run"]);
        follower.catch_up(&cluster);
        let found = follower.version;
        assert!(send(method, target, media_type, body).status < 300, "{target}");
        cluster.tessera(&["admin", "purge", "--url", &cluster.url(2, "")]);
        follower.catch_up(&cluster);
        let late = send("GET", &format!("/versions/latest/changes?since={found}"), "", "");
        assert_eq!(late.status, if deletes { 410 } else { 200 }, "{target}");
        assert!(deletes || late.text.starts_with("A "), "{late:?}");
    }
    (0..3).for_each(|node| assert!(crate::purge::files_with(&cluster.data(node), "x:bob").is_empty()));
}

#[test]
fn a_purge_erases_what_an_addition_takes_away_meanwhile_and_followers_go_on() {
    let options: [&[&str]; 3] = [&[], &["--canonical"], &["--dataset", "donors"]];
    // (the followers, whether only a dataset has the rule)
    for (options, is_of_dataset) in [(&options[..0], false), (&options[..], false), (&options[2..], true)] {
        let mut cluster = Cluster::start(BINARY, 1);
        let rules = cluster.directory().join("open.srl");
        std::fs::write(&rules, "RULE { ?d <x:card> ?c } WHERE { ?d <x:gave> ?s NOT { ?d <x:left> 1 } SET(?c := CONCAT('call ', STR(?s))) }")
            .unwrap();
        let rules = rules.to_str().unwrap();
        if !is_of_dataset {
            cluster.tessera(&["admin", "rules", "owl-horst", rules]);
        }
        if !options.is_empty() {
            cluster.tessera(&[
                "dataset",
                "create",
                "donors",
                "--graphs",
                "urn:tessera:unnamed",
                "--rules",
                rules,
            ]);
        }
        cluster.tessera(&["update", DONORS]);
        cluster.tessera(&["update", "INSERT DATA { <x:byron> <x:gave> <x:s4> }"]);
        cluster.tessera(&["erase", "--yes", "--no-purge", "<x:byron>"]);
        let mut followers = Vec::from_iter(options.iter().map(|options| Follower::start(&cluster, options)));
        followers.iter_mut().for_each(|it| it.catch_up(&cluster));
        let leave = |cluster: &Cluster, donor| {
            let (target, text) = (format!("/batches/{donor}"), format!("<x:{donor}> <x:left> 1 ."));
            assert!(retried(|| cluster.send(0, "PUT", &target, "text/turtle", &text)).status < 300);
        };
        leave(&cluster, "cy");

        // Bob leaves once the purge has a closure with his card.
        cluster.kill(0);
        cluster.start_node(0, &[("TESSERA_FAILPOINTS", "purge-before-publication=crash")]);
        let run = retried(|| cluster.send(0, "POST", "/admin/purge", "", "")).json()["run"].clone();
        cluster.wait_for_exit(0);
        cluster.start_node(0, &[("TESSERA_FAILPOINTS", "attempt-resuming=sleep:600000")]);
        wait_until("the purge resumes", || cluster.log(0).contains("failpoint attempt-resuming"));
        leave(&cluster, "bob");
        cluster.kill(0);
        cluster.start_node(0, &[]);
        wait_until("the purge has ended", || {
            retried(|| cluster.get(0, &format!("/runs/{run}"))).json()["state"] == "published"
        });
        followers.iter_mut().for_each(|it| it.catch_up(&cluster));
        let is_kept = |card| !crate::purge::files_with(&cluster.data(0), card).is_empty();
        assert!(!is_kept("byron"));
        assert_eq!(["call x:s1", "call x:s2", "call x:s3"].map(is_kept), [true, false, false], "{options:?}");
    }
}

#[test]
fn a_purge_leaves_a_poller_time_for_a_waiting_deletion_whoever_else_has_read_it() {
    check_poller_has_time(|cluster, delete| {
        assert_eq!(cluster.tessera(&["diff", "--since", "1"]), "");
        delete();
    });
}

#[test]
fn a_purge_leaves_time_to_a_poller_whose_first_request_comes_after_the_version() {
    check_poller_has_time(|cluster, delete| {
        delete();
        cluster.tessera(&["run"]);
        assert!(cluster.tessera(&["diff", "--since", "1"]).contains("D <x:bob>"));
    });
}

fn check_poller_has_time(before_the_purge: impl Fn(&Cluster, &dyn Fn())) {
    let mut cluster = Cluster::stopped(BINARY, 3);
    cluster.environment.retain(|(name, _)| name != "TESSERA_PURGE_GRACE");
    cluster.start_all();
    cluster.init();
    cluster.tessera(&["update", DONORS]);
    let poll = |cluster: &Cluster, since: u64| {
        retried(|| cluster.get(0, &format!("/versions/latest/changes?since={since}")))
    };
    let deletion = "D <x:bob> <x:gave> <x:s2> .";
    before_the_purge(&cluster, &|| {
        retried(|| cluster.send(0, "PUT", "/batches/fix", "application/rdf-patch", deletion));
    });
    cluster.kill(0);
    cluster.start_node(0, &[]);
    cluster.wait_ready();
    let run = retried(|| cluster.send(0, "POST", "/admin/purge", "", "")).json()["run"].clone();
    let is_done = |cluster: &Cluster| {
        retried(|| cluster.get(0, &format!("/runs/{run}"))).json()["state"] == "published"
    };
    wait_until("the purge waits", || {
        (0..3).any(|it| cluster.log(it).contains("the purge waits for followers")) || is_done(&cluster)
    });
    let leader = cluster.leader();
    cluster.kill(leader);
    cluster.start_node(leader, &[]);
    for _quick_and_slow in 0..2 {
        assert!(poll(&cluster, 1).text.contains(deletion));
        assert_eq!(poll(&cluster, 2).text, "");
    }
    wait_until("the purge has ended, though a reader stays behind", || poll(&cluster, 1).status == 410);
    wait_until("the purge is done", || is_done(&cluster));
    assert_eq!(poll(&cluster, 2).status, 200);
}

#[test]
fn an_outage_takes_nothing_of_the_grace() {
    let mut cluster = Cluster::stopped(BINARY, 1);
    cluster.start_node(0, &[("TESSERA_PURGE_GRACE", "1h")]);
    cluster.init();
    cluster.tessera(&["update", DONORS]);
    cluster.tessera(&["diff", "--since", "1"]);
    cluster.tessera(&["erase", "--yes", "--no-purge", "<x:bob>"]);
    let began = std::time::Instant::now();
    let run = retried(|| cluster.send(0, "POST", "/admin/purge", "", "")).json()["run"].clone();
    let waits = |cluster: &Cluster| cluster.log(0).matches("the purge waits for followers").count();
    wait_until("the purge waits", || waits(&cluster) > 0);
    cluster.kill(0);

    let (grace_s, before) = (began.elapsed().as_secs() + 2, waits(&cluster));
    std::thread::sleep(std::time::Duration::from_secs(grace_s));
    cluster.start_node(0, &[("TESSERA_PURGE_GRACE", &format!("{grace_s}s"))]);
    wait_until("the purge is done", || {
        retried(|| cluster.get(0, &format!("/runs/{run}"))).json()["state"] == "published"
    });
    assert!(waits(&cluster) > before, "the purge did not wait after the outage");
}

#[test]
fn a_batch_that_names_a_blocked_person_is_refused_with_its_line() {
    let cluster = Cluster::start(BINARY, 1);
    cluster.tessera(&["update", DONORS]);
    let earlier = "<x:ada> <x:gave> <x:s9> .\n";
    assert_eq!(retried(|| cluster.put_batch(0, "earlier", earlier)).status, 201);
    cluster.tessera(&["erase", "--yes", "--block", "<x:ada>"]);
    assert_eq!(retried(|| cluster.put_batch(0, "earlier", earlier)).status, 200, "a retry takes no effect");

    let backup = cluster.directory().join("backup").display().to_string();
    cluster.tessera(&["backup", &backup]);
    assert!(crate::purge::files_with(cluster.directory(), "lovelace").is_empty());
    let cluster = Cluster::start(BINARY, 1);
    cluster.tessera(&["restore", &backup, "--last-seen", "10"]);

    // (method and target, media type, body, the line that is named)
    let cases = [
        (
            "PUT /batches/b",
            "application/n-triples",
            "<x:a> <x:b> <x:c> .\n\n<x:a> <x:b> <x:\\u0061da> .",
            Some(3),
        ),
        ("PUT /batches/b", "application/n-quads", "<x:a> <x:b> <x:c> <x:ada> .", Some(1)),
        (
            "PUT /batches/b",
            "text/turtle",
            "PREFIX : <x:>\n:a :b :c ;\n  :d :lovelace ;\n  :e :f .\n",
            Some(3),
        ),
        ("PUT /batches/b?draft=d", "application/trig", "<x:g> {\n<x:a> <x:b> '1'^^<x:ada> .\n}", Some(2)),
        (
            "PUT /batches/b",
            "application/rdf-patch",
            "D <x:ada> <x:b> <x:c> .\nA <x:ada> <x:b> <x:c> .",
            Some(2),
        ),
        ("PUT /store?graph=x:g", "text/turtle", "[] <x:b> <x:ada> .", Some(1)),
        ("PUT /batches/b", "application/ld+json", r#"{"@id": "x:ada", "x:p": 1}"#, None),
        (
            "POST /sparql",
            "application/sparql-update",
            "INSERT { ?s <x:b> 1 } WHERE { BIND(IRI('x:ada') AS ?s) }",
            None,
        ),
    ];
    for (case, media_type, body, line) in cases {
        let (method, target) = case.split_once(' ').unwrap();
        let answer = retried(|| cluster.send(0, method, target, media_type, body));
        assert_eq!((answer.status, answer.json()["line"].as_u64()), (400, line), "{body}: {}", answer.text);
        assert!(answer.text.contains("is blocked"), "{}", answer.text);
    }
    // These are cut into pieces, and the command makes the chunks of the first itself.
    let many = String::from_iter((0..400_000).map(|it| {
        format!(
            "<http://example.org/a/rather/long/name/of/sample/{it}> <http://example.org/number> \"{it}\" .\n"
        )
    }));
    for name in ["large.nt", "large.ttl"] {
        let file = cluster.directory().join(name);
        std::fs::write(&file, format!("{many}{earlier}")).unwrap();
        let output = cluster.command(&["ingest"]).arg(&file).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(2) && said.contains(":400001:"), "{output:?}");
        assert!(said.trim_end().ends_with("`tessera admin block --undo`"), "{said}");
    }
    cluster.tessera(&["update", "DELETE DATA { <x:ada> <x:b> 1 }; INSERT DATA { <x:adam> <x:b> 'x:adam' }"]);
    cluster.tessera(&["admin", "block", "--undo", "<x:ada>"]);
    assert_eq!(retried(|| cluster.put_batch(0, "again", earlier)).status, 201);
}

#[test]
fn no_withdrawal_brings_a_blocked_person_back() {
    let cluster = Cluster::start(BINARY, 1);
    let send = |method, target: &str, body| {
        retried(|| cluster.send(0, method, &format!("/batches/{target}"), "text/turtle", body)).status
    };
    let (named, other) = ("<x:ada> <x:gave> <x:s9> .", "<x:bob> <x:gave> <x:s9> .");
    for (target, body) in [
        ("first?graph=x:g&replace=true&again=true&tenth=false", named),
        ("second?graph=x:g&replace=true&again=true&tenth=false", other),
        ("third?graph=x:g&replace=true&again=true&tenth=false", ""),
        ("added?graph=x:h", named),
        ("elsewhere?graph=x:i&replace=true&again=true&tenth=false", other),
    ] {
        assert_eq!(send("PUT", target, body), 201);
    }
    let newest =
        || retried(|| cluster.get(0, "/batches?limit=1")).json()[0]["batch"].as_str().unwrap().to_owned();
    cluster.tessera(&["update", &format!("CLEAR GRAPH <x:h> ; {DONORS}")]);
    let clearing = newest();
    cluster.tessera(&["erase", "--yes", "--no-purge", "--block", "<x:ada>"]);
    for (id, status) in [
        ("third", 202),
        ("elsewhere", 202),
        ("second", 409),
        ("second?draft=d", 409),
        (&clearing, 409),
        (&newest(), 409),
        ("first", 409),
    ] {
        assert_eq!(send("DELETE", id, ""), status, "{id}");
    }
    cluster.tessera(&["run"]);
    assert!(!cluster.tessera(&["export"]).contains("x:ada"));
}
