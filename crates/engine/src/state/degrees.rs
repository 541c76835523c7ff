//! Estimates how a predicate's triples are spread over their subjects and objects, for choosing join orders.
//!
//! Each worker samples its entries, and counts how many more there are under each sampled key. That takes an exchange
//! of its own, so it is done only for bodies that leave a choice, and again only when a predicate has doubled.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tessera_store::{Id, Order, Span};

use super::{cardinalities::Cardinalities, store::Store};
use crate::dataflow::{Exchange, Item};

/// How many entries all workers together sample for one question.
const SAMPLES: u64 = 256;

/// The entries of a predicate in one order: all of them, or those under one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Question {
    pub predicate: Id,
    pub order: Order,
    pub key: Option<Id>,
}

/// The answer to a [`Question`].
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Spread {
    /// How many triples the predicate had then.
    pub triples: u64,
    /// The number of distinct keys.
    pub keys: f64,
    /// How many entries share the key of a random *entry*. Under skew that is far more than a random key has.
    pub degree: f64,
}

/// One worker's part of the answer to a question, which is given by its position.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Sums {
    question: usize,
    keys: f64,
    degree: f64,
}

impl Item for Sums {}

/// The same on every worker.
#[derive(Debug, Default)]
pub(crate) struct Degrees(BTreeMap<Question, Spread>);

impl Degrees {
    pub fn get(&self, predicate: Id, order: Order, key: Option<Id>) -> Option<Spread> {
        self.0.get(&Question { predicate, order, key }).copied()
    }

    /// Answers those of the `questions` that have no recent answer, in one exchange if there are any.
    pub fn measure(
        &mut self,
        questions: BTreeSet<Question>,
        cardinalities: &Cardinalities,
        store: &Store,
        exchange: &mut Exchange,
    ) {
        let triples = |question: &Question| cardinalities.get(question.predicate).all();
        let is_due =
            |question: &Question| triples(question) > self.0.get(question).map_or(0, |old| 2 * old.triples);
        let due: Vec<Question> = questions.into_iter().filter(is_due).collect();
        if due.is_empty() {
            return;
        }
        let worker = exchange.index();
        let parts = due.iter().enumerate().map(|(position, question)| Sums {
            question: position,
            ..answer_here(*question, triples(question), store, worker)
        });
        let parts = exchange.all_gather(parts.filter(|sums| sums.degree > 0.0));
        let mut answers: Vec<_> =
            due.iter().map(|due| Spread { triples: triples(due), ..Spread::default() }).collect();
        for Sums { question, keys, degree } in parts {
            answers[question].keys += keys;
            answers[question].degree += degree;
        }
        self.0.extend(due.into_iter().zip(answers));
    }
}

fn answer_here(
    Question { predicate, order, key }: Question,
    triples: u64,
    store: &Store,
    worker: usize,
) -> Sums {
    let mut sums = Sums::default();
    if let Some(key) = key {
        let holders =
            store.stored().filter(|stored| stored.index == key.partition() || store.is_spread(order, key));
        sums.degree = holders
            .map(|stored| stored.stored_reader(order).count(Span::key(predicate, key)))
            .sum::<u64>() as f64;
        return sums;
    }
    let stride = triples.div_ceil(SAMPLES);
    let (mut skip, mut sample) =
        (((worker as u64 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 8) % stride, Vec::new());
    for stored in store.stored() {
        stored
            .segments
            .iter()
            .for_each(|segment| segment.run(order).sample(predicate, (stride, 1), &mut skip, &mut sample));
        sample.sort_unstable();
        let mut reader = stored.stored_reader(order);
        for same in sample.chunk_by(|a, b| a.key() == b.key()) {
            let holders = if store.is_spread(order, same[0].key()) { store.layout.partitions } else { 1 };
            let degree = reader.count(Span::key(predicate, same[0].key())).max(1) as f64 * holders as f64;
            let entries = (same.len() as u64 * stride) as f64;
            sums.keys += entries / degree;
            sums.degree += entries * degree / triples as f64;
        }
        sample.clear();
    }
    sums
}
