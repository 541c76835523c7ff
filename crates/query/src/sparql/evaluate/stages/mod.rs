//! Spreads a heavy query over the cluster, as *stages* of *tasks*.
//!
//! A query first has a [trial] on one thread, which is all that a small one needs. If that takes too much, its plan is [cut] where
//! rows have to meet: at a group, a sort, DISTINCT or a hash join. The tasks of a stage all run the same piece of the plan, with
//! this same evaluator, each on its own *share* of the rows. They leave their output for the next stage in a [shuffle](crate::sparql::shuffle).
//!
//! Invariant: every row belongs to exactly one share, and a task depends on nothing but its plan, its share and the version. So any
//! node can run it, and run it again, as long as just one of its outputs is used.

mod cut;
mod split;
mod task;
mod trial;

pub(super) use self::split::contains;
pub use self::task::run_task;
pub(super) use self::trial::Trial;
