//! Finds the suspects that still follow, in one step, from triples that are asserted or were born before them.
//!
//! Every triple that is not asserted follows from triples that are no younger. So an older reason cannot rest on the suspect
//! itself, and the suspect holds for as long as that reason does. If the reason is retired, it is a suspect again.
//! Missing a reason is harmless, since the triple is then retired and rederived.

use std::{mem, rc::Rc};

use tessera_failpoints::planted;
use tessera_store::{Births, Flags, Order, Reader, SortedRun, SortedRunWriter, Span};

use crate::{
    execution::Error,
    maintain::{Context, Triples, find, for_each_portion},
    operators::Candidates,
    plan::Joins,
    state::{Broadcast, DIRECT, Purpose, Replicated, Store},
};

/// Finding all reasons for a suspect takes about as long as deriving this many triples, since each reads another block.
const SEARCH_COST: u64 = 128;

/// The live triples that were derived from retired ones, in three kinds.
pub(super) struct Suspects {
    pub asserted: Triples,
    /// Those that stay if they have an older reason, with their births. They are counted.
    pub derived: Triples,
    /// Those that are retired in any case.
    pub hopeless: Triples,
}

impl Suspects {
    /// Leaves out the triples that are known to be `gone`, which spares it their blocks. Takes an exchange.
    pub fn among(candidates: Candidates, gone: &Triples, worker: &mut Context) -> Self {
        let program = worker.program;
        let [mut asserted, mut derived, mut hopeless] = [(); 3].map(|()| Triples::none(worker.store));
        for_each_portion(candidates.by_partition, worker, |place, mut entries, store| {
            let mut known = gone.partitions[place].stored_reader(Order::BySubject);
            entries.retain(|&entry| known.get(entry).is_none());
            let stored = &store.partitions[place].stored;
            let mut births = [Order::BySubject, Order::ByObject].map(|order| Births::new(stored, order));
            let mut writers = [(); 3].map(|()| SortedRunWriter::new(None));
            let [to_asserted, to_derived, to_hopeless] = &mut writers;
            for entry in find(&entries, stored).filter(|entry| entry.is_live()) {
                let (predicate, flags) = (entry.predicate(), entry.flags());
                let mut birth = || match entry.key().partition() == stored.index {
                    true => births[0].get(entry),
                    false => births[1].get(entry.flipped()),
                };
                match () {
                    () if planted("deleted-fact-survives") && !flags.has(DIRECT) => {}
                    // A clique or a closed component goes as a whole, so that those that stay have all their pairs.
                    () if program.constants.same_as() == Some(predicate) => to_hopeless.push(entry),
                    () if program.closed().contains(&predicate) => to_hopeless.push(entry),
                    () if flags.has(Flags::ASSERTED) => to_asserted.push(entry),
                    // A chain relies on there being a direct triple beneath each that it has passed along.
                    () if !flags.has(DIRECT) => to_hopeless.push(entry),
                    // Paths that were doubled may be older than their parts.
                    () if program.is_transitive(predicate) => to_hopeless.push(entry),
                    () => to_derived.push_born(entry, birth().expect("a derived triple has a birth")),
                }
            }
            let all = [&mut asserted, &mut derived, &mut hopeless].into_iter().zip(writers);
            all.for_each(|(triples, writer)| triples.push(place, writer.finish(), store));
        });
        Self { asserted, derived: derived.counted(worker.exchange), hopeless }
    }
}

/// The search for older reasons.
#[derive(Default)]
pub(super) struct Support {
    /// Made when they are first needed, and again when the schema has lost an asserted triple.
    joins: Option<Joins>,
}

impl Support {
    /// Returns the `suspects` that have an older reason, and the others.
    pub fn divide(&mut self, suspects: Triples, worker: &mut Context) -> Result<[Triples; 2], Error> {
        if suspects.is_empty() {
            return Ok([Triples::none(worker.store), suspects]);
        }
        let (Replicated { cardinalities, broadcast, .. }, schema) =
            (&mut *worker.replicated, worker.program.whole_schema());
        broadcast.fetch(schema.clone(), Purpose::Schema, worker.store, cardinalities, worker.exchange);
        let changed = mem::take(&mut broadcast.changed);
        self.joins.take_if(|_| !schema.is_disjoint(&changed));
        let joins = self.joins.get_or_insert_with(|| Joins::supporting(worker.program, broadcast));

        divide(suspects, joins, worker)
    }
}

/// Those of the stored triples among the `candidates` for which the upper layer's `joins` find no older reason.
pub(crate) fn unsupported(
    candidates: Candidates,
    joins: &Joins,
    worker: &mut Context,
) -> Result<Triples, Error> {
    let suspects = Suspects::among(candidates, &Triples::none(worker.store), worker).derived;
    let own = mem::replace(&mut worker.replicated.broadcast, Broadcast::with_births(worker.store.execution));
    worker.store.seeks_reasons = true;
    let divided = divide(suspects, joins, worker);
    (worker.replicated.broadcast, worker.store.seeks_reasons) = (own, false);
    divided.map(|[_, unsupported]| unsupported)
}

fn divide(mut suspects: Triples, joins: &Joins, worker: &mut Context) -> Result<[Triples; 2], Error> {
    // Most suspects have many reasons, and one is enough. But reasons in other partitions are all tried at once. So if the
    // suspects are worth further exchanges, a first join tries one reason for each, and a second tries all for those that
    // are left.
    let (mut first, mut second) = (worker.plan(joins, &suspects, None), Vec::new());
    let round_cost = worker.store.execution.tuning.round_cost_triples;
    if suspects.len() * SEARCH_COST > round_cost * worker.store.execution.owning_workers() as u64 {
        for plan in &mut first {
            second.extend(plan.with_first_matches().map(|quick| mem::replace(plan, Rc::new(quick))));
        }
    }
    let mut supported = Triples::none(worker.store);
    for plans in [first, second].iter().filter(|plans| !plans.is_empty()) {
        let derived = worker.join(plans, &suspects, None)?;
        let mut found = Triples::none(worker.store);
        for_each_portion(derived.by_partition, worker, |place, entries, store| {
            found.push(place, SortedRun::of_sorted(&entries), store);
        });
        let [among, others] = split(&suspects, &found, worker.store);
        supported.extend([among]);
        suspects.partitions = others.partitions;
    }
    Ok([supported, suspects])
}

/// The `suspects` that are among those `found`, and the others. Both keep their births.
fn split(suspects: &Triples, found: &Triples, store: &Store) -> [Triples; 2] {
    let mut both = [(); 2].map(|()| Triples::none(store));
    for (place, (partition, mut found)) in suspects.partitions.iter().zip(found.readers()).enumerate() {
        let mut births = Births::new(partition, Order::BySubject);
        for segment in &partition.segments {
            let mut writers = [(); 2].map(|()| SortedRunWriter::new(None));
            Reader::new([&segment.by_subject]).for_each(Span::ALL, |entry| {
                let birth = births.get(entry).expect("it was kept with its birth");
                writers[usize::from(found.get(entry).is_none())].push_born(entry, birth);
            });
            both.iter_mut().zip(writers).for_each(|(it, writer)| it.push(place, writer.finish(), store));
        }
    }
    both
}
