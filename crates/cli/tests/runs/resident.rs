//! The reasoning processes outlive a run.

use std::fs;
use std::io::Read;

use tessera_testkit::cluster::wait_until;

use crate::Site;
use crate::failures::{assert_few_rounds_redone, kill_child};

const TYPE: &str = "<http://www.w3.org/1999/02/22-rdf-syntax-ns#type>";
const SUBCLASS_OF: &str = "<http://www.w3.org/2000/01/rdf-schema#subClassOf>";
const SAME_AS: &str = "<http://www.w3.org/2002/07/owl#sameAs>";

impl Site {
    fn reasoning_processes(&self) -> Vec<u32> {
        let ids = self.running().into_iter().flat_map(|node| self.family(node)).map(|process| process.id);
        let line = |id: &u32| fs::read(format!("/proc/{id}/cmdline")).unwrap_or_default();
        ids.filter(|id| line(id) == b"tessera\0attempt\0").collect()
    }

    /// A cluster at version 2, whose processes rest.
    fn at_rest() -> Self {
        let site = Self::start(3);
        site.save_night(0);
        site.run(false);
        site.change("first", &format!("<x:a> {TYPE} <x:A> .\n"));
        site
    }

    /// Publishes a batch, in one attempt.
    #[track_caller]
    fn change(&self, id: &str, text: &str) -> u64 {
        self.save(id, text.as_bytes());
        let report = self.run(false);
        assert_eq!((report.attempts.len(), report.rebuild), (1, false), "{:?}", report.attempts);
        report.version
    }
}

#[test]
fn the_same_processes_follow_changes_to_data_schema_and_cliques() {
    let site = Site::at_rest();
    let (processes, mut batches) = (site.reasoning_processes(), 2);
    assert_eq!(processes.len(), 3);
    let changes = [
        ("schema", format!("<x:A> {SUBCLASS_OF} <x:B> .\n<x:B> {SUBCLASS_OF} <x:C> .\n")),
        ("clique", format!("<x:a> {SAME_AS} <x:b> .\n<x:below> {SAME_AS} {SUBCLASS_OF} .\n")),
        ("data", format!("<x:c> {TYPE} <x:B> .\n<x:C> <x:below> <x:D> .\n")),
    ];
    for turn in 0..2 {
        for (id, text) in &changes {
            batches += 1;
            site.assert_exact(site.change(&format!("{id}-{turn}"), text), batches);
        }
        for (id, _) in &changes {
            site.ask("DELETE", &format!("/batches/{id}-{turn}"), &[]);
            batches -= 1;
            site.assert_exact(site.run(false).version, batches);
        }
    }
    assert_eq!(site.reasoning_processes(), processes);
}

#[test]
fn a_resting_process_that_dies_costs_no_attempt() {
    let site = Site::at_rest();
    for turn in 0..3 {
        kill_child(site.reasoning_processes()[turn]);
        let version = site.change(&format!("after-{turn}"), &format!("<x:{turn}> {SAME_AS} <x:a> .\n"));
        site.assert_exact(version, 3 + turn);
    }
}

/// Such a program lists a node's descriptors and opens them a moment later, when one may lead to a new reasoning process.
#[test]
fn a_search_of_open_files_takes_no_bytes_from_a_node_and_its_process() {
    let site = Site::at_rest();
    let processes = site.reasoning_processes();
    let streams = processes.iter().flat_map(|id| [1, 0].map(|number| format!("/proc/{id}/fd/{number}")));
    for mut stream in streams.flat_map(fs::File::open) {
        // Without these bytes, a sign of life would read as the length 2^56.
        assert_eq!(stream.read(&mut [0; 7]).unwrap(), 0);
    }
    site.assert_exact(site.change("searched", &format!("<x:b> {SAME_AS} <x:a> .\n")), 3);
    assert_eq!(site.reasoning_processes(), processes);
}

#[test]
fn a_small_change_has_one_checkpoint_and_a_crash_in_a_deep_one_redoes_at_most_three_rounds() {
    let mut site = Site::at_rest();
    site.restart(|_| vec![("TESSERA_FAILPOINTS", "checkpoint-before-commit=sleep:0")]);
    site.save("small", b"<x:a> <x:p> <x:b> .\n");
    let rounds = site.run(false).rounds.len();
    let logs = String::from_iter((0..3).map(|node| site.log(node)));
    assert_eq!((rounds, logs.matches("failpoint checkpoint-before-commit").count()), (2, 1));

    // Each member of the class makes the next one a member, a round later.
    let owl = |name| format!("<http://www.w3.org/2002/07/owl#{name}>");
    let mut deep =
        format!("<x:A> {} <x:next> .\n<x:A> {} <x:A> .\n", owl("onProperty"), owl("allValuesFrom"));
    deep.extend((0..8).map(|it| format!("<x:{it}> <x:next> <x:{}> .\n", it + 1)));
    site.change("chain", &deep);
    site.restart(|node| Vec::from_iter((node == 2).then_some(("TESSERA_FAILPOINTS", "round-5=crash"))));
    site.save("deep", format!("<x:0> {TYPE} <x:A> .\n").as_bytes());
    let run = site.start_run(false);
    site.wait_for_exit(2);
    let report = site.await_publication(run);
    assert_few_rounds_redone(&report);
    assert!(report.rounds.iter().map(|round| round.round).eq(0..=report.round));
    site.assert_exact(report.version, 5);
}

#[test]
fn the_memory_of_a_large_run_is_given_back() {
    let mut site = Site::start(1);
    site.restart(|_| vec![("TESSERA_MEMORY", "8GiB")]);
    site.run_on_an_empty_batch();
    let text: String = (0..1_000_000).map(|it| format!("<x:s{it}> <x:p> <x:o{it}> .\n")).collect();
    site.change("large", &text);
    let held_bytes = || site.family(0)[1..].iter().map(|it| it.memory_bytes).max().unwrap_or(0);
    wait_until("little is held", || held_bytes() <= 130 << 20);
}

#[test]
fn a_resting_process_keeps_no_deleted_file_open_and_ends_for_a_purge() {
    let site = Site::at_rest();
    (0..6).for_each(|turn| _ = site.change(&format!("more-{turn}"), &format!("<x:a> <x:p> \"{turn}\" .\n")));
    let processes = site.reasoning_processes();
    let open_files = || {
        let links = processes.iter().flat_map(|id| fs::read_dir(format!("/proc/{id}/fd")).unwrap().flatten());
        let paths = links.filter_map(|link| fs::read_link(link.path()).ok());
        Vec::from_iter(paths.filter(|path| path.parent().is_some_and(|it| it.ends_with("files"))))
    };
    // A merge or the collector may have been quicker.
    assert!(open_files().iter().any(|path| fs::remove_file(path).is_ok()));
    wait_until("all that are open have their names", || open_files().iter().all(|path| path.exists()));
    assert_eq!(site.reasoning_processes(), processes);

    site.ask("DELETE", "/batches/first", &[]);
    site.tessera(&["admin", "purge"]);
    wait_until("the processes have ended", || site.reasoning_processes().is_empty());
}
