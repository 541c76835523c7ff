//! The operators that a round is made of. Each runs on all workers at once.
//!
//! A [`join()`] carries out plans, and ships partial matches as [`rows`]. It yields [`candidates`], or the [`members`] of groups if it
//! aggregates. [`insert()`] stores the candidates that are new. [`components`] finds the connected components of a graph.
//! A [`range_index`] lets a join of a few rows find the ranges that meet theirs.

mod candidates;
mod changes;
pub(crate) mod components;
mod insert;
mod join;
mod members;
pub(crate) mod range_index;
mod rows;

#[cfg(feature = "fuzzing")]
pub(crate) use self::{candidates::PRODUCTS, join::ROWS};
pub(crate) use self::{
    candidates::{CANDIDATES, CandidateOutbox, Candidates, Derivations, Portion, SentFilter, Waiting},
    components::{Forest, Known, Link, Links, Roots, StoredVertex, Vertex, union_find},
    insert::{Filing, Inserted, link},
    join::{Doubling, JoinInput, Neighbours, RunAhead, fetch_texts, join, within_limits},
    members::{MemberCount, Members},
};
