//! What this process has done since it started, for `/metrics`.

use std::sync::atomic::{AtomicU64, Ordering};

#[derive(Default)]
pub(crate) struct Counter(AtomicU64);

impl Counter {
    pub fn add(&self, amount: u64) {
        self.0.fetch_add(amount, Ordering::Relaxed);
    }

    pub fn get(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

#[derive(Default)]
pub(crate) struct Counters {
    pub requests: Counter,
    pub retry_answers: Counter,
    pub received_bytes: Counter,
    pub parsed_triples: Counter,
    pub copies_lost: Counter,
    pub copies_fetched: Counter,
    pub scrubbed_bytes: Counter,
}
