//! Candidates that give a subject a whole set of objects.
//!
//! Joins often give many subjects the same objects: all superclasses of a class, or all that a pointer points to. One
//! [row](crate::operators::rows) then stands for all of a subject's triples. It is shipped, sorted and folded with its duplicates as one
//! item, and only the subject's owner expands it, by taking the union of the subject's sets.

use std::sync::LazyLock;

use tessera_store::{Entry, Flags, Id, Tuples};

use crate::{
    algorithms::{UNCONSOLIDATED_ENTRIES_MAX, Union},
    dataflow::{Address, Channel, Exchange, Item, Payload},
    operators::rows::{self, RowOutbox, Rows},
    plan::{Merge, RowLayout},
};

/// Rows whose triples have these flags.
pub(super) type Products = Rows<Flags>;

pub(crate) const PRODUCTS: Channel<Products> = Channel::new("candidate products");

/// A predicate, a subject and a set, which fill one cell.
static LAYOUT: LazyLock<RowLayout> =
    LazyLock::new(|| RowLayout { registers: vec![0, 1, 2], merge: Merge::Unite, ..RowLayout::default() });

/// They have few predicates, so they pack as well as entries do.
impl Payload for Products {
    fn bytes(&self) -> usize {
        self.memory_bytes()
    }

    /// The triples that they stand for, duplicates included.
    fn items(&self) -> usize {
        self.cells.iter().map(|cell| self.sets[set_of(cell)].members.len()).sum()
    }

    fn encode(&mut self) -> Vec<u8> {
        self.encode_with(Entry::encode)
    }

    fn decode(bytes: &[u8]) -> Self {
        Self::from_encoded(bytes)
    }
}

pub(super) struct ProductOutbox {
    rows: RowOutbox<'static, Flags>,
    /// For each partition, how many triples its rows stand for.
    triples: Vec<usize>,
    /// The limit on what is held here, and on what one message expands to.
    entries_max: usize,
    /// Rows sent, and the members of each copy of a set.
    pub shipped: u64,
    size_sent: usize,
}

impl ProductOutbox {
    pub fn new(exchange: &Exchange) -> Self {
        let (partitions, entries_max) =
            (exchange.execution.owners.len(), exchange.budget.wave_bytes / size_of::<Entry>());
        Self {
            rows: RowOutbox::new(partitions),
            triples: vec![0; partitions],
            entries_max,
            shipped: 0,
            size_sent: 0,
        }
    }

    /// Gives each of `subjects` the sorted `objects`, with the predicate and the flags of `like`.
    pub fn push(&mut self, exchange: &mut Exchange, like: Entry, subjects: &[Id], objects: &[Id]) {
        let (layout, mut reference) = (&*LAYOUT, None);
        for &subject in subjects {
            let set = *reference.get_or_insert_with(|| self.rows.refer_to_members(objects));
            self.rows.push(
                like.flags(),
                layout,
                Address::Partition(subject.partition()),
                &[like.predicate(), subject, set],
            );
            self.triples[subject.partition()] += objects.len();
            if self.triples[subject.partition()].max(2 * self.rows.size()) >= self.entries_max {
                self.flush(exchange);
                reference = None;
            }
        }
    }

    /// How many entries would fill as much memory as all that was pushed, at the sender and at the receiver.
    #[inline]
    pub fn size(&self) -> usize {
        2 * (self.size_sent + self.rows.size())
    }

    #[cold]
    pub fn flush(&mut self, exchange: &mut Exchange) {
        self.size_sent += self.rows.size();
        self.triples.fill(0);
        self.rows.take(|to, rows| {
            self.shipped +=
                (rows.cells.len() + rows.sets.iter().map(|set| set.members.len()).sum::<usize>()) as u64;
            exchange.send(PRODUCTS, to, rows);
        });
    }
}

/// The number of the set that a row refers to.
#[inline]
fn set_of(&cell: &u128) -> usize {
    rows::reference(rows::column(&[cell], 2)).expect("a product has a set")
}

/// Takes out the `messages`, and appends their triples to `parts`.
pub(super) fn expand(messages: &mut Vec<Products>, partitions: usize, parts: &mut Vec<Tuples>) {
    let mut union = Union::new(partitions);
    messages.sort_by_key(|rows| rows.purpose);
    for messages in messages.chunk_by_mut(|a, b| a.purpose == b.purpose) {
        let triples = messages.iter().map(Payload::items).sum::<usize>();
        let tuples = parts.push_mut(Tuples::with_capacity(triples.min(UNCONSOLIDATED_ENTRIES_MAX)));
        let (flags, (cells, sets)) = (messages[0].purpose, rows::combine(&LAYOUT, messages));
        let members = |cell| &sets.all()[set_of(cell)].members[..];
        for group in rows::groups(&LAYOUT, &cells) {
            let objects =
                if let [only] = group { members(only) } else { union.of(group.iter().map(members)) };
            let [predicate, subject] = [0, 1].map(|column| rows::column(group, column));
            let like = Entry::new(predicate, subject, Id::MIN).with(flags);
            tuples.extend(
                like.base(),
                objects.iter().map(move |object| like.word() | object.bits() << Flags::BITS),
            );
        }
    }
    messages.clear();
}
