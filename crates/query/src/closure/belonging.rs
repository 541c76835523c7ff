//! The keys of a person who is to be erased, and what stays near that person's records, of which an erasure warns.

use std::collections::BTreeSet;

use tessera_rdf::Kind;
use tessera_rdf::erasure::{CLASS_SIGNS, leads_to_class};
use tessera_store::Id;

use super::mentions::{GraphTriple, Mentioned, at};
use super::pages::FETCH_ROWS;
use crate::error::Result;
use crate::request::quads::GraphFilter;
use crate::{Closure, View};

/// The kinds of property that identify a node, with that node's place.
const KEY_KINDS: [(&str, usize); 2] = [
    ("<http://www.w3.org/2002/07/owl#InverseFunctionalProperty>", 0),
    ("<http://www.w3.org/2002/07/owl#FunctionalProperty>", 2),
];
const TYPE: &str = "<http://www.w3.org/1999/02/22-rdf-syntax-ns#type>";

/// So many further links are shown.
const LINKS_MAX: usize = 20;

impl Closure {
    /// Some of the triples by which other nodes link to the `records` of some `persons`, of those in graphs that the records name, and of
    /// those of IRIs that only the records link to. None is among the `listed`.
    pub(super) fn further_links(
        &self,
        persons: &BTreeSet<Id>,
        records: &BTreeSet<Id>,
        listed: &BTreeSet<GraphTriple>,
    ) -> Result<Mentioned> {
        let (is_other, mut links) = (|it: &GraphTriple| !listed.contains(it), BTreeSet::new());
        let graphs = GraphFilter::among(records.iter().copied().filter(|it| it.kind() == Kind::Iri));
        let patterns = Vec::from_iter(records.iter().map(|&node| at(2, node)));
        let mut note = |matches: Vec<(usize, [Id; 3], Id)>| {
            let quads = matches.into_iter().map(|(_, triple, graph)| (triple, graph));
            links.extend(quads.filter(is_other).take(LINKS_MAX - links.len()));
            Ok(())
        };
        self.quads(&patterns, &GraphFilter::All, None, FETCH_ROWS, &mut note)?;
        self.quads(&[[None; 3]], &graphs, None, FETCH_ROWS, &mut note)?;
        let of_records = listed.iter().map(|it| it.0).filter(|it| records.contains(&it[0]));
        let ends = self.unshared_ends(of_records.collect(), &(persons | records))?;
        let of_ends = self.held(ends.into_iter().take(LINKS_MAX).map(|node| at(0, node)).collect())?;
        links.extend(of_ends.into_iter().filter(is_other).take(LINKS_MAX - links.len()));
        Ok(Mentioned(links))
    }

    /// Each of some `ends` before each of its names.
    fn ends_with_aliases(&self, ends: BTreeSet<Id>) -> Result<BTreeSet<[Id; 2]>> {
        let texts = self.names(View::Asserted, ends.iter().copied().collect())?;
        let mut all = BTreeSet::from_iter(ends.iter().map(|&it| [it; 2]));
        for clique in self.cliques_of(&Vec::from_iter(ends.iter().map(|&it| texts.one(it))))? {
            if clique.len() > 1 {
                let names = self.ids_of(clique.iter().filter(|it| !it.starts_with('"')))?;
                all.extend(names.intersection(&ends).flat_map(|&end| names.iter().map(move |&it| [end, it])));
            }
        }
        Ok(all)
    }

    /// The IRIs that some asserted `links` lead to, that have triples, and that only the nodes `inside` link to in that way.
    /// So a hospital is not among them once it has another patient, but a tube is, even if a freezer holds it. A class never is.
    fn unshared_ends(&self, mut links: Vec<[Id; 3]>, inside: &BTreeSet<Id>) -> Result<BTreeSet<Id>> {
        links.retain(|it| it[2].kind() == Kind::Iri && !inside.contains(&it[2]));
        let predicates = self.names(View::Asserted, links.iter().map(|it| it[1]).collect())?;
        let classes = BTreeSet::from_iter(
            links.iter().filter(|it| leads_to_class(predicates.one(it[1]))).map(|it| it[2]),
        );
        let ends = links.iter().filter(|it| !classes.contains(&it[2])).map(|it| it[2]);
        let names = self.ends_with_aliases(ends.collect())?;
        let names_of =
            |end: Id| names.range([end, Id::MIN]..).take_while(move |it| it[0] == end).map(|it| it[1]);
        let has_any = |predicate, object| {
            let patterns = Vec::from_iter(names.iter().map(|it| [Some(it[1]), predicate, object]));
            let found = names.iter().zip(self.triples(View::Asserted, &patterns, Some(1))?);
            Result::Ok(BTreeSet::from_iter(found.filter(|it| !it.1.is_empty()).map(|it| it.0[0])))
        };
        let mut ends = has_any(None, None)?;
        for (predicate, object) in CLASS_SIGNS {
            let keys = self.keys(View::Asserted, &[predicate, object.unwrap_or(predicate)])?;
            if keys.iter().all(Option::is_some) {
                ends = &ends - &has_any(keys[0], object.and(keys[1]))?;
            }
        }
        links.retain(|it| ends.contains(&it[2]));
        let ways = links.iter().flat_map(|&[_, predicate, end]| {
            names_of(end).map(move |name| (end, [None, Some(predicate), Some(name)]))
        });
        let (mut ways, mut limit) = (Vec::from_iter(BTreeSet::from_iter(ways)), 2);
        // A hub has millions of links, of which one from outside is enough.
        while !ways.is_empty() {
            let found =
                self.triples(View::Asserted, &Vec::from_iter(ways.iter().map(|it| it.1)), Some(limit))?;
            let mut found = found.into_iter();
            ways.retain(|(end, _)| {
                let triples = found.next().expect("one list for each pattern");
                if triples.iter().any(|it| !inside.contains(&it[0])) {
                    ends.remove(end);
                }
                triples.len() >= limit && ends.contains(end)
            });
            limit *= 4;
        }
        Ok(ends)
    }

    /// The asserted triples by which a functional or inverse functional property identifies a blank `node`.
    pub fn identifying_rows(&self, node: &str) -> Result<Vec<[String; 3]>> {
        let mut rows = Vec::new();
        let Some(node) = self.keys(View::Asserted, &[node.as_bytes()])?[0] else { return Ok(rows) };
        for (kind, place) in KEY_KINDS {
            let mut triples = self.triples(View::Asserted, &[at(place, node)], None)?.concat();
            triples.retain(|it| it[2 - place].kind() != Kind::Blank);
            let names = self.names(View::Asserted, triples.concat())?;
            for triple in triples {
                if self.is_of_kind(names.one(triple[1]), kind)? {
                    rows.push(triple.map(|it| names.text(it)));
                }
            }
        }
        Ok(rows)
    }

    /// The asserted triples by which an inverse functional property identifies any of some `iris`.
    pub fn keyed_rows(&self, iris: &[&[u8]]) -> Result<Vec<[String; 3]>> {
        let [Some(is_a), Some(kind)] =
            self.keys(View::Expanded, &[TYPE, KEY_KINDS[0].0].map(str::as_bytes))?[..]
        else {
            return Ok(Vec::new());
        };
        let declared = self.triples(View::Expanded, &[[None, Some(is_a), Some(kind)]], None)?.concat();
        let names = self.names(View::Expanded, declared.iter().map(|it| it[0]).collect())?;
        let properties =
            self.keys(View::Asserted, &Vec::from_iter(declared.iter().flat_map(|it| names.of(it[0]))))?;
        let nodes = self.keys(View::Asserted, iris)?;
        let patterns = nodes
            .iter()
            .flatten()
            .flat_map(|&node| properties.iter().flatten().map(move |&it| [Some(node), Some(it), None]));
        let mut triples = self.triples(View::Asserted, &Vec::from_iter(patterns), None)?.concat();
        triples.retain(|it| it[2].kind() != Kind::Blank);
        let names = self.names(View::Asserted, triples.concat())?;
        Ok(triples.into_iter().map(|triple| triple.map(|it| names.text(it))).collect())
    }

    fn is_of_kind(&self, property: &[u8], kind: &str) -> Result<bool> {
        let keys = self.keys(View::Expanded, &[property, TYPE.as_bytes(), kind.as_bytes()])?;
        Ok(keys.iter().all(Option::is_some)
            && !self.triples(View::Expanded, &[[keys[0], keys[1], keys[2]]], Some(1))?[0].is_empty())
    }
}
