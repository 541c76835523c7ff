//! Candidates in factorised form: "this subject gets every object of that set".
//!
//! Joins often give many subjects the same objects: all superclasses of a class, or all the classes that one
//! edge hands on. One *record* then stands for all of a subject's triples. It is shipped, sorted and folded with
//! its duplicates as one entry, and only its owner expands it.
//!
//! A parcel of records brings the *definitions* of its sets along, except for the popular ones, which go to every
//! worker once. So an owner never holds more in definitions than it gets in triples, and nothing outlives the round.

use std::mem;

use hashbrown::HashMap;
use tessera_store::{Entry, Id};

use super::sets::Sets;
use crate::{
    Job,
    mesh::{Address, Body, Channel, Delivery, Inbox, Mesh},
    sort::consolidate,
};

/// A set's name is its sender's number, followed by this many bits that count the sender's sets in the round.
const COUNT_BITS: u32 = 28;
/// The tag of a parcel of candidates that holds records.
const RECORDS: u64 = 1;
/// The predicate of `name MEMBER object`, which defines a set. No rule derives it.
const MEMBER: Id = Id::ALIAS_OF;

/// Records on their way out. It must be flushed before the workers meet.
pub(crate) struct RecordOutbox {
    sets: Sets,
    /// How many records each set has.
    uses: Vec<usize>,
    /// The name of the first of `sets`.
    first_name: u64,
    /// The records, and how many triples they stand for.
    by_partition: Vec<(Vec<Entry>, usize)>,
    held: usize,
    /// The limit on what is held here, and on what one parcel expands to.
    entries_max: usize,
    workers: usize,
    /// Records sent, and the members of each copy of a definition.
    pub shipped: u64,
}

impl RecordOutbox {
    pub fn new(job: &Job, mesh: &Mesh) -> Self {
        assert!(mesh.index() < 1 << (Id::BITS - COUNT_BITS), "too many workers");
        Self {
            sets: Sets::default(),
            uses: Vec::new(),
            first_name: (mesh.index() as u64) << COUNT_BITS,
            by_partition: vec![Default::default(); job.owners.len()],
            held: 0,
            entries_max: job.budget().wave_bytes / size_of::<Entry>(),
            workers: job.owning_workers(),
            shipped: 0,
        }
    }

    /// Gives each of `subjects` the sorted `objects`, with the predicate and the flags of `like`.
    pub fn push(&mut self, mesh: &mut Mesh, like: Entry, mut subjects: &[Id], objects: &[Id]) {
        while !subjects.is_empty() {
            let number = self.sets.number(objects);
            self.uses.resize(self.sets.count(), 0);
            let name = Id::from_bits(self.first_name + number as u64);
            while let Some(&subject) = subjects.split_off_first() {
                let (records, triples) = &mut self.by_partition[subject.partition()];
                records.push(Entry::new(like.predicate(), subject, name).with(like.flags()));
                *triples += objects.len();
                self.uses[number] += 1;
                self.held += 1;
                if (*triples).max(self.held + self.sets.member_count()) >= self.entries_max {
                    self.flush(mesh);
                    break;
                }
            }
        }
    }

    #[cold]
    pub fn flush(&mut self, mesh: &mut Mesh) {
        let (sets, uses, first_name) =
            (mem::take(&mut self.sets), mem::take(&mut self.uses), self.first_name);
        self.first_name += uses.len() as u64;
        assert_eq!(self.first_name >> COUNT_BITS, mesh.index() as u64, "too many sets in one round");
        self.held = 0;

        let define = |number: usize| {
            let name = Id::from_bits(first_name + number as u64);
            sets.get(number).iter().map(move |&object| Entry::new(MEMBER, name, object))
        };
        let partitions = self.by_partition.len();
        let is_popular = |number: &usize| uses[*number] >= partitions;
        let popular: Vec<Entry> = (0..uses.len()).filter(is_popular).flat_map(define).collect();
        if !popular.is_empty() {
            self.shipped += (self.workers * popular.len()) as u64;
            mesh.send(Channel::Sets, Address::Everyone, 0, Body::Entries(popular));
        }
        for (partition, (mut entries, _)) in self.by_partition.iter_mut().map(mem::take).enumerate() {
            let numbers = entries.iter().map(|record| (record.value().bits() - first_name) as usize);
            let mut numbers: Vec<usize> = numbers.filter(|number| !is_popular(number)).collect();
            numbers.sort_unstable();
            numbers.dedup();
            entries.extend(numbers.into_iter().flat_map(define));
            if !entries.is_empty() {
                self.shipped += entries.len() as u64;
                mesh.send(
                    Channel::Candidates,
                    Address::Partition(partition),
                    RECORDS,
                    Body::Entries(entries),
                );
            }
        }
    }
}

/// Records that have arrived. Equal sets get the same number here, whoever named them.
#[derive(Clone, Debug, Default)]
pub(crate) struct Records {
    sets: Sets,
    /// By name.
    numbers: HashMap<Id, usize>,
    /// With their set's number as the value.
    records: Vec<Entry>,
    /// How many triples they stand for, duplicates included.
    pub triples: usize,
}

impl Records {
    /// None so far, but with the definitions that every worker was sent.
    pub fn new(inbox: &mut Inbox) -> Self {
        let mut records = Self::default();
        records.define(&inbox.take_entries(Channel::Sets, Address::Everyone));
        records
    }

    /// Opens a parcel of candidates. Keeps it if it holds records, and otherwise appends it to `triples`.
    /// Returns its number of entries.
    pub fn open(&mut self, parcel: Delivery, triples: &mut Vec<Entry>) -> usize {
        if parcel.tag != RECORDS {
            let before = triples.len();
            parcel.open().append_entries_to(triples);
            return triples.len() - before;
        }
        let mut entries = Vec::new();
        parcel.open().append_entries_to(&mut entries);
        let (records, definitions) =
            entries.split_at(entries.partition_point(|entry| entry.predicate() != MEMBER));
        self.define(definitions);
        for record in records {
            let number = self.numbers[&record.value()];
            self.triples += self.sets.get(number).len();
            let number = Id::from_bits(number as u64);
            self.records.push(Entry::new(record.predicate(), record.key(), number).with(record.flags()));
        }
        entries.len()
    }

    fn define(&mut self, definitions: &[Entry]) {
        let mut members = Vec::new();
        for definition in definitions.chunk_by(|a, b| a.key() == b.key()) {
            members.clear();
            members.extend(definition.iter().map(|entry| entry.value()));
            self.numbers.insert(definition[0].key(), self.sets.number(&members));
        }
    }

    /// Expands the records into `triples`, and leaves those sorted, one entry for each.
    pub fn fold_into(&mut self, triples: &mut Vec<Entry>) {
        consolidate(triples);
        if mem::take(&mut self.triples) == 0 {
            return;
        }
        consolidate(&mut self.records);
        let mut union = Vec::new();
        for records in self.records.chunk_by(|a, b| (a.predicate(), a.key()) == (b.predicate(), b.key())) {
            for record in records {
                let triple =
                    |&object| Entry::new(record.predicate(), record.key(), object).with(record.flags());
                union.extend(self.sets.get(record.value().bits() as usize).iter().map(triple));
            }
            if records.len() > 1 {
                consolidate(&mut union);
            }
            triples.append(&mut union);
        }
        self.records.clear();
        // The stable sort merges the two sorted stretches in one pass.
        triples.sort();
        consolidate(triples);
    }
}
