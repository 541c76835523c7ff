//! Finds all that is asserted about some terms, so that it can be erased.
//!
//! The graph cannot say whose a linked node is: `:ada :lives [ ... ]` has the shape of `:ada :treats [ ... ]`, and a specimen that of a
//! cohort. So a node is a *record* of the terms only if one of the operator's paths leads to it. Whatever else links to the terms is
//! *unclear*, but for the cell of a list, and so is each blank node that they link to, and each
//! [IRI that only they link to](Closure::unshared_ends). So is a blank node below a record that something else links to, such as the box
//! that a specimen lies in. A person must choose.

use std::collections::{BTreeMap, BTreeSet};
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
    /// Those, and the records that are known from elsewhere.
    records: BTreeSet<Id>,
    /// The records, and the blank nodes below them.
    going: BTreeSet<Id>,
    terms: BTreeSet<Id>,
    /// By the steps that have led to them, the IRIs and literals from which paths go on, each after a term that owns it.
    waypoints: BTreeMap<String, BTreeSet<[Id; 2]>>,
}

/// What is known to be the terms', although the closure may not show it.
#[derive(Default)]
pub struct Known {
    /// The operator's.
    pub paths: Vec<OwningPath>,
    /// In canonical text, as are the others.
    pub records: Vec<String>,
    /// Nodes that are linked with the terms.
    pub unclear: Vec<String>,
    /// By the text of their first steps, the nodes that paths have reached.
    pub waypoints: BTreeMap<String, Vec<String>>,
}

impl Mentioned {
    fn of(triples: impl IntoIterator<Item = GraphTriple>) -> Self {
        Self { triples: triples.into_iter().collect(), ..Self::default() }
    }

    /// Each record that is an IRI as the object of a triple, whose subject is a term that owns it.
    #[must_use]
    pub fn records(&self) -> Self {
        Self::of_pairs(self.owned.iter().copied().filter(|[_, record]| !is_blank(record)))
    }

    /// The same for the IRIs and literals from which paths go on, after the steps that have led to them.
    pub fn waypoints(&self) -> impl Iterator<Item = (&str, Self)> {
        self.waypoints.iter().map(|(steps, pairs)| (steps.as_str(), Self::of_pairs(pairs.iter().copied())))
    }

    fn of_pairs(pairs: impl Iterator<Item = [Id; 2]>) -> Self {
        Self::of(pairs.map(|[owner, node]| ([owner, owner, node], Id::UNNAMED_GRAPH)))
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

    /// The asserted triples that name any of `terms` or `literals`, and those of the records that paths lead to from the terms.
    /// Those and more are `known`. The literals come in portions, of which only one is held at a time.
    pub fn mentions(
        &self,
        terms: &[String],
        literals: impl IntoIterator<Item = Result<Terms>>,
        known: &Known,
    ) -> Result<Mentioned> {
        let ids_of = |terms: &[String]| {
            let keys = self.keys(View::Asserted, &Vec::from_iter(terms.iter().map(String::as_bytes)))?;
            Result::Ok(Vec::from_iter(keys.into_iter().flatten()))
        };
        let (seen, paths) = (BTreeSet::from_iter(ids_of(terms)?), &known.paths);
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
        let mut unclear = BTreeSet::from_iter(linking.chain(linked).filter(|it| !seen.contains(it)));
        unclear.extend(ids_of(&known.unclear)?);
        let (mut owned, mut waypoints) = (BTreeSet::new(), BTreeMap::new());
        for path in paths {
            let mut reached = BTreeSet::from_iter(seen.iter().map(|&term| [term; 2]));
            for (number, step) in path.0.iter().enumerate() {
                let open = path.open_after(number);
                let earlier =
                    ids_of(open.as_ref().and_then(|it| known.waypoints.get(it)).map_or(&[], |it| it))?;
                let earlier = earlier.into_iter().map(|node| [node; 2]);
                reached.extend(earlier.clone().filter(|_| step.repeats));
                reached =
                    self.with_same_ends(self.take_step(step, reached)?.into_iter().chain(earlier).collect())?;
                let named = reached.iter().filter(|it| !is_blank(&it[1]));
                waypoints.extend(open.map(|steps| (steps, named.copied().collect())));
            }
            owned.append(&mut reached);
        }
        owned.retain(|[_, record]| record.is_resource() && !seen.contains(record));
        let records = BTreeSet::from_iter(owned.iter().map(|[_, it]| *it).chain(ids_of(&known.records)?));
        let mut going = records.clone();
        let of_records = self.with_all_below(&mut going)?;
        let own = all.iter().map(|it| it.0).filter(|it| seen.contains(&it[0]) && !going.contains(&it[2]));
        unclear.extend(self.unshared_ends(own.collect(), &(&going | &seen))?);
        let mut unclear = self.with_same(unclear)?;
        let shared = self.shared(&(&going - &records), &(&going | &seen), &of_records, paths)?;
        all.extend(of_records.into_iter().filter(|(triple, _)| !shared.contains(&triple[0])));
        unclear.retain(|it| !seen.contains(it) && !going.contains(it));
        unclear.extend(shared);
        all.append(&mut links);
        self.check_size(all.len())?;
        Ok(Mentioned {
            triples: all.into_iter().collect(),
            unclear,
            owned,
            records,
            going,
            terms: seen,
            waypoints,
        })
    }

    /// The blank nodes among the records and the unclear nodes of what was `found` that have aliases, as in [`Mentioned::records`].
    pub fn blank_aliases(&self, found: &Mentioned) -> Result<Mentioned> {
        let nodes =
            Vec::from_iter((&found.records | &found.unclear).into_iter().filter(|it| it.is_resource()));
        let links = found.triples.iter().flat_map(|(it, _)| [[it[0], it[2]], [it[2], it[0]]]);
        let links = links.filter(|it| found.terms.contains(&it[0])).chain(found.owned.iter().copied());
        let owners = BTreeMap::from_iter(links.map(|[owner, node]| (node, owner)));
        let mut cliques = BTreeMap::<_, Vec<_>>::new();
        for (representative, node) in self.representatives(&nodes)?.into_iter().zip(nodes) {
            cliques.entry(representative).or_default().push(node);
        }
        let pairs = cliques.into_values().filter(|it| it.len() > 1).flat_map(|members| {
            let owner = *members.iter().find_map(|it| owners.get(it)).unwrap_or(&members[0]);
            members.into_iter().filter(is_blank).map(move |node| [owner, node])
        });
        Ok(Mentioned::of_pairs(pairs))
    }

    /// Those of the blank nodes `below` the records that a node which is not `inside` links to, or begins a path to, and those below them.
    /// Their `triples` are known.
    fn shared(
        &self,
        below: &BTreeSet<Id>,
        inside: &BTreeSet<Id>,
        triples: &BTreeSet<GraphTriple>,
        paths: &[OwningPath],
    ) -> Result<BTreeSet<Id>> {
        let backwards = paths.iter().map(|it| &it.0[0]).filter(|it| it.is_inverse);
        let backwards =
            self.keys(View::Asserted, &Vec::from_iter(backwards.map(|it| it.predicate.as_bytes())))?;
        let steps =
            triples.iter().filter(|(it, _)| backwards.contains(&Some(it[1]))).map(|(it, _)| [it[2], it[0]]);
        let links = self.held(below.iter().map(|&node| at(2, node)).collect())?;
        let links = BTreeSet::from_iter(links.into_iter().map(|(it, _)| [it[0], it[2]]));
        let from_outside = links
            .iter()
            .copied()
            .chain(steps)
            .filter(|[from, to]| !inside.contains(from) && below.contains(to));
        let (mut next, mut shared) = (Vec::from_iter(from_outside.map(|[_, to]| to)), BTreeSet::new());
        while let Some(node) = next.pop() {
            if shared.insert(node) {
                next.extend(links.range([node, Id::MIN]..).take_while(|it| it[0] == node).map(|it| it[1]));
            }
        }
        Ok(shared)
    }

    /// Some `nodes`, and the aliases of those that are no literals.
    fn with_same(&self, mut nodes: BTreeSet<Id>) -> Result<BTreeSet<Id>> {
        let resources = Vec::from_iter(nodes.iter().copied().filter(|it| it.is_resource()));
        let names = self.names(View::Asserted, resources.clone())?;
        let aliases = self.with_aliases(&Vec::from_iter(resources.iter().map(|&it| names.one(it))))?;
        let aliases = self.keys(View::Asserted, &Vec::from_iter(aliases.iter().map(String::as_bytes)))?;
        nodes.extend(aliases.into_iter().flatten().filter(|it| it.is_resource()));
        Ok(nodes)
    }

    /// The same for the nodes that paths have `reached`, each after the term at which its path began.
    pub(super) fn with_same_ends(&self, reached: BTreeSet<[Id; 2]>) -> Result<BTreeSet<[Id; 2]>> {
        let nodes = BTreeSet::from_iter(reached.iter().map(|it| it[1]));
        let resources = Vec::from_iter(nodes.into_iter().filter(|it| it.is_resource()));
        let distinct = BTreeSet::from_iter(self.representatives(&resources)?).len();
        // Mostly no node has an alias, and one look-up shows that.
        if distinct == resources.len() && self.with_same(resources.into_iter().collect())?.len() == distinct {
            return Ok(reached);
        }
        let (mut ends, mut all) = (BTreeMap::<_, BTreeSet<_>>::new(), BTreeSet::new());
        reached.into_iter().for_each(|[term, node]| _ = ends.entry(term).or_default().insert(node));
        for (term, nodes) in ends {
            all.extend(self.with_same(nodes)?.into_iter().map(|node| [term, node]));
        }
        Ok(all)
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
    /// which yet other nodes link to the unclear ones, or to the records, of the triples in graphs that those name,
    /// and of the triples of IRIs that only those link to.
    pub fn unclear(&self, found: &Mentioned) -> Result<[Mentioned; 2]> {
        let is_other = |it: &GraphTriple| found.triples.binary_search(it).is_err();
        let (mut nodes, mut links) = (found.unclear.clone(), BTreeSet::new());
        let all = Vec::from_iter(self.with_all_below(&mut nodes)?.into_iter().filter(is_other));
        let linked = found.unclear.iter().chain(&found.records);
        let graphs = GraphFilter::among(linked.clone().copied().filter(|it| !is_blank(it)));
        let patterns = Vec::from_iter(linked.map(|&node| at(2, node)));
        let mut note = |matches: Vec<(usize, [Id; 3], Id)>| {
            let quads = matches.into_iter().map(|(_, triple, graph)| (triple, graph));
            links.extend(
                quads.filter(|it| !nodes.contains(&it.0[0]) && is_other(it)).take(LINKS_MAX - links.len()),
            );
            Ok(())
        };
        self.quads(&patterns, &GraphFilter::All, None, FETCH_ROWS, &mut note)?;
        self.quads(&[[None; 3]], &graphs, None, FETCH_ROWS, &mut note)?;
        let of_records = found.triples.iter().filter(|it| found.going.contains(&it.0[0]));
        let ends = self.unshared_ends(
            of_records.chain(&all).map(|it| it.0).collect(),
            &(&(&found.terms | &found.going) | &nodes),
        )?;
        let of_ends = self.held(ends.into_iter().take(LINKS_MAX).map(|node| at(0, node)).collect())?;
        links.extend(of_ends.into_iter().filter(is_other).take(LINKS_MAX - links.len()));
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

fn is_blank(term: &Id) -> bool {
    term.kind() == Kind::Blank
}
