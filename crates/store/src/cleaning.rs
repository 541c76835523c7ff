//! Writes a partition anew with nothing but what its closure still has, so that a purge needs no rebuild.
//!
//! Every id keeps its number. A term that no partition uses becomes a [hole](HOLE), which no look-up finds. So the [`Usage`] of all
//! partitions must be known first, and nothing may extend the old segments in between.
//!
//! The *columns* of a tuple are asserted for good, so they count only while something else has the tuple.

use std::{collections::BTreeSet, path::Path, sync::Arc};

use crate::{
    Change, Dictionary, Entry, Flags, Id, Order, Partition, Quad, QuadRun, QuadWriter, Segment,
    SharedScratch, SortedRun, SortedRunWriter, Span,
};

/// The text that is left of a term which has been erased. No blank node has an empty label.
pub const HOLE: &[u8] = b"_:";

const IDS_AT_ONCE: usize = 1 << 14;

/// Which terms of a closure are in use, in a bit for each.
#[derive(Clone, Debug)]
pub struct Usage(Vec<Vec<u64>>);

impl Usage {
    /// None, of so many `partitions`.
    pub fn new(partitions: usize) -> Self {
        Self(vec![Vec::new(); partitions])
    }

    /// Adds those `ids` that can be terms, and says whether any was new.
    pub fn note(&mut self, ids: &[Id]) -> bool {
        let mut new = 0;
        for id in ids {
            let (Some(words), at) = (self.0.get_mut(id.partition()), id.sequence() as usize) else {
                continue;
            };
            if words.len() <= at / 64 {
                words.resize(at / 64 + 1, 0);
            }
            new |= !words[at / 64] & 1 << (at % 64);
            words[at / 64] |= 1 << (at % 64);
        }
        new != 0
    }

    /// The bits of one partition.
    pub fn words(&self, partition: usize) -> &[u64] {
        &self.0[partition]
    }

    /// Adds such bits.
    pub fn add_words(&mut self, partition: usize, more: &[u64]) {
        let words = &mut self.0[partition];
        words.resize(words.len().max(more.len()), 0);
        words.iter_mut().zip(more).for_each(|(word, more)| *word |= more);
    }

    fn has(&self, partition: usize, sequence: u32) -> bool {
        self.0[partition].get(sequence as usize / 64).is_some_and(|word| word >> (sequence % 64) & 1 == 1)
    }

    fn has_tuple_of(&self, column: Entry, order: Order) -> bool {
        let [tuple, ..] = column.triple(order);
        self.has(tuple.partition(), tuple.sequence())
    }
}

/// Whether an entry is part of the closure or of its input.
fn counts(entry: Entry) -> bool {
    entry.is_live() || entry.flags().has(Flags::ASSERTED)
}

impl Partition {
    /// The predicates under which it has columns of tuples. No other helper fact is asserted.
    pub fn columns(&self) -> BTreeSet<Id> {
        let (mut columns, mut entries) = (BTreeSet::new(), Vec::new());
        for [first, end] in [[Id::helper(0), Id::FIRST_ASSERTED], [Id::internal(0), Id::FIRST_UPPER]] {
            let [start, end] = [first, end].map(|it| Entry::new(it, Id::MIN, Id::MIN));
            let (mut reader, mut span) = (self.stored_reader(Order::BySubject), Span { start, end });
            while reader.read(&mut span, &mut entries) {
                let asserted = entries.iter().filter(|it| it.flags().has(Flags::ASSERTED));
                columns.extend(asserted.map(|it| it.predicate()));
            }
        }
        columns
    }

    /// Hands `note` the terms that its entries and its graphs use, but for the entries under the `columns` of all partitions.
    pub fn note_usage(&self, columns: &BTreeSet<Id>, mut note: impl FnMut(&[Id])) {
        let (mut entries, mut ids) = (Vec::new(), Vec::new());
        for order in [Order::BySubject, Order::ByObject] {
            let (mut reader, mut span) = (self.stored_reader(order), Span::ALL);
            while reader.read(&mut span, &mut entries) {
                entries.retain(|it| counts(*it));
                for same in entries.chunk_by(|a, b| a.predicate() == b.predicate()) {
                    let predicate = same[0].predicate();
                    if !columns.contains(&predicate) {
                        ids.extend(predicate.helper_argument().map(|it| it.1));
                        ids.extend(predicate.is_resource().then_some(predicate));
                        ids.extend(same.iter().flat_map(|it| [it.key(), it.value()]));
                    }
                }
                note(&ids);
                ids.clear();
            }
        }
        self.for_each_held(|history| {
            let graph = history[0].graph;
            ids.extend((graph != Id::UNNAMED_GRAPH && ids.last() != Some(&graph)).then_some(graph));
            if ids.len() == IDS_AT_ONCE {
                note(&std::mem::take(&mut ids));
            }
        });
        note(&ids);
    }

    /// Adds to the `usage` of all partitions what the `columns` of the tuples in it name. Says whether any of that was new.
    pub fn note_columns(&self, columns: &BTreeSet<Id>, usage: &mut Usage) -> bool {
        let mut is_new = false;
        self.for_each_column(columns, Order::BySubject, |column| {
            is_new |= usage.has_tuple_of(column, Order::BySubject) && usage.note(&[column.value()]);
        });
        is_new
    }

    fn for_each_column(&self, columns: &BTreeSet<Id>, order: Order, mut take: impl FnMut(Entry)) {
        for &column in columns {
            self.stored_reader(order).for_each(Span::predicate(column), |it| {
                if counts(it) {
                    take(it);
                }
            });
        }
    }

    /// Hands `take` the history of each quad that its graph holds.
    fn for_each_held(&self, mut take: impl FnMut(&[Quad])) {
        self.quads().for_each_history(|history| {
            if history[history.len() - 1].stamp.change() == Change::Added {
                take(history);
            }
        });
    }

    /// One segment that can stand in for all of a finished closure's. It has no range indexes, which the engine makes again if the
    /// header lists none. The `usage` must be whole for this partition, and if there are `columns`, for all.
    /// If it is more than `memory_bytes`, it is built in nameless files in `scratch`.
    pub fn cleaned(
        &self,
        usage: &Usage,
        columns: &BTreeSet<Id>,
        (memory_bytes, scratch): (u64, &Path),
    ) -> Segment {
        let bytes: u64 = self.segments.iter().map(|segment| segment.bytes()).sum();
        let scratch = (bytes > memory_bytes).then_some(scratch);
        let generation = self.segments.last().map_or(0, |newest| newest.generation);
        let retired = [Order::BySubject, Order::ByObject].map(|order| {
            let mut retired = SortedRunWriter::new(scratch);
            self.for_each_column(columns, order, |column| {
                if !usage.has_tuple_of(column, order) {
                    retired.push(column.bare().with(Flags::RETIRED));
                }
            });
            (order, retired.finish())
        });
        let mut held = QuadWriter::new(scratch);
        self.for_each_held(|history| history.iter().for_each(|quad| held.push(*quad)));
        let held = [Arc::new(Segment { quads: held.finish(), ..Segment::default() })];
        let is_used = |sequence| usage.has(self.index, sequence);
        let dictionaries = Vec::from_iter(self.segments.iter().map(|it| &it.dictionary));
        let dictionary = Dictionary::with_holes(&dictionaries, is_used, scratch);
        SharedScratch::default().fill(|| {
            let [by_subject, by_object] = retired.each_ref().map(|(order, retired)| {
                let runs = self.segments.iter().map(|it| (it.run(*order), it.generation));
                SortedRun::merged(runs.chain([(retired, generation)]), false, scratch, &|| {})
            });
            let quads = QuadRun::merged(&held, &by_subject, scratch, &|| {});
            Segment { by_subject, by_object, dictionary, quads, generation, ..Segment::default() }
        })
    }
}
