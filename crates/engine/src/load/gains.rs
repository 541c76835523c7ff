//! Makes candidates of the triples that one partition's graphs have gained.
//!
//! Nearly all are written in canonical terms, and this partition decides on them. Those are handed over in order, many at a time.

use std::mem;

use tessera_store::{Entry, Flags, Id, Layout, Order, Partition, Quad, Span};

use super::{assert_triple, for_each_numbered};
use crate::{
    algorithms::hash_words,
    dataflow::{Address, Exchange},
    operators::{CANDIDATES, CandidateOutbox},
    state::DIRECT,
};

const MESSAGE_ENTRIES: usize = 1 << 15;
const FILTER_BYTES_PER_ALIAS: u64 = 8;

/// Sends the candidates for the quads that `find` comes up with. `aliases` are those that the partition was sent with them.
pub(super) fn send_gains<T>(
    (aliases, layout): (&Partition, &Layout),
    candidates: &mut CandidateOutbox,
    exchange: &mut Exchange,
    find: impl FnOnce(&mut dyn FnMut(&[Quad])) -> T,
) -> T {
    if exchange.execution.rules.reads_asserted() {
        let send = |triple, exchange: &mut Exchange| assert_triple(triple, candidates, exchange);
        return for_each_numbered(aliases, exchange, send, |take| {
            find(&mut |quads| quads.iter().for_each(|quad| take(quad.triple)))
        });
    }
    let (here, mut own, mut doubtful) = (aliases.index, Vec::<Entry>::new(), Vec::new());
    let filter = AliasFilter::of(aliases, exchange.budget.wave_bytes);
    let owns_hub = layout.hub_subjects.keys().any(|subject| subject.partition() == here);
    let entries_max = MESSAGE_ENTRIES.min(exchange.budget.sorted_entries / 8);
    let mut send = |mut own: Vec<Entry>, is_last: bool| {
        if let Some(filter) = &filter {
            doubtful.extend(own.extract_if(.., |it| filter.may_have_a_term_of(*it)).map(Entry::bare));
            if is_last || 2 * size_of_val(&doubtful[..]) >= exchange.budget.wave_bytes {
                let send = |triple, exchange: &mut Exchange| assert_triple(triple, candidates, exchange);
                for_each_numbered(aliases, exchange, send, |take| doubtful.drain(..).for_each(take));
            }
        }
        let stays = |it: &Entry| !owns_hub && it.key().partition() == here || layout.decider(*it) == here;
        if !layout.hub_subjects.is_empty() {
            own.extract_if(.., |it| !stays(it)).for_each(|it| candidates.push(exchange, it));
        }
        if !own.is_empty() {
            exchange.send(CANDIDATES, Address::Partition(here), own[..].into());
        }
    };
    let outcome = find(&mut |quads| {
        if own.len() + quads.len() > entries_max {
            send(mem::replace(&mut own, Vec::with_capacity(entries_max)), false);
        }
        own.extend(quads.iter().map(|quad| quad.triple.with(Flags::ASSERTED | DIRECT)));
    });
    send(own, true);
    outcome
}

/// A bit for each hash of a term that is an alias.
struct AliasFilter(Vec<u8>);

impl AliasFilter {
    /// `None` if there are no `aliases`.
    fn of(aliases: &Partition, bytes_max: usize) -> Option<Self> {
        let count = aliases.segments.iter().map(|it| it.by_subject.len()).reduce(|a, b| a + b)?;
        let mut filter = Self(vec![0; 1 + bytes_max.min((count * FILTER_BYTES_PER_ALIAS) as usize)]);
        aliases.stored_reader(Order::BySubject).for_each(Span::ALL, |alias| {
            let (byte, bit) = filter.place(alias.key());
            filter.0[byte] |= bit;
        });
        Some(filter)
    }

    #[inline]
    fn may_have_a_term_of(&self, triple: Entry) -> bool {
        let places = triple.triple(Order::BySubject).map(|term| self.place(term));
        places.iter().any(|&(byte, bit)| self.0[byte] & bit != 0)
    }

    #[inline]
    fn place(&self, term: Id) -> (usize, u8) {
        let hash = hash_words(0, [term.bits()]);
        ((((hash >> 32) * self.0.len() as u64) >> 32) as usize, 1 << (hash % 8))
    }
}
