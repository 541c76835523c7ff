//! Keeps the changes of a changeset's earlier portions until its last has come.
//!
//! What a change comes to depends on all the others, so a portion's changes are only sorted. They are saved as one *pending* segment
//! in each partition, along with the aliases and clearings that came with them. A partition that is too large for the memory would
//! have to write such runs anyway. The last portion takes them out, and merges them. See journal/portions.md.

use std::sync::Arc;

use tessera_store::{Entry, Id, Partition, QuadRun, Reader, Segment, SortedRun, SortedRunWriter, Span};

use super::net::{Clearing, Clearings};
use crate::state::Store;

/// What the earlier portions have left in one partition.
pub(crate) struct Pending {
    pub(super) changes: Vec<QuadRun>,
    /// As [`take_aliases`](super::take_aliases) gives them.
    pub aliases: Partition,
    pub(super) clearings: Vec<(Id, Clearing)>,
}

/// Clearings are noted as entries, which come before those of aliases.
fn entry_of(graph: Id, Clearing { place, is_end }: Clearing) -> Entry {
    let low = u64::from(place as u32) | u64::from(is_end) << u32::BITS;
    Entry::new(Id::from_bits(place >> u32::BITS), Id::from_bits(low), graph)
}

fn clearing_of(entry: Entry) -> (Id, Clearing) {
    let (high, low) = (entry.predicate().bits(), entry.key().bits());
    (
        entry.value(),
        Clearing { place: high << u32::BITS | u64::from(low as u32), is_end: low >> u32::BITS != 0 },
    )
}

impl Pending {
    /// Takes it out of the partition at `place`.
    pub fn take(place: usize, store: &mut Store) -> Self {
        let aliases = Partition::new(store.partitions[place].stored.index, Vec::new());
        let mut pending = Self { changes: Vec::new(), aliases, clearings: Vec::new() };
        for segment in store.partitions[place].remove_segments(|segment| segment.is_pending) {
            store.give_back(segment.memory_bytes());
            let Segment { quads, ranges: notes, .. } = Arc::unwrap_or_clone(segment);
            let clearings = Span { end: Span::predicate(Id::ALIAS_OF).start, ..Span::ALL };
            Reader::new([&notes]).for_each(clearings, |entry| pending.clearings.push(clearing_of(entry)));
            if Reader::new([&notes]).first_from(clearings.end).is_some() {
                pending.aliases.segments.push(Arc::new(Segment { by_subject: notes, ..Segment::default() }));
            }
            pending.changes.push(quads);
        }
        pending
    }
}

/// Adds one portion to what the partition at `place` has pending.
pub(super) fn put_aside(
    (mut changes, aliases, clearings): (QuadRun, &Partition, &Clearings),
    place: usize,
    store: &mut Store,
) {
    let clearings =
        clearings.iter().flat_map(|(&graph, times)| times.iter().map(move |&it| entry_of(graph, it)));
    let mut clearings = Vec::from_iter(clearings);
    clearings.sort_unstable();
    let mut writer =
        SortedRunWriter::new((aliases.segments.len() > 1).then_some(&store.execution.tuning.scratch));
    clearings.into_iter().for_each(|entry| writer.push(entry));
    let mut aliases = Reader::new(aliases.segments.iter().map(|segment| &segment.by_subject));
    aliases.for_each(Span::ALL, |entry| writer.push(entry));
    let mut notes: SortedRun = writer.finish();

    store.fit(changes.memory_bytes(), |scratch| changes.spill(scratch));
    store.fit(notes.memory_bytes(), |scratch| notes.spill(scratch));
    store.push_loaded(
        place,
        Segment { quads: changes, ranges: notes, is_pending: true, ..Segment::default() },
    );
}
