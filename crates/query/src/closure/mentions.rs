//! Lists the asserted triples that name some terms. It holds their ids, since as text they may be too much.

use std::collections::BTreeSet;
use std::ops::Range;

use tessera_store::Id;

use super::names::REPLIES_BYTES_MAX;
use super::pages::FETCH_ROWS;
use crate::error::Result;
use crate::request::quads::GraphFilter;
use crate::{Closure, Error, Pattern, View};

/// So many triples can be found on any node, and more if it has the memory.
const FOUND_MIN: usize = 100_000;
const FOUND_TRIPLE_BYTES: usize = 128;

/// A portion of that list is sent to the holders of all chunks, which may have much less memory than the node that was asked.
const PORTION_BYTES_MAX: usize = 16 << 20;

/// A triple and a graph that holds it.
pub(super) type GraphTriple = ([Id; 3], Id);

/// Some asserted triples, each with its graph.
#[derive(Default)]
pub struct Mentioned(pub(super) BTreeSet<GraphTriple>);

impl Closure {
    /// Those of `terms` that the closure has, and all their aliases.
    pub fn with_aliases(&self, terms: &[&[u8]]) -> Result<Vec<String>> {
        let all = BTreeSet::from_iter(self.cliques_of(terms)?.into_iter().flatten());
        Ok(all.into_iter().collect())
    }

    /// The same, with the names of one thing in one list.
    pub(super) fn cliques_of(&self, terms: &[&[u8]]) -> Result<Vec<Vec<String>>> {
        let keys =
            Vec::from_iter(self.keys(View::Expanded, terms)?.into_iter().flatten().collect::<BTreeSet<_>>());
        let names = self.names(View::Expanded, keys.clone())?;
        self.check_size(keys.iter().map(|&key| names.of(key).len()).sum())?;
        let texts = |key| names.of(key).map(|text| String::from_utf8_lossy(text).into_owned()).collect();
        Ok(keys.into_iter().map(texts).collect())
    }

    /// Those of some `terms` that it has.
    pub(super) fn ids_of<'a>(&self, terms: impl IntoIterator<Item = &'a String>) -> Result<BTreeSet<Id>> {
        let terms = Vec::from_iter(terms.into_iter().map(String::as_bytes));
        Ok(self.keys(View::Asserted, &terms)?.into_iter().flatten().collect())
    }

    /// The triples that have any of `terms`.
    pub fn naming<'a>(&self, terms: impl IntoIterator<Item = &'a String>) -> Result<Mentioned> {
        let patterns = |term: Id| (if term.is_resource() { 0..3 } else { 2..3 }).map(move |it| at(it, term));
        self.held(self.ids_of(terms)?.into_iter().flat_map(patterns).collect()).map(Mentioned)
    }

    /// Hands `take` the triples in portions that can be held, each in order. A triple is three terms, and a fourth for its
    /// graph unless that is the unnamed one.
    pub fn for_each_mentioned(
        &self,
        found: &Mentioned,
        mut take: impl FnMut(BTreeSet<Vec<String>>) -> Result<()>,
    ) -> Result<()> {
        let found = Vec::from_iter(found.0.iter().copied());
        let ids = |&(triple, graph): &GraphTriple| {
            triple.into_iter().chain((graph != Id::UNNAMED_GRAPH).then_some(graph))
        };
        let keys = |range: Range<usize>| found[range].iter().flat_map(ids).collect();
        let (mut portion, mut bytes) = (BTreeSet::new(), 0);
        let bytes_max = self.held_bytes_max.min(REPLIES_BYTES_MAX);
        self.for_each_names(View::Asserted, found.len(), bytes_max, keys, |range, names| {
            for quad in &found[range] {
                if bytes > self.held_bytes_max.min(PORTION_BYTES_MAX) {
                    take(std::mem::take(&mut portion))?;
                    bytes = 0;
                }
                bytes += ids(quad).map(|id| names.one(id).len()).sum::<usize>();
                portion.insert(ids(quad).map(|id| names.text(id)).collect());
            }
            Ok(())
        })?;
        take(portion)
    }

    pub(super) fn check_size(&self, found: usize) -> Result<()> {
        let most = FOUND_MIN.max(self.held_bytes_max / FOUND_TRIPLE_BYTES);
        if found <= most {
            return Ok(());
        }
        Err(Error::OverLimit(format!(
            "over {most} triples or aliases are concerned: name fewer terms, or ask a node that has more memory"
        )))
    }

    pub(super) fn held(&self, patterns: Vec<Pattern>) -> Result<BTreeSet<GraphTriple>> {
        let mut held = BTreeSet::new();
        self.quads(&patterns, &GraphFilter::All, None, FETCH_ROWS, &mut |matches| {
            held.extend(matches.into_iter().map(|(_, triple, graph)| (triple, graph)));
            self.check_size(held.len())
        })?;
        Ok(held)
    }
}

/// The pattern that has only `term`, at one place.
pub(super) fn at(place: usize, term: Id) -> Pattern {
    [0, 1, 2].map(|other| (other == place).then_some(term))
}
