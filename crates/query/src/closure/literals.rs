//! Finds literals by their values, and labels and synonyms by some of their words. Any partition may have some.
//!
//! Words have no index, so a run does nothing for them. A literal's partition has both its text and the triples that have
//! it as object. So each partition can tell by itself which of its terms are labels, and reads only those.

use std::sync::Arc;

use tessera_expression::ValueRange;
use tessera_store::Id;

use super::pages::Pages;
use crate::error::Result;
use crate::request::expect_reply;
use crate::request::literals::{
    Distance, FoundLabel, IndexCursor, LabelsRequest, LiteralsRequest, keep_closest,
};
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
        only: Option<usize>,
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

    /// Hands `take` the labels that contain all the `words`, in any case: all of them, or only so many of the `closest`.
    pub(crate) fn find_labels(
        &self,
        view: View,
        words: &[String],
        properties: &LabelProperties,
        closest: Option<usize>,
        take: &mut dyn FnMut(Vec<FoundLabel>) -> Result<()>,
    ) -> Result<()> {
        let cursors = self.all_partitions().into_iter().map(|partition| (partition, 0));
        let (mut pages, mut found) = (Pages::growing(cursors, usize::MAX, FETCH_LITERALS_MAX), Vec::new());
        while pages.remain() {
            let last = found.last().filter(|_| Some(found.len()) == closest);
            let distance_max = last.map_or(Distance::MAX, |last: &FoundLabel| last.distance);
            let request = |&from: &u32, found_max| {
                let (words, properties) = (words.to_vec(), properties.iter().map(|it| it.0).collect());
                Request::Labels(LabelsRequest {
                    view,
                    words,
                    properties,
                    from,
                    distance_max,
                    closest,
                    found_max,
                })
            };
            pages.fetch(self, request, |_, reply| {
                let page = expect_reply!(reply, Reply::Labels(page) => page);
                found.extend(page.found);
                Ok(page.next)
            })?;
            closest.into_iter().for_each(|closest| keep_closest(&mut found, closest));
            // Also with none, so that `take` can stop the search.
            take(if closest.is_some() { Vec::new() } else { std::mem::take(&mut found) })?;
        }
        take(found)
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
