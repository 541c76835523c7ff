//! Finds all that is asserted about some terms, so that it can be erased.
//!
//! A blank node *hangs from* a triple if it is the triple's subject or object, but for the cell of a list that contains the term.
//!
//! Such a node may as well be a patient or a cohort. So it goes with the terms only if it is *plain*: it has no class, name or label, links to
//! no other IRI, and is linked, in either direction, only with the terms and with plain nodes. It must also have just one
//! value, unless its link calls it an address or a note. Any other is *unclear*, and a person must choose.

use std::collections::{BTreeMap, BTreeSet};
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

/// A blank node with more triples, or more links to it, is unclear.
const PLAIN_TRIPLES_MAX: usize = 1000;
const FIRST: &str = "<http://www.w3.org/1999/02/22-rdf-syntax-ns#first>";
const REST: &str = "http://www.w3.org/1999/02/22-rdf-syntax-ns#rest";
const NIL: &str = "<http://www.w3.org/1999/02/22-rdf-syntax-ns#nil>";

/// A triple and a graph that holds it.
type GraphTriple = ([Id; 3], Id);

/// What [`Closure::mentions`] has found. As text it may be too much to hold.
#[derive(Default)]
pub struct Mentioned {
    triples: Vec<GraphTriple>,
    /// The unclear nodes that hang from them.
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

    /// The asserted triples that name any of `terms` or `literals`, with those of the plain nodes that hang from them.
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
        let mut new = self.held(patterns.chain(seen.iter().map(|&term| at(2, term))).collect())?;
        for portion in literals {
            let keys = self.keys(View::Asserted, &Vec::from_iter(portion?.iter()))?;
            new.extend(self.held(keys.into_iter().flatten().map(|literal| at(2, literal)).collect())?);
            check_size(new.len())?;
        }

        let first = self.keys(View::Asserted, &[FIRST.as_bytes()])?[0];
        let subjects = new.iter().filter(|(triple, _)| Some(triple[1]) != first).map(|(triple, _)| triple[0]);
        let nodes = subjects.chain(new.iter().map(|(triple, _)| triple[2]));
        let hanging = BTreeSet::from_iter(nodes.filter(|it| is_blank(it) && !seen.contains(it)));
        let plain = self.plain_nodes(&hanging, &new.iter().map(|(triple, _)| *triple).collect())?;
        new.extend(self.held(plain.iter().map(|&node| at(0, node)).collect())?);
        check_size(new.len())?;
        Ok(Mentioned { triples: new.into_iter().collect(), unclear: &hanging - &plain })
    }

    /// The plain ones among the `hanging` nodes and those below them. The triples that have been `found` already do not count.
    fn plain_nodes(&self, hanging: &BTreeSet<Id>, found: &BTreeSet<[Id; 3]>) -> Result<BTreeSet<Id>> {
        let nil = self.keys(View::Asserted, &[NIL.as_bytes()])?[0];
        let (mut nodes, mut next) = (hanging.clone(), Vec::from_iter(hanging.clone()));
        let (mut unclear, mut neighbours) = (BTreeSet::new(), BTreeMap::<Id, Vec<Id>>::new());
        while !next.is_empty() {
            let some = next.split_off(next.len().saturating_sub(FETCH_ROWS.div_ceil(PLAIN_TRIPLES_MAX)));
            let patterns = Vec::from_iter(some.iter().flat_map(|&node| [at(0, node), at(2, node)]));
            let matches = self.triples(View::Asserted, &patterns, Some(PLAIN_TRIPLES_MAX + 1))?;
            let predicates =
                self.names(View::Asserted, matches.iter().flatten().map(|it| it[1]).collect())?;
            let ends_in = |predicate, words: &[&str]| {
                let iri = predicates.iri(predicate).to_lowercase();
                words.iter().any(|word| iri.ends_with(word))
            };
            let is_telling = |&[_, predicate, object]: &[Id; 3]| {
                ends_in(predicate, &["name", "label"])
                    || (object.is_resource() && !is_blank(&object) && Some(object) != nil)
            };
            for (&node, [own, links]) in some.iter().zip(matches.as_chunks().0) {
                let is_large = own.len().max(links.len()) > PLAIN_TRIPLES_MAX;
                let mut ties = own.iter().filter(|it| found.contains(*it)).chain(links);
                let is_explained = ties.all(|it| ends_in(it[1], &["address", "about", "note"]));
                let [own, links] = [own, links].map(|all| all.iter().filter(|it| !found.contains(*it)));
                let is_record =
                    !is_explained && own.clone().filter(|it| !ends_in(it[1], &[REST])).count() > 1;
                if is_large || is_record || own.clone().any(is_telling) {
                    unclear.insert(node);
                    continue;
                }
                let below = own.map(|it| it[2]).filter(is_blank);
                next.extend(below.clone().filter(|&it| nodes.insert(it)));
                below
                    .chain(links.map(|it| it[0]))
                    .for_each(|other| neighbours.entry(other).or_default().push(node));
            }
            check_size(nodes.len())?;
        }
        unclear.extend(neighbours.keys().filter(|other| !nodes.contains(other)));
        while let Some(node) = unclear.pop_first() {
            nodes.remove(&node);
            unclear.extend(neighbours.remove(&node).unwrap_or_default());
        }
        Ok(nodes)
    }

    /// The other triples of the unclear nodes that hang from what was `found`, and of the blank nodes below those.
    pub fn unclear(&self, found: &Mentioned) -> Result<Mentioned> {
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
        Ok(Mentioned { triples: all.into_iter().collect(), unclear: BTreeSet::new() })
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
