//! Conclusions that pair each of some subjects with each of some objects, kept as those two lists.
//!
//! One list is the factor: the values under one key, of the plan's last look-up or else of its set variable. The other gathers
//! the outcomes of all the rows that share that key, and those come one after the other. So the plan runs once for each
//! row instead of for each pair.

use tessera_store::{Entry, Flags, Id};

use super::sink::Sink;
use crate::plan::{Plan, Side};

/// A table can give each row any number of outcomes, so there has to be a limit.
const GATHERED_MAX: usize = 1 << 14;

pub(super) struct Product {
    flags: Flags,
    /// The side of the head that `factor` goes to.
    pub side: Side,
    /// Sorted.
    factor: Vec<Id>,
    rule: usize,
    predicate: Id,
    gathered: Vec<Id>,
    /// Whether `factor` comes from doubling paths, which has to be paid for.
    pub doubles: bool,
}

impl Product {
    pub fn new(plan: &Plan, side: Side) -> Self {
        let (factor, gathered) = Default::default();
        Self {
            flags: plan.head_flags,
            side,
            factor,
            rule: 0,
            predicate: Id::MIN,
            gathered,
            doubles: plan.doubles,
        }
    }

    /// Derives what has been gathered, and goes over to another `factor`.
    #[inline]
    pub fn restart(&mut self, factor: impl Iterator<Item = Id>, sink: &mut impl Sink) {
        self.multiply(sink);
        self.factor.clear();
        self.factor.extend(factor);
    }

    /// Concludes that each of `others` goes with each value of the factor.
    #[inline]
    pub fn add(&mut self, rule: usize, predicate: Id, others: &[Id], sink: &mut impl Sink) {
        if (rule, predicate) != (self.rule, self.predicate) || self.gathered.len() >= GATHERED_MAX {
            self.multiply(sink);
            (self.rule, self.predicate) = (rule, predicate);
        }
        match others {
            &[only] => self.gathered.push(only),
            _ => self.gathered.extend_from_slice(others),
        }
    }

    /// Derives what has been gathered.
    #[inline]
    pub fn multiply(&mut self, sink: &mut impl Sink) {
        if self.gathered.is_empty() {
            return;
        }
        if !self.gathered.is_sorted_by(|a, b| a < b) {
            self.gathered.sort_unstable();
            self.gathered.dedup();
        }
        let (subjects, objects) = match self.side {
            Side::Subject => (&self.factor, &self.gathered),
            Side::Object => (&self.gathered, &self.factor),
        };
        // Literals sort last.
        let subjects = &subjects[..subjects.partition_point(|subject| subject.is_resource())];
        if self.doubles {
            *sink.doubling_credit() -= (subjects.len() * objects.len()) as i64;
        }
        sink.derive_all(
            self.rule,
            Entry::new(self.predicate, Id::MIN, Id::MIN).with(self.flags),
            subjects,
            objects,
        );
        self.gathered.clear();
    }
}
