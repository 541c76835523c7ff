//! Keeps a closure right when triples go as well as come: by [`deletion`] in the lower layer of rules, and by following that layer's
//! net change in the [`upper`] one.
//!
//! Both work on sets of [`Triples`], run their joins through a [`Context`], and give way to a rebuild when their [`Allowance`] is spent.

mod allowance;
mod context;
mod deletion;
mod triples;
mod upper;

pub(crate) use self::{
    allowance::{Allowance, InputSize},
    context::Context,
    deletion::{Deletion, Retirements},
    upper::Upper,
};
use self::{
    context::Earlier,
    triples::{Triples, find, for_each_portion},
};
