//! Shares out the reading of a head. A node asks for a task whenever it has a thread free, so a slow one takes fewer, and it first gets
//! those whose sums it has [kept](super::keeping), and then those that lie on its own disk.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};

use tessera_catalog::{Catalog, FileId, NodeId};
use tessera_difference::parts;

use super::keeping::{Offer, mark_of};
use super::messages::{Stored, Task};

/// Smaller tasks are put together. So what goes from small parts fills a chunk.
pub(super) const TASK_ROWS_MIN: u64 = 250_000;
/// Chunks that need not be read together make about so many tasks for each node.
const TASKS_FOR_A_NODE: u64 = 32;

/// A node that is not slower than most pairs so many shares of the hashes. One with fewer than the second reads no chunks anew.
const SHARES: (u8, u8) = (16, 6);

/// The hashes of the scopes of the blank nodes in some chunks that have a file each. A node notes them for all that it writes or reads.
pub(super) type KnownScopes = HashMap<FileId, BTreeSet<u64>>;

#[derive(Default)]
pub(super) struct Tasks {
    /// The largest come last. Those that have been dealt are `None`.
    all: Vec<Option<Task>>,
    /// For each node, the positions of those of which it holds most rows.
    near: HashMap<NodeId, Vec<usize>>,
    /// Those of all.
    any: Vec<usize>,
    /// For each node, those for which it has sums.
    own: HashMap<NodeId, Vec<Task>>,
    /// These get no others.
    slow: Vec<NodeId>,
}

/// Some chunks that one thread must read together, and their scopes. Perhaps a node has offered their sums, under an id.
pub(super) struct Group {
    pub chunks: Vec<Stored>,
    pub scopes: BTreeSet<u64>,
    pub offer: Option<(NodeId, u64)>,
}

/// Gives the chunks of a `head` that none of the `offers` is good for, and a group for each that is taken.
pub(super) fn take_offers(
    catalog: &Catalog,
    head: &[Stored],
    mut offers: Vec<(NodeId, Offer)>,
) -> (Vec<Stored>, Vec<Group>) {
    let marks = head.iter().enumerate().filter_map(|(at, it)| Some((mark_of(catalog, &it.0)?, at)));
    let (positions, mut is_taken, mut groups) =
        (HashMap::<_, _>::from_iter(marks), vec![false; head.len()], Vec::new());
    offers.sort_by_cached_key(|(_, it)| Reverse(it.chunks.iter().map(|it| it.1).sum::<u64>()));
    for (node, Offer { id, chunks, ages, scopes }) in offers {
        let own = Vec::from_iter(
            chunks.iter().filter_map(|it| positions.get(it).copied()).filter(|at| !is_taken[*at]),
        );
        if BTreeSet::from_iter(&own).len() == chunks.len()
            && ages.is_none_or(|ages| own.iter().map(|at| head[*at].1).eq(ages))
        {
            own.iter().for_each(|at| is_taken[*at] = true);
            groups.push(Group {
                chunks: own.iter().map(|at| head[*at]).collect(),
                scopes,
                offer: Some((node, id)),
            });
        }
    }
    (head.iter().zip(is_taken).filter(|it| !it.1).map(|it| *it.0).collect(), groups)
}

/// The task for the `groups` of a part, and its node, if the sums of the first can stand for it.
fn task_with_sums(groups: &[&Group]) -> Option<(NodeId, Task)> {
    let (first, later) = groups.split_first()?;
    let ((node, id), last) = (first.offer?, first.chunks.iter().map(|it| it.1.batch).max()?);
    let chunks = groups.iter().flat_map(|it| &it.chunks).copied().collect();
    let is_later = later.iter().all(|it| it.offer.is_none() && it.chunks.iter().all(|it| it.1.batch > last));
    is_later.then_some((node, Task { chunks, is_part: true, kept: Some((id, first.chunks.len())) }))
}

/// For nodes of these `speeds`. A slow one's falls faster than its speed, since it has other work that none can take from it.
pub(super) fn shares(speeds: &[Option<f64>]) -> Vec<u8> {
    let mut known = Vec::from_iter(speeds.iter().flatten().copied());
    known.sort_by(f64::total_cmp);
    let of = |speed: f64| (f64::from(SHARES.0) * (speed / known[known.len() / 2]).powi(2)).round() as u8;
    speeds.iter().map(|it| it.map_or(SHARES.0, of).clamp(1, SHARES.0)).collect()
}

pub(super) fn rows_of(chunks: &[Stored]) -> u64 {
    chunks.iter().map(|it| it.0.triples).sum()
}

fn holders_of<'a>(catalog: &'a Catalog, (chunk, _): &Stored) -> &'a [NodeId] {
    catalog.files.recorded().get(&chunk.file).map_or(&[], |it| &it.holders)
}

/// Puts `groups` of chunks together, in their order, until each has so many rows.
fn joined(groups: impl IntoIterator<Item = Vec<Stored>>, rows_min: u64) -> Vec<Vec<Stored>> {
    let mut all = Vec::<(u64, Vec<Stored>)>::new();
    for group in groups {
        match all.last_mut().filter(|last| last.0 < rows_min) {
            Some((rows, last)) => {
                *rows += rows_of(&group);
                last.extend(group);
            }
            None => all.push((rows_of(&group), group)),
        }
    }
    all.into_iter().map(|it| it.1).collect()
}

impl Tasks {
    /// For some `nodes`, each with its [`shares`]. The `single` chunks are not known to have blank nodes. The `groups` make whole parts, and those with offers come first.
    pub fn new(catalog: &Catalog, nodes: &[(NodeId, u8)], single: Vec<Stored>, groups: &[Group]) -> Self {
        let rows_min = TASK_ROWS_MIN.max(rows_of(&single) / (nodes.len() as u64 * TASKS_FOR_A_NODE));
        let mut by_holders = BTreeMap::<_, Vec<_>>::new();
        for chunk in single {
            by_holders.entry(BTreeSet::from_iter(holders_of(catalog, &chunk))).or_default().push(vec![chunk]);
        }
        let single = by_holders.into_values().flat_map(|chunks| joined(chunks, rows_min));
        let (mut whole, mut own) = (Vec::<Vec<Stored>>::new(), HashMap::<_, Vec<_>>::new());
        for part in parts(groups.iter().map(|it| &it.scopes)) {
            let part = Vec::from_iter(part.into_iter().map(|at| &groups[at]));
            match task_with_sums(&part) {
                Some((node, task)) => own.entry(node).or_default().push(task),
                None => whole.push(part.iter().flat_map(|it| &it.chunks).copied().collect()),
            }
        }
        whole.sort_by_cached_key(|part| Reverse(rows_of(part)));
        let whole =
            joined(whole, TASK_ROWS_MIN).into_iter().map(|chunks| Task { chunks, is_part: true, kept: None });
        let mut all =
            Vec::from_iter(single.map(|chunks| Task { chunks, is_part: false, kept: None }).chain(whole));
        all.sort_by_cached_key(|task| rows_of(&task.chunks));

        let mut near = HashMap::<_, Vec<_>>::new();
        for (position, Task { chunks, .. }) in all.iter().enumerate() {
            let (mut held, rows) = (HashMap::<_, u64>::new(), rows_of(chunks));
            for chunk in chunks {
                holders_of(catalog, chunk)
                    .iter()
                    .for_each(|it| *held.entry(*it).or_default() += chunk.0.triples);
            }
            held.into_iter()
                .filter(|it| 2 * it.1 > rows)
                .for_each(|(node, _)| near.entry(node).or_default().push(position));
        }
        let slow = nodes.iter().filter(|it| it.1 < SHARES.1).map(|it| it.0).collect();
        Self { any: (0..all.len()).collect(), all: all.into_iter().map(Some).collect(), near, own, slow }
    }

    /// The next task for a `node`, unless all have been dealt.
    pub fn next_for(&mut self, node: NodeId) -> Option<Task> {
        let Self { all, near, any, own, slow } = self;
        let own = own.get_mut(&node).and_then(Vec::pop);
        if own.is_some() || slow.contains(&node) {
            return own;
        }
        let mut last_of =
            |positions: &mut Vec<usize>| std::iter::from_fn(|| positions.pop()).find_map(|at| all[at].take());
        last_of(near.entry(node).or_default()).or_else(|| last_of(any))
    }
}

#[test]
fn only_a_node_that_is_known_to_be_slower_than_most_has_fewer_shares() {
    assert_eq!(
        shares(&[Some(9.0), Some(4.0), None, Some(2.0), Some(0.1), Some(4.0)]),
        [16, 16, 16, 4, 1, 16]
    );
    assert_eq!((shares(&[None]), shares(&[Some(0.1)])), (vec![16], vec![16]));
}
