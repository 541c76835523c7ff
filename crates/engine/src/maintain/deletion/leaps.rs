//! Lets a deletion go down a deep hierarchy in a few rounds.
//!
//! When `c subClassOf d` is retired, the rules make suspects of only the classes just below `c`. That is a round for each level.
//! A *leap* makes suspects of all the classes below `c` at once, which the old closure lists. More suspects are harmless.
//!
//! A leap derives a pair once for each retired pair above it. So leaps are made only in the 2nd, 4th, 8th and so on of the rounds that have
//! such pairs, and the first that costs more than the rounds that it may save is given up, and is the last.

use tessera_store::Span;

use crate::{
    maintain::{Context, Earlier, Triples},
    operators::Candidates,
    plan::Joins,
};

/// A leap may take as long as so many empty rounds.
const SAVED_ROUNDS: u64 = 32;

#[derive(Default)]
pub(super) struct Leaps {
    joins: Option<Joins>,
    /// How many rounds have retired pairs of a transitive predicate.
    rounds: u64,
    has_given_up: bool,
}

impl Leaps {
    /// Further suspects of the round that follows from the `retired` triples.
    pub fn suspects(&mut self, retired: &Triples, before: &mut Earlier, worker: &mut Context) -> Candidates {
        self.leap(retired, before, worker).unwrap_or_else(|| Candidates::nowhere(worker.store))
    }

    fn leap(&mut self, retired: &Triples, before: &mut Earlier, worker: &mut Context) -> Option<Candidates> {
        retired.counts.within(Span::ALL).find(|it| worker.program.is_transitive(it.0))?;
        self.rounds += 1;
        (self.rounds > 1 && self.rounds.is_power_of_two() && !self.has_given_up).then_some(())?;
        let joins = self.joins.get_or_insert_with(|| Joins::leaping(worker.program));
        let plans = Some(worker.plan(joins, retired, Some(before))).filter(|it| !it.is_empty())?;
        let limit = worker.allowance.for_a_try(SAVED_ROUNDS);
        let suspects = worker.join_within(limit, &plans, retired, Some(before));
        self.has_given_up = suspects.is_none();
        suspects
    }
}
