//! Decides when a transitive chain leaps instead of taking one step.
//!
//! A step puts one direct triple before each triple of the delta. That derives a path once, but takes a round for
//! each of its edges. A *leap* puts every known triple there, which doubles the longest paths. It only pays on a
//! delta of nothing but the longest paths, so a step comes between two leaps to find those.
//!
//! A leap derives all that a step would and nothing that later steps would not, with the same flags. So any mix of
//! the two is right, even within a round, and a checkpoint need not say where the pace stood.
//!
//! Where many paths run side by side, a leap is mostly duplicates. So it is paid from a worker's *credit*, and goes
//! on as a step when that is spent.

use crate::Tuning;

/// What a worker may spend for each new triple. A leap along a path needs less than one.
const CREDIT_PER_NEW_TRIPLE: u64 = 2;

#[derive(Debug, Default)]
pub(crate) struct Pace {
    /// Since the latest input, or the start of the job. The same on every worker.
    rounds: u64,
    /// How many more triples this worker's leaps may derive. The last key of a leap may overdraw it.
    pub credit: i64,
}

impl Pace {
    /// Moves on from a round that gave this worker so many `new` triples. Returns whether the next one leaps.
    pub fn advance(&mut self, new: u64, tuning: &Tuning) -> bool {
        self.rounds += 1;
        self.credit += (CREDIT_PER_NEW_TRIPLE * new + tuning.round_cost_triples) as i64;
        self.rounds.checked_sub(tuning.steps_before_leaping).is_some_and(|since| since % 2 == 1)
    }
}
