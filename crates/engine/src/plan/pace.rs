//! Decides in which rounds a transitive chain leaps instead of taking one step.
//!
//! A step puts one direct triple before each triple of the delta. That derives a path once, but takes a round for
//! each of its edges. A *leap* puts every known triple there, which doubles the longest paths. It only pays on a
//! delta of nothing but the longest paths, so a step comes between two leaps to find those.
//!
//! A leap derives all that a step would and nothing that later steps would not, with the same flags. So any mix
//! of the two is right, and a checkpoint need not say where the pace stood. It follows summed votes, so all workers
//! keep the same.

use crate::Job;

#[derive(Debug)]
pub(crate) struct Pace {
    /// As many triples as could be derived in the time that an empty round takes.
    round_cost: u64,
    steps_due: u64,
    pub leaps: bool,
    /// What all workers' leaps derived in this round.
    pub leapt: u64,
}

impl Pace {
    /// The pace for new input.
    pub fn new(job: &Job) -> Self {
        let round_cost = job.tuning.round_cost_triples * job.owning_workers() as u64;
        Self { round_cost, steps_due: job.tuning.steps_before_leaping, leaps: false, leapt: 0 }
    }

    /// Moves on from a round that changed so many entries.
    pub fn advance(&mut self, changed: u64) {
        self.steps_due = if self.leaps {
            // Where many paths run side by side, a leap is mostly duplicates. It is repaid before the next.
            1 + self.leapt.saturating_sub(changed) / self.round_cost
        } else {
            self.steps_due.saturating_sub(1)
        };
        self.leaps = self.steps_due == 0 && changed <= self.round_cost;
    }
}
