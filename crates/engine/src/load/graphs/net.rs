//! Compares sorted changes with what is stored about a partition's graphs.

use std::{collections::BTreeMap, path::Path};

use tessera_rdf::{Action, Standing};
use tessera_store::{
    Change, Entry, Id, Quad, QuadReader, QuadRun, QuadWriter, SortedRun, SortedRunWriter, Span, Stamp,
};

use super::{
    history::{BandedClearings, History, stamp_of},
    sorted::SortedChanges,
};
use crate::execution::Changeset;

/// A row that empties a graph.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
pub(super) struct Clearing {
    /// In the changeset.
    pub place: u64,
    /// Whether it is an [`Action::End`].
    pub is_end: bool,
}

impl crate::dataflow::Item for Clearing {}

/// Those of each graph, in order.
pub(super) type Clearings = BTreeMap<Id, Vec<Clearing>>;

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
    let (mut history, banded) = (History::default(), BandedClearings::of(changeset, clearings));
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
                adding = adds.then(|| {
                    let chunks = changeset.chunks_at(label.1.time());
                    (
                        label,
                        stamp_of(
                            chunks.stamp,
                            chunks.band,
                            Standing::default().after(chunks.band, Action::Add),
                        ),
                    )
                });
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
                    Change::DeletedEverywhere => deleted_everywhere.push(quad.stamp),
                    _ => history.changes.push(quad.stamp),
                }
            }
            if !deleted_everywhere.is_empty() {
                history.changes.extend(&deleted_everywhere);
                history.changes.sort_unstable();
            }
            was_asserted |= is_held(&history.old);
            history.replay(changeset, banded.of_graph(graph), graph == Id::MIN);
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
    clearings
        .get(&change.graph)
        .and_then(|places| places.last())
        .is_none_or(|it| it.place <= change.stamp.time())
}

fn is_held(stamps: &[Stamp]) -> bool {
    stamps.last().is_some_and(|last| last.change() == Change::Added)
}
