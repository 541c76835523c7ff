//! Compares sorted changes with what a partition's graphs hold.

use std::path::Path;

use tessera_store::{Quad, QuadReader, QuadRun, QuadWriter, Run, RunWriter, Span, Stamp};

/// What a feed comes to in one partition. Triples are by subject, and in the terms in which they were written.
#[derive(Debug)]
pub(crate) struct Netted {
    /// The additions and deletions that make a difference, for the partition's next segment.
    pub quads: QuadRun,
    /// The triples that no graph held before, and some graph holds now.
    pub gained: Run,
    /// The triples that some graph held before, and none holds now.
    pub lost: Run,
}

/// With a `scratch` directory, the results are written to nameless files there.
pub(super) fn net(changes: QuadReader, mut stored: QuadReader, scratch: Option<&Path>) -> Netted {
    let mut quads = QuadWriter::new(scratch);
    let (mut gained, mut lost) = (RunWriter::new(scratch), RunWriter::new(scratch));
    let mut changes = changes.peekable();
    while let Some(&Quad { triple, .. }) = changes.peek() {
        let mut old_graphs = stored.within(Span::triple(triple)).map(|quad| quad.graph).peekable();
        let (was_asserted, mut is_asserted) = (old_graphs.peek().is_some(), false);
        while let Some(Quad { graph, stamp, .. }) = changes.next_if(|change| change.triple == triple) {
            while old_graphs.next_if(|&untouched| untouched < graph).is_some() {
                is_asserted = true;
            }
            is_asserted |= stamp.is_held();
            if stamp.is_held() != old_graphs.next_if_eq(&graph).is_some() {
                quads.push(Quad {
                    triple,
                    graph,
                    stamp: if stamp.is_held() { Stamp::HELD } else { Stamp::DELETED },
                });
            }
        }
        match (was_asserted, is_asserted || old_graphs.peek().is_some()) {
            (false, true) => gained.push(triple),
            (true, false) => lost.push(triple),
            _ => {}
        }
    }
    Netted { quads: quads.finish(), gained: gained.finish(), lost: lost.finish() }
}
