//! Finds the subjects of corrections that only edits still speak of. No path leads to one, so no erasure can tell whose it was.

use tessera_rdf::Kind;

use super::mentions::at;
use crate::error::Result;
use crate::request::quads::WhichGraphs;
use crate::{Closure, View};

/// A subject with more triples than this is taken for an orphan if none of these is supplied.
const TRIPLES_MAX: usize = 64;
const SUBJECTS_AT_ONCE: usize = 1024;

/// The subject of a row that a correction adds.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CorrectedSubject {
    /// As N-Triples writes it.
    pub term: String,
    /// The IRI of the row's graph.
    pub graph: String,
    /// Whether the correction has also deleted rows, and so seems to have changed it, and not to have brought it.
    pub was_there: bool,
}

impl Closure {
    /// Those `subjects` that nothing links to, and of which their graph's head has no row. Each was there before its correction,
    /// or is a blank node that links to nothing either.
    pub fn orphans(&self, subjects: &[CorrectedSubject]) -> Result<Vec<CorrectedSubject>> {
        let mut orphans = Vec::new();
        for some in subjects.chunks(SUBJECTS_AT_ONCE) {
            let graphs = Vec::from_iter(some.iter().map(|it| format!("<{}>", it.graph)));
            let texts =
                some.iter().zip(&graphs).flat_map(|(it, graph)| [it.term.as_bytes(), graph.as_bytes()]);
            let keys = self.keys(View::Asserted, &Vec::from_iter(texts))?;
            let known = some.iter().zip(keys.as_chunks().0).filter_map(|(subject, &[node, graph])| {
                let is_unnamed = subject.graph == tessera_rdf::UNNAMED_GRAPH;
                Some((subject, node?, if is_unnamed { tessera_store::Id::UNNAMED_GRAPH } else { graph? }))
            });
            let known = Vec::from_iter(known);
            let find = |place, most| {
                self.triples(
                    View::Asserted,
                    &Vec::from_iter(known.iter().map(|it| at(place, it.1))),
                    Some(most),
                )
            };
            let (links, own) = (find(2, 1)?, find(0, TRIPLES_MAX)?);
            let mut is_orphan =
                Vec::from_iter(known.iter().zip(&links).zip(&own).map(|((it, links), own)| {
                    let is_stray =
                        it.1.kind() == Kind::Blank && own.iter().all(|it| it[2].kind() == Kind::Literal);
                    links.is_empty() && (it.0.was_there || is_stray)
                }));
            let doubted = (0..known.len()).filter(|&number| is_orphan[number]);
            let rows =
                Vec::from_iter(doubted.flat_map(|number| own[number].iter().map(move |it| (number, *it))));
            let wanted = rows.iter().map(|&(number, triple)| (triple, WhichGraphs::One(known[number].2)));
            let supplied = self.standings(wanted)?.into_iter().filter(|it| it.2.supplied_since.is_some());
            supplied.for_each(|(row, ..)| is_orphan[rows[row].0] = false);
            orphans.extend(known.iter().zip(is_orphan).filter(|it| it.1).map(|(it, _)| it.0.clone()));
        }
        Ok(orphans)
    }
}
