//! Closes the predicates that are both symmetric and transitive, by finding connected components.
//!
//! Joining would derive each pair of a component once for every path between them. Instead the delta's triples are taken
//! as links, and a component that they enlarge gets its new pairs at once. One worker lists a component's n members,
//! which is little work beside storing its n² pairs.
//!
//! Those pairs are wasted if the links also make the members equal. So if they would be far more than the predicate has triples, it
//! is *postponed*: the other rules go on with its links, and it is closed when they have nothing more to add.
//!
//! No list is held whole. Links are taken in portions, and the objects of components in buckets, which keep each component's members together.
//! Its literals may be any number, and are spread over buckets of their own.
//!
//! Invariant: between rounds, each predicate in [`Header::equivalences`](crate::Header::equivalences) has all its pairs,
//! also after the triples of a replaced term are retired. So the stored objects of any term are its whole component,
//! including any literals that its members have as objects. The first of those objects serves as the component's name.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
};

use serde::{Deserialize, Serialize};
use tessera_store::{Entry, Id, Order, Span};

use crate::{
    algorithms::hash_words,
    dataflow::{Channel, Exchange, Item, Outbox, Pile},
    operators::{Candidates, Derivations, Forest, Link, Roots, StoredVertex, Vertex},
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

impl StoredVertex for Member {
    fn graph(self) -> Id {
        Id::from_bits(self.equivalence as u64)
    }

    fn with_term(self, term: Id) -> Self {
        Self { term, ..self }
    }
}

impl Member {
    fn bucket_hash(self) -> u64 {
        hash_words(3, [self.term.bits(), self.equivalence as u64, 3])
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
/// Those with the roots of their new components.
const ROOTED: Channel<Vec<(Member, Member)>> = Channel::new("first members with roots");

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
    let objects = objects_of_components(equivalences, store, exchange, work);
    *work += objects.len() as u64;
    let portion = 2 * room(exchange);
    let (buckets, mut counts) = (objects.len().div_ceil(portion), BTreeMap::<Id, u64>::new());
    let mut count = |members: &[Object], objects: &[Object]| {
        for (equivalence, members, objects) in pairs_max.iter().flat_map(|_| all_new_pairs(members, objects))
        {
            *counts.entry(equivalences[equivalence].predicate).or_default() +=
                members.len() as u64 * objects.len() as u64;
        }
    };
    let mut sorted = Vec::new();
    for bucket in objects.into_buckets(buckets, |it| it.component.bucket_hash(), exchange) {
        let (mut members, mut literals) = (Vec::new(), Pile::default());
        for it in bucket.into_items() {
            if it.object.is_resource() { members.push(it) } else { literals.push(exchange, it) }
        }
        members.sort_unstable();
        count(&members, &members);
        let (buckets, mut kept) = (literals.len().div_ceil(portion), Vec::new());
        let hash = |it: &Object| hash_words(2, [it.component.bucket_hash(), it.object.bits()]);
        for bucket in literals.into_buckets(buckets, hash, exchange).into_iter().filter(|it| it.len() > 0) {
            let mut literals = Vec::from_iter(bucket.into_items());
            literals.sort_unstable();
            count(&members, &literals);
            kept.push(exchange.keep(literals));
        }
        sorted.push((exchange.keep(members), kept));
    }
    let mut postponed = Vec::new();
    if let Some(pairs_max) = pairs_max {
        let own = mem::take(&mut counts).into_iter().filter(|it| it.1 > 0);
        for (predicate, count) in exchange.all_gather::<(Id, u64)>(own) {
            *counts.entry(predicate).or_default() += count;
        }
        postponed.extend(counts.into_iter().filter(|it| it.1 > pairs_max(it.0)).map(|it| it.0));
    }
    for (members, literals) in sorted {
        let members = members.open();
        let mut derive = |objects: &[Object]| {
            for (equivalence, members, objects) in all_new_pairs(&members, objects) {
                let Equivalence { predicate, rule, .. } = equivalences[equivalence];
                if !postponed.contains(&predicate) {
                    let like = Entry::new(predicate, Id::MIN, Id::MIN).with(DIRECT);
                    derivations.derive_all(exchange, rule, like, &members, &objects);
                }
            }
        };
        derive(&members);
        literals.into_iter().for_each(|literals| derive(&literals.open()));
    }
    let pairs = derivations.flush(exchange);
    (exchange.complete(pairs), postponed)
}

/// How many members or links are worked on at a time. A member is twice as large as a term.
fn room(exchange: &Exchange) -> usize {
    exchange.budget.links / 2
}

/// The old and new objects of the components that the new triples touch, at the owners of their roots.
fn objects_of_components(
    equivalences: &[Equivalence],
    store: &Store,
    exchange: &mut Exchange,
    work: &mut u64,
) -> Pile<Object> {
    let room = room(exchange);
    let mut outboxes = (Outbox::new(OBJECTS, exchange), Outbox::new(TOUCHED, exchange));
    let mut links = link_new_triples(equivalences, store, &mut outboxes, exchange, work);
    let (new_objects, mut all_touched) = exchange.complete(outboxes);

    // Each touched term is linked to the first member of its old component.
    let mut to_owners = Outbox::new(FIRSTS, exchange);
    for stored in store.stored() {
        for mut touched in all_touched.take_pile(stored.index).into_portions(room) {
            touched.sort_unstable();
            touched.dedup();
            let (mut reader, mut entries) = (store.reader(stored, Order::BySubject, Age::Old), Vec::new());
            let mut firsts = BTreeSet::new();
            for member in touched {
                let mut span = Span::key(equivalences[member.equivalence].predicate, member.term);
                while reader.read(&mut span, &mut entries) {
                    let Some(object) =
                        entries.iter().find(|entry| entry.is_live()).map(|entry| entry.value())
                    else {
                        continue;
                    };
                    let first = if object.is_resource() { member.with_term(object) } else { member };
                    firsts.insert(first);
                    links.extend(exchange, (first != member).then_some((member, first)));
                    break;
                }
            }
            firsts.into_iter().for_each(|first| to_owners.push(exchange, first.partition(), first));
        }
    }
    let (roots, firsts) = Roots::of(links, room, to_owners, exchange, work);

    let (firsts, mut rooted, mut at_roots) = (firsts.into_pile(), Pile::default(), Pile::default());
    let buckets = firsts.len().div_ceil(room);
    let buckets = firsts.into_buckets(buckets, |first| first.bucket_hash(), exchange);
    let firsts = buckets.into_iter().flat_map(|bucket| BTreeSet::from_iter(bucket.into_items()));
    roots.for_each(
        (firsts, room),
        |&first| first,
        exchange,
        work,
        |first, root, exchange| rooted.push(exchange, (first, root)),
    );
    let new_objects = new_objects.into_pile().into_items();
    roots.for_each(
        (new_objects, room),
        |new| new.component,
        exchange,
        work,
        |new, component, exchange| at_roots.push(exchange, Object { component, ..new }),
    );
    drop(roots);

    let to_holders = |pair: (Member, Member)| {
        holders(Order::BySubject, pair.0.term, store).map(move |holder| (holder, pair))
    };
    let rooted = exchange.outbox_of(ROOTED, rooted.into_items().flat_map(to_holders));
    let mut rooted = exchange.complete(rooted);
    let mut objects =
        exchange.outbox_of(OBJECTS, at_roots.into_items().map(|new| (new.component.partition(), new)));
    for stored in store.stored() {
        for mut rooted in rooted.take_pile(stored.index).into_portions(room) {
            rooted.sort_unstable();
            let mut reader = store.reader(stored, Order::BySubject, Age::Old);
            for (first, component) in rooted {
                reader.for_each(Span::key(equivalences[first.equivalence].predicate, first.term), |entry| {
                    let old = Object { component, old_component: Some(first.term), object: entry.value() };
                    entry.is_live().then(|| objects.push(exchange, component.partition(), old));
                });
            }
        }
    }
    exchange.complete(objects).into_pile()
}

/// The partitions that may have entries under this `key`.
pub(super) fn holders(order: Order, key: Id, store: &Store) -> std::ops::Range<usize> {
    let owner = key.partition();
    if store.is_spread(order, key) { 0..store.layout.partitions } else { owner..owner + 1 }
}

/// Sends the `objects` that new triples bring, and the terms that they have `touched`. Returns links with the same components.
fn link_new_triples(
    equivalences: &[Equivalence],
    store: &Store,
    (objects, touched): &mut (Outbox<Object>, Outbox<Member>),
    exchange: &mut Exchange,
    work: &mut u64,
) -> Pile<Link<Member>> {
    let (mut forest, mut links, room) = (Forest::new(), Pile::default(), room(exchange));
    let mut bring = |member: Member, object: Id, exchange: &mut Exchange| {
        objects.push(exchange, member.partition(), Object { component: member, old_component: None, object });
        if equivalences[member.equivalence].was_closed {
            holders(Order::BySubject, member.term, store)
                .for_each(|holder| touched.push(exchange, holder, member));
        }
    };
    let mut empty = |forest: &mut Forest<Member>,
                     bring: &mut dyn FnMut(Member, Id, &mut Exchange),
                     exchange: &mut Exchange| {
        for (member, root) in mem::replace(forest, Forest::new()).into_roots() {
            bring(member, member.term, exchange);
            links.extend(exchange, (member != root).then_some((member, root)));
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
                if forest.len() > room {
                    empty(&mut forest, &mut bring, exchange);
                }
            });
        }
    }
    empty(&mut forest, &mut bring, exchange);
    links
}

/// The [`new_pairs`] of each component among `objects`, with the position of its equivalence. Both lists are sorted.
fn all_new_pairs<'a>(
    members: &'a [Object],
    objects: &'a [Object],
) -> impl Iterator<Item = (usize, Vec<Id>, Vec<Id>)> + 'a {
    objects.chunk_by(|a, b| a.component == b.component).flat_map(|objects| {
        let component = objects[0].component;
        let members = &members[members.partition_point(|it| it.component < component)..];
        let members = &members[..members.partition_point(|it| it.component == component)];
        new_pairs(members, objects).map(|(members, objects)| (component.equivalence, members, objects))
    })
}

/// The `members` of one component, with those of some of its `objects` that each of them gets. Every member is to have all, but the
/// largest old component keeps what it has. A term that is linked to none is no member, and has its literals already.
fn new_pairs(members: &[Object], objects: &[Object]) -> [(Vec<Id>, Vec<Id>); 2] {
    let sorted = |terms: &mut dyn Iterator<Item = Id>| Vec::from_iter(BTreeSet::from_iter(terms));
    let members_of = |members: &[Object]| {
        sorted(&mut members.iter().flat_map(|it| [Some(it.object), it.old_component]).flatten())
    };
    let old = members.chunk_by(|a, b| a.old_component == b.old_component);
    let largest =
        old.filter(|old| old[0].old_component.is_some()).max_by_key(|old| old.len()).unwrap_or_default();
    let is_had = |it: &&Object| largest.first().is_some_and(|first| first.old_component == it.old_component);
    let without = |all: &[Id], some: &[Id]| {
        Vec::from_iter(all.iter().copied().filter(|term| some.binary_search(term).is_err()))
    };

    let (all_objects, staying) = (sorted(&mut objects.iter().map(|it| it.object)), members_of(largest));
    let had = sorted(&mut objects.iter().filter(is_had).map(|it| it.object));
    let (joining, gained) = (without(&members_of(members), &staying), without(&all_objects, &had));
    [(joining, all_objects), (staying, gained)]
}
