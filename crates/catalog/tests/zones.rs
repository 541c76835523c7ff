//! Chunks, partitions and votes are spread over zones, and few sets of machines hold all copies of a chunk.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use tessera_catalog::coordinator::{Coordinator, Observation, Step};
use tessera_catalog::{
    Catalog, Change, Checkpoint, Command, FileCommand, FileId, Health, JobId, Label, MemberCommand, NewFile,
    NodeId, Outcome, Placement, Profile, Purpose, Refusal, Rules, RunCommand, Slot, policy,
};

/// A machine for each letter, which is its zone. A dot has none.
fn cluster(zones: &str) -> Catalog {
    let profile = |(node, zone): (u64, char)| Profile {
        address: node.to_string(),
        machine: node.to_string(),
        zone: zone.to_string().replace('.', ""),
        workers: 2,
        disk: node,
        room_bytes: None,
        incarnation: 0,
    };
    let (mut catalog, nodes) = (Catalog::default(), (0..).zip(zones.chars()).map(profile).collect());
    catalog.apply(&Command::Create { nodes, rules: Rules::default() }).unwrap();
    catalog
}

fn with_zone(catalog: &Catalog, zone: &str, health: Health) -> Catalog {
    let mut after = catalog.clone();
    for node in catalog.members.nodes().keys().filter(|node| catalog.zone(**node) == zone) {
        after
            .apply(&MemberCommand::Silent { holder: catalog.holder(*node).unwrap(), health }.into())
            .unwrap();
    }
    after
}

/// The holders of the chunks of 2,000 small batches.
fn chunks(catalog: &Catalog) -> Vec<BTreeSet<NodeId>> {
    let nodes = catalog.usable_nodes();
    let holders = |job| policy::chunk_holders(catalog, FileId { job: JobId(job), number: 0 }, &[], &nodes);
    (0..2_000).map(|job| holders(job).into_iter().take(3).collect()).collect()
}

/// How many of the nodes each zone has, the most first.
fn by_zone<'a>(catalog: &Catalog, nodes: impl IntoIterator<Item = &'a NodeId>) -> Vec<usize> {
    let mut zones = BTreeMap::new();
    nodes.into_iter().for_each(|node| *zones.entry(catalog.zone(*node)).or_insert(0) += 1);
    let mut counts = Vec::from_iter(zones.into_values());
    counts.sort_by(|one, other| other.cmp(one));
    counts
}

/// Prints the figures of `journal/zones.md`.
#[test]
fn few_sets_of_machines_hold_chunks_and_a_new_machine_moves_little() {
    for zones in [".".repeat(12), "abc".repeat(4), ".".repeat(48), "abc".repeat(16), "abcd".repeat(12)] {
        let (catalog, machines) = (cluster(&zones), zones.len());
        let (before, after) = (chunks(&catalog), chunks(&cluster(&(zones.clone() + &zones[..1]))));
        let sets = BTreeSet::from_iter(&before);
        let fullest =
            catalog.members.nodes().keys().map(|node| sets.iter().filter(|set| set.contains(node)).count());
        let fullest = (fullest.max().unwrap() * machines) as f64 / (3 * sets.len()) as f64;
        let moved: usize = before.iter().zip(&after).map(|(old, new)| (new - old).len()).sum();
        let moved = (moved * (machines + 1)) as f64 / (3 * before.len()) as f64;
        println!("{zones}: {} sets, fullest {fullest:.2} of its share, {moved:.2} shares moved", sets.len());
        assert!(machines < 48 || sets.len() * 100 <= 48 * 47 * 46 / 6);
        assert!(fullest <= 1.2 && moved <= 5.0, "{zones}");
    }
}

#[test]
fn copies_are_in_as_many_zones_as_there_are() {
    for zones in ["aabbcc", "aaaabbbbcccc", "aaaaaaaabbbc", "aaabbb", &"abc".repeat(22), &"abcde".repeat(5)] {
        let whole = cluster(zones);
        for catalog in [with_zone(&whole, "a", Health::Down), with_zone(&whole, "a", Health::Gone), whole] {
            let nodes = catalog.usable_nodes();
            let left = by_zone(&catalog, &nodes).len();
            assert!(chunks(&catalog).iter().all(|it| by_zone(&catalog, it).len() == left.min(3)), "{zones}");
            let homes = policy::place(&catalog, None, &nodes).unwrap().homes;
            assert!(
                homes.iter().all(|it| by_zone(&catalog, it).len() == left.min(catalog.homes_wanted())),
                "{zones}"
            );
        }
    }
}

#[test]
fn equal_zones_share_the_partitions_evenly() {
    // (machines in each zone, the copies that an operator has named, one in how many a node may have too many)
    for (machines, segment, part) in
        [(2, None, 4), (4, None, 4), (16, None, 4), (66, Some(2), 4), (66, None, 3)]
    {
        let mut catalog = cluster(&"abc".repeat(machines));
        catalog
            .apply(&tessera_catalog::SettingCommand::SetCopies { batch: None, segment, at_ms: 0 }.into())
            .unwrap();
        let homes = policy::place(&catalog, None, &catalog.usable_nodes()).unwrap().homes;
        let held =
            catalog.members.nodes().keys().map(|node| homes.iter().filter(|it| it.contains(node)).count());
        let (most, due) =
            (held.max().unwrap(), catalog.homes_wanted() * homes.len() / catalog.members.nodes().len());
        assert!(most <= due + due / part, "{machines}: {most} copies, not {due}");
    }
}

#[test]
fn three_copies_in_one_zone_count_only_while_no_other_zone_is_up() {
    let (catalog, holders) = (cluster("aaab"), [0, 1, 2].map(NodeId));
    assert!(!catalog.keeps_chunk(holders) && catalog.keeps_chunk([0, 1, 3].map(NodeId)));
    assert!(with_zone(&catalog, "b", Health::Down).keeps_chunk(holders));
}

#[test]
fn no_zone_has_half_the_votes_and_one_that_is_down_loses_them_at_once() {
    let none = BTreeSet::new();
    let cases: [(_, &[usize]); 5] = [
        ("aaaabbbbcccc", &[2, 2, 1]),
        ("aabc", &[1, 1, 1]),
        ("aaaabc", &[1, 1, 1]),
        ("aaaabcd", &[2, 1, 1, 1]),
        ("aaaabb", &[3, 2]),
    ];
    for (zones, expected) in cases {
        let catalog = cluster(zones);
        let voters = policy::voters(&catalog, &(0..4).map(NodeId).collect(), &none);
        assert_eq!(by_zone(&catalog, &voters), expected, "{zones}");
        assert_eq!(policy::voters(&catalog, &voters, &none), voters, "{zones}");
    }
    let catalog = cluster("aaaabbbbcccc");
    let outage = with_zone(&catalog, "a", Health::Down);
    let meanwhile = policy::voters(&outage, &policy::voters(&catalog, &none, &none), &none);
    let up = meanwhile.iter().filter(|node| outage.is_up(**node)).count();
    assert!(up >= 5 && 2 * (up - 2) > meanwhile.len(), "two more may fail");
    assert_eq!(by_zone(&catalog, &meanwhile), [3, 3, 1], "no zone has a quorum");
    assert_eq!(
        by_zone(&catalog, &policy::voters(&outage, &none, &none)),
        [3, 3],
        "nor if that one has no vote"
    );
    let uneven = cluster("aaaabc");
    let three = policy::voters(&uneven, &none, &none);
    assert_eq!(policy::voters(&with_zone(&uneven, "c", Health::Down), &three, &none), three);
    assert_eq!(by_zone(&catalog, &policy::voters(&catalog, &meanwhile, &none)), [2, 2, 1]);
}

#[test]
fn a_node_that_returns_to_its_zone_never_ends_the_quorum() {
    let (none, whole) = (BTreeSet::new(), cluster("aaabbbccc"));
    let seven =
        policy::voters(&with_zone(&whole, "a", Health::Down), &policy::voters(&whole, &none, &none), &none);
    for (back, one, other) in
        (0..3).flat_map(|a| (3..9).flat_map(move |b| (b + 1..9).map(move |c| (a, b, c))))
    {
        let mut catalog = whole.clone();
        for node in (0..3).filter(|it| *it != back).chain([one, other]) {
            let holder = whole.holder(NodeId(node)).unwrap();
            catalog.apply(&MemberCommand::Silent { holder, health: Health::Down }.into()).unwrap();
        }
        let voters = policy::voters(&catalog, &seven, &none);
        let up = voters.iter().filter(|node| catalog.is_up(**node)).count();
        assert!(2 * up > voters.len(), "{back} is back, {one} and {other} are down: {voters:?}");
    }
}

/// Nodes fail and return at random, and now and then an override takes the votes of those that are down.
#[test]
fn none_of_three_zones_gets_a_quorum_while_another_can_vote() {
    let none = BTreeSet::new();
    for zones in ["aaabc", "aaabbc", "aabbcc", "aaabbbccc", "aaaabbbcd"] {
        let (whole, mut voters) = (cluster(zones), none.clone());
        for step in 0..2_000_u64 {
            let (mut catalog, bits) = (whole.clone(), xxhash_rust::xxh3::xxh3_64(&step.to_le_bytes()));
            for node in whole.members.nodes().keys().filter(|node| (bits >> (2 * node.0)) & 3 == 0) {
                let health = if (bits >> (32 + node.0)) & 1 == 0 { Health::Down } else { Health::Gone };
                catalog
                    .apply(&MemberCommand::Silent { holder: whole.holder(*node).unwrap(), health }.into())
                    .unwrap();
            }
            voters.retain(|node| bits >> 61 > 0 || catalog.is_up(*node));
            let can_vote = by_zone(&catalog, &(&voters | &catalog.usable_nodes())).len();
            voters = policy::voters(&catalog, &voters, &none);
            let votes = by_zone(&catalog, &voters);
            assert!(can_vote < 2 || 2 * votes[0] <= voters.len(), "{zones}, step {step}: {votes:?}");
            let next = policy::voters(&catalog, &voters, &none);
            assert_eq!(
                policy::voters(&catalog, &next, &none),
                next,
                "{zones}, step {step}: the votes never rest"
            );
        }
    }
}

fn label(job: JobId, number: u64) -> Label {
    Label { id: FileId { job, number }, bytes: 1, checksums: Default::default() }
}

/// Brings a run of one partition with two segments to its fixpoint on these `homes`. Returns what would publish it.
fn finish_on(catalog: &mut Catalog, homes: [u32; 2]) -> (JobId, Command) {
    let holders = Vec::from(homes.map(NodeId));
    let placement = Placement { homes: vec![holders.clone()] };
    catalog.apply(&RunCommand::StartRun { rebuild: true, at_ms: 0 }.into()).unwrap();
    catalog
        .apply(
            &RunCommand::StartAttempt { term: 0, run: 1, placement, keepers: None, afresh: true, at_ms: 0 }
                .into(),
        )
        .unwrap();
    let attempt = catalog.attempt(Slot::Live).unwrap().id;
    let segments = vec![label(attempt, 0), label(attempt, 1)];
    let changes = vec![Change { partition: 0, keep: 0, segments, holders }];
    let checkpoint = Checkpoint { changesets_taken: 1, fixpoint: true, changes, ..Checkpoint::default() };
    catalog.apply(&RunCommand::Checkpoint { term: 0, attempt, checkpoint }.into()).unwrap();
    (attempt, RunCommand::Publish { term: 0, attempt, triples: 9, details: String::new(), at_ms: 0 }.into())
}

#[test]
fn no_version_is_published_that_only_one_zone_has() {
    let (short, away) = (Refusal::PartitionShortOfCopies(0), Refusal::ZoneAway("b".into()));
    // (zones, those that then go down, the homes, the refusal)
    let cases = [
        ("aabc", "", [0, 2], None),
        ("aabc", "c", [0, 2], None),
        ("aabc", "", [0, 1], Some(&short)),
        ("aabc", "b", [0, 1], Some(&short)),
        ("aabc", "bc", [0, 1], Some(&away)),
        ("aabb", "", [0, 1], Some(&short)),
        ("aabb", "b", [0, 1], Some(&away)),
        ("aaab", "", [0, 1], None),
        ("aaaa", "", [0, 1], None),
        ("....", "", [0, 1], None),
    ];
    for (zones, down, homes, refusal) in cases {
        let mut catalog = cluster(zones);
        let (_, publish) = finish_on(&mut catalog, homes);
        down.chars().for_each(|zone| catalog = with_zone(&catalog, &zone.to_string(), Health::Down));
        assert_eq!(catalog.apply(&publish).err().as_ref(), refusal, "{zones}, {down} down, on {homes:?}");
    }
}

#[test]
fn no_merge_leaves_a_version_in_one_zone() {
    for (holders, is_taken) in [([0, 1], false), ([0, 2], true)] {
        let mut catalog = cluster("aabc");
        let (attempt, publish) = finish_on(&mut catalog, [0, 2]);
        catalog.apply(&publish).unwrap();
        let holders = Vec::from(holders.map(|node| catalog.holder(NodeId(node)).unwrap()));
        let open = FileCommand::Open { owner: holders[0], purpose: Purpose::Merge }.into();
        let Ok(Outcome::Job(job)) = catalog.apply(&open) else { panic!() };
        let parts = vec![label(attempt, 0).id, label(attempt, 1).id];
        let merges = vec![(parts, NewFile { label: label(job, 0), holders })];
        _ = catalog.apply(&FileCommand::Merge { job, merges }.into());
        assert_eq!(catalog.label(label(job, 0).id).is_some(), is_taken);
        assert_eq!(catalog.under_replicated(), 0);
    }
}

#[test]
fn slow_nodes_are_left_out_of_a_run_only_while_two_zones_remain() {
    for (slow, expected) in [(vec![3], 3), (vec![2, 3], 4)] {
        let (mut catalog, now) = (cluster("aabc"), Instant::now());
        catalog.apply(&RunCommand::StartRun { rebuild: true, at_ms: 0 }.into()).unwrap();
        let observed =
            Observation { now, at_ms: 0, slow: slow.into_iter().map(NodeId).collect(), straggler: None };
        let mut coordinator = Coordinator::new(Slot::Live, 0, None, now);
        coordinator.answering(catalog.usable_nodes());
        let Step::Propose(Command::Runs(RunCommand::StartAttempt { placement, .. })) =
            coordinator.next(&catalog, &observed)
        else {
            panic!("no attempt")
        };
        assert_eq!(placement.nodes().len(), expected);
        assert!(placement.homes.iter().all(|homes| by_zone(&catalog, homes) == [1, 1]));
    }
}

/// Nodes vote before they are up, so there may be a quorum all the same.
#[test]
fn one_of_three_zones_takes_no_change_until_a_second_is_up_or_the_others_are_drained() {
    let without_b = with_zone(&cluster("aaabc"), "b", Health::Down);
    assert_eq!(without_b.check_zones(), Ok(()));
    let mut alone = with_zone(&without_b, "c", Health::Down);
    assert_eq!(alone.check_zones(), Err(Refusal::ZoneAway("b".into())));
    alone.apply(&MemberCommand::Drain { node: NodeId(3), draining: true }.into()).unwrap();
    assert_eq!(alone.check_zones(), Ok(()));
}
