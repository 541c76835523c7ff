//! The two parts of a closure: the asserted quads, in the terms in which they were written, and the lines of the export that are not among them.

use std::io::Write;
use std::ops::Range;

use hashbrown::HashSet;
use tessera_api::GraphPatterns;
use tessera_rdf::{Terms, UNNAMED_GRAPH, means_unnamed_graph};
use tessera_store::{Flags, Id, Order};

use super::export::{Rows, take_product, terms_of, without_most_repeats, write_rows};
use super::graphs::FETCH_QUADS_MAX;
use super::pages::FETCH_ROWS;
use crate::error::Result;
use crate::request::pattern::visible;
use crate::request::quads::GraphFilter;
use crate::request::stride::Stride;
use crate::{Closure, Form, View};

/// What an export has.
#[derive(Clone, Debug)]
pub enum Exported {
    /// All facts, as N-Triples.
    Closure(Form),
    /// Those of the expanded form that no graph holds in these very terms, as N-Triples.
    Inferred,
    /// What these graphs hold, or all graphs if there is no pattern.
    Asserted(GraphPatterns, Syntax),
}

/// How quads are written. Each takes one line.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Syntax {
    /// Without their graphs, and each triple once.
    NTriples,
    /// As N-Quads.
    NQuads,
    /// As TriG.
    TriG,
}

/// The graph comes last.
type Quad = [Id; 4];

impl Closure {
    /// Writes `what`, reading `threads` partitions at once. Returns the number of lines.
    pub fn dump(&self, what: &Exported, threads: usize, out: &mut (impl Write + Send)) -> Result<u64> {
        let partitions = self.all_partitions();
        match what {
            Exported::Closure(form) => self.export(*form, threads, out),
            Exported::Inferred => write_rows(&partitions, threads, out, |at, rows| self.inferred(at, rows)),
            Exported::Asserted(patterns, syntax) => {
                let listed = self.listed_graphs(patterns)?;
                write_rows(&partitions, threads, out, |partition, rows| {
                    let (graphs, only) =
                        (listed.as_ref().unwrap_or(&GraphFilter::All), Stride::only(partition));
                    let mut last = None;
                    self.quads(&[[None; 3]], graphs, Some(only), FETCH_QUADS_MAX, &mut |found| {
                        let mut quads =
                            Vec::from_iter(found.into_iter().map(|(_, [s, p, o], graph)| [s, p, o, graph]));
                        if listed.is_none() {
                            self.keep_graphs(&mut quads, patterns)?;
                        }
                        if *syntax == Syntax::NTriples {
                            // The quads of a triple come together.
                            quads.iter_mut().for_each(|it| it[3] = Id::UNNAMED_GRAPH);
                            quads.retain(|it| last.replace(*it) != Some(*it));
                        }
                        self.write_quads(&quads, *syntax, rows)
                    })
                })
            }
        }
    }

    /// The graphs of `patterns`, unless only their names can tell.
    fn listed_graphs(&self, GraphPatterns(patterns): &GraphPatterns) -> Result<Option<GraphFilter>> {
        if patterns.is_empty() || patterns.iter().any(|it| it == "*") {
            return Ok(Some(GraphFilter::All));
        } else if patterns.iter().any(|it| it.ends_with('*')) {
            return Ok(None);
        }
        let terms = Vec::from_iter(patterns.iter().map(|iri| format!("<{iri}>")));
        let named = self.keys(View::Asserted, &Vec::from_iter(terms.iter().map(String::as_bytes)))?;
        let unnamed = patterns.iter().any(means_unnamed_graph).then_some(Id::UNNAMED_GRAPH);
        Ok(Some(GraphFilter::among(named.into_iter().flatten().chain(unnamed))))
    }

    fn keep_graphs(&self, quads: &mut Vec<Quad>, patterns: &GraphPatterns) -> Result<()> {
        let mut kept = HashSet::<Id>::from_iter(without_most_repeats(quads.iter().map(|it| it[3])));
        let named = Vec::from_iter(kept.drain().filter(|&graph| graph != Id::UNNAMED_GRAPH));
        self.for_each_texts(View::Asserted, &named, |range, texts| {
            let graphs = named[range].iter().zip(texts);
            kept.extend(
                graphs.filter(|it| patterns.covers(&tessera_rdf::graph_iri(Some(it.1)))).map(|it| it.0),
            );
            Ok(())
        })?;
        if patterns.covers(UNNAMED_GRAPH) || patterns.0.iter().any(means_unnamed_graph) {
            kept.insert(Id::UNNAMED_GRAPH);
        }
        quads.retain(|it| kept.contains(&it[3]));
        Ok(())
    }

    fn write_quads(&self, quads: &[Quad], syntax: Syntax, rows: &mut Rows) -> Result<()> {
        let keys = |range: Range<usize>| {
            let column = |at: usize| quads[range.clone()].iter().map(move |it| it[at]);
            without_most_repeats((0..4).flat_map(column).filter(|&key| key != Id::UNNAMED_GRAPH))
        };
        self.for_each_names(View::Asserted, quads.len(), self.names_bytes_max, keys, |range, names| {
            names.for_each_row(&quads[range], |_, [subject, predicate, object, graph]| match syntax {
                _ if graph.is_empty() => rows.push("", &[subject, predicate, object], ".\n"),
                Syntax::TriG => rows.push("", &[graph, b"{", subject, predicate, object], "}\n"),
                _ => rows.push("", &[subject, predicate, object, graph], ".\n"),
            })
        })
    }

    /// An entry says whether it is asserted. Only the lines that a clique gives it have to be looked up.
    fn inferred(&self, partition: usize, rows: &mut Rows) -> Result<()> {
        let mut doubtful = Terms::default();
        self.scan(partition, Order::BySubject, visible(), |mut entries| {
            entries.retain(|entry| entry.is_live());
            let triples = Vec::from_iter(entries.iter().map(|entry| entry.triple(Order::BySubject)));
            let keys = |range| terms_of(&triples[range], &[0, 1, 2]);
            self.for_each_names_that_fit(
                View::Expanded,
                triples.len(),
                self.names_bytes_max / 2,
                keys,
                |range, names| {
                    let Some(names) = names else {
                        let take =
                            &mut |line: [&[u8]; 3]| self.write_when_many(line, &mut doubtful, "", rows);
                        return self.expand_in_portions(triples[range.start], take);
                    };
                    let mut entries = entries[range.clone()].iter();
                    names.for_each_row(&triples[range], |keys, terms| {
                        match (terms, entries.next().is_some_and(|it| it.flags().has(Flags::ASSERTED))) {
                            ([[_, ..], [_, ..], [_, ..]], true) => Ok(()),
                            ([[_, ..], [_, ..], [_, ..]], false) => rows.push("", &terms, ".\n"),
                            _ => take_product(keys.map(|key| names.of(key)), &mut |line| {
                                self.write_when_many(line, &mut doubtful, "", rows)
                            }),
                        }
                    })
                },
            )
        })?;
        self.write_unasserted(&doubtful, "", rows)
    }

    /// Adds `line` to those that are `waiting` for [`Self::write_unasserted`], and calls that once they are many.
    pub(crate) fn write_when_many(
        &self,
        line: [&[u8]; 3],
        waiting: &mut Terms,
        start: &str,
        rows: &mut Rows,
    ) -> Result<()> {
        line.into_iter().for_each(|term| waiting.push(term));
        let is_full = waiting.len() >= 3 * FETCH_ROWS || waiting.text_bytes() >= self.names_bytes_max / 2;
        if is_full { self.write_unasserted(&std::mem::take(waiting), start, rows) } else { Ok(()) }
    }

    /// Writes those of some `lines`, of three terms each, that no graph holds.
    pub(crate) fn write_unasserted(&self, lines: &Terms, start: &str, rows: &mut Rows) -> Result<()> {
        let terms = Vec::from_iter(lines.iter());
        let lines = terms.as_chunks().0;
        let mut inferred = lines.iter().zip(self.asserts(lines)?).filter(|(_, is_asserted)| !is_asserted);
        inferred.try_for_each(|(line, _)| rows.push(start, line, ".\n"))
    }
}
