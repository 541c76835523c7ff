//! Finds the suspects that still follow, in one step, from triples that are asserted or were born before them.
//!
//! Every triple that is not asserted follows from triples that are no younger. So an older reason cannot rest on the suspect
//! itself, and the suspect holds for as long as that reason does. If the reason is retired, it is a suspect again.
//! Missing a reason is harmless, since the triple is then retired and rederived.
//!
//! The same search finds the younger reasons. A triple that has none either is not searched for again after the retiring,
//! since no reason is added until then.

use std::{collections::BTreeSet, mem, rc::Rc};

use tessera_failpoints::planted;
use tessera_store::{Flags, Order, SortedRun, SortedRunWriter};

use crate::{
    dataflow::Any,
    execution::Error,
    maintain::{Context, Triples, for_each_portion},
    operators::Candidates,
    plan::{Joins, OLDER},
    state::{Broadcast, Cardinalities, DIRECT, Purpose, Replicated, Store},
};

/// Finding all reasons for a suspect takes about as long as deriving this many triples, since each reads another block.
const SEARCH_COST: u64 = 128;

/// The live triples that were derived from retired ones, in three kinds.
pub(super) struct Suspects {
    /// Unless no worker has any.
    pub asserted: Option<Triples>,
    /// Those that stay if they have an older reason, with their births. They are counted.
    pub derived: Triples,
    /// Those that are retired in any case.
    pub hopeless: Triples,
}

impl Suspects {
    /// The live triples are those of the closure `before` that are not `gone`. Takes an exchange.
    pub fn among(candidates: Candidates, (before, gone): (&Store, &Triples), worker: &mut Context) -> Self {
        let program = worker.program;
        let [mut asserted, mut derived, mut hopeless] = [(); 3].map(|()| Triples::none(worker.store));
        for_each_portion(candidates.by_partition, worker, |place, mut entries, store| {
            let mut is_gone = gone.partitions[place].find_stored(&entries).into_iter();
            entries.retain(|_| is_gone.next() == Some(None));
            let found = before.partitions[place].stored.find_born(&entries, |it| it.flags().has(DIRECT));
            let mut writers = [(); 3].map(|()| SortedRunWriter::new(None));
            let [to_asserted, to_derived, to_hopeless] = &mut writers;
            for (triple, found) in entries.into_iter().zip(found) {
                let Some((flags, birth)) = found.filter(|it| it.0.is_live()) else { continue };
                let (entry, predicate) = (triple.bare().with(flags), triple.predicate());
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
                    () => to_derived.push_born(entry, birth.expect("a derived triple has a birth")),
                }
            }
            let all = [&mut asserted, &mut derived, &mut hopeless].into_iter().zip(writers);
            all.for_each(|(triples, writer)| triples.push(place, writer.finish(), store));
        });
        let any_asserted;
        (derived.counts, any_asserted) =
            Cardinalities::of_beside(Any(asserted.own_len() > 0), &derived.partitions, 0, worker.exchange);
        Self { asserted: any_asserted.then_some(asserted), derived, hopeless }
    }
}

/// The search for older reasons.
#[derive(Default)]
pub(super) struct Support {
    /// Made when they are first needed, and again when the schema has lost an asserted triple.
    joins: Option<Joins>,
    /// The templates that some search has not covered, by their positions.
    pub left_out: BTreeSet<usize>,
}

/// Suspects, by the best reason that was found for them.
pub(super) struct Reasons {
    pub older: Triples,
    pub younger: Triples,
    pub none: Triples,
}

impl Support {
    pub fn divide(&mut self, suspects: Triples, worker: &mut Context) -> Result<Reasons, Error> {
        if suspects.is_empty() {
            return Ok(Reasons { older: suspects.share(), younger: suspects.share(), none: suspects });
        }
        let (Replicated { cardinalities, broadcast, .. }, schema) =
            (&mut *worker.replicated, worker.program.whole_schema());
        broadcast.fetch(schema.clone(), Purpose::Schema, worker.store, cardinalities, worker.exchange);
        let changed = mem::take(&mut broadcast.changed);
        self.joins.take_if(|_| !schema.is_disjoint(&changed));
        let joins = self
            .joins
            .get_or_insert_with(|| Joins::supporting(worker.program, broadcast, &mut self.left_out));

        divide(suspects, joins, worker)
    }
}

/// Those of the stored triples among the `candidates` for which the upper layer's `joins` find no older reason.
pub(crate) fn unsupported(
    candidates: Candidates,
    joins: &Joins,
    worker: &mut Context,
) -> Result<Triples, Error> {
    let (all, none) = (worker.store.as_of(worker.store.generation), Triples::none(worker.store));
    let suspects = Suspects::among(candidates, (&all, &none), worker).derived;
    let own = mem::replace(&mut worker.replicated.broadcast, Broadcast::with_births(worker.store.execution));
    worker.store.seeks_reasons = true;
    let divided = divide(suspects, joins, worker);
    (worker.replicated.broadcast, worker.store.seeks_reasons) = (own, false);
    divided.map(|reasons| reasons.none)
}

fn divide(mut suspects: Triples, joins: &Joins, worker: &mut Context) -> Result<Reasons, Error> {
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
    // Of the plans that are not repeated, the first join has found the younger reasons.
    let [mut older, mut with_younger] = [(); 2].map(|()| Triples::none(worker.store));
    for plans in [first, second].iter().filter(|plans| !plans.is_empty()) {
        let derived = worker.join(plans, &suspects, None)?;
        let mut with_older = Triples::none(worker.store);
        for_each_portion(derived.by_partition, worker, |place, mut entries, store| {
            let younger = Vec::from_iter(entries.extract_if(.., |it| !it.flags().has(OLDER)));
            with_older.push(place, SortedRun::of_sorted(&entries), store);
            with_younger.push(place, SortedRun::of_sorted(&younger), store);
        });
        older.extend([take_out(&mut suspects, &with_older, worker.store)]);
    }
    Ok(Reasons { older, younger: take_out(&mut suspects, &with_younger, worker.store), none: suspects })
}

/// Takes out the `suspects` that are among those `found`. All keep their births.
fn take_out(suspects: &mut Triples, found: &Triples, store: &Store) -> Triples {
    let mut taken = Triples::none(store);
    for (place, found) in found.partitions.iter().enumerate().filter(|(_, it)| !it.segments.is_empty()) {
        let mut found = found.stored_reader(Order::BySubject);
        for segment in mem::take(&mut suspects.partitions[place].segments) {
            let mut writers = [(); 2].map(|()| SortedRunWriter::new(None));
            segment.by_subject.for_each_block_with_births(|entries, births| {
                let mut is_found = vec![false; entries.len()];
                found.get_each(entries, |at, _| is_found[at] = true);
                for ((&entry, &birth), is_found) in entries.iter().zip(births).zip(is_found) {
                    writers[usize::from(is_found)].push_born(entry, birth as u32);
                }
            });
            let both = [&mut *suspects, &mut taken].into_iter().zip(writers);
            both.for_each(|(triples, writer)| triples.push(place, writer.finish(), store));
        }
    }
    taken
}
