//! Shares out the reading of a head. A node asks for a task whenever it has a thread free, so a slow one takes fewer, and it first gets
//! those that lie on its own disk.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};

use tessera_catalog::{Catalog, FileId, NodeId};
use tessera_difference::parts;

use super::messages::{Stored, Task};

/// Smaller tasks are put together. So what goes from small parts fills a chunk.
pub(super) const TASK_ROWS_MIN: u64 = 250_000;
/// Chunks that need not be read together make about so many tasks for each node.
const TASKS_FOR_A_NODE: u64 = 32;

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
    /// For so many `nodes`. The `single` chunks are not known to have blank nodes. The others come with their scopes, and make whole parts.
    pub fn new(
        catalog: &Catalog,
        nodes: usize,
        single: Vec<Stored>,
        blank: &[(Stored, BTreeSet<u64>)],
    ) -> Self {
        let rows_min = TASK_ROWS_MIN.max(rows_of(&single) / (nodes as u64 * TASKS_FOR_A_NODE));
        let mut by_holders = BTreeMap::<_, Vec<_>>::new();
        for chunk in single {
            by_holders.entry(BTreeSet::from_iter(holders_of(catalog, &chunk))).or_default().push(vec![chunk]);
        }
        let single = by_holders.into_values().flat_map(|chunks| joined(chunks, rows_min));
        let whole = parts(blank.iter().map(|it| &it.1)).into_iter();
        let mut whole =
            Vec::from_iter(whole.map(|part| Vec::from_iter(part.into_iter().map(|at| blank[at].0))));
        whole.sort_by_cached_key(|part| Reverse(rows_of(part)));
        let whole = joined(whole, TASK_ROWS_MIN).into_iter().map(|chunks| Task { chunks, is_part: true });
        let mut all = Vec::from_iter(single.map(|chunks| Task { chunks, is_part: false }).chain(whole));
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
        Self { any: (0..all.len()).collect(), all: all.into_iter().map(Some).collect(), near }
    }

    /// The next task for a `node`, unless all have been dealt.
    pub fn next_for(&mut self, node: NodeId) -> Option<Task> {
        let Self { all, near, any } = self;
        let mut last_of =
            |positions: &mut Vec<usize>| std::iter::from_fn(|| positions.pop()).find_map(|at| all[at].take());
        last_of(near.entry(node).or_default()).or_else(|| last_of(any))
    }
}
