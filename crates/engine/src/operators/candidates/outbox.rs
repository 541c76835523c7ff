//! Sends candidates one by one to the partitions that decide on them.
//!
//! When a subject first gets a great many triples, nobody knows yet that it is a hub, and its owner would get them all. So a
//! sender gives no partition much more than the others, and withholds the rest until `insert` has made one pass. By then the
//! owner has seen enough to declare the hub. This only affects speed: an owner passes on whatever it should not have got.

use std::mem;

use tessera_store::{Entry, Id, Layout, Tuples};

use super::Candidates;
use crate::dataflow::{Address, Channel, Exchange, TupleOutbox};

/// A sender gives a partition at most this many times the mean, beyond a first allowance.
const SHARE_MAX: i64 = 2;
/// The first allowances of this many senders are together enough to get a subject declared a hub.
const SENDERS_TO_DECLARE: usize = 8;
/// Fewer candidates with one base are not worth a strip of their own.
const STRETCH_MIN: usize = 32;

/// For the deciding partition. Those that a worker withholds it sends to itself, addressed to everyone.
pub(crate) const CANDIDATES: Channel<Tuples> = Channel::new("candidates");

/// Candidates on their way out.
pub(crate) struct CandidateOutbox<'a> {
    layout: &'a Layout,
    /// Whether a partition owns a hub subject.
    owns_hub: Vec<bool>,
    /// How many each partition has been sent beyond its first allowance.
    sent: Vec<i64>,
    total: i64,
    outbox: TupleOutbox,
    withheld: Vec<Entry>,
    withheld_max: usize,
}

impl<'a> CandidateOutbox<'a> {
    pub fn new(layout: &'a Layout, exchange: &Exchange) -> Self {
        let mut owns_hub = vec![false; layout.partitions];
        layout.hub_subjects.keys().for_each(|subject| owns_hub[subject.partition()] = true);
        // Most of what a join derives is about its own subjects, and would wait here in any case.
        let allowance = |&owner: &usize| {
            if owner == exchange.index() {
                usize::MAX
            } else {
                exchange.execution.tuning.hub_subject_entries_min / SENDERS_TO_DECLARE
            }
        };
        Self {
            layout,
            owns_hub,
            sent: exchange
                .execution
                .owners
                .iter()
                .map(|owner| -(allowance(owner).min(1 << 48) as i64))
                .collect(),
            total: 0,
            outbox: TupleOutbox::new(CANDIDATES, exchange),
            withheld: Vec::new(),
            withheld_max: exchange.budget.wave_bytes / size_of::<Entry>(),
        }
    }

    pub(super) fn withhold_nothing(&mut self) {
        self.sent.fill(-(1 << 48));
    }

    #[inline(always)]
    pub fn push(&mut self, exchange: &mut Exchange, candidate: Entry) {
        let owner = candidate.key().partition();
        let partition = if self.owns_hub[owner] { self.layout.decider(candidate) } else { owner };
        self.total += 1;
        if self.is_fair(self.sent[partition], self.total) {
            self.sent[partition] += 1;
            self.outbox.push(exchange, partition, candidate);
        } else {
            self.withheld.push(candidate);
            if self.withheld.len() >= self.withheld_max {
                self.put_aside(exchange);
            }
        }
    }

    /// The same for many. Joins derive long stretches with one base, and those go as a whole.
    pub fn extend(&mut self, exchange: &mut Exchange, mut candidates: &[Entry]) {
        while let Some(&first) = candidates.first() {
            let (base, owner) = (first.base(), first.key().partition());
            let may_be_long = candidates.get(STRETCH_MIN - 1).is_some_and(|it| it.base() == base);
            let alike =
                if may_be_long { candidates.iter().take_while(|it| it.base() == base).count() } else { 0 };
            let stretch;
            (stretch, candidates) = candidates.split_at(alike.max(STRETCH_MIN).min(candidates.len()));
            let (sent, total) = (self.sent[owner] + alike as i64, self.total + alike as i64);
            if alike >= STRETCH_MIN && !self.owns_hub[owner] && self.is_fair(sent, total) {
                (self.sent[owner], self.total) = (sent, total);
                self.outbox.extend(exchange, base, stretch.iter().map(|it| (owner, it.word())));
            } else {
                stretch.iter().for_each(|&candidate| self.push(exchange, candidate));
            }
        }
    }

    /// Whether a partition may be `sent` so many of a `total`.
    #[inline(always)]
    fn is_fair(&self, sent: i64, total: i64) -> bool {
        sent * self.layout.partitions as i64 <= SHARE_MAX * total
    }

    /// Whether a set of `objects` for these `subjects` could overload an owner, so that the triples should go one by one. It
    /// could if a subject is a hub. It also could if all the objects lie in one partition, since they are then likely to be
    /// one part of a hub's.
    pub(super) fn may_flood(&self, subjects: &[Id], objects: &[Id]) -> bool {
        let is_hub =
            |&subject: &Id| self.owns_hub[subject.partition()] && self.layout.is_hub_subject(subject);
        let lie_together = || objects.iter().all(|object| object.partition() == objects[0].partition());
        !self.layout.hub_subjects.is_empty() && (subjects.iter().any(is_hub) || lie_together())
    }

    /// Sends what is left, and returns the candidates that all workers have for this one.
    #[track_caller]
    pub fn deliver(mut self, exchange: &mut Exchange) -> Candidates {
        self.flush(exchange);
        exchange.complete(Candidates::port())
    }

    pub fn flush(&mut self, exchange: &mut Exchange) {
        self.outbox.flush(exchange);
        if !self.withheld.is_empty() {
            self.put_aside(exchange);
        }
    }

    #[cold]
    fn put_aside(&mut self, exchange: &mut Exchange) {
        exchange.send_to_worker(
            exchange.index(),
            CANDIDATES,
            Address::Everyone,
            Tuples::from_iter(mem::take(&mut self.withheld)),
        );
    }
}
