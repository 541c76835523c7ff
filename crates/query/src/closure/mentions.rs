//! Finds all that is asserted about some terms, so that it can be erased.
//!
//! The graph cannot say whose a linked node is: `:ada :lives [ ... ]` has the shape of `:ada :treats [ ... ]`, and a specimen that of a
//! cohort. So a node is a *record* of the terms only if one of the operator's paths leads to it. Whatever else links to the terms is
//! *unclear*, but for the cell of a list, and so is each blank node that they link to. A person must choose.

use std::collections::BTreeSet;
use std::ops::Range;

use tessera_api::{OwningPath, OwningStep};
use tessera_rdf::{Kind, Terms};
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

/// So many further links are shown.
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
    /// Each record, after a term that owns it.
    owned: BTreeSet<[Id; 2]>,
}

impl Mentioned {
    fn of(triples: impl IntoIterator<Item = GraphTriple>) -> Self {
        Self { triples: triples.into_iter().collect(), ..Self::default() }
    }

    /// Each record that is an IRI as the object of a triple, whose subject is a term that owns it.
    #[must_use]
    pub fn records(&self) -> Self {
        let named = self.owned.iter().filter(|[_, record]| !is_blank(record));
        Self::of(named.map(|&[owner, record]| ([owner, owner, record], Id::UNNAMED_GRAPH)))
    }

    /// For an operator who has said that the unclear nodes stay.
    pub fn keep_unclear(&mut self) {
        self.unclear.clear();
    }
}

impl Closure {
    /// Those of `terms` that the closure has, and all their aliases.
    pub fn with_aliases(&self, terms: &[&[u8]]) -> Result<Vec<String>> {
        let keys = Vec::from_iter(self.keys(View::Expanded, terms)?.into_iter().flatten());
        let names = self.names(View::Expanded, keys.clone())?;
        let all = BTreeSet::from_iter(keys.iter().flat_map(|&key| names.of(key)));
        self.check_size(all.len())?;
        Ok(all.into_iter().map(|text| String::from_utf8_lossy(text).into_owned()).collect())
    }

    /// The asserted triples that name any of `terms` or `literals`, and those of the records that the `paths` lead to from the terms.
    /// The literals come in portions, of which only one is held at a time.
    pub fn mentions(
        &self,
        terms: &[String],
        literals: impl IntoIterator<Item = Result<Terms>>,
        paths: &[OwningPath],
    ) -> Result<Mentioned> {
        let terms = Vec::from_iter(terms.iter().map(String::as_bytes));
        let seen = BTreeSet::from_iter(self.keys(View::Asserted, &terms)?.into_iter().flatten());
        let as_resource = seen.iter().filter(|term| term.is_resource());
        let patterns = as_resource.flat_map(|&term| [at(0, term), at(1, term)]);
        let mut links = self.held(seen.iter().map(|&term| at(2, term)).collect())?;
        for portion in literals {
            let keys = self.keys(View::Asserted, &Vec::from_iter(portion?.iter()))?;
            links.extend(self.held(keys.into_iter().flatten().map(|literal| at(2, literal)).collect())?);
            self.check_size(links.len())?;
        }
        let mut all = self.held(patterns.collect())?;

        let first = self.keys(View::Asserted, &[FIRST.as_bytes()])?[0];
        let linking =
            links.iter().filter(|(triple, _)| Some(triple[1]) != first).map(|(triple, _)| triple[0]);
        let linked = all.iter().map(|(triple, _)| triple[2]).filter(is_blank);
        let mut unclear = BTreeSet::from_iter(linking.chain(linked));
        let mut owned = BTreeSet::new();
        for OwningPath(steps) in paths {
            let start = seen.iter().map(|&term| [term; 2]).collect();
            owned.append(&mut steps.iter().try_fold(start, |reached, step| self.take_step(step, reached))?);
        }
        owned.retain(|[_, record]| record.is_resource() && !seen.contains(record));
        let mut records = owned.iter().map(|[_, record]| *record).collect();
        all.append(&mut self.with_all_below(&mut records)?);
        unclear.retain(|it| !seen.contains(it) && !records.contains(it));
        all.append(&mut links);
        self.check_size(all.len())?;
        Ok(Mentioned { triples: all.into_iter().collect(), unclear, owned })
    }

    /// The nodes that a `step` leads to from those that have been reached. Each comes after the term at which its path began.
    fn take_step(&self, step: &OwningStep, mut from: BTreeSet<[Id; 2]>) -> Result<BTreeSet<[Id; 2]>> {
        let (predicate, mut reached) =
            (self.keys(View::Asserted, &[step.predicate.as_bytes()])?[0], BTreeSet::new());
        let [start, end] = if step.is_inverse { [2, 0] } else { [0, 2] };
        while predicate.is_some() && !from.is_empty() {
            let starts =
                std::mem::take(&mut from).into_iter().filter(|it| step.is_inverse || it[1].is_resource());
            let starts = Vec::from_iter(starts);
            let pattern = |&[_, node]: &[Id; 2]| [at(start, node)[0], predicate, at(start, node)[2]];
            let patterns = Vec::from_iter(starts.iter().map(pattern));
            self.quads(&patterns, &GraphFilter::All, None, FETCH_ROWS, &mut |matches| {
                let ends = matches.into_iter().map(|(number, triple, _)| [starts[number][0], triple[end]]);
                from.extend(ends.filter(|it| reached.insert(*it) && step.repeats));
                self.check_size(reached.len())
            })?;
        }
        Ok(reached)
    }

    /// The triples of some `nodes` and of the blank nodes below them, which are added to those.
    fn with_all_below(&self, nodes: &mut BTreeSet<Id>) -> Result<BTreeSet<GraphTriple>> {
        let (mut next, mut all) = (nodes.clone(), BTreeSet::new());
        while !next.is_empty() {
            let mut new = self.held(next.iter().map(|&node| at(0, node)).collect())?;
            next = new
                .iter()
                .map(|(triple, _)| triple[2])
                .filter(|it| is_blank(it) && nodes.insert(*it))
                .collect();
            all.append(&mut new);
            self.check_size(all.len())?;
        }
        Ok(all)
    }

    /// The other triples of the unclear nodes of what was `found`, and of the blank nodes below those. Then some of the triples by
    /// which yet other nodes link to the unclear ones, or to the records.
    pub fn unclear(&self, found: &Mentioned) -> Result<[Mentioned; 2]> {
        let is_other = |it: &GraphTriple| found.triples.binary_search(it).is_err();
        let (mut nodes, mut links) = (found.unclear.clone(), BTreeSet::new());
        let all = self.with_all_below(&mut nodes)?.into_iter().filter(is_other);
        let linked = found.unclear.iter().chain(found.owned.iter().map(|[_, record]| record));
        let patterns = Vec::from_iter(linked.map(|&node| at(2, node)));
        self.quads(&patterns, &GraphFilter::All, None, FETCH_ROWS, &mut |matches| {
            let quads = matches.into_iter().map(|(_, triple, graph)| (triple, graph));
            links.extend(
                quads.filter(|it| !nodes.contains(&it.0[0]) && is_other(it)).take(LINKS_MAX - links.len()),
            );
            Ok(())
        })?;
        Ok([Mentioned::of(all), Mentioned::of(links)])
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

    fn check_size(&self, found: usize) -> Result<()> {
        let most = FOUND_MIN.max(self.held_bytes_max / FOUND_TRIPLE_BYTES);
        if found <= most {
            return Ok(());
        }
        Err(Error::OverLimit(format!(
            "over {most} triples or aliases are concerned: name fewer terms, or ask a node that has more memory"
        )))
    }

    fn held(&self, patterns: Vec<Pattern>) -> Result<BTreeSet<GraphTriple>> {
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

fn is_blank(term: &Id) -> bool {
    term.kind() == Kind::Blank
}
