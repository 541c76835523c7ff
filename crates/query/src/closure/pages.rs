//! Takes partitions through the pages of a request.
//!
//! Each *fetch* is one round trip, for one page of each of some partitions. Fetches may start small and grow, so that a reader
//! that wants few rows causes little work.

use std::collections::VecDeque;

use crate::error::Result;
use crate::{Closure, Reply, Request};

/// The size of the first fetch of a reader that wants every row: enough to ask every partition at once.
pub(crate) const FETCH_ROWS: usize = 1 << 14;
/// The same for a reader that may stop early. The order of rows follows from the sizes of fetches, so a LIMIT has no say in them.
pub(crate) const FIRST_FETCH_ROWS: usize = 1 << 8;
pub(super) const PAGE_ROWS_MIN: usize = 4;
const GLANCE_ROWS: usize = 32;

/// The pages that are yet to be asked for. A cursor `C` says where a partition is to go on.
#[derive(Clone)]
pub(super) struct Pages<C> {
    waiting: VecDeque<(usize, C)>,
    /// How many rows the next fetch is for.
    pub rows: usize,
    rows_max: usize,
    /// Whether the next fetch is only for a few rows from one partition, which may be all that a LIMIT wants.
    pub begins_with_a_glance: bool,
}

impl<C> Pages<C> {
    /// The first fetch is for about `rows`, and each later one for four times as many, up to `rows_max`.
    pub fn growing(cursors: impl IntoIterator<Item = (usize, C)>, rows: usize, rows_max: usize) -> Self {
        Self {
            waiting: cursors.into_iter().collect(),
            rows: rows.clamp(PAGE_ROWS_MIN, rows_max),
            rows_max,
            begins_with_a_glance: false,
        }
    }

    /// Each fetch asks all of `partitions` that have more.
    pub fn of(partitions: &[usize], start: C) -> Self
    where
        C: Copy,
    {
        Self::growing(partitions.iter().map(|&partition| (partition, start)), usize::MAX, usize::MAX)
    }

    pub fn remain(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// `request` is told how many rows its page may have. `read` takes a reply apart, and returns the next cursor if there is more.
    pub fn fetch(
        &mut self,
        closure: &Closure,
        request: impl Fn(&C, usize) -> Request,
        mut read: impl FnMut(C, Reply) -> Result<Option<C>>,
    ) -> Result<()> {
        let (rows, partitions) = match std::mem::take(&mut self.begins_with_a_glance) {
            true => (self.rows.min(GLANCE_ROWS), 1),
            false => (self.rows, self.waiting.len().min(self.rows / PAGE_ROWS_MIN)),
        };
        let asked = Vec::from_iter(self.waiting.drain(..partitions));
        let requests =
            asked.iter().map(|(partition, cursor)| (*partition, request(cursor, rows / partitions)));
        for (reply, (partition, cursor)) in closure.ask(requests.collect())?.into_iter().zip(asked) {
            self.waiting.extend(read(cursor, reply)?.map(|next| (partition, next)));
        }
        self.rows = self.rows.saturating_mul(4).min(self.rows_max);
        Ok(())
    }
}
