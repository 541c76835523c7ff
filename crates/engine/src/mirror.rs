//! The few triples that every worker holds, so that the many can be joined where they lie.
//!
//! These are the schema, which tells rules about predicates, and what rules ask about hubs, such as the
//! superclasses of a giant class. Changes within the scope arrive with each round. When the scope itself
//! changes, everything is fetched again.

use std::collections::{BTreeMap, BTreeSet};

use hashbrown::HashSet;
use tessera_store::{Entry, Id, Order, Reader, Run, Span};

use crate::{
    mesh::{Address, Channel, Outbox, Votes},
    worker::Worker,
};

/// Which triples are mirrored.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Scope {
    /// Predicates, each with the objects that matter, where `None` stands for any.
    pub schema: BTreeMap<Id, BTreeSet<Option<Id>>>,
    /// Predicates that matter when the subject is a hub.
    pub of_hubs: BTreeSet<Id>,
}

#[derive(Debug, Default)]
pub(crate) struct Mirror {
    scope: Scope,
    hubs: HashSet<Id>,
    /// Live triples by subject, without flags.
    triples: BTreeSet<Entry>,
    /// The same, to be read like a partition. `None` while it is out of date.
    packed: Option<Run>,
    /// Rises with each change.
    pub revision: u64,
}

impl Mirror {
    /// Whether any triple with `predicate` can be in scope.
    pub fn watches(&self, predicate: Id) -> bool {
        self.scope.schema.contains_key(&predicate) || self.scope.of_hubs.contains(&predicate)
    }

    pub fn covers(&self, entry: Entry) -> bool {
        let wanted =
            |objects: &BTreeSet<_>| objects.contains(&None) || objects.contains(&Some(entry.value()));
        self.holds(entry.predicate(), entry.key())
            || self.scope.schema.get(&entry.predicate()).is_some_and(wanted)
    }

    /// Whether all the triples with this predicate and subject are here.
    #[inline]
    pub fn holds(&self, predicate: Id, subject: Id) -> bool {
        self.hubs.contains(&subject) && self.scope.of_hubs.contains(&predicate)
    }

    pub fn apply(&mut self, changes: &[Entry]) {
        for change in changes {
            if if change.is_live() {
                self.triples.insert(change.bare())
            } else {
                self.triples.remove(&change.bare())
            } {
                self.packed = None;
                self.revision += 1;
            }
        }
    }

    pub fn with_predicate(&self, predicate: Id) -> impl Iterator<Item = Entry> {
        let Span { start, end } = Span::predicate(predicate);
        self.triples.range(start..end).copied()
    }

    pub fn reader(&self) -> Reader<'_> {
        Reader::new([self.packed.as_ref().expect("the mirror is refreshed before each join")])
    }
}

impl Worker<'_> {
    /// Makes the mirror hold what the program needs. All workers come to the same view of that.
    pub fn refresh_mirror(&mut self) {
        let scope = self.program.mirror_scope();
        if scope != self.mirror.scope || self.hubs.len() != self.mirror.hubs.len() {
            let revision = self.mirror.revision + 1;
            self.mirror = Mirror { scope, hubs: self.hubs.clone(), revision, ..Mirror::default() };
            self.send_mirrored();
            let (mut inbox, _) = self.mesh.meet(Votes::default());
            let triples = inbox.take_entries(Channel::Mirror, Address::Everyone);
            self.figures.work += triples.len() as u64;
            self.mirror.apply(&triples);
        }
        self.mirror.packed.get_or_insert_with(|| self.mirror.triples.iter().copied().collect());
    }

    fn send_mirrored(&mut self) {
        let mut outbox = Outbox::new(Channel::Mirror, &self.mesh);
        for owned in &self.partitions {
            let mut send = |order, span| {
                owned.stored.reader(order).for_each(span, |entry| {
                    if entry.is_live() {
                        let [subject, predicate, object] = entry.triple(order);
                        outbox.push_to_everyone(&mut self.mesh, Entry::new(predicate, subject, object));
                    }
                });
            };
            for (&predicate, objects) in &self.mirror.scope.schema {
                for object in objects {
                    match *object {
                        Some(object) => send(Order::ByObject, Span::key(predicate, object)),
                        None => send(Order::BySubject, Span::predicate(predicate)),
                    }
                }
            }
            for &hub in self.header.layout.hubs.iter().filter(|hub| hub.partition() == owned.stored.index) {
                self.mirror
                    .scope
                    .of_hubs
                    .iter()
                    .for_each(|&predicate| send(Order::BySubject, Span::key(predicate, hub)));
            }
        }
        outbox.flush(&mut self.mesh);
    }
}
