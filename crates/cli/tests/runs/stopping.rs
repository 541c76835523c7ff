//! A run that has got out of hand can be stopped, and stops by itself before it fills the disks.

use std::process::Stdio;

use tessera_testkit::cluster::SmallDisk;

use super::*;

const PAIRS: &str = "{ ?a <e:in> ?group . ?b <e:in> ?group } => { ?a <e:meets> ?b } .";

/// From this, transitivity derives over a billion triples in many rounds.
fn long_chain() -> String {
    let links = (0..50_000).map(|n| format!("<e:t{n}> <e:before> <e:t{}> .\n", n + 1));
    let (kind, class) = (oxrdf::vocab::rdf::TYPE, "<http://www.w3.org/2002/07/owl#TransitiveProperty>");
    format!("<e:before> {kind} {class} .\n{}", String::from_iter(links))
}

/// From this, [`PAIRS`] derives as many in a single round.
fn one_crowd() -> String {
    (0..40_000).map(|n| format!("<e:m{n}> <e:in> <e:crowd> .\n")).collect()
}

/// From this, as many follow in the very round that loads it.
fn one_star() -> String {
    let kind = |name| {
        format!("<e:near> {} <http://www.w3.org/2002/07/owl#{name}Property> .\n", oxrdf::vocab::rdf::TYPE)
    };
    let links = (0..40_000).map(|n| format!("<e:t{n}> <e:near> <e:hub> .\n"));
    ["Symmetric", "Transitive"].map(kind).into_iter().chain(links).collect()
}

impl Site {
    fn cancel(&self, run: u64) -> u16 {
        retried(|| self.send(self.running()[0], "DELETE", &format!("/runs/{run}"), "text/plain", "")).status
    }
}

#[test]
fn a_run_can_be_cancelled_at_any_stage_until_it_has_published() {
    let mut site = Site::before_a_night(3);
    assert_eq!([site.cancel(1), site.cancel(9)], [409, 404]);

    // The workers never come back from these: after loading, and in the middle of the rounds.
    for (run, passing) in [(2, 1), (3, 12)] {
        let failpoint = format!("worker-after-round=sleep:600000@{passing}");
        site.restart(|_| vec![("TESSERA_FAILPOINTS", &failpoint)]);
        let held = || (0..3).map(|node| site.log(node).matches("failpoint").count()).sum::<usize>();
        let (before, waiting) = (held(), site.command(&["run"]).stderr(Stdio::piped()).spawn().unwrap());
        wait_until("the workers are held up", || held() > before);
        assert!(site.tessera(&["run", "--cancel"]).contains(&format!("run {run} was cancelled")));
        assert_eq!((site.cancel(run), site.report(run).state), (200, RunState::Cancelled));
        let waited = waiting.wait_with_output().unwrap();
        assert!(
            waited.status.code() == Some(1) && String::from_utf8_lossy(&waited.stderr).contains("cancelled")
        );
    }

    site.restart(|_| vec![]);
    assert_eq!(site.run(false).version, 2);
    site.assert_exact(2, 2);
}

#[test]
fn an_audit_waits_for_an_attempt_that_has_left_it_no_memory() {
    for (memory, has_room) in [("1GiB", false), ("4GiB", true)] {
        let mut site = Site::start(1);
        site.ask("PUT", "/batches/data", b"<e:s> <e:p> <e:o> .");
        site.run(false);
        let fingerprint = site.tessera(&["verify"]);
        site.restart(|_| {
            vec![("TESSERA_MEMORY", memory), ("TESSERA_FAILPOINTS", "worker-after-round=sleep:600000")]
        });
        let run = site.start_run(true);
        wait_until("the workers are held up", || site.log(0).contains("failpoint worker-after-round"));
        let mut audit = site.command(&["verify"]).stdout(Stdio::piped()).spawn().unwrap();
        if has_room {
            wait_until("the audit ends beside the attempt", || audit.try_wait().unwrap().is_some());
        } else {
            // Time enough to go wrong. On a slow machine this shows less, but does not fail.
            std::thread::sleep(std::time::Duration::from_secs(2));
            assert_eq!(audit.try_wait().unwrap(), None, "the audit has not waited");
        }
        assert_eq!(site.cancel(run), 200);
        let audit = audit.wait_with_output().unwrap();
        assert!(audit.status.success() && audit.stdout == fingerprint.as_bytes(), "{audit:?}");
    }
}

#[test]
fn cancelling_a_sealed_run_lets_changes_in_again() {
    let mut site = Site::start(1);
    site.restart(|_| vec![("TESSERA_FAILPOINTS", "before-publication=sleep:600000")]);
    for batch in ["good", "bad"] {
        site.save(batch, format!("<e:{batch}> <e:p> <e:o> .\n").as_bytes());
    }
    let run = site.start_run(false);
    wait_until("the run is sealed", || site.log(0).contains("failpoint before-publication"));

    std::thread::scope(|scope| {
        let withdrawal = scope.spawn(|| site.ask("DELETE", "/batches/bad", &[]));
        assert_eq!(site.cancel(run), 200);
        assert_eq!(withdrawal.join().unwrap()["version"], 1);
    });
    site.restart(|_| vec![]);
    site.run(false);
    site.assert_exact(1, 1);
}

#[test]
#[ignore = "fills some hundred megabytes"]
fn a_runaway_stops_by_itself_and_names_its_cause() {
    let cases = [
        (long_chain(), "rdfp4 ", "<e:before>"),
        (one_crowd(), "pairs.n3:1 ", "<e:meets>"),
        (one_star(), "rdfp4 ", "<e:near>"),
    ];
    for (exploding, rule, predicate) in cases {
        let mut cluster = Cluster::stopped(TESSERA, 3);
        let disks =
            Option::<Vec<_>>::from_iter((0..3).map(|node| SmallDisk::mount(&cluster.data(node), "128m")));
        let Some(_disks) = disks else { return };
        cluster.environment.push(("TESSERA_MEMORY".into(), "512MiB".into()));
        cluster.environment.push(("TESSERA_COLLECT_AFTER".into(), "1h".into()));
        cluster.start_all();
        let site = Site::of(cluster);
        let rules = site.directory().join("pairs.n3");
        fs::write(&rules, PAIRS).unwrap();
        site.tessera(&["init", "--nodes", "3", "--rules", "owl-horst", "--rules", rules.to_str().unwrap()]);
        site.save_night(0);
        site.save("exploding", exploding.as_bytes());

        let files = || (0..3).map(|node| site.files(node).len()).sum::<usize>();
        let (before, run) = (files(), site.start_run(false));
        wait_until("the run has ended", || site.report(run).state != RunState::Running);
        let report = site.report(run);
        let error = report.error.unwrap_or_default();
        eprintln!("after {} s and {:?}: {error}", report.seconds, report.attempts);
        let cause = error.split("Growing most: ").nth(1).and_then(|causes| causes.split(';').next());
        assert!(cause.is_some_and(|cause| cause.contains(rule) && cause.contains(predicate)), "{error}");

        wait_until("its files are gone", || files() == before);
        site.tessera(&["withdraw", "exploding"]);
        site.run(false);
        site.assert_exact(1, 1);
    }
}

#[test]
fn files_that_nothing_needs_do_not_wait_out_their_time_on_a_disk_that_is_short_of_room() {
    let mut cluster = Cluster::stopped(TESSERA, 1);
    cluster.environment.push(("TESSERA_COLLECT_AFTER".into(), "1h".into()));
    cluster.start_all();
    let mut site = Site::of(cluster);
    site.tessera(&["init", "--nodes", "1"]);
    site.save("one", b"<e:a> <e:b> <e:c> .\n");
    site.run(false);
    let first = site.files(0);
    (0..4).for_each(|_| drop(site.run(true)));
    assert!(first.iter().all(|file| file.exists()));
    site.kill(0);
    site.start_node(0, &[("TESSERA_DISK_RESERVE", "1000TiB")]);
    wait_until("the first version's files go", || first.iter().any(|file| !file.exists()));
}

#[test]
fn a_spare_copy_of_a_batch_does_not_wait_out_its_time_on_a_disk_that_is_short_of_room() {
    let mut cluster = Cluster::stopped(TESSERA, 4);
    cluster.environment.push(("TESSERA_COLLECT_AFTER".into(), "1h".into()));
    cluster.start_all();
    let mut site = Site::of(cluster);
    site.tessera(&["init", "--nodes", "4"]);
    site.save("one", b"<e:a> <e:b> <e:c> .\n");
    let holder = (0..4).find(|&node| !site.files(node).is_empty()).unwrap();
    site.tessera(&["admin", "drain", &site.address(holder)]);
    site.kill(holder);
    site.start_node(holder, &[("TESSERA_DISK_RESERVE", "1000TiB")]);
    wait_until("the drained node's copy goes", || site.files(holder).is_empty());
}

#[test]
fn a_purge_that_fills_the_disk_gives_advice_that_works_and_is_not_forgotten() {
    let mut cluster = Cluster::stopped(TESSERA, 1);
    let Some(_disk) = SmallDisk::mount(&cluster.data(0), "64m") else { return };
    cluster.start_all();
    cluster.init();
    let site = Site::of(cluster);
    site.ask("PUT", "/batches/exploding?graph=e:g", long_chain().as_bytes());
    let said_by =
        |arguments: &[&str]| String::from_utf8(site.command(arguments).output().unwrap().stderr).unwrap();
    let failure = said_by(&["admin", "purge"]);
    assert!(failure.contains("with a patch") && !failure.contains("Withdraw"), "{failure}");

    site.ask("PUT", "/batches/emptied?graph=e:g&replace=true&again=true&tenth=false", b"");
    for said in [failure, said_by(&["run"]), site.tessera(&["status"])] {
        assert!(said.contains("repeat `tessera admin purge`"), "{said}");
    }
    assert_eq!(site.status(0)["version"], 1);
    assert!(site.get(0, "/metrics").text.contains("\ntessera_unfinished_purge 1"));
    site.tessera(&["admin", "purge"]);
    assert_eq!(site.status(0)["unfinished_purge"], false);
}
