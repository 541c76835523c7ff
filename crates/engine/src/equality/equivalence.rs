//! Closes the predicates that are both symmetric and transitive, by finding connected components.
//!
//! Joining would derive each pair of a component once for every path between them. Instead the delta's triples are taken
//! as links, and a component that they enlarge gets its new pairs at once. One worker lists a component's n members,
//! which is little work beside storing its n² pairs.
//!
//! Those pairs are wasted if the links also make the members equal. So if they would be far more than the predicate has triples, it
//! is *postponed*: the other rules go on with its links, and it is closed when they have nothing more to add.
//!
//! Invariant: between rounds, each predicate in [`Header::equivalences`](crate::Header::equivalences) has all its pairs,
//! also after the triples of a replaced term are retired. So the stored objects of any term are its whole component,
//! including any literals that its members have as objects. The first of those objects serves as the component's name.

use std::collections::{BTreeMap, BTreeSet};

use hashbrown::HashMap;
use serde::{Deserialize, Serialize};
use tessera_store::{Entry, Id, Order, Span};

use crate::{
    dataflow::{Address, Channel, Exchange, Item, Outbox},
    operators::{Candidates, Derivations, Forest, Links, Vertex, components},
    plan::Equivalence,
    state::{Age, DIRECT, Store},
};

/// A term, and the position of the equivalence in which it takes part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
struct Member {
    equivalence: usize,
    term: Id,
}

impl Item for Member {}

impl Vertex for Member {
    fn term(self) -> Id {
        self.term
    }
}

/// One of the objects that every member of a component is to have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Object {
    /// Any member of the component at first, and its root once that is known.
    component: Member,
    /// If an old component has this object already: the term that stands for that component.
    old_component: Option<Id>,
    object: Id,
}

impl Item for Object {}

const OBJECTS: Channel<Vec<Object>> = Channel::new("objects of components");
/// Members whose old component is wanted.
const TOUCHED: Channel<Vec<Member>> = Channel::new("touched members");
/// Members that stand for an old component.
const FIRSTS: Channel<Vec<Member>> = Channel::new("first members");

/// Returns the pairs that the `equivalences` lack, and a few that they have. One that lacks more than `pairs_max` allows for its
/// predicate gets none, and is returned as postponed.
pub(crate) fn close(
    equivalences: &[Equivalence],
    pairs_max: Option<impl Fn(Id) -> u64>,
    store: &Store,
    derivations: &mut Derivations,
    exchange: &mut Exchange,
    work: &mut u64,
) -> (Candidates, Vec<Id>) {
    let mut outboxes = (Outbox::new(OBJECTS, exchange), Outbox::new(TOUCHED, exchange));
    let mut links = link_new_triples(equivalences, store, &mut outboxes, exchange, work);
    let (new_objects, mut all_touched) = exchange.complete(outboxes);

    // Each touched term is linked to the first member of its old component.
    let mut firsts = BTreeSet::new();
    for stored in store.stored() {
        let mut touched = all_touched.take_items(Address::Partition(stored.index));
        touched.sort_unstable();
        touched.dedup();
        let (mut reader, mut entries) = (store.reader(stored, Order::BySubject, Age::Old), Vec::new());
        for member in touched {
            let mut span = Span::key(equivalences[member.equivalence].predicate, member.term);
            while reader.read(&mut span, &mut entries) {
                let Some(object) = entries.iter().find(|entry| entry.is_live()).map(|entry| entry.value())
                else {
                    continue;
                };
                let first = if object.is_resource() { Member { term: object, ..member } } else { member };
                firsts.insert(first);
                links.extend((first != member).then_some((member, first)));
                break;
            }
        }
    }
    let firsts = exchange.outbox_of(FIRSTS, firsts.into_iter().map(|first| (first.partition(), first)));
    let (links, firsts) = Links::exchange(links.into(), firsts, exchange);
    let firsts = BTreeSet::from_iter(firsts.into_items());
    let links = links.into_known(exchange);
    let roots: HashMap<Member, Member> = components::roots(links, exchange, work).into_iter().collect();
    let root = |member: Member| roots.get(&member).copied().unwrap_or(member);

    let to_holders =
        |first: Member| holders(first.term, store).map(move |holder| (holder, (first, root(first))));
    let rooted = BTreeSet::from_iter(exchange.shuffle(firsts.into_iter().flat_map(to_holders)));
    let at_roots =
        new_objects.into_items().into_iter().map(|new| Object { component: root(new.component), ..new });
    let mut objects = exchange.outbox_of(OBJECTS, at_roots.map(|new| (new.component.partition(), new)));
    for stored in store.stored() {
        let mut reader = store.reader(stored, Order::BySubject, Age::Old);
        for &(first, component) in
            rooted.iter().filter(|it| holders(it.0.term, store).contains(&stored.index))
        {
            reader.for_each(Span::key(equivalences[first.equivalence].predicate, first.term), |entry| {
                let old = Object { component, old_component: Some(first.term), object: entry.value() };
                entry.is_live().then(|| objects.push(exchange, component.partition(), old));
            });
        }
    }
    let mut objects = exchange.complete(objects).into_items();
    *work += objects.len() as u64;
    objects.sort_unstable();
    let of_each = |equivalence: usize| {
        let [start, end] = [equivalence, equivalence + 1]
            .map(|it| objects.partition_point(|object| object.component.equivalence < it));
        objects[start..end].chunk_by(|a, b| a.component == b.component).flat_map(new_pairs)
    };
    let mut postponed = Vec::new();
    if let Some(pairs_max) = pairs_max {
        let count =
            |it| of_each(it).map(|(members, objects)| members.len() as u64 * objects.len() as u64).sum();
        let own = equivalences.iter().enumerate().map(|(position, it)| (it.predicate, count(position)));
        let mut counts = BTreeMap::<Id, u64>::new();
        for (predicate, count) in exchange.all_gather::<(Id, u64)>(own.filter(|it| it.1 > 0)) {
            *counts.entry(predicate).or_default() += count;
        }
        postponed.extend(counts.into_iter().filter(|it| it.1 > pairs_max(it.0)).map(|it| it.0));
    }
    for (position, &Equivalence { predicate, rule, .. }) in equivalences.iter().enumerate() {
        if !postponed.contains(&predicate) {
            let like = Entry::new(predicate, Id::MIN, Id::MIN).with(DIRECT);
            for (members, objects) in of_each(position) {
                derivations.derive_all(exchange, rule, like, &members, &objects);
            }
        }
    }
    let pairs = derivations.flush(exchange);
    (exchange.complete(pairs), postponed)
}

/// The partitions that may have triples with this subject.
fn holders(subject: Id, store: &Store) -> std::ops::Range<usize> {
    let owner = subject.partition();
    if store.is_spread(Order::BySubject, subject) { 0..store.layout.partitions } else { owner..owner + 1 }
}

/// Sends the `objects` that new triples bring, and the terms that they have `touched`. Returns links with the same components.
fn link_new_triples(
    equivalences: &[Equivalence],
    store: &Store,
    (objects, touched): &mut (Outbox<Object>, Outbox<Member>),
    exchange: &mut Exchange,
    work: &mut u64,
) -> Vec<(Member, Member)> {
    let mut forest = Forest::new();

    let mut bring = |member: Member, object: Id, exchange: &mut Exchange| {
        objects.push(exchange, member.partition(), Object { component: member, old_component: None, object });
        if equivalences[member.equivalence].was_closed {
            holders(member.term, store).for_each(|holder| touched.push(exchange, holder, member));
        }
    };
    for (equivalence, &Equivalence { predicate, was_closed, .. }) in equivalences.iter().enumerate() {
        for stored in store.stored() {
            let mut reader =
                store.reader(stored, Order::BySubject, if was_closed { Age::Delta } else { Age::All });
            reader.for_each(Span::predicate(predicate), |entry| {
                *work += 1;
                let [subject, object] = [entry.key(), entry.value()].map(|term| Member { equivalence, term });
                match entry.is_live() {
                    true if object.term.is_resource() => forest.join((subject, object)),
                    true => bring(subject, object.term, exchange),
                    false => {}
                }
            });
        }
    }
    let mut links = forest.into_roots();
    links.iter().for_each(|&(member, _)| bring(member, member.term, exchange));
    links.retain(|(member, root)| member != root);
    links
}

/// Members of one component, with the objects that each of them gets. Every member is to have all `objects`, but the largest old
/// component keeps what it has.
fn new_pairs(objects: &[Object]) -> [(Vec<Id>, Vec<Id>); 2] {
    let sorted = |terms: &mut dyn Iterator<Item = Id>| Vec::from_iter(BTreeSet::from_iter(terms));
    let objects_of = |objects: &[Object]| sorted(&mut objects.iter().map(|it| it.object));
    let members_of = |objects: &[Object]| {
        let terms = objects.iter().flat_map(|it| [Some(it.object), it.old_component]).flatten();
        sorted(&mut terms.filter(|term| term.is_resource()))
    };
    let old = objects.chunk_by(|a, b| a.old_component == b.old_component);
    let largest =
        old.filter(|old| old[0].old_component.is_some()).max_by_key(|old| old.len()).unwrap_or_default();
    let without = |all: &[Id], some: &[Id]| {
        Vec::from_iter(all.iter().copied().filter(|term| some.binary_search(term).is_err()))
    };

    let (all_objects, staying) = (objects_of(objects), members_of(largest));
    let (joining, gained) =
        (without(&members_of(objects), &staying), without(&all_objects, &objects_of(largest)));
    [(joining, all_objects), (staying, gained)]
}
