//! The texts of the literals that rows are compared by. Only a literal's owner has its text. So whoever ships rows to another
//! worker asks the owners to send the texts after them, which takes one more exchange.

use hashbrown::HashMap;
use serde::{Deserialize, Serialize};
use tessera_rules::{Operand, Slot};
use tessera_store::Id;

use super::functions::within_limits;
use crate::{
    dataflow::{Address, Channel, Exchange, Inbox, Item, Payload},
    operators::rows,
    plan::{Comparison, Plan, RowLayout},
    state::Store,
};

const REQUESTS: Channel<Vec<Request>> = Channel::new("requests for texts");
const ANSWERS: Channel<SentTexts> = Channel::new("texts");

pub(crate) type Texts = HashMap<Id, Operand>;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Request {
    to: Address,
    literal: Id,
}

impl Item for Request {}

#[derive(Clone, Serialize, Deserialize)]
struct SentTexts(Vec<(Id, Box<[u8]>)>);

impl Payload for SentTexts {
    fn bytes(&self) -> usize {
        self.0.iter().map(|text| size_of_val(text) + text.1.len()).sum()
    }
}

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

/// Asks for those of the `literals` that the receiver does not own to be sent `to` it. Returns how many those are.
pub(super) fn request(mut literals: Vec<Id>, to: Address, exchange: &mut Exchange) -> u64 {
    let owners = &exchange.execution.owners;
    literals.retain(|it| !matches!(to, Address::Partition(to) if owners[to] == owners[it.partition()]));
    exchange
        .send_each(REQUESTS, literals.iter().map(|&literal| (literal.partition(), Request { to, literal })));
    literals.len() as u64
}

/// Answers the requests in `inbox`, and returns the texts that have come for this worker. Takes an exchange.
pub(super) fn trade(inbox: &mut Inbox, store: &Store, exchange: &mut Exchange) -> Texts {
    for owner in store.stored() {
        let mut requests = inbox.take_items(REQUESTS, Address::Partition(owner.index));
        requests.sort_unstable();
        requests.dedup();
        let mut texts = Texts::new();
        read(&Vec::from_iter(requests.iter().map(|it| it.literal)), store, &mut texts);
        for requests in requests.chunk_by(|a, b| a.to == b.to) {
            let answer = requests.iter().map(|it| (it.literal, texts[&it.literal][..].into()));
            exchange.send(ANSWERS, requests[0].to, SentTexts(answer.collect()));
        }
    }
    let mut inbox = exchange.receive_all();
    let addresses = store.stored().map(|it| Address::Partition(it.index)).chain([Address::Everyone]);
    addresses
        .flat_map(|to| inbox.take(ANSWERS, to))
        .flat_map(|answer| answer.open().0)
        .map(|(id, text)| (id, text.into()))
        .collect()
}

/// Adds to `texts` those of the `literals` that this worker owns.
pub(super) fn read(literals: &[Id], store: &Store, texts: &mut Texts) {
    for literals in literals.chunk_by(|a, b| a.partition() == b.partition()) {
        if let Some(owner) = store.owned(literals[0].partition()) {
            owner.texts(literals, |literal, text| drop(texts.insert(literal, text.into())));
        }
    }
}

/// The texts of any `terms`, outside a join. Takes two exchanges.
pub(crate) fn fetch_texts(mut terms: Vec<Id>, store: &Store, exchange: &mut Exchange) -> Texts {
    terms.sort_unstable_by_key(|&term| (term.partition(), term));
    terms.dedup();
    if let Some(own) = store.stored().next() {
        request(terms.clone(), Address::Partition(own.index), exchange);
    }
    let mut texts = trade(&mut exchange.receive_all(), store, exchange);
    read(&terms, store, &mut texts);
    texts
}

/// Makes the test of a `rule`, unless the text of a variable is missing.
pub(super) fn compare<'t>(
    comparison: &'t Comparison,
    rule: usize,
    registers: &[Id],
    text: impl Fn(Id) -> Option<&'t Operand>,
) -> Option<bool> {
    let test = &comparison.tests[&rule];
    if let [Some(left), Some(right)] = comparison.sides {
        return Some(within_limits(test.holds_between(text(registers[left])?, text(registers[right])?)));
    }
    let side = |slot: &'t Slot, register: Option<usize>| match slot {
        Slot::Constant(constant) => Some(constant.as_bytes()),
        _ => Some(&text(registers[register?])?[..]),
    };
    Some(within_limits(
        test.holds(side(&test.left, comparison.sides[0])?, side(&test.right, comparison.sides[1])?),
    ))
}
