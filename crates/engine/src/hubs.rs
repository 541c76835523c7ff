//! Notices the terms that have too many triples for one partition.
//!
//! A partition declares a hub by itself, from a sample, and announces it in the exchange that ends the pass. Look-ups
//! by a hub ask all partitions, so it is enough that everyone knows before the next join. A wrong guess either way
//! costs only time.

use tessera_store::{Entry, Id, Order, Span};

use crate::{
    mesh::{Address, Channel, Inbox, Outbox, Votes},
    worker::Worker,
};

/// An object becomes a hub when its entries alone would add a quarter to its owner's share of the delta.
const OBJECT_SHARE_OF_PARTITION: usize = 4;
/// How many times an object must be in a partition's sample for that to be more than chance.
const OBJECT_SAMPLES: usize = 8;
/// What is left of a word beside an object, to tell its subjects apart.
const SUBJECT_BITS: u32 = u64::BITS - Id::BITS;
/// A subject becomes a hub when it has a third of its owner's candidates.
const SUBJECT_SHARE_OF_PARTITION: usize = 3;
const SUBJECT_SAMPLES: usize = 64;

impl Worker<'_> {
    /// Declares the objects that are frequent among one partition's changes.
    pub fn find_hub_objects(&mut self, entries: &[Entry], announcements: &mut Outbox) {
        let (partitions, entries_min) = (self.job.owners.len(), self.job.tuning.hub_entries_min);
        let samples_min = OBJECT_SAMPLES.min(entries_min);
        let threshold = (entries.len() / OBJECT_SHARE_OF_PARTITION).max(entries_min) / partitions;
        let stride = (threshold / samples_min).max(1);
        // Subjects are spread by hash, so only different ones tell anything about the other partitions.
        let pair = |entry: &Entry| {
            entry.value().bits() << SUBJECT_BITS | (u64::from(entry.key().sequence()) % (1 << SUBJECT_BITS))
        };
        let mut sample: Vec<u64> = entries.iter().step_by(stride).map(pair).collect();
        sample.sort_unstable();
        sample.dedup();
        for same in sample.chunk_by(|a, b| a >> SUBJECT_BITS == b >> SUBJECT_BITS) {
            let object = Id::from_bits(same[0] >> SUBJECT_BITS);
            if same.len() >= samples_min.max(threshold / stride) && self.hub_objects.insert(object) {
                announcements.push_to_everyone(&mut self.mesh, Entry::new(Id::MIN, object, Id::MIN));
            }
        }
    }

    /// Declares the subjects that are frequent among one partition's candidates, before it decides on them.
    pub fn find_hub_subjects(&mut self, candidates: &[Entry], announcements: &mut Outbox) {
        let threshold =
            (candidates.len() / SUBJECT_SHARE_OF_PARTITION).max(self.job.tuning.hub_subject_entries_min);
        let stride = threshold.div_ceil(SUBJECT_SAMPLES);
        let mut sample: Vec<Id> = candidates.iter().step_by(stride).map(|entry| entry.key()).collect();
        sample.sort_unstable();
        let layout = &mut self.header.layout;
        for same in sample.chunk_by(|a, b| a == b).filter(|same| same.len() * stride >= threshold) {
            if !layout.is_hub_subject(same[0]) {
                layout.hub_subjects.insert(same[0], layout.hubs.len());
                announcements.push_to_everyone(&mut self.mesh, Entry::new(Id::MIN, same[0], Id::MIN));
            }
        }
    }

    /// Declares the frequent predicates, in an exchange of its own. A rule whose schema is not mirrored looks each
    /// triple's predicate up, and would otherwise send all of a predicate's triples to one worker.
    pub fn find_hub_predicates(&mut self) {
        let mut announcements = Outbox::new(Channel::HubObjects, &self.mesh);
        for owned in &self.partitions {
            let mut reader = owned.stored.reader(Order::BySubject);
            for predicate in reader.predicates(Span::FACTS) {
                if reader.count(Span::predicate(predicate)) >= self.job.tuning.hub_entries_min as u64
                    && self.hub_objects.insert(predicate)
                {
                    announcements.push_to_everyone(&mut self.mesh, Entry::new(Id::MIN, predicate, Id::MIN));
                }
            }
        }
        announcements.flush(&mut self.mesh);
        let (mut inbox, _) = self.mesh.meet(Votes::default());
        self.learn_hubs(&mut inbox);
    }

    /// Enters the hubs of one pass in the layout. They all get the same date (see
    /// [`Layout`](tessera_store::Layout)), whoever declared them.
    pub fn learn_hubs(&mut self, inbox: &mut Inbox) {
        let layout = &mut self.header.layout;
        let date = layout.hubs.len();
        let mut announced =
            |channel| inbox.take_entries(channel, Address::Everyone).into_iter().map(Entry::key);
        layout.hub_subjects.extend(announced(Channel::HubSubjects).map(|subject| (subject, date)));
        for object in announced(Channel::HubObjects) {
            layout.hubs.insert(object, date);
            self.hub_objects.insert(object);
        }
    }
}
