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
    /// Those of them that [`Budget::allow_only`] bounds.
    bounded_bytes: Cell<usize>,
    allowed_bytes: Cell<usize>,
    ticks: Cell<u32>,
}

impl<'a> Budget<'a> {
    pub fn new(limits: Limits<'a>) -> Self {
        Self {
            limits,
            used_bytes: Cell::new(0),
            bounded_bytes: Cell::new(0),
            allowed_bytes: usize::MAX.into(),
            ticks: Cell::new(0),
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.limits.memory_bytes
    }

    /// From now on, no more than so many `bytes` may be taken on top of those that are.
    pub fn allow_only(&self, bytes: usize) {
        self.allowed_bytes.set(self.bounded_bytes.get().saturating_add(bytes));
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
        let mut held = Reservation { budget: self, bytes: 0, is_bounded: true };
        held.grow(bytes)?;
        Ok(held)
    }

    /// For memory that depends on a LIMIT or a cache. It counts only against the query's limit, and so cannot move the end of a trial.
    pub fn hold_beside_trial(&self) -> Reservation<'_> {
        Reservation { budget: self, bytes: 0, is_bounded: false }
    }
}

/// Some of the memory budget.
pub(super) struct Reservation<'a> {
    budget: &'a Budget<'a>,
    bytes: usize,
    is_bounded: bool,
}

impl Reservation<'_> {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn grow(&mut self, bytes: usize) -> Result<()> {
        let Budget { used_bytes, bounded_bytes, allowed_bytes, limits, .. } = self.budget;
        let bounded = if self.is_bounded { bytes } else { 0 };
        if bytes > limits.memory_bytes - used_bytes.get()
            || bounded > allowed_bytes.get() - bounded_bytes.get()
        {
            return Err(Error::OverLimit(format!(
                "the query needs more than its {} MiB of memory: make it more selective, add a LIMIT, \
                 or work on an export",
                limits.memory_bytes >> 20
            )));
        }
        used_bytes.set(used_bytes.get() + bytes);
        bounded_bytes.set(bounded_bytes.get() + bounded);
        self.bytes += bytes;
        Ok(())
    }

    pub fn release(&mut self) {
        let bytes = std::mem::take(&mut self.bytes);
        self.budget.used_bytes.update(|used| used - bytes);
        if self.is_bounded {
            self.budget.bounded_bytes.update(|bounded| bounded - bytes);
        }
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.release();
    }
}
