//! Finds labels and synonyms by some of their words.
//!
//! There is no index, so a run does nothing for this. A literal's partition has both its text and the triples that have
//! it as object. So each partition can tell by itself which of its terms are labels, and reads only those.

use regex::bytes::{Regex, RegexBuilder};
use serde::{Deserialize, Serialize};
use tessera_rdf::Kind;
use tessera_store::{Entry, Flags, Id, Layout, Order, Partition, Span};

use crate::{Closure, Error, Reply, Request, View, error::Result, shards::expect_reply};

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

/// How many labels a search finds at most: the shortest.
const LABELS_MAX: usize = 1000;
const WORDS_BYTES_MAX: usize = 256;
const WORDS_MAX: usize = 16;
/// A page covers so many of a partition's terms, which takes about a tenth of a second if all are labels.
const PAGE_TERMS: u32 = 1 << 19;

/// Asks one partition for the shortest matches among a page of its terms.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LabelsRequest {
    view: View,
    words: Vec<String>,
    /// The key of each of the [`PROPERTIES`].
    properties: Vec<Option<Id>>,
    /// The sequence number of the first term.
    from: u32,
    /// Longer labels are no longer of interest.
    length_max: usize,
}

/// What one partition found, and where to go on if there is more.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LabelsPage {
    found: Vec<Label>,
    next: Option<u32>,
    /// How many labels were read.
    pub(crate) work: usize,
}

/// Sorts the shortest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Label {
    length: usize,
    id: Id,
    /// A bit for each of the [`PROPERTIES`] that it may be a value of.
    properties: u16,
}

impl Closure {
    /// The shortest labels that contain all the words of `text`, in any case, each with every property that may have it
    /// as a value. `proceed` is called between pages.
    pub(crate) fn find_labels(
        &self,
        view: View,
        text: &str,
        proceed: &dyn Fn() -> Result<()>,
    ) -> Result<Vec<[Vec<u8>; 2]>> {
        let words = Vec::from_iter(text.split_whitespace().map(str::to_owned));
        if !(1..=WORDS_MAX).contains(&words.len()) || text.len() > WORDS_BYTES_MAX {
            let rule = format!("a search takes 1 to {WORDS_MAX} words, of {WORDS_BYTES_MAX} bytes together");
            return Err(Error::BadQuery(rule));
        }
        let (properties, property_names): (Vec<_>, Vec<_>) = self.label_properties(view)?.into_iter().unzip();
        let mut waiting = Vec::from_iter(self.all_partitions().into_iter().map(|partition| (partition, 0)));
        let mut best = Vec::<Label>::new();
        while !waiting.is_empty() {
            proceed()?;
            let length_max = best.get(LABELS_MAX - 1).map_or(usize::MAX, |last| last.length);
            let request = |&(partition, from): &(usize, u32)| {
                let (words, properties) = (words.clone(), properties.clone());
                (partition, Request::Labels(LabelsRequest { view, words, properties, from, length_max }))
            };
            let replies = self.ask(waiting.iter().map(request).collect())?;
            for ((partition, _), reply) in std::mem::take(&mut waiting).into_iter().zip(replies) {
                let page = expect_reply!(reply, Reply::Labels(page) => page);
                waiting.extend(page.next.map(|from| (partition, from)));
                best.extend(page.found);
            }
            keep_shortest(&mut best);
        }
        let names = &self.names(view, best.iter().map(|label| label.id).collect())?;
        let pairs = best.iter().flat_map(|label| {
            let properties =
                property_names.iter().enumerate().filter(|(bit, _)| label.properties >> bit & 1 == 1);
            properties.map(|(_, property)| [property.clone(), names.one(label.id).to_vec()])
        });
        Ok(pairs.collect())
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

fn keep_shortest(labels: &mut Vec<Label>) {
    labels.sort_unstable();
    labels.truncate(LABELS_MAX);
}

impl LabelsRequest {
    pub(crate) fn answer(&self, layout: &Layout, partition: &Partition) -> LabelsPage {
        let end = partition.term_count().min(self.from.saturating_add(PAGE_TERMS));
        let (ids, properties): (Vec<Id>, Vec<u16>) = self.labels(layout, partition, end).into_iter().unzip();
        let in_any_case =
            |word: &String| RegexBuilder::new(&regex::escape(word)).case_insensitive(true).build();
        let words: Vec<Regex> = self.words.iter().map(|it| in_any_case(it).expect("a short word")).collect();
        let (mut found, mut length_max) = (Vec::new(), self.length_max);
        partition.texts(&ids, |position, text| {
            let unescaped;
            let mut value = &text[1..memchr::memrchr(b'"', text).expect("a literal")];
            if memchr::memchr(b'\\', value).is_some()
                && let Ok(oxrdf::Term::Literal(literal)) = tessera_rdf::from_text(text)
            {
                unescaped = literal;
                value = unescaped.value().as_bytes();
            }
            if !words.iter().all(|word| word.is_match(value)) {
                return;
            }
            let length = str::from_utf8(value).map_or(value.len(), |value| value.chars().count());
            if length <= length_max {
                found.push(Label { length, id: ids[position], properties: properties[position] });
            }
            if found.len() == 2 * LABELS_MAX {
                keep_shortest(&mut found);
                length_max = found[LABELS_MAX - 1].length;
            }
        });
        keep_shortest(&mut found);
        LabelsPage { found, next: (end < partition.term_count()).then_some(end), work: ids.len() }
    }

    /// The page's literals that are labels, in order, each with its properties.
    fn labels(&self, layout: &Layout, partition: &Partition, end: u32) -> Vec<(Id, u16)> {
        // Ids sort by sequence number before partition.
        let [first, beyond] = [self.from, end].map(|sequence| Id::new(Kind::Literal, 0, sequence));
        let (mut reader, mut labels) = (partition.reader(Order::ByObject), Vec::new());
        for (bit, property) in self.properties.iter().enumerate() {
            let &Some(property) = property else { continue };
            let [start, end] = [first, beyond].map(|key| Entry::new(property, key, Id::MIN));
            reader.for_each(Span { start, end }, |entry| {
                let asserted = entry.flags().has(Flags::ASSERTED);
                let label = (entry.key(), 1 << bit);
                if (if self.view == View::Asserted { asserted } else { entry.is_live() })
                    && labels.last() != Some(&label)
                {
                    labels.push(label);
                }
            });
            // A hub's triples may all lie elsewhere.
            labels.extend(layout.hubs.range(first..beyond).map(|(&hub, _)| (hub, 1 << bit)));
        }
        labels.retain(|(id, _)| id.partition() == partition.index);
        labels.sort();
        labels.dedup_by(|(id, bit), (same, bits)| {
            *bits |= if id == same { *bit } else { 0 };
            id == same
        });
        labels
    }
}
