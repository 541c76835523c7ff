//! Keeps a closure right when triples are removed as well as added.
//!
//! [`deletion`] does that for the lower layer of rules. [`upper`] then updates the upper layer, from the net change of
//! the lower. Both work on sets of [`Triples`], run their joins through a [`Context`], and give way to a rebuild when
//! their [`Allowance`] is spent.

mod allowance;
mod context;
mod deletion;
mod early;
mod slices;
mod triples;
mod upper;

pub(crate) use self::{
    allowance::{Allowance, InputSize},
    context::Context,
    deletion::{Deletion, Retirements},
    early::{Early, Forecast},
    slices::{Slicing, next_slice},
    triples::Triples,
    upper::Upper,
};
use self::{
    context::Earlier,
    triples::{Runs, for_each_portion, waiting},
};
