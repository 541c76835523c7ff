//! Chooses between seeks and a scan, and has the disk fetch blocks before they are wanted.
//!
//! The system's own reading ahead is off for segments, since it takes look-ups that lie megabytes apart for a scan. Nothing here
//! begins before a read has had to wait, so it costs nothing while the page cache has the file.

use std::{ops::Range, sync::Arc, time::Duration};

use super::{
    BlockBytes, Ends,
    hot::{Extent, LastGroup},
};

/// A request costs a disk as much as reading so many more bytes.
pub(super) const SEEK_BYTES: u64 = 24 << 10;
/// The same for a call to the system, and bytes in the page cache.
const CALL_BYTES: u64 = 3 << 10;
/// The most that the disk is asked for in advance, and that is copied from the page cache at a time.
const FETCHED_BYTES_MAX: u64 = 1 << 20;
const COPIED_BYTES_MAX: u64 = 32 << 10;
/// How far beyond its block a scan of a mapping prefetches.
const GUESSED_BYTES: u64 = 3 << 10;
/// One in so many copies from a mapping is timed, since the clock costs a good part of one.
const TIMED_EVERY: u8 = 8;
/// A read that takes longer has not come from the page cache.
pub(super) const CACHED_READ_TIME_MAX: Duration = Duration::from_micros(50);

/// What one reader of a list of blocks keeps between its reads.
#[derive(Debug, Default)]
pub(crate) struct ReadAhead {
    /// It begins with the bytes of the list that were last `copied`. They have not been checked.
    buffer: Option<Arc<Vec<u8>>>,
    pub(super) copied: Range<u64>,
    pub(super) cached: Option<Arc<Extent>>,
    pub(super) group: LastGroup,
    pub(super) ends: Ends,
    /// Up to where the list has been prefetched.
    pub(super) prefetched: u64,
    copies: u8,
    /// The last block that was asked for.
    last: Range<u64>,
    copying: Stretch,
    fetching: Stretch,
    /// Up to where the disk has been asked, if the reader has had to wait.
    pub(super) fetched: Option<u64>,
    /// Whether it has had to since it last [said what it will want](super::Blocks::announce).
    pub(super) has_waited: bool,
}

/// Reads that lie so close together that a scan is cheaper.
#[derive(Debug, Default)]
struct Stretch {
    start: u64,
    /// What a scan would have saved lately, in bytes.
    saved: u64,
}

impl Stretch {
    /// Takes note of a read at `start`, after a `gap`. Returns how far to read beyond it: no more than is lost by not having begun
    /// earlier, and no more than the stretch is long.
    fn reach(&mut self, start: u64, gap: u64, request_bytes: u64, bytes_max: u64) -> u64 {
        self.saved = (self.saved + request_bytes).saturating_sub(gap).min(2 * bytes_max);
        if self.saved == 0 {
            self.start = start;
        }
        (self.saved / 2).min(start - self.start)
    }
}

impl ReadAhead {
    /// Takes note that a `block` is wanted. Returns up to where to copy, and what to have the disk fetch.
    #[inline]
    pub(super) fn plan(&mut self, block: Range<u64>) -> (u64, Option<Range<u64>>) {
        let Range { start, end } = block;
        let last = std::mem::replace(&mut self.last, block);
        let gap = if start < last.start { u64::MAX } else { start.saturating_sub(last.end) };
        let copied = self.copying.reach(start, gap, CALL_BYTES, COPIED_BYTES_MAX);
        let reach = self.fetching.reach(start, gap, SEEK_BYTES, FETCHED_BYTES_MAX);
        if start < last.start {
            (self.fetched, self.prefetched) = (None, 0);
        }
        let fetched = self.fetched.as_mut().filter(|it| reach >= SEEK_BYTES && **it < end + reach / 2);
        (end + copied, fetched.map(|it| std::mem::replace(it, end + reach).max(start)..end + reach))
    }

    /// What to prefetch after a block with this `end`, if the [plan](Self::plan) is to go on far beyond it.
    #[inline]
    pub(super) fn guess(&mut self, end: u64, planned_end: u64) -> Option<Range<u64>> {
        let guessed = self.prefetched.max(end)..end + GUESSED_BYTES;
        (planned_end > guessed.end && !guessed.is_empty())
            .then_some(guessed)
            .inspect(|it| self.prefetched = it.end)
    }

    #[inline]
    pub(super) fn is_due_for_timing(&mut self) -> bool {
        self.copies = (self.copies + 1) % TIMED_EVERY;
        self.copies == 1
    }

    /// The start of the buffer, for some `bytes` of the list.
    #[inline]
    pub(super) fn room_for(&mut self, bytes: Range<u64>) -> &mut [u8] {
        let (shared, length) = (self.buffer.get_or_insert_default(), (bytes.end - bytes.start) as usize);
        if Arc::strong_count(shared) > 1 {
            *shared = Arc::default();
        }
        let buffer = Arc::get_mut(shared).expect("it is not shared");
        if buffer.len() < length {
            buffer.clear();
            buffer.reserve(length);
            buffer.resize(buffer.capacity(), 0);
        }
        self.copied = 0..0;
        &mut buffer[..length]
    }

    /// A `part` of the buffer.
    #[inline]
    pub(super) fn share(&mut self, part: Range<usize>) -> BlockBytes<'static> {
        BlockBytes::Shared(self.buffer.get_or_insert_default().clone(), part)
    }
}

#[test]
fn only_reads_that_lie_close_together_become_a_scan() {
    // (mean distance between blocks of 1,000 bytes, the least and the most of the file that is fetched in advance)
    for (distance, least, most) in [(1, 0.99, 1.1), (10_000, 0.97, 1.02), (200_000, 0.0, 0.005)] {
        let (mut random, mut end, mut fetched) = (fastrand::Rng::with_seed(3), 0, Vec::new());
        let mut ahead = ReadAhead { fetched: Some(0), ..ReadAhead::default() };
        for _ in 0..20_000 {
            end += random.u64(..2 * distance) + 1_000;
            fetched.extend(ahead.plan(end - 1_000..end).1);
        }
        let bytes: u64 = fetched.iter().map(|it| it.end - it.start).sum();
        assert!((least..=most).contains(&(bytes as f64 / end as f64)), "{bytes} of {end}");
        assert!(fetched.is_sorted_by(|a, b| a.end <= b.start) && fetched.len() as u64 <= end / 200_000);
    }
}
