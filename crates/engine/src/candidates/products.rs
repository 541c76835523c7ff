//! Candidates in factorised form: "this subject gets every object of that set".
//!
//! Joins often give many subjects the same objects: all superclasses of a class, or all that a pointer points to. One
//! [`Record`] then stands for all of a subject's triples. It is shipped, sorted and folded with its duplicates as one
//! item, and only the subject's owner expands it, by taking the union of the subject's sets.

use std::mem;

use serde::{Deserialize, Serialize};
use tessera_store::{Entry, Id};

use crate::{
    exchange::{Address, Channel, Delivery, Exchange, Item, Payload, decode, encode},
    sets::{Packer, Set, Sets, hash},
    sort::consolidate,
    union::Union,
};

pub(crate) const PRODUCTS: Channel<Products> = Channel::new("candidate products");

/// A predicate, a subject, flags and the number of a set. It is packed as an entry is, to share its sorting and encoding.
type Record = Entry;

/// A record with the predicate and flags of `like`. Sets are numbered anew by the outbox, each message and the owner.
fn record(like: Record, subject: Id, set: usize) -> Record {
    Entry::new(like.predicate(), subject, Id::from_bits(set as u64)).with(like.flags())
}

fn set_of(record: Record) -> usize {
    record.value().bits() as usize
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Products {
    records: Vec<Record>,
    sets: Vec<Set>,
}

impl Payload for Products {
    fn bytes(&self) -> usize {
        self.records.bytes() + self.sets.iter().map(Set::bytes).sum::<usize>()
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
pub(super) struct ProductOutbox {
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

impl ProductOutbox {
    pub fn new(exchange: &Exchange) -> Self {
        Self {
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
            let set = self.number(objects);
            while let Some(&subject) = subjects.split_off_first() {
                let (records, triples) = &mut self.by_partition[subject.partition()];
                records.push(record(like, subject, set));
                *triples += objects.len();
                self.held += 1;
                if (*triples).max(self.held + self.sets.member_count) >= self.entries_max {
                    self.flush(exchange);
                    break;
                }
            }
        }
    }

    fn number(&mut self, members: &[Id]) -> usize {
        let hash = hash(members);
        self.sets.find(hash, members).unwrap_or_else(|| {
            self.size += members.len() / 2 + 1;
            self.sets.number(Set { hash, members: members.into() })
        })
    }

    #[cold]
    pub fn flush(&mut self, exchange: &mut Exchange) {
        if mem::take(&mut self.held) == 0 {
            return;
        }
        let all_sets = mem::take(&mut self.sets);
        let mut packer = Packer::new(&all_sets);
        for (partition, (mut records, _)) in self.by_partition.iter_mut().map(mem::take).enumerate() {
            records.iter_mut().for_each(|it| *it = record(*it, it.key(), packer.position(set_of(*it))));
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
pub(super) struct ProductInbox {
    partitions: usize,
    sets: Sets,
    records: Vec<Record>,
    /// How many triples they stand for, duplicates included.
    pub triples: usize,
}

impl ProductInbox {
    pub fn new(exchange: &Exchange) -> Self {
        let (sets, records) = Default::default();
        Self { partitions: exchange.execution.owners.len(), sets, records, triples: 0 }
    }

    /// Returns the number of records in the message.
    pub fn open(&mut self, delivery: Delivery<Products>) -> usize {
        let Products { records, sets } = delivery.open();
        self.triples += records.iter().map(|&it| sets[set_of(it)].members.len()).sum::<usize>();
        let numbers: Vec<usize> = sets.into_iter().map(|set| self.sets.number(set)).collect();
        self.records.extend(records.iter().map(|&it| record(it, it.key(), numbers[set_of(it)])));
        records.len()
    }

    #[inline]
    fn objects(&self, record: Record) -> &[Id] {
        &self.sets.all()[set_of(record)].members
    }

    /// Expands the records into `triples`, and leaves those sorted, one entry for each.
    pub fn expand_into(&mut self, triples: &mut Vec<Entry>) {
        consolidate(triples);
        if mem::take(&mut self.triples) == 0 {
            return;
        }
        consolidate(&mut self.records);
        let (mut is_sorted, mut union) = (triples.is_empty(), Union::new(self.partitions));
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
        self.sets = Sets::default();
        if !is_sorted {
            // The stable sort merges the sorted stretches.
            triples.sort();
            consolidate(triples);
        }
    }
}
