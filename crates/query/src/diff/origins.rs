//! The patch between two versions in two parts: what was asserted and deleted, and what that implied.
//!
//! The first part compares quads, in the terms in which they were written, so it has changes that leave the closure as it was. The second
//! has the lines of the expanded patch that are not asserted in the version that has them. Each line of that patch is in exactly one part.

use std::io::Write;

use hashbrown::HashSet;
use tessera_rdf::{Terms, UNNAMED_GRAPH};
use tessera_store::{Entry, Id};

use super::changed::ChangedTriples;
use super::patch::MissingLines;
use crate::closure::export::{Rows, write_rows};
use crate::closure::pages::FETCH_ROWS;
use crate::error::Result;
use crate::request::expect_reply;
use crate::request::quads::{FIRST_QUAD, GraphFilter};
use crate::{Closure, Form, Reply, Request, VersionPair, View};

/// How the rows of one direction begin and end.
struct Wording {
    code: &'static str,
    /// Where the other version has the triple in another graph, and where it only infers it.
    elsewhere: &'static str,
    inferred: &'static str,
}

const DELETED: Wording = Wording {
    code: "D ",
    elsewhere: ". # still asserted in another graph\n",
    inferred: ". # still follows\n",
};
const ADDED: Wording = Wording {
    code: "A ",
    elsewhere: ". # already asserted in another graph\n",
    inferred: ". # already followed\n",
};

type Line<'a> = [&'a [u8]; 3];
/// A line and its graph, unless that is the unnamed one.
type QuadLine<'a> = (Line<'a>, Option<&'a [u8]>);

impl VersionPair<'_> {
    /// Writes the RDF Patch that turns the asserted quads of one version into those of the other, and returns the number of rows.
    /// A row whose triple holds in both versions has a comment that says why.
    pub fn asserted_patch(self, threads: usize, out: &mut (impl Write + Send)) -> Result<u64> {
        let mut count = 0;
        for (wording, direction) in [(DELETED, self), (ADDED, self.reversed())] {
            count += write_rows(&direction.from.1.all_partitions(), threads, out, |partition, rows| {
                direction
                    .quads_that_may_be_missing(partition, |it| direction.write_missing(&it, &wording, rows))
            })?;
        }
        Ok(count)
    }

    /// Writes the rows of the expanded [patch](Self::patch) that [`Self::asserted_patch`] does not account for, and returns their number.
    pub fn inferred_patch(self, threads: usize, out: &mut (impl Write + Send)) -> Result<u64> {
        let mut count = 0;
        for (Wording { code, .. }, direction) in [(DELETED, self), (ADDED, self.reversed())] {
            let (here, missing) = (direction.from.1, MissingLines::new(direction, Form::Expanded));
            let candidates = ChangedTriples::find(direction, Form::Expanded, threads)?;
            count += write_rows(&here.all_partitions(), threads, out, |partition, rows| {
                let mut waiting = Terms::default();
                candidates.for_each(partition, &mut |triples| {
                    missing.lines(triples, &mut |line| here.write_when_many(line, &mut waiting, code, rows))
                })?;
                here.write_unasserted(&waiting, code, rows)
            })?;
        }
        Ok(count)
    }

    /// This only saves work: across a rebuild it lists all the quads of the partition.
    fn quads_that_may_be_missing(
        self,
        partition: usize,
        mut take: impl FnMut(Vec<([Id; 3], Id)>) -> Result<()>,
    ) -> Result<()> {
        let ((_, here), (other, _)) = (self.from, self.to);
        if !self.same_ids {
            return here.for_each_quad_in(partition, take);
        }
        let mut from = FIRST_QUAD;
        loop {
            let reply = here.ask_one(partition, Request::CompareQuads(other, from))?;
            let page = expect_reply!(reply, Reply::Quads(page) => page);
            take(page.found.into_iter().map(|(_, triple, graph)| (triple, graph)).collect())?;
            if page.done > 0 {
                return Ok(());
            }
            from = page.from;
        }
    }

    /// Writes a row for each of `quads` that the other version lacks, going by their text.
    fn write_missing(self, quads: &[([Id; 3], Id)], wording: &Wording, rows: &mut Rows) -> Result<()> {
        let ((_, here), (_, there)) = (self.from, self.to);
        let named = |graph: Id| (graph != Id::UNNAMED_GRAPH).then_some(graph);
        let keys = |range: std::ops::Range<usize>| {
            quads[range].iter().flat_map(|&(triple, graph)| triple.into_iter().chain(named(graph))).collect()
        };
        // A deletion that named no graph would be one from every graph.
        let unnamed = (wording.code == DELETED.code).then(|| format!("<{UNNAMED_GRAPH}>"));
        here.for_each_names(View::Asserted, quads.len(), here.names_bytes_max, keys, |range, names| {
            let text = |&(triple, graph): &([Id; 3], Id)| {
                (triple.map(|key| names.one(key)), named(graph).map(|key| names.one(key)))
            };
            let missing = there.quads_lacking(quads[range].iter().map(text).collect())?;
            let lines = Vec::from_iter(missing.iter().map(|it| it.0));
            let states = there.asserts(&lines)?.into_iter().zip(there.implies(&lines)?);
            for ((line, graph), state) in missing.into_iter().zip(states) {
                let end = match state {
                    (true, _) => wording.elsewhere,
                    (false, true) => wording.inferred,
                    (false, false) => ".\n",
                };
                let graph = graph.or(unnamed.as_ref().map(String::as_bytes));
                rows.push(wording.code, &Vec::from_iter(line.into_iter().chain(graph)), end)?;
            }
            Ok(())
        })
    }
}

impl Closure {
    /// Those of `quads` that are not asserted.
    fn quads_lacking<'a>(&self, quads: Vec<QuadLine<'a>>) -> Result<Vec<QuadLine<'a>>> {
        let mut named =
            self.keys(View::Asserted, &Vec::from_iter(quads.iter().filter_map(|it| it.1)))?.into_iter();
        let graphs =
            quads.iter().map(|it| if it.1.is_some() { named.next()? } else { Some(Id::UNNAMED_GRAPH) });
        let graphs = Vec::from_iter(graphs);
        let triples = self.keys_of_lines(View::Asserted, &Vec::from_iter(quads.iter().map(|it| it.0)))?;
        let distinct = HashSet::<[Id; 3]>::from_iter(triples.iter().flatten().copied());
        let patterns = Vec::from_iter(distinct.into_iter().map(|triple| triple.map(Some)));
        let keys = Vec::from_iter(triples.into_iter().zip(&graphs).map(|(triple, graph)| triple.zip(*graph)));
        let mut unseen = HashSet::<([Id; 3], Id)>::from_iter(keys.iter().flatten().copied());
        self.quads(
            &patterns,
            &GraphFilter::among(graphs.into_iter().flatten()),
            None,
            FETCH_ROWS,
            &mut |found| {
                found.into_iter().for_each(|(_, triple, graph)| _ = unseen.remove(&(triple, graph)));
                Ok(())
            },
        )?;
        let lacking =
            quads.into_iter().zip(keys).filter(|(_, key)| key.is_none_or(|it| unseen.contains(&it)));
        Ok(lacking.map(|(quad, _)| quad).collect())
    }

    /// For each of `lines`, whether some graph holds it in these very terms.
    pub(crate) fn asserts(&self, lines: &[Line]) -> Result<Vec<bool>> {
        let triples = self.keys_of_lines(View::Asserted, lines)?;
        let patterns = Vec::from_iter(triples.iter().flatten().map(|triple| triple.map(Some)));
        let mut matches = self.triples(View::Asserted, &patterns, None)?.into_iter();
        Ok(triples
            .iter()
            .map(|it| it.and_then(|_| matches.next()).is_some_and(|found| !found.is_empty()))
            .collect())
    }

    /// For each of `lines`, whether it is in the closure.
    fn implies(&self, lines: &[Line]) -> Result<Vec<bool>> {
        let triples = self.keys_of_lines(View::Expanded, lines)?.into_iter();
        let entries = Vec::from_iter(triples.map(|triple| triple.map(|[s, p, o]| Entry::new(p, s, o))));
        let lacking = HashSet::<Entry>::from_iter(self.lacking(entries.iter().flatten().copied())?);
        Ok(entries.iter().map(|entry| entry.is_some_and(|it| !lacking.contains(&it))).collect())
    }

    /// `None` for a line with an unknown term.
    fn keys_of_lines(&self, view: View, lines: &[Line]) -> Result<Vec<Option<[Id; 3]>>> {
        let keys = self.keys(view, lines.as_flattened())?;
        Ok(keys.as_chunks().0.iter().map(|&[s, p, o]| Some([s?, p?, o?])).collect())
    }
}
