//! The reference reasoner: one thread, everything in memory, and short enough to check by eye.
//!
//! The engine's closures are checked against it, so it shares no planning, join or equality code with the engine.
//! It treats no rule specially by name or shape, except those that read lists. Start with [`Reasoner::close`].

mod cliques;
mod closure;
mod database;
mod join;
mod lists;
mod reasoner;
mod triple_set;
mod upper;

pub use closure::{Form, ReferenceClosure};
pub use reasoner::Reasoner;

/// A term's position in the reasoner's table of terms.
type Term = u32;

/// Subject, predicate and object.
type Triple = [Term; 3];

/// Which facts an atom ranges over: [`CLOSURE`], or those of a helper relation. These have its argument in place of a
/// predicate, or [`SAME_AS`] if it has none.
type Relation = usize;

const CLOSURE: Relation = 0;

/// `owl:sameAs` is numbered first, so it represents any clique that it joins.
const SAME_AS: Term = 0;
