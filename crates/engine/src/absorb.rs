//! Drops the candidates that are known, and files the rest in both orders as a new segment.
//!
//! One partition alone decides whether a triple is new: its subject's owner or, for a hub subject, its object's (see
//! [`Layout`](tessera_store::Layout)). It files both entries if one end is a hub, and else sends one to the other end.
//!
//! This usually takes one *pass*, which ends in an exchange. It takes more, each with its own segment, if the
//! candidates are too many to be sorted at once, were withheld, or must be passed on because a subject has just
//! become a hub.

use std::{mem, sync::Arc};

use tessera_store::{Entry, Flags, Id, Partition, Run, Segment};

use crate::{
    candidates::Records,
    equality::{self, Link, Links},
    mesh::{Address, Channel, Delivery, Inbox, Outbox, Votes},
    sort::UNFOLDED_ENTRIES_MAX,
    worker::Worker,
};

/// What leaves a partition in a pass.
struct Consequences {
    objects: Outbox,
    subjects: Outbox,
    candidates: Outbox,
    hub_objects: Outbox,
    hub_subjects: Outbox,
    mirrored: Outbox,
    sets: Outbox,
    links: Vec<Link>,
    links_room: usize,
    votes: Votes,
}

impl Worker<'_> {
    /// Returns the new links, and whether any worker changed anything.
    pub fn absorb(&mut self, mut inbox: Inbox) -> (Links, bool) {
        let mut waiting: Vec<Vec<Delivery>> = self.partitions.iter().map(|_| Vec::new()).collect();
        // What was withheld is released in the second pass, when the first has declared its hub subjects.
        let (mut withheld, mut released) = (inbox.take(Channel::Withheld, Address::Everyone), Vec::new());
        let (mut links, mut changed) = (Links::default(), false);
        loop {
            let mut out = self.consequences(links.room(self.job));
            self.release(released, &mut out);
            released = mem::take(&mut withheld);
            let mut by_subject = Vec::new();
            for (partition, parcels) in waiting.iter_mut().enumerate() {
                let index = self.partitions[partition].stored.index;
                parcels.extend(inbox.take(Channel::Candidates, Address::Partition(index)));
                let candidates = self.sort_some(parcels, index, &mut out.sets);
                by_subject.push(self.decide(candidates, partition, &mut out));
            }
            out.votes.deferred += waiting.iter().chain([&released]).map(Vec::len).sum::<usize>() as u64;
            links.send(&out.links, self.job, &mut self.mesh);

            let votes;
            (inbox, votes) = self.end_pass(out);
            self.file(by_subject, &mut inbox);
            changed |= votes.changed > 0;
            links.learn(&mut inbox, votes);
            if votes.deferred == 0 {
                return (links, changed);
            }
        }
    }

    fn consequences(&self, links_room: usize) -> Consequences {
        let outbox = |channel| Outbox::new(channel, &self.mesh);
        Consequences {
            objects: outbox(Channel::Objects),
            subjects: outbox(Channel::Subjects),
            candidates: outbox(Channel::Candidates),
            hub_objects: outbox(Channel::HubObjects),
            hub_subjects: outbox(Channel::HubSubjects),
            mirrored: outbox(Channel::Mirror),
            sets: outbox(Channel::Sets),
            links: Vec::new(),
            links_room,
            votes: Votes::default(),
        }
    }

    fn end_pass(&mut self, out: Consequences) -> (Inbox, Votes) {
        for mut outbox in [
            out.objects,
            out.subjects,
            out.candidates,
            out.hub_objects,
            out.hub_subjects,
            out.mirrored,
            out.sets,
        ] {
            outbox.flush(&mut self.mesh);
        }
        self.predicates.announce(&mut self.mesh);
        let (mut inbox, votes) = self.mesh.meet(out.votes);
        self.predicates.learn(&mut inbox);
        self.learn_hubs(&mut inbox);
        self.update_mirror(&mut inbox);
        self.common_sets.learn(&mut inbox);
        (inbox, votes)
    }

    /// Sends the candidates that this worker withheld.
    fn release(&mut self, parcels: Vec<Delivery>, out: &mut Consequences) {
        for parcel in parcels {
            let mut candidates = Vec::new();
            parcel.open().append_entries_to(&mut candidates);
            self.figures.work += candidates.len() as u64;
            out.votes.deferred += 1;
            for candidate in candidates {
                out.candidates.push_to(&mut self.mesh, self.header.layout.decider(candidate), candidate);
            }
        }
    }

    /// Opens as many of `parcels` as the budget allows. Returns one entry for each triple, in order.
    fn sort_some(&mut self, parcels: &mut Vec<Delivery>, index: usize, sets: &mut Outbox) -> Vec<Entry> {
        let mut records = Records::new(self.mesh.index(), &self.common_sets);
        let room = self.job.budget().sorted_entries;
        let expected = Delivery::entries(parcels).min(UNFOLDED_ENTRIES_MAX).min(room);
        let (mut entries, mut folded) = (Vec::with_capacity(expected), 0);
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
        for member in records.announcements(index) {
            sets.push_to_everyone(&mut self.mesh, member);
            self.figures.shipped += self.job.owning_workers() as u64;
        }
        self.figures.work += entries.len() as u64;
        entries
    }

    /// Returns the entries that the sorted candidates add to a partition by subject.
    fn decide(&mut self, mut entries: Vec<Entry>, partition: usize, out: &mut Consequences) -> Run {
        let index = self.partitions[partition].stored.index;
        self.find_hub_subjects(&entries, &mut out.hub_subjects);
        let layout = &self.header.layout;
        if layout.hub_subjects.keys().any(|subject| subject.partition() == index) {
            for entry in entries.extract_if(.., |entry| layout.decider(*entry) != index) {
                out.candidates.push_to(&mut self.mesh, layout.decider(entry), entry);
                out.votes.deferred += 1;
            }
        }
        self.figures.new += keep_changes(&mut entries, &self.partitions[partition].stored);
        out.votes.changed += entries.len() as u64;
        self.find_hub_objects(&entries, &mut out.hub_objects);
        for entries in entries.chunk_by(|a, b| a.predicate() == b.predicate()) {
            self.predicates.note_use(entries[0].predicate());
            self.mirror.send_changes(entries, &mut out.mirrored, &mut self.mesh);
        }
        self.pass_on(&mut entries, index, out);
        self.pack(entries)
    }

    /// Sends each entry's twin to its place, and leaves the entries that belong here.
    fn pass_on(&mut self, entries: &mut Vec<Entry>, here: usize, out: &mut Consequences) {
        let same_as = self.program.same_as();
        entries.retain_mut(|entry| {
            let (subject, object) = (entry.key(), entry.value());
            // An amendment must follow the entry that it amends, even if one end is a hub by now.
            if !entry.flags().has(Flags::AMENDS)
                && (subject.partition() != here || self.hub_objects.contains(&object))
            {
                *entry = entry.with(Flags::KEPT);
            }
            if Some(entry.predicate()) == same_as
                && let Some(link) = equality::link(*entry)
            {
                equality::keep(link, &mut out.links, out.links_room, &mut out.votes);
            }
            let place = |term: Id| if entry.flags().has(Flags::KEPT) { here } else { term.partition() };
            out.objects.push_to(&mut self.mesh, place(object), entry.flipped());
            if place(subject) != here {
                out.subjects.push(&mut self.mesh, *entry);
            }
            place(subject) == here
        });
    }

    /// Makes segments of a pass's entries.
    fn file(&mut self, by_subject: Vec<Run>, inbox: &mut Inbox) {
        let generation = self.header.generation;
        for (partition, by_subject) in by_subject.into_iter().enumerate() {
            let address = Address::Partition(self.partitions[partition].stored.index);
            let [by_object, amended] = [Channel::Objects, Channel::Subjects]
                .map(|channel| self.pack(inbox.take_entries(channel, address)));
            let owned = &mut self.partitions[partition];
            let segments = [
                Segment {
                    by_subject,
                    by_object,
                    dictionary: mem::take(&mut owned.new_terms),
                    quads: mem::take(&mut owned.new_quads),
                    generation,
                },
                Segment { by_subject: amended, generation, ..Segment::default() },
            ];
            owned
                .stored
                .segments
                .extend(segments.into_iter().filter(|segment| segment.bytes() > 0).map(Arc::new));
        }
    }

    fn pack(&mut self, entries: Vec<Entry>) -> Run {
        self.figures.work += entries.len() as u64;
        let mut run = Run::of_sorted(&entries);
        self.fit(run.memory_bytes(), |scratch| run.spill(scratch));
        run
    }
}

/// Turns sorted candidates into the entries that they add to `stored`. Returns how many are new triples.
///
/// Deriving a known triple again changes nothing. A candidate amends it only by being asserted or retired,
/// or by carrying [`Flags::AMENDS`] itself, which insists on its other flags.
fn keep_changes(candidates: &mut Vec<Entry>, stored: &Partition) -> u64 {
    let (mut find, mut new) = (stored.finder(), 0);
    candidates.retain_mut(|candidate| {
        let flags = candidate.flags().without(Flags::AMENDS);
        let Some(known) = find(*candidate) else {
            *candidate = candidate.bare().with(flags);
            new += u64::from(candidate.is_live() && candidate.predicate().is_resource());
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
