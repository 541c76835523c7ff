//! Retires each triple that mentions a replaced term, and proposes it again in the new terms.
//!
//! The holders of by-object entries replace the objects. Unless they know all the replacements, they tell the
//! holders of the by-subject entries, who then replace subjects and predicates.

use tessera_store::{Entry, Flags, Id, Order, Partition, Span};

use super::Replacements;
use crate::{
    algorithms::find_keys,
    dataflow::{Address, Channel, Exchange, Outbox},
    execution::Statistics,
    operators::{CandidateOutbox, Candidates},
    state::Store,
};

/// Stored triples whose object is no longer a representative.
const RETIRED: Channel<Vec<Entry>> = Channel::new("retired by object");
/// The same triples with the new object.
const MOVED: Channel<Vec<Entry>> = Channel::new("moved by object");

/// Returns the candidates that do so. If `replacements` `are_all` there are, they are so on every worker.
pub(super) fn rewrite(
    (replacements, are_all): (&Replacements, bool),
    same_as: Id,
    store: &Store,
    exchange: &mut Exchange,
    statistics: &mut Statistics,
) -> Candidates {
    let layout = &store.layout;
    let mut replaced = vec![Vec::new(); layout.partitions];
    replacements.keys().for_each(|term| replaced[term.partition()].push(*term));
    let [hub_objects, hub_subjects] = [&layout.hubs, &layout.hub_subjects]
        .map(|hubs| Vec::from_iter(hubs.keys().copied().filter(|hub| replacements.contains_key(hub))));
    // The replaced terms that may be keys in a partition: its own, and the hubs.
    let keys = |partition: usize, hubs: &[Id]| {
        let mut keys = [&replaced[partition], hubs].concat();
        keys.sort_unstable();
        keys.dedup();
        keys
    };

    let [mut retired, mut moved] = [RETIRED, MOVED].map(|channel| Outbox::new(channel, exchange));
    let candidates = CandidateOutbox::new(layout, exchange);
    let mut rewriter = Rewriter { replacements, same_as, candidates, exchange, statistics };
    for stored in store.stored() {
        for_each_live(stored, Order::ByObject, &keys(stored.index, &hub_objects), |entry| {
            let (predicate, subject, object) = (entry.predicate(), entry.value(), entry.key());
            let old = Entry::new(predicate, subject, object);
            let new = Entry::new(predicate, subject, replacements[&object]).with(directness(entry));
            if are_all {
                rewriter.retire(old);
                return rewriter.propose(new);
            }
            let holder = if entry.flags().has(Flags::KEPT) { stored.index } else { subject.partition() };
            retired.push(rewriter.exchange, holder, old);
            moved.push(rewriter.exchange, holder, new);
        });
    }
    let mut told = (!are_all).then(|| rewriter.exchange.complete((retired, moved)));

    for stored in store.stored() {
        let here = Address::Partition(stored.index);
        let by_object =
            told.as_mut().map(|(retired, moved)| [retired, moved].map(|it| it.take_entries(here)));
        rewriter.rewrite_partition(stored, &keys(stored.index, &hub_subjects), by_object.unwrap_or_default());
    }
    rewriter.candidates.deliver(rewriter.exchange)
}

struct Rewriter<'a, 'e> {
    replacements: &'a Replacements,
    same_as: Id,
    candidates: CandidateOutbox<'a>,
    exchange: &'a mut Exchange<'e>,
    statistics: &'a mut Statistics,
}

impl Rewriter<'_, '_> {
    fn rewrite_partition(
        &mut self,
        stored: &Partition,
        subjects: &[Id],
        [by_object, moved]: [Vec<Entry>; 2],
    ) {
        by_object.iter().for_each(|&triple| self.retire(triple));
        moved.into_iter().for_each(|entry| self.propose(entry));

        let replacements = self.replacements;
        let mut replace = |entry: Entry| {
            if !replacements.contains_key(&entry.value()) && by_object.binary_search(&entry.bare()).is_err() {
                self.retire(entry);
                self.propose(entry);
            }
        };
        for_each_live(stored, Order::BySubject, subjects, &mut replace);
        let mut reader = stored.stored_reader(Order::BySubject);
        for predicate in reader
            .predicates(Span::FACTS_AND_HELPERS)
            .into_iter()
            .filter(|&predicate| replace_predicate(predicate, replacements) != predicate)
        {
            reader.for_each(Span::predicate(predicate), |entry| {
                if entry.is_live() {
                    replace(entry);
                }
            });
        }
        for subject in subjects.iter().filter(|subject| subject.partition() == stored.index) {
            let winner = replacements[subject];
            self.candidates.push(self.exchange, Entry::new(Id::ALIAS_OF, *subject, winner));
            // A link that was followed is no triple that could be rewritten to this.
            self.candidates.push(self.exchange, Entry::new(self.same_as, winner, winner).with(Flags::DIRECT));
        }
    }

    fn retire(&mut self, entry: Entry) {
        self.statistics.rewritten += u64::from(entry.predicate().is_resource());
        self.statistics.work += 1;
        self.candidates.push(self.exchange, entry.bare().with(Flags::RETIRED));
    }

    /// Proposes a triple whose object is a representative, with its subject and predicate replaced.
    fn propose(&mut self, entry: Entry) {
        self.statistics.work += 1;
        let predicate = replace_predicate(entry.predicate(), self.replacements);
        let subject = self.replacements.get(&entry.key()).copied().unwrap_or(entry.key());
        // Under another predicate, the chain that the triple came from may not apply.
        let flags = if predicate == entry.predicate() { directness(entry) } else { Flags::DIRECT };
        // It insists, since it may meet a triple that was carried along a chain from this very one.
        self.candidates
            .push(self.exchange, Entry::new(predicate, subject, entry.value()).with(flags | Flags::AMENDS));
    }
}

/// Of a ternary helper relation, it is the argument that is replaced.
fn replace_predicate(predicate: Id, replacements: &Replacements) -> Id {
    let replace = |term| replacements.get(&term).copied().unwrap_or(term);
    match predicate.helper_argument() {
        Some((relation, argument)) => Id::helper_of(relation, replace(argument)),
        None => replace(predicate),
    }
}

fn directness(entry: Entry) -> Flags {
    if entry.flags().has(Flags::DIRECT) { Flags::DIRECT } else { Flags::NONE }
}

/// Hands over the live entries that have one of the sorted representatives as their key.
pub(crate) fn for_each_live(stored: &Partition, order: Order, keys: &[Id], mut take: impl FnMut(Entry)) {
    let (mut reader, mut entries) = (stored.stored_reader(order), Vec::new());
    // A representative is no one's alias.
    let predicates = if order == Order::BySubject { Span::FACTS_AND_HELPERS } else { Span::LOWER_LAYER };
    for (predicate, key) in find_keys(stored, order, predicates, keys) {
        let mut span = Span::key(predicate, key);
        while reader.read(&mut span, &mut entries) {
            entries.iter().copied().filter(|entry| entry.is_live()).for_each(&mut take);
        }
    }
}
