//! Concludes a plan's head for each match.
//!
//! The head's subject or object may be a set of values. Matches that share that set come one after the other. So the
//! values of the other position are collected until the set changes, and the conclusions are the product of the two
//! lists. That way the plan runs once for each row, and not for each pair.

use tessera_store::{Entry, Id};

use super::{sink::Sink, values::SetValues};
use crate::plan::{Head, OLDER, Plan, Side};

/// Gathered ends are derived when there are this many, since one row can have any number of them.
const GATHERED_MAX: usize = 1 << 14;

pub(super) struct Conclusions<'a> {
    plan: &'a Plan,
    /// As in the plan's trigger.
    birth: Option<usize>,
    /// For each end of the head, if it is a set. They may be read freely, but changed only by [`Conclusions::set_to_change`].
    pub sets: [SetValues; 2],
    gathered: Vec<Id>,
    /// The rule that the gathered ends come from, and an entry with their predicate and flags.
    gathered_for: (usize, Entry),
}

impl<'a> Conclusions<'a> {
    pub fn new(plan: &'a Plan, partitions: usize) -> Self {
        let sets = [(); 2].map(|()| SetValues::new(partitions));
        let birth = plan.trigger.as_ref().and_then(|trigger| trigger.birth);
        Self { plan, birth, sets, gathered: Vec::new(), gathered_for: Default::default() }
    }

    #[inline(always)]
    pub fn conclude(&mut self, registers: &[Id], sink: &mut impl Sink) {
        let (rule, mut flags) = (registers[self.plan.rule].bits() as usize, self.plan.head_flags);
        if self.birth.is_some_and(|birth| registers[birth] != Id::MIN) {
            flags = flags | OLDER;
        }
        match self.plan.head {
            Head::Triples(ref atoms) => {
                for atom in atoms {
                    let [subject, predicate, object] = atom.registers().map(|register| registers[register]);
                    if let Some(predicate) =
                        atom.kind.stored(predicate).filter(|it| it.admits_subject(subject))
                    {
                        sink.derive(rule, Entry::new(predicate, subject, object).with(flags));
                    }
                }
            }
            Head::Product { atom, shared, other_is_set } => {
                let Some(predicate) = atom.kind.stored(registers[atom.predicate]) else { return };
                let origin = (rule, Entry::new(predicate, Id::MIN, Id::MIN).with(flags));
                if origin != self.gathered_for || self.gathered.len() >= GATHERED_MAX {
                    self.flush(sink);
                    self.gathered_for = origin;
                }
                let other = 1 - shared as usize;
                if other_is_set {
                    self.gathered.extend_from_slice(self.sets[other].members());
                } else {
                    self.gathered.push(registers[[atom.subject, atom.object][other]]);
                }
            }
        }
    }

    #[inline]
    pub fn set_to_change(&mut self, side: Side, sink: &mut impl Sink) -> &mut SetValues {
        if matches!(self.plan.head, Head::Product { shared, .. } if shared == side) {
            self.flush(sink);
        }
        &mut self.sets[side as usize]
    }

    /// Derives what has been gathered.
    #[inline]
    pub fn flush(&mut self, sink: &mut impl Sink) {
        let (&Head::Product { shared, .. }, false) = (&self.plan.head, self.gathered.is_empty()) else {
            return;
        };
        if !self.gathered.is_sorted_by(|a, b| a < b) {
            self.gathered.sort_unstable();
            self.gathered.dedup();
        }
        let (members, gathered) = (self.sets[shared as usize].members(), &self.gathered[..]);
        let (subjects, objects) =
            if shared == Side::Subject { (members, gathered) } else { (gathered, members) };
        // Literals sort last.
        let predicate = self.gathered_for.1.predicate();
        let subjects = &subjects[..subjects.partition_point(|&it| predicate.admits_subject(it))];
        sink.derive_all(self.gathered_for.0, self.gathered_for.1, subjects, objects);
        self.gathered.clear();
    }
}
