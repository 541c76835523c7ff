//! Makes candidates of the triples that one partition's graphs have gained.
//!
//! Nearly all are written in canonical terms, and this partition decides on them. Those are handed over in order, many at a time.

use std::mem;

use tessera_store::{Entry, Flags, Layout, Partition, Quad};

use super::{assert_triple, for_each_numbered};
use crate::{
    dataflow::{Address, Exchange},
    operators::{CANDIDATES, CandidateOutbox},
    state::DIRECT,
};

const MESSAGE_ENTRIES: usize = 1 << 15;

/// Sends the candidates for the quads that `find` comes up with. `aliases` are those that the partition was sent with them.
pub(super) fn send_gains<T>(
    (aliases, layout): (&Partition, &Layout),
    candidates: &mut CandidateOutbox,
    exchange: &mut Exchange,
    find: impl FnOnce(&mut dyn FnMut(&[Quad])) -> T,
) -> T {
    if !aliases.segments.is_empty() || exchange.execution.rules.reads_asserted() {
        let send = |triple, exchange: &mut Exchange| assert_triple(triple, candidates, exchange);
        return for_each_numbered(aliases, exchange, send, |take| {
            find(&mut |quads| quads.iter().for_each(|quad| take(quad.triple)))
        });
    }
    let (here, mut own) = (aliases.index, Vec::<Entry>::new());
    let owns_hub = layout.hub_subjects.keys().any(|subject| subject.partition() == here);
    let entries_max = MESSAGE_ENTRIES.min(exchange.budget.sorted_entries / 8);
    let mut send = |mut own: Vec<Entry>| {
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
            send(mem::replace(&mut own, Vec::with_capacity(entries_max)));
        }
        own.extend(quads.iter().map(|quad| quad.triple.with(Flags::ASSERTED | DIRECT)));
    });
    send(own);
    outcome
}
