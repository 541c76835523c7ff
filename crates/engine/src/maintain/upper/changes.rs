//! The net change of the closure since the upper layer was last complete.
//!
//! Read as one, the segments since then give each triple's last state, and whether it was there before. So a triple that was
//! retired and rederived is no change, and one that equality rewrote is a removal and an addition.

use std::sync::Arc;

use tessera_store::{Entry, Flags, Id, Order, Partition, Segment, SortedRunWriter, Span, Table};

use super::State;
use crate::{
    maintain::{Context, Triples},
    plan::Clause,
    state::keep_briefly,
};

pub(super) struct NetChange {
    pub added: Triples,
    pub removed: Triples,
}

pub(super) fn is_added(entry: Entry) -> bool {
    entry.is_live() && !entry.flags().has(Flags::AMENDS)
}

fn is_removed(entry: Entry) -> bool {
    !entry.is_live() && entry.flags().has(Flags::AMENDS)
}

impl State {
    /// The changes to the predicates that matter to the `clauses`. `None`, without an exchange, if there are none.
    pub(super) fn changes(&self, clauses: &[Clause], worker: &mut Context) -> Option<NetChange> {
        self.changes_after(self.complete_in?, clauses, worker)
    }

    /// The same since a later `generation`, which must have been [kept apart](crate::state::Store::keep_apart).
    pub(super) fn changes_after(
        &self,
        generation: u64,
        clauses: &[Clause],
        worker: &mut Context,
    ) -> Option<NetChange> {
        let (mut spans, mut passed) = (Vec::from_iter(clauses.iter().flat_map(Clause::spans)), Id::MIN);
        spans.sort_unstable_by_key(|span| span.start);
        // They may overlap.
        let predicates = Table::from_iter(spans.iter().flat_map(|span| {
            let start = span.start.predicate().max(passed);
            passed = span.end.predicate().max(start);
            self.touched.within(start..passed).map(|it| it.0)
        }));
        (!predicates.is_empty() && generation < worker.store.generation).then_some(())?;
        let since = Triples::since(generation + 1, worker.store);

        let (execution, mut read) = (worker.store.execution, 0);
        let mut both = [Triples::none(worker.store), Triples::none(worker.store)];
        for (place, partition) in since.partitions.iter().enumerate() {
            let mut split = |partition: &Partition, order| {
                let (mut reader, mut writers) =
                    (partition.stored_reader(order), [(); 2].map(|()| SortedRunWriter::new(None)));
                for predicate in predicates.iter() {
                    reader.for_each(Span::predicate(predicate), |entry| {
                        read += 1;
                        if is_added(entry) || is_removed(entry) {
                            writers[usize::from(is_removed(entry))].push(entry.bare());
                        }
                    });
                }
                writers.map(|writer| keep_briefly(writer.finish(), execution))
            };
            let runs = split(partition, Order::BySubject).into_iter().zip(split(partition, Order::ByObject));
            for (triples, (by_subject, by_object)) in both.iter_mut().zip(runs) {
                triples.partitions[place].segments.push(Arc::new(Segment {
                    by_subject,
                    by_object,
                    ..Segment::default()
                }));
            }
        }
        worker.statistics.work += read;
        let [added, removed] = both.map(|triples| triples.counted(worker.exchange));
        Some(NetChange { added, removed })
    }
}
