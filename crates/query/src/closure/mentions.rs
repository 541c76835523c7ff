//! Finds all that is asserted about some terms, so that it can be erased.
//!
//! The graph cannot say whose a linked node is: `:ada :lives [ ... ]` has the shape of `:ada :treats [ ... ]`, and a specimen that of a
//! cohort. So whatever links to the terms is *unclear*, but for the cell of a list, and so is each blank node that they link to. A person
//! must choose.

use std::collections::BTreeSet;
use std::ops::Range;

use tessera_rdf::{Kind, Terms};
use tessera_store::Id;

use super::names::REPLIES_BYTES_MAX;
use super::pages::FETCH_ROWS;
use crate::error::Result;
use crate::request::quads::GraphFilter;
use crate::{Closure, Error, Pattern, View};

/// A person reviews the list before erasing, so a longer one is refused.
const FOUND_MAX: usize = 100_000;

/// A portion of that list is sent to the holders of all chunks, which may have much less memory than the node that was asked.
const PORTION_BYTES_MAX: usize = 16 << 20;

/// So many links to the unclear nodes are shown.
const LINKS_MAX: usize = 20;

const FIRST: &str = "<http://www.w3.org/1999/02/22-rdf-syntax-ns#first>";

/// A triple and a graph that holds it.
type GraphTriple = ([Id; 3], Id);

/// What [`Closure::mentions`] has found. As text it may be too much to hold.
#[derive(Default)]
pub struct Mentioned {
    triples: Vec<GraphTriple>,
    /// The unclear nodes among their subjects and objects.
    unclear: BTreeSet<Id>,
}

impl Closure {
    /// Those of `terms` that the closure has, and all their aliases.
    pub fn with_aliases(&self, terms: &[&[u8]]) -> Result<Vec<String>> {
        let keys = Vec::from_iter(self.keys(View::Expanded, terms)?.into_iter().flatten());
        let names = self.names(View::Expanded, keys.clone())?;
        let all = BTreeSet::from_iter(keys.iter().flat_map(|&key| names.of(key)));
        check_size(all.len())?;
        Ok(all.into_iter().map(|text| String::from_utf8_lossy(text).into_owned()).collect())
    }

    /// The asserted triples that name any of `terms` or `literals`.
    /// The literals come in portions, of which only one is held at a time.
    pub fn mentions(
        &self,
        terms: &[String],
        literals: impl IntoIterator<Item = Result<Terms>>,
    ) -> Result<Mentioned> {
        let terms = Vec::from_iter(terms.iter().map(String::as_bytes));
        let seen = BTreeSet::from_iter(self.keys(View::Asserted, &terms)?.into_iter().flatten());
        let as_resource = seen.iter().filter(|term| term.is_resource());
        let patterns = as_resource.flat_map(|&term| [at(0, term), at(1, term)]);
        let mut links = self.held(seen.iter().map(|&term| at(2, term)).collect())?;
        for portion in literals {
            let keys = self.keys(View::Asserted, &Vec::from_iter(portion?.iter()))?;
            links.extend(self.held(keys.into_iter().flatten().map(|literal| at(2, literal)).collect())?);
            check_size(links.len())?;
        }
        let mut all = self.held(patterns.collect())?;

        let first = self.keys(View::Asserted, &[FIRST.as_bytes()])?[0];
        let linking =
            links.iter().filter(|(triple, _)| Some(triple[1]) != first).map(|(triple, _)| triple[0]);
        let linked = all.iter().map(|(triple, _)| triple[2]).filter(is_blank);
        let unclear = linking.chain(linked).filter(|it| !seen.contains(it)).collect();
        all.append(&mut links);
        check_size(all.len())?;
        Ok(Mentioned { triples: all.into_iter().collect(), unclear })
    }

    /// The other triples of the unclear nodes of what was `found`, and of the blank nodes below those. Then some of the triples by
    /// which yet other nodes link to the unclear ones.
    pub fn unclear(&self, found: &Mentioned) -> Result<[Mentioned; 2]> {
        let (mut seen, mut next, mut all) = (found.unclear.clone(), found.unclear.clone(), BTreeSet::new());
        while !next.is_empty() {
            let mut new = self.held(next.iter().map(|&node| at(0, node)).collect())?;
            new.retain(|it| found.triples.binary_search(it).is_err());
            next = new
                .iter()
                .map(|(triple, _)| triple[2])
                .filter(|it| is_blank(it) && seen.insert(*it))
                .collect();
            all.append(&mut new);
            check_size(all.len())?;
        }
        let (patterns, mut links) =
            (Vec::from_iter(found.unclear.iter().map(|&node| at(2, node))), BTreeSet::new());
        self.quads(&patterns, &GraphFilter::All, None, FETCH_ROWS, &mut |matches| {
            let quads = matches.into_iter().map(|(_, triple, graph)| (triple, graph));
            let others =
                quads.filter(|it| !seen.contains(&it.0[0]) && found.triples.binary_search(it).is_err());
            links.extend(others.take(LINKS_MAX - links.len()));
            Ok(())
        })?;
        Ok([all, links].map(|it| Mentioned { triples: it.into_iter().collect(), unclear: BTreeSet::new() }))
    }

    /// Hands `take` the triples in portions that can be held, each in order. A triple is three terms, and a fourth for its
    /// graph unless that is the unnamed one.
    pub fn for_each_mentioned(
        &self,
        Mentioned { triples: found, .. }: &Mentioned,
        mut take: impl FnMut(BTreeSet<Vec<String>>) -> Result<()>,
    ) -> Result<()> {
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

    fn held(&self, patterns: Vec<Pattern>) -> Result<BTreeSet<GraphTriple>> {
        let mut held = BTreeSet::new();
        self.quads(&patterns, &GraphFilter::All, None, FETCH_ROWS, &mut |matches| {
            held.extend(matches.into_iter().map(|(_, triple, graph)| (triple, graph)));
            check_size(held.len())
        })?;
        Ok(held)
    }
}

/// The pattern that has only `term`, at one place.
pub(super) fn at(place: usize, term: Id) -> Pattern {
    [0, 1, 2].map(|other| (other == place).then_some(term))
}

fn is_blank(term: &Id) -> bool {
    term.kind() == Kind::Blank
}

fn check_size(found: usize) -> Result<()> {
    match found {
        ..=FOUND_MAX => Ok(()),
        _ => Err(Error::OverLimit(format!(
            "over {FOUND_MAX} triples or aliases are concerned: name fewer terms"
        ))),
    }
}
