//! Decides when a transitive rule doubles its paths instead of making them one edge longer.
//!
//! The linear join puts one direct triple before each triple of the delta. That derives a path once, but takes a round for
//! each of its edges. Path doubling puts every known triple there. It only pays on a delta of nothing but the longest
//! paths, so a linear round comes between two doubling ones to find those.
//!
//! Doubling derives all that the linear join would and nothing that later rounds would not, with the same flags. So any
//! mix of the two is right, even within a round, and a checkpoint need not say which was due.
//!
//! Where many paths run side by side, doubling gives mostly duplicates. So it is paid from a worker's credit, and the
//! join goes on linearly when that is spent.

use crate::execution::Tuning;

/// What a worker may spend for each new triple. Doubling along a path needs less than one.
const CREDIT_PER_NEW_TRIPLE: u64 = 2;

#[derive(Debug, Default)]
pub(crate) struct Doubling {
    /// Since the latest input, or the start of the execution. The same on every worker.
    rounds: u64,
    /// How many more triples this worker may derive by doubling. The last key may overdraw it.
    pub(super) credit: i64,
}

impl Doubling {
    /// Moves on from a round that gave this worker so many `new` triples.
    pub fn advance(&mut self, new: u64, tuning: &Tuning) {
        self.rounds += 1;
        self.credit += (CREDIT_PER_NEW_TRIPLE * new + tuning.round_cost_triples) as i64;
    }

    pub fn is_due(&self, tuning: &Tuning) -> bool {
        self.rounds.checked_sub(tuning.rounds_before_doubling).is_some_and(|since| since % 2 == 1)
    }
}
