//! Compares sorted changes with what is stored about a partition's graphs.

use std::{collections::BTreeMap, path::Path};

use tessera_store::{
    Change, Entry, Id, Quad, QuadReader, QuadRun, QuadWriter, SortedRun, SortedRunWriter, Span, Stamp,
};

use super::sorted::SortedChanges;
use crate::execution::Changeset;

/// The places in the changeset at which each graph is cleared, in order.
pub(super) type Clearings = BTreeMap<Id, Vec<u64>>;

/// What a changeset comes to in one partition. Triples are by subject, and in the terms in which they were written.
#[derive(Debug)]
pub(crate) struct Netted {
    /// For the partition's next segment. Read alone, it tells rightly whether a graph holds a triple, if it has both.
    pub quads: QuadRun,
    /// The triples that some graph held before, and none holds now.
    pub lost: SortedRun,
}

/// Tells `gain` one quad of each triple that no graph held before, and some graph holds now.
/// With a `scratch` directory, the results are written to nameless files there.
pub(super) fn net(
    mut changes: SortedChanges,
    (changeset, clearings): (&Changeset, &Clearings),
    mut stored: QuadReader,
    scratch: Option<&Path>,
    gain: &mut dyn FnMut(&[Quad]),
) -> Netted {
    let (mut quads, mut lost) = (QuadWriter::new(scratch), SortedRunWriter::new(scratch));
    let mut history = History::default();
    // No triple from the present one up to this has stored quads.
    let mut next_stored = Entry::default();
    // The last label that added a new triple, and its stamp in a segment.
    let mut adding = None;
    while let Some(first @ Quad { triple, .. }) = changes.peek() {
        if triple >= next_stored {
            next_stored = stored.first_possible(triple);
        }
        // Nearly every change adds a triple that is new.
        let (ahead, mut plain) = (changes.ahead(), 0);
        while let [change, next, ..] = &mut ahead[plain..]
            && change.triple < next_stored.min(next.triple)
        {
            let label = (change.graph, change.stamp);
            if adding.is_none_or(|(known, _)| known != label) {
                let adds = change.stamp.change() == Change::Added && is_after_clearings(*change, clearings);
                adding = adds.then(|| (label, Stamp::new(changeset.stamp_at(label.1.time()), Change::Added)));
            }
            let Some((_, stamp)) = adding else { break };
            change.stamp = stamp;
            plain += 1;
        }
        if plain > 0 {
            let added = changes.take(plain);
            quads.extend(added);
            gain(added);
            continue;
        }
        let mut old = stored.history(Span::triple(triple)).peekable();
        let (mut was_asserted, mut is_asserted) = (false, false);
        // These come with the first graph, and count as deletions from that and from each of the others.
        let mut deleted_everywhere = Vec::new();
        while let Some(graph) =
            changes.peek().iter().filter(|it| it.triple == triple).chain(old.peek()).map(|it| it.graph).min()
        {
            history.clear();
            while let Some(quad) = old.next_if(|quad| quad.graph == graph) {
                history.old.push(quad.stamp);
            }
            while let Some(quad) = changes.next_if(|change| (change.triple, change.graph) == (triple, graph))
            {
                match quad.stamp.change() {
                    Change::DeletedEverywhere => {
                        deleted_everywhere.push(Stamp::new(quad.stamp.time(), Change::Deleted))
                    }
                    _ => history.changes.push(quad.stamp),
                }
            }
            if !deleted_everywhere.is_empty() {
                history.changes.extend(&deleted_everywhere);
                history.changes.sort_unstable();
            }
            was_asserted |= is_held(&history.old);
            history.replay(changeset, clearings.get(&graph).map_or(&[], Vec::as_slice));
            is_asserted |= is_held(&history.new);
            history.write_difference(triple, graph, &mut quads);
        }
        match (was_asserted, is_asserted) {
            (false, true) => gain(&[first]),
            (true, false) => lost.push(triple),
            _ => {}
        }
    }
    Netted { quads: quads.finish(), lost: lost.finish() }
}

#[inline]
fn is_after_clearings(change: Quad, clearings: &Clearings) -> bool {
    clearings.get(&change.graph).and_then(|places| places.last()).is_none_or(|&at| at <= change.stamp.time())
}

fn is_held(stamps: &[Stamp]) -> bool {
    stamps.last().is_some_and(|last| last.change() == Change::Added)
}

/// What batches have done to one triple in one graph. Each list is in order of time.
#[derive(Default)]
struct History {
    /// What is stored before the changeset, and after it. The times are sequence numbers.
    old: Vec<Stamp>,
    new: Vec<Stamp>,
    /// The changeset's changes. The times are places in the changeset.
    changes: Vec<Stamp>,
}

impl History {
    fn clear(&mut self) {
        [&mut self.old, &mut self.new, &mut self.changes].into_iter().for_each(Vec::clear);
    }

    /// Works out `new`, given the places in the changeset at which the graph is cleared.
    #[inline]
    fn replay(&mut self, changeset: &Changeset, mut clearings: &[u64]) {
        let Self { old, new, changes } = self;
        let mut kept = old.iter().copied().filter(|stamp| !changeset.forgets(stamp.time())).peekable();
        let changes = changes.iter().filter(|stamp| stamp.change() != Change::Forgotten);
        let mut changes = changes.map(|stamp| (changeset.stamp_at(stamp.time()), stamp)).peekable();
        let sequence_of = |clearing: &u64| changeset.stamp_at(*clearing);
        loop {
            // A clearing matters only to a triple that is there.
            let next_clearing = clearings.first().filter(|_| is_held(new)).map(sequence_of);
            let next = [kept.peek().map(|it| it.time()), changes.peek().map(|it| it.0), next_clearing];
            let Some(sequence) = next.into_iter().flatten().min() else { return };
            let passed = clearings.split_off(..clearings.partition_point(|it| sequence_of(it) <= sequence));
            let cleared_at = passed.and_then(<[u64]>::last).filter(|it| sequence_of(it) == sequence);
            if let Some(stamp) = kept.next_if(|stamp| stamp.time() == sequence) {
                new.push(stamp);
                continue;
            }
            let mut change = Change::Deleted;
            while let Some((_, stamp)) = changes.next_if(|it| it.0 == sequence) {
                if cleared_at.is_none_or(|&at| at <= stamp.time()) {
                    change = stamp.change();
                }
            }
            if cleared_at.is_none() || (change == Change::Added) != is_held(new) {
                new.push(Stamp::new(sequence, change));
            }
        }
    }

    /// Writes what turns `old` into `new`. That includes the last of `new`, unless nothing has changed.
    #[inline]
    fn write_difference(&mut self, triple: Entry, graph: Id, quads: &mut QuadWriter) {
        let Self { old, new, changes: difference } = self;
        if old.is_empty() {
            return new.iter().for_each(|&stamp| quads.push(Quad { triple, graph, stamp }));
        }
        if old == new {
            return;
        }
        difference.clear();
        difference.extend(new.iter().filter(|it| Some(*it) == new.last() || old.binary_search(it).is_err()));
        let gone = old.iter().filter(|it| new.binary_search_by_key(&it.time(), |new| new.time()).is_err());
        difference.extend(gone.map(|it| Stamp::new(it.time(), Change::Forgotten)));
        difference.sort_unstable();
        difference.iter().for_each(|&stamp| quads.push(Quad { triple, graph, stamp }));
    }
}
