//! Notices the subjects that have too many triples in the input for one partition, before those triples are sent.
//!
//! When a worker sends terms to their owners to be numbered, it also sends a sample of its subjects. The owners reply
//! with the ids, and announce the subjects that are frequent in the sample. Those become [`Layout::input_hubs`]. Any
//! quads that such a subject already has are then [moved](super::graphs::move_quads) to the partitions of their objects.

use tessera_rdf::{Interner, PackedTriples, Terms};
use tessera_store::{Id, Layout};

use crate::{
    dataflow::{Channel, Exchange, Outbox},
    execution::Execution,
    state::hubs::SUBJECT_SHARE_OF_PARTITION,
};

/// How many times a subject must be in the sample for that to be more than chance.
const SAMPLES_MIN: usize = 16;

/// One to a line.
const SUBJECTS: Channel<Vec<u8>> = Channel::new("sampled subjects");
pub(super) const INPUT_HUBS: Channel<Vec<Id>> = Channel::new("hubs of the input");

/// Sends every so many subjects to their owners.
pub(super) struct Sampler {
    pub outbox: Outbox<u8>,
    /// The position in the next chunk of the next triple to sample.
    next: usize,
    /// The positions of this chunk's sampled subjects that are yet to be sent, falling.
    chosen: Vec<u32>,
}

impl Sampler {
    pub fn new(exchange: &Exchange) -> Self {
        Self {
            outbox: Outbox::new(SUBJECTS, exchange),
            next: stride(exchange.execution) - 1,
            chosen: Vec::new(),
        }
    }

    /// Takes the sample of the next chunk, which has these `triples`.
    pub fn choose(&mut self, triples: &PackedTriples, execution: &Execution) {
        self.chosen = triples.subjects(self.next, stride(execution)).expect("triples as they were encoded");
        self.next = self.next + self.chosen.len() * stride(execution) - triples.len();
        self.chosen.sort_unstable_by(|a, b| b.cmp(a));
    }

    /// Must be called with each term of that chunk in turn.
    #[inline]
    pub fn send_if_chosen(
        &mut self,
        position: usize,
        term: &[u8],
        partition: usize,
        exchange: &mut Exchange,
    ) {
        while self.chosen.pop_if(|chosen| *chosen as usize == position).is_some() {
            self.outbox.append(exchange, partition, |lines| lines.extend(term.iter().chain(b"\n")));
        }
    }
}

fn stride(execution: &Execution) -> usize {
    execution.tuning.hub_subject_entries_min.div_ceil(SAMPLES_MIN)
}

/// The subjects that are frequent among the `lines` that one partition was sent.
pub(super) fn frequent_subjects(lines: &[u8], execution: &Execution) -> Terms {
    let (mut subjects, mut frequent) = (Interner::default(), Terms::default());
    let mut sample = subjects.intern_lines(lines);
    sample.sort_unstable();
    let threshold = (sample.len() / SUBJECT_SHARE_OF_PARTITION)
        .max(execution.tuning.hub_subject_entries_min / stride(execution));
    for same in sample.chunk_by(|a, b| a == b).filter(|same| same.len() >= threshold) {
        frequent.push(subjects.terms().get(same[0] as usize));
    }
    frequent
}

/// Enters the subjects that were `announced` in the `layout`.
pub(super) fn receive(announced: Vec<Id>, layout: &mut Layout) {
    for subject in announced {
        layout.input_hubs.insert(subject);
        layout.hub_subjects.entry(subject).or_insert(layout.hubs.len());
    }
}
