//! Conclusions that pair each of some subjects with each of some objects, kept as those two lists.
//!
//! One list is the values under one key: of the plan's last look-up, or of its trigger. The other gathers the
//! outcomes of all the rows that share that key, and those come one after the other. So the plan runs once for each
//! row instead of for each pair.

use tessera_store::{Entry, Flags, Id};

use super::output::Output;
use crate::plan::{Plan, Side, Step};

pub(super) struct Product {
    plan: usize,
    flags: Flags,
    /// The side of the head that `found` goes to.
    side: Side,
    /// Sorted.
    pub found: Vec<Id>,
    predicate: Id,
    gathered: Vec<Id>,
    /// Whether `found` comes from a leap, which has to be paid for.
    pub leaps: bool,
}

/// A table can give each row any number of outcomes, so there has to be a limit.
const GATHERED_MAX: usize = 1 << 14;

impl Product {
    pub fn of(number: usize, plan: &Plan) -> Option<Self> {
        let of_step = plan.steps.iter().find_map(|(step, _)| match step {
            Step::Data(probe) => probe.factor,
            Step::Schema(_) => None,
        });
        let side = of_step.or(plan.trigger.as_ref()?.factor)?;
        let (found, gathered) = Default::default();
        Some(Self {
            plan: number,
            flags: plan.head_flags,
            side,
            found,
            predicate: Id::MIN,
            gathered,
            leaps: plan.leaps,
        })
    }

    /// Goes over to the `matches` of another key, once all has been multiplied.
    #[inline]
    pub fn restart(&mut self, matches: &[Entry]) {
        self.found.clear();
        self.found.extend(matches.iter().map(|entry| entry.value()));
    }

    /// Takes a conclusion from one of the matches as standing for those from all.
    #[inline]
    pub fn add(&mut self, subject: Id, predicate: Id, object: Id, output: &mut Output) {
        if predicate != self.predicate || self.gathered.len() == GATHERED_MAX {
            self.multiply(output);
            self.predicate = predicate;
        }
        self.gathered.push(if self.side == Side::Subject { object } else { subject });
    }

    /// Derives what has been gathered.
    #[inline]
    pub fn multiply(&mut self, output: &mut Output) {
        if self.gathered.is_empty() {
            return;
        }
        if !self.gathered.is_sorted_by(|a, b| a < b) {
            self.gathered.sort_unstable();
            self.gathered.dedup();
        }
        let (subjects, objects) = match self.side {
            Side::Subject => (&self.found, &self.gathered),
            Side::Object => (&self.gathered, &self.found),
        };
        // Literals sort last.
        let subjects = &subjects[..subjects.partition_point(|subject| subject.is_resource())];
        if !subjects.is_empty() {
            let like = Entry::new(self.predicate, Id::MIN, Id::MIN).with(self.flags);
            if self.leaps {
                output.leap_credit -= (subjects.len() * objects.len()) as i64;
            }
            output.derive_all(self.plan, like, subjects, objects);
        }
        self.gathered.clear();
    }
}
