//! Where rules put what they derive. It drops recent repeats, ships sets as a whole where that is cheaper, and keeps count by rule.

use tessera_store::{Entry, Id};

use super::{Candidates, outbox::CandidateOutbox, products::ProductOutbox};
use crate::{
    dataflow::{Exchange, Port},
    execution::{Host, Statistics},
    state::{DIRECT, Store},
};

/// With this many bits for a slot's number, the filter stays in a core's own cache.
const FILTER_BITS: u32 = 16;
/// Candidates meet the filter this many at a time, so that its cache misses overlap.
const UNFILTERED_MAX: usize = 512;

/// [`Host::derived`] hears of a rule's triples in multiples of this.
const TOLD_TRIPLES: u64 = 1 << 14;

/// Remembers some of the triples that this worker has sent, so that they need not be sent again. It holds whole triples, so
/// it has no false positives. A deletion starts a new one, since a triple that was retired may have to be sent again.
#[derive(Debug)]
pub(crate) struct SentFilter(Box<[Entry; 1 << FILTER_BITS]>);

impl Default for SentFilter {
    fn default() -> Self {
        let never_sent = Entry::new(Id::MAX, Id::MAX, Id::MAX);
        Self(vec![never_sent; 1 << FILTER_BITS].try_into().expect("the length just given"))
    }
}

impl SentFilter {
    /// Whether `triple` may not have been sent before.
    #[inline]
    fn admit(&mut self, triple: Entry) -> bool {
        std::mem::replace(&mut self.0[(triple.triple_hash() >> (64 - FILTER_BITS)) as usize], triple)
            != triple
    }
}

pub(crate) struct Derivations<'a> {
    host: &'a dyn Host,
    sent: &'a mut SentFilter,
    unfiltered: Vec<Entry>,
    triples: CandidateOutbox<'a>,
    triples_shipped: u64,
    products: ProductOutbox,
    set_members_min: usize,
    /// How many triples each rule has derived.
    derived: Vec<u64>,
    /// Their sum.
    pub total: u64,
}

impl<'a> Derivations<'a> {
    pub fn new(store: &'a Store, sent: &'a mut SentFilter, host: &'a dyn Host, exchange: &Exchange) -> Self {
        Self {
            host,
            sent,
            unfiltered: Vec::with_capacity(UNFILTERED_MAX),
            triples: CandidateOutbox::new(&store.layout, exchange),
            triples_shipped: 0,
            products: ProductOutbox::new(exchange),
            set_members_min: store.execution.tuning.set_members_min,
            total: 0,
            derived: vec![0; store.execution.rule_positions()],
        }
    }

    /// Has every candidate sent at once. Withholding only helps if `insert` comes next and can declare hubs.
    pub fn withhold_nothing(&mut self) {
        self.triples.withhold_nothing();
    }

    #[inline]
    pub fn derive(&mut self, exchange: &mut Exchange, rule: usize, candidate: Entry) {
        self.count(rule, candidate.predicate(), 1);
        self.unfiltered.push(candidate);
        if self.unfiltered.len() == UNFILTERED_MAX {
            self.filter(exchange);
        }
    }

    /// Derives each of `subjects` with each of the sorted `objects`, and the predicate and flags of `like`.
    #[inline]
    pub fn derive_all(
        &mut self,
        exchange: &mut Exchange,
        rule: usize,
        like: Entry,
        subjects: &[Id],
        objects: &[Id],
    ) {
        if objects.len() >= self.set_members_min && !self.triples.may_flood(subjects, objects) {
            self.count(rule, like.predicate(), (subjects.len() * objects.len()) as u64);
            return self.products.push(exchange, like, subjects, objects);
        }
        for &subject in subjects {
            for &object in objects {
                self.derive(exchange, rule, Entry::new(like.predicate(), subject, object).with(like.flags()));
            }
        }
    }

    /// How many entries would fill as much memory as all that has been sent.
    #[inline]
    pub fn size(&self) -> usize {
        self.triples_shipped as usize + self.products.size()
    }

    #[inline]
    fn count(&mut self, rule: usize, predicate: Id, triples: u64) {
        let untold = self.derived[rule] % TOLD_TRIPLES + triples;
        self.derived[rule] += triples;
        self.total += triples;
        if untold >= TOLD_TRIPLES {
            self.host.derived(rule, predicate, untold - untold % TOLD_TRIPLES);
        }
    }

    #[inline(never)]
    fn filter(&mut self, exchange: &mut Exchange) {
        // This loop has no branch, since each would have to wait for a cache miss.
        let mut admitted = 0;
        for position in 0..self.unfiltered.len() {
            let candidate = self.unfiltered[position];
            self.unfiltered[admitted] = candidate;
            admitted += usize::from(self.sent.admit(candidate.without(DIRECT)));
        }
        self.triples_shipped += admitted as u64;
        self.unfiltered.drain(..).take(admitted).for_each(|candidate| self.triples.push(exchange, candidate));
    }

    /// Sends all that has been derived, and returns the port that brings it.
    pub fn flush(&mut self, exchange: &mut Exchange) -> impl Port<Output = Candidates> + use<> {
        self.filter(exchange);
        self.triples.flush(exchange);
        self.products.flush(exchange);
        Candidates::port()
    }

    pub fn report(self, statistics: &mut Statistics) {
        statistics.shipped += self.triples_shipped + self.products.shipped;
        for (rule, derived) in self.derived.into_iter().enumerate().filter(|&(_, derived)| derived > 0) {
            statistics.rules.entry(rule).or_default().derived += derived;
            statistics.derived += derived;
        }
    }
}
