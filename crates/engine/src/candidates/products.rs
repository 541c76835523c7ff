//! Candidates in factorised form: "this subject gets every object of that set".
//!
//! Joins often give many subjects the same objects: all superclasses of a class, or all that a pointer points to. One
//! [`Record`] then stands for all of a subject's triples. It is shipped, sorted and folded with its duplicates as one
//! item, and only the subject's owner expands it, by taking the union of the subject's sets.
//!
//! A message brings its sets along, except for the [common](super::common) ones.

use std::mem;

use serde::{Deserialize, Serialize};
use tessera_store::{Entry, Id};

use super::common::CommonSets;
use crate::{
    exchange::{Address, Channel, Delivery, Exchange, Item, Payload, decode, encode},
    sets::{Packer, Set, Sets, hash},
    sort::consolidate,
    union::Union,
};

pub(crate) const PRODUCTS: Channel<Products> = Channel::new("candidate products");

/// A predicate, a subject, a set and flags. It is packed like an entry, whose sorting and encoding it uses.
type Record = Entry;

#[derive(Clone, Copy)]
enum SetName {
    Common(usize),
    /// A position among the sets of the outbox, the message or the owner, whichever has the record.
    Own(usize),
}

impl SetName {
    fn of(record: Record) -> Self {
        let bits = record.value().bits() as usize;
        if bits.is_multiple_of(2) { Self::Common(bits / 2) } else { Self::Own(bits / 2) }
    }

    fn record(self, like: Record, subject: Id) -> Record {
        let bits = match self {
            Self::Common(number) => 2 * number,
            Self::Own(number) => 2 * number + 1,
        };
        Entry::new(like.predicate(), subject, Id::from_bits(bits as u64)).with(like.flags())
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Products {
    records: Vec<Record>,
    sets: Vec<Set>,
}

impl Payload for Products {
    fn bytes(&self) -> usize {
        self.records.bytes() + self.sets.bytes()
    }

    fn encode(&mut self) -> Vec<u8> {
        encode(&(serde_bytes::ByteBuf::from(Entry::encode(&mut self.records)), &self.sets))
    }

    fn decode(bytes: &[u8]) -> Self {
        let (records, sets): (serde_bytes::ByteBuf, _) = decode(bytes);
        Self { records: Entry::decode(&records), sets }
    }
}

/// Records on their way out. It must be flushed before the next barrier.
pub(super) struct ProductOutbox<'a> {
    common: &'a Sets,
    sets: Sets,
    /// The records, and how many triples they stand for.
    by_partition: Vec<(Vec<Record>, usize)>,
    held: usize,
    /// The limit on what is held here, and on what one message expands to.
    entries_max: usize,
    /// Records sent, and the members of each copy of a set.
    pub shipped: u64,
    /// How many entries would fill as much memory as all that was pushed, in which a set counts once.
    pub size: usize,
}

impl<'a> ProductOutbox<'a> {
    pub fn new(exchange: &Exchange, common: &'a CommonSets) -> Self {
        Self {
            common: &common.sets,
            sets: Sets::default(),
            by_partition: vec![Default::default(); exchange.execution.owners.len()],
            held: 0,
            entries_max: exchange.budget.wave_bytes / size_of::<Entry>(),
            shipped: 0,
            size: 0,
        }
    }

    /// Gives each of `subjects` the sorted `objects`, with the predicate and the flags of `like`.
    pub fn push(&mut self, exchange: &mut Exchange, like: Entry, mut subjects: &[Id], objects: &[Id]) {
        self.size += 2 * subjects.len();
        while !subjects.is_empty() {
            let name = self.name(objects);
            while let Some(&subject) = subjects.split_off_first() {
                let (records, triples) = &mut self.by_partition[subject.partition()];
                records.push(name.record(like, subject));
                *triples += objects.len();
                self.held += 1;
                if (*triples).max(self.held + self.sets.member_count) >= self.entries_max {
                    self.flush(exchange);
                    break;
                }
            }
        }
    }

    fn name(&mut self, members: &[Id]) -> SetName {
        let hash = hash(members);
        if let Some(number) = self.common.find(hash, members) {
            return SetName::Common(number);
        }
        SetName::Own(self.sets.find(hash, members).unwrap_or_else(|| {
            self.size += members.len() / 2 + 1;
            self.sets.number(Set { hash, members: members.into() })
        }))
    }

    #[cold]
    pub fn flush(&mut self, exchange: &mut Exchange) {
        if mem::take(&mut self.held) == 0 {
            return;
        }
        let all_sets = mem::take(&mut self.sets);
        let mut packer = Packer::new(&all_sets);
        for (partition, (mut records, _)) in self.by_partition.iter_mut().map(mem::take).enumerate() {
            for record in &mut records {
                if let SetName::Own(number) = SetName::of(*record) {
                    *record = SetName::Own(packer.position(number)).record(*record, record.key());
                }
            }
            let sets = packer.finish_message();
            if !records.is_empty() {
                self.shipped +=
                    (records.len() + sets.iter().map(|set| set.members.len()).sum::<usize>()) as u64;
                exchange.send(PRODUCTS, Address::Partition(partition), Products { records, sets });
            }
        }
    }
}

/// Records that have arrived at a partition. Equal sets get the same number here, whoever sent them.
#[derive(Debug)]
pub(super) struct ProductInbox<'a> {
    worker: usize,
    common: &'a CommonSets,
    sets: Sets,
    /// How often other workers have sent each of `sets`.
    arrivals: Vec<usize>,
    records: Vec<Record>,
    /// How many triples they stand for, duplicates included.
    pub triples: usize,
}

impl<'a> ProductInbox<'a> {
    pub fn new(worker: usize, common: &'a CommonSets) -> Self {
        let (sets, arrivals, records) = Default::default();
        Self { worker, common, sets, arrivals, records, triples: 0 }
    }

    /// Returns the number of records in the message.
    pub fn open(&mut self, delivery: Delivery<Products>) -> usize {
        let is_foreign = delivery.from != self.worker;
        let Products { records, sets } = delivery.open();
        let numbers: Vec<usize> = sets.into_iter().map(|set| self.sets.number(set)).collect();
        self.arrivals.resize(self.sets.all().len(), 0);
        numbers.iter().for_each(|&number| self.arrivals[number] += usize::from(is_foreign));
        for &record in &records {
            let record = match SetName::of(record) {
                SetName::Common(_) => record,
                SetName::Own(position) => SetName::Own(numbers[position]).record(record, record.key()),
            };
            self.triples += self.objects(record).len();
            self.records.push(record);
        }
        records.len()
    }

    #[inline]
    fn objects(&self, record: Record) -> &[Id] {
        match SetName::of(record) {
            SetName::Common(number) => &self.common.sets.all()[number].members,
            SetName::Own(number) => &self.sets.all()[number].members,
        }
    }

    /// Expands the records into `triples`, and leaves those sorted, one entry for each. Returns the sets that
    /// `partition` should announce to everyone.
    pub fn expand_into(&mut self, triples: &mut Vec<Entry>, partition: usize) -> Vec<Set> {
        consolidate(triples);
        if mem::take(&mut self.triples) == 0 {
            return Vec::new();
        }
        consolidate(&mut self.records);
        let (mut is_sorted, mut union) = (triples.is_empty(), Union::new(self.common.partitions));
        for records in self.records.chunk_by(|a, b| (a.predicate(), a.key()) == (b.predicate(), b.key())) {
            let triple = |object| Entry::new(records[0].predicate(), records[0].key(), object);
            if let &[record] = records {
                triples
                    .extend(self.objects(record).iter().map(|&object| triple(object).with(record.flags())));
                continue;
            }
            // Records seldom differ in their flags.
            let mut all_flags = Vec::new();
            for flags in records.iter().map(|record| record.flags()) {
                if !all_flags.contains(&flags) {
                    all_flags.push(flags);
                    let alike = records.iter().filter(|record| record.flags() == flags);
                    let objects = union.of(alike.map(|&record| self.objects(record)));
                    triples.extend(objects.iter().map(|&object| triple(object).with(flags)));
                }
            }
            is_sorted &= all_flags.len() == 1;
        }
        self.records.clear();
        if !is_sorted {
            // The stable sort merges the sorted stretches.
            triples.sort();
            consolidate(triples);
        }
        let (sets, arrivals) = (mem::take(&mut self.sets), mem::take(&mut self.arrivals));
        self.common.announcements(partition, sets.all().iter().zip(arrivals))
    }
}
