//! Where rules put what they derive. It drops recent repeats, ships sets as a whole where that is cheaper, and keeps count by rule.

use tessera_store::{Entry, Id};

use super::{Candidates, SentFilter, outbox::CandidateOutbox, products::ProductOutbox};
use crate::{
    dataflow::{Exchange, Port},
    execution::{Host, Statistics},
    state::Store,
};

/// Candidates meet the filter this many at a time, so that its cache misses overlap.
const UNFILTERED_MAX: usize = 512;

/// [`Host::derived`] hears of a rule's triples in multiples of this.
const TOLD_TRIPLES: u64 = 1 << 14;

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
        if self.unfiltered.len() >= UNFILTERED_MAX {
            self.filter(exchange);
        }
    }

    /// Derives some `candidates`, which have one predicate.
    pub fn derive_each(&mut self, exchange: &mut Exchange, rule: usize, candidates: &[Entry]) {
        let Some(first) = candidates.first() else { return };
        self.count(rule, first.predicate(), candidates.len() as u64);
        self.unfiltered.extend_from_slice(candidates);
        if self.unfiltered.len() >= UNFILTERED_MAX {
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
        self.count(rule, like.predicate(), (subjects.len() * objects.len()) as u64);
        if objects.len() >= self.set_members_min && !self.triples.may_flood(subjects, objects) {
            return self.products.push(exchange, like, subjects, objects);
        }
        for &subject in subjects {
            let like = Entry::new(like.predicate(), subject, Id::MIN).with(like.flags()).bits();
            for &object in objects {
                self.unfiltered.push(Entry::from_bits(like | Entry::new(Id::MIN, Id::MIN, object).bits()));
                if self.unfiltered.len() >= UNFILTERED_MAX {
                    self.filter(exchange);
                }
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
        self.sent.drop_repeats(&mut self.unfiltered);
        self.triples_shipped += self.unfiltered.len() as u64;
        self.triples.extend(exchange, &self.unfiltered);
        self.unfiltered.clear();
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
