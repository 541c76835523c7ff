//! Drops the candidates that are known, and files the rest in both orders as a new segment.
//!
//! A triple's subject's owner alone decides whether it is new. The by-object entry then goes to the object's
//! owner, unless the object is a hub. Any partition may declare a hub by itself: look-ups by a hub ask all
//! partitions, so it does not matter where its entries lie, as long as everyone knows before the next join.
//!
//! Candidates that are too many to be sorted at once are absorbed in several passes, each with its own segment.

use std::{mem, sync::Arc};

use tessera_store::{Entry, Flags, Id, Order, Partition, Run, Segment};

use crate::{
    mesh::{Address, Channel, Delivery, Inbox, Outbox, Votes},
    sets::Records,
    worker::{Owned, Worker},
};

/// An object becomes a hub when its entries alone would add a quarter to its owner's share of the delta.
const HUB_SHARE_OF_PARTITION: usize = 4;
/// How many times an object must be in a partition's sample for that to be more than chance.
const HUB_SAMPLES: usize = 8;
/// What is left of a word beside an object, to tell its subjects apart.
const SUBJECT_BITS: u32 = u64::BITS - Id::BITS;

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
        let parcels = |owned: &Owned| inbox.take(Channel::Candidates, Address::Partition(owned.stored.index));
        let mut waiting: Vec<_> = self.partitions.iter().map(parcels).collect();
        let popular = Records::new(&mut inbox);
        let (mut links, mut total) = (Vec::new(), Votes::default());
        loop {
            let (found, votes) = self.absorb_some(&mut waiting, &popular);
            links.extend(found);
            total.changed += votes.changed;
            total.links += votes.links;
            if votes.deferred == 0 {
                return (links, total);
            }
        }
    }

    /// One pass over the parcels that are `waiting` at each partition. Those left over are voted as deferred.
    fn absorb_some(&mut self, waiting: &mut [Vec<Delivery>], popular: &Records) -> (Vec<Link>, Votes) {
        let [objects, hubs, mirrored] = [Channel::Objects, Channel::Hubs, Channel::Mirror]
            .map(|channel| Outbox::new(channel, &self.mesh));
        let mut out = Consequences { objects, hubs, mirrored, links: Vec::new() };
        let mut by_subject = Vec::new();
        for (partition, parcels) in waiting.iter_mut().enumerate() {
            let mut entries = self.sort_some(parcels, popular.clone());
            let stored = &self.partitions[partition].stored;
            let index = stored.index;
            self.figures.new += keep_changes(&mut entries, stored);
            self.find_hubs(&entries, &mut out.hubs);
            self.pass_on(&mut entries, index, &mut out);
            by_subject.push(self.pack(entries));
        }
        [&mut out.objects, &mut out.hubs, &mut out.mirrored]
            .into_iter()
            .for_each(|outbox| outbox.flush(&mut self.mesh));
        let changed = by_subject.iter().map(Run::len).sum();
        let deferred = waiting.iter().map(|parcels| parcels.len() as u64).sum();
        let (mut inbox, votes) =
            self.mesh.meet(Votes { changed, links: out.links.len() as u64, deferred });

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
        let triples = inbox.take_entries(Channel::Mirror, Address::Everyone);
        self.figures.work += triples.len() as u64;
        self.mirror.apply(&triples);
        self.hubs.extend(inbox.take_entries(Channel::Hubs, Address::Everyone).iter().map(|hub| hub.key()));
        if self.hubs.len() > self.header.layout.hubs.len() {
            self.header.layout.hubs = self.hubs.iter().copied().collect();
            self.header.layout.hubs.sort_unstable();
        }
        (out.links, votes)
    }

    /// Opens as many of `parcels` as the budget allows. Returns one entry for each triple, in order.
    fn sort_some(&mut self, parcels: &mut Vec<Delivery>, mut records: Records) -> Vec<Entry> {
        let room = self.job.budget().sorted_entries;
        let (mut entries, mut folded) = (Vec::new(), 0);
        while folded <= room / 2
            && let Some(parcel) = parcels.pop()
        {
            self.figures.work += records.open(parcel, &mut entries) as u64;
            if entries.len() + records.triples > UNFOLDED_ENTRIES_MAX.max(2 * folded).min(room) {
                records.fold_into(&mut entries);
                folded = entries.len();
            }
        }
        records.fold_into(&mut entries);
        self.figures.work += entries.len() as u64;
        entries
    }

    /// Declares as hubs the objects that are frequent in a sample of one partition's changes.
    fn find_hubs(&mut self, entries: &[Entry], announcements: &mut Outbox) {
        let (partitions, entries_min) = (self.job.owners.len(), self.job.tuning.hub_entries_min);
        let samples_min = HUB_SAMPLES.min(entries_min);
        let threshold = (entries.len() / HUB_SHARE_OF_PARTITION).max(entries_min) / partitions;
        let stride = (threshold / samples_min).max(1);
        // Subjects are spread by hash, so only different ones tell anything about the other partitions.
        let pair = |entry: &Entry| {
            entry.value().bits() << SUBJECT_BITS | u64::from(entry.key().sequence()) % (1 << SUBJECT_BITS)
        };
        let mut sample: Vec<u64> = entries.iter().step_by(stride).map(pair).collect();
        sample.sort_unstable();
        sample.dedup();
        for same in sample.chunk_by(|a, b| a >> SUBJECT_BITS == b >> SUBJECT_BITS) {
            let object = Id::from_bits(same[0] >> SUBJECT_BITS);
            if same.len() >= samples_min.max(threshold / stride) && self.hubs.insert(object) {
                announcements.push_to_everyone(&mut self.mesh, Entry::new(Id::MIN, object, Id::MIN));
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
