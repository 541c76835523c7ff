//! Retires each triple that mentions a replaced term, and makes a candidate of the same triple in the new terms.
//!
//! Objects are replaced first, by the partitions that hold the entries by object. If every worker knows all the
//! replacements, they replace subjects and predicates too. Otherwise they send the triples to the partitions that hold
//! the entries by subject, which do that.

use tessera_rdf::Kind;
use tessera_store::{Entry, Flags, Id, Order, Partition, Span};

use super::replacements::{Replacements, find_from};
use crate::{
    algorithms,
    dataflow::{Address, Channel, Exchange, Outbox},
    execution::Statistics,
    operators::{CandidateOutbox, Candidates},
    state::{DIRECT, Store, made_in},
};

/// Stored entries, by object, whose object is no longer a representative.
const RETIRED: Channel<Vec<Entry>> = Channel::new("retired by object");
/// The same triples, with the object's representative in its place.
const MOVED: Channel<Vec<Entry>> = Channel::new("moved by object");

/// Returns the candidates that retire and propose. `are_all` says that every worker has all the `replacements`.
pub(super) fn rewrite(
    (replacements, are_all): (&Replacements, bool),
    same_as: Id,
    store: &Store,
    exchange: &mut Exchange,
    statistics: &mut Statistics,
) -> Candidates {
    let layout = &store.layout;
    let [hub_objects, hub_subjects] = [&layout.hubs, &layout.hub_subjects]
        .map(|hubs| Vec::from_iter(hubs.keys().copied().filter(|&hub| replacements.of(hub) != hub)));
    // The replaced terms that may be keys in a partition: its own, and the hubs.
    let keys = |partition: usize, hubs: &[Id]| {
        let mut keys = Vec::from_iter(replacements.in_partition(partition).chain(hubs.iter().copied()));
        keys.sort();
        keys.dedup();
        keys
    };

    let [mut retired, mut moved] = [RETIRED, MOVED].map(|channel| Outbox::new(channel, exchange));
    let candidates = CandidateOutbox::new(layout, exchange);
    let equal_iris = store.execution.rules.equal_iris().map(Id::helper);
    let mut rewriter = Rewriter {
        replacements,
        are_all,
        same_as,
        equal_iris,
        predicate: None,
        candidates,
        exchange,
        statistics,
    };
    for stored in store.stored() {
        for_each_replaced(stored, Order::ByObject, &keys(stored.index, &hub_objects), store, |entry| {
            let (predicate, subject, object) = (entry.predicate(), entry.value(), entry.key());
            let new = Entry::new(predicate, subject, replacements.of(object)).with(directness(entry));
            if are_all {
                rewriter.retire(entry.flipped());
                return rewriter.propose(new);
            }
            let holder = if entry.flags().has(Flags::KEPT) { stored.index } else { subject.partition() };
            retired.push(rewriter.exchange, holder, entry.bare());
            moved.push(rewriter.exchange, holder, new);
        });
    }
    let mut told = (!are_all).then(|| rewriter.exchange.complete((retired, moved)));

    for stored in store.stored() {
        let here = Address::Partition(stored.index);
        let by_object = told.as_mut().map(|(retired, moved)| {
            [retired.take_entries(here, Entry::flipped), moved.take_entries(here, |entry| entry)]
        });
        rewriter.rewrite_partition(
            (stored, store),
            &keys(stored.index, &hub_subjects),
            by_object.unwrap_or_default(),
        );
    }
    rewriter.candidates.deliver(rewriter.exchange)
}

struct Rewriter<'a, 'e> {
    replacements: &'a Replacements,
    are_all: bool,
    same_as: Id,
    /// See [`RuleSet::equal_iris`](tessera_rules::RuleSet::equal_iris).
    equal_iris: Option<Id>,
    /// The last one that was replaced, and what came of it.
    predicate: Option<(Id, Id)>,
    candidates: CandidateOutbox<'a>,
    exchange: &'a mut Exchange<'e>,
    statistics: &'a mut Statistics,
}

impl Rewriter<'_, '_> {
    fn rewrite_partition(
        &mut self,
        (stored, store): (&Partition, &Store),
        subjects: &[Id],
        [by_object, moved]: [Vec<Entry>; 2],
    ) {
        by_object.iter().for_each(|&triple| self.retire(triple));
        moved.into_iter().for_each(|entry| self.propose(entry));

        let (replacements, mut passed) = (self.replacements, 0);
        let mut replace = |entry: Entry| {
            let is_done = if self.are_all {
                replacements.of(entry.value()) != entry.value()
            } else {
                passed = find_from(passed, &by_object, |&other| other < entry.bare());
                by_object.get(passed) == Some(&entry.bare())
            };
            if !is_done {
                self.retire(entry);
                self.propose(entry);
            }
        };
        for_each_replaced(stored, Order::BySubject, subjects, store, &mut replace);
        let (mut reader, mut unread) = (stored.stored_reader(Order::BySubject), Span::FACTS_AND_HELPERS);
        while let Some(predicate) = reader.next_predicate(&mut unread) {
            if replace_predicate(predicate, replacements) == predicate {
                continue;
            }
            reader.for_each(Span::predicate(predicate), |entry| {
                if entry.is_live() {
                    replace(entry);
                }
            });
        }
        for subject in replacements.in_partition(stored.index) {
            let winner = replacements.of(subject);
            // An IRI loses only to another.
            if let Some(equal_iris) = self.equal_iris.filter(|_| subject.kind() == Kind::Iri) {
                self.candidates.push(self.exchange, Entry::new(equal_iris, winner, winner).with(DIRECT));
            }
            self.candidates.push(self.exchange, Entry::new(Id::ALIAS_OF, subject, winner));
            // Rewriting a `sameAs` triple gives this one too. But a link that was found along a functional predicate has no
            // such triple.
            self.candidates.push(self.exchange, Entry::new(self.same_as, winner, winner).with(DIRECT));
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
        self.predicate.take_if(|(last, _)| *last != entry.predicate());
        let replaced = || (entry.predicate(), replace_predicate(entry.predicate(), self.replacements));
        let (predicate, subject) =
            (self.predicate.get_or_insert_with(replaced).1, self.replacements.of(entry.key()));
        // Under another predicate, the chain that the triple came from may not apply.
        let flags = if predicate == entry.predicate() { directness(entry) } else { DIRECT };
        // `AMENDS` has its flags taken over even if the triple is known. A chain may have derived the known one from this
        // very triple, and it must then become direct.
        self.candidates
            .push(self.exchange, Entry::new(predicate, subject, entry.value()).with(flags | Flags::AMENDS));
    }
}

/// Of a ternary helper relation, it is the argument that is replaced.
fn replace_predicate(predicate: Id, replacements: &Replacements) -> Id {
    match predicate.helper_argument() {
        Some((relation, argument)) => Id::helper_of(relation, replacements.of(argument)),
        None => replacements.of(predicate),
    }
}

fn directness(entry: Entry) -> Flags {
    if entry.flags().has(DIRECT) { DIRECT } else { Flags::NONE }
}

/// The same as [`for_each_live`], but not in order. Most of the aliases that a deletion frees are merged again. The segments from
/// before that deletion have no live triple with them, and are not searched for them.
fn for_each_replaced(
    stored: &Partition,
    order: Order,
    keys: &[Id],
    store: &Store,
    mut take: impl FnMut(Entry),
) {
    let Some(from) = store.deleted_from else { return for_each_live(stored, order, keys, take) };
    let since = Partition::new(stored.index, made_in(stored, from + 1..));
    let (mut reader, mut entries) = (since.stored_reader(Order::BySubject), Vec::new());
    let (freed, others): (Vec<Id>, Vec<Id>) = keys.iter().partition(|&&key| {
        reader.read(&mut Span::key(Id::ALIAS_OF, key), &mut entries);
        entries.iter().any(|it| it.flags().has(Flags::AMENDS))
    });
    for_each_live(&since, order, &freed, &mut take);
    for_each_live(stored, order, &others, take);
}

/// Hands over the live entries that have one of the sorted representatives as their key.
pub(crate) fn for_each_live(stored: &Partition, order: Order, keys: &[Id], take: impl FnMut(Entry)) {
    // A representative is no one's alias.
    let predicates = if order == Order::BySubject { Span::FACTS_AND_HELPERS } else { Span::LOWER_LAYER };
    algorithms::for_each_live(&mut stored.stored_reader(order), predicates, keys, take);
}
