//! Keeps one query within its memory, and gives whoever runs it regular chances to stop it.

use std::cell::Cell;

use crate::Error;
use crate::error::Result;

/// What one query may use.
#[derive(Clone, Copy)]
pub struct Limits<'a> {
    /// For rows in flight, and for sorting, grouping and joining.
    pub memory_bytes: usize,
    /// Called every few milliseconds of work. It may block to let others go first; an error ends the query.
    pub proceed: &'a dyn Fn() -> Result<()>,
}

pub(super) struct Budget<'a> {
    limits: Limits<'a>,
    used_bytes: Cell<usize>,
    /// At most those of the limits.
    allowed_bytes: Cell<usize>,
    ticks: Cell<u32>,
}

impl<'a> Budget<'a> {
    pub fn new(limits: Limits<'a>) -> Self {
        Self {
            limits,
            used_bytes: Cell::new(0),
            allowed_bytes: limits.memory_bytes.into(),
            ticks: Cell::new(0),
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.limits.memory_bytes
    }

    /// From now on, no more than so many `bytes` may be taken on top of those that are.
    pub fn allow_only(&self, bytes: usize) {
        self.allowed_bytes.set(self.used_bytes.get().saturating_add(bytes).min(self.limits.memory_bytes));
    }

    pub fn proceed(&self) -> Result<()> {
        (self.limits.proceed)()
    }

    /// [`Budget::proceed`] for inner loops.
    pub fn tick(&self) -> Result<()> {
        self.ticks.set(self.ticks.get().wrapping_add(1));
        if self.ticks.get().is_multiple_of(1024) { self.proceed() } else { Ok(()) }
    }

    /// Takes `bytes` until the result is dropped.
    pub fn hold(&self, bytes: usize) -> Result<Reservation<'_>> {
        let mut held = Reservation { budget: self, bytes: 0 };
        held.grow(bytes)?;
        Ok(held)
    }
}

/// Some of the memory budget.
pub(super) struct Reservation<'a> {
    budget: &'a Budget<'a>,
    bytes: usize,
}

impl Reservation<'_> {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn grow(&mut self, bytes: usize) -> Result<()> {
        let Budget { used_bytes, allowed_bytes, limits, .. } = self.budget;
        if bytes > allowed_bytes.get() - used_bytes.get() {
            return Err(Error::OverLimit(format!(
                "the query needs more than its {} MiB of memory: make it more selective, add a LIMIT, \
                 or work on an export",
                limits.memory_bytes >> 20
            )));
        }
        used_bytes.set(used_bytes.get() + bytes);
        self.bytes += bytes;
        Ok(())
    }

    pub fn release(&mut self) {
        self.budget.used_bytes.set(self.budget.used_bytes.get() - std::mem::take(&mut self.bytes));
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.release();
    }
}
