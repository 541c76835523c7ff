//! An attempt works around nodes without moving their files, for as long as a version can have its copies otherwise.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use tessera_catalog::Slot::Live;
use tessera_catalog::coordinator::{Coordinator, Observation, Portion, Share, Step};
use tessera_catalog::policy::{self, Crew};
use tessera_catalog::{
    Catalog, Change, Checkpoint, Command, FileCommand, FileId, Health, InputCommand, Label, MemberCommand,
    NewChunk, NewFile, NodeId, Outcome, Placement, Profile, Purpose, Refusal, Rules, RunCommand,
    SettingCommand, Shortage, Upload,
};

const AT_ONCE: Duration = Duration::ZERO;
const LATER: Duration = Duration::from_secs(60);

fn label(job: tessera_catalog::JobId, number: u64) -> Label {
    Label { id: FileId { job, number }, bytes: 1, checksums: Default::default() }
}

/// Machines of one worker, which have published a version and have a batch of 64 million triples to load.
fn cluster(machines: u64, settings: &[SettingCommand]) -> Catalog {
    let profile = |disk: u64| {
        let name = disk.to_string();
        Profile { address: name.clone(), machine: name, workers: 1, disk, ..Profile::default() }
    };
    let mut catalog = Catalog::default();
    catalog
        .apply(&Command::Create { nodes: (0..machines).map(profile).collect(), rules: Rules::default() })
        .unwrap();
    settings.iter().for_each(|it| _ = catalog.apply(&it.clone().into()).unwrap());
    catalog.apply(&RunCommand::StartRun { rebuild: true, at_ms: 0 }.into()).unwrap();
    start(&mut catalog, &[]);
    finish(&mut catalog).unwrap();

    let holders = Vec::from_iter((0..machines as u32).flat_map(|node| catalog.holder(NodeId(node))));
    let open = FileCommand::Open { owner: holders[0], purpose: Purpose::Upload }.into();
    let Ok(Outcome::Job(job)) = catalog.apply(&open) else { panic!("no job") };
    let chunk = |number| NewChunk {
        file: NewFile { label: label(job, number), holders: holders.clone() },
        triples: 1_000_000,
    };
    let upload = Upload { chunks: (0..64).map(chunk).collect(), ..Upload::default() }.into();
    catalog.apply(&InputCommand::SaveBatch { job, batch: "night".into(), upload }.into()).unwrap();
    catalog.apply(&RunCommand::StartRun { rebuild: false, at_ms: 0 }.into()).unwrap();
    catalog
}

fn start(catalog: &mut Catalog, relieved: &[u32]) {
    let crew =
        Crew { relieved: relieved.iter().copied().map(NodeId).collect(), ..catalog.usable_nodes().into() };
    catalog.apply(&policy::next_attempt(catalog, Live, &crew, 0).unwrap()).unwrap();
}

/// Adds a segment to each partition, and tries to publish.
fn finish(catalog: &mut Catalog) -> Result<Outcome, Refusal> {
    let attempt = catalog.attempt(Live).unwrap().clone();
    let change = |(partition, holders): (u32, &Vec<NodeId>)| {
        let keep = catalog.checkpointed(Live).partitions[partition as usize].len() as u32;
        Change {
            partition,
            keep,
            segments: vec![label(attempt.id, partition.into())],
            holders: holders.clone(),
        }
    };
    let changes = (0..).zip(&attempt.keepers.homes).map(change).collect();
    let checkpoint = Checkpoint { changesets_taken: 1, fixpoint: true, changes, ..Checkpoint::default() };
    catalog.apply(&RunCommand::Checkpoint { term: 0, attempt: attempt.id, checkpoint }.into())?;
    publish(catalog)
}

fn publish(catalog: &mut Catalog) -> Result<Outcome, Refusal> {
    let attempt = catalog.attempt(Live).unwrap().id;
    catalog
        .apply(&RunCommand::Publish { term: 0, attempt, triples: 0, details: String::new(), at_ms: 0 }.into())
}

fn homes(catalog: &Catalog) -> Placement {
    Placement::clone(catalog.runs.layouts().values().next().unwrap())
}

fn lose(catalog: &mut Catalog, node: NodeId) {
    catalog
        .apply(&MemberCommand::Silent { holder: catalog.holder(node).unwrap(), health: Health::Down }.into())
        .unwrap();
}

/// The nodes that should fetch, and the files that they lack.
fn due(catalog: &Catalog, age: Duration, finished: Option<Duration>) -> Vec<(NodeId, FileId)> {
    let partitions = (0..).zip(&catalog.checkpointed(Live).partitions);
    let places = partitions.flat_map(|it| catalog.usable_nodes().into_iter().map(move |node| (it, node)));
    let due = places.filter(|((partition, _), node)| {
        policy::is_due_to_fetch(catalog, Live, (*partition, *node), age, finished)
    });
    let files = due.flat_map(|((_, segments), node)| segments.iter().map(move |id| (node, *id)));
    files.filter(|(node, id)| !catalog.files.recorded()[id].holders.contains(node)).collect()
}

fn fetch(catalog: &mut Catalog, files: Vec<(NodeId, FileId)>) {
    for (node, id) in files {
        let open =
            FileCommand::Open { owner: catalog.holder(node).unwrap(), purpose: Purpose::Fetch(vec![id]) };
        let Ok(Outcome::Job(job)) = catalog.apply(&open.into()) else { panic!("no job") };
        catalog.apply(&FileCommand::Fetched { job, files: vec![id] }.into()).unwrap();
    }
}

fn most_owned(catalog: &Catalog) -> usize {
    let attempt = catalog.attempt(Live).unwrap();
    let owned = |node: &NodeId| attempt.keepers.homes.iter().filter(|it| it[0] == *node).count();
    attempt.members.iter().map(owned).max().unwrap()
}

#[test]
fn a_relieved_node_owns_nothing_and_nothing_is_copied() {
    for machines in [6, 12, 64] {
        let mut catalog = cluster(machines, &[]);
        let before = homes(&catalog);
        start(&mut catalog, &[2]);
        assert!(!catalog.attempt(Live).unwrap().members.contains(&NodeId(2)), "{machines}");
        assert_eq!((most_owned(&catalog), due(&catalog, LATER, Some(LATER))), (5, Vec::new()), "{machines}");
        assert_eq!((finish(&mut catalog), homes(&catalog)), (Ok(Outcome::Version(2)), before));
    }
}

#[test]
fn a_stand_in_gets_old_segments_only_if_the_home_stays_away() {
    for returns in [true, false] {
        let (mut catalog, away) = (cluster(6, &[]), NodeId(2));
        let before = homes(&catalog);
        lose(&mut catalog, away);
        start(&mut catalog, &[]);
        let attempt = catalog.attempt(Live).unwrap().id;
        assert_eq!((due(&catalog, AT_ONCE, None).len(), due(&catalog, LATER, None).len()), (0, 8));
        assert!(matches!(finish(&mut catalog), Err(Refusal::PartitionShortOfCopies(_))));
        if returns {
            let holder = catalog.holder(away).unwrap();
            catalog.apply(&MemberCommand::Ready { holder, missing: Vec::new() }.into()).unwrap();
        }
        let files = due(&catalog, LATER, Some(AT_ONCE));
        assert!(files.iter().all(|(node, id)| (*node == away, id.job == attempt) == (returns, returns)));
        fetch(&mut catalog, files);
        assert_eq!((publish(&mut catalog), homes(&catalog)), (Ok(Outcome::Version(2)), before));
    }
}

#[test]
fn nodes_that_are_late_keep_their_homes_when_another_gives_way() {
    let mut catalog = cluster(48, &[]);
    let (before, unfit) = (homes(&catalog), NodeId(1));
    let is_apart = |node: &NodeId| !before.homes.iter().any(|it| it.contains(node) && it.contains(&unfit));
    let late = BTreeSet::from_iter(catalog.usable_nodes().into_iter().filter(is_apart).take(7));
    let nodes = &(&catalog.usable_nodes() - &late) - &[unfit].into();
    let crew = Crew { unfit: [unfit].into(), ..nodes.into() };
    catalog.apply(&policy::next_attempt(&catalog, Live, &crew, 0).unwrap()).unwrap();
    for (before, after) in before.homes.iter().zip(homes(&catalog).homes) {
        assert_eq!((*before == after, after.contains(&unfit)), (!before.contains(&unfit), false));
    }
}

#[test]
fn a_new_leader_waits_briefly_for_many_nodes_but_not_for_a_few() {
    for (late, first_start_s) in [(3, 0), (7, 5)] {
        let (catalog, began) = (cluster(48, &[]), Instant::now());
        let mut coordinator = Coordinator::new(Live, 0, None, began);
        let starts = |seconds: &u64| {
            coordinator.answering(catalog.usable_nodes().into_iter().skip(late).collect());
            let now = began + Duration::from_secs(*seconds);
            let observed = Observation { now, at_ms: 0, slow: BTreeSet::new(), straggler: None };
            matches!(coordinator.next(&catalog, &observed), Step::Propose(_))
        };
        assert_eq!((0..10).find(starts), Some(first_start_s), "{late}");
    }
}

#[test]
fn a_large_cluster_publishes_without_copying_while_one_is_down_and_rebuilds_for_no_two() {
    let named = [SettingCommand::SetCopies { batch: None, segment: Some(2), at_ms: 0 }];
    for (machines, settings, copies) in [(63, &[][..], 2), (64, &[], 3), (64, &named, 2)] {
        assert!(homes(&cluster(machines, settings)).homes.iter().all(|it| it.len() == copies), "{machines}");
    }
    let large = cluster(64, &[]);
    for pair in homes(&large).homes.iter().step_by(4) {
        let mut catalog = large.clone();
        lose(&mut catalog, pair[0]);
        let mut without_one = catalog.clone();
        start(&mut without_one, &[]);
        assert_eq!((most_owned(&without_one), finish(&mut without_one)), (5, Ok(Outcome::Version(2))));

        lose(&mut catalog, pair[1]);
        start(&mut catalog, &[]);
        assert!(finish(&mut catalog).is_err() && !catalog.report(2).unwrap().from_batches);
        let files = due(&catalog, AT_ONCE, Some(AT_ONCE));
        fetch(&mut catalog, files);
        assert_eq!(publish(&mut catalog), Ok(Outcome::Version(2)));
    }
}

#[test]
fn moves_have_a_budget_that_outlasts_their_leader() {
    let (mut catalog, began, mut moved_at_ms) = (cluster(6, &[]), Instant::now(), Vec::new());
    for term in 1..=10 {
        catalog.apply(&RunCommand::Elected { term }.into()).unwrap();
        let mut coordinator = Coordinator::new(Live, term, None, began);
        // Whichever node has just been given work falls short, for as long as a second lasts.
        for at_ms in (1000 * (term - 1)..1000 * term).step_by(10) {
            if let Some(attempt) = catalog.attempt(Live) {
                let nodes = [(attempt.members[0], Shortage { percent: 33, is_limit: true })].into();
                catalog.apply(&MemberCommand::Relieve { nodes }.into()).unwrap();
            }
            let now = began + Duration::from_millis(at_ms);
            coordinator.answering(catalog.usable_nodes());
            if let Step::Propose(command) = coordinator
                .next(&catalog, &Observation { now, at_ms, slow: BTreeSet::new(), straggler: None })
            {
                moved_at_ms
                    .extend(matches!(command, Command::Runs(RunCommand::MoveWork { .. })).then_some(at_ms));
                catalog.apply(&command).unwrap();
            }
        }
    }
    // A move costs under a third of a second here.
    assert!(moved_at_ms[1] < 600 && (3..=4).contains(&moved_at_ms.len()), "{moved_at_ms:?}");
}

#[test]
fn a_long_run_heeds_only_limits_and_no_run_is_ended_for_a_node_that_has_recovered() {
    // (machines, among which the batch is a long run or not; whether it is a limit; whether the node is relieved)
    for (machines, is_limit, is_relieved) in [(6, false, false), (6, true, true), (70, false, true)] {
        let (mut catalog, began) = (cluster(machines, &[]), Instant::now());
        let mut coordinator = Coordinator::new(Live, 0, None, began);
        for at_ms in (0..60_000).step_by(50) {
            let shortage =
                (500..3000).contains(&at_ms).then_some((NodeId(2), Shortage { percent: 33, is_limit }));
            catalog.apply(&MemberCommand::Relieve { nodes: shortage.into_iter().collect() }.into()).unwrap();
            coordinator.answering(catalog.usable_nodes());
            let now = began + Duration::from_millis(at_ms);
            if let Step::Propose(command) = coordinator
                .next(&catalog, &Observation { now, at_ms, slow: BTreeSet::new(), straggler: None })
            {
                catalog.apply(&command).unwrap();
            }
        }
        let is_out = !catalog.attempt(Live).unwrap().members.contains(&NodeId(2));
        assert_eq!(
            (catalog.report(2).unwrap().attempts.len(), is_out),
            (1 + usize::from(is_relieved), is_relieved),
            "{machines}"
        );
    }
}

#[test]
fn portions_are_halved_by_each_attempt_that_saves_none_until_one_saves_many() {
    let (mut catalog, now) = (cluster(4, &[]), Instant::now());
    let first_portion = |steps: u32| {
        start(&mut catalog, &[]);
        for round in 0..steps {
            let attempt = catalog.attempt(Live).unwrap().id;
            let checkpoint = Checkpoint { number: round, round, ..Checkpoint::default() };
            catalog.apply(&RunCommand::Checkpoint { term: 0, attempt, checkpoint }.into()).unwrap();
        }
        let mut coordinator = Coordinator::new(Live, 0, None, now).with_portions_of(4_000_000);
        coordinator.next(&catalog, &Observation { now, at_ms: 0, slow: BTreeSet::new(), straggler: None });
        let share = coordinator.tracker().unwrap().share(&catalog, NodeId(0), Portion::default());
        let attempt = catalog.attempt(Live).unwrap().id;
        catalog.apply(&RunCommand::EndAttempt { term: 0, attempt, reason: "a crash".into() }.into()).unwrap();
        let Some(Share::Chunks { loaded, .. }) = share else { panic!("no share") };
        loaded.unwrap().chunks
    };
    assert_eq!([0, 0, 0, 0, 0, 8].map(first_portion), [16, 8, 4, 2, 2, 16]);
}

#[test]
fn a_report_has_the_peak_of_memory_of_all_attempts() {
    let mut catalog = cluster(4, &[]);
    for (round, peak_memory_bytes) in (0..).zip([5, 3_000, 55]) {
        start(&mut catalog, &[]);
        let attempt = catalog.attempt(Live).unwrap().id;
        let checkpoint = Checkpoint { round, peak_memory_bytes, ..Checkpoint::default() };
        catalog.apply(&RunCommand::Checkpoint { term: 0, attempt, checkpoint }.into()).unwrap();
        catalog.apply(&RunCommand::EndAttempt { term: 0, attempt, reason: "a crash".into() }.into()).unwrap();
    }
    assert_eq!(Vec::from_iter(catalog.runs.reports().values().map(|it| it.peak_memory_bytes)), [0, 3_000]);
}
