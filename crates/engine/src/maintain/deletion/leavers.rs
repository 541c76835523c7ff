//! Finds which members of a threatened clique have to leave it, so that the others keep their triples.
//!
//! The *stayers* are the members that [`Grounds`] join to the representative. Those are triples of the input, in the terms in which
//! they were written, so the stayers are equal whatever else goes. No clique can hold itself up that way. All other members are
//! *leavers*, also if some rule will make them equal again. Missing a ground therefore costs only time.
//!
//! For a leaver, the stored form of each triple that was written with it is retired, as if that triple had been deleted. A term gets
//! into a conclusion only from a premise, so when the retiring ends nothing rests on the leaver. Its triples are then loaded again.

use hashbrown::HashMap;
use tessera_store::{Entry, Flags, Id, Order, Partition, Reader, Span};

use super::{
    input::{for_each_alias, take_pairs},
    retirements::UNSPARED,
    terms::{Aliases, stored_form},
};
use crate::{
    algorithms::for_each_key,
    dataflow::{Address, Any, Arrivals, Channel, Exchange, Outbox, Pile},
    maintain::{Context, Runs},
    operators::Forest,
    plan::Grounds,
    state::Store,
};

/// A member of a clique, and its representative.
pub(super) type Member = (Id, Id);

const HUBS: Channel<Vec<Id>> = Channel::new("threatened hubs");
/// These two go to the partitions that have the members' triples.
const MEMBERS: Channel<Vec<Member>> = Channel::new("members of threatened cliques");
const LEAVERS: Channel<Vec<Member>> = Channel::new("leavers");
/// These two go to the owners of the representatives.
const ALIASES: Channel<Vec<Member>> = Channel::new("aliases of threatened cliques");
const GROUNDS: Channel<Vec<Entry>> = Channel::new("grounds");

/// Dissolving a clique takes no search for reasons. So it is quicker if there are this many leavers for each stayer, and more besides.
const LEAVERS_PER_STAYER_MAX: u64 = 3;
const LEAVERS_MIN: u64 = 16;

/// What becomes of the threatened cliques that one worker owns.
pub(super) struct Division {
    /// Those that nearly all members would leave.
    pub dissolved: Vec<Id>,
    /// The others that some member leaves, and the others in which some alias stays.
    pub shrunk: Vec<Id>,
    pub kept: Vec<Id>,
    pub leavers: Outbox<Member>,
}

/// Divides the members that the `cliques` had `before`. Takes three exchanges, or one if no worker has a clique.
pub(super) fn divide(cliques: &[Id], grounds: &Grounds, before: &Store, worker: &mut Context) -> Division {
    let Context { store, exchange, statistics, .. } = worker;
    let (dissolved, shrunk, kept) = Default::default();
    let mut division = Division { dissolved, shrunk, kept, leavers: Outbox::new(LEAVERS, exchange) };
    let Some([mut members, mut aliases]) = list_members(cliques, before, exchange) else { return division };

    let (mut outbox, everywhere) = (Outbox::new(GROUNDS, exchange), members.take_items(Address::Everyone));
    for stored in store.stored() {
        for members in take_pairs(&mut members, stored, &everywhere, store) {
            let terms = Vec::from_iter(members.iter().map(|it| it.0));
            statistics.work += terms.len() as u64;
            for (predicate, order) in grounds.about_members() {
                for_each_asserted(stored, order, Span::predicate(predicate), &terms, |at, triple| {
                    statistics.work += 1;
                    outbox.push(exchange, members[at].1.partition(), triple);
                });
            }
        }
    }
    let mut found = exchange.complete(outbox);

    for stored in store.stored() {
        let mut forest =
            components(found.take_pile(stored.index).into_items().take(exchange.budget.links), grounds);
        // How many aliases stay in each clique, and how many leave it.
        let (mut counts, mut leavers) = (HashMap::<Id, [u64; 2]>::new(), Pile::default());
        for member @ (alias, clique) in aliases.take_pile(stored.index).into_items() {
            let leaves = !forest.are_joined(alias, clique);
            counts.entry(clique).or_default()[usize::from(leaves)] += 1;
            leavers.extend(exchange, leaves.then_some(member));
        }
        let goes =
            |_: &Id, &mut [stay, leave]: &mut [u64; 2]| leave > LEAVERS_MIN + LEAVERS_PER_STAYER_MAX * stay;
        division.dissolved.extend(counts.extract_if(goes).map(|it| it.0));
        division.kept.extend(counts.iter().filter(|(_, [stay, _])| *stay > 0).map(|it| it.0));
        division.shrunk.extend(counts.iter().filter(|(_, [_, leave])| *leave > 0).map(|it| it.0));
        for leaver in leavers.into_items().filter(|it| counts.contains_key(&it.1)) {
            division.leavers.push_to(exchange, holders(leaver.0, before), leaver);
        }
    }
    division
}

/// Returns what [`MEMBERS`] and [`ALIASES`] have brought, unless no worker has a clique.
fn list_members(
    cliques: &[Id],
    before: &Store,
    exchange: &mut Exchange,
) -> Option<[Arrivals<Vec<Member>>; 2]> {
    let hubs =
        exchange.broadcast(HUBS, cliques.iter().copied().filter(|&it| before.is_spread(Order::ByObject, it)));
    let (hubs, any) = exchange.complete((hubs, Any(!cliques.is_empty())));
    let hubs = any.then(|| hubs.into_items())?;

    let [mut members, mut aliases] = [MEMBERS, ALIASES].map(|channel| Outbox::new(channel, exchange));
    cliques.iter().for_each(|&clique| members.push_to(exchange, holders(clique, before), (clique, clique)));
    for stored in before.stored() {
        let mut terms =
            Vec::from_iter(cliques.iter().filter(|it| it.partition() == stored.index).chain(&hubs).copied());
        terms.sort_unstable();
        terms.dedup();
        for_each_alias(stored, &terms, |at, alias| {
            members.push_to(exchange, holders(alias, before), (alias, terms[at]));
            aliases.push(exchange, terms[at].partition(), (alias, terms[at]));
        });
    }
    Some(exchange.complete((members, aliases)).into())
}

/// Joins the terms that the `triples` make equal.
fn components(triples: impl Iterator<Item = Entry>, grounds: &Grounds) -> Forest<Id> {
    let (mut forest, mut firsts) = (Forest::new(), HashMap::new());
    for triple in triples {
        let predicate = triple.predicate();
        if grounds.links.contains(&predicate) && triple.value().is_resource() {
            forest.join((triple.key(), triple.value()));
        }
        for order in [Order::BySubject, Order::ByObject] {
            let entry = if order == Order::BySubject { triple } else { triple.flipped() };
            if grounds.functionals.contains(&(predicate, order)) && entry.value().is_resource() {
                let first = *firsts.entry((predicate, order, entry.key())).or_insert(entry.value());
                forest.join((first, entry.value()));
            }
        }
    }
    forest
}

/// Sends the stored forms of the triples that the `leavers` were written in, and their entries as aliases. Takes two exchanges before that.
pub(super) fn send_triples(mut leavers: Arrivals<Vec<Member>>, worker: &mut Context) -> Outbox<Entry> {
    let Context { store, exchange, statistics, .. } = worker;
    let (everywhere, mut aliases, mut written) =
        (leavers.take_items(Address::Everyone), Pile::default(), Vec::new());
    for stored in store.stored() {
        let mut runs = Runs::new(store);
        for leavers in take_pairs(&mut leavers, stored, &everywhere, store) {
            let terms = Vec::from_iter(leavers.iter().map(|it| it.0));
            for order in [Order::BySubject, Order::ByObject] {
                for_each_asserted(stored, order, Span::FACTS, &terms, |_, triple| {
                    statistics.work += 1;
                    runs.extend([triple]);
                });
            }
            aliases.extend(exchange, leavers.into_iter().filter(|it| it.0.partition() == stored.index));
        }
        written.push(runs.finish());
    }
    let (mut outbox, layout) = (Outbox::new(UNSPARED, exchange), store.layout.clone());
    if let Some(among) = Aliases::among(written.iter().map(Reader::new), worker) {
        among.for_each(&written, worker.exchange, |triple, exchange| {
            outbox.push(exchange, layout.decider(stored_form(triple)), stored_form(triple));
        });
    }
    for (alias, clique) in aliases.into_items() {
        outbox.push(worker.exchange, alias.partition(), Entry::new(Id::ALIAS_OF, alias, clique));
    }
    outbox
}

/// Where the triples of a `term` lie.
fn holders(term: Id, store: &Store) -> Address {
    let is_hub = store.is_spread(Order::BySubject, term) || store.is_spread(Order::ByObject, term);
    if is_hub { Address::Everyone } else { Address::Partition(term.partition()) }
}

/// Hands over, by subject, the triples of the input that have one of the `predicates`, and one of the sorted `keys`, with its position.
fn for_each_asserted(
    stored: &Partition,
    order: Order,
    predicates: Span,
    keys: &[Id],
    mut take: impl FnMut(usize, Entry),
) {
    for_each_key(&mut stored.stored_reader(order), predicates, keys, |reader, at, span| {
        reader.for_each(span, |entry| {
            if entry.flags().has(Flags::ASSERTED) {
                take(at, if order == Order::BySubject { entry.bare() } else { entry.bare().flipped() });
            }
        });
    });
}
