//! Drops the candidates that are known, and files the rest in both orders as a new segment.
//!
//! A triple's subject's owner alone decides whether it is new. The by-object entry then goes to the object's
//! owner, unless the object is a hub. Any partition may declare a hub by itself: look-ups by a hub ask all
//! partitions, so it does not matter where its entries lie, as long as everyone knows before the next join.

use std::{mem, sync::Arc};

use tessera_store::{Entry, Flags, Id, Order, Partition, Run, Segment};

use crate::{
    mesh::{Address, Channel, Delivery, Inbox, Outbox, Votes},
    sets::Records,
    worker::Worker,
};

/// An object becomes a hub when its entries alone would add a quarter to its owner's share of the delta.
const HUB_SHARE_OF_PARTITION: usize = 4;
/// How many times an object at that threshold is expected in the sample.
const HUB_SAMPLES: usize = 16;

/// Beyond this many candidates, duplicates are folded while a partition's parcels are still being opened.
const UNFOLDED_ENTRIES_MAX: usize = 8 << 20;

/// Two terms that are equal.
pub(crate) type Link = (Id, Id);

/// What leaves a partition when its entries change.
struct Consequences {
    objects: Outbox,
    hubs: Outbox,
    mirrored: Outbox,
    links: Vec<Link>,
}

impl Worker<'_> {
    /// Returns the new links that this worker found, and the votes of all.
    pub fn absorb(&mut self, mut inbox: Inbox) -> (Vec<Link>, Votes) {
        let [objects, hubs, mirrored] = [Channel::Objects, Channel::Hubs, Channel::Mirror]
            .map(|channel| Outbox::new(channel, &self.mesh));
        let mut out = Consequences { objects, hubs, mirrored, links: Vec::new() };
        let (mut by_subject, popular) = (Vec::new(), Records::new(&mut inbox));
        for partition in 0..self.partitions.len() {
            let stored = &self.partitions[partition].stored;
            let index = stored.index;
            let mut entries =
                sort(inbox.take(Channel::Candidates, Address::Partition(index)), popular.clone());
            self.figures.work += entries.len() as u64;
            self.figures.new += keep_changes(&mut entries, stored);
            self.find_hubs(&entries, &mut out.hubs);
            self.pass_on(&mut entries, index, &mut out);
            by_subject.push(self.pack(entries));
        }
        [&mut out.objects, &mut out.hubs, &mut out.mirrored]
            .into_iter()
            .for_each(|outbox| outbox.flush(&mut self.mesh));
        let changed = by_subject.iter().map(Run::len).sum();
        let (mut inbox, votes) =
            self.mesh.meet(Votes { changed, links: out.links.len() as u64, deferred: 0 });

        for (partition, by_subject) in by_subject.into_iter().enumerate() {
            let address = Address::Partition(self.partitions[partition].stored.index);
            let by_object = self.pack(inbox.take_entries(Channel::Objects, address));
            let owned = &mut self.partitions[partition];
            let dictionary = mem::take(&mut owned.new_terms);
            let segment = Segment { by_subject, by_object, dictionary, generation: self.header.generation };
            if segment.bytes() > 0 {
                owned.stored.segments.push(Arc::new(segment));
            }
        }
        self.mirror.apply(&inbox.take_entries(Channel::Mirror, Address::Everyone));
        self.hubs.extend(inbox.take_entries(Channel::Hubs, Address::Everyone).iter().map(|hub| hub.key()));
        if self.hubs.len() > self.header.layout.hubs.len() {
            self.header.layout.hubs = self.hubs.iter().copied().collect();
            self.header.layout.hubs.sort_unstable();
        }
        (out.links, votes)
    }

    /// Declares as hubs the objects that are frequent in a sample of one partition's changes.
    fn find_hubs(&mut self, entries: &[Entry], announcements: &mut Outbox) {
        let threshold = entries.len() / (HUB_SHARE_OF_PARTITION * self.job.owners.len());
        let threshold = threshold.max(self.job.tuning.hub_entries_min);
        let stride = threshold.div_ceil(HUB_SAMPLES);
        let mut sample: Vec<Id> = entries.iter().step_by(stride).map(|entry| entry.value()).collect();
        sample.sort_unstable();
        for same in sample.chunk_by(|a, b| a == b).filter(|same| same.len() * stride >= threshold) {
            if self.hubs.insert(same[0]) {
                announcements.push_to_everyone(&mut self.mesh, Entry::new(Id::MIN, same[0], Id::MIN));
            }
        }
    }

    fn pass_on(&mut self, entries: &mut [Entry], partition: usize, out: &mut Consequences) {
        let same_as = self.program.same_as();
        for entries in entries.chunk_by_mut(|a, b| a.predicate() == b.predicate()) {
            let predicate = entries[0].predicate();
            let mirrored = self.mirror.watches(predicate);
            for entry in entries {
                // An amendment must follow the entry that it amends, even if the object is a hub by now.
                if !entry.flags().has(Flags::AMENDS) && self.hubs.contains(&entry.value()) {
                    *entry = entry.with(Flags::KEPT);
                }
                let home = if entry.flags().has(Flags::KEPT) { partition } else { entry.value().partition() };
                out.objects.push_to(&mut self.mesh, home, entry.flipped());
                if mirrored && self.mirror.covers(*entry) {
                    out.mirrored.push_to_everyone(&mut self.mesh, *entry);
                }
                if Some(predicate) == same_as
                    && entry.is_live()
                    && entry.value().is_resource()
                    && entry.key() != entry.value()
                {
                    out.links.push((entry.key(), entry.value()));
                }
            }
        }
    }

    fn pack(&mut self, entries: Vec<Entry>) -> Run {
        self.figures.work += entries.len() as u64;
        let mut run: Run = entries.into_iter().collect();
        self.fit(run.memory_bytes(), |scratch| run.spill(scratch));
        run
    }
}

/// Returns one entry for each triple of `parcels`, in order.
fn sort(parcels: Vec<Delivery>, mut records: Records) -> Vec<Entry> {
    let (mut entries, mut folded) = (Vec::new(), 0);
    for parcel in parcels {
        records.open(parcel, &mut entries);
        if entries.len() + records.triples > UNFOLDED_ENTRIES_MAX.max(2 * folded) {
            records.fold_into(&mut entries);
            folded = entries.len();
        }
    }
    records.fold_into(&mut entries);
    entries
}

/// Turns sorted candidates into the entries that they add to `stored`. Returns how many are new triples.
///
/// Deriving a known triple again changes nothing. A candidate amends it only by being asserted or retired,
/// or by carrying [`Flags::AMENDS`] itself, which insists on its other flags.
fn keep_changes(candidates: &mut Vec<Entry>, stored: &Partition) -> u64 {
    let (mut reader, mut new) = (stored.reader(Order::BySubject), 0);
    candidates.retain_mut(|candidate| {
        let flags = candidate.flags().without(Flags::AMENDS);
        let Some(known) = reader.get(*candidate) else {
            *candidate = candidate.bare().with(flags);
            new += u64::from(candidate.is_live() && candidate.predicate() != Id::ALIAS_OF);
            return true;
        };
        let insists = candidate.flags().without(Flags::DIRECT) != Flags::NONE;
        if !insists || known.flags().has(flags) {
            return false;
        }
        assert!(known.is_live() || flags.has(Flags::RETIRED), "a retired triple never comes back");
        let amends = if known.is_live() { Flags::AMENDS } else { Flags::NONE };
        *candidate = known.bare().with(known.flags().without(Flags::AMENDS) | flags | amends);
        true
    });
    new
}
