//! Leaves out the histories that nothing can ask about any more. See journal/smaller-stores.md.
//!
//! A history has *ended* if only final releases have a stamp in it, the last of which has taken the triple away. A closure that is
//! computed anew from the batches has no such history, and whatever comes later finds the triple as if it had never been there.

use std::{path::Path, sync::Arc};

use super::{Cause, Change, Quad, QuadReader, QuadRun, QuadWriter};
use crate::{Entry, Segment, Span};

const HISTORIES_BETWEEN_PAUSES: usize = 1 << 16;

/// What a merge of a partition's oldest segments must know to leave out the histories that have ended.
#[derive(Clone, Copy, Debug, Default)]
pub struct Endings<'a> {
    /// The rising sequence numbers of the releases that are not withdrawn, and never will be.
    pub final_releases: &'a [u64],
    /// The segments that follow. A quad of theirs may take back a stamp, and so rely on those before it.
    pub later: &'a [Arc<Segment>],
}

impl QuadReader<'_> {
    /// Hands `take` the stamps of each triple in each graph, without those that are forgotten.
    pub(crate) fn for_each_history(mut self, mut take: impl FnMut(&[Quad])) {
        let mut open = Vec::<Quad>::new();
        loop {
            let stretch = self.stretch_before(Entry::END);
            open.extend(stretch.iter().filter(|it| it.stamp.change() != Change::Forgotten));
            let mut histories = open.chunk_by(|a, b| (a.triple, a.graph) == (b.triple, b.graph));
            let unfinished = if stretch.is_empty() { 0 } else { histories.next_back().map_or(0, <[_]>::len) };
            histories.for_each(&mut take);
            open.drain(..open.len() - unfinished);
            if stretch.is_empty() {
                return;
            }
        }
    }
}

impl Endings<'_> {
    /// The quads of the `oldest` segments, less those histories.
    pub(crate) fn leave_of(
        self,
        oldest: &[Arc<Segment>],
        scratch: Option<&Path>,
        pause: &dyn Fn(),
    ) -> QuadRun {
        let (mut left, mut later, mut count) =
            (QuadWriter::new(scratch), QuadReader::of(self.later), 0_usize);
        let is_final = |quad: &Quad| {
            quad.stamp.cause() != Cause::Edit
                && self.final_releases.binary_search(&quad.stamp.sequence()).is_ok()
        };
        QuadReader::of(oldest).for_each_history(|history| {
            let Quad { triple, stamp, .. } = history[history.len() - 1];
            let has_gone = stamp.change() == Change::Deleted && stamp.cause() != Cause::Supply;
            let has_ended = has_gone && history.iter().all(is_final) && {
                later.go_to(triple);
                later.stretch_before(Span::triple(triple).end).is_empty()
            };
            if !has_ended {
                left.extend(history);
            }
            count += 1;
            count.is_multiple_of(HISTORIES_BETWEEN_PAUSES).then(pause);
        });
        left.finish()
    }
}
