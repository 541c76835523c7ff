//! SPARQL's operators, functions and aggregates, for queries and rules alike.
//!
//! An expression is compiled once into a [`Formula`], which is then applied to rows of [`Value`]s. An [`Accumulator`] is one
//! aggregate of one group. Terms come and go as canonical N-Triples text, so nothing here knows of ids or of where rows come from.
//!
//! Wherever a result is an `Option`, `None` is what SPARQL calls an error.

mod aggregate;
mod arithmetic;
mod calendar;
mod cast;
mod compile;
mod decimal;
mod error;
mod formula;
mod functions;
mod limited;
mod numeral;
mod operands;
mod order;
mod pattern;
mod range;
mod strings;
mod sum;
mod tags;
mod value;
mod xpath;

pub use aggregate::{Accumulator, Aggregate};
pub use calendar::{Temporal, start_of_part};
pub use cast::INTEGERS;
pub use compile::CompileOptions;
pub use error::{CompileError, OverLimit};
pub use formula::Formula;
pub use functions::Needs;
pub use limited::{PATTERN_BYTES_MAX, PatternError, RecentPatterns, compile_within};
pub use numeral::Numeral;
pub use operands::{operands, operands_mut};
pub use order::OrderKey;
pub use range::{ValueKey, ValueRange};
pub use spargebra::algebra::Expression;
pub use tags::{Counterpart, HoldsTag, as_tag, gives_tag, ignore_case_of_tags, shows_tag};
pub use value::Value;
