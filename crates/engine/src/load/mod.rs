//! Turns the input into candidates.
//!
//! First [`numbering`] gives ids to the terms of each chunk. Then [`graphs`] applies the chunk's additions and deletions.
//! A triple becomes a candidate only when it gains its first graph. In a rebuild, every triple that some graph holds is a
//! candidate.

mod gains;
mod graphs;
mod hubs;
mod ids;
mod known;
mod numbering;
mod requests;

use tessera_rdf::{Chunk, PackedChunk};
use tessera_rules::RuleSet;
use tessera_store::{Entry, Flags, Id, Order, Partition, QuadReader, SortedRun, Span};

use self::{
    gains::send_gains,
    graphs::{ChangeOutbox, Netted, Pending, move_quads},
    numbering::NumberedChunk,
};
#[cfg(feature = "fuzzing")]
pub(crate) use self::{graphs::Changes, ids::Ids};
pub(crate) use self::{
    graphs::{ALIASES, take_aliases},
    ids::Numbered,
    numbering::{number, number_made_terms},
};
use crate::{
    dataflow::{Exchange, Sum},
    execution::{Changeset, Error, Statistics},
    operators::{CandidateOutbox, Candidates},
    plan::Constants,
    state::{DIRECT, Store},
};

/// What a changeset comes to.
pub(crate) enum Loaded {
    /// The candidates, if no triple has lost its last graph and no batch is withdrawn.
    Gained(Candidates),
    /// Else the lost triples, for each of this worker's partitions. The gains wait in the new quads, and have also been made
    /// candidates unless a batch is withdrawn.
    Lost { triples: Vec<SortedRun>, on_all_workers: u64, gained: Option<Candidates> },
    /// The quads of a new closure, whose triples are to come in [slices](crate::maintain::next_slice).
    Quads,
    /// Nothing yet, since further portions are to come.
    Partly,
}

/// Numbers the rules' `constants` and the chunks of the `input`, and applies them to the graphs.
pub(crate) fn load(
    (changeset, input): (&Changeset, impl Fn() -> Result<Option<PackedChunk>, Error>),
    deletions: impl Fn() -> Result<Option<Chunk>, Error>,
    constants: &mut Constants,
    store: &mut Store,
    exchange: &mut Exchange,
    statistics: &mut Statistics,
) -> Result<Loaded, Error> {
    changeset.assert_in_order();
    let chunks = number(constants, input, store, exchange, &mut statistics.work)?;
    let has_deletions = store.execution.tuning.filtered_input;
    let known = has_deletions.then(|| known::known_rows(deletions, store, exchange)).transpose()?;
    let chunks = chunks.chain(known.into_iter().flatten());
    let (mut loaded, layout, is_new) = (0, store.layout.clone(), store.generation == 0);
    let chunks = chunks.inspect(|numbered| loaded += numbered.chunk.triples.len() as u64);
    let (mut candidates, mut losses) = (CandidateOutbox::new(&layout, exchange), Vec::new());
    let is_sliced =
        is_new && store.execution.tuning.keep_graphs && store.execution.tuning.slice_halvings.is_some();
    if store.execution.tuning.keep_graphs {
        let mut changes = ChangeOutbox::new(&layout, exchange);
        chunks.for_each(|chunk| changes.push(exchange, &chunk));
        if changeset.is_partial {
            let mut received = changes.finish(exchange);
            (0..store.partitions.len()).for_each(|place| received.put_aside(place, store));
            (statistics.derived, statistics.shipped) = (loaded, loaded);
            return Ok(Loaded::Partly);
        }
        let mut earlier =
            Vec::from_iter((0..store.partitions.len()).map(|place| Pending::take(place, store)));
        earlier.iter_mut().for_each(|earlier| changes.resume(earlier, exchange));
        move_quads(store, exchange);
        let mut received = changes.finish(exchange);
        for (place, mut earlier) in earlier.into_iter().enumerate() {
            received.store_moved(place, store);
            let stored = &store.partitions[place].stored;
            let mut aliases = take_aliases(&mut received.aliases, stored.index, store.execution);
            aliases.segments.append(&mut earlier.aliases.segments);
            let changeset = (changeset, earlier);
            let takes_over = is_new && stored.quads().within(Span::ALL).next().is_some();
            let Netted { mut quads, lost } = match takes_over || is_sliced {
                true => received.net(changeset, stored, &mut |_| {}),
                false => send_gains((&aliases, &layout), &mut candidates, exchange, |gain| {
                    received.net(changeset, stored, gain)
                }),
            };
            losses.push(lost);
            store.fit(quads.memory_bytes(), |scratch| quads.spill(scratch));
            if is_new {
                store.renew_quads(place);
            }
            let runs = &mut store.partitions[place].new_quads.runs;
            runs.push(quads);
            if takes_over && !is_sliced {
                loaded += send_gains((&aliases, &layout), &mut candidates, exchange, |gain| {
                    QuadReader::new(&*runs).within(Span::ALL).map(|quad| gain(&[quad])).count() as u64
                });
            }
        }
    } else {
        let mut take = with_asserted(&store.execution.rules, |it, exchange| {
            assert_triple(it, &mut candidates, exchange)
        });
        for NumberedChunk { ids, chunk } in chunks {
            for triple in chunk.triples {
                take(triple.map(|position| ids[position as usize]), exchange);
            }
        }
    }
    statistics.derived += loaded;
    statistics.shipped += loaded;
    candidates.flush(exchange);
    let lost = Sum(losses.iter().map(SortedRun::len).sum());
    let (candidates, lost) = exchange.complete((Candidates::port(), lost));
    // A triple that a withdrawal brings back is in no chunk, so its representatives were not at hand above.
    Ok(if is_sliced {
        Loaded::Quads
    } else if !is_new && (lost > 0 || !changeset.forgotten.is_empty()) {
        let gained = changeset.forgotten.is_empty().then_some(candidates);
        Loaded::Lost { triples: losses, on_all_workers: lost, gained }
    } else {
        Loaded::Gained(candidates)
    })
}

/// Gives `take` the triples of the input that `find` comes up with, with the representatives that `aliases` has for their terms.
pub(crate) fn for_each_numbered<T>(
    aliases: &Partition,
    exchange: &mut Exchange,
    take: impl FnMut([Numbered; 3], &mut Exchange),
    find: impl FnOnce(&mut dyn FnMut(Entry)) -> T,
) -> T {
    let mut take = with_asserted(&exchange.execution.rules, take);
    if aliases.segments.is_empty() {
        return find(&mut |triple| take(triple.triple(Order::BySubject).map(|id| (id, id)), exchange));
    }
    // Each look-up of representatives goes through all the aliases, so it is made for many triples at once.
    let ids_max = exchange.budget.wave_bytes / size_of::<Id>();
    let mut hand_over = |ids: &mut Vec<Id>| {
        let representatives = aliases.representatives(ids);
        for (own, others) in ids.as_chunks::<3>().0.iter().zip(representatives.as_chunks::<3>().0) {
            take([0, 1, 2].map(|place| (own[place], others[place])), exchange);
        }
        ids.clear();
    };
    let mut ids = Vec::new();
    let outcome = find(&mut |triple| {
        ids.extend([triple.key(), triple.predicate(), triple.value()]);
        if ids.len() >= ids_max {
            hand_over(&mut ids);
        }
    });
    hand_over(&mut ids);
    outcome
}

/// Gives `take` each triple of the input, and also its fact of `tessera:asserted` if the rules read that. So the two are
/// loaded and deleted together.
fn with_asserted(
    rules: &RuleSet,
    mut take: impl FnMut([Numbered; 3], &mut Exchange),
) -> impl FnMut([Numbered; 3], &mut Exchange) {
    const { assert!(Id::ASSERTED_RELATION == tessera_rules::ASSERTED) };
    let is_read = rules.reads_asserted();
    move |[subject, predicate, object], exchange| {
        take([subject, predicate, object], exchange);
        if is_read {
            let predicate = predicate.0.asserted();
            take([subject, (predicate, predicate), object], exchange);
        }
    }
}

/// Sends the candidates for a triple of the input.
#[inline]
pub(crate) fn assert_triple(
    [subject, predicate, object]: [Numbered; 3],
    candidates: &mut CandidateOutbox,
    exchange: &mut Exchange,
) {
    let as_written = Entry::new(predicate.0, subject.0, object.0);
    let canonical = Entry::new(predicate.1, subject.1, object.1);
    if as_written == canonical {
        candidates.push(exchange, as_written.with(Flags::ASSERTED | DIRECT));
    } else {
        candidates.push(exchange, as_written.with(Flags::ASSERTED | Flags::RETIRED));
        candidates.push(exchange, canonical.with(DIRECT));
    }
}
