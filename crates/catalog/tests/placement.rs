//! Placement is balanced, keeps copies apart, and moves little.

use std::collections::{BTreeMap, BTreeSet};

use tessera_catalog::{
    Catalog, Command, Holder, LayoutId, MemberCommand, NodeId, Placement, Profile, Rules, RunCommand,
    SettingCommand, Slot, policy,
};

const TWO_COPIES: SettingCommand = SettingCommand::SetCopies { batch: None, segment: Some(2), at_ms: 0 };

fn profile(node: usize, machine: usize, workers: u32) -> Profile {
    let (address, machine) = (format!("node-{node}"), format!("machine-{machine}"));
    Profile {
        address,
        machine,
        zone: String::new(),
        workers,
        disk: node as u64,
        room_bytes: None,
        incarnation: 0,
    }
}

/// A cluster whose first attempt has started on all nodes but the last.
fn cluster(machines: usize, nodes_each: usize, workers: &[u32]) -> Catalog {
    let nodes = (0..machines * nodes_each)
        .map(|node| profile(node, node / nodes_each, workers[node % workers.len()]));
    let mut catalog = Catalog::default();
    catalog.apply(&Command::Create { nodes: nodes.collect(), rules: Rules::default() }).unwrap();
    catalog.apply(&TWO_COPIES.into()).unwrap();
    catalog.apply(&RunCommand::StartRun { rebuild: true, at_ms: 0 }.into()).unwrap();
    let mut nodes = catalog.usable_nodes();
    nodes.pop_last();
    attempt(&mut catalog, &nodes);
    catalog
}

/// Starts an attempt on the balanced placement, and checks that it is.
fn attempt(catalog: &mut Catalog, nodes: &BTreeSet<NodeId>) -> Placement {
    let placement =
        policy::place(catalog, catalog.runs.main().run.as_ref().unwrap().closure.as_deref(), nodes).unwrap();
    catalog
        .apply(
            &RunCommand::StartAttempt { term: 0, run: 1, placement, keepers: None, afresh: false, at_ms: 0 }
                .into(),
        )
        .unwrap();
    assert_balanced(catalog, nodes);
    current(catalog)
}

fn assert_balanced(catalog: &Catalog, nodes: &BTreeSet<NodeId>) {
    let placement = current(catalog);
    let total: u32 = nodes.iter().map(|node| catalog.members.nodes()[node].profile.workers).sum();
    for node in nodes {
        let due = placement.homes.len() as f64 * f64::from(catalog.members.nodes()[node].profile.workers)
            / f64::from(total);
        let given = placement.homes.iter().filter(|homes| homes[0] == *node).count() as f64;
        assert!((given - due).abs() < 1.0, "node {node} works on {given} partitions, not {due}");
    }
    assert!(placement.homes.iter().all(|homes| catalog.machines(homes.iter().copied()) == 2));
    let closure = catalog.runs.main().run.as_ref().unwrap().closure.as_deref();
    assert_eq!(policy::place(catalog, closure, nodes).unwrap(), placement, "a placement must come to rest");
}

/// The keepers of the open attempt, or else the homes.
fn current(catalog: &Catalog) -> Placement {
    let keepers = catalog.attempt(Slot::Live).map(|attempt| &attempt.keepers);
    Placement::clone(keepers.or(catalog.runs.layouts().values().next()).unwrap())
}

/// How many copies of partitions must be made, and how many partitions are worked on where they are not.
fn movement(before: &Placement, after: &Placement) -> (usize, usize) {
    let pairs = before.homes.iter().zip(&after.homes);
    let copied = pairs.clone().map(|(old, new)| new.iter().filter(|node| !old.contains(node)).count()).sum();
    (copied, pairs.filter(|(old, new)| !old.contains(&new[0])).count())
}

/// (machines, nodes on each, workers of the nodes in turn)
const SHAPES: [(usize, usize, &[u32]); 8] = [
    (4, 1, &[2]),
    (6, 1, &[4]),
    (9, 1, &[1]),
    (4, 3, &[2]),
    (12, 1, &[1, 4, 16]),
    (17, 1, &[4]),
    (51, 1, &[4]),
    (50, 4, &[1]),
];

#[test]
fn the_work_of_a_lost_node_goes_where_its_copies_are() {
    for (machines, nodes_each, workers) in SHAPES {
        let mut catalog = cluster(machines, nodes_each, workers);
        let before = current(&catalog);
        let mut nodes = before.nodes();
        let lost = nodes.pop_first().unwrap();
        let held = before.homes.iter().filter(|homes| homes.contains(&lost)).count();
        let (copied, cold) = movement(&before, &attempt(&mut catalog, &nodes));
        println!("{machines} x {nodes_each}: {held} copies lost, {copied} made, {cold} cold");
        assert!(copied <= held + held / 4 + 1 && cold <= held / 8, "{machines} x {nodes_each}");
    }
}

#[test]
fn a_slow_node_sheds_work_by_trading_roles() {
    // (case, seconds that the nodes took for equal work, the partitions that they then work on)
    let cases = [
        ("noise", [90.0, 95.0, 100.0, 100.0, 110.0, 120.0], [16; 6]),
        ("half as quick", [100.0, 100.0, 100.0, 100.0, 100.0, 200.0], [20, 20, 16, 16, 16, 8]),
        ("twice as quick", [50.0, 100.0, 100.0, 100.0, 100.0, 100.0], [20, 16, 16, 16, 16, 12]),
        ("too short to tell", [0.1, 0.1, 0.1, 0.1, 0.1, 0.9], [16; 6]),
    ];
    for (case, seconds, expected) in cases {
        let mut catalog = cluster(7, 1, &[4]);
        let (before, effort) = (current(&catalog), |busy_seconds| policy::Effort { work: 1.0, busy_seconds });
        let nodes = before.nodes();
        if let Some(speeds) =
            policy::note_speeds(&catalog, &nodes.iter().copied().zip(seconds.map(effort)).collect())
        {
            catalog.apply(&speeds).unwrap();
        }
        let after =
            policy::place(&catalog, catalog.runs.main().run.as_ref().unwrap().closure.as_deref(), &nodes)
                .unwrap();
        let given = |node: &NodeId| after.homes.iter().filter(|homes| homes[0] == *node).count();
        assert_eq!(Vec::from_iter(nodes.iter().map(given)), expected, "{case}");
        assert_eq!(movement(&before, &after), (0, 0), "{case}");
    }
}

#[test]
fn many_partitions_are_shared_out_closely_by_speed() {
    let halves = |slow| Vec::from_iter((0..12).map(|node| if node < slow { 50 } else { 100 }));
    let mixed = Vec::from_iter([65, 66, 66, 75, 80, 140, 156].into_iter().chain(85..126));
    // (the machines' speeds, the partitions, the most time over that of work which could be divided at will)
    for (speeds, partitions, ratio_max) in
        [(halves(1), 192, 1.02), (halves(6), 192, 1.04), (mixed, 480, 1.06)]
    {
        let nodes = (0..speeds.len()).map(|node| profile(node, node, 1)).collect();
        let mut catalog = Catalog::default();
        catalog.apply(&Command::Create { nodes, rules: Rules::default() }).unwrap();
        catalog.apply(&TWO_COPIES.into()).unwrap();
        catalog.apply(&SettingCommand::SetPartitions { count: partitions, at_ms: 0 }.into()).unwrap();
        catalog.apply(&RunCommand::StartRun { rebuild: true, at_ms: 0 }.into()).unwrap();
        let nodes = catalog.usable_nodes();
        let before = attempt(&mut catalog, &nodes);
        let percent = nodes.iter().copied().zip(speeds.iter().copied()).collect();
        catalog.apply(&MemberCommand::NoteSpeeds { percent }.into()).unwrap();
        let attempt = catalog.attempt(Slot::Live).unwrap().id;
        catalog.apply(&RunCommand::EndAttempt { term: 0, attempt, reason: String::new() }.into()).unwrap();
        catalog
            .apply(&policy::next_attempt(&catalog, Slot::Live, &nodes.clone().into(), 0).unwrap())
            .unwrap();

        let after = current(&catalog);
        let given = |node: &NodeId| after.homes.iter().filter(|homes| homes[0] == *node).count() as f64;
        let times = nodes.iter().zip(&speeds).map(|(node, speed)| given(node) / f64::from(*speed));
        let ratio = times.fold(0.0, f64::max) * f64::from(speeds.iter().sum::<u16>()) / partitions as f64;
        println!("{} machines: {ratio:.3}", speeds.len());
        assert!(ratio <= ratio_max, "{ratio} with {speeds:?}");
        assert_eq!(movement(&before, &after), (0, 0));
    }
}

#[test]
fn a_new_node_takes_little_more_than_its_share() {
    for (machines, nodes_each, workers) in SHAPES {
        let mut catalog = cluster(machines, nodes_each, workers);
        let (before, nodes) = (current(&catalog), catalog.usable_nodes());
        let after = attempt(&mut catalog, &nodes);
        let held = after.homes.iter().filter(|homes| homes.contains(nodes.last().unwrap())).count();
        let (copied, _) = movement(&before, &after);
        println!("{machines} x {nodes_each}: {held} copies taken, {copied} made");
        assert!(copied <= held + held / 2 + 1, "{machines} x {nodes_each}");
    }
}

#[test]
fn an_attempt_waits_for_no_partition_to_move() {
    for ((machines, nodes_each, workers), lose_one) in
        SHAPES.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut catalog = cluster(machines, nodes_each, workers);
        let (before, mut nodes) = (current(&catalog), catalog.usable_nodes());
        let lost = lose_one.then(|| nodes.pop_first().unwrap());
        catalog
            .apply(&policy::next_attempt(&catalog, Slot::Live, &nodes.clone().into(), 0).unwrap())
            .unwrap();
        let after = current(&catalog);
        let held = before.homes.iter().filter(|homes| lost.is_some_and(|it| homes.contains(&it))).count();
        assert_eq!(movement(&before, &after), (held, 0), "{machines} x {nodes_each}");
        let holders = &before.nodes() & &nodes;
        let workers = |node: &NodeId| catalog.members.nodes()[node].profile.workers as usize;
        let total: usize = holders.iter().map(workers).sum();
        for node in &holders {
            let due = (after.homes.len() * workers(node)).div_ceil(total);
            let given = after.homes.iter().filter(|homes| homes[0] == *node).count();
            assert!(given <= due + due / 4, "{machines} x {nodes_each}: {given} partitions, not {due}");
        }
    }
}

#[test]
fn between_attempts_a_troubled_node_gets_nothing_and_holds_up_nobody() {
    for (machines, nodes_each, workers) in SHAPES {
        let mut catalog = cluster(machines, nodes_each, workers);
        let attempt = catalog.attempt(Slot::Live).unwrap().id;
        catalog.apply(&RunCommand::EndAttempt { term: 0, attempt, reason: String::new() }.into()).unwrap();
        catalog.apply(&MemberCommand::Drain { node: NodeId(0), draining: true }.into()).unwrap();
        let usable = catalog.usable_nodes();
        for troubled in [BTreeSet::from([*usable.last().unwrap()]), BTreeSet::new()] {
            catalog.apply(&policy::rebalance(&catalog, &troubled).unwrap()).unwrap();
            assert_eq!(current(&catalog).nodes(), &usable - &troubled);
            assert_balanced(&catalog, &(&usable - &troubled));
        }
    }
}

/// The pairs of machines whose loss together takes both copies of a partition, in any layout.
fn fatal_pairs(catalog: &Catalog) -> BTreeSet<BTreeSet<&str>> {
    let homes = catalog.runs.layouts().values().flat_map(|placement| &placement.homes);
    homes.map(|homes| homes.iter().map(|node| catalog.machine(*node)).collect()).collect()
}

fn most<K: Ord>(keys: impl Iterator<Item = K>) -> usize {
    let mut counts = BTreeMap::new();
    keys.for_each(|key| *counts.entry(key).or_default() += 1);
    counts.into_values().max().unwrap_or(0)
}

/// Ends the attempt, and lets the coordinator move partitions as it would between runs.
fn settle(catalog: &mut Catalog) {
    let attempt = catalog.attempt(Slot::Live).unwrap().id;
    catalog.apply(&RunCommand::EndAttempt { term: 0, attempt, reason: String::new() }.into()).unwrap();
    if let Some(command) = policy::rebalance(catalog, &BTreeSet::new()) {
        catalog.apply(&command).unwrap();
    }
    assert_balanced(catalog, &catalog.usable_nodes());
}

/// Prints the figures of `journal/copysets.md`.
#[test]
fn few_pairs_of_200_machines_share_a_partition_whatever_has_happened() {
    for (nodes_each, workers) in [(1, 4), (2, 2)] {
        let mut catalog = cluster(200, nodes_each, &[workers]);
        let placement = policy::place(&catalog, None, &catalog.usable_nodes()).unwrap();
        catalog
            .apply(
                &RunCommand::StartAttempt {
                    term: 0,
                    run: 1,
                    placement,
                    keepers: None,
                    afresh: true,
                    at_ms: 0,
                }
                .into(),
            )
            .unwrap();
        let mut figures = BTreeMap::<&str, Vec<usize>>::new();
        let mut note = |what, figure| figures.entry(what).or_default().push(figure);
        note("pairs", fatal_pairs(&catalog).len());
        let mut random = fastrand::Rng::with_seed(1);
        for step in 0..30 {
            let before = current(&catalog);
            let victim = random.choice(catalog.usable_nodes()).unwrap();
            let mut lost = catalog.usable_nodes();
            lost.retain(|node| catalog.machine(*node) == catalog.machine(victim));
            for node in &lost {
                catalog.apply(&MemberCommand::Drain { node: *node, draining: true }.into()).unwrap();
            }
            catalog
                .apply(
                    &policy::next_attempt(&catalog, Slot::Live, &catalog.usable_nodes().into(), 0).unwrap(),
                )
                .unwrap();
            let resumed = current(&catalog);
            let mut copied = Vec::from_iter(before.homes.iter().zip(&resumed.homes));
            copied.retain(|(old, _)| old.iter().any(|node| lost.contains(node)));
            assert_eq!(movement(&before, &resumed), (copied.len(), 0));
            let busiest = most(resumed.homes.iter().map(|homes| homes[0]));
            note("partitions of the busiest node", busiest);
            note("partitions of the busiest worker", busiest.div_ceil(workers as usize));
            note("copies sent by one machine", most(copied.iter().map(|(_, new)| catalog.machine(new[0]))));
            note("copies taken by one machine", most(copied.iter().map(|(_, new)| catalog.machine(new[1]))));
            note("pairs", fatal_pairs(&catalog).len());
            settle(&mut catalog);
            let shrunk = current(&catalog);
            note("copies made later for balance", movement(&resumed, &shrunk).0);

            // The machine comes back, or a new one takes its place.
            for (number, node) in lost.into_iter().enumerate() {
                let profile = profile(1_000 + step * nodes_each + number, 1_000 + step, workers);
                let back = MemberCommand::Drain { node, draining: false }.into();
                catalog
                    .apply(&if step % 3 == 0 { back } else { MemberCommand::Join { profile }.into() })
                    .unwrap();
            }
            for node in catalog
                .members
                .nodes()
                .clone()
                .keys()
                .filter(|node| **node >= NodeId(200 * nodes_each as u32))
            {
                let holder =
                    Holder { node: *node, incarnation: catalog.members.nodes()[node].profile.incarnation };
                catalog.apply(&MemberCommand::Ready { holder, missing: Vec::new() }.into()).unwrap();
            }
            catalog
                .apply(
                    &policy::next_attempt(&catalog, Slot::Live, &catalog.usable_nodes().into(), 0).unwrap(),
                )
                .unwrap();
            settle(&mut catalog);
            assert_eq!(catalog.machines(current(&catalog).nodes()), 200);
            note("copies made for a join", movement(&shrunk, &current(&catalog)).0);
            note("copies on the fullest node", most(current(&catalog).homes.iter().flatten()));
            note("pairs", fatal_pairs(&catalog).len());
        }
        // During a rebuild there are two layouts.
        let rebuilt = policy::place(&catalog, None, &catalog.usable_nodes()).unwrap();
        catalog.runs.stage_layouts().insert(LayoutId(u64::MAX), rebuilt.into());
        note("pairs", fatal_pairs(&catalog).len());
        for (what, figures) in &mut figures {
            figures.sort_unstable();
            let [median, worst] = [figures.len() / 2, figures.len() - 1].map(|at| figures[at]);
            println!("200 x {nodes_each}: {what}: median {median}, worst {worst}");
        }
        let worst = |what| *figures[what].last().unwrap();
        assert!(worst("pairs") * 20 <= 200 * 199 / 2);
        assert!(worst("partitions of the busiest worker") <= 5);
        assert!(worst("copies sent by one machine") <= 12);
        assert!(worst("copies on the fullest node") <= 9 * workers as usize);
    }
}

#[test]
fn voters_are_on_different_machines_and_keep_their_votes() {
    let mut catalog = cluster(7, 2, &[1]);
    let none = BTreeSet::new();
    let ids = |ids: [u32; 5]| BTreeSet::from(ids.map(NodeId));
    assert_eq!(policy::voters(&catalog, &none, &none), ids([0, 2, 4, 6, 8]));
    assert_eq!(policy::voters(&catalog, &ids([1, 5, 9, 11, 13]), &none), ids([1, 5, 9, 11, 13]));
    let unfit = BTreeSet::from([NodeId(0), NodeId(9)]);
    assert_eq!(policy::voters(&catalog, &ids([1, 5, 9, 11, 13]), &unfit), ids([1, 2, 5, 11, 13]));
    catalog.apply(&MemberCommand::Drain { node: NodeId(5), draining: true }.into()).unwrap();
    assert_eq!(policy::voters(&catalog, &ids([1, 5, 9, 11, 13]), &none), ids([1, 2, 9, 11, 13]));
}

/// Loads eight portions on all nodes but the last, whose `speed` goes by node and portion. Returns the portions after which
/// a new attempt began.
fn load_portions(catalog: &mut Catalog, speed: impl Fn(u32, u32) -> f64) -> Vec<u32> {
    use tessera_catalog::coordinator::{Coordinator, Observation, Step};
    use tessera_catalog::{Checkpoint, Loaded};

    let (members, now) = (current(catalog).nodes(), std::time::Instant::now());
    let observed = Observation { now, at_ms: 0, slow: [].into(), straggler: None };
    let mut coordinator = Coordinator::new(Slot::Live, 0, None, now);
    let (mut efforts, mut restarts) = (BTreeMap::<NodeId, policy::Effort>::new(), Vec::new());
    for round in 0..8 {
        assert!(matches!(coordinator.next(catalog, &observed), Step::Wait(_)));
        for node in &members {
            let (effort, work) = (efforts.entry(*node).or_default(), partitions_of(catalog, *node) as f64);
            effort.work += work;
            effort.busy_seconds += work / speed(node.0, round);
        }
        let (attempt, number) = catalog.attempt(Slot::Live).map(|it| (it.id, it.checkpoints)).unwrap();
        let loaded =
            Some(Loaded { chunks: round + 1, triples: u64::from(round) + 1, all_triples: 9, chunks_hash: 0 });
        let checkpoint = Checkpoint { number, round, loaded, ..Checkpoint::default() };
        catalog.apply(&RunCommand::Checkpoint { term: 0, attempt, checkpoint }.into()).unwrap();
        coordinator.tracker().unwrap().portion_loaded(catalog, &efforts);
        catalog.apply(&policy::note_present_speeds(catalog, &efforts).unwrap()).unwrap();
        if let Step::Propose(end) = coordinator.next(catalog, &observed) {
            catalog.apply(&end).unwrap();
            catalog
                .apply(&policy::next_attempt(catalog, Slot::Live, &members.clone().into(), 0).unwrap())
                .unwrap();
            assert_eq!(catalog.attempt(Slot::Live).unwrap().begun, loaded);
            efforts.clear();
            restarts.push(round);
        }
    }
    restarts
}

fn partitions_of(catalog: &Catalog, node: NodeId) -> usize {
    current(catalog).homes.iter().filter(|homes| homes[0] == node).count()
}

#[test]
fn a_run_that_is_loading_goes_on_with_other_shares_only_if_a_member_stays_much_slower() {
    // (case, which of twelve members are slow in a portion, their speed, the portions that end an attempt, the first one's partitions)
    type IsSlow = fn(u32, u32) -> bool;
    let cases: [(&str, IsSlow, f64, &[u32], usize); 8] = [
        ("a little slow", |node, _| node == 0, 0.85, &[], 16),
        ("slow", |node, _| node == 0, 0.6, &[2], 12),
        ("half speed", |node, _| node == 0, 0.5, &[1], 8),
        ("only at first", |node, portion| (node, portion) == (0, 0), 0.3, &[], 16),
        ("once, later", |node, portion| (node, portion) == (0, 3), 0.3, &[], 16),
        ("every other time", |node, portion| node == 0 && portion % 2 == 0, 0.7, &[], 16),
        ("each in its turn", |node, portion| node == portion, 0.5, &[], 16),
        ("and always another too", |node, portion| node == 0 || node == portion + 1, 0.5, &[], 16),
    ];
    for (case, is_slow, speed, restarts, partitions) in cases {
        let mut catalog = cluster(13, 1, &[4]);
        let found =
            load_portions(&mut catalog, |node, portion| if is_slow(node, portion) { speed } else { 1.0 });
        assert_eq!((&found[..], partitions_of(&catalog, NodeId(0))), (restarts, partitions), "{case}");
        assert!(current(&catalog).nodes().iter().all(|node| partitions_of(&catalog, *node) <= 20), "{case}");
    }
}

#[test]
fn with_a_spare_copy_200_machines_still_share_the_partitions_evenly() {
    for (nodes_each, workers) in [(1, 4), (2, 2)] {
        let nodes = (0..200 * nodes_each).map(|node| profile(node, node / nodes_each, workers));
        let mut catalog = Catalog::default();
        catalog.apply(&Command::Create { nodes: nodes.collect(), rules: Rules::default() }).unwrap();
        let homes = policy::place(&catalog, None, &catalog.usable_nodes()).unwrap().homes;
        assert!(homes.iter().all(|it| it.len() == 3 && catalog.machines(it.iter().copied()) == 3));
        let nodes = 200 * nodes_each;
        assert_eq!(most(homes.iter().map(|it| it[0])), homes.len().div_ceil(nodes));
        let (fullest, due) = (most(homes.iter().flatten()), (3 * homes.len()).div_ceil(nodes));
        assert!(fullest <= due + due / 4, "{nodes_each} a machine: {fullest} copies, not {due}");
    }
}
