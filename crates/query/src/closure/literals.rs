//! Finds literals by their values, and labels and synonyms by some of their words. Any partition may have some.
//!
//! A literal's partition has both its text and the triples that have it as object. So each partition can tell by itself which of
//! its terms are labels, and indexes only those.

use std::sync::Arc;

use tessera_expression::ValueRange;
use tessera_store::{Id, Order};

use super::pages::Pages;
use crate::error::Result;
use crate::request::expect_reply;
use crate::request::literals::{Distance, FoundLabel, IndexCursor, LabelsRequest, LiteralsRequest};
use crate::request::stride::Stride;
use crate::request::words::{WordMatcher, as_id, fold_term};
use crate::{Closure, Reply, Request, View};

/// The properties that give a label or a synonym.
const PROPERTIES: [&str; 14] = [
    "<http://www.w3.org/2000/01/rdf-schema#label>",
    "<http://www.w3.org/2004/02/skos/core#prefLabel>",
    "<http://www.w3.org/2004/02/skos/core#altLabel>",
    "<http://www.w3.org/2004/02/skos/core#hiddenLabel>",
    "<http://www.geneontology.org/formats/oboInOwl#hasExactSynonym>",
    "<http://www.geneontology.org/formats/oboInOwl#hasRelatedSynonym>",
    "<http://www.geneontology.org/formats/oboInOwl#hasBroadSynonym>",
    "<http://www.geneontology.org/formats/oboInOwl#hasNarrowSynonym>",
    "<http://purl.obolibrary.org/obo/IAO_0000111>",
    "<http://purl.obolibrary.org/obo/IAO_0000118>",
    "<http://purl.org/dc/terms/title>",
    "<http://xmlns.com/foaf/0.1/name>",
    "<http://schema.org/name>",
    "<https://schema.org/name>",
];

const PAGE_LITERALS_MIN: usize = 16;
const FETCH_LITERALS_MAX: usize = 1 << 18;

/// The key and the name that each of the [`PROPERTIES`] has in some view.
pub(crate) type LabelProperties = Vec<(Option<Id>, Vec<u8>)>;

impl Closure {
    /// Hands `take` the literals within `ranges`, of all partitions or `only` one, each after the position of its range.
    pub(crate) fn literals(
        &self,
        ranges: &[ValueRange],
        only: Option<Stride>,
        fetch_rows: usize,
        take: &mut dyn FnMut(Vec<(usize, Id)>) -> Result<()>,
    ) -> Result<()> {
        let partitions = if ranges.is_empty() { Vec::new() } else { self.partitions(only) };
        let fetch_rows = fetch_rows.max(PAGE_LITERALS_MIN * partitions.len());
        let cursors = partitions.into_iter().map(|partition| (partition, IndexCursor::default()));
        let (mut pages, ranges) =
            (Pages::growing(cursors, fetch_rows, FETCH_LITERALS_MAX), Arc::from(ranges));
        while pages.remain() {
            let mut found = Vec::new();
            let request = |&from: &IndexCursor, found_max| {
                Request::Literals(LiteralsRequest { ranges: Arc::clone(&ranges), from, found_max })
            };
            pages.fetch(self, request, |_, reply| {
                let page = expect_reply!(reply, Reply::Literals(page) => page);
                found.extend(page.found);
                Ok(page.next)
            })?;
            take(found)?;
        }
        Ok(())
    }

    /// Hands `take` the labels that contain all the folded `words`, and those of the things that have the one word as their id: all
    /// of them, or only so many of the `closest`. The caller says if it will match them `in_graphs`.
    pub(crate) fn find_labels(
        &self,
        view: View,
        words: &[String],
        properties: &LabelProperties,
        closest: Option<usize>,
        in_graphs: bool,
        take: &mut dyn FnMut(Vec<FoundLabel>) -> Result<()>,
    ) -> Result<()> {
        let mut best = Vec::new();
        let mut keep = |mut found: Vec<FoundLabel>| {
            if let Some(closest) = closest {
                best.append(&mut found);
                best.sort_unstable();
                best.truncate(closest);
            }
            // Also with none, so that `take` can stop the search.
            take(found)
        };
        let (properties, order) = (properties.iter().map(|it| it.0).collect(), Order::ByObject);
        let request =
            LabelsRequest { view, words: words.to_vec(), order, properties, from: 0, closest, found_max: 0 };
        if let [word] = words
            && let Some(id) = as_id(word).filter(|id| !id.ends_with(['/', '#']))
        {
            let (mut things, order) = (Vec::new(), Order::BySubject);
            self.page_through_labels(
                &LabelsRequest { words: vec![id], order, closest: None, ..request.clone() },
                |found| {
                    things.extend(found.iter().map(|thing| thing.id));
                    keep(Vec::new())
                },
            )?;
            keep(self.labels_of(things, &request, in_graphs)?)?;
        }
        self.page_through_labels(&request, |found| keep(self.with_hubs_confirmed(found, &request)?))?;
        take(best)
    }

    /// The triples of a hub lie everywhere, so its owner cannot tell which properties have it as their value, if any.
    fn with_hubs_confirmed(
        &self,
        mut found: Vec<FoundLabel>,
        request: &LabelsRequest,
    ) -> Result<Vec<FoundLabel>> {
        let (mut asked, mut patterns) = (Vec::new(), Vec::new());
        for (position, label) in found.iter().enumerate().filter(|(_, it)| self.layout().is_hub(it.id)) {
            for (bit, &property) in request.properties.iter().enumerate().filter(|(_, key)| key.is_some()) {
                asked.push((position, bit));
                patterns.push([None, property, Some(label.id)]);
            }
        }
        for ((position, bit), triples) in
            asked.into_iter().zip(self.triples(request.view, &patterns, Some(1))?)
        {
            found[position].properties &= !(u16::from(triples.is_empty()) << bit);
        }
        found.retain(|label| label.properties != 0);
        Ok(found)
    }

    fn page_through_labels(
        &self,
        request: &LabelsRequest,
        mut take: impl FnMut(Vec<FoundLabel>) -> Result<()>,
    ) -> Result<()> {
        let cursors = self.all_partitions().into_iter().map(|partition| (partition, 0));
        let mut pages = Pages::growing(cursors, usize::MAX, FETCH_LITERALS_MAX);
        while pages.remain() {
            let mut found = Vec::new();
            let request = |&from: &u32, found_max| {
                Request::Labels(LabelsRequest { from, found_max, ..request.clone() })
            };
            pages.fetch(self, request, |_, reply| {
                let page = expect_reply!(reply, Reply::Labels(page) => page);
                found.extend(page.found);
                Ok(page.next)
            })?;
            take(found)?;
        }
        Ok(())
    }

    /// The labels that each of `things` has under the first property that gives it any, but for those that `request` finds itself.
    /// If they are for matching `in_graphs`, any property may be the only one there, so all are taken.
    fn labels_of(
        &self,
        mut things: Vec<Id>,
        request: &LabelsRequest,
        in_graphs: bool,
    ) -> Result<Vec<FoundLabel>> {
        things.sort_unstable();
        things.dedup();
        let properties = request.properties.iter().enumerate().filter(|(_, key)| key.is_some());
        let asked = things
            .iter()
            .flat_map(|&thing| properties.clone().map(move |(bit, &key)| (bit, [Some(thing), key, None])));
        let (bits, patterns): (Vec<_>, Vec<_>) = asked.unzip();
        let mut found = Vec::<FoundLabel>::new();
        for (bit, mut triples) in bits.into_iter().zip(self.triples(request.view, &patterns, None)?) {
            triples.retain(|&[thing, _, id]| {
                !id.is_resource() && (in_graphs || found.last().is_none_or(|last| last.thing != Some(thing)))
            });
            let (distance, properties) = (Distance::new(-1, ""), 1 << bit);
            found.extend(triples.iter().map(|&[thing, _, id]| FoundLabel {
                distance,
                id,
                properties,
                thing: Some(thing),
            }));
        }
        let names = self.names(request.view, found.iter().map(|label| label.id).collect())?;
        let words = WordMatcher::new(&request.words);
        found.retain(|label| {
            let mut folded = String::new();
            fold_term(names.one(label.id), &mut folded).is_some_and(|()| !words.are_in(folded.as_bytes()))
        });
        Ok(found)
    }

    pub(crate) fn label_properties(&self, view: View) -> Result<LabelProperties> {
        let terms = PROPERTIES.map(str::as_bytes);
        if view != View::Canonical {
            return Ok(self.keys(view, &terms)?.into_iter().zip(terms.map(Vec::from)).collect());
        }
        // A property with aliases shows under its clique's one name, and only once.
        let mut keys = self.keys(View::Expanded, &terms)?;
        let mut seen = hashbrown::HashSet::new();
        keys.iter_mut().for_each(|key| *key = key.filter(|&key| seen.insert(key)));
        let names = self.names(view, seen.into_iter().collect())?;
        Ok(keys.into_iter().map(|key| (key, key.map_or(Vec::new(), |key| names.one(key).to_vec()))).collect())
    }
}
