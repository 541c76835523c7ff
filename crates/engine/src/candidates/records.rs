//! Candidates in factorised form: "this subject gets every object of that set".
//!
//! Joins often give many subjects the same objects: all superclasses of a class, or all the classes that one
//! edge hands on. One *record* then stands for all of a subject's triples. It is shipped, sorted and folded with
//! its duplicates as one entry, and only its owner expands it.
//!
//! A parcel of records brings the *definitions* of its sets along, except for the [common](super::common) ones.
//! So an owner never holds more in definitions than it gets in triples.

use std::mem;

use hashbrown::HashMap;
use tessera_store::{Entry, Id};

use super::{
    CommonSets,
    sets::{MEMBER, Sets, definition},
};
use crate::{
    Job,
    mesh::{Address, Body, Channel, Delivery, Mesh},
    sort::consolidate,
};

/// A common set's name is its number. Any other's is its sender, counted from 1, followed by this many bits that
/// count the sender's sets in the round.
const COUNT_BITS: u32 = 28;
/// The tag of a parcel of candidates that holds records.
const RECORDS: u64 = 1;

/// Records on their way out. It must be flushed before the workers meet.
pub(crate) struct RecordOutbox<'a> {
    common: &'a Sets,
    sets: Sets,
    /// For each of `sets`.
    names: Vec<Id>,
    /// The name of the first of `sets`, unless it is common.
    first_name: u64,
    /// The records, and how many triples they stand for.
    by_partition: Vec<(Vec<Entry>, usize)>,
    held: usize,
    /// The limit on what is held here, and on what one parcel expands to.
    entries_max: usize,
    /// Records sent, and the members of each copy of a definition.
    pub shipped: u64,
}

impl<'a> RecordOutbox<'a> {
    pub fn new(job: &Job, mesh: &Mesh, common: &'a CommonSets) -> Self {
        let sender = mesh.index() as u64 + 1;
        assert!(sender < 1 << (Id::BITS - COUNT_BITS), "too many workers");
        Self {
            common: &common.sets,
            sets: Sets::default(),
            names: Vec::new(),
            first_name: sender << COUNT_BITS,
            by_partition: vec![Default::default(); job.owners.len()],
            held: 0,
            entries_max: job.budget().wave_bytes / size_of::<Entry>(),
            shipped: 0,
        }
    }

    /// Gives each of `subjects` the sorted `objects`, with the predicate and the flags of `like`.
    pub fn push(&mut self, mesh: &mut Mesh, like: Entry, mut subjects: &[Id], objects: &[Id]) {
        while !subjects.is_empty() {
            let number = self.sets.number(objects);
            if number == self.names.len() {
                let common = self.common.find(objects).map(|number| number as u64);
                self.names.push(Id::from_bits(common.unwrap_or(self.first_name + number as u64)));
            }
            let name = self.names[number];
            while let Some(&subject) = subjects.split_off_first() {
                let (records, triples) = &mut self.by_partition[subject.partition()];
                records.push(Entry::new(like.predicate(), subject, name).with(like.flags()));
                *triples += objects.len();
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
        let (sets, first_name) = (mem::take(&mut self.sets), self.first_name);
        self.first_name += sets.count() as u64;
        assert_eq!(self.first_name >> COUNT_BITS, first_name >> COUNT_BITS, "too many sets in one round");
        self.names.clear();
        self.held = 0;

        let define = |name: Id| definition(name, sets.get((name.bits() - first_name) as usize));
        for (partition, (mut entries, _)) in self.by_partition.iter_mut().map(mem::take).enumerate() {
            let names = entries.iter().map(|record| record.value());
            let mut names: Vec<Id> = names.filter(|&name| !is_common(name)).collect();
            names.sort_unstable();
            names.dedup();
            entries.extend(names.into_iter().flat_map(define));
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

fn is_common(name: Id) -> bool {
    name.bits() >> COUNT_BITS == 0
}

/// Records that have arrived at a partition. Equal sets get the same number here, whoever named them.
#[derive(Debug)]
pub(crate) struct Records<'a> {
    worker: usize,
    common: &'a CommonSets,
    /// The other sets. Their numbers follow those of the common ones.
    sets: Sets,
    /// How often other workers have defined each of `sets`.
    definitions: Vec<usize>,
    /// By name.
    numbers: HashMap<Id, usize>,
    /// With their set's number as the value.
    records: Vec<Entry>,
    /// How many triples they stand for, duplicates included.
    pub triples: usize,
}

impl<'a> Records<'a> {
    pub fn new(worker: usize, common: &'a CommonSets) -> Self {
        let (sets, definitions, numbers, records) = Default::default();
        Self { worker, common, sets, definitions, numbers, records, triples: 0 }
    }

    /// Opens a parcel of candidates. Keeps it if it holds records, and otherwise appends it to `triples`.
    /// Returns its number of entries.
    pub fn open(&mut self, parcel: Delivery, triples: &mut Vec<Entry>) -> usize {
        if parcel.tag != RECORDS {
            let before = triples.len();
            parcel.open().append_entries_to(triples);
            return triples.len() - before;
        }
        let (mut entries, is_foreign) = (Vec::new(), parcel.from != self.worker);
        parcel.open().append_entries_to(&mut entries);
        let (records, definitions) =
            entries.split_at(entries.partition_point(|entry| entry.predicate() != MEMBER));
        self.sets.define(definitions, |name, number| {
            self.numbers.insert(name, self.common.sets.count() + number);
            self.definitions.resize(self.definitions.len().max(number + 1), 0);
            self.definitions[number] += usize::from(is_foreign);
        });
        for record in records {
            let name = record.value();
            let number = if is_common(name) { name.bits() as usize } else { self.numbers[&name] };
            self.triples += self.set(number).len();
            let number = Id::from_bits(number as u64);
            self.records.push(Entry::new(record.predicate(), record.key(), number).with(record.flags()));
        }
        entries.len()
    }

    fn set(&self, number: usize) -> &[Id] {
        let common = &self.common.sets;
        number.checked_sub(common.count()).map_or_else(|| common.get(number), |own| self.sets.get(own))
    }

    /// The definitions that this partition should send to everyone.
    pub fn announcements(&self, partition: usize) -> Vec<Entry> {
        let defined =
            self.definitions.iter().enumerate().map(|(number, &times)| (self.sets.get(number), times));
        self.common.announcements(partition, defined)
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
                union.extend(self.set(record.value().bits() as usize).iter().map(triple));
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
