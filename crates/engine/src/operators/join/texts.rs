//! Brings rows the texts of the literals that they are compared by.
//!
//! Only a literal's owner has its text. So whoever ships rows to another worker asks the owners to send the texts there too,
//! which takes one more exchange.

use hashbrown::HashMap;
use serde::{Deserialize, Serialize};
use tessera_expression::OverLimit;
use tessera_rules::{Operand, Slot};
use tessera_store::Id;

use crate::{
    dataflow::{Address, Any, Channel, Exchange, Item, Outbox, Port},
    operators::rows,
    plan::{Comparison, Plan, RowLayout},
    state::Store,
};

const REQUESTS: Channel<Vec<Request>> = Channel::new("requests for texts");
const ANSWERS: Channel<Vec<(Id, Box<[u8]>)>> = Channel::new("texts");

pub(crate) type Texts = HashMap<Id, Operand>;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Request {
    to: Address,
    literal: Id,
}

impl Item for Request {}

/// The literals whose texts the rows in `cells` need, by partition.
pub(super) fn needed(plan: &Plan, layout: &RowLayout, cells: &[u128]) -> Vec<Id> {
    let mut literals = Vec::new();
    for &register in &layout.texts {
        match layout.registers.iter().position(|&it| it == register) {
            Some(column) => {
                literals.extend(cells.chunks_exact(rows::width(layout)).map(|row| rows::column(row, column)))
            }
            None => literals.push(plan.registers[register]),
        }
    }
    literals.sort_unstable_by_key(|&literal| (literal.partition(), literal));
    literals.dedup();
    literals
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
pub(super) fn answer(mut requests: Vec<Request>, store: &Store, exchange: &mut Exchange) -> Texts {
    requests.sort_unstable_by_key(|&request| (request.literal.partition(), request));
    requests.dedup();
    let mut outbox = Outbox::new(ANSWERS, exchange);
    for requests in requests.chunk_by(|a, b| a.literal.partition() == b.literal.partition()) {
        let mut texts = Texts::new();
        read(&Vec::from_iter(requests.iter().map(|it| it.literal)), store, &mut texts);
        for &Request { to, literal } in requests {
            outbox.push_to(exchange, to, (literal, texts[&literal][..].into()));
        }
    }
    exchange.complete(outbox).into_items().into_iter().map(|(id, text)| (id, text.into())).collect()
}

/// Adds to `texts` those of the `literals` that this worker owns.
pub(super) fn read(literals: &[Id], store: &Store, texts: &mut Texts) {
    for literals in literals.chunk_by(|a, b| a.partition() == b.partition()) {
        if let Some(owner) = store.owned(literals[0].partition()) {
            owner.texts(literals, |literal, text| drop(texts.insert(literal, text.into())));
        }
    }
}

/// The texts of any `terms`, outside a join. Takes up to two exchanges.
pub(crate) fn fetch_texts(mut terms: Vec<Id>, store: &Store, exchange: &mut Exchange) -> Texts {
    terms.sort_unstable_by_key(|&term| (term.partition(), term));
    terms.dedup();
    let mut requests = Requests::new(exchange);
    if let Some(own) = store.stored().next() {
        requests.add(terms.clone(), Address::Partition(own.index), exchange);
    }
    let mut texts =
        exchange.complete(requests.port()).map(|it| answer(it, store, exchange)).unwrap_or_default();
    read(&terms, store, &mut texts);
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
