//! Keeps a closure right when triples go as well as come: by [`deletion`] in the lower layer of rules, and by following that layer's
//! net change in the [`upper`] one.

mod deletion;
mod upper;

pub(crate) use self::{
    deletion::{Allowance, Context, Deletion, Input, Retirements},
    upper::Upper,
};
