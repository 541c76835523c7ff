//! The few triples that every worker holds, so that the many can be joined where they lie.
//!
//! These are the schema, which tells rules about predicates, and what rules ask about hubs, such as the
//! superclasses of a giant class, or what a giant subject is part of. Changes within the scope arrive with each
//! round, and a new hub's triples are fetched before the next join. When the scope itself changes, everything is.
//!
//! All of it only saves messages. So each worker has an allowance for the hubs' triples that it sends, and one for the
//! schema. Where that does not suffice it *gives up* the look-up or the topic, and rows go to the triples instead.

use std::collections::{BTreeMap, BTreeSet};

use hashbrown::HashSet;
use tessera_store::{Entry, Id, Layout, Order, Reader, Run, Span};

use crate::{
    mesh::{Address, Channel, Inbox, Mesh, Outbox, Votes},
    worker::Worker,
};

/// A look-up by a hub, as a triple whose other end is no term. Sent as a change, it says that the look-up is given up.
fn look_up(order: Order, predicate: Id, hub: Id) -> Entry {
    by_subject(order, Entry::new(predicate, hub, Id::MAX))
}

fn by_subject(order: Order, entry: Entry) -> Entry {
    if order == Order::BySubject { entry } else { entry.flipped() }
}

/// A part of the schema: a predicate and the object that matters, where `None` stands for any.
pub(crate) type Topic = (Id, Option<Id>);

/// A topic, as a triple whose subject is no term. Sent as a change, it says that the topic is given up. If its
/// object is a hub, that is also a look-up: then neither is given up without the other, which costs only time.
fn whole((predicate, object): Topic) -> Entry {
    Entry::new(predicate, Id::MAX, object.unwrap_or(Id::MAX))
}

/// Which triples are mirrored.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Scope {
    pub schema: BTreeSet<Topic>,
    /// Predicates that matter when the key is a hub, each with the order that has that key.
    pub of_hubs: HashSet<(Order, Id)>,
}

#[derive(Debug, Default)]
pub(crate) struct Mirror {
    scope: Scope,
    /// The keys in each order: all hubs by subject, and some by object too.
    hubs: [HashSet<Id>; 2],
    /// Look-ups and topics whose triples are not all here, nor up to date.
    given_up: HashSet<Entry>,
    /// How many more of the hubs' triples this worker may send.
    allowance: usize,
    /// How many triples it has sent of each topic that it has not given up, and how many it may in all.
    schema_sent: BTreeMap<Topic, usize>,
    schema_allowance: usize,
    /// Live triples by subject, without flags.
    triples: BTreeSet<Entry>,
    /// The same in each order, to be read like a partition. `None` while it is out of date.
    packed: Option<[Run; 2]>,
    /// Rises with each change.
    pub revision: u64,
}

impl Mirror {
    /// Whether all the entries with this predicate and key are here.
    #[inline]
    pub fn holds(&self, order: Order, predicate: Id, key: Id) -> bool {
        self.hubs[order as usize].contains(&key)
            && self.scope.of_hubs.contains(&(order, predicate))
            && !self.given_up.contains(&look_up(order, predicate, key))
    }

    /// Whether some triples of a topic in the scope may be missing.
    pub fn lacks(&self, topic: Topic) -> bool {
        self.given_up.contains(&whole(topic))
    }

    pub fn len(&self) -> usize {
        self.triples.len()
    }

    /// Sends those of one predicate's sorted `changes` that are in scope.
    pub fn send_changes(&mut self, changes: &[Entry], outbox: &mut Outbox, mesh: &mut Mesh) {
        let predicate = changes[0].predicate();
        let topics = self.scope.schema.range((predicate, None)..=(predicate, Some(Id::MAX)));
        for topic @ (_, object) in Vec::from_iter(topics.copied()) {
            let wanted = changes.iter().filter(|entry| object.is_none_or(|object| object == entry.value()));
            if self.afford_topic(topic, wanted.clone().count(), outbox, mesh) {
                wanted.for_each(|&entry| outbox.push_to_everyone(mesh, entry));
            }
        }
        for order in [Order::BySubject, Order::ByObject] {
            if !self.scope.of_hubs.contains(&(order, predicate)) {
                continue;
            }
            let keyed = changes.iter().map(|&entry| by_subject(order, entry));
            let mut held: Vec<Entry> =
                keyed.filter(|entry| self.holds(order, predicate, entry.key())).collect();
            held.sort_unstable();
            for changes in held.chunk_by(|a, b| a.key() == b.key()) {
                if self.afford(look_up(order, predicate, changes[0].key()), changes.len(), outbox, mesh) {
                    changes.iter().for_each(|&entry| outbox.push_to_everyone(mesh, by_subject(order, entry)));
                }
            }
        }
    }

    /// Whether `count` triples may be sent for a look-up. If not, it is given up.
    fn afford(&mut self, look_up: Entry, count: usize, outbox: &mut Outbox, mesh: &mut Mesh) -> bool {
        // The large must leave something for the small, which are the ones worth having.
        let affordable = count <= self.allowance / 2;
        if affordable {
            self.allowance -= count;
        } else {
            outbox.push_to_everyone(mesh, look_up);
        }
        affordable
    }

    /// Whether `count` more triples of a topic are to be sent. If that is too many, the largest topic is given up.
    fn afford_topic(&mut self, topic: Topic, count: usize, outbox: &mut Outbox, mesh: &mut Mesh) -> bool {
        self.schema_sent.entry(topic).and_modify(|sent| *sent += count);
        if self.schema_sent.values().sum::<usize>() > self.schema_allowance {
            let (&largest, _) =
                self.schema_sent.iter().max_by_key(|(_, sent)| **sent).expect("some were sent");
            self.schema_sent.remove(&largest);
            outbox.push_to_everyone(mesh, whole(largest));
        }
        self.schema_sent.contains_key(&topic)
    }

    fn apply(&mut self, change: Entry) {
        let changed = if change.key() == Id::MAX || change.value() == Id::MAX {
            self.given_up.insert(change)
        } else if change.is_live() {
            self.triples.insert(change.bare())
        } else {
            self.triples.remove(&change.bare())
        };
        if changed {
            self.packed = None;
            self.revision += 1;
        }
    }

    /// Drops the triples of the hubs among the `replaced` terms, which all workers are told of. Under a given-up
    /// look-up their retirement would not arrive, and a later hub at their other end would find them.
    pub fn forget(&mut self, replaced: impl Iterator<Item = Id>) {
        let hubs: HashSet<Id> =
            replaced.filter(|term| self.hubs[Order::BySubject as usize].contains(term)).collect();
        if !hubs.is_empty() {
            self.triples.retain(|triple| !hubs.contains(&triple.key()) && !hubs.contains(&triple.value()));
            self.packed = None;
            self.revision += 1;
        }
    }

    pub fn with_predicate(&self, predicate: Id) -> impl Iterator<Item = Entry> {
        let Span { start, end } = Span::predicate(predicate);
        self.triples.range(start..end).copied()
    }

    pub fn reader(&self, order: Order) -> Reader<'_> {
        Reader::new(
            [&self.packed.as_ref().expect("the mirror is refreshed before each join")[order as usize]],
        )
    }

    fn pack(&mut self) {
        self.packed.get_or_insert_with(|| {
            let flipped = self.triples.iter().map(|entry| entry.flipped());
            let by_object: BTreeSet<Entry> =
                flipped.filter(|entry| self.hubs[Order::ByObject as usize].contains(&entry.key())).collect();
            [&self.triples, &by_object].map(|entries| entries.iter().copied().collect())
        });
    }
}

impl Worker<'_> {
    /// Takes in what an exchange brought.
    pub fn update_mirror(&mut self, inbox: &mut Inbox) {
        let changes = inbox.take_entries(Channel::Mirror, Address::Everyone);
        self.figures.work += changes.len() as u64;
        changes.into_iter().for_each(|change| self.mirror.apply(change));
    }

    /// Makes the mirror hold what the program needs. All workers come to the same view of that.
    pub fn refresh_mirror(&mut self) {
        let (mut scope, mut outbox) = (self.program.mirror_scope(), Outbox::new(Channel::Mirror, &self.mesh));
        // Few triples point at a hub object only under a predicate of the schema.
        let asks_schema = self.program.unmirrored().next().is_some();
        let by_object = asks_schema || !self.header.layout.hub_subjects.is_empty();
        scope.of_hubs.retain(|&(order, _)| order == Order::BySubject || by_object);
        let other_scope = scope != self.mirror.scope;
        if other_scope {
            let (senders, budget) = (self.job.owning_workers(), self.job.budget());
            self.mirror = Mirror {
                allowance: budget.mirrored_entries / senders,
                schema_sent: scope.schema.iter().map(|&topic| (topic, 0)).collect(),
                schema_allowance: budget.schema_entries / senders,
                revision: self.mirror.revision + 1,
                scope,
                ..Mirror::default()
            };
            self.send_schema(&mut outbox);
        }
        let Layout { hubs, hub_subjects, .. } = &self.header.layout;
        let by_object = hubs.keys().filter(|_| asks_schema).chain(hub_subjects.keys());
        let hubs = (hubs.keys().chain(hub_subjects.keys()).map(|&hub| (Order::BySubject, hub)))
            .chain(by_object.map(|&hub| (Order::ByObject, hub)));
        let new_hubs: Vec<_> =
            hubs.filter(|&(order, hub)| self.mirror.hubs[order as usize].insert(hub)).collect();
        if other_scope || !new_hubs.is_empty() {
            self.send_hubs(&new_hubs, &mut outbox);
            outbox.flush(&mut self.mesh);
            let (mut inbox, _) = self.mesh.meet(Votes::default());
            self.update_mirror(&mut inbox);
            self.mirror.packed = None;
        }
        self.mirror.pack();
    }

    fn send_schema(&mut self, outbox: &mut Outbox) {
        for topic @ (predicate, object) in self.mirror.scope.schema.clone() {
            let (order, span) = match object {
                Some(object) => (Order::ByObject, Span::key(predicate, object)),
                None => (Order::BySubject, Span::predicate(predicate)),
            };
            let readers = self.partitions.iter().map(|owned| owned.stored.reader(order));
            let count: u64 = readers.clone().map(|mut reader| reader.count(span)).sum();
            if self.mirror.afford_topic(topic, count as usize, outbox, &mut self.mesh) {
                readers.for_each(|reader| send_live(reader, order, span, outbox, &mut self.mesh));
            }
        }
    }

    fn send_hubs(&mut self, hubs: &[(Order, Id)], outbox: &mut Outbox) {
        let asked = self.mirror.scope.of_hubs.clone();
        for &(order, hub) in hubs {
            let is_spread = self.header.layout.is_spread(order, hub);
            for owned in
                self.partitions.iter().filter(|owned| is_spread || owned.stored.index == hub.partition())
            {
                for &(_, predicate) in asked.iter().filter(|asked| asked.0 == order) {
                    let (mut reader, span) = (owned.stored.reader(order), Span::key(predicate, hub));
                    let count = reader.count(span) as usize;
                    if self.mirror.afford(look_up(order, predicate, hub), count, outbox, &mut self.mesh) {
                        send_live(reader, order, span, outbox, &mut self.mesh);
                    }
                }
            }
        }
    }
}

fn send_live(mut reader: Reader, order: Order, span: Span, outbox: &mut Outbox, mesh: &mut Mesh) {
    reader.for_each(span, |entry| {
        if entry.is_live() {
            outbox.push_to_everyone(mesh, by_subject(order, entry.bare()));
        }
    });
}
