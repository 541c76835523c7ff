//! The command line: one module for each command, and what they have in common.
//!
//! Data goes to stdout; progress and errors go to stderr.

pub mod commands;
pub mod connection;
mod contradictions;
mod endings;
pub mod exit;
pub mod host;
mod imports;
pub mod output;
pub mod parallel;
mod pipes;
mod places;
mod progress;
mod remote;
pub mod shapes;
pub mod table;
mod terminal;
mod unended;
pub mod units;
mod which_version;

// This puts the allocator that build.rs compiles before that crate's own, on the linker's command line.
use libmimalloc_sys as _;
