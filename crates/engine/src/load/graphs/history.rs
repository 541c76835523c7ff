//! Folds what is stored of one triple in one graph with a changeset's changes to it.
//!
//! Invariant: each stamp says whether the graph holds the triple after its batch, so a reader needs only the last. And each has its
//! [`Cause`], so all of them can be worked out anew when an earlier one comes or goes.

use tessera_rdf::{Action, Band, Standing};
use tessera_store::{Cause, Change, Entry, Id, Quad, QuadWriter, Stamp};

use super::net::Clearings;
use crate::execution::Changeset;

/// What a row that empties a graph can do. An end does the same in any band.
const KINDS: [(Band, Action); 4] = [
    (Band::Edit, Action::Clear),
    (Band::Release, Action::Clear),
    (Band::Reset, Action::Clear),
    (Band::Reset, Action::End),
];
const ENDS: usize = 3;

/// A graph that is cleared, the stamp of that, and its place in the changeset.
type Clearing = (Id, u64, u64);

/// The clearings of each of the [`KINDS`], in order. Most leave a masked triple as it is, and are then not looked at.
pub(super) struct BandedClearings([Vec<Clearing>; 4]);

impl BandedClearings {
    pub fn of(changeset: &Changeset, clearings: &Clearings) -> Self {
        let mut lists = <[Vec<_>; 4]>::default();
        for (&graph, own) in clearings {
            for (chunks, it) in own.iter().map(|it| (changeset.chunks_at(it.place), it)) {
                lists[if it.is_end { ENDS } else { chunks.band as usize }].push((
                    graph,
                    chunks.stamp,
                    it.place,
                ));
            }
        }
        Self(lists)
    }

    #[inline]
    pub fn of_graph(&self, graph: Id) -> [&[Clearing]; 4] {
        self.0
            .each_ref()
            .map(|all| &all[all.partition_point(|it| it.0 < graph)..all.partition_point(|it| it.0 <= graph)])
    }
}

/// A `standing` after those of a batch's `own` clearings and ends that come before a `place`, which are used up.
#[inline]
fn emptied(standing: Standing, band: Band, own: &mut [&[Clearing]; 2], place: u64) -> Standing {
    let has_any = |all: &mut &[Clearing]| {
        all.split_off(..all.partition_point(|it| it.2 < place)).is_some_and(|it| !it.is_empty())
    };
    match own.each_mut().map(has_any) {
        [_, true] => standing.after(band, Action::End),
        [true, _] => standing.after(band, Action::Clear),
        _ => standing,
    }
}

/// What is stored for a batch that has left a triple with this `standing`.
#[inline]
pub(super) fn stamp_of(sequence: u64, band: Band, standing: Standing) -> Stamp {
    let cause = match band {
        Band::Edit => Cause::Edit,
        Band::Reset => Cause::Reset,
        Band::Release if standing.is_supplied => Cause::Supply,
        Band::Release => Cause::Retraction,
    };
    Stamp::of_batch(sequence, cause, standing.is_asserted())
}

/// A row that does what the batch of a stored `stamp` did.
#[inline]
fn row_of(stamp: Stamp) -> (Band, Action) {
    match stamp.cause() {
        Cause::Edit => (Band::Edit, action_of(stamp)),
        Cause::Reset => (Band::Reset, action_of(stamp)),
        Cause::Supply => (Band::Release, Action::Add),
        Cause::Retraction => (Band::Release, Action::Delete),
    }
}

#[inline]
fn action_of(stamp: Stamp) -> Action {
    match stamp.change() {
        Change::Added => Action::Add,
        Change::DeletedEverywhere => Action::DeleteEverywhere,
        Change::Deleted | Change::Forgotten => Action::Delete,
    }
}

/// What batches have done to one triple in one graph. Each list is in order of time.
#[derive(Default)]
pub(super) struct History {
    /// What is stored before the changeset, and after it.
    pub old: Vec<Stamp>,
    pub new: Vec<Stamp>,
    /// The changeset's changes. The times are places in the changeset.
    pub changes: Vec<Stamp>,
}

impl History {
    pub fn clear(&mut self) {
        [&mut self.old, &mut self.new, &mut self.changes].into_iter().for_each(Vec::clear);
    }

    /// Works out `new`, given the `clearings` of the graph. If it `is_first`, a deletion from every graph leaves a stamp even if it
    /// does nothing, so that its sender can be told what still follows.
    #[inline]
    pub fn replay(&mut self, changeset: &Changeset, mut clearings: [&[Clearing]; 4], is_first: bool) {
        let Self { old, new, changes } = self;
        let mut kept = old.iter().copied().filter(|stamp| !changeset.forgets(stamp.sequence())).peekable();
        let changes = changes.iter().filter(|stamp| stamp.change() != Change::Forgotten);
        let mut changes = changes.map(|&stamp| (changeset.chunks_at(stamp.time()), stamp)).peekable();
        let mut standing = Standing::default();
        loop {
            let mattering = KINDS.into_iter().zip(clearings);
            let mattering = mattering.filter(|&((band, action), _)| standing.after(band, action) != standing);
            let next =
                mattering.filter_map(|(_, all)| all.first()).map(|it| (it.1, changeset.chunks_at(it.2).band));
            let next = next.chain(changes.peek().map(|(chunks, _)| (chunks.stamp, chunks.band)));
            let next = next.chain(kept.peek().map(|&stamp| (stamp.sequence(), row_of(stamp).0)));
            let Some((sequence, band)) = next.min() else { return };
            let passed = clearings
                .each_mut()
                .map(|all| all.split_off(..all.partition_point(|it| it.1 <= sequence)).unwrap_or_default());
            let mut own = [passed[band as usize], passed[ENDS]]
                .map(|all| &all[all.partition_point(|it| it.1 < sequence)..]);
            let (before, is_ended, mut is_named, mut is_tried) = (standing, !own[1].is_empty(), false, false);
            let is_cleared = is_ended || !own[0].is_empty();
            if let Some(stamp) = kept.next_if(|stamp| stamp.sequence() == sequence) {
                (standing, is_named) = (standing.after(band, row_of(stamp).1), true);
            }
            while let Some((_, change)) = changes.next_if(|it| it.0.stamp == sequence) {
                standing = emptied(standing, band, &mut own, change.time()).after(band, action_of(change));
                is_named |= change.change() != Change::DeletedEverywhere;
                is_tried |= change.change() == Change::DeletedEverywhere;
            }
            standing = emptied(standing, band, &mut own, u64::MAX);
            // A clearing by an edit leaves alone what is not asserted, so a later one may rely on no earlier one for a mask.
            let masks = band == Band::Edit && !standing.is_asserted();
            // An edit that follows an end is this batch's own, even if an earlier one said the same.
            let is_edited_anew = is_ended && standing.edit.is_some();
            if (is_named && (!is_cleared || masks)) || standing != before || is_edited_anew {
                new.push(stamp_of(
                    sequence,
                    if is_ended && !is_edited_anew { Band::Reset } else { band },
                    standing,
                ));
            } else if is_first && is_tried {
                // To repeat what the source has said changes nothing.
                new.push(stamp_of(sequence, Band::Release, standing));
            }
        }
    }

    /// Writes what turns `old` into `new`. That includes the last of `new`, unless nothing has changed. If a stamp goes, it is all of them,
    /// since a merge may be leaving out the old ones as [ended](tessera_store::Endings).
    #[inline]
    pub fn write_difference(&mut self, triple: Entry, graph: Id, quads: &mut QuadWriter) {
        let Self { old, new, changes: difference } = self;
        if old.is_empty() {
            return new.iter().for_each(|&stamp| quads.push(Quad { triple, graph, stamp }));
        }
        if old == new {
            return;
        }
        difference.clear();
        let gone = old.iter().filter(|it| new.binary_search_by_key(&it.time(), |new| new.time()).is_err());
        difference.extend(gone.map(|it| Stamp::new(it.time(), Change::Forgotten)));
        let is_whole = !difference.is_empty();
        difference.extend(
            new.iter().filter(|it| is_whole || Some(*it) == new.last() || old.binary_search(it).is_err()),
        );
        difference.sort_unstable();
        difference.iter().for_each(|&stamp| quads.push(Quad { triple, graph, stamp }));
    }
}

#[test]
fn a_history_that_loses_a_stamp_is_written_whole() {
    let supply = |sequence| Stamp::of_batch(sequence, Cause::Supply, true);
    let (retraction, mask) =
        (Stamp::of_batch(2, Cause::Retraction, false), Stamp::of_batch(4, Cause::Edit, false));
    let (old, new) = (vec![supply(1), retraction, supply(3), mask], vec![supply(1), mask]);
    let mut quads = QuadWriter::new(None);
    History { old, new: new.clone(), changes: Vec::new() }.write_difference(
        Entry::default(),
        Id::MIN,
        &mut quads,
    );
    let quads = quads.finish();
    let mut reader = tessera_store::QuadReader::new([&quads]);
    assert_eq!(Vec::from_iter(reader.history(tessera_store::Span::ALL).map(|it| it.stamp)), new);
}
