//! The few triples that every worker holds, so that the many can be joined where they lie.
//!
//! These are the schema, which tells rules about predicates, and what rules ask about hubs, such as the
//! superclasses of a giant class. Changes within the scope arrive with each round, and a new hub's triples are
//! fetched before the next join. When the scope itself changes, everything is fetched again.
//!
//! The schema has to be here, but the hubs' triples only save messages. So each worker has an allowance for those
//! that it sends. Where that does not suffice it *withdraws* the predicate and subject, and rows go to them instead.

use std::collections::{BTreeMap, BTreeSet};

use hashbrown::HashSet;
use tessera_store::{Entry, Id, Order, Reader, Run, Span};

use crate::{
    mesh::{Address, Channel, Inbox, Mesh, Outbox, Votes},
    worker::Worker,
};

/// The object of an entry that withdraws its predicate and subject.
const WITHDRAWN: Id = Id::MAX;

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
    /// Hubs of either sort.
    hubs: HashSet<Id>,
    /// Predicates and hubs whose triples are not all here, nor up to date.
    withdrawn: HashSet<(Id, Id)>,
    /// How many more of the hubs' triples this worker may send.
    allowance: usize,
    /// Live triples by subject, without flags.
    triples: BTreeSet<Entry>,
    /// The same, to be read like a partition. `None` while it is out of date.
    packed: Option<Run>,
    /// Rises with each change.
    pub revision: u64,
}

impl Mirror {
    /// Whether all the triples with this predicate and subject are here.
    #[inline]
    pub fn holds(&self, predicate: Id, subject: Id) -> bool {
        self.hubs.contains(&subject)
            && self.scope.of_hubs.contains(&predicate)
            && !self.withdrawn.contains(&(predicate, subject))
    }

    /// Sends those of one predicate's sorted `changes` that are in scope.
    pub fn send_changes(&mut self, changes: &[Entry], outbox: &mut Outbox, mesh: &mut Mesh) {
        let predicate = changes[0].predicate();
        if let Some(objects) = self.scope.schema.get(&predicate) {
            let wanted = |entry: &&Entry| objects.contains(&None) || objects.contains(&Some(entry.value()));
            changes.iter().filter(wanted).for_each(|&entry| outbox.push_to_everyone(mesh, entry));
        }
        if self.scope.of_hubs.contains(&predicate) {
            for changes in changes.chunk_by(|a, b| a.key() == b.key()) {
                let subject = changes[0].key();
                if self.holds(predicate, subject)
                    && self.afford(predicate, subject, changes.len(), outbox, mesh)
                {
                    changes.iter().for_each(|&entry| outbox.push_to_everyone(mesh, entry));
                }
            }
        }
    }

    /// Whether `count` triples of a hub may be sent. If not, they are withdrawn.
    fn afford(&mut self, predicate: Id, hub: Id, count: usize, outbox: &mut Outbox, mesh: &mut Mesh) -> bool {
        // The large must leave something for the small, which are the ones worth having.
        let affordable = count <= self.allowance / 2;
        if affordable {
            self.allowance -= count;
        } else {
            outbox.push_to_everyone(mesh, Entry::new(predicate, hub, WITHDRAWN));
        }
        affordable
    }

    fn apply(&mut self, change: Entry) {
        let changed = match change.value() {
            WITHDRAWN => self.withdrawn.insert((change.predicate(), change.key())),
            _ if change.is_live() => self.triples.insert(change.bare()),
            _ => self.triples.remove(&change.bare()),
        };
        if changed {
            self.packed = None;
            self.revision += 1;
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
    /// Takes in what an exchange brought.
    pub fn update_mirror(&mut self, inbox: &mut Inbox) {
        let changes = inbox.take_entries(Channel::Mirror, Address::Everyone);
        self.figures.work += changes.len() as u64;
        changes.into_iter().for_each(|change| self.mirror.apply(change));
    }

    /// Makes the mirror hold what the program needs. All workers come to the same view of that.
    pub fn refresh_mirror(&mut self) {
        let (scope, mut outbox) = (self.program.mirror_scope(), Outbox::new(Channel::Mirror, &self.mesh));
        let other_scope = scope != self.mirror.scope;
        if other_scope {
            let senders = self.job.owning_workers();
            let (allowance, revision) =
                (self.job.budget().mirrored_entries / senders, self.mirror.revision + 1);
            self.mirror = Mirror { scope, allowance, revision, ..Mirror::default() };
            self.send_schema(&mut outbox);
        }
        let layout = &self.header.layout;
        let hubs = layout.hubs.keys().chain(layout.hub_subjects.keys()).copied();
        let new_hubs: Vec<Id> = hubs.filter(|&hub| self.mirror.hubs.insert(hub)).collect();
        if other_scope || !new_hubs.is_empty() {
            self.send_hubs(&new_hubs, &mut outbox);
            outbox.flush(&mut self.mesh);
            let (mut inbox, _) = self.mesh.meet(Votes::default());
            self.update_mirror(&mut inbox);
        }
        self.mirror.packed.get_or_insert_with(|| self.mirror.triples.iter().copied().collect());
    }

    fn send_schema(&mut self, outbox: &mut Outbox) {
        for owned in &self.partitions {
            for (&predicate, objects) in &self.mirror.scope.schema {
                for object in objects {
                    let (order, span) = match *object {
                        Some(object) => (Order::ByObject, Span::key(predicate, object)),
                        None => (Order::BySubject, Span::predicate(predicate)),
                    };
                    send_live(owned.stored.reader(order), order, span, outbox, &mut self.mesh);
                }
            }
        }
    }

    fn send_hubs(&mut self, hubs: &[Id], outbox: &mut Outbox) {
        let predicates = self.mirror.scope.of_hubs.clone();
        for stored in self.partitions.iter().map(|owned| &owned.stored) {
            let may_be_here =
                |hub: &&Id| hub.partition() == stored.index || self.header.layout.is_hub_subject(**hub);
            for &hub in hubs.iter().filter(may_be_here) {
                for &predicate in &predicates {
                    let (mut reader, span) = (stored.reader(Order::BySubject), Span::key(predicate, hub));
                    if self.mirror.afford(predicate, hub, reader.count(span) as usize, outbox, &mut self.mesh)
                    {
                        send_live(reader, Order::BySubject, span, outbox, &mut self.mesh);
                    }
                }
            }
        }
    }
}

fn send_live(mut reader: Reader, order: Order, span: Span, outbox: &mut Outbox, mesh: &mut Mesh) {
    reader.for_each(span, |entry| {
        if entry.is_live() {
            let [subject, predicate, object] = entry.triple(order);
            outbox.push_to_everyone(mesh, Entry::new(predicate, subject, object));
        }
    });
}
