//! Brings the input of a new closure in a slice at a time, so that no round is long and crashes that come often lose little.
//!
//! The first round stores the quads alone. Each later one adds the triples of one slice to the candidates, as a changeset would that
//! came just then. The lower layer is monotone, so its fixpoint is the same. A slice is a range of the hashes of subjects, and so does not
//! depend on workers or plans. The header says which are done, and no round is a fixpoint before the last. See journal/slices.md.

use tessera_failpoints::planted;
use tessera_store::{Entry, Partition, Slices, SortedRun, Span};

use super::{Context, Runs, deletion::Aliases};
use crate::{
    algorithms::hash_words,
    execution::Execution,
    load::assert_triple,
    operators::{CandidateOutbox, Candidates},
    state::Store,
};

/// A predicate with fewer than one in so many of a partition's quads is likely to be schema, and comes whole with the first slice.
/// Otherwise each slice would bring rules that have to be joined with all before it. To assert a triple twice changes nothing.
const QUADS_PER_RARE_ONE: u64 = 256;

const WIDTH_MIN: u32 = Slices::END / 64;
/// Each slice costs more than its part of the whole. So they are twice as wide once an execution has got through so many.
const SLICES_PER_DOUBLING: u32 = 3;

/// What is left of the input, and how many slices this execution has taken.
#[derive(Clone, Copy)]
pub(crate) struct Slicing {
    pub slices: Slices,
    taken: u32,
}

impl Slicing {
    pub const BEGUN: Self = Self { slices: Slices { done: 0, width: Slices::END / 2 }, taken: 0 };

    /// As an execution finds it.
    pub fn resumed(execution: &Execution) -> Option<Self> {
        let (slices, halvings) = (execution.start.slices?, execution.tuning.slice_halvings.unwrap_or(0));
        let width = slices.width.unbounded_shr(halvings).max(WIDTH_MIN);
        Some(Self { slices: Slices { width, ..slices }, taken: 0 })
    }
}

/// The candidates of the next slice, and what is then left.
pub(crate) fn next_slice(
    Slicing { slices, taken }: Slicing,
    worker: &mut Context,
) -> (Candidates, Option<Slicing>) {
    let width = slices.width << u32::from(taken > 0 && taken.is_multiple_of(SLICES_PER_DOUBLING));
    let end = slices.done + width;
    let triples = Vec::from_iter(worker.store.stored().map(|it| read(it, slices.done..end, worker.store)));
    let count: u64 = triples.iter().flatten().map(SortedRun::len).sum();
    (worker.statistics.derived, worker.statistics.shipped) =
        (worker.statistics.derived + count, worker.statistics.shipped + count);
    let aliases = Aliases::among(triples.iter().map(tessera_store::Reader::new), worker);
    let layout = worker.store.layout.clone();
    let mut outbox = CandidateOutbox::new(&layout, worker.exchange);
    if let Some(aliases) = aliases {
        aliases.for_each(&triples, worker.exchange, |it, exchange| assert_triple(it, &mut outbox, exchange));
    }
    let last = if planted("last-slice-left-out") { Slices::END - width } else { Slices::END };
    (
        outbox.deliver(worker.exchange),
        (end < last).then_some(Slicing { slices: Slices { done: end, width }, taken: taken + 1 }),
    )
}

fn read(stored: &Partition, hashes: std::ops::Range<u32>, store: &Store) -> Vec<SortedRun> {
    let all: u64 = stored.segments.iter().map(|it| it.quads.len_at_most()).sum();
    let room = if hashes.start == 0 { store.execution.budget().sorted_entries / 4 } else { 0 };
    let rare_max = room.min((all / QUADS_PER_RARE_ONE) as usize);
    let (mut runs, mut rare, mut is_rare) = (Runs::new(store), Vec::<Entry>::new(), true);
    let mut predicate = None;
    for triple in stored.quads().within(Span::ALL).map(|quad| quad.triple.bare()) {
        if predicate.replace(triple.predicate()) != Some(triple.predicate()) {
            runs.extend(rare.drain(..));
            is_rare = rare_max > 0;
        }
        if hashes.contains(&((hash_words(0, [triple.key().bits()]) >> 32) as u32 % Slices::END)) {
            runs.extend([triple]);
        } else if is_rare {
            rare.push(triple);
            if rare.len() > rare_max {
                (rare, is_rare) = (Vec::new(), false);
            }
        }
    }
    runs.extend(rare);
    runs.finish()
}
