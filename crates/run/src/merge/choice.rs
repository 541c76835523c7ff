//! Which segments a node should merge next. Reads nothing but the catalog.

use std::cell::LazyCell;
use std::cmp::Reverse;
use std::ops::Range;

use tessera_catalog::{Catalog, ClosureFiles, FileId, NodeId};
use tessera_store::segments_to_merge;

/// A look-up visits every segment, however small. So the newest are always merged, as far back as they
/// add up to no more than this part of their partition.
const TAIL_PART: u64 = 64;

/// Merging waits for a run to end, unless runs follow so closely that a stack has grown to this.
const URGENT_SEGMENTS: usize = 32;

/// A merge takes twice its size on the disk, and keeps the others waiting.
const MERGE_BYTES_MAX: u64 = 3 << 30;
const URGENT_BYTES_MAX: u64 = 256 << 20;

/// No merge takes more than one in so many of the bytes that are free. The merges of the node's partners send it their copies too.
const ROOM_OVER_MERGE: u64 = 4;

/// A large merge waits for the parts of the last ones to be collected, unless the disk has this many times as much room.
const ROOM_OVER_UNCOLLECTED: u64 = 8;

/// Merges spare the disk more than the stacks unless it has this many times as much room as old versions take.
const ROOM_OVER_OLD_VERSIONS: u64 = 4;

/// How much of `bytes` may be on the disk twice for a while.
fn spare_bytes(bytes: u64) -> u64 {
    (bytes / 8).max(1 << 20)
}

/// An older version keeps the parts of a merge that passes it. So unless a stack has more segments than this, no merge leaves it more than
/// such a part of the partition: an edit is merged at once, and a night once its changes are no longer kept. See `journal/merging.md`.
const LOW_SEGMENTS_MAX: usize = 14;
const LEFT_BEHIND_PART: u64 = 128;
const LEFT_BEHIND_BYTES_MIN: u64 = 16 << 10;

/// The oldest segment has nothing to gain from later ones that are smaller than such a part of it.
const SETTLED_PART: u64 = 32;

/// Some consecutive segments of a partition.
pub struct Merge {
    pub replaced: Vec<FileId>,
    /// If they are the oldest: all the others.
    pub later: Option<Vec<FileId>>,
    pub backups: Vec<NodeId>,
    /// Whether it goes ahead during a run.
    pub is_urgent: bool,
}

/// A partition that this node works on.
struct Stack<'a> {
    segments: &'a [FileId],
    homes: Vec<NodeId>,
    /// For each older version, how many of the oldest segments it has too.
    ends: Vec<usize>,
}

fn stacks<'a>(catalog: &Catalog, latest: &'a ClosureFiles, me: NodeId) -> Vec<Stack<'a>> {
    let closures = catalog.runs.main().closures.values().rev().skip(1);
    let older =
        closures.chain(catalog.drafts.previews().keys().filter_map(|number| catalog.kept_closure(*number)));
    let older = Vec::from_iter(older.filter(|closure| closure.layout == latest.layout));
    let partitions = latest.partitions.iter().zip(catalog.homes_at_hand(latest)).enumerate();
    Vec::from_iter(partitions.filter(|(_, (_, homes))| homes[0] == me).map(
        |(partition, (segments, homes))| {
            let shared = |other: &[FileId]| other.iter().zip(segments).take_while(|(a, b)| a == b).count();
            let ends = Vec::from_iter(older.iter().map(|closure| shared(&closure.partitions[partition])));
            Stack { segments, homes: homes.to_vec(), ends }
        },
    ))
}

fn sizes_of(catalog: &Catalog, ids: &[FileId]) -> Vec<u64> {
    Vec::from_iter(ids.iter().map(|id| catalog.files.recorded()[id].bytes))
}

impl Stack<'_> {
    /// That of the segments in a `range`, if it can be made now.
    fn merge(&self, catalog: &Catalog, range: Range<usize>) -> Option<Merge> {
        let Self { segments, homes, .. } = self;
        let later = (range.start == 0).then(|| segments[range.end..].to_vec());
        let (replaced, is_urgent) = (segments[range].to_vec(), segments.len() >= URGENT_SEGMENTS);
        let is_here = replaced.iter().all(|id| catalog.files.recorded()[id].holders.contains(&homes[0]));
        let has_homes = catalog.machines_up(homes.iter().copied()) == homes.len()
            && catalog.keeps_partition(homes.iter().copied())
            && catalog.check_zones().is_ok();
        let is_due = (catalog.runs.main().run.is_none() || is_urgent) && is_here && has_homes;
        is_due.then(|| Merge { replaced, later, backups: homes[1..].to_vec(), is_urgent })
    }
}

/// For each stack, the merge of its oldest segment with the *settled* ones, which all versions have that have the oldest.
/// That leaves nothing behind. Whether it frees much, the catalog cannot tell.
pub fn settled_merges(catalog: &Catalog, me: NodeId, room_bytes: u64) -> Vec<Merge> {
    let stacks = catalog.latest_closures().flat_map(|latest| stacks(catalog, latest, me));
    let merges = stacks.filter_map(|stack| {
        let end = stack.ends.iter().copied().filter(|end| *end > 0).min().unwrap_or(stack.segments.len());
        let sizes = sizes_of(catalog, &stack.segments[..end]);
        let (oldest, all) = (*sizes.first()?, sizes.iter().sum::<u64>());
        let is_due =
            all - oldest > oldest / SETTLED_PART && all <= MERGE_BYTES_MAX.min(room_bytes / ROOM_OVER_MERGE);
        stack.merge(catalog, 0..end).filter(|merge| is_due && !merge.is_urgent)
    });
    merges.collect()
}

/// The merges that shorten this node's stacks the most, as far as there is disk for them beside the
/// `uncollected_bytes` that earlier merges have replaced. The disk has `room_bytes` free.
pub fn next_merges(catalog: &Catalog, me: NodeId, uncollected_bytes: u64, room_bytes: u64) -> Vec<Merge> {
    let of_each =
        catalog.latest_closures().map(|it| merges_in(catalog, it, me, uncollected_bytes, room_bytes));
    of_each.max_by_key(|merges| merges.first().map(|merge| merge.replaced.len())).unwrap_or_default()
}

/// The same for one of the closures of the `latest` version.
fn merges_in(
    catalog: &Catalog,
    latest: &ClosureFiles,
    me: NodeId,
    uncollected_bytes: u64,
    room_bytes: u64,
) -> Vec<Merge> {
    let bytes_max = if catalog.runs.main().run.is_some() { URGENT_BYTES_MAX } else { MERGE_BYTES_MAX };
    let bytes_max = bytes_max.min(room_bytes / ROOM_OVER_MERGE);
    // Kept changes go early once old versions take more than is free, and no merge should bring that about.
    let is_short = LazyCell::new(|| catalog.old_version_bytes(me) > room_bytes / ROOM_OVER_OLD_VERSIONS);
    let bytes = |ids: &[FileId]| sizes_of(catalog, ids).iter().sum::<u64>();
    let stacks = stacks(catalog, latest, me);
    let mut merges = Vec::from_iter(stacks.iter().filter_map(|stack| {
        let range =
            next_merge(&sizes_of(catalog, stack.segments), stack.ends.clone(), bytes_max, || *is_short)?;
        stack.merge(catalog, range)
    }));
    merges.sort_by_key(|merge| Reverse(merge.replaced.len()));
    let spare =
        spare_bytes(stacks.iter().map(|stack| bytes(stack.segments)).sum()).min(room_bytes / ROOM_OVER_MERGE);
    // A rebuild may leave every stack tall, but between runs a large merge has the time to wait for room.
    let may_wait = |merge: &Merge| catalog.runs.main().run.is_none() && bytes(&merge.replaced) > spare;
    let is_urgent = merges.first().is_some_and(|merge| merge.is_urgent && !may_wait(merge));
    let sizes = merges.iter().map(|merge| bytes(&merge.replaced));
    merges.truncate(affordable(
        sizes,
        spare,
        uncollected_bytes,
        is_urgent || is_roomy(uncollected_bytes, room_bytes),
    ));
    merges
}

/// Whether a merge may begin whatever its size. To wait would only leave the merges of a first run to the next night.
pub fn is_roomy(uncollected_bytes: u64, room_bytes: u64) -> bool {
    uncollected_bytes <= room_bytes / ROOM_OVER_UNCOLLECTED
}

/// Whether a merge that has begun may go on. It would take a core from one of a run's workers, and all wait for the slowest.
///
/// But a node that has yet to erase waits for the merge to close its parts, and the run may be waiting for that node.
pub fn may_go_on(catalog: &Catalog, me: NodeId) -> bool {
    catalog.runs.main().run.is_none()
        || catalog.must_erase(me)
        || !next_merges(catalog, me, 0, u64::MAX).is_empty()
}

/// How many merges of these sizes to make now. The first may take more than is `spare`, but unless it is urgent, only
/// when little is left of the parts of earlier merges.
fn affordable(sizes: impl Iterator<Item = u64>, spare: u64, uncollected: u64, is_urgent: bool) -> usize {
    let mut taken = uncollected;
    let fitting = sizes.take_while(|bytes| {
        taken += bytes;
        taken <= spare
    });
    fitting.count().max(usize::from(is_urgent || uncollected <= spare / 4))
}

/// What to merge in a stack, of which each older version has the segments up to one of `ends`.
///
/// In a tall stack, parting it at the oldest end first sets the old bulk aside, and the nights are merged past the versions between them, which
/// keep their own segments. If the disk `is_short`, each version parts its night from the next, and the stack grows with their number.
fn next_merge(
    sizes: &[u64],
    mut ends: Vec<usize>,
    bytes_max: u64,
    is_short: impl Fn() -> bool,
) -> Option<Range<usize>> {
    ends.sort_unstable();
    let all = sizes.iter().sum::<u64>();
    let little = (all / LEFT_BEHIND_PART).max(LEFT_BEHIND_BYTES_MIN);
    // A night that stays apart from the next takes only one place in the stack.
    let is_night =
        |it: &Range<usize>| it.len() > 1 && sizes[it.clone()].iter().sum::<u64>() <= (all / 8).min(bytes_max);
    let night = || ends.windows(2).map(|it| it[0]..it[1]).find(is_night);
    let thrifty = between_versions(sizes, 0..sizes.len(), &ends, (bytes_max, little)).or_else(night);
    if thrifty.is_some() || sizes.len() <= LOW_SEGMENTS_MAX {
        return thrifty;
    }
    let limits = (bytes_max, spare_bytes(all));
    let range = between_versions(sizes, 0..sizes.len(), &ends, limits)?;
    if !ends.iter().any(|end| range.start < *end && *end < range.end) || !is_short() {
        return Some(range);
    }
    ends.reverse();
    between_versions(sizes, 0..sizes.len(), &ends, limits)
}

/// The same `within` part of the stack.
///
/// A version that has only some of a merge's parts must keep those. At the first of `ends` where they take more than is `spare`, the two sides are
/// merged apart, and together only once that version has been dropped.
fn between_versions(
    sizes: &[u64],
    within: Range<usize>,
    ends: &[usize],
    (bytes_max, spare): (u64, u64),
) -> Option<Range<usize>> {
    let range = worth_merging(sizes, within.clone(), bytes_max)?;
    let keeps_much =
        |end: &&usize| range.contains(end) && sizes[range.start..**end].iter().sum::<u64>() > spare;
    let Some(&end) = ends.iter().find(keeps_much) else { return Some(range) };
    let mut sides = [end..within.end, within.start..end].into_iter();
    sides.find_map(|side| between_versions(sizes, side, ends, (bytes_max, spare)))
}

fn worth_merging(sizes: &[u64], within: Range<usize>, bytes_max: u64) -> Option<Range<usize>> {
    let end = within.end;
    let newest_within = |bytes| within.clone().find(|start| sizes[*start..end].iter().sum::<u64>() <= bytes);
    let first = newest_within(bytes_max)?;
    let tail = newest_within(sizes.iter().sum::<u64>().min(bytes_max) / TAIL_PART);
    let tier = segments_to_merge(&sizes[first..end], 2).map(|range| first + range.start);
    Some(tail.into_iter().chain(tier).min()?..end).filter(|range| range.len() > 1)
}

/// The runs begin before the first version has been merged.
#[test]
fn older_versions_add_little_to_the_disk_and_to_the_stack() {
    const ADDED_BY_A_RUN: [u64; 5] = [9, 2, 1, 1, 1];
    // (closures kept, whether the disk is short, most bytes over those of the latest, most segments in the latest)
    for (kept, is_short, ratio_max, segments_max) in
        [(3, false, 1.05, 9), (8, false, 1.05, 14), (65, false, 1.6, 14), (65, true, 1.45, 40)]
    {
        let mut sizes = vec![400 << 20, 300 << 20, 200 << 20, 50 << 20, 50 << 20];
        let mut versions = vec![Vec::from_iter(0..sizes.len())];
        for run in 1..=200 {
            let new = sizes.len()..sizes.len() + ADDED_BY_A_RUN.len();
            sizes.extend(ADDED_BY_A_RUN.map(|mebibytes| mebibytes << 20));
            versions.insert(0, versions[0].iter().copied().chain(new).collect());
            versions.truncate(kept);
            loop {
                let (latest, older) = (&versions[0], &versions[1..]);
                let stack = Vec::from_iter(latest.iter().map(|&file| sizes[file]));
                let shared =
                    |other: &Vec<usize>| other.iter().zip(latest).take_while(|(a, b)| a == b).count();
                let ends = Vec::from_iter(older.iter().map(shared));
                let Some(range) = next_merge(&stack, ends, u64::MAX, || is_short) else { break };
                let parts = latest[range.clone()].to_vec();
                for version in &mut versions {
                    if let Some(start) = version.windows(parts.len()).position(|window| window == parts) {
                        version.splice(start..start + parts.len(), [sizes.len()]);
                    }
                }
                sizes.push(stack[range].iter().sum());
            }
            let bytes = |files: &[usize]| {
                std::collections::BTreeSet::from_iter(files).into_iter().map(|&it| sizes[it]).sum::<u64>()
                    as f64
            };
            let ratio = bytes(&versions.concat()) / bytes(&versions[0]);
            let latest = &versions[0];
            assert!(
                ratio < ratio_max && latest.len() <= segments_max,
                "{kept} kept: run {run} takes {ratio} with {latest:?}"
            );
        }
    }
}

#[test]
fn a_thousand_runs_keep_the_stack_short_and_rewrite_little() {
    const ADDED_BY_A_RUN: [u64; 8] = [9_000, 2_000, 900, 300, 200, 50, 30, 20];
    let (mut stack, mut rewritten) = (vec![1_000_000], 0);
    for run in 1..=1_000 {
        stack.extend(ADDED_BY_A_RUN);
        while let Some(range) = worth_merging(&stack, 0..stack.len(), u64::MAX) {
            let merged: u64 = stack.drain(range).sum();
            stack.push(merged);
            rewritten += merged;
        }
        assert!(stack.len() <= 7, "run {run} leaves {stack:?}");
    }
    let added = 1_000 * ADDED_BY_A_RUN.iter().sum::<u64>();
    assert!(rewritten < 12 * added, "{rewritten} bytes were rewritten for {added} added");
}

#[test]
fn no_merge_outgrows_its_limit_and_the_stack_stays_near_what_that_allows() {
    const BYTES_MAX: u64 = 1_000_000;
    let mut stack = Vec::new();
    for _ in 0..1_000 {
        stack.extend([9_000, 700, 300]);
        while let Some(range) = worth_merging(&stack, 0..stack.len(), BYTES_MAX) {
            let merged: u64 = stack.drain(range).sum();
            assert!(merged <= BYTES_MAX);
            stack.push(merged);
        }
    }
    assert!(stack.len() <= 30, "ten times the limit lies in {stack:?}");
}

#[test]
fn a_large_merge_waits_until_the_last_one_has_been_collected() {
    // (case, sizes, uncollected, urgent, merges made), with 100 to spare
    let cases = [
        ("small ones go together", [40, 40, 40], 0, false, 2),
        ("a large one goes alone", [200, 200, 10], 0, false, 1),
        ("the next one waits", [200, 200, 10], 200, false, 0),
        ("but not for a few small parts", [200, 200, 10], 20, false, 1),
        ("nor if it is urgent", [200, 200, 10], 200, true, 1),
        ("small ones take what is left", [40, 40, 40], 50, false, 1),
    ];
    for (case, sizes, uncollected, is_urgent, expected) in cases {
        assert_eq!(affordable(sizes.into_iter(), 100, uncollected, is_urgent), expected, "{case}");
    }
}

#[test]
fn a_merge_does_not_pause_for_a_run_while_its_node_has_yet_to_erase() {
    use tessera_catalog::{Command, Profile, RunCommand};

    let (mut catalog, me) = (Catalog::default(), NodeId(0));
    let node = Profile {
        address: "a".into(),
        machine: "a".into(),
        zone: String::new(),
        workers: 1,
        disk: 1,
        room_bytes: None,
        incarnation: 1,
    };
    catalog.apply(&Command::Create { nodes: vec![node], rules: Default::default() }).unwrap();
    catalog.apply(&RunCommand::StartRun { rebuild: true, at_ms: 0 }.into()).unwrap();
    assert!(!may_go_on(&catalog, me));
    catalog.inputs.stage_last_purge().version = 1;
    assert!(may_go_on(&catalog, me));
}

#[test]
fn a_merge_leaves_most_of_the_free_disk() {
    use tessera_catalog::{Command, Content, File, Health, JobId, Placement};

    let (mut catalog, me) = (Catalog::default(), NodeId(0));
    let node = tessera_catalog::Profile {
        address: "a".into(),
        machine: "a".into(),
        workers: 1,
        ..Default::default()
    };
    catalog.apply(&Command::Create { nodes: vec![node], rules: Default::default() }).unwrap();
    assert_eq!(catalog.members.nodes()[&me].health, Health::Up);
    let ids = Vec::from_iter((0..40).map(|number| FileId { job: JobId(1), number }));
    let closure = ClosureFiles { partitions: vec![ids.clone()], ..Default::default() };
    catalog.runs.stage_layouts().insert(closure.layout, Placement { homes: vec![vec![me]] }.into());
    for id in ids {
        let content = Content::Segment { layout: closure.layout, partition: 0 };
        catalog
            .files
            .stage_recorded()
            .insert(id, File { content, bytes: 1 << 20, checksums: Default::default(), holders: vec![me] });
    }
    // (MiB that earlier merges have replaced, MiB that are free, the parts of the next merge)
    for (uncollected, room, parts) in [(0, 1_000, 40), (0, 9, 2), (0, 5, 0), (40, 300, 0), (40, 1_000, 40)] {
        let merges = merges_in(&catalog, &closure, me, uncollected << 20, room << 20);
        assert_eq!(merges.iter().map(|merge| merge.replaced.len()).sum::<usize>(), parts);
    }
}
