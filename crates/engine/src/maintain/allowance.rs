//! Decides when a deletion should stop, and the closure be rebuilt instead.
//!
//! There is no telling in advance whether a deletion is nearly over or will go on for 40 rounds. So a changeset may spend
//! a fixed share of a rebuild's work on retiring, in both layers together. If it does not finish, only that share is
//! wasted. The work of adding triples is not counted, since a rebuild would have to add them too.
//!
//! A changeset that has retired little is likely to end soon, however dear its searches are. So it also has a reserve, which it
//! loses once it has retired too much.
//!
//! The share is divided among the workers. When one has used up its part, all stop, since the others would have to wait
//! for it.
//!
//! A rebuild needs the disk for a second closure. Where one worker lacks that, there is no limit.

use crate::{
    dataflow::Any,
    state::{Cardinalities, Store},
};

/// So many rounds are not held against a changeset, since a rebuild would take its own.
const FREE_ROUNDS: u64 = 64;
/// However small the closure, a rebuild counts as the work of so many empty rounds: on each worker, and on all together.
const OWN_ROUNDS_MIN: u64 = 8;
const SHARED_ROUNDS_MIN: u64 = 128;
/// The upper layer counts it as so many more, on all workers together. One changed triple there often replaces many facts, and
/// a small closure should not be rebuilt for that.
const UPPER_LAYER_ROUNDS: u64 = 512;
/// An empty round takes as long as this much work for each of [`Tuning::round_cost_triples`](crate::Tuning::round_cost_triples).
const ROUND_WORK: u64 = 4;
/// The work that a triple takes at the least, to be derived or to be retired.
const TRIPLE_WORK: u64 = 6;
/// What a plan takes before it has read anything.
const PLAN_WORK: u64 = 64;
/// A rebuild that takes over the stored terms and quads saves about this much work for each quad.
const QUAD_WORK: u64 = 16;
/// If one in so many triples of the input goes, the old closure no longer tells what a rebuild would derive.
const INPUT_PER_LOST_MIN: u64 = 12;
/// What is left must be enough for so many joins that are given up.
const TRIES_MIN: u64 = 8;
/// The reserve is this many times the share.
const RESERVE_FACTOR: u64 = 3;
/// A worker keeps its reserve until it has retired one in so many of its triples. Retiring one costs about twice as much as deriving one,
/// so from a third on it is cheaper to derive the rest anew. But the counts include the triples that were rewritten or retired before.
const TRIPLES_PER_RETIRED_MIN: u64 = 4;

/// What one worker may still spend.
#[derive(Clone)]
pub(crate) struct Allowance {
    /// With the reserve.
    work: u64,
    work_at_first: u64,
    reserve: u64,
    /// How many more triples it may retire before it loses the reserve.
    retirements: u64,
    rounds: u64,
    round_work: u64,
}

/// The size of the input, on all workers together.
#[derive(Clone, Copy, Default)]
pub(crate) struct InputSize {
    pub quads: u64,
    pub lost_triples: u64,
}

impl Allowance {
    pub fn new(input: InputSize, store: &Store, cardinalities: &Cardinalities) -> Self {
        let (tuning, workers) = (&store.execution.tuning, store.execution.owning_workers() as u64);
        let round_work = ROUND_WORK * tuning.round_cost_triples;
        let doubt = (input.lost_triples * INPUT_PER_LOST_MIN) as f64 / input.quads.max(1) as f64;
        let deriving = (cardinalities.total.all() * store.work_per_triple.max(TRIPLE_WORK)) as f64;
        let rebuild = (deriving * (1.0 - doubt)) as u64 + QUAD_WORK * input.quads;
        let own = ((rebuild + SHARED_ROUNDS_MIN * round_work) / workers + OWN_ROUNDS_MIN * round_work).max(1);
        let work = (tuning.deletion_work_max * own as f64) as u64;
        let (reserve, retirements) = (
            work.saturating_mul(RESERVE_FACTOR),
            cardinalities.total.all() / workers / TRIPLES_PER_RETIRED_MIN,
        );
        let whole = work.saturating_add(reserve);
        Self { work: whole, work_at_first: work, reserve: whole - work, retirements, rounds: 0, round_work }
    }

    /// The vote on whether some worker lacks the room for a rebuild.
    pub fn vote_on_room(store: &Store) -> Any {
        Any(store.execution.tuning.lacks_room_for_rebuild)
    }

    /// Takes in the outcome of that vote.
    pub fn lift_if(&mut self, lacks_room: bool) {
        if lacks_room {
            (self.work, self.reserve) = (u64::MAX, 0);
        }
    }

    /// Adds the fixed amount that only the upper layer may spend.
    pub fn add_for_upper_layer(&mut self, store: &Store) {
        let own = UPPER_LAYER_ROUNDS * self.round_work / store.execution.owning_workers() as u64;
        self.work = self.work.saturating_add((store.execution.tuning.deletion_work_max * own as f64) as u64);
    }

    /// Returns false if too little is left for the join that has to start from these `triples` next.
    pub fn spend_on_retiring(&mut self, triples: u64) -> bool {
        if triples > self.retirements {
            let reserve = std::mem::take(&mut self.reserve);
            self.spend(reserve);
        }
        self.retirements = self.retirements.saturating_sub(triples);
        self.spend(triples * TRIPLE_WORK) > triples * TRIPLE_WORK
    }

    /// The work that a join of so many `plans` may take. It is none if that would not get it through its `given` triples.
    pub fn for_join(&mut self, plans: usize, given: u64) -> u64 {
        let left = self.spend(plans as u64 * PLAN_WORK);
        if given * TRIPLE_WORK > left { 0 } else { left }
    }

    /// The work of so many empty `rounds`, as far as it can be spared for a join that may be given up.
    pub fn for_a_try(&self, rounds: u64) -> u64 {
        (rounds * self.round_work).min(self.work / TRIES_MIN)
    }

    /// Raises what is left to half of the whole, for a deletion's last join. By then a rebuild would save little.
    pub fn top_up(&mut self) {
        self.work = self.work.max(self.work_at_first / 2);
    }

    pub fn spend_on_round(&mut self) {
        self.rounds += 1;
        self.spend(if self.rounds > FREE_ROUNDS { self.round_work } else { 0 });
    }

    /// Returns what is left.
    pub fn spend(&mut self, work: u64) -> u64 {
        self.work = self.work.saturating_sub(work);
        self.work
    }
}
