//! Retires each triple that mentions a replaced term, and proposes it again in the new terms.
//!
//! The holders of by-object entries replace the objects. Unless they know all the replacements, they tell the
//! holders of the by-subject entries, who then replace subjects and predicates.

use std::collections::BTreeMap;

use tessera_store::{Entry, Flags, Id, Order, Partition, Span};

use super::{Replacements, mentioning};
use crate::{
    candidates::Candidates,
    leapfrog::for_each_key,
    mesh::{Address, Channel, Inbox, Mesh, Outbox, Votes},
    worker::Worker,
};

impl Worker<'_> {
    /// Returns the candidates that do so. If `replacements` are all there are, they are so on every worker.
    pub(super) fn rewrite(&mut self, replacements: &Replacements, are_all: bool) -> Inbox {
        let mut replaced = vec![Vec::new(); self.job.owners.len()];
        replacements.keys().for_each(|term| replaced[term.partition()].push(*term));
        let layout = &self.header.layout;
        // The replaced terms that may be keys in a partition: its own, and the hubs.
        let keys = |partition: usize, hubs: &BTreeMap<Id, usize>| {
            let mut keys = replaced[partition].clone();
            keys.extend(hubs.keys().filter(|&hub| replacements.contains_key(hub)));
            keys.sort_unstable();
            keys.dedup();
            keys
        };

        let [mut retired, mut moved] =
            [Channel::Retired, Channel::Moved].map(|channel| Outbox::new(channel, &self.mesh));
        let mut rewriter = Rewriter {
            replacements,
            work: 0,
            candidates: Candidates::new(self.job, layout, &self.mesh),
            mesh: &mut self.mesh,
            rewritten: &mut self.figures.rewritten,
        };
        for stored in self.partitions.iter().map(|owned| &owned.stored) {
            for_each_live(stored, Order::ByObject, &keys(stored.index, &layout.hubs), |entry| {
                let (predicate, subject, object) = (entry.predicate(), entry.value(), entry.key());
                let old = Entry::new(predicate, subject, object);
                let new = Entry::new(predicate, subject, replacements[&object]).with(directness(entry));
                if are_all {
                    rewriter.retire(old);
                    return rewriter.propose(new);
                }
                let holder = if entry.flags().has(Flags::KEPT) { stored.index } else { subject.partition() };
                retired.push_to(rewriter.mesh, holder, old);
                moved.push_to(rewriter.mesh, holder, new);
            });
        }
        retired.flush(rewriter.mesh);
        moved.flush(rewriter.mesh);
        let mut inbox = if are_all { Inbox::default() } else { rewriter.mesh.meet(Votes::default()).0 };

        for stored in self.partitions.iter().map(|owned| &owned.stored) {
            rewriter.rewrite_partition(stored, &keys(stored.index, &layout.hub_subjects), &mut inbox);
        }
        self.figures.work += rewriter.work;
        rewriter.candidates.flush(rewriter.mesh);
        rewriter.mesh.meet(Votes::default()).0
    }
}

struct Rewriter<'a, 'm> {
    replacements: &'a Replacements,
    work: u64,
    candidates: Candidates,
    mesh: &'a mut Mesh<'m>,
    rewritten: &'a mut u64,
}

impl Rewriter<'_, '_> {
    fn rewrite_partition(&mut self, stored: &Partition, subjects: &[Id], inbox: &mut Inbox) {
        let address = Address::Partition(stored.index);
        let by_object = inbox.take_entries(Channel::Retired, address);
        by_object.iter().for_each(|&triple| self.retire(triple));
        inbox.take_entries(Channel::Moved, address).into_iter().for_each(|entry| self.propose(entry));

        let replacements = self.replacements;
        let mut replace = |entry: Entry| {
            if !replacements.contains_key(&entry.value()) && by_object.binary_search(&entry.bare()).is_err() {
                self.retire(entry);
                self.propose(entry);
            }
        };
        for_each_live(stored, Order::BySubject, subjects, &mut replace);
        let mut reader = stored.reader(Order::BySubject);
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
            self.candidates.push(self.mesh, Entry::new(Id::ALIAS_OF, *subject, replacements[subject]));
        }
    }

    fn retire(&mut self, entry: Entry) {
        *self.rewritten += u64::from(entry.predicate().is_resource());
        self.work += 1;
        self.candidates.push(self.mesh, entry.bare().with(Flags::RETIRED));
    }

    /// Proposes a triple whose object is a representative, with its subject and predicate replaced.
    fn propose(&mut self, entry: Entry) {
        self.work += 1;
        let predicate = replace_predicate(entry.predicate(), self.replacements);
        let subject = self.replacements.get(&entry.key()).copied().unwrap_or(entry.key());
        // Under another predicate, the chain that the triple came from may not apply.
        let flags = if predicate == entry.predicate() { directness(entry) } else { Flags::DIRECT };
        // It insists, since it may meet a triple that was carried along a chain from this very one.
        self.candidates
            .push(self.mesh, Entry::new(predicate, subject, entry.value()).with(flags | Flags::AMENDS));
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

fn for_each_live(stored: &Partition, order: Order, keys: &[Id], mut take: impl FnMut(Entry)) {
    let mut entries = Vec::new();
    for_each_key(&mut stored.reader(order), mentioning(order), keys, |reader, _, mut span| {
        while reader.read(&mut span, &mut entries) {
            entries.iter().copied().filter(|entry| entry.is_live()).for_each(&mut take);
        }
    });
}
