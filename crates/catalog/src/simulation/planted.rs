//! The bug that is planted in this thread's simulation.

use std::cell::Cell;

thread_local! {
    pub(super) static PLANTED: Cell<&'static str> = const { Cell::new("") };
}

pub fn planted(bug: &str) -> bool {
    PLANTED.get() == bug
}
