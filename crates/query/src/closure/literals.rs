//! Finds literals by their values, and labels and synonyms by some of their words. Any partition may have some.
//!
//! Words have no index, so a run does nothing for them. A literal's partition has both its text and the triples that have
//! it as object. So each partition can tell by itself which of its terms are labels, and reads only those.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tessera_expression::ValueRange;
use tessera_store::Id;

use super::pages::{FETCH_ROWS, Pages};
use crate::error::Result;
use crate::request::expect_reply;
use crate::request::literals::{
    Distance, FoundLabel, IndexCursor, LABELS_MAX, LabelsRequest, LiteralsRequest, keep_closest,
};
use crate::request::quads::GraphFilter;
use crate::{Closure, Error, Reply, Request, View};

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

const WORDS_BYTES_MAX: usize = 256;
const WORDS_MAX: usize = 16;
const PAGE_LITERALS_MIN: usize = 16;
const FETCH_LITERALS_MAX: usize = 1 << 18;

/// Stands for the graph of a label, where graphs are not told apart.
const MERGED: Id = Id::UNNAMED_GRAPH;

/// Among which labels a search takes the closest.
pub(crate) enum SearchedGraphs {
    /// All of the view.
    View,
    /// Those of these graphs together.
    Merged(GraphFilter),
    /// Those of each of these named graphs by itself.
    Each(GraphFilter),
}

/// A graph, and the texts of a label, a property that may have it as a value, and its rank.
type LabelRow = (Id, [Vec<u8>; 3]);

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

    /// The closest labels that contain all the words of `text`, in any case. `proceed` is called between pages.
    pub(crate) fn find_labels(
        &self,
        view: View,
        graphs: &SearchedGraphs,
        text: &str,
        proceed: &dyn Fn() -> Result<()>,
    ) -> Result<Vec<LabelRow>> {
        let words = Vec::from_iter(text.split_whitespace().map(str::to_owned));
        if !(1..=WORDS_MAX).contains(&words.len()) || text.len() > WORDS_BYTES_MAX {
            let rule = format!("a search takes 1 to {WORDS_MAX} words, of {WORDS_BYTES_MAX} bytes together");
            return Err(Error::BadQuery(rule));
        }
        let (properties, property_names): (Vec<_>, Vec<_>) = self.label_properties(view)?.into_iter().unzip();
        let (mut pages, mut best) =
            (Pages::of(&self.all_partitions(), 0), BTreeMap::<Id, Vec<FoundLabel>>::new());
        while pages.remain() {
            proceed()?;
            let last = best.get(&MERGED).and_then(|labels| labels.get(LABELS_MAX - 1));
            let distance_max = last.map_or(Distance::MAX, |last| last.distance);
            let (lists_all, mut found) = (!matches!(graphs, SearchedGraphs::View), Vec::new());
            let request = |&from: &u32, _| {
                let (words, properties) = (words.clone(), properties.clone());
                Request::Labels(LabelsRequest { view, words, properties, from, distance_max, lists_all })
            };
            pages.fetch(self, request, |_, reply| {
                let page = expect_reply!(reply, Reply::Labels(page) => page);
                found.extend(page.found);
                Ok(page.next)
            })?;
            for (graph, label) in self.labels_in(graphs, found, &properties, proceed)? {
                best.entry(graph).or_default().push(label);
            }
            best.values_mut().for_each(keep_closest);
        }
        let names = &self.names(view, best.values().flatten().map(|label| label.id).collect())?;
        let labels = best.iter().flat_map(|(&graph, labels)| labels.iter().map(move |label| (graph, label)));
        let rows = labels.flat_map(|(graph, label)| {
            let properties =
                property_names.iter().enumerate().filter(|(bit, _)| label.properties >> bit & 1 == 1);
            let rank = oxrdf::Literal::from(label.distance.rank as i64).to_string().into_bytes();
            properties.map(move |(_, property)| {
                (graph, [names.one(label.id).to_vec(), property.clone(), rank.clone()])
            })
        });
        Ok(rows.collect())
    }

    /// Each of `labels` with each of `graphs` in which it is the value of one of the `properties`.
    fn labels_in(
        &self,
        graphs: &SearchedGraphs,
        labels: Vec<FoundLabel>,
        properties: &[Option<Id>],
        proceed: &dyn Fn() -> Result<()>,
    ) -> Result<BTreeSet<(Id, FoundLabel)>> {
        let (SearchedGraphs::Merged(filter) | SearchedGraphs::Each(filter)) = graphs else {
            return Ok(labels.into_iter().map(|label| (MERGED, label)).collect());
        };
        let mut held = BTreeSet::new();
        for (bit, &property) in properties.iter().enumerate() {
            let labels = Vec::from_iter(labels.iter().filter(|label| label.properties >> bit & 1 == 1));
            for labels in labels.chunks(FETCH_ROWS) {
                let patterns = Vec::from_iter(labels.iter().map(|label| [None, property, Some(label.id)]));
                self.quads(&patterns, filter, None, FETCH_ROWS, &mut |quads| {
                    let list = |graph| if let SearchedGraphs::Each(_) = graphs { graph } else { MERGED };
                    held.extend(
                        quads.into_iter().map(|(position, _, graph)| (list(graph), *labels[position])),
                    );
                    proceed()
                })?;
            }
        }
        Ok(held)
    }

    /// The key and the name that each of the [`PROPERTIES`] has in `view`.
    fn label_properties(&self, view: View) -> Result<Vec<(Option<Id>, Vec<u8>)>> {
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
