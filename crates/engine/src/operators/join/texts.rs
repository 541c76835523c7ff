//! Brings rows the texts of the literals that they are compared by.
//!
//! Only a literal's owner has its text. So whoever ships rows to another worker asks the owners to send the texts there too,
//! which takes one more exchange. Texts may be long, so only as many are held as fit. The rest are [`Fetched`] to a file, or left in
//! the worker's own partitions, and rows are matched in slices whose texts fit.

use std::{borrow::Cow, path::Path};

use hashbrown::{HashMap, HashSet};
use serde::{Deserialize, Serialize};
use tessera_expression::OverLimit;
use tessera_rules::{Operand, Slot};
use tessera_store::{Blocks, Id};

use crate::{
    dataflow::{Address, Any, Channel, Exchange, Item, Outbox, Port},
    operators::rows,
    plan::{Comparison, Plan, RowLayout},
    state::Store,
};

const REQUESTS: Channel<Vec<Request>> = Channel::new("requests for texts");
const ANSWERS: Channel<Vec<(Id, Box<[u8]>)>> = Channel::new("texts");

/// What a text takes beside its bytes, in a hash table and once its value is parsed.
const TEXT_BYTES: usize = 160;
/// Texts go to a file in blocks of about this size.
const BLOCK_BYTES: usize = 16 << 10;

pub(crate) type Texts = HashMap<Id, Operand>;

/// The memory that a text of this `length` takes. Its value may be a second copy.
fn weight(length: usize) -> usize {
    TEXT_BYTES + 2 * length
}

/// Texts that a worker can read without an exchange.
#[derive(Default)]
pub(crate) struct Fetched {
    pub held: Texts,
    held_bytes: usize,
    /// Those that did not fit.
    rest: HashMap<Id, Place>,
    rest_bytes: usize,
    file: Blocks,
    /// The block that goes to the file next.
    newest: Vec<u8>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    /// A block of the file, or [`Place::OWN`].
    block: u32,
    start: u32,
    length: u32,
}

impl Place {
    /// For a term of this worker's.
    const OWN: u32 = u32::MAX;
}

impl Fetched {
    pub fn len(&self) -> usize {
        self.held.len() + self.rest.len()
    }

    /// Whether all are `held`.
    pub fn fit(&self) -> bool {
        self.rest.is_empty()
    }

    /// What all would take if they were held.
    pub fn bytes(&self) -> usize {
        self.held_bytes + self.rest_bytes
    }

    pub fn add(&mut self, term: Id, text: &[u8], store: &Store) {
        if self.held.contains_key(&term) || self.rest.contains_key(&term) {
            return;
        }
        let bytes = weight(text.len());
        if self.held_bytes + bytes <= store.portion_bytes {
            self.held_bytes += bytes;
            self.held.insert(term, text.into());
            return;
        }
        let mut place = Place { block: Place::OWN, start: 0, length: text.len() as u32 };
        if store.owned(term.partition()).is_none() {
            (place.block, place.start) = (self.file.len() as u32, self.newest.len() as u32);
            self.write(text, &store.execution.tuning.scratch, BLOCK_BYTES.min(store.portion_bytes));
        }
        self.rest_bytes += bytes;
        self.rest.insert(term, place);
    }

    fn write(&mut self, text: &[u8], scratch: &Path, block_bytes: usize) {
        self.newest.extend_from_slice(text);
        if self.newest.len() >= block_bytes {
            if self.file.len() == 0 {
                self.file = Blocks::new(Some(scratch));
            }
            self.file.push(&std::mem::take(&mut self.newest));
        }
    }

    /// Adds those of the `terms` that this worker owns. They come by partition.
    pub fn add_own(&mut self, terms: &[Id], store: &Store) {
        read(terms, store, |term, text| self.add(term, text, store));
    }

    /// Adds to `texts` those of the `terms` that it has, but does not hold.
    pub fn load(&self, terms: impl IntoIterator<Item = Id>, store: &Store, texts: &mut Texts) {
        let mut places = Vec::from_iter(terms.into_iter().filter_map(|it| Some((*self.rest.get(&it)?, it))));
        places.sort_unstable();
        places.dedup();
        for places in places.chunk_by(|a, b| a.0.block == b.0.block) {
            let block = match places[0].0.block {
                Place::OWN => {
                    let own = by_partition(places.iter().map(|it| it.1).collect());
                    return read(&own, store, |term, text| drop(texts.insert(term, text.into())));
                }
                block if block as usize == self.file.len() => Cow::from(&self.newest),
                block => self.file.get(block as usize),
            };
            let text = |place: Place| &block[place.start as usize..][..place.length as usize];
            texts.extend(places.iter().map(|&(place, term)| (term, text(place).into())));
        }
    }

    /// Calls `take` for each of `items` in turn, with the text of its `term`.
    pub fn for_each<T>(
        &self,
        mut items: &[T],
        term: impl Fn(&T) -> Id,
        store: &Store,
        mut take: impl FnMut(&T, &Operand),
    ) {
        while !items.is_empty() {
            let (count, loaded) = load_slice(&[self], items.iter().map(|it| [term(it)]), store);
            for item in items.split_off(..count).expect("it has counted them") {
                take(item, self.held.get(&term(item)).unwrap_or_else(|| &loaded[&term(item)]));
            }
        }
    }
}

/// For the rows that are being matched.
#[derive(Default)]
pub(super) struct RowTexts {
    /// What other workers have sent.
    pub brought: Fetched,
    pub own: Fetched,
    /// Those that the present slice needs, and the other two do not hold.
    pub loaded: Texts,
}

impl RowTexts {
    #[inline]
    pub fn get(&self, literal: Id) -> Option<&Operand> {
        [&self.brought.held, &self.own.held, &self.loaded].into_iter().find_map(|texts| texts.get(&literal))
    }
}

/// How many of some `items`, each a few terms, have texts that fit together: at least one. Also returns those of their texts that the
/// `sources` do not hold.
pub(super) fn load_slice(
    sources: &[&Fetched],
    items: impl Iterator<Item = impl IntoIterator<Item = Id>>,
    store: &Store,
) -> (usize, Texts) {
    let (mut terms, mut bytes, mut count, mut texts) = (HashSet::new(), 0, 0, Texts::new());
    for item in items {
        count += 1;
        for term in item {
            if let Some(place) =
                sources.iter().find_map(|it| it.rest.get(&term)).filter(|_| terms.insert(term))
            {
                bytes += weight(place.length as usize);
            }
        }
        if bytes >= store.portion_bytes {
            break;
        }
    }
    sources.iter().for_each(|source| source.load(terms.iter().copied(), store, &mut texts));
    (count, texts)
}

pub(super) fn by_partition(mut terms: Vec<Id>) -> Vec<Id> {
    terms.sort_unstable_by_key(|&term| (term.partition(), term));
    terms.dedup();
    terms
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Request {
    to: Address,
    literal: Id,
}

impl Item for Request {}

/// The literals whose texts the rows in `cells` need, by partition.
pub(super) fn needed(plan: &Plan, layout: &RowLayout, cells: &[u128]) -> Vec<Id> {
    by_partition(of_rows(plan, layout, cells).collect())
}

/// The same in any order, and with repeats.
pub(super) fn of_rows<'c>(
    plan: &'c Plan,
    layout: &'c RowLayout,
    cells: &'c [u128],
) -> impl Iterator<Item = Id> + 'c {
    layout.texts.iter().flat_map(move |&register| {
        let column = layout.registers.iter().position(|&it| it == register);
        let rows =
            cells.chunks_exact(rows::width(layout)).take(if column.is_some() { usize::MAX } else { 1 });
        rows.map(move |row| column.map_or(plan.registers[register], |column| rows::column(row, column)))
    })
}

/// Requests on their way to the owners of literals.
pub(super) struct Requests(Outbox<Request>);

impl Requests {
    pub fn new(exchange: &Exchange) -> Self {
        Self(Outbox::new(REQUESTS, exchange))
    }

    /// Asks for the texts of `literals` to be sent `to` an address, unless the worker there owns them.
    pub fn add(&mut self, literals: Vec<Id>, to: Address, exchange: &mut Exchange) {
        let owners = &exchange.execution.owners;
        for literal in literals {
            if !matches!(to, Address::Partition(to) if owners[to] == owners[literal.partition()]) {
                self.0.push(exchange, literal.partition(), Request { to, literal });
            }
        }
    }

    /// Brings the requests that this worker has to [`answer`], unless no worker has made any.
    pub fn port(self) -> impl Port<Output = Option<Vec<Request>>> {
        (Any(self.0.is_used()), self.0).map(|(any, requests)| any.then(|| requests.into_items()))
    }
}

/// Answers `requests`, and returns the texts that have come for this worker. Takes an exchange.
pub(super) fn answer(mut requests: Vec<Request>, store: &Store, exchange: &mut Exchange) -> Fetched {
    let order = |literal: Id| (literal.partition(), literal);
    requests.sort_unstable_by_key(|&request| (order(request.literal), request.to));
    requests.dedup();
    let mut outbox = Outbox::new(ANSWERS, exchange);
    read(&by_partition(requests.iter().map(|it| it.literal).collect()), store, |literal, text| {
        let first = requests.partition_point(|it| order(it.literal) < order(literal));
        for request in requests[first..].iter().take_while(|it| it.literal == literal) {
            outbox.push_to(exchange, request.to, (literal, text.into()));
        }
    });
    let (mut answers, mut fetched) = (exchange.complete(outbox), Fetched::default());
    for pile in [answers.take(Address::Everyone).into(), answers.into_pile()] {
        pile.into_items().for_each(|(literal, text)| fetched.add(literal, &text, store));
    }
    fetched
}

/// Calls `take` with the texts of those `literals` that this worker owns.
fn read(literals: &[Id], store: &Store, mut take: impl FnMut(Id, &[u8])) {
    for literals in literals.chunk_by(|a, b| a.partition() == b.partition()) {
        if let Some(owner) = store.owned(literals[0].partition()) {
            owner.texts(literals, &mut take);
        }
    }
}

/// The texts of any `terms`, outside a join. Takes up to two exchanges.
pub(crate) fn fetch_texts(terms: Vec<Id>, store: &Store, exchange: &mut Exchange) -> Fetched {
    let (terms, mut requests) = (by_partition(terms), Requests::new(exchange));
    if let Some(own) = store.stored().next() {
        requests.add(terms.clone(), Address::Partition(own.index), exchange);
    }
    let mut texts =
        exchange.complete(requests.port()).map(|it| answer(it, store, exchange)).unwrap_or_default();
    texts.add_own(&terms, store);
    texts
}

/// Makes the test of a `rule`, unless the text of a variable is missing.
pub(super) fn compare<'t>(
    comparison: &'t Comparison,
    rule: usize,
    registers: &[Id],
    text: impl Fn(Id) -> Option<&'t Operand>,
) -> Option<Result<bool, OverLimit>> {
    let test = &comparison.tests[&rule];
    if let [Some(left), Some(right)] = comparison.sides {
        return Some(test.holds_between(text(registers[left])?, text(registers[right])?));
    }
    let side = |slot: &'t Slot, register: Option<usize>| match slot {
        Slot::Constant(constant) => Some(constant.as_bytes()),
        _ => Some(&text(registers[register?])?[..]),
    };
    Some(test.holds(side(&test.left, comparison.sides[0])?, side(&test.right, comparison.sides[1])?))
}
