//! A partition's changes in order, which are unpacked a few at a time.

use tessera_store::Quad;

/// About so many quads are worked on at a time, which stay in the core's cache.
pub(super) const STRETCH_QUADS: usize = 1024;

/// `refill` appends the next changes to a list, or nothing after the last.
pub(super) struct SortedChanges<'a> {
    refill: &'a mut dyn FnMut(&mut Vec<Quad>),
    quads: Vec<Quad>,
    passed: usize,
}

impl<'a> SortedChanges<'a> {
    pub fn new(refill: &'a mut dyn FnMut(&mut Vec<Quad>)) -> Self {
        Self { refill, quads: Vec::new(), passed: 0 }
    }

    /// Some of the next changes, unless there are no more.
    #[inline]
    pub fn ahead(&mut self) -> &mut [Quad] {
        if self.passed == self.quads.len() {
            self.quads.clear();
            self.passed = 0;
            (self.refill)(&mut self.quads);
        }
        &mut self.quads[self.passed..]
    }

    /// Takes so many of those that are [ahead](Self::ahead).
    #[inline]
    pub fn take(&mut self, count: usize) -> &[Quad] {
        self.passed += count;
        &self.quads[self.passed - count..self.passed]
    }

    #[inline]
    pub fn peek(&mut self) -> Option<Quad> {
        self.ahead().first().copied()
    }

    #[inline]
    pub fn next_if(&mut self, is_wanted: impl FnOnce(&Quad) -> bool) -> Option<Quad> {
        self.peek().filter(is_wanted).inspect(|_| self.passed += 1)
    }
}
