//! Reads a stack of sorted runs of quads as if it were one.

use std::sync::Arc;

use super::{Change, Quad, QuadRun, Stamp, block::QuadUnpacker, format_9, graph_bit};
use crate::{
    Entry, Flags, Id, Segment, SortedRun, Span, blocks::ReadAhead, gallop, sorted_run::Lender, table::Finger,
};

/// Unpacking a block takes as long as so many searches for single triples in it.
const PROBES_MAX: usize = 16;

/// Yields one quad for each triple, graph and time, whatever its change: the one in the newest run.
/// Any sequence of look-ups is right; a rising one reads each block at most once.
#[derive(Debug)]
pub struct QuadReader<'a> {
    /// Oldest first.
    cursors: Vec<QuadCursor<'a>>,
    /// Quads of triples before this are passed over.
    start: Entry,
    /// No quad of this triple or a later one has been passed yet.
    untouched: Entry,
}

#[derive(Debug)]
struct QuadCursor<'a> {
    run: &'a QuadRun,
    /// The entries that its blocks may borrow their triples from.
    lender: Option<Lender<'a>>,
    /// The graphs that are wanted, and their bits, unless all are.
    wanted: Option<(&'a [Id], u64)>,
    /// The times that are wanted, unless all are.
    times: Option<&'a [u64]>,
    next_block: usize,
    firsts: Finger<Entry>,
    ahead: ReadAhead,
    unpacker: QuadUnpacker,
    /// Those of the block before `next_block`, and how many of them have been passed.
    quads: Vec<Quad>,
    passed: usize,
    /// After a [probe](Self::probe), `quads` has only that of one triple of the next block, and this is the triple after it.
    probed_until: Entry,
    /// How often the next block has been probed.
    probes: usize,
}

impl<'a> QuadReader<'a> {
    /// Reads `runs`, which come oldest first.
    pub fn new(runs: impl IntoIterator<Item = &'a QuadRun>) -> Self {
        Self::borrowing(runs.into_iter().map(|run| (run, None)))
    }

    /// The same for the quads of `segments`.
    pub fn of(segments: &'a [Arc<Segment>]) -> Self {
        Self::borrowing(segments.iter().map(|segment| (&segment.quads, Some(&segment.by_subject))))
    }

    fn borrowing(runs: impl Iterator<Item = (&'a QuadRun, Option<&'a SortedRun>)>) -> Self {
        let cursor = |(run, entries): (&'a QuadRun, _)| QuadCursor {
            run,
            lender: run.lender.as_ref().or(entries).map(Lender::new),
            wanted: None,
            times: None,
            next_block: 0,
            firsts: Finger::default(),
            ahead: ReadAhead::default(),
            unpacker: QuadUnpacker::default(),
            quads: Vec::new(),
            passed: 0,
            probed_until: Entry::default(),
            probes: 0,
        };
        let cursors = runs.filter(|(run, _)| run.bytes() > 0).map(cursor).collect();
        Self { cursors, start: Entry::default(), untouched: Entry::default() }
    }

    /// Yields only the quads of `graphs`, which must be sorted.
    #[must_use]
    pub(crate) fn only(mut self, graphs: &'a [Id]) -> Self {
        let bits = graphs.iter().fold(0, |bits, &graph| bits | graph_bit(graph));
        self.cursors.iter_mut().for_each(|cursor| cursor.wanted = Some((graphs, bits)));
        self
    }

    /// Yields only the quads of these `times`, which must be sorted.
    #[must_use]
    pub fn only_at(mut self, times: &'a [u64]) -> Self {
        self.cursors.iter_mut().for_each(|cursor| cursor.times = Some(times));
        self
    }

    /// The quads that are held, of the triples in a span by subject.
    #[inline]
    pub fn within(&mut self, span: Span) -> impl Iterator<Item = Quad> {
        let mut history = self.history(span).peekable();
        std::iter::from_fn(move || {
            loop {
                let quad = history.next()?;
                let is_last =
                    history.peek().is_none_or(|it| (it.triple, it.graph) != (quad.triple, quad.graph));
                if is_last && quad.stamp.change() == Change::Added {
                    return Some(quad);
                }
            }
        })
    }

    /// All additions and deletions of those triples.
    #[inline]
    pub fn history(&mut self, span: Span) -> impl Iterator<Item = Quad> {
        self.go_to(span.start);
        let all = std::iter::from_fn(move || self.next_before(span.end));
        all.filter(|quad| quad.stamp.change() != Change::Forgotten)
    }

    /// No triple from `start` up to the one returned has a quad. This reads only the blocks that may have one of `start`.
    pub fn first_possible(&mut self, start: Entry) -> Entry {
        self.go_to(start);
        let first = |cursor: &mut QuadCursor| {
            if let Some(first) = cursor.probe(start) {
                return Some(first);
            }
            cursor.head(start, start.successor());
            let unread = cursor.run.firsts.get_with(&mut cursor.firsts, cursor.next_block);
            cursor.quads.get(cursor.passed).map(|quad| quad.triple).or(unread)
        };
        self.cursors.iter_mut().filter_map(first).min().map_or(Entry::END, |first| first.max(start))
    }

    /// Some of the next quads, whatever their changes. There are none only if the next triple is not before `end`.
    #[inline]
    pub fn stretch_before(&mut self, end: Entry) -> &[Quad] {
        // The cursor with the least quad, and the least of the other cursors' quads.
        let (start, mut first, mut second) = (self.start, None::<(usize, Quad)>, None::<Quad>);
        for (position, cursor) in self.cursors.iter_mut().enumerate() {
            let Some(head) = cursor.head(start, end) else { continue };
            if first.is_none_or(|(_, other)| head.key() <= other.key()) {
                second = first.replace((position, head)).map(|(_, other)| other);
            } else if second.is_none_or(|other| head.key() < other.key()) {
                second = Some(head);
            }
        }
        let Some((position, first)) = first else { return &[] };
        if second.is_some_and(|second| second.key() == first.key()) {
            self.cursors[..position].iter_mut().for_each(|older| older.pass_if_at(first));
        }
        let (cursor, end) = (&mut self.cursors[position], second.map_or(end, |second| second.triple));
        let from = cursor.passed;
        cursor.passed = gallop(from + 1, cursor.quads.len(), |it| cursor.quads[it].triple < end);
        self.untouched = cursor.quads[cursor.passed - 1].triple.successor();
        &cursor.quads[from..cursor.passed]
    }

    /// Where to [go](Self::go_to) with another reader to get the triples that this one has not come to.
    pub fn position(&self) -> Entry {
        self.untouched
    }

    /// Goes on with the first quad of the bare triple `start`, or of a later one.
    #[inline]
    pub fn go_to(&mut self, start: Entry) {
        if start < self.untouched {
            self.cursors.iter_mut().for_each(|cursor| cursor.rewind(start));
        }
        (self.start, self.untouched) = (start, start);
    }

    #[inline]
    fn next_before(&mut self, end: Entry) -> Option<Quad> {
        let (start, mut first) = (self.start, None::<Quad>);
        for head in self.cursors.iter_mut().filter_map(|cursor| cursor.head(start, end)) {
            if first.is_none_or(|other| head.key() <= other.key()) {
                first = Some(head);
            }
        }
        let first = first?;
        self.cursors.iter_mut().for_each(|cursor| cursor.pass_if_at(first));
        self.untouched = first.triple.successor();
        Some(first)
    }
}

impl Iterator for QuadReader<'_> {
    type Item = Quad;

    #[inline]
    fn next(&mut self) -> Option<Quad> {
        self.next_before(Entry::END)
    }
}

impl QuadCursor<'_> {
    /// Moves to the first quad from `start` on, and returns it if it is before `end`.
    #[inline]
    fn head(&mut self, start: Entry, end: Entry) -> Option<Quad> {
        if self.quads.get(self.passed).is_none_or(|quad| quad.triple < start) {
            self.seek(start, end);
        }
        self.quads.get(self.passed).copied().filter(|quad| quad.triple < end)
    }

    #[inline]
    fn pass_if_at(&mut self, quad: Quad) {
        self.passed += usize::from(self.quads.get(self.passed).map(Quad::key) == Some(quad.key()));
    }

    /// Moves to the quads of a `triple` without unpacking their block, if that borrows all its triples. Returns a triple that is no
    /// later than the first with a quad.
    fn probe(&mut self, triple: Entry) -> Option<Entry> {
        let (firsts, lender) = (&self.run.firsts, self.lender.as_mut()?);
        let takes_all = self.wanted.is_none() && self.times.is_none() && !self.run.is_old;
        (takes_all && self.quads.last().is_none_or(|last| last.triple < triple)).then_some(())?;
        let begun = firsts.partition_point_with(&mut self.firsts, self.next_block, |first| first < triple);
        let end = firsts.get_with(&mut self.firsts, begun).unwrap_or(Entry::END);
        (begun > self.next_block && triple < end).then_some(())?;
        if self.probes == 0 || begun - 1 > self.next_block {
            self.probes = 0;
            lender.open(self.unpacker.unpack_labels(&self.run.blocks.get_next(begun - 1, &mut self.ahead))?);
        }
        (self.probes < PROBES_MAX).then_some(())?;
        (self.next_block, self.probed_until, self.passed) = (begun - 1, triple.successor(), 0);
        self.probes += 1;
        self.quads.clear();
        let Some((entry, row)) = lender.first_from(triple) else { return Some(end) };
        if entry.bare() != triple || !entry.flags().has(Flags::ASSERTED) {
            return Some(entry.bare().max(self.probed_until).min(end));
        }
        let quad = self.unpacker.labelled(triple, || lender.asserted_before(row));
        self.quads.push(quad.unwrap_or_else(|| self.run.blocks.refuse("a block of quads does not unpack")));
        Some(triple)
    }

    fn seek(&mut self, mut start: Entry, end: Entry) {
        let firsts = &self.run.firsts;
        loop {
            self.passed += self.quads[self.passed..].partition_point(|quad| quad.triple < start);
            if self.passed < self.quads.len()
                || end <= self.probed_until
                || firsts.get_with(&mut self.firsts, self.next_block).is_none_or(|first| first >= end)
            {
                return;
            }
            start = start.max(std::mem::take(&mut self.probed_until));
            // The quads of one triple may begin in the block before the first that starts with it.
            let begun =
                firsts.partition_point_with(&mut self.firsts, self.next_block + 1, |first| first < start);
            self.read(begun - 1);
        }
    }

    fn read(&mut self, block: usize) {
        (self.next_block, self.passed, self.probes) = (block + 1, 0, 0);
        self.quads.clear();
        if self.wanted.is_some_and(|(_, bits)| bits & self.run.graph_bits.at(block) == 0)
            || self.times.is_some_and(|times| are_all_later(times, self.run.latest.at(block)))
        {
            return;
        }
        let bytes = &mut &self.run.blocks.get_next(block, &mut self.ahead)[..];
        let unpacked = match self.run.is_old {
            true => format_9::unpack(bytes, &mut self.quads),
            false => self.unpacker.unpack_stored(bytes, self.lender.as_mut(), &mut self.quads),
        };
        if unpacked.is_none() {
            self.run.blocks.refuse("a block of quads does not unpack");
        }
        if let Some((graphs, _)) = self.wanted {
            self.quads.retain(|quad| graphs.binary_search(&quad.graph).is_ok());
        }
        if let Some(times) = self.times {
            self.quads.retain(|quad| times.binary_search(&quad.stamp.time()).is_ok());
        }
    }

    fn rewind(&mut self, start: Entry) {
        self.passed = 0;
        if self.quads.first().is_none_or(|first| first.triple >= start) {
            (self.next_block, self.probed_until, self.probes) = Default::default();
            self.quads.clear();
        }
    }
}

/// Whether the sorted `times` are of later batches than a block's `latest`. Bare sequence numbers sort before all times with a cause,
/// so only their batches can be compared. No closure has both kinds, since an upgrade rebuilds it from the batches.
fn are_all_later(times: &[u64], latest: u64) -> bool {
    let sequence = |time| Stamp::new(time, Change::Added).sequence();
    times.first().is_none_or(|&first| sequence(first) > sequence(latest))
}

#[test]
fn blocks_of_earlier_batches_are_passed_over() {
    let with_cause = |sequence| Stamp::of_batch(sequence, super::Cause::Supply, true).time();
    let latest = [6, 7, with_cause(6), with_cause(7), with_cause(9)];
    assert_eq!(
        latest.map(|it| are_all_later(&Stamp::times_of(&[7, 8]), it)),
        [true, false, true, false, false]
    );
}
